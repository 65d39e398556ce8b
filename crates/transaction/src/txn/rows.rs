//! A job's handle on its transaction, and the part of it that reads and writes one partition.
//! The part that reaches other partitions is in `remote`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardline_replication::{Barrier, PartitionId, Placement, Replication, Status};
use shardline_store::{Space, Tree};
use smallvec::SmallVec;

use crate::catalog::cache::{Catalog, CatalogVersion};
use crate::ids::{AttemptId, CATALOG_NAME, Key, Row};
use crate::locks::{Grant, Owner, Target};
use crate::message::Body;
use crate::participant::lone_read::LoneRead;
use crate::participant::primary::{Branch, Primary, Then};
use crate::participant::writes::Change;
use crate::state::{Shared, State};
use crate::{Abort, Activity, Claim, CommandId, Halt, Mode, Task};

/// A branch that has locked this many ranges locks whole spaces instead.
const MANY_RANGES: usize = 64;

/// A job's handle on its transaction. Cheap to clone.
#[derive(Clone)]
pub struct Txn {
    pub(crate) shared: Shared,
    pub(crate) attempt: AttemptId,
    here: Option<PartitionId>,
    /// Whether this is the attempt's own job, rather than a piece that was sent on.
    pub(crate) leads: bool,
    pub(crate) catalog: Rc<Catalog>,
    /// For work that was sent on, the task's own number; see `Branch::task`.
    pub(crate) task: Option<u64>,
    pub(crate) command: Cell<CommandId>,
}

impl Txn {
    pub(crate) fn new(
        shared: &Shared,
        attempt: AttemptId,
        here: Option<PartitionId>,
        leads: bool,
    ) -> Txn {
        let catalog = shared.state().catalogs.latest.clone();
        Txn {
            shared: shared.clone(),
            attempt,
            here,
            leads,
            catalog,
            task: None,
            command: Cell::default(),
        }
    }

    /// The partition whose rows this job can reach directly. None for a step of a block.
    pub fn here(&self) -> Option<PartitionId> {
        self.here
    }

    pub(crate) fn partition(&self) -> PartitionId {
        self.here.expect("a step of a block reaches rows only by calls")
    }

    pub fn partition_count(&self) -> u32 {
        self.shared.state().replication.partition_count()
    }

    /// The catalog, which no other transaction can change under this one.
    pub fn catalog(&self) -> Rc<Catalog> {
        let state = self.shared.state();
        let attempt = state.attempts.get(&self.attempt).filter(|_| self.leads);
        attempt.map_or(&self.catalog, |attempt| &attempt.catalog).clone()
    }

    /// A handle that can reach only this partition.
    pub(crate) fn piece(&self) -> Txn {
        Txn {
            leads: false,
            catalog: self.catalog(),
            shared: self.shared.clone(),
            command: Cell::default(),
            ..*self
        }
    }

    /// For a piece that runs at its attempt's coordinator: a handle on the whole attempt.
    pub(crate) fn as_lead(&self) -> Txn {
        Txn { leads: true, ..self.clone() }
    }

    pub(crate) fn run_piece(&self, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        let engine = self.shared.state().engine.clone();
        engine.run(self.piece(), job)
    }

    /// Why the branch is gone.
    fn loss(&self, state: &State) -> Abort {
        let aborted = state.attempts.get(&self.attempt).and_then(|attempt| attempt.aborted);
        aborted.unwrap_or(Abort::Lost(self.here.unwrap_or_default()))
    }

    /// Runs `act` if this attempt still has its branch here.
    pub(crate) fn with_primary<T>(
        &self,
        act: impl FnOnce(&mut Primary, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        self.in_state(&mut self.shared.state(), act)
    }

    pub(crate) fn in_state<T>(
        &self,
        state: &mut State,
        act: impl FnOnce(&mut Primary, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        let is_own = |branch: &Branch| branch.task == self.task;
        match state.primaries.get_mut(&self.partition()) {
            Some(primary) if primary.branches.get(&self.attempt).is_some_and(is_own) => {
                Ok(act(primary, &mut state.replication))
            }
            _ => Err(self.loss(state)),
        }
    }

    /// The same, for what a view can do as well.
    pub(crate) fn with_branch<T>(&self, act: impl FnOnce(&mut Branch) -> T) -> Result<T, Abort> {
        let state = &mut *self.shared.state();
        match state.branch(self.partition(), self.attempt).filter(|it| it.task == self.task) {
            Some(branch) => Ok(act(branch)),
            None => Err(self.loss(state)),
        }
    }

    pub(crate) fn branch<'a>(&self, primary: &'a mut Primary) -> &'a mut Branch {
        primary.branches.get_mut(&self.attempt).expect("the branch was just seen")
    }

    pub(crate) fn is_only_here(&self) -> bool {
        let state = self.shared.state();
        state.attempts.get(&self.attempt).is_some_and(|it| it.is_only_at(self.partition()))
    }

    async fn lock(&self, target: Target, mode: Mode) -> Result<(), Abort> {
        let only_here = mode == Mode::Exclusive && self.is_only_here();
        let queued = self.with_primary(|primary, replication| {
            let branch = self.branch(primary);
            if branch.frozen {
                return Err(Abort::Canceled);
            }
            branch.locked_at = replication.logical_time();
            let (age, is_huge) =
                (branch.age, branch.writes.outgrow_row_locks(replication.config()));
            let key = target.start().clone();
            let owner = Owner { attempt: self.attempt, age };
            if key.space() == CATALOG_NAME {
                let queued = primary.locks.acquire_catalog(owner, mode) == Grant::Queued;
                if queued {
                    primary.spoil_glimpses();
                }
                return Ok(queued);
            }
            let target = match mode == Mode::Exclusive && is_huge {
                true => Target::Range(Box::new((
                    Key::new(key.space(), &[]),
                    Key::end(key.space(), None),
                ))),
                false => target,
            };
            let grant = match only_here {
                true => primary.locks.acquire_only_here(owner, target, mode),
                false => primary.locks.acquire(owner, target, mode),
            };
            if grant != Grant::Alone {
                if grant == Grant::Queued && mode == Mode::Exclusive {
                    primary.crowds.count(&key, replication);
                }
                primary.contention.count(key, replication.now());
            }
            Ok(grant == Grant::Queued)
        })??;
        if queued {
            Box::pin(self.wait_for_lock()).await?;
            self.with_primary(|primary, node| {
                self.branch(primary).locked_at = node.logical_time()
            })?;
        }
        Ok(())
    }

    /// Arranges to hold a crowded row's lock for as short a time as can be.
    async fn approach_crowd(&self) -> Result<(), Abort> {
        match self.with_branch(|branch| (branch.runner, branch.movable))? {
            (Some(_), false) => Ok(()),
            (Some(_), true) => Err(Abort::Crowded(self.partition())),
            (None, _) => {
                // Preparing twice only holds the other locks longer. A retry must prepare first like any
                // other attempt: one that locks the row across the network makes more retries.
                let lead = self.as_lead();
                let worthwhile = lead.with_attempt(|attempt, _| {
                    attempt.participants.values().all(|p| !p.prepared_early)
                });
                if worthwhile? { lead.prepare_others(true).await } else { Ok(()) }
            }
        }
    }

    /// Locks the row that names this partition's catalog, and reads it.
    pub(crate) async fn lock_catalog(&self, mode: Mode) -> Result<CatalogVersion, Abort> {
        let key = Key::catalog_name();
        self.lock(Target::Key(key.clone()), mode).await?;
        self.with_primary(|primary, replication| {
            primary.note_read(self.attempt, Some(&key));
            CatalogVersion::named_by(primary.rows(replication))
        })
    }

    /// Locks a key, present or not, and reads it with this transaction's own writes.
    /// Under `Mode::Escrow` the counters in the row may be changing: rely on one only by a claim.
    pub async fn get(&self, space: Space, key: &[u8], mode: Mode) -> Result<Option<Row>, Abort> {
        self.catch_up().await?;
        let (frozen, lone_read) =
            self.with_branch(|b| (b.frozen_tree(space, mode), b.lone_read))?;
        if let Some(tree) = frozen? {
            return Ok(tree.get(key).map(Row::from_slice));
        }
        let key = Key::new(space, key);
        if mode == Mode::Shared
            && lone_read == LoneRead::Expected
            && let Some(row) = Box::pin(self.glimpse(&key)).await?
        {
            return Ok(Some(row));
        }
        let is_crowded = |primary: &mut Primary, node: &mut Replication| {
            primary.crowds.visit(&key, node) && !primary.locks.is_exclusive(self.attempt, &key)
        };
        if mode != Mode::Escrow && self.with_primary(is_crowded)? {
            Box::pin(self.approach_crowd()).await?;
        }
        self.lock(Target::Key(key.clone()), mode).await?;
        let state = &mut *self.shared.state();
        let engine = state.engine.clone();
        self.in_state(state, |primary, replication| {
            if mode == Mode::Shared {
                primary.show_row(self.attempt, &key, replication);
            }
            let rows = primary.rows(replication);
            primary.note_read(self.attempt, Some(&key)).writes.read(rows, &key, &*engine)
        })
    }

    /// Locks `from..to` and returns a pinned tree that is right within that range, own writes included.
    pub async fn scan(
        &self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        mode: Mode,
    ) -> Result<Tree, Abort> {
        assert_ne!(mode, Mode::Escrow, "claims are made on single keys");
        self.catch_up().await?;
        let (from, to) = (Key::new(space, from), Key::end(space, to));
        if from >= to {
            return Ok(Tree::default());
        }
        if let Some(tree) = self.with_branch(|branch| branch.frozen_tree(space, mode))?? {
            return Ok(tree);
        }
        let range = match self.with_primary(|primary, _| primary.locks.range_count(self.attempt))? {
            ..MANY_RANGES => (from.clone(), to.clone()),
            _ => (Key::new(space, &[]), Key::end(space, None)),
        };
        self.lock(Target::Range(Box::new(range)), mode).await?;
        let state = &mut *self.shared.state();
        let engine = state.engine.clone();
        self.in_state(state, |primary, replication| {
            let rows = primary.rows(replication);
            primary.note_read(self.attempt, None).writes.view(rows, &from, &to, &*engine)
        })
    }

    /// Writes a key that `get` or `scan` has locked exclusively.
    pub fn put(&self, space: Space, key: &[u8], row: &[u8]) {
        self.write(Key::new(space, key), Change::Put(Row::from_slice(row)));
    }

    pub fn delete(&self, space: Space, key: &[u8]) {
        self.write(Key::new(space, key), Change::Delete);
    }

    fn write(&self, key: Key, change: Change) {
        // If the branch is gone, the job hears of it at its next read or at its commit.
        let _ = self.with_primary(|primary, _| {
            assert!(primary.locks.is_exclusive(self.attempt, &key), "a write needs its lock");
            self.branch(primary).writes.set_by(self.command(), key, change);
        });
    }

    /// Makes all the claims or none, on a row just read under `Mode::Escrow`. On false, `get` it
    /// exclusively and go by its exact value.
    pub fn claim(&self, space: Space, key: &[u8], claims: &[Claim]) -> bool {
        let (key, state) = (Key::new(space, key), &mut *self.shared.state());
        let engine = state.engine.clone();
        let admitted = self.in_state(state, |primary, replication| {
            let committed = primary.rows(replication).get(space, key.bytes());
            let Branch { writes, locked_at, .. } = primary.branches.get_mut(&self.attempt)?;
            // It may rest on what has been added since the lock was taken.
            *locked_at = replication.logical_time();
            let (row, mut deltas) = match writes.get(&key) {
                None => (committed?, SmallVec::new()),
                Some(Change::Add(deltas)) => (committed?, deltas.clone()),
                Some(Change::Put(_) | Change::Delete) => return None,
            };
            let value_of = |column| engine.counter(row, column);
            primary.locks.claim(self.attempt, &key, claims, value_of).then_some(())?;
            // One sum a column: every change is kept and prepared, so a list would grow quadratically.
            for claim in claims.iter().filter(|claim| claim.delta != 0) {
                match deltas.iter_mut().find(|(column, _)| *column == claim.column) {
                    Some((_, sum)) => *sum += claim.delta,
                    None => deltas.push((claim.column, claim.delta)),
                }
            }
            if !deltas.is_empty() {
                writes.set_by(self.command(), key, Change::Add(deltas));
            }
            Some(())
        });
        let admitted = admitted == Ok(Some(()));
        state.replication.count(if admitted { "claim admitted" } else { "claim refused" });
        admitted
    }

    /// Takes `count` numbers from a counter that starts at 0, and returns the first. Saved at once and
    /// never rolled back; for sequences.
    pub async fn reserve(&self, counter: u64, count: u64) -> Result<u64, Abort> {
        let partition = PartitionId((counter % u64::from(self.partition_count())) as u32);
        let reply = self.shared.request(partition, Body::Reserve { counter, count }).await;
        let first = reply.ok().and_then(|reply| reply.try_into().ok());
        first.map(u64::from_le_bytes).ok_or(Abort::Lost(partition))
    }

    /// Lets the node's other work run. A long job calls it about every 100 microseconds.
    pub async fn pause(&self) -> Result<(), Abort> {
        self.rest(Duration::ZERO).await
    }

    /// The same, for at least a short while.
    pub async fn rest(&self, span: Duration) -> Result<(), Abort> {
        self.shared.rest(span).await;
        match self.here {
            Some(_) => self.with_branch(|_| ()),
            None => self.with_attempt(|_, _| ()),
        }
    }

    /// Waits for a while, with its locks held. It wakes often, to see whether it is still wanted.
    pub async fn sleep(&self, mut span: Duration) -> Result<(), Abort> {
        while !span.is_zero() {
            let nap = span.min(Duration::from_millis(50));
            self.rest(nap).await?;
            span -= nap;
        }
        Ok(())
    }

    /// Whether the node is at its memory limit, so that the job should not add rows.
    pub fn memory_is_short(&self) -> bool {
        self.shared.state().memory_is_short
    }

    /// For system views: this node's status, the directory, and what is going on in `here()`.
    pub fn status(&self) -> Status {
        self.shared.state().replication.status()
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.shared.state().replication.placements()
    }

    pub fn activity(&self) -> Activity {
        let state = self.shared.state();
        let primary = self.here.and_then(|here| state.primaries.get(&here));
        primary.map(|primary| primary.activity(state.now())).unwrap_or_default()
    }
}

impl Shared {
    /// Waits for a barrier of this term to pass, which it never does once the term is over.
    pub async fn passed(&self, partition: PartitionId, barrier: Barrier) -> Result<(), Abort> {
        let (term, mut waiting) = (self.state().primaries[&partition].term, false);
        self.until(|state, waker| {
            let primary = state.primaries.get_mut(&partition);
            let Some(primary) = primary.filter(|primary| primary.term == term) else {
                return Some(Err(Abort::Lost(partition)));
            };
            let has_passed = state.replication.has_passed(partition, barrier);
            if !has_passed && !std::mem::replace(&mut waiting, true) {
                primary.after(barrier, Then::Wake(waker.clone()));
            }
            has_passed.then_some(Ok(()))
        })
        .await
    }
}
