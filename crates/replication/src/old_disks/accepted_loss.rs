//! Confines an accepted loss of data to the nodes that were running under the operator's order.
//!
//! An epoch that follows such a loss may inherit nothing, so [`crate::old_disks::ancestry`] cannot tell
//! whether it belongs to this history or to a rehearsal on a snapshot of some disk. Two rules do.
//!
//! - The order is kept in memory, and passed from one running node to another. The directory also
//!   says [`MemberState::LostWithData`], but that may have come from a rehearsal's disk.
//! - Such an epoch skips many numbers, and every member promises it before it is chosen. So a node
//!   that meets a skip which it neither promised nor has the order for was given up, or is hearing
//!   from a rehearsal. It cannot tell which, and keeps its records.

use std::collections::BTreeSet;

use crate::cluster::directory::Directory;
use crate::context::Context;
use crate::control::Control;
use crate::epoch::recovery::spans_a_loss;
use crate::message::{Message, Topic};
use crate::old_disks::quarantine::Progresses;
use crate::shard::summaries::ReplicaSummary;
use crate::{
    Epoch, EpochNumber, MemberState, NodeId, PartitionId, Peer, RecordId, Replication, Time,
};

#[derive(Default)]
pub(crate) struct AcceptedLoss {
    /// The nodes whose data an operator has given up, for as long as some epoch names them.
    pub ordered: BTreeSet<NodeId>,
    /// An order that a peer has passed on, and that names this node. It holds only for the partitions in which
    /// this node's present log has no part.
    overheard: BTreeSet<NodeId>,
    /// Whether this process began empty, in a cluster that had no role for it. See also `recall_joining`.
    pub has_joined: bool,
    is_left_behind: bool,
    has_asked_for_order: bool,
    /// Whether both histories are being served. In quarantine, the comparisons decide who stops.
    pub must_stop: bool,
    /// When this node last had an order. See [`crate::files::lost`].
    pub ordered_at: Option<Time>,
}

impl AcceptedLoss {
    pub fn order(&mut self, nodes: impl IntoIterator<Item = NodeId>, now: Time) {
        self.ordered.extend(nodes);
        self.ordered_at = Some(now);
    }
}

fn names_earlier_log(epoch: &Epoch, node: NodeId, directory: &Directory) -> bool {
    let (named, member) =
        (epoch.peers().find(|it| it.node == node), directory.members().get(&node));
    named.zip(member).is_some_and(|(it, now)| !it.incarnation.shares_log_with(now.incarnation))
}

/// Whether an order that gives up a node has yet to be carried out in an epoch.
fn awaits_loss(epoch: &Epoch, node: NodeId, directory: &Directory) -> bool {
    match directory.state_of(node) {
        MemberState::LostWithData => epoch.nodes().any(|named| named == node),
        _ => names_earlier_log(epoch, node, directory),
    }
}

impl Context<'_> {
    fn overheard_for(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let epoch = self.directory.replicated().get(partition.index());
        let epoch = epoch.filter(|it| !it.names_log_of(self.me));
        let nodes = self.loss.overheard.iter().copied();
        nodes.filter(move |&node| epoch.is_some_and(|it| awaits_loss(it, node, self.directory)))
    }

    fn has_order_for(&self, partition: PartitionId) -> bool {
        !self.loss.ordered.is_empty() || self.overheard_for(partition).next().is_some()
    }

    /// A member's state as recovery must take it: without the order, its data is not given up.
    pub fn state_for_recovery(&self, node: NodeId) -> MemberState {
        match self.directory.state_of(node) {
            MemberState::LostWithData if !self.loss.ordered.contains(&node) => MemberState::Lost,
            state => state,
        }
    }

    /// The same for a partition's latest established epoch. A node that returns empty is active again, but its
    /// old log stays given up.
    pub fn state_in_recovery_of(
        &self,
        id: PartitionId,
        epoch: &Epoch,
        node: NodeId,
    ) -> MemberState {
        let is_given_up = awaits_loss(epoch, node, self.directory)
            && (self.loss.ordered.contains(&node) || self.overheard_for(id).any(|it| it == node));
        if is_given_up { MemberState::LostWithData } else { self.state_for_recovery(node) }
    }

    /// The given-up nodes that are members again, or run in a start that the directory has yet to list.
    pub fn given_up_but_back(&mut self) -> BTreeSet<NodeId> {
        let given_up = self.loss.ordered.union(&self.loss.overheard);
        let greeted = given_up.clone().filter_map(|it| self.membership.hellos.get(it));
        let is_present = |node: &NodeId| self.directory.state_of(*node).is_present();
        let mut back = BTreeSet::from_iter(given_up.copied().filter(is_present));
        for peer in greeted.map(|hello| hello.peer()) {
            let listed = self.directory.members().get(&peer.node);
            if listed.is_some_and(|it| it.incarnation != peer.incarnation) {
                self.detector.watch(peer.node, self.local.now);
                back.extend(
                    (!self.detector.is_silent(peer.node, self.local.now)).then_some(peer.node),
                );
            }
        }
        back
    }

    /// A node that began empty is still a newcomer after a restart, if it has yet to get a role, or a loss may
    /// be under way.
    pub fn recall_joining(&mut self, first_members: &[Peer]) {
        let is_own = |it: Peer| {
            it.node == self.me.node && it.incarnation.shares_log_with(self.me.incarnation)
        };
        let named = || self.directory.replicated().iter().flat_map(Epoch::peers);
        let may_await_loss =
            |it: &Epoch| it.nodes().any(|node| awaits_loss(it, node, self.directory));
        self.loss.has_joined = self.directory.cluster().is_some()
            && !first_members.iter().copied().any(is_own)
            && (!named().any(is_own) || self.directory.replicated().iter().any(may_await_loss));
    }

    /// A node that was given up has the rows that the order went without. Only an operator may have it drop them.
    pub fn take_loss_order(&mut self, nodes: BTreeSet<NodeId>) {
        if self.loss.has_joined || !nodes.contains(&self.me.node) {
            self.loss.order(nodes, self.local.now);
        } else {
            self.loss.overheard.extend(nodes);
        }
    }

    /// For a node that was down when the order was given.
    pub fn pass_on_loss_order(&mut self, to: NodeId, partition: PartitionId) {
        if !self.loss.ordered.is_empty() {
            self.tell(to, partition, Topic::LossOrdered(self.loss.ordered.clone()));
        }
    }
}

impl Replication {
    /// Whether a peer has gone on from an accepted loss in which this node had no part.
    pub fn is_left_behind(&self) -> bool {
        self.node().common.loss.is_left_behind
    }
}

impl Control<'_> {
    /// Whether an epoch follows a loss in which this node had no part.
    fn is_past_foreign_loss(&self, partition: PartitionId, number: EpochNumber) -> bool {
        let Some(route) = self.cx.routes.get(partition.index()) else { return false };
        let promised = self.summary_of(partition).map(|it| it.epoch_state.highest());
        // One that joined before the epoch was fully replicated was given an earlier one, and may
        // not have been asked. It has nothing to lose there, whatever else it has taken on since.
        let is_blank = |it: ReplicaSummary| it.known_durable == RecordId::default();
        // A primary reports its position to an emptied node as it did to the earlier one.
        let has_only_heard = |it: &ReplicaSummary| {
            it.row_bytes.is_none() && route.peers().all(|peer| peer != self.cx.me)
        };
        let is_newcomer = || {
            self.cx.loss.has_joined
                && self.summary_of(partition).is_none_or(|it| has_only_heard(&it) || is_blank(it))
                && !self.cx.directory.has_seen_change(partition)
                || self.cx.quarantine.is_none() && self.all_summaries().all(is_blank)
        };
        spans_a_loss(route.number.max(promised.unwrap_or_default()), number)
            && !self.cx.has_order_for(partition)
            && !is_newcomer()
    }

    /// Whether this node stopped half-way through a loss that a peer has not seen completed. It then
    /// stays apart until it has the order again. Its promise would make the next recovery skip, and so
    /// leave behind the nodes that a rehearsal gave up.
    pub fn lacks_order_for_own_promise(&mut self, theirs: &Progresses) -> bool {
        let lacks = theirs.iter().any(|(&partition, theirs)| {
            let known = || theirs.replicated.number.max(self.cx.replicated(partition).number);
            self.summary_of(partition)
                .is_some_and(|it| spans_a_loss(known(), it.epoch_state.highest()))
                && !self.cx.has_order_for(partition)
        });
        if lacks && !std::mem::replace(&mut self.cx.loss.has_asked_for_order, true) {
            tracing::warn!(
                "this node stopped during `cluster forget --accept-data-loss`, and waits for that order \
                 to be given again. If it was a rehearsal, empty this data directory instead"
            );
        }
        lacks
    }

    /// Whether any of a peer's epochs follows such a loss. If so, this node is left behind.
    pub fn meets_foreign_loss(
        &mut self,
        epochs: impl IntoIterator<Item = (PartitionId, EpochNumber)>,
    ) -> bool {
        let meets = epochs.into_iter().any(|(id, number)| self.is_past_foreign_loss(id, number));
        if meets {
            self.cx.count("foreign_loss_refused");
            if !std::mem::replace(&mut self.cx.loss.is_left_behind, true) {
                tracing::error!(
                    "a peer has accepted a loss of data in which this node had no part, so this node \
                     does not follow it. If that was a rehearsal, empty the disk that came from it"
                );
            }
        }
        meets
    }

    /// Whether a message would take this node past such a loss, and so must be dropped.
    pub fn brings_foreign_loss(&mut self, message: &Message) -> bool {
        let meets = match *message {
            Message::Delta(ref delta) => {
                self.meets_foreign_loss(delta.replicated.iter().map(|it| (it.0, it.1.number)))
            }
            Message::About(partition, ref topic) => match topic {
                Topic::Chosen(epoch)
                | Topic::Lead { epoch, .. }
                | Topic::Handover(crate::replica::HandoverTopic::Log { epoch, .. })
                | Topic::Propose { parent: epoch, .. } => {
                    self.meets_foreign_loss([(partition, epoch.number)])
                }
                Topic::Witness(durable) => self.meets_foreign_loss([(partition, durable.epoch)]),
                // A proposal that was never chosen makes later ones skip too, though they lose nothing.
                Topic::RecoveryPropose { proposal, .. } => {
                    return self.is_past_foreign_loss(partition, proposal.number)
                        && (self.is_past_foreign_loss(partition, proposal.inherits.epoch)
                            || !self.progress_of(partition).is_within(proposal.inherits));
                }
                _ => false,
            },
            _ => false,
        };
        // A peer that has only a chosen epoch passes the comparison, and may be serving nothing.
        let is_replicated = matches!(message, Message::Delta(_));
        self.cx.loss.must_stop |= meets && is_replicated && self.cx.quarantine.is_none();
        meets
    }

    /// An order that has been carried out must not excuse a later rehearsal.
    pub fn expire_loss_orders(&mut self) {
        let promises = Vec::from_iter(self.all_summaries().flat_map(|it| it.epoch_state.promises));
        let Context { loss, directory, local, .. } = &mut self.cx;
        let is_open = |&node: &NodeId| {
            let mut epochs = local.routes.iter().chain(directory.replicated()).chain(&promises);
            epochs.any(|it| awaits_loss(it, node, directory))
        };
        loss.ordered.retain(is_open);
        loss.overheard.retain(is_open);
    }
}
