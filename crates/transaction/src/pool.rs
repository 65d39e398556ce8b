//! Keeping what a transaction has allocated, for the next.

use std::cell::RefCell;
use std::rc::Rc;

const MOST_SPARE: usize = 256;

/// A handle. A shard's partitions share one, so that what is taken was given back a moment ago, and is
/// still in the CPU's cache.
pub(crate) struct Pool<T>(Rc<RefCell<Vec<Box<T>>>>);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Pool(Rc::default())
    }
}

impl<T> Clone for Pool<T> {
    fn clone(&self) -> Self {
        Pool(self.0.clone())
    }
}

impl<T> Pool<T> {
    #[inline]
    pub fn take(&self) -> Option<Box<T>> {
        self.0.borrow_mut().pop()
    }

    /// `reset` must leave nothing of its last user in it.
    #[inline]
    pub fn give(&self, mut spare: Box<T>, reset: impl FnOnce(&mut T)) {
        if self.0.borrow().len() < MOST_SPARE {
            reset(&mut spare);
            self.0.borrow_mut().push(spare);
        }
    }
}

/// Allocates first and then builds the value in its place, where `Box::new` would copy it there.
#[inline(always)]
pub(crate) fn boxed<T>(make: impl FnOnce() -> T) -> Box<T> {
    Box::write(Box::new_uninit(), make())
}
