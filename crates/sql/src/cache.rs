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

/// What a generation may weigh. An entry's value is taken to grow with its key.
const GENERATION_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 128;
const BIG_KEY_BYTES: usize = GENERATION_BYTES / 16;
const LARGEST_KEY_BYTES: usize = 8 << 20;

pub struct Cache<T>(RefCell<Generations<T>>);

struct Generations<T> {
    young: FxHashMap<Box<[u8]>, T>,
    old: FxHashMap<Box<[u8]>, T>,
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
        if let Some(value) = self.0.borrow().young.get(key) {
            return Ok(value.clone());
        }
        let old = self.0.borrow_mut().old.remove(key);
        let value = old.map_or_else(make, Ok)?;
        self.0.borrow_mut().insert(key, value.clone());
        Ok(value)
    }

    fn get_or_make_big(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        shardline_fiber::step(key.len());
        let hash = FxBuildHasher.hash_one(key);
        while self.0.borrow().in_the_making.contains(&hash) && shardline_fiber::wait() {}
        if let Some((known, value)) = &self.0.borrow().latest_big
            && **known == *key
        {
            return Ok(value.clone());
        }
        self.0.borrow_mut().in_the_making.insert(hash);
        scopeguard::defer!(_ = self.0.borrow_mut().in_the_making.remove(&hash));
        let value = make()?;
        if key.len() <= LARGEST_KEY_BYTES {
            self.0.borrow_mut().latest_big = Some((key.into(), value.clone()));
        }
        Ok(value)
    }
}

impl<T> Generations<T> {
    fn insert(&mut self, key: &[u8], value: T) {
        if self.young_bytes > GENERATION_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += key.len() + ENTRY_BYTES;
        self.young.insert(key.into(), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_big_entry_is_kept_and_crowds_out_no_small_one() {
        let cache = Cache::default();
        let get = |key: &[u8], value| cache.get_or_make(key, || Ok::<u32, _>(value)).unwrap();
        let (one, other) = (vec![1; GENERATION_BYTES], vec![2; GENERATION_BYTES]);
        assert_eq!([get(b"small", 1), get(&one, 2), get(&one, 3)], [1, 2, 2]);
        assert_eq!([get(&other, 4), get(&one, 5), get(b"small", 6)], [4, 5, 1]);
    }
}
