//! Changing the catalog. Changes are a private draft until the commit, and hold up no reader.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shardline_replication::PartitionId;
use shardline_store::{Batch, Change as BatchChange, Rows, Space, changes};

use super::cache::Catalogs;
use super::read::covering;
use super::reliance::SchemaUse;
use super::wide::SpaceRuns;
use super::{
    Catalog, CatalogVersion, Definers, EVERY_SPACE, FIRST_DEFINER, Pointer, SCHEMA, space_of,
};
use crate::feed::Timestamp;
use crate::ids::{CATALOG, Key, Row};
use crate::locks::Target;
use crate::message::{Bytes, CatalogChange, HotRows, Op, Versions, encode};
use crate::participant::bulk::RANGES_A_TURN;
use crate::participant::writes::{Change, Writes};
use crate::txn::everywhere::LockSet;
use crate::{Abort, Mode, PartitionMap, Txn};

/// A delta of up to this size goes to every partition, so that no node need fetch it.
const SMALL_DELTA: usize = 1024;

/// An attempt's view of the catalog.
#[derive(Clone, Default)]
pub(crate) struct Draft {
    /// The committed version that it goes by.
    pub base: Rc<Catalog>,
    /// The same, with its own changes.
    pub current: Rc<Catalog>,
    effects: Option<Box<Effects>>,
}

/// What the commit of a draft does, besides changing the catalog's rows.
#[derive(Clone, Default)]
struct Effects {
    altered: Vec<Space>,
    dropped: Vec<Space>,
    retired: Vec<Space>,
    /// Those of the dropped spaces whose users it does not wait for.
    discarded: Vec<Space>,
    /// In how many partitions it has been locked for the commit.
    locked_in: u32,
    /// The last timestamp at which it may commit.
    deadline: Option<Timestamp>,
}

impl Draft {
    #[inline]
    pub fn of(base: Rc<Catalog>) -> Draft {
        Draft { current: base.clone(), base, effects: None }
    }

    fn effects(&mut self) -> &mut Effects {
        self.effects.get_or_insert_default()
    }

    pub fn deadline(&self) -> Option<Timestamp> {
        self.effects.as_ref()?.deadline
    }

    pub fn set_deadline(&mut self, deadline: Option<Timestamp>) {
        self.effects().deadline = deadline;
    }

    pub fn check_deadline(&self, commit: Timestamp) -> Result<(), Abort> {
        if self.deadline().is_some_and(|it| commit > it) { Err(Abort::Overdue) } else { Ok(()) }
    }

    pub fn is_changed(&self) -> bool {
        self.current.version != self.base.version
    }

    #[inline]
    pub fn versions(&self, schema: &SchemaUse) -> Versions {
        let (must_be_latest, definers) =
            (schema.is_unchecked(), Definers::from_slice(schema.definers()));
        let draft = self.is_changed().then_some(self.current.version);
        Versions { base: self.base.version, draft, must_be_latest, definers }
    }

    fn delta(&self) -> &[u8] {
        self.current.delta.as_ref().filter(|_| self.is_changed()).map_or(&[], |(_, delta)| delta)
    }

    /// Moves its changes onto another version. Its locks have kept others from the same rows.
    pub fn rebase(&mut self, base: Rc<Catalog>, catalogs: &mut Catalogs, nonce: u64) {
        if base.version != self.base.version {
            self.current = match self.is_changed() {
                true => catalogs.draft(&base, base.version, self.delta(), nonce),
                false => base.clone(),
            };
            self.base = base;
        }
    }

    /// What others must not be using when it commits.
    fn targets(&self, schema_space: Option<Space>) -> Vec<Target> {
        let effects = self.effects.as_deref();
        let mut spaces = effects.map_or_else(Vec::new, |it| it.altered.clone());
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for change in changes(self.delta()) {
            match change {
                BatchChange::Put(space, ..) | BatchChange::Delete(space, _)
                    if Some(space) == schema_space => {}
                BatchChange::Put(space, key, _) | BatchChange::Delete(space, key) => {
                    changed.entry(space).or_default().push((key, None));
                }
                BatchChange::Clear(space)
                | BatchChange::DeleteBelow(space, _)
                | BatchChange::Swap(space, _) => spaces.push(space),
                BatchChange::Slot(..) | BatchChange::Layers(..) => {}
            }
        }
        let keys = changed.iter().flat_map(|(&space, spans)| covering(space, spans));
        spaces.retain(|space| effects.is_none_or(|it| !it.discarded.contains(space)));
        spaces.sort_unstable();
        spaces.dedup();
        spaces
            .into_iter()
            .filter(|it| ![SCHEMA, EVERY_SPACE].contains(it) && it.0 < FIRST_DEFINER)
            .map(Target::space)
            .chain(keys)
            .collect()
    }
}

impl Txn {
    /// Changes reference rows that [`Txn::lock_reference_rows`] has locked exclusively.
    pub fn change_reference_rows(&self, changes: Batch) -> Result<(), Abort> {
        self.stop_speculating()?;
        let (from, base, nonce) = self.with_attempt(|attempt, replication| {
            (attempt.catalog.current.clone(), attempt.catalog.base.version, replication.random())
        })?;
        let draft = self.shared.state().catalogs.draft(&from, base, changes.as_bytes(), nonce);
        self.with_attempt(|attempt, _| attempt.catalog.current = draft)
    }

    /// Changes parts of the schema that [`Txn::lock_schema`] has locked. The commit empties the
    /// `dropped` spaces, which must not be used again.
    pub fn change_schema(&self, changes: Batch, dropped: &[Space]) -> Result<(), Abort> {
        self.change_reference_rows(changes)?;
        self.with_attempt(|attempt, _| attempt.catalog.effects().dropped.extend(dropped))?;
        self.retire_spaces(dropped.iter().copied())?;
        self.alter_spaces(dropped.iter().copied().chain([SCHEMA]))
    }

    /// For a change of the schema that must record a bound on its own timestamp. Returns the bound,
    /// which the first call sets. A later commit fails with [`Abort::Overdue`].
    pub async fn commit_within(&self, span: Duration) -> Result<Timestamp, Abort> {
        let deadline = self.oracle_time().await?.plus(span);
        self.with_attempt(|attempt, _| *attempt.catalog.effects().deadline.get_or_insert(deadline))
    }

    /// Drops a space that nobody reads, without waiting for those who have written to it. Each of
    /// them empties it again as it commits.
    pub fn discard_space(&self, space: Space) -> Result<(), Abort> {
        self.with_attempt(|attempt, _| attempt.catalog.effects().discarded.push(space))?;
        self.change_schema(Batch::new(), &[space])
    }

    /// Says that this transaction's change of the schema concerns the rows in these spaces. Its
    /// commit waits for those who use them, and nobody planned earlier can use them afterwards.
    pub fn alter_spaces(&self, spaces: impl IntoIterator<Item = Space>) -> Result<(), Abort> {
        let spaces = Vec::from_iter(spaces);
        self.with_attempt(|attempt, _| {
            let altered = &mut attempt.catalog.effects().altered;
            altered.extend(spaces);
            altered.sort_unstable();
            altered.dedup();
        })
    }

    /// Says that its change of the schema redefines what any statement may rely on. It waits for
    /// nobody, but nobody planned earlier can take a lock afterwards.
    pub fn redefine_schema(&self) -> Result<(), Abort> {
        self.alter_spaces([EVERY_SPACE])
    }

    /// The same, but only for those who [rely on](Txn::rely_on) one of these.
    pub fn redefine(&self, definers: impl IntoIterator<Item = u32>) -> Result<(), Abort> {
        self.alter_spaces(definers.into_iter().map(space_of))
    }

    /// Says that these spaces will not be used again, perhaps without ever having been. It is only a
    /// hint, which lets the partitions remember more changes.
    pub fn retire_spaces(&self, spaces: impl IntoIterator<Item = Space>) -> Result<(), Abort> {
        let spaces = Vec::from_iter(spaces);
        self.with_attempt(|attempt, _| attempt.catalog.effects().retired.extend(spaces))
    }

    pub(super) fn stop_speculating(&self) -> Result<(), Abort> {
        if self.rerun.is_some() || self.here().is_some() && self.is_speculative()? {
            return Err(Abort::Diverged);
        }
        if self.here().is_some() {
            self.with_branch(|branch| branch.policy.hot_rows = HotRows::Lock)?;
        }
        // A job that is still deferred would run under a catalog that it was not made for.
        self.with_attempt(|attempt, _| {
            attempt.policy.hot_rows = HotRows::Lock;
            if attempt.deferred.has_assumed() { Err(Abort::Mispredicted) } else { Ok(()) }
        })?
    }

    /// What this transaction has changed in the catalog so far: how many rows, and their size.
    pub fn catalog_changes(&self) -> (usize, usize) {
        let size = |delta: &[u8]| (changes(delta).count(), delta.len());
        self.with_attempt(|attempt, _| size(attempt.catalog.delta())).unwrap_or_default()
    }

    /// Makes the attempt go by another committed version.
    pub(crate) fn rebase(&self, base: Rc<Catalog>) -> Result<(), Abort> {
        self.with_attempt(|_, _| ())?;
        let state = &mut *self.shared.state();
        let attempt = state.attempts.get_mut(&self.attempt).expect("it was just seen");
        attempt.catalog.rebase(base, &mut state.catalogs, state.replication.random());
        Ok(())
    }

    /// Before a commit, and after `save_slices_everywhere`: locks what the draft changes, in every partition.
    pub(crate) async fn lock_catalog_changes(&self) -> Result<(), Abort> {
        let mut altered = self.with_attempt(|attempt, replication| {
            replication.count("catalog_commit_begun");
            attempt.catalog.effects().altered.clone()
        })?;
        altered.retain(|&space| space != SCHEMA);
        self.wait_for_holders_of(&altered, self.lock_timeout.get()).await?;
        if self.here().is_some() {
            self.with_branch(|branch| branch.policy.is_cheap_to_retry = false)?;
        }
        let schema_space = self.shared.state().engine.schema_space();
        loop {
            let count = self.partition_count();
            let targets = self.with_attempt(|attempt, _| {
                (attempt.policy.is_cheap_to_retry, attempt.policy.hot_rows) =
                    (false, HotRows::Lock);
                attempt.catalog.effects().locked_in = count;
                attempt.catalog.targets(schema_space)
            })?;
            let held = if targets.is_empty() { &[] } else { &altered[..] };
            // A partition that has been split off is waited for like the rest, with nothing held.
            let (latest, partition) = self
                .lock_everywhere(
                    LockSet { targets: self.in_runs(targets).into(), mode: None },
                    held,
                )
                .await?;
            if latest.splits <= self.catalog().version.splits {
                return Ok(());
            }
            self.unlock_everywhere().await?;
            let node = self.shared.state().replication.primary_of(partition);
            if let Ok(catalog) = self.shared.catalog_within(2, latest, Some(node)).await {
                self.rebase(catalog)?;
            }
        }
    }

    /// This lock puts all changes in one order. Its holder seldom waits for another transaction's rows.
    pub(crate) async fn lock_latest_version(&self) -> Result<CatalogVersion, Abort> {
        let name = vec![Target::Key(Key::catalog_name())];
        self.lock_in(PartitionId::SYSTEM, name, Mode::Exclusive).await
    }

    /// After `lock_catalog_changes`: makes the draft the next version, and queues it for every partition.
    pub(crate) async fn publish_catalog(&self) -> Result<(), Abort> {
        let version = self.lock_latest_version().await?;
        let system = self.shared.state().replication.primary_of(PartitionId::SYSTEM);
        self.rebase(self.shared.catalog(version, Some(system)).await?)?;
        let draft = self.with_attempt(|it, _| it.catalog.clone())?;

        let schema_space = self.shared.state().engine.schema_space();
        let locked_in = draft.effects.as_ref().map_or(0, |it| it.locked_in);
        for split_off in (locked_in..self.partition_count()).map(PartitionId) {
            self.do_op(split_off, Op::Exclude(self.in_runs(draft.targets(schema_space))))
                .done()
                .await?;
        }
        let Draft { base, current, effects } = draft;
        let Effects { altered, dropped, retired, .. } = *effects.unwrap_or_default();
        let delta = current.delta.as_ref().map(|(_, delta)| Bytes(delta.to_vec()));
        let (base, version) = (Some(base.version), current.version);
        let change = CatalogChange { base, version, delta, altered, dropped, retired };
        self.queue_everywhere(change, |_, _| {})
    }

    /// Queues a version that differs only by its map, in which these parents have these children.
    /// Whoever was planned for an earlier one can no longer use the parents.
    pub(crate) async fn publish_splits(
        &self,
        before: PartitionMap,
        wave: &[(PartitionId, PartitionId)],
    ) -> Result<(), Abort> {
        let base = self.lock_latest_version().await?;
        let (nonce, latest) = self.with_attempt(|_, replication| {
            (replication.random(), PartitionMap::of(replication, base))
        })?;
        if latest != before {
            return Err(Abort::StaleCatalog);
        }
        let splits = base.splits + wave.len() as u32;
        let version = CatalogVersion { sequence: base.sequence + 1, nonce, splits };
        let (base, delta, (altered, dropped, retired)) =
            (Some(base), Some(Bytes::default()), Default::default());
        let change = CatalogChange { base, version, delta, altered, dropped, retired };
        self.queue_everywhere(change, |partition, change| {
            let is_parent = wave.binary_search_by_key(&partition, |it| it.0).is_ok();
            change.altered.extend(is_parent.then_some(EVERY_SPACE));
            change.base.take_if(|_| !before.contains(partition));
        })
    }

    pub(super) fn queue_everywhere(
        &self,
        mut change: CatalogChange,
        adapt: impl Fn(PartitionId, &mut CatalogChange),
    ) -> Result<(), Abort> {
        self.with_attempt(|attempt, replication| {
            replication.count("catalog_published");
            let is_wide = change.altered.len() > RANGES_A_TURN;
            let runs = is_wide.then(|| Box::new(SpaceRuns::take_from(&mut change)));
            for partition in PartitionMap::of(replication, change.version).partitions() {
                let mut own = Box::new(change.clone());
                adapt(partition, &mut own);
                let op = match &runs {
                    Some(runs) => Op::SetWideCatalog(own, runs.clone()),
                    None => Op::SetCatalog(own),
                };
                attempt.queue(partition, op);
                change.delta.take_if(|delta| delta.0.len() > SMALL_DELTA);
            }
        })
    }

    /// In each partition.
    pub(crate) async fn set_catalog(&self, change: CatalogChange) -> Result<(), Abort> {
        let CatalogChange { base, version, delta, altered, dropped, retired } = change;
        self.take_turn_if_wide().await?;
        self.lock(Target::Key(Key::catalog_name()), Mode::Exclusive, None).await?;
        if altered.contains(&SCHEMA) || base.is_none() {
            self.lock(Target::Key(Key::schema_commit()), Mode::Exclusive, None).await?;
        }
        let delta = delta.filter(|delta| shardline_store::is_valid(&delta.0));
        if let (Some(base), Some(delta)) = (base, &delta) {
            self.shared.state().catalogs.learn(version, (base, &delta.0), None);
        }
        self.with_primary(|primary, replication| {
            replication.count("catalog_pointer_written");
            let pointer = match base {
                Some(base) if base != primary.catalog.version => return Err(Abort::StaleCatalog),
                Some(_) => primary.catalog.advanced(version, &altered, &retired),
                None => Pointer { version, altered: Vec::new(), horizon: version.sequence },
            };
            let (rows, is_system) =
                (primary.rows(replication), primary.partition == PartitionId::SYSTEM);
            let is_bounded = base.is_some() && !altered.contains(&EVERY_SPACE);
            let branch = primary.branch(self.attempt);
            branch.make_rare().change.alters = is_bounded.then(|| [altered, retired].concat());
            let writes = &mut branch.writes;
            writes.set(Key::catalog_name(), Change::Put(Row::from_vec(encode(&pointer))));
            delta.iter().filter(|_| is_system).for_each(|delta| store(writes, rows, &delta.0));
            writes.dropped.extend(dropped);
            Ok(())
        })?
    }
}

/// Writes changes into the system partition's copy of the catalog.
fn store(writes: &mut Writes, rows: &Rows, batch: &[u8]) {
    let stored = |space: Space, key: &[u8]| Key::new(CATALOG, Key::new(space, key).packed());
    // A drop may clear thousands of spaces, and must not look through all the writes for each.
    let earlier = writes.keys().filter(|key| key.space() == CATALOG);
    let mut written =
        FxHashSet::from_iter(earlier.filter_map(|key| key.bytes().first_chunk().copied()));
    for change in changes(batch) {
        match change {
            BatchChange::Put(space, key, row) => {
                written.insert(space.0.to_be_bytes());
                writes.set(stored(space, key), Change::Put(Row::from_slice(row)));
            }
            BatchChange::Delete(space, key) => writes.set(stored(space, key), Change::Delete),
            BatchChange::Swap(..)
            | BatchChange::Slot(..)
            | BatchChange::DeleteBelow(..)
            | BatchChange::Layers(..) => {}
            BatchChange::Clear(space) => {
                let prefix = space.0.to_be_bytes();
                let old = rows.tree(CATALOG).range(&prefix, None).map(|(key, _)| key);
                let new = written.contains(&prefix).then(|| writes.keys()).into_iter().flatten();
                let new = new.filter(|key| key.space() == CATALOG).map(Key::bytes);
                let keys = old.chain(new).filter(|key| key.starts_with(&prefix));
                let keys: Vec<Key> = keys.map(|key| Key::new(CATALOG, key)).collect();
                keys.into_iter().for_each(|key| writes.set(key, Change::Delete));
            }
        }
    }
}
