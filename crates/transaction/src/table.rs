//! A map that remembers where its last key was.
//!
//! A task works on one attempt, and asks for that, its partition, its branch and its locks dozens of
//! times in a row. Only the first of those is a hash lookup. The remembered place is checked against
//! the key, so it needs no care when entries move or go.

use std::cell::Cell;
use std::hash::Hash;
use std::ops::Index;

use indexmap::{IndexMap, map};
use rustc_hash::FxBuildHasher;

pub(crate) struct Table<K, V> {
    entries: IndexMap<K, V, FxBuildHasher>,
    last: Cell<usize>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Table { entries: IndexMap::default(), last: Cell::new(0) }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    #[inline]
    fn place_of(&self, key: &K) -> Option<usize> {
        let last = self.last.get();
        match self.entries.get_index(last) {
            Some((found, _)) if found == key => Some(last),
            _ => self.look_up(key),
        }
    }

    #[inline(never)]
    fn look_up(&self, key: &K) -> Option<usize> {
        self.entries.get_index_of(key).inspect(|&place| self.last.set(place))
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.place_of(key).map(|place| &self.entries[place])
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place_of(key).map(|place| &mut self.entries[place])
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place_of(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        self.last.set(self.entries.insert_full(key, value).0);
        &mut self.entries[self.last.get()]
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        match self.place_of(&key) {
            Some(place) => &mut self.entries[place],
            None => self.insert(key, V::default()),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.swap_remove_index(self.place_of(key)?).map(|(_, value)| value)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> map::Iter<'_, K, V> {
        self.entries.iter()
    }

    pub fn iter_mut(&mut self) -> map::IterMut<'_, K, V> {
        self.entries.iter_mut()
    }

    pub fn keys(&self) -> map::Keys<'_, K, V> {
        self.entries.keys()
    }

    pub fn values(&self) -> map::Values<'_, K, V> {
        self.entries.values()
    }

    pub fn values_mut(&mut self) -> map::ValuesMut<'_, K, V> {
        self.entries.values_mut()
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
