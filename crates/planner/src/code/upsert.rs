//! Compiles `INSERT … ON CONFLICT` of one row, if it can clash only in its primary key, and is then
//! skipped or updated in place.

use std::rc::Rc;

use shardline_store::Mode;

use super::builder::Builder;
use super::{Instruction, Label, Lookup, NewRow, Operand, Registers};
use crate::cache::Relation;
use crate::plan::{Action, Credit, Expr, Scan, Write};

/// It may be left to the general write after it has worked out its values, so those must be repeatable.
pub(super) fn is_by_key(relation: &Relation, write: &Write, values: &[Expr]) -> bool {
    let arbiter = match &write.action {
        Action::InsertOrSkip(arbiters) if arbiters.len() == 1 => arbiters[0],
        Action::Upsert(arbiter) => *arbiter,
        _ => return false,
    };
    let (table, assigned) = (&relation.table, write.assignments.iter().map(|it| &it.1));
    table.indexes[arbiter].space.is_none()
        && !table.indexes[arbiter].is_deferrable()
        && write.is_self_contained(table)
        && !write.tells_updates
        && relation.derived.is_empty()
        && relation.labeled.is_empty()
        && values.iter().all(Expr::is_movable)
        && !assigned.chain(&write.conditions).any(Expr::waits)
}

impl Builder<'_> {
    pub(super) fn upsert(
        &mut self,
        relation: Rc<Relation>,
        write: &Write,
        exprs: &[Expr],
        [skipped, otherwise]: [Label; 2],
    ) -> Vec<Operand> {
        // An update's expressions are over the old row and then the proposed one.
        let (space, width) = (relation.table.space, relation.width());
        let both = self.temporaries(2 * width);
        let result = self.temporaries(width);
        let proposed = Registers { first: both.first + result.count, ..result };
        exprs.iter().zip(proposed.iter()).for_each(|(expr, to)| self.assign(expr, &[], to));
        let row = Rc::new(NewRow {
            relation: relation.clone(),
            values: proposed.operands().into(),
            whole: Some(proposed),
            parents: self.parents(&relation, &proposed.operands()),
            credit: Credit::default(),
        });
        let stays = write.stays_beside_row(&self.database.schema, &relation.table);
        let Some(parents) = row.parents.as_ref().filter(|_| stays) else {
            self.emit(Instruction::Jump(otherwise));
            return result.operands();
        };
        self.checks(relation.checks.iter(), &row.values);
        self.emit(Instruction::Propose { row: row.clone(), otherwise });

        let (free, done) = (self.label(), self.label());
        let lock = |builder: &mut Self, mode| {
            builder.emit(Instruction::Lock { space, mode });
            builder.emit(Instruction::BranchIfFree(free));
        };
        let finish = |builder: &mut Self, row: &[Operand]| {
            for (&from, to) in row.iter().zip(result.iter()) {
                builder.emit(Instruction::Move { from, to });
            }
            builder.emit(Instruction::Jump(done));
        };
        if let Action::Upsert(_) = write.action {
            let scan = Scan::of_table(&relation.table, Mode::Update);
            let scan = Scan { conditions: write.conditions.clone(), ..scan };
            let lookup = Lookup::new(relation.clone(), scan, both);
            let (old, added) = (both.operands(), self.label());
            if let Some(escrow) = write.escrow.clone().map(Box::new) {
                lock(self, Mode::Escrow);
                self.emit(Instruction::Decode { lookup: lookup.clone(), absent: skipped });
                self.emit(Instruction::Add { lookup: lookup.clone(), escrow, done: added });
            }
            lock(self, Mode::Update);
            self.emit(Instruction::Decode { lookup, absent: skipped });
            write.conditions.iter().for_each(|it| self.unless_true(it, &old, skipped));
            let new = self.patch(relation, write, &old);
            finish(self, &new);
            self.place(added);
            finish(self, &old);
        } else {
            lock(self, Mode::Update);
            self.emit(Instruction::Jump(skipped));
        }
        self.place(free);
        self.write_here(&row, parents);
        finish(self, &row.values);
        self.place(done);
        result.operands()
    }
}
