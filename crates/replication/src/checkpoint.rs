//! Keeps the log short by writing the node's whole state into it again, a chunk at a time.
//!
//! There are no checkpoint files, and so no burst of writing for commits to queue behind: each
//! chunk rides in an ordinary group commit. Rows are pinned at the floor, which is never undone.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::history::History;
use crate::image::Cutter;
use crate::log::Entry;
use crate::replication::Replicas;
use crate::{CheckpointMark, PartitionId, Time};

/// A piece is written whenever as much other log has been, so a checkpoint keeps up with any load
/// and never more than doubles what the disk is given. On a quiet node, one is written this often.
const PACE: Duration = Duration::from_millis(10);
/// Nothing is added to a log that has fallen this far behind.
const STALL: Duration = Duration::from_millis(20);

/// Each group commit is padded to a whole block of the disk, which wastes about this much.
const PADDING_BYTES: u64 = 2048;

#[derive(Default)]
pub(crate) struct Checkpointer {
    /// The size of the log that the node started with, until the first checkpoint replaces it.
    pub inherited_bytes: u64,
    began_at_bytes: u64,
    ended_at_syncs: u64,
    round: Option<Round>,
}

struct Round {
    partitions: VecDeque<PartitionId>,
    rows: Option<(PartitionId, Cutter)>,
    wrote_at: Time,
    wrote_at_bytes: u64,
}

fn piece_bytes(cx: &Context) -> usize {
    cx.config.chunk_bytes / 4
}

impl Checkpointer {
    /// Begins a checkpoint if the log has grown well beyond the rows that it describes.
    pub fn consider(&mut self, cx: &mut Context, replicas: &Replicas) {
        let rows: u64 = replicas.values().flat_map(|r| &r.history).map(History::bytes).sum();
        let padding = (cx.log.syncs() - self.ended_at_syncs) * PADDING_BYTES;
        let log = self.inherited_bytes + cx.log.total_bytes() - self.began_at_bytes + padding;
        if self.round.is_none()
            && log > cx.config.checkpoint_bytes + 2 * rows
            && cx.log.try_mark(CheckpointMark::Begins)
        {
            (self.inherited_bytes, self.began_at_bytes) = (0, cx.log.total_bytes());
            cx.log.append(&Entry::Directory(cx.directory.whole()));
            let partitions = replicas.keys().copied().collect();
            self.round =
                Some(Round { partitions, rows: None, wrote_at: cx.now, wrote_at_bytes: 0 });
        }
    }

    /// Writes a chunk if one is due, and returns when the next will be.
    pub fn turn(&mut self, cx: &mut Context, replicas: &Replicas) -> Time {
        let Some(round) = &mut self.round else { return Time::NEVER };
        let (start, piece) = (cx.log.total_bytes(), piece_bytes(cx));
        if cx.now < round.wrote_at + PACE && start - round.wrote_at_bytes < piece as u64 {
            return round.wrote_at + PACE;
        }
        let due = (start - round.wrote_at_bytes).max(piece as u64 / 2);
        if cx.log.stall(cx.now) < STALL || cx.now - round.wrote_at > STALL {
            while cx.log.total_bytes() - start < due.min(cx.config.chunk_bytes as u64)
                && round.step(cx, replicas)
            {}
            (round.wrote_at, round.wrote_at_bytes) = (cx.now, cx.log.total_bytes());
        }
        let finished = round.rows.is_none() && round.partitions.is_empty();
        if finished && cx.log.try_mark(CheckpointMark::Ends) {
            cx.count("checkpoint");
            (self.round, self.ended_at_syncs) = (None, cx.log.syncs());
        }
        cx.now + PACE
    }
}

impl Round {
    /// Logs the next chunk, and returns false if there is none for now.
    fn step(&mut self, cx: &mut Context, replicas: &Replicas) -> bool {
        if self.rows.is_none() {
            let Some(partition) = self.partitions.pop_front() else { return false };
            let Some(replica) = replicas.get(&partition) else { return true };
            if replica.assembly.is_under_way() {
                // Its first chunks are in the part of the log that is to be dropped.
                self.partitions.push_back(partition);
                return false;
            }
            self.rows = replica.restate(cx).map(|cutter| (partition, cutter));
        }
        if let Some((partition, cutter)) = &mut self.rows {
            let chunk = cutter.next(piece_bytes(cx)).expect("the last chunk ends the image");
            let (partition, last) = (*partition, chunk.last);
            cx.log.append(&Entry::Chunk(partition, chunk));
            self.rows.take_if(|_| last);
        }
        true
    }
}
