//! Buckets: runs of consecutive values of a distribution column, each hashed as one.

use serde::{Deserialize, Serialize};
use shardline_value::{Interval, Result, Type, Value, key};

use crate::bail;

const MICROS_A_DAY: i64 = 86_400_000_000;

/// How many consecutive values share a bucket: integers, days of a date, or microseconds of a timestamp.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct BucketWidth(i64);

/// What lies between one value of a type and the next.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Unit {
    One,
    Day,
    Microsecond,
}

impl Unit {
    /// `None` if the type's values cannot be counted through.
    pub fn of(ty: Type) -> Option<Unit> {
        match ty.base() {
            Type::DATE => Some(Unit::Day),
            Type::TIMESTAMP | Type::TIMESTAMPTZ => Some(Unit::Microsecond),
            _ => ty.is_integer().then_some(Unit::One),
        }
    }
}

impl BucketWidth {
    /// Each value is hashed by itself. It is the only width for a type without a [`Unit`].
    pub const ONE: BucketWidth = BucketWidth(1);

    pub fn new(units: i64, ty: Type) -> Result<BucketWidth> {
        if Unit::of(ty).is_none() {
            bail!(
                DATATYPE_MISMATCH,
                "only an integer, a date or a timestamp can be put in buckets"
            );
        } else if units < 1 {
            bail!(INVALID_PARAMETER_VALUE, "bucket width must be greater than zero");
        }
        Ok(BucketWidth(units))
    }

    /// From a number for an integer column, or an interval for a column of time.
    pub fn from_argument(width: &Value, ty: Type) -> Result<BucketWidth> {
        let units = match (width, Unit::of(ty)) {
            (_, None) => 0,
            (Value::Int(count), Some(Unit::One)) => *count,
            (Value::Interval(Interval { months: 0, days, micros }), Some(Unit::Microsecond)) => {
                i64::from(*days).saturating_mul(MICROS_A_DAY).saturating_add(*micros)
            }
            (Value::Interval(Interval { months: 0, days, micros: 0 }), Some(Unit::Day)) => {
                (*days).into()
            }
            (Value::Interval(_), Some(Unit::Day | Unit::Microsecond)) => bail!(
                INVALID_PARAMETER_VALUE,
                "bucket width cannot have months or years, nor less than days for a date"
            ),
            _ => bail!(
                DATATYPE_MISMATCH,
                "bucket width must be a number for an integer, and an interval for a date or a timestamp"
            ),
        };
        BucketWidth::new(units, ty)
    }

    /// The reverse, as SQL.
    pub fn argument(self, ty: Type) -> String {
        match Unit::of(ty) {
            Some(Unit::Day) => format!("interval '{} days'", self.0),
            Some(Unit::Microsecond) => format!("interval '{} microseconds'", self.0),
            Some(Unit::One) | None => self.0.to_string(),
        }
    }

    pub fn units(self) -> i64 {
        self.0
    }

    /// What is hashed in a value's place: the number of its bucket, unless it has that to itself.
    #[inline]
    pub fn bucket(self, value: &Value) -> Option<Value> {
        let ordinal = ordinal(value).filter(|_| self != BucketWidth::ONE)?;
        Some(Value::Int(ordinal.div_euclid(self.0)))
    }

    #[inline]
    pub fn hash(self, value: &Value) -> u64 {
        key::distribution_hash(self.bucket(value).as_ref().unwrap_or(value))
    }
}

/// A value's position among those of its type, in its [`Unit`].
#[inline]
pub fn ordinal(value: &Value) -> Option<i64> {
    match value {
        Value::Int(at) | Value::Timestamp(at) | Value::TimestampTz(at) => Some(*at),
        Value::Date(days) => Some((*days).into()),
        _ => None,
    }
}

/// The value of the same type as `like` that is at a position.
pub fn with_ordinal(like: &Value, at: i64) -> Value {
    match like {
        Value::Timestamp(_) => Value::Timestamp(at),
        Value::TimestampTz(_) => Value::TimestampTz(at),
        Value::Date(_) => Value::Date(at as i32),
        _ => Value::Int(at),
    }
}
