//! The files of cold rows on a node's disk.
//!
//! Each piece of work takes effect at one instant, in any order with the others. A crash may come before
//! that, or between it and the node's hearing of it. A power cut can bring deleted files back.

use shardline_transaction::replication::{FileWork, MemoryFiles, Peer, ShardId};

use super::agenda::Event;
use super::process::Input;
use super::{HostId, World};
use crate::rng::Rng;

/// Of the files that were there before a deletion, each that has gone may be there after a crash.
pub(super) fn undelete(files: &mut MemoryFiles, before: MemoryFiles, rng: &Rng) {
    for (partition, disk) in before.partitions {
        let now = &mut files.partitions.entry(partition).or_default().files;
        for (file, bytes) in disk.files {
            if !now.contains_key(&file) && rng.chance(0.5) {
                now.insert(file, bytes);
            }
        }
    }
}

impl World {
    pub(super) fn begin_file_work(&mut self, host: HostId, shard: ShardId, work: FileWork) {
        let syncs = if work.is_read() { 1 } else { self.rng.pick(&[2, 2, 10, 100]) };
        let done = self.agenda.now()
            + self.rng.span(self.parameters.sync / 8, self.parameters.sync * syncs);
        let peer = self.process_mut(host).peer;
        self.agenda.schedule(done, Event::FileWork { host, peer, shard, work: Box::new(work) });
    }

    pub(super) fn finish_file_work(
        &mut self,
        host: HostId,
        peer: Peer,
        shard: ShardId,
        work: FileWork,
    ) {
        if self.hosts[host.0].process.as_ref().is_none_or(|it| it.peer != peer) {
            return;
        }
        let disk = &mut self.hosts[host.0].disk;
        if self.agenda.now() < disk.stalled_until {
            return self.begin_file_work(host, shard, work);
        }
        if !work.is_read() && self.rng.chance(0.1) {
            disk.earlier_files = disk.contents.files.clone();
        }
        let done = disk.contents.files.run(work, self.rng.bits());
        self.feed_shard(host, shard, Input::FileDone(done));
    }
}
