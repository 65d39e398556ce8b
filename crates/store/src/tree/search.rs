//! Searching a node without reading its keys.
//!
//! A node's keys share a prefix, and the few bytes after it (the key's **head**) nearly always tell
//! them apart. Heads lie side by side and compare as integers, so a search reads a whole key only
//! where heads tie.

use std::cmp::Ordering;

/// The first bytes of `suffix`, padded with zeros. A lower head means a lower key.
#[inline(always)]
pub fn head(suffix: &[u8]) -> u64 {
    if let Some(bytes) = suffix.first_chunk() {
        return u64::from_be_bytes(*bytes);
    }
    let low = suffix
        .last_chunk()
        .map_or(0, |last| u64::from(u32::from_be_bytes(*last)) << (64 - 8 * suffix.len()));
    u64::from(short_head(suffix)) << 32 | low
}

#[inline(always)]
pub fn short_head(suffix: &[u8]) -> u32 {
    if let Some(bytes) = suffix.first_chunk() {
        return u32::from_be_bytes(*bytes);
    }
    let byte = |at: usize| suffix.get(at).map_or(0, |&it| u32::from(it) << (24 - 8 * at));
    byte(0) | byte(1) | byte(2)
}

#[inline]
pub fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// What follows `prefix` in `key`; or else where `key` falls among `count` keys that have the
/// prefix, which is before or after them all.
#[inline(always)]
pub fn strip_prefix<'a>(key: &'a [u8], prefix: &[u8], count: usize) -> Result<&'a [u8], usize> {
    if let Some((start, suffix)) = key.split_at_checked(prefix.len()) {
        // Those of integer keys are short, and comparing them takes neither a loop nor a call.
        let is_same = match prefix.len() {
            0 => true,
            length @ 1..4 => {
                let ends = |bytes: &[u8]| (bytes[0], bytes[length / 2], bytes[length - 1]);
                ends(start) == ends(prefix)
            }
            _ => start == prefix,
        };
        if is_same {
            return Ok(suffix);
        }
    }
    Err(if key < prefix { 0 } else { count })
}

/// Finds a key as `binary_search` does, given its head and a way to compare the whole key at an index
/// with it. The heads should have been prefetched, or each step would wait for its own miss.
#[inline(always)]
pub fn find<Entry, Head: Ord>(
    heads: &[Entry],
    head_of: impl Fn(&Entry) -> Head,
    head: Head,
    compare: impl Fn(usize) -> Ordering,
) -> Result<usize, usize> {
    // Loading an image only ever appends.
    if heads.last().is_some_and(|last| head_of(last) < head) {
        return Err(heads.len());
    }
    let mut low = heads.partition_point(|it| head_of(it) < head);
    let ties = |index: usize| heads.get(index).is_some_and(|it| head_of(it) == head);
    if !ties(low) {
        return Err(low);
    }
    let mut high = match ties(low + 1) {
        true => heads.partition_point(|it| head_of(it) <= head),
        false => low + 1,
    };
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
