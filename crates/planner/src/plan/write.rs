//! Changing a table, and whether a change can be made wholly on its row's own partition.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use shardline_store::Mode;

use super::{Credit, Escrow, Expr, Obstacle, RowTriggers};
use crate::cache::Database;
use crate::catalog::{Deferral, ForeignKey, Index, Oid, Operation, Schema, Table};

/// For testing that the route of a write changes no answer. In a debug build,
/// `SHARDLINE_GENERAL_WRITES=1` keeps every write from being compiled or deferred. It only costs
/// speed, so it is never on outside tests. See `journal/one-description-of-a-write.md`.
#[inline(always)]
pub fn has_only_general_writes() -> bool {
    static IS_SET: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("SHARDLINE_GENERAL_WRITES").is_some());
    cfg!(debug_assertions) && *IS_SET
}

/// Changes one row of a table for each input row, which starts with the table's columns: the new
/// ones for an insert, else the old ones. It yields the input rows as they are after the change.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Write {
    pub table: Oid,
    pub action: Action,
    /// For an update, over the input row. For an upsert, over the old row and the refused one.
    pub assignments: Vec<(usize, Expr)>,
    /// When an upsert updates.
    pub conditions: Vec<Expr>,
    /// The columns of its rows that anyone reads.
    pub returned: Vec<usize>,
    /// Whether another part of its statement may get to a row first.
    pub is_shared: bool,
    /// Whether each row is written before the next is worked out, because a function could tell.
    pub is_row_by_row: bool,
    /// In a `MERGE`, meeting a row twice is an error.
    pub is_merge: bool,
    pub triggers: RowTriggers,
    /// For a partitioned table, where its rows go.
    pub leaves: Option<Vec<Leaf>>,
    /// `ON CONFLICT` names no index, so in a leaf it means that one's own too.
    pub skips_any_conflict: bool,
    /// An upsert yields one more column, which is 0 for a row that it inserted, as `xmax` is.
    pub tells_updates: bool,
    /// For an update in place or an upsert, how to make it if it commutes.
    pub escrow: Option<Escrow>,
    /// Why it does not, for `EXPLAIN`.
    #[serde(skip)]
    pub obstacle: Option<Obstacle>,
    #[serde(skip)]
    pub credit: Credit,
    /// More indexes in which an upsert looks for a clash, in turn. Such a write is never sent to a partition.
    #[serde(skip)]
    pub later_arbiters: Vec<usize>,
}

/// A partition that holds rows.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Leaf {
    /// Which of the parent's rows belong in it.
    pub condition: Expr,
    /// Each column of the parent, with its own.
    pub columns: Vec<(usize, usize)>,
    pub write: Write,
    /// For an update that moves a row to another partition: a delete, and an insert.
    pub moves: Option<[Write; 2]>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Action {
    Insert,
    /// Skips rows that clash in one of these indexes.
    InsertOrSkip(Vec<usize>),
    /// Updates the row that a new one clashes with in this index.
    Upsert(usize),
    Update,
    /// An update of rows that are named by key, and that no index or foreign key is concerned with.
    UpdateInPlace,
    Delete,
}

impl Write {
    pub fn new(table: Oid, action: Action, assignments: Vec<(usize, Expr)>) -> Write {
        let (conditions, returned, credit) = Default::default();
        Write {
            table,
            action,
            assignments,
            conditions,
            returned,
            is_shared: false,
            is_row_by_row: false,
            is_merge: false,
            leaves: None,
            skips_any_conflict: false,
            tells_updates: false,
            triggers: RowTriggers::default(),
            escrow: None,
            obstacle: None,
            credit,
            later_arbiters: Vec::new(),
        }
    }

    pub(super) fn set_escrow(&mut self, escrow: Result<Escrow, Obstacle>) {
        (self.obstacle, self.escrow) = (escrow.as_ref().err().cloned(), escrow.ok());
    }

    /// Itself, and the writes that it may hand rows to.
    pub fn parts(&self) -> impl Iterator<Item = &Write> {
        let leaves = self.leaves.iter().flatten();
        [self].into_iter().chain(leaves.flat_map(|it| it.moves.iter().flatten().chain([&it.write])))
    }

    /// The checks with calls in them that its rows must pass.
    pub fn calling_checks(&self, database: &Database) -> Vec<Expr> {
        let relation = database.relation(self.table).ok().filter(|_| self.action != Action::Delete);
        relation.iter().flat_map(|it| &it.calling_checks).map(|(_, check)| check.clone()).collect()
    }

    pub fn inserts(&self) -> bool {
        matches!(self.action, Action::Insert | Action::InsertOrSkip(_) | Action::Upsert(_))
    }

    pub fn operations(&self) -> &'static [Operation] {
        match self.action {
            Action::Insert | Action::InsertOrSkip(_) => &[Operation::Insert],
            Action::Upsert(_) => &[Operation::Insert, Operation::Update],
            Action::Update | Action::UpdateInPlace => &[Operation::Update],
            Action::Delete => &[Operation::Delete],
        }
    }

    pub fn assigns_any(&self, columns: &[usize]) -> bool {
        self.assignments.iter().any(|(column, _)| columns.contains(column))
    }

    /// Whether a derived column is given, as by a restore. The insert then assigns it to itself.
    pub fn keeps(&self, column: usize) -> bool {
        self.action == Action::Insert && self.assignments.contains(&(column, Expr::Column(column)))
    }

    /// Whether it concerns nothing but the stored row itself.
    pub fn is_self_contained(&self, table: &Table) -> bool {
        self.leaves.is_none()
            && !self.assigns_any(&table.key)
            && !self.assignments.iter().any(|(column, _)| table.columns[*column].is_generated())
            && !table.indexes.iter().any(|index| self.assigns_any(&index.columns))
            && !table.foreign_keys.iter().any(|key| self.assigns_any(&key.columns))
    }

    /// Whether it may leave anything to be done at the end of its statement.
    pub fn queues_events(&self, schema: &Schema) -> bool {
        let table = &schema.tables[&self.table];
        let may_wait = |deferral, columns| deferral != Deferral::Never && self.adds(columns);
        self.triggers.queue_events()
            || schema.references_to(self.table).any(|(_, key)| self.removes(&key.parent_columns))
            || table.foreign_keys.iter().any(|key| may_wait(key.deferral, &key.columns))
            || table.indexes.iter().any(|index| {
                index.excludes() && (self.adds(&index.columns) || self.adds(&table.key))
                    || may_wait(index.deferral, &index.columns)
                    || may_wait(index.deferral, &table.key)
            })
    }

    /// Whether it may put new values of these columns in the table.
    pub(super) fn adds(&self, columns: &[usize]) -> bool {
        self.inserts() || self.assigns_any(columns)
    }

    /// Whether it may take values of these columns out of the table.
    pub fn removes(&self, columns: &[usize]) -> bool {
        self.action == Action::Delete || self.assigns_any(columns)
    }

    /// The lock for the rows that it finds. If a trigger changes a key after all, the write that
    /// moves the row takes the stronger one.
    pub fn lock_mode(&self, schema: &Schema) -> Mode {
        let keeps_keys = schema.tables.get(&self.table).is_some_and(|it| !self.removes(&it.key))
            && schema.references_to(self.table).all(|(_, key)| !self.removes(&key.parent_columns));
        if keeps_keys { Mode::Update } else { Mode::Exclusive }
    }

    /// Whether all that it reads and writes for a row is on that row's partition.
    pub fn stays_beside_row(&self, schema: &Schema, table: &Table) -> bool {
        let Some(distribution) = table.distribution_column() else { return false };
        let adds = |columns: &[usize]| self.adds(columns);
        let removes = |columns: &[usize]| self.removes(columns);
        // It derives all of a row's columns anew, even those that a build has yet to fill in.
        let derives = matches!(self.action, Action::Update | Action::Upsert(_));
        let moves_entry = |index: &Index| {
            let is_derived = |&column: &usize| table.columns[column].derivation.is_some();
            adds(&index.columns)
                || removes(&index.columns)
                || removes(&table.key)
                || derives && !index.is_valid && index.columns.iter().any(is_derived)
        };
        let checks_parent =
            |key: &ForeignKey| adds(&key.columns) || !key.is_valid && adds(&table.key);
        let is_near = |key| is_parent_near(schema, table, distribution, key);
        self.leaves.is_none()
            && self.later_arbiters.is_empty()
            && !self.assigns_any(&[distribution])
            && table
                .indexes
                .iter()
                .all(|i| table.is_beside_rows(i) && !i.excludes() || !moves_entry(i))
            && table.foreign_keys.iter().all(|key| !checks_parent(key) || is_near(key))
            && schema.references_to(table.id).all(|(_, key)| !removes(&key.parent_columns))
    }
}

/// Whether the key that a row refers to is found on the row's own partition.
fn is_parent_near(schema: &Schema, table: &Table, distribution: usize, key: &ForeignKey) -> bool {
    let parent = &schema.tables[&key.parent];
    if parent.partitioning.is_some() {
        return false;
    }
    let index = parent.indexes.iter().find(|index| index.id == key.parent_index);
    let Some(routing) = index.and_then(|index| parent.routing_column(index)) else { return true };
    table.bucket_width(distribution) == parent.bucket_width(routing)
        && key.columns.iter().zip(&key.parent_columns).any(|pair| pair == (&distribution, &routing))
}
