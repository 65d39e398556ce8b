//! Switching between stacks. A fiber lasts for one poll, so only a task that is paused keeps a stack.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;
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
/// How long a call that got no stack, and so cannot yield, may keep the thread. Heartbeats wait for it.
const STACKLESS_LIMIT: Duration = Duration::from_millis(100);

type Yielder = corosensei::Yielder<Option<Interrupt>, Duration>;

/// Address space is the process's, so one shard's shortage is that of all.
static HAS_RUN_OUT: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The innermost fiber's. Set only while that fiber's own code runs.
    static YIELDER: Cell<Option<NonNull<Yielder>>> = const { Cell::new(None) };
    /// An address near the start of the running stack, or 0 if that is not known.
    static BASE: Cell<usize> = const { Cell::new(0) };
    static HAS_BEEN_DEEP: Cell<bool> = const { Cell::new(false) };
    static SPARE: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
    /// When the running call began, if it cannot yield for lack of a stack.
    static STACKLESS_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whether a fiber that started now could yield, on a stack of its own or on its caller's.
#[inline]
pub fn could_yield() -> bool {
    SPARE.with_borrow_mut(|spare| {
        if spare.is_empty() {
            spare.extend(
                DefaultStack::new(STACK_BYTES).inspect_err(|_| HAS_RUN_OUT.store(true, Relaxed)),
            );
        }
        !spare.is_empty() || current().is_some()
    })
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

/// A call that has been suspended.
pub struct Fiber<T: 'static>(Option<Coroutine<Option<Interrupt>, Duration, T>>);

pub enum Stop<T: 'static> {
    /// With how long there is no use in resuming it.
    Paused(Fiber<T>, Duration),
    Done(T),
}

impl<T> Fiber<T> {
    /// Takes the stack that [`could_yield`] has found. With none, the call runs as part of its caller.
    pub fn start(call: impl FnOnce() -> T + 'static) -> Stop<T> {
        let Some(stack) = SPARE.with_borrow_mut(Vec::pop) else {
            let _outer = current().is_none().then(|| {
                let outer = Registers::save();
                STACKLESS_SINCE.set(Some(Instant::now()));
                mark_base();
                outer
            });
            return Stop::Done(call());
        };
        let coroutine = Coroutine::with_stack(stack, |yielder: &Yielder, _| {
            YIELDER.set(Some(NonNull::from(yielder)));
            mark_base();
            call()
        });
        Fiber(Some(coroutine)).resume(None)
    }

    pub fn resume(mut self, interrupt: Option<Interrupt>) -> Stop<T> {
        let mut coroutine = self.0.take().expect("only a resumed fiber is empty");
        let outer = Registers::save();
        let stop = coroutine.resume(interrupt);
        let has_been_deep = HAS_BEEN_DEEP.get();
        drop(outer);
        match stop {
            CoroutineResult::Yield(rest) => Stop::Paused(Fiber(Some(coroutine)), rest),
            CoroutineResult::Return(output) => {
                SPARE.with_borrow_mut(|spare| {
                    let kept = if are_scarce() && has_other_shards() { 1 } else { STACKS_KEPT };
                    if spare.len() < kept && !has_been_deep {
                        spare.push(coroutine.into_stack());
                    }
                });
                Stop::Done(output)
            }
        }
    }
}

/// The call is canceled and run to its end, and its pauses become those of whoever drops it.
impl<T> Drop for Fiber<T> {
    fn drop(&mut self) {
        while let Some(coroutine) = self.0.take() {
            let stop = Fiber(Some(coroutine)).resume(Some(Interrupt::Canceled));
            if let Stop::Paused(mut fiber, rest) = stop {
                self.0 = fiber.0.take();
                yield_for(rest);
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
    #[inline]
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
    #[inline]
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
    // SAFETY: `resume` clears the pointer on the way into a fiber and restores it on the way out,
    // and a fiber sets it only to its own yielder, which lives until the fiber returns.
    #[expect(unsafe_code, reason = "the alternative is to pass the yielder through every call")]
    let interrupt = unsafe { yielder.as_ref() }.suspend(rest);
    budget.into_iter().for_each(guard::open);
    interrupt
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
