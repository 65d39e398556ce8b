//! A map that forgets, so that a stream of statements that never repeat cannot fill the memory.
//!
//! It has two generations. New and used entries go to the young one; when that is full it becomes
//! the old one, and whatever was not used in a whole generation is dropped.

use std::cell::RefCell;

use rustc_hash::FxHashMap;

/// What a generation may weigh. An entry's value is taken to grow with its key.
const GENERATION_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 128;

pub struct Cache<T>(RefCell<Generations<T>>);

struct Generations<T> {
    young: FxHashMap<Box<[u8]>, T>,
    old: FxHashMap<Box<[u8]>, T>,
    young_bytes: usize,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        let (young, old) = Default::default();
        Cache(RefCell::new(Generations { young, old, young_bytes: 0 }))
    }
}

impl<T: Clone> Cache<T> {
    /// Failures are not kept. `make` may use the cache.
    pub fn get_or_make<E>(&self, key: &[u8], make: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        if let Some(value) = self.0.borrow().young.get(key) {
            return Ok(value.clone());
        }
        let old = self.0.borrow_mut().old.remove(key);
        let value = old.map_or_else(make, Ok)?;
        if key.len() < GENERATION_BYTES / 16 {
            self.0.borrow_mut().insert(key, value.clone());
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
