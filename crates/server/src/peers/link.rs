//! One open connection to another node, used in both directions.
//!
//! Whoever sends writes to the socket at once, so a packet does not wait behind the client replies
//! of the same turn. The link's own task reads, and writes what the socket had no room for.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use shardline_replication::Peer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame::{self, Kind};
use super::handshake::Stream;

/// Bytes that arrive are answered after about this long, with `Heard` if with nothing else.
const ANSWER_AFTER: Duration = Duration::from_millis(200);
/// So a link that has had no answer for this long is probably cut, and worth replacing.
const SILENT_AFTER: Duration = Duration::from_millis(700);
const DEAD_AFTER: Duration = Duration::from_secs(10);
/// The most that may wait for a peer that does not answer, and for one that does.
pub const SILENT_BACKLOG_BYTES: usize = 64 << 20;
const BACKLOG_BYTES: usize = frame::MAX_PACKET_BYTES + SILENT_BACKLOG_BYTES;
/// The most memory that a link keeps for an empty outbox, and for how long.
const KEPT_BYTES: usize = 128 << 10;
const KEPT_FOR: Duration = Duration::from_secs(1);

pub struct Link {
    pub peer: Peer,
    pub dialled: bool,
    pub opened: Instant,
    /// Another process has its peer's name, and would seem to have failed if this one were heard.
    pub is_ignored: Cell<bool>,
    socket: RefCell<Socket>,
    /// When a packet last went either way.
    used: Cell<Instant>,
    awaiting_answer_since: Cell<Option<Instant>>,
    owing_answer_since: Cell<Option<Instant>>,
    said_goodbye: Cell<bool>,
    /// As `new_segments` last found them.
    segments: Cell<(u32, u32)>,
}

struct Socket {
    stream: Box<dyn Stream>,
    outbox: Vec<u8>,
    /// How much of the outbox has been written.
    written: usize,
    failure: Option<io::Error>,
    /// The link's task.
    waker: Waker,
}

impl Link {
    /// `outbox` is what to send first.
    pub fn new(stream: Box<dyn Stream>, peer: Peer, dialled: bool, outbox: Vec<u8>) -> Link {
        let (now, waker) = (Instant::now(), Waker::noop().clone());
        Link {
            peer,
            dialled,
            opened: now,
            is_ignored: Cell::new(false),
            used: Cell::new(now),
            awaiting_answer_since: Cell::new((!outbox.is_empty()).then_some(now)),
            owing_answer_since: Cell::new((!dialled).then_some(now)),
            said_goodbye: Cell::new(false),
            segments: Cell::default(),
            socket: RefCell::new(Socket { stream, outbox, written: 0, failure: None, waker }),
        }
    }

    pub fn send(&self, now: Instant, kind: Kind, body: &[u8]) {
        match kind {
            Kind::Packet | Kind::Hello => {
                self.used.set(now);
                self.awaiting_answer_since.update(|since| since.or(Some(now)));
            }
            Kind::Goodbye => self.said_goodbye.set(true),
            Kind::Heard => {}
        }
        self.owing_answer_since.set(None);
        let limit = if self.is_silent(now) { SILENT_BACKLOG_BYTES } else { BACKLOG_BYTES };
        let sent = self.socket.borrow_mut().send(kind, body, limit);
        if let Err(error) = sent {
            self.close(error);
        }
    }

    /// Makes the link's task end with this error.
    pub fn close(&self, error: io::Error) {
        let mut socket = self.socket.borrow_mut();
        socket.failure.get_or_insert(error);
        socket.waker.wake_by_ref();
    }

    /// For the link's task. Ready when all that was sent has been written.
    pub fn poll_flush(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut socket = self.socket.borrow_mut();
        socket.waker.clone_from(cx.waker());
        match socket.failure.take() {
            Some(error) => Poll::Ready(Err(error)),
            None => socket.poll_flush(cx),
        }
    }

    /// For the link's task. Never reads nothing: the end of the stream is an error.
    pub fn poll_read(&self, cx: &mut Context<'_>, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket.borrow_mut().stream).poll_read(cx, into))?;
        if into.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.awaiting_answer_since.set(None);
        Poll::Ready(Ok(()))
    }

    /// Notes that something arrived whose sender awaits an answer.
    pub fn owe_answer(&self, now: Instant) {
        self.used.set(now);
        self.owing_answer_since.update(|since| since.or(Some(now)));
    }

    /// Answers what is still unanswered, and gives up on a peer that has long been silent.
    pub fn maintain(&self, now: Instant) {
        if lasted(&self.awaiting_answer_since, now, DEAD_AFTER) {
            self.close(io::ErrorKind::TimedOut.into());
        } else if lasted(&self.owing_answer_since, now, ANSWER_AFTER) {
            self.send(now, Kind::Heard, &[]);
        } else if self.idle_for(now) > KEPT_FOR {
            self.socket.borrow_mut().outbox.shrink_to_fit();
        }
    }

    /// How many segments TCP has sent since the last call, if any, and how many of them again.
    pub fn new_segments(&self, now: Instant) -> Option<(u32, u32)> {
        if self.idle_for(now) > SILENT_AFTER {
            return None;
        }
        let (sent, resent) = crate::ports::segments(self.socket.borrow().stream.as_raw_fd())?;
        let before = self.segments.get();
        // It falls when a retransmission turns out to have been needless.
        let resent = resent.max(before.1);
        self.segments.set((sent, resent));
        (sent != before.0).then(|| (sent.wrapping_sub(before.0), resent - before.1))
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        lasted(&self.awaiting_answer_since, now, SILENT_AFTER)
    }

    pub fn idle_for(&self, now: Instant) -> Duration {
        now - self.used.get()
    }

    pub fn has_said_goodbye(&self) -> bool {
        self.said_goodbye.get()
    }
}

fn lasted(since: &Cell<Option<Instant>>, now: Instant, span: Duration) -> bool {
    since.get().is_some_and(|since| now - since >= span)
}

impl Socket {
    fn send(&mut self, kind: Kind, body: &[u8], backlog_limit: usize) -> io::Result<()> {
        if self.outbox.len() - self.written > backlog_limit {
            return Err(io::Error::other("it does not read what is sent to it"));
        }
        frame::append(&mut self.outbox, kind, body);
        let waker = self.waker.clone();
        match self.poll_flush(&mut Context::from_waker(&waker)) {
            Poll::Ready(written) => written,
            Poll::Pending => Ok(()),
        }
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written < self.outbox.len() {
            if self.written > self.outbox.len() / 2 {
                self.outbox.drain(..std::mem::take(&mut self.written));
            }
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.outbox[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        self.written = 0;
        self.outbox.clear();
        self.outbox.shrink_to(KEPT_BYTES);
        Pin::new(&mut self.stream).poll_flush(cx)
    }
}
