//! The six comparisons. Operands of two types are cast to the wider, so each is `Value`'s order.

use super::define::{Body, Definition, Table};
use crate::overload::Parameter;
use crate::{Type, Value};

/// Any two types of a family can be compared. The wider come later.
const FAMILIES: [&[Type]; 21] = [
    &[Type::INT2, Type::INT4, Type::INT8],
    &[Type::FLOAT4, Type::FLOAT8],
    &[Type::NAME, Type::TEXT],
    &[Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ],
    &[Type::BOOL],
    &[Type::NUMERIC],
    &[Type::BPCHAR],
    &[Type::BYTEA],
    &[Type::UUID],
    &[Type::INTERVAL],
    &[Type::OID],
    &[Type::CHAR],
    &[Type::JSONB],
    &[Type::TIME],
    &[Type::TIMETZ],
    &[Type::INET],
    &[Type::BIT],
    &[Type::VARBIT],
    &[Type::CITEXT],
    &[Type::PG_LSN],
    &[Type::XID8],
];

const COMPARISONS: [(&str, Body); 6] = [
    ("=", |sides, _| Ok((sides.first() == sides.last()).into())),
    ("<>", |sides, _| Ok((sides.first() != sides.last()).into())),
    ("<", |sides, _| Ok((sides.first() < sides.last()).into())),
    ("<=", |sides, _| Ok((sides.first() <= sides.last()).into())),
    (">", |sides, _| Ok((sides.first() > sides.last()).into())),
    (">=", |sides, _| Ok((sides.first() >= sides.last()).into())),
];

pub(super) fn define(table: &mut Table) {
    for (name, body) in COMPARISONS {
        for (operands, wider) in FAMILIES.into_iter().flat_map(pairs) {
            table.add(Definition::widening(name, operands, wider, Type::BOOL, body));
        }
        let polymorphic = [Parameter::Array, Parameter::Enum, Parameter::Row];
        for side in polymorphic.into_iter().chain(Type::RANGES.map(Parameter::Of)) {
            table.add(Definition::new(name, &[side; 2], Parameter::Of(Type::BOOL), body));
        }
    }
    functions! {
        table, values, _;
        lenient "[is null]"(row: Option<record>) -> boolean =
            row.is_none_or(|row| row.values.iter().all(Value::is_null));
        lenient "[is not null]"(row: Option<record>) -> boolean =
            row.is_some_and(|row| !row.values.iter().any(Value::is_null));
        lenient "[null if empty]"(row: Option<record>) -> record =
            row.filter(|row| !row.values.iter().all(Value::is_null)).map(|_| values[0].clone());
        lenient variadic "num_nulls"(_: any) -> int4 =
            values.iter().filter(|value| value.is_null()).count() as i64;
        lenient variadic "num_nonnulls"(_: any) -> int4 =
            values.iter().filter(|value| !value.is_null()).count() as i64;
    }
    // For testing what a bug costs. A release build does not have it.
    #[cfg(debug_assertions)]
    functions! {
        table, _, _;
        "shardline_panic_if"(is_due: boolean) -> boolean = if is_due { panic!("as asked") } else { true };
    }
}

/// Every pair of types in a family, with the wider of the two.
pub(super) fn pairs(family: &[Type]) -> impl Iterator<Item = ([Type; 2], Type)> {
    let indexes = 0..family.len();
    indexes.clone().flat_map(move |left| {
        indexes.clone().map(move |right| ([family[left], family[right]], family[left.max(right)]))
    })
}
