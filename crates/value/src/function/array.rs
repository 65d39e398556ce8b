//! Functions on arrays. Those that search an array treat NULL as a value; the operators do not.
//!
//! The names in brackets are what subscripts and constructors are bound to.

use super::define::Table;
use super::string::{check_length, join};
use crate::array::{self, dimensions, flatten, is_nested};
use crate::{Result, SqlError, SqlState, Value};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, values, context;
        lenient "||" | "array_cat"(a: Option<anyarray>, b: Option<anyarray>) -> anyarray =
            a.or(b).map(|_| concatenate(a.unwrap_or_default(), b.unwrap_or_default())).transpose()?;
        lenient "||" | "array_append"(a: Option<anyarray>, _: anyelement) -> anyarray =
            concatenate(extensible(a)?, &values[1..])?;
        lenient "||" | "array_prepend"(_: anyelement, a: Option<anyarray>) -> anyarray =
            concatenate(&values[..1], extensible(a)?)?;

        "@>"(a: anyarray, b: anyarray) -> boolean = flatten(b).iter().all(is_among(&flatten(a)));
        "<@"(a: anyarray, b: anyarray) -> boolean = flatten(a).iter().all(is_among(&flatten(b)));
        "&&"(a: anyarray, b: anyarray) -> boolean = flatten(a).iter().any(is_among(&flatten(b)));

        "cardinality"(a: anyarray) -> int4 = dimensions(a).into_iter().reduce(|a, b| a * b).unwrap_or(0) as i64;
        "array_ndims"(a: anyarray) -> int4 = length(a, 1).map(|_| dimensions(a).len() as i64);
        "array_dims"(a: anyarray) -> text =
            length(a, 1).map(|_| dimensions(a).iter().map(|n| format!("[1:{n}]")).collect::<String>());
        "array_lower"(a: anyarray, n: int4) -> int4 = length(a, n).map(|_| 1);
        "array_length" | "array_upper"(a: anyarray, n: int4) -> int4 = length(a, n);

        lenient "array_position"(a: Option<anyarray>, x: anyelement) -> int4 =
            positions(a.unwrap_or_default(), x)?.next();
        lenient "array_position"(a: Option<anyarray>, x: anyelement, start: Option<int4>) -> int4 =
            match (positions(a.unwrap_or_default(), x)?, a.unwrap_or_default(), start) {
                (_, a, None) if !a.is_empty() && (!x.is_null() || a.contains(x)) =>
                    Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "initial position must not be null"))?,
                (mut all, ..) => all.find(|&position| Some(position) >= start),
            };
        lenient "array_positions"(a: Option<anyarray>, x: anyelement) -> int4_array =
            a.map(|a| positions(a, x).map(|all| Value::Array(all.map(Value::Int).collect()))).transpose()?;
        lenient "array_remove"(a: Option<anyarray>, x: anyelement) -> anyarray = (a.map(searchable).transpose()?)
            .map(|a| Value::Array(a.iter().filter(|&element| element != x).cloned().collect()));
        lenient "array_replace"(a: Option<anyarray>, old: anyelement, new: anyelement) -> anyarray =
            a.map(|a| array::map(a, &|it| Ok(if it == old { new } else { it }.clone()))).transpose()?;
        "trim_array"(a: anyarray, n: int4) -> anyarray = {
            let kept = usize::try_from(n).ok().and_then(|n| a.len().checked_sub(n));
            let message = format!("number of elements to trim must be between 0 and {}", a.len());
            a[..kept.ok_or_else(|| bad_subscript(&message))?].to_vec()
        };
        lenient "array_fill"(x: anyelement, lengths: Option<int4_array>) -> anyarray = fill(x, lengths)?;

        stable "array_to_string"(a: anyarray, separator: text) -> text = join(&flatten(a), separator, context)?;
        stable lenient "array_to_string"(a: Option<anyarray>, between: Option<text>, null: Option<text>)
            -> text = (a.zip(between))
                .map(|(a, between)| join(&replace(&flatten(a), &Value::Null, &null.into()), between, context))
                .transpose()?;
        lenient "string_to_array"(s: Option<text>, delimiter: Option<text>) -> text_array =
            split(s, delimiter, None)?;
        lenient "string_to_array"(s: Option<text>, delimiter: Option<text>, null: Option<text>)
            -> text_array = split(s, delimiter, null)?;
        set lenient "string_to_table"(s: Option<text>, delimiter: Option<text>) -> text =
            split(s, delimiter, None)?;
        set lenient "string_to_table"(s: Option<text>, delimiter: Option<text>, null: Option<text>)
            -> text = split(s, delimiter, null)?;

        lenient "[stack]"(arrays: anyarray) -> anyarray = array::stack(arrays)?;
        variadic "[:]"(a: anyarray, _: int4) -> anyarray = slice(a, &values[1..]).unwrap_or_default();
        lenient variadic "[]="(a: Option<anyarray>, new: anyelement, _: Option<int4>) -> anyarray =
            assign(a.unwrap_or_default(), &values[2..], new)?;
    }
}

fn bad_subscript(message: &str) -> SqlError {
    SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

fn extensible(elements: Option<&[Value]>) -> Result<&[Value]> {
    let nested = || {
        SqlError::new(SqlState::DATA_EXCEPTION, "argument must be empty or one-dimensional array")
    };
    Some(elements.unwrap_or_default()).filter(|it| !is_nested(it)).ok_or_else(nested)
}

fn searchable(elements: &[Value]) -> Result<&[Value]> {
    let nested = || SqlError::unsupported("searching for elements in multidimensional arrays");
    Some(elements).filter(|it| !is_nested(it)).ok_or_else(nested)
}

/// Either array may also be one element of the other.
fn concatenate(a: &[Value], b: &[Value]) -> Result<Vec<Value>> {
    check_length(size_of_val(a) + size_of_val(b))?;
    match (&dimensions(a)[..], &dimensions(b)[..]) {
        ([], _) | (_, []) => Ok([a, b].concat()),
        ([_, x @ ..], [_, y @ ..]) if x == y => Ok([a, b].concat()),
        ([_, x @ ..], y) if x == y => Ok([a, &[b.to_vec().into()]].concat()),
        (x, [_, y @ ..]) if x == y => Ok([&[a.to_vec().into()], b].concat()),
        _ => Err(bad_subscript("cannot concatenate incompatible arrays")),
    }
}

fn is_among(elements: &[Value]) -> impl Fn(&Value) -> bool {
    let mut sorted: Vec<&Value> = elements.iter().collect();
    sorted.sort_unstable();
    move |wanted| !wanted.is_null() && sorted.binary_search(&wanted).is_ok()
}

fn length(elements: &[Value], dimension: i64) -> Option<i64> {
    dimensions(elements).get(usize::try_from(dimension - 1).ok()?).map(|&length| length as i64)
}

fn positions<'a>(elements: &'a [Value], wanted: &'a Value) -> Result<impl Iterator<Item = i64>> {
    Ok(searchable(elements)?.iter().zip(1..).filter(move |(it, _)| *it == wanted).map(|(_, at)| at))
}

fn replace(elements: &[Value], old: &Value, new: &Value) -> Vec<Value> {
    elements.iter().map(|element| if element == old { new } else { element }).cloned().collect()
}

fn fill(element: &Value, lengths: Option<&[Value]>) -> Result<Value> {
    let null =
        || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
    if lengths.is_some_and(is_nested) {
        return Err(bad_subscript("wrong number of array subscripts"));
    }
    let lengths = lengths.ok_or_else(null)?.iter().map(|it| it.as_int().ok_or_else(null));
    let lengths = lengths.map(|it| Ok(it? as usize)).collect::<Result<Vec<_>>>()?;
    array::check_dimensions(lengths.len())?;
    let size = size_of::<Value>() + element.heap_size();
    check_length(lengths.iter().fold(size, |size, &length| size.saturating_mul(length)))?;
    if lengths.is_empty() || lengths.contains(&0) {
        return Ok(Value::Array([].into()));
    }
    Ok(lengths.iter().rfold(element.clone(), |inner, &length| vec![inner; length].into()))
}

/// `bounds` are a lower and an upper one for each dimension in turn. `None` if nothing is left.
fn slice(elements: &[Value], bounds: &[Value]) -> Option<Vec<Value>> {
    let [lower, upper, rest @ ..] = bounds else { return Some(elements.into()) };
    let (start, end) =
        (lower.as_int()?.max(1) - 1, upper.as_int()?.clamp(0, elements.len() as i64));
    let kept = elements.get(start as usize..end as usize).filter(|kept| !kept.is_empty())?;
    shardline_fiber::step(kept.len());
    match rest {
        [] => Some(kept.into()),
        _ => kept.iter().map(|inner| slice(inner.as_array()?, rest).map(Value::from)).collect(),
    }
}

/// Only an array of one dimension grows to take the element, with NULLs in between.
fn assign(elements: &[Value], subscripts: &[Value], new: &Value) -> Result<Value> {
    let null = || {
        SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "array subscript in assignment must not be null",
        )
    };
    let subscripts = subscripts.iter().map(|it| it.as_int().ok_or_else(null));
    let subscripts = subscripts.collect::<Result<Vec<_>>>()?;
    let lengths = dimensions(elements);
    let fits = |(&subscript, &length): (&i64, &usize)| (1..=length as i64).contains(&subscript);
    match (&lengths[..], &subscripts[..]) {
        ([], _) if subscripts.iter().all(|&subscript| subscript == 1) => {
            array::check_dimensions(subscripts.len())?
        }
        ([], _) | ([_], [..1]) => return Err(array::unsupported_bound()),
        ([_], &[subscript]) => check_length(subscript as usize * size_of::<Value>())?,
        _ if lengths.len() != subscripts.len() => {
            return Err(bad_subscript("wrong number of array subscripts"));
        }
        _ if !subscripts.iter().zip(&lengths).all(fits) => {
            return Err(bad_subscript("array subscript out of range"));
        }
        _ => {}
    }

    fn with(elements: &[Value], subscripts: &[i64], new: &Value) -> Value {
        let [subscript, rest @ ..] = subscripts else { return new.clone() };
        let (mut elements, index) = (elements.to_vec(), *subscript as usize - 1);
        elements.resize(elements.len().max(index + 1), Value::Null);
        elements[index] = with(elements[index].as_array().unwrap_or_default(), rest, new);
        elements.into()
    }
    Ok(with(elements, &subscripts, new))
}

fn split(
    text: Option<&str>,
    delimiter: Option<&str>,
    null: Option<&str>,
) -> Result<Option<Vec<Value>>> {
    let collect = |pieces: &mut dyn Iterator<Item = &str>| {
        let checked = |(count, piece): (usize, &str)| {
            check_length(count * size_of::<Value>())?;
            Ok(Some(piece).filter(|&piece| Some(piece) != null).into())
        };
        pieces.enumerate().map(checked).collect::<Result<_>>().map(Some)
    };
    match (text, delimiter) {
        (None, _) => Ok(None),
        (Some(""), _) => Ok(Some(Vec::new())),
        (Some(text), None) => collect(&mut text.split_inclusive(|_| true)),
        (Some(text), Some("")) => collect(&mut [text].into_iter()),
        (Some(text), Some(delimiter)) => collect(&mut text.split(delimiter)),
    }
}
