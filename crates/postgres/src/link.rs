//! Waiting on a client: for its messages, for it to take ours, and for it to change its mind.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::Backend;
use shardline_value::SqlError;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::wire::{Closed, Output, Socket};

/// A client may send its last statement and hang up. Only one that runs on is stopped.
const HANG_UP_GRACE: Duration = Duration::from_secs(1);
const GOODBYE_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Link {
    pub socket: Socket,
    pub output: Output,
}

impl Link {
    pub fn new(stream: TcpStream) -> Link {
        Link { socket: Socket::new(stream), output: Output::default() }
    }

    /// Sends the output. A client that does not take it in time is given up.
    pub async fn flush(&mut self, limit: Option<Duration>) -> Result<(), Closed> {
        let sent = within(limit, pin!(self.socket.send(self.output.bytes()))).await;
        self.output.clear();
        Ok(sent.ok_or(Closed::Gone)??)
    }

    pub async fn say_goodbye(mut self, error: &SqlError) {
        self.output.fatal(error);
        // There is nobody left to tell of a failure.
        let _ = self.flush(Some(GOODBYE_WAIT_MAX)).await;
    }
}

/// Like the others here, it takes a future that is pinned already. An `async fn` would hold two copies.
pub fn within<F: Future + Unpin>(
    limit: Option<Duration>,
    mut future: F,
) -> impl Future<Output = Option<F::Output>> + Unpin {
    let mut deadline = limit.map(|limit| Box::pin(sleep(limit)));
    poll_fn(move |cx| match (Pin::new(&mut future).poll(cx), &mut deadline) {
        (Poll::Pending, Some(deadline)) => deadline.as_mut().poll(cx).map(|()| None),
        (poll, _) => poll.map(Some),
    })
}

/// Awaits a future, or gives it up if the session is terminated first.
pub fn unless_terminated<F: Future + Unpin>(
    backend: &Backend,
    mut future: F,
) -> impl Future<Output = Result<F::Output, SqlError>> + Unpin {
    poll_fn(move |cx| match Pin::new(&mut future).poll(cx) {
        Poll::Ready(output) => Poll::Ready(Ok(output)),
        Poll::Pending => backend.poll_termination(cx).map(Err),
    })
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
    socket: &'a mut Socket,
    backend: &'a Backend,
    deadline: Option<Pin<Box<Sleep>>>,
    /// The position of the first statement that the deadline is for.
    first_timed: usize,
    lock_deadline: Option<Pin<Box<Sleep>>>,
    grace: Option<Pin<Box<Sleep>>>,
}

impl<'a> Watch<'a> {
    pub fn new(link: &'a mut Link, backend: &'a Backend, limit: Option<Duration>) -> Self {
        let deadline = limit.map(|limit| Box::pin(sleep(limit)));
        backend.new_limit.set(None);
        Watch {
            socket: &mut link.socket,
            backend,
            deadline,
            first_timed: 0,
            lock_deadline: None,
            grace: None,
        }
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

    fn poll_interruption(&mut self, cx: &mut Context<'_>) -> Poll<Interruption> {
        if self.backend.poll_termination(cx).is_ready() || self.backend.take_cancel() {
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
        std::task::ready!(self.socket.poll_ended(cx));
        let grace = self.grace.get_or_insert_with(|| Box::pin(sleep(HANG_UP_GRACE)));
        grace.as_mut().poll(cx).map(|()| Interruption::HungUp)
    }
}
