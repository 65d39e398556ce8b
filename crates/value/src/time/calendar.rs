//! Days in the proleptic Gregorian calendar.
//!
//! `jiff` stops at the year 9999 and PostgreSQL goes on to 5874897. The calendar repeats itself,
//! weekdays and all, every 400 years, so `jiff` is asked only about the cycle that began in 2000.

use jiff::civil::Date;
use jiff::tz::Offset;

use super::{DAY, SECOND, UNIX_EPOCH, checked_timestamp, is_finite};
use crate::Result;

pub(super) const CYCLE_DAYS: i64 = 146_097;
const CYCLE_START: Date = jiff::civil::date(2000, 1, 1);

#[rustfmt::skip]
pub(crate) const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June",
    "July", "August", "September", "October", "November", "December",
];

pub(crate) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// Years are astronomical: year 0 is 1 BC.
#[derive(Clone, Copy)]
pub(crate) struct Day {
    cycle: i64,
    date: Date,
}

impl Day {
    /// From days since 2000-01-01.
    pub fn new(days: i64) -> Self {
        let unix_seconds = (days.rem_euclid(CYCLE_DAYS) * DAY - UNIX_EPOCH) / SECOND;
        let instant = jiff::Timestamp::from_second(unix_seconds).expect("the cycle is in range");
        Self { cycle: days.div_euclid(CYCLE_DAYS), date: Offset::UTC.to_datetime(instant).date() }
    }

    /// A finite timestamp's day, and its microseconds since midnight.
    pub fn split(micros: i64) -> (Self, i64) {
        (Self::new(micros.div_euclid(DAY)), micros.rem_euclid(DAY))
    }

    pub fn from_parts(year: i64, month: i64, day: i64) -> Option<Self> {
        let years = i64::from(i32::try_from(year).ok()?) - 2000;
        let year = 2000 + years.rem_euclid(400) as i16;
        let date = Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()?;
        Some(Self { cycle: years.div_euclid(400), date })
    }

    /// Days since 2000-01-01.
    pub fn number(self) -> i64 {
        self.cycle * CYCLE_DAYS + self.date.duration_since(CYCLE_START).as_secs() / (DAY / SECOND)
    }

    /// The timestamp at some microseconds past this day's midnight.
    pub fn at(self, time: i64) -> Result<i64> {
        let micros = self.number().checked_mul(DAY).and_then(|midnight| midnight.checked_add(time));
        checked_timestamp(micros.filter(|&micros| is_finite(micros)))
    }

    /// The same day of another month, or that month's last day.
    pub fn add_months(self, months: i64) -> Option<Self> {
        let months = self.year() * 12 + self.month() - 1 + months;
        let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
        Self::from_parts(
            year,
            month,
            self.day().min(Self::from_parts(year, month, 1)?.month_length()),
        )
    }

    pub fn year(self) -> i64 {
        self.cycle * 400 + i64::from(self.date.year())
    }

    /// The year as people count it: there is no year 0, and 1 BC is -1.
    pub fn year_of_era(self) -> i64 {
        self.year() - i64::from(self.year() <= 0)
    }

    pub fn month(self) -> i64 {
        self.date.month().into()
    }

    pub fn day(self) -> i64 {
        self.date.day().into()
    }

    pub fn month_length(self) -> i64 {
        self.date.days_in_month().into()
    }

    pub fn day_of_year(self) -> i64 {
        self.date.day_of_year().into()
    }

    /// From Monday, 1, to Sunday, 7.
    pub fn iso_weekday(self) -> i64 {
        self.date.weekday().to_monday_one_offset().into()
    }

    /// The ISO 8601 year, and the week of it.
    pub fn iso_week(self) -> (i64, i64) {
        let week = self.date.iso_week_date();
        (self.cycle * 400 + i64::from(week.year()), week.week().into())
    }
}
