//! `bit` and `varbit`. A value is held as its text, which also sorts as the bits do.

use shardline_fiber::{afford, step};

use crate::{Kind, Result, SqlError, SqlState, Type, Value};

/// Binary digits, perhaps after a `b`, or hexadecimal ones after an `x`.
pub(crate) fn parse(text: &str) -> Result<String> {
    let (digits, radix, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 2, "binary"),
    };
    let bits = digits.chars().map(|digit| {
        step(16);
        let message = || format!("\"{digit}\" is not a valid {name} digit");
        let value = digit
            .to_digit(radix)
            .ok_or_else(|| SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message()))?;
        Ok(format!("{value:00$b}", radix.ilog2() as usize))
    });
    bits.collect()
}

/// An explicit cast cuts the bits to the type's length, or pads a `bit(n)` with zeros.
pub(crate) fn enforce(bits: &str, to: Type, is_explicit: bool) -> Result<Value> {
    let (length, is_fixed) = (to.modifier() as usize, to.kind() == Kind::Bit);
    let (code, problem) = match bits.len() {
        own if own == length || own < length && !is_fixed => return Ok(bits.into()),
        own if is_explicit => {
            return Ok(
                (bits[..own.min(length)].to_owned() + &zeros(length.saturating_sub(own))).into()
            );
        }
        own if is_fixed => {
            (SqlState::STRING_DATA_LENGTH_MISMATCH, format!("length {own} does not match"))
        }
        _ => (SqlState::STRING_DATA_RIGHT_TRUNCATION, "too long for".into()),
    };
    Err(SqlError::new(code, format!("bit string {problem} type {to}")))
}

pub(crate) fn zeros(count: usize) -> String {
    afford(count);
    step(count);
    "0".repeat(count)
}

/// The lowest bits, with the sign repeated if there are more than 64.
pub(crate) fn from_int(int: i64, to: Type) -> Value {
    let digit = |place: i32| if int >> place.min(63) & 1 == 1 { '1' } else { '0' };
    collect((0..to.modifier().max(1)).rev().map(digit)).into()
}

pub(crate) fn to_int(bits: &str, to: Type) -> Result<Value> {
    let int = bits.bytes().fold(0, |int: i64, digit| int << 1 | i64::from(digit & 1));
    match (to.kind(), bits.len()) {
        (Kind::Int4, ..=32) => Ok((int as i32).into()),
        (Kind::Int8, ..=64) => Ok(int.into()),
        _ => Err(SqlError::out_of_range(format!("{to} out of range"))),
    }
}

/// On the wire there is a count of bits, and then the bits from the top of each byte down.
pub(crate) fn write_binary(bits: &str, out: &mut Vec<u8>) {
    out.extend((bits.len() as u32).to_be_bytes());
    let byte = |digits: &[u8]| {
        digits.iter().zip((0..8).rev()).map(|(digit, place)| (digit & 1) << place).sum::<u8>()
    };
    out.extend(bits.as_bytes().chunks(8).map(byte));
}

pub(crate) fn read_binary(bytes: &[u8]) -> Option<String> {
    let (count, bytes) = bytes.split_first_chunk()?;
    let count =
        Some(u32::from_be_bytes(*count) as usize).filter(|it| it.div_ceil(8) == bytes.len())?;
    Some(collect((0..count).map(|at| char::from(b'0' + (bytes[at / 8] >> (7 - at % 8) & 1)))))
}

/// For digits that come of something far smaller.
fn collect(digits: impl ExactSizeIterator<Item = char>) -> String {
    afford(digits.len());
    digits.inspect(|_| step(1)).collect()
}

pub(crate) fn combine(a: &str, b: &str, operator: fn(u8, u8) -> u8) -> Result<String> {
    if a.len() != b.len() {
        let message = "cannot combine bit strings of different sizes";
        return Err(SqlError::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message));
    }
    Ok(a.bytes().zip(b.bytes()).map(|(a, b)| char::from(b'0' + (operator(a, b) & 1))).collect())
}
