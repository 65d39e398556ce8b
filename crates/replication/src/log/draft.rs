//! A standby's log, with the replay of it in memory. So promotion has no rows to write or to read.
//!
//! It has replicas, but no directory and no epochs, so no cluster can start on it before it is finished.
//! Records are numbered on from the genesis, and both replicas of a partition must be given the same.

use shardline_store::{Batch, Rows, Run, clock_header, varint};

use super::backlog::MARK;
use super::genesis::{Genesis, chunks, write_of};
use super::history::History;
use super::run::RecordRun;
use super::{Entry, RedoPoint};
use crate::files::archived::{HELD, restored_runs};
use crate::{ClusterVersion, Lsn, NodeId, PartitionId, Replay};

pub struct Draft {
    replay: Replay,
    /// Replayed, but not yet in the log.
    writes: Vec<Vec<u8>>,
    /// That of its next writes. An earlier release does not open a log that ends with those.
    pub version: ClusterVersion,
}

#[derive(Eq, Ord, PartialEq, PartialOrd)]
enum Item {
    Note(u64),
    Replica(PartitionId),
}

impl Replay {
    pub fn is_draft(&self) -> bool {
        !self.notes.is_empty()
    }
}

impl Draft {
    pub fn new(replay: Replay) -> Draft {
        let version = replay.version.expect("a draft has a note");
        Draft { replay, writes: Vec::new(), version }
    }

    pub fn into_replay(self) -> Replay {
        self.replay
    }

    /// Notes are the owner's state, which changes atomically with the rows. An empty one is deleted.
    pub fn note(key: u64, note: &[u8], version: ClusterVersion) -> Vec<u8> {
        write_of(&Entry::Note(key, serde_bytes::Bytes::new(note)), version)
    }

    pub fn set_note(&mut self, key: u64, note: &[u8]) {
        self.push(Draft::note(key, note, self.version));
    }

    /// In the order of their keys.
    pub fn notes(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.replay.notes.iter().map(|(&key, (_, note))| (key, &note[..]))
    }

    pub fn push(&mut self, write: Vec<u8>) {
        self.replay.replay(&write).expect("a draft can replay its own writes");
        self.writes.push(write);
    }

    /// They must be logged as one group.
    pub fn take_writes(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.writes)
    }

    fn history(&mut self, partition: PartitionId) -> &mut History {
        if !self.replay.partitions.contains_key(&partition) {
            Genesis::replica(partition, Rows::default(), self.version)
                .for_each(|write| self.push(write));
        }
        let replica = self.replay.partitions.get_mut(&partition).and_then(Option::as_mut);
        replica.and_then(|it| it.history.as_mut()).expect("a draft drops no replica")
    }

    /// Commits records, each a length and a batch. A partition that it lacks begins empty.
    pub fn append(&mut self, partition: PartitionId, records: &[u8]) {
        let tip = self.history(partition).tip();
        let count = RecordRun::new(tip, tip.epoch, tip.lsn, records).iter().count() as u64;
        let run = RecordRun::new(tip, tip.epoch, Lsn(tip.lsn.0 + count), records);
        self.push(write_of(&Entry::Run(partition, run), self.version));
        // The original's marks come with its records, but nothing is shipped from here.
        self.history(partition).backlog = Default::default();
    }

    /// Those that a promotion to the last record would need.
    pub fn runs(&mut self) -> Vec<(PartitionId, Run)> {
        let all = self.rows();
        all.flat_map(|(at, rows)| restored_runs(rows).map(move |run| (at, run.clone()))).collect()
    }

    /// As of the last record.
    pub fn rows(&mut self) -> impl Iterator<Item = (PartitionId, &Rows)> {
        self.replay.partitions.iter_mut().filter_map(|(&partition, replica)| {
            let history = replica.as_mut()?.history.as_mut()?;
            history.apply_all();
            Some((partition, history.rows()?))
        })
    }

    /// Makes it the log of a node of this cluster, whose clocks start from that reading.
    pub fn finish(
        &mut self,
        genesis: &Genesis,
        node: NodeId,
        clock: u64,
        change: impl Fn(&Rows) -> Batch,
    ) {
        for partition in genesis.replicas_on(node) {
            let history = self.history(partition);
            let (_, rows) = history.pin(history.tip()).expect("a draft's replicas are complete");
            let (mut change, mut last) = (change(&rows), Vec::new());
            [MARK, HELD].into_iter().for_each(|space| change.clear_space(space));
            varint::push_field(&mut last, &[&clock_header(clock), change.as_bytes()].concat());
            self.append(partition, &last);
        }
        genesis.founding(node, self.version).into_iter().for_each(|write| self.push(write));
        for key in Vec::from_iter(self.replay.notes.keys().copied()) {
            self.set_note(key, &[]);
        }
    }

    /// Each with where the log is needed from for it, and its size in memory.
    fn items(&self) -> impl Iterator<Item = (RedoPoint, Item, u64)> {
        let notes = self.replay.notes.iter();
        let notes = notes.map(|(&key, (at, note))| (*at, Item::Note(key), note.len() as u64));
        notes.chain(self.replay.partitions.iter().filter_map(|(&partition, replica)| {
            let (at, history) = replica.as_ref().map(|it| (it.snapshots.whole, &it.history))?;
            Some((at, Item::Replica(partition), history.as_ref()?.bytes()))
        }))
    }

    pub fn bytes(&self) -> u64 {
        self.items().map(|(.., bytes)| bytes).sum()
    }

    /// How many the log has had since it was opened, with those that it had then.
    pub fn writes(&self) -> u64 {
        self.replay.end.writes
    }

    /// How many of the log's last writes a replay needs, and their bytes.
    pub fn needed(&self) -> (u64, u64) {
        let (from, end) = (self.items().map(|it| it.0).min().unwrap_or_default(), self.replay.end);
        (end.writes - from.writes, end.bytes - from.bytes)
    }

    /// Writes that repeat whatever holds the log back most. No others may be pushed among them.
    pub fn checkpoint(&mut self) -> Box<dyn Iterator<Item = Vec<u8>>> {
        match self.items().min().expect("a draft has a note").1 {
            Item::Note(key) => {
                Box::new([Draft::note(key, &self.replay.notes[&key].1, self.version)].into_iter())
            }
            Item::Replica(partition) => {
                let history = self.history(partition);
                history.forget_through(history.tip().lsn);
                let pinned = history.pin(history.tip()).expect("a draft's replicas are complete");
                let opening = write_of(&Entry::Reopen(partition, pinned.0), self.version);
                Box::new([opening].into_iter().chain(chunks(partition, pinned, self.version)))
            }
        }
    }
}
