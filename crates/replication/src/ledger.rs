//! The node's ledger of memory: what its rows take, and what has been promised to those that will add more.
//!
//! Whatever adds many rows reserves their room first, and waits if there is none. A reservation is a
//! lease, so one whose holder has failed lapses.
//!
//! The ledger counts bytes of rows. The caller measures the process, and says how many of them it
//! can hold. So memory that nothing reserves, such as a statement's, lowers that capacity.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use crate::files::room::FileRoom;
use crate::replica::Replica;
use crate::timeouts::FAILOVER;
use crate::{NodeId, PartitionId, Replication, ShardId, Time};

const LEASE: Duration = Duration::from_secs(5);

/// What room is reserved for. Each has at most one reservation.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum Claim {
    /// The rows that a rebuild or a move has yet to bring.
    Copy(PartitionId),
    /// The rows that a split has yet to write again.
    Split(PartitionId),
    /// What the open transactions of a primary's shard will send to this backup when they commit.
    Commits(NodeId, ShardId),
    /// The same for its smaller ones, which have room apart.
    SmallCommits(NodeId, ShardId),
}

/// How far a reservation may fill the node.
#[derive(Clone, Copy)]
pub(crate) enum Ceiling {
    /// It leaves a sixteenth of the capacity for writes.
    Slack,
    Capacity,
    /// A sixteenth more, unless memory is exhausted first. The rows may fit into holes that the capacity omits.
    Overdraft,
}

/// What a shard has in the ledger, in bytes.
#[derive(Clone, Copy)]
pub struct MemoryUse {
    /// With those that are arriving.
    pub rows: u64,
    /// The records that are kept until new backups have their rows.
    pub retained: u64,
    /// For copies and splits, on the whole node.
    pub reserved: u64,
}

#[derive(Default)]
pub(crate) struct Ledger {
    /// How many bytes of rows would make the node full, if it has a limit.
    pub capacity: Option<u64>,
    /// Whether the process is so near its limit that it can retain no more log, and take no overdraft.
    pub is_exhausted: bool,
    /// Each shard's rows, as of its last tick.
    rows: BTreeMap<ShardId, u64>,
    /// Each with when it lapses.
    reservations: BTreeMap<Claim, (u64, Time)>,
    refused_until: Time,
    pub files: FileRoom,
}

impl Ledger {
    pub fn tick(&mut self, shard: ShardId, rows: u64, now: Time) {
        self.rows.insert(shard, rows);
        self.reservations.retain(|_, (_, until)| now < *until);
    }

    /// One of so many equal parts of the capacity.
    pub fn part(&self, parts: u64) -> u64 {
        self.capacity.unwrap_or(u64::MAX) / parts
    }

    pub fn rows(&self) -> u64 {
        self.rows.values().sum()
    }

    fn reserved(&self, counts: impl Fn(Claim) -> bool) -> u64 {
        let counted = self.reservations.iter().filter(|(claim, _)| counts(**claim));
        counted.map(|(_, (bytes, _))| *bytes).fold(0, u64::saturating_add)
    }

    fn bytes_below(&self, ceiling: Ceiling) -> u64 {
        match ceiling {
            Ceiling::Slack => self.part(1) - self.part(16),
            Ceiling::Overdraft if !self.is_exhausted => self.part(1).saturating_add(self.part(16)),
            Ceiling::Capacity | Ceiling::Overdraft => self.part(1),
        }
    }

    /// Replaces a claim's reservation if that fits, and otherwise ends it.
    pub fn reserve(&mut self, claim: Claim, bytes: u64, ceiling: Ceiling, now: Time) -> bool {
        let taken = self.rows().saturating_add(self.reserved(|it| it != claim));
        let fits = bytes <= self.bytes_below(ceiling).saturating_sub(taken);
        if fits {
            self.renew(claim, bytes, now);
        } else {
            self.release(claim);
            self.refused_until = now + FAILOVER;
        }
        fits
    }

    /// For work that has begun.
    pub fn renew(&mut self, claim: Claim, bytes: u64, now: Time) {
        self.reservations.insert(claim, (bytes, now + LEASE));
    }

    pub fn release(&mut self, claim: Claim) {
        self.reservations.remove(&claim);
    }

    pub fn is_overdrawn(&self) -> bool {
        self.rows() > self.bytes_below(Ceiling::Overdraft)
    }

    pub fn has_lately_refused(&self, now: Time) -> bool {
        now < self.refused_until
    }
}

impl Replica {
    /// With those that are arriving.
    pub fn row_bytes(&self) -> u64 {
        self.history.as_ref().map_or(0, |it| it.bytes()) + self.receiver.bytes()
    }

    pub fn tail_bytes(&self) -> u64 {
        self.history.as_ref().map_or(0, |it| it.tail_bytes())
    }

    fn retained_bytes(&self) -> u64 {
        let lacks_rows = self.history.as_ref().is_some_and(|it| !it.is_complete());
        if lacks_rows || self.leader.is_some() { self.uncommitted_bytes() } else { 0 }
    }
}

impl Replication {
    /// How many bytes of rows would make the whole node full.
    pub fn set_row_capacity(&mut self, bytes: u64) {
        self.node().common.ledger.capacity = Some(bytes);
    }

    /// While the node is about to pass its memory limit, it retains no more log for a new backup.
    pub fn set_memory_exhausted(&mut self, is_exhausted: bool) {
        self.node().common.ledger.is_exhausted = is_exhausted;
    }

    pub fn memory_use(&self) -> MemoryUse {
        let sum = |bytes: fn(&Replica) -> u64| self.replicas.values().map(bytes).sum();
        let reserved =
            self.node().common.ledger.reserved(|it| matches!(it, Claim::Copy(_) | Claim::Split(_)));
        MemoryUse {
            rows: sum(Replica::row_bytes),
            retained: sum(Replica::retained_bytes),
            reserved,
        }
    }

    /// Of the records that this shard's primaries have applied, and that are not yet on two disks.
    pub fn bytes_in_flight(&self) -> usize {
        let led = self.replicas.values().filter(|it| it.leader.is_some());
        led.filter_map(|it| Some(it.history.as_ref()?.bytes_after(it.durable()?.lsn))).sum()
    }

    /// Returns whether the node has room for so many more bytes of rows. Call it again as they are
    /// written, with what is left, and with zero at the end.
    pub fn reserve(&mut self, claim: Claim, bytes: u64) -> bool {
        let now = self.now();
        self.node().common.ledger.reserve(claim, bytes, Ceiling::Capacity, now)
    }

    /// Like `reserve`, but all claims of one kind share `room`, since even a full node must have its rows changed.
    /// A refusal leaves the earlier reservation in place.
    pub fn reserve_for_commits(&mut self, claim: Claim, bytes: u64, room: u64) -> bool {
        let now = self.now();
        let ledger = &mut self.node().common.ledger;
        let others = ledger.reserved(|it| it != claim && discriminant(&it) == discriminant(&claim));
        let fits = bytes <= ledger.reserved(|it| it == claim).max(room.saturating_sub(others));
        if fits {
            ledger.renew(claim, bytes, now);
        }
        fits
    }
}
