//! A hash table whose entries lie together, and that remembers where its last entry was.
//!
//! A task works on one attempt, and asks for that, its branch and its locks many times in a row. Only
//! the first of those hashes, and the others compare one key.
//!
//! Most tables are sized by a burst and then hold a few short-lived entries. Open addressing would put
//! each in a cache line that has gone cold. Here the place that was freed last is used next.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use rustc_hash::FxBuildHasher;

use crate::slab::{NOWHERE, Place};

const LEAST_CHAINS: usize = 16;

pub struct Table<K, V> {
    entries: Vec<Entry<K, V>>,
    /// The first entry with each remainder of its hash. None, or a power of two that is no less than the entries.
    chains: Box<[Place]>,
    /// The first of the vacant entries, which have a chain of their own.
    vacant: Place,
    last: Cell<Place>,
    len: usize,
}

struct Entry<K, V> {
    key: K,
    next: Place,
    value: Option<V>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        let (entries, chains, len) = Default::default();
        Table { entries, chains, vacant: NOWHERE, last: Cell::new(NOWHERE), len }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    #[inline(always)]
    fn chain_of(&self, key: &K) -> usize {
        FxBuildHasher.hash_one(key) as usize & self.chains.len().wrapping_sub(1)
    }

    /// The last entry is never a vacant one.
    #[inline(always)]
    fn is_last(&self, key: &K) -> bool {
        self.entries.get(self.last.get() as usize).is_some_and(|it| it.key == *key)
    }

    /// `NOWHERE` if it has none.
    #[inline(always)]
    fn search(&self, key: &K) -> Place {
        let mut place = self.chains.get(self.chain_of(key)).copied().unwrap_or(NOWHERE);
        while let Some(other) = self.entries.get(place as usize).filter(|it| it.key != *key) {
            place = other.next;
        }
        self.last.set(place);
        place
    }

    #[inline(never)]
    fn look_up(&self, key: K) -> Option<&V> {
        self.entries.get(self.search(&key) as usize)?.value.as_ref()
    }

    #[inline(never)]
    fn look_up_mut(&mut self, key: K) -> Option<&mut V> {
        self.at(self.search(&key))
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.is_last(key) {
            true => self.entries[self.last.get() as usize].value.as_ref(),
            false => self.look_up(*key),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self.is_last(key) {
            true => self.at(self.last.get()),
            false => self.look_up_mut(*key),
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    #[inline(always)]
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        self.claim(key).1.insert(value)
    }

    #[inline(always)]
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_insert_with(key, V::default)
    }

    #[inline(always)]
    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        self.place_or_insert_with(key, new).1
    }

    /// The same, with a place that is the entry's until it is removed or the table is trimmed.
    #[inline(always)]
    pub fn place_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> (Place, &mut V) {
        let (place, value) = match self.is_last(&key) {
            true => (self.last.get(), &mut self.entries[self.last.get() as usize].value),
            false => self.claim(key),
        };
        (place, value.get_or_insert_with(new))
    }

    #[inline(always)]
    pub fn at(&mut self, place: Place) -> Option<&mut V> {
        self.entries.get_mut(place as usize)?.value.as_mut()
    }

    /// A key's place and value, which the caller must fill if there is none.
    #[inline(never)]
    fn claim(&mut self, key: K) -> (Place, &mut Option<V>) {
        let mut place = self.search(&key);
        if place == NOWHERE {
            place = self.occupy(&key);
        }
        (place, &mut self.entries[place as usize].value)
    }

    #[inline(always)]
    fn occupy(&mut self, key: &K) -> Place {
        if self.vacant == NOWHERE {
            self.grow(*key);
        }
        let (place, chain) = (self.vacant, self.chain_of(key));
        let entry = &mut self.entries[place as usize];
        (self.vacant, entry.key) = (entry.next, *key);
        entry.next = std::mem::replace(&mut self.chains[chain], place);
        self.len += 1;
        self.last.set(place);
        place
    }

    /// Adds a vacant entry to a table that has none. Any key will do.
    #[cold]
    fn grow(&mut self, key: K) {
        if self.entries.len() == self.chains.len() {
            self.chains = vec![NOWHERE; LEAST_CHAINS.max(2 * self.chains.len())].into();
            for place in 0..self.entries.len() {
                let chain = self.chain_of(&self.entries[place].key);
                self.entries[place].next =
                    std::mem::replace(&mut self.chains[chain], place as Place);
            }
        }
        self.vacant = self.entries.len() as Place;
        self.entries.push(Entry { key, next: NOWHERE, value: None });
    }

    #[inline(always)]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.vacate(key)?.take()
    }

    /// The same for a value that is not wanted, which is then not moved.
    #[inline(always)]
    pub fn delete(&mut self, key: &K) {
        self.vacate(key).into_iter().for_each(|value| *value = None);
    }

    /// Returns the value, which the caller must take.
    #[inline(always)]
    fn vacate(&mut self, key: &K) -> Option<&mut Option<V>> {
        let chain = self.chain_of(key);
        let first = self.chains.get_mut(chain)?;
        let (mut earlier, mut place) = (NOWHERE, *first);
        let next = loop {
            let entry = self.entries.get_mut(place as usize)?;
            if entry.key == *key {
                break std::mem::replace(&mut entry.next, self.vacant);
            }
            (earlier, place) = (place, entry.next);
        };
        *self.entries.get_mut(earlier as usize).map_or(first, |it| &mut it.next) = next;
        (self.vacant, self.len) = (place, self.len - 1);
        self.last.set(NOWHERE);
        Some(&mut self.entries[place as usize].value)
    }

    /// Gives back what a burst has left unused.
    pub fn trim(&mut self) {
        if self.entries.len() > (4 * self.len).max(2 * LEAST_CHAINS) {
            for Entry { key, value, .. } in std::mem::take(self).entries {
                value.into_iter().for_each(|value| _ = self.insert(key, value));
            }
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.entries.iter().filter_map(|it| Some((&it.key, it.value.as_ref()?))).take(self.len)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().filter_map(|it| Some((&it.key, it.value.as_mut()?))).take(self.len)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }
}

impl<K: Copy + Eq + Hash, V> Index<&K> for Table<K, V> {
    type Output = V;

    #[inline(always)]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_is_a_map_whichever_entry_was_used_last() {
        let (mut dice, mut table) = (fastrand::Rng::with_seed(0), Table::default());
        let mut map = BTreeMap::new();
        for step in 0..20_000 {
            let key = dice.u8(..[6, 40, 255][step / 1000 % 3]);
            match dice.u8(..6) {
                0 => _ = (table.insert(key, step), map.insert(key, step)),
                1 => assert_eq!(table.get_or_default(key), map.entry(key).or_default()),
                2 => assert_eq!(table.get(&key), map.get(&key)),
                3 => assert_eq!(table.get_mut(&key), map.get_mut(&key)),
                4 if step % 50 == 0 => table.trim(),
                4 => _ = (table.delete(&key), map.remove(&key)),
                _ => assert_eq!(table.remove(&key), map.remove(&key)),
            }
            assert_eq!(
                [table.len(), table.iter().count(), table.iter_mut().count()],
                [map.len(); 3]
            );
            assert!(table.iter().all(|(key, value)| map[key] == *value));
        }
    }

    #[test]
    fn places_are_reused_and_a_burst_is_given_back() {
        let mut table = Table::default();
        (0..1000).for_each(|key| _ = table.insert(key, key));
        (0..998).for_each(|key| table.delete(&key));
        assert_eq!(table.place_or_insert_with(5000, || 5000).0, 997);
        table.trim();
        assert_eq!(table.entries.len(), 3);
        assert!([998, 999, 5000].iter().all(|key| table[key] == *key));
    }
}
