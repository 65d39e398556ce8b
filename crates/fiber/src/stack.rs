//! Switching between stacks. A fiber lasts for one poll, so only a task that is paused keeps a stack.
//! Each stack has one coroutine for all its life, which runs one poll after another.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};

use crate::guard::{self, SCOPE, Scope};
use crate::shares::has_other_shards;
use crate::{Interrupt, SLICE_START, STEPS, yield_for};

/// Far more than a checkpoint allows, for recursion that has none, as in dropping a parse tree.
/// Only the pages that are reached take memory.
pub const STACK_BYTES: usize = 512 << 20;
/// What a checkpoint allows. The frames of a debug build are several times as large.
const DEPTH_LIMIT_BYTES: usize = if cfg!(debug_assertions) { 32 << 20 } else { 8 << 20 };
/// A stack that has been deeper than this is unmapped, and not reused.
const SHALLOW_BYTES: usize = 1 << 20;
/// Fibers nest: a connection runs a job, and the job a piece of itself.
const STACKS_KEPT: usize = 4;
/// A report has a paused piece for each of the shard's partitions.
const MOST_STACKS_KEPT: usize = 32;
/// How long a call that got no stack, and so cannot yield, may keep the thread. Heartbeats wait for it.
const STACKLESS_LIMIT: Duration = Duration::from_millis(100);

/// A coroutine yields how long it should rest, or none when its work is done.
type Yielder = corosensei::Yielder<Order, Option<Duration>>;

enum Order {
    Start(Rc<dyn Work>),
    /// A coroutine that has no work ends.
    Resume(Option<Interrupt>),
}

pub trait Work {
    /// It must not unwind.
    fn run(&self);
}

/// Address space is the process's, so one shard's shortage is that of all.
static HAS_RUN_OUT: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The innermost fiber's. Set only while that fiber's own code runs.
    static YIELDER: Cell<Option<NonNull<Yielder>>> = const { Cell::new(None) };
    /// An address near the start of the running stack, or 0 if that is not known.
    static BASE: Cell<usize> = const { Cell::new(0) };
    static HAS_BEEN_DEEP: Cell<bool> = const { Cell::new(false) };
    static SPARE: RefCell<Vec<Stack>> = const { RefCell::new(Vec::new()) };
    static KEPT: Cell<usize> = const { Cell::new(STACKS_KEPT) };
    /// When the running call began, if it cannot yield for lack of a stack.
    static STACKLESS_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct Stack(Box<Coroutine<Order, Option<Duration>, ()>>);

impl Stack {
    /// None if the kernel refuses another.
    #[inline(always)]
    pub fn take() -> Option<Stack> {
        let spare = SPARE.try_with(|spare| spare.borrow_mut().pop());
        spare.ok().flatten().or_else(Stack::new)
    }

    #[cold]
    fn new() -> Option<Stack> {
        let memory = DefaultStack::new(STACK_BYTES)
            .inspect_err(|_| HAS_RUN_OUT.store(true, Relaxed))
            .ok()?;
        Some(Stack(Box::new(Coroutine::with_stack(memory, |yielder: &Yielder, mut order| {
            while let Order::Start(work) = order {
                YIELDER.set(Some(NonNull::from(yielder)));
                mark_base();
                work.run();
                drop(work);
                order = yielder.suspend(None);
            }
        }))))
    }

    #[inline(always)]
    fn enter(mut self, order: Order) -> Option<Paused> {
        let outer = Registers::save();
        let stop = self.0.resume(order);
        let has_been_deep = HAS_BEEN_DEEP.get();
        drop(outer);
        if let CoroutineResult::Yield(Some(rest)) = stop {
            return Some(Paused { stack: Some(self), rest });
        }
        let kept = match are_scarce() {
            true if has_other_shards() => 1,
            true => STACKS_KEPT,
            false => KEPT.get(),
        };
        // A thread may drop its tasks as it ends.
        _ = SPARE.try_with(|spare| {
            let mut spare = spare.borrow_mut();
            if spare.len() < kept && !has_been_deep {
                spare.push(self);
            }
        });
        None
    }
}

/// The coroutine would otherwise be unwound.
impl Drop for Stack {
    #[cold]
    fn drop(&mut self) {
        if !self.0.done() {
            self.0.resume(Order::Resume(None));
        }
    }
}

/// For a thread that has memory and address space to spare. Mapping or unmapping a stack holds up the
/// whole process, so it had better not be done for each report.
pub fn keep_more_stacks() {
    KEPT.set(MOST_STACKS_KEPT);
}

/// Whether the kernel has ever refused a stack, as it does under `ulimit -v`.
#[inline]
pub fn are_scarce() -> bool {
    HAS_RUN_OUT.load(Relaxed)
}

/// Whether this is within the poll of another [`run`](crate::run).
pub fn is_nested() -> bool {
    current().is_some() || STACKLESS_SINCE.get().is_some()
}

pub fn is_overdue() -> bool {
    STACKLESS_SINCE.get().is_some_and(|since| since.elapsed() > STACKLESS_LIMIT)
}

/// Runs some work until it ends or is suspended. With no stack, it runs as part of its caller.
pub fn start(stack: Option<Stack>, work: Rc<dyn Work>) -> Option<Paused> {
    match stack {
        Some(stack) => return stack.enter(Order::Start(work)),
        None => run_without_stack(work),
    }
    None
}

#[cold]
fn run_without_stack(work: Rc<dyn Work>) {
    let _outer = current().is_none().then(|| {
        let outer = Registers::save();
        STACKLESS_SINCE.set(Some(Instant::now()));
        mark_base();
        outer
    });
    work.run();
}

/// Work that has been suspended.
pub struct Paused {
    stack: Option<Stack>,
    /// For how long there is no use in resuming it.
    pub rest: Duration,
}

impl Paused {
    pub fn resume(mut self, interrupt: Option<Interrupt>) -> Option<Paused> {
        self.stack.take()?.enter(Order::Resume(interrupt))
    }
}

/// The work is canceled and run to its end, and its pauses become those of whoever drops it.
impl Drop for Paused {
    fn drop(&mut self) {
        while let Some(stack) = self.stack.take() {
            if let Some(mut again) = stack.enter(Order::Resume(Some(Interrupt::Canceled))) {
                self.stack = again.stack.take();
                yield_for(again.rest);
            }
        }
    }
}

/// The thread-local state of one stack, while another runs. Dropping it puts it back.
struct Registers {
    yielder: Option<NonNull<Yielder>>,
    base: usize,
    has_been_deep: bool,
    steps: usize,
    slice_start: Option<Instant>,
    stackless_since: Option<Instant>,
    scope: Scope,
}

impl Registers {
    #[inline(always)]
    fn save() -> Registers {
        Registers {
            yielder: YIELDER.take(),
            base: BASE.take(),
            has_been_deep: HAS_BEEN_DEEP.take(),
            steps: STEPS.take(),
            slice_start: SLICE_START.take(),
            stackless_since: STACKLESS_SINCE.take(),
            scope: SCOPE.replace(Scope::NONE),
        }
    }
}

impl Drop for Registers {
    #[inline(always)]
    fn drop(&mut self) {
        YIELDER.set(self.yielder);
        BASE.set(self.base);
        HAS_BEEN_DEEP.set(self.has_been_deep);
        STEPS.set(self.steps);
        SLICE_START.set(self.slice_start);
        STACKLESS_SINCE.set(self.stackless_since);
        SCOPE.set(self.scope);
    }
}

/// Leaves the innermost fiber, if there is one, until it is resumed.
pub fn suspend(rest: Duration) -> Option<Interrupt> {
    let yielder = YIELDER.get()?;
    let own = Registers::save();
    // A budget that this fiber opened goes with it. One that it shares stays with its owner.
    let budget = if own.scope.owns_budget { guard::close() } else { None };
    // SAFETY: `enter` clears the pointer on the way into a fiber and restores it on the way out,
    // and a fiber sets it only to its own yielder, which lives until the fiber returns.
    #[expect(unsafe_code, reason = "the alternative is to pass the yielder through every call")]
    let order = unsafe { yielder.as_ref() }.suspend(Some(rest));
    budget.into_iter().for_each(guard::open);
    if let Order::Resume(interrupt) = order { interrupt } else { None }
}

/// Makes a call that neither yields nor is interrupted. For the making of a lazy static, whose lock
/// the next task to want it would wait on for ever.
pub fn unbroken<T>(call: impl FnOnce() -> T) -> T {
    let _outer = Registers::save();
    call()
}

pub fn current() -> Option<usize> {
    YIELDER.get().map(|yielder| yielder.addr().get())
}

/// Measures depth from here.
pub fn mark_base() {
    BASE.set(position());
}

pub fn is_too_deep() -> bool {
    let depth = BASE.get().saturating_sub(position());
    HAS_BEEN_DEEP.set(HAS_BEEN_DEEP.get() || depth > SHALLOW_BYTES);
    depth > DEPTH_LIMIT_BYTES
}

#[inline]
fn position() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Piece;

    impl Work for Piece {
        fn run(&self) {
            suspend(Duration::ZERO);
        }
    }

    fn stacks_left_by(pieces: usize) -> usize {
        let paused = Vec::from_iter((0..pieces).map(|_| start(Stack::take(), Rc::new(Piece))));
        assert!(paused.into_iter().all(|it| it.unwrap().resume(None).is_none()));
        SPARE.with_borrow(Vec::len)
    }

    #[test]
    fn a_thread_with_room_keeps_the_stacks_of_one_report_for_the_next() {
        assert_eq!(stacks_left_by(13), STACKS_KEPT);
        keep_more_stacks();
        assert_eq!([13, 13].map(stacks_left_by), [13, 13]);
    }
}
