//! A map that forgets, so that a stream of statements that never repeat cannot fill the memory.
//!
//! It has two generations. New and used entries go to the young one; when that is full it becomes
//! the old one, and whatever was not used in a whole generation is dropped.
//!
//! An entry that would crowd a generation is kept apart, until the next such. It must be kept, since
//! each partition is sent the same piece of a plan, and would otherwise decode it again. For the
//! same reason only one job makes such an entry, and the others that want it wait.

use std::cell::RefCell;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use shardline_value::Result;

use crate::plan::LARGEST_PLAN_BYTES;

/// What the keys and values of a generation may take, as the statement's budget measures them.
const GENERATION_BYTES: usize = 32 << 20;
/// The least that an entry is taken to weigh.
const ENTRY_BYTES: usize = 4 << 10;
const BIG_KEY_BYTES: usize = 64 << 10;
const BIG_ENTRY_BYTES: usize = GENERATION_BYTES / 16;
const LARGEST_ENTRY_BYTES: usize = 64 << 20;

pub struct Cache<T>(RefCell<Generations<T>>);

struct Generations<T> {
    /// Each value with its weight.
    young: FxHashMap<Box<[u8]>, (T, usize)>,
    old: FxHashMap<Box<[u8]>, (T, usize)>,
    young_bytes: usize,
    latest_big: Option<(Box<[u8]>, T)>,
    /// The hashes of the big keys whose values are being made.
    in_the_making: FxHashSet<u64>,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        let (young, old, in_the_making) = Default::default();
        Cache(RefCell::new(Generations {
            young,
            old,
            young_bytes: 0,
            latest_big: None,
            in_the_making,
        }))
    }
}

impl<T: Clone> Cache<T> {
    /// Failures are not kept. `make` may use the cache.
    pub fn get_or_make(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        if key.len() >= BIG_KEY_BYTES {
            return self.get_or_make_big(key, make);
        }
        if let Some((value, _)) = self.0.borrow().young.get(key) {
            return Ok(value.clone());
        }
        let old = self.0.borrow_mut().old.remove(key);
        if let Some((value, bytes)) = old {
            return Ok(self.keep(key, value, bytes));
        }
        self.latest_big(key).map_or_else(|| self.make(key, make), Ok)
    }

    fn get_or_make_big(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        shardline_fiber::step(key.len());
        let hash = FxBuildHasher.hash_one(key);
        while self.0.borrow().in_the_making.contains(&hash) && shardline_fiber::wait() {}
        if let Some(value) = self.latest_big(key) {
            return Ok(value);
        }
        self.0.borrow_mut().in_the_making.insert(hash);
        scopeguard::defer!(_ = self.0.borrow_mut().in_the_making.remove(&hash));
        self.make(key, make)
    }

    fn latest_big(&self, key: &[u8]) -> Option<T> {
        let generations = self.0.borrow();
        generations
            .latest_big
            .as_ref()
            .filter(|(known, _)| **known == *key)
            .map(|(_, it)| it.clone())
    }

    fn make(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        let (value, bytes) = shardline_fiber::measure(LARGEST_PLAN_BYTES, make);
        Ok(self.keep(key, value?, (key.len() + bytes).max(ENTRY_BYTES)))
    }

    fn keep(&self, key: &[u8], value: T, bytes: usize) -> T {
        let generations = &mut *self.0.borrow_mut();
        if key.len() < BIG_KEY_BYTES && bytes < BIG_ENTRY_BYTES {
            if generations.young_bytes > GENERATION_BYTES {
                generations.old = std::mem::take(&mut generations.young);
                generations.young_bytes = 0;
            }
            generations.young_bytes += bytes;
            generations.young.insert(key.into(), (value.clone(), bytes));
        } else if bytes <= LARGEST_ENTRY_BYTES {
            generations.latest_big = Some((key.into(), value.clone()));
        }
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_big_entry_is_kept_and_crowds_out_no_small_one() {
        let cache = Cache::default();
        let get = |key: &[u8], value| cache.get_or_make(key, || Ok::<u32, _>(value)).unwrap();
        let (one, other) = (vec![1; BIG_KEY_BYTES], vec![2; BIG_KEY_BYTES]);
        assert_eq!([get(b"small", 1), get(&one, 2), get(&one, 3)], [1, 2, 2]);
        assert_eq!([get(&other, 4), get(&one, 5), get(b"small", 6)], [4, 5, 1]);
    }
}
