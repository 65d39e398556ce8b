//! The queue in which the writes of a node's shards become one log.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crate::log::RedoPoint;
use crate::log::budget::Budget;
use crate::log::erasure::Renewals;
use crate::{ClusterVersion, LogWrite, ShardId, Time, WriteNumber};

/// Each group commit is padded to a whole block of the disk, which wastes about this much.
const PADDING_BYTES: u64 = 2048;

/// It has a lock of its own, which a shard takes a few times in a turn, however many records it logs.
pub struct LogQueue(Mutex<Queue>);

#[derive(Default)]
pub(super) struct Queue {
    version: u16,
    /// Where the next write will go.
    pub end: RedoPoint,
    /// Where each shard needs the log from, and where the disk was last told that it is needed from.
    pub needed: Vec<RedoPoint>,
    kept: RedoPoint,
    pub checkpoint_bytes: u64,
    pub budget: Budget,
    pub renewals: Renewals,
    /// Whether the next fsync may be for a checkpoint's sake alone.
    pub padding_is_exempt: bool,
    /// Since when another node on this machine has waited for the disk. Cleared by the next fsync.
    pub suspected_at: Option<Time>,
    pub issued: WriteNumber,
    /// When each write that is not yet fsynced was issued, oldest first.
    pub unsynced: VecDeque<Time>,
    unpolled: VecDeque<LogWrite>,
    /// For the health monitor, which needs them in order: how long each fsync's oldest write had
    /// waited, and when it ended.
    pub samples: Vec<(Duration, Time)>,
}

impl LogQueue {
    pub(crate) fn continuing(end: RedoPoint, shards: usize) -> LogQueue {
        let needed = vec![RedoPoint::default(); shards];
        LogQueue(Mutex::new(Queue { end, needed, ..Queue::default() }))
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("a panic under the log's lock ends the process")
    }

    /// The next write. Only one thread may poll, or the writes could reach the disk out of order.
    pub fn poll(&self) -> Option<LogWrite> {
        self.lock().unpolled.pop_front()
    }

    /// Polls all that there are.
    pub fn take_all(&self) -> VecDeque<LogWrite> {
        std::mem::take(&mut self.lock().unpolled)
    }

    pub fn is_empty(&self) -> bool {
        self.lock().unpolled.is_empty()
    }
}

impl Queue {
    fn needed_by_any(&self) -> RedoPoint {
        *self.needed.iter().min().expect("a node has a shard")
    }

    pub fn can_trim(&self) -> bool {
        self.needed_by_any().writes > self.kept.writes
    }

    /// `bytes` starts with room for the version.
    pub fn push(
        &mut self,
        shard: ShardId,
        version: ClusterVersion,
        mut bytes: Vec<u8>,
        is_only_copy: bool,
        now: Time,
    ) -> WriteNumber {
        // The last write's version is the log's, and this shard may not have heard that it has risen.
        self.version = self.version.max(version.0);
        bytes[..2].copy_from_slice(&self.version.to_le_bytes());
        self.issued.0 += 1;
        self.unsynced.push_back(now);
        let trims = self.can_trim();
        (self.end, self.kept) = (self.end.after(&bytes), self.needed_by_any());
        let keep = trims.then(|| self.end.writes - self.kept.writes);
        self.unpolled.push_back(LogWrite { number: self.issued, shard, bytes, keep, is_only_copy });
        self.issued
    }

    /// How long the oldest write has waited for the disk.
    pub fn wait(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |&issued| now - issued)
    }

    /// Every shard reports each fsync. Only the first report counts.
    pub fn set_synced(&mut self, write: WriteNumber, now: Time) {
        let later = self
            .issued
            .0
            .checked_sub(write.0)
            .expect("the disk synced a write that was never issued");
        let Some(count @ 1..) = self.unsynced.len().checked_sub(later as usize) else { return };
        self.samples.push((self.wait(now), now));
        self.suspected_at = None;
        if !std::mem::take(&mut self.padding_is_exempt) {
            self.end.bytes += PADDING_BYTES;
        }
        self.unsynced.drain(..count);
        self.budget.on_synced(count);
    }
}
