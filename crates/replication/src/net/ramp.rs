//! Congestion control for the snapshots that go to one peer.
//!
//! TCP would find a narrow path's rate by filling it, and commits share that connection: they would
//! wait for each lost chunk to be sent again. So snapshots start slowly, speed up while nothing is lost,
//! and back off well below the rate at which something was.

use std::time::Duration;

use crate::Time;
use crate::timeouts::FAILOVER;

/// In bytes a second. On a path that is narrower still, [`super::throttle`] finds the rate.
const LEAST_RATE: f64 = 2e6;
/// A node has four partners, and at this rate they do not fill 100 Mbit/s.
const FIRST_RATE: f64 = 3e6;
/// The rate's growth in a second of full use, as a power of e. It is gentle for a while after a loss.
const QUICK_GROWTH: f64 = 1.0;
const GENTLE_GROWTH: f64 = 0.07;
const GENTLE_FOR: Duration = Duration::from_secs(10);
/// A peer that is only late draws a few retransmissions.
const STRAY_SEGMENTS: f64 = 2.0;
const STRAY_SHARE: f64 = 0.005;
/// The first report is mostly from before the snapshots. So much loss in it is taken for the path's own.
const MOST_FIRST_LOSS: f64 = 0.04;

pub(super) struct Ramp {
    rate: f64,
    used_at: Time,
    gentle_until: Time,
    /// The bytes since the last report of losses, and its time.
    sample: (u64, Time),
    /// The share of segments that the path loses whatever the rate.
    background_loss: Option<f64>,
}

impl Ramp {
    pub fn new(now: Time) -> Ramp {
        Ramp {
            rate: FIRST_RATE,
            used_at: now,
            gentle_until: now,
            sample: (0, now),
            background_loss: None,
        }
    }

    pub fn rate(&self) -> u64 {
        self.rate as u64
    }

    pub fn is_outdated(&self, now: Time) -> bool {
        now - self.used_at > GENTLE_FOR
    }

    pub fn on_sent(&mut self, bytes: u64, now: Time) {
        // Others may have taken up what it has left unused.
        let idle = (now - self.used_at).div_duration_f64(FAILOVER).floor();
        let growth = if now < self.gentle_until { GENTLE_GROWTH } else { QUICK_GROWTH };
        self.rate = LEAST_RATE.max(self.rate / idle.exp2()) + growth * bytes as f64;
        self.sample.0 += bytes;
        self.used_at = now;
    }

    pub fn on_segments(&mut self, sent: u32, resent: u32, now: Time) {
        let (bytes, since) = std::mem::replace(&mut self.sample, (0, now));
        let (sent, resent) = (f64::from(sent.max(1)), f64::from(resent));
        let loss = resent / sent;
        if self.background_loss.is_none() {
            // The first report hardly tests the path, so the growth before it is not built upon.
            self.rate = self.rate.min(FIRST_RATE);
        }
        let background = self.background_loss.get_or_insert(loss.min(MOST_FIRST_LOSS));
        let is_congested = resent > STRAY_SEGMENTS + sent * (STRAY_SHARE + 2.0 * *background);
        if self.rate < 1.25 * LEAST_RATE || loss < *background {
            *background += (loss - *background) / 16.0;
        }
        if is_congested && bytes > 0 {
            let throughput = bytes as f64 / (now - since).as_secs_f64();
            self.rate = LEAST_RATE.max(0.6 * self.rate.min(throughput));
            self.gentle_until = now + GENTLE_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_that_slowing_down_does_not_cure_stops_counting() {
        let mut ramp = Ramp::new(Time(0));
        ramp.on_segments(100, 0, Time(0));
        let is_fast = (1..100).any(|tick| {
            let (now, bytes) = (Time(tick * 200_000), ramp.rate() / 5);
            let segments = (bytes / 1448) as u32;
            ramp.on_sent(bytes, now);
            ramp.on_segments(segments, segments * (2 + tick as u32 % 3) / 100, now);
            ramp.rate() > 100_000_000
        });
        assert!(is_fast);
    }
}
