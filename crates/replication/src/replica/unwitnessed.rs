//! When a replica marks its disk for want of a witness, and when it seals it. For what those mean to a
//! recovery, see [`crate::old_disks::unwitnessed`].
//!
//! Once either replica's process has ended, the epoch is over, and both a failover and a recovery need its
//! arbiter. So a replica is sealed when it ends in good order, or sees that its partner has ended. It may
//! be wrong about that, and so keeps its word: it commits nothing more with that partner alone.
//!
//! An epoch without an arbiter recovers with its two replicas, and must if just one has restarted. There
//! only the second to end is sealed, and its disk then waits for a third machine.

use super::Replica;
use crate::context::Context;
use crate::message::Topic;
use crate::old_disks::unwitnessed::OnEnding;
use crate::timeouts::{FAILOVER, REFRESH};
use crate::{Epoch, EpochNumber, Lsn, Peer, RecordId, Time};

/// It comes before every record, so earlier releases learn nothing from it.
pub(super) const ENDING: RecordId = RecordId { epoch: EpochNumber(0), lsn: Lsn(1) };

#[derive(Default)]
pub(super) struct Marking {
    /// With what was durable then.
    lacking_since: Option<(Time, Option<RecordId>)>,
    lacked_at: Time,
    /// The partner that was seen to have ended while there was no witness.
    sealed_against: Option<Peer>,
    /// When the primary last told its backup that it is marked.
    told_at: Option<Time>,
    /// The partner that has been told that this process is about to end, and one that has said so itself.
    warned: Option<Peer>,
    ending: Option<Peer>,
}

impl Marking {
    /// Whether no record may be sent or taken in this epoch.
    pub fn is_sealed_in(&self, epoch: &Epoch) -> bool {
        self.sealed_against.is_some_and(|partner| epoch.copies().any(|it| it == partner))
    }
}

impl Replica {
    pub fn is_without_witness(&self) -> bool {
        self.marking.lacking_since.is_some()
    }

    pub(super) fn review_mark(&mut self, cx: &mut Context) {
        let (partition, epoch, now) = (self.partition, cx.route(self.partition), cx.now);
        if cx.is_last_disk(partition) {
            let marks = &mut cx.stale_disk.unwitnessed.last_disk;
            if marks.insert(partition) && marks.len() == 1 {
                tracing::warn!(
                    "only a forgotten node could have shown that this disk is current. If partitions are \
                     refused, and it has not been put back to a snapshot, delete log/unwitnessed while this node runs"
                );
            }
        } else {
            cx.stale_disk.unwitnessed.last_disk.remove(&partition);
        }
        self.take_over_inherited_mark(cx, &epoch);
        let is_replica = epoch.copies().any(|it| it == cx.me);
        let partner = epoch.copies().find(|&it| is_replica && it != cx.me);
        let Some(partner) = partner.filter(|_| self.lacks_witness(cx, &epoch)) else {
            (self.marking.lacking_since, self.marking.sealed_against) = (None, None);
            let unwitnessed = &mut cx.stale_disk.unwitnessed;
            // If it has moved, its next replicas may have yet to mark their own disks.
            if unwitnessed.own.remove(&partition).is_some()
                && !is_replica
                && now - self.marking.lacked_at < FAILOVER
            {
                unwitnessed.own.insert(partition, OnEnding::Goes);
            }
            return;
        };
        self.marking.lacked_at = now;

        let has_ended = cx.detector.has_ended(partner, self.entered_at, now);
        let needs_arbiter = (self.epoch_state.promises.iter().chain([&epoch]))
            .all(|it| it.arbiter.is_some_and(|arbiter| cx.is_outside(arbiter.node, it)));
        if has_ended && needs_arbiter {
            self.marking.sealed_against = Some(partner);
        } else if cx.detector.is_live(partner, now) && has_spare(cx, &epoch) {
            self.marking.sealed_against = None;
        }
        let durable = self.durable();
        let (since, durable_then) = *self.marking.lacking_since.get_or_insert((now, durable));
        // One that lost its partner along with its witness is still as that witness left it.
        let goes_on = durable != durable_then
            || self.epoch_state.permits(epoch.number) && !self.is_failed(cx, partner);
        if !goes_on {
            self.marking.lacking_since = Some((now, durable));
        }
        // The machines of a cluster that loses power do not all end at once.
        let is_due = goes_on && now - since >= FAILOVER - REFRESH
            || cx.stale_disk.unwitnessed.own.contains_key(&partition)
            || self.is_primary_marked(now);
        if self.marking.is_sealed_in(&epoch) {
            if cx.stale_disk.unwitnessed.own.remove(&partition).is_some() {
                cx.count("sealed_by_survivor");
            }
        } else if is_due {
            let machine = |node| cx.directory.members().get(&node).map(|it| &it.profile.machine);
            let on_ending = match (needs_arbiter, has_ended) {
                (true, _) => OnEnding::Goes,
                (false, true) => OnEnding::AwaitsThird,
                _ if machine(partner.node) < machine(cx.me.node)
                    || self.marking.ending == Some(partner)
                    || !cx.detector.is_live(partner, now) =>
                {
                    OnEnding::StaysUnlessPartnerEnds
                }
                _ => OnEnding::Stays,
            };
            cx.stale_disk.unwitnessed.own.insert(partition, on_ending);
            self.tell_backup_of_mark(cx, partner);
            if cx.stale_disk.unwitnessed.is_ending
                && self.marking.warned.replace(partner) != Some(partner)
            {
                cx.tell(partner.node, partition, Topic::Witnessed(ENDING));
            }
        }
    }

    /// Once the partition has recovered, the mark no longer speaks against this node's log. But it stays
    /// on the disk without a break, in case there is still no witness.
    fn take_over_inherited_mark(&mut self, cx: &mut Context, epoch: &Epoch) {
        let has_recovered = self.epoch_state.permits(epoch.number)
            && epoch.peers().all(|it| it.node != cx.me.node || it == cx.me);
        let unwitnessed = &mut cx.stale_disk.unwitnessed;
        if has_recovered {
            unwitnessed.inherited.awaiting_third.remove(&self.partition);
            if unwitnessed.inherited.unwitnessed.remove(&self.partition) {
                unwitnessed.own.insert(self.partition, OnEnding::Stays);
                self.marking.lacked_at = cx.local.now;
            }
        }
    }

    /// Whether no third machine has heard of what is durable, or would hear of the next commit.
    fn lacks_witness(&self, cx: &Context, epoch: &Epoch) -> bool {
        // An arbiter that has restarted cannot vote, but it does take reports.
        let has_arbiter = epoch.arbiter.is_some_and(|it| {
            cx.is_outside(it.node, epoch)
                && (!self.is_failed(cx, it) || cx.detector.live(it.node, cx.now).is_some())
        });
        let has_stand_in = || {
            cx.replicated(self.partition).number < epoch.number
                && epoch.arbiter.is_some()
                && cx.config.onlookers > 0
                && has_spare(cx, epoch)
        };
        let is_unheard = self.leader.as_ref().is_some_and(|it| it.witness.is_unheard(cx.now));
        (is_unheard || self.is_primary_marked(cx.now) || !has_arbiter && !has_stand_in())
            && cx.has_third_machine()
    }

    /// The backup may reach an arbiter that the primary does not.
    fn tell_backup_of_mark(&mut self, cx: &mut Context, backup: Peer) {
        if self.leader.is_some() && self.marking.told_at.is_none_or(|at| cx.now - at >= REFRESH) {
            self.marking.told_at = Some(cx.now);
            cx.tell(backup.node, self.partition, Topic::Witnessed(RecordId::default()));
        }
    }

    pub(super) fn on_primary_marked(&mut self, cx: &Context) {
        self.marking.told_at = Some(cx.now);
    }

    pub(super) fn on_partner_ending(&mut self, partner: Peer) {
        self.marking.ending = Some(partner);
    }

    fn is_primary_marked(&self, now: Time) -> bool {
        self.leader.is_none() && self.marking.told_at.is_some_and(|at| now - at < 2 * REFRESH)
    }
}

/// Whether an active node on a third machine is known to be up.
fn has_spare(cx: &Context, epoch: &Epoch) -> bool {
    let replicas = Vec::from_iter(epoch.copies().map(|it| it.node));
    cx.detector.all_live(cx.now).any(|it| cx.suits(it.node, &replicas))
}
