//! Ranges of a distribution column. Hashing scatters neighbouring keys, so a range visits every
//! partition, unless it turns out to cover few enough values or buckets to list when the statement runs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardline_value::{Result, Value};

use super::{Expr, JoinKind, Operator, Order, Plan, Route, Scan, Slot, Slots};
use crate::catalog::{BucketWidth, Schema, ordinal, with_ordinal};
use crate::execute::Frame;

/// Listing more buckets than this reaches most partitions anyway.
const MOST_LISTED: i128 = 128;

/// A value, and whether it is inside the range that it bounds.
pub type Bound = (Expr, bool);

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ValueRange {
    pub low: Bound,
    pub high: Bound,
    pub width: BucketWidth,
}

/// Reads a range in the order of its values, a window at a time, until it has enough rows.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Walk {
    pub start: Bound,
    pub end: Option<Bound>,
    pub is_descending: bool,
    pub width: BucketWidth,
    /// Says how many rows are enough.
    pub limit: Order,
    /// The variables that the scan takes its inclusive bounds from.
    pub window: [Slot; 2],
}

/// Consecutive values of one type, by their ordinals.
#[derive(Clone)]
pub struct Span {
    like: Value,
    /// Wider than any ordinal, so that nothing overflows.
    pub first: i128,
    pub last: i128,
}

impl ValueRange {
    /// What is hashed for each of its buckets, if they are few.
    pub fn listed(&self, frame: &Frame) -> Result<Option<impl Iterator<Item = Value> + use<>>> {
        let span = Span::evaluate(frame, Some(&self.low), Some(&self.high))?;
        Ok(span.buckets(self.width))
    }
}

impl Span {
    /// It is empty if a bound is NULL.
    pub fn evaluate(frame: &Frame, low: Option<&Bound>, high: Option<&Bound>) -> Result<Span> {
        let mut span = Span { like: Value::Null, first: i64::MIN.into(), last: i64::MAX.into() };
        for (bound, is_low) in [(low, true), (high, false)] {
            let Some((value, is_inclusive)) = bound else { continue };
            span.like = frame.eval(value, &[])?;
            let Some(at) = ordinal(&span.like).map(i128::from) else {
                return Ok(Span { first: 1, last: 0, ..span });
            };
            match is_low {
                true => span.first = at + i128::from(!is_inclusive),
                false => span.last = at - i128::from(!is_inclusive),
            }
        }
        if let Value::Date(_) = span.like {
            (span.first, span.last) =
                (span.first.max(i32::MIN.into()), span.last.min(i32::MAX.into()));
        }
        Ok(span)
    }

    pub fn is_empty(&self) -> bool {
        self.first > self.last
    }

    /// Its first and last values. It must not be empty.
    pub fn ends(&self) -> [Value; 2] {
        [self.first, self.last].map(|at| with_ordinal(&self.like, at as i64))
    }

    /// What is hashed for each of its buckets, if they are few.
    pub fn buckets(&self, width: BucketWidth) -> Option<impl Iterator<Item = Value> + use<>> {
        let [first, last] = [self.first, self.last].map(|at| at.div_euclid(width.units().into()));
        let count = if self.is_empty() { 0 } else { last - first + 1 };
        let like = if width == BucketWidth::ONE { self.like.clone() } else { Value::Int(0) };
        let buckets = (first..first + count).map(move |at| with_ordinal(&like, at as i64));
        (count <= MOST_LISTED).then_some(buckets)
    }

    /// Divides it into `count` values at one end, with the rest of their last bucket, and the others.
    pub fn split(&self, count: i128, width: BucketWidth, is_descending: bool) -> [Span; 2] {
        let width = i128::from(width.units());
        let boundary = match is_descending {
            true => (self.last + 1 - count).div_euclid(width) * width,
            false => (self.first + count + width - 1).div_euclid(width) * width,
        };
        let below = Span { last: self.last.min(boundary - 1), ..self.clone() };
        let above = Span { first: self.first.max(boundary), ..self.clone() };
        if is_descending { [above, below] } else { [below, above] }
    }
}

/// The integers between two bounds, if they are few.
pub fn few_between(low: &(Value, bool), high: &(Value, bool)) -> Option<RangeInclusive<i64>> {
    let first = low.0.as_int()?.checked_add(i64::from(!low.1))?;
    let last = high.0.as_int()?.checked_sub(i64::from(!high.1))?;
    (i128::from(last) - i128::from(first) < MOST_LISTED).then_some(first..=last)
}

/// Makes a [`Walk`] of each `key > x ORDER BY key LIMIT n` in a distributed plan.
pub fn find_walks(schema: &Schema, slots: &mut Slots, plan: &mut Plan) {
    plan.inputs.iter_mut().for_each(|input| find_walks(schema, slots, input));
    if let (Operator::Order(order), [below]) = (&plan.operator, &mut plan.inputs[..])
        && let (Operator::Gather(gather), [piece]) = (&mut below.operator, &mut below.inputs[..])
        && matches!(gather.route, Route::All | Route::Range(_))
        && matches!(&piece.operator, Operator::Order(own) if own.is_partial)
        && order.can_be_shared_out()
        && let Some(key) = order.keys.first()
        && let Some((scan, column)) = source(&mut piece.inputs[0], key.column)
        && let table = &schema.tables[&scan.table]
        && table.distribution_column() == Some(column)
        && scan.key_columns(table).get(scan.prefix.len()) == Some(&column)
        && scan.has_one_prefix()
        && table.is_countable(column)
    {
        let (start, end) =
            if key.is_descending { (&scan.high, &scan.low) } else { (&scan.low, &scan.high) };
        let (Some(start), end) = (start.clone(), end.clone()) else { return };
        let window = [slots.take(), slots.take()];
        [scan.low, scan.high] = window.map(|slot| Some((Expr::Variable(slot), true)));
        let (is_descending, width) = (key.is_descending, table.bucket_width(column));
        let limit = Order { keys: Vec::new(), ..(**order).clone() };
        gather.route =
            Route::Walk(Box::new(Walk { start, end, is_descending, width, limit, window }));
    }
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
