//! Ranges of an integer distribution column. Hashing scatters neighbouring keys, so a range visits
//! every partition, unless it turns out short enough to list its values when the statement runs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardline_value::{Result, Value};

use super::Expr;
use crate::execute::Frame;

/// Listing more values than this reaches most partitions anyway, and takes a lock for each value.
const MOST_LISTED: i128 = 128;

/// Two bounds, and whether each is inclusive.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct IntegerRange {
    pub low: (Expr, bool),
    pub high: (Expr, bool),
}

impl IntegerRange {
    /// Its values, if they are few.
    pub fn listed(&self, frame: &Frame) -> Result<Option<RangeInclusive<i64>>> {
        let low = (frame.eval(&self.low.0, &[])?, self.low.1);
        let high = (frame.eval(&self.high.0, &[])?, self.high.1);
        Ok(few_between(&low, &high))
    }

    pub fn bounds(&self) -> [&Expr; 2] {
        [&self.low.0, &self.high.0]
    }
}

/// The integers between two bounds, if they are few.
pub fn few_between(low: &(Value, bool), high: &(Value, bool)) -> Option<RangeInclusive<i64>> {
    let first = low.0.as_int()?.checked_add(i64::from(!low.1))?;
    let last = high.0.as_int()?.checked_sub(i64::from(!high.1))?;
    (i128::from(last) - i128::from(first) < MOST_LISTED).then_some(first..=last)
}
