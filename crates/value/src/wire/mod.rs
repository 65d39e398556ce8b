//! Values as clients send and receive them: PostgreSQL's text and binary formats.

mod array;
mod binary;
mod float;
mod record;
mod text;

pub(crate) use self::binary::read_row;
pub(crate) use self::float::parse_float;
pub(crate) use self::record::{parse_row, take_field, write_field};
pub(crate) use self::text::{parse_escaped_bytes, parse_hex, parse_single_byte, single_byte};
use crate::{Result, SqlError, SqlState};

/// Checks that bytes from a client are text: UTF-8, without NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let start = match std::str::from_utf8(bytes) {
        Ok(text) => match memchr::memchr(0, bytes) {
            None => return Ok(text),
            Some(nul) => nul,
        },
        Err(error) => error.valid_up_to(),
    };
    let length = match bytes[start].leading_ones() {
        length @ 2..=4 => length as usize,
        _ => 1,
    };
    let shown: Vec<_> = bytes[start..].iter().take(length).map(|b| format!("{b:#04x}")).collect();
    let message = format!("invalid byte sequence for encoding \"UTF8\": {}", shown.join(" "));
    Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
}

/// C's `isspace`.
pub(crate) fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

pub(crate) fn trim_space(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// In double quotes, with `escape(byte)` before each quote and backslash.
fn write_quoted(text: &str, escape: fn(u8) -> u8, out: &mut Vec<u8>) {
    out.push(b'"');
    for byte in text.bytes() {
        shardline_fiber::step(1);
        out.extend(matches!(byte, b'"' | b'\\').then(|| escape(byte)));
        out.push(byte);
    }
    out.push(b'"');
}

/// Writes a number with leading zeros up to `width`.
#[inline(always)]
pub(crate) fn write_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    match (width, u8::try_from(number)) {
        // Most fields of a timestamp.
        (2, Ok(small @ ..100)) => out.extend_from_slice(&[b'0' + small / 10, b'0' + small % 10]),
        _ => write_any_padded(number, width, out),
    }
}

fn write_any_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
    out.extend_from_slice(digits.as_bytes());
}
