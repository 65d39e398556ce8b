//! The entry of each key that is held or waited for. A request for a range looks through them all,
//! so the schema's keys are kept apart: a change has one for each of the spaces that it locks.

use std::ops::{Index, IndexMut};

use super::{Queue, Target};
use crate::ids::{CATALOG_NAME, Key};
use crate::slab::{Place, Slab};

/// Where a key's entry is, for as long as anybody holds it or waits for it.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) struct Spot {
    is_schema: bool,
    place: Place,
}

pub(super) struct Entry {
    /// Always a key.
    pub target: Target,
    pub queue: Queue,
}

impl Default for Entry {
    fn default() -> Entry {
        Entry { target: Target::Key(Key::catalog_name()), queue: Queue::default() }
    }
}

/// By whether they are the schema's.
#[derive(Default)]
pub(super) struct Keys([Slab<Entry>; 2]);

impl Keys {
    /// The error is the key's digest, for `add`.
    #[inline(always)]
    pub fn find(&self, key: &Key) -> Result<Spot, u32> {
        let (is_schema, digest) = (key.space() == CATALOG_NAME, key.digest());
        let is_it = |it: &Entry| matches!(&it.target, Target::Key(own) if own == key);
        let place = self.0[usize::from(is_schema)].find(digest, is_it);
        place.map(|place| Spot { is_schema, place }).ok_or(digest)
    }

    #[inline(always)]
    pub fn add(&mut self, key: &Key, digest: u32) -> (Spot, &mut Queue) {
        let is_schema = key.space() == CATALOG_NAME;
        let (place, entry) = self.0[usize::from(is_schema)].occupy(digest);
        entry.target = Target::Key(key.clone());
        (Spot { is_schema, place }, &mut entry.queue)
    }

    pub fn find_or_add(&mut self, key: &Key) -> Spot {
        self.find(key).unwrap_or_else(|digest| self.add(key, digest).0)
    }

    pub fn get(&self, key: &Key) -> Option<&Queue> {
        self.find(key).ok().map(|spot| &self[spot].queue)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Queue> {
        self.find(key).ok().map(|spot| &mut self[spot].queue)
    }

    /// Nobody may hold it or wait for it.
    #[inline]
    pub fn remove(&mut self, spot: Spot) {
        self[spot].queue.envelopes.clear();
        self.0[usize::from(spot.is_schema)].vacate(spot.place);
    }

    #[inline]
    pub fn has_schemas(&self) -> bool {
        !self.0[1].is_empty()
    }

    pub fn within<'a>(&'a self, range: &'a Target) -> impl Iterator<Item = (&'a Key, &'a Queue)> {
        // No space comes before the schema's.
        let slabs = &self.0[..=usize::from(range.start().space() == CATALOG_NAME)];
        let all = slabs.iter().flat_map(Slab::values).map(|it| (it.target.start(), &it.queue));
        all.filter(|(key, _)| range.contains(key))
    }

    pub fn targets(&self) -> impl Iterator<Item = &Target> {
        self.0.iter().flat_map(Slab::values).map(|it| &it.target)
    }

    pub fn trim(&mut self) {
        self.0.iter_mut().for_each(Slab::trim);
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Slab::is_empty)
    }
}

impl Index<Spot> for Keys {
    type Output = Entry;

    #[inline]
    fn index(&self, spot: Spot) -> &Entry {
        &self.0[usize::from(spot.is_schema)][spot.place]
    }
}

impl IndexMut<Spot> for Keys {
    #[inline]
    fn index_mut(&mut self, spot: Spot) -> &mut Entry {
        &mut self.0[usize::from(spot.is_schema)][spot.place]
    }
}
