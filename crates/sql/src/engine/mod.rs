//! One node's engine: its caches, and the entry points for connections and for jobs.

mod jobs;
mod key_names;
mod roles;
mod routing;
mod schemas;
mod statements;
pub(crate) mod zoned;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use shardline_store::Tree;
use shardline_transaction::CatalogVersion;
use shardline_value::{Result, SqlError};

pub use routing::Coordinator;
use schemas::SharedLoad;

use crate::cache::{Cache, Database};
use crate::catalog::{KeyHashes, Stamp};
use crate::execute::{Pool, SequenceBlocks, TermCounts, Turns, Upgrades, UsedObjects};
use crate::statistics::Statistics;
use crate::{FeedMetrics, Query, Sessions, Settings, Statement, Sweeps, job};

/// Cheap to clone. Jobs run on fibers. Call the rest on one too, or long text holds up the thread.
/// Whatever parses, plans or runs does so under a guard, so a panic in it is only an error.
#[derive(Clone, Default)]
pub struct SqlEngine(Rc<Caches>);

#[derive(Default)]
struct Caches {
    statements: Cache<Statement>,
    /// See [`crate::parse::Outline::lift`].
    outlines: Cache<Option<Rc<Query>>>,
    /// Connections that prepare the same statement share its text, which then stays in the CPU cache.
    prepared: Cache<Query>,
    databases: RefCell<Vec<Rc<Database>>>,
    overview: RefCell<(Stamp, Rc<crate::catalog::Overview>)>,
    loads: RefCell<Vec<Weak<SharedLoad>>>,
    /// The last catalog seen and its stamp, which spares each job a lookup.
    latest: Cell<Option<(CatalogVersion, Stamp)>>,
    /// The stored schemas that were last seen, the latest first.
    stamps: RefCell<Vec<(Tree, Stamp)>>,
    stamps_made: Cell<u64>,
    /// For the schema that a split last asked about.
    key_hashes: RefCell<(Stamp, KeyHashes)>,
    sequence_blocks: SequenceBlocks,
    /// Encoded pieces by their digests. Unlike their code, they outlast a change of the schema.
    pieces: Cache<Rc<[u8]>>,
    pool: Pool,
    upgrades: Upgrades,
    used_objects: Cache<Rc<UsedObjects>>,
    term_counts: TermCounts,
    turns: Turns,
    sweeps: Sweeps,
    size_limits: crate::size_limit::SizeLimits,
    wide_reads: Rc<()>,
    statistics: Statistics,
    feed_metrics: Cell<FeedMetrics>,
    settings: Cache<Rc<Settings>>,
    /// Those of the last job, which the next is likely to have too.
    latest_settings: RefCell<Option<Rc<Settings>>>,
    sessions: RefCell<Weak<Sessions>>,
}

impl SqlEngine {
    pub fn new() -> SqlEngine {
        SqlEngine::default()
    }

    /// Sessions with equal settings share one copy, which then stays in the CPU cache.
    pub fn share_settings(&self, own: Rc<Settings>) -> Rc<Settings> {
        self.0.settings.get_or_make(own.bytes(), || Ok(own.clone())).unwrap_or(own)
    }

    #[inline(always)]
    pub(crate) fn settings(&self, bytes: &[u8]) -> Result<Rc<Settings>> {
        if let Some(latest) = &*self.0.latest_settings.borrow()
            && latest.bytes() == bytes
        {
            return Ok(latest.clone());
        }
        self.other_settings(bytes)
    }

    fn other_settings(&self, bytes: &[u8]) -> Result<Rc<Settings>> {
        let settings = self.0.settings.get_or_make(bytes, || job::decode(bytes).map(Rc::new))?;
        // That also encodes them, which may pause, and so cannot be left until they are borrowed.
        if settings.bytes().len() <= 4096 {
            self.0.latest_settings.replace(Some(settings.clone()));
        }
        Ok(settings)
    }

    /// The piece that has a digest. If its bytes are given, they are remembered.
    pub(crate) fn piece_named(&self, digest: &[u8], bytes: &[u8]) -> Result<Rc<[u8]>> {
        self.0.pieces.get_or_make(digest, || match bytes {
            [] => Err(SqlError::internal("a piece has been named that this node lacks")),
            _ => Ok(bytes.into()),
        })
    }

    pub(crate) fn serve_sessions(&self, sessions: &Rc<Sessions>) {
        self.0.sessions.replace(Rc::downgrade(sessions));
    }

    /// `None` on a node that takes no connections.
    pub(crate) fn sessions(&self) -> Option<Rc<Sessions>> {
        self.0.sessions.borrow().upgrade()
    }

    #[inline]
    pub fn statistics(&self) -> &Statistics {
        &self.0.statistics
    }

    pub fn sweeps(&self) -> &Sweeps {
        &self.0.sweeps
    }

    pub(crate) fn size_limits(&self) -> &crate::size_limit::SizeLimits {
        &self.0.size_limits
    }

    /// To be held while every partition is read. Also says whether this shard has another such read.
    pub(crate) fn begin_wide_read(&self) -> (Rc<()>, bool) {
        (self.0.wide_reads.clone(), Rc::strong_count(&self.0.wide_reads) > 2)
    }

    pub fn feed_metrics(&self) -> &Cell<FeedMetrics> {
        &self.0.feed_metrics
    }

    #[inline]
    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }

    pub(crate) fn used_objects(&self) -> &Cache<Rc<UsedObjects>> {
        &self.0.used_objects
    }

    pub(crate) fn upgrades(&self) -> &Upgrades {
        &self.0.upgrades
    }

    pub(crate) fn turns(&self) -> &Turns {
        &self.0.turns
    }

    pub(crate) fn term_counts(&self) -> &TermCounts {
        &self.0.term_counts
    }

    pub(crate) fn sequence_blocks(&self) -> &SequenceBlocks {
        &self.0.sequence_blocks
    }
}
