//! A call that would hold up a node is refused, and big calls that are cheap are not.

use shardline_value::{Context, Result, SqlState, Type, Value, resolve_function};

fn call_as(ty: Type, name: &str, arguments: &[Value]) -> Result<Value> {
    let function = resolve_function(name, &vec![ty; arguments.len()])?.routine;
    function.call(arguments, &Context::default())
}

fn call(name: &str, arguments: &[&str]) -> Result<Value> {
    call_as(Type::TEXT, name, &arguments.iter().map(|&text| text.into()).collect::<Vec<_>>())
}

#[test]
fn a_cruel_regular_expression_is_too_complex() {
    let many = |text: &str, times| text.repeat(times);
    for (function, text, pattern) in [
        ("regexp_like", many("a", 1_000_000), "(a{1,100}){1,100}b".into()),
        ("regexp_like", many("a", 1), "((a{200}){200}){200}".into()),
        ("regexp_like", many("a", 1), many("a|", 100_000)),
        ("regexp_like", many("a", 1), format!("(?i){}", many(r"[\W]", 1000))),
        ("regexp_match", many("a", 2000), many("(a?)", 2000)),
        ("regexp_count", many("a", 200_000), "a*b|a".into()),
    ] {
        let error = call(function, &[&text, &pattern]).unwrap_err();
        assert_eq!(error.code, SqlState::INVALID_REGULAR_EXPRESSION);
        assert_eq!(error.message, "invalid regular expression: regular expression is too complex");
    }
}

#[test]
fn a_long_text_matches_as_its_lines_do() {
    let line = "ab abc  <é> x@y.org <b>\n";
    let text = line.repeat(10_000);
    for pattern in [r"\s+", "a|ab|abc", "<.*?>", r"(\w+)@(\w+)\.org", r"\yab\y", "é|z", "z"] {
        let replaced = |text| call("regexp_replace", &[text, pattern, r"[\&\1]", "g"]).unwrap();
        let expected = replaced(line).to_text(&Context::default()).repeat(10_000);
        assert!(replaced(&text) == expected.as_str().into(), "{pattern}");
    }
    let bounded = call("regexp_substr", &[&text[..950], "^.{0,255}.{0,255}.{0,255}.{0,255}$"]);
    assert_eq!(bounded.unwrap(), text[..950].into());
    let around_each = call("regexp_replace", &[&"é".repeat(50_000), "x*", "-", "g"]).unwrap();
    assert!(around_each == ("-é".repeat(50_000) + "-").as_str().into());
    let text = text.repeat(20);
    assert_eq!(call("regexp_like", &[&text, r"^.*\w+@\w+\.org.*$"]).unwrap(), true.into());
    assert_eq!(call("regexp_like", &[&text, r"\w+@\w+\.com"]).unwrap(), false.into());
}

#[test]
fn like_gives_up_only_if_it_must_read_too_much_again() {
    let text = "a".repeat(1_000_000);
    assert_eq!(call("like", &[&text, "%aaab%"]).unwrap(), false.into());
    let error = call("like", &[&text, &format!("%{}b", &text[..100_000])]).unwrap_err();
    assert_eq!(error.code, SqlState::STATEMENT_TOO_COMPLEX);
}

#[test]
fn big_sets_of_characters_are_not_searched_again_for_each_one() {
    let (text, set) = ("a".repeat(1_000_000), "b".repeat(1_000_000) + "a");
    assert_eq!(call("ltrim", &[&text, &set]).unwrap(), "".into());
    assert_eq!(call("translate", &[&text, &set, ""]).unwrap(), "".into());
}

#[test]
fn numerics_are_not_worked_out_to_endless_digits() {
    let near_one = format!("1.{}1", "0".repeat(16_000));
    for (function, arguments) in
        [("power", ["1.0001", "2000000000.0"]), ("log", [&near_one, "2.0"])]
    {
        let arguments = arguments.map(|digits| Value::number_literal(digits).unwrap().0);
        let error = call_as(Type::NUMERIC, function, &arguments).unwrap_err();
        assert_eq!(error.code, SqlState::STATEMENT_TOO_COMPLEX);
    }
    let factorial = |n| call_as(Type::INT8, "factorial", &[Value::Int(n)]);
    assert!(factorial(32_177).is_ok());
    assert_eq!(factorial(i64::MAX).unwrap_err().code, SqlState::NUMERIC_VALUE_OUT_OF_RANGE);
}
