//! Counts the work that is under way, leaving out what has run for too long.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Slots that are taken within this time expire together.
const COHORT_SPAN: Duration = Duration::from_millis(2);
/// No slot lasts longer, so work that is stuck never shuts a node for good.
pub const LONGEST_LEASE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Slots {
    /// The oldest first.
    cohorts: VecDeque<Cohort>,
    /// The number of the oldest.
    first: u64,
    held: usize,
}

struct Cohort {
    end: Instant,
    held: usize,
}

/// The right to run, until it is given back or expires.
#[must_use]
pub struct Slot {
    cohort: u64,
}

impl Slots {
    #[inline]
    pub fn held(&self) -> usize {
        self.held
    }

    #[inline]
    pub fn take(&mut self, now: Instant) -> Slot {
        match self.cohorts.back_mut() {
            Some(cohort) if now < cohort.end => cohort.held += 1,
            _ => {
                self.expire(now, LONGEST_LEASE);
                self.cohorts.push_back(Cohort { end: now + COHORT_SPAN, held: 1 });
            }
        }
        self.held += 1;
        Slot { cohort: self.first + self.cohorts.len() as u64 - 1 }
    }

    #[inline]
    pub fn free(&mut self, slot: Slot) {
        if let Some(index) = slot.cohort.checked_sub(self.first) {
            self.cohorts[index as usize].held -= 1;
            self.held -= 1;
        }
    }

    /// Frees the slots that have been held for longer than `lease`. Their work goes on.
    pub fn expire(&mut self, now: Instant, lease: Duration) {
        while let Some(cohort) =
            self.cohorts.pop_front_if(|it| it.held == 0 || it.end + lease <= now)
        {
            self.first += 1;
            self.held -= cohort.held;
        }
    }
}
