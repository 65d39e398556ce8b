//! A `jsonb` taken apart, to be compared or changed.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use shardline_fiber::step;

use super::{Json, JsonKind, Tokens, write_string};
use crate::function::LONGEST_STRING;
use crate::{Numeric, Result, SqlError, SqlState, Value, key};

/// A stored value must be comparable on any node, however much of the stack is in use there.
const DEEPEST_NESTING: usize = 500;

#[derive(Clone, PartialEq)]
pub(crate) enum Tree {
    Null,
    String(String),
    Number(Numeric),
    Boolean(bool),
    Array(Vec<Tree>),
    Object(BTreeMap<Key, Tree>),
}

/// Shorter keys come first.
#[derive(Clone, Eq, PartialEq)]
pub(crate) struct Key(pub String);

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.0.len(), &self.0).cmp(&(other.0.len(), &other.0))
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

fn check_depth(depth: usize) -> Result<()> {
    match depth {
        ..=DEEPEST_NESTING => Ok(()),
        _ => Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "jsonb is nested too deeply")),
    }
}

impl Tree {
    pub fn parse(json: Json) -> Result<Self> {
        Self::read(&mut Tokens(json.0), 0)?.ok_or_else(SqlError::mistyped)
    }

    /// `None` at the end of an array or an object.
    fn read(tokens: &mut Tokens, depth: usize) -> Result<Option<Self>> {
        check_depth(depth)?;
        let Some(token) = tokens.next().filter(|token| !matches!(*token, "]" | "}")) else {
            return Ok(None);
        };
        Ok(Some(match Json(token).kind() {
            JsonKind::Null => Self::Null,
            JsonKind::String => Self::String(Json(token).string()?.into()),
            JsonKind::Number => Self::Number(token.parse()?),
            JsonKind::Boolean => Self::Boolean(token == "true"),
            JsonKind::Array => {
                let elements = std::iter::from_fn(|| Self::read(tokens, depth + 1).transpose());
                Self::Array(elements.collect::<Result<_>>()?)
            }
            JsonKind::Object => {
                let mut members = BTreeMap::new();
                while let Some(Self::String(key)) = Self::read(tokens, depth)? {
                    members.insert(Key(key), Self::read(tokens, depth + 1)?.unwrap_or(Self::Null));
                }
                Self::Object(members)
            }
        }))
    }

    /// From keys and values in turn, if all are so plain that they need not be written and parsed.
    pub fn plain_object(values: &[Value]) -> Option<Self> {
        let ((pairs, []), mut members) = (values.as_chunks(), BTreeMap::new()) else { return None };
        let short = |text: &str| (text.len() <= 1024).then(|| text.to_owned());
        for [key, value] in pairs {
            step(64);
            let Value::Text(key) = key else { return None };
            let value = match value {
                Value::Null => Self::Null,
                &Value::Bool(truth) => Self::Boolean(truth),
                &Value::Int(int) => Self::Number(Numeric::new(int.into(), 0)),
                Value::Numeric(number) if number.small().is_some() => Self::Number(number.clone()),
                Value::Text(text) => Self::String(short(text)?),
                _ => return None,
            };
            members.insert(Key(short(key)?), value);
        }
        Some(Self::Object(members))
    }

    pub fn kind(&self) -> JsonKind {
        match self {
            Self::Null => JsonKind::Null,
            Self::String(_) => JsonKind::String,
            Self::Number(_) => JsonKind::Number,
            Self::Boolean(_) => JsonKind::Boolean,
            Self::Array(_) => JsonKind::Array,
            Self::Object(_) => JsonKind::Object,
        }
    }

    pub fn is_scalar(&self) -> bool {
        !matches!(self, Self::Array(_) | Self::Object(_))
    }

    pub fn to_value(&self) -> Result<Value> {
        let mut text = String::with_capacity(64);
        self.write(&mut text, 0, false)?;
        Ok(Value::Jsonb(text.into()))
    }

    pub fn pretty(&self) -> Result<String> {
        let mut text = String::new();
        self.write(&mut text, 0, true).map(|()| text)
    }

    fn write(&self, out: &mut String, depth: usize, is_pretty: bool) -> Result<()> {
        check_depth(depth)?;
        step(16);
        let (brackets, parts): (_, Vec<_>) = match self {
            Self::Array(elements) => (['[', ']'], elements.iter().map(|it| (None, it)).collect()),
            Self::Object(members) => {
                (['{', '}'], members.iter().map(|(key, it)| (Some(key), it)).collect())
            }
            scalar => {
                match scalar {
                    Self::String(string) => write_string(string, out),
                    Self::Number(number) => *out += &number.to_string(),
                    Self::Boolean(boolean) => *out += if *boolean { "true" } else { "false" },
                    _ => *out += "null",
                }
                let too_long =
                    || SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "jsonb is too long");
                return (out.len() <= LONGEST_STRING).then_some(()).ok_or_else(too_long);
            }
        };
        let new_line = |depth: usize, out: &mut String| {
            out.extend(is_pretty.then(|| format!("\n{}", "    ".repeat(depth))));
        };
        out.push(brackets[0]);
        for (index, (key, part)) in parts.into_iter().enumerate() {
            out.extend((index > 0).then_some(if is_pretty { "," } else { ", " }));
            new_line(depth + 1, out);
            if let Some(Key(key)) = key {
                write_string(key, out);
                *out += ": ";
            }
            part.write(out, depth + 1, is_pretty)?;
        }
        new_line(depth, out);
        out.push(brackets[1]);
        Ok(())
    }

    /// `@>`. Only at the top does an array contain a scalar that is one of its elements.
    pub fn contains(&self, other: &Self) -> bool {
        match self {
            Self::Array(elements) if other.is_scalar() => elements.contains(other),
            _ => self.includes(other),
        }
    }

    fn includes(&self, other: &Self) -> bool {
        step(8);
        match (self, other) {
            (Self::Object(own), Self::Object(wanted)) => {
                wanted.iter().all(|(key, value)| own.get(key).is_some_and(|it| it.includes(value)))
            }
            (Self::Array(own), Self::Array(wanted)) => {
                wanted.iter().all(|element| own.iter().any(|it| it.includes(element)))
            }
            _ => self == other,
        }
    }

    /// By kind; then an array or an object by its length, and then by its parts.
    pub(crate) fn append_sort_key(&self, out: &mut Vec<u8>) {
        step(16);
        let mut append = |kind: JsonKind, value: Value| {
            out.push(kind as u8);
            key::encode(&value, out);
        };
        match self {
            Self::Null => append(JsonKind::Null, Value::Null),
            Self::String(string) => append(JsonKind::String, string.as_str().into()),
            Self::Number(number) => append(JsonKind::Number, number.clone().into()),
            Self::Boolean(boolean) => append(JsonKind::Boolean, (*boolean).into()),
            Self::Array(elements) => {
                append(JsonKind::Array, Value::Int(elements.len() as i64));
                elements.iter().for_each(|element| element.append_sort_key(out));
            }
            Self::Object(members) => {
                append(JsonKind::Object, Value::Int(members.len() as i64));
                for (Key(name), value) in members {
                    key::encode(&name.as_str().into(), out);
                    value.append_sort_key(out);
                }
            }
        }
    }
}

/// Bytes that compare as a `jsonb` does. As in PostgreSQL, a lone `[]` is the least of all.
pub(crate) fn sort_key(jsonb: &str) -> Vec<u8> {
    let mut key = Vec::new();
    if jsonb != "[]" {
        Tree::parse(Json(jsonb)).expect("a jsonb is valid").append_sort_key(&mut key);
    }
    key
}
