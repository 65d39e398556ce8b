//! A map that remembers where its last key was.
//!
//! A task works on one attempt, and asks for that, its partition, its branch and its locks several
//! times in a row. Only the first of those is a hash lookup. The remembered place is checked against
//! the key, so it needs no care when entries go.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use rustc_hash::FxBuildHasher;

use crate::slab::{Place, Slab};

pub(crate) struct Table<K, V> {
    entries: Slab<Option<(K, V)>>,
    last: Cell<Place>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Table { entries: Slab::default(), last: Cell::new(0) }
    }
}

#[inline]
fn hash(key: impl Hash) -> u32 {
    FxBuildHasher.hash_one(key) as u32
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    #[inline(always)]
    fn is_last(&self, key: K) -> bool {
        matches!(self.entries.get(self.last.get()), Some(Some((found, _))) if *found == key)
    }

    #[inline]
    fn place_of(&self, key: K) -> Option<Place> {
        let place = self.entries.find(hash(key), |it| matches!(it, Some((it, _)) if *it == key));
        place.inspect(|&place| self.last.set(place))
    }

    #[inline(never)]
    fn look_up(&self, key: K) -> Option<&V> {
        self.entries[self.place_of(key)?].as_ref().map(|(_, value)| value)
    }

    #[inline(never)]
    fn look_up_mut(&mut self, key: K) -> Option<&mut V> {
        let place = self.place_of(key)?;
        self.entries[place].as_mut().map(|(_, value)| value)
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.is_last(*key) {
            true => self.entries[self.last.get()].as_ref().map(|(_, value)| value),
            false => self.look_up(*key),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self.is_last(*key) {
            true => self.entries[self.last.get()].as_mut().map(|(_, value)| value),
            false => self.look_up_mut(*key),
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// The place of a key, which is empty if that is new.
    #[inline]
    fn entry(&mut self, key: K) -> &mut Option<(K, V)> {
        if !self.is_last(key) && self.place_of(key).is_none() {
            self.last.set(self.entries.occupy(hash(key)).0);
        }
        &mut self.entries[self.last.get()]
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        &mut self.entry(key).insert((key, value)).1
    }

    #[inline]
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        &mut self.entry(key).get_or_insert_with(|| (key, V::default())).1
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let place = if self.is_last(*key) { self.last.get() } else { self.place_of(*key)? };
        self.entries.vacate(place);
        self.entries[place].take().map(|(_, value)| value)
    }

    /// See [`Slab::trim`].
    pub fn trim(&mut self) {
        self.entries.trim();
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.entries.values().flatten().map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.entries.values_mut().flatten().map(|(key, value)| (&*key, value))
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

    #[inline]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_takes_the_remembered_place_is_not_mistaken_for_the_one_that_left() {
        let mut table = Table::default();
        for key in 0..3u32 {
            table.insert(key, key * 10);
        }
        assert_eq!(table.remove(&0), Some(0));
        assert_eq!([0, 2, 1].map(|key| table.get(&key).copied()), [None, Some(20), Some(10)]);
        assert_eq!([table.remove(&1), table.remove(&1)], [Some(10), None]);
        assert_eq!((*table.get_or_default(1), *table.get_or_default(2)), (0, 20));
    }
}
