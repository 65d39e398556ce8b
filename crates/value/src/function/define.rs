//! The notation in which built-in functions are written, and the table that collects them.

use std::borrow::Cow;
use std::collections::HashMap;

use xxhash_rust::xxh3::xxh3_64;

use super::number::Operator;
use crate::overload::Parameter;
use crate::{Context, Result, Type, Value, Volatility};

pub(super) type Body = fn(&[Value], &Context) -> Result<Value>;

/// Adds functions to a table. Each is written as
///
/// ```text
/// [flags] "name" | "alias"(parameter: sql_type, ...) -> sql_type = expression;
/// ```
///
/// The SQL types are those of [`sql`], and the flags are methods of [`Definition`]. The expression
/// sees each parameter as a Rust value, may use `?`, and gives anything that converts to a `Value`.
/// It can also see the raw arguments and the context, under the names that the first line gives.
macro_rules! functions {
    // A repeated parameter may be given no times, by an empty `VARIADIC` array.
    (@bind _, $sql:ty, $rest:ident) => {
        $rest.next();
    };
    (@bind $parameter:tt, $sql:ty, $rest:ident) => {
        let $parameter = $rest.next().and_then(<$sql>::view).ok_or_else($crate::SqlError::mistyped)?;
    };
    (
        $table:ident, $arguments:tt, $context:tt;
        $($($flag:ident)* $($name:literal)|+ ($($parameter:tt: $sql:ty),*) -> $result:ty
            = $body:expr;)*
    ) => {$({
        #[allow(unused_imports)]
        use $crate::function::define::{Definition, SqlType, sql::*};
        let body: $crate::function::define::Body = |values, context| {
            #[allow(unused_variables)]
            let ($arguments, $context) = (values, context);
            let _rest = &mut values.iter();
            $(functions!(@bind $parameter, $sql, _rest);)*
            Ok($crate::Value::from($body))
        };
        for name in [$($name),+] {
            let definition = Definition::new(name, &[$(<$sql>::PARAMETER),*], <$result>::PARAMETER, body);
            $table.add(definition$(.$flag())*);
        }
    })*};
}

/// A SQL type as a function's body sees it.
pub(super) trait SqlType {
    const PARAMETER: Parameter;
    type Rust<'a>;

    fn view(value: &Value) -> Option<Self::Rust<'_>>;
}

/// A parameter of a lenient function that may be NULL.
impl<T: SqlType> SqlType for Option<T> {
    const PARAMETER: Parameter = T::PARAMETER;
    type Rust<'a> = Option<T::Rust<'a>>;

    fn view(value: &Value) -> Option<Self::Rust<'_>> {
        if value.is_null() { Some(None) } else { T::view(value).map(Some) }
    }
}

/// The types, under their SQL names so that definitions read like PostgreSQL's.
#[expect(non_camel_case_types)]
pub(super) mod sql {
    use super::SqlType;
    use crate::json::Json;
    use crate::overload::Parameter::{self, Of};
    use crate::{Inet, Interval, Lsn, Numeric, Range, Record, Type, Value};

    macro_rules! sql_types {
        ($($name:ident = $parameter:expr, $pattern:pat => $unwrapped:expr, $rust:ty;)*) => {$(
            pub enum $name {}

            impl SqlType for $name {
                const PARAMETER: Parameter = $parameter;
                type Rust<'a> = $rust;

                #[inline]
                fn view(value: &Value) -> Option<Self::Rust<'_>> {
                    #[allow(unreachable_patterns)]
                    match value {
                        $pattern => Some($unwrapped),
                        _ => None,
                    }
                }
            }
        )*};
    }

    sql_types! {
        boolean = Of(Type::BOOL), Value::Bool(x) => *x, bool;
        int2 = Of(Type::INT2), Value::Int(x) => *x, i64;
        int4 = Of(Type::INT4), Value::Int(x) => *x, i64;
        int8 = Of(Type::INT8), Value::Int(x) => *x, i64;
        numeric = Of(Type::NUMERIC), Value::Numeric(x) => x, &'a Numeric;
        float4 = Of(Type::FLOAT4), Value::Real(x) => *x, f32;
        float8 = Of(Type::FLOAT8), Value::Float(x) => *x, f64;
        text = Of(Type::TEXT), Value::Text(x) => x, &'a str;
        jsonpath = Of(Type::JSONPATH), Value::Text(x) => x, &'a str;
        pg_lsn = Of(Type::PG_LSN), Value::Text(x) => x.parse::<Lsn>().ok()?.0, u64;
        citext = Of(Type::CITEXT), Value::Citext(x) => x, &'a str;
        int4range = Of(Type::INT4RANGE), Value::Range(x) => x, &'a Range;
        int8range = Of(Type::INT8RANGE), Value::Range(x) => x, &'a Range;
        numrange = Of(Type::NUMRANGE), Value::Range(x) => x, &'a Range;
        daterange = Of(Type::DATERANGE), Value::Range(x) => x, &'a Range;
        tsrange = Of(Type::TSRANGE), Value::Range(x) => x, &'a Range;
        tstzrange = Of(Type::TSTZRANGE), Value::Range(x) => x, &'a Range;
        json = Of(Type::JSON), Value::Json(x) => Json(x), Json<'a>;
        jsonb = Of(Type::JSONB), Value::Jsonb(x) => Json(x), Json<'a>;
        inet = Of(Type::INET), Value::Inet(x) => *x, Inet;
        cidr = Of(Type::CIDR), Value::Inet(x) => *x, Inet;
        time_of_day = Of(Type::TIME), Value::Time(x) => *x, i64;
        timetz = Of(Type::TIMETZ), Value::TimeTz(x, zone) => (*x, *zone), (i64, i32);
        record = Parameter::Row, Value::Record(x) => x, &'a Record;
        bit = Of(Type::BIT), Value::Text(x) => x, &'a str;
        varbit = Of(Type::VARBIT), Value::Text(x) => x, &'a str;
        float8_array = Of(Type::FLOAT8.array()), Value::Array(x) => x, &'a [Value];
        interval_array = Of(Type::INTERVAL.array()), Value::Array(x) => x, &'a [Value];
        int4_array = Of(Type::INT4.array()), Value::Array(x) => x, &'a [Value];
        name = Of(Type::NAME), Value::Text(x) => x, &'a str;
        bpchar = Of(Type::BPCHAR), Value::Char(x) => x, &'a str;
        bytea = Of(Type::BYTEA), Value::Bytes(x) => x, &'a [u8];
        uuid = Of(Type::UUID), Value::Uuid(x) => *x, [u8; 16];
        text_array = Of(Type::TEXT.array()), Value::Array(x) => x, &'a [Value];
        anyarray = Parameter::Array, Value::Array(x) => x, &'a [Value];
        anyelement = Parameter::Element, x => x, &'a Value;
        date = Of(Type::DATE), Value::Date(x) => *x, i32;
        timestamp = Of(Type::TIMESTAMP), Value::Timestamp(x) => *x, i64;
        timestamptz = Of(Type::TIMESTAMPTZ), Value::TimestampTz(x) => *x, i64;
        interval = Of(Type::INTERVAL), Value::Interval(x) => *x, Interval;
        any = Parameter::Any, x => x, &'a Value;
        anynonarray = Parameter::NonArray, x => x, &'a Value;
    }
}

pub(super) struct Definition {
    /// Names this overload between nodes. It depends on the signature alone, not on the build.
    pub id: u32,
    pub name: &'static str,
    pub parameters: Vec<Parameter>,
    /// For an operator between two types, the one to which both sides are cast.
    pub widened: Option<Type>,
    pub result: Parameter,
    pub strict: bool,
    pub volatility: Volatility,
    pub body: Body,
    pub operator: Option<Operator>,
    pub variadic: bool,
    /// Empty for one column that has the function's name.
    pub set_columns: Option<&'static [&'static str]>,
}

impl Definition {
    /// An immutable, strict function.
    pub fn new(
        name: &'static str,
        parameters: &[Parameter],
        result: Parameter,
        body: Body,
    ) -> Self {
        Self {
            id: xxh3_64(format!("{name}{parameters:?}").as_bytes()) as u32,
            name,
            parameters: parameters.to_vec(),
            widened: None,
            result,
            strict: true,
            volatility: Volatility::Immutable,
            body,
            operator: None,
            variadic: false,
            set_columns: None,
        }
    }

    /// An operator whose operands are both cast to `wider` first.
    pub fn widening(
        name: &'static str,
        operands: [Type; 2],
        wider: Type,
        result: Type,
        body: Body,
    ) -> Self {
        let definition = Self::new(name, &operands.map(Parameter::Of), Parameter::Of(result), body);
        Self { widened: Some(wider), ..definition }
    }

    pub fn stable(self) -> Self {
        Self { volatility: Volatility::Stable, ..self }
    }

    pub fn volatile(self) -> Self {
        Self { volatility: Volatility::Volatile, ..self }
    }

    /// The body is called even with NULL arguments.
    pub fn lenient(self) -> Self {
        Self { strict: false, ..self }
    }

    /// The last parameter may be repeated.
    pub fn variadic(self) -> Self {
        Self { variadic: true, ..self }
    }

    /// The body gives an array of results.
    pub fn set(self) -> Self {
        Self { set_columns: Some(&[]), ..self }
    }

    pub fn set_of_values(self) -> Self {
        Self { set_columns: Some(&["value"]), ..self }
    }

    pub fn set_of_pairs(self) -> Self {
        Self { set_columns: Some(&["key", "value"]), ..self }
    }

    pub fn parameters_for(&self, argument_count: usize) -> Cow<'_, [Parameter]> {
        let mut parameters = Cow::from(&self.parameters);
        if let Some(&last) = self.parameters.last()
            && self.variadic
            && argument_count > parameters.len()
        {
            parameters.to_mut().resize(argument_count, last);
        }
        parameters
    }
}

#[derive(Default)]
pub(super) struct Table(HashMap<&'static str, Vec<Definition>>);

impl Table {
    pub fn add(&mut self, mut definition: Definition) {
        definition.operator = Operator::of(&definition);
        self.0.entry(definition.name).or_default().push(definition);
    }

    pub fn named(&self, name: &str) -> &[Definition] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &Definition> {
        self.0.values().flatten()
    }
}
