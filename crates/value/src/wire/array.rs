//! Arrays as text: `{1,NULL,"two words"}`.

use super::{is_space, trim_space};
use crate::{Context, Result, SqlError, SqlState, Type, Value};

pub(super) fn multidimensional() -> SqlError {
    SqlError::unsupported("an array with several dimensions, or with a lower bound other than 1,")
}

pub(super) fn parse(input: &str, element: Type, context: &Context) -> Result<Vec<Value>> {
    let malformed = || {
        let message = format!("malformed array literal: \"{input}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    let text = trim_space(input);
    let inner = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    if inner
        .map_or(text.starts_with('[') && text.contains("]="), |i| trim_space(i).starts_with('{'))
    {
        return Err(multidimensional());
    }
    let mut rest = inner.ok_or_else(malformed)?.trim_start_matches(is_space);
    let mut elements = Vec::new();
    let mut more = !rest.is_empty();
    while more {
        elements.push(match take_element(&mut rest).ok_or_else(malformed)? {
            Some(text) => Value::from_text(&text, element, context)?,
            None => Value::Null,
        });
        more = !rest.is_empty();
        if more {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_space);
        }
    }
    Ok(elements)
}

/// Takes an element and the space after it. The inner `None` is NULL.
fn take_element(rest: &mut &str) -> Option<Option<String>> {
    let quoted = rest.starts_with('"');
    let mut chars = rest[usize::from(quoted)..].chars();
    let (mut element, mut kept, mut escaped) = (String::new(), 0, false);
    loop {
        *rest = chars.as_str();
        match (chars.next(), quoted) {
            (Some('"'), true) => {
                *rest = chars.as_str().trim_start_matches(is_space);
                return Some(Some(element));
            }
            (None | Some(','), false) => break,
            (None, true) | (Some('"' | '{' | '}'), false) => return None,
            (Some('\\'), _) => {
                element.push(chars.next()?);
                (kept, escaped) = (element.len(), true);
            }
            (Some(c), _) => {
                element.push(c);
                kept = if is_space(c) { kept } else { element.len() };
            }
        }
    }
    element.truncate(kept);
    (kept > 0).then(|| (escaped || !element.eq_ignore_ascii_case("null")).then_some(element))
}

pub(super) fn write(elements: &[Value], context: &Context, out: &mut Vec<u8>) {
    out.push(b'{');
    for (index, element) in elements.iter().enumerate() {
        out.extend((index > 0).then_some(b','));
        let text = element.to_text(context);
        let special = |c| is_space(c) || matches!(c, '"' | '\\' | '{' | '}' | ',');
        if element.is_null() {
            out.extend_from_slice(b"NULL");
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(special) {
            let escaped = text.replace('\\', "\\\\").replace('"', "\\\"");
            out.extend_from_slice(format!("\"{escaped}\"").as_bytes());
        } else {
            out.extend_from_slice(text.as_bytes());
        }
    }
    out.push(b'}');
}
