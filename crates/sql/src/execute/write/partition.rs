//! Writes of a partitioned table. Each row is handed to the write of the leaf that it belongs in.
//!
//! A leaf is given the row in its own layout, followed by the parent's new row and whatever that
//! was joined with. So its assignments only copy, and `RETURNING` finds the rest again.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use shardline_transaction::Mode;
use shardline_value::Value;

use super::{Batch, WriteMode};
use crate::cache::Relation;
use crate::catalog::Oid;
use crate::error;
use crate::execute::remote::access::{Spot, Verb};
use crate::execute::{Boxed, Buffer, Change, Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{Action, Expr, Leaf, Write};

impl Run {
    /// Keeps the bounds of a table's family as they are, for a statement that has gone by them and
    /// may lock no row. Any change of them alters the root's own space, which is otherwise unused.
    pub(crate) async fn lock_bounds(&self, table: Oid) -> Flow<()> {
        let database = self.view.unscoped().clone();
        let root = database.schema.ancestry(database.schema.table(table)?).last();
        if let Some(root) = root.filter(|it| self.writes.locked_bounds.get() != Some(it.space)) {
            self.txn.lock_reference_rows(root.space, &[&[]], Mode::Shared).await?;
            self.writes.locked_bounds.set(Some(root.space));
        }
        Ok(())
    }

    pub(super) fn write_leaves<'a>(
        &'a self,
        frame: &'a Frame<'_>,
        (write, leaves): (&'a Write, &'a [Leaf]),
        rows: Buffer,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        Box::pin(async move {
            let parent = self.relation(frame, write.table)?;
            let (mut routed, mut taken) = (Vec::new(), BTreeSet::new());
            for old in rows.into_rows() {
                let new = match write.action {
                    Action::Update => self.assign(frame, write, &old).await?,
                    _ => old.clone(),
                };
                let found = match parent.may_have_misplaced_rows && !write.inserts() {
                    true => Box::pin(self.leaf_holding(frame, leaves, &old, &mut taken)).await?,
                    false => None,
                };
                let leaf = match found {
                    Some(leaf) => leaf,
                    None => self.leaf_for(frame, &parent, leaves, &old).await?,
                };
                routed.push((leaf, old, new));
                breathe!(self);
            }
            // Fewer batches, unless `RETURNING` or a trigger would show the order.
            let has_triggers =
                |it: &Write| !it.triggers.before.is_empty() || it.triggers.queue_events();
            if write.returned.is_empty() && !write.parts().any(has_triggers) {
                routed.sort_by_key(|(leaf, ..)| *leaf);
            }
            let mut wants_more = true;
            for batch in routed.chunk_by(|one, next| one.0 == next.0) {
                let (at, leaf) = (batch[0].0, &leaves[batch[0].0]);
                let rows = batch.iter().map(|(_, old, new)| (&old[..], &new[..]));
                let written = match write.action {
                    Action::Update => {
                        self.update_leaf(frame, &parent, (write, leaves, at), rows).await?
                    }
                    Action::Upsert(_) => {
                        let width = self.relation(frame, leaf.write.table)?.width();
                        let upsert = upsert_of(leaf, write, [parent.width(), width]);
                        self.write_leaf(frame, &parent, (leaf, &upsert), rows).await?
                    }
                    _ => {
                        let own = under_policies(leaf, &leaf.write, write);
                        self.write_leaf(frame, &parent, (leaf, &own), rows).await?
                    }
                };
                if write.is_row_by_row && write.action != Action::Delete {
                    let changes = Vec::from_iter(written.iter().map(Change::insert));
                    self.queue_parent_checks(&*self.row_plan(frame, write.table)?, &changes);
                }
                for row in written {
                    wants_more = wants_more && sink(&row)?;
                }
            }
            Ok(wants_more)
        })
    }

    /// The leaf's `BEFORE` triggers have their say before it is settled which rows leave it.
    async fn update_leaf<'r>(
        &self,
        frame: &Frame<'_>,
        parent: &Relation,
        (update, leaves, at): (&Write, &[Leaf], usize),
        rows: impl Iterator<Item = (&'r [Value], &'r [Value])>,
    ) -> Flow<Vec<Row>> {
        let leaf = &leaves[at];
        let write = &*under_policies(leaf, &leaf.write, update);
        let plan = self.row_plan_of(frame, write)?;
        let relation = plan.relation.clone();
        let (input, width) =
            (self.handed_over(frame, &relation, (leaf, write), rows).await?, relation.width());
        let (mut staying, mut leaving) = (Batch::default(), BTreeMap::<_, Vec<_>>::new());
        for mut change in self.propose(frame, write, &relation, input).await?.take() {
            let [Some(old), Some(new)] = &mut change else { continue };
            let whole = |row: &[Value]| handed_back(parent, leaf, width, row);
            match self.leaf_for(frame, parent, leaves, &whole(new)).await? {
                to if to == at => staying.push(change),
                to => {
                    // The `BEFORE` triggers of the next leaf see them.
                    relation.fill_in(frame, &plan.generated, new, |_| false)?;
                    leaving.entry(to).or_default().push((whole(old), whole(new)));
                }
            }
            breathe!(self);
        }
        let mut written = Vec::new();
        for (to, rows) in leaving {
            self.check_may_move(&relation)?;
            let (Some([delete, _]), Some([_, insert])) = (&leaf.moves, &leaves[to].moves) else {
                unreachable!("the leaves of an update can move rows")
            };
            let rows = rows.iter().map(|(old, new)| (&old[..], &new[..]));
            let input = self.handed_over(frame, &relation, (leaf, delete), rows).await?;
            let mut gone = self.propose(frame, delete, &relation, input).await?;
            self.store(frame, delete, &plan, &mut gone, WriteMode::Move).await?;
            let rows =
                gone.iter().flat_map(|[old, _]| old).map(|row| (&row[width..], &row[width..]));
            let insert = under_policies(&leaves[to], insert, update);
            written.extend(self.write_leaf(frame, parent, (&leaves[to], &insert), rows).await?);
        }
        self.complete(frame, write, &plan, &mut staying).await?;
        self.store(frame, write, &plan, &mut staying, WriteMode::Statement).await?;
        let stayed = staying.iter().flat_map(|[_, new]| new);
        written.extend(stayed.map(|row| handed_back(parent, leaf, width, row)));
        Ok(written)
    }

    /// Looks for a row of the parent in every leaf, whatever their bounds. Two leaves may hold equal
    /// rows, so one that the statement has not yet `taken` is preferred.
    async fn leaf_holding(
        &self,
        frame: &Frame<'_>,
        leaves: &[Leaf],
        row: &[Value],
        taken: &mut BTreeSet<(usize, Vec<u8>)>,
    ) -> Flow<Option<usize>> {
        let mut found = None;
        for (position, leaf) in leaves.iter().enumerate() {
            let relation = self.relation(frame, leaf.write.table)?;
            let mut own = vec![Value::Null; relation.width()];
            leaf.columns.iter().for_each(|&(from, to)| own[to] = row[from].clone());
            let Some(stored) = self.as_stored(&relation, &own).await? else { continue };
            if relation.table.visible_columns().all(|(at, _)| stored[at] == own[at]) {
                found = Some(position);
                if taken.insert((position, relation.key(&own).to_vec())) {
                    break;
                }
            }
        }
        Ok(found)
    }

    /// The row of a leaf that has the key of `row`.
    async fn as_stored(&self, relation: &Relation, row: &[Value]) -> Flow<Option<Row>> {
        let probe = Spot::of_row(self, relation, row).access(Verb::Get(Mode::Exclusive));
        let mut found = self.exchange(vec![probe]).await?.into_iter().flat_map(|it| it.into_rows());
        Ok(found.next().map(|stored| relation.decode_whole(&relation.key(row), &stored)))
    }

    async fn leaf_for(
        &self,
        frame: &Frame<'_>,
        parent: &Relation,
        leaves: &[Leaf],
        row: &[Value],
    ) -> Flow<usize> {
        for (position, leaf) in leaves.iter().enumerate() {
            shardline_fiber::step(16);
            if frame.holds(std::slice::from_ref(&leaf.condition), row)? {
                return Ok(position);
            }
        }
        self.lock_bounds(parent.table.id).await?;
        let name = &parent.table.name;
        let error = error!(CHECK_VIOLATION, "no partition of relation \"{name}\" found for row");
        Err(self.about_table(&parent.table, error).into())
    }

    /// Gives the rows as written, in the parent's layout.
    async fn write_leaf<'r>(
        &self,
        frame: &Frame<'_>,
        parent: &Relation,
        (leaf, write): (&Leaf, &Write),
        rows: impl Iterator<Item = (&'r [Value], &'r [Value])>,
    ) -> Flow<Vec<Row>> {
        let relation = self.relation(frame, write.table)?;
        let (input, mut written) =
            (self.handed_over(frame, &relation, (leaf, write), rows).await?, vec![]);
        let mut keep = |row: &[Value]| {
            written.push(handed_back(parent, leaf, relation.width(), row));
            Ok(true)
        };
        self.write_batch(frame, write, input, &mut keep).await?;
        Ok(written)
    }

    /// The input of a leaf's write. Each item is the row to hand over, and what is to follow it.
    async fn handed_over<'r>(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        (leaf, write): (&Leaf, &Write),
        rows: impl Iterator<Item = (&'r [Value], &'r [Value])>,
    ) -> Flow<Buffer> {
        let mut input = Buffer::default();
        for (given, following) in rows {
            let mut row = vec![Value::Null; relation.width()];
            leaf.columns.iter().for_each(|&(own, its)| row[its] = given[own].clone());
            if !write.inserts() {
                // The parent's row lacks the hidden columns that the old index entries are found by.
                // What release 0.2 or an unfinished build has left there cannot be worked out.
                let is_known =
                    relation.outdated.is_empty() && relation.unfinished_indexes().next().is_none();
                let stored = match is_known {
                    true => None,
                    false => Box::pin(self.as_stored(relation, &row)).await?,
                };
                relation.derive_except(frame, &mut row, |_| stored.is_some())?;
                if let Some(stored) = stored {
                    relation.derived.iter().for_each(|&(at, _)| row[at] = stored[at].clone());
                }
            }
            if !matches!(write.action, Action::Upsert(_) | Action::InsertOrSkip(_)) {
                row.extend_from_slice(following);
            }
            input.push(row);
        }
        Ok(input)
    }
}

/// What followed a leaf's row, which is `width` wide, with the leaf's values in it.
fn handed_back(parent: &Relation, leaf: &Leaf, width: usize, row: &[Value]) -> Row {
    let mut whole = row[width..].to_vec();
    whole.resize(whole.len().max(parent.width()), Value::Null);
    leaf.columns.iter().for_each(|&(own, its)| whole[own] = row[its].clone());
    whole
}

/// A leaf's rows are held to the policies of the table that the statement names, and not to its own.
fn under_policies<'w>(leaf: &Leaf, write: &'w Write, whole: &Write) -> Cow<'w, Write> {
    if whole.conditions.is_empty() {
        return Cow::Borrowed(write);
    }
    let own = |column| leaf.column_for(column).map_or(Expr::NULL, Expr::Column);
    let conditions = whole.conditions.iter().map(|it| it.clone().with_columns(own)).collect();
    Cow::Owned(Write { conditions, ..write.clone() })
}

/// An upsert's expressions are over the old row and the refused one, which only the leaf has. They
/// are moved to its layout here and not by the binder, since their subqueries are planned after that.
fn upsert_of(leaf: &Leaf, whole: &Write, [parent_width, width]: [usize; 2]) -> Write {
    let own = |column| leaf.column_for(column);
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
