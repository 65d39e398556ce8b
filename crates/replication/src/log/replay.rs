//! Log replay: rebuilds a node's replicas at startup.
//!
//! The log may start anywhere before a replica's last complete checkpoint, so its entries are
//! skipped until one opens it. Replay alone lets a node serve nothing: no epoch names its new
//! incarnation.
//!
//! Replicas are independent, so several threads can each replay a share of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::archive::ReplayRoom;
use crate::cluster::directory::Directory;
use crate::log::history::History;
use crate::log::run::RecordRun;
use crate::log::snapshot::SnapshotReceiver;
use crate::log::{Entry, RedoPoint};
use crate::old_disks::starts::Listings;
use crate::{
    ClusterId, ClusterVersion, Epoch, EpochState, Incarnation, Malformed, Member, PartitionId, Peer,
};

/// The backlogs are added up once in so much of the log.
const TALLY_BYTES: u64 = 1 << 20;

pub struct Replay {
    /// Partitions are dealt out among so many shares, in the order in which the log names them.
    shares: usize,
    share: usize,
    pub(crate) version: Option<ClusterVersion>,
    pub(crate) directory: Directory,
    pub(crate) directory_redo: RedoPoint,
    /// The fork ids of its earlier states, since an epoch last changed.
    pub(crate) votes: BTreeSet<ClusterId>,
    /// Whether no epoch has changed since a fork. The copy may not yet have been recorded as settled.
    pub(crate) has_just_forked: bool,
    /// The members in the log's first directory. A node that began empty, and joined, is not yet among them.
    pub(crate) first_members: Vec<Peer>,
    /// The incarnations that writes before cluster version 3 name. Those were drawn wholly at random,
    /// so a later one that does not share their log's bits is no sign of an emptied disk.
    pub(crate) unlinked: BTreeSet<Incarnation>,
    /// The latest cluster version that each listed incarnation could run at.
    pub(crate) releases: BTreeMap<Incarnation, ClusterVersion>,
    /// Empty if no write at cluster version 6 or later has listed them.
    pub(crate) starts: Vec<Incarnation>,
    pub(crate) listings: Listings,
    /// None for a partition of another share.
    pub(crate) partitions: BTreeMap<PartitionId, Option<Recovered>>,
    /// Those of a standby, each with where it was last written.
    pub(crate) notes: BTreeMap<u64, (RedoPoint, Vec<u8>)>,
    /// Where the next write starts.
    pub(crate) end: RedoPoint,
    /// What all the shares may keep for the archive.
    room: Option<Arc<ReplayRoom>>,
    /// The bytes of its backlogs and of its rows, as it last told that.
    tallied: [u64; 2],
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub epoch_state: Option<EpochState>,
    pub history: Option<History>,
    /// See [`Directory::remember`].
    pub replaced: Vec<Epoch>,
    pub receiver: SnapshotReceiver,
    epoch_state_redo: RedoPoint,
    pub snapshots: Snapshots,
}

/// Where a replica's latest snapshot began in the log, and where the latest whole one did.
#[derive(Default)]
pub(crate) struct Snapshots {
    latest: RedoPoint,
    pub whole: RedoPoint,
}

impl Snapshots {
    pub fn note(&mut self, entry: &Entry, at: RedoPoint) {
        match entry {
            Entry::Open(..) | Entry::Drop(_) => *self = Snapshots { latest: at, whole: at },
            Entry::Reopen(..) => self.latest = at,
            Entry::Chunk(_, chunk) if chunk.last => self.whole = self.latest,
            _ => {}
        }
    }
}

impl Default for Replay {
    fn default() -> Replay {
        Replay::share(0, 1)
    }
}

impl Replay {
    /// One of several parallel replays, each of which is given the whole log.
    pub fn share(share: usize, shares: usize) -> Replay {
        let (version, directory, directory_redo, votes, has_just_forked, partitions, end) =
            Default::default();
        Replay {
            shares,
            share,
            version,
            directory,
            directory_redo,
            votes,
            has_just_forked,
            first_members: Vec::new(),
            unlinked: BTreeSet::new(),
            releases: BTreeMap::new(),
            starts: Vec::new(),
            listings: Listings::new(),
            partitions,
            notes: BTreeMap::new(),
            end,
            room: None,
            tallied: [0; 2],
        }
    }

    /// The shares that are given the same room divide it among them.
    pub fn with_backlog_room(self, room: Arc<ReplayRoom>) -> Replay {
        Replay { room: Some(room), ..self }
    }

    /// If the archive has long been away, the log has more for it than the memory has room for.
    fn limit_backlogs(&mut self) {
        let is_draft = self.is_draft();
        let histories = self.partitions.values_mut().flatten().filter_map(|it| it.history.as_mut());
        let (rows, mut backlogs): (Vec<_>, Vec<_>) =
            histories.map(|it| (it.bytes(), &mut it.backlog)).unzip();
        backlogs.sort_by_key(|it| it.bytes());
        loop {
            let now = [backlogs.iter().map(|it| it.bytes()).sum(), rows.iter().sum()];
            let before = std::mem::replace(&mut self.tallied, now);
            let fits = self.room.as_ref().is_none_or(|it| it.fits(before, now)) && !is_draft;
            let Some(largest) = backlogs.pop().filter(|it| !fits && it.bytes() > 0) else { return };
            *largest = Default::default();
        }
    }

    /// The cluster version at which a write was made. That of the last write is the log's, and the
    /// caller must check that its release is not too old for it.
    pub fn version_of(write: &[u8]) -> Option<ClusterVersion> {
        write.first_chunk().map(|&bytes| ClusterVersion(u16::from_le_bytes(bytes)))
    }

    /// Takes each write that the log still holds, in order.
    pub fn replay(&mut self, write: &[u8]) -> Result<(), Malformed> {
        self.version = Some(Replay::version_of(write).ok_or(Malformed)?);
        for entry in Entry::all_in(write) {
            let (entry, _) = entry?;
            if self.version < Some(ClusterVersion::RELEASE_0_3) {
                self.note_unlinked(&entry);
            }
            self.apply(entry)?;
        }
        let before = self.end;
        self.end = self.end.after(write);
        if before.bytes / TALLY_BYTES != self.end.bytes / TALLY_BYTES {
            self.limit_backlogs();
        }
        Ok(())
    }

    fn note_unlinked(&mut self, entry: &Entry) {
        let note = |epoch: &Epoch| self.unlinked.extend(epoch.peers().map(|it| it.incarnation));
        match entry {
            Entry::Directory(delta) => delta.replicated.iter().map(|it| &it.1).for_each(note),
            Entry::EpochState(_, state) => {
                state.promises.iter().chain([&state.established]).for_each(note)
            }
            _ => {}
        }
    }

    fn apply(&mut self, entry: Entry) -> Result<(), Malformed> {
        let partition = match entry {
            Entry::Directory(delta) if self.share == 0 => {
                if self.directory.cluster().is_none() {
                    let peer =
                        |it: &Member| Peer { node: it.profile.id(), incarnation: it.incarnation };
                    self.first_members = delta.members.iter().map(peer).collect();
                }
                if delta.cluster.is_some() {
                    self.directory_redo = self.end;
                } else if !delta.replicated.is_empty() {
                    self.votes.clear();
                    self.has_just_forked = false;
                }
                if !delta.members.is_empty() {
                    self.votes.insert(self.directory.fork_id());
                }
                self.releases.extend(
                    delta.members.iter().map(|it| (it.incarnation, it.profile.release.latest)),
                );
                self.directory.merge(delta);
                return Ok(());
            }
            Entry::Directory(_) => return Ok(()),
            Entry::Ancestors(ancestors) => {
                self.directory.ancestors = ancestors;
                return Ok(());
            }
            Entry::Starts(starts) => {
                self.starts = starts;
                return Ok(());
            }
            Entry::Listings(listings) => {
                self.listings = listings;
                return Ok(());
            }
            Entry::Note(key, note) => {
                match note.is_empty() {
                    true => self.notes.remove(&key),
                    false => self.notes.insert(key, (self.end, note.to_vec())),
                };
                return Ok(());
            }
            Entry::Fork(cluster) => {
                self.directory.set_cluster(cluster);
                self.votes.clear();
                self.has_just_forked = true;
                return Ok(());
            }
            Entry::EpochState(partition, _)
            | Entry::Open(partition, _)
            | Entry::Reopen(partition, _)
            | Entry::Records(partition, _)
            | Entry::Run(partition, _)
            | Entry::Backlog(partition, ..)
            | Entry::Chunk(partition, _)
            | Entry::Drop(partition) => partition,
        };
        let is_ours = self.partitions.len() % self.shares == self.share;
        match self.partitions.entry(partition).or_insert_with(|| is_ours.then(Recovered::default)) {
            Some(recovered) => recovered.apply(entry, self.end),
            None => Ok(()),
        }
    }

    /// Adds a later share to the first. Once it has them all, it can go on by itself.
    pub fn join(mut self, other: Replay) -> Replay {
        self.partitions.extend(other.partitions.into_iter().filter(|(_, copy)| copy.is_some()));
        self.shares = 1;
        self
    }
}

impl Recovered {
    fn apply(&mut self, entry: Entry, at: RedoPoint) -> Result<(), Malformed> {
        self.snapshots.note(&entry, at);
        match entry {
            Entry::Directory(_)
            | Entry::Fork(_)
            | Entry::Ancestors(_)
            | Entry::Starts(_)
            | Entry::Listings(_)
            | Entry::Note(..) => {}
            Entry::EpochState(_, epoch_state) => {
                self.note_chosen(epoch_state.established);
                (self.epoch_state, self.epoch_state_redo) = (Some(*epoch_state), at);
            }
            Entry::Open(_, base) => self.replace(Some(History::new(base, None))),
            Entry::Drop(_) => self.replace(None),
            Entry::Reopen(_, base) if self.history.is_none() => {
                self.replace(Some(History::new(base, None)));
            }
            Entry::Reopen(..) => {}
            Entry::Records(_, runs) => {
                runs.try_for_each_run(|run| self.follow(run)).ok_or(Malformed)?
            }
            Entry::Run(_, run) => self.follow(run).ok_or(Malformed)?,
            Entry::Backlog(_, run, through) => {
                if let Some(history) = &mut self.history {
                    history.inherit_backlog(run, through);
                }
            }
            Entry::Chunk(_, chunk) => {
                if let Some(history) = &mut self.history {
                    self.receiver.take(&chunk, history);
                    self.receiver.catch_up(history, usize::MAX);
                }
            }
        }
        Ok(())
    }

    fn follow(&mut self, run: RecordRun) -> Option<()> {
        let Some(history) = &mut self.history else { return Some(()) };
        history.follow(run).map(drop)
    }

    /// This node may have promised the epochs before it, and never got their records.
    pub fn note_chosen(&mut self, epoch: Epoch) {
        if let Some(known) = &self.epoch_state
            && known.established.number < epoch.number
        {
            self.replaced.extend(known.replaced_by(epoch));
        }
    }

    fn replace(&mut self, history: Option<History>) {
        (self.history, self.receiver) = (history, SnapshotReceiver::default());
    }

    /// The offset from which the log fully describes it.
    pub fn redo_point(&self) -> RedoPoint {
        match self.history {
            Some(_) => self.epoch_state_redo.min(self.snapshots.whole),
            None => self.epoch_state_redo,
        }
    }
}
