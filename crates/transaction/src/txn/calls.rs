//! The part of a transaction that reaches other partitions.

use std::any::Any;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_replication::{PartitionId, Replication};
use shardline_store::{Batch, Space, changes};

use crate::catalog::cache::Catalog;
use crate::coordinator::attempt::Attempt;
use crate::message::{Bytes, Finish, Op};
use crate::{Abort, Halt, Task, Txn};

/// Deferred jobs are checked after this many, or a loop that ends on a failure would never end.
const MANY_DEFERRED: usize = 1000;
/// How long locks in every partition are waited for. A change of the catalog gets longer, since a
/// block in which it gives way is refused.
const LONG_READ_PATIENCE: Duration = Duration::from_millis(40);
const CATALOG_PATIENCE: Duration = Duration::from_millis(500);

/// The result of [`Txn::call`].
pub struct Call(Called);

enum Called {
    Here(Task<Result<Vec<u8>, Halt>>),
    There(Txn, PartitionId, u32),
}

impl Future for Call {
    type Output = Result<Vec<u8>, Halt>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.get_mut().0 {
            Called::Here(task) => task.as_mut().poll(cx),
            Called::There(txn, partition, step) => txn.with_attempt(|attempt, _| {
                if !attempt.is_answered(*partition, *step) {
                    attempt.waker = Some(cx.waker().clone());
                    return Poll::Pending;
                }
                Poll::Ready(attempt.replies.remove(&(*partition, *step)).expect("awaited once"))
            })?,
        }
    }
}

/// A point in a transaction that it can go back to.
#[derive(Clone, Default)]
pub struct Savepoint {
    writes_here: usize,
    deferred_here: usize,
    ops: Vec<(PartitionId, u32)>,
    catalog: Option<Rc<Catalog>>,
    dropped: usize,
    engine_state: Option<Rc<dyn Any>>,
}

impl Txn {
    /// Runs `act` if the attempt is still under way.
    pub(crate) fn with_attempt<T>(
        &self,
        act: impl FnOnce(&mut Attempt, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        let state = &mut *self.shared.state();
        let attempt = state.attempts.get_mut(&self.attempt).filter(|_| self.leads);
        let attempt = attempt.ok_or(Abort::Canceled)?;
        attempt.aborted.map_or_else(|| Ok(act(attempt, &mut state.replication)), Err)
    }

    /// Sends a job to another partition at once; await it later to overlap several. Jobs for one
    /// partition run in order. The job that is sent on can reach only its own partition.
    pub fn call(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        if Some(partition) == self.here() {
            let txn = self.clone();
            return Call(Called::Here(Box::pin(async move {
                txn.catch_up().await?;
                txn.run_piece(job).await
            })));
        }
        self.send_op(partition, Op::Job(Bytes(job)))
    }

    /// Like `call`, for a job that writes and is probably the last to be sent anywhere. The prepares
    /// go with it, which saves a round trip; if more work follows after all, they are made again.
    pub fn call_last(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        // A long read's branches hold no locks, and so have nothing to prepare.
        let may_prepare = self.with_attempt(|attempt, _| attempt.may_defer && !attempt.frozen);
        let Some(coordinator) =
            self.here().filter(|&coordinator| coordinator != partition && may_prepare == Ok(true))
        else {
            return self.call(partition, job);
        };
        let prepare = Finish::Prepare { coordinator, early: true };
        let call = self.send_finishing(partition, Op::Job(Bytes(job)), Some(prepare));
        let _ = self.with_attempt(|attempt, replication| {
            replication.count("prepare with the last call");
            attempt.send_to(replication, prepare, |_, participant| !participant.is_ready);
        });
        call
    }

    pub(crate) fn send_op(&self, partition: PartitionId, op: Op) -> Call {
        self.send_finishing(partition, op, None)
    }

    fn send_finishing(&self, partition: PartitionId, op: Op, finish: Option<Finish>) -> Call {
        let step = self.with_attempt(|attempt, replication| {
            // A block shows its client each result, so each is confirmed as it is read.
            let confirms = attempt.coordinator.is_none() && !attempt.frozen;
            let finish = finish.unwrap_or(if confirms { Finish::Confirm } else { Finish::Nothing });
            attempt.queue(partition, op);
            let step = attempt.send(replication, partition, finish);
            attempt.replies.insert((partition, step), Ok(Vec::new()));
            step
        });
        self.shared.state().nudge();
        Call(Called::There(self.clone(), partition, step.unwrap_or_default()))
    }

    /// Whether `defer` is allowed: in a whole transaction's job, until an assumption has failed.
    pub fn may_defer(&self) -> bool {
        self.with_attempt(|attempt, _| attempt.may_defer).unwrap_or(false)
    }

    /// Whether jobs for the coordinator itself are worth deferring too. They then run last of all.
    pub fn may_defer_here(&self) -> bool {
        self.with_attempt(|attempt, _| attempt.may_defer && !attempt.movable).unwrap_or(false)
    }

    /// Queues a job that is assumed to succeed, to ride with the next call to its partition or with
    /// the prepare. If it returns an error, or the transaction does, all is run again without deferring.
    pub fn defer(&self, partition: PartitionId, job: Vec<u8>) {
        let too_many = self.with_attempt(|attempt, _| {
            assert!(attempt.may_defer, "a job was deferred without leave");
            attempt.deferred += 1;
            attempt.queue(partition, Op::Assumed(Bytes(job)));
            attempt.deferred > MANY_DEFERRED
        });
        if too_many == Ok(true) {
            self.shared.state().abort(self.attempt, Abort::Mispredicted);
        }
    }

    /// Waits for the deferred jobs, so that no long work is done on a wrong assumption.
    pub async fn verify_assumptions(&self) -> Result<(), Abort> {
        if !self.leads || self.with_attempt(|attempt, _| attempt.deferred == 0)? {
            return Ok(());
        }
        self.with_attempt(|attempt, replication| {
            attempt.send_to(replication, Finish::Nothing, |_, it| !it.unsent.is_empty());
        })?;
        self.shared.state().nudge();
        self.catch_up().await?;
        self.all_answered().await
    }

    /// Runs the jobs that were deferred for the coordinator, before anything else reads its rows.
    pub(crate) async fn catch_up(&self) -> Result<(), Abort> {
        if !self.leads {
            return Ok(());
        }
        for op in self.with_attempt(|attempt, _| std::mem::take(&mut attempt.deferred_here))? {
            if let Err(Halt::Abort(abort)) = Box::pin(self.piece().apply(op)).await {
                return Err(abort);
            }
        }
        Ok(())
    }

    /// Sends every participant what is queued for it.
    pub(crate) fn send_to_all(&self, finish: Finish) -> Result<(), Abort> {
        self.with_attempt(|attempt, replication| attempt.send_to(replication, finish, |_, _| true))
    }

    /// Waits until all work has been answered.
    pub(crate) async fn all_answered(&self) -> Result<(), Abort> {
        let answered = self.shared.until(|state, waker| {
            let Some(attempt) = state.attempts.get_mut(&self.attempt) else {
                return Some(Err(Abort::Canceled));
            };
            if attempt.aborted.is_none() && attempt.unanswered > 0 {
                attempt.waker = Some(waker.clone());
                return None;
            }
            Some(attempt.aborted.map_or(Ok(()), Err))
        });
        answered.await
    }

    /// For a long read in a transaction that writes nothing: pins these spaces in every partition at
    /// one instant. From then on no locks are taken, and to write or read another space aborts.
    pub async fn freeze(&self, spaces: &[Space]) -> Result<(), Abort> {
        let needless = self.with_attempt(|attempt, _| {
            // A prepare record lists its branch's locks, so they may not be let go before it is.
            let wrote = attempt.participants.values().any(|p| p.wrote || p.prepared_early);
            attempt.frozen || wrote || attempt.owns_catalog || attempt.deferred > 0
        })?;
        // One that has written must keep its locks, so it goes on reading under them.
        if needless
            || self.here().is_some() && self.with_branch(|branch| !branch.writes.is_empty())?
        {
            return Ok(());
        }
        self.lock_everywhere(Op::Pin(spaces.to_vec()), LONG_READ_PATIENCE).await?;
        // Each partition confirms only now that all the locks are held, which fixes the instant.
        self.do_in((0..self.partition_count()).map(PartitionId), Op::Thaw, Finish::Confirm).await?;
        self.with_attempt(|attempt, replication| {
            replication.count("long read");
            attempt.freeze();
        })
    }

    /// Waits out all other transactions, then changes the catalog that this one sees from now on.
    /// `dropped` spaces are emptied in every partition at commit, and must not be used again.
    pub async fn change_catalog(&self, changes: Batch, dropped: &[Space]) -> Result<(), Abort> {
        // A job that is still deferred would run under a catalog that it was not made for.
        if self.with_attempt(|attempt, _| attempt.deferred > 0)? {
            return Err(Abort::Mispredicted);
        }
        if !self.with_attempt(|attempt, _| attempt.owns_catalog)? {
            self.lock_everywhere(Op::LockCatalog, CATALOG_PATIENCE).await?;
        }
        self.redraft(changes.as_bytes(), dropped)
    }

    /// What this transaction has changed in the catalog so far: how many rows, and their size.
    pub fn catalog_changes(&self) -> (usize, usize) {
        let sizes = self.with_attempt(|attempt, _| {
            let (_, delta) = attempt.versions().draft.and(attempt.catalog.delta.as_ref())?;
            Some((changes(delta).count(), delta.len()))
        });
        sizes.ok().flatten().unwrap_or_default()
    }

    /// Changes the catalog, under every partition's catalog lock.
    pub(crate) fn redraft(&self, changes: &[u8], dropped: &[Space]) -> Result<(), Abort> {
        let (from, committed, random) = self.with_attempt(|attempt, replication| {
            (attempt.catalog.clone(), attempt.committed_catalog.version, replication.random())
        })?;
        let draft = self.shared.state().catalogs.draft(&from, committed, changes, random);
        self.with_attempt(|attempt, _| {
            (attempt.owns_catalog, attempt.catalog, attempt.last_alone) = (true, draft, None);
            attempt.dropped.extend(dropped);
        })
    }

    /// All calls must have been awaited. In a job that was sent on, it covers that partition.
    pub fn savepoint(&self) -> Savepoint {
        let mut savepoint = Savepoint::default();
        if self.here().is_some() {
            savepoint.writes_here = self.with_branch(|branch| branch.writes.mark()).unwrap_or(0);
        }
        let _ = self.with_attempt(|attempt, _| {
            savepoint.deferred_here = attempt.deferred_here.len();
            savepoint.ops = attempt.participants.iter().map(|(&id, p)| (id, p.ops)).collect();
            savepoint.catalog = Some(attempt.catalog.clone());
            savepoint.dropped = attempt.dropped.len();
            savepoint.engine_state = attempt.engine_state.clone();
        });
        savepoint
    }

    /// Whether all that it has done since a savepoint was done in this partition, and is finished.
    pub(crate) fn is_only_here_since(&self, savepoint: &Savepoint) -> Result<bool, Abort> {
        self.with_attempt(|attempt, _| {
            let ops = attempt.participants.iter().map(|(&id, it)| (id, it.ops));
            ops.eq(savepoint.ops.iter().copied())
                && savepoint.deferred_here + attempt.deferred_here.len() == 0
        })
    }

    /// Undoes writes and catalog changes, and keeps the locks.
    pub fn roll_back(&self, savepoint: &Savepoint) {
        if self.here().is_some() {
            let _ = self.with_branch(|branch| branch.writes.roll_back(savepoint.writes_here));
        }
        let tangled = self.with_attempt(|attempt, _| {
            let ops_then = |partition| {
                let found = savepoint.ops.binary_search_by_key(&partition, |&(id, _)| id);
                found.map_or(0, |index| savepoint.ops[index].1)
            };
            let changed = attempt.participants.iter().filter(|&(&id, p)| p.ops > ops_then(id));
            for partition in changed.map(|(&id, _)| id).collect::<Vec<_>>() {
                attempt.queue(partition, Op::RollBack(ops_then(partition)));
            }
            attempt.catalog =
                savepoint.catalog.as_ref().unwrap_or(&attempt.committed_catalog).clone();
            attempt.dropped.truncate(savepoint.dropped);
            attempt.engine_state = savepoint.engine_state.clone();
            savepoint.deferred_here > 0 || !attempt.deferred_here.is_empty()
        });
        // Jobs deferred for the coordinator run out of their turn, so they cannot be told apart here.
        if tangled == Ok(true) {
            self.shared.state().abort(self.attempt, Abort::Mispredicted);
        }
    }
}
