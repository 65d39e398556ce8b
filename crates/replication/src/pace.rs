//! Whether this node's own disk, network or processor has become slow, though it still answers.
//!
//! Each node judges only itself and tells the others, so that all have one view of it, and a node
//! that meets it for the first time need not find out afresh. Nobody acts on the word *slow* but a
//! node that is itself *quick*. The gap between the two is wide, so when all suffer together, as on
//! a shared disk, nothing moves. A node that is merely busy is never slow: its work would only make
//! the next node as busy.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Time;

/// A node is slow when its syncs average this long, or its echoes this much longer than they can be.
const SLOW_SYNC: Duration = Duration::from_millis(100);
const SLOW_ECHO: Duration = Duration::from_millis(40);
/// Or when it is kept from running for this much of each second.
const SLOW_ABSENCE: Duration = Duration::from_millis(200);
/// It is quick when all are this many times less.
const GAP: u32 = 3;
/// How many times the lateness of its own timers is put down to its being busy.
const BUSY: u32 = 8;

/// Averages are over about this long. A disk gets longer, since well ones have their slow spells.
const MEMORY: Duration = Duration::from_millis(1500);
const DISK_MEMORY: Duration = Duration::from_secs(3);
/// No sample stands for more than a tenth of that, or for more than `WORST` times its limit. So one
/// long stall does not make a node slow; it takes three.
const WORST: u32 = 5;
/// The most that one late timer counts for, and how often a disk in doubt is tried.
const SAMPLE: Duration = Duration::from_millis(300);
/// A way that lagged is still held against this node for so long after its last echo.
const GRUDGE: Duration = Duration::from_secs(3);
/// Older evidence says nothing about the present.
const STALE: Duration = Duration::from_secs(1);
/// A node that has been slow soon has no work by which to tell, so it tests itself for this long.
const CONVALESCENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, PartialOrd, Deserialize, Serialize)]
pub(crate) enum Pace {
    #[default]
    Quick,
    Middling,
    Slow,
}

#[derive(Default)]
pub(crate) struct Pacer {
    pace: Pace,
    slow_at: Option<Time>,
    /// Whether it has had a part in any transaction since the latest sync.
    pub has_worked: bool,
    syncs: Average,
    /// When the latest sync ended and how long it took, and the same of the slowest recent one.
    last_sync: (Time, Duration),
    worst_sync: (Time, Duration),
    /// The ways to other machines, and the best of them. If even that is slow, it is this end.
    ways: FxHashMap<String, Way>,
    echoes: Average,
    lateness: Average,
    /// The share of the time that it is being kept from running, and the same of a second on average.
    pub starvation: f32,
    absence: Average,
}

struct Way {
    /// Distance is not slowness, so echoes count only by how much they exceed the quickest.
    quickest: Duration,
    /// Since when it has been in use without a break.
    since: Time,
    excess: Average,
}

#[derive(Clone, Copy, Default)]
struct Average {
    value: Duration,
    at: Time,
}

impl Average {
    fn add(&mut self, sample: Duration, now: Time) {
        self.add_over(MEMORY, sample, now);
    }

    fn add_over(&mut self, memory: Duration, sample: Duration, now: Time) {
        let (weight, whole) = ((now - self.at).min(memory / 10).as_micros(), memory.as_micros());
        let sum = sample.as_nanos() * weight + self.value.as_nanos() * (whole - weight);
        *self = Average { value: Duration::from_nanos((sum / whole) as u64), at: now };
    }
}

impl Pacer {
    pub fn pace(&self) -> Pace {
        self.pace
    }

    /// Whether it is quick, and not just for want of trying: an idle node may share a slow disk.
    pub fn is_proven_quick(&self, now: Time) -> bool {
        let (at, took) = self.last_sync;
        self.pace == Pace::Quick && now - at < STALE && took < SLOW_SYNC / GAP
    }

    /// How long the slowest recent sync took.
    pub fn worst_sync(&self) -> Duration {
        self.worst_sync.1
    }

    pub fn is_quick_way(&self, machine: &str) -> bool {
        self.ways.get(machine).is_some_and(|way| way.excess.value < SLOW_ECHO / GAP)
    }

    /// Whether to keep in touch with a few machines, for the sake of the echoes.
    pub fn wants_echoes(&self, now: Time) -> bool {
        let lags = |way: &Way| now - way.excess.at < GRUDGE && way.excess.value >= SLOW_ECHO / GAP;
        self.is_convalescent(now) || self.ways.values().any(lags)
    }

    /// Whether every way has begun to lag, by more than this node's being busy explains. It takes
    /// twice what ends being quick, so that jitter which all share does not set one apart by chance.
    pub fn hears_badly(&self) -> bool {
        self.echoes.value > 2 * SLOW_ECHO / GAP + BUSY * self.lateness.value
    }

    pub fn is_ailing(&self, now: Time) -> bool {
        self.pace != Pace::Quick && self.is_convalescent(now)
    }

    fn is_convalescent(&self, now: Time) -> bool {
        self.slow_at.is_some_and(|at| now - at < CONVALESCENCE)
    }

    /// Whether to try the disk: at once if the last sync may be the first of many slow ones, and now
    /// and then while something hangs on the answer, or while the node has only reads to do.
    pub fn wants_sync(&self, has_slow_peer: bool, now: Time) -> bool {
        let (at, took) = self.last_sync;
        let matters = self.is_convalescent(now) || has_slow_peer && self.pace == Pace::Quick;
        took > SLOW_SYNC && self.syncs.value <= SLOW_SYNC
            || matters && now - at >= SAMPLE
            || self.has_worked && now - at >= STALE
    }

    /// Takes the end of a sync, whose oldest write had waited this long.
    pub fn on_sync(&mut self, waited: Duration, now: Time) {
        let took = waited.min(now - self.last_sync.0);
        (self.last_sync, self.has_worked) = ((now, took), false);
        if took >= self.worst_sync.1 / 2 || now - self.worst_sync.0 > STALE {
            self.worst_sync = self.last_sync;
        }
        self.syncs.add_over(DISK_MEMORY, took.min(WORST * SLOW_SYNC), now);
    }

    /// Takes an echo from another machine, and returns how much longer than usual its answers may
    /// take: nothing after one hiccup, and up to most of a second on a way that is jammed.
    pub fn on_echo(&mut self, machine: &str, took: Duration, now: Time) -> Duration {
        let (since, excess) = (now, Average { at: now, ..self.echoes });
        let way = self.ways.entry(machine.into()).or_insert(Way { quickest: took, since, excess });
        if now - way.excess.at >= STALE + took {
            (way.since, way.excess) = (since, excess);
        }
        way.quickest = way.quickest.min(took);
        way.excess.add((took - way.quickest).min(WORST * SLOW_ECHO), now);
        WORST * way.excess.value.saturating_sub(SLOW_ECHO * 2 / 3)
    }

    /// The least excess among the ways that have been in use for this long. With only one, either
    /// end may be to blame.
    fn best_way(&self, age: Duration, now: Time) -> Option<Duration> {
        let is_used = |way: &&Way| {
            let patience = if way.excess.value < SLOW_ECHO / GAP { STALE } else { GRUDGE };
            now - way.excess.at < patience && now - way.since >= age
        };
        // A way that lagged and then fell silent has not become better.
        let excess = |way: &Way| match now - way.excess.at < STALE {
            true => way.excess.value,
            false => WORST * SLOW_ECHO,
        };
        let used = || self.ways.values().filter(is_used).map(excess);
        used().min().filter(|_| used().count() > 1)
    }

    /// Takes a tick that came this late, and how long the oldest write has waited.
    pub fn tick(&mut self, late: Duration, stall: Duration, now: Time) {
        self.lateness.add(late.min(SAMPLE), now);
        self.absence.add(Duration::from_secs_f32(self.starvation), now);
        if stall.is_zero() && now - self.last_sync.0 > STALE {
            self.syncs.add_over(DISK_MEMORY, Duration::ZERO, now);
        }
        // New ways would keep the best low until they had been measured, so old ones come first.
        match self.best_way(2 * STALE, now).or_else(|| self.best_way(Duration::ZERO, now)) {
            Some(value) => self.echoes = Average { value, at: now },
            None => self.echoes.add(Duration::ZERO, now),
        }

        let [syncs, echoes, absence, late] =
            [self.syncs, self.echoes, self.absence, self.lateness].map(|average| average.value);
        let busy = BUSY * late;
        self.pace =
            if syncs > SLOW_SYNC + busy || echoes > SLOW_ECHO + busy || absence > SLOW_ABSENCE {
                if !self.is_convalescent(now) {
                    tracing::warn!(
                        ?syncs,
                        ?echoes,
                        ?absence,
                        "this node's disk, network or processor is slow"
                    );
                }
                self.slow_at = Some(now);
                Pace::Slow
            } else if syncs < SLOW_SYNC / GAP
                && echoes < SLOW_ECHO / GAP
                && absence < SLOW_ABSENCE / GAP
            {
                Pace::Quick
            } else {
                Pace::Middling
            };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace after some beats, on each of which two peers echo and the timer is late.
    fn after(pacer: &mut Pacer, beats: u32, echoes: [u64; 2], late: u64) -> Pace {
        for _ in 0..beats {
            let now = pacer.lateness.at + Duration::from_millis(100);
            for (machine, took) in ["left", "right"].into_iter().zip(echoes) {
                pacer.on_echo(machine, Duration::from_millis(took), now);
            }
            pacer.tick(Duration::from_millis(late), Duration::ZERO, now);
        }
        pacer.pace()
    }

    fn settled() -> Pacer {
        let mut pacer = Pacer::default();
        assert_eq!(after(&mut pacer, 50, [1, 1], 0), Pace::Quick);
        pacer
    }

    #[test]
    fn lasting_delay_on_every_way_is_slow_until_it_ends() {
        let mut pacer = settled();
        assert_eq!(after(&mut pacer, 20, [200, 200], 0), Pace::Slow);
        assert_eq!(after(&mut pacer, 100, [1, 1], 0), Pace::Quick);
    }

    #[test]
    fn only_just_failing_to_be_quick_is_not_hearing_badly() {
        let mut pacer = settled();
        assert_eq!(after(&mut pacer, 100, [20, 20], 0), Pace::Middling);
        assert!(!pacer.hears_badly());
        after(&mut pacer, 100, [35, 35], 0);
        assert!(pacer.hears_badly());
    }

    #[test]
    fn being_kept_from_running_is_slow_however_late_the_timers_are() {
        let mut pacer = settled();
        pacer.starvation = 0.7;
        assert_eq!(after(&mut pacer, 10, [40, 40], 40), Pace::Slow);
        pacer.starvation = 0.0;
        assert_eq!(after(&mut pacer, 100, [1, 1], 0), Pace::Quick);
    }

    #[test]
    fn a_hiccup_a_slow_peer_distance_and_hard_work_are_not() {
        assert_ne!(after(&mut settled(), 2, [5000, 5000], 0), Pace::Slow);
        assert_eq!(after(&mut settled(), 100, [200, 1], 0), Pace::Quick);
        assert_eq!(after(&mut Pacer::default(), 100, [200, 200], 0), Pace::Quick);
        assert_eq!(after(&mut settled(), 100, [200, 200], 40), Pace::Middling);
    }
}
