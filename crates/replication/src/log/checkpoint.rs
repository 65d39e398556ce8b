//! Incremental checkpoints, which bound the log by writing the node's state into it again, a chunk
//! at a time.
//!
//! There are no checkpoint files: each chunk is part of an ordinary group commit. Other writes set the
//! pace, and [a budget](super::budget) bounds what a commit can wait behind. Snapshots are taken at the
//! commit point, which is never rolled back.
//!
//! The directory and each replica have their own *redo point*, from which the log fully describes
//! them. The one with the oldest is checkpointed, and the log is trimmed up to the next. So the log
//! stays near its limit, instead of swinging between that and twice as much.

use std::time::Duration;

use crate::context::Context;
use crate::log::erasure::Erasure;
use crate::log::snapshot::SnapshotReader;
use crate::log::{Entry, RedoPoint};
use crate::replica::transfer::{RebuildPressure, Transfers, slice_bytes};
use crate::replica::{Replica, Replicas};
use crate::shard::Local;
use crate::shard::summaries::Summaries;
use crate::timeouts::TICK;
use crate::{PartitionId, Replication, Time};

/// The most that one turn adds. The turns that follow pay the rest of the debt.
const MAX_CHUNKS_PER_TURN: u64 = 16;
const CATCH_UP_GAP: Duration = Duration::from_micros(500);
/// How many times its usual pace a checkpoint goes at most, once the log is far past its limit.
const MOST_HASTE: f64 = 3.0;

const LEAST_BYTES_BETWEEN: u64 = 4 << 20;
/// About what each takes in the log.
const ANCESTOR_BYTES: u64 = 16;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Subject {
    Directory,
    Replica(PartitionId),
}

#[derive(Default)]
pub(crate) struct Checkpointer {
    /// Only on the first shard, which checkpoints it.
    directory: Option<RedoPoint>,
    /// How many bytes this shard checkpoints for each other byte in the node's log.
    pace: f64,
    /// The most that the disk can hold of the log, if that is known.
    disk_bytes: Option<u64>,
    /// What is to be checkpointed, the oldest last.
    due: Vec<Subject>,
    /// The rows being written, and their replica's redo point once they are.
    rows: Option<(PartitionId, RedoPoint, SnapshotReader)>,
    /// The node's other bytes when those rows were pinned.
    pinned_at_bytes: u64,
    /// Writes copy the rows that are pinned. After so many bytes of them it hurries, lest they fill the node.
    unhurried_bytes: u64,
    wrote_at: Time,
    wrote_at_bytes: u64,
    /// What earlier turns owed, and have yet to write.
    debt: u64,
    /// Whether the log is past its limit, so that a quiet node does not wait for more writes.
    is_late: bool,

    /// The node's other bytes when they had last grown much, and where the log ended then. What has been
    /// checkpointed since would free nothing if it were checkpointed again.
    last_growth: (u64, RedoPoint),
    /// What this shard had logged when it last judged the room.
    judged_at_bytes: u64,
    pub erasure: Erasure,
}

impl Checkpointer {
    pub fn new(directory: Option<RedoPoint>) -> Checkpointer {
        Checkpointer { directory, ..Checkpointer::default() }
    }

    /// Releases the log before the oldest redo point, and decides what to checkpoint next.
    pub fn consider(
        &mut self,
        cx: &mut Context,
        replicas: &Replicas,
        transfers: &Transfers,
        Summaries { row_bytes, tail_bytes, .. }: &mut Summaries,
    ) {
        let subjects = replicas.iter().map(|(&partition, replica)| {
            let bytes = replica.history.as_ref().map_or(0, |it| it.bytes() + it.backlog.bytes());
            (replica.redo_point, Subject::Replica(partition), bytes)
        });
        let ancestors = cx.directory.ancestors.len() as u64 * ANCESTOR_BYTES;
        let mut subjects: Vec<_> =
            subjects.chain(self.directory.map(|it| (it, Subject::Directory, ancestors))).collect();
        subjects.sort_unstable();
        let next = cx.log.redo_point();
        cx.log.keep_from(subjects.first().map_or(next, |oldest| oldest.0));

        // One is due if the log would be too long by the time that it and the older ones are done.
        let arriving = replicas.values().map(|replica| replica.receiver.bytes());
        let own: u64 = subjects.iter().map(|&(.., bytes)| bytes).chain(arriving).sum();
        row_bytes[cx.shard.index()] = own;
        let rows: u64 = row_bytes.iter().sum();
        let between = (cx.config.checkpoint_bytes + rows).min(self.room_beside(rows));
        let (limit, mut end) = (rows + between, next.bytes);
        let (mut count, mut overdue, renewed_at) = (0, 0, cx.log.renewed_at());
        for (rank, (redo_point, _, bytes)) in subjects.iter().enumerate() {
            // The other shards checkpoint their shares meanwhile.
            end += (*bytes as f64 * (rows + 1) as f64 / (own + 1) as f64) as u64;
            if end - redo_point.bytes > limit {
                count = rank + 1;
            }
            if *redo_point < renewed_at {
                (count, overdue) = (rank + 1, overdue + bytes);
            }
            // A burst has taken the log past its limit.
            if next.bytes - redo_point.bytes > limit + LEAST_BYTES_BETWEEN {
                overdue += bytes;
            }
        }
        let length = subjects.first().map_or(0, |oldest| next.bytes - oldest.0.bytes);
        let excess = length.saturating_sub(limit + LEAST_BYTES_BETWEEN);
        let haste = MOST_HASTE.min(1.0 + 2.0 * excess as f64 / between as f64);
        self.pace = haste * (own + 1) as f64 / (rows.min(between) + 1) as f64;
        if self.is_idle() {
            (self.wrote_at_bytes, self.debt) = (cx.log.foreground_bytes(), 0);
        }
        tail_bytes[cx.shard.index()] = replicas.values().map(Replica::uncommitted_bytes).sum();
        self.judge_room(cx, rows, tail_bytes.iter().sum());
        if cx.log_is_full {
            // Only the node's oldest frees any room, and that may have to wait for its rows.
            let oldest = cx.log.needed_by_node();
            count = subjects.iter().take_while(|it| it.0 <= oldest).count();
            overdue = subjects[..count].iter().map(|&(.., bytes)| bytes).sum();
            cx.tick_soon();
        }
        self.is_late = overdue > 0;
        self.unhurried_bytes = cx.ledger.part(1).saturating_sub(cx.ledger.rows()) / 4;
        cx.rebuild_pressure = match cx.log_is_full {
            true => RebuildPressure::Full,
            false => RebuildPressure::of(replicas, transfers, own, self.is_late, cx.ledger),
        };
        let under_way = self.rows.as_ref().map(|(partition, ..)| Subject::Replica(*partition));
        let due = subjects[..count].iter().rev().map(|&(_, subject, _)| subject);
        self.due = due.filter(|&subject| Some(subject) != under_way).collect();
    }

    /// Makes writers wait while checkpoints are so far behind that the disk might not hold them.
    /// One replica of any shard holds back the whole log, as it does while its rows are being copied.
    /// The `tails` count twice, since a checkpoint logs them again.
    fn judge_room(&mut self, cx: &mut Local, rows: u64, tails: u64) {
        self.judged_at_bytes = cx.log.own_bytes();
        let (end, written) = (cx.log.redo_point(), cx.log.foreground_bytes());
        if written > self.last_growth.0 + LEAST_BYTES_BETWEEN {
            self.last_growth = (written, end);
        }
        let most = rows + self.room_beside(rows) / 4 * 5 + LEAST_BYTES_BETWEEN;
        let oldest = cx.log.needed_by_node();
        let is_full =
            oldest < self.last_growth.1 && end.bytes.saturating_sub(oldest.bytes) + tails > most;
        if is_full && !cx.log_is_full {
            cx.count("log_full");
        }
        cx.log_is_full = is_full;
    }

    /// How many other bytes the disk can hold beside one checkpoint of the rows. Their padding is only
    /// estimated, so they may take over twice as much. The floor keeps checkpoints from running for ever.
    fn room_beside(&self, rows: u64) -> u64 {
        let left = self.disk_bytes.unwrap_or(u64::MAX).saturating_sub(rows);
        (left / 3).max(rows / 2 + LEAST_BYTES_BETWEEN)
    }

    pub fn is_writing(&self, partition: PartitionId) -> bool {
        self.rows.as_ref().is_some_and(|(it, ..)| *it == partition)
    }

    /// Whether it is still writing rows that it pinned by then.
    pub fn is_writing_since(&self, point: RedoPoint) -> bool {
        self.rows.as_ref().is_some_and(|(_, began, _)| *began <= point)
    }

    fn is_idle(&self) -> bool {
        self.rows.is_none() && self.due.is_empty()
    }

    /// Writes a chunk if one is due, and returns when the next will be. Only `log_directory` needs
    /// the node's lock.
    pub fn turn(
        &mut self,
        cx: &mut Local,
        replicas: &mut Replicas,
        log_directory: &impl Fn(&mut Local),
    ) -> Time {
        if self.disk_bytes.is_some_and(|it| cx.log.own_bytes() - self.judged_at_bytes > it / 64) {
            cx.tick_soon();
        }
        if self.is_idle() {
            return Time::NEVER;
        }
        let (start, piece) = (cx.log.own_bytes(), slice_bytes(cx) as u64);
        // Paced one for one with other log bytes, so it keeps up with any load and at most doubles
        // the writes; faster only once the log is too long. An idle node goes by time.
        let written = cx.log.foreground_bytes().saturating_sub(self.wrote_at_bytes);
        let debt = self.debt + (written as f64 * self.pace) as u64;
        let most = MAX_CHUNKS_PER_TURN * 4 * piece;
        let since_pinned = cx.log.foreground_bytes().saturating_sub(self.pinned_at_bytes);
        let is_free = self.is_late && (cx.log_is_full || cx.log.is_quiet(cx.now))
            || self.rows.is_some() && since_pinned > self.unhurried_bytes;
        let wanted = if is_free { most } else { debt.min(most) };
        if cx.now < self.wrote_at + 2 * TICK && wanted < piece {
            return self.wrote_at + 2 * TICK;
        }

        let granted = cx.log.reserve_background(wanted.max(piece / 2), cx.now);
        if granted == 0 {
            return cx.now + CATCH_UP_GAP;
        }
        while cx.log.own_bytes() - start < granted && self.step(cx, replicas, log_directory) {}
        let bytes = cx.log.own_bytes() - start;
        cx.count_by("checkpoint_bytes", bytes);
        cx.log.count_as_checkpoint(granted, bytes);

        (self.wrote_at, self.wrote_at_bytes) = (cx.now, cx.log.foreground_bytes());
        self.debt = debt.saturating_sub(bytes);
        let has_more = (is_free || self.debt >= piece) && !self.is_idle();
        cx.now + if has_more { CATCH_UP_GAP } else { 2 * TICK }
    }

    /// Logs the next chunk, and returns false if there is none for now.
    fn step(
        &mut self,
        cx: &mut Local,
        replicas: &mut Replicas,
        log_directory: &impl Fn(&mut Local),
    ) -> bool {
        if self.rows.is_none() && !self.begin_next(cx, replicas, log_directory) {
            return false;
        }
        if let Some((partition, redo_point, reader)) = &mut self.rows {
            if let Some(run) = reader.backlog.pop_front() {
                cx.log.append(&Entry::Backlog(*partition, run.borrowed(), run.through));
                return true;
            }
            let chunk = reader.next(slice_bytes(cx)).expect("the last chunk ends the snapshot");
            let last = chunk.last;
            cx.log.append(&Entry::Chunk(*partition, chunk));
            if let Some(replica) = replicas.get_mut(partition).filter(|_| last) {
                cx.count("checkpoint");
                if self.is_late || self.debt > LEAST_BYTES_BETWEEN {
                    // The log is trimmed at a tick.
                    cx.tick_soon();
                }
                replica.redo_point = replica.redo_point.max(*redo_point);
            }
            self.rows.take_if(|_| last);
        }
        true
    }

    /// Logs the next subject's metadata, and returns false if nothing is due.
    fn begin_next(
        &mut self,
        cx: &mut Local,
        replicas: &mut Replicas,
        log_directory: &impl Fn(&mut Local),
    ) -> bool {
        let redo_point = cx.log.redo_point();
        match self.due.pop() {
            None => return false,
            Some(Subject::Directory) => {
                log_directory(cx);
                self.directory = Some(redo_point);
            }
            Some(Subject::Replica(partition)) => {
                let replica = replicas.get_mut(&partition).filter(|r| r.can_checkpoint());
                let Some(replica) = replica else { return true };
                self.pinned_at_bytes = cx.log.foreground_bytes();
                match replica.checkpoint(cx) {
                    Some(reader) => self.rows = Some((partition, redo_point, reader)),
                    None => replica.redo_point = redo_point,
                }
            }
        }
        true
    }
}

impl Replication {
    /// Checkpoints come more often if the log would otherwise grow beyond this.
    pub fn set_log_room(&mut self, bytes: u64) {
        self.checkpointer.disk_bytes = Some(bytes);
        self.local.backlogs.log_room = Some(bytes);
    }
}

pub(crate) fn log_directory(cx: &mut Context) {
    cx.local.log.append(&Entry::Directory(cx.directory.whole()));
    cx.local.log.append(&Entry::Ancestors(cx.directory.ancestors.clone()));
    cx.log_starts();
    cx.log_listings();
    // A replay that starts here would skip any later change that got ahead of it.
    cx.must_submit = true;
}
