//! Decides for how long a shard with nothing to do looks for input before it sleeps.
//!
//! In a virtual machine, waking a thread costs its waker some microseconds and takes tens, at each
//! of a payment's hops. As with Linux's halt polling, a shard polls only while its waits have been
//! short, so an idle node stays idle. It also stops while threads queue for the CPUs.
//!
//! Between looks it takes short naps, from which only its own timer wakes it. That is about as quick
//! as spinning, and leaves the CPU to others.

use std::num::NonZero;
use std::time::Duration;

use super::starvation::ThreadTimes;

const WINDOW: Duration = Duration::from_millis(1);
const NAP: Duration = Duration::from_micros(25);
/// Under load most waits are shorter than this, so it spins for as long first.
const SPIN: Duration = Duration::from_micros(50);
/// Each wait of under half the window earns a point, and each other loses one.
const MOST_CREDIT: u8 = 8;
/// The CPUs are contended if the thread has queued for one for this part of the time.
const CONTENDED: f32 = 0.15;
/// For so many checks from then on, it does not poll.
const CHECKS_OFF: u8 = 10;
/// A shard is saturated if it waits for less than this part of the time.
const SATURATED: f32 = 0.15;

#[derive(Default)]
pub struct Polling {
    credit: u8,
    has_polled: bool,
    /// Since the last check.
    waited: Duration,
    is_saturated: bool,
    checks_off: u8,
    /// At the last check. They are read only while it polls.
    times: Option<ThreadTimes>,
}

/// By default Linux would let each nap of the calling thread last 50 µs longer.
pub fn keep_naps_short() {
    _ = rustix::thread::set_current_timer_slack(NonZero::new(1000));
}

/// Between two looks for input.
pub fn pause(idle_for: Duration) {
    if idle_for > SPIN {
        std::thread::sleep(NAP);
    }
}

impl Polling {
    pub fn window(&mut self) -> Duration {
        let polls = self.credit > MOST_CREDIT / 2 && self.checks_off == 0;
        self.has_polled |= polls;
        if polls { WINDOW } else { Duration::ZERO }
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    pub fn on_wait(&mut self, lasted: Duration) {
        self.waited += lasted;
        self.credit = match lasted < WINDOW / 2 {
            true => MOST_CREDIT.min(self.credit + 1),
            false => self.credit.saturating_sub(1),
        };
    }

    pub fn check(&mut self, elapsed: Duration, read: impl FnOnce() -> Option<ThreadTimes>) {
        self.is_saturated = std::mem::take(&mut self.waited) < elapsed.mul_f32(SATURATED);
        self.checks_off = self.checks_off.saturating_sub(1);
        let times = std::mem::take(&mut self.has_polled).then(read).flatten();
        if let Some((then, now)) = std::mem::replace(&mut self.times, times).zip(times)
            && now.queued - then.queued > elapsed.mul_f32(CONTENDED)
        {
            self.checks_off = CHECKS_OFF;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_polls_only_while_waits_are_short_and_cpus_are_free() {
        let mut polling = Polling::default();
        let mut times = ThreadTimes { running: Duration::ZERO, queued: Duration::ZERO };
        let mut polls_after = |wait, queued_millis, checks| {
            for _ in 0..checks {
                (0..MOST_CREDIT).for_each(|_| polling.on_wait(wait));
                polling.window();
                times.running += Duration::from_millis(100);
                times.queued += Duration::from_millis(queued_millis);
                polling.check(Duration::from_millis(200), || Some(times));
            }
            !polling.window().is_zero()
        };
        assert!(!polls_after(Duration::from_millis(5), 0, 2));
        assert!(polls_after(WINDOW / 4, 0, 2));
        assert!(!polls_after(WINDOW / 4, 50, 2));
        assert!(polls_after(WINDOW / 4, 0, CHECKS_OFF));
        assert!(!polls_after(Duration::from_millis(5), 0, 1));
    }
}
