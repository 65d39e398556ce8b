//! The binary format: big-endian, with the length supplied by the message around it.

use shardline_fiber::step;

use super::utf8;
use crate::cast::enforce;
use crate::numeric::{Digits, Rounding};
use crate::range::any_range;
use crate::work::{VALUE_STEPS, weight};
use crate::{
    Column, Context, Inet, Interval, Kind, Lsn, Numeric, Range, Record, Result, SqlError, SqlState,
    Type, Value, array, bits, time,
};

/// The sign word of a numeric.
const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xC000;
const INFINITY: u16 = 0xD000;
const NEGATIVE_INFINITY: u16 = 0xF000;

const JSONB_VERSION: u8 = 1;

/// The flags of a range. Those of its upper bound are those of its lower, doubled.
const EMPTY: u8 = 1;
const INCLUSIVE: u8 = 2;
const INFINITE: u8 = 8;

#[inline]
fn digits(bytes: &[u8]) -> Option<i64> {
    (1..=19).contains(&bytes.len()).then_some(())?;
    let add =
        |sum: u64, byte: &u8| byte.is_ascii_digit().then(|| 10 * sum + u64::from(byte - b'0'));
    bytes.iter().try_fold(0, add)?.try_into().ok()
}

impl Value {
    /// A short cut for the commonest parameters. It only says yes: all else must be read in full.
    #[inline(always)]
    pub fn plain_integer(bytes: &[u8], is_binary: bool, of: Type) -> Option<i64> {
        match (of.kind(), is_binary) {
            (Kind::Int8, true) => bytes.try_into().ok().map(i64::from_be_bytes),
            (Kind::Int4, true) => Some(i32::from_be_bytes(bytes.try_into().ok()?).into()),
            (Kind::Int8, false) => digits(bytes),
            (Kind::Int4, false) => digits(bytes).filter(|&it| it <= i32::MAX.into()),
            _ => None,
        }
    }

    /// Reads a value, and holds it to the type's modifier as an assignment would.
    pub fn from_binary(mut bytes: &[u8], of: Type, context: &Context) -> Result<Self> {
        step(VALUE_STEPS + bytes.len());
        let input = &mut bytes;
        let value = match of.kind() {
            Kind::Int2 => Self::Int(i16::from_be_bytes(take(input)?).into()),
            Kind::Int4 => i32::from_be_bytes(take(input)?).into(),
            Kind::Int8 | Kind::Xid8 => i64::from_be_bytes(take(input)?).into(),
            Kind::Oid
            | Kind::RegClass
            | Kind::RegType
            | Kind::RegProc
            | Kind::RegProcedure
            | Kind::RegOperator
            | Kind::RegNamespace
            | Kind::RegRole => u32::from_be_bytes(take(input)?).into(),
            Kind::PgLsn => Lsn(u64::from_be_bytes(take(input)?)).into(),
            Kind::Char => super::single_byte(u8::from_be_bytes(take(input)?)),
            Kind::Text | Kind::Varchar | Kind::Bpchar | Kind::Name | Kind::RefCursor => {
                return Self::from_text(&context.encoding.decode(input)?, of, context);
            }
            Kind::Void | Kind::Unknown | Kind::Json | Kind::Enum | Kind::Citext => {
                return Self::from_text(&context.encoding.decode(input)?, of, context);
            }
            Kind::Jsonb | Kind::JsonPath => match take(input)? {
                [JSONB_VERSION] => {
                    return Self::from_text(&context.encoding.decode(input)?, of, context);
                }
                _ => return Err(invalid("unsupported jsonb version number")),
            },
            Kind::Inet | Kind::Cidr => {
                return Ok(read_inet(bytes, of)
                    .ok_or_else(|| invalid("invalid network address"))?
                    .into());
            }
            Kind::Bit | Kind::VarBit => {
                let read = bits::read_binary(std::mem::take(input));
                read.ok_or_else(|| invalid("invalid length in external bit string"))?.into()
            }
            any_range!() => read_range(input, of.subtype().unwrap_or(of), context)?.into(),
            Kind::Time => Self::Time(read_time(input)?),
            Kind::TimeTz => Self::TimeTz(read_time(input)?, read_zone(input)?),
            Kind::AnyElement | Kind::AnyCompatible => return Err(SqlError::mistyped()),
            Kind::Record => return Err(super::record::anonymous()),
            // It takes a `Layout` to read a row.
            Kind::Bytea | Kind::Composite => return Ok(bytes.into()),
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
            Kind::Array => read_array(input, of.element().unwrap_or(of), context)?,
        };
        if !input.is_empty() {
            return Err(invalid("incorrect binary data format"));
        }
        if of.modifier() < 0 { Ok(value) } else { enforce(value, of, false) }
    }

    /// One whose binary form is this one's, with its text in another encoding.
    pub fn transcoded(&self, of: Type, context: &Context) -> Result<Value> {
        Ok(match self {
            Self::Array(elements) => {
                let of = of.element().unwrap_or(of);
                Self::Array(
                    elements.iter().map(|it| it.transcoded(of, context)).collect::<Result<_>>()?,
                )
            }
            Self::Record(record) => {
                let fields = record.of.iter().zip(record.values.iter());
                let values = fields
                    .map(|(field, it)| it.transcoded(field.ty, context))
                    .collect::<Result<_>>()?;
                Record::new(record.of.clone(), values)?.into()
            }
            _ if self.to_text(context).is_ascii() => self.clone(),
            _ => {
                let mut bytes = Vec::new();
                self.write_binary(of, &mut bytes);
                context.encoding.encode_from(0, &mut bytes)?;
                bytes.as_slice().into()
            }
        })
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
            Self::Text(text) if of.is_bit_string() => bits::write_binary(text, out),
            Self::Text(text) if of == Type::JSONPATH => {
                out.extend([JSONB_VERSION].iter().chain(text.as_bytes()))
            }
            Self::Text(text) if of == Type::PG_LSN => {
                out.extend(text.parse::<Lsn>().unwrap_or_default().0.to_be_bytes())
            }
            Self::Text(text) if of == Type::CHAR => out.push(super::parse_single_byte(text)),
            Self::Range(range) => write_range(range, of.subtype().unwrap_or(of), out),
            Self::Text(text) | Self::Char(text) | Self::Citext(text) => {
                out.extend_from_slice(text.as_bytes())
            }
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
            Self::Json(text) => out.extend_from_slice(text.as_bytes()),
            Self::Enum(label) => out.extend_from_slice(label.name.as_bytes()),
            Self::Jsonb(text) => out.extend([JSONB_VERSION].iter().chain(text.as_bytes())),
            Self::Time(micros) => out.extend(micros.to_be_bytes()),
            Self::TimeTz(micros, zone) => {
                out.extend(micros.to_be_bytes());
                out.extend((-zone).to_be_bytes());
            }
            Self::Inet(inet) => out.extend(inet.to_bytes()),
            Self::Record(record) => write_row(record, out),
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

fn read_time(input: &mut &[u8]) -> Result<i64> {
    let time = Some(i64::from_be_bytes(take(input)?)).filter(|time| (0..=time::DAY).contains(time));
    time.ok_or_else(|| time::overflow("time out of range"))
}

fn read_zone(input: &mut &[u8]) -> Result<i32> {
    let message = "time zone displacement out of range";
    let west =
        Some(i32::from_be_bytes(take(input)?)).filter(|west| west.unsigned_abs() < 16 * 3600);
    Ok(-west
        .ok_or_else(|| SqlError::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, message))?)
}

fn read_inet(bytes: &[u8], of: Type) -> Option<Inet> {
    let inet = Inet::from_bytes(bytes)?;
    match of.kind() {
        Kind::Cidr => Some(inet.network()).filter(|network| network.bits() == inet.bits()),
        _ => Some(inet.with_bits(inet.bits())),
    }
}

fn int(input: &mut &[u8]) -> Result<i32> {
    take(input).map(i32::from_be_bytes)
}

/// A user's type has another OID in each database, so only those of built-in types are compared.
fn check_oid(input: &mut &[u8], expected: Type) -> Result<()> {
    let oid = int(input)? as u32;
    if oid != expected.oid() && Type::from_oid(oid).is_some() {
        let message = format!("binary data has type {oid} instead of {}", expected.oid());
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    Ok(())
}

/// A value after its length, which is -1 for NULL.
fn read_sized(input: &mut &[u8], of: Type, context: &Context) -> Result<Value> {
    match usize::try_from(int(input)?) {
        Ok(size) => Value::from_binary(input.split_off(..size).ok_or_else(too_short)?, of, context),
        Err(_) => Ok(Value::Null),
    }
}

fn write_sized(value: &Value, of: Type, out: &mut Vec<u8>) {
    let start = out.len() + 4;
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        value.write_binary(of, out);
        let size = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&size.to_be_bytes());
    }
}

fn read_range(input: &mut &[u8], of: Type, context: &Context) -> Result<Range> {
    let [flags] = take(input)?;
    if flags & EMPTY != 0 {
        return Ok(Range(None));
    }
    let mut bound = |side: u8| match flags & INFINITE << side {
        0 => read_sized(input, of, context),
        _ => Ok(Value::Null),
    };
    Range::new([bound(0)?, bound(1)?], [0, 1].map(|side| flags & INCLUSIVE << side != 0), of)
}

fn write_range(range: &Range, of: Type, out: &mut Vec<u8>) {
    let (bounds, is_inclusive) = (range.bounds(), range.is_inclusive());
    let flags = |side: usize| {
        (INCLUSIVE * u8::from(is_inclusive[side]) + INFINITE * u8::from(bounds[side].is_null()))
            << side
    };
    out.push(if range.0.is_none() { EMPTY } else { flags(0) | flags(1) });
    bounds.iter().filter(|bound| !bound.is_null()).for_each(|bound| write_sized(bound, of, out));
}

fn read_array(input: &mut &[u8], element: Type, context: &Context) -> Result<Value> {
    fn read(input: &mut &[u8], lengths: &[i32], of: Type, context: &Context) -> Result<Value> {
        let [length, inner @ ..] = lengths else { return read_sized(input, of, context) };
        (0..*length)
            .map(|_| read(input, inner, of, context))
            .collect::<Result<_>>()
            .map(Value::Array)
    }

    let (count, _has_nulls) = (int(input)?, int(input)?);
    array::check_dimensions(count as usize)?;
    check_oid(input, element)?;
    let lengths = (0..count).map(|_| match (int(input)?, int(input)?) {
        // An empty array has no bounds.
        (length, 1) | (length @ 0, _) => Ok(length),
        _ => Err(array::unsupported_bound().with_hint(
            "A PostgreSQL JDBC driver that starts arrays at 0 needs an upgrade, or binaryTransfer=false.",
        )),
    });
    let lengths = lengths.collect::<Result<Vec<_>>>()?;
    let is_empty = lengths.iter().min().is_none_or(|&least| least <= 0);
    read(input, if is_empty { &[0] } else { &lengths }, element, context)
}

fn write_array(elements: &[Value], element: Type, out: &mut Vec<u8>) {
    let (lengths, elements) = (array::dimensions(elements), array::flatten(elements));
    let header = [lengths.len() as u32, elements.iter().any(Value::is_null).into(), element.oid()];
    let bounds = lengths.into_iter().flat_map(|length| [length as u32, 1]);
    out.extend(header.into_iter().chain(bounds).flat_map(u32::to_be_bytes));
    elements.iter().for_each(|value| write_sized(value, element, out));
}

pub(crate) fn read_row(
    mut bytes: &[u8],
    fields: &[Column],
    context: &Context,
) -> Result<Vec<Value>> {
    let input = &mut bytes;
    if int(input)? as usize != fields.len() {
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, "wrong number of columns"));
    }
    let read = |field: &Column| {
        check_oid(input, field.ty).and_then(|()| read_sized(input, field.ty, context))
    };
    let values = fields.iter().map(read).collect::<Result<_>>()?;
    if bytes.is_empty() { Ok(values) } else { Err(invalid("incorrect binary data format")) }
}

fn write_row(record: &Record, out: &mut Vec<u8>) {
    out.extend((record.values.len() as u32).to_be_bytes());
    for (field, value) in record.of.iter().zip(record.values.iter()) {
        out.extend(field.ty.oid().to_be_bytes());
        write_sized(value, field.ty, out);
    }
}
