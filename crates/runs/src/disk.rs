//! What this crate needs from whoever does its I/O.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use shardline_store::{FileId, FileKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The files of one partition.
pub trait Disk {
    /// Fails unless the file has all of these bytes.
    fn read(&mut self, file: FileId, bytes: Range<u64>) -> io::Result<Vec<u8>>;

    /// Stores a file durably, in place of any of that name. A crash leaves all of it or none.
    fn create(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()>;

    /// It may be back after a crash. It is no error if there is no such file.
    fn delete(&mut self, file: FileId) -> io::Result<()>;

    /// A fresh random key, and a tag for the file's name.
    fn draw(&mut self) -> (FileKey, u64);
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum FileError {
    #[error("could not read file {0} of cold rows: {1}")]
    Unreadable(FileId, String),
    /// A node or the archive may have a sound copy, but has not supplied it.
    #[error("could not get a copy of file {0} of cold rows in time")]
    Away(FileId),
    #[error("could not write a file of cold rows: the disk is full")]
    DiskFull,
    #[error("could not write a file of cold rows: {0}")]
    Failed(String),
}

impl FileError {
    pub(crate) fn damaged(file: FileId, at: u64) -> FileError {
        FileError::Unreadable(file, format!("it is damaged at or after byte {at}"))
    }

    pub fn of_read(file: FileId, error: &io::Error) -> FileError {
        FileError::Unreadable(file, error.to_string())
    }

    pub fn of_write(error: &io::Error) -> FileError {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => FileError::DiskFull,
            _ => FileError::Failed(error.to_string()),
        }
    }
}

/// A disk for tests and simulators. Its keys follow from its seed, so they are not secret.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    pub files: BTreeMap<FileId, Vec<u8>>,
    pub seed: u64,
    /// It is full at this many bytes.
    pub limit: Option<usize>,
}

impl Disk for MemoryDisk {
    fn read(&mut self, file: FileId, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let file = self.files.get(&file).ok_or(io::ErrorKind::NotFound)?;
        let bytes = file.get(bytes.start as usize..bytes.end as usize);
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn create(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        let used = || self.files.values().map(Vec::len).sum::<usize>();
        if self.limit.is_some_and(|limit| used() + bytes.len() > limit) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.files.insert(file, bytes.to_vec());
        Ok(())
    }

    fn delete(&mut self, file: FileId) -> io::Result<()> {
        self.files.remove(&file);
        Ok(())
    }

    fn draw(&mut self) -> (FileKey, u64) {
        self.seed = xxh3_64_with_seed(b"next", self.seed);
        let byte = |at: usize| xxh3_64_with_seed(&[at as u8], self.seed) as u8;
        (FileKey(std::array::from_fn(byte)), self.seed)
    }
}
