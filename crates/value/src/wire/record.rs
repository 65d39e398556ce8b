//! Rows as text: `(1,,"two words")`.

use super::{is_space, trim_space, write_quoted};
use crate::{Column, Context, Record, Result, SqlError, SqlState, Value};

pub(super) fn anonymous() -> SqlError {
    SqlError::unsupported("input of anonymous composite types")
}

pub(crate) fn parse_row(input: &str, fields: &[Column], context: &Context) -> Result<Vec<Value>> {
    let malformed = || {
        let message = format!("malformed record literal: \"{input}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    let mut rest = trim_space(input).strip_prefix('(').ok_or_else(malformed)?;
    let mut values = Vec::new();
    for field in fields {
        if !values.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?;
        }
        values.push(match rest.starts_with([',', ')']) {
            true => Value::Null,
            false => Value::from_text(
                &take_field(&mut rest, &[',', ')']).ok_or_else(malformed)?,
                field.ty,
                context,
            )?,
        });
    }
    if rest == ")" { Ok(values) } else { Err(malformed()) }
}

/// Takes what comes before the first of the `ends` that is not quoted.
pub(crate) fn take_field(rest: &mut &str, ends: &[char]) -> Option<String> {
    let (mut chars, mut field, mut is_quoted) = (rest.chars(), String::new(), false);
    loop {
        *rest = chars.as_str();
        match chars.next()? {
            end if !is_quoted && ends.contains(&end) => return Some(field),
            '\\' => field.push(chars.next()?),
            '"' if is_quoted && chars.as_str().starts_with('"') => field.extend(chars.next()),
            '"' => is_quoted = !is_quoted,
            other => field.push(other),
        }
    }
}

pub(super) fn write(record: &Record, context: &Context, out: &mut Vec<u8>) {
    out.push(b'(');
    for (index, field) in record.values.iter().enumerate() {
        out.extend((index > 0).then_some(b','));
        let is_special = |c| is_space(c) || matches!(c, '"' | '\\' | '(' | ')' | ',');
        write_field(field, is_special, context, out);
    }
    out.push(b')');
}

pub(crate) fn write_field(
    field: &Value,
    is_special: fn(char) -> bool,
    context: &Context,
    out: &mut Vec<u8>,
) {
    let text = field.to_text(context);
    if !field.is_null() && (text.is_empty() || text.contains(is_special)) {
        write_quoted(&text, |byte| byte, out);
    } else {
        out.extend_from_slice(text.as_bytes());
    }
}
