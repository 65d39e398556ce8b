//! Searching a node without reading its keys.
//!
//! A node's keys share a prefix, and the few bytes after it (the key's **head**) nearly always tell
//! them apart. Heads lie side by side and compare as integers, so a search reads a whole key only
//! where heads tie.

use std::cmp::Ordering;

const CACHE_LINE: usize = 64;
/// How many heads make about one cache line.
const STRIDE: usize = 8;

/// The first bytes of `suffix`, padded with zeros. A lower head means a lower key.
#[inline]
pub fn head(suffix: &[u8]) -> u64 {
    match suffix.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => (0..).zip(suffix).map(|(at, &byte)| u64::from(byte) << (56 - 8 * at)).sum(),
    }
}

pub fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// What follows `prefix` in `key`; or else where `key` falls among `count` keys that have the
/// prefix, which is before or after them all.
#[inline]
pub fn strip_prefix<'a>(key: &'a [u8], prefix: &[u8], count: usize) -> Result<&'a [u8], usize> {
    let shared = common_prefix(key, prefix);
    match prefix.get(shared) {
        None => Ok(&key[shared..]),
        differing if key.get(shared) < differing => Err(0),
        Some(_) => Err(count),
    }
}

/// Finds a key among sorted entries, as `binary_search` does, given the key's head and a way to
/// compare the whole key of the entry at an index with it.
#[inline]
pub fn find<Entry>(
    entries: &[Entry],
    head_of: impl Fn(&Entry) -> u64,
    head: u64,
    compare: impl Fn(usize) -> Ordering,
) -> Result<usize, usize> {
    // Loading an image only ever appends.
    if entries.last().is_some_and(|last| head_of(last) < head) {
        return Err(entries.len());
    }
    // Two scans, not a bisection: no load here waits for another, so their cache misses overlap.
    let is_below = |entry: &&Entry| head_of(entry) < head;
    let lines = entries.as_chunks::<STRIDE>().0;
    let start = STRIDE * lines.iter().map(|line| &line[STRIDE - 1]).filter(is_below).count();
    let mut low = start + entries[start..].iter().take(STRIDE).filter(is_below).count();

    let mut high = low + entries[low..].iter().take_while(|entry| head_of(entry) == head).count();
    while low < high {
        let middle = low.midpoint(high);
        match compare(middle) {
            Ordering::Less => low = middle + 1,
            Ordering::Equal => return Ok(middle),
            Ordering::Greater => high = middle,
        }
    }
    Err(low)
}

/// Starts loading `items` into the cache. All their misses then overlap, where a search would meet
/// them one after another.
#[inline]
pub fn prefetch<Item>(items: &[Item]) {
    for item in items.iter().step_by(CACHE_LINE / size_of::<Item>()) {
        prefetch_index::prefetch_index(std::slice::from_ref(item), 0);
    }
}
