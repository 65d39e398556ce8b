//! Keeping what a transaction has allocated, for the next.

/// Each partition has pools of its own, so they are small.
const MOST_SPARE: usize = 16;

pub(crate) struct Pool<T>(Vec<Box<T>>);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Pool(Vec::new())
    }
}

impl<T> Pool<T> {
    pub fn take(&mut self) -> Option<Box<T>> {
        self.0.pop()
    }

    /// `reset` must leave nothing of its last user in it.
    pub fn give(&mut self, mut spare: Box<T>, reset: impl FnOnce(&mut T)) {
        if self.0.len() < MOST_SPARE {
            reset(&mut spare);
            self.0.push(spare);
        }
    }
}

/// Allocates first and then builds the value in its place, where `Box::new` would copy it there.
#[inline(always)]
pub(crate) fn boxed<T>(make: impl FnOnce() -> T) -> Box<T> {
    Box::write(Box::new_uninit(), make())
}
