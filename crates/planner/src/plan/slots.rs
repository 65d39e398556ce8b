//! The numbering of a plan's variables.
//!
//! A slot has a meaning only in one frame, and the statements of a function use the same slots in
//! turn. So a new slot comes only from [`Slots`], and a plan sets its own before it reads them.

use std::collections::BTreeSet;

use super::{Expr, Op, Operator, Plan, Repartition, Route, Slot};

/// Hands out the slots that a statement's parameters and variables have left free.
pub struct Slots(pub usize);

impl Slots {
    /// Those that a piece does not mention. They are free only in a frame of the piece's own.
    pub fn after(piece: &mut Plan) -> Slots {
        let mut free = 0;
        visit_slots(piece, &mut |slot, _| free = free.max(slot.0 + 1));
        Slots(free)
    }

    pub fn take(&mut self) -> Slot {
        self.0 += 1;
        Slot(self.0 - 1)
    }
}

impl Plan {
    /// Fails the statement if this piece would read a variable that it neither sets nor is `given`,
    /// or if the sender would look for one of the piece's `own` to work out `fields`. Both read as NULL.
    pub(super) fn assert_given(&mut self, given: &[Slot], fields: &[Expr], own: &[Slot]) {
        let (mut read, mut set) = (BTreeSet::new(), BTreeSet::from_iter(given.iter().copied()));
        visit_slots(self, &mut |slot, is_set| {
            if is_set { &mut set } else { &mut read }.insert(*slot);
        });
        assert!(read.is_subset(&set), "a piece reads a variable that it is not given");
        let is_own = |it: &Expr| matches!(it, Expr::Variable(slot) if own.contains(slot));
        assert!(
            !fields.iter().any(|it| it.contains(&is_own)),
            "a field is of the piece's variable"
        );
    }
}

/// Visits each mention of a variable in a plan, and says whether that sets it.
pub(super) fn visit_slots(plan: &mut Plan, visitor: &mut dyn FnMut(&mut Slot, bool)) {
    plan.visit_plans_mut(&mut |plan| {
        visit_own_slots(&mut plan.operator, visitor);
        plan.operator.exprs_mut().into_iter().for_each(|expr| visit_slots_in(expr, visitor));
    });
}

fn visit_own_slots(operator: &mut Operator, visitor: &mut dyn FnMut(&mut Slot, bool)) {
    let mut set = |slot: &mut Slot| visitor(slot, true);
    match operator {
        Operator::Let(variables) => variables.iter_mut().for_each(|it| set(&mut it.0)),
        Operator::Join(join) => {
            join.lateral.iter_mut().map(|it| &mut it.0).chain(&mut join.narrowing).for_each(set)
        }
        Operator::Recurse { slot, .. } | Operator::With(slot) | Operator::Measure(slot) => {
            set(slot)
        }
        Operator::CommonTable(slot) => visitor(slot, false),
        Operator::LockRows(lock) => lock.candidates.iter_mut().for_each(set),
        Operator::Gather(gather) => {
            gather.top.iter_mut().for_each(|top| set(&mut top.count));
            if let Route::Walk(walk) = &mut gather.route {
                walk.window.iter_mut().for_each(set);
            }
        }
        Operator::Repartition(role) => match &mut **role {
            Repartition::Pack(hashing) | Repartition::Keep { hashing, .. } => {
                visitor(&mut hashing.pass, false)
            }
            Repartition::Unpack { parcels, pass, .. } => [parcels, pass].into_iter().for_each(set),
            Repartition::IfLarge(_) | Repartition::Weigh => {}
        },
        Operator::Write(write) => {
            let copies = write.escrow.iter_mut().flat_map(|it| it.exprs_mut());
            copies.for_each(|expr| visit_slots_in(expr, visitor));
        }
        Operator::Report { lines, .. } => {
            lines.iter_mut().flat_map(|it| &mut it.slot).for_each(|slot| visitor(slot, false))
        }
        Operator::Values(_)
        | Operator::Scan(_)
        | Operator::System(_)
        | Operator::Expand(..)
        | Operator::Filter(_)
        | Operator::Guard(_)
        | Operator::Project(_)
        | Operator::Aggregate(_)
        | Operator::Window(_)
        | Operator::Order(_)
        | Operator::Distinct(_)
        | Operator::Append
        | Operator::Intersect { .. }
        | Operator::Except { .. }
        | Operator::Triggers(_)
        | Operator::Barrier(_)
        | Operator::Command => {}
    }
}

fn visit_slots_in(expr: &mut Expr, visitor: &mut dyn FnMut(&mut Slot, bool)) {
    expr.visit_mut(&mut |expr| match expr {
        Expr::Variable(slot) | Expr::Apply(Op::Once(slot), _) => visitor(slot, false),
        Expr::Apply(Op::Assign(slot), _) => visitor(slot, true),
        Expr::Apply(Op::Fold { state, row, .. }, _) => {
            [state, row].into_iter().for_each(|it| visitor(it, true))
        }
        Expr::Apply(Op::Subquery(it), _) => it.slots.iter_mut().for_each(|it| visitor(it, true)),
        _ => {}
    });
}
