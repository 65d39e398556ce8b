//! Finds each `ORDER BY … LIMIT` whose rows come from many partitions, for `execute::page`.

use serde::{Deserialize, Serialize};

use super::{Bound, Expr, JoinKind, Operator, Order, Plan, Route, Scan, Slot, Slots};
use crate::catalog::{BucketWidth, Schema};

/// Says that only the first rows of a `Gather` are wanted.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Top {
    pub order: Order,
    /// The variable that tells a partition how many rows to yield.
    pub count: Slot,
}

/// Reads a range in the order of its values, a window at a time, until it has enough rows.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Walk {
    pub start: Bound,
    pub end: Option<Bound>,
    pub is_descending: bool,
    pub width: BucketWidth,
    /// The variables that the scan takes its inclusive bounds from.
    pub window: [Slot; 2],
}

/// Takes a distributed plan.
pub fn find_pages(schema: &Schema, slots: &mut Slots, plan: &mut Plan) {
    plan.inputs.iter_mut().for_each(|input| find_pages(schema, slots, input));
    if let (Operator::Order(order), [below]) = (&plan.operator, &mut plan.inputs[..])
        && let (Operator::Gather(gather), [piece]) = (&mut below.operator, &mut below.inputs[..])
        && matches!(gather.route, Route::All | Route::Range(_))
        && order.can_be_shared_out()
        && piece.is_repeatable()
        && let (Operator::Order(partial), Some(key)) = (&mut piece.operator, order.keys.first())
        && partial.is_partial
    {
        let count = slots.take();
        (partial.count, partial.offset) = (Expr::Variable(count), Expr::NULL);
        gather.top = Some(Box::new(Top { order: (**order).clone(), count }));
        if let Some((scan, column)) = source(&mut piece.inputs[0], key.column) {
            scan.limit.iter_mut().for_each(|limit| *limit = Expr::Variable(count));
            if let Some(walk) = walk(schema, slots, (scan, column), order) {
                gather.route = Route::Walk(Box::new(walk));
            }
        }
    }
}

/// For `key > x ORDER BY key` on a distribution column. The scan's bounds become the walk's window.
fn walk(
    schema: &Schema,
    slots: &mut Slots,
    (scan, column): (&mut Scan, usize),
    order: &Order,
) -> Option<Walk> {
    let (table, is_descending) = (&schema.tables[&scan.table], order.keys[0].is_descending);
    let is_bounded =
        scan.has_one_prefix() && scan.key_columns(table).get(scan.prefix.len()) == Some(&column);
    if !is_bounded || table.distribution_column() != Some(column) || !table.is_countable(column) {
        return None;
    }
    let (start, end) =
        if is_descending { (&scan.high, &scan.low) } else { (&scan.low, &scan.high) };
    let (start, end, window) = (start.clone()?, end.clone(), [slots.take(), slots.take()]);
    [scan.low, scan.high] = window.map(|slot| Some((Expr::Variable(slot), true)));
    Some(Walk { start, end, is_descending, width: table.bucket_width(column), window })
}

/// The scan and its column that a column is copied from, if each row comes of one row of that scan.
fn source(plan: &mut Plan, column: usize) -> Option<(&mut Scan, usize)> {
    let column = match &mut plan.operator {
        Operator::Scan(scan) => return Some((scan, column)),
        Operator::Filter(_) => column,
        Operator::Project(exprs) => exprs[column].as_column()?,
        Operator::Join(join) if join.kind != JoinKind::Full && column < plan.inputs[0].width => {
            column
        }
        _ => return None,
    };
    source(&mut plan.inputs[0], column)
}
