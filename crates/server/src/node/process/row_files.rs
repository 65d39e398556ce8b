//! Every place in a node's directory that can have rows, and what takes erased ones out of it.
//!
//! | Place | What does |
//! |---|---|
//! | `log/segment-*` | `CHECKPOINT` renews the log |
//! | `log/cold` | `CHECKPOINT` merges the files |
//! | `log/thinned`, `log/cold/*/*.unfinished` | They are drafts, which a start deletes |
//! | `log/set-aside-*` | `CHECKPOINT`, if [no partition can need it](super::set_aside); else the operator |
//! | The other logs, below | The operator, since each may be all that is left of some commits |
//!
//! The audit log can quote statements, and is meant to stay.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::directory::{LEAVING, NEXT_LOG};

/// Followed by a number.
pub const BEFORE_RESTORE: &str = "log-before-restore-";
/// A restore that is being loaded. A start deletes it.
pub const RESTORING: &str = "log-restoring";
/// Followed by the copy's id.
pub const STANDBY_COPY: &str = "standby-copy-";
/// How their names begin.
const OTHER_LOGS: [&str; 5] = [BEFORE_RESTORE, RESTORING, STANDBY_COPY, NEXT_LOG, LEAVING];

/// Deletes what a renewal of the log may, and returns what it must leave.
pub fn tidy(log: &Path) -> io::Result<Vec<PathBuf>> {
    super::set_aside::delete_needless();
    let mut kept = Vec::from_iter(shardline_wal::set_aside_logs(log)?.into_iter().map(|it| it.0));
    for entry in fs::read_dir(log.with_file_name("."))? {
        let name = entry?.file_name();
        if OTHER_LOGS.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes())) {
            kept.push(log.with_file_name(name));
        }
    }
    kept.sort();
    Ok(kept)
}
