//! `json` and `jsonb`. Both are held as valid text: one as it was written, the other as it prints.
//!
//! A part of such a text is such a text, so reading a member is a scan that builds nothing, and is
//! the same for both types. Only changing or comparing a `jsonb` needs a [`Tree`].

pub(crate) mod path;
mod tree;
mod write;

use std::borrow::Cow;

use serde::de::IgnoredAny;
use shardline_fiber::step;

pub(crate) use self::tree::{Key, Tree, sort_key};
pub(crate) use self::write::{write_list, write_object, write_string, write_value};
use crate::{Result, SqlError, SqlState, Value};

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum JsonKind {
    Null,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl JsonKind {
    pub fn name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize]
    }
}

/// Text that is known to be one JSON value.
#[derive(Clone, Copy)]
pub(crate) struct Json<'a>(pub &'a str);

pub(crate) fn validate(text: &str) -> Result<Json<'_>> {
    match serde_json::from_str::<IgnoredAny>(text) {
        Ok(_) => Ok(Json(text)),
        Err(problem) => Err(invalid(problem)),
    }
}

fn invalid(problem: serde_json::Error) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with_detail(format!("The problem is: {problem}."))
}

impl<'a> Json<'a> {
    /// Without the space around it.
    pub fn text(self) -> &'a str {
        self.0.trim_ascii()
    }

    pub fn kind(self) -> JsonKind {
        match self.0.trim_ascii_start().bytes().next() {
            Some(b'{') => JsonKind::Object,
            Some(b'[') => JsonKind::Array,
            Some(b'"') => JsonKind::String,
            Some(b't' | b'f') => JsonKind::Boolean,
            Some(b'n') => JsonKind::Null,
            _ => JsonKind::Number,
        }
    }

    pub fn to_json(self) -> Value {
        Value::Json(self.text().into())
    }

    pub fn to_jsonb(self) -> Result<Value> {
        Tree::parse(self)?.to_value()
    }

    /// The value of a string.
    pub fn string(self) -> Result<Cow<'a, str>> {
        let text = self.text();
        if !text.contains('\\') {
            return Ok(text[1..text.len() - 1].into());
        }
        let string: String = serde_json::from_str(text).map_err(invalid)?;
        if string.contains('\0') {
            let message = "unsupported Unicode escape sequence";
            return Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
                .with_detail(r"\u0000 cannot be converted to text."));
        }
        Ok(string.into())
    }

    /// What `->>` makes of it.
    pub fn unquoted(self) -> Result<Value> {
        Ok(match self.kind() {
            JsonKind::Null => Value::Null,
            JsonKind::String => (*self.string()?).into(),
            _ => self.text().into(),
        })
    }

    /// The values directly inside it, if it is of that kind. An object's keys count as values.
    fn parts(self, kind: JsonKind) -> impl Iterator<Item = Json<'a>> {
        let mut tokens = Tokens(if self.kind() == kind { &self.text()[1..] } else { "" });
        std::iter::from_fn(move || tokens.value())
    }

    pub fn elements(self) -> impl Iterator<Item = Json<'a>> {
        self.parts(JsonKind::Array)
    }

    pub fn members(self) -> impl Iterator<Item = Result<(Cow<'a, str>, Json<'a>)>> {
        let mut parts = self.parts(JsonKind::Object);
        std::iter::from_fn(move || {
            let (key, value) = (parts.next()?, parts.next()?);
            Some(key.string().map(|key| (key, value)))
        })
    }

    /// If `json` has a key twice, the last counts.
    pub fn member(self, wanted: &str) -> Result<Option<Json<'a>>> {
        self.members().try_fold(None, |found, member| {
            member.map(|(key, value)| if key == wanted { Some(value) } else { found })
        })
    }

    /// A negative index counts from the end.
    pub fn element(self, index: i64) -> Option<Json<'a>> {
        let index = if index < 0 { index + self.elements().count() as i64 } else { index };
        self.elements().nth(index.try_into().ok()?)
    }

    /// Follows keys and indexes, which are text.
    pub fn at(self, path: &[Value]) -> Result<Option<Json<'a>>> {
        path.iter().try_fold(Some(self), |found, step| match (found, step.as_str()) {
            (Some(array), Some(step)) if array.kind() == JsonKind::Array => {
                Ok(parse_index(step).and_then(|index| array.element(index)))
            }
            (Some(object), Some(step)) => object.member(step),
            _ => Ok(None),
        })
    }
}

pub(crate) fn parse_index(step: &str) -> Option<i64> {
    step.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}

/// The brackets and scalars of valid JSON. Commas and colons say nothing more, and are skipped.
struct Tokens<'a>(&'a str);

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let is_gap = |byte: &u8| matches!(byte, b',' | b':') || byte.is_ascii_whitespace();
        let text = &self.0[self.0.bytes().take_while(is_gap).count()..];
        let bytes = text.as_bytes();
        let length = match bytes.first()? {
            b'{' | b'}' | b'[' | b']' => 1,
            b'"' => {
                let mut end = 1;
                loop {
                    end += memchr::memchr2(b'"', b'\\', &bytes[end..])? + 1;
                    if bytes[end - 1] == b'"' {
                        break end;
                    }
                    end += 1;
                }
            }
            _ => bytes.iter().take_while(|it| !is_gap(it) && !matches!(it, b'}' | b']')).count(),
        };
        step(8 + length / 8);
        self.0 = &text[length..];
        Some(&text[..length])
    }
}

impl<'a> Tokens<'a> {
    /// The next whole value, or `None` at the end of an array or an object.
    fn value(&mut self) -> Option<Json<'a>> {
        let nesting = |token: &str| match token {
            "{" | "[" => 1,
            "}" | "]" => -1,
            _ => 0,
        };
        let before = self.0;
        let first = self.next()?;
        let start = before.len() - self.0.len() - first.len();
        let mut depth: isize = nesting(first);
        while depth > 0 {
            depth += nesting(self.next()?);
        }
        (depth == 0).then(|| Json(&before[start..before.len() - self.0.len()]))
    }
}
