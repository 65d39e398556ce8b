//! The files of cold rows on a node's disk.
//!
//! Each piece of work takes effect at one instant, in any order with the others. A crash may come before
//! that, or between it and the node's hearing of it. A power cut can bring deleted files back.

use std::collections::BTreeSet;

use shardline_store::{File, Run};
use shardline_transaction::replication::runs::is_intact;
use shardline_transaction::replication::{
    CopyState, CopyStatus, FileWork, MemoryFiles, Peer, Recalled, ShardId,
};

use super::agenda::Event;
use super::process::Input;
use super::{Host, HostId, World};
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
        mut work: FileWork,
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
        let partition = work.partition;
        if let Some((file, answer)) = work.wanted_from_archive() {
            let found = self.workload.archive.borrow().file(partition, file);
            *answer = found.map_or(Recalled::NoCopy, Recalled::Copy);
        }
        let done = disk.contents.files.run(work, self.rng.bits());
        self.feed_shard(host, shard, Input::FileDone(done));
    }

    /// Those that the rows of a host's primaries name, with where their replicas are.
    fn named_files(&self, host: HostId) -> Vec<(CopyStatus, File)> {
        let copies = self.status(host).into_iter().flat_map(|status| status.copies);
        let of_copy = |copy: CopyStatus| {
            let runs = Vec::from_iter(self.shards(host).flat_map(|node| node.runs(copy.partition)));
            Vec::from_iter(
                runs.iter().flat_map(Run::files).map(|file| (copy.clone(), file.clone())),
            )
        };
        copies.flat_map(of_copy).collect()
    }

    /// Flips a bit of some of a disk's files, or cuts them short. Returns whether it has any.
    pub fn damage_files(&mut self, host: HostId) -> bool {
        let disks = self.hosts[host.0].disk.contents.files.partitions.values_mut();
        let files =
            Vec::from_iter(disks.flat_map(|disk| &mut disk.files).filter(|it| !it.1.is_empty()));
        let has_files = !files.is_empty();
        for (&file, bytes) in files.into_iter().filter(|_| self.rng.chance(0.5)) {
            self.undamaged.entry(file).or_insert_with(|| bytes.clone());
            let at = self.rng.below(bytes.len());
            match self.rng.chance(0.5) {
                true => bytes[at] ^= 1 << self.rng.below(8),
                false => bytes.truncate(at),
            }
        }
        has_files
    }

    /// Takes the same ones from every disk. Returns whether there were any.
    pub fn delete_files_everywhere(&mut self) -> bool {
        let named = self.running().into_iter().flat_map(|host| self.named_files(host));
        let mut lost = BTreeSet::from_iter(named.map(|(_, file)| file.id));
        lost.retain(|_| self.rng.chance(0.3));
        for Host { disk, .. } in &mut self.hosts {
            for files in [&mut disk.contents.files, &mut disk.earlier_files] {
                let disks = files.partitions.values_mut();
                disks.for_each(|it| it.files.retain(|file, _| !lost.contains(file)));
            }
        }
        !lost.is_empty()
    }

    /// For a cluster that says it is whole: both replicas must have every file. Damage that no node has yet
    /// come across is undone first, since another disk may now be lost.
    pub fn check_files(&mut self) -> Result<(), String> {
        let disks =
            self.hosts.iter_mut().flat_map(|it| it.disk.contents.files.partitions.values_mut());
        for (file, bytes) in disks.flat_map(|disk| &mut disk.files) {
            self.undamaged.get(file).inspect(|sound| bytes.clone_from(sound));
        }
        let named = self.running().into_iter().flat_map(|host| self.named_files(host));
        for (copy, file) in named.filter(|it| it.0.state == CopyState::Primary) {
            for host in copy.placement.replicas().map(|node| self.host_of(node)) {
                let disk = self.hosts[host.0].disk.contents.files.partitions.get(&copy.partition);
                let bytes = disk.and_then(|disk| disk.files.get(&file.id));
                if !bytes.is_some_and(|bytes| is_intact(&file, bytes.clone())) {
                    return Err(format!("the cluster is whole, but {host} lacks file {}", file.id));
                }
            }
        }
        Ok(())
    }

    /// One that no primary names, or that is on a node without a replica.
    pub fn stray_file(&self) -> Option<String> {
        let named = self.running().into_iter().flat_map(|host| self.named_files(host));
        let places = named
            .flat_map(|(copy, file)| copy.placement.replicas().map(move |node| (node, file.id)));
        let places = BTreeSet::from_iter(places);
        self.running().into_iter().find_map(|host| {
            let Host { id, disk, .. } = &self.hosts[host.0];
            let mut files = disk.contents.files.partitions.values().flat_map(|it| it.files.keys());
            Some(format!("{host} keeps file {}", files.find(|&&it| !places.contains(&(*id, it)))?))
        })
    }
}
