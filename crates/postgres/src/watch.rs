//! What stops a running statement: a cancel request, a timeout, or its client hanging up.
//!
//! A cancel or a hang-up concerns the client's whole request. One that comes too late for a
//! transaction stays in force, and stops the next.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::Backend;
use tokio::time::{Sleep, sleep};

/// The client, as far as a running statement is concerned with it.
pub trait Peer {
    /// Ready once it has hung up, and its request has had a moment to finish.
    fn poll_ended(&mut self, cx: &mut Context<'_>) -> Poll<()>;
}

/// Why a statement is stopped before its end.
#[derive(Clone, Copy)]
pub enum Interruption {
    Canceled,
    TimedOut,
    LockTimedOut,
    HungUp,
}

/// Looks out for interruptions while statements run.
pub struct Watch<'a> {
    peer: &'a mut dyn Peer,
    pub backend: &'a Backend,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The position of the first statement that the deadline is for.
    first_timed: usize,
    lock_deadline: Option<Pin<Box<Sleep>>>,
}

impl<'a> Watch<'a> {
    #[inline(always)]
    pub fn new(peer: &'a mut dyn Peer, backend: &'a Backend, limit: Option<Duration>) -> Self {
        let deadline = limit.map(|limit| Box::pin(sleep(limit)));
        backend.new_limit.set(None);
        Watch { peer, backend, deadline, first_timed: 0, lock_deadline: None }
    }

    /// Also limits what it watches from now on, as a wait for a lock.
    pub fn limit(&mut self, lock_timeout: Option<Duration>) -> &mut Self {
        self.lock_deadline = lock_timeout.map(|limit| Box::pin(sleep(limit)));
        self
    }

    /// Awaits a future, or gives it up at an interruption.
    pub fn over<F: Future + Unpin>(
        &mut self,
        mut future: F,
    ) -> impl Future<Output = Result<F::Output, Interruption>> {
        poll_fn(move |cx| match Pin::new(&mut future).poll(cx) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => self.poll_interruption(cx).map(Err),
        })
    }

    /// Fails if there has been an interruption already. It never waits.
    pub fn check(&mut self) -> impl Future<Output = Result<(), Interruption>> {
        poll_fn(|cx| match self.poll_interruption(cx) {
            Poll::Ready(interruption) => Poll::Ready(Err(interruption)),
            Poll::Pending => Poll::Ready(Ok(())),
        })
    }

    pub fn poll_interruption(&mut self, cx: &mut Context<'_>) -> Poll<Interruption> {
        if let Poll::Ready(interruption) = self.poll_all_but_hang_up(cx) {
            return Poll::Ready(interruption);
        }
        self.peer.poll_ended(cx).map(|()| Interruption::HungUp)
    }

    #[inline]
    pub fn poll_all_but_hang_up(&mut self, cx: &mut Context<'_>) -> Poll<Interruption> {
        if self.backend.poll_termination(cx).is_ready() || self.backend.is_canceled() {
            return Poll::Ready(Interruption::Canceled);
        }
        // A script that is run again gets no more time for that.
        if let Some(limit) = self.backend.new_limit.take().filter(|it| it.first > self.first_timed)
        {
            self.deadline = limit.time.map(|time| Box::pin(sleep(time)));
            self.first_timed = limit.first;
        }
        if self.deadline.as_mut().is_some_and(|deadline| deadline.as_mut().poll(cx).is_ready()) {
            return Poll::Ready(Interruption::TimedOut);
        }
        if self.lock_deadline.as_mut().is_some_and(|it| it.as_mut().poll(cx).is_ready()) {
            return Poll::Ready(Interruption::LockTimedOut);
        }
        Poll::Pending
    }
}
