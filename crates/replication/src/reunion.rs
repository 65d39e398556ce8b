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
    /// More than one disk is lost, and what is left may be out of date.
    NoGoodCopy,
    /// The leader proposes an epoch of this number, once it has its rows. It holds when every node
    /// that answered has noted it.
    Lead { leader: NodeId, number: EpochNumber, loss_accepted: bool },
}

/// A lost node may have noted numbers that nobody else has seen; this many are left unused.
const NUMBERS_SKIPPED_FOR_THE_LOST: u64 = 1000;

/// Judges at least one answer. `state_of` gives what operators have said of each of the `members`.
pub fn judge(
    answers: &BTreeMap<NodeId, Answer>,
    members: impl Iterator<Item = NodeId>,
    state_of: impl Fn(NodeId) -> MemberState,
) -> Verdict {
    let latest = |pick: fn(&Answer) -> Epoch| {
        answers.values().map(pick).max_by_key(|epoch| epoch.number).expect("at least one answer")
    };
    let (anchor, settled) = (latest(|a| a.standing.anchor), latest(|a| a.settled));
    let notes = answers.values().flat_map(|answer| &answer.standing.notes);
    // Any of these may be the last epoch to have held.
    let epochs = || notes.clone().filter(|note| note.number > anchor.number).chain([&anchor]);
    let named = || epochs().flat_map(Epoch::nodes);
    let is_lost = |node: &NodeId| !answers.contains_key(node) && state_of(*node).is_lost();
    let loss_accepted = named().any(|node| state_of(node) == MemberState::LostWithData);
    let alone = epochs().any(|epoch| epoch.nodes().filter(|node| !is_lost(node)).count() < 2);

    // A lone copy needs nobody's consent, so it may have gone on with any node and then forgotten.
    // So may one whose only partner is lost.
    // After a loss, the lost cannot keep two reunions apart, and any node may have an older copy.
    let everyone = (alone || loss_accepted).then_some(members).into_iter().flatten();
    let needed = named().chain(everyone.filter(|&node| state_of(node).is_present()));
    let missing: BTreeSet<NodeId> =
        needed.filter(|node| !answers.contains_key(node) && !is_lost(node)).collect();
    if !missing.is_empty() {
        return Verdict::Missing(missing);
    }

    // A learner's log can look current while it lags, so only a real copy vouches for the history.
    let vouches = |(&node, answer): (&NodeId, &Answer)| {
        (anchor.has_copy_on(node) || settled.has_copy_on(node))
            && answer.tip.is_some_and(|tip| tip.epoch >= settled.number)
    };
    // Any two of an epoch's nodes can go on without the third, and leave it none the wiser.
    let went_on_unseen =
        |epoch: &Epoch| epoch.nodes().filter(is_lost).count() >= epoch.copies().count();
    if !loss_accepted && (!answers.iter().any(vouches) || epochs().any(went_on_unseen)) {
        return Verdict::NoGoodCopy;
    }

    let rank = |(node, answer): &(&NodeId, &Answer)| {
        (answer.tip, answer.complete, **node == anchor.primary.node, **node)
    };
    let (&leader, _) = answers.iter().max_by_key(rank).expect("at least one answer");
    let top = answers.values().map(|answer| answer.standing.top()).fold(anchor.number, Ord::max);
    let step = match named().any(|node| is_lost(&node)) {
        true => NUMBERS_SKIPPED_FOR_THE_LOST,
        // The next number may hold by a note that only the lone copy's disk ever had.
        false => 1 + u64::from(alone),
    };
    Verdict::Lead { leader, number: EpochNumber(top.0.saturating_add(step)), loss_accepted }
}
