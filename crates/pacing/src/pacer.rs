//! Finds the standing queue in front of a node, and chooses the node's gap.
//!
//! A write's *excess* is its one-way delay beyond the least on its link. A host's hiccup delays a
//! burst, and a slow peer delays only its own writes. A standing queue delays every write from every peer.

use std::mem::{replace, take};
use std::ops::Range;
use std::time::Duration;

use crate::{LONGEST_GAP, Stamp};

/// The gap changes once in this time. A queue stands if it is there for so many periods on end.
const PERIOD: Duration = Duration::from_millis(10);
const PERIODS_TO_STAND: usize = 3;
/// A smaller excess is ordinary jitter.
const LEAST_QUEUE: Duration = Duration::from_micros(500);
/// With fewer late writes in a period, peers' packets are too few to be the cause.
const LEAST_LATE_WRITES: u32 = 8;
/// One link in so many may seem to have no queue, since it has never been seen without one.
const LINKS_PER_OUTLIER: usize = 8;
const RISE: f64 = 1.15;
const FALL: f64 = 0.94;
/// A shorter gap is none.
const SHORTEST_GAP: Duration = Duration::from_micros(200);
/// A gap is a delay too, so it is never worth many times the queue that it drains. A host that steals
/// time leaves a small one most of the time, whatever the gap.
const MOST_QUEUES_A_GAP: u32 = 4;
/// Within that, the gap rises to this much for each peer. Beyond it, it is no longer than the queue, which
/// may be of clients' packets. No gap would drain those, and a long one outlasts impatient clients.
const USUAL_GAP_PER_PEER: Duration = Duration::from_micros(250);
const LONGEST_GAP_PER_PEER: Duration = Duration::from_millis(1);
/// A queue that stands for this long gets the longest gap. If it still stands at the end of this range,
/// it is taken for distance: a route has changed, or a clock has jumped.
const DRAINING: Range<Duration> = Duration::from_millis(2000)..Duration::from_millis(2500);
/// A link's least delay rises by this part of the time that passes. NTP slews a clock by half as much at most.
const DRIFT_DIVISOR: i128 = 1000;

/// The receiving side of a link. It is for one connection, since a new process has a new clock.
#[derive(Debug, Default)]
pub struct Path {
    /// The pacer's `generation` when the least delay was first taken.
    generation: Option<u32>,
    /// In nanoseconds, as of `heard_at`. It includes the difference between the two clocks.
    least_delay: i128,
    heard_at: Duration,
    /// The end of the last period in which it was heard, and its place among that period's `excesses`.
    place: (Duration, usize),
}

/// One for each node.
#[derive(Debug, Default)]
pub struct Pacer {
    gap: Duration,
    queue: Duration,
    peers: u32,
    period_end: Duration,
    /// The least in this period, of each link that was heard.
    excesses: Vec<Duration>,
    late_writes: u32,
    /// What the last periods showed, the latest first.
    shown: [Duration; PERIODS_TO_STAND],
    /// When a queue first stood, since the last period that clearly had none.
    standing_since: Option<Duration>,
    /// Counts the times that all least delays were forgotten.
    generation: u32,
}

impl Pacer {
    /// What the node asks of its peers, and keeps itself.
    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn standing_queue(&self) -> Duration {
        self.queue
    }

    /// Call it a few times a second, with the number of open links.
    pub fn maintain(&mut self, peers: usize, now: Duration) {
        self.peers = peers.try_into().unwrap_or(u32::MAX);
        self.advance(now);
    }

    /// `arrival` is from the reader's last look at its links until now.
    ///
    /// A write is late only if it would be so had it come right after that look. So a node that is merely
    /// busy, or was paused, does not take the time that it left its input unread for a queue in the network.
    pub fn on_stamp(&mut self, path: &mut Path, stamp: Stamp, arrival: Range<Duration>) {
        let now = arrival.end;
        self.advance(now);
        let delay = now.as_nanos() as i128 - stamp.sent.as_nanos() as i128;
        let drift = now.saturating_sub(replace(&mut path.heard_at, now)).as_nanos() as i128;
        if path.generation.replace(self.generation) != Some(self.generation) {
            path.least_delay = delay;
            return;
        }
        path.least_delay = delay.min(path.least_delay + drift / DRIFT_DIVISOR);
        let excess =
            Duration::from_nanos((delay - path.least_delay).try_into().unwrap_or(u64::MAX));
        self.late_writes += u32::from(excess > LEAST_QUEUE + now.saturating_sub(arrival.start));
        match path.place {
            (end, place) if end == self.period_end => {
                self.excesses[place] = excess.min(self.excesses[place]);
            }
            _ => {
                path.place = (self.period_end, self.excesses.len());
                self.excesses.push(excess);
            }
        }
    }

    /// Ends the period, if it is over.
    fn advance(&mut self, now: Duration) {
        let Some(overdue) = now.checked_sub(self.period_end) else { return };
        self.period_end = now + PERIOD;
        self.shown.rotate_right(1);
        self.shown[0] = self.take_queue();
        self.queue = self.shown.into_iter().min().unwrap_or_default();
        let fallen = self.gap.mul_f64(FALL.powi(1 + overdue.div_duration_f64(PERIOD) as i32));
        let gap = if self.queue.is_zero() { fallen } else { self.raised_gap(now).max(fallen) };
        self.gap = if gap < SHORTEST_GAP { Duration::ZERO } else { gap };
    }

    /// The queue that this period has shown, if any.
    fn take_queue(&mut self) -> Duration {
        let (links, late_writes) = (self.excesses.len(), take(&mut self.late_writes));
        // What delays one link may be at its other end.
        let least =
            (links > 1).then(|| *self.excesses.select_nth_unstable(links / LINKS_PER_OUTLIER).1);
        self.excesses.clear();
        match least {
            Some(least) if least <= LEAST_QUEUE => self.standing_since = None,
            Some(least) if late_writes >= LEAST_LATE_WRITES => return least,
            _ => {}
        }
        Duration::ZERO
    }

    fn raised_gap(&mut self, now: Duration) -> Duration {
        let longest = (LONGEST_GAP_PER_PEER * self.peers).min(LONGEST_GAP);
        let stood = now - *self.standing_since.get_or_insert(now);
        if stood >= DRAINING.end {
            self.generation += 1;
            self.standing_since = None;
        }
        if stood >= DRAINING.start {
            return longest;
        }
        let usual = self.gap.mul_f64(RISE).min(USUAL_GAP_PER_PEER * self.peers);
        usual.clamp(self.queue, MOST_QUEUES_A_GAP * self.queue).min(longest)
    }
}
