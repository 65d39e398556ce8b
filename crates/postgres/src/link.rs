//! Waiting on a client: for its messages, and for it to take ours.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::Backend;
use shardline_value::SqlError;
use tokio::net::TcpStream;
use tokio::time::sleep;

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
