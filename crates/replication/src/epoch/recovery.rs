//! The rules of cold-start recovery: who leads a stalled partition, given its nodes' disk states.
//!
//! After restarts no incarnation that an epoch names is left, and any one disk may be empty or
//! stale. So recovery hears from *all* nodes of the latest established epoch on any disk, and of
//! every later promise. Each acknowledged record is then on at least one good disk among them, in
//! the log that ends with the highest record id. If two disks are bad it may not be, and the
//! arbiter's witnessed position shows that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochNumber, EpochState, Incarnation, MemberState, NodeId, RecordId};

/// A node's persistent state for a partition. It accepts a recovery only while this is unchanged.
#[derive(Clone, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct DiskState {
    pub incarnation: Incarnation,
    pub epoch_state: EpochState,
    /// The latest epoch known to have had two complete replicas.
    pub replicated: Epoch,
    /// Its last record, if it has a replica.
    pub tip: Option<RecordId>,
    /// Whether it has the rows as well as the log.
    pub complete: bool,
}

#[derive(Debug, Eq, PartialEq)]
pub enum RecoveryOutcome {
    /// These nodes have yet to answer.
    Missing(BTreeSet<NodeId>),
    /// More than one disk is lost, and what is left may be out of date.
    NoGoodCopy,
    /// The leader proposes an epoch of this number, once it has its rows. It is chosen when every
    /// node that answered has promised it.
    Lead { leader: NodeId, number: EpochNumber, loss_accepted: bool },
}

/// A lost node may have promised numbers that nobody else has seen; this many are left unused.
const NUMBERS_SKIPPED_FOR_THE_LOST: u64 = 1000;

/// Decides from at least one answer. `state_of` gives the state of each of the `members`.
pub fn decide_recovery(
    answers: &BTreeMap<NodeId, DiskState>,
    members: impl Iterator<Item = NodeId>,
    state_of: impl Fn(NodeId) -> MemberState,
) -> RecoveryOutcome {
    let latest = |pick: fn(&DiskState) -> Epoch| {
        answers.values().map(pick).max_by_key(|epoch| epoch.number).expect("at least one answer")
    };
    let (established, replicated) =
        (latest(|a| a.epoch_state.established), latest(|a| a.replicated));
    let promises = answers.values().flat_map(|answer| &answer.epoch_state.promises);
    // Any of these may be the last epoch to have been chosen.
    let epochs = || {
        promises.clone().filter(|promise| promise.number > established.number).chain([&established])
    };
    let named = || epochs().flat_map(Epoch::nodes);
    let is_lost = |node: &NodeId| !answers.contains_key(node) && state_of(*node).is_lost();
    let loss_accepted = named().any(|node| state_of(node) == MemberState::LostWithData);
    let alone = epochs().any(|epoch| epoch.nodes().filter(|node| !is_lost(node)).count() < 2);

    // A sole replica needs no other vote, so it may have reconfigured onto any node and then
    // forgotten. So may one whose only partner is lost. After an accepted loss, the lost nodes
    // cannot keep two recoveries apart, and any node may have an older replica.
    let everyone = (alone || loss_accepted).then_some(members).into_iter().flatten();
    let needed = named().chain(everyone.filter(|&node| state_of(node).is_present()));
    let missing: BTreeSet<NodeId> =
        needed.filter(|node| !answers.contains_key(node) && !is_lost(node)).collect();
    if !missing.is_empty() {
        return RecoveryOutcome::Missing(missing);
    }

    // A learner's log can look current while it lags, so only a real replica vouches for the
    // history.
    let vouches = |(&node, answer): (&NodeId, &DiskState)| {
        (established.has_copy_on(node) || replicated.has_copy_on(node))
            && answer.tip.is_some_and(|tip| tip.epoch >= replicated.number)
    };
    // Any two of an epoch's nodes can reconfigure without the third knowing.
    let went_on_unseen =
        |epoch: &Epoch| epoch.nodes().filter(is_lost).count() >= epoch.copies().count();
    let witnessed = answers.values().map(|answer| answer.epoch_state.witnessed).max();
    let is_stale = answers.values().all(|answer| answer.tip < witnessed);
    // A new partition has nothing to lose, as long as none of its nodes knows of a record.
    let is_unborn = established.number == EpochNumber(0) && witnessed == Some(RecordId::default());
    let lacks_records = !is_unborn && (is_stale || !answers.iter().any(vouches));
    if !loss_accepted && (lacks_records || epochs().any(went_on_unseen)) {
        return RecoveryOutcome::NoGoodCopy;
    }

    let rank = |(node, answer): &(&NodeId, &DiskState)| {
        (answer.tip, answer.complete, **node == established.primary.node, **node)
    };
    let (&leader, _) = answers.iter().max_by_key(rank).expect("at least one answer");
    let highest = answers
        .values()
        .map(|answer| answer.epoch_state.highest().max(answer.epoch_state.witnessed.epoch))
        .fold(established.number, Ord::max);
    let step = match named().any(|node| is_lost(&node)) {
        true => NUMBERS_SKIPPED_FOR_THE_LOST,
        // The next number may have been chosen by a promise that only the sole replica's disk ever
        // had.
        false => 1 + u64::from(alone),
    };
    RecoveryOutcome::Lead {
        leader,
        number: EpochNumber(highest.0.saturating_add(step)),
        loss_accepted,
    }
}
