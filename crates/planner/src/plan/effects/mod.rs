//! The one description of a write: all that is checked and done when a row of a table changes.
//!
//! [`RowPlan::new`] lists it, and nothing else looks at a table's definition to learn what a write must
//! do. [`route`] chooses from that list how a statement runs. The executor's `write/apply.rs` carries
//! the list out. A faster route handles some effects itself, and is chosen only if no other is due.
//!
//! Each node derives the list from its own catalog, so it is in no plan that travels. Triggers are not
//! in it, since they depend on the session; [`Write`](super::Write) has those. It has the checks of
//! policies too, which [`RowPlan::under_policies_of`] adds to the list.

mod list;
mod route;

use std::rc::Rc;

pub use route::Locality;
use shardline_store::Space;
use shardline_value::SqlError;

use super::Expr;
use crate::cache::Relation;
use crate::catalog::{BucketWidth, ForeignKey};

/// A new row goes through the steps in the order of these fields, which is PostgreSQL's. So a row
/// that breaks several rules gets the same error there.
#[derive(Clone)]
pub struct RowPlan {
    pub relation: Rc<Relation>,
    /// The generated columns, each with its value.
    pub generated: Rc<[(usize, Expr)]>,
    /// Those that may wait come last.
    pub checks: Rc<[Due<RowCheck>]>,
    /// The hidden columns that hold the conditions and expressions of indexes. They are worked out
    /// only for a row that is stored, or for an index that an upsert searches.
    pub index_values: Rc<[(usize, Expr)]>,
    pub effects: Rc<[Due<RowEffect>]>,
    /// The effects of any update that have [`Locality::Row`]. An update in place has only these.
    pub effects_in_place: Rc<[RowEffect]>,
    /// The derived columns that may not hold what their expressions give, because an index is being
    /// built or an old release wrote them. An update that works them out again may alter them.
    unsettled: Rc<[usize]>,
}

/// What becomes of one row.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ChangeKind {
    Insert,
    Update,
    /// That of `ON CONFLICT DO UPDATE`.
    ConflictUpdate,
    Delete,
}

/// A check or an effect, with the changes that call for it.
#[derive(Clone)]
pub struct Due<T> {
    pub what: T,
    /// A bit for each [`ChangeKind`].
    kinds: u8,
    /// An update calls for it only by altering one of these. `None` stands for any update.
    columns: Option<Box<[usize]>>,
}

impl<T> Due<T> {
    fn on(kinds: &[ChangeKind], what: T) -> Due<T> {
        Due { what, kinds: kinds.iter().fold(0, |all, &kind| all | 1 << kind as u8), columns: None }
    }

    fn if_altering(self, columns: &[&[usize]]) -> Due<T> {
        Due { columns: Some(columns.concat().into()), ..self }
    }

    /// Whether some change of this kind calls for it.
    #[inline]
    pub fn is_for(&self, kind: ChangeKind) -> bool {
        self.kinds & 1 << kind as u8 != 0
    }

    /// The planner asks this of the columns that a statement assigns, and the executor of those in
    /// which a row differs.
    #[inline]
    pub fn is_due(&self, kind: ChangeKind, alters_any: impl FnOnce(&[usize]) -> bool) -> bool {
        self.is_for(kind)
            && (matches!(kind, ChangeKind::Insert | ChangeKind::Delete)
                || self.columns.as_deref().is_none_or(alters_any))
    }
}

/// A rule that a new row must keep by itself.
#[derive(Clone)]
pub enum RowCheck {
    NotNull(usize),
    Condition(Condition),
}

/// It passes unless it is false.
#[derive(Clone)]
pub struct Condition {
    pub expr: Expr,
    /// Whether it calls a function or has a subquery. Only the general write can run such a one.
    pub waits: bool,
    /// Whether every stored row has passed it.
    pub is_valid: bool,
    pub violation: Violation,
}

/// Which error a false [`Condition`] is.
#[derive(Clone)]
pub enum Violation {
    /// By its position among the table's checks, which include a partition's bound.
    Check(usize),
    /// Unlike an `UPDATE`, an upsert may not move a row to another partition of its table.
    MovedByUpsert,
    Policy(SqlError),
}

/// Something that is read or written for a changed row. An index or a foreign key is named by its
/// position in the table.
#[derive(Clone)]
pub enum RowEffect {
    /// Fails if a row that release 0.2 has indexed under another value bears on the change.
    StaleRows,
    /// Removes the row from under its old key.
    Vacate,
    /// Stores the new row.
    Row,
    /// Removes the old row's entry from an ordered index, and adds the new row's.
    Entry { index: usize, space: Space, site: Site },
    /// Looks for other entries with the same values in a deferrable unique index.
    Alone { index: usize },
    /// Removes and adds the entries of an inverted index.
    Terms { index: usize },
    /// Locks the parent that the new row refers to. Without a `lookup`, that takes more than one key.
    Parent { key: usize, lookup: Option<ParentKey>, is_near: bool },
    /// Puts the change in the outbox of the change feed.
    Publish,
    /// Keeps expiry from deleting a paused table's row, or one whose last change a slot still needs.
    Delivery,
    /// Queues the action of a foreign key that refers to the old row.
    Children(Box<ForeignKey>),
    /// Queues the check of an exclusion constraint.
    Exclusion { index: usize },
}

/// Where a key that belongs to a row is kept.
#[derive(Clone, Copy, PartialEq)]
pub enum Site {
    WithRow,
    /// In the partition that this column of the row hashes to.
    By(usize, BucketWidth),
    /// With the reference tables.
    Catalog,
}

/// The key that a foreign key refers to.
#[derive(Clone)]
pub struct ParentKey {
    pub space: Space,
    /// The child's columns, in the order of the parent's key.
    pub columns: Box<[usize]>,
    pub site: Site,
}

impl Condition {
    pub fn is_policy(&self) -> bool {
        matches!(self.violation, Violation::Policy(_))
    }
}

impl RowCheck {
    pub fn condition(&self) -> Option<&Condition> {
        match self {
            RowCheck::NotNull(_) => None,
            RowCheck::Condition(condition) => Some(condition),
        }
    }
}

impl RowPlan {
    /// The checks of any change of this kind.
    #[inline]
    pub fn checks_for(&self, kind: ChangeKind) -> impl Iterator<Item = &RowCheck> {
        self.checks.iter().filter(move |it| it.is_for(kind)).map(|it| &it.what)
    }

    /// Those of them that come before the constraints, even if they wait: an update's partition
    /// bound, and policies.
    pub fn first_checks(&self, kind: ChangeKind) -> impl Iterator<Item = &Condition> {
        let is_first = |it: &Due<RowCheck>| {
            !it.is_for(ChangeKind::Insert) || it.what.condition().is_some_and(Condition::is_policy)
        };
        let first = self.checks.iter().filter(move |it| it.is_for(kind) && is_first(it));
        first.filter_map(|it| it.what.condition())
    }

    /// The foreign keys that its new rows are held to.
    pub fn enforced_keys(&self) -> impl Iterator<Item = &ForeignKey> {
        let effects = self.effects.iter().filter(|it| it.is_for(ChangeKind::Insert));
        effects.filter_map(|it| match it.what {
            RowEffect::Parent { key, .. } => Some(&self.relation.table.foreign_keys[key]),
            _ => None,
        })
    }

    pub fn has_waiting_checks(&self) -> bool {
        self.checks.last().and_then(|it| it.what.condition()).is_some_and(|it| it.waits)
    }
}
