//! How far one partition has been shipped, and whether it needs a base.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, RecordId, Unarchived};
use shardline_transaction::{ArchiveMarks, Shipment};

use super::files::{Files, Standing};
use crate::Moment;
use crate::format::base::Base;
use crate::format::encode;
use crate::format::seal::Seal;
use crate::format::segment::{self, Part};

/// A base is also due once the records since the last are so many times its size, and at least so large.
const LOG_FOR_EACH_BASE: u64 = 4;
const LEAST_LOG_BYTES: u64 = 64 << 20;

/// Those of the partitions that a node ships.
#[derive(Clone, Default)]
pub struct Cursors(pub(super) BTreeMap<PartitionId, Cursor>);

impl Cursors {
    pub fn marks(&self) -> ArchiveMarks {
        self.0.iter().map(|(&partition, it)| (partition, it.mark())).collect()
    }

    /// Moves past the shipments, and returns the records that are new.
    pub(super) fn advance(
        &mut self,
        shipments: Vec<Shipment>,
        (bases, files): (&[Base], &Files),
        run: u64,
        now: Instant,
    ) -> Vec<Part> {
        // A replica that has just changed shards may be in two shipments.
        let replicas = shipments.into_iter().flat_map(|it| it.partitions);
        let replicas = BTreeMap::from_iter(replicas.map(|it| (it.partition, it)));
        let (known, mut parts) = (std::mem::take(&mut self.0), Vec::new());
        for (partition, replica) in replicas {
            let mut cursor = Cursor::resume(known.get(&partition), &replica, run, now);
            bases.iter().filter(|it| it.partition == partition).for_each(|it| cursor.note_base(it));
            parts.extend(cursor.advance(&replica, files, now));
            self.0.extend((replica.leads || replica.has_more).then_some((partition, cursor)));
        }
        parts
    }

    /// The segment that a round would store, for those who count its cost and have no archive.
    pub fn dry_run(&mut self, shipments: Vec<Shipment>) -> Vec<u8> {
        let parts = self.advance(shipments, (&[], &Files::default()), u64::MAX, Instant::now());
        segment::assemble(&Seal::new(0, "", None), &[], &parts)
    }
}

#[derive(Clone, Copy)]
pub struct Cursor {
    pub through: RecordId,
    notes: Notes,
    pub leads: bool,
    row_bytes: u64,
    /// All that was durable then has been shipped.
    pub current_at: Instant,
}

/// What a mark tells the next node that leads the partition.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
struct Notes {
    run: u64,
    /// Every record after this one has been shipped. Some before it may not have been.
    unbroken_since: RecordId,
    /// When a base was last taken, if that was since then.
    based_at: Option<Moment>,
    bytes_since_base: u64,
}

impl Cursor {
    /// Goes on from this node's own or from the partition's mark, whichever is further.
    fn resume(own: Option<&Cursor>, replica: &Unarchived, run: u64, now: Instant) -> Cursor {
        let (marked, notes) = &replica.mark;
        let notes = postcard::from_bytes(notes).ok().filter(|it: &Notes| it.run == run);
        let known = [notes.map(|it| (*marked, it)), own.map(|it| (it.through, it.notes))];
        let first = (RecordId::default(), Notes { run, ..Notes::default() });
        let (through, notes) = known.into_iter().flatten().max_by_key(|it| it.0).unwrap_or(first);
        let current_at = own.map_or(now, |it| it.current_at);
        Cursor { through, notes, leads: replica.leads, row_bytes: replica.row_bytes, current_at }
    }

    fn mark(&self) -> (RecordId, Vec<u8>) {
        (self.through, encode(&self.notes))
    }

    /// Moves past a replica's records, as far as their files are stored, and returns those that are new.
    fn advance(&mut self, replica: &Unarchived, files: &Files, now: Instant) -> Option<Part> {
        let mut part = Part::new(replica.partition, self.through.max(replica.after));
        let mut has_more = replica.has_more;
        for (id, record) in replica.runs.iter().flat_map(|it| it.records()) {
            if id <= part.through {
                continue;
            }
            let follows =
                id.lsn.0 == part.through.lsn.0 + 1 && !id.follows_a_loss_since(part.through);
            match files.standing(replica.partition, record) {
                Standing::Stored if follows => {
                    part.push(id, record);
                    self.notes.bytes_since_base += record.len() as u64;
                }
                Standing::Stored | Standing::Lost => part = Part::new(replica.partition, id),
                Standing::Awaited => {
                    has_more = true;
                    break;
                }
            }
        }
        if part.after != self.through {
            (self.notes.unbroken_since, self.notes.based_at) = (part.after, None);
        }
        self.through = part.through;
        let has_records = part.through != part.after;
        if has_records && !has_more {
            self.current_at = now;
        }
        has_records.then_some(part)
    }

    pub fn note_base(&mut self, base: &Base) {
        if base.at >= self.notes.unbroken_since {
            (self.notes.based_at, self.notes.bytes_since_base) = (Some(Moment::now()), 0);
        }
    }

    pub fn based_at(&self) -> Option<Moment> {
        self.notes.based_at
    }

    /// Whether its latest records may be of no use, for want of a base before them.
    pub fn lacks_base(&self) -> bool {
        self.leads && self.notes.based_at.is_none()
    }

    pub fn wants_base(&self, period: Duration) -> bool {
        let most_bytes = LEAST_LOG_BYTES.max(LOG_FOR_EACH_BASE * self.row_bytes);
        let is_old = self.notes.based_at.is_none_or(|it| it.distance(Moment::now()) >= period);
        self.leads && (is_old || self.notes.bytes_since_base > most_bytes)
    }
}
