//! The text format, which is also how literals are read and how anything is cast to `text`.

use std::io::Write;
use std::num::IntErrorKind::{NegOverflow, PosOverflow};

use shardline_fiber::{extend_in_parts, step};

use super::float::{parse_float, write_float};
use super::{array, trim_space};
use crate::cast::{enforce, narrow};
use crate::range::any_range;
use crate::work::{VALUE_STEPS, weight};
use crate::{
    Context, Inet, Interval, Kind, Range, Result, SqlError, SqlState, Type, Value, json, time,
};

/// The most bytes in a `name`.
const NAME_LENGTH: usize = 63;

impl Value {
    /// Reads a value, and holds it to the type's modifier as an assignment would.
    pub fn from_text(text: &str, of: Type, context: &Context) -> Result<Self> {
        step(VALUE_STEPS + text.len());
        let value = match of.kind() {
            Kind::Int2 | Kind::Int4 | Kind::Int8 => return parse_int(text, of),
            Kind::Text | Kind::Varchar | Kind::RefCursor | Kind::Unknown => text.into(),
            Kind::JsonPath => json::path::Path::parse(text)?.to_string().into(),
            Kind::Xid8 => return parse_int(text, Type::INT8),
            Kind::PgLsn => text.parse::<crate::Lsn>()?.into(),
            Kind::Citext => Self::Citext(text.into()),
            any_range!() => Range::parse(text, of.subtype().unwrap_or(of), context)?.into(),
            Kind::Bpchar => Self::Char(text.into()),
            Kind::Name => text[..text.floor_char_boundary(NAME_LENGTH)].into(),
            Kind::Char => single_byte(parse_single_byte(text)),
            Kind::Bit | Kind::VarBit => crate::bits::parse(text)?.into(),
            Kind::Void => "".into(),
            Kind::Json => json::validate(text).map(|_| Self::Json(text.into()))?,
            Kind::Jsonb => json::validate(text)?.to_jsonb()?,
            Kind::Inet | Kind::Cidr => Inet::parse(text, of)?.into(),
            Kind::Time => Self::Time(time::parse_time(text, of, context)?.0),
            Kind::TimeTz => {
                let (time, offset) = time::parse_time(text, of, context)?;
                time::time_in_zone(time, offset)
            }
            // It takes a `Layout` to go further.
            Kind::Enum | Kind::Composite => text.into(),
            Kind::AnyElement | Kind::AnyCompatible => return Err(SqlError::mistyped()),
            Kind::Record => return Err(super::record::anonymous()),
            Kind::Bool => Self::Bool(parse_bool(text)?),
            Kind::Numeric => Self::Numeric(text.parse()?),
            Kind::Float4 => Self::Real(parse_float(text, of)?),
            Kind::Float8 => Self::Float(parse_float(text, of)?),
            Kind::Bytea => match text.strip_prefix("\\x") {
                Some(hex) => parse_hex(hex)?.into(),
                None => parse_escaped_bytes(text)?.into(),
            },
            Kind::Uuid => {
                Self::Uuid(parse_uuid(text).ok_or_else(|| SqlError::invalid_syntax(of, text))?)
            }
            Kind::Date => Self::Date(time::parse_date(text, context)?),
            Kind::Timestamp => Self::Timestamp(time::parse_timestamp(text, context)?),
            Kind::TimestampTz => Self::TimestampTz(time::parse_timestamptz(text, context)?),
            Kind::Interval => Interval::parse(text, of)?.into(),
            Kind::Oid
            | Kind::RegClass
            | Kind::RegType
            | Kind::RegProc
            | Kind::RegProcedure
            | Kind::RegOperator
            | Kind::RegNamespace
            | Kind::RegRole => parse_int(text, Type::OID)?,
            Kind::Array => array::parse(text, of.element().unwrap_or(of), context)?,
        };
        enforce(value, of, false)
    }

    /// Writes nothing for NULL, which each protocol marks in its own way.
    pub fn write_text(&self, context: &Context, out: &mut Vec<u8>) {
        step(VALUE_STEPS + weight(self));
        match self {
            Self::Null => {}
            Self::Int(int) => out.extend_from_slice(itoa::Buffer::new().format(*int).as_bytes()),
            Self::Range(range) => range.write(context, out),
            Self::Text(text) | Self::Char(text) | Self::Citext(text) => {
                extend_in_parts(out, text.as_bytes())
            }
            Self::Bool(bool) => out.push(if *bool { b't' } else { b'f' }),
            Self::Real(real) => write_float(*real, out),
            Self::Float(float) => write_float(*float, out),
            Self::Numeric(number) => drop(write!(out, "{number}")),
            Self::Bytes(bytes) => {
                out.reserve(2 + 2 * bytes.len());
                out.extend_from_slice(b"\\x");
                for part in bytes.chunks(4096) {
                    out.extend_from_slice(hex::encode(part).as_bytes());
                    step(part.len());
                }
            }
            Self::Uuid(uuid) => drop(write!(out, "{}", uuid::Uuid::from_bytes(*uuid))),
            Self::Date(days) => time::write_date(*days, out),
            Self::Timestamp(local) => time::write_timestamp(*local, None, out),
            Self::TimestampTz(utc) => time::write_timestamp(*utc, Some(&context.time_zone), out),
            Self::Interval(interval) if context.has_iso_intervals => interval.write_iso(out),
            Self::Interval(interval) => interval.write(out),
            Self::Array(elements) => array::write(elements, context, out),
            Self::Json(text) | Self::Jsonb(text) => extend_in_parts(out, text.as_bytes()),
            Self::Enum(label) => out.extend_from_slice(label.name.as_bytes()),
            Self::Time(micros) => time::write_time(micros.unsigned_abs(), out),
            Self::TimeTz(micros, zone) => {
                time::write_time(micros.unsigned_abs(), out);
                time::write_offset(i64::from(*zone) * time::SECOND, out);
            }
            Self::Inet(inet) => drop(write!(out, "{inet}")),
            Self::Record(record) => super::record::write(record, context, out),
        }
    }

    pub fn to_text(&self, context: &Context) -> String {
        let mut text = Vec::new();
        self.write_text(context, &mut text);
        String::from_utf8(text).expect("every value is written as UTF-8")
    }
}

fn parse_int(text: &str, of: Type) -> Result<Value> {
    if let Some(int) = Value::plain_integer(text.as_bytes(), false, of) {
        return Ok(Value::Int(int));
    }
    let value = match trim_space(text).parse::<i64>() {
        // A negative OID stands for the one with the same 32 bits.
        Ok(int @ -0x8000_0000..=0xFFFF_FFFF) if of == Type::OID => Some((int as u32).into()),
        Ok(_) if of == Type::OID => None,
        Ok(int) => narrow(Some(int), of).ok(),
        Err(error) if matches!(error.kind(), PosOverflow | NegOverflow) => None,
        Err(_) => return Err(SqlError::invalid_syntax(of, text)),
    };
    let message = || format!("value \"{text}\" is out of range for type {of}");
    value.ok_or_else(|| SqlError::out_of_range(message()))
}

/// The first byte, which may be written as a backslash and three octal digits.
pub(crate) fn parse_single_byte(text: &str) -> u8 {
    match *text.as_bytes() {
        [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] => {
            (a & 3) << 6 | (b & 7) << 3 | c & 7
        }
        [first, ..] => first,
        [] => 0,
    }
}

/// A `"char"`, which is held as it is written.
pub(crate) fn single_byte(byte: u8) -> Value {
    match byte {
        0 => "".into(),
        1..128 => char::from(byte).to_string().into(),
        _ => format!("\\{byte:03o}").into(),
    }
}

fn parse_bool(text: &str) -> Result<bool> {
    let word = trim_space(text).to_ascii_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|whole| whole.starts_with(&word));
    match (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"])) {
        (truth, falsehood) if truth != falsehood => Ok(truth),
        _ => Err(SqlError::invalid_syntax(Type::BOOL, text)),
    }
}

/// Thirty-two hex digits, perhaps in braces, with perhaps a hyphen after any group of four.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').map_or(Some(text), |inner| inner.strip_suffix('}'))?;
    let grouped = text.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
    let mut uuid = [0; 16];
    hex::decode_to_slice(text.replace('-', ""), &mut uuid).ok().filter(|_| grouped).map(|_| uuid)
}

/// Pairs of hex digits, with any white space between the pairs.
pub(crate) fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |c: char| {
        let invalid = || SqlError::invalid_parameter(format!("invalid hexadecimal digit: \"{c}\""));
        c.to_digit(16).map(|digit| digit as u8).ok_or_else(invalid)
    };
    let odd = || SqlError::invalid_parameter("invalid hexadecimal data: odd number of digits");
    let (mut chars, mut bytes) = (text.chars(), Vec::with_capacity(text.len() / 2));
    while let Some(high) = chars.find(|c| !c.is_ascii_whitespace()) {
        bytes.push(digit(high)? << 4 | digit(chars.next().ok_or_else(odd)?)?);
    }
    Ok(bytes)
}

/// `bytea`'s older format, in which a backslash precedes another, or three octal digits.
pub(crate) fn parse_escaped_bytes(text: &str) -> Result<Vec<u8>> {
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::with_capacity(text.len()));
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, 4)
            }
            [b'\\', ..] => {
                let message = "invalid input syntax for type bytea";
                return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}
