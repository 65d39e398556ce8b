//! An archive in memory, and a shipper for each shard. They check the rules that a restore relies on.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use shardline_store::{Rows, clock_header, clock_of};
use shardline_transaction::replication::{RecordId, Unarchived};
use shardline_transaction::{ArchiveMarks, PartitionId};

use super::Session;
use crate::rng::millis;

#[derive(Default)]
pub struct Archive {
    logs: BTreeMap<PartitionId, Log>,
    /// Up to each of these clocks, there were no more than so many partitions.
    extents: Vec<(u64, u32)>,
    pub complaint: Option<String>,
}

#[derive(Default)]
struct Log {
    /// Each record and its id, by the id of the one before.
    next: BTreeMap<RecordId, (RecordId, Vec<u8>)>,
    bases: BTreeMap<RecordId, Rows>,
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
}

impl Archive {
    /// Returns the last of the records.
    fn store(&mut self, replica: &Unarchived, partitions: u32) -> Option<RecordId> {
        let (partition, log) = (replica.partition, self.logs.entry(replica.partition).or_default());
        for run in &replica.runs {
            let mut before = run.after;
            for (id, record) in run.records() {
                let known = log.next.entry(before).or_insert_with(|| (id, record.to_vec()));
                if (known.0, &known.1[..]) != (id, record) {
                    let what =
                        format!("partition {partition} has archived two records after {before:?}");
                    self.complaint.get_or_insert(what);
                }
                let clock = clock_of(record).filter(|_| partition == PartitionId::SYSTEM);
                self.extents.extend(clock.map(|it| (it.saturating_sub(1), partitions)));
                before = id;
            }
        }
        replica.runs.last().map(|run| run.through)
    }

    /// A complete replica has all records after its mark, since it may be the one that has to ship them.
    /// Those up to a partition's first base may be from before the archive began. And those that are archived
    /// may have been freed by a later mark, which was then rolled back, or which a copy has yet to apply.
    pub fn check_kept(&self, partition: PartitionId, unkept: RecordId) -> Result<(), String> {
        let Some(log) = self.logs.get(&partition) else { return Ok(()) };
        if log.next.range(..unkept).next_back().is_some_and(|(_, record)| record.0 == unkept) {
            return Ok(());
        }
        let is_from_birth = log.next.contains_key(&RecordId::default());
        match is_from_birth || log.bases.keys().next().is_some_and(|&base| base < unkept) {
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

    /// Those of each partition, unless it lacks some.
    pub fn rows_at(&self, clock: u64) -> Option<Vec<Rows>> {
        let partitions = self.extents.iter().filter(|it| it.0 >= clock).map(|it| it.1).min()?;
        (0..partitions).map(|it| self.logs.get(&PartitionId(it))?.rows_at(clock)).collect()
    }
}

impl Session {
    /// Ships one shard's records for as long as its process lives. It may die with some on their way.
    /// `latest` is the highest clock that any of its node's shippers has read.
    pub async fn ship(self, latest: Rc<Cell<u64>>) {
        let (mut marks, archive) = (ArchiveMarks::new(), &self.workload.archive);
        let rest =
            |most| self.workload.agenda.sleep(Some(self.host), self.rng.span(most / 20, most));
        loop {
            rest(millis(1000)).await;
            if self.client.fetch_archive_setting().await.1.is_none() {
                continue;
            }
            latest.set(self.client.read_clock(latest.get()).clock);
            let shipment =
                self.client.next_shipment(&marks, self.rng.pick(&[2000, 1 << 20, 1 << 20])).await;
            rest(millis(100)).await;
            marks.clear();
            for replica in &shipment.partitions {
                let (partition, archive) = (replica.partition, &mut *archive.borrow_mut());
                let Some(through) = archive.store(replica, shipment.partition_count) else {
                    continue;
                };
                marks.insert(partition, (through, Vec::new()));
                let log = archive.logs.entry(partition).or_default();
                if !log.reaches(through) || self.rng.chance(0.03) {
                    log.bases.extend(self.client.pin_for_archive(partition));
                }
            }
        }
    }
}
