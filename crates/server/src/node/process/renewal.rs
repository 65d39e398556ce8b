//! The disk thread's part in `CHECKPOINT`: it reads the key file again, moves the log to new files, and
//! sees to [the other files with rows](super::row_files).

use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use shardline_replication::{LogQueue, WriteNumber};
use shardline_wal::Renewal;

use super::{Log, row_files};

/// Follows the renewal that is under way.
#[derive(Default)]
pub struct Renewer(Option<Current>);

struct Current {
    number: u64,
    /// Whether the shards have been told to checkpoint.
    is_told: bool,
    allocated_bytes: u64,
    /// On a thread of its own, or commits would wait for it.
    tidying: JoinHandle<io::Result<Vec<PathBuf>>>,
}

impl Renewer {
    /// After each write.
    pub fn advance(&mut self, log: &mut Log, path: &Path, queue: &LogQueue, synced: WriteNumber) {
        let Some(mut current) = self.0.take() else {
            let Some(number) = queue.renewal_wanted(synced) else { return };
            match Current::begin(number, log, path) {
                Ok(current) => self.0 = Some(current),
                Err(error) => queue.end_renewal(number, Err(format!("{error:#}"))),
            }
            return;
        };
        let earlier = std::mem::replace(&mut current.allocated_bytes, log.files.allocated_bytes());
        queue.note_freed(earlier.saturating_sub(current.allocated_bytes));
        match log.files.renewal() {
            Some(Renewal::HasOldFiles) if !std::mem::replace(&mut current.is_told, true) => {
                queue.note_new_files()
            }
            Some(Renewal::Done) if current.tidying.is_finished() => return current.end(log, queue),
            Some(_) => {}
            // A log that was opened again after a full disk has forgotten its renewal.
            None => return queue.end_renewal(current.number, Err("the disk is full".into())),
        }
        self.0 = Some(current);
    }
}

impl Current {
    fn begin(number: u64, log: &mut Log, path: &Path) -> Result<Current> {
        log.read_keys_again()?;
        let path = path.to_owned();
        let tidying = thread::Builder::new().spawn(move || row_files::tidy(&path));
        let tidying = tidying.context("could not start a thread")?;
        log.files.begin_renewal();
        Ok(Current { number, is_told: false, allocated_bytes: 0, tidying })
    }

    fn end(self, log: &Log, queue: &LogQueue) {
        let outcome = match self.tidying.join().expect("a panic aborts") {
            Ok(kept) => {
                queue.note_kept_files(kept.iter().map(|it| it.display().to_string()).collect());
                Ok(log.key().map(|it| it.to_string()))
            }
            Err(error) => Err(format!("the node's directory cannot be listed: {error}")),
        };
        queue.end_renewal(self.number, outcome);
    }
}
