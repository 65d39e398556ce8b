//! Writes of a partitioned table. Each row is handed to the write of the leaf that it belongs in.
//!
//! A leaf is given the row in its own layout, followed by the parent's new row and whatever that
//! was joined with. So its assignments only copy, and `RETURNING` finds the rest again.

use shardline_value::{Result, Value};

use super::{Boxed, Buffer, Flow, Frame, Row, Run, Sink, breathe};
use crate::catalog::Relation;
use crate::error;
use crate::plan::{Action, Expr, Leaf, Write};

impl Run {
    pub(super) fn write_leaves<'a>(
        &'a self,
        frame: &'a Frame<'_>,
        (write, leaves): (&'a Write, &'a [Leaf]),
        rows: Buffer,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        Box::pin(async move {
            let parent = self.relation(frame, write.table)?;
            let mut routed = Vec::new();
            for old in rows.into_rows() {
                let new = match write.action {
                    Action::Update => self.assign(frame, write, &old).await?,
                    _ => old.clone(),
                };
                let from = self.leaf_for(frame, &parent, leaves, &old)?;
                let to = match write.action {
                    Action::Update => self.leaf_for(frame, &parent, leaves, &new)?,
                    _ => from,
                };
                routed.push(((from, to), old, new));
                breathe!(self);
            }
            // Fewer batches, unless `RETURNING` would show the order.
            if write.returned.is_empty() {
                routed.sort_by_key(|(route, ..)| *route);
            }
            let mut wants_more = true;
            for batch in routed.chunk_by(|one, next| one.0 == next.0) {
                let (from, to) = (&leaves[batch[0].0.0], &leaves[batch[0].0.1]);
                let rows = batch.iter().map(|(_, old, new)| (&old[..], &new[..]));
                let (leaf, written) = match (&from.moves, &to.moves) {
                    (Some([delete, _]), Some([_, insert])) if delete.table != insert.table => {
                        let gone = self.write_leaf(frame, from, delete, rows).await?;
                        let width = self.relation(frame, delete.table)?.width();
                        let rows = gone.iter().map(|row| (&row[width..], &row[width..]));
                        (to, self.write_leaf(frame, to, insert, rows).await?)
                    }
                    _ if matches!(write.action, Action::Upsert(_)) => {
                        let width = self.relation(frame, from.write.table)?.width();
                        let upsert = upsert_of(from, write, [parent.width(), width]);
                        (from, self.write_leaf(frame, from, &upsert, rows).await?)
                    }
                    _ => (from, self.write_leaf(frame, from, &from.write, rows).await?),
                };
                let width = self.relation(frame, leaf.write.table)?.width();
                for mut row in written {
                    let mut whole = row.split_off(width);
                    whole.resize(whole.len().max(parent.width()), Value::Null);
                    leaf.columns.iter().for_each(|&(own, its)| whole[own] = row[its].clone());
                    wants_more = wants_more && sink(&whole)?;
                }
            }
            Ok(wants_more)
        })
    }

    fn leaf_for(
        &self,
        frame: &Frame,
        parent: &Relation,
        leaves: &[Leaf],
        row: &[Value],
    ) -> Result<usize> {
        for (position, leaf) in leaves.iter().enumerate() {
            shardline_fiber::step(16);
            if frame.holds(std::slice::from_ref(&leaf.condition), row)? {
                return Ok(position);
            }
        }
        let name = &parent.table.name;
        Err(error!(CHECK_VIOLATION, "no partition of relation \"{name}\" found for row")
            .with_table(name))
    }

    /// Each item is the row to hand over, and what is to follow it. Gives the rows as written.
    async fn write_leaf(
        &self,
        frame: &Frame<'_>,
        leaf: &Leaf,
        write: &Write,
        rows: impl Iterator<Item = (&[Value], &[Value])>,
    ) -> Flow<Vec<Row>> {
        let (relation, mut input) = (self.relation(frame, write.table)?, Buffer::default());
        for (given, following) in rows {
            let mut row = vec![Value::Null; relation.width()];
            leaf.columns.iter().for_each(|&(own, its)| row[its] = given[own].clone());
            if !write.inserts() {
                // The parent's row lacks the hidden columns that the old index entries are found by.
                relation.derive(frame, &mut row)?;
            }
            if !matches!(write.action, Action::Upsert(_) | Action::InsertOrSkip(_)) {
                row.extend_from_slice(following);
            }
            input.push(row);
        }
        let mut written = Vec::new();
        let mut keep = |row: &[Value]| {
            written.push(row.to_vec());
            Ok(true)
        };
        self.write_batch(frame, write, input, &mut keep).await?;
        Ok(written)
    }
}

/// An upsert's expressions are over the old row and the refused one, which only the leaf has. They
/// are moved to its layout here and not by the binder, since their subqueries are planned after that.
fn upsert_of(leaf: &Leaf, whole: &Write, [parent_width, width]: [usize; 2]) -> Write {
    let own = |column| leaf.columns.iter().find(|(own, _)| *own == column).map(|(_, its)| *its);
    let moved = |expr: &Expr| {
        expr.clone().with_columns(|column| {
            let side = column / parent_width * width;
            own(column % parent_width).map_or(Expr::NULL, |its| Expr::Column(side + its))
        })
    };
    let mut write =
        Write { conditions: whole.conditions.iter().map(moved).collect(), ..leaf.write.clone() };
    for (column, value) in &mut write.assignments {
        if let Some((_, given)) = whole.assignments.iter().find(|(it, _)| own(*it) == Some(*column))
        {
            *value = moved(given);
        }
    }
    write
}
