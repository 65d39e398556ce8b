//! When one link may next be written.

use std::time::Duration;

use crate::Stamp;

/// A peer's request for a gap lapses after this long, unless it is repeated.
const REQUEST_LIFE: Duration = Duration::from_millis(300);
/// So much is a full packet already, and waiting would only slow a bulk transfer.
const FULL_BYTES: usize = 32 << 10;
/// A packet that many commits wait for keeps only this part of the gap. Few links carry those.
const URGENT_DIVISOR: u32 = 3;
/// A link may be written this part of its gap early, so that several share one wake-up.
const EARLY_DIVISOR: u32 = 8;
/// A link that is written more often has no stamp on the writes in between.
const STAMP_SPACING: Duration = Duration::from_micros(500);

/// The sending side of a link.
#[derive(Debug, Default)]
pub struct Lane {
    written_at: Option<Duration>,
    stamped_at: Option<Duration>,
    /// The peer's gap, and when that lapses.
    requested: (Duration, Duration),
    waiting_bytes: usize,
    is_urgent: bool,
}

impl Lane {
    /// A packet waits for the next write. Whether it is urgent is asked only while there is a gap.
    pub fn on_packet(&mut self, own_gap: Duration, bytes: usize, is_urgent: impl FnOnce() -> bool) {
        self.waiting_bytes += bytes;
        let has_gap = !own_gap.is_zero() || !self.requested.0.is_zero();
        self.is_urgent = self.is_urgent || has_gap && is_urgent();
    }

    pub fn on_stamp(&mut self, stamp: Stamp, now: Duration) {
        self.requested = (stamp.gap, now + REQUEST_LIFE);
    }

    /// The longer of this node's gap and the peer's.
    fn gap(&self, own_gap: Duration, now: Duration) -> Duration {
        let (requested, until) = self.requested;
        if now < until { own_gap.max(requested) } else { own_gap }
    }

    /// When to ask again, if the waiting packets may not be written yet.
    pub fn held_until(&self, own_gap: Duration, now: Duration) -> Option<Duration> {
        let gap = self.gap(own_gap, now);
        if gap.is_zero() || self.waiting_bytes >= FULL_BYTES {
            return None;
        }
        let gap = if self.is_urgent { gap / URGENT_DIVISOR } else { gap };
        Some(self.written_at? + gap).filter(|&due| due > now + gap / EARLY_DIVISOR)
    }

    /// All that waits is being written. Returns the stamp to end it with.
    pub fn on_write(&mut self, own_gap: Duration, now: Duration) -> Option<Stamp> {
        (self.written_at, self.waiting_bytes, self.is_urgent) = (Some(now), 0, false);
        if self.stamped_at.is_some_and(|last| now < last + STAMP_SPACING) {
            return None;
        }
        self.stamped_at = Some(now);
        Some(Stamp { sent: now, gap: own_gap })
    }
}
