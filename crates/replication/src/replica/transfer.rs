//! Sends snapshots to the replicas that ask for them, throttled so that rebuilding a node leaves
//! CPU, disk and network for transactions.
//!
//! A snapshot is as of the commit point, which stands still until it has arrived. So the sender
//! first undoes every later record, and the receiver replays them. For a busy partition that is
//! seconds of work, and both do it in slices.
//!
//! Pings and records queue behind chunks. So a transfer keeps no more on its way than the link
//! carries in a moment, and sends a chunk again only once a later ping has got through. It
//! also keeps to the lower of the rates that its two ends allow; see [`crate::net::throttle`].

use std::collections::VecDeque;
use std::time::Duration;

use shardline_store::Rows;

use crate::context::Context;
use crate::ledger::Ledger;
use crate::log::backlog::SharedRun;
use crate::log::history::History;
use crate::log::snapshot::{Chunk, SnapshotReader};
use crate::message::Topic;
use crate::net::throttle::{Direction, TRICKLE};
use crate::replica::{Replica, Replicas};
use crate::shard::{Local, Outlet};
use crate::timeouts::{EXPIRY, FAILURE, HEARTBEAT, TICK};
use crate::{NodeId, PartitionId, RecordId, Time};

/// In place of a chunk's index: the receiver wants no more of the snapshot.
pub(crate) const CANCEL: u64 = u64::MAX;
/// Receiving a snapshot costs more than sending it, so a receiver above this load is throttled, for
/// as long as the retained log stays small.
pub(crate) const THROTTLE_LOAD: u32 = 3000;

/// A transfer's first chunk, and any on a link that carries no more in a heartbeat.
pub(crate) const LEAST_CHUNK_BYTES: usize = 512;
const MAX_CONCURRENT: usize = 2;
/// Shared by the transfers under way. It sets their speed: this much for each round trip and
/// fsync.
const WINDOW_CHUNKS: usize = 8;

/// What a shard's primaries may retain for new backups and learners, besides an eighth of its rows.
const RETAINED_BYTES: u64 = 8 << 20;

/// Until a new replica has its rows, both ends keep every record, in memory and in the log.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum RebuildPressure {
    Low,
    /// Snapshots go as fast as the network allows, whatever rate is configured.
    High,
    /// And writes to the partitions that retain much wait.
    Full,
}

impl RebuildPressure {
    pub fn of(
        replicas: &Replicas,
        transfers: &Transfers,
        row_bytes: u64,
        is_log_too_long: bool,
        ledger: &Ledger,
    ) -> RebuildPressure {
        // A move is no reason to stop writers, so they go on at half the speed of its rows.
        let retained = replicas.iter().map(|(&partition, it)| match it.retained_for_learner() {
            0 => it.retained_for_backup(),
            bytes => bytes
                .saturating_sub(transfers.sent_bytes(partition) / 2)
                .max(it.retained_for_backup()),
        });
        let retained: u64 = retained.sum();
        let allowed = RETAINED_BYTES + row_bytes / 8;
        if retained > 2 * allowed || retained > 0 && ledger.is_exhausted {
            RebuildPressure::Full
        } else if retained > allowed || retained > 0 && is_log_too_long {
            RebuildPressure::High
        } else {
            RebuildPressure::Low
        }
    }
}

impl Replica {
    pub(super) fn retained_for_backup(&self) -> u64 {
        self.history.as_ref().filter(|_| self.retains_long_tail()).map_or(0, History::tail_bytes)
    }

    /// What a primary keeps for a learner, or the learner keeps until it has the rows, if that is much.
    pub(super) fn retained_for_learner(&self) -> u64 {
        let learner = self.leader.as_ref().and_then(|it| it.learner.as_ref());
        let Some((learner, history)) = learner.zip(self.history.as_ref()) else { return 0 };
        let bytes = history.tail_bytes().max(if learner.complete { 0 } else { learner.new_bytes });
        if bytes > RETAINED_BYTES.max(history.bytes() / 16) { bytes } else { 0 }
    }
}

/// An amount of background work per turn that barely affects transaction latency.
pub(crate) fn slice_bytes(cx: &Local) -> usize {
    cx.config.chunk_bytes / 4
}

/// Tells a chunk's sender its share of this node's rate.
pub(crate) fn pace_sender(cx: &mut Context, from: NodeId, partition: PartitionId, chunk: &Chunk) {
    let snapshot = chunk.snapshot;
    let (bytes, is_urgent) = (chunk.rows.len() as u64, cx.log_is_full);
    let bytes_per_second = meter(cx, Direction::In, from, snapshot, bytes, is_urgent);
    if chunk.last {
        cx.monitor.throttle.on_end(snapshot);
    } else {
        cx.tell(from, partition, Topic::Pace { snapshot, bytes_per_second });
    }
}

/// Watches a snapshot's other end, counts its latest bytes, and returns the rate that this node allows it.
pub(crate) fn meter(
    cx: &mut Context,
    way: Direction,
    peer: NodeId,
    snapshot: u64,
    bytes: u64,
    is_urgent: bool,
) -> u64 {
    cx.detector.watch(peer, cx.now);
    if cx.monitor.throttle.on_chunk(way, snapshot, bytes, cx.now)
        && let Some(member) = cx.directory.members().get(&peer)
    {
        cx.monitor.on_snapshot_load(&member.profile.machine, cx.now);
    }
    let configured = if is_urgent { u64::MAX } else { cx.config.rebuild_rate };
    cx.monitor.throttle.share(way, configured, cx.now)
}

#[derive(Default)]
pub(crate) struct Transfers {
    waiting: Vec<Want>,
    active: Vec<Transfer>,
}

struct Want {
    partition: PartitionId,
    to: NodeId,
    base: RecordId,
    at: Time,
}

struct Transfer {
    want: Want,
    snapshot: u64,
    source: Source,
    /// The size of the rows, and what the node had logged, when it began.
    row_bytes: u64,
    began_at_bytes: u64,
    pacer: Pacer,
    unsynced: VecDeque<Sent>,
    /// How much may be on its way, by how fast the link has been.
    link_bytes: usize,
    sent_bytes: u64,
    /// The receiver's, once it has said.
    load: u32,
    progress_at: Time,
    resend_at: Time,
    /// Whether a ping that followed the last chunk has been answered.
    has_drained: bool,
}

/// Spreads a transfer's chunks evenly over time.
struct Pacer {
    /// The bytes a second that this node allows, and that the receiver does.
    rates: [u64; 2],
    /// When the last chunk was due.
    paid_until: Time,
    /// When the next is, if nothing else holds it back.
    due_at: Time,
    unmetered_bytes: u64,
}

impl Pacer {
    fn new() -> Pacer {
        Pacer { rates: [u64::MAX; 2], paid_until: Time(0), due_at: Time::NEVER, unmetered_bytes: 0 }
    }

    fn rate(&self) -> u64 {
        self.rates[0].min(self.rates[1]).max(TRICKLE)
    }

    fn most_chunk_bytes(&self) -> usize {
        (self.rate() as usize / 50).max(LEAST_CHUNK_BYTES)
    }

    fn earned_at(&self, bytes: usize) -> Time {
        self.paid_until + Duration::from_secs_f64(bytes as f64 / self.rate() as f64)
    }

    fn read(
        &mut self,
        from: &mut SnapshotReader,
        bytes: usize,
        now: Time,
    ) -> Option<(Vec<SharedRun>, Chunk<'static>, usize)> {
        if self.earned_at(bytes) > now {
            self.due_at = self.earned_at(bytes);
            return None;
        }
        let (backlog, chunk) = from.next_with_backlog(bytes)?;
        let size = chunk.rows.len() + backlog.iter().map(SharedRun::bytes).sum::<usize>();
        // A late timer is made up for, but an idle spell earns no burst.
        let idle = (now - self.earned_at(bytes)).saturating_sub(TICK);
        self.paid_until = self.earned_at(size) + idle;
        self.unmetered_bytes += size as u64;
        Some((backlog, chunk, size))
    }
}

struct Sent {
    backlog: Vec<SharedRun>,
    chunk: Chunk<'static>,
    /// Of both.
    bytes: usize,
    /// When it was first sent. An answer may be to that, so a resend would make the link seem fast.
    at: Time,
    last_at: Time,
    /// What was then on its way, with it.
    queued_bytes: usize,
}

enum Source {
    Rewinding((RecordId, Rows)),
    Reading(SnapshotReader),
}

impl Transfers {
    pub fn on_want(&mut self, partition: PartitionId, to: NodeId, base: RecordId, at: Time) {
        let is_same = |other: &Want| (other.partition, other.to) == (partition, to);
        let want = Want { partition, to, base, at };
        if let Some(old) = self.waiting.iter_mut().find(|other| is_same(other)) {
            *old = want;
        } else if !self.active.iter().any(|transfer| is_same(&transfer.want)) {
            self.waiting.push(want);
        }
    }

    pub fn on_pace(&mut self, snapshot: u64, rate: u64) {
        if let Some(transfer) = self.active.iter_mut().find(|it| it.snapshot == snapshot) {
            transfer.pacer.rates[1] = rate;
        }
    }

    /// When a transfer that waits only for its rate may go on.
    pub fn due_at(&self) -> Time {
        self.active.iter().map(|it| it.pacer.due_at).min().unwrap_or(Time::NEVER)
    }

    pub fn on_synced(&mut self, cx: &mut Context, snapshot: u64, index: u64, load: u32) {
        let now = cx.now;
        self.active.retain_mut(|transfer| {
            let mut finished = false;
            let covered = |it: &mut Sent| it.chunk.snapshot == snapshot && it.chunk.index <= index;
            while let Some(Sent { chunk, at, queued_bytes, .. }) =
                transfer.unsynced.pop_front_if(covered)
            {
                // What is spent on the way is not spent in a queue.
                let distance = cx.distance(transfer.want.to);
                let mut growth = (HEARTBEAT + distance).div_duration_f64((now - at).max(TICK));
                // While pings are prompt, it is the receiver's disk that takes the time.
                if cx.detector.is_prompt(transfer.want.to, distance, now) {
                    growth = growth.max(2.0);
                }
                transfer.link_bytes = (queued_bytes as f64 * growth) as usize;
                (transfer.load, transfer.progress_at, transfer.resend_at) =
                    (load, now, now + 2 * HEARTBEAT);
                finished |= chunk.last || index == CANCEL;
            }
            if finished {
                cx.monitor.throttle.on_end(snapshot);
            }
            !finished
        });
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.active.is_empty()
    }

    pub fn sent_bytes(&self, partition: PartitionId) -> u64 {
        self.active.iter().filter(|t| t.want.partition == partition).map(|t| t.sent_bytes).sum()
    }

    /// Comes before each `turn`, which then reads rows without the node's lock.
    pub fn watch_receivers(&mut self, cx: &mut Context) {
        for transfer in self.active.iter_mut().filter(|it| matches!(it.source, Source::Reading(_)))
        {
            let to = transfer.want.to;
            let bytes = std::mem::take(&mut transfer.pacer.unmetered_bytes);
            // A receiver trims no log meanwhile, even as a learner, and logs about as much as this node.
            let logged = cx.log.foreground_bytes().saturating_sub(transfer.began_at_bytes);
            let is_urgent = cx.rebuild_pressure != RebuildPressure::Low
                || logged > RETAINED_BYTES + transfer.row_bytes;
            transfer.pacer.rates[0] =
                meter(cx, Direction::Out(to), to, transfer.snapshot, bytes, is_urgent);
            // A receiver that has paused for congestion is still obeyed.
            if is_urgent && transfer.pacer.rates[1] > 0 {
                transfer.pacer.rates[1] = u64::MAX;
            }
            let is_overtaken = |last: &Sent| cx.detector.answered_since(to, last.last_at).is_some();
            transfer.has_drained = transfer.unsynced.back().is_some_and(is_overtaken);
        }
    }

    /// Does a little of each transfer. Returns whether more could be done at once.
    pub fn turn<'a>(
        &mut self,
        cx: &mut Outlet,
        history_of: impl Fn(PartitionId) -> Option<&'a History>,
    ) -> bool {
        // The busiest first, since both ends keep all that it writes until they are done.
        let tail = |want: &Want| history_of(want.partition).map(History::tail_bytes);
        while self.active.len() < MAX_CONCURRENT
            && let Some(next) =
                (0..self.waiting.len()).rev().max_by_key(|&i| tail(&self.waiting[i]))
        {
            let want = self.waiting.remove(next);
            let history = history_of(want.partition).filter(|_| cx.now - want.at < FAILURE);
            self.active.extend(history.and_then(History::pin_applied).map(|pinned| Transfer {
                want,
                snapshot: cx.rng.u64(..),
                row_bytes: pinned.1.bytes() as u64,
                began_at_bytes: cx.log.foreground_bytes(),
                source: Source::Rewinding(pinned),
                pacer: Pacer::new(),
                unsynced: VecDeque::new(),
                link_bytes: 0,
                sent_bytes: 0,
                load: u32::MAX,
                progress_at: cx.now,
                resend_at: cx.now + 2 * HEARTBEAT,
                has_drained: false,
            }));
        }
        let (mut more, share) = (false, WINDOW_CHUNKS / self.active.len().max(1));
        self.active.retain_mut(|transfer| {
            let stepped = transfer.step(cx, history_of(transfer.want.partition), share);
            more |= stepped == Some(true);
            stepped.is_some() && cx.now - transfer.progress_at < EXPIRY
        });
        more
    }
}

impl Transfer {
    /// Returns whether it made progress, or None if it never will.
    fn step(&mut self, cx: &mut Outlet, history: Option<&History>, chunks: usize) -> Option<bool> {
        let reader = match &mut self.source {
            Source::Reading(reader) => reader,
            Source::Rewinding(pinned) => {
                if history?.rewind(pinned, self.want.base, slice_bytes(cx))? {
                    // The receiver may have begun its log again since it asked, at any record up to the rows'.
                    let backlog = history?.unarchived_through(pinned.0);
                    let mut reader = SnapshotReader::new(self.snapshot, std::mem::take(pinned));
                    reader.backlog = backlog.collect();
                    self.source = Source::Reading(reader);
                }
                (self.progress_at, self.resend_at) = (cx.now, cx.now + 2 * HEARTBEAT);
                return Some(true);
            }
        };
        let ease = match history.is_some_and(History::has_long_tail) {
            true => 1.0,
            false => (f64::from(THROTTLE_LOAD) / f64::from(self.load)).min(1.0).powi(2),
        };
        let window = ((chunks * cx.config.chunk_bytes) as f64 * ease) as usize;
        let window = window.min(self.link_bytes);
        let least = slice_bytes(cx).min(self.link_bytes.max(LEAST_CHUNK_BYTES));
        let bytes = window.clamp(least, cx.config.chunk_bytes).min(self.pacer.most_chunk_bytes());
        let mut first = self.unsynced.len();
        if cx.now >= self.resend_at && self.has_drained {
            (first, self.resend_at) = (0, cx.now + 2 * HEARTBEAT);
        }
        let queued: usize = self.unsynced.iter().map(|sent| sent.bytes).sum();
        let has_room = queued == 0 || queued + bytes <= window;
        self.pacer.due_at = Time::NEVER;
        let chunk = if has_room { self.pacer.read(reader, bytes, cx.now) } else { None };
        self.sent_bytes += chunk.as_ref().map_or(0, |it| it.1.rows.len() as u64);
        if chunk.as_ref().is_some_and(|it| it.1.has_rows()) {
            let is_backup = cx.route(self.want.partition).has_copy_on(self.want.to);
            cx.count(if is_backup { "rows_copied_to_backup" } else { "rows_copied_to_learner" });
        }
        let got_on = chunk.is_some();
        self.unsynced.extend(chunk.map(|(backlog, chunk, bytes)| Sent {
            queued_bytes: queued + bytes,
            backlog,
            bytes,
            at: cx.now,
            last_at: cx.now,
            chunk,
        }));
        for Sent { backlog, chunk, last_at, .. } in self.unsynced.range_mut(first..) {
            *last_at = cx.now;
            for run in backlog {
                let topic = Topic::Backlog(run.borrowed(), run.through);
                cx.tell(self.want.to, self.want.partition, topic);
            }
            cx.tell(self.want.to, self.want.partition, Topic::Chunk(chunk.borrowed()));
        }
        Some(got_on)
    }
}
