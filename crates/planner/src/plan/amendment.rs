//! Recognizes updates that would get an escrow lock, but for assignments such as `updated_at = now()`.
//!
//! Such an assignment takes nothing from the row, and nothing else in the statement or the table depends on
//! its column. So blocks that make the same ones can share the row's lock, and apply them as they commit.

use super::{Action, Escrow, Expr, RowEffect, RowPlan, Write};

pub struct Amendment {
    /// Of the other assignments.
    pub escrow: Escrow,
    /// A bit for the place of each assigned column in the stored row.
    pub places: u64,
}

impl Amendment {
    /// For an update in place that has no escrow lock.
    pub fn recognize(plan: &RowPlan, write: &Write, guards: &[Expr]) -> Option<Amendment> {
        let relation = &plan.relation;
        let (blind, others): (Vec<_>, Vec<_>) =
            write.assignments.iter().cloned().partition(|(_, value)| value.is_steady());
        let is_blind = |column: &usize| blind.iter().any(|it| it.0 == *column);
        let exprs =
            others.iter().map(|it| &it.1).chain(guards).chain(plan.conditions_in_place(write));
        let read = Vec::from_iter(exprs.flat_map(Expr::columns).chain(write.returned.clone()));
        let is_simple = write.action == Action::UpdateInPlace
            && !(blind.is_empty() || others.is_empty() || write.is_shared)
            && write.triggers.is_empty()
            // An event needs the row as it was before, which is not known until the commit.
            && plan.effects_in_place.iter().all(|it| matches!(it, RowEffect::Row))
            && !relation.labeled.iter().any(|it| is_blind(&it.0))
            && !read.iter().any(is_blind);
        is_simple.then_some(())?;
        let mut places = 0;
        for (column, _) in &blind {
            let place = relation.stored.iter().position(|it| it == column)?;
            places |= 1_u64.checked_shl(place.try_into().ok()?)?;
        }
        let additions = Write { assignments: others, ..write.clone() };
        Some(Amendment { escrow: Escrow::recognize(plan, &additions, guards).ok()?, places })
    }
}
