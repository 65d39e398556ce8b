//! Date and time operators and functions.

use super::define::Table;
use crate::cast::narrow;
use crate::time::{
    self, DAY, Day, HOUR, MINUTE, SECOND, UNIX_EPOCH, Unit, is_finite, is_finite_date, midnight,
    overflow,
};
use crate::{Interval, Numeric, Result, SqlError, SqlState, TimeZone, Type, Value};

pub(super) fn define(table: &mut Table) {
    define_operators(table);
    define_fields(table);
    define_constructors(table);
}

fn define_operators(table: &mut Table) {
    functions! {
        table, _, context;
        "+"(day: date, days: int4) -> date = add_days(day, days)?;
        "+"(days: int4, day: date) -> date = add_days(day, days)?;
        "-"(day: date, days: int4) -> date = add_days(day, -days)?;
        "-"(a: date, b: date) -> int4 = match is_finite_date(a) && is_finite_date(b) {
            true => narrow(Some(i64::from(a) - i64::from(b)), Type::INT4)?,
            false => Err(overflow("cannot subtract infinite dates"))?,
        };
        "+"(day: date, by: interval) -> timestamp = add_local(midnight(day)?, by)?;
        "+"(by: interval, day: date) -> timestamp = add_local(midnight(day)?, by)?;
        "-"(day: date, by: interval) -> timestamp = add_local(midnight(day)?, by.negated()?)?;
        "+"(at: timestamp, by: interval) -> timestamp = add_local(at, by)?;
        "+"(by: interval, at: timestamp) -> timestamp = add_local(at, by)?;
        "-"(at: timestamp, by: interval) -> timestamp = add_local(at, by.negated()?)?;
        stable "+"(at: timestamptz, by: interval) -> timestamptz =
            Value::TimestampTz(by.add_to(at, &context.time_zone)?);
        stable "+"(by: interval, at: timestamptz) -> timestamptz =
            Value::TimestampTz(by.add_to(at, &context.time_zone)?);
        stable "-"(at: timestamptz, by: interval) -> timestamptz =
            Value::TimestampTz(by.negated()?.add_to(at, &context.time_zone)?);
        "-"(a: timestamp, b: timestamp) -> interval = Interval::between(a, b)?;
        "-"(a: timestamptz, b: timestamptz) -> interval = Interval::between(a, b)?;
        "+"(a: interval, b: interval) -> interval = a.plus(b)?;
        "-"(a: interval, b: interval) -> interval = a.plus(b.negated()?)?;
        "-"(a: interval) -> interval = a.negated()?;
        "*"(span: interval, factor: float8) -> interval = span.scaled(|count| count * factor)?;
        "*"(factor: float8, span: interval) -> interval = span.scaled(|count| count * factor)?;
        "/"(span: interval, divisor: float8) -> interval = span.divided(divisor)?;

        "age"(a: timestamp, b: timestamp) -> interval = Interval::age(a, b)?;
        stable "age"(a: timestamptz, b: timestamptz) -> interval =
            Interval::age(context.time_zone.to_local(a), context.time_zone.to_local(b))?;
        stable "age"(at: timestamp) -> interval =
            Interval::age(midnight(time::date_of(context.time_zone.to_local(context.now)))?, at)?;
        stable "age"(at: timestamptz) -> interval = {
            let [now, at] = [context.now, at].map(|utc| context.time_zone.to_local(utc));
            Interval::age(midnight(time::date_of(now))?, at)?
        };
        "justify_hours"(span: interval) -> interval = span.justify_hours()?;
        "justify_days"(span: interval) -> interval = span.justify_days()?;
        "justify_interval"(span: interval) -> interval = Interval::from_span(span.span());

        "timezone"(zone: text, at: timestamptz) -> timestamp = local(&TimeZone::lookup(zone)?, at)?;
        "timezone"(zone: interval, at: timestamptz) -> timestamp = local(&fixed_zone(zone)?, at)?;
        "timezone"(zone: text, at: timestamp) -> timestamptz =
            Value::TimestampTz(TimeZone::lookup(zone)?.to_utc(at)?);
        "timezone"(zone: interval, at: timestamp) -> timestamptz =
            Value::TimestampTz(fixed_zone(zone)?.to_utc(at)?);
    }
}

fn add_days(day: i32, days: i64) -> Result<Value> {
    let sum = if is_finite_date(day) { time::checked_date(i64::from(day) + days)? } else { day };
    Ok(Value::Date(sum))
}

fn add_local(at: i64, by: Interval) -> Result<Value> {
    by.add_to(at, &TimeZone::default()).map(Value::Timestamp)
}

fn local(zone: &TimeZone, utc: i64) -> Result<Value> {
    time::checked_timestamp(Some(zone.to_local(utc))).map(Value::Timestamp)
}

pub(super) fn fixed_zone(offset: Interval) -> Result<TimeZone> {
    let zone = TimeZone::fixed(offset.micros).filter(|_| offset.months == 0 && offset.days == 0);
    zone.ok_or_else(|| {
        SqlError::invalid_parameter("interval time zone must not include months or days")
    })
}

fn define_fields(table: &mut Table) {
    functions! {
        table, _, context;
        "extract"(unit: text, day: date) -> numeric = extract_from_date(unit, day)?;
        "extract"(unit: text, at: timestamp) -> numeric = extract(unit, at, None)?;
        stable "extract"(unit: text, at: timestamptz) -> numeric =
            extract(unit, at, Some(&context.time_zone))?;
        "extract"(unit: text, span: interval) -> numeric =
            Unit::apply(unit, Type::INTERVAL, |unit| unit.of_interval(span))?;
        "date_part"(unit: text, day: date) -> float8 =
            extract(unit, midnight(day)?, None)?.map(|field| field.to_float());
        "date_part"(unit: text, at: timestamp) -> float8 =
            extract(unit, at, None)?.map(|field| field.to_float());
        stable "date_part"(unit: text, at: timestamptz) -> float8 =
            extract(unit, at, Some(&context.time_zone))?.map(|field| field.to_float());
        "date_part"(unit: text, span: interval) -> float8 =
            Unit::apply(unit, Type::INTERVAL, |unit| unit.of_interval(span))?.to_float();

        "date_trunc"(unit: text, at: timestamp) -> timestamp =
            Value::Timestamp(truncate(unit, at, Type::TIMESTAMP, &TimeZone::default())?);
        stable "date_trunc"(unit: text, at: timestamptz) -> timestamptz =
            Value::TimestampTz(truncate(unit, at, Type::TIMESTAMPTZ, &context.time_zone)?);
        "date_trunc"(unit: text, at: timestamptz, zone: text) -> timestamptz =
            Value::TimestampTz(truncate(unit, at, Type::TIMESTAMPTZ, &TimeZone::lookup(zone)?.in_full())?);
        "date_trunc"(unit: text, span: interval) -> interval =
            Unit::apply(unit, Type::INTERVAL, |unit| unit.truncate_interval(span))?;
        "date_bin"(stride: interval, at: timestamp, origin: timestamp) -> timestamp =
            Value::Timestamp(bin(stride, at, origin)?);
        "date_bin"(stride: interval, at: timestamptz, origin: timestamptz) -> timestamptz =
            Value::TimestampTz(bin(stride, at, origin)?);

        "isfinite"(day: date) -> boolean = is_finite_date(day);
        "isfinite"(at: timestamp) -> boolean = is_finite(at);
        "isfinite"(at: timestamptz) -> boolean = is_finite(at);
        "isfinite"(_: interval) -> boolean = true;
    }
}

fn extract_from_date(unit: &str, day: i32) -> Result<Option<Numeric>> {
    Unit::apply(unit, Type::DATE, |unit| {
        let field = unit.of_day(Day::new(day.into()))?;
        Some(if is_finite_date(day) { Some(field.into()) } else { infinite_field(unit, day < 0) })
    })
}

fn extract(unit: &str, at: i64, zone: Option<&TimeZone>) -> Result<Option<Numeric>> {
    let of = if zone.is_some() { Type::TIMESTAMPTZ } else { Type::TIMESTAMP };
    Unit::apply(unit, of, |unit| match is_finite(at) {
        true => unit.of_timestamp(at, zone.map(|zone| zone.offset_at(at))).map(Some),
        false => Some(infinite_field(unit, at < 0)),
    })
}

fn infinite_field(unit: Unit, negative: bool) -> Option<Numeric> {
    let infinity = if negative { Numeric::NEGATIVE_INFINITY } else { Numeric::INFINITY };
    unit.is_unbounded().then_some(infinity)
}

fn truncate(unit: &str, at: i64, of: Type, zone: &TimeZone) -> Result<i64> {
    if !is_finite(at) {
        return Ok(at);
    }
    let local = zone.to_local(at);
    let (unit, start) = Unit::apply(unit, of, |unit| Some((unit, unit.truncate(local)?)))?;
    // Keeping the offset tells apart the two hours that a clock shows twice.
    if unit < Unit::Day { time::shifted(at, start? - local) } else { zone.to_utc(start?) }
}

fn bin(stride: Interval, at: i64, origin: i64) -> Result<i64> {
    if !is_finite(at) {
        Ok(at)
    } else if !is_finite(origin) {
        Err(overflow("origin out of range"))
    } else if stride.months != 0 {
        let message = "timestamps cannot be binned into intervals containing months or years";
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
    } else if stride.span() <= 0 {
        Err(overflow("stride must be greater than zero"))
    } else {
        let into_bin = (i128::from(at) - i128::from(origin)).rem_euclid(stride.span());
        time::checked_timestamp((i128::from(at) - into_bin).try_into().ok())
    }
}

fn define_constructors(table: &mut Table) {
    functions! {
        table, _, context;
        stable "now" | "transaction_timestamp"() -> timestamptz = Value::TimestampTz(context.now);
        stable "statement_timestamp"() -> timestamptz = Value::TimestampTz(context.statement_start);
        volatile "clock_timestamp"() -> timestamptz = Value::TimestampTz(context.clock());
        "to_timestamp"(seconds: float8) -> timestamptz = Value::TimestampTz(from_unix(seconds)?);
        "make_date"(y: int4, m: int4, d: int4) -> date =
            Value::Date(time::checked_date(make_day(y, m, d)?.number())?);
        "make_timestamp"(y: int4, m: int4, d: int4, h: int4, min: int4, s: float8) -> timestamp =
            Value::Timestamp(make_day(y, m, d)?.at(make_time(h, min, s)?)?);
        stable "make_timestamptz"(y: int4, m: int4, d: int4, h: int4, min: int4, s: float8)
            -> timestamptz = {
            let local = make_day(y, m, d)?.at(make_time(h, min, s)?)?;
            Value::TimestampTz(context.time_zone.to_utc(local)?)
        };
        "make_timestamptz"(y: int4, m: int4, d: int4, h: int4, min: int4, s: float8, zone: text)
            -> timestamptz = {
            let local = make_day(y, m, d)?.at(make_time(h, min, s)?)?;
            Value::TimestampTz(match time::numeric_zone(zone)? {
                Some(offset) => time::shifted(local, -offset)?,
                None if zone.starts_with(|c: char| c.is_ascii_digit()) => Err(SqlError::invalid_parameter(
                    format!("invalid input syntax for type numeric time zone: \"{zone}\""),
                ))?,
                None => TimeZone::lookup(zone)?.to_utc(local)?,
            })
        };
        "make_interval"(y: int4, m: int4, w: int4, d: int4, h: int4, min: int4, s: float8)
            -> interval = {
            let time = i128::from(h * 60 + min) * i128::from(MINUTE);
            let seconds = Interval { micros: SECOND, ..Interval::default() }.scaled(|x| x * s)?;
            Interval::checked((y * 12 + m).into(), (w * 7 + d).into(), time)?.plus(seconds)?
        };
    }
}

fn from_unix(seconds: f64) -> Result<i64> {
    let micros = ((seconds + (UNIX_EPOCH / SECOND) as f64) * 1e6).round_ties_even() as i64;
    if seconds.is_nan() {
        return Err(overflow("timestamp cannot be NaN"));
    }
    time::checked_timestamp(Some(micros).filter(|&micros| is_finite(micros) == seconds.is_finite()))
}

/// A negative year is BC.
fn make_day(year: i64, month: i64, day: i64) -> Result<Day> {
    (Day::from_parts(year + i64::from(year < 0), month, day).filter(|_| year != 0)).ok_or_else(
        || overflow(format!("date field value out of range: {year}-{month:02}-{day:02}")),
    )
}

pub(super) fn make_time(hour: i64, minute: i64, seconds: f64) -> Result<i64> {
    let valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&seconds);
    let time = || hour * HOUR + minute * MINUTE + (seconds * 1e6).round_ties_even() as i64;
    (valid.then(time).filter(|&time| time <= DAY)).ok_or_else(|| {
        overflow(format!("time field value out of range: {hour}:{minute:02}:{seconds:02}"))
    })
}
