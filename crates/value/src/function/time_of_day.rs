//! Operators and functions on `time` and `timetz`, and `OVERLAPS`.

use super::datetime::{fixed_zone, make_time};
use super::define::{Body, Definition, Table};
use crate::overload::Parameter;
use crate::time::{self, DAY, HOUR, MINUTE, SECOND, Unit, midnight};
use crate::{Interval, Numeric, Result, TimeZone, Type, Value};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, context;
        "+"(at: time_of_day, by: interval) -> time_of_day = Value::Time(wrapped(at, by, 1));
        "+"(by: interval, at: time_of_day) -> time_of_day = Value::Time(wrapped(at, by, 1));
        "-"(at: time_of_day, by: interval) -> time_of_day = Value::Time(wrapped(at, by, -1));
        "+"((at, zone): timetz, by: interval) -> timetz = Value::TimeTz(wrapped(at, by, 1), zone);
        "+"(by: interval, (at, zone): timetz) -> timetz = Value::TimeTz(wrapped(at, by, 1), zone);
        "-"((at, zone): timetz, by: interval) -> timetz = Value::TimeTz(wrapped(at, by, -1), zone);
        "-"(a: time_of_day, b: time_of_day) -> interval = Interval { micros: a - b, ..Interval::default() };
        "+"(day: date, at: time_of_day) -> timestamp = Value::Timestamp(on_day(day, at)?);
        "+"(at: time_of_day, day: date) -> timestamp = Value::Timestamp(on_day(day, at)?);
        "+"(day: date, at: timetz) -> timestamptz = Value::TimestampTz(on_day(day, in_utc(at))?);
        "+"(at: timetz, day: date) -> timestamptz = Value::TimestampTz(on_day(day, in_utc(at))?);

        "make_time"(h: int4, min: int4, s: float8) -> time_of_day = Value::Time(make_time(h, min, s)?);
        "extract"(unit: text, at: time_of_day) -> numeric = extract(unit, at, None)?;
        "extract"(unit: text, (at, zone): timetz) -> numeric = extract(unit, at, Some(zone))?;
        "date_part"(unit: text, at: time_of_day) -> float8 = extract(unit, at, None)?.to_float();
        "date_part"(unit: text, (at, zone): timetz) -> float8 = extract(unit, at, Some(zone))?.to_float();
        "timezone"(zone: interval, at: timetz) -> timetz = {
            let offset = fixed_zone(zone)?.offset_at(0);
            time::time_in_zone((in_utc(at) + offset).rem_euclid(DAY), offset)
        };
        stable "timezone"(zone: text, at: timetz) -> timetz = {
            let offset = TimeZone::lookup(zone)?.offset_at(context.now);
            time::time_in_zone((in_utc(at) + offset).rem_euclid(DAY), offset)
        };
    }
    // The end of either period may be given as its length.
    for start in [Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::TIME] {
        for (first, second) in
            [start, Type::INTERVAL].into_iter().flat_map(|a| [(a, start), (a, Type::INTERVAL)])
        {
            let parameters = [start, first, start, second].map(Parameter::Of);
            let body: Body = |values, context| {
                let end = |at: usize| end_of(&values[at], &values[at + 1], &context.time_zone);
                Ok(overlaps(&[values[0].clone(), end(0)?, values[2].clone(), end(2)?]).into())
            };
            table.add(
                Definition::new("overlaps", &parameters, Parameter::Of(Type::BOOL), body)
                    .lenient()
                    .stable(),
            );
        }
    }
}

fn end_of(start: &Value, end: &Value, zone: &TimeZone) -> Result<Value> {
    let Value::Interval(length) = *end else { return Ok(end.clone()) };
    Ok(match *start {
        Value::Timestamp(at) => Value::Timestamp(length.add_to(at, &TimeZone::default())?),
        Value::TimestampTz(at) => Value::TimestampTz(length.add_to(at, zone)?),
        Value::Time(at) => Value::Time(wrapped(at, length, 1)),
        _ => Value::Null,
    })
}

fn wrapped(time: i64, by: Interval, sign: i64) -> i64 {
    (time + sign * (by.micros % DAY)).rem_euclid(DAY)
}

/// It may fall outside the day.
fn in_utc((time, zone): (i64, i32)) -> i64 {
    time - i64::from(zone) * SECOND
}

fn on_day(day: i32, time: i64) -> Result<i64> {
    midnight(day).and_then(|start| {
        if time::is_finite(start) { time::shifted(start, time) } else { Ok(start) }
    })
}

fn extract(unit: &str, time: i64, zone: Option<i32>) -> Result<Numeric> {
    let offset = zone.map(|seconds| i64::from(seconds) * SECOND);
    Unit::apply(unit, if zone.is_some() { Type::TIMETZ } else { Type::TIME }, |unit| match unit {
        Unit::Epoch => Some(Numeric::new((time - offset.unwrap_or(0)).into(), 6)),
        Unit::Zone => Some((offset? / SECOND).into()),
        Unit::ZoneHour => Some((offset? / HOUR).into()),
        Unit::ZoneMinute => Some((offset? % HOUR / MINUTE).into()),
        _ => unit.of_time(time),
    })
}

/// Each period is half open, its ends come in either order, and one of them may be unknown.
fn overlaps(ends: &[Value]) -> Option<bool> {
    let period = |at: usize| (ends[at..at + 2].iter().min(), ends[at..at + 2].iter().max());
    let (earlier, later) = (period(0).min(period(2)), period(0).max(period(2)));
    let known = |end: Option<_>| end.filter(|end: &&Value| !end.is_null());
    let (start, next_start) = (known(earlier.0)?, known(later.0)?);
    if start < next_start && next_start < known(earlier.1)? {
        return Some(true);
    }
    known(earlier.1).and(known(later.1)).map(|_| start == next_start)
}
