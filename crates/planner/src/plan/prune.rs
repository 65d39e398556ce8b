//! Finds the columns that nobody reads, so that they are neither decoded, computed nor sent.
//! They stay in the rows as NULL, which spares renumbering the others.

use super::{Edge, Expr, Operator, Plan};

/// `wanted` says which of the plan's columns are read above it.
pub fn prune(plan: &mut Plan, mut wanted: Vec<bool>) {
    let width = plan.inputs.first().map_or(0, |input| input.width);
    match &mut plan.operator {
        Operator::Scan(scan) => {
            mark(&mut wanted, &scan.conditions);
            scan.wanted = wanted;
            return;
        }
        Operator::Project(exprs) => {
            for (expr, is_wanted) in exprs.iter_mut().zip(wanted) {
                if !is_wanted && !expr.is_volatile() {
                    *expr = Expr::NULL;
                }
            }
            wanted = vec![false; width];
            mark(&mut wanted, &*exprs);
        }
        Operator::Filter(exprs) | Operator::Expand(_, exprs) => {
            wanted.truncate(width);
            mark(&mut wanted, &*exprs);
        }
        Operator::Order(order) => order.keys.iter().for_each(|key| wanted[key.column] = true),
        Operator::LockRows(lock) => {
            let sorted = lock.order.keys.iter().map(|key| &key.column);
            lock.marks.iter().chain(sorted).for_each(|&column| wanted[column] = true);
        }
        Operator::Distinct(columns) => columns.iter().for_each(|&column| wanted[column] = true),
        Operator::Window(window) => {
            wanted.truncate(width);
            let ranges = [&window.arguments, &window.partition, &window.order];
            let read = ranges.into_iter().cloned().flatten().chain(window.filter);
            read.for_each(|column| wanted[column] = true);
            for edge in window.frame {
                if let Edge::Value { column, .. } = edge {
                    wanted[column..=column + 1].fill(true);
                }
            }
        }
        Operator::Join(join) => {
            wanted.resize(width + plan.inputs[1].width, false);
            mark(&mut wanted, &join.conditions);
            let mut right = wanted.split_off(width);
            mark(&mut right, join.keys.iter().map(|(_, key)| key));
            mark(&mut wanted, join.keys.iter().map(|(key, _)| key));
            mark(&mut wanted, join.lateral.iter().map(|(_, value)| value));
            plan.inputs[1..].iter_mut().for_each(|input| prune(input, right.clone()));
            return prune(&mut plan.inputs[0], wanted);
        }
        Operator::Write(write) => {
            write.returned = (0..wanted.len()).filter(|&column| wanted[column]).collect();
            write.returned.extend(&write.triggers.columns_read);
            wanted = vec![true; width];
        }
        Operator::With(_) => {
            let whole = vec![true; width];
            prune(&mut plan.inputs[0], whole);
            return prune(&mut plan.inputs[1], wanted);
        }
        Operator::Append
        | Operator::Barrier(_)
        | Operator::Guard(_)
        | Operator::Triggers(_)
        | Operator::Command
        | Operator::Let(_)
        | Operator::Gather(_) => {}
        Operator::Values(_)
        | Operator::CommonTable(_)
        | Operator::System(_)
        | Operator::Measure(_)
        | Operator::Repartition(_)
        | Operator::Report { .. }
        | Operator::Aggregate(_)
        | Operator::Intersect { .. }
        | Operator::Except { .. }
        | Operator::Recurse { .. } => wanted = vec![true; width],
    }
    plan.inputs.iter_mut().for_each(|input| prune(input, wanted.clone()));
}

fn mark<'a>(wanted: &mut [bool], exprs: impl IntoIterator<Item = &'a Expr>) {
    exprs.into_iter().flat_map(Expr::columns).for_each(|column| wanted[column] = true);
}
