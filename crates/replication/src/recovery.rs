//! Rebuilds a node's copies from its log.
//!
//! The log may start anywhere before the last whole checkpoint, so entries about a copy are
//! skipped until one opens it. A recovered node serves nothing: no epoch names its new incarnation.

use std::collections::BTreeMap;

use crate::directory::Directory;
use crate::history::History;
use crate::image::Assembly;
use crate::log::Entry;
use crate::{Config, Malformed, PartitionId, Replication, Standing, Time};

pub struct Recovery {
    config: Config,
    directory: Directory,
    partitions: BTreeMap<PartitionId, Recovered>,
    bytes: u64,
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub standing: Option<Standing>,
    pub history: Option<History>,
    assembly: Assembly,
}

impl Recovery {
    pub fn new(config: Config) -> Recovery {
        Recovery { config, directory: Directory::default(), partitions: BTreeMap::new(), bytes: 0 }
    }

    pub fn replay(&mut self, mut write: &[u8]) -> Result<(), Malformed> {
        self.bytes += write.len() as u64;
        while !write.is_empty() {
            let (entry, rest) = postcard::take_from_bytes(write).map_err(|_| Malformed)?;
            self.apply(entry)?;
            write = rest;
        }
        Ok(())
    }

    fn apply(&mut self, entry: Entry) -> Result<(), Malformed> {
        match entry {
            Entry::Directory(news) => _ = self.directory.merge(news),
            Entry::Standing(partition, standing) => self.of(partition).standing = Some(*standing),
            Entry::Open(partition, base) => self.replace(partition, Some(History::new(base, None))),
            Entry::Drop(partition) => self.replace(partition, None),
            Entry::Reopen(partition, base) => {
                self.of(partition).history.get_or_insert_with(|| History::new(base, None));
            }
            Entry::Records(partition, run) => {
                if let Some(history) = &mut self.of(partition).history {
                    history.extend(run.after, run.iter()).ok_or(Malformed)?;
                    history.raise_floor(run.floor);
                    history.forget_through(run.floor);
                }
            }
            Entry::Chunk(partition, chunk) => {
                if let Recovered { history: Some(history), assembly, .. } = self.of(partition) {
                    assembly.take(&chunk, history);
                }
            }
        }
        Ok(())
    }

    fn of(&mut self, partition: PartitionId) -> &mut Recovered {
        self.partitions.entry(partition).or_default()
    }

    fn replace(&mut self, partition: PartitionId, history: Option<History>) {
        let recovered = self.of(partition);
        (recovered.history, recovered.assembly) = (history, Assembly::default());
    }

    pub fn finish(self, now: Time) -> Replication {
        Replication::new(self.config, self.directory, self.partitions, self.bytes, now)
    }
}
