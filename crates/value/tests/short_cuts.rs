//! A short cut gives just what the general way does.

use shardline_value::{Cast, Coercion, Context, Type, Value, resolve_operator};

fn samples(ty: Type) -> Vec<Value> {
    let texts = [
        "0",
        "1",
        "7",
        "0.00",
        "1.50",
        "99.99",
        "100.00",
        "0.005",
        "32767",
        "2147483647",
        "2147483648",
        "9223372036854775807",
        "9223372036854775808",
        "1e37",
        "1.6e38",
        "1e-30",
        "1e-9000",
        "NaN",
    ];
    let signed = texts.into_iter().flat_map(|text| [text.to_owned(), format!("-{text}")]);
    signed.filter_map(|text| Value::from_text(&text, ty, &Context::default()).ok()).collect()
}

const TYPES: [Type; 4] = [Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC];

#[test]
fn of_an_operator() {
    for (ty, name) in TYPES.into_iter().flat_map(|ty| ["+", "-", "*"].map(|name| (ty, name))) {
        let (function, mut taken) = (resolve_operator(name, Some(ty), ty).unwrap().routine, 0);
        let values = samples(ty);
        for (left, right) in values.iter().flat_map(|left| values.iter().map(move |it| (left, it)))
        {
            let Some(short) = function.short_cut(left, right) else { continue };
            let general = function.call(&[left.clone(), right.clone()], &Context::default());
            assert!(general.unwrap().is_identical(&short), "{left:?} {name} {right:?}");
            taken += 1;
        }
        assert!(taken > 10);
    }
}

#[test]
fn of_a_cast() {
    let (context, mut taken) = (Context::default(), 0);
    let money = Type::from_name("numeric", &[4, 2]).unwrap();
    for (from, to) in
        TYPES.into_iter().flat_map(|it| TYPES.into_iter().chain([money]).map(move |to| (it, to)))
    {
        let cast = Cast::find(from, to, Coercion::Explicit).unwrap();
        for value in samples(from) {
            let Some(short) = cast.short_cut(&value) else { continue };
            let read = Value::from_text(&value.to_text(&context), to, &context);
            assert!(read.unwrap().is_identical(&short), "{value:?} as {to}");
            taken += 1;
        }
    }
    assert!(taken > 50);
}
