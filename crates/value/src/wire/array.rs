//! Arrays as text: `{1,NULL,"two words"}`.

use super::{is_space, trim_space, write_quoted};
use crate::array::{check_dimensions, dimensions, is_nested, stack, unsupported_bound};
use crate::{Context, Result, SqlError, SqlState, Type, Value};

pub(super) fn parse(input: &str, element: Type, context: &Context) -> Result<Value> {
    let mut parser = Parser { input, rest: trim_space(input), element, context };
    let lengths = parser.lengths()?;
    let array = parser.array(1)?;
    let is_as_declared =
        lengths.is_empty() || lengths == dimensions(array.as_array().unwrap_or_default());
    if parser.rest.is_empty() && is_as_declared { Ok(array) } else { Err(parser.malformed()) }
}

struct Parser<'a> {
    input: &'a str,
    rest: &'a str,
    element: Type,
    context: &'a Context,
}

impl Parser<'_> {
    fn malformed(&self) -> SqlError {
        let message = format!("malformed array literal: \"{}\"", self.input);
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    }

    fn takes(&mut self, symbol: char) -> bool {
        let rest = self.rest.strip_prefix(symbol);
        rest.inspect(|rest| self.rest = rest.trim_start_matches(is_space)).is_some()
    }

    /// The lengths that a prefix such as `[1:2][1:3]=` declares.
    fn lengths(&mut self) -> Result<Vec<usize>> {
        let mut lengths = Vec::new();
        while self.takes('[') {
            let (bounds, rest) = self.rest.split_once(']').ok_or_else(|| self.malformed())?;
            let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
            if lower.parse::<i32>().map_err(|_| self.malformed())? != 1 {
                return Err(unsupported_bound());
            }
            lengths.push(upper.parse().map_err(|_| self.malformed())?);
            self.rest = rest.trim_start_matches(is_space);
        }
        if lengths.is_empty() || self.takes('=') { Ok(lengths) } else { Err(self.malformed()) }
    }

    fn array(&mut self, depth: usize) -> Result<Value> {
        check_dimensions(depth)?;
        if !self.takes('{') || depth > 1 && self.rest.starts_with('}') {
            return Err(self.malformed());
        }
        let (mut elements, has_arrays) = (Vec::new(), self.rest.starts_with('{'));
        while !self.takes('}') {
            if !elements.is_empty() && !self.takes(',') {
                return Err(self.malformed());
            }
            elements.push(match has_arrays {
                true => self.array(depth + 1)?,
                false => match take_element(&mut self.rest).ok_or_else(|| self.malformed())? {
                    Some(text) => Value::from_text(&text, self.element, self.context)?,
                    None => Value::Null,
                },
            });
        }
        if has_arrays {
            stack(&elements).map_err(|_| self.malformed())
        } else {
            Ok(elements.into())
        }
    }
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
            (Some(',' | '}'), false) => break,
            (None, _) | (Some('"' | '{'), false) => return None,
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
        } else if is_nested(elements) {
            out.extend_from_slice(text.as_bytes());
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(special) {
            write_quoted(&text, |_| b'\\', out);
        } else {
            out.extend_from_slice(text.as_bytes());
        }
    }
    out.push(b'}');
}
