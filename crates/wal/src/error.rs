//! What can go wrong, in words for an operator.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the log in {directory} is in use by another process")]
    Locked { directory: PathBuf },

    #[error(
        "the log in {directory} has format {found}, but this program reads format {supported}. \
         Nothing has been changed. To move its data, start the cluster with the release that wrote \
         it, run that release's `shardline backup`, and load the backup into a new cluster with \
         this release's `shardline restore`"
    )]
    Version { directory: PathBuf, found: u32, supported: u32 },

    /// Something that was synced is gone or changed. Nothing of this log should be trusted.
    #[error("the log is damaged: {path} {problem}")]
    Damaged { path: PathBuf, problem: String },

    #[error("the disk is full: could not {action} {path}")]
    DiskFull { action: &'static str, path: PathBuf },

    #[error("could not {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },

    /// After a failed write or sync nobody knows what the disk holds, and a second sync may report
    /// success for data that the kernel has dropped. Only opening the log again finds out.
    #[error("the log takes no more writes after an earlier failure")]
    Stopped,
}

impl Error {
    pub(crate) fn damaged(path: &Path, problem: impl Into<String>) -> Error {
        Error::Damaged { path: path.to_owned(), problem: problem.into() }
    }
}

pub trait Context<T> {
    /// Says what was being done, to complete "could not …".
    fn context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Context<T> for io::Result<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                Error::DiskFull { action, path: path.to_owned() }
            }
            _ => Error::Io { action, path: path.to_owned(), cause },
        })
    }
}
