//! A node's shards share the rows of each version of the catalog, and only one fetches a big one.
//!
//! A shard comes here only for a version that it lacks, so a payment never takes the lock.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rustc_hash::FxHashMap;
use shardline_replication::{ShardId, Time};

use super::{Catalog, CatalogVersion};
use crate::timeouts::FAILOVER;

#[derive(Clone, Default)]
pub(crate) struct NodeCatalogs(Arc<Mutex<Versions>>);

#[derive(Default)]
struct Versions {
    in_use: FxHashMap<CatalogVersion, Weak<Catalog>>,
    /// Which shard is fetching each, and when it last got a piece.
    coming: FxHashMap<CatalogVersion, (ShardId, Time)>,
    /// The one that a partition on this node has most lately pointed to.
    latest: CatalogVersion,
}

/// A shard's own handle, whose references are counted without atomics.
fn handle_on(shared: Arc<Catalog>) -> Catalog {
    let (rows, delta) = (shared.rows.clone(), shared.delta.clone());
    Catalog { version: shared.version, rows, delta, _shared: Some(shared) }
}

impl NodeCatalogs {
    fn lock(&self) -> MutexGuard<'_, Versions> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn get(&self, version: CatalogVersion) -> Option<Catalog> {
        let shared = self.lock().in_use.get(&version)?.upgrade();
        shared.map(handle_on)
    }

    /// Offers a version to the other shards. If one was quicker, its rows are used instead.
    pub(super) fn share(&self, catalog: Catalog) -> Catalog {
        let mut versions = self.lock();
        versions.coming.remove(&catalog.version);
        versions.in_use.retain(|_, it| it.strong_count() > 0);
        let (known, own) = (versions.in_use.entry(catalog.version).or_default(), Arc::new(catalog));
        let shared = known.upgrade().unwrap_or_else(|| own.clone());
        *known = Arc::downgrade(&shared);
        drop(versions);
        handle_on(shared)
    }

    pub(super) fn note_progress(&self, version: CatalogVersion, shard: ShardId, now: Time) {
        let coming = &mut self.lock().coming;
        coming.retain(|_, (_, at)| now - *at < FAILOVER);
        coming.insert(version, (shard, now));
    }

    pub(super) fn is_coming_elsewhere(
        &self,
        version: CatalogVersion,
        shard: ShardId,
        now: Time,
    ) -> bool {
        self.lock().coming.get(&version).is_some_and(|&(to, at)| to != shard && now - at < FAILOVER)
    }

    pub(super) fn latest(&self) -> CatalogVersion {
        self.lock().latest
    }

    pub(super) fn set_latest(&self, version: CatalogVersion) {
        self.lock().latest = version;
    }
}
