//! The rules of cold-start recovery: who leads a stalled partition, given its nodes' disk states.
//!
//! After restarts no incarnation that an epoch names is left, and any one disk may be empty or
//! stale. So recovery hears from *all* nodes of the latest established epoch on any disk, and of
//! every later promise. Each acknowledged record is then on at least one good disk among them, in
//! the log that ends with the highest record id. If two disks are bad it may not be, and the
//! arbiter's witnessed position shows that.
//!
//! Two bad disks can also hide whole epochs, which they went through while the third node was away.
//! So recovery refuses if two of an epoch's nodes are known to have forgotten. If they only may
//! have, it also hears from the epoch's [`onlookers`], and its leader asks every other active member
//! whether it knows of a later epoch.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, EpochNumber, EpochState, Incarnation, Lsn, MemberState, NodeId, Peer, RecordId,
};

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
    /// Whether its log is a copy of the files, and so may be old. The kind of reply carries it.
    #[serde(skip)]
    pub is_put_back: bool,
}

impl DiskState {
    /// The latest epoch of which it has any trace.
    pub fn latest_epoch(&self) -> EpochNumber {
        self.epoch_state.highest().max(self.epoch_state.witnessed.epoch)
    }
}

#[derive(Debug, Eq, PartialEq)]
pub enum RecoveryOutcome {
    /// These nodes have yet to answer.
    Missing(BTreeSet<NodeId>),
    /// More than one disk is lost, and what is left may be out of date.
    NoGoodCopy,
    /// The leader proposes an epoch of this number, once it has its rows. It is chosen when every
    /// node that answered has promised it. If an epoch is `in_doubt`, any active member that knows
    /// of a later one must answer first.
    Lead { leader: NodeId, number: EpochNumber, loss_accepted: bool, in_doubt: Option<EpochNumber> },
}

/// A lost node may have promised numbers that nobody else has seen; this many are left unused.
const NUMBERS_SKIPPED_FOR_THE_LOST: u64 = 1000;
/// After an accepted loss this many are, so that the numbers show where history may have been cut.
const NUMBERS_SKIPPED_FOR_A_LOSS: u64 = 1_000_000;

/// Whether numbers were skipped for a loss between two epochs. The earlier may be further on than
/// the one from which they were skipped.
pub(crate) fn spans_a_loss(earlier: EpochNumber, later: EpochNumber) -> bool {
    later.0.saturating_sub(earlier.0) >= NUMBERS_SKIPPED_FOR_A_LOSS / 2
}

/// Whether they were skipped for a lost node, with or without its data.
pub(crate) fn spans_a_lost_node(earlier: EpochNumber, later: EpochNumber) -> bool {
    later.0.saturating_sub(earlier.0) >= NUMBERS_SKIPPED_FOR_THE_LOST / 2
}

/// The nodes outside an epoch that its recovery asks whether it had a successor: those that follow
/// its primary among the `active` members, which are in order. Each learns of every fully
/// replicated epoch from the directory, and until then either the new arbiter is among them or they
/// are all witnesses. A drained node is none: it is never made a witness, and may be switched off.
pub(crate) fn onlookers(
    epoch: Epoch,
    active: impl Iterator<Item = NodeId> + Clone,
    count: usize,
) -> impl Iterator<Item = NodeId> {
    let later = active.clone().filter(move |&node| node > epoch.primary.node);
    let ring = later.chain(active.filter(move |&node| node < epoch.primary.node));
    ring.filter(move |&node| epoch.nodes().all(|named| named != node)).take(count)
}

/// Decides from at least one answer. `state_of` gives the state of each of the `members`, and
/// `is_linked` whether later starts on the same log [show it](Incarnation::shares_log_with).
pub fn decide_recovery(
    answers: &BTreeMap<NodeId, DiskState>,
    members: impl Iterator<Item = NodeId> + Clone,
    state_of: impl Fn(NodeId) -> MemberState,
    is_linked: impl Fn(Incarnation) -> bool,
    onlooker_count: usize,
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

    // Any two of an epoch's nodes can reconfigure without the third knowing. This says whether two
    // are lost, or have answered and may have forgotten it.
    let may_hide_successor = |has_forgotten: &dyn Fn(Peer, &DiskState) -> bool| {
        epochs().any(|epoch| {
            let forgot = |&peer: &Peer| match answers.get(&peer.node) {
                Some(answer) => epoch.number > EpochNumber(0) && has_forgotten(peer, answer),
                None => is_lost(&peer.node),
            };
            epoch.peers().filter(forgot).count() >= epoch.copies().count()
        })
    };

    // A sole replica needs no other vote, so it may have reconfigured onto any node and then
    // forgotten. So may one whose only partner is lost. After an accepted loss, the lost nodes
    // cannot keep two recoveries apart, and any node may have an older replica. And each must
    // promise an epoch that skips for a loss, or it would take that for another history's.
    let skips = epochs().any(|epoch| spans_a_loss(established.number, epoch.number));
    let present = members.clone().filter(|&node| state_of(node).is_present());
    let everyone = (alone || loss_accepted || skips).then_some(present).into_iter().flatten();
    // Any node that has restarted may have done so on an old disk.
    let is_in_doubt = may_hide_successor(&|peer, answer| answer.incarnation != peer.incarnation);
    let active = members.filter(|&node| state_of(node) == MemberState::Active);
    let onlookers = onlookers(established, active, onlooker_count).filter(|_| is_in_doubt);
    let needed = named().chain(everyone).chain(onlookers);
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
    let witnessed = answers.values().map(|answer| answer.epoch_state.witnessed).max();
    let is_stale = answers.values().all(|answer| answer.tip < witnessed);
    // A new partition has nothing to lose, as long as none of its nodes knows of a record.
    let is_unborn = established.is_birth() && witnessed == Some(RecordId::default());
    let lacks_records = !is_unborn && (is_stale || !answers.iter().any(vouches));
    // What both of the established epoch's replicas are known to have had.
    let begun = Some(RecordId { epoch: replicated.number, lsn: Lsn(0) });
    let shared = begun.max(witnessed).filter(|it| it.epoch == established.number && !is_unborn);
    let went_on_unseen = may_hide_successor(&|peer, answer| {
        let has_new_log =
            is_linked(peer.incarnation) && !answer.incarnation.shares_log_with(peer.incarnation);
        let has_old_log = established.has_copy_on(peer.node) && answer.tip < shared;
        answer.incarnation != peer.incarnation && (has_new_log || has_old_log || answer.is_put_back)
    });
    if !loss_accepted && (lacks_records || went_on_unseen) {
        return RecoveryOutcome::NoGoodCopy;
    }

    let rank = |(node, answer): &(&NodeId, &DiskState)| {
        (answer.tip, answer.complete, **node == established.primary.node, **node)
    };
    let (&leader, _) = answers.iter().max_by_key(rank).expect("at least one answer");
    let highest = answers.values().map(DiskState::latest_epoch).fold(established.number, Ord::max);
    let step = match named().any(|node| is_lost(&node)) {
        _ if loss_accepted => NUMBERS_SKIPPED_FOR_A_LOSS,
        true => NUMBERS_SKIPPED_FOR_THE_LOST,
        // The next number may have been chosen by a promise that only the sole replica's disk ever
        // had.
        false => 1 + u64::from(alone),
    };
    RecoveryOutcome::Lead {
        leader,
        number: EpochNumber(highest.0.saturating_add(step)),
        loss_accepted,
        in_doubt: (is_in_doubt && onlooker_count > 0).then_some(established.number),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epoch that followed was never fully replicated, so its witness knows only a position in it.
    #[test]
    fn a_position_in_an_unknown_epoch_is_enough_to_refuse() {
        let peer = |node| Peer { node: NodeId(node), incarnation: Incarnation(1) };
        let at = |epoch, lsn| RecordId { epoch: EpochNumber(epoch), lsn: Lsn(lsn) };
        let (number, inherits) = (EpochNumber(2), at(1, 5));
        let epoch = Epoch {
            number,
            primary: peer(0),
            backup: Some(peer(1)),
            arbiter: Some(peer(2)),
            inherits,
        };
        let decide_among = |answerers, seen_by_onlooker| {
            let answer = |node| DiskState {
                incarnation: Incarnation(2),
                epoch_state: EpochState {
                    witnessed: if node == 3 { seen_by_onlooker } else { at(2, 9) },
                    ..EpochState::new(epoch)
                },
                replicated: epoch,
                tip: (node < 2).then_some(at(2, 9)),
                complete: node < 2,
                is_put_back: false,
            };
            let answers =
                BTreeMap::from_iter((0..answerers).map(|node| (NodeId(node), answer(node))));
            let (members, active) = ((0..4).map(NodeId), |_| MemberState::Active);
            decide_recovery(&answers, members, active, |_| true, 1)
        };
        assert_eq!(decide_among(3, at(3, 10)), RecoveryOutcome::Missing([NodeId(3)].into()));
        let decide = |seen_by_onlooker| decide_among(4, seen_by_onlooker);
        assert!(matches!(decide(RecordId::default()), RecoveryOutcome::Lead { .. }));
        assert_eq!(decide(at(3, 10)), RecoveryOutcome::NoGoodCopy);
    }
}
