//! The sending end of log shipping. The primary sequences records, logs and sends them in parallel,
//! and counts one as durable when both disks have it.
//!
//! A *term* is an unbroken run of epochs with one primary. The layer above keeps its locks and goes
//! on appending for as long as the term lasts; between epochs, records wait unsequenced.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use super::follower::checksum_of;
use super::stocking::{FollowerFiles, Stocking};
use super::switchover::Switchover;
use super::transfer::{LEAST_CHUNK_BYTES, RebuildPressure};
use super::witness::Witness;
use crate::cluster::directory::Delta;
use crate::context::{Context, LocalRef};
use crate::log::history::History;
use crate::message::Topic;
use crate::shard::watermarks::Watermark;
use crate::shard::{Local, Outlet};
use crate::timeouts::ABSENCE;
use crate::timeouts::HEARTBEAT;
use crate::{CopyState, Epoch, EpochNumber, Event, Lsn, PartitionId, Peer, RecordId, Time};

/// The most that is sent to a follower beyond what it has fsynced.
const WINDOW_BYTES: usize = 2 << 20;
/// A partition keeps this much log for a lost partner, or half the size of its rows if that is more.
const RETAINED_BYTES: u64 = 4 << 20;

/// What a write or a read must wait for before its result may be given to a client.
#[derive(Clone, Copy, Debug, Default)]
pub struct Barrier {
    lsn: Lsn,
    round: u64,
}

impl Barrier {
    /// For a write, whose becoming durable also proves that the epoch is current.
    pub(crate) fn for_write(lsn: Lsn) -> Barrier {
        Barrier { lsn, round: 0 }
    }

    pub fn lsn(self) -> Lsn {
        self.lsn
    }

    /// Whether it passes as soon as its record is durable.
    pub fn is_for_write(self) -> bool {
        self.round == 0
    }
}

pub(crate) struct Leader {
    /// The first epoch of the term.
    pub since: EpochNumber,
    pub epoch: Epoch,
    pub load: Load,
    pub(super) switchover: Option<Switchover>,
    pub(super) backup: Option<Follower>,
    pub(super) learner: Option<Follower>,
    pub(super) durable: RecordId,
    pub synced: RecordId,
    pub(super) witness: Witness,
    pub(super) stocking: Stocking,
    /// ReadIndex rounds, in which the backup confirms that the epoch is current.
    round_wanted: u64,
    round_sent: u64,
    round_sent_at: Time,
    round_confirmed: u64,
    /// Until when records below the commit point are kept, for a lost partner to catch up from.
    pub(super) retain_until: Time,
}

/// Writes and reads a second, smoothed.
#[derive(Default)]
pub(crate) struct Load {
    pub rate: u32,
    count: u32,
}

impl Load {
    #[inline]
    pub fn note_use(&mut self) {
        self.count = self.count.saturating_add(1);
    }

    pub fn sample(&mut self, over: Duration) {
        let latest = f64::from(std::mem::take(&mut self.count)) / over.as_secs_f64().max(0.001);
        let weight = (over.as_secs_f64() / 3.0).min(1.0);
        self.rate = (latest * weight + f64::from(self.rate) * (1.0 - weight)) as u32;
    }
}

pub(super) struct Follower {
    pub peer: Peer,
    pub synced: RecordId,
    pub complete: bool,
    /// Of the records since it became a learner.
    pub new_bytes: u64,
    pub files: FollowerFiles,
    /// None until it has reported where its log diverges from the primary's.
    sent: Option<Lsn>,
    /// The end and size of each run that it has not yet fsynced, and when that was sent.
    in_flight: VecDeque<(Lsn, usize, Time)>,
    bytes_in_flight: usize,
    retry_at: Time,
    pace: Option<Pace>,
}

/// A learner's window. Its backlog is not urgent, and must not hold up heartbeats on a slow link.
struct Pace {
    window: usize,
    /// The end of the run that is being timed, and when it was sent.
    timed: Option<(Lsn, Time)>,
    /// The least that one has taken. Anything beyond that is spent in a queue.
    fastest: Duration,
    /// How many records it lacked after the last.
    lag: u64,
}

impl Pace {
    /// The window never shrinks, and grows while the learner gains nothing, so a slow disk cannot stall it.
    fn on_synced(&mut self, lsn: Lsn, tip: Lsn, now: Time) {
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= lsn) {
            self.fastest = self.fastest.min(now - sent_at);
            let is_queued = now - sent_at > self.fastest + HEARTBEAT / 2;
            let has_gained = std::mem::replace(&mut self.lag, tip.0 - lsn.0) > self.lag;
            if !(is_queued && has_gained) {
                self.window = WINDOW_BYTES.min(2 * self.window);
            }
        }
    }
}

impl Follower {
    pub fn learner(peer: Peer) -> Follower {
        let pace = Pace { window: LEAST_CHUNK_BYTES, timed: None, fastest: Duration::MAX, lag: 0 };
        Follower { pace: Some(pace), ..Follower::new(peer) }
    }

    pub fn new(peer: Peer) -> Follower {
        let (synced, in_flight, retry_at) = Default::default();
        Follower {
            peer,
            synced,
            complete: false,
            new_bytes: 0,
            files: FollowerFiles::default(),
            sent: None,
            in_flight,
            bytes_in_flight: 0,
            retry_at,
            pace: None,
        }
    }

    pub fn is_caught_up(&self, durable: RecordId) -> bool {
        self.complete && self.synced.lsn.0 + 100 >= durable.lsn.0
    }

    fn flush(&mut self, cx: &mut Outlet, partition: PartitionId, epoch: &Epoch, history: &History) {
        let waiting = self.sent.is_none() || !self.in_flight.is_empty() || !self.complete;
        if waiting && cx.now >= self.retry_at {
            // Whatever was lost, starting over finds it: the follower says what it has.
            (self.sent, self.retry_at) = (None, cx.now + HEARTBEAT);
            let (epoch, to) = (Box::new(*epoch), self.peer.incarnation);
            let (epoch_history, commit_point) = (history.epoch_history(), history.commit_point());
            cx.tell(
                self.peer.node,
                partition,
                Topic::Lead { epoch, to, epoch_history, commit_point },
            );
        }
        if self.sent.is_some_and(|sent| sent < history.tip().lsn) {
            self.send_records(cx, partition, epoch.number, history);
        }
    }

    fn send_records(
        &mut self,
        cx: &mut Outlet,
        id: PartitionId,
        epoch: EpochNumber,
        history: &History,
    ) {
        let Some(mut after) = self.sent.and_then(|sent| history.id_at(sent)) else {
            return self.sent = None;
        };
        let window = self.pace.as_ref().map_or(WINDOW_BYTES, |pace| pace.window);
        let Some(room) = window.checked_sub(self.bytes_in_flight) else { return };
        let (room, mut bytes) = (room.min(4 * cx.config.chunk_bytes), 0);
        loop {
            let run;
            (run, after) = history.run_after(after, room - bytes);
            bytes += run.records.len();
            cx.send_run(self.peer.node, id, epoch, run);
            if after == history.tip() || bytes > room {
                break;
            }
        }
        if self.in_flight.is_empty() {
            self.retry_at = cx.now + HEARTBEAT;
        }
        if let Some(pace) = self.pace.as_mut().filter(|_| bytes > 0) {
            pace.timed.get_or_insert((after.lsn, cx.now));
        }
        self.sent = Some(after.lsn);
        self.in_flight.push_back((after.lsn, bytes, cx.now));
        self.bytes_in_flight += bytes;
    }
}

impl Leader {
    /// For a read that saw nothing beyond `seen`. The round must begin after the read.
    pub fn read_barrier(&mut self, seen: Lsn) -> Barrier {
        self.round_wanted = self.round_sent + 1;
        Barrier { lsn: seen, round: self.round_wanted }
    }

    pub fn has_passed(&self, barrier: Barrier) -> bool {
        self.durable.lsn >= barrier.lsn && self.round_confirmed >= barrier.round
    }

    /// Whether the epoch's first record is durable, and with it all that the epoch inherited.
    pub(super) fn has_begun(&self) -> bool {
        self.durable.epoch == self.epoch.number
    }

    pub(super) fn is_fully_replicated(&self) -> bool {
        self.has_begun() && self.backup.as_ref().is_none_or(|backup| backup.complete)
    }

    fn followers(&mut self) -> impl Iterator<Item = &mut Follower> {
        self.backup.iter_mut().chain(&mut self.learner)
    }

    pub(super) fn follower(&mut self, peer: Peer, epoch: EpochNumber) -> Option<&mut Follower> {
        let current = epoch == self.epoch.number;
        self.followers().find(|follower| current && follower.peer == peer)
    }

    fn send_read_index(&mut self, cx: &mut Outlet, partition: PartitionId) {
        let due = self.round_wanted > self.round_sent || cx.now - self.round_sent_at >= HEARTBEAT;
        if self.round_confirmed == self.round_wanted || !due || !self.has_begun() {
            return;
        }
        (self.round_sent, self.round_sent_at) = (self.round_wanted, cx.now);
        if let Some(backup) = &self.backup {
            let check = Topic::ReadIndex { epoch: self.epoch.number, round: self.round_sent };
            cx.tell(backup.peer.node, partition, check);
        } else {
            self.round_confirmed = self.round_sent;
            cx.events.push_back(Event::Advanced(partition));
        }
    }

    pub(super) fn state(
        &self,
        cx: &Context<impl LocalRef>,
        partition: PartitionId,
        sent_bytes: u64,
    ) -> CopyState {
        let is_current = |peer: Peer| {
            cx.directory.members().get(&peer.node).map(|m| m.incarnation) == Some(peer.incarnation)
        };
        let is_at_rest = |it: &Switchover| it.only_awaits_handover() || it.only_awaits_room(cx.now);
        match self.backup.iter().chain(&self.learner).find(|follower| !follower.complete) {
            Some(follower) if self.has_begun() => {
                CopyState::Copying { to: follower.peer.node, sent_bytes }
            }
            None if self.switchover.as_ref().is_none_or(is_at_rest)
                && self.is_fully_replicated()
                && self.is_stocked()
                && cx.replicated(partition) == self.epoch
                && self.epoch.peers().all(is_current) =>
            {
                CopyState::Primary
            }
            _ => CopyState::Changing,
        }
    }
}

impl Replica {
    /// Starts to lead a chosen epoch, in a new term or continuing the current one.
    pub(super) fn begin(&mut self, cx: &mut Context, epoch: Epoch) {
        let history = self.history.as_mut().expect("a primary has a copy");
        let leader = self.leader.get_or_insert_with(|| {
            history.truncate(epoch.inherits.lsn);
            history.apply_all();
            cx.clock.observe(history.rows().and_then(|rows| rows.clock()).unwrap_or(0));
            cx.events.push_back(Event::Leading(self.partition, epoch.number));
            Leader {
                since: epoch.number,
                epoch,
                load: Load::default(),
                switchover: None,
                backup: None,
                learner: None,
                durable: RecordId::default(),
                synced: RecordId::default(),
                witness: Witness::default(),
                stocking: Stocking::default(),
                round_wanted: 0,
                round_sent: 0,
                round_sent_at: cx.now,
                round_confirmed: 0,
                retain_until: Time::default(),
            }
        });
        assert_eq!(history.tip(), epoch.inherits, "nothing is sequenced after a proposal");
        if cx.replicated(self.partition).arbiter.is_some_and(|old| epoch.has_copy_on(old.node)) {
            leader.retain_until = cx.now + ABSENCE * 3 / 2;
        }
        cx.count("epoch_started");
        self.owes_archive = true;
        self.lost_files = Default::default();
        leader.epoch = epoch;
        (leader.backup, leader.learner) = (epoch.backup.map(Follower::new), None);
        leader.stocking = Stocking::new(self.partition, history, cx);
        leader.round_sent_at = Time::default();
        leader.switchover.take_if(|switchover| !switchover.finish_step());
        // Inherited records become durable only with a record of this epoch, as with Raft's no-op.
        // Two disks may hold an older record while a third holds a divergent one of a later epoch,
        // which would win a recovery.
        history.apply_pending(None, &[]);
        self.flush(&mut cx.outlet());
    }

    pub(super) fn depose(&mut self, cx: &mut Local) {
        if let Some((_, history)) = self.leader.take().zip(self.history.as_mut()) {
            history.truncate(history.tip().lsn);
            cx.events.push_back(Event::Deposed(self.partition));
        }
    }

    /// Sequences, logs and sends the pending records, and starts a ReadIndex round for waiting
    /// reads.
    pub fn flush(&mut self, cx: &mut Outlet) {
        let is_held = cx.log_is_full
            || cx.rebuild_pressure == RebuildPressure::Full
                && self.retained_for_backup() + self.retained_for_learner() > 0;
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_mut()) else {
            return;
        };
        let (partition, epoch) = (self.partition, leader.epoch);
        if !self.epoch_state.permits(epoch.number) || self.marking.is_sealed_in(&epoch) {
            return;
        }
        let after = history.tip();
        if !is_held && !leader.switchover.as_ref().is_some_and(Switchover::is_draining) {
            history.sequence_pending(epoch.number);
        }
        let record_id = history.tip();
        if record_id != after {
            let logged = cx.log.own_bytes();
            cx.log.append_tail(partition, history, after);
            if let Some(learner) = &mut leader.learner {
                learner.new_bytes += cx.log.own_bytes() - logged;
            }
            cx.log.is_only_copy |= epoch.backup.is_none();
            let mark = Watermark { partition, epoch: epoch.number, record_id, complete: true };
            let here = (cx.me.node, cx.shard);
            cx.mark_when_synced(here, mark);
        }
        leader.followers().for_each(|follower| follower.flush(cx, partition, &epoch, history));
        leader.send_read_index(cx, partition);
        if record_id != after && self.epoch_state.advance_to(epoch) {
            self.log_epoch_state(cx);
        }
    }

    pub(super) fn on_follow(
        &mut self,
        cx: &mut Outlet,
        from: Peer,
        epoch: EpochNumber,
        shared: RecordId,
    ) {
        self.check_for_revert(cx, shared);
        let follower = self.leader.as_mut().and_then(|leader| leader.follower(from, epoch));
        // It has been put back to a snapshot, or this answer is late.
        if follower.is_some_and(|it| it.sent.is_some() && shared < it.synced) {
            return self.on_gap(cx, from, epoch);
        }
        let follower = self.leader.as_mut().and_then(|leader| leader.follower(from, epoch));
        if let Some((follower, history)) = follower.zip(self.history.as_ref())
            && follower.sent.is_none()
            && history.contains(shared)
        {
            follower.sent = Some(shared.lsn);
            follower.in_flight.clear();
            follower.bytes_in_flight = 0;
            // Even an empty run, since its answer may be the one that was lost.
            follower.send_records(cx, self.partition, epoch, history);
        }
    }

    /// A follower that has a record of this epoch which the primary lacks shows that the primary's
    /// machine was put back to a snapshot, memory and all. It goes on as with an empty disk.
    fn check_for_revert(&mut self, cx: &mut Local, followed: RecordId) {
        if let Some((leader, history)) = self.leader.as_ref().zip(self.history.as_ref())
            && followed.epoch == leader.epoch.number
            && followed.lsn > history.tip().lsn
        {
            self.give_up_reverted(cx);
        }
    }

    /// So does one that has another record under the same id.
    pub(super) fn on_holds(&mut self, cx: &mut Local, record_id: RecordId, checksum: u64) {
        if let Some(history) = self.history.as_ref().filter(|_| self.leader.is_some())
            && record_id.lsn > history.commit_point().lsn
            && history.contains(record_id)
            && (history.records_after(Lsn(record_id.lsn.0 - 1)).next())
                .is_some_and(|(_, batch)| checksum_of(batch) != checksum)
        {
            self.give_up_reverted(cx);
        }
    }

    fn give_up_reverted(&mut self, cx: &mut Local) {
        tracing::error!(partition = %self.partition, "this node's memory is older than its backup's");
        self.depose(cx);
        self.drop_copy(cx);
    }

    pub(super) fn on_gap(&mut self, cx: &mut Outlet, from: Peer, epoch: EpochNumber) {
        let follower = self.leader.as_mut().and_then(|leader| leader.follower(from, epoch));
        if let Some(follower) = follower.filter(|follower| follower.sent.is_some()) {
            cx.count("stream_repaired");
            (follower.sent, follower.retry_at) = (None, cx.now);
            self.flush(cx);
        }
    }

    pub fn on_synced(&mut self, cx: &mut Outlet, from: Peer, mark: Watermark) {
        let Watermark { epoch, record_id, complete, .. } = mark;
        self.check_for_revert(cx, record_id);
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_mut()) else {
            return;
        };
        if record_id.lsn > history.tip().lsn {
            return;
        }
        let mut behind = false;
        if from == cx.me {
            leader.synced = leader.synced.max(record_id);
        } else if let Some(follower) = leader.follower(from, epoch) {
            // The latest report wins: a learner that fell behind has started again without rows.
            if (record_id, complete) > (follower.synced, follower.complete) {
                (follower.synced, follower.complete) = (record_id, complete);
            }
            while let Some((_, bytes, sent_at)) =
                follower.in_flight.pop_front_if(|it| it.0 <= record_id.lsn)
            {
                follower.bytes_in_flight -= bytes;
                if follower.pace.is_none() {
                    let micros = cx.now.0.saturating_sub(sent_at.0);
                    cx.backup_acks.record_micros(micros);
                }
                follower.retry_at = cx.now + HEARTBEAT;
            }
            if let Some(pace) = &mut follower.pace {
                pace.on_synced(record_id.lsn, history.tip().lsn, cx.now);
            }
            behind = follower.sent < Some(history.tip().lsn);
        }

        let both = leader.backup.as_ref().map_or(leader.synced, |b| b.synced.min(leader.synced));
        let begins = !leader.has_begun();
        if both.epoch == leader.epoch.number && both > leader.durable {
            leader.durable = both;
            cx.events.push_back(Event::Advanced(self.partition));
        } else if from == cx.me && !begins && leader.switchover.is_none() {
            // The backup has yet to acknowledge it, and the rest is done then.
            return;
        }

        if leader.is_fully_replicated() {
            history.advance_commit_point(leader.durable.lsn);
            let retaining = cx.now < leader.retain_until
                && history.tail_bytes() < RETAINED_BYTES.max(history.bytes() / 2);
            if !retaining {
                let learnt = leader.learner.as_ref().map(|learner| learner.synced.lsn);
                history.forget_through(learnt.unwrap_or(leader.durable.lsn));
            }
            if cx.cache.replicated[self.partition.index()] < leader.epoch.number {
                let replicated = vec![(self.partition, leader.epoch)];
                cx.announce(Delta { replicated, ..Delta::default() }, leader.epoch.nodes());
            }
        }
        if leader.switchover.is_some() {
            cx.watermarks.switching.push(self.partition);
        }
        if behind || begins {
            self.flush(cx);
        }
    }

    pub(super) fn on_read_index_ack(
        &mut self,
        cx: &mut Local,
        from: Peer,
        epoch: EpochNumber,
        round: u64,
    ) {
        if let Some(leader) = &mut self.leader
            && (leader.epoch.backup, leader.epoch.number) == (Some(from), epoch)
            && (leader.round_confirmed + 1..=leader.round_sent).contains(&round)
        {
            leader.round_confirmed = round;
            cx.events.push_back(Event::Advanced(self.partition));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, NodeId};

    #[test]
    fn a_learner_whose_disk_has_slowed_is_sent_more_until_it_gains() {
        let mut pace = Pace { window: 1000, timed: None, fastest: Duration::ZERO, lag: 0 };
        let mut window_after = |lag: u64| {
            pace.timed = Some((Lsn(1), Time(0)));
            pace.on_synced(Lsn(1), Lsn(1 + lag), Time(0) + HEARTBEAT);
            pace.window
        };
        assert_eq!([50, 60, 60, 40, 20].map(&mut window_after), [2000, 4000, 8000, 8000, 8000]);
    }

    #[test]
    fn a_read_is_not_confirmed_by_a_round_that_was_already_under_way() {
        let primary = Peer { node: NodeId(1), incarnation: Incarnation(1) };
        let (number, inherits) = Default::default();
        let epoch = Epoch { number, primary, backup: None, arbiter: None, inherits };
        let mut leader = Leader {
            since: number,
            epoch,
            load: Load::default(),
            switchover: None,
            backup: None,
            learner: None,
            durable: inherits,
            synced: inherits,
            witness: Witness::default(),
            stocking: Stocking::default(),
            round_wanted: 0,
            round_sent: 0,
            round_sent_at: Time(0),
            round_confirmed: 0,
            retain_until: Time(0),
        };
        let before = leader.read_barrier(Lsn::default());
        leader.round_sent = leader.round_wanted;
        let after = leader.read_barrier(Lsn::default());
        leader.round_confirmed = leader.round_sent;
        assert!(leader.has_passed(before) && !leader.has_passed(after));
    }
}
