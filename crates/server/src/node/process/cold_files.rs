//! The files of cold rows, in `log/cold/PARTITION/`, and the threads that work on them.
//!
//! They share a disk with the log, whose fsyncs every commit waits for. So the whole node has at most one
//! slice of a file on its way to the disk, and then leaves the disk alone for as long as that took. A file is
//! refused if it would take room that the log may need.

use std::cmp::Reverse;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::{FairMutex, Mutex};
use serde::{Deserialize, Serialize};
use shardline_archive::Monitor;
use shardline_replication::runs::{Disk, is_intact};
use shardline_replication::{FileDone, FileWork, Inventory, PartitionId, Recalled};
use shardline_store::{FileId, FileKey};
use shardline_wal::SEGMENT_BYTES;
use tokio::runtime::{Builder, Runtime};

use super::disk_space::DiskWatch;
use crate::tuning::allocator;

/// It is inside the log's directory, so that whatever moves or copies a log takes its files along.
const COLD: &str = "cold";
const UNFINISHED: &str = "unfinished";
/// An fsync of the log can wait for this much: a quarter of a millisecond at 2 GB/s.
const SLICE_BYTES: usize = 512 << 10;
/// A lookup reads less. Larger work leaves its thread with megabytes of empty pages, and the pools have many threads.
const SMALL_WORK_BYTES: u64 = 8 << 10;

/// A start checks so much of the files that changed last, which takes about a second. Those are the ones that a
/// power cut, or another program, can have damaged. To check all would make restarts as long as the history.
const CHECKED_BYTES: u64 = 1 << 30;

pub fn take_inventory(log: &Path) -> Result<Inventory> {
    Ok(inventory_of(list_files(log)?, CHECKED_BYTES))
}

fn inventory_of(mut files: Vec<(PartitionId, FileId, Metadata)>, checked_bytes: u64) -> Inventory {
    files.sort_by_key(|(.., it)| Reverse((it.ctime(), it.ctime_nsec())));
    let (mut inventory, mut newer_bytes) = (Inventory::new(), 0);
    for (partition, file, metadata) in files {
        let length = (newer_bytes >= checked_bytes).then_some(metadata.len());
        inventory.entry(partition).or_default().insert(file, length);
        newer_bytes += metadata.len();
    }
    inventory
}

/// For a disk that has damaged its log, or that is a copy.
pub fn check_all(inventory: &mut Inventory) {
    inventory.values_mut().flat_map(|it| it.values_mut()).for_each(|length| *length = None);
}

/// It also makes sure that they would be there after a power cut.
fn list_files(log: &Path) -> Result<Vec<(PartitionId, FileId, Metadata)>> {
    let (root, mut files) = (log.join(COLD), Vec::new());
    let mut list = || -> io::Result<()> {
        for directory in fs::read_dir(&root)? {
            let directory = directory?;
            let Some(Ok(partition)) = directory.file_name().to_str().map(str::parse) else {
                continue;
            };
            for entry in fs::read_dir(directory.path())? {
                let entry = entry?;
                if let Some(file) = entry.file_name().to_str().and_then(FileId::parse) {
                    files.push((PartitionId(partition), file, entry.metadata()?));
                } else if entry.path().extension().is_some_and(|it| it == UNFINISHED) {
                    fs::remove_file(entry.path())?;
                }
            }
            sync_names(&directory.path())?;
        }
        Ok(())
    };
    if root.exists() {
        list().with_context(|| format!("could not list {}", root.display()))?;
    }
    Ok(files)
}

/// Those in a partition's directory, and its own and its parent's.
fn sync_names(directory: &Path) -> io::Result<()> {
    directory.ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
}

/// The files beside a log that no cluster runs on yet: a standby's, or one that is being restored.
pub struct IdleFiles(Arc<Shared>);

impl IdleFiles {
    pub fn new(log: PathBuf) -> IdleFiles {
        let (promised, stored) = Default::default();
        IdleFiles(Arc::new(Shared { log, turn: None, promised, stored }))
    }

    fn of(&self, partition: PartitionId) -> PartitionFiles {
        PartitionFiles::new(self.0.clone(), partition, 2 * SEGMENT_BYTES)
    }

    pub fn create(&self, partition: PartitionId, file: FileId, bytes: &[u8]) -> Result<()> {
        let mut files = self.of(partition);
        let created = files.create(file, bytes);
        created.with_context(|| format!("could not write {}", files.path(file).display()))
    }

    pub fn delete(&self, partition: PartitionId, file: FileId) -> io::Result<()> {
        self.of(partition).delete(file)
    }

    /// Gives it another log's copy of a file, if that is sound. The two then share its space on the disk.
    pub fn link_from(
        &self,
        other: &IdleFiles,
        partition: PartitionId,
        file: &shardline_store::File,
    ) -> bool {
        let (own, mut theirs) = (self.of(partition), other.of(partition));
        let link = |from| {
            fs::create_dir_all(&own.directory)?;
            fs::hard_link(from, own.path(file.id))?;
            sync_names(&own.directory)
        };
        theirs.read(file.id, 0..file.bytes).is_ok_and(|bytes| is_intact(file, bytes))
            && link(theirs.path(file.id)).is_ok()
    }
}

/// Separate pools, so that no read waits for a flush, no flush for a merge, and none of them for the archive.
/// A thread starts when it is needed.
pub struct FileWorkers {
    reads: Runtime,
    writes: Runtime,
    merges: Runtime,
    recalls: Runtime,
    archive: Arc<Monitor>,
    shared: Arc<Shared>,
}

struct Shared {
    log: PathBuf,
    /// Held while a slice is written, and for as long again. None if no commit waits for the disk.
    turn: Option<FairMutex<()>>,
    /// The bytes of the files that are being written.
    promised: Mutex<u64>,
    stored: Mutex<StoredFiles>,
}

/// The files that are on a node's disk.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct StoredFiles {
    pub files: u64,
    pub bytes: u64,
}

impl FileWorkers {
    pub fn new(log: PathBuf, cores: usize, archive: Arc<Monitor>) -> Result<FileWorkers> {
        let files = list_files(&log)?;
        let bytes = files.iter().map(|it| it.2.len()).sum();
        let stored = Mutex::new(StoredFiles { files: files.len() as u64, bytes });
        let pool = |name: &str, threads: usize| {
            Builder::new_current_thread().thread_name(name).max_blocking_threads(threads).build()
        };
        Ok(FileWorkers {
            // These mostly wait for the disk, which is fastest with many reads in its queue.
            reads: pool("cold-read", 8 + 2 * cores)?,
            writes: pool("cold-write", 2 + cores / 8)?,
            merges: pool("cold-merge", 1 + cores / 4)?,
            recalls: pool(shardline_archive::THREAD, 4)?,
            archive,
            shared: Arc::new(Shared {
                log,
                turn: Some(FairMutex::new(())),
                promised: Mutex::new(0),
                stored,
            }),
        })
    }

    pub fn stored(&self) -> StoredFiles {
        *self.shared.stored.lock()
    }

    /// So much of the disk is to stay free.
    pub fn start(
        &self,
        mut work: FileWork,
        reserve: u64,
        deliver: impl FnOnce(FileDone) + Send + 'static,
    ) {
        let pool = match (work.is_read(), work.merged_bytes()) {
            _ if work.wanted_from_archive().is_some() => &self.recalls,
            (true, _) => &self.reads,
            (false, 0) => &self.writes,
            (false, _) => &self.merges,
        };
        let mut disk = PartitionFiles::new(self.shared.clone(), work.partition, reserve);
        disk.to_come = work.merged_bytes();
        let (archive, partition) = (self.archive.clone(), work.partition);
        pool.spawn_blocking(move || {
            if let Some((file, answer)) = work.wanted_from_archive() {
                let recalled = shardline_archive::recall(&archive, partition, file);
                *answer = recalled.unwrap_or_else(|error| {
                    tracing::warn!("the archive could not supply a file: {error:#}");
                    Recalled::NoAnswer
                });
            }
            deliver(work.run(&mut disk));
            if disk.moved_bytes > SMALL_WORK_BYTES {
                allocator::share_empty_pages();
            }
        });
    }
}

struct PartitionFiles {
    shared: Arc<Shared>,
    directory: PathBuf,
    /// So much of the disk is to stay free.
    reserve: u64,
    /// What a merge has yet to write. It goes on only while all that fits, so it does not fill the disk in vain.
    to_come: u64,
    /// What has been read and written through this.
    moved_bytes: u64,
}

impl PartitionFiles {
    fn new(shared: Arc<Shared>, partition: PartitionId, reserve: u64) -> PartitionFiles {
        let directory = shared.log.join(COLD).join(partition.to_string());
        PartitionFiles { shared, directory, reserve, to_come: 0, moved_bytes: 0 }
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.directory.join(file.to_string())
    }

    fn write(&self, unfinished: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let free = DiskWatch::new(&self.shared.log)?.free_bytes();
        let needed = self.reserve.saturating_add(self.to_come + *self.shared.promised.lock());
        if free.is_some_and(|free| free < needed) {
            return Err(ErrorKind::StorageFull.into());
        }
        fs::create_dir_all(&self.directory)?;
        let mut file = File::create(unfinished)?;
        match &self.shared.turn {
            None => file.write_all(bytes).and_then(|()| file.sync_data())?,
            Some(turn) => {
                for slice in bytes.chunks(SLICE_BYTES) {
                    let _turn = turn.lock();
                    let began = Instant::now();
                    file.write_all(slice)?;
                    file.sync_data()?;
                    std::thread::sleep(began.elapsed());
                }
            }
        }
        self.replace(path, Some(bytes.len() as u64), || fs::rename(unfinished, path))?;
        sync_names(&self.directory)
    }

    /// Counts a step that leaves so many bytes at this path, or no file.
    fn replace(
        &self,
        path: &Path,
        after: Option<u64>,
        step: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let before = fs::metadata(path).ok().map(|it| it.len());
        step()?;
        let StoredFiles { files, bytes } = &mut *self.shared.stored.lock();
        *files = (*files + u64::from(after.is_some())).saturating_sub(before.is_some().into());
        *bytes = (*bytes + after.unwrap_or(0)).saturating_sub(before.unwrap_or(0));
        Ok(())
    }
}

impl Disk for PartitionFiles {
    fn read(&mut self, file: FileId, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.moved_bytes += bytes.end - bytes.start;
        let mut read = vec![0; (bytes.end - bytes.start) as usize];
        File::open(self.path(file))?.read_exact_at(&mut read, bytes.start)?;
        Ok(read)
    }

    fn create(&mut self, file: FileId, bytes: &[u8]) -> io::Result<()> {
        let (path, length) = (self.path(file), bytes.len() as u64);
        let unfinished = path.with_extension(UNFINISHED);
        self.to_come = self.to_come.saturating_sub(length);
        self.moved_bytes += length;
        *self.shared.promised.lock() += length;
        let result = self.write(&unfinished, &path, bytes);
        *self.shared.promised.lock() -= length;
        // After a failed fsync the kernel may have dropped the pages, so the file is never used.
        result.inspect_err(|_| _ = fs::remove_file(unfinished))
    }

    fn delete(&mut self, file: FileId) -> io::Result<()> {
        let path = self.path(file);
        match self.replace(&path, None, || fs::remove_file(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn draw(&mut self) -> (FileKey, u64) {
        let mut key = [0; 32];
        let tag = getrandom::fill(&mut key).and_then(|()| getrandom::u64());
        (FileKey(key), tag.expect("the node drew random bytes as it started"))
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::JobId;

    use super::*;

    fn files_in(log: &Path, reserve: u64) -> PartitionFiles {
        PartitionFiles::new(
            FileWorkers::new(log.into(), 1, Arc::default()).unwrap().shared,
            PartitionId(7),
            reserve,
        )
    }

    const FILE: FileId = FileId { job: JobId { epoch: 1, number: 2 }, tag: 3 };

    #[test]
    fn a_start_finds_whole_files_and_removes_unfinished_ones() {
        let log = tempfile::tempdir().unwrap();
        let (mut files, bytes) = (files_in(log.path(), 0), vec![9; SLICE_BYTES + 5]);
        assert_eq!(take_inventory(log.path()).unwrap(), Inventory::new());
        files.create(FILE, &bytes).unwrap();
        let unfinished = files.path(FileId { tag: 4, ..FILE }).with_extension(UNFINISHED);
        let stranger = files.directory.join("notes.txt");
        [&unfinished, &stranger].iter().for_each(|path| fs::write(path, "x").unwrap());

        let length = bytes.len() as u64;
        for (checked, known) in [(0, Some(length)), (1, None)] {
            assert_eq!(
                inventory_of(list_files(log.path()).unwrap(), checked),
                [(PartitionId(7), [(FILE, known)].into())].into()
            );
        }
        assert_eq!(*files.shared.stored.lock(), StoredFiles { files: 1, bytes: length });
        assert!(!unfinished.exists() && stranger.exists());
        assert_eq!(files.read(FILE, 0..length).unwrap(), bytes);
        assert!(files.read(FILE, 1..length + 1).is_err());
        (0..2).for_each(|_| files.delete(FILE).unwrap());
        assert!(files.read(FILE, 0..1).is_err());
        assert_eq!(*files.shared.stored.lock(), StoredFiles::default());
    }

    #[test]
    fn a_file_does_not_take_the_logs_room() {
        let log = tempfile::tempdir().unwrap();
        let error = files_in(log.path(), u64::MAX).create(FILE, &[1]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        let mut merge = PartitionFiles { to_come: u64::MAX / 2, ..files_in(log.path(), 0) };
        assert_eq!(merge.create(FILE, &[1]).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(take_inventory(log.path()).unwrap(), Inventory::new());
    }
}
