//! The binary format: big-endian, with the length supplied by the message around it.

use shardline_fiber::step;

use super::{array, utf8};
use crate::cast::enforce;
use crate::numeric::{Digits, Rounding};
use crate::work::{VALUE_STEPS, weight};
use crate::{Context, Interval, Kind, Numeric, Result, SqlError, SqlState, Type, Value, time};

/// The sign word of a numeric.
const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xC000;
const INFINITY: u16 = 0xD000;
const NEGATIVE_INFINITY: u16 = 0xF000;

impl Value {
    /// Reads a value, and holds it to the type's modifier as an assignment would.
    pub fn from_binary(mut bytes: &[u8], of: Type, context: &Context) -> Result<Self> {
        step(VALUE_STEPS + bytes.len());
        let input = &mut bytes;
        let value = match of.kind() {
            Kind::Int2 => Self::Int(i16::from_be_bytes(take(input)?).into()),
            Kind::Int4 => i32::from_be_bytes(take(input)?).into(),
            Kind::Int8 => i64::from_be_bytes(take(input)?).into(),
            Kind::Oid | Kind::RegClass | Kind::RegType | Kind::RegProc | Kind::RegNamespace => {
                u32::from_be_bytes(take(input)?).into()
            }
            Kind::Char => super::single_byte(u8::from_be_bytes(take(input)?)),
            Kind::Text | Kind::Varchar | Kind::Bpchar | Kind::Name => {
                return Self::from_text(utf8(input)?, of, context);
            }
            Kind::Void | Kind::Unknown | Kind::Json => {
                return Self::from_text(utf8(input)?, of, context);
            }
            Kind::Bytea => return Ok(bytes.into()),
            Kind::Bool => Self::Bool(take(input)? != [0]),
            Kind::Float4 => f32::from_be_bytes(take(input)?).into(),
            Kind::Float8 => f64::from_be_bytes(take(input)?).into(),
            Kind::Numeric => read_numeric(input)?.into(),
            Kind::Uuid => Self::Uuid(take(input)?),
            Kind::Date => Self::Date(match i32::from_be_bytes(take(input)?) {
                days if time::is_finite_date(days) => time::checked_date(days.into())?,
                infinite => infinite,
            }),
            Kind::Timestamp => Self::Timestamp(read_timestamp(input)?),
            Kind::TimestampTz => Self::TimestampTz(read_timestamp(input)?),
            Kind::Interval => Interval::from_bytes(take(input)?).into(),
            Kind::Array => read_array(input, of.element().unwrap_or(of), context)?.into(),
        };
        if !input.is_empty() {
            return Err(invalid("incorrect binary data format"));
        }
        enforce(value, of, false)
    }

    /// Writes nothing for NULL. The type gives an integer its width.
    pub fn write_binary(&self, of: Type, out: &mut Vec<u8>) {
        step(VALUE_STEPS + weight(self));
        match self {
            Self::Null => {}
            Self::Int(int) => {
                let width = usize::try_from(of.size()).map_or(8, |size| size.min(8));
                out.extend_from_slice(&int.to_be_bytes()[8 - width..]);
            }
            Self::Text(text) if of == Type::CHAR => out.push(super::parse_single_byte(text)),
            Self::Text(text) | Self::Char(text) => out.extend_from_slice(text.as_bytes()),
            Self::Bool(bool) => out.push((*bool).into()),
            Self::Real(real) => out.extend(real.to_be_bytes()),
            Self::Float(float) => out.extend(float.to_be_bytes()),
            Self::Numeric(number) => write_numeric(number, out),
            Self::Bytes(bytes) => out.extend_from_slice(bytes),
            Self::Uuid(uuid) => out.extend(uuid),
            Self::Date(days) => out.extend(days.to_be_bytes()),
            Self::Timestamp(micros) | Self::TimestampTz(micros) => out.extend(micros.to_be_bytes()),
            Self::Interval(interval) => out.extend(interval.to_bytes()),
            Self::Array(elements) => write_array(elements, of.element().unwrap_or(of), out),
        }
    }
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

fn too_short() -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, "insufficient data left in message")
}

fn take<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let (taken, rest) = input.split_first_chunk().ok_or_else(too_short)?;
    *input = rest;
    Ok(*taken)
}

fn read_timestamp(input: &mut &[u8]) -> Result<i64> {
    time::checked_timestamp(Some(i64::from_be_bytes(take(input)?)))
}

/// A count, a weight, a sign and a scale, then that many digits in base 10,000.
fn read_numeric(input: &mut &[u8]) -> Result<Numeric> {
    let mut word = || take(input).map(u16::from_be_bytes);
    let (count, weight, sign, scale) = (word()?, word()? as i16, word()?, word()?);
    let mut digits = Vec::new();
    for _ in 0..count {
        match word()? {
            group @ ..10_000 => super::write_padded(group.into(), 4, &mut digits),
            _ => return Err(invalid("invalid digit in external \"numeric\" value")),
        }
    }
    match sign {
        NAN => Ok(Numeric::NAN),
        INFINITY => Ok(Numeric::INFINITY),
        NEGATIVE_INFINITY => Ok(Numeric::NEGATIVE_INFINITY),
        _ if scale > 0x3FFF => Err(invalid("invalid scale in external \"numeric\" value")),
        POSITIVE | NEGATIVE => {
            let sent_scale = 4 * (i32::from(count) - 1 - i32::from(weight));
            Numeric::from_digits(sign == NEGATIVE, utf8(&digits)?, sent_scale)?
                .round(scale.into(), Rounding::TowardZero)
        }
        _ => Err(invalid("invalid sign in external \"numeric\" value")),
    }
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let mut words = |words: &[u16]| out.extend(words.iter().flat_map(|word| word.to_be_bytes()));
    let Digits { negative, digits, exponent } = match number.digits() {
        _ if number.is_nan() => return words(&[0, 0, NAN, 0]),
        _ if number.is_zero() => return words(&[0, 0, POSITIVE, number.scale() as u16]),
        // PostgreSQL sends this scale with an infinity.
        None if number.signum() < 0 => return words(&[0, 0, NEGATIVE_INFINITY, 32]),
        None => return words(&[0, 0, INFINITY, 32]),
        Some(digits) => digits,
    };
    let aligned = "0".repeat((-exponent).rem_euclid(4) as usize) + &digits;
    let groups = aligned.as_bytes().chunks(4);
    let sign = if negative { NEGATIVE } else { POSITIVE };
    words(&[groups.len() as u16, (exponent - 1).div_euclid(4) as u16, sign, number.scale() as u16]);
    for group in groups {
        let digit = |index| group.get(index).map_or(0, |digit| u16::from(digit - b'0'));
        words(&[(0..4).fold(0, |value, index| value * 10 + digit(index))]);
    }
}

fn read_array(input: &mut &[u8], element: Type, context: &Context) -> Result<Vec<Value>> {
    let int = |input: &mut &[u8]| take(input).map(i32::from_be_bytes);
    let (dimensions, _has_nulls, oid) = (int(input)?, int(input)?, int(input)?);
    if oid as u32 != element.oid() {
        let message = format!("binary data has array element type {oid} instead of {element}");
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let length = match dimensions {
        0 => 0,
        // Some drivers send a lower bound of 0, by which they mean nothing.
        1 => match (int(input)?, int(input)?) {
            (length, 0 | 1) => length,
            _ => return Err(array::multidimensional()),
        },
        _ => return Err(array::multidimensional()),
    };
    let mut read_element = || match usize::try_from(int(input)?) {
        Ok(size) => {
            Value::from_binary(input.split_off(..size).ok_or_else(too_short)?, element, context)
        }
        Err(_) => Ok(Value::Null),
    };
    (0..length).map(|_| read_element()).collect()
}

fn write_array(elements: &[Value], element: Type, out: &mut Vec<u8>) {
    let has_nulls = elements.iter().any(Value::is_null);
    let header =
        [(!elements.is_empty()).into(), has_nulls.into(), element.oid(), elements.len() as u32, 1];
    let header = if elements.is_empty() { &header[..3] } else { &header };
    out.extend(header.iter().flat_map(|word| word.to_be_bytes()));
    for value in elements {
        let start = out.len() + 4;
        out.extend((-1i32).to_be_bytes());
        if !value.is_null() {
            value.write_binary(element, out);
            let size = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&size.to_be_bytes());
        }
    }
}
