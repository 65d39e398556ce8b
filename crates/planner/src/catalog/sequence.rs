//! A sequence's definition, and the numbers that it gives.

use serde::{Deserialize, Serialize};
use shardline_value::{Result, Type};

use super::Oid;
use crate::bail;

/// Its `n`th number is `first + n * increment`, where `n` comes from a counter of the cluster.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Sequence {
    pub id: Oid,
    pub name: String,
    pub namespace: Oid,
    pub ty: Type,
    /// Counters cannot be set back, so a restart takes a new one.
    pub counter: u64,
    pub first: i128,
    /// Whether the number before `first` counts as used, as after `setval`.
    pub is_called: bool,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cache: u64,
    pub cycles: bool,
    /// The table and column that it is dropped with.
    pub owner: Option<(Oid, usize)>,
}

impl Sequence {
    /// The number after `count` others.
    pub fn number(&self, count: u64) -> Result<i64> {
        let Sequence { name, min, max, .. } = self;
        let step = i128::from(self.increment);
        let (start, end, limit) =
            if step > 0 { (*min, *max, "maximum") } else { (*max, *min, "minimum") };
        let fitting = |from: i128| ((i128::from(end) - from + step) / step).max(0);
        let number = match i128::from(count) - fitting(self.first) {
            ..0 => self.first + i128::from(count) * step,
            beyond if self.cycles => i128::from(start) + beyond % fitting(start.into()) * step,
            _ => bail!(
                SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached {limit} value of sequence \"{name}\" ({end})"
            ),
        };
        Ok(number as i64)
    }

    /// The last number if so many have been taken, or else the next one, and which it is.
    pub fn state_after(&self, taken: u64) -> (i64, bool) {
        let end = if self.increment > 0 { self.max } else { self.min };
        match taken.checked_sub(1) {
            Some(last) => (self.number(last).unwrap_or(end), true),
            None if self.is_called => ((self.first - i128::from(self.increment)) as i64, true),
            None => self.number(0).map_or((end, true), |next| (next, false)),
        }
    }

    pub fn is_before(&self, one: i64, other: i64) -> bool {
        if self.increment > 0 { one < other } else { one > other }
    }

    /// How many of its numbers come no later than this one.
    pub fn count_through(&self, number: i64) -> u64 {
        let step = i128::from(self.increment);
        let count = ((i128::from(number) - self.first) * step.signum()).div_euclid(step.abs()) + 1;
        count.clamp(0, u64::MAX.into()) as u64
    }

    /// The counter must be random because a rollback does not set one back: a number from the schema
    /// would be handed out again, and its counter would have been used.
    pub fn restart(&mut self, counter: u64, first: i128) {
        (self.counter, self.first, self.is_called) = (counter, first, false);
    }

    /// The next number is the one after `value` if that `is_used`, else `value` itself.
    pub fn go_on_from(&mut self, counter: u64, (value, is_used): (i64, bool)) {
        self.restart(counter, i128::from(value) + if is_used { self.increment.into() } else { 0 });
        self.is_called = is_used;
    }

    pub fn counts_like(&self, other: &Sequence) -> bool {
        let rules = |it: &Sequence| (it.increment, it.min, it.max, it.cycles);
        rules(self) == rules(other)
    }
}
