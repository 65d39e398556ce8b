//! Keeps a disk from another history of the cluster away from the real one.
//!
//! A node that starts from a log is in *quarantine* until a fully replicated epoch names it. It
//! exchanges no epochs or records with a peer until each has checked the other's progress against the
//! epochs that it remembers; see [`crate::old_disks::ancestry`]. Two that differ stay apart, and a node
//! stops if it differs from a primary, or from most of its neighbours.
//!
//! A peer that is merely behind fits both histories, and would pass on whichever it heard first. So it
//! is told nothing until some peer is as far as this node, or all its neighbours agree. So is an empty one.
//! A rehearsal that was cut short has recovered only some partitions. So wherever this node is ahead of all
//! that have answered, one of that partition's own nodes must agree too.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::cluster::directory::{Delta, Directory};
use crate::context::Context;
use crate::control::Control;
use crate::epoch::recovery::{onlookers, spans_a_lost_node};
use crate::message::{Message, Topic};
use crate::old_disks::latecomers::Doubts;
use crate::shard::Local;
use crate::timeouts::HEARTBEAT;
use crate::{
    ClusterVersion, Epoch, EpochNumber, Incarnation, Member, NodeId, PartitionId, Peer, Progress,
    Replication, Time,
};

/// Of each partition in which a node has a role or that has gone on without a lost node, of the
/// system partition, and in a reply of those in the question. Since cluster version 3.
pub(crate) type Progresses = BTreeMap<PartitionId, Progress>;

#[derive(Default)]
pub(crate) struct Quarantine {
    /// The peers that have answered, and whether each has this node's history.
    agrees: BTreeMap<NodeId, bool>,
    /// Those that have asked to join, and so had no history to compare.
    empty: BTreeSet<NodeId>,
    doubts: Doubts,
    /// For each partition of which a peer that agrees has spoken, whether one was as far as this node.
    is_matched: BTreeMap<PartitionId, bool>,
    /// For each of the others, the nodes of which one must agree, if none has.
    judges: BTreeSet<NodeId>,
    has_voucher: bool,
    is_corroborated: bool,
    is_outvoted: bool,
    has_met_primary: bool,
    /// Whom to ask, and when each was last asked.
    wanted: BTreeSet<NodeId>,
    asked_at: BTreeMap<NodeId, Time>,
}

/// Since cluster version 3. The answer to a node that has sent its progress.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Comparison {
    to: Incarnation,
    /// Whether that progress fits the epochs that the sender remembers.
    fits: bool,
    /// With partings, whether another message of them follows.
    is_serving: bool,
    progress: Progresses,
}

impl Comparison {
    /// See `old_disks::partings`. It answers no incarnation, so earlier releases ignore it.
    pub fn of_partings(progress: Progresses, has_more: bool) -> Comparison {
        Comparison { to: Incarnation(0), fits: false, is_serving: has_more, progress }
    }

    fn has_partings(&self) -> bool {
        self.to == Incarnation(0)
    }
}

/// Decides which messages may leave a node in quarantine.
pub(crate) struct Gate<'a> {
    quarantine: &'a mut Quarantine,
    directory: &'a Directory,
}

/// The other members that the recoveries of this node's partitions would hear from.
fn neighbours(local: &Local, directory: &Directory) -> BTreeSet<NodeId> {
    let (me, system) = (local.me.node, local.route(PartitionId::SYSTEM));
    let own = local.routes.iter().filter(|epoch| epoch.nodes().any(|node| node == me));
    let named = own.chain([&system]).flat_map(|&epoch| {
        epoch.nodes().chain(onlookers(epoch, directory.active(), local.config.onlookers))
    });
    named.filter(|&node| node != me && directory.state_of(node).is_present()).collect()
}

impl Quarantine {
    pub fn gate<'a>(&'a mut self, directory: &'a Directory) -> Gate<'a> {
        Gate { quarantine: self, directory }
    }

    fn is_disowned(&self) -> bool {
        !self.is_corroborated && self.doubts.are_conclusive()
    }

    /// Whether this node must pass for dead, or a running cluster would give it roles that it cannot play.
    pub fn must_hide(&self) -> bool {
        self.has_met_primary && self.is_disowned()
    }

    /// Takes note of how far a peer that agrees has got.
    fn corroborate(&mut self, local: &Local, directory: &Directory, theirs: &Progresses) {
        for (&partition, theirs) in theirs {
            let own = local.routes.get(partition.index());
            *self.is_matched.entry(partition).or_default() |=
                own.is_none_or(|own| own.number <= theirs.replicated.number);
        }
        self.judges.clear();
        for (&partition, _) in self.is_matched.iter().filter(|(_, is_matched)| !**is_matched) {
            let epochs = [local.route(partition), directory.replicated()[partition.index()]];
            let mut nodes = Vec::from_iter(epochs.iter().flat_map(Epoch::nodes));
            nodes.retain(|&it| it != local.me.node && directory.state_of(it).is_present());
            if nodes.iter().all(|it| self.agrees.get(it) != Some(&true)) {
                self.judges.extend(nodes);
            }
        }
        self.is_corroborated |= self.has_voucher && self.judges.is_empty() && !self.doubts.remain();
    }

    fn awaits(&mut self, peer: NodeId) -> bool {
        let awaits = self.agrees.get(&peer) != Some(&true) || self.is_disowned();
        self.wanted.extend(awaits.then_some(peer));
        awaits
    }
}

impl Gate<'_> {
    /// Whether a message may not be sent yet. Like a lost one, it is sent again later.
    pub fn withholds(&mut self, local: &Local, to: NodeId, message: &Message) -> bool {
        if to == local.me.node {
            return false;
        }
        let Gate { quarantine, directory } = self;
        let excused = match message {
            Message::About(_, Topic::LossOrdered(_)) => return false,
            Message::Delta(Delta { cluster: Some(_), .. }) => {
                quarantine.empty.insert(to);
                quarantine.empty.clone()
            }
            Message::Compared(it) if !it.has_partings() => return false,
            Message::Compared(_) | Message::Ancestors(_) if quarantine.empty.contains(&to) => {
                quarantine.empty.clone()
            }
            Message::Compared(_)
            | Message::Ancestors(_)
            | Message::Delta(_)
            | Message::About(..)
            | Message::Watermarks(..) => {
                if quarantine.awaits(to) {
                    return true;
                }
                BTreeSet::new()
            }
            _ => return false,
        };
        if quarantine.is_corroborated {
            return false;
        }
        let mut needed = neighbours(local, directory);
        needed.extend(
            quarantine
                .doubts
                .unheard()
                .filter(|&it| directory.members().get(&it).is_some_and(Member::is_present)),
        );
        let mut needed = &needed - &excused;
        needed.retain(|&node| quarantine.awaits(node));
        if quarantine.has_voucher && !needed.is_empty() {
            // Those that were behind may have caught up.
            quarantine.wanted.extend(quarantine.agrees.keys().chain(&quarantine.judges));
        }
        !needed.is_empty()
    }
}

impl Context<'_> {
    /// Whether a peer has yet to agree. If so, it will be asked.
    pub fn awaits_comparison(&mut self, node: NodeId) -> bool {
        node != self.me.node && self.quarantine.as_mut().is_some_and(|it| it.awaits(node))
    }
}

impl Replication {
    /// Whether this node's log is not from the history of the others, so that it must stop.
    pub fn is_from_another_history(&self) -> bool {
        let common = &self.node().common;
        common.loss.must_stop || common.quarantine.as_ref().is_some_and(|it| it.is_outvoted)
    }
}

impl Control<'_> {
    pub fn progress_of(&self, partition: PartitionId) -> Progress {
        let durable = self.summary_of(partition).map(|it| it.known_durable);
        Progress::new(self.cx.replicated(partition), durable.unwrap_or_default())
    }

    fn progress(&self, asked: &Progresses) -> Progresses {
        let others = self.cx.partitions().filter(|&it| {
            asked.contains_key(&it) || spans_a_lost_node(EpochNumber(0), self.cx.route(it).number)
        });
        let partitions =
            self.summaries.replicas.keys().copied().chain([PartitionId::SYSTEM]).chain(others);
        partitions.map(|partition| (partition, self.progress_of(partition))).collect()
    }

    fn fits(&mut self, theirs: &Progresses) -> bool {
        if self.meets_foreign_loss(theirs.iter().map(|(&id, it)| (id, it.replicated.number))) {
            return false;
        }
        // An epoch has records, which win a recovery, before it is fully replicated.
        let chosen = (0..).map(PartitionId).zip(self.cx.routes.iter().map(|&epoch| epoch.into()));
        let is_ruled_out = self.cx.directory.ancestry().chain(chosen).any(|(partition, epoch)| {
            theirs.get(&partition).is_some_and(|progress| progress.rules_out(epoch))
        });
        // The peer is not told of the partitions in which this node has no role.
        let mut known = theirs.iter().filter(|(id, _)| id.index() < self.cx.routes.len());
        !is_ruled_out && !known.any(|(&id, it)| self.progress_of(id).rules_out(it.replicated))
    }

    pub fn ask_for_comparisons(&mut self) {
        let Some(Quarantine { wanted, asked_at, .. }) = &mut self.cx.quarantine else { return };
        let (mut due, now) = (std::mem::take(wanted), self.cx.local.now);
        due.retain(|node| asked_at.get(node).is_none_or(|&at| now - at >= HEARTBEAT));
        asked_at.extend(due.iter().map(|&node| (node, now)));
        for node in due {
            self.cx.send(node, &Message::Compare(self.progress(&Progresses::new())));
        }
    }

    /// What was sent before a connection may be lost.
    pub fn compare_at_once(&mut self, node: NodeId) {
        if self.cx.awaits_comparison(node)
            && let Some(quarantine) = &mut self.cx.quarantine
        {
            quarantine.asked_at.remove(&node);
        }
    }

    pub fn on_compare(&mut self, from: Peer, theirs: &Progresses) {
        let is_serving = self.all_summaries().any(|replica| replica.leads);
        let (to, fits, progress) = (from.incarnation, self.fits(theirs), self.progress(theirs));
        if self.cx.directory.state_of(from.node).is_present() {
            self.cx.pass_on_loss_order(from.node, PartitionId::SYSTEM);
        }
        self.cx.membership.partings.returning.insert(from.node);
        let last = self.last_epochs_before(theirs);
        let comparison = Comparison { to, fits, is_serving, progress };
        let reply = match last.is_empty() || self.cx.version() < ClusterVersion::RELEASE_0_5 {
            true => Message::Compared(comparison),
            false => Message::ComparedFromBehind(comparison, last),
        };
        self.cx.send(from.node, &reply);
    }

    /// Whether a peer has got far enough to vouch for this node's history. A rehearsal without some
    /// nodes recovers only some partitions, and a peer that has no role in those is as far in the rest.
    fn is_as_far(&self, theirs: &Progresses) -> bool {
        let is_lost = |node| self.cx.directory.state_of(node).is_lost();
        let may_be_partial = self.cx.routes.iter().any(|epoch| epoch.nodes().any(is_lost));
        let is_level = theirs.iter().any(|(partition, theirs)| {
            let own = self.cx.directory.replicated().get(partition.index());
            own.is_none_or(|own| own.number <= theirs.replicated.number)
        });
        let has_missed_one = theirs.iter().any(|(partition, theirs)| {
            let (own, theirs) = (self.cx.routes.get(partition.index()), theirs.replicated.number);
            own.is_some_and(|own| {
                spans_a_lost_node(theirs, own.number) || may_be_partial && theirs < own.number
            })
        });
        is_level && !has_missed_one
    }

    pub fn on_compared(
        &mut self,
        sender: Peer,
        comparison: Comparison,
        last: &[(PartitionId, Epoch)],
    ) {
        if comparison.has_partings() {
            let partings = comparison.progress.into_iter().map(|(id, it)| (id, it.replicated));
            return self.cx.on_ancestors(sender.node, partings.collect(), comparison.is_serving);
        }
        let Comparison { to, fits, is_serving, progress } = comparison;
        let agrees = fits && self.fits(&progress);
        if agrees && self.lacks_order_for_own_promise(&progress) {
            return;
        }
        let from = sender.node;
        let is_unsure = self.cx.quarantine.as_ref().is_some_and(|it| !it.is_corroborated);
        let testimony = (agrees && is_unsure).then(|| self.testimony(from, &progress, last));
        if agrees && is_serving {
            self.reinstate(sender);
        }
        let is_as_far = self.is_as_far(&progress);
        let (cx, neighbours) = (&self.cx, neighbours(&self.cx, self.cx.directory));
        let peer = cx.directory.members().get(&from).map(|member| member.profile.name.clone());
        let is_meant = to == cx.me.incarnation;
        let Some(quarantine) = self.cx.quarantine.as_mut().filter(|_| is_meant) else { return };
        if quarantine.agrees.insert(from, agrees) != Some(false) && !agrees {
            tracing::error!(
                peer,
                "this node and a peer have different histories, so one of their disks is from a \
                 copy of the cluster that has run by itself. They stay apart"
            );
        }
        let dissenters = quarantine.agrees.values().filter(|&&agrees| !agrees).count();
        quarantine.has_voucher |= agrees && is_as_far;
        quarantine.has_met_primary |= is_serving;
        let was_disowned = quarantine.is_disowned();
        if let Some(testimony) = testimony {
            quarantine.doubts.add(testimony);
            quarantine.corroborate(self.cx.local, self.cx.directory, &progress);
        }
        if quarantine.is_disowned() && !was_disowned {
            tracing::warn!(
                "this node's peers know nothing of its epochs, so it waits for one that does. If its disk \
                 is from a copy of the cluster that has run by itself, empty it"
            );
        }
        if !agrees {
            quarantine.is_outvoted |= is_serving || 2 * dissenters > neighbours.len().max(1) + 1;
            quarantine.wanted.extend(neighbours.iter().filter(|&&node| node != from));
        }
    }
}
