//! Epochs, and the rules by which a node takes part in them.
//!
//! An epoch names the incarnations that serve a partition. It is first a proposal, and it *holds*
//! once the proposer and one other node of the epoch before have each synced a *note* of it. A
//! note is also a fence: its node does nothing more in any earlier epoch. Every commit needs both
//! copies, and the proposer is one of them, so the old epoch is silent before the new one speaks.
//! Any two of an epoch's three nodes share one, and each notes only one successor, so only one holds.

use serde::{Deserialize, Serialize};

use crate::{EpochNumber, NodeId, Peer, Placement, Stamp};

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct Epoch {
    pub number: EpochNumber,
    pub primary: Peer,
    pub backup: Option<Peer>,
    pub arbiter: Option<Peer>,
    /// The last record that it takes over from earlier epochs.
    pub inherits: Stamp,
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

    /// Whether a node, in any incarnation, is its primary or its backup.
    pub fn has_copy_on(&self, node: NodeId) -> bool {
        self.copies().any(|peer| peer.node == node)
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

/// All that a node's disk says about a partition's epochs. It only ever moves forward.
#[derive(Clone, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct Standing {
    /// The latest epoch that has stamped one of this node's records, or is known to have settled.
    /// An epoch that merely holds is not enough: its nodes may not have the log yet.
    pub anchor: Epoch,
    /// Proposals numbered above the anchor. Any of them may hold, so a reunion needs them all.
    pub notes: Vec<Epoch>,
}

impl Standing {
    pub fn new(anchor: Epoch) -> Standing {
        Standing { anchor, notes: Vec::new() }
    }

    pub fn top(&self) -> EpochNumber {
        self.notes.iter().map(|note| note.number).fold(self.anchor.number, Ord::max)
    }

    /// Whether the node may still act in this epoch.
    pub fn permits(&self, number: EpochNumber) -> bool {
        self.top() <= number
    }

    pub fn note(&mut self, proposal: Epoch) {
        if !self.notes.contains(&proposal) {
            self.notes.push(proposal);
        }
    }

    /// Moves the anchor up to an epoch, and returns whether that changed anything.
    pub fn reach(&mut self, epoch: Epoch) -> bool {
        let later = epoch.number > self.anchor.number;
        if later {
            self.anchor = epoch;
            self.notes.retain(|note| note.number > epoch.number);
        }
        later
    }

    /// Whether `me` may propose a successor to an epoch that holds. The caller must also have every
    /// row and record that the epoch inherited. Its own note then stops it from proposing twice.
    pub fn may_propose(&self, me: Peer, epoch: &Epoch) -> bool {
        epoch.copies().any(|peer| peer == me) && self.permits(epoch.number)
    }

    /// Whether `me` may consent to another node's proposal, or repeat its consent. A restarted node
    /// may not: its disk might be an old one, which has forgotten an earlier consent.
    pub fn may_consent(&self, me: Peer, parent: &Epoch, proposal: &Epoch) -> bool {
        parent.peers().any(|peer| peer == me)
            && parent.number.0.checked_add(1) == Some(proposal.number.0)
            && (self.permits(parent.number) || self.notes.contains(proposal))
    }
}
