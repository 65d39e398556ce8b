//! The catalog: rows that every transaction reads and hardly any writes.
//!
//! Each partition holds only the *name* of the current version, in one row that every branch locks
//! shared. A change locks that row exclusively everywhere, so it is an ordinary transaction. The
//! content is saved once, in the system partition. A version never changes, so a node may fetch it
//! from anyone who has it and keep it in memory, and goes on while the system partition is away.

use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{NodeId, PartitionId, Time};
use shardline_store::{Batch, Change as BatchChange, Image, Rows, Space, changes};

use crate::Abort;
use crate::ids::{CATALOG, CATALOG_NAME, Key, Row};
use crate::message::{Bytes, Message};
use crate::participant::writes::{Change, Writes};
use crate::state::{Shared, State};

const ASK_AGAIN: Duration = Duration::from_millis(50);
const ASKS: u32 = 20;
const KEPT: usize = 4;

/// Names one content of the catalog. The default names the empty one.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize,
)]
pub struct CatalogVersion(u64);

impl CatalogVersion {
    /// The version that a partition's rows name.
    pub(crate) fn named_by(rows: &Rows) -> CatalogVersion {
        let name = rows.get(CATALOG_NAME, &[]).and_then(|name| name.try_into().ok());
        CatalogVersion(name.map_or(0, u64::from_le_bytes))
    }
}

/// Rows that every node holds: the engine's schema and its reference tables. Its spaces are apart
/// from those of the partitions. Reading it is free; changing it involves every partition.
#[derive(Default)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub rows: Rows,
    /// How it differs from an earlier version, which spares a node that has that one the rest.
    pub(crate) delta: Option<(CatalogVersion, Vec<u8>)>,
}

impl Catalog {
    /// Reads the catalog out of the system partition's rows.
    pub(crate) fn stored_in(system: &Rows) -> Catalog {
        let mut batch = Batch::new();
        for (key, row) in system.tree(CATALOG).range(&[], None) {
            let Some((space, key)) = key.split_first_chunk() else { continue };
            batch.put(Space(u32::from_be_bytes(*space)), key, row);
        }
        let mut rows = Rows::default();
        rows.apply(batch.as_bytes());
        Catalog { version: CatalogVersion::named_by(system), rows, delta: None }
    }
}

/// Writes a new catalog's name into a partition, and into the system partition its changes.
pub(crate) fn write(writes: &mut Writes, rows: &Rows, version: CatalogVersion, batch: &[u8]) {
    let name = Row::from_slice(&version.0.to_le_bytes());
    writes.set(Key::catalog_name(), Change::Put(name));
    let stored =
        |space: Space, key: &[u8]| Key::new(CATALOG, &[&space.0.to_be_bytes(), key].concat());
    for change in changes(batch) {
        match change {
            BatchChange::Put(space, key, row) => {
                writes.set(stored(space, key), Change::Put(Row::from_slice(row)));
            }
            BatchChange::Delete(space, key) => writes.set(stored(space, key), Change::Delete),
            BatchChange::Clear(space) => {
                let prefix = space.0.to_be_bytes();
                let old = rows.tree(CATALOG).range(&prefix, None).map(|(key, _)| key);
                let new = writes.keys().filter(|key| key.space() == CATALOG).map(Key::bytes);
                let keys = old.chain(new).filter(|key| key.starts_with(&prefix));
                let keys: Vec<Key> = keys.map(|key| Key::new(CATALOG, key)).collect();
                keys.into_iter().for_each(|key| writes.set(key, Change::Delete));
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Catalogs {
    /// The one that a partition named most lately.
    pub latest: Rc<Catalog>,
    /// Whether a partition has lost rows, and with them perhaps the catalog's name.
    pub may_disagree: bool,
    in_use: FxHashMap<CatalogVersion, Weak<Catalog>>,
    recent: VecDeque<Rc<Catalog>>,
    /// Versions being fetched: when they were last asked for, and who waits.
    wanted: FxHashMap<CatalogVersion, (Time, Vec<Waker>)>,
}

impl Catalogs {
    pub fn get(&self, version: CatalogVersion) -> Option<Rc<Catalog>> {
        if version == self.latest.version {
            Some(self.latest.clone())
        } else if version == CatalogVersion::default() {
            Some(Rc::default())
        } else {
            self.in_use.get(&version)?.upgrade()
        }
    }

    fn keep(&mut self, catalog: Catalog) -> Rc<Catalog> {
        let catalog = Rc::new(catalog);
        self.recent.push_front(catalog.clone());
        self.recent.truncate(KEPT);
        self.in_use.retain(|_, kept| kept.strong_count() > 0);
        self.in_use.insert(catalog.version, Rc::downgrade(&catalog));
        let waiting =
            self.wanted.remove(&catalog.version).into_iter().flat_map(|(_, wakers)| wakers);
        waiting.for_each(Waker::wake);
        catalog
    }

    /// Makes a new version out of one that is `committed`, or out of an earlier draft on top of it.
    pub fn draft(
        &mut self,
        from: &Catalog,
        committed: CatalogVersion,
        batch: &[u8],
        random: u64,
    ) -> Rc<Catalog> {
        let mut rows = from.rows.clone();
        rows.apply(batch);
        let earlier = from.delta.as_ref().filter(|_| from.version != committed);
        let delta = [earlier.map_or(&[][..], |(_, changes)| changes), batch].concat();
        let version = CatalogVersion(random.max(1));
        self.keep(Catalog { version, rows, delta: Some((committed, delta)) })
    }
}

impl State {
    /// A catalog that is in memory, or in this node's copy of the system partition.
    pub fn find_catalog(&mut self, version: CatalogVersion) -> Option<Rc<Catalog>> {
        self.catalogs.get(version).or_else(|| {
            let system = self.replication.rows(PartitionId::SYSTEM)?;
            (CatalogVersion::named_by(system) == version)
                .then(|| self.catalogs.keep(Catalog::stored_in(system)))
        })
    }

    /// Gets the catalog that this node's partitions name before a transaction has to wait for it.
    pub fn prefetch_catalog(&mut self) {
        let Some(primary) = self.primaries.values().next() else { return };
        let version = CatalogVersion::named_by(primary.rows(&self.replication));
        match self.find_catalog(version) {
            Some(catalog) => self.catalogs.latest = catalog,
            None => {
                let ask = self.replication.random() as u32 % 2;
                self.ask_for_catalog(version, ask, None);
            }
        }
    }

    pub fn on_want_catalog(&mut self, from: NodeId, version: CatalogVersion, have: CatalogVersion) {
        let Some(catalog) = self.find_catalog(version) else { return };
        let (base, changes) = match &catalog.delta {
            Some((base, changes)) if *base == have => (have, changes.clone()),
            _ => {
                (CatalogVersion::default(), Image::new(catalog.rows.clone()).next_chunk(usize::MAX))
            }
        };
        self.send(from, &Message::Catalog { version, base, changes: Bytes(changes) });
    }

    pub fn on_catalog(&mut self, version: CatalogVersion, base: CatalogVersion, changes: Vec<u8>) {
        let wanted = self.catalogs.wanted.contains_key(&version);
        if let Some(earlier) = self.catalogs.get(base).filter(|_| wanted) {
            self.replication.count("catalog fetched");
            let mut rows = earlier.rows.clone();
            rows.apply(&changes);
            let delta = (base != CatalogVersion::default()).then_some((base, changes));
            self.catalogs.keep(Catalog { version, rows, delta });
        }
    }

    fn ask_for_catalog(&mut self, version: CatalogVersion, ask: u32, hint: Option<NodeId>) {
        let now = self.now();
        self.catalogs.wanted.retain(|_, (asked_at, _)| now - *asked_at < ASKS * ASK_AGAIN);
        if self.catalogs.wanted.get(&version).is_some_and(|(at, _)| now - *at < ASK_AGAIN) {
            return;
        }
        self.catalogs.wanted.entry(version).or_default().0 = now;
        let anywhere = self.replication.random() % u64::from(self.replication.partition_count());
        let partition =
            if ask.is_multiple_of(2) { PartitionId::SYSTEM } else { PartitionId(anywhere as u32) };
        let primary = self.replication.route(partition).primary.node;
        let source = hint.filter(|_| ask.is_multiple_of(3)).unwrap_or(primary);
        self.send(source, &Message::WantCatalog { version, have: self.catalogs.latest.version });
        if ask > 0 {
            self.replication.rediscover(PartitionId::SYSTEM);
        }
    }
}

impl Shared {
    /// Gets a catalog's content. `hint` is a node that is likely to have it.
    pub async fn fetch_catalog(
        &self,
        version: CatalogVersion,
        hint: Option<NodeId>,
    ) -> Result<Rc<Catalog>, Abort> {
        self.fetch_catalog_within(ASKS, version, hint).await
    }

    /// For a version that no lock keeps current: it may since have been replaced and forgotten.
    pub async fn fetch_catalog_within(
        &self,
        asks: u32,
        version: CatalogVersion,
        hint: Option<NodeId>,
    ) -> Result<Rc<Catalog>, Abort> {
        for ask in 0..asks.min(ASKS) {
            if let Some(catalog) = self.state().find_catalog(version) {
                return Ok(catalog);
            }
            self.state().ask_for_catalog(version, ask, hint);
            let arrival = self.within(ASK_AGAIN, |state, waker| {
                let catalog = state.catalogs.get(version);
                state.catalogs.wanted.entry(version).and_modify(|(_, all)| all.push(waker.clone()));
                catalog
            });
            if let Some(catalog) = arrival.await {
                return Ok(catalog);
            }
        }
        Err(Abort::Lost(PartitionId::SYSTEM))
    }
}
