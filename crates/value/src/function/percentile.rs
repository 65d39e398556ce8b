//! The ordered-set aggregates. Each is a function of its values, which `array_agg` has sorted.

use super::define::Table;
use crate::{Result, SqlError, Value, array};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, values, _;
        "[mode]"(sorted: anyarray) -> anyelement =
            known(sorted).chunk_by(Value::eq).rev().max_by_key(|run| run.len()).map(|run| run[0].clone());
        "[percentile_disc]"(sorted: anyarray, _: float8) -> anyelement = percentile(sorted, &values[1], false)?;
        "[percentile_disc]"(sorted: anyarray, _: float8_array) -> anyarray = percentile(sorted, &values[1], false)?;
        "[percentile_cont]"(sorted: float8_array, _: float8) -> float8 = percentile(sorted, &values[1], true)?;
        "[percentile_cont]"(sorted: float8_array, _: float8_array) -> float8_array = percentile(sorted, &values[1], true)?;
        "[percentile_cont]"(sorted: interval_array, _: float8) -> interval = percentile(sorted, &values[1], true)?;
        "[percentile_cont]"(sorted: interval_array, _: float8_array) -> interval_array =
            percentile(sorted, &values[1], true)?;
    }
}

/// Without the NULLs, which are at one end.
fn known(sorted: &[Value]) -> &[Value] {
    let start = sorted.iter().take_while(|value| value.is_null()).count();
    &sorted[start..start + sorted[start..].partition_point(|value| !value.is_null())]
}

fn percentile(sorted: &[Value], fractions: &Value, interpolates: bool) -> Result<Value> {
    let sorted = known(sorted);
    let one = |fraction: &Value| match *fraction {
        Value::Float(fraction) if !(0.0..=1.0).contains(&fraction) => Err(SqlError::out_of_range(
            format!("percentile value {fraction} is not between 0 and 1"),
        )),
        Value::Float(fraction) if interpolates && !sorted.is_empty() => {
            let place = fraction * (sorted.len() - 1) as f64;
            between(&sorted[place as usize], &sorted[place.ceil() as usize], place.fract())
        }
        Value::Float(fraction) => {
            let number = (fraction * sorted.len() as f64).ceil() as usize;
            Ok(sorted.get(number.saturating_sub(1)).cloned().into())
        }
        _ => Ok(Value::Null),
    };
    match fractions {
        Value::Array(_) if sorted.is_empty() => Ok(Value::Null),
        Value::Array(fractions) => array::map(fractions, &one),
        fraction => one(fraction),
    }
}

fn between(low: &Value, high: &Value, part: f64) -> Result<Value> {
    Ok(match (low, high) {
        (Value::Float(low), Value::Float(high)) if part > 0.0 => (low + part * (high - low)).into(),
        (&Value::Interval(low), &Value::Interval(high)) => {
            high.plus(low.negated()?)?.scaled(|count| count * part)?.plus(low)?.into()
        }
        _ => low.clone(),
    })
}
