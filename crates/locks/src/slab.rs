//! Values that keep their places, and are found by a hash.
//!
//! A payment puts a dozen entries into maps and takes them out again within milliseconds. Here each of
//! those steps links or unlinks one slot, where a general hash table costs several times as much. The slot
//! that was freed last is used next, so it is in the CPU's cache, and whoever keeps a place needs no lookup.

use std::ops::{Index, IndexMut};

pub(crate) type Place = u32;

pub(crate) const NOWHERE: Place = Place::MAX;
const LEAST_CHAINS: usize = 16;
/// So many slots are kept, however few are in use.
const ALWAYS_KEPT: usize = 64;

#[derive(Default)]
pub(crate) struct Slab<T> {
    slots: Vec<Slot<T>>,
    /// Every place, with the `len` that are in use first.
    order: Vec<Place>,
    len: usize,
    /// The first slot with each remainder of its hash.
    chains: Vec<Place>,
}

#[derive(Default)]
struct Slot<T> {
    hash: u32,
    next: Place,
    /// Where it is in the order.
    rank: u32,
    value: T,
}

impl<T: Default> Slab<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    fn chain_of(&self, hash: u32) -> usize {
        hash as usize & self.chains.len().wrapping_sub(1)
    }

    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(&T) -> bool) -> Option<Place> {
        let mut place = *self.chains.get(self.chain_of(hash))?;
        loop {
            let slot = self.slots.get(place as usize)?;
            if slot.hash == hash && is_it(&slot.value) {
                return Some(place);
            }
            place = slot.next;
        }
    }

    /// Takes a free place. Its value is as its last user left it.
    #[inline]
    pub fn occupy(&mut self, hash: u32) -> (Place, &mut T) {
        if self.len == self.order.len() {
            self.grow();
        }
        let (place, chain) = (self.order[self.len], self.chain_of(hash));
        let slot = &mut self.slots[place as usize];
        (slot.hash, slot.rank) = (hash, self.len as u32);
        slot.next = std::mem::replace(&mut self.chains[chain], place);
        self.len += 1;
        (place, &mut slot.value)
    }

    #[inline]
    pub fn vacate(&mut self, place: Place) {
        let Slot { hash, next, rank, .. } = self.slots[place as usize];
        let chain = self.chain_of(hash);
        let mut link = &mut self.chains[chain];
        while *link != place {
            let earlier = *link as usize;
            link = &mut self.slots[earlier].next;
        }
        *link = next;
        self.len -= 1;
        if rank as usize != self.len {
            let last = std::mem::replace(&mut self.order[self.len], place);
            (self.order[rank as usize], self.slots[last as usize].rank) = (last, rank);
        }
    }

    #[cold]
    fn grow(&mut self) {
        self.order.push(self.slots.len() as Place);
        self.slots.push(Slot::default());
        if self.chains.len() < 2 * self.slots.len() {
            self.relink();
        }
    }

    fn relink(&mut self) {
        self.chains = vec![NOWHERE; (2 * self.slots.len()).next_power_of_two().max(LEAST_CHAINS)];
        for &place in &self.order[..self.len] {
            let chain = self.chain_of(self.slots[place as usize].hash);
            self.slots[place as usize].next = std::mem::replace(&mut self.chains[chain], place);
        }
    }

    /// Gives back what a burst has left unused, up to the last place in use. The lowest are taken
    /// next, so a later call gets further.
    pub fn trim(&mut self) {
        if self.slots.len() <= ALWAYS_KEPT.max(8 * self.len) {
            return;
        }
        let end = self.places().max().map_or(0, |last| last + 1);
        self.slots.truncate(end as usize);
        self.order.retain(|&place| place < end);
        self.order[self.len..].sort_unstable();
        self.slots.shrink_to_fit();
        self.order.shrink_to_fit();
        self.relink();
    }

    fn places(&self) -> impl ExactSizeIterator<Item = Place> + Clone {
        self.order[..self.len].iter().copied()
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        self.places().map(|place| &self[place])
    }
}

impl<T> Index<Place> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: Place) -> &T {
        &self.slots[place as usize].value
    }
}

impl<T> IndexMut<Place> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, place: Place) -> &mut T {
        &mut self.slots[place as usize].value
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn it_finds_what_a_map_would_and_nothing_moves() {
        for seed in 0..100 {
            let (mut dice, mut slab) = (fastrand::Rng::with_seed(seed), Slab::<u32>::default());
            let (mut map, hashes) = (BTreeMap::new(), dice.u32(1..200));
            for step in 0..4000 {
                let (key, is_filling) = (dice.u32(..300), step / 1000 % 2 == 0);
                let found = slab.find(key % hashes, |&it| it == key);
                assert_eq!(found, map.get(&key).copied(), "seed {seed}");
                match found {
                    Some(_) if !is_filling || dice.bool() => slab.vacate(map.remove(&key).unwrap()),
                    None if is_filling || dice.f32() < 0.01 => {
                        let (place, value) = slab.occupy(key % hashes);
                        *value = key;
                        map.insert(key, place);
                    }
                    _ => slab.trim(),
                }
                if step % 100 == 99 {
                    assert!(BTreeSet::from_iter(slab.values()).into_iter().eq(map.keys()));
                }
            }
        }
    }

    #[test]
    fn a_burst_is_given_back_though_it_never_runs_empty() {
        let mut slab = Slab::<()>::default();
        let mut places = Vec::from_iter((0..10_000).map(|hash| slab.occupy(hash).0));
        let last = places.pop().unwrap();
        places.into_iter().for_each(|place| slab.vacate(place));
        slab.trim();
        slab.occupy(0);
        slab.vacate(last);
        slab.trim();
        assert_eq!((slab.len, slab.slots.capacity()), (1, 1));
    }
}
