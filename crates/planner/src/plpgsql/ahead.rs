//! Finds the reads that a function can send all at once as it starts: those that depend only on its
//! arguments, and before which nothing can write.

use shardline_value::Result;

use super::compile::Unit;
use super::program::{FragmentId, Kind, Program};
use crate::plan::{Expr, Op, Operator, Plan, Slot};

/// The reads that can be sent when a call starts, if there are several.
pub fn opening_reads(
    program: &Program,
    units: &[Result<Unit>],
    is_known: impl Fn(Slot) -> bool,
) -> Vec<FragmentId> {
    let plans = units.iter().map_while(|unit| unit.as_ref().ok()?.plan.as_ref());
    let harmless: Vec<&Plan> = plans.take_while(|plan| !may_write(plan)).collect();
    let is_ready = |plan: &Plan| {
        let mut is_ready = matches!(plan.operator, Operator::Gather(_));
        plan.visit_exprs(&mut |expr| {
            is_ready &= !matches!(expr, Expr::Variable(slot) if !is_known(*slot))
        });
        is_ready
    };
    // Fragments are numbered in the order of the text, and the outermost statements run in that order.
    let reads = program.body.iter().filter_map(|statement| match statement.kind {
        Kind::Select { query, .. } if harmless.get(query.0).is_some_and(|plan| is_ready(plan)) => {
            Some(query)
        }
        _ => None,
    });
    let reads: Vec<FragmentId> = reads.collect();
    if reads.len() < 2 || program.is_dynamic { Vec::new() } else { reads }
}

fn may_write(plan: &Plan) -> bool {
    let mut calls = false;
    plan.visit_exprs(&mut |expr| {
        calls |= matches!(expr, Expr::Apply(Op::Routine(_) | Op::Builtin(_), _))
    });
    calls || !plan.is_repeatable()
}
