//! Building an index or checking a constraint beside the traffic, in steps as in F1.
//!
//! 1. The statement commits the index as *invalid*: writers maintain it, and no plan reads it. A
//!    `NOT VALID` constraint is in that state already, and a new foreign key is put in it. The commit
//!    waits for those who use the table, so no writer is ever a version behind.
//! 2. Each partition's rows are gone through in batches, each a transaction that locks only its own
//!    range. A row that is written meanwhile is seen to by its writer. A batch can be repeated, and
//!    the next is named by a key, so a failover or a move costs only the batch that is in flight.
//!    A partition that is split off meanwhile is gone through from its start.
//! 3. The index or constraint is marked valid. Plans made earlier stay right, so nobody waits.
//!
//! The session's connection submits the transactions of 2 and 3. For what becomes of a new index or
//! key if it fails or dies, see `abandoned`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::AlterTableCmd;
use pg_raw_parse::raw::{AlterTableType, ConstrType};
use serde::{Deserialize, Serialize};
use shardline_store::Space;
use shardline_transaction::{Mode, SchemaPriority};
use shardline_value::{Result, Value};

use super::Editor;
use super::rewrite::about_old_rows;
use crate::cache::Relation;
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{AFTER_ALL, Buffer, Flow, Row, Run, breathe};
use crate::parse::tree;
use crate::system::Extent;
use crate::{Outcome, Reply, Severity, bail, error};

/// A batch is big enough to share each participant's commit among several entries, and small enough
/// to be over in some tens of milliseconds.
const BATCH_ROWS: usize = 2048;
const BATCH_BYTES: usize = 1 << 20;

/// An invalid index or constraint, whose table's rows have yet to be gone through.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Backfill {
    pub(crate) table: Oid,
    pub(crate) object: Oid,
    pub(crate) kind: BackfillKind,
    /// Where the rows were at the start. If they are moved, what is done so far counts for nothing.
    /// From cluster version 3 on, it is what [`places`] gives.
    space: Space,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum BackfillKind {
    Index,
    ConcurrentIndex,
    Constraint,
    /// Since cluster version 5.
    NewForeignKey,
}

#[derive(Clone, Deserialize, Serialize)]
pub enum BackfillStep {
    /// Goes through some of its coordinator's rows, from this key on.
    Batch(Vec<u8>),
    Finish,
    /// Drops the index or the key.
    Undo,
}

pub struct BatchDone {
    pub rows: u64,
    /// Where the next batch starts, unless the partition has ended.
    pub next: Option<Vec<u8>>,
    /// How many there were as it ran. Rows that a split has taken from its partition are in those.
    pub partitions: u32,
}

impl Backfill {
    pub(super) fn of_unfinished(schema: &Schema, object: Oid) -> Option<Backfill> {
        let (table, kind) = match schema.index(object) {
            Some((table, _)) => (table, BackfillKind::Index),
            None => (schema.foreign_key(object)?.0, BackfillKind::NewForeignKey),
        };
        Some(Backfill { table: table.id, object, kind, space: table.space })
    }

    /// Whether a failure must leave nothing behind.
    pub fn needs_undo(&self) -> bool {
        matches!(self.kind, BackfillKind::Index | BackfillKind::NewForeignKey)
    }

    /// Whether its statement's first transaction stays in force after a failure.
    pub fn outlasts_failure(&self) -> bool {
        self.kind == BackfillKind::ConcurrentIndex
    }

    /// From a batch's reply.
    pub fn batch_done(reply: &Reply) -> BatchDone {
        let row = reply.outcomes.first().and_then(|it| it.rows.first()).map(Vec::as_slice);
        let Some([Value::Int(rows), next, Value::Int(partitions)]) = row else {
            unreachable!("a batch that has not failed has a row")
        };
        let next = if let Value::Bytes(next) = next { Some(next.to_vec()) } else { None };
        BatchDone { rows: *rows as u64, next, partitions: *partitions as u32 }
    }

    fn table_in<'a>(&self, schema: &'a Schema) -> Result<&'a Table> {
        let has_object = |table: &&Table| {
            table.indexes.iter().any(|index| index.id == self.object)
                || table.constraints().any(|(id, _)| id == self.object)
        };
        match schema.tables.get(&self.table).filter(has_object) {
            Some(table)
                if [table.space, places(schema, table, self.object)].contains(&self.space) =>
            {
                Ok(table)
            }
            Some(_) => bail!(OBJECT_IN_USE, "a table was rewritten by another session"),
            // It may have been taken for abandoned.
            None if self.kind == BackfillKind::NewForeignKey => {
                bail!(SERIALIZATION_FAILURE, "the key was dropped while it was being checked")
            }
            None if self.needs_undo() => {
                bail!(SERIALIZATION_FAILURE, "the index was dropped while it was being built")
            }
            None => bail!(UNDEFINED_OBJECT, "the object was dropped by another session"),
        }
    }

    pub(crate) async fn run(self, run: &Run, step: BackfillStep) -> Flow<Outcome> {
        let mut rows = Vec::new();
        match step {
            BackfillStep::Batch(from) => {
                rows.push(self.batch(run, &from).await.map_err(about_old_rows)?);
            }
            BackfillStep::Finish => {
                let mut editor = Editor::new(run, "");
                self.table_in(&editor.schema)?;
                editor.set_validity(self.table, self.object, true);
                editor.schema.builders.remove(&self.object);
                run.save_schema(&editor.schema, &[], &[], SchemaPriority::Normal).await?;
            }
            BackfillStep::Undo => Editor::new(run, "").discard_unfinished(self.object).await?,
        }
        Ok(Outcome { tag: "".into(), columns: None, rows, notices: Vec::new() })
    }

    async fn batch(&self, run: &Run, from: &[u8]) -> Flow<Row> {
        let database = run.database();
        let relation = database.relation(self.table_in(&database.schema)?.id)?;
        let (table, frame) = (&relation.table, run.frame(Vec::new()));
        let index = table.indexes.iter().find(|index| index.id == self.object);
        // The old rows lack the hidden columns of an index on expressions.
        let columns = index.iter().flat_map(|index| index.columns.iter().copied());
        let hidden = Vec::from_iter(columns.filter(|&it| table.columns[it].is_derived()));
        // A writer may read a row, lock its entry, and only then wait for the batch. That deadlock
        // would now cost it its transaction.
        let may_abort_writer = index.is_some() && !run.txn.is_cheap_to_retry();
        let is_shared = hidden.is_empty() && !may_abort_writer;
        let mode = if is_shared { Mode::Shared } else { Mode::Exclusive };

        let next = self.end_of_batch(run, table.space, from).await?;
        let to = next.as_deref().unwrap_or(&[AFTER_ALL]);
        let mut rows = Buffer::default();
        let mut cursor = run.lock_range(table.space, from, to, mode).await?;
        while let Some(batch) = cursor.next_batch().await? {
            for (key, stored) in batch.rows() {
                let mut row = relation.decode_whole(key, stored);
                if !hidden.is_empty() {
                    relation.derive(&frame, &mut row)?;
                    let mut updated = Vec::new();
                    relation.append_changed(
                        stored,
                        |it| hidden.contains(&it).then(|| &row[it]),
                        &mut updated,
                    );
                    run.txn.put(table.space, key, &updated);
                }
                rows.push(row);
                breathe!(run);
            }
        }
        if let Some(index) = index {
            run.backfill(table.id, index.id, &rows).await?;
        } else if let Some(key) = table.foreign_keys.iter().find(|key| key.id == self.object) {
            run.backfill(table.id, key.id, &rows).await?;
        } else {
            self.check(run, &relation, &rows).await?;
        }
        let next = next.map(|key| Value::Bytes(key.into())).into();
        Ok(vec![Value::Int(rows.len() as i64), next, Value::Int(run.map.count().into())])
    }

    /// `None` for the end of the partition.
    async fn end_of_batch(&self, run: &Run, space: Space, from: &[u8]) -> Flow<Option<Vec<u8>>> {
        let mut cursor = run.txn.scan_unlocked(space, from, None).await?;
        let (mut count, mut bytes) = (0, 0);
        while let Some(batch) = cursor.next_batch().await? {
            for (key, row) in batch.rows() {
                if count >= BATCH_ROWS || bytes >= BATCH_BYTES {
                    return Ok(Some(key.to_vec()));
                }
                (count, bytes) = (count + 1, bytes + key.len() + row.len());
            }
        }
        Ok(None)
    }

    async fn check(&self, run: &Run, relation: &Relation, rows: &[Row]) -> Flow<()> {
        let (table, frame) = (&relation.table, run.frame(Vec::new()));
        let _owner = run.restrict_to(run.database().schema.owner_of(table.id));
        let calling = relation.calling_checks.iter().map(|(at, it)| (it, &table.checks[*at]));
        let checks = relation.checks.iter().zip(&table.checks).chain(calling);
        for (condition, check) in checks.filter(|(_, check)| check.id == self.object) {
            for row in rows {
                if run.evaluate(&frame, condition, row).await?.as_bool() == Some(false) {
                    let error = error!(CHECK_VIOLATION, "a row violates a check constraint");
                    let error = error.with_constraint(&check.name);
                    return Err(run.about_table(table, error).into());
                }
            }
        }
        Ok(())
    }
}

/// The space of a table's rows, mixed with that of their parents' if the object is a foreign key. A
/// change of the parents' type checks no key that is not valid yet, but it does move them.
fn places(schema: &Schema, table: &Table, object: Oid) -> Space {
    let key = table.foreign_keys.iter().find(|key| key.id == object);
    let parents = key.map_or(0, |key| schema.tables[&key.parent].space.0);
    Space(table.space.0 ^ parents.wrapping_mul(0x9E37_79B9))
}

fn kind_of_check(command: &AlterTableCmd) -> Option<BackfillKind> {
    match (command.subtype, command.def()) {
        (AlterTableType::AT_ValidateConstraint, _) => Some(BackfillKind::Constraint),
        (AlterTableType::AT_AddConstraint, Node::Constraint(added)) => {
            (added.contype == ConstrType::CONSTR_FOREIGN).then_some(BackfillKind::NewForeignKey)
        }
        _ => None,
    }
}

impl Editor<'_> {
    /// Takes the work on rows out of this transaction, if the statement allows and is `alone` in it.
    pub(super) async fn leave_backfill(&mut self, statement: Node<'_>, is_alone: bool) -> Flow<()> {
        let (kind, relation) = match statement {
            Node::IndexStmt(it) if it.concurrent => (BackfillKind::ConcurrentIndex, it.relation()),
            Node::IndexStmt(it) => (BackfillKind::Index, it.relation()),
            Node::AlterTableStmt(alter)
                if alter.cmds().len() == 1
                    && let Some(Node::AlterTableCmd(command)) = alter.cmds().first()
                    && let Some(kind) = kind_of_check(command) =>
            {
                (kind, alter.relation())
            }
            _ => return Ok(()),
        };
        let schema = &self.run.database().schema;
        let Ok(old) = schema.table_named(tree::relation_name(relation)?) else { return Ok(()) };
        if !self.pending.keys().eq([&old.id]) || old.is_reference() || schema.is_temporary(old.id) {
            return Ok(());
        }
        if kind == BackfillKind::NewForeignKey && old.partitioning.is_some() {
            return Ok(());
        }
        if kind == BackfillKind::ConcurrentIndex && !is_alone {
            let warning = error!(WARNING, "the index is not being built concurrently").with_detail(
                "It is part of a larger transaction, which holds up the table's writers.",
            );
            return Ok(self.run.notify(Severity::Warning, warning)?);
        }
        let is_small = async || {
            Flow::Ok(self.run.size_of(old.id, Extent::Rows).await? <= Some(BATCH_BYTES as i64))
        };
        if !is_alone || kind != BackfillKind::ConcurrentIndex && is_small().await? {
            return Ok(());
        }
        let new = &self.schema.tables[&old.id];
        let object = match kind {
            BackfillKind::Index | BackfillKind::ConcurrentIndex => {
                new.indexes.last().map(|it| it.id)
            }
            BackfillKind::NewForeignKey => new.foreign_keys.last().map(|it| it.id),
            BackfillKind::Constraint => new
                .constraints()
                .map(|(id, _)| id)
                .find(|&id| new.is_valid(id) && !old.is_valid(id)),
        };
        if let Some(object) = object {
            self.pending.clear();
            self.set_validity(old.id, object, false);
            let checked = if kind == BackfillKind::NewForeignKey { &self.schema } else { schema };
            let space = places(checked, &checked.tables[&old.id], object);
            let backfill = Backfill { table: old.id, object, kind, space };
            if backfill.needs_undo() {
                self.schema.builders.insert(object, self.run.session.pid());
            }
            self.run.script.leave_backfill(backfill);
        }
        Ok(())
    }
}
