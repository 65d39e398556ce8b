//! The units of time by which values are written, taken apart and truncated.

use super::{DAY, Day, HOUR, Interval, JULIAN_EPOCH, MINUTE, SECOND, UNIX_EPOCH};
use crate::{Numeric, Result, SqlError, SqlState, Type};

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    DayOfYear,
    IsoDayOfWeek,
    IsoYear,
    Julian,
    Epoch,
    Zone,
    ZoneHour,
    ZoneMinute,
}

impl Unit {
    pub fn parse(word: &str) -> Option<Self> {
        Some(match word.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "century" | "centuries" | "c" | "cent" => Self::Century,
            "millennium" | "millennia" | "millenniums" | "mil" | "mils" => Self::Millennium,
            "dow" => Self::DayOfWeek,
            "doy" => Self::DayOfYear,
            "isodow" => Self::IsoDayOfWeek,
            "isoyear" => Self::IsoYear,
            "julian" => Self::Julian,
            "epoch" => Self::Epoch,
            "timezone" => Self::Zone,
            "timezone_hour" => Self::ZoneHour,
            "timezone_minute" => Self::ZoneMinute,
            _ => return None,
        })
    }

    /// Parses `word` and applies `action`, which returns `None` if the unit makes no sense for `of`.
    pub fn apply<T>(word: &str, of: Type, action: impl FnOnce(Self) -> Option<T>) -> Result<T> {
        let error = |code, problem| {
            let word = word.to_ascii_lowercase();
            SqlError::new(code, format!("unit \"{word}\" not {problem} for type {of}"))
        };
        let unit = Self::parse(word)
            .ok_or_else(|| error(SqlState::INVALID_PARAMETER_VALUE, "recognized"))?;
        action(unit).ok_or_else(|| error(SqlState::FEATURE_NOT_SUPPORTED, "supported"))
    }

    /// The length of a unit up to a day.
    fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR, DAY].get(self as usize).copied()
    }

    /// The length of a unit from a month up.
    pub(super) fn months(self) -> Option<i64> {
        [1, 3, 12, 120, 1200, 12_000]
            .get((self as usize).checked_sub(Self::Month as usize)?)
            .copied()
    }

    /// Whether this field grows without bound, so that an infinite time has an infinite one.
    pub fn is_unbounded(self) -> bool {
        use Unit::*;
        matches!(self, Year | Decade | Century | Millennium | IsoYear | Julian | Epoch)
    }

    pub fn of_day(self, day: Day) -> Option<i64> {
        // The first century is the years 1 to 100, and the one before it is -1.
        let ordinal = |years: i64| (day.year() - 1).div_euclid(years) + i64::from(day.year() > 0);
        Some(match self {
            Self::Day => day.day(),
            Self::Week => day.iso_week().1,
            Self::Month => day.month(),
            Self::Quarter => (day.month() + 2) / 3,
            Self::Year => day.year_of_era(),
            Self::Decade => day.year().div_euclid(10),
            Self::Century => ordinal(100),
            Self::Millennium => ordinal(1000),
            Self::DayOfWeek => day.iso_weekday() % 7,
            Self::DayOfYear => day.day_of_year(),
            Self::IsoDayOfWeek => day.iso_weekday(),
            Self::IsoYear => day.iso_week().0 - i64::from(day.iso_week().0 <= 0),
            Self::Julian => day.number() + JULIAN_EPOCH,
            Self::Epoch => (day.number() - UNIX_EPOCH / DAY) * (DAY / SECOND),
            _ => return None,
        })
    }

    pub fn of_time(self, micros: i64) -> Option<Numeric> {
        let in_minute = (micros % MINUTE).into();
        Some(match self {
            Self::Microsecond => Numeric::new(in_minute, 0),
            Self::Millisecond => Numeric::new(in_minute, 3),
            Self::Second => Numeric::new(in_minute, 6),
            Self::Minute => (micros % HOUR / MINUTE).into(),
            Self::Hour => (micros / HOUR).into(),
            _ => return None,
        })
    }

    /// A field of a finite timestamp. With an `offset`, the timestamp is in UTC.
    pub fn of_timestamp(self, micros: i64, offset: Option<i64>) -> Option<Numeric> {
        let (day, time) = Day::split(micros.saturating_add(offset.unwrap_or(0)));
        Some(match self {
            Self::Epoch => Numeric::new(i128::from(micros) - i128::from(UNIX_EPOCH), 6),
            Self::Julian => {
                let fraction = Numeric::from(time).divide(&DAY.into()).ok()?;
                fraction.add(&self.of_day(day)?.into()).ok()?
            }
            Self::Zone => (offset? / SECOND).into(),
            Self::ZoneHour => (offset? / HOUR).into(),
            Self::ZoneMinute => (offset? % HOUR / MINUTE).into(),
            _ => self.of_time(time).or_else(|| self.of_day(day).map(Numeric::from))?,
        })
    }

    pub fn of_interval(self, interval: Interval) -> Option<Numeric> {
        let months = i64::from(interval.months);
        Some(match self {
            Self::Day => i64::from(interval.days).into(),
            Self::Month => (months % 12).into(),
            Self::Quarter => (months % 12 / 3 + 1).into(),
            Self::Year | Self::Decade | Self::Century | Self::Millennium => {
                (months / self.months()?).into()
            }
            // A year is five and a quarter days longer than twelve months of 30.
            Self::Epoch => {
                Numeric::new(interval.span() + i128::from(months / 12) * i128::from(126 * HOUR), 6)
            }
            _ => self.of_time(interval.micros)?,
        })
    }

    /// The start of the unit that holds a finite wall-clock time.
    pub fn truncate(self, local: i64) -> Option<Result<i64>> {
        if let Some(length) = self.micros() {
            return Some(Ok(local - local.rem_euclid(length)));
        }
        let (day, _) = Day::split(local);
        if self == Self::Week {
            return Some(Day::new(day.number() - day.iso_weekday() + 1).at(0));
        }
        // Centuries and millennia begin with a year that ends in 1.
        let origin = if self >= Self::Century { 12 } else { 0 };
        let months = day.year() * 12 + day.month() - 1;
        let first = months - (months - origin).rem_euclid(self.months()?);
        Some(Day::from_parts(first.div_euclid(12), first.rem_euclid(12) + 1, 1)?.at(0))
    }

    pub fn truncate_interval(self, interval: Interval) -> Option<Interval> {
        let Interval { months, micros, .. } = interval;
        Some(match (self.micros(), self.months()) {
            (Some(DAY), _) => Interval { micros: 0, ..interval },
            (Some(length), _) => Interval { micros: micros - micros % length, ..interval },
            (_, length) => {
                Interval { months: months - months % length? as i32, days: 0, micros: 0 }
            }
        })
    }
}
