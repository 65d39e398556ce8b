//! `to_char`, `to_date` and `to_timestamp`: times written and read by a template like `DD Mon YYYY`.

use super::define::Table;
use crate::time::{self, Day, HOUR, MINUTE, MONTHS, SECOND, Unit, WEEKDAYS, overflow};
use crate::{Context, Interval, Result, SqlError, SqlState, TimeZone, Type, Value};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, context;
        "to_char"(at: timestamp, template: text) -> text = write_timestamp(at, None, template)?;
        stable "to_char"(at: timestamptz, template: text) -> text =
            write_timestamp(at, Some(&context.time_zone), template)?;
        "to_char"(span: interval, template: text) -> text = write(&Subject::Span(span), template)?;
        stable "to_date"(s: text, template: text) -> date =
            Value::Date(time::checked_date(Reading::of(s, template)?.day(s)?.number())?);
        stable "to_timestamp"(s: text, template: text) -> timestamptz =
            Value::TimestampTz(Reading::of(s, template)?.instant(s, context)?);
    }
}

/// Where one pattern begins with another, the longer comes first.
const PATTERNS: &str = "HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 AM PM A.M. \
    P.M. Y,YYY YYYY YYY YY Y IYYY IYY IY IDDD ID IW I BC AD B.C. A.D. MONTH MON MM DAY DY DDD DD D \
    WW W CC J Q RM TZH TZM TZ OF FX TM";

const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

enum Piece<'a> {
    Literal(char),
    /// Space or punctuation, outside quotes.
    Separator(char),
    Field(Field<'a>),
}

struct Field<'a> {
    pattern: &'static str,
    /// As the user wrote it, which sets the case of a name.
    written: &'a str,
    /// After `FM`, there is no padding.
    padded: bool,
    /// `TH` or `th`, if it follows.
    ordinal: Option<&'a str>,
}

fn pieces(mut template: &str) -> Vec<Piece<'_>> {
    let (mut pieces, mut quoted, mut padded) = (Vec::new(), false, true);
    while let Some(c) = template.chars().next() {
        shardline_fiber::step(PATTERNS.len());
        let begins = |pattern: &&str| {
            let named = matches!(*pattern, "MONTH" | "MON" | "DAY" | "DY");
            let lower = pattern.to_lowercase();
            let capitalized = [&pattern[..1], &lower[1..]].concat();
            template.starts_with(pattern)
                || template.starts_with(&lower)
                || named && template.starts_with(&capitalized)
        };
        let mut length = c.len_utf8();
        match PATTERNS.split(' ').chain(["FM"]).find(begins).filter(|_| !quoted) {
            Some("FM") => (padded, length) = (false, 2),
            Some(pattern) => {
                let (written, rest) = template.split_at(pattern.len());
                let ordinal = rest.get(..2).filter(|suffix| matches!(*suffix, "TH" | "th"));
                pieces.push(Piece::Field(Field { pattern, written, padded, ordinal }));
                (padded, length) = (true, pattern.len() + ordinal.map_or(0, str::len));
            }
            None if c == '"' => quoted = !quoted,
            None if !quoted && template.starts_with("\\\"") => {
                pieces.push(Piece::Separator('"'));
                length = 2;
            }
            None if quoted
                && c == '\\'
                && let Some(escaped) = template[1..].chars().next() =>
            {
                pieces.push(Piece::Literal(escaped));
                length += escaped.len_utf8();
            }
            None if !quoted && is_separator(c) => pieces.push(Piece::Separator(c)),
            None => pieces.push(Piece::Literal(c)),
        }
        template = &template[length..];
    }
    pieces
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || c.is_ascii_whitespace()
}

fn unsupported(field: &Field) -> SqlError {
    SqlError::unsupported(format_args!("the pattern \"{}\" here", field.written))
}

enum Subject {
    Moment { day: Day, time: i64, offset: i64, abbreviation: String },
    Span(Interval),
}

fn write_timestamp(at: i64, zone: Option<&TimeZone>, template: &str) -> Result<Option<String>> {
    if !time::is_finite(at) {
        return Ok(None);
    }
    let offset = zone.map_or(0, |zone| zone.offset_at(at));
    let abbreviation = zone.map(|zone| zone.abbreviation_at(at)).unwrap_or_default();
    let (day, time) = Day::split(at + offset);
    write(&Subject::Moment { day, time, offset, abbreviation }, template)
}

fn write(subject: &Subject, template: &str) -> Result<Option<String>> {
    let mut out = String::new();
    for piece in pieces(template) {
        match piece {
            Piece::Literal(c) | Piece::Separator(c) => out.push(c),
            Piece::Field(field) => {
                let number = subject.number(field.pattern).map(|number| field.write_number(number));
                out +=
                    &number.or_else(|| subject.word(&field)).ok_or_else(|| unsupported(&field))?;
            }
        }
    }
    Ok((!template.is_empty()).then_some(out))
}

impl Subject {
    fn time(&self) -> i64 {
        match *self {
            Self::Moment { time, .. } | Self::Span(Interval { micros: time, .. }) => time,
        }
    }

    /// The value of a numeric pattern, and its width.
    fn number(&self, pattern: &str) -> Option<(i64, usize)> {
        let time = self.time();
        let fraction = |digits: usize| (time % SECOND / 10i64.pow(6 - digits as u32), digits);
        let year = |year: i64| match pattern.len() {
            4 => (year, 4),
            digits => (year % 10i64.pow(digits as u32), digits),
        };
        Some(match (pattern, self) {
            ("HH24", _) => (time / HOUR, 2),
            ("HH12" | "HH", _) => (Some(time / HOUR % 12).filter(|&h| h != 0).unwrap_or(12), 2),
            ("MI", _) => (time % HOUR / MINUTE, 2),
            ("SS", _) => (time % MINUTE / SECOND, 2),
            ("SSSSS" | "SSSS", _) => (time / SECOND, 0),
            ("MS", _) => fraction(3),
            ("US", _) => fraction(6),
            _ if let Some(digits) = pattern.strip_prefix("FF") => fraction(digits.parse().ok()?),
            ("YYYY" | "YYY" | "YY" | "Y", Self::Span(span)) => year((span.months / 12).into()),
            ("MM", Self::Span(span)) => ((span.months % 12).into(), 2),
            ("DD", Self::Span(span)) => (span.days.into(), 2),
            (_, Self::Span(_)) => return None,
            (_, &Self::Moment { day, offset, .. }) => match pattern {
                "YYYY" | "YYY" | "YY" | "Y" => year(day.year_of_era().abs()),
                "IYYY" | "IYY" | "IY" | "I" => year(Unit::IsoYear.of_day(day)?.abs()),
                "MM" => (day.month(), 2),
                "DDD" => (day.day_of_year(), 3),
                "IDDD" => ((day.iso_week().1 - 1) * 7 + day.iso_weekday(), 3),
                "DD" => (day.day(), 2),
                "D" => (day.iso_weekday() % 7 + 1, 1),
                "ID" => (day.iso_weekday(), 1),
                "W" => ((day.day() + 6) / 7, 1),
                "WW" => ((day.day_of_year() + 6) / 7, 2),
                "IW" => (day.iso_week().1, 2),
                "CC" => (Unit::Century.of_day(day)?, 2),
                "J" => (Unit::Julian.of_day(day)?, 0),
                "Q" => (Unit::Quarter.of_day(day)?, 1),
                "TZM" => (offset.abs() % HOUR / MINUTE, 2),
                _ => return None,
            },
        })
    }

    fn word(&self, field: &Field) -> Option<String> {
        let Self::Moment { day, offset, abbreviation, .. } = self else { return None };
        let (morning, christian) = (self.time() < 12 * HOUR, day.year() > 0);
        let month = MONTHS[day.month() as usize - 1];
        let weekday = WEEKDAYS[day.iso_weekday() as usize % 7];
        let width = if field.padded { "Wednesday".len() } else { 0 };
        let word = match field.pattern {
            "AM" | "PM" => if morning { "AM" } else { "PM" }.into(),
            "A.M." | "P.M." => if morning { "A.M." } else { "P.M." }.into(),
            "BC" | "AD" => if christian { "AD" } else { "BC" }.into(),
            "B.C." | "A.D." => if christian { "A.D." } else { "B.C." }.into(),
            "MONTH" => format!("{month:width$}"),
            "DAY" => format!("{weekday:width$}"),
            "MON" => month[..3].into(),
            "DY" => weekday[..3].into(),
            "TZ" => abbreviation.clone(),
            "RM" => format!("{:1$}", ROMAN_MONTHS[day.month() as usize - 1], width.min(4)),
            "TZH" | "OF" => {
                let sign = if *offset < 0 { '-' } else { '+' };
                let width = if field.padded || field.pattern == "TZH" { 2 } else { 0 };
                let hours = format!("{sign}{:0width$}", offset.abs() / HOUR);
                match field.pattern == "OF" && offset % HOUR != 0 {
                    true => format!("{hours}:{:02}", offset.abs() % HOUR / MINUTE),
                    false => hours,
                }
            }
            _ => return None,
        };
        Some(match field.written {
            written if written == field.pattern => word.to_uppercase(),
            written if written.starts_with(char::is_uppercase) => word,
            _ => word.to_lowercase(),
        })
    }
}

impl Field<'_> {
    fn write_number(&self, (number, width): (i64, usize)) -> String {
        let is_fraction = matches!(self.pattern, "MS" | "US") || self.pattern.starts_with("FF");
        let signed = number < 0 && !is_fraction && self.pattern != "DD";
        let width = if self.padded || is_fraction { width + usize::from(signed) } else { 0 };
        let suffix = match (number.abs() % 100 / 10, number.abs() % 10) {
            (1, _) | (_, 0 | 4..) => "th",
            (_, 1) => "st",
            (_, 2) => "nd",
            _ => "rd",
        };
        match self.ordinal {
            None => format!("{number:0width$}"),
            Some("th") => format!("{number:0width$}{suffix}"),
            Some(_) => format!("{number:0width$}{}", suffix.to_uppercase()),
        }
    }
}

/// The fields found in some input. Zero means that one was not given.
#[derive(Default)]
struct Reading {
    year: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    /// How many digits of a second `FF1` to `FF6` keep.
    second_digits: Option<i32>,
    hour: i64,
    minute: i64,
    second: i64,
    micros: i64,
    twelve_hour: bool,
    afternoon: bool,
    /// Whether it is west of Greenwich, and how far.
    offset: Option<(bool, i64)>,
}

impl Reading {
    fn of(mut input: &str, template: &str) -> Result<Self> {
        let (mut reading, pieces) = (Self::default(), pieces(template));
        // How many more characters have been skipped than the template has asked for.
        let mut surplus = 0;
        let whole = input;
        let skip_spaces = |input: &mut &str| {
            let before = std::mem::replace(input, input.trim_ascii_start());
            (before.len() - input.len()) as isize
        };
        for (index, piece) in pieces.iter().enumerate() {
            if input.is_empty() {
                break;
            } else if index == 0 || matches!(piece, Piece::Field(_)) {
                surplus += skip_spaces(&mut input);
            }
            match piece {
                Piece::Field(field) => {
                    let start = whole.len() - input.len();
                    let is_unsigned = field.pattern == "TZH" && !input.starts_with(['+', '-']);
                    if is_unsigned && surplus > 0 && whole[..start].ends_with('-') {
                        input = &whole[start - 1..];
                    }
                    let is_open = !field.padded || field.ordinal.is_some();
                    let abutting = match pieces.get(index + 1) {
                        Some(Piece::Field(_)) => !is_open,
                        Some(Piece::Literal(next)) => !is_open && next.is_ascii_digit(),
                        _ => false,
                    };
                    input = reading.read(input, field, abutting)?;
                    surplus = skip_spaces(&mut input);
                }
                // A separator matches any other, or none; a letter matches any one character.
                Piece::Separator(_) => match input.strip_prefix(is_separator) {
                    Some(rest) => input = rest,
                    None => surplus -= 1,
                },
                Piece::Literal(_) if surplus > 0 => surplus -= 1,
                Piece::Literal(_) => input = input.strip_prefix(|_| true).unwrap_or(input),
            }
        }
        Ok(reading)
    }

    /// Returns the rest of the input. A number that abuts the next field has a fixed width.
    fn read<'a>(&mut self, input: &'a str, field: &Field, abutting: bool) -> Result<&'a str> {
        let invalid = |length: usize| {
            let shown: String = input.chars().take(length).collect();
            let message = format!("invalid value \"{shown}\" for \"{}\"", field.written);
            SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        };
        let word = |words: &[&str], length: usize| {
            let found = words.iter().zip(1..).find_map(|(word, ordinal)| {
                let (start, rest) = input.split_at_checked(word.len().min(length))?;
                start.eq_ignore_ascii_case(&word[..start.len()]).then_some((ordinal, rest))
            });
            found.ok_or_else(|| invalid(input.find(' ').unwrap_or(input.len())))
        };
        let unsigned = input.strip_prefix(['+', '-']).filter(|_| field.pattern == "TZH");
        let number = |width: usize| {
            let text = unsigned.unwrap_or(input);
            let digits = text.bytes().take_while(u8::is_ascii_digit).count();
            let (digits, rest) = text.split_at(if abutting { digits.min(width) } else { digits });
            let number = digits.parse::<i32>().map_err(|_| invalid(width))?;
            Ok((number.into(), rest.get(field.ordinal.map_or(0, str::len)..).unwrap_or("")))
        };
        let (value, rest): (i64, _) = match field.pattern {
            "MONTH" => word(&MONTHS, 9),
            "MON" => word(&MONTHS, 3),
            "DAY" => word(&WEEKDAYS, 9),
            "DY" => word(&WEEKDAYS, 3),
            "AM" | "PM" => word(&["AM", "PM"], 2),
            "YYYY" => number(4),
            "MS" | "DDD" => number(3),
            fraction if fraction.starts_with("FF") => {
                number(usize::from(fraction.as_bytes()[2] - b'0'))
            }
            "US" => number(6),
            "YY" | "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZH" | "TZM" => number(2),
            _ => Err(unsupported(field)),
        }?;
        let digits = (input.len() - rest.len()) as u32;
        match field.pattern {
            "YY" if digits < 4 && value < 100 => {
                self.year = value + if value < 70 { 2000 } else { 1900 }
            }
            "YYYY" | "YY" => self.year = value,
            "MONTH" | "MON" | "MM" => self.month = value,
            "DD" => self.day = value,
            "HH24" => self.hour = value,
            "HH12" | "HH" => (self.hour, self.twelve_hour) = (value, true),
            "AM" | "PM" => (self.afternoon, self.twelve_hour) = (value == 2, true),
            "MI" => self.minute = value,
            "SS" => self.second = value,
            "MS" => self.micros += value * 10i64.pow(6 - digits.min(3)),
            "DDD" => self.day_of_year = value,
            _ if let Some(kept) = field.pattern.strip_prefix("FF") => {
                self.micros += value * 10i64.pow(6 - digits.min(6));
                self.second_digits = kept.parse().ok();
            }
            "US" => self.micros += value * 10i64.pow(6 - digits.min(6)),
            "TZH" => self.offset = Some((input.starts_with('-'), value * HOUR)),
            "TZM" => self.offset.get_or_insert_default().1 += value * MINUTE,
            _ => {}
        }
        Ok(rest)
    }

    fn day(&self, input: &str) -> Result<Day> {
        if self.twelve_hour && !(1..=12).contains(&self.hour) {
            let message = format!("hour \"{}\" is invalid for the 12-hour clock", self.hour);
            return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
        }
        let day = match (self.day_of_year, self.month.max(self.day)) {
            (0, _) => Day::from_parts(self.year, self.month.max(1), self.day.max(1)),
            (number, 0) if self.year != 0 => (Day::from_parts(self.year, 1, 1))
                .map(|first| Day::new(first.number() + number - 1))
                .filter(|day| day.year() == self.year),
            _ => return Err(SqlError::unsupported("DDD with a month, or without a year,")),
        };
        day.filter(|_| {
            self.hour < 24 && self.minute < 60 && self.second < 60 && self.micros < SECOND
        })
        .filter(|_| self.offset.is_none_or(|(_, offset)| offset < 16 * HOUR))
        .ok_or_else(|| overflow(format!("date/time field value out of range: \"{input}\"")))
    }

    fn instant(&self, input: &str, context: &Context) -> Result<i64> {
        let hour = if self.twelve_hour {
            self.hour % 12 + 12 * i64::from(self.afternoon)
        } else {
            self.hour
        };
        let time = hour * HOUR + self.minute * MINUTE + self.second * SECOND + self.micros;
        let ty = Type::from_name("timestamp", self.second_digits.as_slice())?;
        let local = time::round_seconds(self.day(input)?.at(time)?, ty);
        match self.offset {
            Some((west, offset)) => time::shifted(local, if west { offset } else { -offset }),
            None => context.time_zone.to_utc(local),
        }
    }
}
