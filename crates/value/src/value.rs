//! A value of any SQL type.
//!
//! A value says enough about itself to be compared, stored and printed without its `Type`. Only
//! the width of an integer is left out, so that widening one is free and keys of different widths
//! meet in the same partition.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::mem::{ManuallyDrop, forget, replace};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use shardline_fiber::step;

use crate::work::{NUMERIC_STEPS_PER_BYTE, VALUE_STEPS, weight};
use crate::{Inet, Interval, Label, Numeric, Range, Record, Result, Type, array, json, time};

/// A string that holds up to 15 bytes inline and shares longer ones. It never contains NUL.
pub type Text = ecow::EcoString;

/// Ordered as `ORDER BY` orders it, with NULL last; equal as `GROUP BY` sees it, so NULL equals
/// NULL, and 1.0 equals 1.00. Values of different variants are never equal: cast them first.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// `smallint`, `integer`, `bigint` and the OID types.
    Int(i64),
    Real(f32),
    Float(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `void` and literals of unknown type.
    Text(#[serde(deserialize_with = "read_text")] Text),
    /// `char(n)`: padded with spaces, which comparisons ignore.
    Char(Text),
    Bytes(#[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")] Arc<[u8]>),
    Uuid([u8; 16]),
    /// Days since 2000-01-01. The extremes stand for the infinities.
    Date(i32),
    /// Microseconds since 2000-01-01 on the wall clock. The extremes stand for the infinities.
    Timestamp(i64),
    /// The same, in UTC.
    TimestampTz(i64),
    Interval(Interval),
    /// Indexed from 1. With several dimensions, its elements are arrays of one shape.
    Array(#[serde(with = "crate::work::one_by_one")] Arc<[Value]>),
    /// Valid JSON, as it was written.
    Json(#[serde(deserialize_with = "read_text")] Text),
    /// Valid JSON, as `jsonb` prints it.
    Jsonb(#[serde(deserialize_with = "read_text")] Text),
    /// Microseconds since midnight.
    Time(i64),
    /// The same, and the zone's seconds east of Greenwich.
    TimeTz(i64, i32),
    Inet(Inet),
    Enum(Arc<Label>),
    Record(Arc<Record>),
    Range(Arc<Range>),
    /// Text whose case is kept, and is ignored by comparisons.
    Citext(#[serde(deserialize_with = "read_text")] Text),
}

const _: () = assert!(size_of::<Result<Value>>() == 24);

impl Value {
    /// Reads a number written in SQL: the narrowest of `integer`, `bigint` and `numeric` that fits.
    pub fn number_literal(literal: &str) -> Result<(Self, Type)> {
        Ok(match literal.parse::<i64>() {
            Ok(int) if i32::try_from(int).is_ok() => (Self::Int(int), Type::INT4),
            Ok(int) => (Self::Int(int), Type::INT8),
            Err(_) => (Self::Numeric(literal.parse()?), Type::NUMERIC),
        })
    }

    /// Whether it is in the form that a type's values have. Of an array, one element is looked at.
    #[inline(always)]
    pub fn is_of(&self, ty: Type) -> bool {
        matches!(self, Self::Int(_)) && ty.is_integer()
            || matches!((self, ty.kind()), (Self::TimestampTz(_), crate::Kind::TimestampTz))
            || self.is_of_any(ty)
    }

    fn is_of_any(&self, ty: Type) -> bool {
        use crate::Kind::*;
        match (self, ty.kind()) {
            (Self::Array(elements), Array) => match elements.iter().find(|it| !it.is_null()) {
                Some(inner @ Self::Array(_)) => inner.is_of(ty),
                first => first.zip(ty.element()).is_none_or(|(first, ty)| first.is_of(ty)),
            },
            (Self::Int(_), _) => ty.is_integer() || ty.is_oid() || ty == Type::XID8,
            (Self::Range(_), _) => ty.subtype().is_some(),
            (Self::Null, _)
            | (Self::Bool(_), Bool)
            | (Self::Real(_), Float4)
            | (Self::Float(_), Float8)
            | (Self::Numeric(_), Numeric)
            | (
                Self::Text(_),
                Text | Varchar | Name | Char | RefCursor | Bit | VarBit | Void | Unknown | JsonPath
                | PgLsn,
            )
            | (Self::Char(_), Bpchar)
            | (Self::Citext(_), Citext)
            | (Self::Bytes(_), Bytea)
            | (Self::Uuid(_), Uuid)
            | (Self::Date(_), Date)
            | (Self::Timestamp(_), Timestamp)
            | (Self::TimestampTz(_), TimestampTz)
            | (Self::Interval(_), Interval)
            | (Self::Json(_), Json)
            | (Self::Jsonb(_), Jsonb)
            | (Self::Time(_), Time)
            | (Self::TimeTz(..), TimeTz)
            | (Self::Inet(_), Inet | Cidr)
            | (Self::Enum(_), Enum)
            | (Self::Record(_), Record | Composite) => true,
            _ => false,
        }
    }

    /// Like an assignment, but with no call for the commonest values that own no memory.
    #[inline(always)]
    pub fn assign(&mut self, new: Value) {
        // If a panic could have to drop it, it would be built on the stack and then copied.
        let new = ManuallyDrop::new(new);
        self.release();
        forget(replace(self, ManuallyDrop::into_inner(new)));
    }

    /// Leaves a value that owns no memory, and so need not be dropped.
    #[inline(always)]
    pub fn release(&mut self) {
        #[inline(never)]
        fn clear(value: &mut Value) {
            *value = Value::Null;
        }
        if !matches!(self, Self::Int(_)) && !matches!(self, Self::Null | Self::Bool(_)) {
            clear(self);
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(bool) = self { Some(*bool) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(int) = self { Some(*int) } else { None }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        if let Self::Text(text) | Self::Char(text) | Self::Citext(text) = self {
            Some(text)
        } else {
            None
        }
    }

    pub fn as_array(&self) -> Option<&[Value]> {
        if let Self::Array(elements) = self { Some(elements) } else { None }
    }

    pub fn as_record(&self) -> Option<&Record> {
        if let Self::Record(record) = self { Some(record) } else { None }
    }

    /// Whether the two are not merely equal, as 1.0 and 1.00 are, but cannot be told apart.
    pub fn is_identical(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Numeric(a), Self::Numeric(b)) => a == b && a.scale() == b.scale(),
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            (Self::Float(a), Self::Float(b)) => a.to_bits() == b.to_bits(),
            (Self::Char(a), Self::Char(b)) | (Self::Jsonb(a), Self::Jsonb(b)) => a == b,
            (Self::Citext(a), Self::Citext(b)) => a == b,
            (Self::Range(a), Self::Range(b)) => {
                Self::from(a.parts()).is_identical(&b.parts().into())
            }
            (Self::Enum(a), Self::Enum(b)) => a == b,
            (Self::Inet(a), Self::Inet(b)) => a == b,
            (Self::Record(a), Self::Record(b)) => {
                a.of == b.of && a.values.iter().zip(b.values.iter()).all(|(a, b)| a.is_identical(b))
            }
            (Self::Interval(a), Self::Interval(b)) => a.parts() == b.parts(),
            (Self::Array(a), Self::Array(b)) => {
                a.len() == b.len() && a.iter().zip(b.iter()).all(|(a, b)| a.is_identical(b))
            }
            _ => self == other,
        }
    }

    /// Roughly the memory that this value keeps alive beyond its own size, to budget queries.
    #[inline]
    pub fn heap_size(&self) -> usize {
        if let Self::Int(_) = self { 0 } else { self.heap_size_of_any() }
    }

    fn heap_size_of_any(&self) -> usize {
        match self {
            Self::Text(text) | Self::Char(text) if text.len() > Text::INLINE_LIMIT => text.len(),
            Self::Json(text) | Self::Jsonb(text) | Self::Citext(text) => text.len(),
            Self::Range(range) => {
                size_of::<Range>() + range.bounds().iter().map(Self::heap_size).sum::<usize>()
            }
            Self::Record(record) => record.size(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Numeric(number) => number.heap_size(),
            Self::Array(elements) => {
                step(elements.len());
                elements.iter().map(|e| size_of::<Self>() + e.heap_size()).sum()
            }
            _ => 0,
        }
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Real(_) => 2,
            Self::Float(_) => 3,
            Self::Numeric(_) => 4,
            Self::Text(_) => 5,
            Self::Char(_) => 6,
            Self::Bytes(_) => 7,
            Self::Uuid(_) => 8,
            Self::Date(_) => 9,
            Self::Timestamp(_) => 10,
            Self::TimestampTz(_) => 11,
            Self::Interval(_) => 12,
            Self::Array(_) => 13,
            Self::Json(_) => 14,
            Self::Jsonb(_) => 15,
            Self::Time(_) => 16,
            Self::TimeTz(..) => 17,
            Self::Inet(_) => 18,
            Self::Enum(..) => 19,
            Self::Record(_) => 20,
            Self::Range(_) => 21,
            Self::Citext(_) => 22,
            Self::Null => 23,
        }
    }
}

/// Maps floats to integers in PostgreSQL's order: the zeros are equal, and NaN is greatest.
pub(crate) fn float_order(float: f64) -> u64 {
    if float.is_nan() {
        u64::MAX
    } else if float >= 0.0 {
        float.to_bits() | 1 << 63
    } else {
        !float.to_bits()
    }
}

/// The part of a `char(n)` that counts.
pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// The bytes of a `citext` that count.
pub(crate) fn folded(text: &str) -> impl Iterator<Item = u8> {
    read(text.as_bytes()).iter().map(u8::to_ascii_lowercase)
}

fn read_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Text, D::Error> {
    Text::deserialize(deserializer).inspect(|text| step(text.len()))
}

/// As a sequence is encoded, but in one piece.
fn write_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn read_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
    serde_bytes::ByteBuf::deserialize(deserializer).map(|bytes| bytes.into_vec().into())
}

/// Charges for a comparison.
#[inline]
fn read<T>(items: &[T]) -> &[T] {
    step(size_of_val(items) / 4);
    items
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        use Value::*;
        match (self, other) {
            (Int(a), Int(b)) | (Timestamp(a), Timestamp(b)) | (TimestampTz(a), TimestampTz(b)) => {
                a.cmp(b)
            }
            (Text(a), Text(b)) => read(a.as_bytes()).cmp(b.as_bytes()),
            (Numeric(a), Numeric(b)) => {
                step(NUMERIC_STEPS_PER_BYTE * (a.heap_size() + b.heap_size()));
                a.cmp(b)
            }
            (Bool(a), Bool(b)) => a.cmp(b),
            (Real(a), Real(b)) => float_order((*a).into()).cmp(&float_order((*b).into())),
            (Float(a), Float(b)) => float_order(*a).cmp(&float_order(*b)),
            (Char(a), Char(b)) => {
                step((a.len() + b.len()) / 4);
                unpadded(a).cmp(unpadded(b))
            }
            (Bytes(a), Bytes(b)) => read(a).cmp(b),
            (Uuid(a), Uuid(b)) => a.cmp(b),
            (Date(a), Date(b)) => a.cmp(b),
            (Interval(a), Interval(b)) => a.span().cmp(&b.span()),
            _ => self.compare_rarer(other),
        }
    }
}

impl Value {
    /// Kept out of line, so that comparing the commoner types stays short.
    fn compare_rarer(&self, other: &Self) -> Ordering {
        use Value::*;
        match (self, other) {
            (Jsonb(a), Jsonb(b)) if read(a.as_bytes()) != b.as_bytes() => {
                json::sort_key(a).cmp(&json::sort_key(b))
            }
            (Json(a), Json(b)) => read(a.as_bytes()).cmp(b.as_bytes()),
            (Array(a), Array(b)) => array::compare(read(a), b),
            (Time(a), Time(b)) => a.cmp(b),
            (&TimeTz(a, zone), &TimeTz(b, other_zone)) => {
                time::zoned_order(a, zone).cmp(&time::zoned_order(b, other_zone))
            }
            (Inet(a), Inet(b)) => a.sort_key().cmp(&b.sort_key()),
            (Enum(a), Enum(b)) => a.rank.cmp(&b.rank),
            (Record(a), Record(b)) => read(&a.values).cmp(&b.values),
            (Range(a), Range(b)) => a.cmp(b),
            (Citext(a), Citext(b)) => folded(a).cmp(folded(b)),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        // A hash table that grows hashes all that it holds, in one call.
        step(VALUE_STEPS + weight(self) / 4);
        match self {
            Self::Null => state.write_u8(0),
            Self::Bool(bool) => bool.hash(state),
            Self::Int(int) | Self::Timestamp(int) | Self::TimestampTz(int) => int.hash(state),
            Self::Real(real) => float_order((*real).into()).hash(state),
            Self::Float(float) => float_order(*float).hash(state),
            Self::Numeric(number) => number.hash(state),
            Self::Text(text) => text.as_str().hash(state),
            Self::Char(text) => unpadded(text).hash(state),
            Self::Bytes(bytes) => bytes.hash(state),
            Self::Uuid(uuid) => uuid.hash(state),
            Self::Date(days) => days.hash(state),
            Self::Interval(interval) => interval.span().hash(state),
            Self::Array(elements) => elements.hash(state),
            Self::Json(text) => text.as_str().hash(state),
            Self::Jsonb(text) => json::sort_key(text).hash(state),
            Self::Time(micros) | Self::TimeTz(micros, _) => micros.hash(state),
            Self::Inet(inet) => inet.sort_key().hash(state),
            Self::Enum(label) => label.rank.hash(state),
            Self::Record(record) => record.values.hash(state),
            Self::Range(range) => range.hash(state),
            Self::Citext(text) => Vec::from_iter(folded(text)).hash(state),
        }
    }
}

macro_rules! conversions {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            #[inline]
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}

conversions! {
    bool => Bool, i32 => Int, u32 => Int, i64 => Int, f32 => Real, f64 => Float,
    Numeric => Numeric, &str => Text, String => Text, Text => Text, &[u8] => Bytes,
    Vec<u8> => Bytes, Interval => Interval, Vec<Value> => Array, Inet => Inet, Label => Enum, Record => Record,
    Range => Range
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(option: Option<T>) -> Self {
        option.map_or(Self::Null, Into::into)
    }
}
