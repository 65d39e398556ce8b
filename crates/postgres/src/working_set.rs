//! Loads a connection's state into the CPU's cache as it wakes.
//!
//! A busy shard does much else between a connection's wakes, so that state is cold at each. A statement
//! would meet its misses one after another. Prefetching lets them overlap.

use std::cell::Cell;

const CACHE_LINE: usize = 64;
/// Most of a bigger part is not needed for one short statement.
const PART_BYTES_MAX: usize = 4096;

/// Some memory, by its address alone. It does no harm if that has since been freed.
#[derive(Clone, Copy, Default)]
pub struct Part {
    start: usize,
    end: usize,
}

impl Part {
    pub fn of<T: ?Sized>(value: &T) -> Part {
        Part::at(std::ptr::from_ref(value).addr(), size_of_val(value))
    }

    /// The place of a list's first item, or of its first line of them.
    pub fn start_of<T>(list: &[T]) -> Part {
        Part::at(list.as_ptr().addr(), size_of::<T>().max(CACHE_LINE))
    }

    fn at(address: usize, bytes: usize) -> Part {
        // An empty list has a dangling pointer, and each miss of the TLB there would be a page walk.
        let bytes = if address < 4096 { 0 } else { bytes.min(PART_BYTES_MAX) };
        Part {
            start: address & !(CACHE_LINE - 1),
            end: if bytes > 0 { address + bytes } else { 0 },
        }
    }

    #[inline]
    pub fn prefetch(self) {
        let (origin, mut line): (&[u8], _) = (&[], self.start);
        let fetch = |line: usize| {
            prefetch_index::prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()))
        };
        while line + 7 * CACHE_LINE < self.end {
            (0..8).for_each(|ahead| fetch(line + ahead * CACHE_LINE));
            line += 8 * CACHE_LINE;
        }
        while line < self.end {
            fetch(line);
            line += CACHE_LINE;
        }
    }
}

/// The parts that lie outside a connection's future.
#[derive(Default)]
pub struct WorkingSet(pub Cell<[Part; 5]>);

impl WorkingSet {
    #[inline]
    pub fn prefetch(&self) {
        self.0.get().into_iter().for_each(Part::prefetch);
    }
}
