//! The properties that stored keys and rows, and `COPY` data, must have.

use proptest::prelude::*;
use proptest::strategy::Union;
use shardline_value::copy::{Decoder, Options};
use shardline_value::{
    Context, Function, Interval, Kind, Numeric, Type, Value, key, resolve_function, row,
};

/// Integers of every length, so that each boundary of an encoding is crossed.
fn int() -> impl Strategy<Value = i64> {
    (any::<i64>(), 0..64).prop_map(|(int, shift)| int >> shift)
}

fn values(of: Type) -> BoxedStrategy<Value> {
    let parsed = |pattern: &'static str| {
        pattern
            .prop_map(move |text| Value::from_text(&text, of, &Context::default()).unwrap())
            .boxed()
    };
    let present = match of.kind() {
        Kind::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Kind::Int8 => int().prop_map(Value::Int).boxed(),
        Kind::Date => int().prop_map(|days| Value::Date(days as i32)).boxed(),
        Kind::TimestampTz => int().prop_map(Value::TimestampTz).boxed(),
        Kind::Float4 => proptest::num::f32::ANY.prop_map(Value::Real).boxed(),
        Kind::Float8 => proptest::num::f64::ANY.prop_map(Value::Float).boxed(),
        Kind::Numeric if of == of.base() => {
            parsed(r"-?[019]{1,3}(\.[019]{1,3})?|-?[0-9]{1,50}e-?[0-9]{1,3}|NaN|-?Infinity")
        }
        Kind::Numeric => parsed(r"-?[019]{1,8}\.[019]{0,3}"),
        Kind::Text => parsed("[\u{1}a é\u{10FFFF}]{0,3}|a{60,140}"),
        Kind::Bpchar => parsed("[\u{1}a é]{0,3}"),
        Kind::Bytea => parsed(r"\\x(00|01|02|fe|ff){0,4}"),
        Kind::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        Kind::Interval => (-2..2, -31..31, int())
            .prop_map(|(months, days, micros)| Interval { months, days, micros }.into())
            .boxed(),
        Kind::Jsonb => parsed(
            r#"null|true|"[ab]?"|\[(([12](\.0)?|\[\]|"a"),){0,2}1\]|\[\]|\{("[ab]{1,2}":[12],){0,2}"b":\{\}\}"#,
        ),
        Kind::TimeTz => parsed("1[0-2]:00[+-]0[0-2]"),
        Kind::Inet => parsed(r"1\.[01]\.0\.[01]/(8|16|32)|::[01]/(0|128)"),
        Kind::Array if of == Type::INT4.array() => {
            parsed(r"\{[12](,[12]){0,3}\}|\{\{[12],[12]\}(,\{[12],1\})?\}|\{\{\{1\},\{[12]\}\}\}")
        }
        _ => {
            prop::collection::vec(values(of.element().unwrap()), 0..3).prop_map(Value::from).boxed()
        }
    };
    prop_oneof![1 => Just(Value::Null), 9 => present].boxed()
}

fn types() -> Vec<Type> {
    let named = |name, modifiers: &[i32]| Type::from_name(name, modifiers).unwrap();
    let plain = "bool int8 date timestamptz float4 float8 numeric text bpchar bytea uuid interval _text _int4 jsonb timetz inet";
    let plain = plain.split(' ').map(|name| named(name, &[]));
    plain.chain([named("numeric", &[18, 2]), named("bpchar", &[3])]).collect()
}

fn pairs() -> impl Strategy<Value = (Type, Value, Value)> {
    Union::new(types().into_iter().map(|of| (Just(of), values(of), values(of))))
}

fn encoded(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode(value, &mut bytes);
    bytes
}

/// Tells apart values that are merely equal.
fn exactly(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn keys_sort_as_values_do((_, a, b) in pairs()) {
        let (a_key, b_key) = (encoded(&a), encoded(&b));
        prop_assert_eq!(a_key.cmp(&b_key), a.cmp(&b));
        prop_assert_eq!(a_key.starts_with(&b_key), a == b);
        prop_assert!(a_key[0] <= key::NULL);
        prop_assert!(a != b || key::distribution_hash(&a) == key::distribution_hash(&b));
    }

    #[test]
    fn the_start_of_a_key_is_no_value((of, a, _) in pairs()) {
        let whole = encoded(&a);
        for length in 0..whole.len() {
            prop_assert!(key::try_decode(&mut &whole[..length], of).is_none());
        }
        prop_assert!(key::try_decode(&mut &[0xFF][..], of).is_none());
    }

    #[test]
    fn keys_decode((of, a, b) in pairs()) {
        let both = [encoded(&a), encoded(&b)].concat();
        let mut rest = &both[..];
        key::skip(&mut rest, of);
        let decoded = key::decode(&mut rest, of);
        prop_assert!(rest.is_empty());
        prop_assert_eq!(encoded(&decoded), encoded(&b));
        prop_assert_eq!(key::distribution_hash(&decoded), key::distribution_hash(&b));
        prop_assert!(!key::is_lossless(of) || exactly(&decoded) == exactly(&b));
    }

    #[test]
    fn rows_decode(columns in prop::collection::vec(Union::new(types().into_iter().map(values)), 0..6)) {
        let bytes = row::encode(&columns);
        prop_assert_eq!(exactly(&row::Reader::new(&bytes).collect::<Vec<_>>()), exactly(&columns));
        for index in 0..=columns.len() {
            prop_assert_eq!(row::column(&bytes, index as u16), columns.get(index).cloned());
        }
    }

    #[test]
    fn counters_add(start in int(), delta in int(), is_numeric: bool) {
        let (start, delta) = (i128::from(start / 2), i128::from(delta / 2));
        let with = |count: i128| {
            let counter = if is_numeric { Numeric::new(count, 2).into() } else { Value::Int(count as i64) };
            row::encode(&["before".into(), counter, Value::Null])
        };
        let counters = [0, 1, 2, 3].map(|column| row::counter(&with(start), column));
        prop_assert_eq!(counters, [None, Some(start), None, None]);
        prop_assert_eq!(row::add_to_counter(&with(start), 1, delta), with(start + delta));
    }

    #[test]
    fn copy_reads_what_it_wrote_however_it_is_cut(
        rows in prop::collection::vec(
            prop::collection::vec(prop::option::of("[\\\\.N,\"\t\n\ré]{0,3}"), 1..3), 0..4),
        options in prop::sample::select(
            vec![Options::text(), Options::csv(), Options { escape: b'\\', ..Options::csv() }]),
        piece in 1..9usize,
    ) {
        let mut data = Vec::new();
        for row in &rows {
            let row: Vec<Value> = row.iter().cloned().map(Value::from).collect();
            options.write_row(&row, &Context::default(), &mut data).unwrap();
        }
        let (mut decoder, mut read) = (Decoder::new(options), Vec::new());
        for piece in data.chunks(piece) {
            decoder.feed(piece);
            read.extend(std::iter::from_fn(|| decoder.next_row().unwrap()));
        }
        prop_assert_eq!(read, rows);
    }

    #[test]
    fn bad_input_never_panics(
        text in "([0-9]{1,20}|[-+:./,eTP{}\"\\\\ é]|jan|day|bc|utc|ago){0,9}",
        bytes in prop::collection::vec(prop::sample::select(vec![0, 0, 0, 1, 20, 0x40, 0x7F, 0xFF]), 0..24),
    ) {
        let context = Context::default();
        for of in Type::scalars().chain([Type::INT8.array()]) {
            for value in [Value::from_text(&text, of, &context), Value::from_binary(&bytes, of, &context)] {
                drop(value.map(|value| value.to_text(&context)));
            }
        }
    }
}

#[test]
fn a_wallet_is_small() {
    let at = Value::TimestampTz(852_000_000_000_000);
    let wallet = [12.into(), "active".into(), 1_000_000.into(), 2750.into(), at];
    assert_eq!(row::encode(&wallet).len(), 24);
    assert_eq!(encoded(&5_000_000.into()).len(), 4);
}

/// Stored rows are found by these hashes, so they must never change.
#[test]
fn the_distribution_hash_is_stable() {
    let hashes =
        [1.into(), Numeric::new(100, 2).into(), "a".into()].map(|v| key::distribution_hash(&v));
    assert_eq!(hashes, [0x2fbc_5935_64db_792e, 0x2fbc_5935_64db_792e, 0xe6c6_32b6_1e96_4e1f]);
}

#[test]
fn a_function_can_be_sent_to_another_node() {
    let lower = resolve_function("lower", &[Type::VARCHAR]).unwrap().routine;
    let sent: Function = postcard::from_bytes(&postcard::to_stdvec(&lower).unwrap()).unwrap();
    assert_eq!(sent.call(&["ABC".into()], &Context::default()), Ok("abc".into()));
}
