//! The arbiter as a witness of how far a partition's log has got.
//!
//! Within an epoch only the two replicas know that. If both their disks were put back to an earlier
//! state, recovery would serve that state as current. So the primary reports its durable position,
//! off the commit path, and the arbiter fsyncs it. Recovery refuses a log that ends before it.

use std::collections::{BTreeSet, VecDeque};

use super::Replica;
use crate::context::Context;
use crate::epoch::recovery::onlookers;
use crate::log::history::History;
use crate::message::Topic;
use crate::timeouts::{FAILURE, REFRESH};
use crate::{Epoch, NodeId, Peer, RecordId, Time};

/// The primary's side.
#[derive(Default)]
pub(super) struct Witness {
    /// The latest position that a witness has fsynced.
    pub acknowledged: RecordId,
    reported: RecordId,
    report_at: Time,
    /// The latest that any third machine has fsynced, and how many reports have reached none.
    known_outside: RecordId,
    unheard_reports: usize,
    /// The reports beyond that, and when they were made. Of those that are overdue, only the last.
    pending: VecDeque<(RecordId, Time)>,
}

impl Witness {
    /// Whether a report is overdue, be it for a slow disk or a node that answers only pings.
    pub fn is_unheard(&self, now: Time) -> bool {
        self.pending.front().is_some_and(|&(_, made_at)| now - made_at > FAILURE)
    }

    fn note_report(&mut self, durable: RecordId, now: Time) {
        if self.pending.back().map_or(self.known_outside, |it| it.0) < durable {
            self.pending.push_back((durable, now));
        }
        while self.pending.get(1).is_some_and(|&(_, made_at)| now - made_at > FAILURE) {
            self.pending.pop_front();
        }
    }

    /// If the onlookers are silent too, as many of the next members are tried with each report,
    /// until one answers. A recovery's roll call reaches any member.
    fn further_stand_ins(&mut self, cx: &Context, epoch: Epoch, reported: RecordId) -> Vec<NodeId> {
        self.unheard_reports += usize::from(self.known_outside < reported);
        if self.unheard_reports < 2 {
            return Vec::new();
        }
        let ring = Vec::from_iter(onlookers(epoch, cx.directory.active(), usize::MAX));
        let passed = (self.unheard_reports - 1) * cx.config.onlookers % ring.len().max(1);
        ring.into_iter().cycle().skip(passed).take(cx.config.onlookers).collect()
    }
}

impl Replica {
    /// A replica is a witness too, of how far its partner's log has got.
    pub fn known_durable(&self) -> RecordId {
        let commit_point = self.history.as_ref().map(History::commit_point);
        self.epoch_state.witnessed.max(commit_point.unwrap_or_default())
    }

    pub(super) fn report_to_witness(&mut self, cx: &mut Context) {
        if let Some(leader) = &mut self.leader
            && let Some(witness) = leader.epoch.witness()
            && leader.witness.acknowledged < leader.durable
            && leader.witness.report_at <= cx.now
        {
            // On a common beat, so that a node's reports to one arbiter share a packet and an fsync.
            // With a round trip and an fsync, that is within the second that may go unseen.
            let beat = REFRESH.as_micros() as u64;
            leader.witness.report_at = Time((cx.now.0 / beat + 1) * beat);
            // The replicas' own logs do not show whether their last records became durable.
            for node in leader.epoch.nodes() {
                cx.tell(node, self.partition, Topic::Witness(leader.durable));
            }

            if leader.epoch.arbiter.is_some() {
                leader.witness.note_report(leader.durable, cx.now);
            }
            let reported = std::mem::replace(&mut leader.witness.reported, leader.durable);
            let replicated = cx.replicated(self.partition);
            if replicated.number < leader.epoch.number {
                let around = |epoch| onlookers(epoch, cx.directory.active(), cx.config.onlookers);
                // A recovery from the disks of the last fully replicated epoch must meet some witness.
                let mut others = BTreeSet::from_iter(around(replicated));
                if leader.witness.acknowledged < reported {
                    // A silent arbiter is not replaced until the backup is complete, which may take
                    // long. Those whom a recovery of this epoch would ask stand in for it.
                    others.extend(around(leader.epoch));
                    others.extend(leader.witness.further_stand_ins(cx, leader.epoch, reported));
                } else if others.contains(&witness.node) {
                    others.clear();
                }
                for node in others {
                    cx.tell(node, self.partition, Topic::Witness(leader.durable));
                }
            }
        }
    }

    /// A durable record stays so, whoever has led since. So a report needs no check of its epoch.
    pub(super) fn on_witness(&mut self, cx: &mut Context, from: Peer, durable: RecordId) {
        if self.epoch_state.witness(durable) {
            self.log_epoch_state(cx);
        }
        // The primary waits only for its witness.
        let epoch = cx.route(self.partition);
        if epoch.witness() == Some(cx.me) || epoch.copies().all(|peer| peer != cx.me) {
            cx.tell_when_synced(from.node, self.partition, Topic::Witnessed(durable));
        }
    }

    pub(super) fn on_witnessed(&mut self, cx: &Context, from: Peer, durable: RecordId) {
        if durable == RecordId::default() && cx.route(self.partition).primary == from {
            return self.on_primary_marked(cx);
        }
        if durable == super::unwitnessed::ENDING {
            return self.on_partner_ending(from);
        }
        let Some(leader) = &mut self.leader else { return };
        // A new arbiter may not be in this directory yet.
        if leader.epoch.arbiter == Some(from) || cx.is_outside(from.node, &leader.epoch) {
            leader.witness.known_outside = leader.witness.known_outside.max(durable);
            leader.witness.pending.retain(|&(reported, _)| reported > durable);
        }
        if leader.epoch.witness() == Some(from) {
            leader.witness.acknowledged = leader.witness.acknowledged.max(durable);
        }
    }
}
