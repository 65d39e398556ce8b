//! Inserts, updates and deletes in general, with the indexes and constraints that they concern.
//!
//! Rows are written in batches: all of a statement's at once, unless a function could tell. Within a
//! batch everything old is removed before anything new is added, so keys need be unique only at its end.

mod check;
mod delivery;
mod escrow;
mod outdated;
mod partition;
mod publish;
mod update;
mod upsert;

use std::cell::Cell;

use shardline_store::Space;
use shardline_value::{Result, SqlError, Value};

use super::event::Cause;
use super::operators::Seen;
use super::remote::access::{Access, Answer, Place, ROWS_AN_ACCESS, Spot, Verb};
use super::{Buffer, Bulk, Flow, Frame, Row, Run, Sink, breathe};
use crate::cache::Relation;
use crate::catalog::{ForeignKey, Index, KeyEnd, Oid};
use crate::error;
use crate::feed::Order;
use crate::plan::{Action, Credit, Plan, Write};

/// Where over half of the memory is in use.
const DELETED_AT_A_TIME: usize = 512;

/// What one write of a job leaves for the next.
pub struct WriteState {
    /// That of its latest event for the change feed.
    order: Cell<Order>,
    /// The space that [`Run::lock_bounds`] has last locked.
    locked_bounds: Cell<Option<Space>>,
}

impl WriteState {
    pub(super) fn new(order: Order) -> WriteState {
        WriteState { order: Cell::new(order), locked_bounds: Cell::default() }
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

    pub(super) fn alters(&self, columns: &[usize]) -> bool {
        let Change { old: Some(old), new: Some(new) } = self else { return true };
        columns.iter().any(|&column| old[column] != new[column])
    }
}

/// The constraint that is broken if an access fails.
#[derive(Clone, Copy)]
enum Guard<'a> {
    Key,
    Unique(&'a Index),
    /// A deferrable unique index.
    Alone(&'a Index),
    Parent(&'a ForeignKey),
}

/// Accesses, each with the row that it is for and what its failure would mean.
#[derive(Default)]
struct Edits<'a> {
    accesses: Vec<(Place, Access)>,
    purposes: Vec<(&'a [Value], Guard<'a>)>,
}

impl<'a> Edits<'a> {
    fn push(&mut self, spot: Spot, verb: Verb, row: &'a [Value], guard: Guard<'a>) {
        self.accesses.push(spot.access(verb));
        self.purposes.push((row, guard));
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
        let relation = self.relation(frame, write.table)?;
        let mut batch = self.propose(frame, write, &relation, rows).await?;
        self.complete(frame, write, &relation, &mut batch).await?;
        match &write.action {
            Action::InsertOrSkip(arbiters) => {
                batch = self.upsert(frame, write, arbiters, batch).await?
            }
            Action::Upsert(arbiter) => {
                let arbiters = [&[*arbiter], &write.later_arbiters[..]].concat();
                batch = self.upsert(frame, write, &arbiters, batch).await?
            }
            _ => self.store(frame, write, &relation, &mut batch, false).await?,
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
        self.before_rows(write, relation, &mut batch).await?;
        Ok(batch)
    }

    pub(super) async fn before_rows(
        &self,
        write: &Write,
        relation: &Relation,
        batch: &mut Batch,
    ) -> Flow<()> {
        if !write.triggers.before.is_empty() {
            self.skip_changed(write, relation, batch).await?;
            for [old, mut new] in self.draws.batch(batch.len(), batch.take().into_iter()) {
                if self.before_row(write, relation.width(), old.as_deref(), new.as_mut()).await? {
                    batch.push([old, new]);
                }
                breathe!(self);
            }
        }
        Ok(())
    }

    /// Works out the new rows' derived columns, and runs the checks that call functions.
    pub(super) async fn complete(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        batch: &mut Batch,
    ) -> Flow<()> {
        for [old, new] in batch.iter_mut() {
            let Some(new) = new else { continue };
            let mut left = Vec::new();
            if let Some(old) = old {
                left = relation.left_to_builds(old, new);
                left.iter().for_each(|&column| new[column] = old[column].clone());
            }
            relation.derive_except(frame, new, |it| write.keeps(it) || left.contains(&it))?;
        }
        if !relation.calling_checks.is_empty() {
            for row in batch.iter().filter_map(|[_, new]| new.as_ref()) {
                self.check_calls(frame, relation, row).await?;
            }
        }
        Ok(())
    }

    /// Leaves in the batch the changes that were made.
    pub(super) async fn store(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        batch: &mut Batch,
        are_moving: bool,
    ) -> Flow<()> {
        self.skip_changed(write, relation, batch).await?;
        let changes =
            batch.iter().map(|[old, new]| Change { old: old.as_deref(), new: new.as_deref() });
        let changes = Vec::from_iter(changes);
        let first = self.events.count();
        self.make_changes(frame, relation, &changes, &write.credit, are_moving).await?;
        self.queue_exclusions(relation, &changes);
        if write.is_row_by_row {
            self.queue_parent_checks(relation, &changes);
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

    /// `are_moving` is for deletes of rows that an update takes to another leaf.
    pub async fn make_changes(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        changes: &[Change<'_>],
        credit: &Credit,
        are_moving: bool,
    ) -> Flow<()> {
        self.check_current(frame, relation.table.id)?;
        if !relation.outdated.is_empty() {
            Box::pin(self.check_stale_rows(frame, relation, changes, false)).await?;
        }
        let mut edits = self.edits_for(frame, relation, changes).await?;
        let keeps_references = !self.session.assigned().current.is_replica;
        let is_checked = |key: &&ForeignKey| {
            keeps_references && self.enforces(&relation.table, KeyEnd::Child(key.id))
        };
        for key in relation.table.foreign_keys.iter().filter(is_checked) {
            self.require_parents(relation, key, changes, &mut edits).await?;
        }
        let is_expiry = !are_moving && self.session.assigned().current.is_sweep;
        if !relation.published.is_empty() {
            // These cannot fail, so they need no purposes.
            let as_expiry =
                is_expiry || !are_moving && self.deletes_as_expiry(relation, changes)?;
            edits.accesses.extend(Box::pin(self.events_for(relation, changes, as_expiry)).await?);
        }
        self.carry_out(relation, edits, credit).await?;
        if is_expiry && self.database().schema.has_been_published(&relation.table) {
            Box::pin(self.check_delivered(relation, changes)).await?;
        }
        if relation.is_referenced && keeps_references {
            self.queue_lost_parents(relation, changes)?;
        }
        Ok(())
    }

    /// What changes need done to rows and index entries.
    async fn edits_for<'a>(
        &self,
        frame: &Frame<'_>,
        relation: &'a Relation,
        changes: &[Change<'a>],
    ) -> Flow<Edits<'a>> {
        let table = &relation.table;
        let indexes = |row: &'a [Value]| {
            let ordered = table.indexes.iter().filter(|it| it.space.is_some() && !it.is_inverted());
            ordered.filter(move |it| table.has_entry(it, row))
        };
        let moves_entry = |change: &Change, index: &Index| {
            change.alters(&index.columns) || change.alters(&table.key)
        };
        let room = 2 + table.indexes.len() + table.foreign_keys.len();
        let mut edits =
            Edits { accesses: Vec::with_capacity(room), purposes: Vec::with_capacity(room) };
        for change in changes {
            let Some(old) = change.old else { continue };
            if change.alters(&table.key) {
                edits.push(Spot::of_row(self, relation, old), Verb::Delete, old, Guard::Key);
            }
            for index in indexes(old).filter(|index| moves_entry(change, index)) {
                // In an index that is being built, the entry may be that of a duplicate.
                let verb =
                    if index.is_valid { Verb::Delete } else { Verb::DeleteIf(relation.key(old)) };
                edits.push(Spot::of_entry(self, relation, index, old), verb, old, Guard::Key);
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        for change in changes {
            let Some(new) = change.new else { continue };
            self.check_row(frame, relation, new)?;
            let mut stored = Vec::with_capacity(64);
            relation.append_row(new, &mut stored);
            let spot = Spot::of_row(self, relation, new);
            self.check_size(spot.key.len() + stored.len())?;
            let replaces = change.old.is_some() || self.session.assigned().current.is_sweep;
            let insert = if replaces { Verb::Reinsert } else { Verb::Insert };
            let verb = if change.alters(&table.key) { insert(stored) } else { Verb::Put(stored) };
            edits.push(spot, verb, new, Guard::Key);
            for index in indexes(new).filter(|index| moves_entry(change, index)) {
                // Release 0.2 may have left this very entry behind.
                let verb = if relation.is_outdated(index) { Verb::Ensure } else { insert };
                self.add_entry(relation, index, new, verb, &mut edits);
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        for index in table.indexes.iter().filter(|it| it.is_inverted()) {
            Box::pin(self.edit_inverted(relation, index, changes, &mut edits)).await?;
        }
        Ok(edits)
    }

    /// Touches only the entries of the terms that a row gains or loses.
    async fn edit_inverted<'a>(
        &self,
        relation: &Relation,
        index: &'a Index,
        changes: &[Change<'a>],
        edits: &mut Edits<'a>,
    ) -> Flow<()> {
        let space = index.space.expect("it is not the table's key");
        // One row may take the key that another gives up.
        for adds in [false, true] {
            let changed = changes
                .iter()
                .filter(|it| it.alters(&index.columns) || it.alters(&relation.table.key));
            for &Change { old, new } in changed {
                let (Some(row), other) = (if adds { (new, old) } else { (old, new) }) else {
                    continue;
                };
                let kept = other.map(|it| relation.inverted_keys(index, it)).transpose()?;
                let Spot { place, key: row_key, .. } = Spot::of_row(self, relation, row);
                for key in relation.inverted_keys(index, row)? {
                    if kept.as_ref().is_none_or(|it| !it.contains(&key)) {
                        let verb = if adds { Verb::Ensure(row_key.clone()) } else { Verb::Delete };
                        edits.push(Spot { place, space, key }, verb, row, Guard::Unique(index));
                    }
                    breathe!(self, ROWS_AN_ACCESS);
                }
            }
        }
        Ok(())
    }

    /// Gives a new index its entries for some rows.
    pub async fn fill_index(&self, relation: &Relation, index: &Index, rows: &[Row]) -> Flow<()> {
        // Writers may have made some of an invalid index's entries already.
        let (mut edits, verb) =
            (Edits::default(), if index.is_valid { Verb::Insert } else { Verb::Ensure });
        if index.is_inverted() {
            let changes = Vec::from_iter(rows.iter().map(Change::insert));
            self.edit_inverted(relation, index, &changes, &mut edits).await?;
        } else {
            for row in rows.iter().filter(|row| relation.table.has_entry(index, row)) {
                self.add_entry(relation, index, row, verb, &mut edits);
                breathe!(self, ROWS_AN_ACCESS);
            }
        }
        self.carry_out(relation, edits, &Credit::none()).await
    }

    /// Checks some rows against a new foreign key.
    pub async fn check_parents(
        &self,
        relation: &Relation,
        key: &ForeignKey,
        rows: &[Row],
    ) -> Flow<()> {
        let (mut edits, changes) =
            (Edits::default(), Vec::from_iter(rows.iter().map(Change::insert)));
        self.require_parents(relation, key, &changes, &mut edits).await?;
        self.carry_out(relation, edits, &Credit::none()).await
    }

    fn add_entry<'a>(
        &self,
        relation: &Relation,
        index: &'a Index,
        row: &'a [Value],
        verb: fn(Vec<u8>) -> Verb,
        edits: &mut Edits<'a>,
    ) {
        let spot = Spot::of_entry(self, relation, index, row);
        edits.push(spot, verb(relation.key(row)), row, Guard::Unique(index));
        if index.is_deferrable()
            && !index.excludes()
            && !index.columns.iter().any(|&column| row[column].is_null())
        {
            edits.push(
                self.entries_like(relation, index, row),
                Verb::Alone,
                row,
                Guard::Alone(index),
            );
        }
    }

    pub(super) fn entries_like(&self, relation: &Relation, index: &Index, row: &[Value]) -> Spot {
        Spot {
            key: relation.index_prefix(index, row),
            ..Spot::of_entry(self, relation, index, row)
        }
    }

    /// Looks again at a value that a deferrable index has had twice.
    pub(super) async fn check_unique(&self, index: Oid, row: &[Value]) -> Flow<()> {
        let database = self.database();
        let Some((table, index)) = database.schema.index(index) else { return Ok(()) };
        let relation = database.relation(table.id)?;
        let probe = self.entries_like(&relation, index, row).access(Verb::Alone);
        match self.exchange(vec![probe]).await?[..] {
            [Answer::Failed] => Err(self.duplicate(&relation, row, Some(index)).into()),
            _ => Ok(()),
        }
    }

    async fn require_parents<'a>(
        &self,
        child: &Relation,
        key: &'a ForeignKey,
        changes: &[Change<'a>],
        edits: &mut Edits<'a>,
    ) -> Flow<()> {
        let parent = self.view.unscoped().relation(key.parent)?;
        // A row that moves could otherwise slip past a validation that is under way.
        let is_due =
            |it: &&Change| it.alters(&key.columns) || !key.is_valid && it.alters(&child.table.key);
        for new in changes.iter().filter(is_due).filter_map(|c| c.new) {
            self.check_match(child, key, new)?;
            let values = key.columns.iter().map(|&column| new[column].clone());
            if let Some((spot, verb)) = self.parent_probe(&parent, key, values)? {
                if !parent.outdated.is_empty()
                    && Box::pin(self.is_left_behind(&parent, &spot)).await?
                {
                    self.miss_parent(child, key, new)?;
                } else {
                    edits.push(spot, verb, new, Guard::Parent(key));
                }
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        Ok(())
    }

    async fn carry_out(&self, relation: &Relation, edits: Edits<'_>, credit: &Credit) -> Flow<()> {
        for failure in self.apply(edits.accesses, credit).await? {
            match edits.purposes[failure] {
                (row, Guard::Key) => return Err(self.duplicate(relation, row, None).into()),
                (row, Guard::Unique(index) | Guard::Alone(index))
                    if relation.is_outdated(index)
                        && Box::pin(self.reclaim_key(relation, index, row)).await? => {}
                (row, Guard::Alone(index)) if self.has_snapshot() => {
                    let row = row[..relation.width()].to_vec();
                    self.queue(relation.table.id, Cause::Duplicate { index: index.id, row });
                }
                (row, Guard::Unique(index) | Guard::Alone(index)) => {
                    return Err(self.duplicate(relation, row, Some(index)).into());
                }
                (row, Guard::Parent(key)) => self.miss_parent(relation, key, row)?,
            }
        }
        Ok(())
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
