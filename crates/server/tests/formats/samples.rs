//! The bytes of the encodings that are not derived from a declaration.

use shardline_replication::ClusterVersion;
use shardline_store::{Batch, Space};
use shardline_value::{Context, Type, Value, key, resolve_function, row};

use crate::source::Layout;

const VALUES: &str = r#"bool t|int2 -300|int4 0|int4 70000|int8 -9000000000|numeric -12.340|numeric 1e40
numeric NaN|float4 1.5|float8 -0.1|text héllo|varchar |bpchar a |bytea \x00ff01|date 2024-02-29
uuid 0f0e0d0c-0b0a-4908-8706-050403020100|timestamp 2024-02-29 12:00:01.5|time 23:59:58|timetz 10:00+02
timestamptz 1999-12-31 23:00+01|interval 1 mon 2 days 3 s|json {"b": 1}|jsonb {"b": [1, "x", null], "a": 2.5}
inet 10.1.0.0/16|varbit 10110|int4range [1,5)|_text {a,NULL}|_int4 {{1,2},{3,4}}"#;

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn encoded(value: &impl serde::Serialize) -> String {
    hex(&postcard::to_stdvec(value).unwrap())
}

pub fn all() -> Vec<Layout> {
    let mut lines = Vec::new();
    for sample in VALUES.split(['|', '\n']) {
        let (name, text) = sample.split_once(' ').unwrap();
        let of = Type::from_name(name, &[]).unwrap();
        let value = Value::from_text(text, of, &Context::default()).unwrap();
        let (mut key, hash) = (Vec::new(), key::distribution_hash(&value));
        key::encode(&value, &mut key);
        let (row, key) = (hex(&row::encode([&value, &Value::Null])), hex(&key));
        let (of, value) = (encoded(&of), encoded(&value));
        lines.push(format!(
            "{name} '{text}': type {of} value {value} row {row} key {key} hash {hash:x}"
        ));
    }
    for (name, argument) in [("abs", Type::INT8), ("cardinality", Type::TEXT.array())] {
        let function = resolve_function(name, &[argument]).unwrap().routine;
        lines.push(format!("function {name}: {}", encoded(&function)));
    }
    // A macro declares these, so the source does not show their order.
    lines.extend(Type::scalars().map(|it| format!("type {}: {}", it.name(), encoded(&it))));
    let mut batch = Batch::new();
    batch.put(Space(300), b"key", &[7; 3]);
    batch.delete(Space(1), b"key");
    batch.clear_space(Space(2));
    lines.push(format!("batch: {}", hex(batch.as_bytes())));
    // A new type has no comment to read, but does need a new version.
    let since = Some(ClusterVersion::LATEST.0);
    lines.into_iter().map(|line| Layout { line: format!("sample {line}"), since }).collect()
}
