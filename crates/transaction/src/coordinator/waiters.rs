//! Who is next in a queue for turns: the oldest, and seldom one of low priority.

use std::collections::BTreeMap;

use crate::ids::Age;

/// Low priority gets one turn in this many while both wait.
const LOW_PRIORITY_SHARE: u64 = 31;

/// The number keeps apart two waits of one transaction.
pub(crate) type Place = (Age, u64);

pub(crate) struct Waiters<T> {
    /// Normal priority, and then low.
    pub queues: [BTreeMap<Place, T>; 2],
    pub given: u64,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Waiters { queues: Default::default(), given: 0 }
    }
}

impl<T> Waiters<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.queues[0].len() + self.queues[1].len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn insert(&mut self, place: Place, has_low_priority: bool, waiter: T) {
        self.queues[usize::from(has_low_priority)].insert(place, waiter);
    }

    pub fn get_mut(&mut self, place: &Place) -> Option<&mut T> {
        self.queues.iter_mut().find_map(|it| it.get_mut(place))
    }

    pub fn remove(&mut self, place: &Place) -> Option<T> {
        self.queues.iter_mut().find_map(|it| it.remove(place))
    }

    /// The queue that the caller is to give a turn from, unless nobody waits.
    pub fn next_queue(&mut self) -> Option<&mut BTreeMap<Place, T>> {
        if self.is_empty() {
            return None;
        }
        self.given += 1;
        let [normal, low] = &mut self.queues;
        let is_lows = self.given.is_multiple_of(LOW_PRIORITY_SHARE) && !low.is_empty();
        Some(if is_lows || normal.is_empty() { low } else { normal })
    }
}
