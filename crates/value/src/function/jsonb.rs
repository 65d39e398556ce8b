//! Comparing and changing a `jsonb`.

use super::define::Table;
use crate::json::{Json, Key, Tree, parse_index};
use crate::{Result, SqlError, SqlState, Value, array};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, values, _;
        "@>" | "jsonb_contains"(a: jsonb, b: jsonb) -> boolean = Tree::parse(a)?.contains(&Tree::parse(b)?);
        "<@" | "jsonb_contained"(a: jsonb, b: jsonb) -> boolean = Tree::parse(b)?.contains(&Tree::parse(a)?);
        "||" | "jsonb_concat"(a: jsonb, b: jsonb) -> jsonb = concatenate(Tree::parse(a)?, Tree::parse(b)?).to_value()?;
        "jsonb_pretty"(j: jsonb) -> text = Tree::parse(j)?.pretty()?;

        "-"(j: jsonb, _: text) -> jsonb = delete_keys(j, &values[1..])?;
        "-"(j: jsonb, keys: text_array) -> jsonb = delete_keys(j, keys)?;
        "-"(j: jsonb, index: int4) -> jsonb = match Tree::parse(j)? {
            Tree::Object(_) => Err(SqlError::invalid_parameter("cannot delete from object using integer index"))?,
            _ => edit(j, &[index.to_string().into()], Edit::Delete)?,
        };
        "#-" | "jsonb_delete_path"(j: jsonb, path: text_array) -> jsonb = edit(j, path, Edit::Delete)?;

        "jsonb_set"(j: jsonb, path: text_array, new: jsonb) -> jsonb = set(j, path, new, true)?;
        "jsonb_set"(j: jsonb, path: text_array, new: jsonb, creates: boolean) -> jsonb = set(j, path, new, creates)?;
        lenient "jsonb_set_lax"(j: Option<jsonb>, path: Option<text_array>, new: Option<jsonb>) -> jsonb =
            j.zip(path).map(|(j, path)| set(j, path, new.unwrap_or(Json("null")), true)).transpose()?;
        "jsonb_insert"(j: jsonb, path: text_array, new: jsonb) -> jsonb =
            edit(j, path, Edit::Insert { new: Tree::parse(new)?, is_after: false })?;
        "jsonb_insert"(j: jsonb, path: text_array, new: jsonb, is_after: boolean) -> jsonb =
            edit(j, path, Edit::Insert { new: Tree::parse(new)?, is_after })?;

        // `j[subscript]... := new`. An integer subscript makes an array where there is nothing.
        lenient variadic "[]="(j: Option<jsonb>, new: Option<jsonb>, _: any) -> jsonb = {
            let mut tree = j.map(Tree::parse).transpose()?.unwrap_or_else(|| empty_for(&values[2]));
            assign(&mut tree, &values[2..], Tree::parse(new.unwrap_or(Json("null")))?)?;
            tree.to_value()?
        };
    }
}

fn concatenate(a: Tree, b: Tree) -> Tree {
    let elements = |tree| if let Tree::Array(elements) = tree { elements } else { vec![tree] };
    match (a, b) {
        (Tree::Object(a), Tree::Object(b)) => Tree::Object(a.into_iter().chain(b).collect()),
        (a, b) => Tree::Array(elements(a).into_iter().chain(elements(b)).collect()),
    }
}

fn delete_keys(json: Json, keys: &[Value]) -> Result<Value> {
    check_path(keys)?;
    let keys =
        keys.iter().filter_map(Value::as_str).inspect(|key| shardline_fiber::step(key.len()));
    let keys: std::collections::HashSet<&str> = keys.collect();
    let mut tree = Tree::parse(json)?;
    match &mut tree {
        Tree::Object(members) => members.retain(|Key(key), _| !keys.contains(key.as_str())),
        Tree::Array(elements) => {
            elements.retain(|it| !matches!(it, Tree::String(key) if keys.contains(key.as_str())))
        }
        _ => return Err(SqlError::invalid_parameter("cannot delete from scalar")),
    }
    tree.to_value()
}

fn check_path(path: &[Value]) -> Result<()> {
    match array::is_nested(path) {
        true => {
            Err(SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts"))
        }
        false => Ok(()),
    }
}

/// What is done at the end of a path.
enum Edit {
    Delete,
    Set { new: Tree, creates: bool },
    Insert { new: Tree, is_after: bool },
}

fn set(json: Json, path: &[Value], new: Json, creates: bool) -> Result<Value> {
    edit(json, path, Edit::Set { new: Tree::parse(new)?, creates })
}

fn edit(json: Json, path: &[Value], edit: Edit) -> Result<Value> {
    check_path(path)?;
    let mut tree = Tree::parse(json)?;
    if tree.is_scalar() {
        return Err(SqlError::invalid_parameter("cannot change a path in a scalar"));
    }
    let adds = matches!(edit, Edit::Insert { .. } | Edit::Set { creates: true, .. });
    if adds || !matches!(json.0, "[]" | "{}") {
        edit.apply(&mut tree, path)?;
    }
    tree.to_value()
}

/// A step of a path as an index from the start, which may be outside the array.
fn index_in(elements: &[Tree], step: &str) -> Result<i64> {
    let index = parse_index(step).ok_or_else(|| {
        let message = format!("path element is not an integer: \"{step}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })?;
    Ok(if index < 0 { index + elements.len() as i64 } else { index })
}

impl Edit {
    /// Does nothing if any step but the last is missing.
    fn apply(self, tree: &mut Tree, path: &[Value]) -> Result<()> {
        let [step, rest @ ..] = path else { return Ok(()) };
        let null = || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "path element is null");
        let step = step.as_str().ok_or_else(null)?;
        match tree {
            Tree::Object(members) => {
                let key = Key(step.into());
                match (members.get_mut(&key), self) {
                    (Some(inner), edit) if !rest.is_empty() => edit.apply(inner, rest)?,
                    (None, _) if !rest.is_empty() => {}
                    (_, Edit::Delete) => drop(members.remove(&key)),
                    (None, Edit::Set { creates: false, .. }) => {}
                    (Some(_), Edit::Insert { .. }) => {
                        return Err(SqlError::invalid_parameter("cannot replace existing key"));
                    }
                    (_, Edit::Set { new, .. } | Edit::Insert { new, .. }) => {
                        drop(members.insert(key, new))
                    }
                }
            }
            Tree::Array(elements) => {
                let index = index_in(elements, step)?;
                let nearest = index.clamp(0, elements.len() as i64) as usize;
                match (usize::try_from(index).ok().filter(|&it| it < elements.len()), self) {
                    (Some(at), edit) if !rest.is_empty() => edit.apply(&mut elements[at], rest)?,
                    (None, _) if !rest.is_empty() => {}
                    (Some(at), Edit::Delete) => drop(elements.remove(at)),
                    (Some(at), Edit::Set { new, .. }) => elements[at] = new,
                    (Some(at), Edit::Insert { new, is_after }) => {
                        elements.insert(at + usize::from(is_after), new)
                    }
                    (None, Edit::Delete | Edit::Set { creates: false, .. }) => {}
                    (None, Edit::Set { new, .. } | Edit::Insert { new, .. }) => {
                        elements.insert(nearest, new)
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn empty_for(subscript: &Value) -> Tree {
    let is_index =
        subscript.as_int().is_some() || subscript.as_str().and_then(parse_index).is_some();
    if is_index { Tree::Array(Vec::new()) } else { Tree::Object(Default::default()) }
}

/// Unlike an [`Edit`], this makes whatever is missing on the way.
fn assign(tree: &mut Tree, path: &[Value], new: Tree) -> Result<()> {
    shardline_fiber::step(16);
    let [step, rest @ ..] = path else {
        *tree = new;
        return Ok(());
    };
    let null = || {
        SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "jsonb subscript in assignment must not be null",
        )
    };
    let step = (step.as_int().map(|it| it.to_string()).or(step.as_str().map(Into::into)))
        .ok_or_else(null)?;
    let missing = || rest.first().map_or(Tree::Null, empty_for);
    let inner = match tree {
        Tree::Object(members) => members.entry(Key(step)).or_insert_with(missing),
        Tree::Array(elements) => {
            let index = usize::try_from(index_in(elements, &step)?).map_err(|_| {
                SqlError::invalid_parameter(format!("path element is out of range: {step}"))
            })?;
            if index >= elements.len() {
                super::check_length(index * size_of::<Tree>())?;
                elements.resize(index, Tree::Null);
                elements.push(missing());
            }
            &mut elements[index]
        }
        _ => return Err(SqlError::invalid_parameter("cannot replace existing key")),
    };
    assign(inner, rest, new)
}
