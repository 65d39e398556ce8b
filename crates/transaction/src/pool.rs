//! Keeping what a transaction has allocated, for the next.

/// Each partition has pools of its own, so they are small.
const MOST_SPARE: usize = 8;
/// A buffer with room for more items is freed.
const LARGEST_BUFFER: usize = 8;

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

pub(crate) fn emptied<T>(mut buffer: Vec<T>) -> Vec<T> {
    buffer.clear();
    if buffer.capacity() <= LARGEST_BUFFER { buffer } else { Vec::new() }
}
