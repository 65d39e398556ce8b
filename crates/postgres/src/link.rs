//! Waiting on a client: for its messages, and for it to take ours.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::{Backend, Settings};
use shardline_value::SqlError;
use tokio::net::TcpStream;
use tokio::task::unconstrained;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::keepalive;
use crate::watch::Peer;
use crate::wire::{Closed, Output, Socket};

const GOODBYE_WAIT_MAX: Duration = Duration::from_secs(1);
/// A client may send its last statement and hang up. Only one that runs on is stopped.
const HANG_UP_GRACE: Duration = Duration::from_secs(1);

pub struct Link {
    pub socket: Socket,
    pub output: Output,
    /// The client is owed its answers before the connection next waits.
    pub flush_wanted: bool,
    pub idle_timer: IdleTimer,
    /// What is left to the present request, once its client has hung up.
    grace: Limit,
    sentry: Option<keepalive::Sentry>,
}

impl Link {
    pub fn new(stream: TcpStream) -> Link {
        Link {
            socket: Socket::new(stream),
            output: Output::default(),
            flush_wanted: false,
            idle_timer: IdleTimer::default(),
            grace: Limit::new(Some(HANG_UP_GRACE)),
            sentry: None,
        }
    }

    #[inline]
    pub fn end_request(&mut self) {
        self.grace.timer = None;
    }

    pub fn keep_alive(&mut self, settings: &Settings) {
        self.sentry = self.socket.tcp().map(|socket| keepalive::apply(socket, settings));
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

impl Peer for Link {
    fn poll_ended(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        std::task::ready!(self.socket.poll_gone(cx));
        self.grace.poll_passed(cx)
    }
}

/// The limit on one wait. Its timer is set only once the wait has begun.
pub struct Limit {
    span: Option<Duration>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Limit {
    pub fn new(span: Option<Duration>) -> Limit {
        Limit { span, timer: None }
    }

    #[inline]
    pub fn poll_passed(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(span) = self.span else { return Poll::Pending };
        self.timer.get_or_insert_with(|| Box::pin(sleep(span))).as_mut().poll(cx)
    }
}

/// Limits the waits for a client's messages. A block has one after each statement, and nearly all are
/// short. So the timer is left running, and is only set again if it goes off too early.
#[derive(Default)]
pub struct IdleTimer(Option<Pin<Box<Sleep>>>);

impl IdleTimer {
    /// It must always be polled by the same task.
    pub fn poll_passed(&mut self, cx: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        match &mut self.0 {
            Some(timer) if !timer.is_elapsed() && timer.deadline() <= deadline => Poll::Pending,
            Some(timer) if timer.deadline() == deadline => Poll::Ready(()),
            // Out of budget, it would not be started.
            timer => pin!(unconstrained(timer.insert(Box::pin(sleep_until(deadline))))).poll(cx),
        }
    }
}

/// Like the next, it takes a future that is pinned already. An `async fn` would hold two copies.
pub fn within<F: Future + Unpin>(
    limit: Option<Duration>,
    mut future: F,
) -> impl Future<Output = Option<F::Output>> + Unpin {
    let mut limit = Limit::new(limit);
    poll_fn(move |cx| match Pin::new(&mut future).poll(cx) {
        Poll::Pending => limit.poll_passed(cx).map(|()| None),
        poll => poll.map(Some),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_ends_at_its_own_deadline_whatever_the_one_before_had() {
        let millis = Duration::from_millis;
        for (earlier, pause, own) in [(100, 10, 100), (100, 200, 100), (5000, 10, 100)] {
            let (mut timer, first) = (IdleTimer::default(), Instant::now() + millis(earlier));
            assert!(poll_fn(|cx| Poll::Ready(timer.poll_passed(cx, first))).await.is_pending());
            sleep(millis(pause)).await;
            let deadline = Instant::now() + millis(own);
            poll_fn(|cx| timer.poll_passed(cx, deadline)).await;
            assert_eq!(Instant::now(), deadline);
        }
    }
}
