//! What a statement asks of a table. What each row's change then involves is in its [`RowPlan`](super::RowPlan).

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use shardline_store::Mode;

use super::{ChangeKind, Credit, Escrow, Expr, Obstacle, Op, PolicyCheck, RowTriggers};
use crate::cache::Database;
use crate::catalog::{Oid, Operation, Schema};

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
    /// Its [guards](Self::guards), and then its [policies' checks](Self::policy_checks).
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

impl Leaf {
    /// Its own column for one of the parent's.
    pub fn column_for(&self, column: usize) -> Option<usize> {
        self.columns.iter().find(|(own, _)| *own == column).map(|(_, its)| *its)
    }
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

    /// When an upsert updates.
    pub fn guards(&self) -> &[Expr] {
        let is_guard = |it: &&Expr| !matches!(it, Expr::Apply(Op::PolicyCheck(_), _));
        &self.conditions[..self.conditions.iter().take_while(is_guard).count()]
    }

    /// What its new rows must meet. [`Database::row_plan_of`] lists these among their checks.
    pub fn policy_checks(&self) -> impl Iterator<Item = (&PolicyCheck, &Expr)> {
        self.conditions.iter().filter_map(|it| match it {
            Expr::Apply(Op::PolicyCheck(check), condition) => Some((&**check, &condition[0])),
            _ => None,
        })
    }

    /// The checks with calls in them that its rows must pass.
    pub fn calling_checks(&self, database: &Database) -> Vec<Expr> {
        let Ok(plan) = database.row_plan(self.table) else { return Vec::new() };
        let checks =
            plan.checks.iter().filter(|it| self.kinds().iter().any(|&kind| it.is_for(kind)));
        let conditions = checks.filter_map(|it| it.what.condition());
        conditions.filter(|it| it.waits).map(|it| it.expr.clone()).collect()
    }

    /// What may become of a row.
    pub fn kinds(&self) -> &'static [ChangeKind] {
        match self.action {
            Action::Insert | Action::InsertOrSkip(_) => &[ChangeKind::Insert],
            Action::Upsert(_) => &[ChangeKind::Insert, ChangeKind::ConflictUpdate],
            Action::Update | Action::UpdateInPlace => &[ChangeKind::Update],
            Action::Delete => &[ChangeKind::Delete],
        }
    }

    /// `None` if it updates no row.
    pub fn kind_of_update(&self) -> Option<ChangeKind> {
        let last = self.kinds().last().copied();
        last.filter(|it| matches!(it, ChangeKind::Update | ChangeKind::ConflictUpdate))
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
}
