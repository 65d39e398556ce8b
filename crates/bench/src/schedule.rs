//! When each transaction is due, for the clients of one thread.
//!
//! At a fixed rate, arrivals are a Poisson process that does not care how the server is doing. The
//! next free client takes the next arrival, and its latency counts from when it was due. So a stall
//! is charged to all who would have arrived during it, not just to the few who were in flight.

use std::num::NonZeroU32;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use tokio::io::unix::AsyncFd;
use tokio::sync::Mutex;

/// How long after the end a backlog is still sent.
const GRACE: Duration = Duration::from_secs(2);
/// At high rates, arrivals this close together share one wake-up.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);

/// A span of the run with a rate of its own, as in `300000@5-10`.
#[derive(Clone, Debug)]
pub struct Surge {
    pub rate: f64,
    seconds: Range<u64>,
}

impl FromStr for Surge {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts =
            text.split_once('@').and_then(|(rate, span)| Some((rate, span.split_once('-')?)));
        let (rate, (from, until)) = parts.context("expected RATE@FROM-UNTIL")?;
        let rate = rate.parse::<NonZeroU32>()?.get().into();
        Ok(Self { rate, seconds: from.parse::<u32>()?.into()..until.parse::<u32>()?.into() })
    }
}

pub struct Schedule {
    end: Instant,
    /// None when flat out. Free clients queue for the lock, and only its holder sleeps.
    arrivals: Option<Mutex<Arrivals>>,
}

struct Arrivals {
    last: Instant,
    gap: Exp<f64>,
    surge: Option<(Range<Instant>, Exp<f64>)>,
    /// Arrivals that were still waiting for a client when their surge ended, and so went away.
    left: u64,
    rng: SmallRng,
    /// Tokio's own timer rounds up to a millisecond, which would be added to every wait.
    timer: AsyncFd<OwnedFd>,
}

impl Schedule {
    /// A rate of 0 is flat out.
    pub fn new(start: Instant, end: Instant, rate: f64, surge: Option<Surge>) -> Result<Self> {
        if rate == 0.0 {
            return Ok(Self { end, arrivals: None });
        }
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        #[allow(deprecated, reason = "sound for a descriptor that it owns; `register` is unsafe")]
        let timer = AsyncFd::new(time::timerfd_create(TimerfdClockId::Monotonic, flags)?)?;
        let rng = SmallRng::from_os_rng();
        let at = |seconds| start + Duration::from_secs(seconds);
        let surge = surge
            .map(|Surge { rate, seconds }| {
                Exp::new(rate).map(|gap| (at(seconds.start)..at(seconds.end), gap))
            })
            .transpose()?;
        let arrivals = Arrivals { last: start, gap: Exp::new(rate)?, surge, left: 0, rng, timer };
        Ok(Self { end, arrivals: Some(Mutex::new(arrivals)) })
    }

    /// Waits for the next transaction and returns when it was due, or None at the end of the run.
    pub async fn next(&self) -> Result<Option<Instant>> {
        let Some(arrivals) = &self.arrivals else {
            return Ok(Some(Instant::now()).filter(|now| *now < self.end));
        };
        let mut arrivals = arrivals.lock().await;
        if Instant::now() > self.end + GRACE {
            return Ok(None);
        }
        arrivals.end_surge_if_over();
        let Some(due) = arrivals.draw(self.end) else { return Ok(None) };
        while let Some(early) = due.checked_duration_since(Instant::now()) {
            let it_value = early.max(SHORTEST_SLEEP).try_into()?;
            let once = Itimerspec { it_value, it_interval: Default::default() };
            // Setting the timer also resets it, so it never has to be read.
            time::timerfd_settime(&arrivals.timer, TimerfdTimerFlags::empty(), &once)?;
            arrivals.timer.readable().await?.clear_ready();
        }
        Ok(Some(due))
    }

    /// Counts the arrivals that no client took.
    pub async fn unsent(&self) -> u64 {
        let Some(arrivals) = &self.arrivals else { return 0 };
        let mut arrivals = arrivals.lock().await;
        std::iter::from_fn(|| arrivals.draw(self.end)).count() as u64 + arrivals.left
    }
}

impl Arrivals {
    /// Otherwise the latencies after a surge would be those of this queue, not of the server.
    fn end_surge_if_over(&mut self) {
        let span = self.surge.as_ref().map(|(span, _)| span.clone());
        let Some(span) = span.filter(|span| span.end <= Instant::now()) else { return };
        self.left = std::iter::from_fn(|| self.draw(span.end)).count() as u64;
        self.surge = None;
    }

    fn draw(&mut self, end: Instant) -> Option<Instant> {
        let left = end.checked_duration_since(self.last)?.as_secs_f64();
        let surge = self.surge.as_ref().filter(|(span, _)| span.contains(&self.last));
        let gap = surge.map_or(self.gap, |&(_, gap)| gap);
        self.last += Duration::from_secs_f64(self.rng.sample(gap).min(left + 1.0));
        Some(self.last).filter(|due| *due < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn arrivals_are_never_early_and_none_goes_uncounted() {
        let start = Instant::now();
        let schedule =
            Schedule::new(start, start + Duration::from_secs(100), 1000.0, None).unwrap();
        for _ in 0..50 {
            let due = schedule.next().await.unwrap().unwrap();
            assert!(start <= due && due <= Instant::now());
        }
        assert!((97_000..103_000).contains(&schedule.unsent().await));
    }

    #[tokio::test]
    async fn those_who_came_in_a_surge_do_not_outstay_it() {
        let start = Instant::now() - Duration::from_secs(20);
        let surge = "10000@0-10".parse().unwrap();
        let end = start + Duration::from_secs(30);
        let schedule = Schedule::new(start, end, 100.0, Some(surge)).unwrap();
        assert!(schedule.next().await.unwrap().unwrap() >= start + Duration::from_secs(10));
        assert!((99_000..105_000).contains(&schedule.unsent().await));
    }
}
