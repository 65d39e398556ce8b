//! Decides how a shard with nothing to do looks for input before it sleeps.
//!
//! In a virtual machine, waking a thread costs its waker some microseconds and takes tens, at each
//! of a payment's hops. As with Linux's halt polling, a shard polls only while its waits have been
//! short, so an idle node stays idle. Between looks it naps, and only its own timer wakes it.
//!
//! Each nap costs CPU too, so the best way depends on who else wants it. The shard's own time in the
//! run queue tells that. `journal/small-machines.md` has the measurements.

use std::num::NonZero;
use std::time::Duration;

use shardline_replication::Turns;

use super::starvation::ThreadTimes;

const WINDOW: Duration = Duration::from_millis(1);
const SHORT_NAP: Duration = Duration::from_micros(25);
const LONG_NAP: Duration = Duration::from_micros(100);
/// Under load most waits are shorter than this, so with CPUs to spare it spins for as long first.
const SPIN: Duration = Duration::from_micros(50);
/// Each wait of under half the window earns a point, and each other loses one.
const MOST_CREDIT: u8 = 8;
/// The parts of the time in the run queue from which CPUs count as shared, and as scarce.
const SHARED: f32 = 0.04;
const SCARCE: f32 = 0.18;
/// After so many checks, it tries whether they are free again.
const CHECKS_UNTIL_RETRY: u8 = 15;
/// A shard is saturated if it waits for less than this part of the time.
const SATURATED: f32 = 0.15;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
enum Cpus {
    /// Frequent looks give the lowest latency.
    #[default]
    Free,
    /// Looks would delay the threads that bring the input, so the shard sleeps at once.
    Shared,
    /// Long naps gather input into batches, and spare other threads the cost of waking the shard.
    Scarce,
}

#[derive(Default)]
pub struct Polling {
    credit: u8,
    /// Since the last check.
    had_short_waits: bool,
    waited: Duration,
    turns: u32,
    is_saturated: bool,
    cpus: Cpus,
    checks_until_free: u8,
    /// At the last check. They are read only while waits are short.
    times: Option<ThreadTimes>,
    /// The part of the time in the run queue, up to the last check.
    queued: f32,
}

/// By default Linux would let each nap of the calling thread last 50 µs longer.
pub fn keep_naps_short() {
    _ = rustix::thread::set_current_timer_slack(NonZero::new(1000));
}

impl Polling {
    pub fn window(&mut self) -> Duration {
        let has_short_waits = self.credit > MOST_CREDIT / 2;
        self.had_short_waits |= has_short_waits;
        if has_short_waits && self.cpus != Cpus::Shared { WINDOW } else { Duration::ZERO }
    }

    /// How long to nap before the next look for input.
    pub fn nap(&self, idle_for: Duration) -> Option<Duration> {
        match self.cpus {
            Cpus::Scarce => Some(LONG_NAP),
            Cpus::Free | Cpus::Shared => (idle_for > SPIN).then_some(SHORT_NAP),
        }
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    pub fn on_turn(&mut self) {
        self.turns += 1;
    }

    pub fn on_wait(&mut self, lasted: Duration) {
        self.waited += lasted;
        self.credit = match lasted < WINDOW / 2 {
            true => MOST_CREDIT.min(self.credit + 1),
            false => self.credit.saturating_sub(1),
        };
    }

    /// Sums up the turns since the last call.
    pub fn take_turns(&mut self, elapsed: Duration) -> Turns {
        let (waited, count) = (std::mem::take(&mut self.waited), std::mem::take(&mut self.turns));
        self.is_saturated = waited < elapsed.mul_f32(SATURATED);
        let mean_length = elapsed.saturating_sub(waited) / count.max(1);
        Turns { mean_length, is_saturated: self.is_saturated }
    }

    pub fn check(&mut self, elapsed: Duration, read: impl FnOnce() -> Option<ThreadTimes>) {
        let times = std::mem::take(&mut self.had_short_waits).then(read).flatten();
        let both = std::mem::replace(&mut self.times, times).zip(times);
        let latest = both.map(|(then, now)| (now.queued - then.queued).div_duration_f32(elapsed));
        let Some(latest) = latest else { return };
        // The lesser of two checks, since a single preemption can take much of one.
        let queued = std::mem::replace(&mut self.queued, latest).min(latest);
        self.checks_until_free = self.checks_until_free.saturating_sub(1);
        // A thread that sleeps also queues while an idle CPU wakes up, so only polling shows whether they are free.
        if queued > SCARCE || (queued > SHARED && self.cpus == Cpus::Free) {
            self.checks_until_free = CHECKS_UNTIL_RETRY;
        }
        self.cpus = match self.checks_until_free {
            0 => Cpus::Free,
            _ if queued > SCARCE => Cpus::Scarce,
            _ => Cpus::Shared,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Trial(Polling, ThreadTimes);

    impl Trial {
        fn new() -> Trial {
            let times = ThreadTimes { running: Duration::ZERO, queued: Duration::ZERO };
            Trial(Polling::default(), times)
        }

        /// Gives the nap after each check, or none if the shard does not poll then.
        fn naps(&mut self, wait: Duration, queued: u64, checks: u8) -> Vec<Option<Duration>> {
            let Trial(polling, times) = self;
            Vec::from_iter((0..checks).map(|_| {
                (0..MOST_CREDIT).for_each(|_| polling.on_wait(wait));
                polling.window();
                times.queued += Duration::from_millis(queued);
                polling.check(Duration::from_millis(100), || Some(*times));
                polling.nap(WINDOW).filter(|_| !polling.window().is_zero())
            }))
        }
    }

    #[test]
    fn it_polls_only_while_waits_are_short() {
        let mut trial = Trial::new();
        assert_eq!(trial.naps(5 * WINDOW, 0, 2), [None; 2]);
        assert_eq!(trial.naps(WINDOW / 4, 0, 2), [Some(SHORT_NAP); 2]);
        assert_eq!(trial.naps(5 * WINDOW, 0, 1), [None]);
    }

    #[test]
    fn it_leaves_shared_cpus_to_others_but_for_brief_retries() {
        let naps = Trial::new().naps(WINDOW / 4, 10, 100);
        assert!((3..12).contains(&naps.iter().flatten().count()), "{naps:?}");
    }

    #[test]
    fn it_naps_long_while_cpus_stay_scarce_but_not_for_one_preemption() {
        let mut trial = Trial::new();
        for queued in [0, 0, 50, 0, 50] {
            assert_eq!(trial.naps(WINDOW / 4, queued, 1), [Some(SHORT_NAP)]);
        }
        assert_eq!(trial.naps(WINDOW / 4, 50, 40), [Some(LONG_NAP); 40]);
        assert_eq!(trial.naps(WINDOW / 4, 0, CHECKS_UNTIL_RETRY).pop(), Some(Some(SHORT_NAP)));
    }
}
