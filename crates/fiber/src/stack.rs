//! Switching between stacks. A fiber lasts for one poll, so only a task that is paused keeps a stack.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};

use crate::{ACCOUNT, Account, Interrupt, Pause, UNCOUNTED, give_way};

/// SQL is parsed, planned and run by recursion. Only the pages that it reaches take memory.
pub const STACK_BYTES: usize = 512 << 20;
/// Fibers nest: a connection runs a job, and the job a piece of itself.
const STACKS_KEPT: usize = 4;

type Yielder = corosensei::Yielder<Option<Interrupt>, Pause>;

thread_local! {
    /// The way out of the innermost fiber. Set only while that fiber's own code runs.
    static WAY_OUT: Cell<Option<NonNull<Yielder>>> = const { Cell::new(None) };
    static SPARE: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// A call that has been set aside.
pub struct Fiber<T: 'static>(Option<Coroutine<Option<Interrupt>, Pause, T>>);

pub enum Stop<T: 'static> {
    Paused(Fiber<T>, Pause),
    Done(T),
}

impl<T> Fiber<T> {
    pub fn start(call: impl FnOnce() -> T + 'static) -> Stop<T> {
        let spare = SPARE.with_borrow_mut(Vec::pop);
        let Some(stack) = spare.or_else(|| DefaultStack::new(STACK_BYTES).ok()) else {
            // The kernel promises no more memory, so this one runs as part of its caller.
            return Stop::Done(call());
        };
        let coroutine = Coroutine::with_stack(stack, |way_out: &Yielder, _| {
            WAY_OUT.set(Some(NonNull::from(way_out)));
            call()
        });
        Fiber(Some(coroutine)).resume(None)
    }

    pub fn resume(mut self, interrupt: Option<Interrupt>) -> Stop<T> {
        let mut coroutine = self.0.take().expect("only a resumed fiber is empty");
        let outer = Outer::leave();
        let stop = coroutine.resume(interrupt);
        drop(outer);
        match stop {
            CoroutineResult::Yield(pause) => Stop::Paused(Fiber(Some(coroutine)), pause),
            CoroutineResult::Return(output) => {
                SPARE.with_borrow_mut(|spare| {
                    if spare.len() < STACKS_KEPT {
                        spare.push(coroutine.into_stack());
                    }
                });
                Stop::Done(output)
            }
        }
    }
}

/// A stack cannot be unwound where a panic aborts. So the call is told that it is unwanted and is
/// run to its end, and its pauses become those of whoever drops it.
impl<T> Drop for Fiber<T> {
    fn drop(&mut self) {
        while let Some(coroutine) = self.0.take() {
            let stop = Fiber(Some(coroutine)).resume(Some(Interrupt::Unwanted));
            if let Stop::Paused(mut fiber, Pause { rest, .. }) = stop {
                self.0 = fiber.0.take();
                give_way(rest);
            }
        }
    }
}

/// The state of whoever resumed a fiber. It is put back even if the fiber panics.
struct Outer(Option<NonNull<Yielder>>, Account, usize);

impl Outer {
    fn leave() -> Outer {
        Outer(WAY_OUT.take(), ACCOUNT.take(), UNCOUNTED.take())
    }
}

impl Drop for Outer {
    fn drop(&mut self) {
        WAY_OUT.set(self.0);
        ACCOUNT.set(self.1);
        UNCOUNTED.set(self.2);
    }
}

/// Leaves the innermost fiber, if there is one, until it is resumed.
pub fn suspend(pause: Pause) -> Option<Interrupt> {
    let way_out = WAY_OUT.get()?;
    // SAFETY: `resume` clears the pointer on the way into a fiber and restores it on the way out,
    // and a fiber sets it only to its own yielder, which lives until the fiber returns.
    #[expect(unsafe_code, reason = "the alternative is to pass the yielder through every call")]
    let interrupt = unsafe { way_out.as_ref() }.suspend(pause);
    WAY_OUT.set(Some(way_out));
    interrupt
}

/// Makes a call without a pause. For the making of a lazy static, whose lock the next task to want
/// it would wait on for ever.
pub fn unbroken<T>(call: impl FnOnce() -> T) -> T {
    let _outer = Outer::leave();
    call()
}

pub fn current() -> Option<usize> {
    WAY_OUT.get().map(|way_out| way_out.addr().get())
}
