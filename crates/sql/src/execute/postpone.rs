//! Statements whose `WITH` changes a table that they use again.
//!
//! All the parts of such a statement must see the table as it was at the start. So each write works
//! out its changes and yields its rows as usual, but the changes wait here until the rest has run.

use rustc_hash::FxHashSet;
use shardline_value::Value;

use super::{Change, Flow, Frame, Row, Run, Sink};
use crate::catalog::{Oid, Relation};
use crate::plan::{Credit, Plan, Write};
use crate::refuse;

/// What is to be done to one table.
pub struct Postponed {
    table: Oid,
    /// Each row before and after.
    changes: Vec<[Option<Row>; 2]>,
    /// The keys of the rows before.
    keys: FxHashSet<Vec<u8>>,
}

impl Frame<'_> {
    /// A statement changes a row only once, so its later parts pass over such a row.
    pub(super) fn has_changed(&self, relation: &Relation, row: &[Value]) -> bool {
        let postponed = self.postponed.borrow();
        postponed
            .iter()
            .any(|p| p.table == relation.table.id && p.keys.contains(&relation.key(row)))
    }
}

impl Run {
    pub(super) async fn make_or_postpone(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        changes: &[Change<'_>],
    ) -> Flow<()> {
        self.check_current(frame)?;
        if !write.is_postponed {
            return self.make_changes(frame, relation, changes, &write.credit).await;
        }
        let mut tables = frame.postponed.borrow_mut();
        let position = tables.iter().position(|postponed| postponed.table == write.table);
        let postponed = match position {
            Some(position) => &mut tables[position],
            None => tables.push_mut(Postponed {
                table: write.table,
                changes: vec![],
                keys: FxHashSet::default(),
            }),
        };
        for Change { old, new } in changes {
            if old.is_some_and(|old| !postponed.keys.insert(relation.key(old))) {
                refuse!("an upsert of a row that the same statement has changed");
            }
            postponed.changes.push([old, new].map(|row| row.map(Row::from)));
        }
        Ok(())
    }

    pub(super) async fn settle_postponed(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let rows = self.collect(frame, input).await;
        // Taken even after an error, which a function may catch and then use its frame again.
        let (tables, rows) = (frame.postponed.take(), rows?);
        let mut made = Vec::new();
        for Postponed { table, changes, .. } in &tables {
            let changes = changes
                .iter()
                .map(|[old, new]| Change { old: old.as_deref(), new: new.as_deref() });
            let (relation, changes) = (self.relation(frame, *table)?, Vec::from_iter(changes));
            let edits = self.edits_for(frame, &relation, &changes).await?;
            self.carry_out(&relation, edits, &Credit::none()).await?;
            made.push((relation, changes));
        }
        for (relation, changes) in &made {
            self.carry_out_with_references(relation, changes, Default::default(), &Credit::none())
                .await?;
        }
        self.emit(&rows, sink).await
    }
}
