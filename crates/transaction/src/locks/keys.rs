//! The queue of each key that is held or waited for. A request for a range looks through them all,
//! so the schema's keys are kept apart: a change has one for each of the spaces that it locks.

use rustc_hash::FxHashMap;

use super::{Queue, Target};
use crate::ids::{CATALOG_NAME, Key};

type Queues = FxHashMap<Key, Box<Queue>>;

#[derive(Default)]
pub(super) struct Keys {
    schema: Queues,
    others: Queues,
}

impl Keys {
    /// The map that this key belongs in.
    #[inline]
    pub fn of(&self, key: &Key) -> &Queues {
        if key.space() == CATALOG_NAME { &self.schema } else { &self.others }
    }

    #[inline]
    pub fn of_mut(&mut self, key: &Key) -> &mut Queues {
        if key.space() == CATALOG_NAME { &mut self.schema } else { &mut self.others }
    }

    pub fn within<'a>(
        &'a self,
        range: &'a Target,
    ) -> impl Iterator<Item = (&'a Key, &'a Box<Queue>)> {
        // No space comes before the schema's.
        let schema = (range.start().space() == CATALOG_NAME).then_some(&self.schema);
        schema.into_iter().flatten().chain(&self.others).filter(|(key, _)| range.contains(key))
    }

    /// Left at the size of the largest transaction, a map would cost every lock a cache miss.
    pub fn shrink(&mut self) {
        for map in [&mut self.schema, &mut self.others] {
            if map.capacity() > 8 * map.len().max(8) {
                map.shrink_to(2 * map.len());
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.schema.is_empty() && self.others.is_empty()
    }
}
