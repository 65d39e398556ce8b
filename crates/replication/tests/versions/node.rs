//! A node's shards, driven as one. They meet only where threads would.

use std::collections::VecDeque;
use std::num::NonZero;
use std::ops::{Deref, DerefMut};

use shardline_replication::{
    Address, Barrier, Config, EpochNumber, Event, LogWrite, Lsn, Malformed, MemoryFiles, Packet,
    PartitionId, Peer, Replay, Replication, ShardId, Status, Time, WriteNumber, frames,
};
use shardline_store::{Batch, Rows};

pub struct Node {
    pub shards: Vec<Shard>,
    /// What has come for the layer above, and to which shard.
    pub received: Vec<(ShardId, Address, Vec<u8>)>,
    /// The chance that a shard misses a step, or that the disk leaves a write in the queue.
    pub lag: f32,
    /// How far its clock is behind the cluster's.
    pub lost_micros: u64,
    /// Whether it hears of no more fsyncs.
    pub is_disk_full: bool,
    pub files: MemoryFiles,
    rng: fastrand::Rng,
    synced: WriteNumber,
}

pub struct Shard {
    pub replication: Replication,
    pub is_stuck: bool,
    is_running: bool,
    inbox: VecDeque<(Peer, Vec<u8>)>,
}

impl Node {
    pub fn new(replay: Replay, config: Config, shards: u16, now: Time) -> Node {
        let rng = fastrand::Rng::with_seed(config.incarnation.0);
        let shards = replay.finish_sharded(config, NonZero::new(shards).unwrap(), now).into_iter();
        let shard = |replication| Shard {
            replication,
            is_stuck: false,
            is_running: true,
            inbox: VecDeque::new(),
        };
        Node {
            shards: shards.map(shard).collect(),
            received: Vec::new(),
            lag: 0.0,
            lost_micros: 0,
            is_disk_full: false,
            files: MemoryFiles::default(),
            rng,
            synced: WriteNumber(0),
        }
    }

    fn running(&mut self) -> impl Iterator<Item = &mut Replication> {
        self.shards.iter_mut().filter(|it| it.is_running).map(|it| &mut it.replication)
    }

    fn running_in_any_order(&mut self) -> Vec<usize> {
        let mut order =
            Vec::from_iter((0..self.shards.len()).filter(|&it| self.shards[it].is_running));
        self.rng.shuffle(&mut order);
        order
    }

    pub fn set_time(&mut self, now: Time) {
        for shard in &mut self.shards {
            shard.is_running = !shard.is_stuck && self.rng.f32() >= self.lag;
        }
        let now = Time(now.0 - self.lost_micros);
        self.running().for_each(|it| it.set_time(now));
    }

    pub fn turn(&mut self) {
        self.synced(self.synced);
        self.empty_inboxes().unwrap();
        for index in self.running_in_any_order() {
            let shard = &mut self.shards[index].replication;
            let mut work = Vec::from_iter(std::iter::from_fn(|| shard.poll_file_work()));
            self.rng.shuffle(&mut work);
            work.into_iter().for_each(|it| shard.file_done(self.files.run(it, self.rng.u64(..))));
            shard.turn();
        }
    }

    pub fn receive(&mut self, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        for (shard, part) in self.dealer().deal(packet)? {
            self.shards[shard.index()].inbox.push_back((from, part));
        }
        self.empty_inboxes()
    }

    fn empty_inboxes(&mut self) -> Result<(), Malformed> {
        let mut verdict = Ok(());
        for index in self.running_in_any_order() {
            let Shard { replication, inbox, .. } = &mut self.shards[index];
            for (from, packet) in inbox.drain(..) {
                verdict = verdict.and(frames(&packet).try_for_each(|frame| {
                    if let Some((from, body)) = replication.receive(from, frame?)? {
                        self.received.push((replication.shard(), from, body.to_vec()));
                    }
                    if let Some((from, body)) = replication.poll_paired() {
                        self.received.push((replication.shard(), from, body));
                    }
                    Ok(())
                }));
            }
        }
        verdict
    }

    pub fn synced(&mut self, write: WriteNumber) {
        if self.is_disk_full {
            return;
        }
        self.synced = write;
        self.running().for_each(|it| it.synced(write));
    }

    pub fn poll_write(&mut self) -> Option<LogWrite> {
        for index in self.running_in_any_order() {
            // A thread can lose its CPU between its turn and this.
            if self.rng.f32() >= self.lag {
                self.shards[index].replication.submit_write();
            }
        }
        (self.rng.f32() >= self.lag).then(|| self.log_queue().poll())?
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.running().find_map(Replication::poll_event)
    }

    pub fn poll_packet(&mut self) -> Option<Packet> {
        self.running().find_map(Replication::poll_packet)
    }

    pub fn poll_own_packet(&mut self) -> Option<Vec<u8>> {
        self.running().find_map(Replication::poll_own_packet)
    }

    pub fn status(&self) -> Status {
        let statuses = self.shards.iter().map(|it| it.replication.status());
        statuses.reduce(Status::merge).unwrap()
    }

    pub fn owner(&self, partition: PartitionId) -> usize {
        self.dealer().owner(partition).unwrap_or_default().index()
    }

    pub fn append(&mut self, partition: PartitionId, batch: Batch) -> Barrier {
        let owner = self.owner(partition);
        self.shards[owner].replication.append(partition, batch)
    }

    pub fn read_index(&mut self, partition: PartitionId, seen: Lsn) -> Barrier {
        let owner = self.owner(partition);
        self.shards[owner].replication.read_index(partition, seen)
    }

    pub fn has_passed(&self, partition: PartitionId, barrier: Barrier) -> bool {
        self.shards[self.owner(partition)].replication.has_passed(partition, barrier)
    }

    pub fn rows(&self, partition: PartitionId) -> Option<&Rows> {
        self.shards[self.owner(partition)].replication.rows(partition)
    }

    pub fn term(&self, partition: PartitionId) -> Option<(EpochNumber, EpochNumber)> {
        self.shards[self.owner(partition)].replication.term(partition)
    }
}

/// Whatever concerns the whole node goes to its first shard.
impl Deref for Node {
    type Target = Replication;

    fn deref(&self) -> &Replication {
        &self.shards[0].replication
    }
}

impl DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Replication {
        &mut self.shards[0].replication
    }
}
