//! One open connection to another node, used in both directions by all shards.
//!
//! A thread that would read or write, and finds another doing the same, does not wait. It leaves a
//! note, and the other goes round once more.

use std::collections::VecDeque;
use std::io;
use std::mem::{swap, take};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use shardline_pacing::{Lane, Path, Stamp};
use shardline_replication::{ClusterVersion, Hello, Packet, Peer};
use shardline_transaction::is_urgent;

use super::frame::{self, Kind, Splitter};
use super::pacing::Pacing;
use super::wire::Wire;
use super::{Receiver, Traffic};

/// Bytes that arrive are answered after about this long, with `Heard` if with nothing else.
const ANSWER_AFTER: Duration = Duration::from_millis(200);
/// So a link that has had no answer for this long is probably cut, and worth replacing.
const SILENT_AFTER: Duration = Duration::from_millis(700);
/// The most that may wait for a peer that does not answer, and for one that does.
pub const SILENT_BACKLOG_BYTES: usize = 64 << 20;
const BACKLOG_BYTES: usize = frame::MAX_PACKET_BYTES + SILENT_BACKLOG_BYTES;
/// The most memory that a link keeps for each empty buffer, and for how long.
const KEPT_BYTES: usize = 128 << 10;
const KEPT_FOR: Duration = Duration::from_secs(1);

pub struct Link {
    pub peer: Peer,
    pub dialled: bool,
    pub opened: Instant,
    wire: Wire,
    pacing: Arc<Pacing>,
    /// An older release would close the link for a stamp.
    takes_stamps: bool,
    state: Mutex<State>,
}

struct State {
    sending: Sending,
    receiving: Receiving,
    /// When a packet last went either way.
    used: Instant,
    awaiting_answer_since: Option<Instant>,
    owing_answer_since: Option<Instant>,
    /// As `new_segments` last found them.
    segments: (u32, u32),
    failure: Option<io::Error>,
    task: Waker,
}

#[derive(Default)]
struct Sending {
    outbox: Vec<u8>,
    /// What has left the outbox, and how much of it is written. A thread takes it while it writes.
    current: Option<(Vec<u8>, usize)>,
    flushed_at: Option<Instant>,
    lane: Lane,
    is_flush_wanted: bool,
    /// Whether the socket has had an event since the last write began.
    may_have_room: bool,
    is_blocked: bool,
    said_goodbye: bool,
}

#[derive(Default)]
struct Receiving {
    /// A thread takes it while it reads.
    splitter: Option<Splitter>,
    path: Path,
    is_readable: bool,
    has_hung_up: bool,
    /// Another process has the peer's name, and would seem to have failed if this one were heard.
    is_ignored: bool,
    /// A hello or a goodbye, and all that has come since. The link's task handles them in order.
    held: Option<VecDeque<(Kind, Vec<u8>)>>,
}

/// What keeps frames from being written now.
pub enum Hold {
    /// The caller's own spacing.
    Spacing,
    /// The link's gap, which ends then.
    Gap(Instant),
}

/// One thread's means to read links.
pub struct Reader<'a> {
    pub buffer: &'a mut [u8],
    pub receiver: &'a dyn Receiver,
    pub traffic: &'a mut Traffic,
    /// When the thread last found nothing more to read. What it reads now has come since.
    pub drained_at: Instant,
}

/// What a link's task is to do next.
pub enum Step {
    Handle(Kind, Vec<u8>),
    End(io::Result<()>),
}

impl Link {
    /// `outbox` is what to send first.
    pub fn new(
        wire: Wire,
        hello: &Hello,
        dialled: bool,
        outbox: Vec<u8>,
        pacing: Arc<Pacing>,
    ) -> Link {
        let now = Instant::now();
        let state = State {
            used: now,
            awaiting_answer_since: (!outbox.is_empty()).then_some(now),
            owing_answer_since: (!dialled).then_some(now),
            sending: Sending { outbox, current: Some((Vec::new(), 0)), ..Sending::default() },
            receiving: Receiving { splitter: Some(Splitter::default()), ..Receiving::default() },
            segments: (0, 0),
            failure: None,
            task: Waker::noop().clone(),
        };
        let takes_stamps = hello.profile.release.latest >= ClusterVersion::RELEASE_0_6;
        let (peer, state) = (hello.peer(), Mutex::new(state));
        Link { peer, dialled, opened: now, wire, pacing, takes_stamps, state }
    }

    pub fn send(&self, now: Instant, kind: Kind, body: &[u8]) {
        self.queue(now, kind, body);
        self.flush(now);
    }

    /// Adds a frame to the next flush. Returns false if it comes after the goodbye.
    pub fn queue(&self, now: Instant, kind: Kind, body: &[u8]) -> bool {
        self.state.lock().queue(now, kind, body)
    }

    /// The same for a packet, which may have to wait for the link's gap.
    pub fn queue_packet(&self, now: Instant, packet: &Packet) -> bool {
        let (state, bytes) = (&mut *self.state.lock(), &packet.bytes);
        state.sending.lane.on_packet(self.pacing.gap(), bytes.len(), || is_urgent(packet));
        state.queue(now, Kind::Packet, bytes)
    }

    /// Whatever the gap.
    pub fn flush(&self, now: Instant) {
        let mut state = self.state.lock();
        if state.sending.may_flush() {
            self.stamp_and_write(&mut state, now);
        }
    }

    /// Flushes, unless the last flush was less than `spacing` or the link's gap ago.
    pub fn flush_paced(&self, now: Instant, spacing: Duration) -> Option<Hold> {
        let mut state = self.state.lock();
        let Sending { flushed_at, lane, .. } = &state.sending;
        if !state.sending.may_flush() {
            return None;
        } else if let Some(due) = lane.held_until(self.pacing.gap(), self.pacing.time(now)) {
            return Some(Hold::Gap(self.pacing.instant(due)));
        } else if flushed_at.is_some_and(|last| now - last < spacing) {
            return Some(Hold::Spacing);
        }
        self.stamp_and_write(&mut state, now);
        None
    }

    fn stamp_and_write(&self, state: &mut MutexGuard<State>, now: Instant) {
        let Sending { outbox, flushed_at, lane, said_goodbye, .. } = &mut state.sending;
        *flushed_at = Some(now);
        let stamp = lane.on_write(self.pacing.gap(), self.pacing.time(now));
        if let Some(stamp) = stamp.filter(|_| self.takes_stamps && !*said_goodbye) {
            frame::append(outbox, Kind::Stamp, &stamp.encode());
        }
        self.write(state);
    }

    fn write(&self, state: &mut MutexGuard<State>) {
        state.sending.is_flush_wanted = true;
        let Some((mut bytes, mut written)) = state.sending.current.take() else { return };
        while take(&mut state.sending.is_flush_wanted) {
            if bytes.is_empty() {
                swap(&mut bytes, &mut state.sending.outbox);
            }
            state.sending.is_flush_wanted = !state.sending.outbox.is_empty();
            state.sending.may_have_room = false;
            match MutexGuard::unlocked(state, || self.wire.write(&bytes, &mut written)) {
                Ok(()) => {
                    written = 0;
                    bytes.clear();
                    bytes.shrink_to(KEPT_BYTES);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let sending = &mut state.sending;
                    sending.is_flush_wanted = sending.may_have_room;
                    sending.is_blocked = !sending.may_have_room;
                }
                Err(error) => return state.fail(error),
            }
        }
        state.sending.current = Some((bytes, written));
        if state.sending.said_goodbye {
            state.task.wake_by_ref();
        }
    }

    /// For an event of its socket: writes what had no room, and reads about one `buffer`.
    /// Returns false if more is left to read.
    pub fn on_event(&self, has_hung_up: bool, reader: &mut Reader) -> bool {
        let mut state = self.state.lock();
        state.sending.may_have_room = true;
        if take(&mut state.sending.is_blocked) {
            self.write(&mut state);
        }
        state.receiving.is_readable = true;
        state.receiving.has_hung_up |= has_hung_up;
        let Some(mut splitter) = state.receiving.splitter.take() else { return true };
        let (mut total, most) = (0, reader.buffer.len());
        while total < most && take(&mut state.receiving.is_readable) {
            let read = || self.read(&mut splitter, reader);
            match MutexGuard::unlocked(&mut state, read) {
                Ok(0) => {}
                Ok(count) => {
                    total += count;
                    // The end of the stream has no event of its own if it came with the last bytes.
                    state.receiving.is_readable |= count == most
                        || state.receiving.has_hung_up
                        || !self.wire.reads_all_at_once();
                }
                Err(error) => {
                    state.fail(error);
                    return true;
                }
            }
        }
        state.receiving.splitter = Some(splitter);
        !state.receiving.is_readable
    }

    fn read(&self, splitter: &mut Splitter, reader: &mut Reader) -> io::Result<usize> {
        let Reader { buffer, receiver, traffic, drained_at } = reader;
        let count @ 1.. = self.wire.read(buffer)? else { return Ok(0) };
        let now = Instant::now();
        self.state.lock().awaiting_answer_since = None;
        let fed = splitter.feed(&buffer[..count], |kind, body| {
            if kind == Kind::Stamp {
                self.on_stamp(frame::decode_stamp(body)?, *drained_at..now);
            }
            if !self.state.lock().take_frame(now, kind, body) {
                return Ok(());
            }
            traffic.packets_received += 1;
            traffic.bytes_received += body.len() as u64;
            receiver.receive(now, self.peer, body).map_err(frame::invalid)
        });
        receiver.deliver();
        fed?;
        if splitter.is_in_mid_frame() {
            self.state.lock().owe_answer(now);
        }
        Ok(count)
    }

    fn on_stamp(&self, stamp: Stamp, arrival: Range<Instant>) {
        let State { sending, receiving, .. } = &mut *self.state.lock();
        sending.lane.on_stamp(stamp, self.pacing.time(arrival.end));
        self.pacing.on_stamp(&mut receiving.path, stamp, arrival);
    }

    /// For the link's task. Once that has heard a goodbye, the link ends when all is written.
    pub fn poll_step(&self, cx: &mut Context<'_>, heard_goodbye: bool) -> Poll<Step> {
        let State { sending, receiving, failure, task, .. } = &mut *self.state.lock();
        task.clone_from(cx.waker());
        if let Some((kind, body)) = receiving.held.as_mut().and_then(VecDeque::pop_front) {
            return Poll::Ready(Step::Handle(kind, body));
        }
        receiving.held = None;
        let is_written =
            sending.outbox.is_empty() && sending.current.is_some() && !sending.is_blocked;
        match failure.take() {
            Some(error) => Poll::Ready(Step::End(Err(error))),
            None if heard_goodbye && is_written => Poll::Ready(Step::End(Ok(()))),
            None => Poll::Pending,
        }
    }

    /// Makes the link's task end with this error.
    pub fn close(&self, error: io::Error) {
        self.state.lock().fail(error);
    }

    /// Drops the packets and hellos that come from now on.
    pub fn ignore(&self) {
        let receiving = &mut self.state.lock().receiving;
        receiving.is_ignored = true;
        receiving.held.iter_mut().for_each(|held| held.retain(|it| it.0 == Kind::Goodbye));
    }

    /// Answers what is still unanswered, and frees idle buffers.
    pub fn maintain(&self, now: Instant) {
        let mut state = self.state.lock();
        if lasted(state.owing_answer_since, now, ANSWER_AFTER) {
            drop(state);
            self.send(now, Kind::Heard, &[]);
        } else if now - state.used > KEPT_FOR {
            state.sending.outbox.shrink_to_fit();
            state.sending.current.iter_mut().for_each(|(bytes, _)| bytes.shrink_to_fit());
        }
    }

    /// How many segments TCP has sent since the last call, if any, and how many of them again.
    pub fn new_segments(&self, now: Instant) -> Option<(u32, u32)> {
        if self.idle_for(now) > SILENT_AFTER {
            return None;
        }
        let (sent, resent) = crate::ports::segments(self.as_fd().as_raw_fd())?;
        let segments = &mut self.state.lock().segments;
        let before = *segments;
        // It falls when a retransmission turns out to have been needless.
        let resent = resent.max(before.1);
        *segments = (sent, resent);
        (sent != before.0).then(|| (sent.wrapping_sub(before.0), resent - before.1))
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.state.lock().is_silent(now)
    }

    pub fn idle_for(&self, now: Instant) -> Duration {
        now - self.state.lock().used
    }

    pub fn has_said_goodbye(&self) -> bool {
        self.state.lock().sending.said_goodbye
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.wire.as_fd()
    }
}

fn lasted(since: Option<Instant>, now: Instant, span: Duration) -> bool {
    since.is_some_and(|since| now - since >= span)
}

impl Sending {
    fn may_flush(&self) -> bool {
        !self.outbox.is_empty() && !self.is_blocked
    }
}

impl State {
    fn queue(&mut self, now: Instant, kind: Kind, body: &[u8]) -> bool {
        match kind {
            _ if self.sending.said_goodbye => return false,
            Kind::Packet | Kind::Hello => {
                self.used = now;
                self.awaiting_answer_since.get_or_insert(now);
            }
            Kind::Goodbye => self.sending.said_goodbye = true,
            Kind::Heard | Kind::Stamp => {}
        }
        self.owing_answer_since = None;
        let limit = if self.is_silent(now) { SILENT_BACKLOG_BYTES } else { BACKLOG_BYTES };
        let Sending { outbox, current, .. } = &mut self.sending;
        if outbox.len() + current.as_ref().map_or(0, |(bytes, done)| bytes.len() - done) > limit {
            self.fail(io::Error::other("it does not read what is sent to it"));
        } else {
            frame::append(outbox, kind, body);
        }
        true
    }

    /// Returns whether it is a packet that its reader is to hand over.
    fn take_frame(&mut self, now: Instant, kind: Kind, body: &[u8]) -> bool {
        match kind {
            Kind::Heard | Kind::Stamp => return false,
            Kind::Packet | Kind::Hello if self.receiving.is_ignored => return false,
            Kind::Packet | Kind::Hello => self.owe_answer(now),
            Kind::Goodbye => {}
        }
        if kind == Kind::Packet && self.receiving.held.is_none() {
            return true;
        }
        self.receiving.held.get_or_insert_default().push_back((kind, body.to_vec()));
        self.task.wake_by_ref();
        false
    }

    /// Notes that something arrived whose sender awaits an answer.
    fn owe_answer(&mut self, now: Instant) {
        self.used = now;
        self.owing_answer_since.get_or_insert(now);
    }

    fn is_silent(&self, now: Instant) -> bool {
        lasted(self.awaiting_answer_since, now, SILENT_AFTER)
    }

    fn fail(&mut self, error: io::Error) {
        self.failure.get_or_insert(error);
        self.task.wake_by_ref();
    }
}
