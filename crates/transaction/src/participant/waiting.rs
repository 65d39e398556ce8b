//! What waits for a partition's barriers.

use std::collections::VecDeque;

use shardline_replication::Barrier;
use shardline_store::prefetch;

use super::primary::Then;

#[derive(Default)]
pub(super) struct Waiting {
    /// In the order of their records, which is that in which they pass.
    writes: VecDeque<(Barrier, Then)>,
    /// Those that may pass in any order.
    others: Vec<(Barrier, Then)>,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.writes.len() + self.others.len()
    }

    #[inline(always)]
    pub fn push(&mut self, barrier: Barrier, then: Then) {
        let is_last = self.writes.back().is_none_or(|(last, _)| last.lsn() <= barrier.lsn());
        match barrier.is_for_write() && is_last {
            true => self.writes.push_back((barrier, then)),
            false => self.others.push((barrier, then)),
        }
    }

    /// Brings to the front all that have passed, and returns how many those are.
    #[inline]
    pub fn gather(&mut self, has_passed: impl Fn(Barrier) -> bool) -> usize {
        if !self.others.is_empty() {
            let writes = self.writes.len();
            self.writes.extend(self.others.extract_if(.., |it| has_passed(it.0)));
            self.writes.rotate_left(writes);
        }
        let mut count = 0;
        while let Some((_, then)) = self.writes.get(count).filter(|it| has_passed(it.0)) {
            if let Then::Vote(step) = then {
                prefetch(&**step);
            }
            count += 1;
        }
        count
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<Then> {
        self.writes.pop_front().map(|(_, then)| then)
    }

    pub fn into_all(self) -> impl Iterator<Item = Then> {
        self.others.into_iter().chain(self.writes).map(|(_, then)| then)
    }
}
