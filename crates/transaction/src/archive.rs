//! This layer's part in continuous archiving: the setting, the time, and how many partitions there are.
//!
//! The setting is a row of the catalog, so every node has it, whenever it joins or starts. It names its
//! cluster, or a restored or copied one would write to its original's archive.

pub(crate) mod cuts;
pub(crate) mod throttle;

use std::collections::BTreeMap;

use shardline_replication::{
    Barrier, ClusterId, ClusterVersion, EpochNumber, HELD, Incarnation, PartitionId, RecordId,
    Time, Unarchived,
};
use shardline_store::{Batch, Change, Rows, Run, SlotChange, Space, Tree, changes};

use crate::bookkeeping::prepared::StoredBranches;
use crate::bookkeeping::{DECISION_SLOTS, PREPARED_SLOTS};
use crate::ids::{ARCHIVE, COMMITS, EVENTS, FEED, FORGOTTEN_REPLIES, REPLIES};
use crate::locks::Target;
use crate::message::{Body, Bytes, encode};
use crate::split::copy::original_of;
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP, TICK};
use crate::{CatalogVersion, Client, FIRST_ENGINE_SPACE, Failure, Halt, Mode, Txn};

/// For some partitions, the last record that is archived, and the shipper's notes for its successor.
pub type ArchiveMarks = BTreeMap<PartitionId, (RecordId, Vec<u8>)>;

/// A shard's time of day, as it was given to [`crate::Node::set_wall_clock`], and its clock just then.
pub struct ClockReading {
    pub wall_micros: u64,
    pub monotonic_micros: u64,
    pub clock: u64,
}

/// What one shard has for the archive.
pub struct Shipment {
    pub partitions: Vec<Unarchived>,
    /// If the system partition is among them: up to its last record, there were no more than so many.
    pub partition_count: u32,
    /// None of the records, nor any rows that were pinned before, has a later format.
    pub version: ClusterVersion,
    /// Those that have begun since the last shipment.
    pub terms: Vec<Term>,
    /// The same; see `cuts`.
    pub cuts: Vec<u64>,
}

/// When a shard began to lead a partition. That dates commits from before the shipper's first sample.
pub struct Term {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub wall_micros: u64,
    began: Time,
}

/// A round may take twice its room, and that is copied a few times on its way into a segment.
const COPIES_IN_ROUND: usize = 16;
/// Only a process's first terms are needed, and without an archive nobody takes any.
const MOST_TERMS: usize = 4096;

/// Drops a partition's rows in the tables that are not wanted, but for those that recovery may need.
pub fn thin_out(all: Rows, is_wanted: impl Fn(Space) -> bool) -> Rows {
    let (mut rows, mut locked) = (all.clone(), Batch::new());
    let tables = all.spaces().filter(|&space| space > FIRST_ENGINE_SPACE);
    let unwanted = tables.filter(|&space| !is_wanted(original_of(space)));
    unwanted.for_each(|space| rows.set_tree(space, Tree::new()));
    // A prepared branch may add to a row as it commits.
    for (target, ..) in StoredBranches::all(&all).flat_map(|(_, branch, _)| branch.locks) {
        let space = target.start().space();
        match target {
            Target::Range(_) => {
                target.spaces().for_each(|it| rows.set_tree(it, all.view(it).clone()))
            }
            Target::Key(key) => all
                .get(space, key.bytes())
                .iter()
                .for_each(|row| locked.put(space, key.bytes(), row)),
        }
    }
    rows.apply(locked.as_bytes());
    rows
}

/// False for a record that a restore could have or lack, and give the same rows, schemas and sequences.
pub fn may_commit(record: &[u8]) -> bool {
    changes(record).any(|change| match change {
        Change::Put(space, ..)
        | Change::Delete(space, _)
        | Change::Clear(space)
        | Change::DeleteBelow(space, _) => {
            ![ARCHIVE, COMMITS, EVENTS, FEED, FORGOTTEN_REPLIES, HELD, REPLIES].contains(&space)
        }
        Change::Swap(..) => true,
        Change::Layers(..) => false,
        Change::Slot(_, SlotChange::Write { kept: 0, rest: [] }) => false,
        Change::Slot(slot, _) => slot.is_in(PREPARED_SLOTS) || slot.is_in(DECISION_SLOTS),
    })
}

impl crate::Node {
    /// What a restored or promoted cluster applies to each partition. The tombstones of replies name the
    /// original's epochs, and no request or outcome id of the original's is taken here.
    pub fn first_change_after_restore() -> Batch {
        let mut batch = Batch::new();
        batch.clear_space(FORGOTTEN_REPLIES);
        batch
    }
}

impl Client {
    /// By the latest catalog that this shard has seen.
    pub fn archive_setting(&self) -> (CatalogVersion, Option<Vec<u8>>) {
        let state = self.0.state();
        (state.catalogs.latest.version, state.archive_setting())
    }

    /// If not, it hears of a change to the catalog only by asking.
    pub fn is_sent_catalogs(&self) -> bool {
        self.0.state().mapped_primaries().next().is_some()
    }

    /// A shard that leads only new partitions is sent no catalog until they are filled.
    pub async fn fetch_archive_setting(&self) -> (CatalogVersion, Option<Vec<u8>>) {
        let is_left_out = {
            let state = self.0.state();
            state.primaries.keys().next().is_some() && state.mapped_primaries().next().is_none()
        };
        if is_left_out {
            // Its caller asks again soon.
            _ = self.fresh_catalog().await;
        }
        self.archive_setting()
    }

    /// One that was current at some instant of the call. None also if that cannot be learned.
    pub async fn confirmed_archive_setting(&self) -> Option<Vec<u8>> {
        self.refresh_archive_setting().await.ok()?;
        self.archive_setting().1
    }

    /// Brings [`Self::archive_setting`] up to date.
    pub async fn refresh_archive_setting(&self) -> Result<(), Failure> {
        self.begin(None).refresh_row(ARCHIVE, &[]).await
    }

    /// The cluster must be at version 4 or later.
    pub async fn set_archive(&self, setting: Option<Vec<u8>>) -> Result<(), Failure> {
        let row = setting.map(|it| Bytes(encode(&(ClusterId(self.cluster_id()), it))));
        self.0.request(PartitionId::SYSTEM, Body::SetArchive(row)).await.map(drop)
    }

    /// Changes nothing unless the setting is still `old`.
    ///
    /// Since cluster version 7 the row may end in that condition. Earlier releases ignore it.
    pub async fn replace_archive(&self, old: &[u8], new: &[u8]) -> Result<(), Failure> {
        let row = Bytes(encode(&(ClusterId(self.cluster_id()), new, old)));
        self.0.request(PartitionId::SYSTEM, Body::SetArchive(Some(row))).await.map(drop)
    }

    /// Its records so far are within the reading, and all later ones are above both that and `seen`.
    pub fn read_clock(&self, seen: u64) -> ClockReading {
        let state = self.0.state();
        state.advance_clock();
        let clock = state.replication.clock();
        clock.observe(seen);
        ClockReading {
            wall_micros: state.physical_time().micros(),
            monotonic_micros: state.now().0,
            clock: clock.tick() - 1,
        }
    }

    /// Marks this shard's partitions, closes their clocks, and returns about `room` bytes of their
    /// durable records. It does not wait long for one that cannot commit.
    pub async fn next_shipment(&self, marks: &ArchiveMarks, room: usize) -> Shipment {
        let (closings, deadline) = {
            let state = &mut *self.0.state();
            state.take_events();
            state.advance_clock();
            (state.close_for_archive(marks), state.now() + FAILOVER / 4)
        };
        self.confirm_cuts().await;
        let is_waiting = |state: &State| {
            let has_passed = |&(it, barrier): &_| state.replication.has_passed(it, barrier);
            state.now() < deadline && !closings.iter().all(has_passed)
        };
        while is_waiting(&self.0.state()) {
            self.sleep(TICK).await;
        }
        let room = room.min((self.0.state().memory.room() / COPIES_IN_ROUND).max(room / 8));
        let mut shipment = self.take_shipment(marks, room);
        self.fill_round(&mut shipment.partitions, room).await;
        let bytes = shipment.partitions.iter().map(Unarchived::bytes).sum();
        self.0.state().throttle.note_shipped(bytes);
        shipment
    }

    /// Reads back what is in files, and postpones what does not fit. A record may be far larger than
    /// its partition's share, and a file does not say how large. So they are read one at a time.
    async fn fill_round(&self, replicas: &mut [Unarchived], room: usize) {
        let (deadline, slight) = (self.0.state().now() + GIVE_UP / 2, room / replicas.len().max(1));
        let (mut bytes, mut postponed) = (0, Vec::new());
        for replica in replicas {
            let (is_full, now) = (bytes / 2 >= room, self.0.state().now());
            let must_wait = match replica.scan {
                Some(_) => is_full || now >= deadline,
                None => is_full && replica.bytes() > slight,
            };
            if must_wait {
                postponed.push(replica);
            } else {
                self.0.read_spilled(replica).await;
                bytes += replica.bytes();
            }
        }
        self.0.state().replication.postpone(postponed.into_iter());
    }

    fn take_shipment(&self, marks: &ArchiveMarks, room: usize) -> Shipment {
        let state = &mut *self.0.state();
        let archived = |partition| marks.get(&partition).map(|it| it.0).unwrap_or_default();
        let partitions = state.replication.take_unarchived(archived, room);
        let (mut terms, version) = (std::mem::take(&mut state.terms), state.replication.version());
        // The time of day may have been fast then, or be so now.
        for Term { wall_micros, began, .. } in &mut terms {
            let by_age = state.physical_time().micros().saturating_sub(state.now().0 - began.0);
            *wall_micros = by_age.min(*wall_micros);
        }
        let cuts = std::mem::take(&mut state.archive_cuts.unshipped);
        Shipment { partitions, partition_count: state.partitions_logged(), version, terms, cuts }
    }

    /// For each complete replica, the last record after its mark that it has not kept, if there is one.
    pub fn unkept_records(&self) -> Vec<(PartitionId, RecordId)> {
        self.0.state().replication.unkept_records().collect()
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.0.state().replication.backlog_bytes()
    }

    /// For the whole node.
    pub fn backlog_file_bytes(&self) -> u64 {
        self.0.state().replication.backlog_file_bytes()
    }

    pub fn set_archive_outage(&self, is_away: bool) {
        let state = &mut *self.0.state();
        state.replication.set_archive_outage(is_away, state.memory.room() as u64);
    }

    pub fn note_store_answers(&self) {
        self.0.state().replication.note_store_answers();
    }

    pub fn note_offer_stored(&self, partition: PartitionId, files: &Run) {
        self.0.state().replication.note_offer_stored(partition, files);
    }

    pub fn pin_for_archive(&self, partition: PartitionId) -> Option<(RecordId, Rows)> {
        self.0.state().replication.pin_durable(partition)
    }

    /// Takes the mark off each of this shard's partitions whose own catalog has no archive.
    pub fn release_archive_marks(&self) {
        let state = &mut *self.0.state();
        state.take_events();
        let latest = state.catalogs.latest.version;
        let current = state.mapped_primaries().filter(|it| it.catalog.version == latest);
        let marked = current.map(|it| it.partition).filter(|&it| state.replication.is_archived(it));
        let marked = Vec::from_iter(marked);
        if !marked.is_empty() && state.archive_setting().is_none() {
            marked.into_iter().for_each(|it| state.replication.stop_archiving(it));
            state.nudge();
        }
    }

    /// This node's, and the latest that it knows of each member.
    pub fn incarnations(&self) -> (Incarnation, Vec<Incarnation>) {
        let replication = &self.0.state().replication;
        (replication.hello().incarnation, replication.incarnations())
    }

    /// How many partitions the cluster began with.
    pub fn founding_partitions(&self) -> u32 {
        self.0.state().replication.founding_partitions()
    }
}

impl State {
    pub(crate) fn archive_setting(&self) -> Option<Vec<u8>> {
        let row = self.catalogs.latest.rows.get(ARCHIVE, &[])?;
        let (cluster, setting) = postcard::from_bytes(row).ok()?;
        (self.replication.hello().cluster == Some(cluster)).then_some(setting)
    }

    fn close_for_archive(&mut self, marks: &ArchiveMarks) -> Vec<(PartitionId, Barrier)> {
        self.nudge();
        let replication = &mut self.replication;
        let close = |&partition: &PartitionId| {
            match marks.get(&partition) {
                Some((through, notes)) => replication.mark_archived(partition, *through, notes),
                None => replication.begin_archiving(partition),
            }
            (partition, replication.close_clock(partition).1)
        };
        self.primaries.keys().map(close).collect()
    }

    pub fn note_term(&mut self, partition: PartitionId, epoch: EpochNumber) {
        if self.terms.len() < MOST_TERMS {
            let (wall_micros, began) = (self.physical_time().micros(), self.now());
            self.terms.push(Term { partition, epoch, wall_micros, began });
        }
    }

    /// As a term begins. A new partition must keep its records from the first, or the cluster could
    /// not be restored to the time between its birth and its first base.
    pub fn mark_if_new(&mut self, partition: PartitionId) {
        if self.archive_setting().is_some() {
            self.replication.begin_archiving(partition);
        }
    }
}

impl Txn {
    pub(crate) async fn set_archive(&self, row: Option<&Bytes>) -> Result<Vec<u8>, Halt> {
        let catalog = self.lock_reference_rows(ARCHIVE, &[&[]], Mode::Exclusive).await?;
        let conditional = row.map(|it| postcard::from_bytes::<(ClusterId, &[u8], &[u8])>(&it.0));
        if let Some(Ok((cluster, _, old))) = conditional {
            let stored = catalog.rows.get(ARCHIVE, &[]);
            if stored.and_then(|it| postcard::from_bytes(it).ok()) != Some((cluster, old)) {
                return Ok(Vec::new());
            }
        }
        let mut change = Batch::new();
        match row {
            Some(Bytes(row)) => change.put(ARCHIVE, &[], row),
            None => change.delete(ARCHIVE, &[]),
        }
        self.change_reference_rows(change)?;
        Ok(Vec::new())
    }
}
