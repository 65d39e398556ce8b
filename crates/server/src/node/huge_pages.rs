//! Puts a node's heap on huge pages, once it is big enough to afford them.
//!
//! A transaction touches a few hundred scattered cache lines, and in a virtual machine a miss costs
//! twice as much on a small page. Allowing huge pages helps only the memory that is touched from then
//! on. But the busiest memory (connections, plans, lock tables, the tops of trees) was touched first,
//! so that is moved. All of this is only for speed, and a kernel that cannot do it is left alone.
#![allow(unsafe_code)]

use std::ops::Range;
use std::{fs, ptr, thread};

use rustix::thread::disable_transparent_huge_pages;

/// From Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

/// Call it before starting threads, each of which would take a huge page or two at once. Child
/// processes inherit it.
pub fn start_small() {
    allow(false);
}

pub fn allow(allow: bool) {
    _ = disable_transparent_huge_pages(!allow);
}

/// Allows huge pages, and has another thread move the heap onto them.
pub fn take_up() {
    allow(true);
    _ = thread::Builder::new().name("huge pages".into()).spawn(|| {
        let mappings = fs::read_to_string("/proc/self/smaps").unwrap_or_default();
        for range in meant_to_be_huge(&mappings) {
            let start = ptr::without_provenance_mut(range.start);
            // SAFETY: this advice changes no byte, whatever is mapped there by now.
            unsafe { libc::madvise(start, range.len(), MADV_COLLAPSE) };
        }
    });
}

/// The mappings for which the allocator has asked for huge pages.
fn meant_to_be_huge(smaps: &str) -> impl Iterator<Item = Range<usize>> {
    let mut mapping = None;
    smaps.lines().filter_map(move |line| {
        let mut words = line.split(' ');
        let first = words.next()?;
        if let Some((start, end)) = first.split_once('-') {
            let address = |hex| usize::from_str_radix(hex, 16).ok();
            mapping = Some(address(start)?..address(end)?);
        }
        mapping.take_if(|_| first == "VmFlags:" && words.any(|flag| flag == "hg"))
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_mappings_that_asked_are_moved() {
        let smaps = "1000-2000 rw-p 00000000 00:00 0\nRss: 4 kB\nVmFlags: rd wr\n\
                     a000-f000 rw-p 00000000 00:00 0\nRss: 4 kB\nVmFlags: rd wr hg \n";
        assert!(super::meant_to_be_huge(smaps).eq(std::iter::once(0xa000..0xf000)));
    }
}
