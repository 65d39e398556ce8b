//! A future that is polled on fibers. A poll that does not pause costs two switches of the stack.

use std::cell::{Cell, OnceCell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::stack::{self, Paused, Stack, Work};
use crate::{Failure, Interrupt, WAS_HEAVY, group, guard};

/// How often a task looks whether another of its group has given up its stack. There may be hundreds.
const STACK_WAIT: Duration = Duration::from_millis(10);

/// Awaits a future on a fiber. When that yields in the middle of a poll, `pause` is awaited: it lets
/// other tasks run for at least the given time, and may then interrupt the fiber's current guard.
///
/// A panic that no guard has caught drops the future, and is returned.
pub fn run<F: Future + Unpin + 'static>(
    future: F,
    pause: impl AsyncFnMut(Duration) -> Option<Interrupt>,
) -> impl Future<Output = Result<F::Output, Failure>> {
    Task::new(None, future).finish(pause)
}

/// Like [`run`], for one of a group of fibers that do the same work.
#[inline(always)]
pub fn run_in_group<F: Future + Unpin + 'static>(
    group: u128,
    future: F,
    pause: impl AsyncFnMut(Duration) -> Option<Interrupt>,
) -> impl Future<Output = Result<F::Output, Failure>> {
    Task::new(Some(group), future).finish(pause)
}

struct Task<F: Future> {
    group: Option<u128>,
    /// Borrowed for as long as a poll lasts.
    polled: RefCell<(F, Waker)>,
    output: RefCell<Option<Result<F::Output, Failure>>>,
    /// Whether it has just waited for a stack, and may now do without one.
    has_own_turn: Cell<bool>,
    has_paused: Cell<bool>,
    heavy: OnceCell<group::Mark>,
}

/// Why a task must let others run.
enum Delay {
    NoStack(Duration),
    Paused(Paused),
}

impl<F: Future + Unpin + 'static> Task<F> {
    #[inline(always)]
    fn new(group: Option<u128>, future: F) -> Rc<Task<F>> {
        let polled = RefCell::new((future, Waker::noop().clone()));
        let (output, has_own_turn, has_paused, heavy) = Default::default();
        Rc::new(Task { group, polled, output, has_own_turn, has_paused, heavy })
    }

    #[inline(always)]
    async fn finish(
        self: Rc<Self>,
        mut pause: impl AsyncFnMut(Duration) -> Option<Interrupt>,
    ) -> Result<F::Output, Failure> {
        loop {
            if let Some(delay) = poll_fn(|cx| self.poll(cx)).await {
                Box::pin(self.sit_out(delay, &mut pause)).await;
            }
            // Otherwise it is polled again, since it may have been woken while it was paused.
            if let Some(output) = self.output.take() {
                return output;
            }
        }
    }

    #[inline(always)]
    fn poll(self: &Rc<Self>, cx: &mut Context<'_>) -> Poll<Option<Delay>> {
        let has_own_turn = self.has_own_turn.take();
        if stack::are_scarce() && self.group.is_some_and(group::is_paused) && !stack::is_nested() {
            return Poll::Ready(Some(Delay::NoStack(STACK_WAIT)));
        }
        let stack = Stack::take();
        // Within another fiber, it can yield on that one's stack.
        if stack.is_none() && stack::current().is_none() && !has_own_turn {
            return Poll::Ready(Some(Delay::NoStack(Duration::ZERO)));
        }
        self.polled.borrow_mut().1.clone_from(cx.waker());
        match stack::start(stack, self.clone()) {
            None if self.output.borrow().is_none() => Poll::Pending,
            paused => Poll::Ready(paused.map(Delay::Paused)),
        }
    }

    async fn sit_out(
        &self,
        delay: Delay,
        pause: &mut impl AsyncFnMut(Duration) -> Option<Interrupt>,
    ) {
        let mut next = match delay {
            Delay::Paused(paused) => Some(paused),
            Delay::NoStack(rest) => {
                self.note_pause();
                // There is no guard to interrupt between polls.
                pause(rest).await;
                return self.has_own_turn.set(true);
            }
        };
        // A nested fiber goes on only when its caller does, which therefore must not wait for it.
        let _paused = self.group.filter(|_| !stack::is_nested()).map(group::mark_paused);
        while let Some(paused) = next.take() {
            self.note_pause();
            let interrupt = pause(paused.rest).await;
            next = paused.resume(interrupt);
        }
    }

    fn note_pause(&self) {
        self.has_paused.set(true);
        if let Some(group) = self.group.filter(|_| WAS_HEAVY.take()) {
            self.heavy.get_or_init(|| group::mark_heavy(group));
        }
    }
}

impl<F: Future + Unpin> Work for Task<F> {
    fn run(&self) {
        // A poll that paused is followed by another. If that paused too, a job that waits would spin.
        let gives_way = !self.has_paused.take() && self.group.is_some_and(group::is_heavy);
        let polled = guard::catch(|| {
            if gives_way {
                group::give_way()?;
            }
            let (future, waker) = &mut *self.polled.borrow_mut();
            if let Poll::Ready(output) = Pin::new(future).poll(&mut Context::from_waker(waker)) {
                self.output.replace(Some(Ok(output)));
            }
            Ok(())
        });
        if let Err(failure) = polled.flatten() {
            self.output.replace(Some(Err(failure)));
        }
    }
}
