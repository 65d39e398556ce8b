//! Keeps the log short by writing the node's state into it again, a chunk at a time.
//!
//! There are no checkpoint files, and so no burst of writing for commits to queue behind: each
//! chunk rides in an ordinary group commit. Rows are pinned at the floor, which is never undone.
//!
//! Nor are there rounds. The directory and each replica have a *bookmark*, from which on the log
//! says all about them. The one with the oldest is restated, and the log is dropped up to the next.
//! So the log stays near its limit, instead of swinging between that and twice as much.

use std::time::Duration;

use crate::context::Context;
use crate::history::History;
use crate::image::Cutter;
use crate::log::{Bookmark, Entry};
use crate::replica::Replicas;
use crate::transfer::slice_bytes;
use crate::{PartitionId, Time};

/// A piece is written whenever as much other log has been, so a checkpoint keeps up with any load
/// and never more than doubles what the disk is given. On a quiet node, one is written this often.
const PACE: Duration = Duration::from_millis(10);
/// Nothing is added to a log that has fallen this far behind.
const STALL: Duration = Duration::from_millis(20);
/// The most that one turn adds, after a turn that wrote as much itself.
const CHUNKS_A_TURN: u64 = 16;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Subject {
    Directory,
    Replica(PartitionId),
}

#[derive(Default)]
pub(crate) struct Checkpointer {
    directory: Bookmark,
    /// What is to be restated, the oldest last.
    due: Vec<Subject>,
    /// The rows being written, and their replica's bookmark once they are.
    rows: Option<(PartitionId, Bookmark, Cutter)>,
    wrote_at: Time,
    wrote_at_bytes: u64,
}

impl Checkpointer {
    pub fn new(directory: Bookmark) -> Checkpointer {
        Checkpointer { directory, ..Checkpointer::default() }
    }

    /// Lets go of the log that nothing needs, and decides what to restate next.
    pub fn consider(&mut self, cx: &mut Context, replicas: &Replicas) {
        let subjects = replicas.iter().map(|(&partition, replica)| {
            let bytes = replica.history.as_ref().map_or(0, History::bytes);
            (replica.bookmark, Subject::Replica(partition), bytes)
        });
        let mut subjects: Vec<_> =
            subjects.chain([(self.directory, Subject::Directory, 0)]).collect();
        subjects.sort_unstable();
        cx.log.keep_from(subjects[0].0);

        // One is due if the log would be too long by the time that it and the older ones are done.
        let arriving = replicas.values().map(|replica| replica.assembly.bytes());
        let rows: u64 = subjects.iter().map(|&(.., bytes)| bytes).chain(arriving).sum();
        let (limit, mut end) = (cx.config.checkpoint_bytes + 2 * rows, cx.log.bytes());
        let mut count = 0;
        for (rank, (bookmark, _, bytes)) in subjects.iter().enumerate() {
            end += bytes;
            if end - bookmark.bytes > limit {
                count = rank + 1;
            }
        }
        if self.is_idle() {
            self.wrote_at_bytes = cx.log.bytes();
        }
        let under_way = self.rows.as_ref().map(|(partition, ..)| Subject::Replica(*partition));
        let due = subjects[..count].iter().rev().map(|&(_, subject, _)| subject);
        self.due = due.filter(|&subject| Some(subject) != under_way).collect();
    }

    fn is_idle(&self) -> bool {
        self.rows.is_none() && self.due.is_empty()
    }

    /// Writes a chunk if one is due, and returns when the next will be.
    pub fn turn(&mut self, cx: &mut Context, replicas: &mut Replicas) -> Time {
        if self.is_idle() {
            return Time::NEVER;
        }
        let (start, piece) = (cx.log.bytes(), slice_bytes(cx) as u64);
        if cx.now < self.wrote_at + PACE && start - self.wrote_at_bytes < piece {
            return self.wrote_at + PACE;
        }
        let owed = (start - self.wrote_at_bytes).clamp(piece / 2, CHUNKS_A_TURN * 4 * piece);
        if cx.log.stall(cx.now) < STALL || cx.now - self.wrote_at > STALL {
            while cx.log.bytes() - start < owed && self.step(cx, replicas) {}
            *cx.counts.entry("checkpoint bytes").or_default() += cx.log.bytes() - start;
            cx.log.excuse_padding();
            (self.wrote_at, self.wrote_at_bytes) = (cx.now, cx.log.bytes());
        }
        cx.now + PACE
    }

    /// Logs the next chunk, and returns false if there is none for now.
    fn step(&mut self, cx: &mut Context, replicas: &mut Replicas) -> bool {
        if self.rows.is_none() && !self.begin_next(cx, replicas) {
            return false;
        }
        if let Some((partition, bookmark, cutter)) = &mut self.rows {
            let chunk = cutter.next(slice_bytes(cx)).expect("the last chunk ends the image");
            let last = chunk.last;
            cx.log.append(&Entry::Chunk(*partition, chunk));
            if let Some(replica) = replicas.get_mut(partition).filter(|_| last) {
                cx.count("checkpoint");
                replica.bookmark = replica.bookmark.max(*bookmark);
            }
            self.rows.take_if(|_| last);
        }
        true
    }

    /// Restates the next subject but for its rows, and returns false if there is none for now.
    fn begin_next(&mut self, cx: &mut Context, replicas: &mut Replicas) -> bool {
        let bookmark = cx.log.bookmark();
        match self.due.pop() {
            None => return false,
            Some(Subject::Directory) => {
                cx.log.append(&Entry::Directory(cx.directory.whole()));
                self.directory = bookmark;
            }
            Some(Subject::Replica(partition)) => {
                let replica = replicas.get_mut(&partition).filter(|r| r.can_restate());
                let Some(replica) = replica else { return true };
                match replica.restate(cx) {
                    Some(cutter) => self.rows = Some((partition, bookmark, cutter)),
                    None => replica.bookmark = bookmark,
                }
            }
        }
        true
    }
}
