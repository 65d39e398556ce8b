//! Which version of the catalog an attempt goes by, and reading reference rows under locks.

use std::rc::Rc;

use shardline_replication::{Address, PartitionId};
use shardline_store::Space;

use super::{
    Catalog, CatalogVersion, Definers, FIRST_DEFINER, Pointer, SCHEMA, add_all, add_definers,
    space_of,
};
use crate::ids::{AttemptId, CATALOG, Key};
use crate::locks::{Grant, IfBlocked, LockMode, Target};
use crate::message::{Body, Op, Versions, encode};
use crate::participant::branch::{Branch, BranchState};
use crate::participant::primary::Primary;
use crate::participant::writes::Change;
use crate::timeouts::{FAILOVER, commit_time};
use crate::{Abort, Halt, Mode, Txn};

/// More keys than this are locked by the range from the first to the last.
const MOST_KEYS: usize = 64;

/// One key, or the range from it up to another.
pub type Span<'a> = (&'a [u8], Option<&'a [u8]>);

/// A few locks that cover the spans. With none given, that is all of the space.
pub(super) fn covering(space: Space, spans: &[Span]) -> Vec<Target> {
    let range = |from, to: &[u8]| Target::range(Key::new(space, from), Key::new(space, to));
    let ends = spans.iter().map(|&(key, to)| to.map_or_else(|| [key, &[0]].concat(), Vec::from));
    if spans.is_empty() {
        vec![Target::space(space)]
    } else if spans.len() > MOST_KEYS {
        let first = spans.iter().map(|&(key, _)| key).min().unwrap_or_default();
        vec![range(first, &ends.max().unwrap_or_default())]
    } else {
        let each = spans.iter().map(|&(key, to)| match to {
            Some(to) => range(key, to),
            None if key.len() > Target::LONGEST_END => range(key, &[key, &[0]].concat()),
            None => Target::Key(Key::new(space, key)),
        });
        each.collect()
    }
}

impl Primary {
    /// Whether it goes by this catalog, with no change of the schema under way.
    #[inline]
    pub fn is_settled_on(&self, version: CatalogVersion) -> bool {
        self.catalog.version == version
            && self.locks.schema_changer().is_none()
            && !self.awaits_repair
    }

    /// The change of the schema that may have its place in the serial order already. That takes this
    /// partition's vote or, if it is the coordinator, a request to the timestamp oracle.
    fn schema_change_in_doubt(&self) -> Option<(AttemptId, &Branch)> {
        let change = self.locks.schema_changer()?;
        let branch = &*self.branches[&change];
        branch.may_be_decided().then_some((change, branch))
    }
}

impl Txn {
    /// The catalog that this job was planned for, with its transaction's own changes. Reference rows
    /// in it may be out of date; see [`Txn::lock_reference_rows`].
    pub fn catalog(&self) -> Rc<Catalog> {
        match &self.rerun {
            Some(rerun) => rerun.attempt.borrow().catalog.current.clone(),
            None if self.leads => {
                let state = self.shared.state();
                state
                    .attempts
                    .get(&self.attempt)
                    .map_or(&self.catalog, |it| &it.catalog.current)
                    .clone()
            }
            None => self.catalog.clone(),
        }
    }

    /// The same without those changes, for the job that leads.
    pub fn committed_catalog(&self) -> Rc<Catalog> {
        self.with_attempt(|it, _| it.catalog.base.clone()).unwrap_or_else(|_| self.catalog.clone())
    }

    /// Waits until the partition's schema is known to have been the latest at some instant of the call.
    /// A change that is in doubt here may have been acknowledged. But if its votes are slow, its
    /// coordinator can say that it has not, and then this is like any attempt that began before it.
    /// One that the change is likely to refuse had better wait for it.
    async fn wait_for_schema(&self, is_concerned: impl Fn() -> bool) -> Result<(), Abort> {
        if self.with_primary(|primary, _| primary.locks.schema_changer())?.is_some() {
            Box::pin(self.wait_for_change(is_concerned)).await?;
        }
        Ok(())
    }

    async fn wait_for_change(&self, is_concerned: impl Fn() -> bool) -> Result<(), Abort> {
        let key = Key::schema_commit();
        let patience = 2 * commit_time(&self.shared.state().replication);
        let target = Target::Key(key.clone());
        match Box::pin(self.lock_for_an_instant(target, Mode::Shared, Some(patience))).await {
            Err(Abort::LockTimeout) => {}
            ended => return ended,
        }
        if !is_concerned() && Box::pin(self.is_change_undecided()).await? {
            self.shared.state().replication.count("undecided_change_passed");
            return Ok(());
        }
        Box::pin(self.wait_for_writer(key)).await
    }

    async fn is_change_undecided(&self) -> Result<bool, Abort> {
        let in_doubt = self.with_primary(|primary, _| {
            primary.schema_change_in_doubt().map(|(change, branch)| (change, branch.prepared_for()))
        })?;
        let Some((change, decider)) = in_doubt else { return Ok(true) };
        // This is its coordinator, which has asked for its stamp.
        let Some(decider) = decider else { return Ok(false) };
        let answer = self.shared.request(decider, Body::IsUndecided(change));
        Ok(self.shared.timeout(FAILOVER / 4, answer).await == Some(Ok(encode(&true))))
    }

    /// At a coordinator: starts from its partition's catalog, once that is known to be current.
    pub(crate) async fn start_from_current_catalog(
        &mut self,
        was_stale: bool,
    ) -> Result<(), Abort> {
        self.wait_for_schema(|| was_stale).await?;
        let version = self.with_primary(|primary, replication| {
            (primary.is_mapped(replication) && !primary.awaits_repair)
                .then_some(primary.catalog.version)
        })?;
        if version.ok_or(Abort::Lost(self.partition()))? != self.catalog.version {
            self.catalog = Box::pin(self.partitions_catalog()).await?;
            self.with_attempt(|attempt, _| {
                attempt.catalog = super::change::Draft::of(self.catalog.clone())
            })?;
        }
        self.with_context(|attempt, own, _| {
            attempt.schema.fix();
            own.plan.sequence = self.catalog.version.sequence;
        })
    }

    /// Says that this statement, or this piece of it, uses these definitions.
    pub fn rely_on(&self, definers: &[u32]) {
        let definers = definers.iter().copied().map(space_of);
        if self.here().is_some() {
            let _ = self.with_branch(|branch| add_all(&mut branch.plan.definers, definers.clone()));
        }
        let _ = self.with_attempt(|attempt, _| {
            // What the step has read so far may be newer than the definition.
            if add_all(&mut attempt.schema.definers, definers)
                && let Some(rare) = attempt.rare_mut()
            {
                rare.confirmations.outdate();
            }
        });
    }

    /// For an interactive transaction: its commit is to fail if one of these is redefined after this
    /// step. Or a snapshot could show the new definition without its work.
    pub fn rely_until_commit(&self, definers: impl Iterator<Item = u32>) {
        let definers = definers.map(space_of).collect();
        let _ = self.with_attempt(|attempt, _| {
            attempt.schema.make_guards().kept = Some((definers, attempt.catalog.base.version));
        });
    }

    /// For a last step that relies on more than it needs to. See `Interactive::hold_catalog`.
    pub fn want_catalog_held(&self) {
        let _ = self.with_attempt(|attempt, _| {
            let guards = attempt.schema.make_guards();
            guards.wants_catalog_held = guards.kept.is_some();
        });
    }

    /// Keeps changes of the catalog from preparing at the coordinator-to-be, and goes by its version.
    /// Returns that if it is a new one.
    pub(crate) async fn hold_catalog(&self) -> Result<Option<CatalogVersion>, Abort> {
        let (coordinator, base) = self.with_attempt(|it, node| {
            let is_due = it.schema.guards.as_ref().is_some_and(|it| it.wants_catalog_held)
                && !it.catalog.is_changed();
            (is_due.then(|| it.pick_coordinator(node)).flatten(), it.catalog.base.version)
        })?;
        let Some(coordinator) = coordinator else { return Ok(None) };
        let name = vec![Target::Key(Key::catalog_name())];
        let version = self.lock_in(coordinator, name, Mode::Shared).await?;
        if version.sequence <= base.sequence {
            return Ok(None);
        }
        self.shared.state().replication.count("held_catalog_validated");
        self.rebase(self.catalog_as_of(version, Some(coordinator)).await?)?;
        Ok(Some(version))
    }

    /// Those of this step so far, with its pieces'.
    pub fn relied_on(&self) -> Vec<u32> {
        let definers =
            self.with_attempt(|attempt, _| attempt.schema.definers().clone()).unwrap_or_default();
        let mut numbers = Vec::with_capacity(definers.len());
        numbers.extend(definers.iter().filter_map(|space| space.0.checked_sub(FIRST_DEFINER)));
        numbers
    }

    /// For a whole transaction that has all its locks and is about to end. It went by the old
    /// definitions, so it must end before a redefinition is decided, or a snapshot could show that
    /// without it.
    #[inline]
    pub(crate) fn check_definitions(&self) -> Result<(), Abort> {
        let may_differ = self.with_primary(|primary, _| {
            let since = primary.branch(self.attempt).plan.sequence;
            primary.catalog.has_altered_any(since) || primary.locks.schema_changer().is_some()
        })?;
        if may_differ { self.compare_definitions() } else { Ok(()) }
    }

    fn compare_definitions(&self) -> Result<(), Abort> {
        let relied_on = self
            .with_attempt(|it, _| Definers::from_slice(it.schema.definers()))
            .unwrap_or_default();
        let is_redefined = self.with_primary(|primary, _| {
            let branches = &primary.branches;
            let in_doubt = primary.schema_change_in_doubt().filter(|&(id, _)| id != self.attempt);
            let since = branches[&self.attempt].plan.sequence;
            let mut definers = relied_on;
            add_definers(&mut definers, &branches[&self.attempt].plan.definers);
            let will_redefine = |change: &Branch| match change.writes.get(&Key::catalog_name()) {
                Some(Change::Put(row)) => {
                    let concerns = |all: &[Space]| definers.iter().any(|it| all.contains(it));
                    Pointer::decode(row).has_redefined(&definers, since)
                        && change.alters().is_none_or(concerns)
                }
                Some(_) | None => false,
            };
            primary.has_redefined(&definers, since)
                || in_doubt.is_some_and(|(_, change)| will_redefine(change))
        })?;
        if is_redefined { Err(Abort::StaleCatalog) } else { Ok(()) }
    }

    /// The same for a block's step, which may be the last that is heard of the block. It waits for the
    /// outcome, since it would otherwise be run again under the same schema.
    pub(crate) async fn wait_for_redefinition(&self) -> Result<(), Abort> {
        let is_changing =
            self.with_primary(|it, _| it.locks.schema_changer().is_some()) == Ok(true);
        match is_changing && self.check_definitions() == Err(Abort::StaleCatalog) {
            true => Box::pin(self.wait_for_writer(Key::schema_commit())).await,
            false => Ok(()),
        }
    }

    /// No lock keeps a version current, so it may be replaced and forgotten before it has come.
    pub(crate) async fn partitions_catalog(&self) -> Result<Rc<Catalog>, Abort> {
        for ask in 0..super::cache::ASKS {
            let version = self.with_primary(|primary, _| primary.catalog.version)?;
            if let Some(catalog) = self.shared.ask_for_catalog(version, ask, None).await {
                self.shared.state().catalogs.latest = catalog.clone();
                return Ok(catalog);
            }
        }
        Err(Abort::Lost(PartitionId::SYSTEM))
    }

    /// Takes up the catalog that some work was planned for.
    pub(crate) async fn adopt_catalog(
        &mut self,
        &Versions { base, draft, must_be_latest, .. }: &Versions,
        runs_jobs: bool,
        sender: Address,
    ) -> Result<(), Abort> {
        let is_snapshot =
            self.with_branch(|branch| matches!(branch.state, BranchState::Snapshot(_)))?;
        if !is_snapshot && (runs_jobs || must_be_latest) {
            if self.with_primary(|it, _| it.awaits_repair)? {
                return Err(Abort::Lost(self.partition()));
            }
            // If it wrote here before the partition heard of its schema, the old one could meet its rows.
            if self.with_primary(|it, _| it.catalog.version < base)? {
                Box::pin(self.wait_for_writer(Key::schema_commit())).await?;
            } else if must_be_latest {
                self.wait_for_schema(|| self.check_definitions().is_err()).await?;
            }
            let is_stale = self.with_primary(|primary, _| {
                let own = primary.catalog.version;
                // It lags only while the outcome is on its way, unless it has lost rows.
                let disagrees = own != base
                    && own.sequence <= base.sequence
                    && primary.locks.catalog_changer().is_none();
                disagrees || must_be_latest && primary.has_altered(SCHEMA, base.sequence)
            })?;
            if is_stale {
                return Err(Abort::StaleCatalog);
            }
        }
        let version = draft.unwrap_or(base);
        if runs_jobs && self.catalog.version != version {
            self.catalog = Box::pin(self.shared.catalog(version, Some(sender.into()))).await?;
        }
        Ok(())
    }

    /// Locks one reference row for reading, if that needs no wait. True means that the job's own catalog
    /// has it as it is. On false, await `lock_reference_rows`.
    pub fn try_lock_reference_row(&self, space: Space, key: &[u8]) -> Result<bool, Abort> {
        if self.here().is_none() || self.is_shadow() {
            return Ok(false);
        }
        self.note_observation();
        let target = Target::Key(Key::new(space, key));
        match self.request_lock(&target, LockMode::Shared, IfBlocked::Refuse) {
            Ok(Grant::Refused) | Err(_) => Ok(false),
            Ok(_) => self.note_reference_read(target.start()),
        }
    }

    /// Returns whether the partition's catalog is no later than the job's.
    fn note_reference_read(&self, key: &Key) -> Result<bool, Abort> {
        self.with_primary(|primary, _| {
            let planned_for = primary.note_read(self.attempt, key, false)?.plan.sequence;
            Ok(primary.catalog.version.sequence <= planned_for)
        })?
    }

    /// Locks keys of a space of the catalog. Returns a catalog in which those are current, with this
    /// transaction's own changes.
    pub async fn lock_reference_rows(
        &self,
        space: Space,
        keys: &[&[u8]],
        mode: Mode,
    ) -> Result<Rc<Catalog>, Abort> {
        if let ([key], Mode::Shared, Some(_)) = (keys, mode, self.here()) {
            return self.lock_reference_here(Target::Key(Key::new(space, key)), mode).await;
        }
        let spans = Vec::from_iter(keys.iter().map(|&key| (key, None)));
        Box::pin(self.lock_reference_spans(space, &spans, mode)).await
    }

    /// The same for keys and ranges, or for all of the space if none are given.
    pub async fn lock_reference_spans(
        &self,
        space: Space,
        spans: &[Span<'_>],
        mut mode: Mode,
    ) -> Result<Rc<Catalog>, Abort> {
        let targets = self.targets_of(space, spans);
        let is_snapshot = self.with_attempt(|attempt, _| attempt.is_snapshot()) == Ok(true);
        let partition = match self.here() {
            _ if is_snapshot && !mode.is_read() => return Err(Abort::Mispredicted),
            _ if is_snapshot => return Ok(self.catalog()),
            _ if mode == Mode::Exclusive && self.leads => {
                self.lock_intents(&targets, mode).await?;
                mode = Mode::Shared;
                PartitionId::SYSTEM
            }
            Some(_) => {
                let mut catalog = self.catalog();
                for target in targets {
                    catalog = self.lock_reference_here(target, mode).await?;
                }
                return Ok(catalog);
            }
            None => self.any_participant()?,
        };
        let version = self.lock_in(partition, targets, mode).await?;
        self.catalog_as_of(version, Some(partition)).await
    }

    /// `FOR SHARE`: keeps writers from starting on these rows, where a read keeps them from committing.
    pub async fn share_reference_spans(
        &self,
        space: Space,
        spans: &[Span<'_>],
    ) -> Result<(), Abort> {
        self.lock_intents(&self.targets_of(space, spans), Mode::Shared).await
    }

    /// Writers exclude each other by the keys under which the system partition stores the rows.
    /// Readers never ask for those, so they wait only for a commit, there as everywhere.
    async fn lock_intents(&self, targets: &[Target], mode: Mode) -> Result<(), Abort> {
        let stored = |key: &Key| Key::new(CATALOG, key.packed());
        let intents = targets.iter().map(|target| match target {
            Target::Key(key) => Target::Key(stored(key)),
            Target::Range(range) => Target::range(stored(&range.0), stored(&range.1)),
        });
        self.lock_in(PartitionId::SYSTEM, intents.collect(), mode).await.map(drop)
    }

    /// Ranges slow a lock table down, so an attempt that has had many takes whole spaces.
    fn targets_of(&self, space: Space, spans: &[Span]) -> Vec<Target> {
        let targets = covering(space, spans);
        let ranges = targets.iter().filter(|it| matches!(it, Target::Range(_))).count();
        let so_far = self.with_attempt(|attempt, _| {
            let so_far = &mut attempt.schema.make_guards().reference_ranges;
            *so_far += ranges;
            *so_far
        });
        let here = || self.with_primary(|primary, _| primary.locks.range_count(self.attempt));
        let so_far = if self.leads { so_far } else { here() };
        match ranges > 0 && so_far.is_ok_and(|count| count > MOST_KEYS) {
            true => vec![Target::space(space)],
            false => targets,
        }
    }

    async fn lock_reference_here(&self, target: Target, mode: Mode) -> Result<Rc<Catalog>, Abort> {
        if self.is_shadow() {
            // Only a prepared branch has recorded its catalog under its locks. A group's may be newer.
            let version = self.with_shadow(|it| {
                (it.has_branch && it.holds(&target, mode)).then_some(it.catalog)
            })?;
            let version =
                version.map_or_else(|| self.lock_reference_at_agent(&target, mode), Ok)?;
            return self.catalog_as_of(version, None).await;
        }
        if self.with_branch(|branch| matches!(branch.state, BranchState::Snapshot(_)))? {
            return Ok(self.catalog());
        }
        let key = target.start().clone();
        self.lock(target, mode, self.lock_timeout.get()).await?;
        let is_current = self.note_reference_read(&key)?;
        if is_current {
            return Ok(self.catalog());
        }
        let current = Box::pin(self.partitions_catalog()).await?;
        self.with_own_changes(current)
    }

    /// Takes locks in one partition, and returns its version of the catalog.
    pub(crate) async fn lock_in(
        &self,
        partition: PartitionId,
        targets: Vec<Target>,
        mode: Mode,
    ) -> Result<CatalogVersion, Abort> {
        let reply = self.do_op(partition, Op::Lock(targets, mode, self.lock_timeout.get())).await;
        match reply.map(|reply| postcard::from_bytes(&reply)) {
            Ok(Ok(version)) => Ok(version),
            Err(Halt::Abort(abort)) => Err(abort),
            Ok(Err(_)) | Err(Halt::Error(_)) => Err(Abort::Lost(partition)),
        }
    }

    pub(super) async fn catalog_as_of(
        &self,
        version: CatalogVersion,
        source: Option<PartitionId>,
    ) -> Result<Rc<Catalog>, Abort> {
        let base = self.as_lead().with_attempt(|attempt, _| attempt.catalog.base.version)?;
        if version.sequence <= base.sequence {
            return Ok(self.catalog());
        }
        let hint = source.map(|it| self.shared.state().replication.primary_of(it));
        let current = Box::pin(self.shared.catalog(version, hint)).await?;
        self.shared.state().catalogs.latest = current.clone();
        self.with_own_changes(current)
    }

    /// Another committed version, with this transaction's changes.
    pub fn with_own_changes(&self, current: Rc<Catalog>) -> Result<Rc<Catalog>, Abort> {
        let own = self.catalog();
        let base = match self.leads || self.rerun.is_some() {
            true => self.as_lead().with_attempt(|it, _| it.catalog.base.version.sequence)?,
            false => self.with_branch(|branch| branch.plan.sequence)?,
        };
        Ok(match own.delta.as_ref().filter(|_| own.version.sequence > base) {
            None => current,
            Some((_, changes)) => {
                let mut rows = current.rows.clone();
                rows.apply(changes);
                Rc::new(Catalog::new(own.version, rows, None))
            }
        })
    }
}
