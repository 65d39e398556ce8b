//! The indexes and filters that are in memory. Each is loaded when it is first used.
//!
//! Past the limit, filters go before indexes, and those of larger runs first: every run's filter saves
//! about one read for each key that is looked up, and a larger run's takes more memory to do so.
//! Nothing is evicted for something that is worth less, so a cache that is too small does not thrash.
//! Without its filter a file is read, which is slower but gives the same answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shardline_store::{File, FileId, Run};

use crate::filter::{Filter, KeyHash};
use crate::index::Index;
use crate::{Disk, FileError, section};

/// Shared by one shard and the workers that read for it. Its lock is never held over I/O.
#[derive(Clone)]
pub struct Cache(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    limit: usize,
    bytes: usize,
    indexes: FxHashMap<FileId, Arc<Index>>,
    filters: FxHashMap<FileId, Arc<Filter>>,
    /// The size of each of those. The last is evicted first.
    sizes: BTreeMap<Rank, usize>,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Rank {
    is_filter: bool,
    files_in_run: usize,
    file: FileId,
}

impl Rank {
    fn new(is_filter: bool, run: &Run, file: &File) -> Rank {
        Rank { is_filter, files_in_run: run.files().len(), file: file.id }
    }
}

impl Contents {
    fn has_room(&self, rank: Rank, bytes: usize) -> bool {
        let mut free = self.limit.saturating_sub(self.bytes);
        let mut lesser = self.sizes.range(rank..).rev();
        while free < bytes {
            let Some((_, size)) = lesser.next() else { return false };
            free += size;
        }
        true
    }

    fn add(&mut self, rank: Rank, bytes: usize) {
        self.sizes.insert(rank, bytes);
        self.bytes += bytes;
        self.trim();
    }

    fn trim(&mut self) {
        while self.bytes > self.limit {
            let (&last, _) = self.sizes.last_key_value().expect("something takes those bytes");
            self.remove(last);
        }
    }

    fn remove(&mut self, rank: Rank) {
        self.bytes -= self.sizes.remove(&rank).unwrap_or(0);
        match rank.is_filter {
            true => drop(self.filters.remove(&rank.file)),
            false => drop(self.indexes.remove(&rank.file)),
        }
    }
}

impl Cache {
    pub fn new(limit: usize) -> Cache {
        Cache(Arc::new(Mutex::new(Contents { limit, ..Contents::default() })))
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    pub fn set_limit(&self, limit: usize) {
        let mut contents = self.0.lock();
        contents.limit = limit;
        contents.trim();
    }

    /// Forgets the files that will not be read.
    pub fn retain(&self, is_kept: impl Fn(FileId) -> bool) {
        let mut contents = self.0.lock();
        let gone = Vec::from_iter(contents.sizes.keys().filter(|it| !is_kept(it.file)).copied());
        gone.into_iter().for_each(|rank| contents.remove(rank));
    }

    /// Whether a file may have a row or a tombstone for this key. `false` is certain. It does no I/O.
    pub fn may_be_in(&self, runs: &[Run], key: &[u8]) -> bool {
        let mut files = runs.iter().filter_map(|run| run.file_for(key)).peekable();
        if files.peek().is_none() {
            return false;
        }
        let (hash, contents) = (KeyHash::of(key), self.0.lock());
        // The lines of several filters are asked for together, so that their cache misses overlap.
        while files.peek().is_some() {
            let mut filters = [None; 16];
            for (place, file) in filters.iter_mut().zip(&mut files) {
                let Some(filter) = contents.filters.get(&file.id) else { return true };
                filter.prefetch(hash);
                *place = Some(filter);
            }
            if filters.iter().map_while(|it| *it).any(|filter| filter.may_have(hash)) {
                return true;
            }
        }
        false
    }

    /// None if there is no room for it.
    pub(crate) fn filter(
        &self,
        disk: &mut dyn Disk,
        run: &Run,
        file: &File,
    ) -> Result<Option<Arc<Filter>>, FileError> {
        let rank = Rank::new(true, run, file);
        {
            let contents = self.0.lock();
            let known = contents.filters.get(&file.id);
            if known.is_some() || !contents.has_room(rank, (file.bytes - file.filter_at) as usize) {
                return Ok(known.cloned());
            }
        }
        let filter = section::read(disk, file, file.filter_at..file.bytes, Filter::decode)?;
        let (filter, mut contents) = (Arc::new(filter), self.0.lock());
        if contents.filters.insert(file.id, filter.clone()).is_none() {
            contents.add(rank, filter.memory());
        }
        Ok(Some(filter))
    }

    pub(crate) fn index(
        &self,
        disk: &mut dyn Disk,
        run: &Run,
        file: &File,
    ) -> Result<Arc<Index>, FileError> {
        if let Some(index) = self.0.lock().indexes.get(&file.id) {
            return Ok(index.clone());
        }
        let decode = |encoded| Index::decode(file, encoded);
        let index = Arc::new(section::read(disk, file, file.index_at..file.filter_at, decode)?);
        let mut contents = self.0.lock();
        if contents.indexes.insert(file.id, index.clone()).is_none() {
            contents.add(Rank::new(false, run, file), index.memory());
        }
        Ok(index)
    }
}
