//! Dates, timestamps, intervals and time zones.
//!
//! A date counts days, and a timestamp microseconds, from 2000-01-01, as on PostgreSQL's wire. The
//! least and greatest integers stand for the infinities, which arithmetic leaves alone. Output is
//! always in the styles `ISO` and `postgres`.

mod calendar;
mod field;
mod interval;
mod interval_text;
mod parse;
mod zone;

pub(crate) use self::calendar::{Day, MONTHS, WEEKDAYS};
pub(crate) use self::field::Unit;
pub use self::interval::Interval;
pub(crate) use self::parse::{
    numeric_zone, parse_date, parse_time, parse_timestamp, parse_timestamptz,
};
pub use self::zone::TimeZone;
use crate::wire::write_padded;
use crate::{Result, SqlError, SqlState, Type, Value};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// 1970-01-01 as a timestamp.
pub(crate) const UNIX_EPOCH: i64 = -10_957 * DAY;

/// 2000-01-01 as a Julian day. Julian day 0, in 4714 BC, is the first that PostgreSQL can hold.
pub(crate) const JULIAN_EPOCH: i64 = 2_451_545;

/// The first days of the years 5874898 and 294277, which are just out of range.
const DATE_END: i64 = 2_145_031_949;
const TIMESTAMP_END: i64 = 106_751_983 * DAY;

pub(crate) fn is_finite(micros: i64) -> bool {
    micros != i64::MIN && micros != i64::MAX
}

pub(crate) fn is_finite_date(days: i32) -> bool {
    days != i32::MIN && days != i32::MAX
}

pub(crate) fn overflow(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
}

pub(crate) fn checked_date(days: i64) -> Result<i32> {
    let valid = (-JULIAN_EPOCH..DATE_END).contains(&days);
    if valid { Ok(days as i32) } else { Err(overflow("date out of range")) }
}

/// Accepts the infinities. `None` is a timestamp that has overflowed already.
pub(crate) fn checked_timestamp(micros: Option<i64>) -> Result<i64> {
    micros
        .filter(|&micros| {
            !is_finite(micros) || (-JULIAN_EPOCH * DAY..TIMESTAMP_END).contains(&micros)
        })
        .ok_or_else(|| overflow("timestamp out of range"))
}

/// A finite timestamp moved by some microseconds.
pub(crate) fn shifted(micros: i64, by: i64) -> Result<i64> {
    checked_timestamp(micros.checked_add(by).filter(|&sum| is_finite(sum)))
}

pub(crate) fn midnight(days: i32) -> Result<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => Day::new(days.into()).at(0).map_err(|_| overflow("date out of range for timestamp")),
    }
}

pub(crate) fn date_of(micros: i64) -> i32 {
    match micros {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => micros.div_euclid(DAY) as i32,
    }
}

/// Rounds to the digits of a second that a type such as `timestamp(3)` keeps.
pub(crate) fn round_seconds(micros: i64, to: Type) -> i64 {
    let Some(digits) = to.second_digits().filter(|_| is_finite(micros)) else { return micros };
    let step = 10i64.pow(6 - digits);
    micros.saturating_add(micros.signum() * step / 2) / step * step
}

/// A `timetz`, from an offset in microseconds.
pub(crate) fn time_in_zone(time: i64, offset: i64) -> Value {
    Value::TimeTz(time, (offset / SECOND) as i32)
}

/// A `timetz` is ordered by its time in UTC, and then from east to west.
pub(crate) fn zoned_order(time: i64, zone: i32) -> [i64; 2] {
    [time - i64::from(zone) * SECOND, -i64::from(zone)]
}

pub(crate) fn write_date(days: i32, out: &mut Vec<u8>) {
    if !is_finite_date(days) {
        return write_infinity(days < 0, out);
    }
    let day = Day::new(days.into());
    write_day(day, out);
    write_era(day, out);
}

/// With a zone, `micros` is in UTC and is shown in that zone, with its offset.
pub(crate) fn write_timestamp(micros: i64, zone: Option<&TimeZone>, out: &mut Vec<u8>) {
    if !is_finite(micros) {
        return write_infinity(micros < 0, out);
    }
    let offset = zone.map(|zone| zone.offset_at(micros));
    let (day, time) = Day::split(micros.saturating_add(offset.unwrap_or(0)));
    write_day(day, out);
    out.push(b' ');
    write_time(time.unsigned_abs(), out);
    if let Some(offset) = offset {
        write_offset(offset, out);
    }
    write_era(day, out);
}

/// `+02`, `-03:30`, or with seconds if it has any.
pub(crate) fn write_offset(offset: i64, out: &mut Vec<u8>) {
    out.push(if offset < 0 { b'-' } else { b'+' });
    write_time(offset.unsigned_abs(), out);
    let zero_fields = usize::from(offset % MINUTE == 0) + usize::from(offset % HOUR == 0);
    out.truncate(out.len() - zero_fields * ":00".len());
}

fn write_infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

fn write_day(day: Day, out: &mut Vec<u8>) {
    write_padded(day.year_of_era().unsigned_abs(), 4, out);
    for part in [day.month(), day.day()] {
        out.push(b'-');
        write_padded(part.unsigned_abs(), 2, out);
    }
}

fn write_era(day: Day, out: &mut Vec<u8>) {
    if day.year() <= 0 {
        out.extend_from_slice(b" BC");
    }
}

pub(crate) fn write_time(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    write_padded(seconds / 3600, 2, out);
    for part in [seconds / 60 % 60, seconds % 60] {
        out.push(b':');
        write_padded(part, 2, out);
    }
    if fraction != 0 {
        out.push(b'.');
        write_padded(fraction, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}
