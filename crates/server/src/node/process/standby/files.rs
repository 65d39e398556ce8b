//! A standby's files of cold rows. It has a file before it has the first record that names it, and keeps it for as
//! long as a promotion could choose an instant that needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use shardline_archive::FileStore;
use shardline_replication::PartitionId;
use shardline_store::{File, FileId, Run};

use super::tasks::DISK_FULL;
use super::{PROMOTED, Standby};
use crate::node::process::cold_files::{IdleFiles, take_inventory};

type Name = (PartitionId, FileId);

pub struct Files {
    disk: IdleFiles,
    /// Each with a clock that its first record is no later than.
    named_by: BTreeMap<Name, u64>,
    /// Those whose records it does not have yet.
    arriving: BTreeSet<Name>,
}

impl Files {
    /// A file whose record is beyond `fetched` is fetched again, if it has been deleted by then.
    pub fn open(log: &Path, fetched: u64) -> Result<Files> {
        let names = take_inventory(log)?.into_iter().flat_map(|(partition, files)| {
            files.into_keys().map(move |file| ((partition, file), fetched))
        });
        let (disk, arriving) = (IdleFiles::new(log.into()), BTreeSet::new());
        Ok(Files { disk, named_by: names.collect(), arriving })
    }

    fn put(&mut self, name: Name, bytes: &[u8]) -> Result<()> {
        self.named_by.remove(&name);
        self.disk.create(name.0, name.1, bytes)?;
        self.arriving.insert(name);
        Ok(())
    }

    /// The records up to this clock have come, and they name these files.
    pub fn note_named(&mut self, files: impl Iterator<Item = (PartitionId, File)>, clock: u64) {
        for name in files.map(|(partition, file)| (partition, file.id)) {
            self.arriving.remove(&name);
            self.named_by.insert(name, clock);
        }
    }

    /// `runs` are those of the rows as of a clock that is durably applied. No later record names a file that
    /// they have let go of.
    pub fn delete_unused(&mut self, applied: u64, runs: impl FnOnce() -> Vec<(PartitionId, Run)>) {
        if self.named_by.is_empty() {
            return;
        }
        let runs = runs();
        let named = runs.iter().flat_map(|(at, run)| run.files().iter().map(|it| (*at, it.id)));
        let named = BTreeSet::from_iter(named);
        self.named_by.retain(|name, clock| {
            *clock > applied || named.contains(name) || self.disk.delete(name.0, name.1).is_err()
        });
    }
}

/// It writes under the store's lock, so that a promoted node's listing of its disk has no rival.
impl FileStore for Standby {
    fn obtain(&self, partition: PartitionId, file: &File) -> bool {
        let has_it = |files: &Files| files.arriving.contains(&(partition, file.id));
        self.store.lock().as_ref().is_some_and(|it| has_it(&it.files))
    }

    fn put(&self, partition: PartitionId, file: &File, bytes: Vec<u8>) -> Result<()> {
        let (free, slot) = (self.free_bytes()?, &mut *self.store.lock());
        let store = slot.as_mut().context(PROMOTED)?;
        ensure!(store.has_disk_for(0, free.saturating_sub(file.bytes)), DISK_FULL);
        store.files.put((partition, file.id), &bytes)
    }
}
