//! Functions on text. Positions count characters from 1, and only ASCII letters have case.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use super::define::Table;
use crate::cast::narrow;
use crate::value::unpadded;
use crate::work::foresee;
use crate::{Context, Result, SqlError, SqlState, Text, Type, Value};

/// No function builds a longer string, so that one call cannot use up a node's memory.
/// It is also the size of the largest message.
pub(crate) const LONGEST_STRING: usize = 64 << 20;

pub(super) fn define(table: &mut Table) {
    functions! {
        table, values, context;
        "||"(a: text, b: text) -> text = concatenate(a, b)?;
        stable "||"(a: text, b: anynonarray) -> text = concatenate(a, &cast_to_text(b, context))?;
        stable "||"(a: anynonarray, b: text) -> text = concatenate(&cast_to_text(a, context), b)?;
        stable lenient variadic "concat"(_: any) -> text = join(values, "", context)?;
        stable lenient variadic "concat_ws"(separator: Option<text>, _: any) -> text =
            separator.map(|separator| join(&values[1..], separator, context)).transpose()?;

        "length" | "char_length" | "character_length"(s: text) -> int4 = length(s);
        "length" | "char_length" | "character_length"(s: bpchar) -> int4 = length(unpadded(s));
        "octet_length"(s: text) -> int4 = s.len() as i64;
        "octet_length"(s: bpchar) -> int4 = s.len() as i64;
        "bit_length"(s: text) -> int4 = s.len() as i64 * 8;
        "lower"(s: text) -> text = s.to_ascii_lowercase();
        "upper"(s: text) -> text = s.to_ascii_uppercase();
        "initcap"(s: text) -> text = capitalize(s);
        "reverse"(s: text) -> text = s.chars().rev().collect::<Text>();

        "btrim"(s: text) -> text = s.trim_matches(' ');
        "ltrim"(s: text) -> text = s.trim_start_matches(' ');
        "rtrim"(s: text) -> text = s.trim_end_matches(' ');
        "btrim"(s: text, set: text) -> text = s.trim_matches(is_among(set));
        "ltrim"(s: text, set: text) -> text = s.trim_start_matches(is_among(set));
        "rtrim"(s: text, set: text) -> text = s.trim_end_matches(is_among(set));
        "lpad"(s: text, width: int4) -> text = padding(s, width, " ")? + first(s, width);
        "lpad"(s: text, width: int4, fill: text) -> text = padding(s, width, fill)? + first(s, width);
        "rpad"(s: text, width: int4) -> text = [first(s, width), &padding(s, width, " ")?].concat();
        "rpad"(s: text, width: int4, fill: text) -> text =
            [first(s, width), &padding(s, width, fill)?].concat();

        "left"(s: text, n: int4) -> text = first(s, if n < 0 { length(s) + n } else { n });
        "right"(s: text, n: int4) -> text = after(s, if n < 0 { -n } else { length(s) - n });
        "substring" | "substr"(s: text, start: int4) -> text = after(s, start - 1);
        "substring" | "substr"(s: text, start: int4, count: int4) -> text =
            after(first(s, substring_end(start, count)?), start - 1);
        "overlay"(s: text, new: text, start: int4) -> text = overlay(s, new, start, length(new))?;
        "overlay"(s: text, new: text, start: int4, count: int4) -> text =
            overlay(s, new, start, count)?;
        "position" | "strpos"(s: text, part: text) -> int4 =
            s.find(part).map_or(0, |index| length(&s[..index]) + 1);
        "^@" | "starts_with"(s: text, prefix: text) -> boolean = s.starts_with(prefix);
        "split_part"(s: text, delimiter: text, n: int4) -> text = split_part(s, delimiter, n)?;
        "replace"(s: text, from: text, to: text) -> text = if from.is_empty() { s.into() } else {
            check_length(s.matches(from).count().saturating_mul(to.len()))?;
            s.replace(from, to)
        };
        "translate"(s: text, from: text, to: text) -> text = translate(s, from, to);
        "repeat"(s: text, times: int4) -> text = {
            check_length(s.len().saturating_mul(times.max(0) as usize))?;
            s.repeat(times.max(0) as usize)
        };

        "ascii"(s: text) -> int4 = s.chars().next().map_or(0, u32::from);
        "chr"(code: int4) -> text = character(code)?.to_string();
        "to_hex"(n: int4) -> text = format!("{:x}", n as i32);
        "to_hex"(n: int8) -> text = format!("{n:x}");
    }
}

pub(crate) fn check_length(bytes: usize) -> Result<()> {
    match bytes {
        ..=LONGEST_STRING => foresee(bytes).inspect(|()| shardline_fiber::afford(bytes)),
        _ => Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large")),
    }
}

/// What `::text` gives, which for some types is not what is sent to a client.
pub(super) fn cast_to_text<'a>(value: &'a Value, context: &Context) -> Cow<'a, str> {
    match value {
        Value::Bool(bool) => bool.to_string().into(),
        Value::Char(text) => unpadded(text).into(),
        Value::Inet(inet) => inet.with_prefix_shown().into(),
        _ => value.to_text(context).into(),
    }
}

fn concatenate(a: &str, b: &str) -> Result<Text> {
    check_length(a.len() + b.len())?;
    let mut joined = Text::with_capacity(a.len() + b.len());
    joined.push_str(a);
    joined.push_str(b);
    Ok(joined)
}

/// Joins the values that are not NULL.
pub(super) fn join(values: &[Value], separator: &str, context: &Context) -> Result<String> {
    let mut joined = String::new();
    for (index, value) in values.iter().filter(|value| !value.is_null()).enumerate() {
        joined.extend([if index == 0 { "" } else { separator }, &value.to_text(context)]);
        check_length(joined.len())?;
    }
    Ok(joined)
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The first `count` characters, or as many as there are.
fn first(text: &str, count: i64) -> &str {
    &text[..text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(index, _)| index)]
}

fn after(text: &str, count: i64) -> &str {
    &text[first(text, count).len()..]
}

/// How many characters or bytes precede the end of a substring.
pub(super) fn substring_end(start: i64, count: i64) -> Result<i64> {
    if count < 0 { Err(negative_length()) } else { Ok(start - 1 + count) }
}

fn negative_length() -> SqlError {
    SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

fn overlay(text: &str, new: &str, start: i64, count: i64) -> Result<String> {
    if start < 1 {
        return Err(negative_length());
    }
    narrow(Some(start + count), Type::INT4)?;
    check_length(text.len() + new.len())?;
    Ok([first(text, start - 1), new, after(text, start - 1 + count)].concat())
}

fn padding(text: &str, width: i64, fill: &str) -> Result<String> {
    let missing = (width - length(text)).max(0) as usize;
    check_length(missing.saturating_mul(4))?;
    Ok(fill.chars().cycle().take(missing).collect())
}

fn is_among(set: &str) -> impl Fn(char) -> bool {
    let mut members = BTreeSet::new();
    members.extend(set.chars());
    move |c| members.contains(&c)
}

fn translate(text: &str, from: &str, to: &str) -> Text {
    let (mut replacements, mut to) = (BTreeMap::new(), to.chars());
    for c in from.chars() {
        replacements.entry(c).or_insert(to.next());
    }
    text.chars().filter_map(|c| replacements.get(&c).copied().unwrap_or(Some(c))).collect()
}

fn capitalize(text: &str) -> Text {
    let mut in_word = false;
    let recase = |c: char| {
        let recased = if in_word { c.to_ascii_lowercase() } else { c.to_ascii_uppercase() };
        in_word = c.is_ascii_alphanumeric();
        recased
    };
    text.chars().map(recase).collect()
}

fn split_part<'a>(text: &'a str, delimiter: &str, position: i64) -> Result<&'a str> {
    let parts = if delimiter.is_empty() { vec![text] } else { text.split(delimiter).collect() };
    let index = match position {
        0 => return Err(SqlError::invalid_parameter("field position must not be zero")),
        1.. => position - 1,
        _ => parts.len() as i64 + position,
    };
    Ok(usize::try_from(index).ok().and_then(|index| parts.get(index)).unwrap_or(&""))
}

fn character(code: i64) -> Result<char> {
    let problem = match (code, char::from_u32(code as u32)) {
        (..0, _) => return Err(SqlError::invalid_parameter("character number must be positive")),
        (0, _) => "null character not permitted".to_owned(),
        (_, Some(character)) => return Ok(character),
        (0x11_0000.., _) => format!("requested character too large for encoding: {code}"),
        _ => format!("requested character not valid for encoding: {code}"),
    };
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem))
}
