//! Keeps one statement from harming the node whose thread it shares.
//!
//! A shard has one thread, and a future gives it up only at an `await`. A parser, a planner and a
//! string function have none. So [`run`] polls a future on a stack of its own, a *fiber*, and code
//! counts its work with [`step`]. Every few thousand steps is a *checkpoint*, where the fiber
//!
//! - yields to other tasks, if it has had its time slice;
//! - is unwound, if it has been canceled or is over its budget of memory or stack.
//!
//! The unwinding ends at the nearest [`guard`], and so does a panic. What cannot count its work,
//! such as a library's one long call, goes to another thread by [`aside`].
//!
//! The kernel may refuse a stack. A poll without one cannot yield, so it waits for a turn of its own,
//! and is unwound if it keeps the thread for long.
//!
//! The rules for code that calls `step` are those of an `await`: **hold no borrow or lock that other
//! tasks use across it, and undo changes to shared state in `Drop`.** Outside a fiber and a guard,
//! `step` does nothing and `aside` is a plain call.

mod budget;
mod crowd;
mod group;
mod guard;
mod meter;
mod shares;
mod stack;
mod task;
mod workers;

use std::cell::Cell;
use std::time::{Duration, Instant};

pub use budget::{
    Headroom, adopt, afford, allow, disown, end_reservations, headroom, measure, memory_limit,
    parked_bytes, refused_bytes, release, set_headroom, set_memory_left, set_memory_limit, weigh,
};
pub use crowd::has_long_jobs;
pub use guard::{
    Failure, Interrupt, contain_panic, guard, guard_future, guard_future_in_group, raise,
};
pub use meter::Metered;
pub use shares::{Tally, set_shard_count, shard_share};
pub use stack::{keep_more_stacks, unbroken};
pub use task::{run, run_in_group};
pub use workers::{aside, spawn_thread};

/// What it costs to move or free one item of a collection.
pub const ITEM_STEPS: usize = 64;

/// How long a fiber runs before it yields. A payment may wait for this at each of its hops.
/// A debug build yields at every checkpoint, so that the tests find code which breaks the rules.
const SLICE: Duration = Duration::from_micros(if cfg!(debug_assertions) { 0 } else { 200 });
/// A step is about the handling of one byte. A payment takes too few to reach a checkpoint.
const CHECKPOINT_STEPS: usize = 8192;
/// So many between two checkpoints are one heavy call, which has used up a slice by itself.
const HEAVY_STEPS: usize = 16 * CHECKPOINT_STEPS;
/// A fiber that waits looks again this often, so that nothing need wake its owner from outside.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// The steps since the last checkpoint.
    static STEPS: Cell<usize> = const { Cell::new(0) };
    /// When the clock was first read in this slice.
    static SLICE_START: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Whether the fiber that last yielded did so for a heavy call.
    static WAS_HEAVY: Cell<bool> = const { Cell::new(false) };
}

/// Counts work. It may yield, and inside a guard it may unwind.
#[inline]
pub fn step(steps: usize) {
    if count(steps) {
        checkpoint();
    }
}

/// Counts the work of freeing. It may yield but never unwinds, so the rest is freed in slices too.
#[inline]
pub fn step_freeing(steps: usize) {
    if count(steps) {
        yield_if_due();
    }
}

/// Returns whether a checkpoint is due.
#[inline]
fn count(steps: usize) -> bool {
    let total = STEPS.get().wrapping_add(steps);
    STEPS.set(total);
    total >= CHECKPOINT_STEPS
}

#[cold]
fn checkpoint() {
    // First, or every statement of a crowd would take its memory before any was judged.
    guard::enforce_budget();
    yield_if_due();
    guard::enforce_interrupts();
}

#[cold]
fn yield_if_due() {
    let is_heavy = STEPS.take() >= HEAVY_STEPS;
    let now = Instant::now();
    let start = SLICE_START.get().unwrap_or(now);
    SLICE_START.set(Some(start));
    if is_heavy || now - start >= SLICE {
        WAS_HEAVY.set(is_heavy);
        yield_for(Duration::ZERO);
        WAS_HEAVY.set(false);
    }
}

fn yield_for(rest: Duration) {
    if let Some(interrupt) = stack::suspend(rest) {
        guard::interrupt(interrupt);
    }
    SLICE_START.set(Some(Instant::now()));
}

/// Yields for a moment, to wait for another fiber or thread. It may unwind, as [`step`] does.
/// False if this is no fiber.
pub fn wait() -> bool {
    yield_for(POLL_INTERVAL);
    guard::enforce();
    current().is_some()
}

/// Appends bytes. Copying many megabytes into fresh memory takes long enough to need pauses.
#[inline]
pub fn extend_in_parts(out: &mut Vec<u8>, bytes: &[u8]) {
    if bytes.len() <= CHECKPOINT_STEPS {
        return out.extend_from_slice(bytes);
    }
    out.reserve(bytes.len());
    for part in bytes.chunks(CHECKPOINT_STEPS) {
        out.extend_from_slice(part);
        step(part.len());
    }
}

/// Tells apart the fibers that are now in the middle of a poll. None outside any.
pub fn current() -> Option<FiberId> {
    stack::current().map(FiberId)
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FiberId(usize);
