//! The first phase of a commit, and the decision, at an attempt's coordinator.
//!
//! With one partition there is one record and nothing more. With several, each other participant
//! saves a prepare record and votes; the coordinator then saves one record that is the decision, its own
//! writes and the client's reply all at once. Deferred jobs ride with the prepare, so a payment
//! that needs no answer from the other partitions reaches them only once before it commits.

use shardline_replication::{Barrier, PartitionId};
use shardline_store::Batch;

use crate::message::{Finish, Op};
use crate::participant::lone_read::Laggards;
use crate::participant::primary::Then;
use crate::{Abort, Txn};

/// How an attempt ended well. Either way the client hears nothing until the barrier has passed.
#[derive(Clone, Copy)]
pub(crate) struct Decided {
    pub barrier: Barrier,
    pub recorded: bool,
}

impl Txn {
    /// Commits. `record_reply` adds the reply to the commit record, if there is one.
    pub(crate) async fn commit(
        &self,
        record_reply: impl FnOnce(&mut Batch),
    ) -> Result<Decided, Abort> {
        let coordinator = self.partition();
        let (frozen, early) = self.with_attempt(|attempt, _| {
            let queued = attempt.participants.values().flat_map(|participant| &participant.unsent);
            let mut queued = queued.chain(&attempt.deferred_here);
            (
                attempt.frozen,
                attempt.unanswered > 0 || queued.any(|op| matches!(op, Op::Assumed(_))),
            )
        })?;
        if frozen {
            return self.release().await;
        }
        self.prepare_others(early).await?;
        // Last, so that a hot row here is locked for no time at all rather than for a round trip.
        self.catch_up().await?;
        self.save_slices().await?;

        let mut prepared: Vec<PartitionId> = self.with_attempt(|attempt, _| {
            let prepared = attempt.participants.iter().filter(|(_, p)| p.prepared_early || p.wrote);
            prepared.map(|(&partition, _)| partition).collect()
        })?;
        // One that prepared early may turn out to have written nothing. Its locks last until the
        // coordinator has confirmed, and then an abort frees them as well as a commit would.
        let others_wrote =
            self.with_attempt(|attempt, _| attempt.participants.values().any(|p| p.wrote))?;
        if !others_wrote && self.with_branch(|branch| branch.writes.is_empty())? {
            return self.release_coordinator();
        }
        self.with_branch(|_| ())?;
        let state = &mut *self.shared.state();
        let attempt = state.attempts.remove(&self.attempt).expect("the attempt was just seen");
        if attempt.owns_catalog {
            state.catalogs.latest = attempt.catalog.clone();
        }
        let primary = state.primaries.get_mut(&coordinator).expect("the branch was just seen");
        let is_bulky = primary.branches[&self.attempt].writes.slices > 0;
        prepared.extend(is_bulky.then_some(coordinator));
        let (mut batch, spans) = (Batch::with_capacity(250), !prepared.is_empty());
        record_reply(&mut batch);
        if spans {
            let here = (state.replication.me().incarnation, primary.unopposed_since(self.attempt));
            let laggards = attempt.laggards(coordinator, here);
            self.branch(primary).is_punctual = matches!(laggards, Laggards::None);
            primary.decisions.record_into(&mut batch, self.attempt, prepared, laggards);
        }
        let barrier = match is_bulky {
            true => primary.prepare(&mut state.replication, self.attempt, coordinator, batch),
            false => primary.commit(&mut state.replication, &*state.engine, self.attempt, batch),
        };
        if spans {
            primary.after(barrier, Then::Announce(self.attempt));
        }
        state.replication.count(if spans {
            "commit across partitions"
        } else {
            "commit in one partition"
        });
        Ok(Decided { barrier, recorded: true })
    }

    /// Has every participant prepare that has not, or has had more work since.
    pub(crate) async fn prepare_others(&self, early: bool) -> Result<(), Abort> {
        let prepare = Finish::Prepare { coordinator: self.partition(), early };
        self.with_attempt(|attempt, replication| {
            attempt.send_to(replication, prepare, |_, participant| !participant.is_ready);
        })?;
        self.all_answered().await
    }

    /// Ends without writing, having confirmed all that was read. An error needs this as much as
    /// rows do: "duplicate key" from a deposed primary would tell a client that it had been charged.
    pub(crate) async fn release(&self) -> Result<Decided, Abort> {
        let frozen = self.with_attempt(|attempt, _| attempt.frozen)?;
        if !frozen {
            self.send_to_all(Finish::Release)?;
            self.all_answered().await?;
        }
        self.release_coordinator()
    }

    fn release_coordinator(&self) -> Result<Decided, Abort> {
        let barrier = self.with_primary(|primary, replication| {
            replication.count("commit without writes");
            replication.read_index(primary.partition, primary.branches[&self.attempt].seen)
        })?;
        // The participants have ended by themselves, but for a long read's and any that prepared.
        self.with_attempt(|attempt, _| {
            attempt.participants.retain(|_, p| attempt.frozen || p.prepared_early);
        })?;
        self.shared.state().discard(self.attempt);
        Ok(Decided { barrier, recorded: false })
    }
}
