//! Epochs, and the rules by which a node votes on them.
//!
//! An epoch is a partition's configuration: the incarnations that serve it. It starts as a
//! proposal, and is *chosen* once the proposer and one other node of the previous epoch have each
//! fsynced a *promise* of it. A promise is also a fence: its node does nothing more in any earlier
//! epoch. Every commit needs both replicas, and the proposer is one of them, so the old epoch has
//! stopped committing before the new one starts. Any two majorities of an epoch's three nodes
//! intersect, and each node promises only one successor, so only one is chosen.

pub(crate) mod compact;
pub(crate) mod recovery;

use serde::{Deserialize, Serialize};

use crate::{Ancestor, EpochNumber, NodeId, Peer, Placement, RecordId};

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct Epoch {
    pub number: EpochNumber,
    pub primary: Peer,
    pub backup: Option<Peer>,
    pub arbiter: Option<Peer>,
    /// The last record that it takes over from earlier epochs.
    pub inherits: RecordId,
}

impl Epoch {
    pub fn copies(&self) -> impl Iterator<Item = Peer> + use<> {
        [self.primary].into_iter().chain(self.backup)
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> + use<> {
        self.copies().chain(self.arbiter)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.peers().map(|peer| peer.node)
    }

    /// The arbiter, or for want of one the backup.
    pub fn witness(&self) -> Option<Peer> {
        self.arbiter.or(self.backup)
    }

    /// Whether a node, in any incarnation, is its primary or its backup.
    pub fn has_copy_on(&self, node: NodeId) -> bool {
        self.copies().any(|peer| peer.node == node)
    }

    pub fn names_log_of(&self, Peer { node, incarnation }: Peer) -> bool {
        self.peers().any(|it| it.node == node && it.incarnation.shares_log_with(incarnation))
    }

    /// Whether an operator may have accepted a loss of rows between an earlier epoch and this one.
    pub fn follows_loss_since(&self, earlier: EpochNumber) -> bool {
        recovery::spans_a_loss(earlier, self.number)
    }

    pub fn placement(&self) -> Placement {
        let node = |peer: Peer| peer.node;
        Placement {
            primary: self.primary.node,
            backup: self.backup.map(node),
            arbiter: self.arbiter.map(node),
        }
    }
}

/// A node's persistent state about a partition's epochs. It is monotonic.
#[derive(Clone, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct EpochState {
    /// The latest epoch that wrote one of this node's records, or is known to be fully replicated.
    /// Being chosen is not enough: a chosen epoch's nodes may not have the log yet.
    pub established: Epoch,
    /// Promised proposals above `established`. Any may have been chosen, so recovery needs them
    /// all.
    pub promises: Vec<Epoch>,
    /// The last record that this node, as arbiter, has been told is durable.
    pub witnessed: RecordId,
}

impl EpochState {
    pub fn new(established: Epoch) -> EpochState {
        EpochState { established, promises: Vec::new(), witnessed: RecordId::default() }
    }

    /// Advances `witnessed`, and returns whether that changed anything.
    pub fn witness(&mut self, durable: RecordId) -> bool {
        let later = durable > self.witnessed;
        self.witnessed = self.witnessed.max(durable);
        later
    }

    pub fn highest(&self) -> EpochNumber {
        self.promises.iter().map(|promise| promise.number).fold(self.established.number, Ord::max)
    }

    /// Whether the node may still act in this epoch.
    pub fn permits(&self, number: EpochNumber) -> bool {
        self.highest() <= number
    }

    pub fn promise(&mut self, proposal: Epoch) {
        if !self.promises.contains(&proposal) {
            self.promises.push(proposal);
        }
    }

    /// The chosen epochs that a later one has replaced. A promise is not among them, since it may have lost to
    /// a rival of its number. The exception is the first without a lost node, where rehearsals part.
    pub fn replaced_by(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        let lineage = std::iter::successors(Some(epoch), |child| {
            let is_parent =
                |it: &&Epoch| it.number == child.inherits.epoch && it.number < child.number;
            self.promises.iter().rfind(is_parent).copied()
        });
        let promised = lineage.skip(1).filter(|&it| Ancestor::from(it).is_parting());
        promised.chain([self.established])
    }

    /// Advances `established` to an epoch, and returns whether that changed anything.
    pub fn advance_to(&mut self, epoch: Epoch) -> bool {
        let later = epoch.number > self.established.number;
        if later {
            self.established = epoch;
            self.promises.retain(|promise| promise.number > epoch.number);
        }
        later
    }

    /// Whether `me` may propose a successor to a chosen epoch. The caller must also have every row
    /// and record that the epoch inherited. Its own promise then stops it from proposing twice.
    pub fn may_propose(&self, me: Peer, epoch: &Epoch) -> bool {
        epoch.copies().any(|peer| peer == me) && self.permits(epoch.number)
    }

    /// Whether `me` may propose a successor that inherits just what this chosen epoch did, without having
    /// it. Every commit needs the backup, so one that has no record of the epoch knows that it has had none.
    pub fn may_hand_back(&self, me: Peer, epoch: &Epoch) -> bool {
        epoch.backup == Some(me)
            && self.permits(epoch.number)
            && self.established.number < epoch.number
    }

    /// Whether `me` may accept another node's proposal, or repeat its acceptance. A restarted node
    /// may not: its disk might be a stale copy, which lacks an earlier promise.
    pub fn may_accept(&self, me: Peer, parent: &Epoch, proposal: &Epoch) -> bool {
        parent.peers().any(|peer| peer == me)
            && parent.number.0.checked_add(1) == Some(proposal.number.0)
            && (self.permits(parent.number) || self.promises.contains(proposal))
    }
}
