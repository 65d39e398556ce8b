//! The versions of the catalog that a node has in memory, and fetching the others.

use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::{Destination, PartitionId, Time};
use shardline_store::is_valid;

use super::siblings::NodeCatalogs;
use super::transfer::TransferMessage;
use super::{Catalog, CatalogVersion, Delta};
use crate::Abort;
use crate::ids::CATALOG;
use crate::message::Bytes;
use crate::state::{Shared, State};
use crate::timeouts::POLL;

pub(super) const ASKS: u32 = 25;
const KEPT: usize = 8;
/// Fewer are kept if the bytes that they do not share come to more than this.
const KEPT_BYTES: usize = 32 << 20;
/// Deltas are remembered up to this, or up to a quarter of the catalog. The bigger that is, the
/// longer it takes to fetch, and the further behind its receiver is by then.
const HISTORY_BYTES: usize = 1 << 20;
/// What remembering a delta costs besides its bytes.
const DELTA_OVERHEAD: usize = 128;
/// How many of its versions a node names when it asks for another.
const MOST_BASES: usize = 12;

#[derive(Default)]
pub(crate) struct Catalogs {
    /// The committed one that a partition has most lately pointed to.
    pub latest: Rc<Catalog>,
    /// Whether a partition has lost rows, and with them perhaps the catalog's name.
    pub may_disagree: bool,
    pub of_node: NodeCatalogs,
    in_use: FxHashMap<CatalogVersion, Weak<Catalog>>,
    recent: VecDeque<Rc<Catalog>>,
    /// The deltas of versions that have been here, for nodes that are several behind.
    history: BTreeMap<CatalogVersion, Delta>,
    history_bytes: usize,
    pub(super) wanted: FxHashMap<CatalogVersion, Wanted>,
}

/// A version that is being fetched.
#[derive(Default)]
pub(super) struct Wanted {
    asked_at: Time,
    /// Which source is next. It is kept here, since each newcomer would begin with the same one.
    turn: u32,
    pub offered_at: Option<Time>,
    waiting: Vec<Waker>,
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

    /// The same, from any of the node's shards.
    pub(super) fn get_in_node(&mut self, version: CatalogVersion) -> Option<Rc<Catalog>> {
        self.get(version).or_else(|| self.of_node.get(version).map(|it| self.keep(it)))
    }

    pub(super) fn delta_of(&self, version: CatalogVersion) -> Option<Delta> {
        self.history.get(&version).cloned().or_else(|| self.get(version)?.delta.clone())
    }

    /// The versions here out of which another is likeliest to be made with few changes.
    pub(super) fn nearest(&self, version: CatalogVersion) -> Vec<Rc<Catalog>> {
        let mut all = Vec::from_iter(self.in_use.values().filter_map(Weak::upgrade));
        all.sort_by_key(|it| {
            (it.version.sequence.abs_diff(version.sequence.saturating_sub(1)), it.version)
        });
        all.truncate(MOST_BASES);
        if all.iter().all(|it| it.version != self.latest.version) {
            all.push(self.latest.clone());
        }
        all.retain(|it| it.version != CatalogVersion::default());
        all
    }

    /// Whether a version is here, or is neither wanted nor a step towards those that will be.
    pub(super) fn is_needless(&self, version: CatalogVersion, now: Time) -> bool {
        let is_wanted = self.wanted.get(&version).is_some_and(|it| now - it.asked_at < ASKS * POLL);
        self.get(version).is_some() || !is_wanted && self.latest.version.sequence > version.sequence
    }

    fn remember(&mut self, catalog: &Catalog) {
        let limit = HISTORY_BYTES.max(catalog.rows.bytes() / 4);
        let weight = |(_, changes): &Delta| DELTA_OVERHEAD + changes.len();
        let Some(delta) = catalog.delta.as_ref().filter(|it| weight(it) < limit / 2) else {
            return;
        };
        if self.history.insert(catalog.version, delta.clone()).is_none() {
            self.history_bytes += weight(delta);
        }
        while self.history_bytes > limit
            && let Some((_, oldest)) = self.history.pop_first()
        {
            self.history_bytes -= weight(&oldest);
        }
    }

    pub(super) fn keep_new(&mut self, catalog: Catalog) {
        if self.get(catalog.version).is_none() {
            self.keep(catalog);
        }
    }

    fn keep(&mut self, catalog: Catalog) -> Rc<Catalog> {
        let catalog = Rc::new(self.of_node.share(catalog));
        self.recent.push_front(catalog.clone());
        self.recent.truncate(KEPT);
        let own_bytes =
            |it: &Rc<Catalog>| it.delta.as_ref().map_or_else(|| it.rows.bytes(), |it| it.1.len());
        while self.recent.len() > 2 && self.recent.iter().map(own_bytes).sum::<usize>() > KEPT_BYTES
        {
            self.recent.pop_back();
        }
        self.remember(&catalog);
        self.in_use.retain(|_, kept| kept.strong_count() > 0);
        self.in_use.insert(catalog.version, Rc::downgrade(&catalog));
        let waiting = self.wanted.remove(&catalog.version).into_iter().flat_map(|it| it.waiting);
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
        self.keep(Catalog::new(version, rows, Some((committed, delta.into()))))
    }

    /// Keeps a version that is given by its difference from another, if that one is known.
    pub fn learn(
        &mut self,
        version: CatalogVersion,
        (base, changes): (CatalogVersion, &[u8]),
        delta: Option<Delta>,
    ) {
        if self.get_in_node(version).is_none()
            && let Some(earlier) = self.get_in_node(base)
        {
            let mut rows = earlier.rows.clone();
            rows.apply(changes);
            let given = || (base != CatalogVersion::default()).then(|| (base, changes.into()));
            self.keep(Catalog::new(version, rows, delta.or_else(given)));
        }
    }
}

impl State {
    /// A catalog that is in memory, or is small and in this node's copy of the system partition.
    pub fn find_catalog(&mut self, version: CatalogVersion) -> Option<Rc<Catalog>> {
        self.catalogs.get_in_node(version).or_else(|| {
            let system = self.stored_catalog(version)?;
            let is_small = system.tree(CATALOG).bytes() <= self.piece_bytes();
            let catalog = is_small.then(|| Catalog::stored_in(system))?;
            Some(self.catalogs.keep(catalog))
        })
    }

    /// Gets the catalog that this node's partitions point to, before a transaction has to wait for it.
    pub fn prefetch_catalog(&mut self) {
        let Some(primary) = self.mapped_primaries().next() else {
            let version = self.catalogs.of_node.latest();
            if version > self.catalogs.latest.version
                && let Some(catalog) = self.catalogs.get_in_node(version)
            {
                self.catalogs.latest = catalog;
            }
            return;
        };
        let version = primary.catalog.version;
        self.catalogs.of_node.set_latest(version);
        match self.find_catalog(version) {
            Some(catalog) => self.catalogs.latest = catalog,
            None => {
                let ask = self.replication.random() as u32 % 2;
                self.ask_for_catalog(version, ask, None);
            }
        }
    }

    pub fn on_catalog(
        &mut self,
        version: CatalogVersion,
        (base, Bytes(changes)): (CatalogVersion, Bytes),
        delta: Option<(CatalogVersion, Bytes)>,
    ) {
        let delta =
            delta.filter(|(_, own)| is_valid(&own.0)).map(|(base, own)| (base, own.0.into()));
        if self.catalogs.wanted.contains_key(&version) && is_valid(&changes) {
            self.replication.count("catalog_fetched");
            self.catalogs.learn(version, (base, &changes), delta);
        }
    }

    fn ask_for_catalog(&mut self, version: CatalogVersion, ask: u32, hint: Option<Destination>) {
        let now = self.now();
        self.catalogs.wanted.retain(|_, it| now - it.asked_at < ASKS * POLL);
        if self.catalogs.wanted.get(&version).is_some_and(|it| now - it.asked_at < POLL) {
            return;
        }
        let wanted = self.catalogs.wanted.entry(version).or_default();
        let turn = wanted.turn.max(ask);
        (wanted.asked_at, wanted.turn) = (now, turn + 1);
        // A backup would rather be sent the changes than read all of its copy.
        if ask > 1 || self.primaries.contains_key(&PartitionId::SYSTEM) {
            self.load_catalog(version);
        }
        let anywhere = self.replication.random() % u64::from(self.replication.partition_count());
        let partition =
            if turn.is_multiple_of(2) { PartitionId::SYSTEM } else { PartitionId(anywhere as u32) };
        let primary = self.replication.primary_of(partition);
        let hint = hint.filter(|&it| !self.replication.is_here(it));
        let source = hint.filter(|_| turn.is_multiple_of(3)).unwrap_or(primary);
        let have = self.catalogs.nearest(version).iter().map(|it| it.version).collect();
        self.send_transfer(source, TransferMessage::Want { version, have });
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
        hint: Option<Destination>,
    ) -> Result<Rc<Catalog>, Abort> {
        self.catalog_within(ASKS, version, hint).await
    }

    pub async fn catalog_within(
        &self,
        asks: u32,
        version: CatalogVersion,
        hint: Option<Destination>,
    ) -> Result<Rc<Catalog>, Abort> {
        for ask in 0..asks.min(ASKS) {
            if let Some(catalog) = self.ask_for_catalog(version, ask, hint).await {
                return Ok(catalog);
            }
        }
        Err(Abort::Lost(PartitionId::SYSTEM))
    }

    /// Each `ask` in a series goes to another node. It lasts for as long as a big catalog is coming.
    pub(super) async fn ask_for_catalog(
        &self,
        version: CatalogVersion,
        mut ask: u32,
        hint: Option<Destination>,
    ) -> Option<Rc<Catalog>> {
        loop {
            if let Some(catalog) = self.state().find_catalog(version) {
                return Some(catalog);
            }
            self.state().ask_for_catalog(version, ask, hint);
            let arrival = self.within(POLL, |state, waker| {
                let catalog = state.catalogs.get_in_node(version);
                state
                    .catalogs
                    .wanted
                    .entry(version)
                    .and_modify(|it| it.waiting.push(waker.clone()));
                catalog
            });
            let catalog = arrival.await;
            if catalog.is_some() || !self.state().is_catalog_coming(version) {
                return catalog;
            }
            ask += 1;
        }
    }
}
