//! Ranges.
//!
//! A bound is a cut between values, so that one order serves for lower and upper bounds, open or closed.

use serde::{Deserialize, Serialize};

use crate::cast::narrow;
use crate::wire::{is_space, take_field, trim_space, write_field};
use crate::{Context, Kind, Result, SqlError, SqlState, Type, Value, time};

#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Cut {
    Start,
    /// Just before a value, or if `true` just after it.
    At(Value, bool),
    End,
}

/// The values between two cuts, of which the first is the lower. `None` is the empty range.
#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Range(pub Option<[Cut; 2]>);

impl Cut {
    pub fn value(&self) -> Option<&Value> {
        if let Cut::At(value, _) = self { Some(value) } else { None }
    }

    /// In a discrete type, after one value is before the next.
    fn canonical(self, of: Type) -> Result<Cut> {
        Ok(match self {
            Cut::At(Value::Int(int), true) => Cut::At(narrow(int.checked_add(1), of)?, false),
            Cut::At(Value::Date(days), true) if time::is_finite_date(days) => {
                Cut::At(Value::Date(time::checked_date(i64::from(days) + 1)?), false)
            }
            cut => cut,
        })
    }
}

impl Range {
    /// A NULL bound is an infinite one. `of` is the type of the bounds.
    pub fn new([lower, upper]: [Value; 2], is_inclusive: [bool; 2], of: Type) -> Result<Range> {
        if !lower.is_null() && !upper.is_null() && lower > upper {
            let message = "range lower bound must be less than or equal to range upper bound";
            return Err(SqlError::new(SqlState::DATA_EXCEPTION, message));
        }
        let lower = if lower.is_null() { Cut::Start } else { Cut::At(lower, !is_inclusive[0]) };
        let upper = if upper.is_null() { Cut::End } else { Cut::At(upper, is_inclusive[1]) };
        match Range::between(&lower, &upper) {
            Range(None) => Ok(Range(None)),
            _ => Ok(Range::between(&lower.canonical(of)?, &upper.canonical(of)?)),
        }
    }

    pub fn between(lower: &Cut, upper: &Cut) -> Range {
        Range((lower < upper).then(|| [lower.clone(), upper.clone()]))
    }

    /// NULL where it has none.
    pub fn bounds(&self) -> [Value; 2] {
        [0, 1].map(|side| self.0.as_ref().and_then(|cuts| cuts[side].value().cloned()).into())
    }

    pub fn is_inclusive(&self) -> [bool; 2] {
        let cuts = self.0.as_ref();
        [matches!(cuts, Some([Cut::At(_, false), _])), matches!(cuts, Some([_, Cut::At(_, true)]))]
    }

    /// Values that sort as ranges do: for each cut, its place among those at one value, and that value.
    pub(crate) fn parts(&self) -> Vec<Value> {
        let parts = |cut: &Cut| match cut {
            Cut::Start => [0.into(), Value::Null, Value::Null],
            Cut::At(value, is_after) => [1.into(), value.clone(), (*is_after).into()],
            Cut::End => [2.into(), Value::Null, Value::Null],
        };
        self.0.iter().flatten().flat_map(parts).collect()
    }

    pub(crate) fn from_parts(parts: &[Value]) -> Range {
        let cut = |parts: &[Value]| match parts {
            [_, value, Value::Bool(is_after)] => Cut::At(value.clone(), *is_after),
            [Value::Int(0), ..] => Cut::Start,
            _ => Cut::End,
        };
        Range(parts.split_at_checked(3).map(|(lower, upper)| [cut(lower), cut(upper)]))
    }

    pub(crate) fn parse(input: &str, of: Type, context: &Context) -> Result<Range> {
        let malformed = || {
            let message = format!("malformed range literal: \"{input}\"");
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        };
        let text = trim_space(input);
        if text.eq_ignore_ascii_case("empty") {
            return Ok(Range(None));
        }
        let mut rest = text.strip_prefix(['[', '(']).ok_or_else(malformed)?;
        let mut bound = |ends: &[char]| {
            let is_infinite = rest.starts_with([',', ')', ']']);
            let text = take_field(&mut rest, &[',', ')', ']'])?;
            rest = rest.strip_prefix(ends)?;
            Some((!is_infinite).then_some(text))
        };
        let (Some(lower), Some(upper)) = (bound(&[',']), bound(&[')', ']'])) else {
            return Err(malformed());
        };
        if !rest.is_empty() {
            return Err(malformed());
        }
        let read = |text: Option<String>| {
            text.map_or(Ok(Value::Null), |text| Value::from_text(&text, of, context))
        };
        Range::new([read(lower)?, read(upper)?], [text.starts_with('['), text.ends_with(']')], of)
    }

    pub(crate) fn write(&self, context: &Context, out: &mut Vec<u8>) {
        if self.0.is_none() {
            return out.extend(b"empty");
        }
        let ([lower, upper], [has_lower, has_upper]) = (self.bounds(), self.is_inclusive());
        let is_special = |c| is_space(c) || matches!(c, '"' | '\\' | '(' | ')' | '[' | ']' | ',');
        out.push(if has_lower { b'[' } else { b'(' });
        write_field(&lower, is_special, context, out);
        out.push(b',');
        write_field(&upper, is_special, context, out);
        out.push(if has_upper { b']' } else { b')' });
    }
}

impl Type {
    pub const RANGES: [Type; 6] = [
        Type::INT4RANGE,
        Type::INT8RANGE,
        Type::NUMRANGE,
        Type::DATERANGE,
        Type::TSRANGE,
        Type::TSTZRANGE,
    ];

    /// For a range, the type of its bounds.
    pub fn subtype(self) -> Option<Type> {
        Some(match self.kind() {
            Kind::Int4Range => Type::INT4,
            Kind::Int8Range => Type::INT8,
            Kind::NumRange => Type::NUMERIC,
            Kind::DateRange => Type::DATE,
            Kind::TsRange => Type::TIMESTAMP,
            Kind::TstzRange => Type::TIMESTAMPTZ,
            _ => return None,
        })
    }
}

/// The pattern for the kinds of range.
macro_rules! any_range {
    () => {
        Kind::Int4Range
            | Kind::Int8Range
            | Kind::NumRange
            | Kind::DateRange
            | Kind::TsRange
            | Kind::TstzRange
    };
}
pub(crate) use any_range;
