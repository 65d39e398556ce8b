//! Coalesces a node's packets while its network has a queue, much as Nagle's algorithm does.
//!
//! A busy thread batches by itself, since its turns grow longer. A network that is short of packets a
//! second does not: its queue grows until the node seems to have failed. So a node whose pongs are late
//! from most of its peers sends only so often. Its partners then acknowledge less often too, and the
//! longer its queue is, the fewer packets the same work takes. See `journal/metastable-overload.md`.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::timeouts::{FEW_NODES, TICK};

/// A shorter queue is a host's ordinary jitter.
const LEAST_QUEUE: Duration = Duration::from_millis(8);
/// The pauses of both ends show in an RTT. With two or fewer, they would keep each other up.
const PAUSES_A_QUEUE: u32 = 3;
const LONGEST_PAUSE: Duration = TICK.saturating_mul(3);

#[derive(Default)]
pub(crate) struct Coalescing {
    pause: Duration,
    sent_at: Time,
}

impl Coalescing {
    /// When the packets that it holds back may leave.
    #[inline]
    pub fn held_until(&self, now: Time) -> Option<Time> {
        if self.pause.is_zero() {
            return None;
        }
        Some(self.sent_at + self.pause).filter(|&until| self.sent_at < now && now < until)
    }

    #[inline]
    pub fn on_sent(&mut self, now: Time) {
        self.sent_at = now;
    }
}

pub(crate) fn tick(cx: &mut Context) {
    let queue = own_queue(cx).filter(|&queue| queue > LEAST_QUEUE).unwrap_or_default();
    cx.coalescing.pause = (queue / PAUSES_A_QUEUE).min(LONGEST_PAUSE);
}

/// The delay that the paths to most peers have in common, beyond their distance.
fn own_queue(cx: &Context) -> Option<Duration> {
    if cx.cache.present <= FEW_NODES || cx.detector.median_rtt() <= LEAST_QUEUE {
        return None;
    }
    let excess = |(node, rtt): (_, Duration)| rtt.saturating_sub(cx.distance(node));
    let mut delays = Vec::from_iter(cx.detector.rtts().map(excess));
    delays.sort_unstable();
    delays.get(delays.len().checked_sub(1)? / 2).copied()
}
