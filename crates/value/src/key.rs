//! Keys: values as bytes that sort as the values do, and the hash that picks a partition.
//!
//! For values of one type, these hold:
//! - comparing the bytes is comparing the values, with NULL last. So equal values encode equally:
//!   1.0 and 1.00, `'a'` and `'a '` as `char(n)`, 1 day and 24 hours;
//! - no encoding is a prefix of another, so a composite key is its columns one after the other;
//! - no encoding starts with 0xFF, so a key followed by 0xFF bounds all the keys that extend it.
//!
//! Integers of every width encode alike, in as few bytes as their value needs. Both the encoding and
//! the hash decide where stored rows are found, so neither may ever change.
//!
//! Keys come only from this module, so decoding a malformed one is a bug of ours, and panics.
//! The end of a range is no key: that of a `LIKE` is bare text. Only [`try_decode`] may read one.

use xxhash_rust::xxh3::xxh3_64;

use crate::numeric::{Digits, Rounding};
use crate::range::any_range;
use crate::value::{float_order, folded, unpadded};
use crate::work::weight;
use crate::{Inet, Interval, Kind, Label, Numeric, Type, Value, array, json, time};

/// The whole encoding of NULL. Every other value's first byte is lower.
pub const NULL: u8 = 0xFE;

/// Starts the encodings whose own first byte could be anything.
const PRESENT: u8 = 0x01;

/// Starts each element of an array.
const ELEMENT: u8 = 0x02;

/// Ends the elements of an array with several dimensions. The lengths of those follow.
const DIMENSIONS: u8 = 0x01;

/// Ends a string or an array, and sorts before anything that could continue it.
const END: u8 = 0x00;

/// An integer's first byte is below `ZERO` by the length of a negative one, is above `LAST_INLINE`
/// by the length of a large one, or else is the integer itself, counted from `ZERO`.
const ZERO: u8 = 0x10;
const LAST_INLINE: u8 = 0xF0;

/// The first byte of a numeric.
const NEGATIVE_INFINITY: u8 = 1;
const NEGATIVE: u8 = 2;
const NOUGHT: u8 = 3;
const POSITIVE: u8 = 4;
const INFINITY: u8 = 5;
const NAN: u8 = 6;

const WELL_FORMED: &str = "a stored key is well-formed";

/// Appends one column of a key. Values share what bytes cannot, so it counts its steps, and may pause.
#[inline(always)]
pub fn encode(value: &Value, key: &mut Vec<u8>) {
    match value {
        Value::Int(int) => encode_int(*int, key),
        _ => encode_any(value, key),
    }
}

fn encode_any(value: &Value, key: &mut Vec<u8>) {
    shardline_fiber::step(weight(value));
    match value {
        Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => encode_int(*int, key),
        // UTF-8 has no 0xFE or 0xFF and text has no NUL, so nothing needs escaping.
        Value::Text(text) => key.extend(text.bytes().chain([END])),
        Value::Char(text) => key.extend(unpadded(text).bytes().chain([END])),
        Value::Null => key.push(NULL),
        Value::Bool(bool) => encode_int((*bool).into(), key),
        Value::Date(days) => encode_int((*days).into(), key),
        Value::Real(real) => encode_fixed(&float_order((*real).into()).to_be_bytes(), key),
        Value::Float(float) => encode_fixed(&float_order(*float).to_be_bytes(), key),
        Value::Uuid(uuid) => encode_fixed(uuid, key),
        Value::Interval(interval) => {
            encode_fixed(&(interval.span() ^ i128::MIN).to_be_bytes(), key)
        }
        Value::Numeric(number) => encode_numeric(number, key),
        Value::Bytes(bytes) => encode_bytes(bytes, key),
        Value::Array(elements) => {
            for element in array::flatten(elements).iter() {
                key.push(ELEMENT);
                encode(element, key);
            }
            if !array::is_nested(elements) {
                return key.push(END);
            }
            let lengths = array::dimensions(elements);
            key.extend([DIMENSIONS, lengths.len() as u8]);
            lengths.into_iter().for_each(|length| encode_int(length as i64, key));
        }
        Value::Json(text) => key.extend(text.bytes().chain([END])),
        Value::Jsonb(text) => encode_bytes(&json::sort_key(text), key),
        Value::Time(micros) => encode_int(*micros, key),
        &Value::TimeTz(micros, zone) => {
            time::zoned_order(micros, zone).into_iter().for_each(|part| encode_int(part, key))
        }
        Value::Inet(inet) => encode_fixed(&inet.sort_key(), key),
        Value::Enum(label) => {
            encode_int(label.rank.into(), key);
            key.extend(label.name.bytes().chain([END]));
        }
        Value::Citext(text) => key.extend(folded(text).chain([END])),
        Value::Range(range) => {
            let mut parts = Vec::new();
            range.parts().iter().for_each(|part| encode(part, &mut parts));
            encode_bytes(&parts, key);
        }
        Value::Record(record) => {
            let mut fields = Vec::new();
            record.values.iter().for_each(|field| encode(field, &mut fields));
            encode_bytes(&fields, key);
        }
    }
}

fn encode_bytes(bytes: &[u8], key: &mut Vec<u8>) {
    key.push(PRESENT);
    for &byte in bytes {
        // The two lowest bytes become 1 1 and 1 2, which frees 0 to end the string.
        if byte <= 1 { key.extend([1, byte + 1]) } else { key.push(byte) }
    }
    key.push(END);
}

#[inline(always)]
fn encode_int(int: i64, key: &mut Vec<u8>) {
    if (0..=i64::from(LAST_INLINE - ZERO)).contains(&int) {
        return key.push(ZERO + int as u8);
    }
    let length = (8 - (int ^ int >> 63).leading_zeros() as u8 / 8).max(1);
    key.push(if int < 0 { ZERO - length } else { LAST_INLINE + length });
    // A copy of a fixed size needs no call.
    let spare = 8 - usize::from(length);
    key.extend_from_slice(&(int << (8 * spare)).to_be_bytes());
    key.truncate(key.len() - spare);
}

fn encode_fixed(bytes: &[u8], key: &mut Vec<u8>) {
    key.push(PRESENT);
    key.extend_from_slice(bytes);
}

/// The sign, the exponent, then the digits in pairs. A negative number has the rest inverted.
fn encode_numeric(number: &Numeric, key: &mut Vec<u8>) {
    let Digits { negative, digits, exponent } = match number.digits() {
        _ if number.is_zero() => return key.push(NOUGHT),
        _ if number.is_nan() => return key.push(NAN),
        None => return key.push(if number.signum() < 0 { NEGATIVE_INFINITY } else { INFINITY }),
        Some(digits) => digits,
    };
    key.push(if negative { NEGATIVE } else { POSITIVE });
    encode_int(if negative { -exponent } else { exponent }.into(), key);
    let pairs = digits.as_bytes().chunks(2);
    let pairs = pairs.map(|pair| 1 + (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |d| d - b'0'));
    key.extend(pairs.chain([END]).map(|byte| if negative { !byte } else { byte }));
}

/// Whether [`decode`] gives back exactly what was encoded, and not merely an equal value. What is
/// lost is the scale of an unconstrained numeric, the padding of an unconstrained `bpchar`, the sign
/// of a floating-point zero, and how an interval is split between months, days and time.
/// Of a `jsonb`, a range or a row, only bytes that encode and hash as it does come back.
pub fn is_lossless(of: Type) -> bool {
    match of.element().unwrap_or(of).kind() {
        Kind::Numeric | Kind::Bpchar => of.modifier() >= 0,
        Kind::Float4 | Kind::Float8 | Kind::Interval => false,
        Kind::Jsonb | Kind::Record | Kind::Composite | Kind::Citext | any_range!() => false,
        _ => true,
    }
}

/// Takes one column from the front of `key`.
pub fn decode(key: &mut &[u8], of: Type) -> Value {
    try_decode(key, of).expect(WELL_FORMED)
}

/// The same for the end of a range, which may be any bytes. After `None`, the rest means nothing.
#[inline]
pub fn try_decode(key: &mut &[u8], of: Type) -> Option<Value> {
    if *key.first()? >= NULL {
        return (take(key, 1)? == [NULL]).then_some(Value::Null);
    }
    Some(match of.kind() {
        Kind::Int2 | Kind::Int4 | Kind::Int8 | Kind::Xid8 => Value::Int(decode_int(key)?),
        Kind::Oid
        | Kind::RegClass
        | Kind::RegType
        | Kind::RegProc
        | Kind::RegProcedure
        | Kind::RegOperator
        | Kind::RegNamespace
        | Kind::RegRole => Value::Int(decode_int(key)?),
        Kind::Text
        | Kind::Varchar
        | Kind::Name
        | Kind::RefCursor
        | Kind::Char
        | Kind::Bit
        | Kind::VarBit
        | Kind::Void
        | Kind::JsonPath
        | Kind::PgLsn
        | Kind::AnyElement
        | Kind::AnyCompatible
        | Kind::Unknown => decode_text(key)?.into(),
        Kind::Json => Value::Json(decode_text(key)?.into()),
        Kind::Time => Value::Time(decode_int(key)?),
        Kind::TimeTz => {
            let (utc, west) = (decode_int(key)?, decode_int(key)?);
            Value::TimeTz(utc.checked_sub(west.checked_mul(time::SECOND)?)?, -west as i32)
        }
        Kind::Inet | Kind::Cidr => {
            Inet::from_sort_key(decode_fixed(key)?, of.kind() == Kind::Cidr).into()
        }
        Kind::Enum => {
            Label { rank: decode_int(key)? as u32, name: decode_text(key)?.into() }.into()
        }
        Kind::Bpchar => crate::cast::padded(decode_text(key)?, of.length_limit().unwrap_or(0)),
        Kind::Bool => Value::Bool(decode_int(key)? != 0),
        Kind::Date => Value::Date(decode_int(key)? as i32),
        Kind::Timestamp => Value::Timestamp(decode_int(key)?),
        Kind::TimestampTz => Value::TimestampTz(decode_int(key)?),
        Kind::Float4 => Value::Real(decode_float(key)? as f32),
        Kind::Float8 => Value::Float(decode_float(key)?),
        Kind::Uuid => Value::Uuid(decode_fixed(key)?),
        Kind::Interval => {
            Interval::from_span(i128::from_be_bytes(decode_fixed(key)?) ^ i128::MIN).into()
        }
        Kind::Numeric => {
            let scale = of.numeric_limits().map(|(_, scale)| scale);
            Value::Numeric(decode_numeric(key, scale)?)
        }
        Kind::Citext => Value::Citext(decode_text(key)?.into()),
        Kind::Bytea | Kind::Jsonb | Kind::Record | Kind::Composite | any_range!() => {
            let mut escaped = take_until(key, END)?.get(1..)?.iter().copied();
            let mut unescape = || match escaped.next()? {
                1 => escaped.next().map(|byte| byte - 1),
                byte => Some(byte),
            };
            Value::Bytes(std::iter::from_fn(&mut unescape).collect())
        }
        Kind::Array => {
            let element = of.element().expect("an array has elements");
            let mut elements = Vec::new();
            while *key.first()? == ELEMENT {
                take(key, 1);
                elements.push(try_decode(key, element)?);
            }
            let count = if take(key, 1)?[0] == DIMENSIONS { take(key, 1)?[0] } else { 0 };
            let length = |_| usize::try_from(decode_int(key)?).ok().filter(|&it| it > 0);
            let lengths: Vec<usize> = (0..count).map(length).collect::<Option<_>>()?;
            for &length in lengths.iter().skip(1).rev() {
                elements = elements.chunks(length).map(|it| Value::Array(it.into())).collect();
            }
            elements.into()
        }
    })
}

/// Passes over one column at the front of `key`.
pub fn skip(key: &mut &[u8], of: Type) {
    if of.is_string() && key[0] != NULL {
        take_until(key, END).expect(WELL_FORMED);
    } else {
        decode(key, of);
    }
}

#[inline]
fn decode_int(key: &mut &[u8]) -> Option<i64> {
    let (sign, length) = match take(key, 1)?[0] {
        first @ ..ZERO => (-1, ZERO - first),
        first @ ZERO..=LAST_INLINE => return Some((first - ZERO).into()),
        first => (0, first - LAST_INLINE),
    };
    Some(take(key, length.into())?.iter().fold(sign, |int, &byte| int << 8 | i64::from(byte)))
}

fn decode_text<'a>(key: &mut &'a [u8]) -> Option<&'a str> {
    std::str::from_utf8(take_until(key, END)?).ok()
}

fn decode_fixed<const N: usize>(key: &mut &[u8]) -> Option<[u8; N]> {
    take(key, 1 + N)?[1..].try_into().ok()
}

fn decode_float(key: &mut &[u8]) -> Option<f64> {
    let order = u64::from_be_bytes(decode_fixed(key)?);
    Some(f64::from_bits(if order >> 63 == 1 { order ^ 1 << 63 } else { !order }))
}

fn decode_numeric(key: &mut &[u8], scale: Option<i32>) -> Option<Numeric> {
    let number = match take(key, 1)?[0] {
        NEGATIVE_INFINITY => Numeric::NEGATIVE_INFINITY,
        NOUGHT => Numeric::ZERO,
        INFINITY => Numeric::INFINITY,
        NAN => Numeric::NAN,
        sign => {
            let (negative, exponent) = (sign == NEGATIVE, decode_int(key)? as i32);
            let (mask, exponent) =
                if negative { (0xFF, exponent.checked_neg()?) } else { (0, exponent) };
            let pairs = take_until(key, END ^ mask)?.iter().map(|byte| (byte ^ mask) - 1);
            let digits: String = pairs
                .flat_map(|pair| [pair / 10, pair % 10])
                .map(|d| char::from(b'0' + d))
                .collect();
            let digits = digits.trim_end_matches('0');
            Numeric::from_digits(negative, digits, (digits.len() as i32).checked_sub(exponent)?)
                .ok()?
        }
    };
    number.round(scale.unwrap_or(number.scale()), Rounding::TowardZero).ok()
}

#[inline]
fn take<'a>(key: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    key.split_off(..length)
}

/// Takes the bytes up to `end`, and drops that.
fn take_until<'a>(key: &mut &'a [u8], end: u8) -> Option<&'a [u8]> {
    let length = memchr::memchr(end, key)?;
    Some(&take(key, length + 1)?[..length])
}

/// The hash of a distribution column's value. Equal values hash equally, even across integer widths
/// and whole numerics, so tables that are distributed by the same value keep their rows together.
#[inline]
pub fn distribution_hash(value: &Value) -> u64 {
    match value {
        Value::Int(int) => xxh3_64(&int.to_le_bytes()),
        Value::Text(text) => xxh3_64(text.as_bytes()),
        Value::Char(text) => xxh3_64(unpadded(text).as_bytes()),
        Value::Uuid(uuid) => xxh3_64(uuid),
        _ => hash_rarer(value),
    }
}

/// The same, of the column at the front of a key. A value that was decoded may not encode as it did.
pub fn distribution_hash_of_key(key: &[u8], of: Type) -> u64 {
    let mut rest = key;
    match decode(&mut rest, of) {
        value @ (Value::Int(_)
        | Value::Text(_)
        | Value::Char(_)
        | Value::Uuid(_)
        | Value::Numeric(_)) => distribution_hash(&value),
        _ => xxh3_64(&key[..key.len() - rest.len()]),
    }
}

fn hash_rarer(value: &Value) -> u64 {
    if let Value::Numeric(number) = value
        && let Some(Ok(int)) = number.unscaled_at(0).map(i64::try_from)
    {
        return distribution_hash(&Value::Int(int));
    }
    let mut key = Vec::new();
    encode(value, &mut key);
    xxh3_64(&key)
}
