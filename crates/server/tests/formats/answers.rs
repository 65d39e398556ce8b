//! What each built-in function and cast is, and what it answers.
//!
//! Plans name functions by id, so a node cannot run one that its release lacks. Checks, index
//! expressions and generated columns are stored as text, so a changed answer leaves old index
//! entries and values behind. Neither shows in the declaration of any type.

use std::collections::BTreeSet;
use std::sync::Arc;

use shardline_value::{
    Cast, Coercion, Column, Context, Label, Record, Result, Type, Value, Volatility,
    function_signatures, key, row,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::samples::{encoded, hex};

pub const RECORDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/answers.txt");

/// The starts of the lines that this release changes on purpose. `docs/operating/install.md` must tell
/// the operator what to rebuild, and a new function must be refused until the cluster is finalized.
const CHANGED: &[&str] = &[];

/// Each is a sample of every type that can read it.
const LITERALS: &str = r#"0|1|2|-3|300|2.5|-12.345|t|f||a|Héllo wörld |%l_o|day|UTC|\x00ff01|10110
0f0e0d0c-0b0a-4908-8706-050403020100|2024-02-29|1999-12-31 23:00:01.5+01|23:59:58|1 mon 2 days 3 s
{"b": [1, "x", null], "a": 2.5}|[1, 2]|$.a|10.1.0.0/16|10.1.2.3|::1|[1,5)|empty|[2024-01-01,2024-03-01)
{a,NULL}|{1,2}|{{1,2},{3,4}}|{}|0/1A"#;
const CALLS: u64 = 200;

fn values_of(ty: Type) -> Vec<Value> {
    let read = |text| Value::from_text(text, ty, &Context::default()).ok();
    LITERALS.split(['|', '\n']).filter_map(read).chain([Value::Null]).collect()
}

fn digest(answers: impl Iterator<Item = Result<Value>>) -> u32 {
    let shown = answers.map(|answer| match answer {
        // The last digits of a logarithm or a sine differ between C libraries.
        Ok(Value::Float(float)) => format!("{float:.5e}"),
        Ok(value) => hex(&row::encode([&value])),
        Err(_) => "error".into(),
    });
    xxh3_64(Vec::from_iter(shown).join(" ").as_bytes()) as u32
}

fn name_of(ty: Option<Type>) -> String {
    let element = ty.and_then(Type::element).map(|it| format!("{}[]", it.name()));
    element.unwrap_or_else(|| ty.map_or("any", Type::name).into())
}

fn functions() -> impl Iterator<Item = String> {
    let in_every_build = function_signatures().filter(|it| it.0.name() != "shardline_panic_if");
    in_every_build.map(|(function, parameters, result)| {
        let (name, id, volatility) = (function.name(), encoded(&function), function.volatility());
        let types = Vec::from_iter(parameters.iter().copied().map(name_of)).join(", ");
        let line = format!("function {name}({types}) {id}: {} {volatility:?}", name_of(result));
        let samples = parameters.iter().map(|ty| ty.map(values_of)).collect::<Option<Vec<_>>>();
        let Some(samples) = samples.filter(|_| volatility == Volatility::Immutable) else {
            return line;
        };
        let answers = (0..CALLS).map(|call| {
            let draw = |at: usize| xxh3_64(format!("{call} {at}").as_bytes()) as usize;
            let arguments =
                samples.iter().enumerate().map(|(at, it)| it[draw(at) % it.len()].clone());
            function.call(&Vec::from_iter(arguments), &Context::default())
        });
        format!("{line} {:08x}", digest(answers))
    })
}

fn casts() -> impl Iterator<Item = String> {
    let pairs = Type::scalars().flat_map(|from| Type::scalars().map(move |to| (from, to)));
    pairs.filter_map(|(from, to)| {
        let coercions = [Coercion::Implicit, Coercion::Assignment, Coercion::Explicit];
        let (coercion, cast) =
            coercions.into_iter().find_map(|it| Some((it, Cast::find(from, to, it)?)))?;
        let answers = values_of(from).into_iter().map(|it| cast.apply(it, &Context::default()));
        let (from, to, volatility) = (from.name(), to.name(), cast.volatility());
        Some(format!("cast {from} to {to}: {coercion:?} {volatility:?} {:08x}", digest(answers)))
    })
}

/// Where each type's values are filed, and in which partition.
fn keys() -> impl Iterator<Item = String> {
    let label = Value::Enum(Arc::new(Label { rank: 70_000, name: "glad".into() }));
    let columns = [Type::INT4, Type::TEXT].map(|ty| Column { name: ty.name().into(), ty });
    let pair = Record::new(columns.into(), [Value::Int(7), Value::Null].into()).unwrap();
    let built_in = Type::scalars().map(|ty| (ty.name(), values_of(ty)));
    let all = built_in.chain([("an enum", vec![label]), ("a row", vec![pair.into()])]);
    all.map(|(name, values)| {
        let mut bytes = Vec::new();
        for value in values {
            key::encode(&value, &mut bytes);
            bytes.extend(key::distribution_hash(&value).to_be_bytes());
        }
        format!("keys of {name}: {:08x}", xxh3_64(&bytes) as u32)
    })
}

pub fn current() -> String {
    let lines = functions().chain(casts()).chain(keys()).map(|line| line + "\n");
    String::from_iter(BTreeSet::from_iter(lines))
}

#[test]
fn functions_casts_and_keys_are_those_of_the_previous_release() {
    let (recorded, current) = (std::fs::read_to_string(RECORDED).unwrap(), current());
    let [recorded, current] = [&recorded, &current].map(|it| BTreeSet::from_iter(it.lines()));
    let mut changes = Vec::from_iter(recorded.symmetric_difference(&current));
    changes.retain(|line| !CHANGED.iter().any(|start| line.starts_with(start)));
    assert!(
        changes.is_empty(),
        "{changes:#?}\n\nSee \"Changing an answer\" in docs/internals/formats.md."
    );
}
