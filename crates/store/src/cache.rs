//! Prefetching. The misses of lines that are asked for together overlap, where the code that reads them
//! would meet them one after another.

use std::slice;

use prefetch_index::prefetch_index;

pub(crate) const CACHE_LINE: usize = 64;

/// Starts loading a value, but nothing that it points to.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_first(slice::from_ref(value), 1);
}

/// The same for the first `count` items, or the memory where they would be.
#[inline(always)]
pub(crate) fn prefetch_first<T>(items: &[T], count: usize) {
    let origin: &[u8] = &[];
    let start = items.as_ptr().addr().wrapping_sub(origin.as_ptr().addr());
    for line in 0..(count * size_of::<T>()).div_ceil(CACHE_LINE) {
        prefetch_index(origin, start.wrapping_add(line * CACHE_LINE));
    }
}

/// The same for one line. The offset may be past the end.
#[inline(always)]
pub(crate) fn prefetch_at(bytes: &[u8], offset: usize) {
    prefetch_index(bytes, offset);
}
