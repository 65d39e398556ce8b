//! A type with the definitions of the users' types in it, which is what it takes to read one.
//!
//! A connection has no schema. So for a user's type [`Value::from_text`] and [`Value::from_binary`]
//! only keep what the client sent, and the plan, which was made from the right schema, reads that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardline_fiber::step;

use crate::json::{Json, JsonKind};
use crate::{
    Cast, Coercion, Context, Kind, Record, Result, RowType, SqlError, SqlState, Text, Type, Value,
    array, wire,
};

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Layout {
    Builtin(Type),
    /// The type's name, and its labels.
    Enum(String, Vec<Arc<Label>>),
    /// The fields, and the layout of each.
    Row(RowType, Vec<Layout>),
    Array(Box<Layout>),
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Label {
    /// Ranks are stored with values, so they never change. There are gaps between them.
    pub rank: u32,
    pub name: Text,
}

impl Layout {
    /// Whether reading depends on nothing in a [`Context`].
    pub fn is_immutable(&self) -> bool {
        match self {
            Self::Builtin(ty) => {
                ty.element().unwrap_or(*ty).category() != crate::types::Category::DateTime
            }
            Self::Enum(..) => true,
            Self::Row(_, fields) => fields.iter().all(Self::is_immutable),
            Self::Array(element) => element.is_immutable(),
        }
    }

    /// Whether its values carry the labels of an enum, which may have been renamed since.
    pub fn has_labels(&self) -> bool {
        match self {
            Self::Builtin(_) => false,
            Self::Enum(..) => true,
            Self::Row(_, fields) => fields.iter().any(Self::has_labels),
            Self::Array(element) => element.has_labels(),
        }
    }

    /// Makes a value of this type from what a client sent, or from a row of another type.
    pub fn read(&self, value: &Value, context: &Context) -> Result<Value> {
        step(1);
        match (self, value) {
            (Self::Builtin(_), _) | (_, Value::Null) => Ok(value.clone()),
            (Self::Array(element), Value::Array(elements)) => {
                array::map(elements, &|value| element.read(value, context))
            }
            // It may have been renamed since.
            (Self::Enum(_, labels), Value::Enum(old)) => {
                let label = labels.iter().find(|label| label.rank == old.rank);
                label.cloned().map(Value::Enum).ok_or_else(SqlError::mistyped)
            }
            (Self::Enum(name, labels), Value::Text(text)) => {
                let label = labels.iter().find(|label| label.name == *text).ok_or_else(|| {
                    let message = format!("invalid input value for enum {name}: \"{text}\"");
                    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
                })?;
                Ok(Value::Enum(label.clone()))
            }
            (Self::Row(of, layouts), _) => {
                let fields = match value {
                    Value::Text(text) => wire::parse_row(text, of, context)?,
                    Value::Bytes(bytes) => wire::read_row(bytes, of, context)?,
                    Value::Record(record) => convert_row(record, of, context)?,
                    _ => return Err(SqlError::mistyped()),
                };
                let fields = layouts.iter().zip(&fields).map(|(to, it)| to.read(it, context));
                Ok(Record::new(of.clone(), fields.collect::<Result<_>>()?)?.into())
            }
            _ => Err(SqlError::mistyped()),
        }
    }

    /// A row that was made before its type had its last fields, with NULL for those.
    pub fn padded(&self, value: &Value) -> Result<Value> {
        match (self, value) {
            (Self::Array(element), Value::Array(elements)) => {
                array::map(elements, &|value| element.padded(value))
            }
            (Self::Row(of, _), Value::Record(row))
                if row.of.len() < of.len()
                    && row.of.iter().zip(of.iter()).all(|(a, b)| a.ty == b.ty) =>
            {
                let values = row.values.iter().cloned().chain(std::iter::repeat(Value::Null));
                Ok(Record::new(of.clone(), values.take(of.len()).collect())?.into())
            }
            _ => Ok(value.clone()),
        }
    }

    /// `json_populate_record`, or with an array's layout `json_populate_recordset`. The fields that
    /// the JSON lacks are those of `base`.
    pub fn populate(&self, base: &Value, json: &Value, context: &Context) -> Result<Value> {
        let (Value::Json(text) | Value::Jsonb(text)) = json else {
            return Ok(if matches!(self, Self::Array(_)) { Value::Null } else { base.clone() });
        };
        let row = |layout: &Self, item: Json| match item.kind() {
            JsonKind::Object => layout.fill(base, item, context),
            _ => Err(SqlError::invalid_parameter("a row can be made only from a JSON object")),
        };
        match (self, Json(text)) {
            (Self::Array(element), items) if items.kind() == JsonKind::Array => items
                .elements()
                .map(|item| row(element, item))
                .collect::<Result<_>>()
                .map(Value::Array),
            (Self::Array(_), _) => {
                Err(SqlError::invalid_parameter("rows can be made only from a JSON array"))
            }
            (_, item) => row(self, item),
        }
    }

    fn fill(&self, base: &Value, item: Json, context: &Context) -> Result<Value> {
        step(1);
        let Self::Row(of, layouts) = self else { return Err(SqlError::mistyped()) };
        let members = item.members().collect::<Result<Vec<_>>>()?;
        let fields = of.iter().zip(layouts).enumerate().map(|(position, (field, layout))| {
            let base =
                base.as_record().and_then(|it| it.values.get(position)).unwrap_or(&Value::Null);
            match members.iter().rfind(|(key, _)| *key == field.name) {
                Some(&(_, member)) => layout.convert(field.ty, base, member, context),
                None => Ok(base.clone()),
            }
        });
        Ok(Record::new(of.clone(), fields.collect::<Result<_>>()?)?.into())
    }

    fn convert(&self, ty: Type, base: &Value, item: Json, context: &Context) -> Result<Value> {
        step(1);
        match (item.kind(), ty.kind(), self) {
            (JsonKind::Null, ..) => Ok(Value::Null),
            (_, Kind::Json | Kind::Jsonb, _) => Value::from_text(item.text(), ty, context),
            (JsonKind::Object, _, Self::Row(..)) => self.fill(base, item, context),
            (JsonKind::Array, Kind::Array, _) => {
                let element = ty.element().unwrap_or(ty);
                let builtin = Self::Builtin(element);
                let layout = if let Self::Array(layout) = self { layout } else { &builtin };
                let is_nested =
                    item.elements().next().is_some_and(|it| it.kind() == JsonKind::Array);
                let (layout, ty) = if is_nested { (self, ty) } else { (layout, element) };
                let elements =
                    item.elements().map(|it| layout.convert(ty, &Value::Null, it, context));
                let elements = elements.collect::<Result<Vec<_>>>()?;
                if is_nested { array::stack(&elements) } else { Ok(elements.into()) }
            }
            (JsonKind::String, ..) => {
                self.read(&Value::from_text(&item.string()?, ty, context)?, context)
            }
            (_, _, Self::Row(..)) => {
                Err(SqlError::invalid_parameter("a row can be made only from a JSON object"))
            }
            _ => self.read(&Value::from_text(item.text(), ty, context)?, context),
        }
    }
}

fn convert_row(record: &Record, to: &RowType, context: &Context) -> Result<Vec<Value>> {
    let cannot = |detail: String| {
        SqlError::new(SqlState::CANNOT_COERCE, "cannot cast type record to a composite type")
            .with_detail(detail)
    };
    if record.of.len() != to.len() {
        let amount = if record.of.len() < to.len() { "few" } else { "many" };
        return Err(cannot(format!("Input has too {amount} columns.")));
    }
    let fields = record.of.iter().zip(to.iter()).zip(record.values.iter());
    let fields = fields.map(|((from, to), value)| {
        let cast = Cast::find(from.ty, to.ty, Coercion::Assignment);
        let missing = || cannot(format!("Cannot cast the value for column {}.", to.name));
        cast.ok_or_else(missing)?.apply(value.clone(), context)
    });
    fields.collect()
}
