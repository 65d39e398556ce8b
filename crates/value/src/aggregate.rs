//! Aggregates, in a form that can be worked out in pieces.
//!
//! Each partition folds its own rows into an [`Accumulator`]; those are sent to one node and merged.
//! Integers and numerics are summed exactly, so the answer does not depend on how the rows were
//! split. Sums of floats do, as they do in PostgreSQL's parallel plans.

use serde::{Deserialize, Serialize};

use crate::bits::combine as combine_bits;
use crate::cast::{check_float, narrow};
use crate::function::json::{check_keys, json, jsonb};
use crate::json::{write_object, write_value};
use crate::overload::{Parameter, choose, shared_element};
use crate::{
    Context, Interval, Numeric, Resolved, Result, SqlError, SqlState, Type, Value, array, work,
};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Aggregate {
    operation: Operation,
    result: Type,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
enum Operation {
    Count,
    Sum,
    Average,
    Min,
    Max,
    BitAnd,
    BitOr,
    BitXor,
    Join,
    Collect,
    /// `array_agg` of arrays.
    Stack,
    JsonArray,
    JsonObject,
    Spread {
        of_sample: bool,
        root: bool,
    },
}

fn operation(name: &str) -> Option<Operation> {
    Some(match name {
        "count" => Operation::Count,
        "sum" => Operation::Sum,
        "avg" => Operation::Average,
        "min" | "bool_and" | "every" => Operation::Min,
        "max" | "bool_or" => Operation::Max,
        "bit_and" => Operation::BitAnd,
        "bit_or" => Operation::BitOr,
        "bit_xor" => Operation::BitXor,
        "string_agg" => Operation::Join,
        "array_agg" => Operation::Collect,
        "json_agg" | "jsonb_agg" => Operation::JsonArray,
        "json_object_agg" | "jsonb_object_agg" => Operation::JsonObject,
        "variance" | "var_samp" => Operation::Spread { of_sample: true, root: false },
        "var_pop" => Operation::Spread { of_sample: false, root: false },
        "stddev" | "stddev_samp" => Operation::Spread { of_sample: true, root: true },
        "stddev_pop" => Operation::Spread { of_sample: false, root: true },
        _ => return None,
    })
}

pub fn is_aggregate(name: &str) -> bool {
    operation(name).is_some()
}

/// `count(*)` is `count` with no arguments.
pub fn resolve_aggregate(name: &str, arguments: &[Type]) -> Result<Resolved<Aggregate>> {
    let missing = || crate::NoOverload::Missing.for_function(name, arguments);
    let operation = match operation(name).ok_or_else(missing)? {
        Operation::Collect if arguments.iter().any(|t| t.element().is_some()) => Operation::Stack,
        operation => operation,
    };
    let overloads = overloads(name, operation);
    let candidates = overloads.iter().map(|overload| (overload, &overload.0[..])).collect();
    let (parameters, result) =
        choose(candidates, arguments).map_err(|problem| problem.for_function(name, arguments))?;
    let element = shared_element(parameters, arguments).ok_or_else(missing)?;
    let result = result.bind(element, element);
    let arguments = parameters.iter().zip(arguments).map(|(p, &t)| p.bind(t, element)).collect();
    Ok(Resolved { routine: Aggregate { operation, result }, arguments, result })
}

/// The parameters and the result of each overload.
fn overloads(name: &str, operation: Operation) -> Vec<(Vec<Parameter>, Parameter)> {
    use Parameter::Of;
    const INTEGERS: [Type; 3] = [Type::INT2, Type::INT4, Type::INT8];
    const FRACTIONS: [Type; 3] = [Type::NUMERIC, Type::FLOAT4, Type::FLOAT8];
    const TIMES: [Type; 4] = [Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::INTERVAL];
    let each = |types: &[&[Type]], result: fn(Type) -> Type| -> Vec<_> {
        types.concat().into_iter().map(|of| (vec![Of(of)], Of(result(of)))).collect()
    };
    let mean = |of| match of {
        Type::FLOAT4 | Type::FLOAT8 => Type::FLOAT8,
        Type::INTERVAL => of,
        _ => Type::NUMERIC,
    };
    match operation {
        Operation::Count => vec![(vec![], Of(Type::INT8)), (vec![Parameter::Any], Of(Type::INT8))],
        Operation::Sum => each(&[&INTEGERS, &FRACTIONS, &[Type::INTERVAL]], |of| match of {
            Type::INT2 | Type::INT4 => Type::INT8,
            Type::INT8 => Type::NUMERIC,
            _ => of,
        }),
        Operation::Average => each(&[&INTEGERS, &FRACTIONS, &[Type::INTERVAL]], mean),
        Operation::Spread { .. } => each(&[&INTEGERS, &FRACTIONS], mean),
        Operation::Min | Operation::Max if matches!(name, "min" | "max") => {
            let others = [
                Type::TEXT,
                Type::BPCHAR,
                Type::OID,
                Type::TIME,
                Type::TIMETZ,
                Type::INET,
                Type::CITEXT,
            ];
            let mut overloads = each(&[&INTEGERS, &FRACTIONS, &TIMES, &others], |of| of);
            overloads.extend([Parameter::Array, Parameter::Enum].map(|of| (vec![of], of)));
            overloads
        }
        Operation::Min | Operation::Max => each(&[&[Type::BOOL]], |of| of),
        Operation::BitAnd | Operation::BitOr | Operation::BitXor => {
            each(&[&INTEGERS, &[Type::BIT]], |of| of)
        }
        Operation::Join => [Type::TEXT, Type::BYTEA].map(|of| (vec![Of(of); 2], Of(of))).into(),
        Operation::Collect => vec![(vec![Parameter::Element], Parameter::Array)],
        Operation::Stack => vec![(vec![Parameter::Array], Parameter::Array)],
        Operation::JsonArray | Operation::JsonObject => {
            let parameters =
                vec![Parameter::Any; 1 + usize::from(operation == Operation::JsonObject)];
            vec![(parameters, Of(if name.starts_with("jsonb") { Type::JSONB } else { Type::JSON }))]
        }
    }
}

impl Aggregate {
    /// For `min` and `max`: how its result compares with the other values.
    #[inline]
    pub fn extreme(self) -> Option<std::cmp::Ordering> {
        match self.operation {
            Operation::Min => Some(std::cmp::Ordering::Less),
            Operation::Max => Some(std::cmp::Ordering::Greater),
            _ => None,
        }
    }

    /// Whether its result lists the values.
    pub fn shows_order(self) -> bool {
        use Operation::{Collect, Join, JsonArray, JsonObject, Stack};
        matches!(self.operation, Join | Collect | Stack | JsonArray | JsonObject)
    }

    /// The state before any row.
    pub fn start(self) -> Accumulator {
        Accumulator { aggregate: self, count: 0, state: State::Empty }
    }
}

/// An aggregate of some of the rows.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Accumulator {
    aggregate: Aggregate,
    /// The rows that were not ignored for being NULL.
    count: i64,
    state: State,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
enum State {
    Empty,
    /// A sum of integers, which no possible number of rows can overflow.
    Whole(i128),
    /// Any other sum, an extreme, or bits.
    Running(Value),
    ExactMoments {
        sum: Numeric,
        squares: Numeric,
    },
    /// `squares` are of distances from the mean, which loses less precision (Youngs and Cramer).
    FloatMoments {
        sum: f64,
        squares: f64,
    },
    /// Each piece follows its separator, because it is not yet known which piece is first.
    Joined {
        bytes: Vec<u8>,
        first_separator: usize,
    },
    Collected(Vec<Value>),
}

impl Accumulator {
    /// Takes in one row's arguments.
    #[inline(always)]
    pub fn add(&mut self, arguments: &[Value]) -> Result<()> {
        match (arguments, &mut self.state) {
            ([], _) => {}
            ([Value::Int(int)], State::Whole(sum)) => *sum += i128::from(*int),
            ([Value::Int(next)], State::Running(Value::Int(kept)))
            | ([Value::TimestampTz(next)], State::Running(Value::TimestampTz(kept)))
                if self.aggregate.extreme().is_some() =>
            {
                let is_least = self.aggregate.operation == Operation::Min;
                *kept = if is_least { i64::min(*kept, *next) } else { i64::max(*kept, *next) };
            }
            _ => return self.add_any(arguments),
        }
        self.count += 1;
        Ok(())
    }

    fn add_any(&mut self, arguments: &[Value]) -> Result<()> {
        use Operation::{Average, Collect, JsonArray, JsonObject, Max, Min, Stack, Sum};
        match (self.aggregate.operation, arguments, &mut self.state) {
            (_, _, State::Collected(values)) => values.extend_from_slice(arguments),
            (Collect | Stack | JsonArray | JsonObject, _, _) => {
                self.state = State::Collected(arguments.to_vec())
            }
            (_, [Value::Null, ..], _) => return Ok(()),
            (Operation::Count, _, _) => {}
            (Min, [next], State::Running(least)) if *next > *least => {}
            (Max, [next], State::Running(greatest)) if *next < *greatest => {}
            (Sum | Average, [Value::Numeric(next)], State::Running(Value::Numeric(sum))) => {
                *sum = sum.add(next)?;
            }
            _ => return self.absorb(1, self.state_of_one(arguments)?),
        }
        self.count += 1;
        Ok(())
    }

    /// Takes in the rows that `other` has seen, as if they came after this one's.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        self.absorb(other.count, other.state)
    }

    fn state_of_one(&self, arguments: &[Value]) -> Result<State> {
        fn bytes(value: &Value) -> &[u8] {
            match value {
                Value::Bytes(bytes) => bytes,
                _ => value.as_str().unwrap_or_default().as_bytes(),
            }
        }

        use Operation::{Average, Join, Spread, Sum};
        let exact = |sum: Numeric| {
            Ok(State::ExactMoments { squares: Numeric::ZERO.plus_product(&sum, &sum)?, sum })
        };
        let float = |sum: f64| State::FloatMoments { sum, squares: sum.abs() * 0.0 };
        Ok(match (self.aggregate.operation, arguments) {
            (Sum | Average, &[Value::Int(int)]) => State::Whole(int.into()),
            (Average, &[Value::Real(real)]) => State::Running(Value::Float(real.into())),
            (Spread { .. }, &[Value::Int(int)]) => return exact(int.into()),
            (Spread { .. }, [Value::Numeric(number)]) => return exact(number.clone()),
            (Spread { .. }, &[Value::Real(real)]) => float(real.into()),
            (Spread { .. }, &[Value::Float(sum)]) => float(sum),
            (Join, [piece, separator]) => State::Joined {
                bytes: [bytes(separator), bytes(piece)].concat(),
                first_separator: bytes(separator).len(),
            },
            (_, [value]) => State::Running(value.clone()),
            _ => return Err(SqlError::mistyped()),
        })
    }

    fn absorb(&mut self, count: i64, state: State) -> Result<()> {
        match (&mut self.state, state) {
            (_, State::Empty) => {}
            (State::Empty, state) => self.state = state,
            (State::Whole(sum), State::Whole(more)) => *sum += more,
            (State::Running(running), State::Running(next)) => {
                combine(self.aggregate.operation, running, next)?;
            }
            (State::ExactMoments { sum, squares }, State::ExactMoments { sum: s, squares: q }) => {
                (*sum, *squares) = (sum.add(&s)?, squares.plus_product(&q, &1.into())?);
            }
            (State::FloatMoments { sum, squares }, State::FloatMoments { sum: s, squares: q }) => {
                let (ours, theirs) = (self.count as f64, count as f64);
                let distance = s * (ours + theirs) - (*sum + s) * theirs;
                let finite = sum.is_finite() && s.is_finite();
                let between = distance * distance / (ours * theirs * (ours + theirs));
                *squares = check_float(*squares + q + between, !finite, true)?;
                *sum = check_float(*sum + s, !finite, true)?;
            }
            (State::Joined { bytes, .. }, State::Joined { bytes: more, .. }) => bytes.extend(more),
            (State::Collected(values), State::Collected(more)) => values.extend(more),
            _ => return Err(SqlError::mistyped()),
        }
        self.count += count;
        Ok(())
    }

    pub fn finish(self, context: &Context) -> Result<Value> {
        let Self { aggregate: Aggregate { operation, result }, count, state } = self;
        let average = operation == Operation::Average;
        Ok(match (state, operation) {
            (_, Operation::Count) => count.into(),
            (State::Empty, _) => Value::Null,
            (State::Whole(sum), _) if average => Numeric::new(sum, 0).divide(&count.into())?.into(),
            (State::Whole(sum), _) if result == Type::NUMERIC => Numeric::new(sum, 0).into(),
            (State::Whole(sum), _) => narrow(sum.try_into().ok(), result)?,
            (State::Running(Value::Numeric(sum)), _) if average => {
                sum.divide(&count.into())?.into()
            }
            (State::Running(Value::Float(sum)), _) if average => {
                ((sum + 0.0) / count as f64).into()
            }
            (State::Running(Value::Interval(sum)), _) if average => {
                sum.divided(count as f64)?.into()
            }
            (State::Running(value), _) => value,
            (_, Operation::Spread { of_sample: true, .. }) if count == 1 => Value::Null,
            (State::ExactMoments { sum, squares }, Operation::Spread { of_sample, root }) => {
                exact_spread(count, &sum, &squares, of_sample, root)?.into()
            }
            (State::FloatMoments { squares, .. }, Operation::Spread { of_sample, root }) => {
                let variance = squares / (count - i64::from(of_sample)) as f64;
                Value::Float(if root { variance.sqrt() } else { variance })
            }
            (State::Joined { bytes, first_separator }, _) => match &bytes[first_separator..] {
                joined if result == Type::BYTEA => joined.into(),
                joined => crate::utf8(joined)?.into(),
            },
            (State::Collected(values), Operation::Collect) => values.into(),
            (State::Collected(arrays), Operation::Stack) => stack(&arrays)?,
            (State::Collected(values), _) => work::call(
                move |values, context| to_json(operation, result, values, context),
                &values,
                context,
            )?,
            _ => return Err(SqlError::mistyped()),
        })
    }
}

fn stack(arrays: &[Value]) -> Result<Value> {
    if arrays[0].as_array().is_some_and(<[Value]>::is_empty) {
        return Err(SqlError::new(
            SqlState::ARRAY_SUBSCRIPT_ERROR,
            "cannot accumulate empty arrays",
        ));
    }
    let before_null = arrays.split(Value::is_null).next().unwrap_or_default();
    let stacked = array::stack(before_null)?;
    if before_null.len() < arrays.len() {
        return Err(SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "cannot accumulate null arrays",
        ));
    }
    Ok(stacked)
}

fn to_json(
    operation: Operation,
    result: Type,
    values: &[Value],
    context: &Context,
) -> Result<Value> {
    let write = |out: &mut String| {
        if operation == Operation::JsonObject {
            return check_keys(values).and_then(|()| write_object(values, " ", context, out));
        }
        out.push('[');
        for (index, value) in values.iter().enumerate() {
            let is_compound = matches!(value, Value::Array(_) | Value::Record(_));
            out.extend((index > 0).then_some(if is_compound { ", \n " } else { ", " }));
            write_value(value, context, out)?;
        }
        out.push(']');
        Ok(())
    };
    if result == Type::JSONB { jsonb(write) } else { json(write) }
}

fn combine(operation: Operation, running: &mut Value, next: Value) -> Result<()> {
    let sum = |a: f64, b: f64, sum: f64| check_float(sum, a.is_infinite() || b.is_infinite(), true);
    *running = match (operation, &*running, next) {
        (Operation::Min, least, next) if next > *least => return Ok(()),
        (Operation::Max, greatest, next) if next < *greatest => return Ok(()),
        // Of two that are equal, PostgreSQL keeps the later, except for this one type.
        (_, kept @ Value::Char(_), next) if next == *kept => return Ok(()),
        (Operation::Min | Operation::Max, _, next) => next,
        (Operation::BitAnd, Value::Int(a), Value::Int(b)) => (a & b).into(),
        (Operation::BitOr, Value::Int(a), Value::Int(b)) => (a | b).into(),
        (Operation::BitXor, Value::Int(a), Value::Int(b)) => (a ^ b).into(),
        (Operation::BitAnd, Value::Text(a), Value::Text(b)) => {
            combine_bits(a, &b, |a, b| a & b)?.into()
        }
        (Operation::BitOr, Value::Text(a), Value::Text(b)) => {
            combine_bits(a, &b, |a, b| a | b)?.into()
        }
        (Operation::BitXor, Value::Text(a), Value::Text(b)) => {
            combine_bits(a, &b, |a, b| a ^ b)?.into()
        }
        (_, Value::Numeric(a), Value::Numeric(b)) => a.add(&b)?.into(),
        (_, &Value::Float(a), Value::Float(b)) => sum(a, b, a + b)?.into(),
        (_, &Value::Real(a), Value::Real(b)) => {
            (sum(a.into(), b.into(), (a + b).into())? as f32).into()
        }
        (_, &Value::Interval(a), Value::Interval(b)) => Interval::plus(a, b)?.into(),
        _ => return Err(SqlError::mistyped()),
    };
    Ok(())
}

fn exact_spread(
    count: i64,
    sum: &Numeric,
    squares: &Numeric,
    of_sample: bool,
    root: bool,
) -> Result<Numeric> {
    let numerator =
        Numeric::ZERO.plus_product(squares, &count.into())?.plus_product(sum, &sum.negated())?;
    if numerator.is_zero() {
        return Ok(Numeric::ZERO);
    }
    let denominator = i128::from(count) * i128::from(count - i64::from(of_sample));
    let variance = numerator.divide(&Numeric::new(denominator, 0))?;
    if root { variance.sqrt_to(variance.scale()) } else { Ok(variance) }
}
