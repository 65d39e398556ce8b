//! The primary's end of the stream: it stamps records, logs them and sends them on at the same
//! time, and counts one as saved when both disks have it.
//!
//! A *tenure* is an unbroken run of epochs with one primary. The layer above keeps its locks and
//! goes on appending for as long as the tenure lasts; between epochs, records just wait unstamped.

use std::collections::VecDeque;
use std::time::Duration;

use super::steer::Course;
use super::{RETIREMENT, RETRY, Replica};
use crate::context::Context;
use crate::directory::News;
use crate::history::History;
use crate::log::{Entry, Run};
use crate::message::Topic;
use crate::{CopyState, Epoch, EpochNumber, Event, PartitionId, Peer, Position, Stamp, Time};

/// The most that is sent to a follower beyond what it has synced.
const WINDOW_BYTES: usize = 2 << 20;
/// A partition keeps this much log for a lost partner, or half the size of its rows if that is more.
const RETAINED_BYTES: u64 = 4 << 20;

/// Stands for a write or a read. It passes when the answer to that may be given.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket {
    position: Position,
    round: u64,
}

impl Ticket {
    /// For a record, which confirms the epoch by being saved.
    pub(crate) fn saved(position: Position) -> Ticket {
        Ticket { position, round: 0 }
    }

    pub fn position(self) -> Position {
        self.position
    }
}

pub(crate) struct Leader {
    /// The first epoch of the tenure.
    pub since: EpochNumber,
    pub epoch: Epoch,
    pub load: Load,
    pub(super) course: Option<Course>,
    pub(super) backup: Option<Follower>,
    pub(super) learner: Option<Follower>,
    pub(super) saved: Stamp,
    synced: Stamp,
    /// Rounds of asking the backup whether the epoch stands.
    round_wanted: u64,
    round_sent: u64,
    round_sent_at: Time,
    round_confirmed: u64,
    /// Until when records below the floor are kept, for a lost partner to catch up from.
    pub(super) retain_until: Time,
}

/// Writes and reads a second, smoothed.
#[derive(Default)]
pub(crate) struct Load {
    pub rate: u32,
    pub count: u32,
}

impl Load {
    pub fn sample(&mut self, over: Duration) {
        let latest = f64::from(std::mem::take(&mut self.count)) / over.as_secs_f64().max(0.001);
        let weight = (over.as_secs_f64() / 3.0).min(1.0);
        self.rate = (latest * weight + f64::from(self.rate) * (1.0 - weight)) as u32;
    }
}

pub(super) struct Follower {
    pub peer: Peer,
    pub synced: Stamp,
    pub complete: bool,
    /// None until it has said where its log and the primary's part.
    sent: Option<Position>,
    /// The end and size of each run that it has not yet synced.
    in_flight: VecDeque<(Position, usize)>,
    retry_at: Time,
}

impl Follower {
    pub fn new(peer: Peer) -> Follower {
        let (synced, in_flight, retry_at) = Default::default();
        Follower { peer, synced, complete: false, sent: None, in_flight, retry_at }
    }

    pub fn is_caught_up(&self, saved: Stamp) -> bool {
        self.complete && self.synced.position.0 + 100 >= saved.position.0
    }

    fn flush(
        &mut self,
        cx: &mut Context,
        partition: PartitionId,
        epoch: &Epoch,
        history: &History,
    ) {
        let waiting = self.sent.is_none() || !self.in_flight.is_empty() || !self.complete;
        if waiting && cx.now >= self.retry_at {
            // Whatever was lost, starting over finds it: the follower says what it has.
            (self.sent, self.retry_at) = (None, cx.now + RETRY);
            let (epoch, to) = (Box::new(*epoch), self.peer.incarnation);
            let (lineage, floor) = (history.lineage(), history.floor());
            cx.tell(self.peer.node, partition, Topic::Lead { epoch, to, lineage, floor });
        }
        if self.sent.is_some_and(|sent| sent < history.tip().position) {
            self.send_run(cx, partition, epoch.number, history);
        }
    }

    fn send_run(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        epoch: EpochNumber,
        history: &History,
    ) {
        let Some(after) = self.sent.and_then(|sent| history.stamp_at(sent)) else {
            return self.sent = None;
        };
        let used: usize = self.in_flight.iter().map(|(_, bytes)| bytes).sum();
        let Some(room) = WINDOW_BYTES.checked_sub(used) else { return };
        let mut bytes = 0;
        let records = history.records_after(after.position).take_while(|(_, batch)| {
            let fits = bytes <= room.min(4 * cx.config.chunk_bytes);
            bytes += if fits { batch.len() + 1 } else { 0 };
            fits
        });
        let run = Run::new(after, history.floor().position, records);
        let end = Position(after.position.0 + run.records.len() as u64);
        if self.in_flight.is_empty() {
            self.retry_at = cx.now + RETRY;
        }
        self.sent = Some(end);
        self.in_flight.push_back((end, bytes));
        cx.tell(self.peer.node, id, Topic::Append { epoch, run });
    }
}

impl Leader {
    /// For a read that saw nothing beyond `seen`. The round must begin after the read.
    pub fn confirmation(&mut self, seen: Position) -> Ticket {
        self.round_wanted = self.round_sent + 1;
        Ticket { position: seen, round: self.round_wanted }
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        self.saved.position >= ticket.position && self.round_confirmed >= ticket.round
    }

    /// Whether the epoch's first record is saved, and with it all that the epoch inherited.
    pub(super) fn has_begun(&self) -> bool {
        self.saved.epoch == self.epoch.number
    }

    pub(super) fn is_settled(&self) -> bool {
        self.has_begun() && self.backup.as_ref().is_none_or(|backup| backup.complete)
    }

    fn followers(&mut self) -> impl Iterator<Item = &mut Follower> {
        self.backup.iter_mut().chain(&mut self.learner)
    }

    fn follower(&mut self, peer: Peer, epoch: EpochNumber) -> Option<&mut Follower> {
        let current = epoch == self.epoch.number;
        self.followers().find(|follower| current && follower.peer == peer)
    }

    fn send_check(&mut self, cx: &mut Context, partition: PartitionId) {
        let due = self.round_wanted > self.round_sent || cx.now - self.round_sent_at >= RETRY;
        if self.round_confirmed == self.round_wanted || !due || !self.has_begun() {
            return;
        }
        (self.round_sent, self.round_sent_at) = (self.round_wanted, cx.now);
        if let Some(backup) = &self.backup {
            let check = Topic::Check { epoch: self.epoch.number, round: self.round_sent };
            cx.tell(backup.peer.node, partition, check);
        } else {
            self.round_confirmed = self.round_sent;
            cx.events.push_back(Event::Advanced(partition));
        }
    }

    pub(super) fn state(&self, cx: &Context, partition: PartitionId, sent_bytes: u64) -> CopyState {
        let is_current = |peer: Peer| {
            cx.directory.members().get(&peer.node).map(|m| m.incarnation) == Some(peer.incarnation)
        };
        match self.backup.iter().chain(&self.learner).find(|follower| !follower.complete) {
            Some(follower) if self.has_begun() => {
                CopyState::Copying { to: follower.peer.node, sent_bytes }
            }
            None if self.course.is_none()
                && self.is_settled()
                && cx.settled(partition) == self.epoch
                && self.epoch.peers().all(is_current) =>
            {
                CopyState::Primary
            }
            _ => CopyState::Changing,
        }
    }
}

impl Replica {
    /// Starts to lead an epoch that holds, as a new tenure or as more of this one.
    pub(super) fn begin(&mut self, cx: &mut Context, epoch: Epoch) {
        let history = self.history.as_mut().expect("a primary has a copy");
        let leader = self.leader.get_or_insert_with(|| {
            history.truncate(epoch.inherits.position);
            cx.events.push_back(Event::Leading(self.partition, epoch.number));
            Leader {
                since: epoch.number,
                epoch,
                load: Load::default(),
                course: None,
                backup: None,
                learner: None,
                saved: Stamp::default(),
                synced: Stamp::default(),
                round_wanted: 0,
                round_sent: 0,
                round_sent_at: cx.now,
                round_confirmed: 0,
                retain_until: Time::default(),
            }
        });
        assert_eq!(history.tip(), epoch.inherits, "nothing is stamped after a proposal");
        if cx.settled(self.partition).arbiter.is_some_and(|old| epoch.has_copy_on(old.node)) {
            leader.retain_until = cx.now + RETIREMENT;
        }
        cx.count("epoch begun");
        leader.epoch = epoch;
        (leader.backup, leader.learner) = (epoch.backup.map(Follower::new), None);
        leader.round_sent_at = Time::default();
        leader.course.take_if(|course| !course.carry_on());
        // What the epoch inherits is saved only with a record of its own. Two disks may hold an
        // older record while a third holds a higher stamp on another branch, which would win.
        history.hold(Vec::new());
        self.flush(cx);
    }

    pub(super) fn depose(&mut self, cx: &mut Context) {
        if let Some((_, history)) = self.leader.take().zip(self.history.as_mut()) {
            history.truncate(history.tip().position);
            cx.events.push_back(Event::Deposed(self.partition));
        }
    }

    /// Stamps, logs and sends the records that are held, and starts a round for waiting reads.
    pub fn flush(&mut self, cx: &mut Context) {
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_mut()) else {
            return;
        };
        let (partition, epoch) = (self.partition, leader.epoch);
        if !self.standing.permits(epoch.number) {
            return;
        }
        let after = history.tip();
        if !leader.course.as_ref().is_some_and(Course::is_draining) {
            history.stamp_held(epoch.number);
        }
        let stamp = history.tip();
        if stamp != after {
            let floor = history.floor().position;
            let run = Run::new(after, floor, history.records_after(after.position));
            cx.log.append(&Entry::Records(partition, run));
            let synced = Topic::Synced { epoch: epoch.number, stamp, complete: true };
            cx.tell_when_synced(cx.me.node, partition, synced);
        }
        leader.followers().for_each(|follower| follower.flush(cx, partition, &epoch, history));
        leader.send_check(cx, partition);
        if stamp != after && self.standing.reach(epoch) {
            self.log_standing(cx);
        }
    }

    pub(super) fn on_follow(
        &mut self,
        cx: &mut Context,
        from: Peer,
        epoch: EpochNumber,
        shared: Stamp,
    ) {
        let follower = self.leader.as_mut().and_then(|leader| leader.follower(from, epoch));
        if let Some((follower, history)) = follower.zip(self.history.as_ref())
            && follower.sent.is_none()
            && history.contains(shared)
        {
            follower.sent = Some(shared.position);
            follower.in_flight.clear();
            // Even an empty run, since its answer may be the one that was lost.
            follower.send_run(cx, self.partition, epoch, history);
        }
    }

    pub(super) fn on_gap(&mut self, cx: &mut Context, from: Peer, epoch: EpochNumber) {
        let follower = self.leader.as_mut().and_then(|leader| leader.follower(from, epoch));
        if let Some(follower) = follower.filter(|follower| follower.sent.is_some()) {
            cx.count("stream repaired");
            (follower.sent, follower.retry_at) = (None, cx.now);
            self.flush(cx);
        }
    }

    pub(super) fn on_synced(
        &mut self,
        cx: &mut Context,
        from: Peer,
        epoch: EpochNumber,
        stamp: Stamp,
        complete: bool,
    ) {
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_mut()) else {
            return;
        };
        if stamp.position > history.tip().position {
            return;
        }
        let mut behind = false;
        if from == cx.me {
            leader.synced = leader.synced.max(stamp);
        } else if let Some(follower) = leader.follower(from, epoch) {
            // The latest word counts: a learner that fell behind has started again without rows.
            if (stamp, complete) > (follower.synced, follower.complete) {
                (follower.synced, follower.complete) = (stamp, complete);
            }
            while follower.in_flight.pop_front_if(|(end, _)| *end <= stamp.position).is_some() {
                follower.retry_at = cx.now + RETRY;
            }
            behind = follower.sent < Some(history.tip().position);
        }

        let both = leader.backup.as_ref().map_or(leader.synced, |b| b.synced.min(leader.synced));
        let begins = !leader.has_begun();
        if both.epoch == leader.epoch.number && both > leader.saved {
            leader.saved = both;
            cx.events.push_back(Event::Advanced(self.partition));
        }
        if leader.is_settled() {
            history.raise_floor(leader.saved.position);
            let retaining = cx.now < leader.retain_until
                && history.tail_bytes() < RETAINED_BYTES.max(history.bytes() / 2);
            if !retaining {
                let learnt = leader.learner.as_ref().map(|learner| learner.synced.position);
                history.forget_through(learnt.unwrap_or(leader.saved.position));
            }
            if cx.settled(self.partition).number < leader.epoch.number {
                let settled = vec![(self.partition, leader.epoch)];
                cx.announce(News { settled, ..News::default() }, leader.epoch.nodes());
            }
        }
        let steering = leader.course.is_some();
        if behind || begins {
            self.flush(cx);
        }
        if steering {
            self.steer(cx);
        }
    }

    pub(super) fn on_confirm(
        &mut self,
        cx: &mut Context,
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
    fn a_read_is_not_confirmed_by_a_round_that_was_already_under_way() {
        let primary = Peer { node: NodeId(1), incarnation: Incarnation(1) };
        let (number, inherits) = Default::default();
        let epoch = Epoch { number, primary, backup: None, arbiter: None, inherits };
        let mut leader = Leader {
            since: number,
            epoch,
            load: Load::default(),
            course: None,
            backup: None,
            learner: None,
            saved: inherits,
            synced: inherits,
            round_wanted: 0,
            round_sent: 0,
            round_sent_at: Time(0),
            round_confirmed: 0,
            retain_until: Time(0),
        };
        let before = leader.confirmation(Position::default());
        leader.round_sent = leader.round_wanted;
        let after = leader.confirmation(Position::default());
        leader.round_confirmed = leader.round_sent;
        assert!(leader.has_passed(before) && !leader.has_passed(after));
    }
}
