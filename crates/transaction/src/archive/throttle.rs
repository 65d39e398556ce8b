//! Keeps writers to the pace of an archive's store that is well, so that no record need be dropped.
//!
//! The shard that is to log the writes decides, whoever has sent them. At first it has their coordinator
//! hold back the answer, which keeps no locks. If its node's backlogs fill up all the same, or those of
//! the partition's backup, writes wait before they are logged.
//!
//! In an outage, large writers are kept to the pace of the spills in the same ways.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{
    Address, ClusterVersion, Congestion, Destination, NodeId, PartitionId, ShardId, Time,
};

use crate::ids::AttemptId;
use crate::message::Message;
use crate::participant::writes::Writes;
use crate::state::State;
use crate::timeouts::{FAILOVER, POLL};
use crate::{Abort, Txn};

/// On one node.
const BULK_BYTES: usize = 256 << 10;
/// Far more than a payment writes.
const LARGE_BYTES: usize = 16 << 10;
/// A smaller writer is slowed to this, so a payment's wait is short whatever the store does.
const BYTES_A_MILLISECOND: usize = 8;
/// About what a commit logs besides its writes.
const RECORD_BYTES: usize = 128;
/// A payment's additions claim no more, and mostly for what is not logged.
const SLIGHT_CLAIM_BYTES: usize = 1 << 10;
/// Full backlogs take in this much less than is shipped of them. Writes may be logged twice.
const INTAKE: usize = 4;
/// What they take in before that, so that one big commit does not stop payments for a round.
const FIRST_INTAKE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Throttle {
    /// Of the attempts that have written here.
    tolls: FxHashMap<AttemptId, Toll>,
    /// Until when each partition's shard wants the answers to attempts from here held back.
    holds: FxHashMap<AttemptId, FxHashMap<PartitionId, Time>>,
    /// What each last said of its backlogs, and when.
    full_backups: FxHashMap<NodeId, (Congestion, Time)>,
    /// What small writers may add to full backlogs in the shipper's present round, and have added.
    allowance: usize,
    spent: usize,
}

/// A writer's wait for its answer.
#[derive(Clone, Copy)]
struct Toll {
    /// None if that is this shard.
    coordinator: Option<Address>,
    partition: PartitionId,
    /// Never for a bulk writer, which waits for as long as there is congestion.
    paid_at: Time,
}

/// An addition is logged with its whole row.
fn logged_bytes(writes: &Writes) -> usize {
    writes.bytes() + writes.claimed_bytes.saturating_sub(SLIGHT_CLAIM_BYTES)
}

impl Throttle {
    pub fn note_shipped(&mut self, bytes: usize) {
        (self.allowance, self.spent) = (bytes / INTAKE, 0);
    }

    #[inline]
    pub fn holds_answer(&self, attempt: AttemptId, now: Time) -> bool {
        !self.holds.is_empty()
            && self.holds.get(&attempt).is_some_and(|all| all.values().any(|&until| now < until))
    }
}

impl State {
    fn congestion_at(&self, partition: PartitionId) -> Congestion {
        let backup = self.replication.route(partition).backup;
        let of_backup = backup.and_then(|it| self.throttle.full_backups.get(&it.node));
        match (self.replication.archive_congestion(), of_backup.map(|it| it.0)) {
            (Some(_), Some(Congestion::Full)) => Congestion::Full,
            (_, Some(Congestion::Unspilled)) if self.replication.is_spilling() => {
                Congestion::Unspilled
            }
            (own, _) => own.unwrap_or_default(),
        }
    }

    /// Returns whether a branch may log its writes now.
    fn admit(
        &mut self,
        attempt: AttemptId,
        here: PartitionId,
        coordinator: Option<Address>,
    ) -> bool {
        let Some(primary) = self.primaries.get(&here) else { return true };
        let branch = primary.branches.get(&attempt);
        let Some(branch) = branch.filter(|it| !it.writes.is_empty() || it.is_speculative()) else {
            return true;
        };
        let all = self.primaries.values().filter_map(|it| it.branches.get(&attempt));
        let bytes: usize = all.map(|it| logged_bytes(&it.writes)).sum();
        let shards = usize::from(self.replication.shard_count());
        let is_bulk = bytes > BULK_BYTES / shards;
        // All would wait behind a change of the catalog, which may be the order to stop archiving.
        let may_wait = !branch.is_prepared()
            && primary.locks.catalog_changer() != Some(attempt)
            && self.replication.accepts_work(here);
        let congestion = if may_wait { self.congestion_at(here) } else { Congestion::None };
        if congestion == Congestion::Unspilled && (is_bulk || bytes > LARGE_BYTES) {
            return false;
        } else if congestion == Congestion::Full {
            let allowance = self.throttle.allowance.max(FIRST_INTAKE_BYTES / shards);
            if is_bulk || self.throttle.spent >= allowance {
                return false;
            }
            self.throttle.spent += logged_bytes(&branch.writes) + RECORD_BYTES;
        }
        let wait = Duration::from_millis((bytes / BYTES_A_MILLISECOND) as u64);
        let paid_at = if is_bulk { Time::NEVER } else { self.now() + wait };
        let partition = self.throttle.tolls.get(&attempt).map_or(here, |it| it.partition);
        let toll = Toll { coordinator, partition, paid_at };
        if !self.time_due(toll).is_zero() {
            self.levy(attempt, toll);
        }
        true
    }

    /// It is asked for again and again, so a shard that fails holds back no answer for long.
    fn time_due(&self, toll: Toll) -> Duration {
        let least = if toll.paid_at == Time::NEVER { Congestion::Some } else { Congestion::Severe };
        match self.congestion_at(toll.partition) >= least {
            true => toll.paid_at.clamp(self.now(), self.now() + FAILOVER) - self.now(),
            false => Duration::ZERO,
        }
    }

    fn levy(&mut self, attempt: AttemptId, toll: Toll) {
        let time = self.time_due(toll);
        match toll.coordinator {
            None => self.on_hold_answer(attempt, toll.partition, time),
            Some(to) => self.send(to, &Message::HoldAnswer(attempt, toll.partition, time)),
        }
        if !time.is_zero() {
            self.throttle.tolls.insert(attempt, toll);
        }
    }

    pub fn on_hold_answer(&mut self, attempt: AttemptId, partition: PartitionId, time: Duration) {
        let until = self.now() + time.min(FAILOVER);
        self.throttle.holds.entry(attempt).or_default().insert(partition, until);
    }

    pub fn on_backlogs_full(&mut self, node: NodeId, congestion: Congestion) {
        self.throttle.full_backups.insert(node, (congestion, self.now()));
    }

    pub fn tidy_throttle(&mut self) {
        let now = self.now();
        self.throttle.full_backups.retain(|_, (_, said_at)| now - *said_at < FAILOVER);
        for (attempt, toll) in std::mem::take(&mut self.throttle.tolls) {
            self.levy(attempt, toll);
        }
        self.throttle.holds.retain(|_, all| all.values().any(|&until| now < until));
        let notice = match self.replication.backlog_congestion() {
            _ if self.replication.shard() != ShardId::FIRST => return,
            Congestion::Full => Message::BacklogsFull,
            Congestion::Unspilled if self.replication.version() >= ClusterVersion::RELEASE_0_7 => {
                Message::BacklogsUnspilled
            }
            _ => return,
        };
        for node in self.primaries_of_backups() {
            self.send(Destination::every_shard_of(node), &notice);
        }
    }
}

impl Txn {
    /// Whether writes must `wait_for_archive` before they are logged.
    #[inline]
    pub(crate) fn may_outrun_archive(&self) -> bool {
        let state = self.shared.state();
        state.replication.archive_congestion() > Some(Congestion::None)
            || !state.throttle.full_backups.is_empty()
    }

    pub(crate) fn is_archive_full(&self) -> bool {
        self.shared.state().congestion_at(self.partition()) == Congestion::Full
    }

    /// `coordinator` is None for its own branch.
    pub(crate) async fn wait_for_archive(&self, coordinator: Option<Address>) -> Result<(), Abort> {
        while !self.shared.state().admit(self.attempt, self.partition(), coordinator) {
            self.shared.state().replication.count("held_for_archive");
            self.take_turn(POLL).await?;
        }
        Ok(())
    }
}
