//! Just enough JSON for SQLAlchemy to read the catalog: flat objects, made to be sent to a client.

use std::fmt::Write;

use super::define::Table;
use super::string::check_length;
use crate::{Context, Result, SqlError, Value};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, arguments, context;
        stable lenient variadic "json_build_object"(_: any) -> json = object(arguments, context)?;
    }
}

fn object(arguments: &[Value], context: &Context) -> Result<String> {
    let (pairs, []) = arguments.as_chunks() else {
        return Err(SqlError::invalid_parameter("argument list must have even number of elements"));
    };
    let members = pairs.iter().map(|[key, value]| {
        let value = match value {
            _ if key.is_null() => {
                return Err(SqlError::invalid_parameter("a key must not be null"));
            }
            Value::Null => "null".into(),
            Value::Bool(truth) => truth.to_string(),
            Value::Int(number) => number.to_string(),
            Value::Text(text) => quoted(text),
            _ => {
                return Err(SqlError::unsupported(
                    "JSON of other than integers, text and booleans",
                ));
            }
        };
        Ok(format!("{} : {value}", quoted(&key.to_text(context))))
    });
    let text = format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(", "));
    check_length(text.len())?;
    Ok(text)
}

fn quoted(text: &str) -> String {
    let mut out = String::from('"');
    for character in text.chars() {
        match character {
            '"' | '\\' => out.extend(['\\', character]),
            ..' ' => _ = write!(out, "\\u{:04x}", u32::from(character)),
            _ => out.push(character),
        }
    }
    out + "\""
}
