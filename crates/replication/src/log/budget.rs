//! Bounds the background bytes that a commit can wait behind.
//!
//! Checkpoints share the log with commits, and so their fsyncs. Background bytes may be queued only
//! while few of them await the disk, counted over all of a node's shards. Each fsync frees that
//! allowance again, so a quicker disk takes more of them in a second.
//!
//! The allowance grows with the other bytes that are queued. So a bulk writer waits for the checkpoints
//! that it causes, and cannot outrun them. `journal/background-bytes.md` has the measurements.

use std::collections::VecDeque;

use crate::Time;
use crate::timeouts::TICK;

/// Beside commits. A disk writes this in a small part of the time that an fsync takes anyway.
const BUSY_BYTES: u64 = 128 << 10;
/// While nothing else is written. The next commit may still find this much ahead of it.
const QUIET_BYTES: u64 = 2 << 20;
/// For each other byte that awaits the disk.
const BYTES_PER_FOREGROUND_BYTE: u64 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Bytes {
    pub foreground: u64,
    pub background: u64,
}

#[derive(Default)]
pub(super) struct Budget {
    /// Of each write that is not yet fsynced, oldest first.
    writes: VecDeque<Bytes>,
    /// Their sum, and the background bytes that shards have reserved but not yet queued.
    unsynced: Bytes,
    foreground_at: Time,
}

impl Budget {
    pub fn is_quiet(&self, now: Time) -> bool {
        self.unsynced.foreground == 0 && now >= self.foreground_at + 2 * TICK
    }

    /// Grants as much as there is room for. `buffered` is what the caller's next write has besides.
    pub fn reserve(&mut self, wanted: u64, buffered: u64, now: Time) -> u64 {
        let least = if buffered == 0 && self.is_quiet(now) { QUIET_BYTES } else { BUSY_BYTES };
        let allowed = least + BYTES_PER_FOREGROUND_BYTE * (self.unsynced.foreground + buffered);

        let granted = wanted.min(allowed.saturating_sub(self.unsynced.background));
        self.unsynced.background += granted;
        granted
    }

    /// Entries are not cut to fit, so more may be used than was reserved.
    pub fn settle(&mut self, reserved: u64, used: u64) {
        self.unsynced.background = self.unsynced.background - reserved + used;
    }

    pub fn on_queued(&mut self, write: Bytes, now: Time) {
        self.unsynced.foreground += write.foreground;
        if write.foreground > 0 {
            self.foreground_at = now;
        }
        self.writes.push_back(write);
    }

    pub fn on_synced(&mut self, writes: usize) {
        for write in self.writes.drain(..writes) {
            self.unsynced.foreground -= write.foreground;
            self.unsynced.background -= write.background;
        }
    }
}
