//! Rows as they are stored: one column after another, each starting with a tag.
//!
//! The tag gives the column's variant and nearly always its length, so a reader skips a column with
//! one table lookup and needs no schema. That lets the lock manager add to a counter in a row whose
//! table it knows nothing about. A row has no header and no count: one that was written before a
//! column was added simply ends early, and the caller supplies the default.
//!
//! | Tags      | Value                   | After the tag                                 |
//! |-----------|-------------------------|-----------------------------------------------|
//! | 0 to 127  | that integer            |                                               |
//! | 128 to 191| text of up to 63 bytes  | the text                                      |
//! | 192 to 199| integer of 1 to 8 bytes | two's complement, least significant first     |
//! | 200 to 215| numeric of 1 to 16 bytes| a byte of scale, then the integer as above    |
//! | 216 to 239| fixed size              | the value                                     |
//! | 240 and up| any size                | its length as a varint, then the value        |
//!
//! Rows come only from this module, and are checksummed on disk and between nodes. A malformed one
//! is therefore a bug of ours, and panics.

use shardline_fiber::{extend_in_parts, step, unbroken};

use crate::work::{NUMERIC_STEPS_PER_BYTE, VALUE_STEPS, weight};
use crate::{Inet, Interval, Label, Numeric, Range, Record, Value};

const SHORT_TEXT: u8 = 128;
const INT: u8 = 192;
const SMALL_NUMERIC: u8 = 200;
const NULL: u8 = 216;
const FALSE: u8 = 217;
const TRUE: u8 = 218;
const REAL: u8 = 219;
const FLOAT: u8 = 220;
const UUID: u8 = 221;
const DATE: u8 = 222;
const TIMESTAMP: u8 = 223;
const TIMESTAMP_TZ: u8 = 224;
const INTERVAL: u8 = 225;
const TIME: u8 = 226;
const TIME_TZ: u8 = 227;
const TEXT: u8 = 240;
const CHAR: u8 = 241;
const BYTES: u8 = 242;
/// Any other numeric, written out in decimal.
const NUMERIC: u8 = 243;
const ARRAY: u8 = 244;
const JSON: u8 = 245;
const JSONB: u8 = 246;
/// As on the wire.
const INET: u8 = 247;
/// Four bytes of rank, then the label.
const ENUM: u8 = 248;
/// Its type, then its fields.
const RECORD: u8 = 249;
const RANGE: u8 = 250;
const CITEXT: u8 = 251;

pub const RAW_NULL: &[u8] = &[NULL];

/// How many bytes follow each tag below `TEXT`.
const LENGTHS: [u8; TEXT as usize] = {
    let mut lengths = [0; TEXT as usize];
    let mut tag = 0;
    while tag < TEXT {
        lengths[tag as usize] = match tag {
            SHORT_TEXT..INT => tag - SHORT_TEXT,
            INT..SMALL_NUMERIC => tag - INT + 1,
            SMALL_NUMERIC..NULL => tag - SMALL_NUMERIC + 2,
            REAL | DATE => 4,
            FLOAT | TIMESTAMP | TIMESTAMP_TZ | TIME => 8,
            TIME_TZ => 12,
            UUID | INTERVAL => 16,
            _ => 0,
        };
        tag += 1;
    }
    lengths
};

pub fn encode<'a>(values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
    let mut row = Vec::with_capacity(64);
    values.into_iter().for_each(|value| push(value, &mut row));
    row
}

/// Appends one column. Values share what bytes cannot, so it counts its steps, and may pause.
#[inline(always)]
pub fn push(value: &Value, row: &mut Vec<u8>) {
    match value {
        Value::Int(int) => push_int(*int, row),
        Value::TimestampTz(micros) => push_word(TIMESTAMP_TZ, *micros, row),
        _ => push_any(value, row),
    }
}

#[inline]
fn push_int(int: i64, row: &mut Vec<u8>) {
    if let 0..128 = int {
        return row.push(int as u8);
    }
    // A copy of a fixed size needs no call.
    let length = signed_length(int.into());
    push_word(INT + length as u8 - 1, int, row);
    row.truncate(row.len() - (8 - length));
}

#[inline(always)]
fn push_word(tag: u8, word: i64, row: &mut Vec<u8>) {
    let mut bytes = [tag; 9];
    bytes[1..].copy_from_slice(&word.to_le_bytes());
    row.extend_from_slice(&bytes);
}

fn push_any(value: &Value, row: &mut Vec<u8>) {
    match value {
        Value::Int(int) => push_int(*int, row),
        Value::Text(text) if text.len() < 64 => {
            push_fixed(SHORT_TEXT + text.len() as u8, text.as_bytes(), row);
        }
        Value::Numeric(number) => match number.small() {
            Some((unscaled, scale @ ..256)) => {
                let length = signed_length(unscaled);
                row.push(SMALL_NUMERIC + length as u8 - 1);
                push_fixed(scale as u8, &unscaled.to_le_bytes()[..length], row);
            }
            _ => {
                step(NUMERIC_STEPS_PER_BYTE * number.heap_size());
                push_sized(NUMERIC, number.to_string().as_bytes(), row)
            }
        },
        Value::Null => row.push(NULL),
        Value::Bool(bool) => row.push(if *bool { TRUE } else { FALSE }),
        Value::Real(real) => push_fixed(REAL, &real.to_le_bytes(), row),
        Value::Float(float) => push_fixed(FLOAT, &float.to_le_bytes(), row),
        Value::Uuid(uuid) => push_fixed(UUID, uuid, row),
        Value::Date(days) => push_fixed(DATE, &days.to_le_bytes(), row),
        Value::Timestamp(micros) => push_fixed(TIMESTAMP, &micros.to_le_bytes(), row),
        Value::TimestampTz(micros) => push_word(TIMESTAMP_TZ, *micros, row),
        Value::Interval(interval) => push_fixed(INTERVAL, &interval.to_bytes(), row),
        Value::Text(text) => push_sized(TEXT, text.as_bytes(), row),
        Value::Char(text) => push_sized(CHAR, text.as_bytes(), row),
        Value::Bytes(bytes) => push_sized(BYTES, bytes, row),
        Value::Array(elements) => push_sized(ARRAY, &encode(elements.iter()), row),
        Value::Json(text) => push_sized(JSON, text.as_bytes(), row),
        Value::Jsonb(text) => push_sized(JSONB, text.as_bytes(), row),
        Value::Time(micros) => push_fixed(TIME, &micros.to_le_bytes(), row),
        Value::TimeTz(micros, zone) => {
            push_fixed(TIME_TZ, &micros.to_le_bytes(), row);
            row.extend(zone.to_le_bytes());
        }
        Value::Inet(inet) => push_sized(INET, &inet.to_bytes(), row),
        Value::Enum(label) => {
            push_sized(ENUM, &[&label.rank.to_le_bytes(), label.name.as_bytes()].concat(), row)
        }
        Value::Range(range) => push_sized(RANGE, &encode(&range.parts()), row),
        Value::Citext(text) => push_sized(CITEXT, text.as_bytes(), row),
        Value::Record(record) => {
            let mut body = postcard::to_stdvec(&record.of).expect("a type can be encoded");
            record.values.iter().for_each(|field| push(field, &mut body));
            push_sized(RECORD, &body, row);
        }
    }
}

#[inline]
fn push_fixed(tag: u8, body: &[u8], row: &mut Vec<u8>) {
    row.push(tag);
    row.extend_from_slice(body);
}

fn push_sized(tag: u8, body: &[u8], row: &mut Vec<u8>) {
    row.push(tag);
    let mut length = body.len();
    while length >= 0x80 {
        row.push(length as u8 | 0x80);
        length >>= 7;
    }
    row.push(length as u8);
    extend_in_parts(row, body);
    step(body.len());
}

/// The fewest bytes that hold `int` in two's complement.
#[inline]
fn signed_length(int: i128) -> usize {
    (128 - (int ^ int >> 127).leading_zeros() as usize) / 8 + 1
}

/// Reads a row's columns in order. `nth` skips columns without decoding them.
#[derive(Clone)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(row: &'a [u8]) -> Self {
        Self(row)
    }

    /// The next column's bytes, which can be appended to another row as they are.
    #[inline(always)]
    pub fn next_raw(&mut self) -> Option<&'a [u8]> {
        let before = self.0;
        self.next_parts()?;
        Some(&before[..before.len() - self.0.len()])
    }

    /// Like `nth`, with no copy of the value. False if the row ends first.
    #[inline(always)]
    pub fn read_into(&mut self, skipped: usize, place: &mut Value) -> bool {
        let Some((tag, body)) = self.pass(skipped).and_then(|()| self.next_parts()) else {
            return false;
        };
        match (integer(tag, body), place) {
            (Some(int), Value::Int(place)) => *place = int,
            (Some(int), place) => place.assign(Value::Int(int)),
            (None, Value::TimestampTz(place)) if tag == TIMESTAMP_TZ => {
                *place = i64::from_le_bytes(array(body));
            }
            (None, place) => decode_into(tag, body, place),
        }
        true
    }

    /// Like `nth`, but packs the column into the low bytes of a number, and says how many those are.
    /// The lowest is its tag, so only identical values are packed alike. `None` for a long one.
    #[inline(always)]
    pub fn nth_packed(&mut self, skipped: usize) -> Option<(u128, usize)> {
        self.pass(skipped)?;
        let raw = self.next_raw()?;
        let unsigned =
            |bytes: &[u8]| u128::from(signed(bytes) as u64 & u64::MAX >> (64 - 8 * bytes.len()));
        match raw.len() {
            ..=8 => Some((unsigned(raw), raw.len())),
            9..=16 => Some((unsigned(&raw[..8]) | unsigned(&raw[8..]) << 64, raw.len())),
            _ => None,
        }
    }

    /// The columns that have not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    #[inline(always)]
    fn next_parts(&mut self) -> Option<(u8, &'a [u8])> {
        let (&tag, mut rest) = self.0.split_first()?;
        let length = match LENGTHS.get(usize::from(tag)) {
            Some(&length) => length.into(),
            None => {
                let varint;
                (varint, rest) = rest.split_at(rest.iter().take_while(|&&b| b >= 0x80).count() + 1);
                varint.iter().rev().fold(0, |length, &byte| length << 7 | usize::from(byte & 0x7F))
            }
        };
        let body;
        (body, self.0) = rest.split_at(length);
        Some((tag, body))
    }

    #[inline(always)]
    fn pass(&mut self, columns: usize) -> Option<()> {
        for _ in 0..columns {
            self.next_parts()?;
        }
        Some(())
    }
}

impl Iterator for Reader<'_> {
    type Item = Value;

    #[inline]
    fn next(&mut self) -> Option<Value> {
        let (tag, body) = self.next_parts()?;
        Some(integer(tag, body).map_or_else(|| decode_other(tag, body), Value::Int))
    }

    #[inline]
    fn nth(&mut self, skipped: usize) -> Option<Value> {
        self.pass(skipped)?;
        self.next()
    }
}

#[inline(always)]
fn integer(tag: u8, body: &[u8]) -> Option<i64> {
    match tag {
        ..SHORT_TEXT => Some(tag.into()),
        INT..SMALL_NUMERIC => Some(signed(body)),
        _ => None,
    }
}

/// From one to eight bytes. The loads may overlap, since the end of a loop could not be predicted.
#[inline(always)]
fn signed(bytes: &[u8]) -> i64 {
    let last = bytes.len() - 1;
    match bytes.first_chunk().zip(bytes.last_chunk()) {
        Some((low, high)) => {
            i64::from(u32::from_le_bytes(*low))
                | i64::from(i32::from_le_bytes(*high)) << (8 * (last - 3))
        }
        None => {
            let low = i64::from(bytes[0]) | i64::from(bytes[last / 2]) << (last / 2 * 8);
            low | i64::from(bytes[last] as i8) << (8 * last)
        }
    }
}

#[inline(always)]
fn decode_other(tag: u8, body: &[u8]) -> Value {
    match tag {
        SHORT_TEXT..INT | TEXT => text(body).into(),
        TIMESTAMP_TZ => Value::TimestampTz(i64::from_le_bytes(array(body))),
        SMALL_NUMERIC..NULL if body.len() <= 9 => {
            Numeric::new(signed(&body[1..]).into(), body[0].into()).into()
        }
        _ => decode_rarer(tag, body),
    }
}

fn decode_into(tag: u8, body: &[u8], place: &mut Value) {
    place.assign(decode_other(tag, body));
}

fn decode_rarer(tag: u8, body: &[u8]) -> Value {
    match tag {
        SMALL_NUMERIC..NULL => {
            let sign = i128::from(body[body.len() - 1] as i8) >> 7;
            let unscaled =
                body[1..].iter().rev().fold(sign, |int, &byte| int << 8 | i128::from(byte));
            Numeric::new(unscaled, body[0].into()).into()
        }
        NULL => Value::Null,
        FALSE | TRUE => Value::Bool(tag == TRUE),
        REAL => Value::Real(f32::from_le_bytes(array(body))),
        FLOAT => Value::Float(f64::from_le_bytes(array(body))),
        UUID => Value::Uuid(array(body)),
        DATE => Value::Date(i32::from_le_bytes(array(body))),
        TIMESTAMP => Value::Timestamp(i64::from_le_bytes(array(body))),
        INTERVAL => Interval::from_bytes(array(body)).into(),
        CHAR => Value::Char(text(body).into()),
        BYTES => body.into(),
        NUMERIC => Value::Numeric(text(body).parse().expect("a stored numeric is valid")),
        ARRAY => Value::Array(
            Reader(body).inspect(|element| step(VALUE_STEPS + weight(element))).collect(),
        ),
        JSON => Value::Json(text(body).into()),
        JSONB => Value::Jsonb(text(body).into()),
        TIME => Value::Time(i64::from_le_bytes(array(body))),
        TIME_TZ => Value::TimeTz(
            i64::from_le_bytes(array(&body[..8])),
            i32::from_le_bytes(array(&body[8..])),
        ),
        INET => Inet::from_bytes(body).expect("a stored address is valid").into(),
        ENUM => {
            Label { rank: u32::from_le_bytes(array(&body[..4])), name: text(&body[4..]).into() }
                .into()
        }
        RANGE => Range::from_parts(&Vec::from_iter(Reader(body))).into(),
        CITEXT => Value::Citext(text(body).into()),
        RECORD => {
            let (of, fields) = postcard::take_from_bytes(body).expect("a stored type is whole");
            Record::new(of, Reader(fields).collect())
                .expect("a stored row is of a valid size")
                .into()
        }
        _ => panic!("a stored row has the unknown tag {tag}"),
    }
}

#[inline]
fn text(body: &[u8]) -> &str {
    std::str::from_utf8(body).expect("stored text is UTF-8")
}

#[inline]
fn array<const N: usize>(body: &[u8]) -> [u8; N] {
    body.try_into().expect("the tag fixes the length")
}

/// One column, counted from 0, or `None` if the row ends before it.
#[inline]
pub fn column(row: &[u8], column: u16) -> Option<Value> {
    Reader(row).nth(column.into())
}

/// A column that escrow locks can add to: an integer, or a numeric's unscaled value. `None` for
/// NULL, other types, a numeric beyond `i128`, or a column past the row's end.
pub fn counter(row: &[u8], column: u16) -> Option<i128> {
    match self::column(row, column)? {
        Value::Int(int) => Some(int.into()),
        Value::Numeric(number) => number.small().map(|(unscaled, _)| unscaled),
        _ => None,
    }
}

/// The row with a patch's columns in place of its own. A patch, which only release 0.6 has logged, has a
/// bit for each of their places, and then the columns.
pub fn amend(row: &[u8], patch: &[u8]) -> Vec<u8> {
    let (places, columns) = patch.split_first_chunk().expect("a patch begins with its places");
    let (places, mut old, mut new) = (u64::from_le_bytes(*places), Reader(row), Reader(columns));
    let mut amended = Vec::with_capacity(row.len() + 8);
    for place in 0..u64::BITS - places.leading_zeros() {
        let kept = old.next_raw();
        let column = if places >> place & 1 == 1 { new.next_raw() } else { kept };
        amended.extend_from_slice(column.expect("the patch was made for this row"));
    }
    amended.extend_from_slice(old.0);
    amended
}

/// The row with `delta` added to a [`counter`]. A numeric keeps its scale.
///
/// # Panics
/// If the column is no number, or an integer would leave `bigint`. Escrow bounds rule out both.
pub fn add_to_counter(row: &[u8], column: u16, delta: i128) -> Vec<u8> {
    let mut reader = Reader(row);
    reader.pass(column.into());
    let before = &row[..row.len() - reader.0.len()];
    let sum = match reader.next() {
        Some(Value::Int(int)) => {
            delta.checked_add(int.into()).and_then(|sum| sum.try_into().ok()).map(Value::Int)
        }
        Some(Value::Numeric(number)) => {
            number.add(&Numeric::new(delta, number.scale() as u16)).ok().map(Value::Numeric)
        }
        _ => None,
    };
    let mut updated = Vec::with_capacity(row.len() + 8);
    updated.extend_from_slice(before);
    match sum.expect("escrow bounds keep a counter in range") {
        Value::Int(sum) => push_int(sum, &mut updated),
        // The lock manager calls this in the middle of a change.
        sum => unbroken(|| push(&sum, &mut updated)),
    }
    updated.extend_from_slice(reader.0);
    updated
}
