//! How a node's connections run transactions: whole, or as a block that the client drives.
//!
//! A block runs on its gateway, which sends each statement's work straight to the rows. It has no
//! coordinator until it commits; then a partition that it wrote takes over, so that a block which wrote
//! one partition needs no second phase.

use std::rc::Rc;
use std::time::Duration;

use shardline_replication::PartitionId;

use crate::catalog::cache::{Catalog, CatalogVersion};
use crate::coordinator::attempt::Attempt;
use crate::coordinator::retry::Retries;
use crate::ids::{Age, AttemptId, CATALOG_NAME, Key};
use crate::message::{Body, Bytes, Finish};
use crate::state::{Shared, State};
use crate::{Abort, Failure, Halt, Request, Savepoint, Txn};

/// Its futures work in any executor on the node's thread.
#[derive(Clone)]
pub struct Client(pub(crate) Shared);

impl State {
    fn nearby(&mut self) -> PartitionId {
        let random = self.replication.random() as usize;
        let led = self.primaries.keys().nth(random % self.primaries.len().clamp(1, 16));
        let anywhere = PartitionId(random as u32 % self.replication.partition_count().max(1));
        led.copied().filter(|&led| self.replication.accepts_work(led)).unwrap_or(anywhere)
    }
}

impl Client {
    /// 0 until the node belongs to a cluster.
    pub fn partition_count(&self) -> u32 {
        self.0.state().replication.partition_count()
    }

    /// A good coordinator for a job that has no better one: a partition on this node, if it has any.
    pub fn nearby(&self) -> PartitionId {
        self.0.state().nearby()
    }

    /// The latest catalog that this node has seen. Good for choosing a coordinator, but it may be stale.
    pub fn catalog(&self) -> Rc<Catalog> {
        self.0.state().catalogs.latest.clone()
    }

    /// The catalog that a partition on this node names, unless a change of it is under way. It costs
    /// no round trip, and is stale only if this node has been deposed and does not know it yet.
    pub fn settled_catalog(&self) -> Option<Rc<Catalog>> {
        let state = self.0.state();
        let primary = state.primaries.values().next()?;
        let is_changing = primary.locks.is_being_written(&Key::new(CATALOG_NAME, &[]));
        let named = CatalogVersion::named_by(primary.rows(&state.replication));
        state.catalogs.get(named).filter(|_| !is_changing)
    }

    /// A catalog that was current at some instant of the call.
    pub async fn fresh_catalog(&self) -> Result<Rc<Catalog>, Failure> {
        let mut block = self.begin(None);
        block.run(None).await?;
        Ok(block.catalog().expect("a step has run"))
    }

    /// Runs a job as one transaction at `coordinator`, exactly once, retrying conflicts and failovers.
    /// Any coordinator gives the right answer; one that the job touches gives it sooner.
    pub fn submit(&self, coordinator: PartitionId, job: Vec<u8>) -> Request {
        self.0.request(coordinator, Body::Run(Bytes(job)))
    }

    /// For a connection with long work of its own, which takes turns with the long jobs.
    pub async fn rest(&self, span: Duration) {
        self.0.rest(span).await;
    }

    /// Opens a block. After an abort, pass the old block's age so that the retry cannot starve.
    pub fn begin(&self, age: Option<Age>) -> Interactive {
        let age = age.unwrap_or_else(|| self.0.state().new_age());
        Interactive { shared: self.0.clone(), age, txn: None, stepping: false, handed_off: None }
    }
}

/// A transaction that its client drives step by step. Dropping it rolls it back.
pub struct Interactive {
    shared: Shared,
    age: Age,
    /// None before the first step.
    txn: Option<Txn>,
    /// Left set by a step that did not end in a result or an engine's error.
    stepping: bool,
    /// Its attempt, from when that is handed to its coordinator until it is known to have committed.
    handed_off: Option<Attempt>,
}

/// Aborts an attempt if it is dropped.
struct Guard<'a>(&'a Shared, AttemptId);

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.discard(self.1);
        state.nudge();
    }
}

impl Interactive {
    pub fn age(&self) -> Age {
        self.age
    }

    /// Runs a job on this node and confirms what it saw. After `Failure::Error` the block can go on
    /// from a savepoint; after any other failure, or if the future is dropped, it is over.
    pub async fn step(&mut self, job: Vec<u8>) -> Result<Vec<u8>, Failure> {
        self.run(Some(job)).await
    }

    async fn run(&mut self, job: Option<Vec<u8>>) -> Result<Vec<u8>, Failure> {
        if std::mem::replace(&mut self.stepping, true) {
            return Err(Failure::Aborted(Abort::Canceled));
        }
        if self.shared.state().replication.partition_count() == 0 {
            return Err(Failure::Unavailable {
                partition: PartitionId::SYSTEM,
                missing: Vec::new(),
            });
        }
        // Until the client has seen a result, an attempt that fails can be made again unseen.
        let (first, mut retries) = (self.txn.is_none(), Retries::new(self.age));
        loop {
            if first {
                self.age = self.shared.state().date(self.age);
            }
            let txn = self.txn.clone().filter(|_| !first).unwrap_or_else(|| self.open(&retries));
            self.txn = Some(txn.clone());
            let guard = Guard(&self.shared, txn.attempt);
            let why = match txn.step(job.clone()).await {
                Ok(result) => {
                    std::mem::forget(guard);
                    self.stepping = false;
                    return result.map_err(Failure::Error);
                }
                Err(why) => why,
            };
            // Even a client that must retry by itself is told only when that has a chance.
            if first || why == Abort::Conflict {
                self.shared.recover(txn.attempt, why, &mut retries).await?;
            }
            if !first {
                return Err(Failure::Aborted(why));
            }
        }
    }

    fn open(&self, retries: &Retries) -> Txn {
        let id = self.shared.state().new_attempt_id();
        let txn = Txn::new(&self.shared, id, None, true);
        let now = self.shared.state().now();
        let mut attempt = Attempt::new(id, self.age, None, txn.catalog.clone(), now);
        (attempt.tries, attempt.setbacks) = (retries.count, retries.setbacks);
        self.shared.state().attempts.insert(id, attempt);
        txn
    }

    /// The catalog with this block's own changes, if it has run a step.
    pub fn catalog(&self) -> Option<Rc<Catalog>> {
        self.txn.as_ref().map(Txn::catalog)
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.txn.as_ref().map(Txn::savepoint).unwrap_or_default()
    }

    pub fn roll_back(&mut self, savepoint: &Savepoint) {
        if let Some(txn) = &self.txn {
            txn.roll_back(savepoint);
        }
    }

    pub async fn commit(mut self) -> Result<(), Failure> {
        if self.stepping {
            return Err(Failure::Aborted(Abort::Canceled));
        }
        let Some(txn) = &self.txn else { return Ok(()) };
        let handoff = txn.with_attempt(|attempt, replication| {
            attempt.queue_catalog(replication.partition_count());
            attempt.hand_off(replication)
        });
        // One that wrote nothing was confirmed whole by its last step, and has only to unlock.
        let Some((coordinator, handoff)) = handoff.map_err(Failure::Aborted)? else {
            return Ok(());
        };

        self.shared.state().gateway.committing.insert(txn.attempt);
        self.handed_off = self.shared.state().attempts.remove(&txn.attempt);
        self.shared.request(coordinator, Body::Commit(Box::new(handoff))).await?;
        if let Some(attempt) = self.handed_off.take().filter(|attempt| attempt.owns_catalog) {
            self.shared.state().catalogs.latest = attempt.catalog;
        }
        Ok(())
    }
}

impl Drop for Interactive {
    fn drop(&mut self) {
        let Some(txn) = &self.txn else { return };
        let state = &mut *self.shared.state();
        if !state.gateway.committing.remove(&txn.attempt) {
            state.discard(txn.attempt);
        }
        // Its coordinator may never have begun. If it has, this frees only what has not prepared.
        self.handed_off.iter().for_each(|attempt| attempt.abandon(&mut state.replication));
        state.nudge();
    }
}

impl Txn {
    /// Runs one step of a block. What it shows is confirmed by every partition in the block, after
    /// its last lock: otherwise a failover could let it show new rows beside old ones.
    async fn step(&self, job: Option<Vec<u8>>) -> Result<Result<Vec<u8>, Vec<u8>>, Abort> {
        self.with_attempt(|a, _| (a.last_alone, a.is_between_steps) = (None, false))?;
        let engine = self.shared.state().engine.clone();
        // With no job it only reads the catalog, and need not hold that lock across the network.
        let finish = if job.is_some() { Finish::Confirm } else { Finish::Release };
        let result = match job {
            Some(job) => engine.run(self.clone(), job).await,
            None => Ok(Vec::new()),
        };
        let result = match result {
            Ok(reply) => Ok(reply),
            Err(Halt::Error(error)) => Err(error),
            Err(Halt::Abort(why)) => return Err(why),
        };
        let (frozen, confirmed, untouched) = self.with_attempt(|attempt, _| {
            attempt.replies.clear();
            (attempt.frozen, attempt.last_alone, attempt.participants.is_empty())
        })?;
        if untouched {
            // It has read the catalog, if nothing else, and any partition can vouch for that.
            let witness = self.shared.state().nearby();
            self.with_attempt(|attempt, _| _ = attempt.participants.entry(witness).or_default())?;
        }
        if !frozen {
            self.with_attempt(|attempt, replication| {
                attempt.send_to(replication, finish, |id, _| Some(id) != confirmed);
            })?;
        }
        self.all_answered().await?;
        self.with_attempt(|attempt, _| attempt.is_between_steps = true)?;
        Ok(result)
    }
}
