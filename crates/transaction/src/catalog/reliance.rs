//! What an attempt, and each of its branches, relies on in the schema.

use shardline_replication::Destination;
use shardline_store::Space;

use super::locks::{SchemaLocks, SchemaPriority};
use super::{CatalogVersion, Definers, add_definers};

/// An attempt's part.
#[derive(Default)]
pub(crate) struct SchemaUse {
    /// Those of its statement, or of all of it if it is whole.
    pub(super) definers: Definers,
    /// Whether some partition has yet to say that the schema is the latest.
    is_unchecked: bool,
    /// Whether it goes by one schema from start to end, as an interactive transaction does not.
    is_fixed: bool,
    pub(super) guards: Option<Box<Guards>>,
}

/// What only blocks need, and attempts that make or meet a change.
#[derive(Default)]
pub(super) struct Guards {
    /// See `Txn::rely_until_commit`.
    pub kept: Option<(Definers, CatalogVersion)>,
    /// See `Txn::hold_definitions`.
    pub held: Definers,
    /// See `Txn::want_catalog_held`.
    pub wants_catalog_held: bool,
    stale: Option<(CatalogVersion, Destination)>,
    /// The parts of the schema that others have changed while it, or an earlier try, was planned.
    pub contended: Option<Box<SchemaLocks>>,
    /// The highest that it has locked parts of the schema with.
    pub priority: SchemaPriority,
    /// How many ranges of reference rows it has locked.
    pub reference_ranges: usize,
}

impl SchemaUse {
    pub(super) fn make_guards(&mut self) -> &mut Guards {
        self.guards.get_or_insert_default()
    }

    pub fn definers(&self) -> &Definers {
        &self.definers
    }

    pub fn rely_on(&mut self, definers: &[Space]) {
        add_definers(&mut self.definers, definers);
    }

    pub fn forget_definers(&mut self) {
        self.definers.clear();
    }

    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    pub fn set_unchecked(&mut self, is_unchecked: bool) {
        self.is_unchecked = is_unchecked;
    }

    pub fn is_fixed(&self) -> bool {
        self.is_fixed
    }

    pub fn fix(&mut self) {
        self.is_fixed = true;
    }

    /// The version that a partition has instead, and a node that knows it.
    pub fn stale(&self) -> Option<(CatalogVersion, Destination)> {
        self.guards.as_ref()?.stale
    }

    pub fn report_stale(&mut self, version: CatalogVersion, known_to: Destination) {
        self.make_guards().stale = Some((version, known_to));
    }

    pub fn clear_stale(&mut self) {
        self.guards.iter_mut().for_each(|it| it.stale = None);
    }

    pub fn held(&self) -> &[Space] {
        self.guards.as_ref().map_or(&[], |it| &it.held)
    }

    pub fn contended(&self) -> Option<Box<SchemaLocks>> {
        self.guards.as_ref()?.contended.clone()
    }

    /// The version as of which its commit relies on some definers, if it does.
    pub fn kept_since(&self) -> Option<CatalogVersion> {
        self.guards.as_ref()?.kept.as_ref().map(|&(_, since)| since)
    }

    /// Those have been found to be the same in a later version.
    pub fn revalidate_kept(&mut self, version: CatalogVersion) {
        self.make_guards().kept.iter_mut().for_each(|(_, since)| *since = version);
    }

    pub fn take_kept(&mut self) -> Option<(Definers, CatalogVersion)> {
        self.guards.as_mut()?.kept.take()
    }
}

/// A branch's part: what its work was planned for. Since cluster version 6 it may be logged.
#[derive(Clone, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct PlannedFor {
    /// That of the catalog's version.
    pub(super) sequence: u64,
    pub(super) definers: Definers,
}

impl PlannedFor {
    #[inline]
    pub fn set_catalog(&mut self, version: CatalogVersion) {
        self.sequence = version.sequence;
    }

    /// In place of those of the branch's last step.
    #[inline]
    pub fn take_definers(&mut self, definers: &mut Definers) {
        std::mem::swap(&mut self.definers, definers);
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn definers(&self) -> &Definers {
        &self.definers
    }

    pub fn rely_on(&mut self, definers: &[Space]) {
        add_definers(&mut self.definers, definers);
    }
}
