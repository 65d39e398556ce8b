//! Waiting on a client: for its messages, and for it to take ours.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::{Backend, Settings};
use shardline_value::SqlError;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::keepalive;
use crate::watch::Peer;
use crate::wire::{Closed, Output, Socket};

const GOODBYE_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Link {
    pub socket: Socket,
    pub output: Output,
    /// The client is owed its answers before the connection next waits.
    pub flush_wanted: bool,
}

impl Link {
    pub fn new(stream: TcpStream) -> Link {
        Link { socket: Socket::new(stream), output: Output::default(), flush_wanted: false }
    }

    pub fn keep_alive(&self, settings: &Settings) {
        self.socket.tcp().into_iter().for_each(|socket| keepalive::apply(socket, settings));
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
        self.socket.poll_ended(cx)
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
