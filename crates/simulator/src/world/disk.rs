//! A node's log on its disk: group commit, trimming, and what is left after a crash.
//!
//! It keeps the promise that the real log makes and no more: after a crash it holds a prefix of
//! the writes, which includes all that were reported synced.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use shardline_transaction::replication::{LogWrite, Marks, MemoryFiles, WriteNumber};

use super::agenda::Event;
use super::files::undelete;
use super::process::Input;
use super::{HostId, World};
use crate::rng::Rng;

/// What a disk holds for certain. A clone is a copy that a careless operator may put back later.
#[derive(Clone, Default)]
pub struct Contents {
    writes: Vec<Rc<[u8]>>,
    /// How many of the last of them the node has not yet let go.
    needed: usize,
    /// Whether its node can tell that it was put there, as with a copy of the files.
    pub is_copy: bool,
    /// Whether it can also tell that they are other files, and not the same ones moved.
    pub is_put_back: bool,
    /// Whether a rehearsal has run on it, so that its node is right to stop.
    pub is_rehearsed: bool,
    pub marks: Marks,
    pub files: MemoryFiles,
}

impl Contents {
    pub fn of(writes: impl Iterator<Item = Vec<u8>>) -> Contents {
        let writes = Vec::from_iter(writes.map(Rc::from));
        Contents { needed: writes.len(), writes, ..Contents::default() }
    }

    pub fn writes(&self) -> impl Iterator<Item = &[u8]> {
        self.writes.iter().map(|write| &write[..])
    }

    /// Leaves out what the node has trimmed, and the disk has chosen to keep a little longer.
    pub fn needed_bytes(&self) -> usize {
        self.writes.iter().rev().take(self.needed).map(|write| write.len()).sum()
    }

    fn keep(&mut self, write: LogWrite, rng: &Rng) {
        self.writes.push(write.bytes.into());
        self.needed = write.keep.map_or(self.needed + 1, |keep| keep as usize);
        if let Some(keep) = write.keep {
            // The real log drops whole files, so what it keeps may start at any earlier write.
            let all = self.writes.len() - keep as usize;
            self.writes.drain(..if rng.chance(0.7) { all } else { rng.below(all + 1) });
        }
    }
}

#[derive(Default)]
pub struct Disk {
    pub contents: Contents,
    /// Whether those have been replaced since the cluster was last whole.
    pub is_spoilt: bool,
    /// Until this time, each sync takes up to this much longer.
    pub slow: (Duration, Duration),
    /// Until this time, each takes just this much longer.
    pub throttled: (Duration, Duration),
    pub stalled_until: Duration,
    /// The files of a while ago, whose deletions may not have been synced.
    pub(super) earlier_files: MemoryFiles,
    unsynced: VecDeque<LogWrite>,
    /// How many of the unsynced writes the sync in progress covers.
    syncing: usize,
    /// Numbers the syncs, so that one cut short by a crash never reports.
    syncs: u64,
}

impl Disk {
    pub(super) fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub(super) fn crash(&mut self, rng: &Rng) {
        let all = self.unsynced.len();
        let some = rng.below(all + 1);
        let survivors = rng.pick(&[0, 0, some, all]);
        for write in std::mem::take(&mut self.unsynced).into_iter().take(survivors) {
            self.contents.keep(write, rng);
        }
        undelete(&mut self.contents.files, std::mem::take(&mut self.earlier_files), rng);
        self.syncing = 0;
        self.syncs += 1;
    }
}

impl World {
    pub(super) fn append(&mut self, host: HostId, write: LogWrite) {
        self.hosts[host.0].disk.unsynced.push_back(write);
        self.begin_sync(host);
    }

    pub(super) fn write_marks(&mut self, host: HostId) {
        let marks = self.process_mut(host).node().marks();
        let disk = &mut self.hosts[host.0].disk;
        if disk.contents.marks != marks && disk.stalled_until <= self.agenda.now() {
            tracing::debug!("{host} writes {marks:?}");
            disk.contents.marks = marks.clone();
            self.process_mut(host).node().on_marks_written(marks);
        }
    }

    /// An operator removes the marks from each disk that is current. Returns whether any had some.
    pub fn vouch_for_current_disks(&mut self) -> bool {
        let mut marked = self.running();
        marked.retain(|host| {
            let Disk { contents, is_spoilt, .. } = &mut self.hosts[host.0].disk;
            !*is_spoilt && !std::mem::take(&mut contents.marks.unwitnessed).is_empty()
        });
        marked.iter().for_each(|&host| _ = self.command(host, |node| node.vouch_for_disk()));
        !marked.is_empty()
    }

    /// Stalls a disk until further notice, or gives that notice.
    pub fn stall_disk(&mut self, host: HostId, stalled: bool) {
        let disk = &mut self.hosts[host.0].disk;
        let was_stalled = disk.stalled_until == Duration::MAX;
        disk.stalled_until = if stalled { Duration::MAX } else { Duration::ZERO };
        if was_stalled && !stalled {
            disk.syncing = 0;
            self.begin_sync(host);
        }
    }

    fn begin_sync(&mut self, host: HostId) {
        let disk = &mut self.hosts[host.0].disk;
        if disk.syncing > 0 || disk.unsynced.is_empty() {
            return;
        }
        disk.syncing = disk.unsynced.len();
        disk.syncs += 1;
        let now = self.agenda.now();
        let (slow_until, extra) = disk.slow;
        let most = self.parameters.sync + if now < slow_until { extra } else { Duration::ZERO };
        let throttle = if now < disk.throttled.0 { disk.throttled.1 } else { Duration::ZERO };
        let done = now + throttle + self.rng.span(most / 8, most);
        self.agenda.schedule(done, Event::SyncDone { host, sync: disk.syncs });
    }

    pub(super) fn finish_sync(&mut self, host: HostId, sync: u64) {
        let disk = &mut self.hosts[host.0].disk;
        if sync != disk.syncs || disk.stalled_until == Duration::MAX {
            return;
        }
        if self.agenda.now() < disk.stalled_until {
            return self.agenda.schedule(disk.stalled_until, Event::SyncDone { host, sync });
        }
        let mut last = WriteNumber::default();
        for write in disk.unsynced.drain(..std::mem::take(&mut disk.syncing)) {
            last = write.number;
            disk.contents.keep(write, &self.rng);
        }
        self.feed(host, Input::Synced(last));
        self.begin_sync(host);
    }
}
