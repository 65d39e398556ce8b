//! Inserts, updates and deletes. What a row's change involves is listed in its table's [`RowPlan`].
//!
//! This file turns a statement's input into batches of changes: all of its rows at once, unless a
//! function could tell. `check` completes and checks each new row, and `apply` applies the effects.
//! `shortcut` is faster for one row. Both get their keys from `emit`.

mod apply;
mod check;
mod delivery;
mod emit;
mod escrow;
mod outdated;
mod partition;
mod publish;
mod shortcut;
mod update;
mod upsert;

use std::cell::Cell;

use shardline_store::Space;
use shardline_value::{Result, SqlError, Value};

pub use self::apply::WriteMode;
pub(super) use self::shortcut::Insertion;
use super::operators::Seen;
use super::{Buffer, Bulk, Flow, Frame, Row, Run, Sink, breathe};
use crate::cache::Relation;
use crate::catalog::Index;
use crate::error;
use crate::feed::Order;
use crate::plan::{Action, ChangeKind, Plan, RowPlan, Write};

/// Where over half of the memory is in use.
const DELETED_AT_A_TIME: usize = 512;

/// What one write of a job leaves for the next.
pub struct WriteState {
    /// That of its latest event for the change feed.
    order: Cell<Order>,
    /// The space that [`Run::lock_bounds`] has last locked.
    locked_bounds: Cell<Option<Space>>,
    /// See [`Run::grow_by_keys`].
    freed: Cell<usize>,
    /// See [`Run::ask_for_size`].
    pub is_overdrawn: Cell<bool>,
    /// Whether its statement is a `COPY`.
    pub is_copying: Cell<bool>,
}

impl WriteState {
    pub(super) fn new(order: Order) -> WriteState {
        WriteState {
            order: Cell::new(order),
            locked_bounds: Cell::default(),
            freed: Cell::default(),
            is_overdrawn: Cell::default(),
            is_copying: Cell::default(),
        }
    }
}

/// Rows before and after.
pub(super) type Batch = Bulk<Vec<[Option<Row>; 2]>>;

/// A row before and after. Each may have more columns behind the table's.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
}

impl<'a> Change<'a> {
    pub fn insert(row: &'a impl AsRef<[Value]>) -> Change<'a> {
        Change { old: None, new: Some(row.as_ref()) }
    }

    fn kind(&self) -> ChangeKind {
        match (self.old, self.new) {
            (None, _) => ChangeKind::Insert,
            (Some(_), Some(_)) => ChangeKind::Update,
            (Some(_), None) => ChangeKind::Delete,
        }
    }

    pub(super) fn alters(&self, columns: &[usize]) -> bool {
        let Change { old: Some(old), new: Some(new) } = self else { return true };
        columns.iter().any(|&column| old[column] != new[column])
    }
}

impl Run {
    pub(super) async fn write(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_writable(write.operations()[0].sql())?;
        if !write.is_row_by_row {
            let rows = {
                let _expected = self.draws.expect(input);
                self.collect(frame, input).await?
            };
            if rows.len() > DELETED_AT_A_TIME && self.deletes_in_parts(frame, write, &rows)? {
                return Box::pin(self.delete_in_parts(frame, write, rows, sink)).await;
            }
            return self.write_batch(frame, write, rows, sink).await;
        }
        let (mut input, mut wants_more) = (self.lazy_rows(frame, input), true);
        let mut pass = |row: &[Value]| {
            wants_more = wants_more && sink(row)?;
            Ok(true)
        };
        while let Some(rows) = input.next().await? {
            for row in rows.into_rows() {
                self.await_demand().await;
                self.write_batch(frame, write, Buffer { rows: vec![row] }, &mut pass).await?;
            }
        }
        Ok(wants_more)
    }

    /// A batch takes several times the memory of its rows, and a full node must let them be deleted.
    fn deletes_in_parts(&self, frame: &Frame<'_>, write: &Write, rows: &Buffer) -> Flow<bool> {
        Ok(write.action == Action::Delete
            && self.txn.memory_room() < shardline_fiber::shard_share(shardline_fiber::memory_limit() / 2)
            && write.parts().all(|it| it.triggers.is_empty() && !it.is_shared)
            // A join's rows are wider, and may repeat.
            && rows[0].len() <= self.relation(frame, write.table)?.width())
    }

    async fn delete_in_parts(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        rows: Buffer,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (mut rows, mut wants_more) = (rows.into_rows().peekable(), true);
        let mut pass = |row: &[Value]| {
            wants_more = wants_more && sink(row)?;
            Ok(true)
        };
        while rows.peek().is_some() {
            let part = Buffer { rows: rows.by_ref().take(DELETED_AT_A_TIME).collect() };
            self.write_batch(frame, write, part, &mut pass).await?;
        }
        Ok(wants_more)
    }

    pub(super) async fn write_batch(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        rows: Buffer,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        if let Some(leaves) = &write.leaves {
            return self.write_leaves(frame, (write, leaves), rows, sink).await;
        }
        let plan = self.row_plan_of(frame, write)?;
        let mut batch = self.propose(frame, write, &plan.relation, rows).await?;
        self.complete(frame, write, &plan, &mut batch).await?;
        match &write.action {
            Action::InsertOrSkip(arbiters) => {
                batch = self.upsert(frame, write, arbiters, batch).await?
            }
            Action::Upsert(arbiter) => {
                let arbiters = [&[*arbiter], &write.later_arbiters[..]].concat();
                batch = self.upsert(frame, write, &arbiters, batch).await?
            }
            _ => self.store(frame, write, &plan, &mut batch, WriteMode::Statement).await?,
        }
        if write.tells_updates {
            for [old, new] in batch.iter_mut() {
                new.iter_mut().for_each(|new| new.push(i64::from(old.is_some()).into()));
            }
        }
        for row in batch.iter().filter_map(|[old, new]| new.as_ref().or(old.as_ref())) {
            if !sink(row)? {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }

    /// The changes that a write's input asks for, as its `BEFORE` triggers leave them.
    pub(super) async fn propose(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        mut rows: Buffer,
    ) -> Flow<Batch> {
        if !write.inserts() && rows.first().is_some_and(|row| row.len() > relation.width()) {
            rows = once_each(relation, write, rows)?;
        }
        let mut batch = Batch::default();
        for row in self.draws.batch(rows.len(), rows.into_rows()) {
            batch.push(match write.action {
                _ if write.inserts() => [None, Some(row)],
                Action::Delete => [Some(row), None],
                _ => {
                    let new = self.assign(frame, write, &row).await?;
                    [Some(row), Some(new)]
                }
            });
            breathe!(self);
        }
        self.before_rows(frame, write, relation, &mut batch).await?;
        Ok(batch)
    }

    pub(super) async fn before_rows(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        batch: &mut Batch,
    ) -> Flow<()> {
        if !write.triggers.before.is_empty() {
            self.skip_changed(write, relation, batch).await?;
            for [old, mut new] in self.draws.batch(batch.len(), batch.take().into_iter()) {
                let triggers =
                    self.before_row(write, relation.width(), old.as_deref(), new.as_mut());
                if Box::pin(self.with_fixed(frame, &write.triggers.fixed_settings, triggers))
                    .await?
                {
                    batch.push([old, new]);
                }
                breathe!(self);
            }
        }
        Ok(())
    }

    /// For rows that are complete. Leaves in the batch the changes that were made.
    pub(super) async fn store(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        plan: &RowPlan,
        batch: &mut Batch,
        mode: WriteMode,
    ) -> Flow<()> {
        let relation = &*plan.relation;
        self.skip_changed(write, relation, batch).await?;
        for [old, new] in batch.iter_mut() {
            if let Some(new) = new {
                self.check_and_index(frame, (write, plan), (old.as_deref(), new), |_| true)?;
                breathe!(self);
            }
        }
        let changes =
            batch.iter().map(|[old, new]| Change { old: old.as_deref(), new: new.as_deref() });
        let changes = Vec::from_iter(changes);
        let first = self.events.count();
        self.apply_effects(frame, write.table, &changes, &write.credit, mode).await?;
        if self.writes.is_copying.get() {
            Box::pin(crate::expiry::check_arrivals(self, &relation.table, &changes)).await?;
        }
        if write.is_row_by_row {
            self.queue_parent_checks(plan, &changes);
        }
        if write.triggers.queue_events() || self.has_actions_and_checks(first) {
            self.after_rows(write, relation, &changes, first).await?;
        }
        Ok(())
    }

    pub(super) async fn assign(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        old: &[Value],
    ) -> Flow<Row> {
        let mut new = old.to_vec();
        for (column, value) in &write.assignments {
            new[*column] = self.evaluate(frame, value, old).await?;
        }
        Ok(new)
    }

    /// Without an index, it is about the key that the rows are stored under.
    pub(super) fn duplicate(
        &self,
        relation: &Relation,
        row: &[Value],
        index: Option<&Index>,
    ) -> SqlError {
        let table = &relation.table;
        let Some(index @ Index { name, .. }) = index.or(table.primary_key()) else {
            return SqlError::internal("two rows were given the same id");
        };
        let (columns, _) = table.index_parts(index);
        let error =
            error!(UNIQUE_VIOLATION, "duplicate key value violates unique constraint \"{name}\"")
                .with_detail(format!(
                    "{} already exists.",
                    self.describe_key(relation, row, columns)
                ));
        self.about_table(table, error).with_constraint(name)
    }

    pub(super) fn describe_key(
        &self,
        relation: &Relation,
        row: &[Value],
        columns: &[usize],
    ) -> String {
        if !self.may_show_rows_of(relation.table.id) {
            return "Key".into();
        }
        format!(
            "Key ({})=({})",
            relation.table.column_names(columns).join(", "),
            self.list(row, columns)
        )
    }

    pub(super) fn list(&self, row: &[Value], columns: &[usize]) -> String {
        let texts = columns.iter().map(|&column| match &row[column] {
            Value::Null => "null".into(),
            value => value.to_text(&self.context()),
        });
        texts.collect::<Vec<_>>().join(", ")
    }
}

/// A row that a join has matched several times is changed only once.
fn once_each(relation: &Relation, write: &Write, mut rows: Buffer) -> Result<Buffer> {
    let (mut seen, count) = (Seen::default(), rows.len());
    rows.rows.retain(|row| {
        let key: Row = relation.table.key.iter().map(|&column| row[column].clone()).collect();
        seen.is_new(&key)
    });
    if write.is_merge && rows.len() < count { Err(affected_twice(write)) } else { Ok(rows) }
}

pub(super) fn affected_twice(write: &Write) -> SqlError {
    let command = if write.is_merge { "MERGE" } else { "ON CONFLICT DO UPDATE" };
    error!(CARDINALITY_VIOLATION, "{command} command cannot affect row a second time")
}
