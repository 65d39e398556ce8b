//! Guards: the scopes that a checkpoint may unwind, and at which a panic stops.
//!
//! The outermost guard opens a budget. Those inside it draw on the same, even on nested fibers.

use std::any::Any;
use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::task::Poll;

use crate::budget::{Budget, JobBudget, Parked};
use crate::crowd::Member;
use crate::{current, meter, stack};

/// Why a checkpoint unwound a guard.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Interrupt {
    Canceled,
    TimedOut,
    OutOfMemory {
        held_bytes: usize,
    },
    StackTooDeep,
    /// It has run for too long without a stack of its own, on which it could have yielded.
    NoStack,
}

/// Why guarded code did not finish.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Failure {
    Interrupted(Interrupt),
    Panicked(String),
}

/// The guards of one fiber.
#[derive(Clone, Copy)]
pub struct Scope {
    is_guarded: bool,
    /// Whether one of them is the outermost.
    pub owns_budget: bool,
    /// A second unwinding would abort. `thread::panicking` cannot tell, as fibers yield meanwhile.
    is_unwinding: bool,
    pending: Option<Interrupt>,
}

/// The open budget, and the meter's reading when it was last charged.
#[derive(Clone, Copy)]
struct Account(Budget, isize);

thread_local! {
    pub static SCOPE: Cell<Scope> = const { Cell::new(Scope::NONE) };
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

impl Scope {
    pub const NONE: Scope =
        Scope { is_guarded: false, owns_budget: false, is_unwinding: false, pending: None };
}

/// Makes a budget the open one.
#[inline]
pub fn open(budget: Budget) {
    ACCOUNT.set(Some(Account(budget, meter::net_bytes())));
}

/// Takes the open budget, charged up to now.
#[inline]
pub fn close() -> Option<Budget> {
    let Account(mut budget, reading) = ACCOUNT.take()?;
    budget.charge(meter::net_bytes().wrapping_sub(reading));
    Some(budget)
}

/// Acts on the open budget, if there is one.
pub fn update<T>(act: impl FnOnce(&mut Budget) -> T) -> Option<T> {
    let mut budget = close()?;
    let output = act(&mut budget);
    open(budget);
    Some(output)
}

/// A copy of the open budget.
pub fn share() -> Budget {
    update(|budget| budget.copy()).unwrap_or_default()
}

/// Makes a call under a budget, and catches its panics.
#[inline(always)]
pub fn guard<T>(call: impl FnOnce() -> T) -> Result<T, Failure> {
    guard_with(&mut Budget::default(), call)
}

/// The same for a future, which must not be polled again after a failure.
#[inline(always)]
pub fn guard_future<F: Future + Unpin>(
    future: F,
) -> impl Future<Output = Result<F::Output, Failure>> + Unpin {
    guard_member(Member::Apart, future)
}

/// The same for one of a transaction's jobs.
#[inline(always)]
pub fn guard_future_in_group<F: Future + Unpin>(
    group: u128,
    future: F,
) -> impl Future<Output = Result<F::Output, Failure>> + Unpin {
    guard_member(Member::of(group), future)
}

#[inline(always)]
fn guard_member<F: Future + Unpin>(
    member: Member,
    mut future: F,
) -> impl Future<Output = Result<F::Output, Failure>> + Unpin {
    let (mut budget, mut parked) = (JobBudget::new(member), Parked::default());
    poll_fn(move |cx| {
        let budget = budget.get();
        let polled = guard_with(budget, || Pin::new(&mut future).poll(cx));
        parked.note(budget);
        polled.map_or_else(|failure| Poll::Ready(Err(failure)), |poll| poll.map(Ok))
    })
}

#[inline(always)]
pub fn guard_with<T>(budget: &mut Budget, call: impl FnOnce() -> T) -> Result<T, Failure> {
    let (outer, is_outermost) = (SCOPE.get(), ACCOUNT.get().is_none());
    SCOPE.set(Scope { is_guarded: true, owns_budget: outer.owns_budget || is_outermost, ..outer });
    if is_outermost {
        open(*budget);
    }
    let result = catch(call);
    if is_outermost {
        *budget = close().unwrap_or_default();
    }
    // An interrupt that is still meant comes again at the next pause.
    SCOPE.set(outer);
    result
}

#[inline(always)]
pub fn catch<T>(call: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(call)).map_err(explain)
}

#[cold]
fn explain(payload: Box<dyn Any + Send>) -> Failure {
    if let Some(&Failure::Interrupted(Interrupt::OutOfMemory { held_bytes })) =
        payload.downcast_ref()
    {
        crate::budget::note_refused(held_bytes);
    }
    payload.downcast::<Failure>().map(|failure| *failure).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        Failure::Panicked(text.or(payload.downcast_ref().copied()).unwrap_or_default().into())
    })
}

/// Has the current guard, if there is one, unwound at its next checkpoint.
pub fn interrupt(interrupt: Interrupt) {
    SCOPE.with(|scope| {
        scope.update(|old| Scope { pending: old.is_guarded.then_some(interrupt), ..old });
    });
}

pub fn may_unwind() -> bool {
    let scope = SCOPE.get();
    scope.is_guarded && !scope.is_unwinding
}

/// Unwinds the current guard if it must stop.
pub fn enforce() {
    enforce_interrupts();
    enforce_budget();
}

pub fn enforce_budget() {
    if may_unwind()
        && let Some(held_bytes) = update(Budget::overdraft).flatten()
    {
        raise(Failure::Interrupted(Interrupt::OutOfMemory { held_bytes }));
    }
}

pub fn enforce_interrupts() {
    if !may_unwind() {
        return;
    }
    let interrupt = SCOPE.get().pending.or_else(crate::workers::cancellation);
    let interrupt = interrupt.or(stack::is_overdue().then_some(Interrupt::NoStack));
    if let Some(interrupt) = interrupt.or(stack::is_too_deep().then_some(Interrupt::StackTooDeep)) {
        raise(Failure::Interrupted(interrupt));
    }
}

/// Unwinds, without calling the panic hook.
pub fn raise(failure: Failure) -> ! {
    begin_unwinding();
    resume_unwind(Box::new(failure))
}

fn begin_unwinding() {
    SCOPE.set(Scope { is_unwinding: true, ..SCOPE.get() });
}

/// For the panic hook, which must call it. Returns whether a guard or a fiber will catch the panic.
pub fn contain_panic() -> bool {
    begin_unwinding();
    SCOPE.get().is_guarded || current().is_some()
}
