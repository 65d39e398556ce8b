//! A map that keeps the entry in use in front.
//!
//! A task works on one attempt, and asks for that, its branch and its locks many times
//! in a row. Only the first of those is a hash lookup, and the others compare one key. An entry that is
//! removed before another is used, as a payment in one partition is, never enters the slab. Entries
//! move, so large values should be boxed.

use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use rustc_hash::FxBuildHasher;

use crate::slab::{Place, Slab};

pub(crate) struct Table<K, V> {
    front: Option<(K, V)>,
    /// The place that is kept empty for it, if it has been in the slab.
    home: Option<Place>,
    others: Slab<Option<(K, V)>>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Table { front: None, home: None, others: Slab::default() }
    }
}

#[inline]
fn hash(key: impl Hash) -> u32 {
    FxBuildHasher.hash_one(key) as u32
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    #[inline(always)]
    fn is_in_front(&self, key: &K) -> bool {
        matches!(&self.front, Some((found, _)) if found == key)
    }

    #[inline(always)]
    fn place_of(&self, key: &K) -> Option<Place> {
        if self.others.is_empty() {
            return None;
        }
        self.others.find(hash(key), |it| matches!(it, Some((it, _)) if it == key))
    }

    #[inline(never)]
    fn look_up(&self, key: &K) -> Option<&V> {
        self.others[self.place_of(key)?].as_ref().map(|(_, value)| value)
    }

    #[inline(always)]
    fn clear_front(&mut self) {
        if let Some((key, _)) = &self.front {
            let home = self.home.take().unwrap_or_else(|| self.others.occupy(hash(key)).0);
            self.others[home] = self.front.take();
        }
    }

    /// Returns whether there is such an entry.
    #[inline(never)]
    fn bring_forward(&mut self, key: &K) -> bool {
        let Some(place) = self.place_of(key) else { return false };
        self.clear_front();
        (self.front, self.home) = (self.others[place].take(), Some(place));
        true
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.front {
            Some((found, value)) if found == key => Some(value),
            _ => self.look_up(key),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        (self.is_in_front(key) || self.bring_forward(key)).then_some(())?;
        self.front.as_mut().map(|(_, value)| value)
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// The entry of a key, which is empty if that is new.
    #[inline(always)]
    fn entry(&mut self, key: &K) -> &mut Option<(K, V)> {
        if !self.is_in_front(key) && (self.others.is_empty() || !self.bring_forward(key)) {
            self.clear_front();
        }
        &mut self.front
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        &mut self.entry(&key).insert((key, value)).1
    }

    #[inline(always)]
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        &mut self.entry(&key).get_or_insert_with(|| (key, V::default())).1
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let entry = match self.is_in_front(key) {
            true => {
                self.home.take().into_iter().for_each(|home| self.others.vacate(home));
                &mut self.front
            }
            false => {
                let place = self.place_of(key)?;
                self.others.vacate(place);
                &mut self.others[place]
            }
        };
        entry.take().map(|(_, value)| value)
    }

    /// See [`Slab::trim`].
    pub fn trim(&mut self) {
        self.others.trim();
    }

    pub fn len(&self) -> usize {
        self.others.len() + usize::from(self.front.is_some() && self.home.is_none())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.others.values().flatten().chain(&self.front).map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.others.values_mut().flatten().chain(&mut self.front).map(|(key, value)| (&*key, value))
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
    fn it_is_a_map_whichever_entry_is_in_front() {
        let (mut dice, mut table) = (fastrand::Rng::with_seed(0), Table::default());
        let mut map = BTreeMap::new();
        for step in 0..20_000 {
            let key = dice.u8(..6);
            match dice.u8(..6) {
                0 => _ = (table.insert(key, step), map.insert(key, step)),
                1 => assert_eq!(table.get_or_default(key), map.entry(key).or_default()),
                2 => assert_eq!(table.get(&key), map.get(&key)),
                3 => assert_eq!(table.get_mut(&key), map.get_mut(&key)),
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
