//! The instructions that check and insert one row, whose values are in registers.

use std::mem::take;
use std::ops::Index;

use shardline_planner::code::{Code, Insert, NewRow, Operand};
use shardline_transaction::PartitionId;
use shardline_value::{Result, Value};

use super::Machine;
use crate::catalog::BucketWidth;
use crate::execute::write::Insertion;
use crate::execute::{Change, Flow, ShortRow, WriteMode, boxed};
use crate::plan::{ChangeKind, Credit, Operator, Plan};

/// A row whose values are wherever they were worked out.
struct Scattered<'a> {
    operands: &'a [Operand],
    registers: &'a [Value],
    constants: &'a [Value],
}

impl Index<usize> for Scattered<'_> {
    type Output = Value;

    #[inline]
    fn index(&self, column: usize) -> &Value {
        self.operands[column].read(self.registers, self.constants)
    }
}

impl Machine<'_> {
    #[inline(never)]
    pub(super) fn check(&mut self, row: &NewRow, not_null: &[Operand], code: &Code) -> Result<()> {
        self.run.check_current(&self.frame, row.plan.relation.table.id)?;
        if take(&mut self.is_checked) && !not_null.iter().any(|&it| self.get(it, code).is_null()) {
            return Ok(());
        }
        let values: ShortRow = self.copies(&row.values, code);
        self.run.check_row(&self.frame, &row.plan, ChangeKind::Insert, &values)
    }

    /// The partition that a row belongs in. `None` for a reference table.
    #[inline]
    fn home_of(&mut self, row: &NewRow, code: &Code) -> Option<PartitionId> {
        let table = &row.plan.relation.table;
        let column = table.distribution_column()?;
        Some(match table.bucket_width(column) {
            BucketWidth::ONE => self.partition_of(row.values[column], code),
            width => self.run.partition_in(width, self.get(row.values[column], code)),
        })
    }

    #[inline(never)]
    pub(super) fn propose(&mut self, row: &NewRow, code: &Code) -> bool {
        let is_here = self.home_of(row, code).is_some_and(|it| Some(it) == self.run.here);
        let (registers, constants) = (self.frame.registers_mut(), &code.constants);
        let values = Scattered { operands: &row.values, registers, constants };
        self.bytes.clear();
        row.plan.relation.append_key(&values, &mut self.bytes);
        is_here
    }

    /// Returns false, with nothing written, if it is for [`Machine::insert`].
    #[inline]
    pub(super) fn try_to_insert(&mut self, insert: &Insert, code: &Code) -> Flow<bool> {
        let Some(home) = self.home_of(&insert.row, code) else { return Ok(false) };
        self.try_to_insert_in(home, insert, &insert.credit, code)
    }

    #[inline(never)]
    fn try_to_insert_in(
        &mut self,
        home: PartitionId,
        Insert { row, edits, .. }: &Insert,
        credit: &Credit,
        code: &Code,
    ) -> Flow<bool> {
        // The list is that of the schema which the code was compiled for.
        let (Some(effects), true) = (edits, self.run.is_planned_for(&self.frame)) else {
            return Ok(false);
        };
        let (relation, registers) = (&*row.plan.relation, self.frame.registers_mut());
        let row = &Scattered { operands: &row.values, registers, constants: &code.constants };
        let insertion = Insertion { relation, effects, row, home, credit };
        self.run.try_to_insert(insertion, |space, key| self.patched.is(space, key), &mut self.bytes)
    }

    /// By the general write.
    pub(super) async fn insert(&mut self, insert: &Insert, code: &Code) -> Flow<()> {
        let Insert { row, credit, .. } = insert;
        let values: ShortRow = self.copies(&row.values, code);
        let (table, changes) = (row.plan.relation.table.id, [Change::insert(&values)]);
        boxed(|| self.run.apply_effects(&self.frame, table, &changes, credit, WriteMode::Statement))
            .await
    }

    /// For a plan that is one insert. A block's pieces also tell their partitions of its statement.
    #[inline(never)]
    pub(super) fn may_defer_insert(&self, plan: &Plan) -> bool {
        let run = self.run;
        matches!(&plan.operator, Operator::Gather(gather) if run.may_defer(&gather.credit))
            && run.here.is_some()
            && !run.modes.read_only
            && !run.has_older_references()
    }

    /// Returns false, with nothing done, if the plan must be sent instead.
    #[inline(never)]
    pub(super) fn defer_insert(&mut self, insert: &Insert, plan: &Plan, code: &Code) -> Flow<bool> {
        let home = self.home_of(&insert.row, code).filter(|&it| Some(it) != self.run.here);
        let (Some(home), Operator::Gather(gather)) = (home, &plan.operator) else {
            return Ok(false);
        };
        let is_deferred = self.try_to_insert_in(home, insert, &gather.credit, code)?;
        if is_deferred {
            // Another run may send the piece instead, which draws its seed.
            self.run.context().random();
        }
        Ok(is_deferred)
    }
}
