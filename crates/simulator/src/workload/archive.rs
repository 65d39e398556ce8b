//! An archive in memory, and a shipper for each shard. They check the rules that a restore relies on.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use futures::future::join_all;
use shardline_store::{FileId, Rows, Run, clock_header, clock_of};
use shardline_transaction::replication::{
    FileList, MemoryFiles, RecordId, Retention, Unarchived, files_added_by, restored_runs,
};
use shardline_transaction::{ArchiveMarks, PartitionId, may_commit};

use super::Session;
use crate::rng::millis;

#[derive(Default)]
pub struct Archive {
    logs: BTreeMap<PartitionId, Log>,
    /// Up to each of these clocks, there were no more than so many partitions.
    extents: Vec<(u64, u32)>,
    pub cuts: Vec<u64>,
    pub complaint: Option<String>,
    /// Like any other fault, these end before the scenario demands progress.
    pub has_outages: bool,
}

#[derive(Default)]
struct Log {
    /// Each record and its id, by the id of the one before.
    next: BTreeMap<RecordId, (RecordId, Vec<u8>)>,
    bases: BTreeMap<RecordId, Rows>,
    files: BTreeMap<FileId, Vec<u8>>,
}

impl Log {
    fn after(&self, id: RecordId) -> impl Iterator<Item = &(RecordId, Vec<u8>)> {
        std::iter::successors(self.next.get(&id), |(id, _)| self.next.get(id))
    }

    /// A new partition needs no base.
    fn starts(&self) -> impl Iterator<Item = (RecordId, Rows)> {
        [Default::default()].into_iter().chain(self.bases.clone())
    }

    fn reaches(&self, id: RecordId) -> bool {
        let at = self.bases.keys().next_back().copied().unwrap_or_default();
        at >= id || self.after(at).any(|it| it.0 == id)
    }

    /// The clocks to which it can be restored from each start.
    fn coverage(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.starts().map(|(at, rows)| {
            let last = self.after(at).filter_map(|it| clock_of(&it.1)).last();
            rows.clock().unwrap_or(1)..=last.map_or(0, |it| it - 1)
        })
    }

    fn rows_at(&self, clock: u64) -> Option<Rows> {
        let ((at, mut rows), _) =
            self.starts().zip(self.coverage()).filter(|it| it.1.contains(&clock)).last()?;
        let records = self.after(at).take_while(|it| clock_of(&it.1) <= Some(clock));
        records.for_each(|(_, record)| rows.apply(record));
        rows.apply(&clock_header(clock));
        Some(rows)
    }

    /// What pruning would keep, if this were the earliest clock to be restored.
    fn retention_from(&self, clock: u64) -> Option<Retention> {
        let early = self.bases.iter().filter(|(_, rows)| rows.clock() <= Some(clock));
        let mut earlier = Vec::from_iter(early.map(|(&at, rows)| FileList::of(at, rows)));
        Some(Retention { oldest: earlier.pop()?, earlier, later: Vec::new() })
    }
}

impl Archive {
    /// Returns the last of the records that it has taken. It stops at one whose files are yet to come.
    fn store(&mut self, replica: &Unarchived, partitions: u32) -> Option<RecordId> {
        let (partition, log) = (replica.partition, self.logs.entry(replica.partition).or_default());
        let (mut last, held) = (None, || replica.held.iter().flat_map(Run::files));
        for run in &replica.runs {
            let mut before = run.after;
            for (id, record) in run.records() {
                let files = files_added_by(record);
                match files.iter().find(|it| !log.files.contains_key(&it.id)) {
                    Some(file) if held().any(|it| it == file) => return last,
                    Some(_) => {
                        (before, last) = (id, Some(id));
                        continue;
                    }
                    None => {}
                }
                let known = log.next.entry(before).or_insert_with(|| (id, record.to_vec()));
                if (known.0, &known.1[..]) != (id, record) {
                    let what =
                        format!("partition {partition} has archived two records after {before:?}");
                    self.complaint.get_or_insert(what);
                }
                let clock = clock_of(record).filter(|_| partition == PartitionId::SYSTEM);
                self.extents.extend(clock.map(|it| (it.saturating_sub(1), partitions)));
                (before, last) = (id, Some(id));
            }
        }
        last
    }

    pub fn file(&self, partition: PartitionId, file: FileId) -> Option<Vec<u8>> {
        self.logs.get(&partition)?.files.get(&file).cloned()
    }

    /// Those that each partition's rows name as of a clock. Pruning up to that clock must spare them.
    pub fn files_at(&self, clock: u64, partitions: &[Rows]) -> Result<MemoryFiles, String> {
        let mut all = MemoryFiles::default();
        for (partition, rows) in (0..).map(PartitionId).zip(partitions) {
            let retention = self.logs[&partition].retention_from(clock);
            for id in restored_runs(rows).flat_map(Run::files).map(|file| file.id) {
                let is_kept = |_: &_| retention.as_ref().is_none_or(|it| !it.is_needless(id));
                let bytes = self.file(partition, id).filter(is_kept);
                let bytes =
                    bytes.ok_or(format!("the archive lacks a file: {id} of {partition}"))?;
                all.partitions.entry(partition).or_default().files.insert(id, bytes);
            }
        }
        Ok(all)
    }

    /// A complete replica has all records after its mark, since it may be the one that has to ship them.
    /// Those up to a partition's first base may be from before the archive began. And those that are archived
    /// may have been freed by a later mark, which was then rolled back, or which a copy has yet to apply.
    /// After an accepted loss, the archive of a partition begins again.
    pub fn check_kept(&self, partition: PartitionId, unkept: RecordId) -> Result<(), String> {
        let Some(log) = self.logs.get(&partition) else { return Ok(()) };
        if log.next.range(..unkept).next_back().is_some_and(|(_, record)| record.0 == unkept) {
            return Ok(());
        }
        let birth = Some(RecordId::default()).filter(|it| log.next.contains_key(it));
        let mut starts = birth.into_iter().chain(log.bases.keys().copied());
        match starts.any(|start| start < unkept && !unkept.follows_a_loss_since(start)) {
            true => {
                Err(format!("a replica lacks a record after its mark: {unkept:?} of {partition}"))
            }
            false => Ok(()),
        }
    }

    /// A restore takes a record's clock to say that no later one has a lower.
    pub fn check_clocks(&self) -> Result<(), String> {
        let is_in_order =
            |log: &Log| log.next.values().filter_map(|it| clock_of(&it.1)).is_sorted();
        match self.logs.iter().find(|(_, log)| !is_in_order(log)) {
            Some((partition, _)) => {
                Err(format!("a record is below a closed clock: in partition {partition}"))
            }
            None => Ok(()),
        }
    }

    /// No partition may lack records from after this clock, if it has later ones.
    pub fn check_gaps(&self, clock: u64) -> Result<(), String> {
        let has_gap = |log: &Log| {
            let from_there = log.coverage().filter(|it| *it.start() <= clock);
            from_there.map(|it| *it.end()).max() < log.coverage().map(|it| *it.end()).max()
        };
        let Some((partition, log)) = self.logs.iter().find(|(_, log)| has_gap(log)) else {
            return Ok(());
        };
        let ends = [RecordId::default()].into_iter().chain(log.next.values().map(|it| it.0));
        let holes = Vec::from_iter(ends.zip(log.next.keys()).filter(|(end, next)| end != *next));
        Err(format!("the archive has a gap: partition {partition} lacks {holes:?}"))
    }

    /// Those of the records that do more than close a clock or move a mark.
    pub fn busy_clocks(&self) -> Vec<u64> {
        const MARK_BYTES: usize = 20;
        let records = self.logs.values().flat_map(|log| log.next.values());
        records.filter(|it| it.1.len() > MARK_BYTES).filter_map(|it| clock_of(&it.1)).collect()
    }

    /// The cuts that have commits close on both sides, which are the likeliest to be wrong.
    pub fn busy_cuts(&self) -> Vec<u64> {
        let records = self.logs.values().flat_map(|log| log.next.values());
        let commits = records.filter(|it| may_commit(&it.1)).filter_map(|it| clock_of(&it.1));
        let commits = BTreeSet::from_iter(commits);
        let has_commit = |ends: &[u64]| {
            ends[0] < ends[1] && commits.range(ends[0] + 1..=ends[1]).next().is_some()
        };
        let busy = self.cuts.windows(3).filter(|it| has_commit(&it[..2]) && has_commit(&it[1..]));
        busy.map(|it| it[1]).collect()
    }

    /// Those of each partition, unless it lacks some.
    pub fn rows_at(&self, clock: u64) -> Option<Vec<Rows>> {
        let partitions = self.extents.iter().filter(|it| it.0 >= clock).map(|it| it.1).min()?;
        (0..partitions).map(|it| self.logs.get(&PartitionId(it))?.rows_at(clock)).collect()
    }
}

impl Session {
    /// Ships one shard's records for as long as its process lives. It may die with some on their way.
    /// `latest` is the highest clock that any of its node's shippers has read. In an outage it only waits.
    pub async fn ship(self, latest: Rc<Cell<u64>>) {
        let (mut marks, archive) = (ArchiveMarks::new(), &self.workload.archive);
        let rest =
            |most| self.workload.agenda.sleep(Some(self.host), self.rng.span(most / 20, most));
        loop {
            rest(millis(1000)).await;
            if self.client.fetch_archive_setting().await.1.is_none() {
                continue;
            }
            if archive.borrow().has_outages && self.rng.chance(0.2) {
                self.client.set_archive_outage(true);
                rest(millis(8000)).await;
                self.client.set_archive_outage(false);
            }
            latest.set(self.client.read_clock(latest.get()).clock);
            let shipment =
                self.client.next_shipment(&marks, self.rng.pick(&[2000, 1 << 20, 1 << 20])).await;
            rest(millis(100)).await;
            archive.borrow_mut().cuts.extend(&shipment.cuts);
            marks.clear();
            for replica in &shipment.partitions {
                let partition = replica.partition;
                self.store_files(partition, replica.held.iter().chain(&replica.offered)).await;
                let stored = archive.borrow_mut().store(replica, shipment.partition_count);
                let Some(through) = stored else { continue };
                marks.insert(partition, (through, Vec::new()));
                let reaches = archive.borrow().logs[&partition].reaches(through);
                if (!reaches || self.rng.chance(0.03))
                    && let Some((at, rows)) = self.client.pin_for_archive(partition)
                    && self.store_files(partition, restored_runs(&rows)).await
                {
                    archive.borrow_mut().logs.entry(partition).or_default().bases.insert(at, rows);
                }
            }
        }
    }

    /// It rests less than a server would, so that more of its tries meet a commit or a fault.
    pub async fn seek_cuts(self) {
        loop {
            let mut rest = millis(1000);
            if self.client.archive_setting().1.is_some() {
                rest = self.client.seek_cut().await;
            }
            let is_seeker = self.client.led_partitions().contains(&PartitionId::SYSTEM);
            let rest = if is_seeker { self.rng.span(rest / 20, rest) } else { millis(1000) };
            self.workload.agenda.sleep(Some(self.host), rest).await;
        }
    }

    /// Returns whether the archive now has them all.
    async fn store_files(&self, partition: PartitionId, runs: impl Iterator<Item = &Run>) -> bool {
        let archive = &self.workload.archive;
        let store = async |(run, id): (&Run, FileId)| {
            if archive.borrow().file(partition, id).is_none() {
                let bytes = self.client.read_file(partition, run.clone(), id).await.ok()?;
                archive.borrow_mut().logs.entry(partition).or_default().files.insert(id, bytes);
            }
            Some(())
        };
        let files = runs.flat_map(|run| run.files().iter().map(move |file| (run, file.id)));
        join_all(files.map(store)).await.iter().all(Option::is_some)
    }
}
