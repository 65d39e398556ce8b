//! Updates of rows that are named by key, and that no index or foreign key is concerned with.
//! Only the columns that matter are decoded; the others are copied as they are.

use shardline_store::Space;
use shardline_transaction::Mode;
use shardline_value::{Result, Value};
use smallvec::SmallVec;

use super::escrow::Tried;
use crate::cache::Relation;
use crate::execute::read::scan::append_key;
use crate::execute::remote::access::ROWS_AN_ACCESS;
use crate::execute::{Change, Flow, Frame, Run, Sink, breathe, nulls};
use crate::plan::{ChangeKind, RowCheck, RowPlan, Scan, Write};

impl Run {
    pub(crate) async fn update_in_place(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        scan: &Scan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_writable("UPDATE")?;
        let plan = self.row_plan_of(frame, write)?;
        if !scan.is_point(&plan.relation.table) {
            return Box::pin(self.update_listed(frame, &plan, write, scan, sink)).await;
        }
        let mut key = self.engine.pool().bytes();
        let wants_more = !append_key(frame, scan, &mut key)?
            || self.update_row(frame, &plan, write, scan, &mut key, sink).await?;
        self.engine.pool().keep_bytes(key);
        Ok(wants_more)
    }

    async fn update_listed(
        &self,
        frame: &Frame<'_>,
        plan: &RowPlan,
        write: &Write,
        scan: &Scan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut wants_more = true;
        // Every row is changed, whether or not anyone still wants to see it.
        let mut pass = |row: &[Value]| {
            wants_more = wants_more && sink(row)?;
            Ok(true)
        };
        for mut key in self.listed_keys(frame, scan, &plan.relation.table)? {
            self.update_row(frame, plan, write, scan, &mut key, &mut pass).await?;
            breathe!(self, ROWS_AN_ACCESS);
        }
        Ok(wants_more)
    }

    /// Only another write of the same statement can have, since no function is concerned.
    async fn has_changed(&self, space: Space, write: &Write, key: &[u8]) -> Flow<bool> {
        let mode = if write.escrow.is_some() { Mode::Escrow } else { Mode::Update };
        self.get(space, key, mode).await?;
        Ok(self.txn.overwritten(space, key).is_some())
    }

    /// `bytes` holds the key, and is used for the new row too.
    async fn update_row(
        &self,
        frame: &Frame<'_>,
        plan: &RowPlan,
        write: &Write,
        scan: &Scan,
        bytes: &mut Vec<u8>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let relation = &*plan.relation;
        let (space, wanted) = (relation.table.space, |column: usize| scan.wanted[column]);
        if write.is_shared && Box::pin(self.has_changed(space, write, bytes)).await? {
            return Ok(true);
        }
        let mut row = nulls(relation.width());
        if let Some(escrow) = &write.escrow {
            match self
                .add_in_escrow(frame, plan, (escrow, &scan.conditions), bytes, wanted, &mut row)
                .await?
            {
                // No trigger reads the columns that have changed.
                Tried::Done if write.triggers.queue_events() => {
                    let first = self.events.count();
                    Box::pin(self.after_update(write, relation, &row, &row)).await?;
                    self.mark_partial_rows(write, first);
                    return Ok(sink(&row)?);
                }
                Tried::Done => return Ok(sink(&row)?),
                Tried::Absent => return Ok(true),
                Tried::Refused => {}
            }
        }
        let Some((stored, lock)) = self.get_to_change(space, bytes, Mode::Update).await? else {
            return Ok(true);
        };
        // Its function may have been replaced by the time that a deferred trigger fires.
        let is_whole = self.has_deferrable_trigger(write);
        relation.decode(bytes, &stored, |column| is_whole || wanted(column), &mut row);
        if !frame.holds(&scan.conditions, &row)? {
            return Ok(true);
        }
        let old = write.triggers.queue_events().then(|| row.to_vec());
        let is_allowed = assign(frame, plan, write, &mut row)?;
        let key_length = bytes.len();
        relation.append_changed(&stored, |at| write.assigns_any(&[at]).then(|| &row[at]), bytes);
        self.replace_row(
            frame,
            (plan, ChangeKind::Update),
            (&stored, &lock),
            bytes.split_at(key_length),
            is_allowed,
        )?;
        if let Some(old) = old {
            Box::pin(self.after_update(write, relation, &old, &row)).await?;
        }
        Ok(sink(&row)?)
    }

    async fn after_update(
        &self,
        write: &Write,
        relation: &Relation,
        old: &[Value],
        new: &[Value],
    ) -> Flow<()> {
        let first = self.events.count();
        self.after_rows(write, relation, &[Change { old: Some(old), new: Some(new) }], first).await
    }
}

/// Changes a row of which only the columns that matter are known. Says whether the constraints on
/// the changed columns hold.
fn assign(frame: &Frame, plan: &RowPlan, write: &Write, row: &mut [Value]) -> Result<bool> {
    let mut values = SmallVec::<[Value; 4]>::new();
    for (_, value) in &write.assignments {
        values.push(frame.eval(value, row)?);
    }
    for ((column, _), value) in write.assignments.iter().zip(&mut values) {
        std::mem::swap(&mut row[*column], value);
    }
    plan.relation.relabel(frame, row)?;
    Ok(plan.checks_in_place(write).all(|check| match check {
        RowCheck::NotNull(column) => !row[*column].is_null(),
        RowCheck::Condition(it) => {
            frame.eval(&it.expr, row).is_ok_and(|value| value.as_bool() != Some(false))
        }
    }))
}
