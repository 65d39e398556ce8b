//! A primary's part in `CHECKPOINT`: it logs whatever takes deleted rows and old values out of its
//! partition's state. The replicas then [rewrite their logs](shardline_replication::ErasureStep).
//!
//! Three things outlast a delete: a prepared branch that has yet to apply it, a file of cold rows, and
//! the saved reply of an earlier statement that returned the row.

use std::time::Duration;

use shardline_replication::{Barrier, ErasureStep, PartitionId, Replication, Time};
use shardline_store::Batch;

use crate::coordinator::participants::Participant;
use crate::coordinator::replies::SavedReplies;
use crate::ids::AttemptId;
use crate::participant::branch::BranchState;
use crate::participant::primary::Primary;
use crate::{Abort, Client, Txn};

/// A request that is sent again after its reply has gone has an unknown outcome. This outlasts a failover.
const REPLIES_SPARED_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Settling {
    began: Time,
    prepared: Vec<AttemptId>,
    replies: SavedReplies,
    is_purging: bool,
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
            is_purging: false,
            last_record: None,
        }
    }

    fn settle(&mut self, replication: &mut Replication, work: &mut Settling) -> ErasureStep {
        let blocked = |why| ErasureStep::Blocked(format!("partition {} {why}", self.partition.0));
        work.prepared.retain(|it| self.is_prepared(it));
        if !work.prepared.is_empty() {
            return blocked("has a transaction that is still committing");
        } else if !replication.accepts_work(self.partition) || self.splitter().is_some() {
            return blocked("is being moved or split");
        } else if self.is_purging() && !replication.has_cold_rows() {
            return blocked("has files, but its node runs without cold rows");
        } else if self.is_purge_locked_out(replication) {
            return blocked("has cold rows that a transaction keeps locked");
        }
        if !std::mem::replace(&mut work.is_purging, true) {
            self.begin_purges(replication);
        }
        let spares_replies =
            !work.replies.is_empty() && replication.now() < work.began + REPLIES_SPARED_FOR;
        if self.is_purging() || spares_replies {
            return ErasureStep::Working;
        }
        let last_record = *work.last_record.get_or_insert_with(|| {
            let batch = self.forget_replies(replication, std::mem::take(&mut work.replies));
            self.append(replication, batch, true)
        });
        match replication.has_passed(self.partition, last_record) {
            true => ErasureStep::Done,
            false => {
                ErasureStep::Blocked(format!("partition {} has yet to commit", self.partition.0))
            }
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

    /// For each partition that this shard leads.
    pub fn settle_for_erasure(&self, order: u64) -> Vec<(PartitionId, ErasureStep)> {
        let led = self.led_partitions();
        let state = &mut *self.0.state();
        let settle = |partition| {
            let primary = state.primaries.get_mut(&partition).expect("it is led");
            let mut orders = primary.erasure.take().unwrap_or_default();
            let work = orders.work_for(order);
            let work = work.get_or_insert_with(|| primary.begin_settling(&state.replication));
            let step = primary.settle(&mut state.replication, work);
            primary.erasure = Some(orders);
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

    pub fn name_of(&self, node: shardline_replication::NodeId) -> String {
        let members = self.0.state().replication.status().members;
        let member = members.into_iter().find(|it| it.profile.id() == node);
        member.map_or(node.to_string(), |it| it.profile.name)
    }
}
