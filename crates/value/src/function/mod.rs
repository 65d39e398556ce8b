//! The built-in functions and operators: one table, searched once, when a statement is planned.
//!
//! The table mirrors PostgreSQL's overloads, even those that look redundant, because which one a
//! call resolves to decides its result's type. An operator is a function whose name is a symbol.

#[macro_use]
mod define;

mod array;
mod bits;
mod bytes;
mod comparison;
mod corrected;
mod datetime;
mod datetime_template;
mod extension;
mod hash;
pub(crate) mod json;
mod jsonb;
mod jsonpath;
mod like;
mod matcher;
mod network;
mod number;
mod number_template;
mod percentile;
mod quoting;
mod range;
mod regex;
mod string;
mod submatch;
mod time_of_day;

use std::collections::HashMap;
use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use self::define::{Definition, Table};
pub use self::extension::{EXTENSIONS, Extension};
pub use self::hash::{is_partition_hashable, partition_hash};
pub use self::number::IntegerOperator;
use self::number::Operator;
pub use self::quoting::{quote_identifier, quote_literal};
pub(crate) use self::string::{LONGEST_STRING, check_length};
use crate::overload::{Parameter, choose, shared_element};
use crate::{Context, NoOverload, Resolved, Result, Type, Value, work};

/// When a function's result may change, for the same arguments.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Volatility {
    /// Never, so it can be worked out when planning.
    Immutable,
    /// Between statements, because it depends on the [`Context`].
    Stable,
    /// On every call.
    Volatile,
}

/// One overload of a built-in function or operator.
#[derive(Clone, Copy)]
pub struct Function(&'static Definition);

impl Function {
    /// The arguments must have the types that resolution asked for, or be NULL.
    #[inline]
    pub fn call(self, arguments: &[Value], context: &Context) -> Result<Value> {
        if self.0.strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        work::call(self.0.body, arguments, context)
    }

    #[inline]
    pub fn integer_operator(self) -> Option<IntegerOperator> {
        if let Operator::Integer(operator) = self.0.operator? { Some(operator) } else { None }
    }

    /// What a call with two arguments would give, if it is plain arithmetic that cannot fail.
    #[inline(always)]
    pub fn short_cut(self, left: &Value, right: &Value) -> Option<Value> {
        match (self.0.operator?, left, right) {
            (Operator::Integer(operator), &Value::Int(left), &Value::Int(right)) => {
                operator.apply(left, right).map(Value::Int)
            }
            (Operator::Numeric(operator), Value::Numeric(left), Value::Numeric(right)) => {
                operator(left, right).map(Value::Numeric)
            }
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        self.0.name
    }

    /// For a function that returns a set, the names of its columns. Its result is an array: of
    /// values, or else of pairs whose first is text.
    pub fn set_columns(self) -> Option<&'static [&'static str]> {
        match self.0.set_columns? {
            [] => Some(std::slice::from_ref(&self.0.name)),
            columns => Some(columns),
        }
    }

    /// Whether its last parameter may be repeated.
    pub fn is_variadic(self) -> bool {
        self.0.variadic
    }

    /// Whether any NULL argument makes the result NULL.
    pub fn is_strict(self) -> bool {
        self.0.strict
    }

    pub fn volatility(self) -> Volatility {
        self.0.volatility
    }
}

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let mut table = Table::default();
    array::define(&mut table);
    bits::define(&mut table);
    extension::define(&mut table);
    percentile::define(&mut table);
    bytes::define(&mut table);
    hash::define(&mut table);
    comparison::define(&mut table);
    datetime::define(&mut table);
    datetime_template::define(&mut table);
    like::define(&mut table);
    json::define(&mut table);
    jsonb::define(&mut table);
    jsonpath::define(&mut table);
    network::define(&mut table);
    time_of_day::define(&mut table);
    number::define(&mut table);
    number_template::define(&mut table);
    quoting::define(&mut table);
    range::define(&mut table);
    regex::define(&mut table);
    string::define(&mut table);
    table
});

static BY_ID: LazyLock<HashMap<u32, Function>> = LazyLock::new(|| {
    let mut by_id = HashMap::new();
    for definition in TABLE.all() {
        let clash = by_id.insert(definition.id, Function(definition));
        assert!(clash.is_none(), "{} shares its id with {clash:?}", definition.name);
    }
    by_id
});

/// Every function and operator, with its parameters and result. `None` is a polymorphic type.
pub fn function_signatures() -> impl Iterator<Item = (Function, Vec<Option<Type>>, Option<Type>)> {
    let mut all: Vec<_> = TABLE.all().collect();
    all.sort_by_key(|definition| definition.id);
    all.into_iter().map(|definition| {
        let parameters = definition.parameters.iter().map(|parameter| parameter.concrete());
        (Function(definition), parameters.collect(), definition.result.concrete())
    })
}

pub fn is_function(name: &str) -> bool {
    !TABLE.named(name).is_empty()
}

pub fn resolve_function(name: &str, arguments: &[Type]) -> Result<Resolved<Function>> {
    resolve(name, arguments).map_err(|problem| problem.for_function(name, arguments))
}

/// A prefix operator has no `left`.
pub fn resolve_operator(name: &str, left: Option<Type>, right: Type) -> Result<Resolved<Function>> {
    let mut arguments: Vec<Type> = left.into_iter().chain([right]).map(Type::base).collect();
    // An unknown literal has the type of the other side, if there is such an operator.
    if let [Type::UNKNOWN, known] | [known, Type::UNKNOWN] = arguments[..]
        && TABLE
            .named(name)
            .iter()
            .any(|candidate| candidate.parameters == [Parameter::Of(known); 2])
    {
        arguments = vec![known; 2];
    }
    // A range and one of its values are polymorphic in PostgreSQL, so neither is cast to suit the other.
    let is_exact = |resolved: Resolved<Function>| match resolved.arguments[..] {
        [a, b] if a.subtype() == Some(b) || b.subtype() == Some(a) => {
            let fits = arguments.iter().zip([a, b]).all(|(&given, wanted)| given == wanted);
            let is_vague = arguments.contains(&Type::UNKNOWN);
            fits.then_some(resolved).ok_or(if is_vague {
                NoOverload::Ambiguous
            } else {
                NoOverload::Missing
            })
        }
        _ => Ok(resolved),
    };
    resolve(name, &arguments)
        .and_then(is_exact)
        .map_err(|problem| problem.for_operator(name, left, right))
}

fn resolve(name: &str, arguments: &[Type]) -> Result<Resolved<Function>, NoOverload> {
    let definitions = TABLE.named(name);
    let signatures: Vec<_> =
        definitions.iter().map(|d| d.parameters_for(arguments.len())).collect();
    let chosen = choose(signatures.iter().map(AsRef::as_ref).enumerate().collect(), arguments)?;
    let (definition, parameters) = (&definitions[chosen], &signatures[chosen]);
    let element = shared_element(parameters, arguments).ok_or(NoOverload::Missing)?;
    let bind = |(parameter, &argument): (&Parameter, &Type)| {
        definition.widened.unwrap_or(parameter.bind(argument, element))
    };
    Ok(Resolved {
        routine: Function(definition),
        arguments: parameters.iter().zip(arguments).map(bind).collect(),
        result: definition.result.bind(element, element),
    })
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }
}

impl Eq for Function {}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.id.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = u32::deserialize(deserializer)?;
        BY_ID.get(&id).copied().ok_or_else(|| de::Error::custom("unknown function"))
    }
}
