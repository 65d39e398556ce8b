//! Reading dates and timestamps: ISO 8601 and its looser relatives.

use super::{
    DAY, Day, HOUR, MINUTE, MONTHS, SECOND, TimeZone, UNIX_EPOCH, WEEKDAYS, checked_date, date_of,
    overflow, shifted,
};
use crate::wire::trim_space;
use crate::{Context, DateOrder, Result, SqlError, SqlState, Type};

pub(crate) fn parse_date(input: &str, context: &Context) -> Result<i32> {
    match read(input, Type::DATE, context)? {
        Reading::Infinite(micros) => Ok(date_of(micros)),
        Reading::Finite { day, .. } => checked_date(day.number())
            .map_err(|_| overflow(format!("date out of range: \"{input}\""))),
    }
}

pub(crate) fn parse_timestamp(input: &str, context: &Context) -> Result<i64> {
    match read(input, Type::TIMESTAMP, context)? {
        Reading::Infinite(micros) => Ok(micros),
        Reading::Finite { day, time, .. } => day.at(time).map_err(|_| out_of_range(input)),
    }
}

pub(crate) fn parse_timestamptz(input: &str, context: &Context) -> Result<i64> {
    match read(input, Type::TIMESTAMPTZ, context)? {
        Reading::Infinite(micros) => Ok(micros),
        Reading::Finite { day, time, zone } => (day.at(time))
            .and_then(|local| match zone {
                Some(Zone::Offset(offset)) => shifted(local, -offset),
                Some(Zone::Named(zone)) => zone.to_utc(local),
                None => context.time_zone.to_utc(local),
            })
            .map_err(|_| out_of_range(input)),
    }
}

/// The time of day, and the offset of its zone. A date counts only for the offset.
pub(crate) fn parse_time(input: &str, of: Type, context: &Context) -> Result<(i64, i64)> {
    let Reading::Finite { day, time, zone } = read(input, of.base(), context)? else {
        return Err(SqlError::mistyped());
    };
    let offset_in =
        |zone: &TimeZone| day.at(time).and_then(|local| Ok(local - zone.to_utc(local)?));
    let offset = match zone {
        _ if of.base() == Type::TIME => 0,
        Some(Zone::Offset(offset)) => offset,
        Some(Zone::Named(zone)) => offset_in(&zone)?,
        None => offset_in(&context.time_zone)?,
    };
    Ok((time, offset))
}

fn out_of_range(input: &str) -> SqlError {
    overflow(format!("timestamp out of range: \"{input}\""))
}

enum Reading {
    Infinite(i64),
    Finite { day: Day, time: i64, zone: Option<Zone> },
}

enum Zone {
    Offset(i64),
    Named(TimeZone),
}

enum Problem {
    Syntax,
    FieldRange,
    OffsetRange,
    Other(SqlError),
}

fn read(input: &str, of: Type, context: &Context) -> Result<Reading> {
    let text = trim_space(input).to_ascii_lowercase();
    let instant = |local, offset| {
        let (day, time) = Day::split(local);
        Ok(Reading::Finite { day, time, zone: Some(Zone::Offset(offset)) })
    };
    let is_time = matches!(of, Type::TIME | Type::TIMETZ);
    let reading = match text.as_str() {
        "allballs" if is_time => instant(0, 0),
        _ if is_time && text != "now" => Fields::read_time(&text, context),
        "infinity" => Ok(Reading::Infinite(i64::MAX)),
        "-infinity" => Ok(Reading::Infinite(i64::MIN)),
        "epoch" => instant(UNIX_EPOCH, 0),
        "now" => {
            let zone = &context.time_zone;
            instant(zone.to_local(context.now), zone.offset_at(context.now))
        }
        _ => Fields::default().read(&text, context),
    };
    reading.map_err(|problem| match problem {
        Problem::Syntax if is_unusual(&text, context) => {
            SqlError::unsupported(format!("the format of \"{input}\""))
        }
        Problem::Syntax => {
            let name = of.to_string().replace(" without time zone", "");
            let message = format!("invalid input syntax for type {name}: \"{input}\"");
            SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        }
        Problem::FieldRange => overflow(format!("date/time field value out of range: \"{input}\"")),
        Problem::OffsetRange => SqlError::new(
            SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            format!("time zone displacement out of range: \"{input}\""),
        ),
        Problem::Other(error) => error,
    })
}

/// Whether it is in a format that only PostgreSQL reads. A handler must not take that for bad input.
fn is_unusual(text: &str, context: &Context) -> bool {
    let first = text.split(' ').next().unwrap_or_default();
    let pattern = first.replace(|c: char| c.is_ascii_digit(), "9");
    let is_number = |text: &str| !text.is_empty() && text.chars().all(|c| "9.".contains(c));
    let is_julian = pattern.strip_prefix('j').is_some_and(is_number);
    let is_day_of_year = ["9999.999", "9999-999", "9999/999"].contains(&pattern.as_str());
    let is_labeled = pattern.starts_with("y9") && pattern.replace('9', "").starts_with("ymd");
    let plain = text.replace(['_', '(', ')'], " ").replace(" dst", "").replace("allballs", "0:00");
    // A web server's log has a colon between the date and the time.
    let plain = plain.replacen(':', " ", usize::from(pattern.contains("/9999:")));
    is_julian
        || is_day_of_year
        || is_labeled
        || plain != text && Fields::default().read(&plain, context).is_ok()
}

#[derive(Default)]
struct Fields<'a> {
    /// The numbers of the date, in the order written.
    numbers: Vec<&'a str>,
    named_month: Option<i64>,
    /// From `today` and its neighbours.
    named_day: Option<Day>,
    time: Option<i64>,
    needs_time: bool,
    afternoon: Option<bool>,
    before_christ: bool,
    zone: Option<Zone>,
}

impl<'a> Fields<'a> {
    /// Reads a time that has a date before it, or else is today's.
    fn read_time(text: &'a str, context: &Context) -> Result<Reading, Problem> {
        let today = Day::split(context.time_zone.to_local(context.now)).0;
        let after_digits = text.trim_start_matches(|c: char| c.is_ascii_digit() || c == 't');
        let is_dated = text.split_once(':').is_some() && !after_digits.starts_with(':');
        let fields = Fields {
            named_day: (!is_dated).then_some(today),
            needs_time: true,
            ..Fields::default()
        };
        fields.read(text, context)
    }

    fn read(mut self, mut text: &'a str, context: &Context) -> Result<Reading, Problem> {
        loop {
            // After a space, a minus sign begins an offset.
            let is_spaced = text.starts_with(' ') && text.trim_start().starts_with('-');
            text = text.trim_start_matches([' ', '\t', '\n', ',']);
            match text.bytes().next() {
                None => return self.finish(context.date_order),
                Some(b'0'..=b'9') => self.read_digits(&mut text)?,
                Some(b'a'..=b'z') => self.read_word(&mut text, context)?,
                Some(b'-' | b'/' | b'.') if !self.has_date() && !is_spaced => text = &text[1..],
                Some(sign @ (b'+' | b'-')) => {
                    text = &text[1..];
                    let offset = offset(take(&mut text, |c| c.is_ascii_digit() || c == ':'))?;
                    set(&mut self.zone, Zone::Offset(if sign == b'-' { -offset } else { offset }))?;
                }
                Some(_) => return Err(Problem::Syntax),
            }
        }
    }

    fn has_date(&self) -> bool {
        self.named_day.is_some()
            || self.numbers.len() + usize::from(self.named_month.is_some()) >= 3
    }

    fn read_digits(&mut self, text: &mut &'a str) -> Result<(), Problem> {
        let is_clock = text.trim_start_matches(|c: char| c.is_ascii_digit()).starts_with(':');
        if is_clock || self.has_date() {
            let clock = take(text, |c| c.is_ascii_digit() || matches!(c, ':' | '.'));
            return set(&mut self.time, time_of_day(clock)?);
        }
        match take(text, |c| c.is_ascii_digit()) {
            digits if digits.len() >= 6 && self.numbers.is_empty() && !text.starts_with('-') => {
                let (year, rest) = digits.split_at(digits.len() - 4);
                // Marks the year as coming first even when it has two digits.
                self.named_month = Some(number(&rest[..2])?);
                self.numbers = vec![&rest[2..], year];
            }
            digits => self.numbers.push(digits),
        }
        Ok(())
    }

    fn read_word(&mut self, text: &mut &'a str, context: &Context) -> Result<(), Problem> {
        let start = *text;
        let word = take(text, |c| c.is_ascii_alphabetic());
        let is_word =
            |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
        let today = |plus| Day::new(context.time_zone.to_local(context.now).div_euclid(DAY) + plus);
        if let Some(month) = MONTHS.iter().position(is_word).or((word == "sept").then_some(8)) {
            return set(&mut self.named_month, month as i64 + 1);
        }
        match word {
            "t" | "ad" | "at" | "on" => {}
            _ if WEEKDAYS.iter().any(is_word) => {}
            "bc" => self.before_christ = true,
            "am" | "pm" => set(&mut self.afternoon, word == "pm")?,
            "yesterday" => set(&mut self.named_day, today(-1))?,
            "today" => set(&mut self.named_day, today(0))?,
            "tomorrow" => set(&mut self.named_day, today(1))?,
            _ if (self.needs_time || !self.has_date()) && self.time.is_none() => {
                return Err(Problem::Syntax);
            }
            _ => {
                *text = start;
                let name = take(text, |c| c != ' ');
                let zone = TimeZone::lookup(name).map_err(|error| match name == word {
                    true => Problem::Syntax,
                    false => Problem::Other(error),
                })?;
                set(&mut self.zone, Zone::Named(zone))?;
            }
        }
        Ok(())
    }

    fn finish(self, order: DateOrder) -> Result<Reading, Problem> {
        let mut time = self.time.or((!self.needs_time).then_some(0)).ok_or(Problem::Syntax)?;
        if let Some(afternoon) = self.afternoon {
            if time >= 13 * HOUR {
                return Err(Problem::FieldRange);
            }
            time = time % (12 * HOUR) + if afternoon { 12 * HOUR } else { 0 };
        }
        Ok(Reading::Finite { day: self.day(order)?, time, zone: self.zone })
    }

    fn day(&self, order: DateOrder) -> Result<Day, Problem> {
        let (year, month, day) = match (&self.numbers[..], self.named_month, self.named_day) {
            ([], None, Some(day)) => return Ok(day),
            (&[year, day], Some(month), None) if year.len() > 2 => (year, month, day),
            (&[day, year], Some(month), None) => (year, month, day),
            (&[year, month, day], None, None) if year.len() > 2 => (year, number(month)?, day),
            (&[day, month, year], None, None) if order == DateOrder::Dmy => {
                (year, number(month)?, day)
            }
            (&[month, day, year], None, None) => (year, number(month)?, day),
            _ => return Err(Problem::Syntax),
        };
        let year = match number(year)? {
            short @ ..70 if year.len() <= 2 && !self.before_christ => 2000 + short,
            short if year.len() <= 2 && !self.before_christ => 1900 + short,
            0 => return Err(Problem::FieldRange),
            year if self.before_christ => 1 - year,
            year => year,
        };
        Day::from_parts(year, month, number(day)?).ok_or(Problem::FieldRange)
    }
}

/// `hh:mm`, `hh:mm:ss`, `hhmm` or `hhmmss`, with perhaps a fraction of a second.
fn time_of_day(clock: &str) -> Result<i64, Problem> {
    let (whole, fraction) = clock.split_once('.').unwrap_or((clock, ""));
    let (hours, minutes, seconds) = match whole.split(':').collect::<Vec<_>>()[..] {
        [minutes, seconds] if whole != clock => ("0", minutes, seconds),
        [hours, minutes] => (hours, minutes, "0"),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        [run] if run.len() == 4 => (&run[..2], &run[2..], "0"),
        [run] if run.len() == 6 => (&run[..2], &run[2..4], &run[4..]),
        _ => return Err(Problem::Syntax),
    };
    let fraction: f64 = format!("0.{fraction}").parse().map_err(|_| Problem::Syntax)?;
    let (hours, minutes, seconds) = (number(hours)?, number(minutes)?, number(seconds)?);
    let time = hours * HOUR + minutes * MINUTE + seconds * SECOND;
    let time = time + (fraction * 1e6).round_ties_even() as i64;
    if minutes < 60 && seconds <= 60 && time <= DAY { Ok(time) } else { Err(Problem::FieldRange) }
}

/// The offset that a zone such as `+05:30` stands for, east of Greenwich as in ISO 8601.
pub(crate) fn numeric_zone(zone: &str) -> Result<Option<i64>> {
    let Some(unsigned) = zone.strip_prefix(['+', '-']) else { return Ok(None) };
    match offset(unsigned) {
        Ok(offset) => Ok(Some(if zone.starts_with('-') { -offset } else { offset })),
        Err(Problem::OffsetRange) => {
            Err(SqlError::invalid_parameter(format!("numeric time zone \"{zone}\" out of range")))
        }
        Err(_) => Ok(None),
    }
}

/// `h`, `hhmm`, `h:mm` or `h:mm:ss`.
fn offset(text: &str) -> Result<i64, Problem> {
    let parts = text.split(':').map(number).collect::<Result<Vec<_>, _>>()?;
    let (hours, minutes, seconds) = match parts[..] {
        [run] if text.len() > 2 => (run / 100, run % 100, 0),
        [hours] => (hours, 0, 0),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Problem::Syntax),
    };
    let valid = hours < 16 && minutes < 60 && seconds < 60;
    valid.then(|| hours * HOUR + minutes * MINUTE + seconds * SECOND).ok_or(Problem::OffsetRange)
}

/// Small enough that no sum of hours, minutes and seconds can overflow.
fn number(digits: &str) -> Result<i64, Problem> {
    match digits.parse::<i32>() {
        Ok(number) => Ok(number.into()),
        Err(_) if digits.is_empty() => Err(Problem::Syntax),
        Err(_) => Err(Problem::FieldRange),
    }
}

fn take<'a>(text: &mut &'a str, belongs: impl Fn(char) -> bool) -> &'a str {
    let taken;
    (taken, *text) = text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()));
    taken
}

/// Each field may be given once.
fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Problem> {
    field.replace(value).map_or(Ok(()), |_| Err(Problem::Syntax))
}
