//! The versions of the catalog that a node has in memory, and fetching the others.

use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::{NodeId, PartitionId, Time};
use shardline_store::{Image, is_valid};

use super::{Catalog, CatalogVersion, Pointer};
use crate::Abort;
use crate::ids::CATALOG_NAME;
use crate::message::{Bytes, Message};
use crate::state::{Shared, State};
use crate::timeouts::POLL;

pub(super) const ASKS: u32 = 25;
const KEPT: usize = 8;

#[derive(Default)]
pub(crate) struct Catalogs {
    /// The committed one that a partition has most lately pointed to.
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
        nonce: u64,
    ) -> Rc<Catalog> {
        let mut rows = from.rows.clone();
        rows.apply(batch);
        let earlier = from.delta.as_ref().filter(|_| from.version != committed);
        let delta = [earlier.map_or(&[][..], |(_, changes)| changes), batch].concat();
        let version = CatalogVersion { sequence: committed.sequence + 1, nonce, ..committed };
        self.keep(Catalog { version, rows, delta: Some((committed, delta)) })
    }

    /// Keeps a version that is given by its difference from another, if that one is known.
    pub fn learn(
        &mut self,
        version: CatalogVersion,
        (base, changes): (CatalogVersion, &[u8]),
        delta: Option<(CatalogVersion, Vec<u8>)>,
    ) {
        if let Some(earlier) = self.get(base).filter(|_| self.get(version).is_none()) {
            let mut rows = earlier.rows.clone();
            rows.apply(changes);
            let given = || (base != CatalogVersion::default()).then(|| (base, changes.to_vec()));
            self.keep(Catalog { version, rows, delta: delta.or_else(given) });
        }
    }
}

impl State {
    /// A catalog that is in memory, or in this node's copy of the system partition.
    pub fn find_catalog(&mut self, version: CatalogVersion) -> Option<Rc<Catalog>> {
        self.catalogs.get(version).or_else(|| {
            let system = self.replication.rows(PartitionId::SYSTEM)?;
            // A backup has this row on its primary's word alone.
            let pointer: Pointer = postcard::from_bytes(system.get(CATALOG_NAME, &[])?).ok()?;
            (pointer.version == version).then(|| self.catalogs.keep(Catalog::stored_in(system)))
        })
    }

    /// Gets the catalog that this node's partitions point to, before a transaction has to wait for it.
    pub fn prefetch_catalog(&mut self) {
        let Some(primary) = self.mapped_primaries().next() else { return };
        let version = primary.catalog.version;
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
        let delta = catalog.delta.clone().map(|(base, changes)| (base, Bytes(changes)));
        let (base, changes, delta) = match delta {
            Some((base, changes)) if base == have && base != CatalogVersion::default() => {
                (base, changes, None)
            }
            delta => {
                let whole = Image::new(catalog.rows.clone()).next_chunk(usize::MAX);
                (CatalogVersion::default(), Bytes(whole), delta)
            }
        };
        self.send(from, &Message::Catalog { version, base, changes, delta });
    }

    pub fn on_catalog(
        &mut self,
        version: CatalogVersion,
        (base, Bytes(changes)): (CatalogVersion, Bytes),
        delta: Option<(CatalogVersion, Bytes)>,
    ) {
        let delta = delta.map(|(base, Bytes(own))| (base, own)).filter(|(_, own)| is_valid(own));
        if self.catalogs.wanted.contains_key(&version) && is_valid(&changes) {
            self.replication.count("catalog_fetched");
            self.catalogs.learn(version, (base, &changes), delta);
        }
    }

    fn ask_for_catalog(&mut self, version: CatalogVersion, ask: u32, hint: Option<NodeId>) {
        let now = self.now();
        self.catalogs.wanted.retain(|_, (asked_at, _)| now - *asked_at < ASKS * POLL);
        if self.catalogs.wanted.get(&version).is_some_and(|(at, _)| now - *at < POLL) {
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
    /// Gets a version's content. `hint` is a node that is likely to have it.
    pub async fn catalog(
        &self,
        version: CatalogVersion,
        hint: Option<NodeId>,
    ) -> Result<Rc<Catalog>, Abort> {
        self.catalog_within(ASKS, version, hint).await
    }

    pub async fn catalog_within(
        &self,
        asks: u32,
        version: CatalogVersion,
        hint: Option<NodeId>,
    ) -> Result<Rc<Catalog>, Abort> {
        for ask in 0..asks.min(ASKS) {
            if let Some(catalog) = self.ask_for_catalog(version, ask, hint).await {
                return Ok(catalog);
            }
        }
        Err(Abort::Lost(PartitionId::SYSTEM))
    }

    /// Each `ask` in a series goes to another node.
    pub(super) async fn ask_for_catalog(
        &self,
        version: CatalogVersion,
        ask: u32,
        hint: Option<NodeId>,
    ) -> Option<Rc<Catalog>> {
        if let Some(catalog) = self.state().find_catalog(version) {
            return Some(catalog);
        }
        self.state().ask_for_catalog(version, ask, hint);
        let arrival = self.within(POLL, |state, waker| {
            let catalog = state.catalogs.get(version);
            state.catalogs.wanted.entry(version).and_modify(|(_, all)| all.push(waker.clone()));
            catalog
        });
        arrival.await
    }
}
