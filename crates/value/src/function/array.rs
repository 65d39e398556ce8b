//! Functions on arrays. Those that search an array treat NULL as a value; the operators do not.

use super::define::Table;
use super::string::{check_length, join};
use crate::{Result, Value};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, context;
        lenient "||" | "array_cat"(a: Option<anyarray>, b: Option<anyarray>) -> anyarray =
            a.or(b).map(|_| concatenate(a, b)).transpose()?;
        lenient "||" | "array_append"(a: Option<anyarray>, x: anyelement) -> anyarray =
            concatenate(a, Some(std::slice::from_ref(x)))?;
        lenient "||" | "array_prepend"(x: anyelement, a: Option<anyarray>) -> anyarray =
            concatenate(Some(std::slice::from_ref(x)), a)?;

        "@>"(a: anyarray, b: anyarray) -> boolean = b.iter().all(is_among(a));
        "<@"(a: anyarray, b: anyarray) -> boolean = a.iter().all(is_among(b));
        "&&"(a: anyarray, b: anyarray) -> boolean = a.iter().any(is_among(b));

        "cardinality"(a: anyarray) -> int4 = a.len() as i64;
        "array_ndims"(a: anyarray) -> int4 = has_dimension(a, 1).then_some(1);
        "array_lower"(a: anyarray, n: int4) -> int4 = has_dimension(a, n).then_some(1);
        "array_length" | "array_upper"(a: anyarray, n: int4) -> int4 =
            has_dimension(a, n).then_some(a.len() as i64);

        lenient "array_position"(a: Option<anyarray>, x: anyelement) -> int4 =
            a.and_then(|a| a.iter().position(|element| element == x)).map(|index| index as i64 + 1);
        lenient "array_remove"(a: Option<anyarray>, x: anyelement) -> anyarray =
            a.map(|a| Value::Array(a.iter().filter(|&element| element != x).cloned().collect()));
        lenient "array_replace"(a: Option<anyarray>, old: anyelement, new: anyelement) -> anyarray =
            a.map(|a| replace(a, old, new));

        stable "array_to_string"(a: anyarray, separator: text) -> text = join(a, separator, context)?;
        stable lenient "array_to_string"(a: Option<anyarray>, between: Option<text>, null: Option<text>)
            -> text = (a.zip(between))
                .map(|(a, between)| join(&replace(a, &Value::Null, &null.into()), between, context))
                .transpose()?;
        lenient "string_to_array"(s: Option<text>, delimiter: Option<text>) -> text_array =
            s.map(|s| split(s, delimiter)).transpose()?;
        lenient "string_to_array"(s: Option<text>, delimiter: Option<text>, null: Option<text>)
            -> text_array = (s.map(|s| split(s, delimiter)).transpose()?)
                .map(|pieces| replace(&pieces, &null.into(), &Value::Null));
    }
}

fn concatenate(a: Option<&[Value]>, b: Option<&[Value]>) -> Result<Vec<Value>> {
    let (a, b) = (a.unwrap_or_default(), b.unwrap_or_default());
    check_length(size_of_val(a) + size_of_val(b))?;
    Ok([a, b].concat())
}

fn is_among(elements: &[Value]) -> impl Fn(&Value) -> bool {
    let mut sorted: Vec<&Value> = elements.iter().collect();
    sorted.sort_unstable();
    move |wanted| !wanted.is_null() && sorted.binary_search(&wanted).is_ok()
}

fn has_dimension(elements: &[Value], dimension: i64) -> bool {
    dimension == 1 && !elements.is_empty()
}

fn replace(elements: &[Value], old: &Value, new: &Value) -> Vec<Value> {
    elements.iter().map(|element| if element == old { new } else { element }).cloned().collect()
}

fn split(text: &str, delimiter: Option<&str>) -> Result<Vec<Value>> {
    fn collect<'a>(pieces: impl Iterator<Item = &'a str>) -> Result<Vec<Value>> {
        let checked = |(count, piece): (usize, &str)| {
            check_length(count * size_of::<Value>()).map(|()| piece.into())
        };
        pieces.enumerate().map(checked).collect()
    }

    match delimiter {
        _ if text.is_empty() => Ok(Vec::new()),
        None => collect(text.split_inclusive(|_| true)),
        Some("") => Ok(vec![text.into()]),
        Some(delimiter) => collect(text.split(delimiter)),
    }
}
