//! A hash table that remembers where its last entry was.
//!
//! A task works on one attempt, and asks for that, its branch and its locks many times in a row. Only
//! the first of those hashes, and the others compare one key. It probes linearly, and entries move,
//! so large values should be boxed.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use rustc_hash::FxBuildHasher;

const LEAST_CELLS: usize = 8;

pub(crate) struct Table<K, V> {
    /// None, or a power of two, of which at most half are filled.
    cells: Box<[Option<(K, V)>]>,
    len: usize,
    last: Cell<usize>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Table { cells: Box::default(), len: 0, last: Cell::new(0) }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    #[inline(always)]
    fn wrap(&self, place: usize) -> usize {
        place & self.cells.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn home_of(&self, key: &K) -> usize {
        self.wrap(FxBuildHasher.hash_one(key) as usize)
    }

    /// Where a key is, or else where it would go.
    #[inline(always)]
    fn probe(&self, key: &K) -> usize {
        let mut place = self.home_of(key);
        while matches!(self.cells.get(place), Some(Some((other, _))) if other != key) {
            place = self.wrap(place + 1);
        }
        self.last.set(place);
        place
    }

    #[inline(always)]
    fn is_last(&self, key: &K) -> bool {
        matches!(self.cells.get(self.last.get()), Some(Some((last, _))) if last == key)
    }

    #[inline(never)]
    fn look_up(&self, key: &K) -> Option<&V> {
        Some(&self.cells.get(self.probe(key))?.as_ref()?.1)
    }

    #[inline(never)]
    fn look_up_mut(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.cells.get_mut(self.probe(key))?.as_mut()?.1)
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.is_last(key) {
            true => Some(&self.cells[self.last.get()].as_ref()?.1),
            false => self.look_up(key),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self.is_last(key) {
            true => Some(&mut self.cells[self.last.get()].as_mut()?.1),
            false => self.look_up_mut(key),
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    #[inline(always)]
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        &mut self.claim(&key).insert((key, value)).1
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
        let cell = match self.is_last(&key) {
            true => &mut self.cells[self.last.get()],
            false => self.claim(&key),
        };
        &mut cell.get_or_insert_with(|| (key, new())).1
    }

    /// A key's cell, which the caller must fill if it is empty.
    #[inline(never)]
    fn claim(&mut self, key: &K) -> &mut Option<(K, V)> {
        if 2 * self.len >= self.cells.len() {
            self.resize(LEAST_CELLS.max(2 * self.cells.len()));
        }
        let cell = &mut self.cells[self.probe(key)];
        self.len += usize::from(cell.is_none());
        cell
    }

    #[inline(always)]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let place = if self.is_last(key) { self.last.get() } else { self.probe(key) };
        let (_, value) = self.cells.get_mut(place)?.take()?;
        self.len -= 1;
        if self.cells[self.wrap(place + 1)].is_some() {
            self.close_gap(place);
        }
        Some(value)
    }

    /// Moves back each entry that a probe could no longer reach.
    fn close_gap(&mut self, mut gap: usize) {
        let mut place = self.wrap(gap + 1);
        while let Some((key, _)) = &self.cells[place] {
            let distance = |from: usize| self.wrap(place.wrapping_sub(from));
            if distance(self.home_of(key)) >= distance(gap) {
                self.cells.swap(std::mem::replace(&mut gap, place), place);
            }
            place = self.wrap(place + 1);
        }
    }

    #[cold]
    fn resize(&mut self, cells: usize) {
        let new = std::iter::repeat_with(|| None).take(cells).collect();
        for (key, value) in std::mem::replace(&mut self.cells, new).into_iter().flatten() {
            self.cells[self.probe(&key)] = Some((key, value));
        }
    }

    /// Gives back what a burst has left unused.
    pub fn trim(&mut self) {
        let cells = (4 * self.len).next_power_of_two().max(4 * LEAST_CELLS);
        if cells < self.cells.len() {
            self.resize(cells);
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.cells.iter().filter_map(Option::as_ref).take(self.len).map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.cells
            .iter_mut()
            .filter_map(Option::as_mut)
            .take(self.len)
            .map(|(key, value)| (&*key, value))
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
                _ => assert_eq!(table.remove(&key), map.remove(&key)),
            }
            assert_eq!(
                [table.len(), table.iter().count(), table.iter_mut().count()],
                [map.len(); 3]
            );
            assert!(table.iter().all(|(key, value)| map[key] == *value));
        }
    }
}
