//! The definition of a function or a procedure.

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::{Definition, Oid};
use crate::Column;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Routine {
    pub id: Oid,
    pub name: String,
    pub namespace: Oid,
    pub parameters: Vec<Parameter>,
    pub returns: Returns,
    /// The table or view that it was declared to return. `returns` follows its columns.
    pub returns_rows_of: Option<Oid>,
    pub returns_set: bool,
    pub is_procedure: bool,
    /// It returns NULL, without running, if any argument is NULL.
    pub is_strict: bool,
    /// It was declared `STABLE` or `IMMUTABLE`, so it may not write.
    pub is_stable: bool,
    /// These two are only shown.
    pub is_immutable: bool,
    pub returns_table: bool,
    /// It runs with its owner's rights, which are a superuser's, and not with its caller's.
    pub is_definer: bool,
    /// Its `SET` clauses, with names in lower case.
    pub settings: Vec<(String, String)>,
    pub language: Language,
    pub body: String,
    /// A body that was written as `RETURN expression`, and so bound when it was defined. One in
    /// quotes is bound when it runs, as in PostgreSQL.
    pub bound_body: Option<Definition>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub ty: Type,
    pub is_input: bool,
    pub is_output: bool,
    /// An array, whose elements a caller gives as the last arguments.
    pub is_variadic: bool,
    pub default: Option<Definition>,
}

/// A call yields one value. A row is an array of its columns, and a set is an array of rows.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Returns {
    Nothing,
    Scalar(Type),
    Row(Vec<Column>),
    /// It runs only as a trigger, and is compiled for each.
    Trigger,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

impl Parameter {
    pub fn input(name: &str, ty: Type) -> Parameter {
        Parameter {
            name: name.into(),
            ty,
            is_input: true,
            is_output: false,
            is_variadic: false,
            default: None,
        }
    }
}

impl Routine {
    /// The parameters that a caller supplies. For a procedure that includes the outputs.
    pub fn arguments(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.is_input || self.is_procedure)
    }

    /// The types that tell it apart from others of its name.
    pub fn signature(&self) -> Vec<Type> {
        let inputs = self.parameters.iter().filter(|parameter| parameter.is_input);
        inputs.map(|parameter| parameter.ty).collect()
    }

    /// Its columns, when it is called in `FROM`.
    pub fn columns(&self) -> Vec<Column> {
        let output = self.parameters.iter().find(|p| p.is_output && !p.name.is_empty());
        let name = output.map_or(&self.name, |output| &output.name).clone();
        match &self.returns {
            Returns::Nothing | Returns::Trigger => vec![Column { name, ty: Type::VOID }],
            Returns::Scalar(ty) => vec![Column { name, ty: *ty }],
            Returns::Row(columns) => columns.clone(),
        }
    }

    /// As PostgreSQL names it in messages: `pay(bigint,text)`.
    pub fn describe(&self) -> String {
        let types: Vec<String> = self.signature().iter().map(Type::to_string).collect();
        format!("{}({})", self.name, types.join(","))
    }
}
