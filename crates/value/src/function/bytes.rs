//! Functions on `bytea`: slicing, encodings, digests; and random UUIDs.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use md5::Md5;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::define::Table;
use super::string::{check_length, substring_end};
use crate::wire::{parse_escaped_bytes, parse_hex};
use crate::{Context, Result, SqlError, SqlState, Value, utf8};

/// `hex::encode` would take longer than the digest.
fn md5(bytes: &[u8]) -> String {
    let mut digits = vec![0; 32];
    hex::encode_to_slice(Md5::digest(bytes), &mut digits).expect("a digest has 16 bytes");
    String::from_utf8(digits).expect("digits are ASCII")
}

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, context;
        "||"(a: bytea, b: bytea) -> bytea = check_length(a.len() + b.len()).map(|()| [a, b].concat())?;
        "length" | "octet_length"(b: bytea) -> int4 = b.len() as i64;
        "bit_length"(b: bytea) -> int4 = b.len() as i64 * 8;
        "substring" | "substr"(b: bytea, start: int4) -> bytea = split(b, start - 1).1;
        "substring" | "substr"(b: bytea, start: int4, count: int4) -> bytea =
            split(split(b, substring_end(start, count)?).0, start - 1).1;
        "overlay"(b: bytea, new: bytea, start: int4) -> bytea = overlay(b, new, start, new.len() as i64)?;
        "overlay"(b: bytea, new: bytea, start: int4, count: int4) -> bytea = overlay(b, new, start, count)?;
        "btrim"(b: bytea, set: bytea) -> bytea = trim_end(trim_start(b, set), set);
        "ltrim"(b: bytea, set: bytea) -> bytea = trim_start(b, set);
        "rtrim"(b: bytea, set: bytea) -> bytea = trim_end(b, set);
        "int2send"(n: int2) -> bytea = (n as i16).to_be_bytes().to_vec();
        "int4send"(n: int4) -> bytea = (n as i32).to_be_bytes().to_vec();
        "int8send"(n: int8) -> bytea = n.to_be_bytes().to_vec();
        "textsend"(s: text) -> bytea = s.as_bytes();
        "uuid_send"(id: uuid) -> bytea = id.to_vec();
        "position"(b: bytea, part: bytea) -> int4 =
            memchr::memmem::find(b, part).map_or(0, |index| index as i64 + 1);
        "get_byte"(b: bytea, index: int4) -> int4 = i64::from(b[checked_index(b, index)?]);
        "set_byte"(b: bytea, index: int4, byte: int4) -> bytea = {
            let mut changed = b.to_vec();
            changed[checked_index(b, index)?] = byte as u8;
            changed
        };

        "encode"(b: bytea, format: text) -> text = encode(b, format)?;
        "decode"(s: text, format: text) -> bytea = decode(s, format)?;
        "convert_to"(s: text, encoding: name) -> bytea = check_utf8(encoding).map(|()| s.as_bytes())?;
        "convert_from"(b: bytea, encoding: name) -> text = check_utf8(encoding).and(utf8(b))?;

        "md5"(s: text) -> text = md5(s.as_bytes());
        "md5"(b: bytea) -> text = md5(b);
        "sha224"(b: bytea) -> bytea = Sha224::digest(b).to_vec();
        "sha256"(b: bytea) -> bytea = Sha256::digest(b).to_vec();
        "sha384"(b: bytea) -> bytea = Sha384::digest(b).to_vec();
        "sha512"(b: bytea) -> bytea = Sha512::digest(b).to_vec();

        volatile "gen_random_uuid"() -> uuid = random_uuid(context);
    }
}

pub(super) fn random_uuid(context: &Context) -> Value {
    let bits = u128::from(context.random()) << 64 | u128::from(context.random());
    Value::Uuid(uuid::Builder::from_random_bytes(bits.to_be_bytes()).into_uuid().into_bytes())
}

fn split(bytes: &[u8], at: i64) -> (&[u8], &[u8]) {
    bytes.split_at(at.clamp(0, bytes.len() as i64) as usize)
}

fn overlay(bytes: &[u8], new: &[u8], start: i64, count: i64) -> Result<Vec<u8>> {
    let before = split(bytes, substring_end(1, start - 1)?).0;
    crate::cast::narrow(Some(start + count), crate::Type::INT4)?;
    check_length(bytes.len() + new.len())?;
    Ok([before, new, split(bytes, start - 1 + count).1].concat())
}

fn is_among(set: &[u8]) -> impl Fn(&&u8) -> bool {
    let mut members = [false; 256];
    set.iter().for_each(|&byte| members[usize::from(byte)] = true);
    move |&&byte| members[usize::from(byte)]
}

fn trim_start<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[bytes.iter().take_while(is_among(set)).count()..]
}

fn trim_end<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[..bytes.len() - bytes.iter().rev().take_while(is_among(set)).count()]
}

fn checked_index(bytes: &[u8], index: i64) -> Result<usize> {
    usize::try_from(index).ok().filter(|&index| index < bytes.len()).ok_or_else(|| {
        let message = format!("index {index} out of valid range, 0..{}", bytes.len() as i64 - 1);
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn check_utf8(encoding: &str) -> Result<()> {
    match encoding.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format_args!("encoding \"{encoding}\""))),
    }
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    /// The bytes that fill a line of 76 characters, after which PostgreSQL starts another.
    const LINE: usize = 57;
    check_length(bytes.len() * 2)?;
    Ok(match format.to_ascii_lowercase().as_str() {
        "hex" => hex::encode(bytes),
        "base64" => (bytes.chunks(LINE))
            .map(|line| BASE64_STANDARD.encode(line) + if line.len() == LINE { "\n" } else { "" })
            .collect(),
        "escape" => (bytes.iter())
            .map(|&byte| match byte {
                0 | 0x80.. => format!("\\{byte:03o}"),
                b'\\' => "\\\\".into(),
                _ => char::from(byte).into(),
            })
            .collect(),
        _ => return Err(unrecognized(format)),
    })
}

fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    match format.to_ascii_lowercase().as_str() {
        "hex" => parse_hex(text),
        "base64" => (BASE64_STANDARD.decode(text.replace([' ', '\t', '\n', '\r'], "")))
            .map_err(|_| SqlError::invalid_parameter("invalid base64 sequence")),
        "escape" => parse_escaped_bytes(text),
        _ => Err(unrecognized(format)),
    }
}

fn unrecognized(format: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized encoding: \"{format}\""))
}
