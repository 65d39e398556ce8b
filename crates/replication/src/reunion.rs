//! Who leads a stalled partition, judging by what its nodes answer.
//!
//! After restarts no incarnation that an epoch names is left, and any one disk may be empty or old.
//! So a reunion hears from *all* nodes of the latest epoch on any disk, and of every later note.
//! Each acknowledged record is then on at least one good disk among them, and it lies on the history
//! with the highest stamp.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochNumber, Incarnation, MemberState, NodeId, Stamp, Standing};

/// A node's disk, as far as a reunion cares. The node accepts the reunion only while this is true.
#[derive(Clone, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct Answer {
    pub incarnation: Incarnation,
    pub standing: Standing,
    /// The latest epoch known to have had two complete copies.
    pub settled: Epoch,
    /// Its last record, if it has a copy.
    pub tip: Option<Stamp>,
    /// Whether it has the rows as well as the log.
    pub complete: bool,
}

#[derive(Debug, Eq, PartialEq)]
pub enum Verdict {
    /// These nodes have yet to answer.
    Missing(BTreeSet<NodeId>),
    /// More than one disk is lost, and what is left is known to be out of date.
    NoGoodCopy,
    /// The leader proposes an epoch of this number, once it has its rows. It holds when every node
    /// that answered has noted it.
    Lead { leader: NodeId, number: EpochNumber, loss_accepted: bool },
}

/// A lost node may have noted numbers that nobody else has seen; this many are left unused.
const NUMBERS_SKIPPED_FOR_THE_LOST: u64 = 1000;

/// Judges at least one answer. `state_of` gives what operators have said of each node.
pub fn judge(
    answers: &BTreeMap<NodeId, Answer>,
    state_of: impl Fn(NodeId) -> MemberState,
) -> Verdict {
    let latest = |pick: fn(&Answer) -> Epoch| {
        answers.values().map(pick).max_by_key(|epoch| epoch.number).expect("at least one answer")
    };
    let (anchor, settled) = (latest(|a| a.standing.anchor), latest(|a| a.settled));
    let notes = answers.values().flat_map(|answer| &answer.standing.notes);
    let later_notes = notes.filter(|note| note.number > anchor.number);
    let needed: BTreeSet<NodeId> = later_notes.chain([&anchor]).flat_map(Epoch::nodes).collect();

    let (lost, missing): (BTreeSet<_>, BTreeSet<_>) = needed
        .iter()
        .filter(|node| !answers.contains_key(node))
        .partition(|&&node| state_of(node).is_lost());
    if !missing.is_empty() {
        return Verdict::Missing(missing);
    }

    // A learner's log can look current while it lags, so only a real copy vouches for the history.
    let vouches = |(&node, answer): (&NodeId, &Answer)| {
        (anchor.has_copy_on(node) || settled.has_copy_on(node))
            && answer.tip.is_some_and(|tip| tip.epoch >= settled.number)
    };
    let loss_accepted = needed.iter().any(|&node| state_of(node) == MemberState::LostWithData);
    if !answers.iter().any(vouches) && !loss_accepted {
        return Verdict::NoGoodCopy;
    }

    let rank = |(node, answer): &(&NodeId, &Answer)| {
        (answer.tip, answer.complete, **node == anchor.primary.node, **node)
    };
    let (&leader, _) = answers.iter().max_by_key(rank).expect("at least one answer");
    let top = answers.values().map(|answer| answer.standing.top()).fold(anchor.number, Ord::max);
    let step = if lost.is_empty() { 1 } else { NUMBERS_SKIPPED_FOR_THE_LOST };
    Verdict::Lead { leader, number: EpochNumber(top.0.saturating_add(step)), loss_accepted }
}
