//! The log's directory: the names of its files, and the lock that keeps a second process out.
//!
//! Files with other names are left alone.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use crate::error::{Context, Error, Result};

pub const MANIFEST: &str = "manifest";
const ASIDE_PREFIX: &str = "set-aside-";
const SEGMENT_PREFIX: &str = "segment-";

/// Holds the lock until it is dropped, or the process ends.
pub struct Directory {
    path: PathBuf,
    handle: File,
}

/// Moves a log's files into a new subdirectory, which it returns, so that the next `open` starts an
/// empty log. If a crash interrupts it, the log is still refused as damaged.
pub fn set_aside(directory: &Path) -> Result<PathBuf> {
    let directory = Directory::lock(directory)?;
    let mut names = (1..).map(|number| directory.path.join(format!("{ASIDE_PREFIX}{number}")));
    let aside = names.find(|path| !path.exists()).expect("the names never end");
    fs::create_dir(&aside).context("create", &aside)?;
    let segments = directory.segments()?.into_iter().map(|number| directory.segment(number));
    let files = [directory.manifest(), directory.seal()].into_iter().chain(segments);
    for path in files.filter(|path| path.exists()) {
        let name = path.file_name().expect("a file of the directory");
        fs::rename(&path, aside.join(name)).context("move", &path)?;
    }
    sync_directory(&aside)?;
    directory.sync()?;
    Ok(aside)
}

/// The subdirectories that [`set_aside`] has made, each with the size of its files.
pub fn set_aside_logs(directory: &Path) -> std::io::Result<Vec<(PathBuf, u64)>> {
    let mut logs = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let number = path.file_name().and_then(|name| name.to_str()?.strip_prefix(ASIDE_PREFIX));
        if number.is_some_and(|it| it.parse::<u64>().is_ok()) {
            let sizes = fs::read_dir(&path)?.map(|file| Ok(file?.metadata()?.len()));
            logs.push((path, sizes.sum::<std::io::Result<u64>>()?));
        }
    }
    Ok(logs)
}

impl Directory {
    /// Creates the directory if need be.
    pub fn lock(path: &Path) -> Result<Directory> {
        create_durably(&std::path::absolute(path).context("find", path)?)?;
        let handle = File::open(path).context("open", path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Directory { path: path.to_owned(), handle }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked { directory: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(cause).context("lock", path),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join(MANIFEST)
    }

    pub fn seal(&self) -> PathBuf {
        self.path.join("seal")
    }

    /// A segment that is being thinned.
    pub fn draft(&self) -> PathBuf {
        self.path.join("thinned")
    }

    /// An operator makes this file to have the log taken as it is, whatever the seal says.
    pub fn waiver(&self) -> PathBuf {
        self.path.join("ignore-seal")
    }

    pub fn segment(&self, number: u64) -> PathBuf {
        self.path.join(format!("{SEGMENT_PREFIX}{number:010}"))
    }

    /// The numbers of the segment files that exist, in order.
    pub fn segments(&self) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.path).context("list", &self.path)? {
            let name = entry.context("list", &self.path)?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix(SEGMENT_PREFIX));
            let number = number.and_then(|number| number.parse().ok());
            numbers.extend(number.filter(|&number| self.segment(number).ends_with(&name)));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// A crash may have left it, and no renewal would erase its batches.
    pub fn delete_draft(&self) -> Result<()> {
        match fs::remove_file(self.draft()) {
            Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result.context("delete", &self.draft()).and_then(|()| self.sync()),
        }
    }

    pub fn sync(&self) -> Result<()> {
        self.handle.sync_all().context("sync", &self.path)
    }
}

/// A directory survives a power cut only once its parent is synced.
fn create_durably(path: &Path) -> Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.exists()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path).context("create", path)?;
    sync_directory(parent)
}

fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|handle| handle.sync_all()).context("sync", path)
}
