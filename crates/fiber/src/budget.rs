//! How much memory a statement may hold.
//!
//! It is charged what the allocator hands out while it runs, less what it frees. Beyond a small
//! allowance, **it may hold no more than the node has left.** So one statement gets half of the free
//! memory, several share it without knowing of each other, and one that doubles between two
//! checkpoints still fits.
//!
//! A node that has grown quickly gives no more headroom, since a greedy statement's pieces may each be
//! small. A transaction whose pieces hold little together is not stopped for that.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::crowd::{BUCKETS, Member};
use crate::{Failure, Interrupt, guard, meter};

/// Always allowed, and so never looked into.
const ALLOWANCE: isize = 256 << 10;
/// Asking for the headroom is a system call. A statement asks when it has grown by its allowance,
/// and after so many checkpoints, since memory that it has reserved is taken only when touched.
const CHECKPOINTS_BETWEEN_LOOKS: u32 = 32;
/// Allowed on any node. Copying or freeing much more would stall it.
const CEILING: isize = 2 << 30;
/// A transaction is modest while it holds no more than this, and than this part of what the node has left.
const MODEST_BYTES: isize = 8 << 20;
const MODEST_PART: isize = 32;

/// Gives the bytes that the process may still take, which is negative past its limit.
/// Only statements that are over their allowance ask.
pub type Headroom = &'static (dyn Fn() -> isize + Sync);

thread_local! {
    pub static HEADROOM: Cell<Option<Headroom>> = const { Cell::new(None) };
    pub static LEFT: Cell<Option<Headroom>> = const { Cell::new(None) };
    static PARKED: Cell<usize> = const { Cell::new(0) };
    static LIMIT: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// What the big jobs of all shards held when they last paused, by [`Member::transaction`].
static BY_TRANSACTION: [AtomicUsize; BUCKETS + 1] = [const { AtomicUsize::new(0) }; _];

static REFUSED_BYTES: AtomicUsize = AtomicUsize::new(0);

crate::tally! {
    /// What statements have been allowed in this turn. Until it is touched, the headroom does not show it.
    static RESERVED;
}

/// Tells the other shards that this one may take so much more. Returns the headroom less their claims.
fn reserve(bytes: isize, headroom: isize) -> isize {
    RESERVED.with(|it| it.change(it.own(), bytes.unsigned_abs()));
    headroom.saturating_sub_unsigned(RESERVED.with(crate::Tally::of_others))
}

/// Call it between turns.
pub fn end_reservations() {
    RESERVED.with(|it| it.change(it.own(), 0));
}

pub fn set_memory_limit(bytes: usize) {
    LIMIT.set(bytes);
}

/// That of this thread's node. Whatever outlives a statement keeps to a share of it.
pub fn memory_limit() -> usize {
    LIMIT.get()
}

/// Applies to the statements that run on this thread.
pub fn set_headroom(headroom: Headroom) {
    HEADROOM.set(Some(headroom));
}

/// The same for what the node has left, however quickly it has grown.
pub fn set_memory_left(left: Headroom) {
    LEFT.set(Some(left));
}

pub fn headroom() -> isize {
    HEADROOM.get().map_or(isize::MAX, |headroom| headroom())
}

/// What all the statements that were refused memory have held, and have since freed.
pub fn refused_bytes() -> usize {
    REFUSED_BYTES.load(Relaxed)
}

pub(crate) fn note_refused(held_bytes: usize) {
    REFUSED_BYTES.fetch_add(held_bytes.min(CEILING.unsigned_abs()), Relaxed);
}

/// Charges the running statement for memory that was allocated elsewhere, such as a peer's reply.
pub fn adopt(bytes: usize) {
    meter::allocated(bytes);
}

/// Takes back what was adopted, when no allocator of ours will see it freed.
pub fn disown(bytes: usize) {
    meter::freed(bytes);
}

/// Comes before memory is taken by a size that a client can choose, since an allocation cannot fail
/// and has no checkpoint in it. Unwinds the statement if it could not hold so many bytes.
#[inline]
pub fn afford(bytes: usize) {
    if bytes > ALLOWANCE.unsigned_abs() && guard::may_unwind() {
        let wanted = isize::try_from(bytes).unwrap_or(isize::MAX);
        let budget = guard::share();
        let growth = wanted - budget.held;
        let free = || reserve(growth, headroom());
        if growth > ALLOWANCE
            && (wanted > CEILING || growth > free() / 2)
            && !budget.is_modest(wanted)
        {
            end_reservations();
            guard::raise(Failure::Interrupted(Interrupt::OutOfMemory { held_bytes: bytes }));
        }
    }
}

/// Raises the running statement's allowance by so much, for a cost that it cannot make smaller.
/// Several calls do not add up.
pub fn allow(bytes: usize) {
    guard::update(|budget| budget.extra = budget.extra.max(bytes as isize));
}

/// Makes a call, and says how many bytes it has kept.
pub fn weigh<T>(call: impl FnOnce() -> T) -> (T, usize) {
    measure(usize::MAX, call)
}

/// Frees what others have allocated, which must not hide what the running statement has.
pub fn release(free: impl FnOnce()) {
    let before = guard::share().held;
    free();
    guard::update(|budget| budget.held = before);
}

/// Makes a call that may hold only so many more bytes, and says how many it has kept.
pub fn measure<T>(most_bytes: usize, call: impl FnOnce() -> T) -> (T, usize) {
    let before = guard::share();
    let cap = before.held.saturating_add_unsigned(most_bytes);
    guard::update(|budget| budget.cap = Some(before.cap.map_or(cap, |outer| outer.min(cap))));
    let output = {
        scopeguard::defer!(_ = guard::update(|budget| budget.cap = before.cap));
        call()
    };
    (output, (guard::share().held - before.held).try_into().unwrap_or(0))
}

/// What this thread's big statements hold while they wait, for a lock or anything else.
pub fn parked_bytes() -> usize {
    PARKED.get()
}

/// One statement's part of that.
#[derive(Default)]
pub struct Parked {
    bytes: usize,
    transaction: u8,
}

impl Parked {
    #[inline]
    pub fn note(&mut self, budget: &Budget) {
        /// A budget also counts messages that others have since freed, so it is believed only so far.
        const MOST_BYTES: isize = 16 << 20;
        let bytes = if budget.held > ALLOWANCE + budget.extra {
            budget.held.min(MOST_BYTES) as usize
        } else {
            0
        };
        if bytes != self.bytes {
            self.change(bytes, budget.transaction);
        }
    }

    #[cold]
    fn change(&mut self, bytes: usize, transaction: u8) {
        PARKED.set(PARKED.get() - self.bytes + bytes);
        BY_TRANSACTION[usize::from(transaction)].fetch_add(bytes, Relaxed);
        BY_TRANSACTION[usize::from(self.transaction)].fetch_sub(self.bytes, Relaxed);
        (self.bytes, self.transaction) = (bytes, transaction);
    }
}

impl Drop for Parked {
    #[inline]
    fn drop(&mut self) {
        self.note(&Budget::default());
    }
}

/// The budget of a future, which may be one of a crowd until it is dropped.
pub struct JobBudget(Budget);

impl JobBudget {
    #[inline]
    pub fn new(member: Member) -> JobBudget {
        JobBudget(Budget { member, transaction: member.transaction(), ..Budget::default() })
    }

    #[inline]
    pub fn get(&mut self) -> &mut Budget {
        &mut self.0
    }
}

impl Drop for JobBudget {
    #[inline]
    fn drop(&mut self) {
        self.0.member.leave();
    }
}

#[derive(Clone, Copy, Default)]
pub struct Budget {
    held: isize,
    /// Added to the allowance by [`allow`].
    extra: isize,
    /// Set during [`measure`].
    cap: Option<isize>,
    /// The most headroom that there has been since it passed its allowance.
    best_headroom: Option<isize>,
    held_at_last_look: isize,
    checkpoints_since_look: u32,
    member: Member,
    /// Its member's, which a copy keeps.
    transaction: u8,
}

impl Budget {
    /// One that stands for no job.
    #[inline]
    pub fn copy(&self) -> Budget {
        Budget { member: Member::Apart, ..*self }
    }

    /// Freeing what others allocated earns no credit.
    #[inline]
    pub fn charge(&mut self, bytes: isize) {
        self.held = self.held.wrapping_add(bytes).max(0);
    }

    /// Whether its transaction would be, if this job held so much.
    #[cold]
    fn is_modest(&self, held: isize) -> bool {
        let all = BY_TRANSACTION[usize::from(self.transaction)].load(Relaxed);
        // Its own part may be among those, and may have grown since.
        let bytes = held.max(all as isize);
        bytes <= MODEST_BYTES && LEFT.get().is_some_and(|left| bytes <= left() / MODEST_PART)
    }

    /// If it holds too much, says how much.
    pub fn overdraft(&mut self) -> Option<usize> {
        if self.cap.is_some_and(|cap| self.held > cap) || self.member.is_crowded_out() {
            return Some(self.held.unsigned_abs());
        } else if self.held <= ALLOWANCE + self.extra {
            self.best_headroom = None;
            return None;
        }
        self.checkpoints_since_look += 1;
        if self.held < self.held_at_last_look + ALLOWANCE
            && self.checkpoints_since_look < CHECKPOINTS_BETWEEN_LOOKS
        {
            return None;
        }
        (self.held_at_last_look, self.checkpoints_since_look) = (self.held, 0);
        let (mut held, mut limit) = (self.held, CEILING);
        if let Some(headroom) = HEADROOM.get().map(|headroom| headroom()) {
            let best = self.best_headroom.map_or(headroom, |best| best.max(headroom));
            self.best_headroom = Some(best);
            // Messages that it has sent are freed by others. It cannot hold more than the process
            // has grown by, and that corrects the count.
            held = held.min(ALLOWANCE + (best - headroom));
            // Its pieces on other shards may all double at once, as they encode their replies.
            limit = limit.min(reserve(held, headroom));
        }
        (held > limit && !self.is_modest(held)).then_some(held.unsigned_abs())
    }
}
