//! The work on files that a shard hands to its driver, which runs it where blocking does no harm.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shardline_runs::{Cache, Disk, Done, FileError, MemoryDisk, Sizes, Work, is_intact, mend};
use shardline_store::{File, FileId, FileKey, Run};

use super::WorkId;
use super::lost::Finding;
use crate::{NodeId, PartitionId, Replication};

/// The files that a node's disk durably has. One without a length is read through before it counts as held.
pub type Inventory = BTreeMap<PartitionId, BTreeMap<FileId, Option<u64>>>;

/// Any number may run at once, in any order. Each one's result goes to the shard that it came from.
pub struct FileWork {
    pub partition: PartitionId,
    pub(super) operation: Operation,
}

pub(super) enum Operation {
    Run(WorkId, Arc<Request>),
    /// Reads a part of a file for another node.
    Serve(NodeId, FileId, Range<u64>),
    /// Checks a file that has been fetched, mends it from any copy here, and then stores it.
    Store(File, Vec<u8>),
    /// The same with the archive's copy, which the driver supplies.
    Recall(File, Recalled),
    Check(File),
    Delete(Vec<FileId>),
}

/// The archive's answer to a request for a file.
pub enum Recalled {
    Copy(Vec<u8>),
    NoCopy,
    NoAnswer,
    /// The driver knows of no archive, though it may only have yet to hear of it.
    NoArchive,
}

/// What the layer above has asked for.
pub(super) struct Request {
    pub work: Work,
    pub cache: Cache,
    pub sizes: Sizes,
    pub is_abandoned: AtomicBool,
}

pub struct FileDone {
    partition: PartitionId,
    outcome: Outcome,
}

enum Outcome {
    /// With the files that it has made, even if it then failed.
    Ran(WorkId, Result<Done, FileError>, Vec<(FileId, u64)>),
    Served(NodeId, FileId, u64, Result<Vec<u8>, Finding>),
    Stored(File, Result<(), FileError>),
    /// With what that shows, unless the driver knows of no archive.
    NotRecalled(Option<Finding>),
    Checked(File, Result<(), Finding>),
    /// Each with whether it has gone.
    Deleted(Vec<(FileId, bool)>),
}

/// Notes the files that a request makes, and stops it once it is abandoned.
struct Watched<'a> {
    disk: &'a mut dyn Disk,
    is_abandoned: &'a AtomicBool,
    created: Vec<(FileId, u64)>,
}

impl Watched<'_> {
    fn go_on(&self) -> io::Result<()> {
        if self.is_abandoned.load(Relaxed) {
            Err(io::ErrorKind::Interrupted.into())
        } else {
            Ok(())
        }
    }
}

impl Disk for Watched<'_> {
    fn read(&mut self, file: FileId, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.go_on().and_then(|()| self.disk.read(file, bytes))
    }

    fn create(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        self.go_on().and_then(|()| self.disk.create(file, bytes))?;
        self.created.push((file, bytes.len() as u64));
        Ok(())
    }

    fn delete(&mut self, file: FileId) -> io::Result<()> {
        self.disk.delete(file)
    }

    fn draw(&mut self) -> (FileKey, u64) {
        self.disk.draw()
    }
}

fn finding_of(error: io::Error) -> Finding {
    if error.kind() == io::ErrorKind::NotFound { Finding::NoCopy } else { Finding::DamagedCopy }
}

impl FileWork {
    /// Whether it is a short read, which must not queue behind a merge.
    pub fn is_read(&self) -> bool {
        match &self.operation {
            Operation::Run(_, request) => !matches!(request.work, Work::Build { .. }),
            Operation::Serve(..) => true,
            Operation::Store(..)
            | Operation::Recall(..)
            | Operation::Check(_)
            | Operation::Delete(_) => false,
        }
    }

    /// For a merge, which may take minutes, about the most that it will write. Otherwise 0.
    pub fn merged_bytes(&self) -> u64 {
        match &self.operation {
            Operation::Run(_, it) if !self.is_read() => it.work.runs().iter().map(Run::bytes).sum(),
            _ => 0,
        }
    }

    /// If it wants the archive's copy of a file, with where to put that.
    pub fn wanted_from_archive(&mut self) -> Option<(FileId, &mut Recalled)> {
        match &mut self.operation {
            Operation::Recall(file, answer) => Some((file.id, answer)),
            _ => None,
        }
    }

    /// Blocks. The disk must be the partition's.
    pub fn run(self, disk: &mut dyn Disk) -> FileDone {
        let outcome = match self.operation {
            Operation::Run(id, request) => {
                let Request { work, cache, sizes, is_abandoned } = &*request;
                let mut disk = Watched { disk, is_abandoned, created: Vec::new() };
                Outcome::Ran(id, work.run(&mut disk, cache, sizes), disk.created)
            }
            Operation::Serve(to, file, bytes) => {
                Outcome::Served(to, file, bytes.start, disk.read(file, bytes).map_err(finding_of))
            }
            Operation::Recall(_, Recalled::NoCopy) => Outcome::NotRecalled(Some(Finding::NoCopy)),
            Operation::Recall(_, Recalled::NoAnswer) => {
                Outcome::NotRecalled(Some(Finding::Unknown))
            }
            Operation::Recall(_, Recalled::NoArchive) => Outcome::NotRecalled(None),
            Operation::Store(file, mut bytes)
            | Operation::Recall(file, Recalled::Copy(mut bytes)) => {
                let result =
                    match mend(&file, &mut bytes, |section| disk.read(file.id, section).ok()) {
                        true => disk.create(file.id, &bytes).map_err(|it| FileError::of_write(&it)),
                        false => Err(FileError::Unreadable(file.id, "the copy is damaged".into())),
                    };
                Outcome::Stored(file, result)
            }
            Operation::Check(file) => {
                let check =
                    |bytes| is_intact(&file, bytes).then_some(()).ok_or(Finding::DamagedCopy);
                let result = disk.read(file.id, 0..file.bytes).map_err(finding_of).and_then(check);
                Outcome::Checked(file, result)
            }
            Operation::Delete(files) => Outcome::Deleted(
                files.into_iter().map(|it| (it, disk.delete(it).is_ok())).collect(),
            ),
        };
        FileDone { partition: self.partition, outcome }
    }
}

impl Replication {
    /// Call it after every turn.
    #[inline]
    pub fn poll_file_work(&mut self) -> Option<FileWork> {
        self.local.files.queue.pop_front()
    }

    /// The shard is then owed a turn.
    pub fn file_done(&mut self, FileDone { partition, outcome }: FileDone) {
        // A read that succeeds takes no lock.
        if let Outcome::Ran(id, Ok(done @ (Done::Values(_) | Done::Piece(_) | Done::Bytes(_))), _) =
            outcome
        {
            return self.local.answer(id, Ok(done));
        }
        self.control(|node| {
            match outcome {
                Outcome::Ran(id, result, created) => node.on_ran(partition, id, result, created),
                Outcome::Served(to, file, at, bytes) => {
                    return node.on_served(to, partition, (file, at), bytes);
                }
                Outcome::Stored(file, result) => node.on_stored(partition, &file, result),
                Outcome::NotRecalled(finding) => node.on_not_recalled(partition, finding),
                Outcome::Checked(file, result) => node.on_checked(partition, &file, result),
                Outcome::Deleted(files) => return node.on_deleted(partition, &files),
            }
            node.review_files(partition);
            node.start_fetches();
            if node.tend_requests() {
                node.cx.tick_soon();
            }
        });
    }
}

/// A node's files, for a driver that has no disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryFiles {
    pub partitions: BTreeMap<PartitionId, MemoryDisk>,
    /// A write fails if it would take the files past this many bytes in one partition.
    pub limit: Option<usize>,
}

impl MemoryFiles {
    pub fn inventory(&self) -> Inventory {
        let unchecked = |disk: &MemoryDisk| disk.files.keys().map(|&file| (file, None)).collect();
        self.partitions.iter().map(|(&partition, disk)| (partition, unchecked(disk))).collect()
    }

    /// The names and keys of new files follow from the seed, so give another each time.
    pub fn run(&mut self, work: FileWork, seed: u64) -> FileDone {
        let disk = self.partitions.entry(work.partition).or_default();
        (disk.seed, disk.limit) = (seed, self.limit);
        work.run(disk)
    }
}
