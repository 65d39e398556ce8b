//! Tells the node when its disk is nearly full, so that it refuses new rows instead of stopping.
//!
//! The log reuses its own files, so free space alone says little. What counts is how many bytes of rows
//! it could go on checkpointing, in those files and the free space together.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use shardline_transaction::DiskRoom;
use tracing::{info, warn};

use crate::node::shard::Room;

/// A log usually takes two to three times its rows. The rest is for those of a neighbour that fails.
const LOG_BYTES_PER_ROW_BYTE: u64 = 4;

/// Files of cold rows may take this much of their room. The rest is for merges, and for the rows that change.
const FILES_PERCENT: u64 = 85;

/// What files must leave free, so that the log can double, or take half as much again as its rows should need.
pub fn reserve_for_log(allocated: u64, rows: u64) -> u64 {
    let needed = rows * LOG_BYTES_PER_ROW_BYTE * 3 / 2;
    allocated.min(needed.saturating_sub(allocated)) + 2 * shardline_wal::SEGMENT_BYTES
}

pub struct DiskWatch {
    directory: File,
    is_short: Cell<bool>,
    /// The size of a damaged log that will be deleted once its partitions have been rebuilt.
    pub reclaimable: Cell<u64>,
    /// Whether damaged logs, of this start or of earlier ones, take a good part of the disk's room.
    pub has_large_damaged_log: Cell<bool>,
}

impl DiskWatch {
    pub fn new(log_directory: &Path) -> io::Result<DiskWatch> {
        let directory = File::open(log_directory)?;
        let (is_short, reclaimable, has_large_damaged_log) = Default::default();
        Ok(DiskWatch { directory, is_short, reclaimable, has_large_damaged_log })
    }

    pub fn is_short(&self) -> bool {
        self.is_short.get()
    }

    /// None if the file system has no size, or does not tell.
    #[expect(unsafe_code, reason = "rustix bypasses libc, where tests put in a smaller disk")]
    pub fn free_bytes(&self) -> Option<u64> {
        // SAFETY: it is a struct of integers, and the call writes to nothing else.
        let (status, system) = unsafe {
            let mut system: libc::statvfs = std::mem::zeroed();
            (libc::fstatvfs(self.directory.as_raw_fd(), &mut system), system)
        };
        // A new segment takes an inode, and so does the manifest that lists it.
        let lacks_inodes = system.f_files > 0 && system.f_favail < 2;
        let blocks = if lacks_inodes { 0 } else { system.f_bavail };
        (status == 0 && system.f_blocks > 0).then(|| blocks.saturating_mul(system.f_frsize))
    }

    /// Lowers the room that memory leaves to what the disk can hold. `allocated` is for the log's files, and
    /// `files` for those of cold rows, on a node that flushes any.
    pub fn restrict(&self, room: Room, allocated: u64, rows: u64, files: Option<u64>) -> Room {
        let Some(free) = self.free_bytes() else { return room };
        let for_log = free.saturating_add(allocated).saturating_sub(shardline_wal::OVERHEAD_BYTES);
        let capacity = for_log / LOG_BYTES_PER_ROW_BYTE;
        let spare = free.saturating_sub(reserve_for_log(allocated, rows));
        let for_files = files.map(|it| spare.saturating_add(it) / 100 * FILES_PERCENT);
        let is_short = rows >= capacity || files > for_files;
        match (self.is_short.replace(is_short), is_short) {
            (false, true) => {
                warn!(free, rows, "the disk is nearly full; refusing writes that add data")
            }
            (true, false) => {
                info!(free, rows, "the disk has room again; taking writes that add data")
            }
            _ => {}
        }
        // While they commit they are there twice, and the backup replicas take as much again.
        let for_transactions = (for_log / 2).saturating_sub(rows) / 4;
        // A rebuild must not wait for the room that only its own end frees. But its rows must fit twice meanwhile.
        let for_copies = capacity + self.reclaimable.get() / LOG_BYTES_PER_ROW_BYTE;
        Room {
            row_capacity: room.row_capacity.min(for_copies).min(for_log / 2),
            disk: DiskRoom { for_log, for_transactions, for_files, is_short },
            ..room
        }
    }
}
