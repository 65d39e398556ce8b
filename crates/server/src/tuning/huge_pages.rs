//! Puts a node's heap on huge pages, once it is big enough to afford them.
//!
//! A transaction touches a few hundred scattered cache lines, and in a virtual machine a miss costs
//! twice as much on a small page. Allowing huge pages helps only the memory that is touched from then
//! on. But the busiest memory (connections, plans, lock tables, the tops of trees) was touched first,
//! so that is moved. And the first touch of a huge page can take milliseconds, in which the node
//! would answer nobody, so another thread prefaults each before the allocator gets there.
//!
//! All of this is only for speed, and a kernel that cannot do it is left alone.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{fs, ptr, thread};

use rustix::thread::disable_transparent_huge_pages;

const PAGE: usize = 2 << 20;
/// A heap grows in bursts, such as an archive's round, and in chunks of 32 MiB for each size of block.
/// A shorter lead left shards to fault pages in themselves. See `journal/live-at-the-peak.md`.
const MOST_LEAD: usize = 64 << 20;
const LEAST_LEAD: usize = 2 * PAGE;
/// Prefaulted memory is resident, so the lead is at most this part of the heap.
const LEAD_OF_HEAP: u64 = 8;
/// A larger block says little about where the next will be.
const LARGEST_HINT: usize = 4 << 20;
// From Linux 5.14 and 6.1. Not every C library names them.
const MADV_POPULATE_WRITE: libc::c_int = 23;
const MADV_COLLAPSE: libc::c_int = 25;

enum Job {
    MoveHeap,
    PrefaultFrom(usize),
}

/// A shard's end of the thread that does the jobs.
struct Prefaulter {
    jobs: SyncSender<Job>,
    /// Pages that the allocator has reached, by number. It fills several parts of the heap at once.
    reached: [Cell<usize>; 4096],
}

/// How many bytes are prefaulted beyond a page that the allocator has reached.
static LEAD: AtomicUsize = AtomicUsize::new(LEAST_LEAD);

static JOBS: LazyLock<SyncSender<Job>> = LazyLock::new(|| {
    let (jobs, queue) = sync_channel(256);
    let work = || queue.into_iter().for_each(do_job);
    _ = thread::Builder::new().name("huge pages".into()).spawn(work);
    jobs
});

thread_local! {
    static PREFAULTER: Cell<Option<&'static Prefaulter>> = const { Cell::new(None) };
}

/// Call it before starting threads, each of which would take a huge page or two at once. Child
/// processes inherit it.
pub fn start_small() {
    allow(false);
}

pub fn allow(allow: bool) {
    _ = disable_transparent_huge_pages(!allow);
    // So as not to split them, the allocator gives back only whole huge pages. A few live blocks in
    // each would keep a small node at the largest size that it ever had.
    let kibibytes = if allow { PAGE >> 10 } else { 4 };
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, kibibytes as _);
}

/// Onto huge pages, once those are allowed.
pub fn move_heap() {
    _ = JOBS.try_send(Job::MoveHeap);
}

/// Near its memory limit a node keeps the least lead, and so uses up what it has prefaulted.
pub fn fit_lead(heap_bytes: u64, is_near_limit: bool) {
    let wanted = if is_near_limit { 0 } else { (heap_bytes / LEAD_OF_HEAP) as usize };
    LEAD.store(wanted.clamp(LEAST_LEAD, MOST_LEAD) / PAGE * PAGE, Relaxed);
}

pub fn keep_ahead_of_this_thread() {
    let prefaulter = PREFAULTER.get().unwrap_or_else(start_prefaulter);
    PREFAULTER.set(Some(prefaulter));
    prefaulter.reached.iter().for_each(|page| page.set(0));
}

/// For the allocator, which has handed out this block. It does not allocate.
#[inline]
pub fn reach(address: usize, size: usize) {
    let page = (address + size) / PAGE;
    if let Some(Prefaulter { jobs, reached }) = PREFAULTER.get()
        && size <= LARGEST_HINT
        && reached[page % reached.len()].replace(page) != page
    {
        _ = jobs.try_send(Job::PrefaultFrom((page + 1) * PAGE));
    }
}

fn start_prefaulter() -> &'static Prefaulter {
    Box::leak(Box::new(Prefaulter { jobs: JOBS.clone(), reached: [const { Cell::new(0) }; _] }))
}

fn do_job(job: Job) {
    let advise = |range: Range<usize>, advice| {
        // SAFETY: neither advice changes a byte, whatever is mapped there by now.
        unsafe { libc::madvise(ptr::without_provenance_mut(range.start), range.len(), advice) };
    };
    match job {
        Job::MoveHeap => {
            let smaps = fs::read_to_string("/proc/self/smaps").unwrap_or_default();
            meant_to_be_huge(&smaps).for_each(|range| advise(range, MADV_COLLAPSE));
        }
        // A call holds the process's lock on its mappings. A shard that maps a stack waits for
        // that, and the other shards' page faults wait behind it. So each call takes only one page.
        Job::PrefaultFrom(start) => {
            let pages = (start..start + LEAD.load(Relaxed)).step_by(PAGE);
            pages.for_each(|page| advise(page..page + PAGE, MADV_POPULATE_WRITE));
        }
    }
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
    use super::*;

    /// How many MiB of a fresh mapping become resident when the allocator reaches its start.
    fn prefaulted_mib() -> usize {
        let (length, flags) = (2 * MOST_LEAD, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let mut is_resident = vec![0_u8; length / rustix::param::page_size()];
        // SAFETY: only this function uses the mapping, and the vector has a byte for each of its pages.
        unsafe {
            let access = libc::PROT_READ | libc::PROT_WRITE;
            let start = libc::mmap(ptr::null_mut(), length, access, flags, -1, 0);
            do_job(Job::PrefaultFrom(start.addr().next_multiple_of(PAGE)));
            assert_eq!(libc::mincore(start, length, is_resident.as_mut_ptr()), 0);
            libc::munmap(start, length);
        }
        (is_resident.iter().filter(|&it| it & 1 == 1).count() * rustix::param::page_size()) >> 20
    }

    #[test]
    fn a_larger_heap_is_prefaulted_further_ahead_unless_it_is_near_its_limit() {
        let heaps = [(16 << 20, false), (128 << 20, false), (8 << 30, false), (8 << 30, true)];
        let leads = heaps.map(|(bytes, is_near_limit)| {
            fit_lead(bytes, is_near_limit);
            prefaulted_mib()
        });
        assert_eq!(leads, [4, 16, 64, 4]);
    }

    #[test]
    fn only_the_mappings_that_asked_are_moved() {
        let smaps = "1000-2000 rw-p 00000000 00:00 0\nRss: 4 kB\nVmFlags: rd wr\n\
                     a000-f000 rw-p 00000000 00:00 0\nRss: 4 kB\nVmFlags: rd wr hg \n";
        assert!(meant_to_be_huge(smaps).eq(std::iter::once(0xa000..0xf000)));
    }
}
