//! Conversions between types: which are allowed where, and what they do.

use serde::{Deserialize, Serialize};

use crate::json::{Json, JsonKind};
use crate::types::Category;
use crate::value::unpadded;
use crate::wire::{parse_float, parse_single_byte, single_byte};
use crate::{
    Context, Interval, Kind, Numeric, Result, SqlError, SqlState, Text, TimeZone, Type, Value,
    Volatility, array, bits, time, work,
};

/// How plainly the user asked for a conversion. Each level allows all that the ones before it do.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Coercion {
    /// To match an operator, a function or another branch.
    Implicit,
    /// To be stored in a column.
    Assignment,
    /// `CAST` or `::`.
    Explicit,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cast {
    from: Type,
    to: Type,
    /// An explicit cast truncates a long string, where the others refuse it.
    explicit: bool,
}

impl Cast {
    pub fn find(from: Type, to: Type, coercion: Coercion) -> Option<Self> {
        let (from, to) = (from.without_domain(), to.without_domain());
        let cast = Self { from, to, explicit: coercion == Coercion::Explicit };
        (required_coercion(from, to)? <= coercion).then_some(cast)
    }

    pub fn source(self) -> Type {
        self.from
    }

    pub fn target(self) -> Type {
        self.to
    }

    /// Whether every value comes out as it went in, so that the cast can be left out.
    pub fn is_identity(self) -> bool {
        use Kind::*;
        let Self { from, to, .. } = self;
        if let (Some(from), Some(to)) = (from.element(), to.element()) {
            return Self { from, to, ..self }.is_identity();
        }
        from == to
            || from.is_row() && to.kind() == Record
            || to == to.base()
                && (from.base() == to
                    || from.is_oid() && to.is_oid()
                    || matches!(
                        (from.kind(), to.kind()),
                        (Int2, Int4 | Int8)
                            | (Int4 | Oid, Int8)
                            | (Text | Varchar | Name | Char | Unknown, Text | Varchar)
                    ))
    }

    /// A cast is only stable if it may consult the time zone, or read a word such as `today`.
    pub fn volatility(self) -> Volatility {
        let [from, to] = [self.from, self.to].map(|t| t.element().unwrap_or(t).base());
        let [from, to] = [from, to].map(|t| t.subtype().unwrap_or(t));
        let zoned = [from, to].contains(&Type::TIMESTAMPTZ) || to == Type::TIMETZ || from.is_row();
        let parsed = to.category() == Category::DateTime && from.category() != Category::DateTime;
        let styled = from == Type::INTERVAL && to.is_string();
        if from != to && (zoned || parsed || styled) {
            Volatility::Stable
        } else {
            Volatility::Immutable
        }
    }

    #[inline]
    pub fn apply(self, value: Value, context: &Context) -> Result<Value> {
        match value {
            Value::Null => Ok(value),
            Value::Int(int) if self.from.is_integer() && self.to.is_integer() => {
                narrow(Some(int), self.to)
            }
            _ if let Some(result) = self.short_cut(&value) => Ok(result),
            _ => work::call(move |values, cx| self.apply_here(&values[0], cx), &[value], context),
        }
    }

    /// What [`Cast::apply`] would give, for a number that stays the same.
    #[inline(always)]
    pub fn short_cut(self, value: &Value) -> Option<Value> {
        match (value, self.to.kind()) {
            (&Value::Int(int), Kind::Int8) if self.from.is_integer() => Some(Value::Int(int)),
            (&Value::Int(int), Kind::Int4) if self.from.is_integer() => {
                i32::try_from(int).ok().map(Value::from)
            }
            (&Value::Int(int), Kind::Numeric) if self.to.numeric_limits().is_none() => {
                Some(Value::Numeric(Numeric::new(int.into(), 0)))
            }
            (Value::Numeric(number), Kind::Numeric) => {
                let (precision, scale) = self.to.numeric_limits()?;
                number.fits(precision, scale).then(|| Value::Numeric(number.clone()))
            }
            _ => None,
        }
    }

    fn apply_here(self, value: &Value, context: &Context) -> Result<Value> {
        enforce(self.convert(value.clone(), context)?, self.to, self.explicit)
    }

    /// What a literal becomes, if that is the same in every context. `'2024-01-01'` is always the
    /// same date, but not the same `timestamptz`; `'today'` is neither.
    pub fn apply_anywhere(self, literal: &Value) -> Result<Option<Value>> {
        self.apply_in_any_zone(literal, None)
    }

    /// The same, where the order of day and month may be known.
    pub fn apply_in_any_zone(
        self,
        literal: &Value,
        order: Option<crate::DateOrder>,
    ) -> Result<Option<Value>> {
        let mut context = Context::default();
        order.inspect(|&order| context.date_order = order);
        let here = self.apply(literal.clone(), &context);
        if self.volatility() == Volatility::Immutable {
            return here.map(Some);
        }
        let mut elsewhere = Context::new(0, 0);
        elsewhere.time_zone = TimeZone::fixed(time::HOUR).unwrap_or_default();
        elsewhere.date_order = order.unwrap_or(crate::DateOrder::Dmy);
        match (here, self.apply(literal.clone(), &elsewhere)) {
            (Ok(here), Ok(there)) if there.is_identical(&here) => Ok(Some(here)),
            (Err(error), Err(_)) => Err(error),
            _ => Ok(None),
        }
    }

    fn convert(self, value: Value, context: &Context) -> Result<Value> {
        let Self { from, to, .. } = self;
        let zone = &context.time_zone;
        Ok(match (value, to.kind()) {
            (value, _) if from.base() == to.base() => value,
            (Value::Array(elements), Kind::Array) => {
                let [from, to] = [from, to].map(|array| array.element().unwrap_or(array));
                let each = Self { from, to, ..self };
                array::map(&elements, &|element| each.apply(element.clone(), context))?
            }
            // It takes a `Layout` to give a row another type.
            (row @ Value::Record(_), Kind::Record | Kind::Composite) => row,
            (Value::Text(text), Kind::Text | Kind::Varchar) => Value::Text(text),
            (Value::Text(text), Kind::Int4 | Kind::Int8) if from.is_bit_string() => {
                bits::to_int(&text, to)?
            }
            (Value::Int(int), Kind::Bit) => bits::from_int(int, to),
            (Value::Text(text), Kind::Int4) if from == Type::CHAR => {
                Value::Int((parse_single_byte(&text) as i8).into())
            }
            // Only an interval's modifier affects how it is read: `interval '1' day`.
            (Value::Text(text), Kind::Interval) if from == Type::UNKNOWN => {
                Value::from_text(&text, to, context)?
            }
            (Value::Char(text), _) if to.is_string() => {
                Value::from_text(unpadded(&text), to.base(), context)?
            }
            (Value::Text(text) | Value::Char(text) | Value::Citext(text), _) => {
                Value::from_text(&text, to.base(), context)?
            }
            (Value::Bool(bool), Kind::Int4) => Value::Int(bool.into()),
            (Value::Bool(bool), Kind::Text | Kind::Varchar | Kind::Bpchar | Kind::Citext) => {
                Value::from_text(if bool { "true" } else { "false" }, to.base(), context)?
            }
            (Value::Inet(inet), Kind::Text | Kind::Varchar | Kind::Bpchar | Kind::Citext) => {
                Value::from_text(&inet.with_prefix_shown(), to.base(), context)?
            }
            (value, _) if to.is_string() => {
                Value::from_text(&value.to_text(context), to.base(), context)?
            }
            (Value::Int(int), _) => convert_int(int, from, to)?,
            (Value::Real(real), _) => convert_float(real.into(), f32::DIGITS, to)?,
            (Value::Float(float), _) => convert_float(float, f64::DIGITS, to)?,
            (Value::Numeric(number), _) => convert_numeric(&number, to)?,
            (Value::Date(days), Kind::Timestamp) => Value::Timestamp(time::midnight(days)?),
            (Value::Date(days), Kind::TimestampTz) => {
                Value::TimestampTz(zone.to_utc(time::midnight(days)?)?)
            }
            (Value::Timestamp(local), Kind::Date) => Value::Date(time::date_of(local)),
            (Value::Timestamp(local), Kind::TimestampTz) => Value::TimestampTz(zone.to_utc(local)?),
            (Value::TimestampTz(utc), Kind::Date) => Value::Date(time::date_of(zone.to_local(utc))),
            (Value::TimestampTz(utc), Kind::Timestamp) => {
                Value::Timestamp(time::checked_timestamp(Some(zone.to_local(utc)))?)
            }
            (Value::Json(text), _) => Json(&text).to_jsonb()?,
            (Value::Jsonb(text), Kind::Json) => Value::Json(text),
            (Value::Jsonb(text), _) => convert_jsonb(Json(&text), to)?,
            (Value::Inet(inet), Kind::Cidr) => inet.network().into(),
            (Value::Inet(inet), _) => inet.with_bits(inet.bits()).into(),
            (Value::Timestamp(at) | Value::TimestampTz(at), _) if !time::is_finite(at) => {
                Value::Null
            }
            (Value::Timestamp(local), _) => Value::Time(local.rem_euclid(time::DAY)),
            (Value::TimestampTz(utc), Kind::Time) => {
                Value::Time(zone.to_local(utc).rem_euclid(time::DAY))
            }
            (Value::TimestampTz(utc), _) => {
                time::time_in_zone(zone.to_local(utc).rem_euclid(time::DAY), zone.offset_at(utc))
            }
            (Value::Interval(span), _) => Value::Time(span.micros.rem_euclid(time::DAY)),
            (Value::Time(micros), Kind::Interval) => {
                Interval { micros, ..Interval::default() }.into()
            }
            (Value::Time(micros), _) => {
                let today = time::midnight(time::date_of(zone.to_local(context.now)))?;
                time::time_in_zone(micros, today + micros - zone.to_utc(today + micros)?)
            }
            (Value::TimeTz(micros, _), _) => Value::Time(micros),
            _ => return Err(SqlError::mistyped()),
        })
    }
}

fn convert_jsonb(json: Json, to: Type) -> Result<Value> {
    match (json.kind(), to.kind()) {
        (JsonKind::Boolean, Kind::Bool) => Ok((json.text() == "true").into()),
        (JsonKind::Number, Kind::Numeric) => json.text().parse().map(Value::Numeric),
        (JsonKind::Number, kind) if kind != Kind::Bool => {
            convert_numeric(&json.text().parse()?, to)
        }
        (kind, _) => Err(SqlError::invalid_parameter(format!(
            "cannot cast jsonb {} to type {}",
            kind.name(),
            to.base()
        ))),
    }
}

/// The least coercion that allows a cast: PostgreSQL's `pg_cast`, and its rule that anything may
/// pass through text.
pub(crate) fn required_coercion(from: Type, to: Type) -> Option<Coercion> {
    use {Coercion::*, Kind::*};
    const WIDENING: [Kind; 6] = [Int2, Int4, Int8, Numeric, Float4, Float8];
    let width = |of: Type| WIDENING.iter().position(|&kind| kind == of.kind());
    if let (Some(from), Some(to)) = (width(from), width(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    if let (Some(from), Some(to)) = (from.element(), to.element()) {
        return required_coercion(from, to);
    }
    Some(match (from.kind(), to.kind()) {
        (Unknown, _) => Implicit,
        _ if from.base() == to.base() => Implicit,
        (Record, Composite) | (Composite, Record) => Implicit,
        (Int4 | Int8, Bit) | (Bit, Int4 | Int8) => Explicit,
        (Bit, VarBit) | (VarBit, Bit) | (Time, TimeTz | Interval) | (Cidr, Inet) => Implicit,
        (Timestamp | TimestampTz | TimeTz | Interval, Time) | (TimestampTz, TimeTz) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) | (Inet, Cidr) => Assignment,
        (Jsonb, _) if to.kind() == Bool || width(to).is_some() => Explicit,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Citext, Text | Varchar) => Implicit,
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) => Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if to.is_oid() => Implicit,
        (Text | Varchar, RegClass) => Implicit,
        (_, Oid) if from.is_oid() => Implicit,
        (RegProc, RegProcedure) | (RegProcedure, RegProc) => Implicit,
        (_, Int4 | Int8) if from.is_oid() => Assignment,
        (Timestamp | TimestampTz, Date | Timestamp) | (Text | Varchar | Bpchar, Char) => Assignment,
        _ if to.is_string() => Assignment,
        (Int4, Bool | Char) | (Bool | Char, Int4) => Explicit,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

/// Checks that an integer fits its type. `None` is one that has overflowed already.
#[inline]
pub(crate) fn narrow(int: Option<i64>, to: Type) -> Result<Value> {
    let fits = |&int: &i64| match to.kind() {
        Kind::Int2 => i16::try_from(int).is_ok(),
        Kind::Int4 => i32::try_from(int).is_ok(),
        _ => true,
    };
    int.filter(fits).map(Value::Int).ok_or_else(|| integer_out_of_range(to))
}

#[cold]
fn integer_out_of_range(of: Type) -> SqlError {
    SqlError::out_of_range(format!("{of} out of range"))
}

fn convert_int(int: i64, from: Type, to: Type) -> Result<Value> {
    Ok(match to.kind() {
        Kind::Numeric => Value::Numeric(int.into()),
        Kind::Float4 => Value::Real(int as f32),
        Kind::Float8 => Value::Float(int as f64),
        Kind::Bool => Value::Bool(int != 0),
        Kind::Char => single_byte(i8::try_from(int).map_err(|_| integer_out_of_range(to))? as u8),
        // An OID and an `integer` are the same 32 bits.
        Kind::Int4 => (int as i32).into(),
        Kind::Int8 => int.into(),
        _ if from == Type::INT8 && u32::try_from(int).is_err() => {
            return Err(SqlError::out_of_range("OID out of range"));
        }
        _ => (int as u32).into(),
    })
}

fn convert_float(float: f64, reliable_digits: u32, to: Type) -> Result<Value> {
    match to.kind() {
        Kind::Numeric => Numeric::from_float(float, reliable_digits as usize).map(Value::Numeric),
        Kind::Float8 => Ok(Value::Float(float)),
        Kind::Float4 => {
            let real = float as f32;
            check_float(real.into(), float.is_infinite(), float == 0.0).map(|_| Value::Real(real))
        }
        _ => {
            let whole = float.round_ties_even();
            let fits = (i64::MIN as f64..i64::MAX as f64).contains(&whole);
            narrow(fits.then_some(whole as i64), to)
        }
    }
}

/// Refuses a result that became infinite or zero, unless its operands explain that.
pub(crate) fn check_float(result: f64, may_be_infinite: bool, may_be_zero: bool) -> Result<f64> {
    if result.is_infinite() && !may_be_infinite {
        Err(SqlError::out_of_range("value out of range: overflow"))
    } else if result == 0.0 && !may_be_zero {
        Err(SqlError::out_of_range("value out of range: underflow"))
    } else {
        Ok(result)
    }
}

fn convert_numeric(number: &Numeric, to: Type) -> Result<Value> {
    match to.kind() {
        Kind::Float4 => parse_float(&number.to_string(), to).map(Value::Real),
        Kind::Float8 => parse_float(&number.to_string(), to).map(Value::Float),
        _ if number.is_finite() => narrow(number.to_int(), to),
        _ => {
            let what = if number.is_nan() { "NaN" } else { "infinity" };
            let message = format!("cannot convert {what} to {to}");
            Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
        }
    }
}

/// Makes a value of the right type obey that type's modifier.
pub(crate) fn enforce(value: Value, to: Type, truncate: bool) -> Result<Value> {
    if to.modifier() < 0 {
        return Ok(value);
    }
    let length = to.length_limit().unwrap_or(0);
    Ok(match value {
        Value::Numeric(ref number) => match to.numeric_limits() {
            Some((precision, scale)) => number.constrain(precision, scale)?.into(),
            None => value,
        },
        Value::Text(text) if to.is_bit_string() => bits::enforce(&text, to, truncate)?,
        Value::Text(text) if text.len() > length => clipped(&text, length, to, truncate)?.into(),
        Value::Char(text) => padded(clipped(&text, length, to, truncate)?, length),
        Value::Timestamp(micros) => {
            Value::Timestamp(time::checked_timestamp(Some(time::round_seconds(micros, to)))?)
        }
        Value::TimestampTz(micros) => {
            Value::TimestampTz(time::checked_timestamp(Some(time::round_seconds(micros, to)))?)
        }
        Value::Interval(interval) => interval.constrain(to).into(),
        Value::Time(micros) => Value::Time(time::round_seconds(micros, to)),
        Value::TimeTz(micros, zone) => Value::TimeTz(time::round_seconds(micros, to), zone),
        Value::Array(elements) => {
            let to = to.element().unwrap_or(to);
            array::map(&elements, &|element| enforce(element.clone(), to, truncate))?
        }
        _ => value,
    })
}

/// The first `length` characters. Only spaces may be cut off silently.
fn clipped(text: &str, length: usize, to: Type, truncate: bool) -> Result<&str> {
    let (kept, cut) = text.split_at(text.char_indices().nth(length).map_or(text.len(), |c| c.0));
    if truncate || unpadded(cut).is_empty() {
        return Ok(kept);
    }
    let message = format!("value too long for type {to}");
    Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message))
}

pub(crate) fn padded(text: &str, length: usize) -> Value {
    const SPACES: &str = "                                                                ";
    shardline_fiber::afford(length);
    let mut padded = Text::from(text);
    let mut missing = length.saturating_sub(text.chars().count());
    while missing > 0 {
        let spaces = &SPACES[..missing.min(SPACES.len())];
        padded.push_str(spaces);
        missing -= spaces.len();
        shardline_fiber::step(spaces.len());
    }
    Value::Char(padded)
}
