//! Compiles the insert, the update in place and the upsert of one row, from its table's [`RowPlan`].
//!
//! Derived columns and checks become instructions. The effects stay a list, which the executor applies.

use std::rc::Rc;

use shardline_store::Mode;

use super::builder::Builder;
use super::{Addition, Insert, Instruction, Label, Lookup, NewRow, Operand, Patch, Registers};
use crate::plan::{Action, ChangeKind, Credit, Expr, Locality, RowCheck, RowPlan, Scan, Write};

/// It may be left to the general write after it has worked out its values, so those must be repeatable.
pub(super) fn may_upsert(plan: &RowPlan, write: &Write, values: &[Expr]) -> bool {
    let assigned = write.assignments.iter().map(|it| &it.1);
    plan.upserts_in_place(write)
        && plan.edits_of_insert().is_some()
        && values.iter().all(Expr::is_movable)
        && !assigned.chain(&write.conditions).any(Expr::waits)
}

impl Builder<'_> {
    pub(super) fn insert(&mut self, plan: &Rc<RowPlan>, exprs: &[Expr]) -> Vec<Operand> {
        let mut row = self.values(exprs, &[]);
        self.check_new(plan, &mut row);
        let insert = self.finish_new(plan, &mut row);
        self.emit(Instruction::Insert(insert));
        row
    }

    /// For a row of another partition, with nothing to go beside it. Goes on if it is not deferred.
    pub(super) fn defer_insert(
        &mut self,
        fragment: u32,
        plan: &Rc<RowPlan>,
        exprs: &[Expr],
        end: Label,
    ) {
        let conditions = plan.checks_for(ChangeKind::Insert).filter_map(RowCheck::condition);
        // Its values may be worked out again, by the piece that is sent instead.
        let is_repeatable = exprs.iter().chain(conditions.map(|it| &it.expr)).all(Expr::is_movable);
        let edits = plan.edits_of_insert().filter(|_| is_repeatable);
        if !edits.is_some_and(|all| all.iter().all(|it| it.locality() == Locality::Row)) {
            return;
        }
        let otherwise = self.label();
        self.emit(Instruction::EnterDeferred { fragment, otherwise });
        let mut row = self.values(exprs, &[]);
        self.check_new(plan, &mut row);
        let insert = self.finish_new(plan, &mut row);
        self.emit(Instruction::Defer { insert, fragment, otherwise });
        self.emit(Instruction::Found(end));
        self.place(otherwise);
    }

    pub(super) fn update(
        &mut self,
        plan: &Rc<RowPlan>,
        write: &Write,
        scan: &Scan,
        absent: Label,
    ) -> Vec<Operand> {
        let lookup = self.lookup(plan.relation.clone(), scan, absent);
        let (space, done) = (plan.relation.table.space, self.label());
        if write.escrow.is_some() {
            self.emit(Instruction::Lock { space, mode: Mode::Escrow });
            self.add(plan, write, &lookup, [absent, done]);
        }
        self.emit(Instruction::Lock { space, mode: Mode::Update });
        let old = self.decode(&lookup, absent);
        let new = self.patch(plan, write, &old);
        self.place(done);
        // Nothing reads a counter that escrow has changed.
        if write.escrow.is_some() { old } else { new }
    }

    pub(super) fn upsert(
        &mut self,
        plan: &Rc<RowPlan>,
        write: &Write,
        exprs: &[Expr],
        [skipped, otherwise]: [Label; 2],
    ) -> Vec<Operand> {
        // An update's expressions are over the old row and then the proposed one.
        let (table, width) = (&plan.relation.table, plan.relation.width());
        let both = self.temporaries(2 * width);
        let result = self.temporaries(width);
        let proposed = Registers { first: both.first + result.count, ..result };
        exprs.iter().zip(proposed.iter()).for_each(|(expr, to)| self.assign(expr, &[], to));
        let mut row = proposed.operands();
        self.check_new(plan, &mut row);
        self.move_row(&row, proposed);
        let new_row = Box::new(NewRow { plan: plan.clone(), values: row[..].into() });
        self.emit(Instruction::Propose { row: new_row, otherwise });

        let (free, done) = (self.label(), self.label());
        let lock = |builder: &mut Self, mode| {
            builder.emit(Instruction::Lock { space: table.space, mode });
            builder.emit(Instruction::BranchIfFree(free));
        };
        let finish = |builder: &mut Self, row: &[Operand]| {
            builder.move_row(row, result);
            builder.emit(Instruction::Jump(done));
        };
        if let Action::Upsert(_) = write.action {
            let scan =
                Scan { conditions: write.guards().to_vec(), ..Scan::of_table(table, Mode::Update) };
            let lookup = Lookup::new(plan.relation.clone(), scan, both);
            let (old, added) = (both.operands(), self.label());
            if write.escrow.is_some() {
                lock(self, Mode::Escrow);
                self.add(plan, write, &lookup, [skipped, added]);
            }
            lock(self, Mode::Update);
            self.emit(Instruction::Decode { lookup, absent: skipped });
            write.guards().iter().for_each(|it| self.unless_true(it, &old, skipped));
            let new = self.patch(plan, write, &old);
            finish(self, &new);
            self.place(added);
            finish(self, &old);
        } else {
            lock(self, Mode::Update);
            self.emit(Instruction::Jump(skipped));
        }
        self.place(free);
        let insert = self.finish_new(plan, &mut row);
        self.emit(Instruction::Insert(insert));
        finish(self, &row);
        self.place(done);
        result.operands()
    }

    fn move_row(&mut self, row: &[Operand], to: Registers) {
        for (&from, to) in row.iter().zip(to.iter()).filter(|it| *it.0 != it.1.into()) {
            self.emit(Instruction::Move { from, to });
        }
    }

    /// Gives a new row its generated columns, and checks it.
    fn check_new(&mut self, plan: &Rc<RowPlan>, row: &mut [Operand]) {
        self.relabel(plan, row);
        for (column, value) in &*plan.generated {
            row[*column] = self.value(value, row);
        }
        let not_null = self.checks(plan.checks_for(ChangeKind::Insert), row);
        let row = Box::new(NewRow { plan: plan.clone(), values: (*row).into() });
        self.emit(Instruction::Check { row, not_null });
    }

    /// Gives a new row the values that its indexes need, once it is known that it will be stored.
    fn finish_new(&mut self, plan: &Rc<RowPlan>, row: &mut [Operand]) -> Box<Insert> {
        for (column, value) in &*plan.index_values {
            let (to, end) = (self.temporary(), self.label());
            if let Some(condition) = plan.relation.condition_of(*column) {
                self.assign(&Expr::NULL, &[], to);
                self.unless_true(&Expr::Column(condition), row, end);
            }
            self.assign(value, row, to);
            self.place(end);
            row[*column] = to.into();
        }
        let row = NewRow { plan: plan.clone(), values: (*row).into() };
        Box::new(Insert { row, edits: plan.edits_of_insert(), credit: Credit::default() })
    }

    /// Tries an update's additions on the row that has just been read under an escrow lock.
    fn add(&mut self, plan: &Rc<RowPlan>, write: &Write, lookup: &Rc<Lookup>, exits: [Label; 2]) {
        let ([absent, done], Some(escrow)) = (exits, write.escrow.clone()) else { return };
        self.emit(Instruction::Decode { lookup: lookup.clone(), absent });
        let addition = Box::new(Addition { plan: plan.clone(), escrow });
        self.emit(Instruction::Add { lookup: lookup.clone(), addition, done });
    }

    /// Overwrites the row that has just been read, which `old` starts with.
    fn patch(&mut self, plan: &Rc<RowPlan>, write: &Write, old: &[Operand]) -> Vec<Operand> {
        let mut new = old[..plan.relation.width()].to_vec();
        for (column, value) in &write.assignments {
            new[*column] = self.value(value, old);
        }
        self.relabel(plan, &mut new);
        let not_null = self.checks(plan.checks_in_place(write), &new);
        let values = (0..new.len()).map(|at| write.assigns_any(&[at]).then_some(new[at])).collect();
        let kind = write.kind_of_update().expect("it updates");
        self.emit(Instruction::Patch(Box::new(Patch {
            plan: plan.clone(),
            kind,
            values,
            not_null,
        })));
        new
    }

    /// See [`Relation::relabel`](crate::cache::Relation::relabel).
    fn relabel(&mut self, plan: &RowPlan, row: &mut [Operand]) {
        for (column, current) in &plan.relation.labeled {
            if row[*column] != Operand::NULL {
                row[*column] = self.value(current, row);
            }
        }
    }

    /// Only passes a row. One that is not passed is checked in the general way, which has the errors.
    /// Returns the values that the next instruction must still test for NULL.
    fn checks<'c>(
        &mut self,
        checks: impl Iterator<Item = &'c RowCheck>,
        row: &[Operand],
    ) -> Box<[Operand]> {
        let (mut not_null, mut conditions) = (Vec::new(), Vec::new());
        for check in checks {
            match check {
                RowCheck::NotNull(column) => not_null.push(row[*column]),
                RowCheck::Condition(condition) => conditions.push(&condition.expr),
            }
        }
        let (start, end) = (self.position(), self.label());
        if conditions.iter().all(|it| it.is_movable()) {
            conditions.into_iter().for_each(|it| self.if_false(it, row, end));
            self.emit(Instruction::Checked);
            self.code.checks.push(start..self.position());
        }
        self.place(end);
        not_null.into()
    }
}
