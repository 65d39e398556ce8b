//! Paces the clients whose transactions were admitted, and then refused further on.
//!
//! Such a refusal, as at a crowded row, costs many times what one at the gateway does. A crowd that resends
//! at once would spend the cluster on them. So while they go on, those clients' next tries are let in at a
//! limited rate. The queue that refuses stays full, since the clients that it serves are not held back.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::refusals::BURST;

/// What a refused transaction has cost.
#[derive(Clone, Copy)]
pub enum Waste {
    /// A trip to its coordinator, and perhaps a few statements.
    Request,
    /// The slices that showed it to be a long job.
    Slices,
}

pub struct Resends<Waiter> {
    /// By number of arrival.
    pub waiting: BTreeMap<u64, Waiter>,
    paced_until: Instant,
    spacing: Duration,
    next_at: Instant,
}

impl<Waiter> Resends<Waiter> {
    pub fn new(now: Instant) -> Self {
        let (waiting, spacing) = Default::default();
        Resends { waiting, paced_until: now, spacing, next_at: now }
    }

    pub fn note_refusal(&mut self, waste: Waste, paced_until: Instant) {
        self.paced_until = paced_until;
        // Each is about thirty times that cost.
        self.spacing = match waste {
            Waste::Request => Duration::from_millis(3),
            Waste::Slices => Duration::from_millis(15),
        };
    }

    pub fn are_paced(&self, now: Instant) -> bool {
        now < self.paced_until
    }

    /// The oldest, if it may go on.
    pub fn take_due(&mut self, now: Instant) -> Option<(u64, Waiter)> {
        if !self.are_paced(now) {
            return self.waiting.pop_first();
        }
        let oldest = self.waiting.first_entry().filter(|_| self.next_at <= now + BURST)?;
        self.next_at = self.next_at.max(now) + self.spacing;
        Some(oldest.remove_entry())
    }
}
