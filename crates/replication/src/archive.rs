//! What the archive's shipper needs of a shard: its durable records, and now and then its rows.
//!
//! Writers that outrun the store wait for it: bulk ones first, and at last all. While it is away their records go
//! to files, and are dropped only if the node has no more room for those. The shipper finds that out from their ids.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shardline_runs::Work;
use shardline_store::{Batch, Rows, Run};

use crate::context::Context;
use crate::epoch::recovery::spans_a_loss;
use crate::files::archived::{HELD, drop_held_files};
use crate::files::spill::{file_bytes_for_archive, scan_after};
use crate::log::Entry;
use crate::log::backlog::{
    Backlog, MARK, STALL, SharedRun, is_archived_job, is_marked, mark_in, spilled_in,
};
use crate::log::run::RecordRun;

use crate::net::packet::encode;
use crate::replica::{Replica, Replicas};
use crate::shard::Local;
use crate::shard::summaries::Summaries;
use crate::timeouts::GRACE;
use crate::{History, Incarnation, Lsn, PartitionId, RecordId, Replication, Time};

/// A log is left this much room for each byte of rows, a little more than it takes to have writes refused.
const LOG_ROOM_A_BYTE: u64 = 5;
/// The log has so much room besides what it is said to have.
const SLIGHT_IN_LOG: u64 = 16 << 20;
/// A store that has answered nothing for so long, besides twice its last round, may not use up the last memory.
const LATE: Duration = Duration::from_secs(3);

/// While spills get anywhere, room that backlogs have had is theirs for between once and twice this.
const RESPITE: Duration = Duration::from_secs(5);

/// How far a node's writers have outrun a store that is well.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum Congestion {
    #[default]
    None,
    /// Bulk writers wait.
    Some,
    /// Only in an outage, for the spills: large writes wait before they are logged.
    Unspilled,
    /// All writers wait.
    Severe,
    /// Less is logged than the store takes.
    Full,
}

impl Congestion {
    fn of(bytes: u64, room: u64) -> Congestion {
        match bytes {
            _ if bytes > room => Congestion::Full,
            _ if bytes > room / 3 * 2 => Congestion::Severe,
            _ if bytes > room / 3 => Congestion::Some,
            _ => Congestion::None,
        }
    }
}

/// How large a node's backlogs may get, where `usual` is a sixteenth of its memory.
/// They leave two thirds as much memory free as they take, for the rows that writers add meanwhile.
fn room_for_backlogs(usual: u64, memory_room: Option<u64>) -> u64 {
    let most = memory_room.unwrap_or(u64::MAX).clamp(usual / 2, usual.saturating_mul(4));
    most.saturating_add(most / 2)
}

/// How large a node's backlogs may get by its disk, since each checkpoint logs them as it does the rows.
#[derive(Clone, Copy)]
struct RoomInLog {
    usual: u64,
    /// With more the log could fill the disk, and then nothing could be logged that would free them.
    most: u64,
}

impl RoomInLog {
    fn of(log_room: u64, rows: u64) -> RoomInLog {
        RoomInLog {
            usual: (log_room / LOG_ROOM_A_BYTE).saturating_sub(rows).max(log_room / 32),
            most: (log_room / 3).saturating_sub(rows).max(log_room / 8),
        }
    }
}

/// The most room that backlogs have lately had. A large write or its spill takes much memory for a moment,
/// and the spills then free a backlog nearly as soon as dropping it would.
#[derive(Default)]
struct RecentRoom {
    since: Time,
    most: u64,
    most_before: u64,
}

impl RecentRoom {
    fn note(&mut self, room: u64, now: Time) -> u64 {
        if now - self.since > RESPITE {
            let most_before = if now - self.since > 2 * RESPITE { 0 } else { self.most };
            *self = RecentRoom { since: now, most: 0, most_before };
        }
        self.most = self.most.max(room);
        self.most.max(self.most_before)
    }
}

/// What the threads of a replay may keep for the archive. The log still has the records that were dropped
/// before the restart, and a node that kept them all could pass its memory limit at every start.
pub struct ReplayRoom {
    usual: u64,
    memory_room: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    /// The bytes of all their backlogs, and of all their rows.
    totals: [AtomicU64; 2],
}

impl ReplayRoom {
    /// `usual` is a sixteenth of the node's memory, and `memory_room` says how much is left of that memory.
    pub fn new(usual: u64, memory_room: impl Fn() -> Option<u64> + Send + Sync + 'static) -> Self {
        ReplayRoom { usual, memory_room: Box::new(memory_room), totals: Default::default() }
    }

    /// Takes one thread's part of the totals, as it was and as it is.
    ///
    /// A replay cannot tell an outage from a slow store, so it allows what a running node would for the latter.
    pub(crate) fn fits(&self, before: [u64; 2], now: [u64; 2]) -> bool {
        let [backlogs, rows] = [0, 1].map(|at| {
            let change = now[at].wrapping_sub(before[at]);
            self.totals[at].fetch_add(change, Relaxed).wrapping_add(change)
        });
        let has_memory =
            |left| left >= self.usual || backlogs <= room_for_backlogs(self.usual, Some(left));
        backlogs + rows / 3 <= 8 * self.usual
            && (backlogs == 0 || (self.memory_room)().is_none_or(has_memory))
    }
}

/// What decides whether a shard drops records.
#[derive(Default)]
pub(crate) struct Pressure {
    pub is_outage: bool,
    /// That, or the shipper has not come for long.
    pub is_away: bool,
    /// What the whole node keeps in files for the archive, and whether it has room for more.
    pub file_bytes: u64,
    pub has_disk: bool,
    /// How long the node's log could get, once that is known.
    pub log_room: Option<u64>,
    /// What the whole node's backlogs may take, as of the last tick.
    pub room: u64,
    recent_room: RecentRoom,
    /// Whether the store is away, and spills get anywhere.
    is_spilling: bool,
    /// The last tick at which the backlogs were too small for any writer to wait.
    calm_at: Time,
    /// The last tick at which the log had room for them.
    fitted_log_at: Time,
    /// The partition that is served first in the next round.
    first_in_round: PartitionId,
    congestion: Congestion,
    /// Whether this shard's own primaries have much to ship. If not, their writers are not the cause.
    is_behind: bool,
    /// When the shipper last came, if it left records behind, and so returns as soon as it can.
    hurried_at: Option<Time>,
    /// How long the store took for the round before.
    last_round: Duration,
    /// What the whole node has left, once that is known.
    pub memory_room: Option<u64>,
    /// The first tick since the shipper last came.
    unvisited_since: Option<Time>,
    /// When the store last answered a request that only asks whether it is there.
    answered_at: Time,
    /// This shard's, at the last tick.
    pub bytes: u64,
    /// The bytes that are left from an outage. They do not show that writers outrun the store.
    from_outage: u64,
}

/// What a replica has that the archive may lack.
pub struct Unarchived {
    pub partition: PartitionId,
    /// If not, it has led, and a successor that was moved in may lack these records.
    pub leads: bool,
    /// The last record that the partition's mark says is archived, and the notes beside that.
    pub mark: (RecordId, Vec<u8>),
    /// The record before the runs. It is later than was asked for if some have been dropped.
    pub after: RecordId,
    /// They are durable. The first may begin earlier than was asked for.
    pub runs: Vec<SharedRun>,
    pub has_more: bool,
    pub row_bytes: u64,
    /// The new files of each `Finish` after the mark, oldest first. Those of any other may have been deleted.
    pub held: Vec<Run>,
    /// The same for each job that is about to finish.
    pub offered: Vec<Run>,
    /// If its next records are in files, it has no runs until it is given the result of this.
    pub scan: Option<Work>,
}

impl Unarchived {
    pub fn bytes(&self) -> usize {
        self.runs.iter().map(SharedRun::bytes).sum()
    }
}

impl RecordId {
    /// Whether an operator has accepted a loss of data since an earlier record of the same log.
    pub fn follows_a_loss_since(self, earlier: RecordId) -> bool {
        spans_a_loss(earlier.epoch, self.epoch)
    }
}

impl Replication {
    /// The latest that it knows of each member.
    pub fn incarnations(&self) -> Vec<Incarnation> {
        self.node().common.directory.members().values().map(|it| it.incarnation).collect()
    }

    /// The store is not silent, however long the shipper's round takes.
    pub fn note_store_answers(&mut self) {
        self.local.count("archive_store_is_only_slow");
        self.local.backlogs.answered_at = self.local.now;
    }

    /// A store that is only silent counts as away once the node has next to no `memory_room` left, since a gap
    /// is better than refused payments. That room is this shard's share.
    pub fn set_archive_outage(&mut self, is_away: bool, memory_room: u64) {
        let node_room = memory_room.saturating_mul(self.local.shard_count.into());
        self.local.backlogs.memory_room = Some(node_room);
        let is_tight = node_room < self.local.config.backlog_bytes;
        let Pressure { unvisited_since, answered_at, .. } = self.local.backlogs;
        let since = unvisited_since.map(|it| it.max(answered_at));
        let is_late = since.is_some_and(|since| {
            self.local.now - since > LATE + 2 * self.local.backlogs.last_round
        });
        self.local.backlogs.is_outage = is_away || is_tight && is_late;
    }

    /// That of the node, if this shard's writers have outrun a store that is well.
    #[inline]
    pub fn archive_congestion(&self) -> Option<Congestion> {
        self.local.backlogs.is_behind.then_some(self.local.backlogs.congestion)
    }

    /// That of the node, whichever replicas, and so whoever's writers, have caused it.
    pub fn backlog_congestion(&self) -> Congestion {
        self.local.backlogs.congestion
    }

    /// Whether the store is away, and this shard's records go to files. Writers that wait then let its backups catch up.
    pub fn is_spilling(&self) -> bool {
        self.local.backlogs.is_spilling
    }

    /// What this shard's replicas keep for the archive.
    pub fn backlog_bytes(&self) -> u64 {
        self.local.backlogs.bytes
    }

    pub fn is_archived(&self, partition: PartitionId) -> bool {
        self.rows(partition).is_some_and(is_marked)
    }

    /// On the primary: has every replica keep the records after this one.
    pub fn mark_archived(&mut self, partition: PartitionId, through: RecordId, notes: &[u8]) {
        let (mut batch, mut row) = (Batch::new(), Vec::new());
        encode(&through, &mut row);
        row.extend_from_slice(notes);
        self.release_spilled(partition, through, &mut batch);
        batch.put(MARK, &[], &row);
        self.release_files(partition, through.lsn, &mut batch);
        self.append_lazily(partition, batch);
    }

    /// On the primary: has them keep all, unless it has a mark already.
    pub fn begin_archiving(&mut self, partition: PartitionId) {
        if !self.is_archived(partition) {
            self.mark_archived(partition, RecordId::default(), &[]);
        }
    }

    /// On the primary: has them keep no more.
    pub fn stop_archiving(&mut self, partition: PartitionId) {
        if self.is_archived(partition) {
            let mut batch = Batch::new();
            batch.clear_space(MARK);
            self.release_files(partition, Lsn(u64::MAX), &mut batch);
            self.append(partition, batch);
        }
    }

    /// For each partition that it leads or has lately led, the records after its mark, or after
    /// `archived` if that is later. They come to about `room` bytes, of which one may have half.
    /// But each has at least one record, of any size, so the caller may have to [`Self::postpone`] the last of them.
    pub fn take_unarchived(
        &mut self,
        archived: impl Fn(PartitionId) -> RecordId,
        room: usize,
    ) -> Vec<Unarchived> {
        self.local.backlogs.unvisited_since = None;
        let (least, mut left) = (room.div_ceil(self.replicas.len().max(1)), room);
        let take = |replica: &mut Replica| {
            let share = least.max(left / 2);
            let mut taken = replica.take_unarchived(archived(replica.partition), share)?;
            let offers = self.local.files.offers(taken.partition, replica.durable()?.lsn);
            let rows = replica.rows()?;
            let is_wanted =
                |run: &&Run| run.files().iter().any(|it| is_archived_job(rows, it.id.job));
            taken.offered = offers.filter(is_wanted).cloned().collect();
            left = left.saturating_sub(if taken.scan.is_some() { share } else { taken.bytes() });
            Some(taken)
        };
        let mut all = Vec::from_iter(
            self.replicas.values_mut().filter(|it| it.owes_archive).filter_map(take),
        );
        let (now, pressure) = (self.local.now, &mut self.local.backlogs);
        let first = std::mem::take(&mut pressure.first_in_round);
        all.sort_by_key(|it| (it.partition < first, it.partition));
        pressure.last_round = now - pressure.hurried_at.unwrap_or(now);
        pressure.hurried_at = all.iter().any(|it| it.has_more || it.scan.is_some()).then_some(now);
        all
    }

    /// Leaves these replicas' records for the next round, which begins with the first of them.
    pub fn postpone<'a>(&mut self, replicas: impl DoubleEndedIterator<Item = &'a mut Unarchived>) {
        for taken in replicas.rev() {
            // One that has gone may have been the last to have them.
            let Some(replica) = self.replicas.get_mut(&taken.partition) else { continue };
            (replica.owes_archive, taken.has_more) = (true, true);
            (taken.runs, taken.scan) = (Vec::new(), None);
            self.local.backlogs.first_in_round = taken.partition;
            self.local.backlogs.hurried_at.get_or_insert(self.local.now);
            self.local.count("archive_records_postponed");
        }
    }

    /// For each complete replica, the last record after its mark that it has not kept, if there is one.
    pub fn unkept_records(&self) -> impl Iterator<Item = (PartitionId, RecordId)> {
        self.replicas.values().filter_map(|it| {
            let history = it.history.as_ref()?;
            let (marked, _) = mark_in(history.rows()?)?;
            let marked = spilled_in(history.rows()?).map_or(marked, |it| it.0.max(marked));
            let unkept = history.backlog.unbroken_since(history.base());
            (unkept > marked).then_some((it.partition, unkept))
        })
    }

    /// On the primary: no record above this clock is on its disk, so none has been answered for.
    pub fn synced_clock(&self, partition: PartitionId) -> u64 {
        let (is_due, replica) = (self.local.has_watermarks_due(), &self.replicas[&partition]);
        let synced = replica.leader.as_ref().filter(|_| !is_due).map(|it| it.synced.lsn);
        let history = self.history(partition);
        let clock = synced.and_then(|it| history.clock_at(it));
        clock.or_else(|| history.rows()?.clock()).unwrap_or(0)
    }

    /// On the primary: the rows as of its last durable record.
    pub fn pin_durable(&self, partition: PartitionId) -> Option<(RecordId, Rows)> {
        let replica = self.replicas.get(&partition).filter(|it| it.leader.is_some())?;
        let (at, mut rows) = replica.history.as_ref()?.pin(replica.durable()?)?;
        drop_held_files(&mut rows);
        Some((at, rows))
    }
}

/// Those after one record, which may begin earlier, and at least up to another.
fn kept_runs(
    history: &History,
    after: RecordId,
    through: RecordId,
) -> impl Iterator<Item = SharedRun> {
    let start = Some(after).filter(|&it| history.contains(it)).unwrap_or(history.base());
    let recent =
        history.runs_between(start, through.lsn).map(|(run, end)| SharedRun::copy(run, end));
    history.backlog.runs_after(after).cloned().chain(recent)
}

/// A new partition that no split has begun to fill. In an outage it may be long without its mark.
fn is_unfilled(rows: &Rows) -> bool {
    rows.spaces().next().is_none()
}

impl History {
    /// What a log that begins at `base` must be given besides.
    /// Those that have it may all be gone before their next round, as when a node is drained and stopped.
    pub(crate) fn unarchived_through(&self, base: RecordId) -> impl Iterator<Item = SharedRun> {
        let archived = match self.rows() {
            Some(rows) if is_unfilled(rows) => (self.backlog.bytes() > 0
                || self.base() == RecordId::default())
            .then(RecordId::default),
            Some(rows) => mark_in(rows).map(|(marked, _)| marked),
            None => (self.backlog.bytes() > 0).then(RecordId::default),
        };
        let is_own = self.contains(base) || base < self.base();
        let archived = archived.filter(|_| is_own);
        // What is archived may have been erased since, and must not be logged again.
        let unarchived = move |it| kept_runs(self, it, base).map(move |run| run.since(it));
        let runs = archived.into_iter().flat_map(unarchived);
        runs.map_while(move |run| run.up_to(base))
    }
}

impl Replica {
    pub fn on_backlog(&mut self, cx: &mut Local, run: RecordRun, through: RecordId) {
        if self.history.as_mut().is_some_and(|it| it.inherit_backlog(run, through)) {
            cx.count("archive_backlog_inherited");
            cx.log.append(&Entry::Backlog(self.partition, run, through));
        }
    }

    /// For a checkpoint of a replica that awaits its rows. It logs no record twice, so a later copy would
    /// not make up for what the trimmed log had.
    pub(crate) fn log_inherited_backlog(&self, cx: &mut Local) {
        let awaiting = self.history.iter().filter(|it| !it.is_complete());
        for run in awaiting.flat_map(|it| it.backlog.runs_after(RecordId::default())) {
            cx.count("archive_backlog_logged_without_rows");
            cx.log.append(&Entry::Backlog(self.partition, run.borrowed(), run.through));
        }
    }

    fn take_unarchived(&mut self, archived: RecordId, mut room: usize) -> Option<Unarchived> {
        let leads = self.leader.is_some();
        self.owes_archive = leads;
        // Or a former primary would have records whose files its rows do not yet hold.
        self.apply_tail();
        let (history, durable) = (self.history.as_ref()?, self.durable()?);
        let (marked, notes) = mark_in(history.rows()?)?;
        let archived = archived.max(marked);

        let scan = scan_after(history.rows()?.view(MARK), archived, room);
        // Its successor has those files, or will fetch them.
        (leads || scan.is_none()).then_some(())?;
        let has_sequel = |&it: &RecordId| scan.is_some() || history.contains(it);
        let start = Some(archived).filter(has_sequel).unwrap_or(history.base());
        let mut all = kept_runs(history, archived, durable);
        let mut runs = Vec::new();
        while room > 0
            && scan.is_none()
            && let Some(run) = all.next()
        {
            room = room.saturating_sub(run.bytes());
            runs.push(run);
        }
        let has_more = runs.last().is_some_and(|last| last.through < durable);
        self.owes_archive |= has_more;
        Some(Unarchived {
            partition: self.partition,
            leads,
            mark: (marked, notes.to_vec()),
            after: runs.first().map_or(start, |first| first.after),
            runs,
            has_more,
            row_bytes: history.bytes(),
            held: history.rows()?.view(HELD).runs().to_vec(),
            offered: Vec::new(),
            scan,
        })
    }
}

/// Files for the archive may take a third as much of the disk as they leave to spare.
fn weigh_files(cx: &mut Local, replicas: &Replicas, summaries: &mut Summaries, rows: u64) {
    let own = replicas.values().filter_map(Replica::rows).map(file_bytes_for_archive).sum();
    summaries.backlog_file_bytes[cx.shard.index()] = own;
    let bytes = summaries.backlog_file_bytes.iter().sum::<u64>();
    let spare = cx.backlogs.log_room.unwrap_or(u64::MAX).saturating_sub(LOG_ROOM_A_BYTE * rows);
    let has_disk = spare > 0 && bytes < cx.config.backlog_file_bytes.unwrap_or(spare / 3);
    (cx.backlogs.file_bytes, cx.backlogs.has_disk) = (bytes, has_disk);
}

/// At each tick: frees what has been archived, and then backlogs if the node has no room. One that
/// the archive or a spill is taking is kept, since its writers wait instead.
pub(crate) fn limit_backlogs(cx: &mut Context, replicas: &mut Replicas, summaries: &mut Summaries) {
    let rows = cx.ledger.rows();
    weigh_files(cx, replicas, summaries, rows);
    let (now, mut own, mut owed, mut is_moving) = (cx.now, 0, 0, false);
    let by_shard = &mut summaries.backlog_bytes;
    let histories = replicas
        .values_mut()
        .filter_map(|it| Some((it.history.as_mut()?, it.entered_at, it.owes_archive)));
    for (history, entered_at, is_owed) in histories.filter(|it| it.0.backlog.bytes() > 0) {
        history.trim_backlog();
        if now - entered_at > GRACE
            && history.rows().is_some_and(|it| !is_marked(it) && !is_unfilled(it))
        {
            history.backlog = Backlog::default();
        }
        is_moving |= now - *history.backlog.waits_since.get_or_insert(now) < GRACE;
        own += history.backlog.bytes();
        owed += if is_owed { history.backlog.bytes() } else { 0 };
    }
    (by_shard[cx.shard.index()], cx.backlogs.bytes) = (own, own);
    let (bytes, usual) = (by_shard.iter().sum::<u64>(), cx.config.backlog_bytes);
    let is_away =
        cx.backlogs.is_outage || now - *cx.backlogs.unvisited_since.get_or_insert(now) > STALL;
    let in_log = RoomInLog::of(cx.backlogs.log_room.unwrap_or(u64::MAX), rows);
    let in_memory = room_for_backlogs(usual, cx.backlogs.memory_room);
    let room = in_memory.min(in_log.usual);
    let from_outage = if is_away { bytes } else { bytes.min(cx.backlogs.from_outage) };
    if bytes <= room / 3 {
        cx.backlogs.calm_at = now;
    }
    // Bulk writers wait for the spills, while those get anywhere. Payments never do.
    let is_spilling = is_away
        && (is_moving || now - cx.backlogs.calm_at < GRACE)
        && cx.backlogs.has_disk
        && cx.may_have_files();
    let shards = u64::from(cx.shard_count);
    let pressure = &mut cx.backlogs;
    (pressure.is_away, pressure.is_spilling) = (is_away, is_spilling);
    (pressure.room, pressure.from_outage) = (room, from_outage);
    pressure.congestion = match is_away {
        true if is_spilling && bytes > room / 4 => Congestion::Unspilled,
        true if is_spilling && bytes > room / 6 => Congestion::Some,
        true => Congestion::None,
        false => Congestion::of(bytes - from_outage, room.saturating_sub(from_outage)),
    };
    pressure.is_behind = (!is_away || is_spilling) && owed * shards > (usual / 8).min(room / 6);

    // A gap in the archive is better than payments that are refused for long.
    // Writes are refused in the last sixteenth of the memory, and shipping takes about another once the store is back.
    let limit = match cx.backlogs.memory_room {
        _ if is_spilling && !cx.ledger.is_exhausted => in_memory,
        _ if cx.memory_is_short => usual / 8,
        Some(left) if left / 2 < usual => in_memory.min(usual),
        _ => in_memory,
    };
    // Small writers never wait, so what is remembered must not be all the memory that was left.
    let assured = cx.backlogs.memory_room.map_or(limit, |left| limit.min(bytes + left / 2));
    let recent = cx.backlogs.recent_room.note(assured, now);
    let limit = if is_spilling { limit.max(recent) } else { limit };
    let excess_over =
        |limit: u64| bytes.saturating_sub(limit).min(own.saturating_sub(limit / shards));
    let gone = drop_backlogs(cx, replicas, excess_over(limit), |it| is_away || it.has_stalled(now));
    // Other files may fill the disk at any moment. A store that is well has time to take what is then too much.
    let excess = excess_over(in_log.most.max(if is_away { 0 } else { SLIGHT_IN_LOG }));
    if excess <= gone {
        cx.backlogs.fitted_log_at = now;
    } else if is_away || now - cx.backlogs.fitted_log_at > GRACE {
        drop_backlogs(cx, replicas, excess - gone, |_| true);
    }
}

/// Drops whole backlogs until so many bytes have gone, and returns how many have.
fn drop_backlogs(
    cx: &mut Local,
    replicas: &mut Replicas,
    excess: u64,
    may_drop: impl Fn(&Backlog) -> bool,
) -> u64 {
    let mut dropped = 0;
    while dropped < excess {
        let backlogs = replicas.values_mut().filter_map(|it| {
            Some((!it.owes_archive, it.partition, &mut it.history.as_mut()?.backlog))
        });
        let droppable = backlogs.filter(|(.., it)| it.bytes() > 0 && may_drop(it));
        // A backup's goes first, since that leaves a gap only if it comes to lead.
        let Some((is_backup, partition, backlog)) = droppable.max_by_key(|it| (it.0, it.2.bytes()))
        else {
            break;
        };
        cx.count("archive_backlog_dropped");
        tracing::warn!(
            %partition, is_backup, bytes = backlog.bytes(), is_spilling = cx.backlogs.is_spilling,
            memory_room = cx.backlogs.memory_room, log_room = cx.backlogs.log_room,
            "the archive is away, and the node has no more room for its records; dropping some"
        );
        dropped += backlog.bytes();
        backlog.clear();
    }
    dropped
}
