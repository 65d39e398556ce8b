//! Jobs that are assumed to succeed, and so need no round trip of their own.

use shardline_replication::PartitionId;

use crate::message::{Bytes, Finish, Op};
use crate::{Abort, Halt, Txn};

/// Deferred jobs are checked after this many, or a loop that ends on a failure would never end.
const MANY_DEFERRED: u32 = 1000;

#[derive(Default)]
pub(crate) struct Deferred {
    is_allowed: bool,
    count: u32,
    /// Ops for the coordinator itself. They run when its rows are next read.
    here: Vec<Op>,
}

impl Deferred {
    pub fn allow(&mut self, is_allowed: bool) {
        self.is_allowed = is_allowed;
    }

    /// Whether the attempt has gone on from any such job.
    pub fn has_assumed(&self) -> bool {
        self.count > 0
    }

    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn push_here(&mut self, op: Op) {
        self.here.push(op);
    }

    pub fn has_ops_here(&self) -> bool {
        !self.here.is_empty()
    }
}

impl Txn {
    /// Whether `defer` is allowed: in a whole transaction's job, until an assumption has failed.
    pub fn may_defer(&self) -> bool {
        self.with_attempt(|attempt, _| attempt.deferred.is_allowed).unwrap_or(false)
    }

    /// Queues a job that is assumed to succeed, to ride with the next call to its partition or with
    /// the prepare. If it returns an error, or the transaction does, all is run again without deferring.
    pub fn defer(&self, partition: PartitionId, job: Vec<u8>) {
        self.defer_by(partition, None, job);
    }

    /// The same, for a job whose keys all have this hash. If it only adds to a very busy row, it may
    /// be run in a share of that.
    pub fn defer_by(&self, partition: PartitionId, hash: Option<u64>, job: Vec<u8>) {
        self.note_observation();
        let too_many = self.with_attempt(|attempt, _| {
            assert!(attempt.deferred.is_allowed, "a job was deferred without leave");
            attempt.deferred.count += 1;
            let earlier = attempt.participants.get(&partition).map_or(hash, |it| it.only_hash);
            attempt.queue(partition, Op::Assumed(Bytes(job)));
            if let Some(participant) = attempt.participants.get_mut(&partition) {
                participant.only_hash = hash.filter(|_| earlier == hash);
            }
            attempt.deferred.count > MANY_DEFERRED
        });
        if too_many == Ok(true) {
            self.shared.state().abort(self.attempt, Abort::Mispredicted);
        }
    }

    /// Waits for the deferred jobs, so that no long work is done on a wrong assumption.
    pub async fn verify_assumptions(&self) -> Result<(), Abort> {
        if !self.leads || self.with_attempt(|attempt, _| attempt.deferred.count == 0)? {
            return Ok(());
        }
        self.with_attempt(|attempt, replication| {
            attempt.send_to(replication, Finish::Nothing, |_, it| !it.unsent.is_empty());
        })?;
        self.shared.state().nudge();
        self.run_deferred_here().await?;
        self.all_answered().await
    }

    /// Runs the ops that were deferred for the coordinator, before anything else reads its rows.
    pub(crate) async fn run_deferred_here(&self) -> Result<(), Abort> {
        if self.has_deferred_here()? {
            Box::pin(self.apply_deferred()).await?;
        }
        Ok(())
    }

    #[inline(always)]
    pub(crate) fn has_deferred_here(&self) -> Result<bool, Abort> {
        Ok(self.leads && self.with_attempt(|attempt, _| attempt.deferred.has_ops_here())?)
    }

    async fn apply_deferred(&self) -> Result<(), Abort> {
        for op in self.with_attempt(|attempt, _| std::mem::take(&mut attempt.deferred.here))? {
            if let Err(Halt::Abort(abort)) = self.piece().apply(op).await {
                return Err(abort);
            }
        }
        Ok(())
    }
}
