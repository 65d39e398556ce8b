//! Intervals as text: PostgreSQL's own style and ISO 8601's in and out, and the SQL style in.

use std::io::Write;

use super::{DAY, HOUR, Interval, MINUTE, SECOND, Unit, write_time};
use crate::{Result, SqlError, SqlState, Type};

impl Interval {
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let start = out.len();
        let mut after_negative = false;
        let mut begin_field = |negative: bool, out: &mut Vec<u8>| {
            out.extend((out.len() > start).then_some(b' '));
            out.extend(if negative { Some(b'-') } else { after_negative.then_some(b'+') });
            after_negative = negative;
        };
        let counts = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")];
        for (count, unit) in counts.into_iter().filter(|&(count, _)| count != 0) {
            begin_field(count < 0, out);
            let plural = if count == 1 { "" } else { "s" };
            let _ = write!(out, "{} {unit}{plural}", count.unsigned_abs());
        }
        if self.micros != 0 || out.len() == start {
            begin_field(self.micros < 0, out);
            write_time(self.micros.unsigned_abs(), out);
        }
    }

    pub(crate) fn write_iso(self, out: &mut Vec<u8>) {
        let Interval { months, days, micros } = self;
        let field = |count: i64, unit: char, out: &mut Vec<u8>| {
            if count != 0 {
                let _ = write!(out, "{count}{unit}");
            }
        };
        out.push(b'P');
        for (count, unit) in [(months / 12, 'Y'), (months % 12, 'M'), (days, 'D')] {
            field(count.into(), unit, out);
        }
        let (is_zero, rest) = (months == 0 && days == 0 && micros == 0, micros % MINUTE);
        out.extend((micros != 0 || is_zero).then_some(b'T'));
        field(micros / HOUR, 'H', out);
        field(micros % HOUR / MINUTE, 'M', out);
        if rest != 0 || is_zero {
            let _ = write!(out, "{}S", rest as f64 / SECOND as f64);
        }
    }

    /// A number without a unit counts the finest field of `of`, or else seconds.
    pub(crate) fn parse(input: &str, of: Type) -> Result<Self> {
        let mut sum = Sum::default();
        let parsed = match input.strip_prefix('P') {
            Some(designated) => sum.read_iso(designated),
            None => sum.read_words(&input.to_ascii_lowercase(), of),
        };
        if parsed.is_none() && is_alternative_iso(input) {
            return Err(SqlError::unsupported("the alternative format of ISO 8601 for intervals"));
        } else if input.trim().trim_start_matches(['+', '-']).eq_ignore_ascii_case("infinity") {
            return Err(SqlError::unsupported("an infinite interval"));
        } else if parsed.is_none() || sum.seen.is_empty() {
            let message = format!("invalid input syntax for type interval: \"{input}\"");
            return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
        } else if sum.spills_into_clock {
            // PostgreSQL 15 drops that fraction.
            return Err(SqlError::unsupported(
                "in an interval, a fraction of a day after the time",
            ));
        }
        let sign = if sum.ago { -1 } else { 1 };
        let interval = Self::checked(sign * sum.months, sign * sum.days, sign * sum.micros);
        interval.ok().filter(|_| !sum.overflowed).ok_or_else(|| {
            let message = format!("interval field value out of range: \"{input}\"");
            SqlError::new(SqlState::INTERVAL_FIELD_OVERFLOW, message)
        })
    }
}

/// As in `P0001-02-03T04:05:06`, which PostgreSQL reads. A handler must not take it for bad input.
fn is_alternative_iso(input: &str) -> bool {
    let last_part = input.strip_prefix('P').and_then(|rest| rest.rsplit('T').next());
    last_part.is_some_and(|part| {
        part.ends_with(|c: char| c.is_ascii_digit())
            && part.chars().all(|c| c.is_ascii_digit() || "-:.".contains(c))
    })
}

/// The fields read so far. Methods return `None` for bad syntax.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    seen: Vec<Unit>,
    ago: bool,
    overflowed: bool,
    /// As in `1:00 2.5 days`.
    spills_into_clock: bool,
}

impl Sum {
    /// Reads from the right, so that each unit is known before its number.
    fn read_words(&mut self, input: &str, of: Type) -> Option<()> {
        let finest = of.interval_fields().and_then(|(_, finest)| Unit::parse(finest));
        let mut unit = finest.unwrap_or(Unit::Second);
        for token in tokens(input).iter().rev() {
            let unsigned = token.strip_prefix(['+', '-']).unwrap_or(token);
            let sign = &token[..token.len() - unsigned.len()];
            if token == "ago" {
                self.ago = true;
            } else if token.starts_with(|c: char| c.is_ascii_alphabetic()) {
                unit = Unit::parse(token)?;
            } else if token.contains(':') {
                self.spills_into_clock |= self.micros != 0;
                self.read_clock(sign, unsigned, of)?;
                unit = Unit::Day;
            } else if let Some((years, months)) = unsigned.split_once('-') {
                self.overflowed |= months.parse::<u32>().ok()? >= 12;
                self.add(&[sign, years].concat(), Unit::Year)?;
                self.add(&[sign, months].concat(), Unit::Month)?;
            } else {
                self.add(token, unit)?;
                unit = if unit == Unit::Hour { Unit::Day } else { unit };
            }
        }
        Some(())
    }

    fn read_clock(&mut self, sign: &str, clock: &str, of: Type) -> Option<()> {
        let in_minutes = clock.contains('.') || of.interval_fields() == Some(("minute", "second"));
        let (hours, minutes, seconds) = match clock.split(':').collect::<Vec<_>>()[..] {
            [minutes, seconds] if in_minutes => ("0", minutes, seconds),
            [hours, minutes] => (hours, minutes, "0"),
            [hours, minutes, seconds] => (hours, minutes, seconds),
            _ => return None,
        };
        self.overflowed |=
            minutes.parse::<u32>().ok()? >= 60 || seconds.parse::<f64>().ok()? >= 61.0;
        // A clock's fraction is rounded to even, unlike that of a number with a unit.
        let (seconds, fraction) = seconds.split_once('.').unwrap_or((seconds, ""));
        fraction.bytes().all(|it| it.is_ascii_digit()).then_some(())?;
        let micros = (format!("0.{fraction}").parse::<f64>().ok()? * 1e6).round_ties_even() as i128;
        self.micros += if sign == "-" { -micros } else { micros };
        let seconds = if seconds.is_empty() { "0" } else { seconds };
        [(hours, Unit::Hour), (minutes, Unit::Minute), (seconds, Unit::Second)]
            .into_iter()
            .try_for_each(|(number, unit)| self.add(&[sign, number].concat(), unit))
    }

    /// What follows the `P` of `P1Y2M3DT4H5M6S`.
    fn read_iso(&mut self, input: &str) -> Option<()> {
        let mut in_time = false;
        for field in input.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
            let (number, designator) = field.split_at_checked(field.len() - 1)?;
            let unit = match (designator, in_time) {
                ("T", false) if number.is_empty() => {
                    in_time = true;
                    continue;
                }
                ("M", false) => Unit::Month,
                ("Y" | "W" | "D", false) | ("H" | "M" | "S", true) => Unit::parse(designator)?,
                _ => return None,
            };
            self.add(number, unit)?;
        }
        Some(())
    }

    fn add(&mut self, number: &str, unit: Unit) -> Option<()> {
        let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut digits = whole.bytes().chain(fraction.bytes());
        if unsigned.is_empty() || !digits.all(|c| c.is_ascii_digit()) || self.seen.contains(&unit) {
            return None;
        }
        self.seen.push(unit);
        let whole = format!("0{whole}").parse::<i64>();
        self.overflowed |= whole.is_err();
        let sign = if number.starts_with('-') { -1 } else { 1 };
        let whole = i128::from(whole.unwrap_or(0) * i64::from(sign));
        let fraction = format!("0.{fraction}").parse::<f64>().ok()? * f64::from(sign);
        match unit {
            Unit::Microsecond => self.add_time(whole, fraction, 1),
            Unit::Millisecond => self.add_time(whole, fraction, 1000),
            Unit::Second => self.add_time(whole, fraction, SECOND),
            Unit::Minute => self.add_time(whole, fraction, MINUTE),
            Unit::Hour => self.add_time(whole, fraction, HOUR),
            Unit::Day => self.add_days(whole, fraction),
            Unit::Week => self.add_days(whole * 7, fraction * 7.0),
            Unit::Month => {
                self.months += whole;
                self.add_days(0, fraction * 30.0);
            }
            _ => {
                let months = unit.months().filter(|_| unit != Unit::Quarter)?;
                let spilt = (fraction * months as f64).round_ties_even();
                self.months += whole * i128::from(months) + spilt as i128;
            }
        }
        Some(())
    }

    fn add_days(&mut self, whole: i128, fraction: f64) {
        self.days += whole + fraction as i128;
        self.add_time(0, fraction.fract(), DAY);
    }

    fn add_time(&mut self, whole: i128, fraction: f64, unit: i64) {
        let micros = fraction * unit as f64;
        let rounding = if micros.fract().abs() > 0.5 { micros.signum() } else { 0.0 };
        self.micros += whole * i128::from(unit) + (micros.trunc() + rounding) as i128;
    }
}

/// Splits at spaces and between letters and digits. A sign stays with the number after it.
fn tokens(input: &str) -> Vec<String> {
    let mut tokens: Vec<String> = Vec::new();
    let mut after_gap = true;
    for c in input.chars() {
        let is_gap = c.is_ascii_whitespace() || matches!(c, '@' | ',');
        match tokens.last_mut() {
            _ if is_gap => {}
            Some(sign) if sign == "-" || sign == "+" => sign.push(c),
            Some(last)
                if !after_gap && last.ends_with(char::is_alphabetic) == c.is_alphabetic() =>
            {
                last.push(c);
            }
            _ => tokens.push(c.into()),
        }
        after_gap = is_gap;
    }
    tokens
}
