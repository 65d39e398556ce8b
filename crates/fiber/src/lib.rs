//! Lets ordinary code that runs long give way to the other tasks of its thread.
//!
//! A node has one thread, and a future gives it up only at an `await`. A parser, a planner and a
//! string function have none. So [`run`] polls a future on a stack of its own, a *fiber*, which can
//! be set aside in the middle of any call:
//!
//! - Code counts its work with [`step`]. When the fiber has had its slice of time, `step` returns
//!   only once others have had theirs.
//! - What cannot count, such as a library's one long call, goes to another thread by [`aside`].
//!
//! The one rule is that of an `await`: **hold no borrow or lock that other tasks use across either.**
//! Outside a fiber, `step` does nothing and `aside` is a plain call.

mod stack;
mod workers;

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

pub use stack::unbroken;
use stack::{Fiber, Stop};
pub use workers::aside;

/// How long a fiber runs before it gives way. A payment may wait for this at each of its hops.
/// A debug build gives way at every chance, so that the tests find code which breaks the rule.
const SLICE: Duration = Duration::from_micros(if cfg!(debug_assertions) { 0 } else { 200 });
/// A step is about the handling of one byte. A payment takes too few ever to read the clock.
const STEPS_BETWEEN_LOOKS: usize = 8192;
/// A fiber that waits looks again this often, so that nothing need wake its owner from outside.
const MOMENT: Duration = Duration::from_millis(1);
const LITTLE_BYTES: usize = 8 << 20;

/// What a fiber asks of its owner, when it stops in the middle of a poll.
#[derive(Clone, Copy, Debug)]
pub struct Pause {
    /// How long there is no use in going on. If zero, until others have had a turn.
    pub rest: Duration,
    /// The size of the large things that it has made in this poll.
    pub grown_bytes: usize,
}

impl Pause {
    /// The answer for a fiber that is still wanted. Even when memory is short, a little is allowed.
    pub fn verdict(self, memory_is_short: bool) -> Option<Interrupt> {
        (memory_is_short && self.grown_bytes > LITTLE_BYTES).then_some(Interrupt::OutOfMemory)
    }
}

/// Why a fiber should hurry to the end of its poll. Only its own code can take it there.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Interrupt {
    Unwanted,
    OutOfMemory,
}

/// What is known of the running fiber.
#[derive(Clone, Copy, Default)]
struct Account {
    grown_bytes: usize,
    /// When the clock was first read in this slice.
    since: Option<Instant>,
    interrupt: Option<Interrupt>,
}

thread_local! {
    static UNCOUNTED: Cell<usize> = const { Cell::new(0) };
    static ACCOUNT: Cell<Account> =
        const { Cell::new(Account { grown_bytes: 0, since: None, interrupt: None }) };
}

/// Awaits a future, which may stop in the middle of a poll for as long as `pause` takes.
pub async fn run<F: Future + 'static>(
    future: Pin<Box<F>>,
    mut pause: impl AsyncFnMut(Pause) -> Option<Interrupt>,
) -> F::Output {
    let mut idle = Some(future);
    loop {
        let mut stop = poll_fn(|cx| {
            let (mut future, waker) =
                (idle.take().expect("it is not mid-poll"), cx.waker().clone());
            match Fiber::start(move || {
                let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
                (future, poll)
            }) {
                Stop::Done((future, Poll::Pending)) => {
                    idle = Some(future);
                    Poll::Pending
                }
                stop => Poll::Ready(stop),
            }
        })
        .await;
        loop {
            match stop {
                Stop::Paused(fiber, request) => stop = fiber.resume(Box::pin(pause(request)).await),
                Stop::Done((_, Poll::Ready(output))) => return output,
                // It may have been woken while it was paused, so it is polled again.
                Stop::Done((future, Poll::Pending)) => break idle = Some(future),
            }
        }
    }
}

/// Counts work, and gives way if the fiber has had its slice.
#[inline]
pub fn step(steps: usize) {
    let uncounted = UNCOUNTED.get() + steps;
    UNCOUNTED.set(uncounted);
    if uncounted >= STEPS_BETWEEN_LOOKS {
        look_at_clock();
    }
}

/// Appends bytes. Copying many megabytes into fresh memory takes long enough to need pauses.
#[inline]
pub fn extend_in_parts(out: &mut Vec<u8>, bytes: &[u8]) {
    if bytes.len() <= STEPS_BETWEEN_LOOKS {
        return out.extend_from_slice(bytes);
    }
    out.reserve(bytes.len());
    for part in bytes.chunks(STEPS_BETWEEN_LOOKS) {
        out.extend_from_slice(part);
        step(part.len());
    }
}

#[cold]
fn look_at_clock() {
    let (mut account, now) = (ACCOUNT.get(), Instant::now());
    UNCOUNTED.set(0);
    let since = *account.since.get_or_insert(now);
    ACCOUNT.set(account);
    if now - since >= SLICE {
        give_way(Duration::ZERO);
    }
}

/// Gives way for a moment, to wait for another fiber or thread. False if this is no fiber.
pub fn wait() -> bool {
    give_way(MOMENT);
    current().is_some()
}

fn give_way(rest: Duration) {
    let Account { grown_bytes, interrupt, .. } = ACCOUNT.get();
    let interrupt = interrupt.or(stack::suspend(Pause { rest, grown_bytes }));
    ACCOUNT.set(Account { grown_bytes, since: Some(Instant::now()), interrupt });
}

/// Counts something large that the running fiber has made, for its owner to hear at the next pause.
pub fn grow(bytes: usize) {
    ACCOUNT.with(|account| {
        account.update(|old| Account { grown_bytes: old.grown_bytes.saturating_add(bytes), ..old });
    });
    step(bytes);
}

/// What the running fiber has been told. Long work that can fail should ask as it goes.
#[inline]
pub fn interrupt() -> Option<Interrupt> {
    ACCOUNT.get().interrupt
}

/// Tells apart the fibers that are now in the middle of a poll. None outside any.
pub fn current() -> Option<FiberId> {
    stack::current().map(FiberId)
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FiberId(usize);
