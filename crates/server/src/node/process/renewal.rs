//! The disk thread's part in `CHECKPOINT`: it reads the key file again, and moves the log to new files.

use shardline_replication::{LogQueue, WriteNumber};
use shardline_wal::Renewal;

use super::Log;

/// Follows the renewal that is under way.
#[derive(Default)]
pub struct Renewer {
    /// Its number, and whether the shards have been told to checkpoint.
    current: Option<(u64, bool)>,
}

impl Renewer {
    /// After each write.
    pub fn advance(&mut self, log: &mut Log, queue: &LogQueue, synced: WriteNumber) {
        match (log.files.renewal(), &mut self.current) {
            (Some(Renewal::AwaitsNewFile), Some(_)) => {}
            (Some(Renewal::HasOldFiles), Some((_, is_told))) => {
                if !std::mem::replace(is_told, true) {
                    queue.note_new_files();
                }
            }
            (Some(Renewal::Done), Some((number, _))) => {
                queue.end_renewal(*number, Ok(log.key().map(|it| it.to_string())));
                self.current = None;
            }
            // A log that was opened again after a full disk has forgotten its renewal.
            (None, _) | (_, None) => {
                self.current = None;
                let Some(number) = queue.renewal_wanted(synced) else { return };
                match log.read_keys_again() {
                    Ok(()) => {
                        log.files.begin_renewal();
                        self.current = Some((number, false));
                    }
                    Err(error) => queue.end_renewal(number, Err(format!("{error:#}"))),
                }
            }
        }
    }
}
