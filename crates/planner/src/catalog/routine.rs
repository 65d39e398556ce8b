//! The definition of a function or a procedure.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::{Definition, Oid, Schema};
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
    /// That body was written in `BEGIN ATOMIC`, as a query.
    pub is_atomic: bool,
    /// An aggregate has this in place of a body.
    pub aggregate: Option<UserAggregate>,
    /// In an instance of a polymorphic routine, the type that has been put in for `anyelement`.
    #[serde(skip)]
    pub element: Option<Type>,
}

/// What a plan calls: a routine, an instance of a polymorphic one, or a trigger's function.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct FunctionId {
    pub id: Oid,
    pub element: Option<Type>,
}

impl From<Oid> for FunctionId {
    fn from(id: Oid) -> FunctionId {
        FunctionId { id, element: None }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct UserAggregate {
    pub state: Type,
    /// The text of the first state.
    pub initial: Option<String>,
    /// Makes the next state from the last and a row's arguments.
    pub step: Support,
    pub finish: Option<Support>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Support {
    BuiltIn(String),
    Routine(Oid),
}

impl UserAggregate {
    pub fn routines(&self) -> impl Iterator<Item = Oid> {
        self.finish.iter().chain([&self.step]).filter_map(|support| match support {
            Support::Routine(id) => Some(*id),
            Support::BuiltIn(_) => None,
        })
    }
}

impl Schema {
    pub fn routine(&self, function: FunctionId) -> Option<Cow<'_, Routine>> {
        let routine = self.routines.get(&function.id)?;
        Some(function.element.map_or(Cow::Borrowed(routine), |it| Cow::Owned(routine.instance(it))))
    }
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
    pub fn function_id(&self) -> FunctionId {
        FunctionId { id: self.id, element: self.element }
    }

    pub fn is_polymorphic(&self) -> bool {
        self.parameters.iter().any(|parameter| parameter.ty.is_polymorphic())
    }

    /// The routine with a type put in for its polymorphic ones. It is compiled for each.
    pub fn instance(&self, element: Type) -> Routine {
        let mut instance = Routine { element: Some(element), ..self.clone() };
        let results = match &mut instance.returns {
            Returns::Scalar(ty) => vec![ty],
            Returns::Row(columns) => columns.iter_mut().map(|column| &mut column.ty).collect(),
            Returns::Nothing | Returns::Trigger => Vec::new(),
        };
        let parameters = instance.parameters.iter_mut().map(|parameter| &mut parameter.ty);
        let state = instance.aggregate.as_mut().map(|aggregate| &mut aggregate.state);
        for ty in parameters.chain(results).chain(state).filter(|ty| ty.is_polymorphic()) {
            *ty = if ty.element().is_some() { element.array() } else { element };
        }
        instance
    }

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
