//! Operators and functions on ranges.

use super::define::{SqlType, Table, sql};
use crate::range::{Cut, Range};
use crate::{Result, SqlError, SqlState, Value};

pub(super) fn define(table: &mut Table) {
    macro_rules! ranges {
        ($($name:literal $range:ident $bound:ident,)*) => {$(
            define_for::<sql::$range, sql::$bound>(table);
            functions! {
                table, values, _;
                lenient $name(_: Option<$bound>, _: Option<$bound>) -> $range = new::<$bound>(values, Some("[)"))?;
                lenient $name(_: Option<$bound>, _: Option<$bound>, brackets: Option<text>) -> $range =
                    new::<$bound>(values, brackets)?;
            }
        )*};
    }
    ranges! {
        "int4range" int4range int4,
        "int8range" int8range int8,
        "numrange" numrange numeric,
        "daterange" daterange date,
        "tsrange" tsrange timestamp,
        "tstzrange" tstzrange timestamptz,
    }
}

fn define_for<R: for<'a> SqlType<Rust<'a> = &'a Range>, Bound: SqlType>(table: &mut Table) {
    functions! {
        table, values, _;
        "lower"(r: R) -> Bound = r.bounds()[0].clone();
        "upper"(r: R) -> Bound = r.bounds()[1].clone();
        "isempty"(r: R) -> boolean = r.0.is_none();
        "lower_inc"(r: R) -> boolean = r.is_inclusive()[0];
        "upper_inc"(r: R) -> boolean = r.is_inclusive()[1];
        "lower_inf"(r: R) -> boolean = matches!(r.0, Some([Cut::Start, _]));
        "upper_inf"(r: R) -> boolean = matches!(r.0, Some([_, Cut::End]));

        "@>"(r: R, _: Bound) -> boolean = has(r, &values[1]);
        "<@"(_: Bound, r: R) -> boolean = has(r, &values[0]);
        "@>"(a: R, b: R) -> boolean = intersection(a, b) == *b;
        "<@"(a: R, b: R) -> boolean = intersection(a, b) == *a;
        "&&"(a: R, b: R) -> boolean = intersection(a, b).0.is_some();
        "<<"(a: R, b: R) -> boolean = cuts(a, b).is_some_and(|(a, b)| a[1] <= b[0]);
        ">>"(a: R, b: R) -> boolean = cuts(a, b).is_some_and(|(a, b)| a[0] >= b[1]);
        "&<"(a: R, b: R) -> boolean = cuts(a, b).is_some_and(|(a, b)| a[1] <= b[1]);
        "&>"(a: R, b: R) -> boolean = cuts(a, b).is_some_and(|(a, b)| a[0] >= b[0]);
        "-|-"(a: R, b: R) -> boolean = cuts(a, b).is_some_and(|(a, b)| a[1] == b[0] || b[1] == a[0]);

        "*"(a: R, b: R) -> R = intersection(a, b);
        "range_merge"(a: R, b: R) -> R = span(a, b);
        "+"(a: R, b: R) -> R = match cuts(a, b) {
            Some((a, b)) if a[1] < b[0] || b[1] < a[0] => Err(not_contiguous("union"))?,
            _ => span(a, b),
        };
        "-"(a: R, b: R) -> R = match cuts(a, b) {
            None => a.clone(),
            Some((a, b)) if a[0] < b[0] && b[1] < a[1] => Err(not_contiguous("difference"))?,
            Some((a, b)) if a[0] < b[0] => Range::between(&a[0], (&a[1]).min(&b[0])),
            Some((a, b)) => Range::between((&a[0]).max(&b[1]), &a[1]),
        };
    }
}

fn new<Bound: SqlType>(values: &[Value], brackets: Option<&str>) -> Result<Range> {
    let is_inclusive = match brackets.map(str::as_bytes) {
        Some(&[lower @ (b'[' | b'('), upper @ (b']' | b')')]) => [lower == b'[', upper == b']'],
        Some(_) => return Err(SqlError::new(SqlState::SYNTAX_ERROR, "invalid range bound flags")),
        None => {
            let message = "range constructor flags argument must not be null";
            return Err(SqlError::new(SqlState::DATA_EXCEPTION, message));
        }
    };
    let of = Bound::PARAMETER.concrete().expect("a bound has one type");
    Range::new([values[0].clone(), values[1].clone()], is_inclusive, of)
}

/// `None` if either is empty.
fn cuts<'a>(a: &'a Range, b: &'a Range) -> Option<(&'a [Cut; 2], &'a [Cut; 2])> {
    a.0.as_ref().zip(b.0.as_ref())
}

fn has(range: &Range, value: &Value) -> bool {
    let before = Cut::At(value.clone(), false);
    range.0.as_ref().is_some_and(|[lower, upper]| *lower <= before && before < *upper)
}

fn intersection(a: &Range, b: &Range) -> Range {
    cuts(a, b).map_or(Range(None), |(a, b)| Range::between((&a[0]).max(&b[0]), (&a[1]).min(&b[1])))
}

fn span(a: &Range, b: &Range) -> Range {
    match cuts(a, b) {
        Some((a, b)) => Range::between((&a[0]).min(&b[0]), (&a[1]).max(&b[1])),
        None => a.max(b).clone(),
    }
}

fn not_contiguous(operation: &str) -> SqlError {
    let message = format!("result of range {operation} would not be contiguous");
    SqlError::new(SqlState::DATA_EXCEPTION, message)
}
