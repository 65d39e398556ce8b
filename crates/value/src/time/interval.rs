//! Intervals, and arithmetic between them and timestamps.

use serde::{Deserialize, Serialize};

use super::{
    DAY, Day, HOUR, MINUTE, SECOND, TimeZone, is_finite, overflow, round_seconds, shifted,
};
use crate::{Result, SqlError, Type};

/// Three separate counts, because a month has no fixed number of days, nor a day of hours.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

const MONTH: i128 = 30 * DAY as i128;

pub(super) fn out_of_range() -> SqlError {
    overflow("interval out of range")
}

impl Interval {
    pub(crate) fn checked(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range()),
        }
    }

    pub(crate) fn parts(self) -> (i128, i128, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// The length by which intervals compare: microseconds, at 30 days to the month.
    pub(crate) fn span(self) -> i128 {
        let (months, days, micros) = self.parts();
        months * MONTH + days * i128::from(DAY) + micros
    }

    /// An interval of that length, in as many whole months and days as possible.
    pub(crate) fn from_span(span: i128) -> Self {
        let clamp = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into());
        let months = clamp(span / MONTH);
        let days = clamp((span - months * MONTH) / i128::from(DAY));
        let micros = span - months * MONTH - days * i128::from(DAY);
        Self { months: months as i32, days: days as i32, micros: micros as i64 }
    }

    /// As on the wire.
    pub(crate) fn to_bytes(self) -> [u8; 16] {
        let counts = u128::from(self.days as u32) << 32 | u128::from(self.months as u32);
        (u128::from(self.micros as u64) << 64 | counts).to_be_bytes()
    }

    pub(crate) fn from_bytes(bytes: [u8; 16]) -> Self {
        let bits = u128::from_be_bytes(bytes);
        Self { micros: (bits >> 64) as i64, days: (bits >> 32) as i32, months: bits as i32 }
    }

    /// Drops what is finer than a type such as `interval day` or `interval(3)` keeps.
    pub(crate) fn constrain(self, to: Type) -> Self {
        let Self { months, micros, .. } = self;
        match to.interval_fields().map(|(_, finest)| finest) {
            Some("year") => Self { months: months / 12 * 12, days: 0, micros: 0 },
            Some("month") => Self { months, days: 0, micros: 0 },
            Some("day") => Self { micros: 0, ..self },
            Some("hour") => Self { micros: micros / HOUR * HOUR, ..self },
            Some("minute") => Self { micros: micros / MINUTE * MINUTE, ..self },
            _ => Self { micros: round_seconds(micros, to), ..self },
        }
    }

    pub(crate) fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::checked(a.0 + b.0, a.1 + b.1, a.2 + b.2)
    }

    pub(crate) fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::checked(-months, -days, -micros)
    }

    /// Multiplies or divides each count. Fractions of months spill into days, and of days into time.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        const DAY_SECONDS: f64 = (DAY / SECOND) as f64;
        let to_micro = |x: f64| (x * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + spilt_days - spilt_days.trunc()) * DAY_SECONDS);
        let carried_days = (seconds / DAY_SECONDS).trunc();
        let micros = scale(self.micros as f64) + (seconds - carried_days * DAY_SECONDS) * 1e6;
        if !micros.is_finite() {
            return Err(out_of_range());
        }
        let days = days.trunc() + carried_days + spilt_days.trunc();
        Self::checked(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    pub(crate) fn divided(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 {
            return Err(SqlError::division_by_zero());
        }
        self.scaled(|count| count / divisor)
    }

    /// Turns each 24 hours into a day.
    pub(crate) fn justify_hours(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        let micros = days * i128::from(DAY) + micros;
        Self::checked(months, micros / i128::from(DAY), micros % i128::from(DAY))
    }

    /// Turns each 30 days into a month.
    pub(crate) fn justify_days(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        let days = months * 30 + days;
        Self::checked(days / 30, days % 30, micros)
    }

    /// Adds months, then days, by the wall clock of `zone`; then the time.
    pub(crate) fn add_to(self, mut timestamp: i64, zone: &TimeZone) -> Result<i64> {
        if !is_finite(timestamp) {
            return Ok(timestamp);
        }
        if self.months != 0 {
            let (day, time) = Day::split(zone.to_local(timestamp));
            let day = day.add_months(self.months.into()).ok_or_else(out_of_range)?;
            timestamp = zone.to_utc(day.at(time)?)?;
        }
        if self.days != 0 {
            let (day, time) = Day::split(zone.to_local(timestamp));
            timestamp = zone.to_utc(Day::new(day.number() + i64::from(self.days)).at(time)?)?;
        }
        shifted(timestamp, self.micros)
    }

    /// `later - earlier`, in days of 24 hours.
    pub(crate) fn between(later: i64, earlier: i64) -> Result<Self> {
        if !is_finite(later) || !is_finite(earlier) {
            return Err(overflow("cannot subtract infinite timestamps"));
        }
        Self::checked(0, 0, i128::from(later) - i128::from(earlier))?.justify_hours()
    }

    /// `later - earlier` by the calendar: years, months and days. Both are wall-clock times.
    pub(crate) fn age(later: i64, earlier: i64) -> Result<Self> {
        if !is_finite(later) || !is_finite(earlier) {
            return Err(overflow("timestamp out of range"));
        } else if later < earlier {
            return Self::age(earlier, later)?.negated();
        }
        let ((to, to_time), (from, from_time)) = (Day::split(later), Day::split(earlier));
        let micros = to_time - from_time;
        let mut days = to.day() - from.day() - i64::from(micros < 0);
        let mut months = (to.year() - from.year()) * 12 + to.month() - from.month();
        if days < 0 {
            (months, days) = (months - 1, days + from.month_length());
        }
        Self::checked(months.into(), days.into(), micros.rem_euclid(DAY).into())
    }
}
