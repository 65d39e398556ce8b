//! A node's log, with group commit. After a crash it holds a prefix of the writes, which includes
//! all that were reported synced.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;
use shardline_transaction::replication::{
    FileWork, Incarnation, LogWrite, MemoryFiles, Replay, ShardId, WriteNumber,
};

use super::process::Input;
use super::{Event, Machine};
use crate::hardware::{self, Thread};

#[derive(Default)]
pub struct Disk {
    pub files: MemoryFiles,
    thread: Thread,
    durable: VecDeque<Box<[u8]>>,
    unsynced: VecDeque<LogWrite>,
    /// How many of those the fsync in progress covers.
    syncing: usize,
    /// Numbers the fsyncs, so that one cut short by a crash never reports.
    pub fsyncs: u64,
}

impl Disk {
    pub fn replay(&self) -> Replay {
        let mut replay = Replay::default();
        for write in &self.durable {
            replay.replay(write).expect("a node can read its own log");
        }
        replay
    }

    pub fn crash(&mut self, rng: &mut SmallRng) {
        self.persist(rng.random_range(0..=self.unsynced.len()));
        self.unsynced.clear();
        (self.syncing, self.fsyncs) = (0, self.fsyncs + 1);
    }

    fn persist(&mut self, count: usize) -> WriteNumber {
        let mut last = WriteNumber::default();
        for LogWrite { number, bytes, keep, .. } in self.unsynced.drain(..count) {
            last = number;
            self.durable.push_back(bytes.as_slice().into());
            if let Some(keep) = keep {
                self.durable.drain(..self.durable.len() - keep as usize);
            }
        }
        last
    }
}

impl Machine {
    pub(super) fn append(&mut self, incarnation: Incarnation, writes: Vec<LogWrite>) {
        if self.incarnation() == Some(incarnation) {
            self.disk.unsynced.extend(writes);
            self.begin_fsync();
        }
    }

    /// Whatever its size, it takes as long as an fsync, and no CPU.
    pub(super) fn begin_file_work(
        &mut self,
        incarnation: Incarnation,
        shard: ShardId,
        work: FileWork,
    ) {
        let done = self.now + hardware::fsync(&mut self.rng);
        self.schedule(done, Event::FileWork(incarnation, shard, Box::new(work)));
    }

    pub(super) fn finish_file_work(
        &mut self,
        incarnation: Incarnation,
        shard: ShardId,
        work: FileWork,
    ) {
        if self.incarnation() == Some(incarnation) {
            let done = self.disk.files.run(work, self.rng.random());
            self.feed_shard(shard, Input::FileDone(done));
        }
    }

    fn begin_fsync(&mut self) {
        let disk = &mut self.disk;
        if disk.syncing > 0 || disk.unsynced.is_empty() {
            return;
        }
        (disk.syncing, disk.fsyncs) = (disk.unsynced.len(), disk.fsyncs + 1);
        self.usage.fsyncs += 1;
        let took = hardware::fsync(&mut self.rng);
        let (done, number) =
            (disk.thread.run(self.now, took, self.steal, &mut self.rng), disk.fsyncs);
        self.schedule(done, Event::Synced(number));
    }

    pub(super) fn on_synced(&mut self, number: u64) {
        if number == self.disk.fsyncs {
            let count = std::mem::take(&mut self.disk.syncing);
            let last = self.disk.persist(count);
            self.feed(Input::Synced(last));
            self.begin_fsync();
        }
    }
}
