//! Ranges of a distribution column. Hashing scatters neighbouring keys, so a range visits every
//! partition, unless it turns out to cover few enough values or buckets to list when the statement runs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardline_value::{Result, Value};

use super::{Evaluator, Expr};
use crate::catalog::{BucketWidth, ordinal, with_ordinal};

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
    pub fn listed(&self, frame: &Evaluator) -> Result<Option<impl Iterator<Item = Value> + use<>>> {
        let span = Span::evaluate(frame, Some(&self.low), Some(&self.high))?;
        Ok(span.buckets(self.width))
    }
}

impl Span {
    /// It is empty if a bound is NULL.
    pub fn evaluate(frame: &Evaluator, low: Option<&Bound>, high: Option<&Bound>) -> Result<Span> {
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
