//! SQL values as JSON, spaced as PostgreSQL spaces them.

use shardline_fiber::step;

use crate::function::check_length;
use crate::{Context, Result, SqlError, SqlState, Type, Value, time};

pub(crate) fn write_string(string: &str, out: &mut String) {
    step(string.len());
    if string.bytes().all(|byte| byte >= b' ' && byte != b'"' && byte != b'\\') {
        return out.extend(["\"", string, "\""]);
    }
    *out += &serde_json::to_string(string).expect("any string can be written");
}

pub(crate) fn write_value(value: &Value, context: &Context, out: &mut String) -> Result<()> {
    step(16);
    match value {
        Value::Null => *out += "null",
        Value::Bool(truth) => *out += if *truth { "true" } else { "false" },
        Value::Json(text) | Value::Jsonb(text) => *out += text,
        Value::Text(text) => write_string(text, out),
        Value::Array(elements) => write_list(elements, ",", context, out)?,
        Value::Record(record) => {
            out.push('{');
            for (index, (field, value)) in record.of.iter().zip(record.values.iter()).enumerate() {
                out.extend((index > 0).then_some(','));
                write_string(&field.name, out);
                out.push(':');
                match value {
                    Value::Int(oid) if field.ty.base() == Type::OID => {
                        write_string(&oid.to_string(), out)
                    }
                    // Only the catalog knows its name.
                    Value::Int(_) if field.ty.is_oid() => {
                        let what = format!("JSON of a row with a field of type {}", field.ty);
                        return Err(SqlError::unsupported(what));
                    }
                    _ => write_value(value, context, out)?,
                }
            }
            out.push('}');
        }
        Value::Int(_) | Value::Real(_) | Value::Float(_) | Value::Numeric(_) => {
            match value.to_text(context) {
                number if number.ends_with(|c: char| c.is_ascii_digit()) => *out += &number,
                word => write_string(&word, out),
            }
        }
        Value::Timestamp(at) | Value::TimestampTz(at) if time::is_finite(*at) => {
            let text = value.to_text(context).replacen(' ', "T", 1);
            let (text, era) = text.split_at(text.find(' ').unwrap_or(text.len()));
            let lacks_minutes = text[text.len() - 3..].starts_with(['+', '-']);
            write_string(&[text, if lacks_minutes { ":00" } else { "" }, era].concat(), out);
        }
        _ => write_string(&value.to_text(context), out),
    }
    check_length(out.len())
}

pub(crate) fn write_list(
    values: &[Value],
    separator: &str,
    context: &Context,
    out: &mut String,
) -> Result<()> {
    out.push('[');
    for (index, value) in values.iter().enumerate() {
        out.extend((index > 0).then_some(separator));
        write_value(value, context, out)?;
    }
    out.push(']');
    Ok(())
}

/// Keys and values come in turn. `padding` goes just inside the braces.
pub(crate) fn write_object(
    values: &[Value],
    padding: &str,
    context: &Context,
    out: &mut String,
) -> Result<()> {
    let (pairs, []) = values.as_chunks() else {
        return Err(SqlError::invalid_parameter("argument list must have even number of elements"));
    };
    out.extend(["{", padding]);
    for (index, [key, value]) in pairs.iter().enumerate() {
        let mut name = String::new();
        match key {
            Value::Null => {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "null value not allowed for object key",
                ));
            }
            Value::Array(_) | Value::Record(_) | Value::Json(_) | Value::Jsonb(_) => {
                let message = "key value must be scalar, not array, composite, or json";
                return Err(SqlError::invalid_parameter(message));
            }
            _ => write_value(key, context, &mut name)?,
        }
        let quote = if name.starts_with('"') { "" } else { "\"" };
        out.extend([if index > 0 { ", " } else { "" }, quote, &name, quote, " : "]);
        write_value(value, context, out)?;
    }
    out.extend([padding, "}"]);
    Ok(())
}
