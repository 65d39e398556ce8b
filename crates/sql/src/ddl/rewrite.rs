//! Bringing a table's rows into line with its new definition: checking them, indexing them, or
//! moving them under another key.

use std::collections::BTreeMap;

use shardline_transaction::{Mode, PartitionId, Stretch};
use shardline_value::{SqlState, Type, Value};

use super::Editor;
use super::constraint::Consequence;
use crate::bind::Binder;
use crate::catalog::{Attribute, Check, Distribution, IndexKind, Oid, Presence, Table};
use crate::execute::{Buffer, Change, Flow, Stop, WriteMode, breathe};
use crate::plan::{ChangeKind, Credit, Expr, Gather, Route, Scan};
use crate::refuse;

/// Rows are collected up to about this size before their parents are looked up. Each lookup may call
/// every partition, so one for each share would cost calls by the square of the partitions.
const LOOKUP_BYTES: usize = 64 << 20;
/// About what a lookup needs for each row, beside the row.
const PROBE_BYTES: usize = 256;

/// What a statement has yet to do to the rows of one table.
pub struct Pending {
    /// The definition that they are stored by.
    old: Table,
    consequences: Vec<Consequence>,
    /// New values for some columns, over the old row.
    computed: BTreeMap<usize, Expr>,
    /// Whether those differ by more than the labels of an enum.
    changes_values: bool,
}

/// What a statement does before it first reads rows. Its commit will wait for all who use the tables,
/// and their writers will be waiting for it by then. So it lets those go first that may be idle.
pub struct RowLocks {
    awaited: Vec<Stretch>,
    mode: Mode,
    read: Vec<Stretch>,
    /// Outside a block: all that its commit will lock. To take that only then would deadlock it with
    /// whoever has read a row, or has locked an entry, and now waits to write.
    excluded: Vec<Stretch>,
}

impl Pending {
    /// A check that the rows have passed is not run again, since it may depend on when it runs.
    fn must_run(&self, check: &Check, columns: &[Attribute]) -> bool {
        let is_changed = |column: &usize| {
            self.computed.contains_key(column)
                || self.old.columns.get(*column).is_none_or(|old| old.ty != columns[*column].ty)
        };
        let has_passed = self.old.checks.iter().any(|old| old.id == check.id && old.is_valid);
        check.is_valid && (!has_passed || check.columns.iter().any(is_changed))
    }
}

impl Editor<'_> {
    pub(super) fn require(&mut self, table: Oid, consequence: Consequence) {
        if consequence == Consequence::Nothing {
            return;
        }
        // A table that is not installed yet has no rows.
        let Some(old) = self.run.database().schema.tables.get(&table).cloned() else { return };
        let (consequences, computed, changes_values) = Default::default();
        let pending = self.pending.entry(table).or_insert(Pending {
            old,
            consequences,
            computed,
            changes_values,
        });
        if !pending.consequences.contains(&consequence) {
            pending.consequences.push(consequence);
        }
    }

    /// Has a column of every row set to a value, which is over the row as it was.
    pub(super) fn compute(&mut self, table: Oid, column: usize, value: Expr) {
        self.respell(table, column, value);
        self.pending.entry(table).and_modify(|it| it.changes_values = true);
    }

    /// The same, for a value that is only stored in another way.
    pub(super) fn respell(&mut self, table: Oid, column: usize, value: Expr) {
        self.require(table, Consequence::Rewrite);
        self.pending.entry(table).and_modify(|it| _ = it.computed.insert(column, value));
    }

    pub(super) fn computed(&self, table: Oid, column: usize) -> Option<Expr> {
        self.pending.get(&table)?.computed.get(&column).cloned()
    }

    /// Installs the schema, and does all that it requires of the rows.
    pub(super) async fn finish(&mut self) -> Flow<()> {
        self.hand_down()?;
        self.enable_new_keys()?;
        Box::pin(self.follow_new_references()).await?;
        self.check_retyped_keys()?;
        self.pending.retain(|id, _| self.schema.tables.contains_key(id));
        let rewritten =
            self.pending.iter().filter(|it| it.1.consequences.contains(&Consequence::Rewrite));
        for id in Vec::from_iter(rewritten.map(|it| *it.0)) {
            self.recheck_outdated(id)?;
        }
        let mut pending = std::mem::take(&mut self.pending);
        self.row_locks.set(Some(self.row_locks_for(&pending)));
        let mut suspended = Vec::new();
        for (&id, work) in &pending {
            let Table { checks, columns, .. } = self.table(id);
            let needless = checks.extract_if(.., |check| !work.must_run(check, columns));
            suspended.extend(needless.map(|check| (id, check)));
        }
        // Foreign keys come last, since their parents may have to be rewritten first.
        let is_key = |it: &Consequence| {
            matches!(it, Consequence::CheckParents(_) | Consequence::CheckExclusions)
        };
        for (&id, work) in &mut pending {
            if work.consequences.contains(&Consequence::Rewrite) {
                self.rewrite(id, work).await.map_err(about_old_rows)?;
                work.consequences.retain(|it| {
                    matches!(it, Consequence::CheckParents(_) | Consequence::CheckDetached(..))
                });
                let excludes = self.table(id).indexes.iter().any(|index| index.excludes());
                work.consequences.extend(excludes.then_some(Consequence::CheckExclusions));
            }
        }
        self.install().await?;
        for wanted in [false, true] {
            for (&id, work) in &pending {
                for &consequence in work.consequences.iter().filter(|it| is_key(it) == wanted) {
                    self.review(id, consequence).await.map_err(about_old_rows)?;
                }
            }
        }
        if suspended.is_empty() {
            return Ok(());
        }
        self.reload();
        for (id, check) in suspended {
            let checks = &mut self.table(id).checks;
            checks.insert(checks.partition_point(|other| other.name < check.name), check);
        }
        self.install().await
    }

    fn row_locks_for(&self, pending: &BTreeMap<Oid, Pending>) -> RowLocks {
        let before = self.run.database();
        let mut locks = self.row_locks_of(pending.values().map(|work| &work.old));
        let mut awaits_readers = !self.run.is_in_block();
        for consequence in pending.values().flat_map(|work| &work.consequences) {
            match *consequence {
                Consequence::CheckParents(key) => {
                    let parent = self.schema.foreign_key(key).map(|(_, key)| key.parent);
                    let leaves = parent.into_iter().flat_map(|it| before.schema.leaves(it));
                    locks.awaited.extend(self.row_locks_of(leaves).read);
                }
                // As in PostgreSQL, in a block neither of these two waits for a reader.
                Consequence::Fill(_) => {}
                _ => awaits_readers = true,
            }
        }
        RowLocks { mode: if awaits_readers { Mode::Exclusive } else { Mode::Shared }, ..locks }
    }

    pub(super) fn row_locks_of<'t>(&self, tables: impl Iterator<Item = &'t Table>) -> RowLocks {
        let shared =
            tables.filter(|it| !it.is_reference() && !self.run.is_private(&self.schema, it.id));
        let (shared, whole) = (Vec::from_iter(shared), |space| (space, Vec::new(), None));
        let read = Vec::from_iter(shared.iter().map(|table| whole(table.space)));
        let spaces = shared.iter().flat_map(|table| table.spaces());
        let excluded = spaces.filter(|_| !self.run.is_in_block()).map(whole).collect();
        RowLocks { awaited: read.clone(), mode: Mode::Exclusive, read, excluded }
    }

    async fn review(&self, table: Oid, consequence: Consequence) -> Flow<()> {
        // A function may have named snapshot tables since the statement began.
        let _current = self.run.txn.suspend_inputs();
        if let Consequence::CheckDetached(key, detached) = consequence {
            return Box::pin(self.check_detached(key, detached)).await;
        }
        let (run, plan) = (self.run, self.run.database().row_plan(table)?);
        let relation = plan.relation.clone();
        let (frame, table) = (run.frame(Vec::new()), &relation.table);
        let mut shares = self.run.shares(table).into_iter();
        while let Some(share) = shares.next() {
            let rows = self.read_share(table, &share).await?;
            match consequence {
                Consequence::Fill(id) => run.backfill(table.id, id, &rows).await?,
                Consequence::CheckParents(id) => {
                    let rows = self.read_on(table, rows, &mut shares).await?;
                    run.backfill(table.id, id, &rows).await?;
                }
                Consequence::CheckExclusions => {
                    for index in table.indexes.iter().filter(|index| index.excludes()) {
                        for row in rows.iter() {
                            run.check_exclusion(index.id, row).await?;
                        }
                    }
                }
                Consequence::Nothing | Consequence::Rewrite | Consequence::CheckDetached(..) => {}
                Consequence::CheckRows => {
                    let _owner = run.restrict_to(self.schema.owner_of(table.id));
                    let validated = run.checks_validated_by_restore(&relation)?;
                    for row in rows.iter() {
                        run.check_strictly(&frame, &relation, &validated, row)?;
                        run.check_calls(&frame, &plan, ChangeKind::Insert, row).await?;
                        breathe!(run);
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds further shares to the rows of one, until there are enough for a lookup.
    async fn read_on(
        &self,
        table: &Table,
        mut latest: Buffer,
        shares: &mut impl Iterator<Item = Vec<PartitionId>>,
    ) -> Flow<Buffer> {
        let room = LOOKUP_BYTES.min(shardline_fiber::memory_limit() / 64);
        let (mut rows, mut bytes) = (Buffer::default(), 0);
        loop {
            for row in latest.into_rows() {
                let heap: usize = row.iter().map(Value::heap_size).sum();
                bytes += PROBE_BYTES + size_of_val(&row[..]) + heap;
                rows.push(row);
            }
            let next = if bytes < room { shares.next() } else { None };
            let Some(share) = next else { return Ok(rows) };
            latest = self.read_share(table, &share).await?;
        }
    }

    /// Gives a table its key, and new empty spaces for its rows and indexes.
    pub(super) fn lay_out(&mut self, id: Oid) {
        let mut table = self.schema.tables[&id].clone();
        let chosen = match table.distribution {
            Distribution::By(column, _) => Some(column),
            Distribution::Default | Distribution::Reference => None,
        };
        let row_id = table.row_id();
        // The values of a deferrable key may repeat for a while.
        let primary =
            table.primary_key().filter(|key| key.is_unique()).map(|key| key.columns.clone());
        // A partitioned table's row id carries that of a leaf that has one.
        table.key = match primary.filter(|_| table.partitioning.is_none()) {
            Some(mut key) => {
                row_id.into_iter().for_each(|column| table.columns[column].retire());
                key.splice(0..0, chosen.filter(|column| !key.contains(column)));
                key
            }
            None => {
                let first = chosen.or(table.primary_key().map(|key| key.columns[0]));
                let first = first.or(table.visible_columns().next().map(|(position, _)| position));
                let row_id = row_id.unwrap_or_else(|| {
                    let presence = Presence::RowId;
                    table
                        .columns
                        .push(Attribute { presence, ..Attribute::new("row id", Type::UUID) });
                    table.columns.len() - 1
                });
                first.into_iter().chain([row_id]).collect()
            }
        };
        table.space = self.schema.new_space();
        for index in &mut table.indexes {
            let is_the_key = index.kind == IndexKind::PrimaryKey && index.columns == table.key;
            index.space = (!is_the_key).then(|| self.schema.new_space());
        }
        self.schema.tables.insert(id, table);
    }

    /// Copies a table's rows from its old definition to its edited one.
    async fn rewrite(&mut self, id: Oid, work: &Pending) -> Flow<()> {
        self.lock_ids().await?;
        let mut old = work.old.clone();
        let old_spaces: Vec<_> = old.spaces().collect();
        old.columns
            .iter_mut()
            .for_each(|column| (column.default, column.derivation) = (None, None));
        (old.partitioning, old.partition_of) = (None, None);
        (old.id, old.name) = (self.schema.new_oid(), String::new());
        (old.indexes, old.unused_indexes, old.checks, old.foreign_keys) = Default::default();
        old.columns.iter_mut().filter(|column| column.is_derived()).for_each(Attribute::retire);
        self.schema.tables.insert(old.id, old.clone());
        self.lay_out(id);
        self.mark_derivations(id)?;
        // The rows that a row refers to may not have been copied yet.
        let foreign_keys = std::mem::take(&mut self.table(id).foreign_keys);
        // An index whose build has failed would fail again. It is left empty, as if just begun.
        let table = self.table(id);
        let failed = table.indexes.extract_if(.., |it| !it.is_valid && !work.changes_values);
        let failed = Vec::from_iter(failed);
        table.unused_indexes.extend(failed.iter().cloned());
        self.schema.being_rewritten.insert(id);
        self.install().await?;

        let (run, database) = (self.run, self.run.database());
        let (frame, plan) = (run.frame(Vec::new()), database.row_plan(id)?);
        let relation = &plan.relation;
        let mut exprs = Vec::new();
        for (position, column) in relation.table.columns.iter().enumerate() {
            exprs.push(match work.computed.get(&position) {
                Some(value) => value.clone(),
                None if position < old.columns.len() => Expr::Column(position),
                None if column.presence == Presence::RowId => {
                    Binder::new(&database, Vec::new()).default_of(column)?
                }
                None => Expr::Constant(column.missing.clone()),
            });
        }
        // PostgreSQL converts a generated column's old values, but each write here works them out anew.
        let columns = relation.table.columns.iter().zip(&old.columns).enumerate();
        let retyped = columns.filter(|(_, (new, old))| new.is_generated() && new.ty != old.ty);
        let retyped = Vec::from_iter(retyped.map(|(position, _)| position));
        for share in self.run.shares(&old) {
            let mut rows = self.read_share(&old, &share).await?;
            for row in &mut rows.rows {
                // The new values are the job's own work, and no check of a constraint.
                let inputs = run.txn.resume_inputs();
                *row = run.evaluate_all(&frame, &exprs, row).await?;
                drop(inputs);
                let converted = Vec::from_iter(retyped.iter().map(|&column| row[column].clone()));
                relation.derive(&frame, row)?;
                if retyped.iter().zip(&converted).any(|(&at, value)| !value.is_identical(&row[at]))
                {
                    refuse!(
                        "a change of type after which a generated column would have other values"
                    );
                }
                if plan.has_waiting_checks() {
                    // The owner's code must not get the rights of whoever renames an enum's label.
                    let _owner = run.restrict_to(self.schema.owner_of(id));
                    run.check_calls(&frame, &plan, ChangeKind::Insert, row).await?;
                } else {
                    run.check_row(&frame, &plan, ChangeKind::Insert, row)?;
                }
                breathe!(run);
            }
            let changes: Vec<_> = rows.iter().map(Change::insert).collect();
            run.apply_effects(&frame, id, &changes, &Credit::none(), WriteMode::Rewrite).await?;
        }
        // A function may have changed the schema.
        self.reload();
        self.schema.being_rewritten.remove(&id);
        self.schema.tables.remove(&old.id);
        self.dropped.extend(old_spaces);
        let table = self.table(id);
        table.foreign_keys = foreign_keys;
        let has_failed = |id| failed.iter().any(|it| it.id == id);
        table.indexes.extend(table.unused_indexes.extract_if(.., |it| has_failed(it.id)));
        self.install().await
    }

    pub(super) async fn read_share(&self, table: &Table, share: &[PartitionId]) -> Flow<Buffer> {
        self.read_share_where(table, share, Vec::new()).await
    }

    /// The conditions are tested where the rows are.
    pub(super) async fn read_share_where(
        &self,
        table: &Table,
        share: &[PartitionId],
        conditions: Vec<Expr>,
    ) -> Flow<Buffer> {
        if let Some(RowLocks { awaited, mode, read, excluded }) = self.row_locks.take() {
            self.run.txn.wait_for_users(&awaited, mode).await?;
            match excluded.is_empty() {
                true => self.run.txn.lock_before_scans(&read, Mode::Shared).await?,
                false => self.run.txn.lock_before_scans(&excluded, Mode::Exclusive).await?,
            }
        }
        // What is found here must not be undone by a transaction that goes by the old schema.
        if !self.run.is_private(&self.schema, table.id) {
            self.run.txn.alter_spaces(table.spaces())?;
        }
        let (frame, scan) =
            (self.run.frame(Vec::new()), Scan::whole(table, Mode::Shared).filter(conditions));
        if table.is_reference() {
            return self.run.collect(&frame, &scan).await;
        }
        let mut rows = Buffer::default();
        let mut keep = |row: &[Value]| rows.keep(row);
        self.run.gather_from(&frame, &Gather::new(Route::All), &scan, share, &mut keep).await?;
        Ok(rows)
    }
}

/// Rewords an error for a row that was there before its constraint.
pub(super) fn about_old_rows(stop: Stop) -> Stop {
    let Stop::Error(mut error) = stop else { return stop };
    let name = |name: &Option<String>| name.clone().unwrap_or_default();
    let (table, column, constraint) =
        (name(&error.table), name(&error.column), name(&error.constraint));
    error.message = match error.code {
        SqlState::UNIQUE_VIOLATION => format!("could not create unique index \"{constraint}\""),
        SqlState::NOT_NULL_VIOLATION => {
            format!("column \"{column}\" of relation \"{table}\" contains null values")
        }
        // A domain's check.
        SqlState::CHECK_VIOLATION if table.is_empty() => return Stop::Error(error),
        SqlState::CHECK_VIOLATION if constraint.is_empty() => {
            format!("partition constraint of relation \"{table}\" is violated by some row")
        }
        SqlState::CHECK_VIOLATION => format!(
            "check constraint \"{constraint}\" of relation \"{table}\" is violated by some row"
        ),
        _ => return Stop::Error(error),
    };
    Stop::Error(error)
}
