//! Building JSON, and reading parts of it. What changes a `jsonb` is in [`super::jsonb`].

use super::define::Table;
use crate::json::{Json, JsonKind, Tree, write_list, write_object, write_string, write_value};
use crate::{Context, Result, SqlError, SqlState, Value, array};

pub(super) fn define(table: &mut Table) {
    define_builders(table);
    define_readers(table);
    define_sets(table);
}

fn define_builders(table: &mut Table) {
    functions! {
        table, values, context;
        stable "to_json"(x: any) -> json = json(|out| write_value(x, context, out))?;
        stable "to_jsonb"(x: any) -> jsonb = jsonb(|out| write_value(x, context, out))?;
        stable "row_to_json"(_: record) -> json = json(|out| write_value(&values[0], context, out))?;
        stable "row_to_json"(row: record, is_pretty: boolean) -> json = json(|out| {
            out.push('{');
            for (index, (field, value)) in row.of.iter().zip(row.values.iter()).enumerate() {
                out.extend((index > 0).then_some(separator(is_pretty)));
                write_string(&field.name, out);
                out.push(':');
                write_value(value, context, out)?;
            }
            out.push('}');
            Ok(())
        })?;
        stable "array_to_json"(a: anyarray) -> json = json(|out| write_list(a, ",", context, out))?;
        stable "array_to_json"(a: anyarray, is_pretty: boolean) -> json =
            json(|out| write_list(a, separator(is_pretty), context, out))?;

        stable "json_build_array"() -> json = Json("[]").to_json();
        stable "jsonb_build_array"() -> jsonb = Json("[]").to_jsonb()?;
        stable "json_build_object"() -> json = Json("{}").to_json();
        stable "jsonb_build_object"() -> jsonb = Json("{}").to_jsonb()?;
        stable lenient variadic "json_build_array"(_: any) -> json =
            json(|out| write_list(values, ", ", context, out))?;
        stable lenient variadic "jsonb_build_array"(_: any) -> jsonb =
            jsonb(|out| write_list(values, ", ", context, out))?;
        stable lenient variadic "json_build_object"(_: any) -> json =
            json(|out| build_object(values, context, out))?;
        stable lenient variadic "jsonb_build_object"(_: any) -> jsonb =
            build_binary_object(values, context)?;

        "json_object"(a: text_array) -> json = json(|out| write_object(&pairs(a)?, "", context, out))?;
        "jsonb_object"(a: text_array) -> jsonb = jsonb(|out| write_object(&pairs(a)?, "", context, out))?;
        "json_object"(keys: text_array, texts: text_array) -> json =
            json(|out| write_object(&zipped(keys, texts)?, "", context, out))?;
        "jsonb_object"(keys: text_array, texts: text_array) -> jsonb =
            jsonb(|out| write_object(&zipped(keys, texts)?, "", context, out))?;

        "json_strip_nulls"(j: json) -> json = json(|out| strip_nulls(j, out))?;
        "jsonb_strip_nulls"(j: jsonb) -> jsonb = jsonb(|out| strip_nulls(j, out))?;
    }
}

pub(crate) fn json(write: impl FnOnce(&mut String) -> Result<()>) -> Result<Value> {
    let mut text = String::new();
    write(&mut text).map(|()| Value::Json(text.into()))
}

pub(crate) fn jsonb(write: impl FnOnce(&mut String) -> Result<()>) -> Result<Value> {
    let mut text = String::new();
    write(&mut text).and_then(|()| Json(&text).to_jsonb())
}

fn separator(is_pretty: bool) -> &'static str {
    if is_pretty { ",\n " } else { "," }
}

pub(crate) fn check_keys(values: &[Value]) -> Result<()> {
    match values.iter().step_by(2).position(Value::is_null) {
        Some(pair) => Err(SqlError::invalid_parameter(format!(
            "argument {}: key must not be null",
            2 * pair + 1
        ))),
        None => Ok(()),
    }
}

fn build_object(values: &[Value], context: &Context, out: &mut String) -> Result<()> {
    check_keys(values).and_then(|()| write_object(values, "", context, out))
}

fn build_binary_object(values: &[Value], context: &Context) -> Result<Value> {
    match Tree::plain_object(values) {
        Some(object) => object.to_value(),
        None => jsonb(|out| build_object(values, context, out)),
    }
}

fn bad_shape(message: &str) -> SqlError {
    SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

fn pairs(elements: &[Value]) -> Result<Vec<Value>> {
    match array::dimensions(elements)[..] {
        [length] if length % 2 == 1 => Err(bad_shape("array must have even number of elements")),
        [] | [_] | [_, 2] => Ok(array::flatten(elements).into()),
        _ => Err(bad_shape("array must have two columns")),
    }
}

fn zipped(keys: &[Value], values: &[Value]) -> Result<Vec<Value>> {
    if keys.len() != values.len() || array::is_nested(keys) || array::is_nested(values) {
        return Err(bad_shape("mismatched array dimensions"));
    }
    Ok(keys.iter().zip(values).flat_map(|(key, value)| [key.clone(), value.clone()]).collect())
}

fn strip_nulls(json: Json, out: &mut String) -> Result<()> {
    let comma = |out: &mut String| out.extend((!out.ends_with(['[', '{'])).then_some(','));
    match json.kind() {
        JsonKind::Array => {
            out.push('[');
            for element in json.elements() {
                comma(out);
                strip_nulls(element, out)?;
            }
            out.push(']');
        }
        JsonKind::Object => {
            out.push('{');
            for member in json.members() {
                let (key, value) = member?;
                if value.kind() != JsonKind::Null {
                    comma(out);
                    write_string(&key, out);
                    out.push(':');
                    strip_nulls(value, out)?;
                }
            }
            out.push('}');
        }
        JsonKind::String => write_string(&json.string()?, out),
        _ => *out += json.text(),
    }
    Ok(())
}

fn define_readers(table: &mut Table) {
    functions! {
        table, values, _;
        "->"(j: json, key: text) -> json = j.member(key)?.map(Json::to_json);
        "->"(j: jsonb, key: text) -> jsonb = j.member(key)?.map(part_of_jsonb);
        "->>"(j: json, key: text) -> text = unquoted(j.member(key)?)?;
        "->>"(j: jsonb, key: text) -> text = unquoted(j.member(key)?)?;
        "->"(j: json, index: int4) -> json = j.element(index).map(Json::to_json);
        "->"(j: jsonb, index: int4) -> jsonb = element_of_jsonb(j, index).map(part_of_jsonb);
        "->>"(j: json, index: int4) -> text = unquoted(j.element(index))?;
        "->>"(j: jsonb, index: int4) -> text = unquoted(element_of_jsonb(j, index))?;
        "#>"(j: json, path: text_array) -> json = j.at(path)?.map(Json::to_json);
        "#>"(j: jsonb, path: text_array) -> jsonb = j.at(path)?.map(part_of_jsonb);
        "#>>"(j: json, path: text_array) -> text = unquoted(j.at(path)?)?;
        "#>>"(j: jsonb, path: text_array) -> text = unquoted(j.at(path)?)?;
        variadic "json_extract_path"(j: json, _: text) -> json = j.at(&values[1..])?.map(Json::to_json);
        variadic "jsonb_extract_path"(j: jsonb, _: text) -> jsonb = j.at(&values[1..])?.map(part_of_jsonb);
        variadic "json_extract_path_text"(j: json, _: text) -> text = unquoted(j.at(&values[1..])?)?;
        variadic "jsonb_extract_path_text"(j: jsonb, _: text) -> text = unquoted(j.at(&values[1..])?)?;

        "json_typeof"(j: json) -> text = j.kind().name();
        "jsonb_typeof"(j: jsonb) -> text = j.kind().name();
        "json_array_length"(j: json) -> int4 = elements(j, |_| Ok(Value::Null))?.len() as i64;
        "jsonb_array_length"(j: jsonb) -> int4 = elements(j, |_| Ok(Value::Null))?.len() as i64;

        "?" | "jsonb_exists"(j: jsonb, key: text) -> boolean = has_key(j, key)?;
        "?|" | "jsonb_exists_any"(j: jsonb, keys: text_array) -> boolean = has_keys(j, keys)?.contains(&true);
        "?&" | "jsonb_exists_all"(j: jsonb, keys: text_array) -> boolean = !has_keys(j, keys)?.contains(&false);
    }
}

fn part_of_jsonb(part: Json) -> Value {
    Value::Jsonb(part.text().into())
}

/// PostgreSQL holds a scalar as an array of one element, and it shows here.
fn element_of_jsonb(json: Json, index: i64) -> Option<Json> {
    match json.kind() {
        JsonKind::Array | JsonKind::Object => json.element(index),
        _ => matches!(index, 0 | -1).then_some(json),
    }
}

fn unquoted(part: Option<Json>) -> Result<Value> {
    part.map_or(Ok(Value::Null), Json::unquoted)
}

/// A string counts too, alone or in an array.
fn has_key(json: Json, key: &str) -> Result<bool> {
    match json.kind() {
        JsonKind::String => Ok(json.string()? == key),
        JsonKind::Array => (json.elements().filter(|element| element.kind() == JsonKind::String))
            .try_fold(false, |found, element| Ok(found || element.string()? == key)),
        _ => Ok(json.member(key)?.is_some()),
    }
}

fn has_keys(json: Json, keys: &[Value]) -> Result<Vec<bool>> {
    array::flatten(keys).iter().filter_map(Value::as_str).map(|key| has_key(json, key)).collect()
}

fn define_sets(table: &mut Table) {
    functions! {
        table, _, _;
        set_of_values "json_array_elements"(j: json) -> json = elements(j, |it| Ok(it.to_json()))?;
        set_of_values "jsonb_array_elements"(j: jsonb) -> jsonb = elements(j, |it| Ok(part_of_jsonb(it)))?;
        set_of_values "json_array_elements_text"(j: json) -> text = elements(j, Json::unquoted)?;
        set_of_values "jsonb_array_elements_text"(j: jsonb) -> text = elements(j, Json::unquoted)?;
        set "json_object_keys"(j: json) -> text = members(j, |key, _| Ok(key))?;
        set "jsonb_object_keys"(j: jsonb) -> text = members(j, |key, _| Ok(key))?;
        set_of_pairs "json_each"(j: json) -> json = members(j, |key, it| Ok(vec![key, it.to_json()].into()))?;
        set_of_pairs "jsonb_each"(j: jsonb) -> jsonb = members(j, |key, it| Ok(vec![key, part_of_jsonb(it)].into()))?;
        set_of_pairs "json_each_text"(j: json) -> text = members(j, |key, it| Ok(vec![key, it.unquoted()?].into()))?;
        set_of_pairs "jsonb_each_text"(j: jsonb) -> text = members(j, |key, it| Ok(vec![key, it.unquoted()?].into()))?;
    }
}

fn expect(json: Json, wanted: JsonKind) -> Result<()> {
    let message = || format!("expected a JSON {}, not {}", wanted.name(), json.kind().name());
    (json.kind() == wanted).then_some(()).ok_or_else(|| SqlError::invalid_parameter(message()))
}

fn elements<'a>(json: Json<'a>, convert: fn(Json<'a>) -> Result<Value>) -> Result<Vec<Value>> {
    expect(json, JsonKind::Array)?;
    json.elements().map(convert).collect()
}

fn members(json: Json, convert: fn(Value, Json) -> Result<Value>) -> Result<Vec<Value>> {
    expect(json, JsonKind::Object)?;
    json.members().map(|it| it.and_then(|(key, value)| convert((*key).into(), value))).collect()
}
