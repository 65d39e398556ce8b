//! While the archive is away, a partition's backlog moves from memory to files.
//!
//! A *spill* is a flush of the mark's space, whose run has the oldest records of the backlog. So the rows name those
//! files, and they reach the backup, new replicas and a replay as any others do. Each replica frees the records
//! once the spill's `Finish` is committed. The shipper reads them back, and the mark then lets go of the runs.
//!
//! A key is the id of a stretch's last record. Its value is the id before the stretch, and then its records.

use shardline_runs::{Layers, Memory, Piece, Work};
use shardline_store::{Batch, Rows, Run, View};

use super::archived::{HELD, drop_oldest_runs};
use crate::log::backlog::{MARK, SPILLED, SharedRun, mark_in, spilled_in};
use crate::net::packet::encode;
use crate::{EpochNumber, Lsn, PartitionId, RecordId, Replication, Unarchived};

/// A spill copies about this much in one turn.
const MOST_BYTES: u64 = 4 << 20;
/// Or a spill's own records would be enough to begin the next.
const LEAST_BYTES: u64 = 2 << 10;

fn key_of(id: RecordId) -> Vec<u8> {
    [id.epoch.0, id.lsn.0].map(u64::to_be_bytes).concat()
}

fn id_in(key: &[u8]) -> RecordId {
    let number = |at: usize| u64::from_be_bytes(key[at..][..8].try_into().expect("it has 8 bytes"));
    RecordId { epoch: EpochNumber(number(0)), lsn: Lsn(number(8)) }
}

fn last_in(run: &Run) -> Option<RecordId> {
    run.files().last().map(|file| id_in(&file.last))
}

/// Of the files that a replica keeps only for the archive.
pub(crate) fn file_bytes_for_archive(rows: &Rows) -> u64 {
    rows.view(MARK).file_bytes() + rows.view(HELD).file_bytes()
}

/// The read of about `room` bytes of the spilled records after this one, if there are any.
pub(crate) fn scan_after(spilled: &View, archived: RecordId, room: usize) -> Option<Work> {
    let runs =
        Vec::from_iter(spilled.runs().iter().filter(|it| last_in(it) > Some(archived)).cloned());
    let from = [key_of(archived), vec![0]].concat();
    (!runs.is_empty()).then(|| Work::Scan {
        layers: Layers { runs, memory: Vec::new() },
        from,
        to: None,
        is_backward: false,
        max_bytes: room,
    })
}

impl Unarchived {
    /// Takes the result of its `scan`.
    pub fn fill(&mut self, piece: &Piece) {
        let decode = |(key, value)| {
            let (after, records) =
                postcard::take_from_bytes(value).expect("a file is authenticated");
            SharedRun::new(after, id_in(key), records)
        };
        self.runs = piece.rows().map(decode).collect();
        self.after = self.runs.first().map_or(self.after, |first| first.after);
        self.has_more = true;
    }
}

impl Replication {
    /// Those of a primary's records that are only in memory, oldest first.
    fn unspilled(&self, partition: PartitionId) -> impl Iterator<Item = &SharedRun> {
        let history = self.history(partition);
        let ends = history.rows().map(|rows| (mark_in(rows), spilled_in(rows)));
        let (marked, spilled) = ends.unwrap_or_default();
        let after = marked.map(|it| it.0).max(spilled.map(|it| it.0));
        after.into_iter().flat_map(|it| history.backlog.runs_after(it))
    }

    /// The primaries that should begin a spill: those with the most records that the archive will not soon take.
    pub fn spills_due(&self) -> Vec<PartitionId> {
        let (local, pressure) = (&self.local, &self.local.backlogs);
        // Well below what a node that is short of memory may keep, for its backup replicas too.
        let least = (local.config.backlog_bytes / 32).min(pressure.room / 24);
        let least = least / u64::from(local.shard_count);
        let least = least.min(MOST_BYTES).min(local.config.file_sizes().file_bytes as u64);
        if pressure.bytes <= least || !pressure.has_disk || !local.may_have_files() {
            return Vec::new();
        }
        let is_spilling = |it: &Rows| it.view(MARK).frozen().is_some_and(|it| it.job.is_some());
        let next_of = |partition| Some(self.unspilled(partition).next()?.bytes() as u64);
        let led = self.replicas.values().filter(|it| it.leader.is_some());
        let under_way = led.clone().filter(|it| it.rows().is_some_and(is_spilling));
        let mut taken: u64 =
            under_way.filter_map(|it| next_of(it.partition)).filter(|&it| it > MOST_BYTES).sum();
        let waiting = led.filter_map(|it| {
            let (history, rows) = (it.history.as_ref()?, it.rows()?);
            let (marked, spilled) = (key_of(mark_in(rows)?.0), rows.view(MARK));
            let unread =
                spilled.runs().iter().flat_map(Run::files).filter(|it| *it.first > *marked);
            let is_far_behind = unread.map(|it| it.bytes).sum::<u64>() > least;
            let is_waiting =
                pressure.is_away || is_far_behind || history.backlog.has_stalled(local.now);
            // A spill has a stretch in memory a few times over.
            let next = next_of(it.partition)?;
            let fits =
                next <= MOST_BYTES || pressure.memory_room.is_none_or(|room| next <= room / 4);
            let bytes = || self.unspilled(it.partition).map(|it| it.bytes() as u64).sum::<u64>();
            (is_waiting && fits && !is_spilling(rows)).then(|| (it.partition, bytes()))
        });
        let waiting = Vec::from_iter(waiting);
        let bytes = waiting.iter().map(|it| it.1).sum::<u64>();
        let is_large = |it: &&(PartitionId, u64)| {
            bytes > least && it.1 > LEAST_BYTES && it.1 * waiting.len() as u64 >= bytes
        };
        // Large records are spilled only a few at a time.
        let room = pressure.memory_room.unwrap_or(u64::MAX) / 8 / u64::from(local.shard_count);
        let fits_beside_others = |&partition: &PartitionId| {
            let Some(next) = next_of(partition).filter(|&it| it > MOST_BYTES) else { return true };
            let fits = taken == 0 || taken + next <= room;
            taken += if fits { next } else { 0 };
            fits
        };
        waiting.iter().filter(is_large).map(|it| it.0).filter(fits_beside_others).collect()
    }

    /// What a spill is to write.
    pub fn records_to_spill(&self, partition: PartitionId) -> Memory {
        let (mut memory, mut bytes) = (Memory::default(), 0);
        // What is archived may have been erased since, and must not be written again.
        let marked = self.rows(partition).and_then(mark_in).map(|it| it.0).unwrap_or_default();
        for run in self.unspilled(partition).map(|it| it.clone().since(marked)) {
            if bytes > 0 && (bytes + run.bytes()) as u64 > MOST_BYTES {
                break;
            }
            let mut value = Vec::with_capacity(run.bytes() + size_of::<RecordId>());
            encode(&run.after, &mut value);
            value.extend_from_slice(run.borrowed().records);
            memory.rows.put(&key_of(run.through), &value);
            bytes += run.bytes();
        }
        memory
    }

    /// For the `Finish` of any job in the mark's space. A spill's `Begin` has frozen these rows, and its run lacks them.
    pub(super) fn keep_mark(&self, partition: PartitionId, run: &Run, batch: &mut Batch) {
        let history = self.history(partition);
        let rows = history.rows().expect("a primary has rows");
        for key in [&[], SPILLED] {
            rows.get(MARK, key).into_iter().for_each(|row| batch.put(MARK, key, row));
        }
        if let Some(last) =
            last_in(run).filter(|&last| spilled_in(rows).is_none_or(|it| it.0 < last))
        {
            let mut row = Vec::new();
            encode(&(last, history.next_lsn()), &mut row);
            batch.put(MARK, SPILLED, &row);
        }
    }

    /// On the primary: adds the changes that let go of the spilled records up to this one. A new mark must follow.
    pub(crate) fn release_spilled(
        &self,
        partition: PartitionId,
        through: RecordId,
        batch: &mut Batch,
    ) {
        let spilled = self.rows(partition).map(|rows| rows.view(MARK));
        let Some(spilled) = spilled.filter(|it| it.has_cold_layers()) else { return };
        match spilled.runs().partition_point(|run| last_in(run) <= Some(through)) {
            count if count == spilled.runs().len() && spilled.jobs().next().is_none() => {
                batch.clear_space(MARK)
            }
            0 => {}
            count => drop_oldest_runs(batch, MARK, self.new_job(partition), count),
        }
    }

    /// On the primary: gives up the records that it has spilled, which leaves a gap in the archive.
    pub(super) fn drop_spilled(&mut self, partition: PartitionId, why: &str) {
        let rows = self.rows(partition).expect("a primary has rows");
        let bytes = rows.view(MARK).file_bytes();
        let Some(mark) = rows.get(MARK, &[]).filter(|_| bytes > 0) else { return };
        let mut batch = Batch::new();
        batch.clear_space(MARK);
        batch.put(MARK, &[], mark);
        tracing::warn!(%partition, bytes, "dropping records that the archive lacks, since {why}");
        self.count("archive_backlog_dropped");
        self.append(partition, batch);
    }

    /// On the primary: a gap in the archive is better than payments that are refused until it is back.
    pub fn free_disk_in_outage(&mut self, partition: PartitionId) {
        if self.local.backlogs.is_away {
            self.drop_spilled(partition, "a disk is nearly full");
            self.release_all_files(partition);
        }
    }

    /// What all this node's replicas keep on its disk for the archive.
    pub fn backlog_file_bytes(&self) -> u64 {
        self.local.backlogs.file_bytes
    }
}
