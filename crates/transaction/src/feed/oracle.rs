//! The timestamp oracle, which is the primary of the system partition.
//!
//! What it gives counts only once its ceiling is durable, and its backup has confirmed that it has no
//! successor. So it keeps that out of its own clock, which every packet would spread. Those who
//! heard of it would find themselves in a generation that is not open, and their tickets outdated.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{
    Barrier, Clock as Readings, EpochNumber, Lsn, PartitionId, Replication, Time,
};
use shardline_store::Batch;

use super::exchange::{Answer, Asker};
use super::lane::SPANS_A_GENERATION;
use super::{Timestamp, Width};
use crate::participant::primary::{Primary, Then};
use crate::snapshot::Stamp;
use crate::state::{Shared, State};
use crate::timeouts::{TICK, TIDY};
use crate::wire;

const GENERATION: Duration = Duration::from_micros(Timestamp::GENERATION_MICROS);
/// Generations are opened more slowly than they pass, so a clock that is ahead returns to the time of day.
const OPENING_PERIOD: Duration = Duration::from_micros(Timestamp::GENERATION_MICROS * 9 / 8);
const MICROSECOND: Duration = Duration::from_micros(1);
const BURST: Duration = Duration::from_millis(2);
/// The first generation after a lull is this far ahead, so that it has reached the other shards before
/// their physical clocks have passed it.
const LEAD: Duration = Duration::from_millis(20);
/// The ceiling is kept at least this far ahead, so that no ticket waits for a disk. That must cover
/// `LEAD`, the time until it is next looked at, and a sync. A new oracle's clock jumps to it.
const HEADROOM: Duration = TIDY.saturating_add(Duration::from_millis(50));
/// An oracle that has had no request for this long stops writing to its log.
const READY_FOR: Duration = Duration::from_secs(30);
/// Each commit moves the clock on to a span of its own partition, and packets spread that. So the
/// generations that are opened together need room for a long chain of commits, which goes on while the oracle
/// or a relay is late. Those that find no room ask for stamps in the end, and leave the others still less.
/// One generation has this many for each of 256 partitions. See `journal/busy-rows-at-the-agent.md`.
const SPANS_A_PARTITION: u64 = 126;

/// The starts of the first and the last of some that are opened together. Since cluster version 4.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub(crate) struct Generations(pub Timestamp, pub Timestamp);

#[derive(Default)]
pub(crate) struct Oracle {
    /// The start of the last generation that it has opened.
    opened: Timestamp,
    /// The last stamp that it has given.
    stamped: Timestamp,
    /// The end of its generation, until the shard pauses for a cut.
    shared_through: Timestamp,
    next_at: Time,
    /// For tickets, each with the epoch that its backup has been asked to attest.
    requests: Vec<(Asker, Option<EpochNumber>)>,
    ready_until: Time,
}

impl Oracle {
    pub(super) fn take_request(&mut self, asker: Asker, epoch: Option<EpochNumber>) {
        self.requests.push((asker, epoch));
    }

    #[inline]
    pub(super) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Opens some above a timestamp, and above all that it has opened before.
    fn open(&mut self, latest: Timestamp, partitions: u32, now: Time) -> Generations {
        let count = generations_at_once(partitions);
        let is_after_lull = latest > self.opened.plus(TICK + count * OPENING_PERIOD);
        let above = if is_after_lull { latest.plus(LEAD) } else { latest };
        let first = above.max(self.opened).next_generation();
        self.opened = first.plus((count - 1) * GENERATION);
        self.next_at = self.next_at.max(now) + count * OPENING_PERIOD;
        Generations(first, self.opened)
    }

    /// Requests that have waited together share a generation.
    fn stamp(&mut self, above: Timestamp, width: Width, now: Time) -> Timestamp {
        let mut stamp = place_after(above.max(self.stamped), width);
        if stamp > self.shared_through {
            stamp = place_after(above.max(self.opened).end_of_generation(), width);
            (self.shared_through, self.opened) =
                (stamp.end_of_generation(), stamp.next_generation());
            self.next_at = self.next_at.max(now) + 2 * GENERATION;
        }
        self.stamped = stamp;
        stamp
    }
}

pub(super) fn generations_at_once(partitions: u32) -> u32 {
    let count = (u64::from(partitions) * SPANS_A_PARTITION).div_ceil(SPANS_A_GENERATION);
    count.clamp(1, Readings::MOST_OPEN_GENERATIONS) as u32
}

/// In the second half of a generation, and within that if it fits. Commits without tickets have the first.
fn place_after(last: Timestamp, width: Width) -> Timestamp {
    let (half, first) = (GENERATION / 2, last.plus(MICROSECOND));
    let stamp = width.end_from(first.max(first.start_of_generation().plus(half)));
    match stamp <= first.end_of_generation() {
        true => stamp,
        false => width.end_from(first.next_generation().plus(half)),
    }
}

impl Shared {
    /// Waits until another generation is due, and returns the last that was open at the call.
    pub(crate) async fn await_generation(&self) -> Timestamp {
        let (before, wait) = {
            let state = self.state();
            (state.feed.oracle.opened, state.feed.oracle.next_at - (state.now() + BURST))
        };
        if !wait.is_zero() {
            self.sleep(wait).await;
        }
        before
    }
}

impl State {
    /// Answers all the requests that have come, if more generations are due. Else returns when they will be.
    pub(super) fn grant_tickets(&mut self) -> Time {
        let (now, latest) = (self.now(), self.clock.get().max(self.physical_time()));
        let (partitions, oracle) = (self.map().count(), &mut self.feed.oracle);
        let Some(primary) = self.primaries.get_mut(&PartitionId::SYSTEM) else {
            oracle.requests.clear();
            return Time::NEVER;
        };
        if now + BURST < oracle.next_at {
            return now + (oracle.next_at - (now + BURST));
        }
        let (generations, node) = (oracle.open(latest, partitions, now), &mut self.replication);
        let covered_in = primary.epoch_covering(node, generations.1);
        for (asker, attested) in oracle.requests.drain(..) {
            if let Some(epoch) = attested.filter(|_| attested == covered_in) {
                let answer = asker.message(Answer::Unconfirmed(epoch, generations));
                wire::send(node, asker.address, &answer);
            } else if !primary.is_backed_up() {
                let answer = Box::new(asker.message(Answer::Confirmed(generations)));
                let barrier = primary.vouch_for(node, generations.1);
                primary.after(barrier, Then::Send(asker.address, answer));
            }
        }
        oracle.ready_until = now + READY_FOR;
        self.log_ceiling_ahead();
        Time::NEVER
    }

    pub(super) fn log_ceiling_ahead(&mut self) {
        let latest = self.clock.get().max(self.physical_time()).max(self.feed.oracle.opened);
        if self.now() < self.feed.oracle.ready_until
            && let Some(primary) = self.primaries.get_mut(&PartitionId::SYSTEM)
            && primary.ceiling < latest.plus(HEADROOM)
        {
            primary.append_ceiling(&mut self.replication, latest.plus(HEADROOM + TIDY / 2));
        }
    }

    /// Stamps with so many microseconds to themselves, in generations that are never opened. They are
    /// above the one that was open when they were asked for. Also returns the start of the next, which
    /// is opened.
    pub fn oracle_stamps(
        &mut self,
        was_open: Timestamp,
        widths: impl Iterator<Item = Width>,
    ) -> (Vec<Stamp>, Timestamp) {
        let (mut last, now) = (self.clock.get().max(self.physical_time()), self.now());
        let stamps = Vec::from_iter(widths.map(|width| {
            last = self.feed.oracle.stamp(last.max(was_open), width, now);
            self.stamp_ahead(last)
        }));

        (stamps, last.max(self.feed.oracle.opened))
    }

    /// Before the clock is taken as a bound on all the stamps that bear this shard's name.
    pub fn cover_oracle_stamps(&mut self) {
        self.clock.observe(self.feed.oracle.stamped);
        // Later stamps follow the snapshot, and so the commits of the open generation too.
        self.feed.oracle.shared_through = Timestamp::default();
    }
}

impl Primary {
    /// Once the barrier has passed, no later oracle starts below this timestamp, and none has yet.
    pub fn vouch_for(&mut self, replication: &mut Replication, given: Timestamp) -> Barrier {
        if given > self.ceiling {
            self.append_ceiling(replication, given);
        }
        let is_covered = self.epoch_covering(replication, given).is_some();
        let record = if is_covered { Lsn::default() } else { self.ceiling_record };
        replication.read_index(self.partition, record)
    }

    /// Its epoch, if it has promised no later one, and a durable ceiling is not below this timestamp.
    fn epoch_covering(&mut self, node: &Replication, given: Timestamp) -> Option<EpochNumber> {
        let epoch = self.note_durable_ceiling(node);
        epoch.filter(|_| given <= self.outbox.durable_ceiling)
    }

    fn note_durable_ceiling(&mut self, node: &Replication) -> Option<EpochNumber> {
        let position = node.log_position(self.partition, Lsn::default())?;
        if position.durable >= self.ceiling_record {
            self.outbox.durable_ceiling = self.ceiling;
        }
        Some(position.epoch)
    }

    fn append_ceiling(&mut self, replication: &mut Replication, least: Timestamp) {
        self.note_durable_ceiling(replication);
        let mut batch = Batch::new();
        self.store_ceiling(least, &mut batch);
        self.ceiling_record = self.append(replication, batch, true).lsn();
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::PartitionId;

    use super::*;
    use crate::feed::Lane;

    /// Only a cluster of over 256 partitions opens several at once, and no seed has one.
    #[test]
    fn generations_that_are_opened_together_hold_no_stamp_and_precede_all_later_ones() {
        let (mut dice, mut oracle) = (fastrand::Rng::with_seed(0), Oracle::default());
        let (mut given, mut ranges) = (Timestamp(1 << 40), 0);
        for _ in 0..5000 {
            // Its own clock is usually behind what it has given.
            let clock = Timestamp(given.0 - (20 << Readings::GENERATION_BITS))
                .plus(dice.u32(..6000) * MICROSECOND);
            if dice.bool() {
                let stamp = oracle.stamp(clock.max(oracle.opened), Width::default(), Time(0));
                assert!(stamp > given);
                given = stamp.next_generation().end_of_generation();
            } else {
                let Generations(first, last) = oracle.open(clock, 1 << dice.u8(..16), Time(0));
                assert!(given < first && first <= last);
                (given, ranges) = (last.end_of_generation(), ranges + usize::from(first < last));
            }
        }
        assert!(ranges > 500);
    }

    #[test]
    fn a_ticket_has_room_for_a_hundred_commits_in_a_row_on_any_partition() {
        for partitions in [256, 1024, 4096] {
            let Generations(first, last) =
                Oracle::default().open(Timestamp(1 << 40), partitions, Time(0));
            let lane = Lane::new(PartitionId(partitions - 1), partitions).unwrap();
            let clock = (0..100).fold(first, |clock, _| lane.timestamp_after(clock, true));
            assert!(clock <= last.end_of_generation(), "{partitions}");
        }
    }

    #[test]
    fn no_commit_without_a_ticket_falls_within_a_stamp_of_the_oracle() {
        let (mut oracle, start) = (Oracle::default(), Timestamp(1 << 40));
        let lane = Lane::new(PartitionId(0), 1).unwrap();
        for events in [1, 500_000, 500_000, 1_000_000].into_iter().chain([5000; 300]) {
            let (width, previous) = (Width::for_events(events), oracle.stamped);
            let stamp = oracle.stamp(start, width, Time(0));
            let first = Timestamp((stamp.micros() + 1 - width.micros()) << 12);
            assert!(previous < first && stamp < oracle.opened);
            assert!(stamp < lane.timestamp_after(first, false), "{events}");
        }
    }
}
