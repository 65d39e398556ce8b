//! The catalog: the engine's schema and its reference tables, which every node holds.
//!
//! Its content is stored once, in the system partition. Every partition stores a [`Pointer`] to the
//! current version. A version never changes, so a node may fetch it from anyone who has it, keep it
//! in memory, and go on while the system partition is away ([`cache`], [`transfer`]).
//!
//! Nothing locks the catalog as a whole ([`read`], [`change`]):
//!
//! - A reference row is locked like any other, shared in the reader's partition. A writer excludes
//!   other writers in the system partition, and readers only to commit, in every partition.
//! - A change of the schema locks the parts that it changes or relies on against other changes
//!   ([`locks`]), so its draft can be moved onto any later version.
//! - It also names the spaces whose rows it gives another meaning. To commit, it locks
//!   those everywhere. An attempt that was planned earlier and comes to one afterwards is run again.
//! - The rest of the schema, such as functions and grants, is read as of the start of each statement,
//!   as in PostgreSQL. If some of that is redefined, a statement that was planned earlier is run again
//!   at its next lock, and so is a whole transaction at its end. So an old function or grant never
//!   meets new rows. The engine names the definitions by numbers, called *definers*. A
//!   redefinition concerns only those who have relied on one that it names.
//! - An attempt that has been run again too often for any of this holds those changes off ([`locks`]).

pub mod alterations;
pub mod branch;
pub mod cache;
pub mod change;
pub mod locks;
pub mod read;
pub mod reliance;
pub mod repair;
pub mod siblings;
pub mod transfer;
pub mod wide;

use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_store::{Batch, Rows, Space};
use smallvec::SmallVec;

use crate::ids::{CATALOG, CATALOG_NAME};

/// Among the altered spaces, this one stands for the schema itself.
const SCHEMA: Space = CATALOG_NAME;
/// And this one for every space, though none is locked for it.
const EVERY_SPACE: Space = CATALOG;
/// Those from here on stand for definers.
const FIRST_DEFINER: u32 = 1 << 31;
const MOST_ALTERED: usize = 64;

/// The spaces that stand for those whose definitions a statement relies on.
pub(crate) type Definers = SmallVec<[Space; 12]>;

fn space_of(definer: u32) -> Space {
    Space(FIRST_DEFINER | definer)
}

/// They must fit inline.
#[inline(always)]
pub(crate) fn few_definers(all: impl ExactSizeIterator<Item = Space>) -> Definers {
    let (count, mut few) = (all.len(), [Space(0); _]);
    <[Space]>::iter_mut(&mut few).zip(all).for_each(|(place, definer)| *place = definer);
    Definers::from_buf_and_len(few, count)
}

#[inline]
fn add_definers(to: &mut Definers, more: &[Space]) {
    if !more.is_empty() {
        add_all(to, more.iter().copied());
    }
}

/// Returns whether any is new. One that `more` repeats may be kept twice, which does no harm.
#[inline]
fn add_all(to: &mut Definers, more: impl ExactSizeIterator<Item = Space>) -> bool {
    let known = to.len();
    if known == 0 && more.len() <= to.inline_size() {
        *to = few_definers(more);
    } else if more.len() > 64 {
        // A long migration relies at each step on all that it has used.
        let mut seen = FxHashSet::from_iter(to.iter().copied());
        to.extend(more.filter(|&definer| seen.insert(definer)));
    } else {
        for definer in more {
            if to.iter().all(|&it| it != definer) {
                to.push(definer);
            }
        }
    }
    to.len() > known
}

/// Names one content of the catalog. The default names the empty one.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize,
)]
pub struct CatalogVersion {
    /// Counts the committed changes.
    pub(crate) sequence: u64,
    /// Tells drafts apart.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) nonce: u64,
    /// How many partitions have been split, which gives the map.
    pub(crate) splits: u32,
}

/// One version's rows. Its spaces are apart from those of the partitions.
#[derive(Default)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub rows: Rows,
    /// How it differs from an earlier version, which spares a node that has that one the rest.
    pub(crate) delta: Option<Delta>,
    /// Keeps it where the node's other shards can find it.
    _shared: Option<Arc<Catalog>>,
}

/// A version, and a batch of changes to it.
pub(crate) type Delta = (CatalogVersion, Arc<[u8]>);

/// Adds a row as the system partition stores it.
fn unpack(key: &[u8], row: &[u8], rows: &mut Rows) {
    let Some((space, key)) = key.split_first_chunk() else { return };
    let mut batch = Batch::new();
    batch.put(Space(u32::from_be_bytes(*space)), key, row);
    rows.apply(batch.as_bytes());
}

impl Catalog {
    fn new(version: CatalogVersion, rows: Rows, delta: Option<Delta>) -> Catalog {
        Catalog { version, rows, delta, _shared: None }
    }

    /// Reads the catalog out of the system partition's rows.
    pub fn stored_in(system: &Rows) -> Catalog {
        let mut rows = Rows::default();
        system.tree(CATALOG).range(&[], None).for_each(|(key, row)| unpack(key, row, &mut rows));
        Catalog::new(Pointer::stored_in(system).version, rows, None)
    }

    /// Changes one of those rows under the same version, which is only right before any node has loaded it.
    pub fn put_stored(system: &mut Batch, space: Space, key: &[u8], row: &[u8]) {
        system.put(CATALOG, &[&space.0.to_be_bytes(), key].concat(), row);
    }
}

/// A partition's record of the current version, and of what the latest ones have altered.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Pointer {
    pub version: CatalogVersion,
    /// Oldest first.
    altered: Vec<Altered>,
    /// Any other space may have been altered as late as this.
    horizon: u64,
}

/// One space, or a run of retired ones. So tables that come and go take one entry between them.
/// Otherwise they would move the horizon, and restart every long statement for as long as they did.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Altered {
    first: u32,
    last: u32,
    is_retired: bool,
    /// The sequence number of the latest change to any of them.
    at: u64,
}

impl Pointer {
    pub fn stored_in(rows: &Rows) -> Pointer {
        rows.get(CATALOG_NAME, &[]).map(Pointer::decode).unwrap_or_default()
    }

    fn decode(row: &[u8]) -> Pointer {
        postcard::from_bytes(row).expect("a pointer is as it was written")
    }

    #[inline]
    pub fn has_altered(&self, space: Space, since: u64) -> bool {
        let mut later = self.altered.iter().rev().take_while(|it| it.at > since);
        self.horizon > since || later.any(|it| (it.first..=it.last).contains(&space.0))
    }

    #[inline]
    pub fn has_redefined(&self, definers: &[Space], since: u64) -> bool {
        self.has_altered_any(since)
            && (self.horizon > since || definers.iter().any(|&it| self.has_altered(it, since)))
    }

    #[inline]
    pub fn has_altered_any(&self, since: u64) -> bool {
        self.horizon > since || self.altered.last().is_some_and(|it| it.at > since)
    }

    fn advanced(&self, version: CatalogVersion, altered: &[Space], retired: &[Space]) -> Pointer {
        let mut next = Pointer { version, ..self.clone() };
        let is_retired = FxHashSet::from_iter(retired);
        let others = altered.iter().filter(|it| !is_retired.contains(it)).map(|&it| (it, false));
        for (space, is_retired) in others.chain(retired.iter().map(|&it| (it, true))) {
            next.note(space, is_retired);
            // Every space now counts as altered.
            if next.horizon == version.sequence {
                break;
            }
        }
        if altered.contains(&EVERY_SPACE) {
            (next.horizon, next.altered) = (version.sequence, Vec::new());
        }
        next
    }

    fn note(&mut self, Space(space): Space, is_retired: bool) {
        let mut new = Altered { first: space, last: space, is_retired, at: self.version.sequence };
        self.altered.retain(|old| {
            let reach = u32::from(is_retired && old.is_retired);
            let joins =
                (old.first.saturating_sub(reach)..=old.last.saturating_add(reach)).contains(&space);
            if joins {
                (new.first, new.last) = (new.first.min(old.first), new.last.max(old.last));
            }
            !joins
        });
        self.altered.push(new);
        if self.altered.len() > MOST_ALTERED {
            self.horizon = self.horizon.max(self.altered.remove(0).at);
        }
    }
}
