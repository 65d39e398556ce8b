//! Locks on parts of the schema, which the engine names. Only changes of the schema take them, and
//! only in the system partition.
//!
//! The exception is an attempt that changes have had run again and again. It takes a shared lock on
//! each definer and space that it has relied on. A change takes those that it alters before it commits,
//! in a mode that waits for such an attempt and for no other change. It gives them back rather than
//! wait with them for a block, whose next step may ask for them.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Replication};
use shardline_store::Space;

use super::{Catalog, CatalogVersion, add_definers};
use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};
use crate::message::{Op, encode};
use crate::participant::primary::Primary;
use crate::timeouts::FAILOVER;
use crate::{Abort, Halt, Mode, Txn};

/// How often the latest version may be replaced and forgotten before it has been fetched.
const MOST_MISSES: usize = 10;

/// A transaction is aborted if it keeps one of a higher priority waiting for a part of the schema,
/// so that no role can hold up its own revocation.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub enum SchemaPriority {
    /// What any role may do. A transaction that takes a lock for that has no higher priority from then on.
    #[default]
    Least,
    /// What a role may do that has been granted something, but owns nothing.
    Low,
    Normal,
    /// Taking rights away.
    High,
}

/// Locks that are each `Shared` or `Exclusive`, and are taken in this order.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SchemaLocks {
    pub parts: Vec<(Vec<u8>, Mode)>,
    pub priority: SchemaPriority,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct LockRequest {
    locks: SchemaLocks,
    /// One of them will do.
    is_choice: bool,
    timeout: Option<Duration>,
}

impl SchemaLocks {
    /// Adds what holds off the changes of these definers and spaces, but for revocations.
    pub(crate) fn hold(&mut self, relied_on: &[Space]) {
        let parts = relied_on.iter().map(|&space| (part_for(space), Mode::Shared));
        let new = Vec::from_iter(parts.filter(|part| !self.parts.contains(part)));
        self.parts.extend(new);
        self.priority = self.priority.max(SchemaPriority::Normal);
    }
}

/// Unlike any part that the engine names.
fn part_for(space: Space) -> Vec<u8> {
    [&[u8::MAX; 4][..], &space.0.to_be_bytes()].concat()
}

impl Txn {
    /// For a step that has been run again too often.
    pub(crate) async fn hold_definitions(&self) -> Result<(), Abort> {
        let mut locks = SchemaLocks::default();
        self.with_attempt(|attempt, replication| {
            replication.count("definitions_held");
            let definers = attempt.schema.definers().clone();
            add_definers(&mut attempt.schema.make_guards().held, &definers);
            locks.hold(&definers)
        })?;
        self.ask_for_schema_locks(locks, false).await.map(drop)
    }

    /// After a step: keeps only what the commit relies on. One that has read the catalog holds off any
    /// change, and a change that waits holds up its table's users.
    pub(crate) async fn release_definitions(&self) -> Result<(), Abort> {
        let spent = self.with_attempt(|attempt, _| {
            let guards = attempt.schema.make_guards();
            let Some(kept) = &guards.kept else { return Vec::new() };
            let held = std::mem::take(&mut guards.held);
            let (needed, spent): (Vec<_>, _) = held.into_iter().partition(|it| kept.0.contains(it));
            guards.held = needed.into();
            spent
        })?;
        if spent.is_empty() {
            return Ok(());
        }
        match self.do_op(PartitionId::SYSTEM, Op::ReleaseDefinitions(spent)).await {
            // The step has been confirmed, and the next will find that for itself.
            Err(Halt::Abort(Abort::StaleCatalog)) => {
                self.with_attempt(|attempt, _| attempt.schema.clear_stale())
            }
            Err(Halt::Abort(abort)) => Err(abort),
            Ok(_) | Err(Halt::Error(_)) => Ok(()),
        }
    }

    pub(crate) async fn wait_for_holders_of(
        &self,
        altered: &[Space],
        timeout: Option<Duration>,
    ) -> Result<(), Abort> {
        if altered.is_empty() {
            return Ok(());
        }
        let parts = altered.iter().map(|&space| (part_for(space), Mode::Escrow)).collect();
        let priority = self.with_attempt(|attempt, _| attempt.schema.make_guards().priority)?;
        let locks = SchemaLocks { parts, priority };
        self.send_lock_request(LockRequest { locks, is_choice: false, timeout }).await.map(drop)
    }

    /// Undoes that.
    pub(crate) async fn admit_holders_of(&self, altered: &[Space]) -> Result<(), Abort> {
        if altered.is_empty() {
            return Ok(());
        }
        self.do_op(PartitionId::SYSTEM, Op::ReleaseDefinitions(altered.to_vec())).done().await
    }

    /// Returns a catalog that has the changes of all who held these locks before, and this
    /// transaction's own. If that is not as the caller planned, it should [`Txn::plan_again`].
    pub async fn lock_schema(&self, locks: SchemaLocks) -> Result<Rc<Catalog>, Abort> {
        self.lock_and_fetch(locks, false).await.map(|(_, latest)| latest)
    }

    /// The same for just one of them, which it names by position: one that the transaction has
    /// already, or else the first that is free.
    pub async fn lock_any_of(&self, locks: SchemaLocks) -> Result<(usize, Rc<Catalog>), Abort> {
        self.lock_and_fetch(locks, true).await
    }

    /// The next attempt takes these locks before it plans, or a stream of changes to the same parts
    /// would starve it.
    pub fn plan_again(&self, contended: SchemaLocks) -> Abort {
        let noted = self.with_attempt(|attempt, _| {
            let locks = attempt.schema.make_guards().contended.get_or_insert_default();
            locks.priority = locks.priority.max(contended.priority);
            locks.parts.extend(contended.parts);
        });
        noted.err().unwrap_or(Abort::StaleCatalog)
    }

    pub(crate) async fn lock_before_planning(&self, locks: &SchemaLocks) -> Result<(), Abort> {
        self.with_attempt(|attempt, _| {
            attempt.schema.make_guards().contended = Some(Box::new(locks.clone()))
        })?;
        self.ask_for_schema_locks(locks.clone(), false).await.map(drop)
    }

    async fn lock_and_fetch(
        &self,
        locks: SchemaLocks,
        is_choice: bool,
    ) -> Result<(usize, Rc<Catalog>), Abort> {
        self.stop_speculating()?;
        self.with_attempt(|attempt, _| {
            let highest = &mut attempt.schema.make_guards().priority;
            *highest = locks.priority.max(*highest);
        })?;
        let (chosen, mut version) = self.ask_for_schema_locks(locks, is_choice).await?;
        for _ in 0..MOST_MISSES {
            let system = self.shared.state().replication.primary_of(PartitionId::SYSTEM);
            if let Ok(_kept) = self.shared.catalog_within(2, version, Some(system)).await {
                return Ok((chosen, self.catalog_as_of(version, None).await?));
            }
            // With the locks held, any later version will do.
            version = self.ask_for_schema_locks(SchemaLocks::default(), false).await?.1;
        }
        Err(Abort::Lost(PartitionId::SYSTEM))
    }

    async fn ask_for_schema_locks(
        &self,
        locks: SchemaLocks,
        is_choice: bool,
    ) -> Result<(usize, CatalogVersion), Abort> {
        let timeout = self.lock_timeout.get();
        self.send_lock_request(LockRequest { locks, is_choice, timeout }).await
    }

    async fn send_lock_request(
        &self,
        request: LockRequest,
    ) -> Result<(usize, CatalogVersion), Abort> {
        let reply = self.do_op(PartitionId::SYSTEM, Op::LockSchema(Box::new(request))).await;
        match reply.map(|reply| postcard::from_bytes(&reply)) {
            Ok(Ok(reply)) => Ok(reply),
            Err(Halt::Abort(abort)) => Err(abort),
            Ok(Err(_)) | Err(Halt::Error(_)) => Err(Abort::Lost(PartitionId::SYSTEM)),
        }
    }

    /// In the system partition.
    pub(crate) async fn lock_schema_here(&self, request: LockRequest) -> Result<Vec<u8>, Abort> {
        let LockRequest { locks: SchemaLocks { parts, priority }, is_choice, timeout } = request;
        self.with_branch(|it| it.make_rare().change.note_request(priority, !parts.is_empty()))?;
        let parts = Vec::from_iter(parts.iter().map(|(part, mode)| (Key::schema(part), *mode)));
        let mut chosen = 0;
        if parts.iter().all(|(_, mode)| *mode == Mode::Escrow) {
            self.lock_out_holders(parts, priority, timeout).await?;
        } else {
            for choices in parts.chunks(if is_choice { parts.len() } else { 1 }) {
                chosen = self.lock_one_of(choices, priority, timeout).await?;
            }
        }
        // A transaction that has prepared may have given up its shared locks, but not this one.
        self.wait_for_writer(Key::schema_commit()).await?;
        self.with_primary(|primary, _| {
            primary.branch(self.attempt).seen = primary.tip;
            encode(&(chosen, primary.catalog.version))
        })
    }

    /// A holder of one may ask for another. That deadlock needs no victim: the change gives back what
    /// it has, and waits for that holder first.
    async fn lock_out_holders(
        &self,
        mut parts: Vec<(Key, Mode)>,
        priority: SchemaPriority,
        timeout: Option<Duration>,
    ) -> Result<(), Abort> {
        let mark = self.with_primary(|primary, _| primary.locks.targets_of(self.attempt).len())?;
        let mut next = 0;
        while next < parts.len() {
            let locked = self.lock_one_of(&parts[next..=next], priority, timeout);
            match self.giving_way(next > 0, locked).await {
                Ok(_) => next += 1,
                Err(Abort::Deadlock) if next > 0 => {
                    self.with_primary(|primary, _| primary.unlock_after(self.attempt, mark))?;
                    parts.rotate_left(std::mem::take(&mut next));
                }
                Err(abort) => return Err(abort),
            }
        }
        Ok(())
    }

    async fn lock_one_of(
        &self,
        choices: &[(Key, Mode)],
        priority: SchemaPriority,
        mut timeout: Option<Duration>,
    ) -> Result<usize, Abort> {
        loop {
            let chosen = self.with_primary(|Primary { locks, .. }, replication| {
                let held =
                    choices.iter().position(|(key, _)| locks.is_exclusive(self.attempt, key));
                let free = || choices.iter().position(|(key, _)| !locks.is_in_use(key));
                held.or_else(free).unwrap_or_else(|| match choices.len() {
                    1 => 0,
                    count => replication.random() as usize % count,
                })
            })?;
            let (key, mode) = &choices[chosen];
            let preempt = || {
                self.with_primary(|primary, node| {
                    primary.preempt(node, self.attempt, (key, *mode), priority)
                })
            };
            // With no other to try, it keeps its place, or holders that overlap would starve it.
            if choices.len() == 1 {
                let mut locked = pin!(self.lock(Target::Key(key.clone()), *mode, timeout));
                while self
                    .shared
                    .timeout(FAILOVER / 2, locked.as_mut())
                    .await
                    .transpose()?
                    .is_none()
                {
                    preempt()?;
                }
                return Ok(chosen);
            }
            let span = timeout.map_or(FAILOVER / 2, |left| left.min(FAILOVER / 2));
            timeout = timeout.map(|left| left - span);
            match self.lock(Target::Key(key.clone()), *mode, Some(span)).await {
                Err(Abort::LockTimeout) if timeout != Some(Duration::ZERO) => preempt()?,
                result => return result.map(|()| chosen),
            }
        }
    }
}

impl Primary {
    pub(crate) fn release_definitions(&mut self, attempt: AttemptId, held: &[Space]) {
        // An exclusion names its locks by their places, which must not shift.
        let exclusion = &mut self.branch(attempt).make_rare().change.exclusion;
        if exclusion.start == exclusion.end {
            *exclusion = 0..0;
        }
        let end = exclusion.end;
        let fixed = self.locks.targets_of(attempt).take(end).map(Target::start);
        let fixed = FxHashSet::from_iter(fixed);
        let is_free = |key: &Key| {
            matches!(self.locks.mode_of(attempt, key), Some(LockMode::Shared | LockMode::Escrow))
                && !fixed.contains(key)
        };
        let keys = held.iter().map(|&space| Key::schema(&part_for(space))).filter(is_free);
        let granted = self.locks.release_keys(attempt, &Vec::from_iter(keys));
        self.wake_all(granted);
    }

    /// Aborts the holders of a lower priority, and those behind them, or they could take turns.
    fn preempt(
        &mut self,
        replication: &mut Replication,
        waiter: AttemptId,
        (key, mode): (&Key, Mode),
        priority: SchemaPriority,
    ) {
        loop {
            let sharers = self.locks.holders(key, LockMode::Shared).filter(|_| !mode.is_read());
            let victim = sharers.chain(self.locks.writer_of(key)).find(|&holder| {
                let branch = &self.branches[&holder];
                holder != waiter && !branch.is_prepared() && branch.schema_priority() < priority
            });
            let Some(victim) = victim else { return };
            replication.count("schema_lock_preempted");
            self.abort(replication, victim);
        }
    }
}
