//! How the log names the immutable files that hold cold rows. The `runs` crate reads and writes them.
//!
//! A [`File`] has all that is needed to find, check and decrypt one, so a file on a disk means nothing
//! without the log. These encodings are used since cluster version 6.

use std::fmt;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};

use crate::varint;

/// Since cluster version 6. A flush or a merge.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct JobId {
    /// The partition's epoch when the job began. It has one primary, so no two nodes make the same id.
    pub epoch: u64,
    /// The LSN of its `Begin`, so that a record's id tells which jobs had begun by then.
    pub number: u64,
}

impl JobId {
    pub fn encode(self, to: &mut Vec<u8>) {
        varint::append::<20>(to, |head| head.number(self.epoch).number(self.number));
    }

    /// Takes one from the front of `bytes`.
    pub fn take(bytes: &mut &[u8]) -> Option<JobId> {
        Some(JobId { epoch: varint::take(bytes)?, number: varint::take(bytes)? })
    }
}

/// Since cluster version 6. Names one file of a partition.
#[derive(Clone, Copy, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct FileId {
    pub job: JobId,
    /// Random, so that a name never has two contents, even if a job runs twice or a cluster is restored.
    pub tag: u64,
}

impl FileId {
    /// The opposite of `to_string`.
    pub fn parse(name: &str) -> Option<FileId> {
        let mut parts = name.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let job = JobId { epoch: parts.next()??, number: parts.next()?? };
        Some(FileId { job, tag: parts.next()?? }).filter(|id| id.to_string() == name)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}-{:016x}", self.job.epoch, self.job.number, self.tag)
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The AES-256 key of one file.
#[derive(Clone, Copy, Eq, PartialEq)]
pub struct FileKey(pub [u8; 32]);

/// Keeps it out of logs.
impl fmt::Debug for FileKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

/// Blocks of rows and tombstones in key order, then an index, then a filter. It has at least one key.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct File {
    pub id: FileId,
    pub key: FileKey,
    pub index_at: u64,
    pub filter_at: u64,
    pub bytes: u64,
    pub rows: u64,
    pub tombstones: u64,
    pub first: Box<[u8]>,
    pub last: Box<[u8]>,
}

impl File {
    fn encode(&self, to: &mut Vec<u8>) {
        self.id.job.encode(to);
        varint::append::<90>(to, |head| {
            let head = head.bytes(self.id.tag.to_le_bytes()).bytes(self.key.0);
            let numbers = [self.index_at, self.filter_at, self.bytes, self.rows, self.tombstones];
            numbers.into_iter().fold(head, |head, number| head.number(number))
        });
        varint::push_field(to, &self.first);
        varint::push_field(to, &self.last);
    }

    fn take(bytes: &mut &[u8]) -> Option<File> {
        let job = JobId::take(bytes)?;
        let (tag, rest) = bytes.split_first_chunk()?;
        let (key, mut rest) = rest.split_first_chunk()?;
        let [index_at, filter_at, length, rows, tombstones] =
            std::array::from_fn(|_| varint::take(&mut rest));
        let (first, rest) = varint::split_field(rest)?;
        let (last, rest) = varint::split_field(rest)?;
        *bytes = rest;
        Some(File {
            id: FileId { job, tag: u64::from_le_bytes(*tag) },
            key: FileKey(*key),
            index_at: index_at?,
            filter_at: filter_at?,
            bytes: length?,
            rows: rows?,
            tombstones: tombstones?,
            first: first.into(),
            last: last.into(),
        })
    }
}

/// Files in key order, which do not overlap. A clone copies one pointer.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Run(Arc<[File]>);

impl Run {
    pub fn new(files: Vec<File>) -> Run {
        assert!(are_sound(&files), "a run's files are in key order");
        Run(files.into())
    }

    pub fn files(&self) -> &[File] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// On disk.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|file| file.bytes).sum()
    }

    pub fn rows(&self) -> u64 {
        self.0.iter().map(|file| file.rows).sum()
    }

    pub fn tombstones(&self) -> u64 {
        self.0.iter().map(|file| file.tombstones).sum()
    }

    /// The one whose range of keys includes this key.
    #[inline]
    pub fn file_for(&self, key: &[u8]) -> Option<&File> {
        let file = self.0.get(self.0.partition_point(|file| *file.last < *key))?;
        (*file.first <= *key).then_some(file)
    }

    /// Those whose ranges meet the keys from `from` up to, but without, `to`.
    pub fn files_in(&self, from: &[u8], to: Option<&[u8]>) -> &[File] {
        let files = &self.0[self.0.partition_point(|file| *file.last < *from)..];
        let is_before_end = |file: &File| to.is_none_or(|to| from < to && *file.first < *to);
        &files[..files.partition_point(is_before_end)]
    }

    pub fn encode(&self, to: &mut Vec<u8>) {
        self.0.iter().for_each(|file| file.encode(to));
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Run> {
        let mut files = Vec::new();
        while !bytes.is_empty() {
            files.push(File::take(&mut bytes)?);
        }
        are_sound(&files).then(|| Run(files.into()))
    }

    pub fn downgrade(&self) -> WeakRun {
        WeakRun(Arc::downgrade(&self.0))
    }
}

fn are_sound(files: &[File]) -> bool {
    let is_sound = |it: &File| {
        it.first <= it.last && [0, it.index_at, it.filter_at, it.bytes].is_sorted_by(|a, b| a < b)
    };
    files.iter().all(is_sound) && files.is_sorted_by(|a, b| a.last < b.first)
}

/// Tells whether anything still holds a run, and so may read its files.
#[derive(Clone, Debug)]
pub struct WeakRun(Weak<[File]>);

impl WeakRun {
    pub fn upgrade(&self) -> Option<Run> {
        self.0.upgrade().map(Run)
    }

    /// The same for all that were made from one run, and for no other while this one exists.
    pub fn address(&self) -> usize {
        self.0.as_ptr().addr()
    }

    /// Whether it was made from this run or from a clone of it.
    pub fn is(&self, run: &Run) -> bool {
        std::ptr::addr_eq(self.0.as_ptr(), Arc::as_ptr(&run.0))
    }
}
