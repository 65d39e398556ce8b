//! Tells the node when it is at its memory limit, so that it refuses to grow instead of being killed.
//!
//! The limit is on resident memory, since that is what the kernel kills for. [`Capacity`] turns
//! it into bytes of rows, for the ledger in which rebuilds, moves and splits reserve their room.
//!
//! Big statements ask for the headroom as they grow, and what they free is returned when they end.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use shardline_replication::WriteNumber;
use shardline_transaction::DiskRoom;
use tracing::{info, warn};

use super::capacity::Capacity;
use super::control_groups;
use crate::node::shard::{Budget, Heap, Room, Usage};
use crate::tuning::{allocator, huge_pages};

/// Huge pages and a stock of free memory make a big node faster, but would double a small one.
const SMALL: u64 = 48 << 20;
/// A node gives back free memory once its size and its log have stood still for this many checks,
/// and now and then from there on, unless it is so large that finding it would take long and gain little.
const CALM_CHECKS: u32 = 5;
const CALM_AGAIN: u32 = 25;
/// One that has been busy waits longer, since its next burst would pay for every page again.
const CALM_ONCE_GROWN: u32 = 50;
/// For each shard. With less, a quick load grows the node so far beyond its rows that statements are refused.
const LIMIT_FOR_HUGE_PAGES: u64 = 512 << 20;
const LARGE: u64 = 512 << 20;
/// What statements may share even on a node that is full of rows, so that those can be read and
/// deleted. One that takes more is big.
const WORKING_BYTES: u64 = 16 << 20;
/// A node is full this part below its limit, since reading and deleting its rows take memory too.
const RESERVE: u64 = 16;
/// A node with less room than this, and than a quarter of its limit, keeps no stock of free memory.
const TIGHT_BYTES: u64 = 256 << 20;
/// What the shards and the archive's shipper take once the log has been replayed.
const START_BYTES: u64 = 48 << 20;
/// By up to so many times their size, new rows make a node grow, with their trees and their records.
const GROWTH_BY_ROWS: u64 = 3;
/// About so many times its size is what a retained record takes, with its undo data and spare room.
const GROWTH_BY_LOG: u64 = 2;
/// Once refused statements have freed so much, a small node returns it before it refuses another.
const WORTH_RECLAIMING: u64 = 4 << 20;
/// How many checks after a big statement its memory is returned. Its result may outlive it.
const PURGE_AFTER_CHECKS: [u32; 3] = [1, 5, 25];

pub struct MemoryWatch {
    pub limit: u64,
    /// Each shard's heap takes huge pages of its own, which a low limit has no room for.
    affords_huge_pages: bool,
    gauge: &'static Gauge,
    capacity: Cell<Capacity>,
    /// The size of the rows when it was last looked at.
    rows: Cell<u64>,
    backlog: Cell<u64>,
    is_tight: Cell<Option<bool>>,
    short_at: Cell<Option<Instant>>,
    heap: Cell<Heap>,
    last: Cell<Sighting>,
}

/// What a gauge needs of the kernel and the allocator.
trait Process: Sync + 'static {
    fn size(&self) -> Option<Size>;
    fn return_free_memory(&self);
    /// What statements have freed so far because they were refused more.
    fn refused_bytes(&self) -> u64;

    fn resident(&self) -> Option<u64> {
        Some(self.size()?.resident)
    }
}

#[derive(Clone, Copy, Default)]
struct Size {
    resident: u64,
    /// The part of that which is mapped from files.
    program: u64,
}

#[derive(Default)]
struct ThisProcess {
    statm: Option<File>,
}

/// The part that other threads use.
#[derive(Default)]
struct Gauge<P = ThisProcess> {
    process: P,
    /// Resident memory, when last no statement was asking.
    at_rest: AtomicU64,
    /// Resident memory, following a rise only over several seconds, unless that is the rows'.
    settled: AtomicU64,
    /// How much of the program was resident at the last reading.
    program: AtomicU64,
    /// For rows that have yet to come. Statements may not take it.
    reserved: AtomicU64,
    /// Whether the node refuses new rows.
    is_short: AtomicBool,
    checks_since_asked: AtomicU32,
    checks_since_big: AtomicU32,
    is_purging: AtomicBool,
    /// Whether a statement has had free memory returned since the last check.
    has_reclaimed: AtomicBool,
    /// The process's `refused_bytes` at that time.
    refused_before: AtomicU64,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    resident: u64,
    written: WriteNumber,
    /// For how many checks it has been neither growing nor writing.
    calm: u32,
    /// For how many checks the log has stood still.
    quiet: u32,
    is_writing: bool,
}

impl Sighting {
    fn next(self, resident: u64, written: WriteNumber) -> Sighting {
        let has_written = written > self.written;
        // Even an idle node logs a record every few seconds, so one by itself means nothing.
        let is_writing = has_written && self.quiet < CALM_CHECKS;
        let quiet = if has_written { 0 } else { self.quiet.saturating_add(1) };
        let is_calm = !is_writing && resident <= self.resident;
        let calm = if is_calm { self.calm.wrapping_add(1) } else { 0 };
        Sighting { resident, written, calm, quiet, is_writing }
    }
}

/// Where the shards leave their usage and find their room. So one that is stuck holds up no other.
pub struct Readings(Mutex<(Vec<Usage>, Option<Room>)>);

impl Readings {
    pub fn new(shards: usize) -> Readings {
        Readings(Mutex::new((vec![Usage::default(); shards], None)))
    }

    pub fn report(&self, shard: usize, usage: Usage) {
        self.0.lock().0[shard] = usage;
    }

    pub fn usage(&self) -> Usage {
        self.0.lock().0.iter().copied().reduce(Usage::merge).expect("a node has a shard")
    }

    pub fn publish(&self, room: Room) {
        self.0.lock().1 = Some(room);
    }

    pub fn room(&self) -> Option<Room> {
        self.0.lock().1
    }
}

pub fn default_limit() -> u64 {
    available().map_or(u64::MAX, |bytes| bytes / 5 * 4)
}

/// Measures what a starting node will have left of its limit, before it has a [`MemoryWatch`].
pub fn room_below(limit: u64) -> impl Fn() -> Option<u64> + Send + Sync {
    let process = ThisProcess::open();
    move || Some(limit.saturating_sub(process.resident()? + START_BYTES.min(limit / 8)))
}

/// Call it as a replay goes on. Like a [`MemoryWatch`], it keeps no stock of memory that the node cannot afford.
pub fn replay_tuner(limit: u64, threads: usize) -> impl Fn() {
    let process = ThisProcess::open();
    move || {
        let resident = process.resident().unwrap_or(0);
        let is_tight = is_tight(resident, limit);
        huge_pages::allow(resident > SMALL && affords_huge_pages(limit, threads) && !is_tight);
        allocator::keep_free_pages(!is_tight);
    }
}

fn affords_huge_pages(limit: u64, threads: usize) -> bool {
    limit >= threads as u64 * LIMIT_FOR_HUGE_PAGES
}

fn is_tight(resident: u64, limit: u64) -> bool {
    resident > limit - TIGHT_BYTES.min(limit / 4)
}

impl ThisProcess {
    fn open() -> ThisProcess {
        ThisProcess { statm: File::open("/proc/self/statm").ok() }
    }
}

impl MemoryWatch {
    pub fn new(limit: u64, shards: usize) -> MemoryWatch {
        let gauge = Gauge::of(ThisProcess::open());
        MemoryWatch {
            limit,
            gauge,
            capacity: Cell::default(),
            rows: Cell::new(0),
            backlog: Cell::new(0),
            is_tight: Cell::new(None),
            short_at: Cell::new(None),
            heap: Cell::default(),
            affords_huge_pages: affords_huge_pages(limit, shards),
            last: Cell::default(),
        }
    }

    pub fn budget(&self, feed_bytes: Option<u64>) -> Budget {
        let MemoryWatch { gauge, limit, .. } = *self;
        let headroom = self.resident().map(|_| {
            let left = move || gauge.left(limit, gauge.resident().unwrap_or(0));
            (
                &*Box::leak(Box::new(move || gauge.headroom(limit))) as _,
                &*Box::leak(Box::new(left)) as _,
            )
        });
        Budget {
            limit: limit as usize,
            feed_bytes: feed_bytes.unwrap_or(limit / 8) as usize,
            headroom,
        }
    }

    pub fn check(&self, written: WriteNumber, usage: Usage) {
        let (resident, limit) = (self.resident().unwrap_or(0), self.limit);
        self.stay_small(resident, written);
        self.keep_no_stock_if_tight(resident);
        let Usage { parked, retained, is_working, .. } = usage;
        let full = limit - limit / RESERVE;
        self.note_growth(usage, resident.min(full));
        self.gauge.tick(resident, parked.saturating_sub(WORKING_BYTES) + retained);
        if !is_working && resident + WORKING_BYTES > statements_limit(limit) {
            let ceiling = if self.is_short() { full.midpoint(limit) } else { full };
            self.gauge.note_lull(resident.saturating_sub(retained), ceiling);
        }
    }

    fn note_growth(&self, Usage { rows, backlog, .. }: Usage, most_resident: u64) {
        self.gauge.note_rows(rows.saturating_sub(self.rows.replace(rows)), most_resident);
        // Records that wait for the archive are no statement's either. They take only their own size.
        let queued = backlog.saturating_sub(self.backlog.replace(backlog));
        self.gauge.note_rows(queued / GROWTH_BY_ROWS, most_resident);
    }

    /// Call it after each check, and whenever the node has logged much since.
    pub fn room(&self, usage @ Usage { rows, log, pinned, reserved, .. }: Usage) -> Room {
        let (resident, limit) = (self.resident().unwrap_or(0), self.limit);
        let full = limit - limit / RESERVE;
        let is_exhausted = resident > full.midpoint(limit);
        self.note_growth(usage, resident.min(full));
        self.gauge.reserved.store(reserved, Relaxed);
        // A retained log and snapshots count as rows, so that the holes which they leave count as room.
        let passing = log * GROWTH_BY_LOG + pinned;
        self.capacity
            .update(|it| it.with_pinned(pinned).next(rows + passing, resident, full, is_exhausted));
        let row_capacity = self.capacity.get().bytes.saturating_sub(passing);
        let short = resident > full && rows >= row_capacity;
        if short {
            self.short_at.set(Some(Instant::now()));
        }
        if self.gauge.is_short.swap(short, Relaxed) != short {
            if short {
                warn!(resident, limit, "at the memory limit; refusing writes that add data");
            } else {
                info!(resident, limit, "there is room again; taking writes that add data");
            }
        }
        Room {
            for_connections: statements_limit(limit).saturating_sub(resident) as usize,
            for_rows: limit.saturating_sub(resident + reserved) as usize,
            reserve: (limit - full) as usize,
            row_capacity,
            is_short: short,
            is_exhausted,
            heap: self.heap.get(),
            disk: DiskRoom::UNLIMITED,
        }
    }

    /// Only writing makes a node big. What an operator's questions take is soon free again.
    fn stay_small(&self, resident: u64, written: WriteNumber) {
        self.last.update(|last| last.next(resident, written));
        let Sighting { is_writing, calm, .. } = self.last.get();
        let Heap { has_grown, trims } = self.heap.get();
        if resident > SMALL && is_writing && !has_grown && self.affords_huge_pages {
            self.heap.set(Heap { has_grown: true, trims });
            huge_pages::allow(!is_tight(resident, self.limit));
            // That fills the holes between small pages, which after a replay are a third of the heap.
            if resident < self.limit / 2 {
                huge_pages::move_heap();
            }
        } else if calm % CALM_AGAIN == CALM_CHECKS
            && resident < LARGE
            && (calm > CALM_ONCE_GROWN || !has_grown)
        {
            self.heap.set(Heap { has_grown: false, trims: trims.wrapping_add(1) });
            huge_pages::allow(false);
        }
    }

    /// Free pages count as resident, and would use up the room between one threshold and the next.
    fn keep_no_stock_if_tight(&self, resident: u64) {
        let is_tight = is_tight(resident, self.limit);
        huge_pages::fit_lead(self.gauge.settled.load(Relaxed).min(resident), is_tight);
        if self.is_tight.replace(Some(is_tight)) != Some(is_tight) {
            allocator::keep_free_pages(!is_tight);
            if is_tight || self.heap.get().has_grown {
                huge_pages::allow(!is_tight);
            }
        }
        if is_tight && resident < LARGE {
            self.heap.update(|it| Heap { trims: it.trims.wrapping_add(1), ..it });
        }
    }

    pub fn is_short(&self) -> bool {
        self.gauge.is_short.load(Relaxed)
    }

    /// When the node last refused new rows.
    pub fn short_at(&self) -> Option<Instant> {
        self.short_at.get()
    }

    pub fn resident(&self) -> Option<u64> {
        self.gauge.resident()
    }
}

impl<P: Process + Default> Gauge<P> {
    fn of(process: P) -> &'static Gauge<P> {
        let (checks_since_asked, checks_since_big) = (u32::MAX.into(), u32::MAX.into());
        // What the process has at its first check is no statement's growth.
        let settled = u64::MAX.into();
        let gauge =
            Gauge { process, settled, checks_since_asked, checks_since_big, ..Gauge::default() };
        Box::leak(Box::new(gauge))
    }

    /// Code is read in as it is first run, tens of mebibytes in all, and that is no statement's growth.
    fn resident(&self) -> Option<u64> {
        let Size { resident, program } = self.process.size()?;
        if program != self.program.load(Relaxed) {
            self.settle(program.saturating_sub(self.program.swap(program, Relaxed)), resident);
        }
        Some(resident)
    }

    fn left(&self, limit: u64, used: u64) -> isize {
        let ceiling = statements_limit(limit).saturating_sub(self.reserved.load(Relaxed));
        isize::try_from(ceiling).unwrap_or(isize::MAX) - used as isize
    }

    fn headroom(&'static self, limit: u64) -> isize {
        self.checks_since_asked.store(0, Relaxed);
        // Read first, so that `used` is from after any purge that has ended.
        let is_purging = self.is_purging.load(Acquire);
        let used = self.resident().unwrap_or(0);
        // Once no row can take the reserve, those who delete rows may have a part of it.
        let of_reserve = if self.is_short.load(Relaxed) { limit / RESERVE / 4 } else { 0 };
        let working_limit = self.at_rest.load(Relaxed) + WORKING_BYTES.max(of_reserve);
        if used > self.at_rest.load(Relaxed) + WORKING_BYTES {
            self.checks_since_big.store(0, Relaxed);
        }
        let free_below = |ceiling| isize::try_from(ceiling).unwrap_or(isize::MAX) - used as isize;
        let free = self.left(limit, used);
        // What holds for one statement holds for all together, since the many small pieces of one
        // query may be copied at once: they may not have grown by more than is left.
        let recent_growth = used.saturating_sub(self.settled.load(Relaxed)) as isize;
        // The growth may be only what earlier statements have freed, since the purge waits for a
        // pause between big ones. So that is returned before a statement is refused. A large node
        // cannot wait for it, and meanwhile gives statements the benefit of the doubt.
        let refused = self.process.refused_bytes();
        let has_more_to_return =
            used < LARGE && refused >= self.refused_before.load(Relaxed) + WORTH_RECLAIMING;
        if recent_growth > free.max(WORKING_BYTES as isize)
            && (!self.has_reclaimed.swap(true, Relaxed) || has_more_to_return)
        {
            self.refused_before.fetch_max(refused, Relaxed);
            if used < LARGE {
                self.process.return_free_memory();
            } else {
                self.purge();
            }
            return self.headroom(limit);
        }
        let is_too_fast = recent_growth > free && !(is_purging && used >= LARGE);
        (if is_too_fast { free.min(0) } else { free }).max(free_below(working_limit.min(limit)))
    }

    /// Rows that have been stored are no statement's, however quickly they have come.
    fn note_rows(&self, added_bytes: u64, most_resident: u64) {
        self.settle(added_bytes * GROWTH_BY_ROWS, most_resident);
    }

    fn settle(&self, growth: u64, most_resident: u64) {
        for level in [&self.settled, &self.at_rest] {
            let grown = level.load(Relaxed).saturating_add(growth);
            level.fetch_max(grown.min(most_resident), Relaxed);
        }
    }

    /// Statements that are refused and retried never let a node rest, but between them it holds nothing
    /// of theirs. That is less sure than a rest, so it lets them work only up to a ceiling.
    fn note_lull(&self, resident: u64, ceiling: u64) {
        self.at_rest.fetch_max(resident.min(ceiling.saturating_sub(WORKING_BYTES)), Relaxed);
    }

    fn tick(&'static self, resident: u64, retained: u64) {
        let count =
            |checks: &AtomicU32| checks.swap(checks.load(Relaxed).saturating_add(1), Relaxed);
        if count(&self.checks_since_asked) > PURGE_AFTER_CHECKS[0] {
            // Otherwise each client could take the working memory, keep it, and leave more for the next.
            self.at_rest.store(resident.saturating_sub(retained), Relaxed);
        }
        self.has_reclaimed.store(false, Relaxed);
        let settled = self.settled.load(Relaxed).min(resident);
        self.settled.store(settled + (resident - settled) / 16, Relaxed);
        if PURGE_AFTER_CHECKS.contains(&count(&self.checks_since_big)) {
            self.purge();
        }
    }

    /// Returning a gigabyte takes too long for a shard's thread.
    fn purge(&'static self) {
        let purge = move || {
            self.process.return_free_memory();
            self.is_purging.store(false, Release);
        };
        if !self.is_purging.swap(true, Relaxed)
            && thread::Builder::new().name("purge".into()).spawn(purge).is_err()
        {
            self.is_purging.store(false, Relaxed);
        }
    }
}

impl Process for ThisProcess {
    fn return_free_memory(&self) {
        mimalloc::collect(true);
    }

    fn refused_bytes(&self) -> u64 {
        shardline_fiber::refused_bytes() as u64
    }

    fn size(&self) -> Option<Size> {
        let mut text = [0; 128];
        let length = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        let mut next =
            || Some(fields.next()?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
        Some(Size { resident: next()?, program: next()? })
    }
}

/// Statements stop short of the limit, so that they do not cause others' writes to be refused.
fn statements_limit(limit: u64) -> u64 {
    limit - limit / 8
}

/// The machine's memory, or less if a control group says so, as in a container or under systemd.
fn available() -> Option<u64> {
    let meminfo = fs::read_to_string("/proc/meminfo").ok()?;
    let kib: u64 = meminfo.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    Some((kib << 10).min(control_groups::memory_limit().unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[derive(Default)]
    struct Fake {
        in_use: AtomicU64,
        freed: AtomicU64,
        program: AtomicU64,
        refused: AtomicU64,
        /// Holds up a purge.
        gate: Mutex<()>,
    }

    impl Process for Fake {
        fn size(&self) -> Option<Size> {
            let program = self.program.load(Relaxed);
            let resident = self.in_use.load(Relaxed) + self.freed.load(Relaxed) + program;
            Some(Size { resident, program })
        }

        fn return_free_memory(&self) {
            let _open = self.gate.lock().unwrap();
            self.freed.store(0, Relaxed);
        }

        fn refused_bytes(&self) -> u64 {
            self.refused.load(Relaxed)
        }
    }

    /// A node that has lately grown from a quarter of its limit to three quarters.
    fn grown(limit: u64, is_freed: bool) -> &'static Gauge<Fake> {
        let gauge = Gauge::of(Fake { in_use: (limit / 4).into(), ..Fake::default() });
        gauge.settled.store(limit / 4, Relaxed);
        let Fake { in_use, freed, .. } = &gauge.process;
        (if is_freed { freed } else { in_use }).fetch_add(limit / 2, Relaxed);
        gauge
    }

    fn finish_purge(gauge: &Gauge<Fake>) {
        while gauge.is_purging.load(Acquire) {
            thread::yield_now();
        }
    }

    #[test]
    fn the_records_of_an_idle_node_do_not_keep_it_from_being_calm() {
        let calm_if_it_writes_every = |checks: u64| {
            let see = |last: Sighting, check: u64| last.next(SMALL, WriteNumber(check / checks));
            (0..100).fold(Sighting::default(), see).calm
        };
        assert!(calm_if_it_writes_every(30) > CALM_ONCE_GROWN);
        assert!(calm_if_it_writes_every(2) < CALM_CHECKS);
    }

    #[test]
    fn a_small_node_takes_no_huge_pages_even_with_one_shard() {
        assert!(!MemoryWatch::new(128 << 20, 1).affords_huge_pages);
        assert!(!MemoryWatch::new(400 << 20, 2).affords_huge_pages);
        assert!(MemoryWatch::new(1 << 30, 2).affords_huge_pages);
        assert!(MemoryWatch::new(1 << 30, 1).affords_huge_pages);
    }

    #[test]
    fn what_a_node_starts_with_is_not_taken_for_growth() {
        let limit = LARGE / 2;
        let gauge = Gauge::of(Fake { in_use: (limit / 2).into(), ..Fake::default() });
        assert_eq!(gauge.headroom(limit) as u64, limit / 8 * 3);
        gauge.tick(limit / 2, 0);
        assert_eq!(gauge.headroom(limit) as u64, limit / 8 * 3);
    }

    #[test]
    fn code_that_is_run_for_the_first_time_is_not_taken_for_growth() {
        let limit = 128 << 20;
        let gauge = Gauge::of(Fake { in_use: (limit / 16).into(), ..Fake::default() });
        gauge.tick(limit / 16, 0);
        gauge.process.program.store(limit / 4, Relaxed);
        gauge.process.in_use.store(limit / 4, Relaxed);
        assert_eq!(gauge.headroom(limit) as u64, limit / 8 * 3);
    }

    #[test]
    fn what_new_rows_take_beyond_their_size_is_no_statements_growth() {
        let limit = LARGE / 2;
        let gauge = grown(limit, false);
        gauge.note_rows(limit / 5, limit / 4 * 3);
        assert_eq!(gauge.headroom(limit) as u64, limit / 8);
    }

    #[test]
    fn statements_that_keep_asking_get_working_memory_after_a_lull() {
        let limit = LARGE / 2;
        let (resident, ceiling) = (statements_limit(limit) + (2 << 20), limit - limit / RESERVE);
        let gauge = Gauge::of(Fake { in_use: resident.into(), ..Fake::default() });
        assert!(gauge.headroom(limit) < 0);
        gauge.tick(resident, 0);
        assert!(gauge.headroom(limit) < 0);
        gauge.note_lull(resident, ceiling);
        assert_eq!(gauge.headroom(limit) as u64, ceiling - resident);
    }

    #[test]
    fn a_large_node_that_is_full_has_more_working_memory_than_a_small_one() {
        let limit = 32 << 30;
        let full = limit - limit / RESERVE;
        let gauge = Gauge::of(Fake { in_use: full.into(), ..Fake::default() });
        gauge.tick(full, 0);
        assert_eq!(gauge.headroom(limit) as u64, WORKING_BYTES);
        gauge.is_short.store(true, Relaxed);
        assert_eq!(gauge.headroom(limit), 512 << 20);
    }

    #[test]
    fn a_small_node_returns_freed_memory_before_it_refuses_a_statement() {
        let limit = LARGE / 2;
        assert_eq!(grown(limit, true).headroom(limit) as u64, limit / 8 * 5);
        assert_eq!(grown(limit, false).headroom(limit), 0);
    }

    #[test]
    fn what_a_refused_statement_has_freed_is_not_held_against_the_next() {
        let limit = LARGE / 2;
        let gauge = grown(limit, false);
        assert_eq!(gauge.headroom(limit), 0);
        let Fake { in_use, freed, refused, .. } = &gauge.process;
        in_use.fetch_sub(limit / 2, Relaxed);
        [freed, refused].iter().for_each(|it| it.store(limit / 2, Relaxed));
        assert_eq!(gauge.headroom(limit) as u64, limit / 8 * 5);
    }

    #[test]
    fn a_large_node_refuses_for_recent_growth_only_after_a_purge() {
        let limit = LARGE * 8;
        for (is_freed, headroom) in [(true, limit / 8 * 5), (false, 0)] {
            let gauge = grown(limit, is_freed);
            let gate = gauge.process.gate.lock().unwrap();
            assert_eq!(gauge.headroom(limit) as u64, limit / 8);
            drop(gate);
            finish_purge(gauge);
            assert_eq!(gauge.headroom(limit) as u64, headroom);
        }
    }
}
