//! The shapes of arrays. One with several dimensions is an array of arrays, all of one shape and
//! none empty. Every dimension is indexed from 1.

use std::borrow::Cow;
use std::cmp::Ordering;

use shardline_fiber::step;

use crate::work::weight;
use crate::{Result, SqlError, SqlState, Value};

pub(crate) const MOST_DIMENSIONS: usize = 6;

/// The length of each dimension. An empty array has none.
pub(crate) fn dimensions(elements: &[Value]) -> Vec<usize> {
    let levels = std::iter::successors(Some(elements), |level| level.first()?.as_array());
    levels.map(<[Value]>::len).take_while(|&length| length > 0).collect()
}

pub fn is_nested(elements: &[Value]) -> bool {
    matches!(elements, [Value::Array(_), ..])
}

/// By their elements, and then by their shapes.
pub(crate) fn compare(a: &[Value], b: &[Value]) -> Ordering {
    if !is_nested(a) && !is_nested(b) {
        return a.cmp(b);
    }
    let shape = |elements| (dimensions(elements).len(), dimensions(elements));
    flatten(a).cmp(&flatten(b)).then_with(|| shape(a).cmp(&shape(b)))
}

/// The elements of every dimension, in the order in which they are written.
pub fn flatten(elements: &[Value]) -> Cow<'_, [Value]> {
    let mut flat = Cow::Borrowed(elements);
    while is_nested(&flat) {
        let inner = flat.iter().filter_map(Value::as_array).inspect(|inner| step(inner.len()));
        flat = inner.flatten().cloned().collect();
    }
    flat
}

/// `None` unless there is a subscript for each dimension.
pub fn element<'a>(array: &'a Value, subscripts: &[Value]) -> Option<&'a Value> {
    let inner = |outer: &'a Value, subscript: &Value| {
        outer.as_array()?.get(usize::try_from(subscript.as_int()? - 1).ok()?)
    };
    subscripts.iter().try_fold(array, inner).filter(|found| found.as_array().is_none())
}

/// An array of the same shape, with `change` applied to each element.
pub(crate) fn map(elements: &[Value], change: &dyn Fn(&Value) -> Result<Value>) -> Result<Value> {
    step(elements.len());
    let changed = elements.iter().map(|element| match element {
        Value::Array(inner) => map(inner, change),
        _ => change(element).inspect(|changed| step(weight(element) + weight(changed))),
    });
    changed.collect::<Result<_>>().map(Value::Array)
}

/// The array that has these arrays as its first dimension.
pub(crate) fn stack(arrays: &[Value]) -> Result<Value> {
    let shape = |array: &Value| dimensions(array.as_array().unwrap_or_default());
    let first = arrays.first().map(shape).unwrap_or_default();
    if arrays.iter().any(|array| shape(array) != first) {
        let message =
            "multidimensional arrays must have array expressions with matching dimensions";
        return Err(SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
    }
    check_dimensions(first.len() + 1)?;
    Ok(Value::Array(if first.is_empty() { [].into() } else { arrays.into() }))
}

pub(crate) fn check_dimensions(count: usize) -> Result<()> {
    if count <= MOST_DIMENSIONS {
        return Ok(());
    }
    let message = format!(
        "number of array dimensions ({count}) exceeds the maximum allowed ({MOST_DIMENSIONS})"
    );
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// An array in the binary format with its lower bounds set to 1, unless that is what they are.
pub fn rebased(binary: &[u8]) -> Option<Vec<u8>> {
    const ONE: [u8; 4] = 1u32.to_be_bytes();
    // After a header of three words, each dimension has a length and a bound.
    let dimensions = u32::from_be_bytes(*binary.first_chunk()?) as usize;
    check_dimensions(dimensions).ok()?;
    let mut rebased = None;
    for bound in (0..dimensions).map(|at| 16 + 8 * at..20 + 8 * at) {
        if binary.get(bound.clone())? != ONE {
            rebased.get_or_insert_with(|| binary.to_vec())[bound].copy_from_slice(&ONE);
        }
    }
    rebased
}

pub(crate) fn unsupported_bound() -> SqlError {
    SqlError::unsupported("an array with a lower bound other than 1")
}
