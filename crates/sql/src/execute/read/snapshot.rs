//! What a statement sees of its own transaction's writes.
//!
//! The rule is PostgreSQL's. A statement reads the rows as they were when it began, and so do its
//! views, subqueries and stable functions. A volatile function that it calls starts statements of
//! its own, which see everything written so far. Constraints are checked against the latest rows.
//! A statement changes only rows that are still as it saw them: it skips one that it has changed
//! itself, and fails on one that a function or a trigger has changed.
//!
//! Most statements read all that they need before they write, and take no snapshot; `plan::command`
//! finds the others. Partitions apply a snapshot by the command ids on the transaction's writes.
//! Reference tables are in the catalog, of which the coordinator keeps the old version.

use std::collections::BTreeSet;
use std::rc::Rc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use shardline_store::Space;
use shardline_transaction::{Abort, Catalog, CommandId, Mode, Row, Span, Txn};
use shardline_value::{SqlError, Value};

use crate::cache::Relation;
use crate::error;
use crate::execute::remote::access::{Answer, Spot, Verb};
use crate::execute::write::{Batch, affected_twice};
use crate::execute::{Flow, Run};
use crate::plan::{Expr, Gather, Operator, Plan, Write};

/// Keeps a snapshot open, and the job in the command that reads it.
pub struct Snapshot<'a> {
    run: &'a Run,
    command: CommandId,
    outer: CommandId,
}

/// The reference tables as an open snapshot sees them.
pub(crate) struct References {
    command: CommandId,
    catalog: Rc<Catalog>,
    /// The keys that have changed since, in order, each with the first command to change it.
    changed: IndexMap<(Space, Vec<u8>), CommandId, FxBuildHasher>,
}

/// Lets the job see all writes for as long as it lives.
pub struct Latest<'a> {
    txn: &'a Txn,
    outer: CommandId,
}

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        self.run.reads.references.borrow_mut().retain(|open| open.command != self.command);
        self.run.txn.set_command(self.outer);
    }
}

impl Drop for Latest<'_> {
    fn drop(&mut self) {
        self.txn.set_command(self.outer);
    }
}

impl Run {
    #[inline]
    pub(crate) fn has_snapshot(&self) -> bool {
        self.txn.command().has_snapshot()
    }

    /// `None` in a stable function, which goes on with its caller's.
    pub fn take_snapshot(&self) -> Flow<Option<Snapshot<'_>>> {
        if self.has_snapshot() {
            return Ok(None);
        }
        Ok(Some(self.open_snapshot(self.txn.new_command()?)))
    }

    /// The snapshot of a command, with the reference tables as they are now.
    pub(crate) fn open_snapshot(&self, command: CommandId) -> Snapshot<'_> {
        let outer = self.txn.command();
        let (catalog, changed) = (self.txn.catalog(), IndexMap::default());
        self.reads.references.borrow_mut().push(References { command, catalog, changed });
        self.txn.set_command(command);
        Snapshot { run: self, command, outer }
    }

    #[inline]
    pub fn see_latest(&self) -> Latest<'_> {
        let outer = self.txn.command();
        self.txn.set_command(outer.without_snapshot());
        Latest { txn: &self.txn, outer }
    }

    fn with_references<T>(&self, act: impl FnOnce(&mut References) -> T) -> Option<T> {
        let command = self.txn.command();
        self.reads.references.borrow_mut().iter_mut().rfind(|open| open.command == command).map(act)
    }

    /// Locks parts of a reference table, or all of it if none are given. Returns the catalog with its
    /// latest rows, and the one that the statement sees.
    pub(crate) async fn lock_references(
        &self,
        space: Space,
        spans: &[Span<'_>],
        mode: Mode,
    ) -> Flow<(Rc<Catalog>, Rc<Catalog>)> {
        let latest = match *spans {
            [(key, None)] => self.txn.lock_reference_rows(space, &[key], mode).await?,
            _ => Box::pin(self.txn.lock_reference_spans(space, spans, mode)).await?,
        };
        if !self.has_older_references() {
            return Ok((latest.clone(), latest));
        }
        // The snapshot's own copy lacks what others have committed since.
        match self.with_references(|open| open.catalog.clone()) {
            Some(visible) if Rc::ptr_eq(&latest, &self.txn.catalog()) => Ok((latest, visible)),
            _ => Err(Abort::StaleCatalog.into()),
        }
    }

    /// Whether another partition would read newer reference tables than this statement may.
    #[inline]
    pub(crate) fn has_older_references(&self) -> bool {
        self.with_references(|open| !Rc::ptr_eq(&open.catalog, &self.txn.catalog())) == Some(true)
    }

    /// A copy of a piece that carries the snapshot's rows of the reference tables that it reads.
    pub(crate) async fn with_visible_references(
        &self,
        gather: &Gather,
        input: &Plan,
    ) -> Flow<(Gather, Plan)> {
        let mut input = input.clone();
        self.inline_references(&mut input).await?;
        Ok((gather.unpacked(), input))
    }

    async fn inline_references(&self, plan: &mut Plan) -> Flow<()> {
        if let Operator::Scan(scan) = &plan.operator
            && let relation = self.database().relation(scan.table)?
            && relation.table.is_reference()
        {
            let (_, catalog) = self.lock_references(relation.table.space, &[], scan.mode).await?;
            let stored = catalog.rows.tree(relation.table.space).range(&[], None);
            let rows = stored.map(|(key, row)| relation.decode_whole(key, row));
            let mut rows =
                Vec::from_iter(rows.map(|row| row.into_iter().map(Expr::Constant).collect()));
            if scan.is_backward {
                rows.reverse();
            }
            let conditions = scan.all_conditions(&relation.table);
            *plan = Plan::leaf(Operator::Values(rows), plan.width).filter(conditions);
        }
        for input in &mut plan.inputs {
            Box::pin(self.inline_references(input)).await?;
        }
        Ok(())
    }

    /// The version that the statement sees of a row that has just been read.
    #[inline]
    pub(crate) fn visible_row(&self, space: Space, key: &[u8], latest: Option<Row>) -> Option<Row> {
        if !self.has_snapshot() {
            return latest;
        }
        self.txn.overwritten(space, key).map_or(latest, |overwritten| overwritten.row)
    }

    pub(crate) fn note_reference_change(&self, space: Space, key: &[u8]) {
        for open in self.reads.references.borrow_mut().iter_mut() {
            open.changed.entry((space, key.to_vec())).or_insert(self.txn.command());
        }
    }

    pub(crate) fn reference_changed_by(&self, space: Space, key: &[u8]) -> Option<CommandId> {
        self.with_references(|open| open.changed.get(&(space, key.to_vec())).copied())?
    }

    /// The spaces of the reference tables that have changed under the snapshot.
    pub(crate) fn changed_references(&self) -> BTreeSet<Space> {
        self.with_references(|open| open.changed.keys().map(|it| it.0).collect())
            .unwrap_or_default()
    }

    /// How many keys each open snapshot has noted, for [`Run::forget_reference_changes`].
    pub(crate) fn count_reference_changes(&self) -> Vec<usize> {
        self.reads.references.borrow().iter().map(|open| open.changed.len()).collect()
    }

    pub(crate) fn forget_reference_changes(&self, kept: &[usize]) {
        let mut open = self.reads.references.borrow_mut();
        open.iter_mut().zip(kept).for_each(|(open, &count)| open.changed.truncate(count));
    }

    /// For each row, the command that has changed it since the snapshot, if any has.
    pub(crate) async fn changed_by<'r>(
        &self,
        relation: &Relation,
        rows: impl Iterator<Item = &'r [Value]>,
    ) -> Flow<Vec<Option<CommandId>>> {
        let probes = rows.map(|row| Spot::of_row(self, relation, row).access(Verb::ChangedBy));
        let commands =
            self.exchange(probes.collect()).await?.into_iter().map(|answer| match answer {
                Answer::ChangedBy(command) => Some(command),
                _ => None,
            });
        Ok(commands.collect())
    }

    /// Drops the changes to rows that the statement has changed already.
    pub(crate) async fn skip_changed(
        &self,
        write: &Write,
        relation: &Relation,
        batch: &mut Batch,
    ) -> Flow<()> {
        if !write.is_shared {
            return Ok(());
        }
        let commands =
            self.changed_by(relation, batch.iter().filter_map(|[old, _]| old.as_deref())).await?;
        let mut commands = commands.into_iter();
        for [old, new] in batch.take() {
            match old.as_ref().and_then(|_| commands.next().flatten()) {
                None => batch.push([old, new]),
                Some(command) if command != self.txn.command() => {
                    return Err(changed_first(new.is_none()).into());
                }
                Some(_) if write.is_merge => return Err(affected_twice(write).into()),
                Some(_) => {}
            }
        }
        Ok(())
    }
}

fn changed_first(deletes: bool) -> SqlError {
    let verb = if deletes { "deleted" } else { "updated" };
    error!(
        TRIGGERED_DATA_CHANGE_VIOLATION,
        "tuple to be {verb} was already modified by an operation triggered by the current command"
    )
    .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
}
