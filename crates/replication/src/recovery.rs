//! Rebuilds a node's copies from its log.
//!
//! The log may start anywhere before a copy's last whole checkpoint, so entries about it are
//! skipped until one opens it. A recovered node serves nothing: no epoch names its new incarnation.
//!
//! Copies owe nothing to each other, so several threads can each rebuild a share of them.

use std::collections::BTreeMap;

use crate::directory::Directory;
use crate::history::History;
use crate::image::Assembly;
use crate::log::{Bookmark, Entry};
use crate::{Config, Malformed, PartitionId, Replication, Standing, Time};

pub struct Recovery {
    /// Partitions are dealt out among so many shares, in the order in which the log names them.
    shares: usize,
    share: usize,
    pub(crate) directory: Directory,
    pub(crate) directory_stated: Bookmark,
    /// None for a partition of another share.
    pub(crate) partitions: BTreeMap<PartitionId, Option<Recovered>>,
    /// Where the next write starts.
    pub(crate) end: Bookmark,
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub standing: Option<Standing>,
    pub history: Option<History>,
    assembly: Assembly,
    standing_stated: Bookmark,
    /// Where the latest image began, and where the latest whole one did.
    image_began: Bookmark,
    history_stated: Bookmark,
}

impl Default for Recovery {
    fn default() -> Recovery {
        Recovery::share(0, 1)
    }
}

impl Recovery {
    /// One of several recoveries, each of which is given the whole log.
    pub fn share(share: usize, shares: usize) -> Recovery {
        let (directory, directory_stated, partitions, end) = Default::default();
        Recovery { shares, share, directory, directory_stated, partitions, end }
    }

    /// Takes each write that the log still holds, in order.
    pub fn replay(&mut self, write: &[u8]) -> Result<(), Malformed> {
        let mut rest = write;
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).map_err(|_| Malformed)?;
            self.apply(entry)?;
        }
        self.end = self.end.after(write);
        Ok(())
    }

    fn apply(&mut self, entry: Entry) -> Result<(), Malformed> {
        let partition = match entry {
            Entry::Directory(news) if self.share == 0 => {
                if news.cluster.is_some() {
                    self.directory_stated = self.end;
                }
                self.directory.merge(news);
                return Ok(());
            }
            Entry::Directory(_) => return Ok(()),
            Entry::Standing(partition, _)
            | Entry::Open(partition, _)
            | Entry::Reopen(partition, _)
            | Entry::Records(partition, _)
            | Entry::Chunk(partition, _)
            | Entry::Drop(partition) => partition,
        };
        let is_ours = self.partitions.len() % self.shares == self.share;
        match self.partitions.entry(partition).or_insert_with(|| is_ours.then(Recovered::default)) {
            Some(recovered) => recovered.apply(entry, self.end),
            None => Ok(()),
        }
    }

    /// Adds a later share to the first.
    pub fn join(mut self, other: Recovery) -> Recovery {
        self.partitions.extend(other.partitions.into_iter().filter(|(_, copy)| copy.is_some()));
        self
    }

    pub fn finish(self, config: Config, now: Time) -> Replication {
        Replication::new(config, self, now)
    }
}

impl Recovered {
    fn apply(&mut self, entry: Entry, at: Bookmark) -> Result<(), Malformed> {
        match entry {
            Entry::Directory(_) => {}
            Entry::Standing(_, standing) => {
                (self.standing, self.standing_stated) = (Some(*standing), at);
            }
            Entry::Open(_, base) => self.replace(Some(History::new(base, None)), at),
            Entry::Drop(_) => self.replace(None, at),
            Entry::Reopen(_, base) if self.history.is_none() => {
                self.replace(Some(History::new(base, None)), at);
            }
            Entry::Reopen(..) => self.image_began = at,
            Entry::Records(_, run) => {
                if let Some(history) = &mut self.history {
                    history.extend(run.after, run.iter()).ok_or(Malformed)?;
                    history.raise_floor(run.floor);
                    history.forget_through(run.floor);
                }
            }
            Entry::Chunk(_, chunk) => {
                if let Some(history) = &mut self.history {
                    self.assembly.take(&chunk, history);
                    self.assembly.catch_up(history, usize::MAX);
                }
                if chunk.last {
                    self.history_stated = self.image_began;
                }
            }
        }
        Ok(())
    }

    fn replace(&mut self, history: Option<History>, at: Bookmark) {
        (self.history, self.assembly) = (history, Assembly::default());
        (self.image_began, self.history_stated) = (at, at);
    }

    /// From where on the log says all about it.
    pub fn bookmark(&self) -> Bookmark {
        match self.history {
            Some(_) => self.standing_stated.min(self.history_stated),
            None => self.standing_stated,
        }
    }
}
