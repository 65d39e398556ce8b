//! A primary's part in `CHECKPOINT`: it logs whatever takes deleted rows and old values out of its
//! partition's state. The replicas then [rewrite their logs](shardline_replication::ErasureStep).
//!
//! Four things outlast a delete: a prepared branch that has yet to apply it, a trimmed event that has
//! yet to be swept, a file of cold rows, and the saved reply of an earlier statement that returned the row.

use std::time::Duration;

use shardline_replication::{
    Barrier, ClusterVersion, ErasureStep, Orders, PartitionId, Replication, Time,
};
use shardline_store::{Batch, Rows};

use crate::coordinator::participants::Participant;
use crate::coordinator::replies::SavedReplies;
use crate::feed::Timestamp;
use crate::ids::AttemptId;
use crate::participant::branch::BranchState;
use crate::participant::primary::Primary;
use crate::{Abort, Client, Txn};

/// A request that is sent again after its reply has gone has an unknown outcome. This outlasts a failover.
const REPLIES_SPARED_FOR: Duration = Duration::from_secs(2);
/// Since cluster version 7. It tells a standby of the order.
const ERASED: &[u8] = b"erased";

/// The clock at which an archived partition was last settled, or 0.
pub fn erased_at(rows: &Rows) -> u64 {
    Timestamp::stored_in(rows, ERASED).unwrap_or_default().0
}

#[derive(Default)]
pub(crate) struct Erasure {
    orders: Orders<Settling>,
    /// How many rounds of purges have been begun. Each serves all the orders that were ready for it.
    purges: u64,
}

struct Settling {
    began: Time,
    prepared: Vec<AttemptId>,
    replies: SavedReplies,
    trimmed: Timestamp,
    /// The round of purges that it waits for.
    purge: Option<u64>,
    last_record: Option<Barrier>,
}

impl Primary {
    fn is_prepared(&self, attempt: &AttemptId) -> bool {
        let state = self.branches.get(attempt).map(|it| &it.state);
        matches!(state, Some(BranchState::Prepared(_) | BranchState::Applying(_)))
    }

    fn begin_settling(&self, replication: &Replication) -> Settling {
        let attempts = self.branches.iter().map(|(&attempt, _)| attempt);
        Settling {
            began: replication.now(),
            prepared: attempts.filter(|it| self.is_prepared(it)).collect(),
            replies: SavedReplies::of(self.rows(replication)),
            trimmed: self.trimmed_through(replication),
            purge: None,
            last_record: None,
        }
    }

    /// A purge keeps its space's ordinary merges from starting, so it must not outlast the orders.
    pub fn forget_ended_erasure(&mut self, now: Time) {
        if self.erasure.take_if(|it| it.orders.are_over(now)).is_some() {
            self.end_purges();
        }
    }

    fn settle(
        &mut self,
        replication: &mut Replication,
        work: &mut Settling,
        purges: &mut u64,
    ) -> ErasureStep {
        let PartitionId(number) = self.partition;
        let blocked = |why: &str| ErasureStep::Blocked(format!("partition {number} {why}"));
        work.prepared.retain(|it| self.is_prepared(it));
        if !work.prepared.is_empty() {
            return blocked("has a transaction that is still committing");
        } else if !replication.accepts_work(self.partition) || self.splitter().is_some() {
            return blocked("is being moved or split");
        } else if self.has_events_through(replication, work.trimmed) {
            return ErasureStep::Working;
        }
        let awaited = *work.purge.get_or_insert(*purges + 1);
        if *purges < awaited && !self.is_purging() {
            *purges += 1;
            self.begin_purges(replication);
        }
        if *purges <= awaited && self.is_purging() {
            let obstacle = self.obstacle_to_purges(replication);
            return obstacle.map_or(ErasureStep::Working, |why| blocked(&why));
        } else if !work.replies.is_empty() && replication.now() < work.began + REPLIES_SPARED_FOR {
            return ErasureStep::Working;
        }
        let last_record = *work.last_record.get_or_insert_with(|| {
            let mut batch = self.forget_replies(replication, std::mem::take(&mut work.replies));
            if replication.is_archived(self.partition)
                && replication.version() >= ClusterVersion::RELEASE_0_7
            {
                self.clock.tick().store(&mut batch, ERASED);
            }
            self.append(replication, batch, true)
        });
        match replication.has_passed(self.partition, last_record) {
            true => ErasureStep::Done,
            false => blocked("has yet to commit"),
        }
    }
}

impl Txn {
    /// Whether it has changes to commit. What those delete is still live, so no order can erase it.
    pub async fn has_changes(&self) -> Result<bool, Abort> {
        if self.rerun.is_some() {
            return Ok(true);
        }
        self.all_answered().await?;
        let has_own = self.here().is_some() && self.with_branch(|it| !it.writes.is_empty())?;
        self.with_attempt(|attempt, _| {
            has_own
                || attempt.catalog.is_changed()
                || attempt.deferred.has_ops_here()
                || attempt.participants.values().any(Participant::may_write)
        })
    }
}

/// The steps of an order, which are polled in turn.
impl Client {
    /// Whether this node has announced a planned restart.
    pub fn is_restarting(&self) -> bool {
        self.0.state().replication.planned_restart().is_some()
    }

    /// The members that have announced one, and have yet to come back.
    pub fn restarting_members(&self) -> Vec<shardline_replication::NodeId> {
        self.0.state().replication.restarting_members()
    }

    /// For each partition that this shard leads.
    pub fn settle_for_erasure(&self, order: u64) -> Vec<(PartitionId, ErasureStep)> {
        let led = self.led_partitions();
        let state = &mut *self.0.state();
        let settle = |partition| {
            let primary = state.primaries.get_mut(&partition).expect("it is led");
            let mut erasure = primary.erasure.take().unwrap_or_default();
            let (Erasure { orders, purges }, replication) = (&mut *erasure, &mut state.replication);
            let work =
                orders.work_for(order, replication.now(), || primary.begin_settling(replication));
            let step = primary.settle(replication, work, purges);
            primary.erasure = Some(erasure);
            (partition, step)
        };
        led.into_iter().map(settle).collect()
    }

    pub fn shed_for_erasure(&self, order: u64) -> ErasureStep {
        let state = &mut *self.0.state();
        // A backup learns what is committed only from a later record.
        for primary in state.primaries.values_mut() {
            if state.replication.accepts_work(primary.partition) {
                primary.append(&mut state.replication, Batch::new(), true);
            }
        }
        state.replication.shed(order)
    }

    /// See [`Replication::renew_log`].
    pub fn renew_log(&self, order: u64) -> (ErasureStep, Option<String>) {
        self.0.state().replication.renew_log(order)
    }

    pub fn files_kept_by_renewal(&self) -> Vec<String> {
        self.0.state().replication.files_kept_by_renewal()
    }

    pub fn name_of(&self, node: shardline_replication::NodeId) -> String {
        let members = self.0.state().replication.status().members;
        let member = members.into_iter().find(|it| it.profile.id() == node);
        member.map_or(node.to_string(), |it| it.profile.name)
    }
}
