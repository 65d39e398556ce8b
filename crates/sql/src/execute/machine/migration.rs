//! Carries a running function's values over a change of the schema.
//!
//! Its new code reads a row's fields by their present positions, and trusts them to have their present
//! types. So each row that it holds is laid out anew, and each enum gets its present label. A row that cannot be
//! is left so that reading a field fails. It may well never be used again.

use std::collections::BTreeMap;
use std::rc::Rc;

use shardline_value::{Cast, Coercion, Context, Record, Result, Type, Value};

use crate::bind::{Shape, shape_digest};
use crate::cache::Database;
use crate::catalog::{Oid, Schema};
use crate::execute::Run;
use crate::plpgsql::compile::{Function, Received};
use crate::{Column, refuse};

pub(super) struct Migration<'a> {
    pub before: &'a Schema,
    pub after: &'a Schema,
    pub context: &'a Context,
}

/// Each row variable as it was last assigned. It is carried over from there, since a change may be undone.
pub(super) type Origins = BTreeMap<usize, Origin>;

#[derive(Clone)]
pub(super) struct Origin {
    function: Rc<Function>,
    database: Rc<Database>,
    value: Value,
    /// What it has been made into.
    carried: Value,
}

impl Run {
    /// Compiles a running function again, and fits its variables to that. `loops` has the queries whose
    /// rows it is going through.
    pub(super) fn migrate(
        &self,
        earlier: &Rc<Function>,
        before: &Rc<Database>,
        variables: &mut [Value],
        loops: Received,
        origins: &mut Origins,
    ) -> Result<Rc<Function>> {
        let database = self.database();
        let mut function = earlier.compiled_again(&database)?;
        let mut outdated = earlier.fillers_of(variables);
        outdated.extend(loops);
        outdated
            .retain(|&at, was| !function.units[at].as_ref().is_ok_and(|it| *it.columns == **was));
        if outdated.keys().any(|at| !function.received.contains_key(at)) {
            function = function.outdating(&database, outdated)?;
        }
        let (after, context) = (&database.schema, &self.context());
        let change = Migration { before: &before.schema, after, context };
        // Its caller takes the columns by the positions that they had as the call began.
        if earlier.routine.returns_rows_of.is_some_and(|id| change.moves_fields_of(id)) {
            refuse!("dropping a column of the rows that a running function returns");
        }
        for (at, (value, variable)) in variables.iter_mut().zip(&earlier.variables).enumerate() {
            if matches!(variable.shape, Shape::Scalar(ty) if ty.user_oid().is_none()) {
                continue;
            }
            let mut origin =
                origins.remove(&at).filter(|it| it.carried == *value).unwrap_or_else(|| {
                    let (function, database) = (earlier.clone(), before.clone());
                    Origin { function, database, value: value.clone(), carried: Value::Null }
                });
            let migration = Migration { before: &origin.database.schema, after, context };
            *value = migration.variable(&origin.function, at, &origin.value);
            origin.carried = value.clone();
            origins.insert(at, origin);
        }
        Ok(Rc::new(function))
    }

    /// After a `ROLLBACK`. A row that was assigned while a column was dropped has no value for it.
    pub(super) fn check_rows_complete(&self, function: &Function, values: &[Value]) -> Result<()> {
        let schema = &self.database().schema;
        for (value, variable) in values.iter().zip(&function.variables) {
            if matches!(variable.shape, Shape::Scalar(ty) if lacks_field(schema, value, ty)) {
                refuse!("rolling back the drop of a column that a row variable lacks");
            }
        }
        Ok(())
    }
}

fn lacks_field(schema: &Schema, value: &Value, ty: Type) -> bool {
    shardline_fiber::step(1);
    match (value, ty.user_oid()) {
        (Value::Array(elements), Some(_)) => {
            elements.iter().any(|it| lacks_field(schema, it, ty.element().unwrap_or(ty)))
        }
        (Value::Record(row), Some(id)) => schema.fields_of(Oid(id)).is_ok_and(|fields| {
            fields.iter().any(|field| {
                let at = row.of.iter().position(|it| it.name == field.name);
                at.is_none_or(|at| lacks_field(schema, &row.values[at], field.ty))
            })
        }),
        _ => false,
    }
}

/// Fails for a row that could not be carried over, which as a parameter would be cast to its new type.
pub(super) fn check_carried(schema: &Schema, value: &Value, ty: Type) -> Result<()> {
    shardline_fiber::step(1);
    match (value, ty.user_oid()) {
        (Value::Array(elements), Some(_)) => {
            elements.iter().try_for_each(|it| check_carried(schema, it, ty.element().unwrap_or(ty)))
        }
        (Value::Record(row), Some(id)) if row.of.iter().all(|it| it.ty == Type::UNKNOWN) => {
            row.fields(&schema.fields_of(Oid(id))?).map(drop)
        }
        (Value::Record(row), _) => {
            let mut fields = row.values.iter().zip(row.of.iter());
            fields.try_for_each(|(value, field)| check_carried(schema, value, field.ty))
        }
        _ => Ok(()),
    }
}

impl Migration<'_> {
    /// Whether any position in a row type has lost its meaning.
    pub fn moves_fields_of(&self, id: Oid) -> bool {
        let (Ok(was), Ok(now)) = (self.before.fields_of(id), self.after.fields_of(id)) else {
            return false;
        };
        let sources = self.sources(id, &was, &now, &[]).unwrap_or_default();
        (0..was.len()).any(|at| sources.get(at) != Some(&Some(at)))
    }

    /// The variable at this position of a function that was compiled `before`.
    fn variable(&self, function: &Function, position: usize, value: &Value) -> Value {
        let variable = &function.variables[position];
        let (digest, values) = match (&variable.shape, value.as_array()) {
            (&Shape::Scalar(ty), _) => return self.value(value, ty),
            (Shape::Record(_), Some([Value::Int(digest), values @ ..])) => (*digest, values),
            _ => return value.clone(),
        };
        let relation = variable.row_type.map(|it| Oid(it.oid()));
        let relation = relation.and_then(|id| Some((id, self.after.row_type(id).ok()?)));
        let record = |digest, values: &[Value], is_set: &[Value]| {
            Value::from([&[Value::Int(digest)], values, is_set].concat())
        };
        let carried = function.fields_with_digest(variable, digest).and_then(|was| {
            let (values, is_set) = values.split_at(was.len());
            Some(match &relation {
                Some((id, now)) => {
                    record(shape_digest(now), &self.fields(*id, was, now, values)?, is_set)
                }
                None => record(digest, &self.row(values, was), is_set),
            })
        });
        // No shape has this digest.
        let unreadable = || Some(record(0, &vec![Value::Null; relation?.1.len()], &[true.into()]));
        carried.or_else(unreadable).unwrap_or_else(|| value.clone())
    }

    /// A row that keeps its columns.
    pub fn row(&self, values: &[Value], columns: &[Column]) -> Vec<Value> {
        let types = columns.iter().map(|it| it.ty).chain(std::iter::repeat(Type::UNKNOWN));
        values.iter().zip(types).map(|(value, ty)| self.value(value, ty)).collect()
    }

    fn value(&self, value: &Value, ty: Type) -> Value {
        shardline_fiber::step(1);
        self.changed(value, ty).unwrap_or_else(|| value.clone())
    }

    fn changed(&self, value: &Value, ty: Type) -> Option<Value> {
        let id = Oid(ty.user_oid()?);
        let row = match value {
            Value::Record(row) => row,
            Value::Array(elements) => {
                let element = |it| self.value(it, ty.element().unwrap_or(ty));
                return Some(Value::Array(elements.iter().map(element).collect()));
            }
            _ => return self.after.layout(ty).ok()?.read(value, self.context).ok(),
        };
        let (was, now) = (self.before.fields_of(id).ok()?, self.after.fields_of(id).ok()?);
        // A call that has changed the schema may have returned a row of the new kind.
        (row.has_types_of(&was) && (row.of != now || was == now)).then_some(())?;
        let row = match self.fields(id, &was, &now, &row.values) {
            Some(values) => Record::new(now, values.into()),
            None if !row.has_types_of(&now) => return None,
            None => {
                let unknown = |it: &Column| Column { ty: Type::UNKNOWN, ..it.clone() };
                Record::new(was.iter().map(unknown).collect(), row.values.clone())
            }
        };
        row.ok().map(Value::from)
    }

    /// `None` if one of the values would not be the same.
    fn fields(&self, id: Oid, was: &[Column], now: &[Column], row: &[Value]) -> Option<Vec<Value>> {
        let fields = now.iter().zip(self.sources(id, was, now, row)?).map(|(field, source)| {
            let Some((old, value)) = source.and_then(|at| was.get(at).zip(row.get(at))) else {
                return Some(Value::Null);
            };
            let (value, from, to) = (self.value(value, old.ty), old.ty.base(), field.ty.base());
            if old.ty == field.ty || value.is_null() {
                return Some(value);
            }
            // Another kind of value takes the change's `USING`, and a domain its checks.
            let widens = |from, to| Cast::find(from, to, Coercion::Implicit).is_some();
            ((widens(from, to) || widens(to, from)) && field.ty.domain().is_none()).then_some(())?;
            let cast = |value: &Value, from, to| {
                Cast::find(from, to, Coercion::Assignment)?.apply(value.clone(), self.context).ok()
            };
            cast(&value, from, field.ty).filter(|it| cast(it, to, from) == Some(value))
        });
        fields.collect()
    }

    /// Which of the earlier fields each present one is, if that can be told.
    fn sources(
        &self,
        id: Oid,
        was: &[Column],
        now: &[Column],
        row: &[Value],
    ) -> Option<Vec<Option<usize>>> {
        if let (Some(old), Some(new)) = (self.before.tables.get(&id), self.after.tables.get(&id)) {
            let numbers = Vec::from_iter(old.visible_columns().map(|it| it.0));
            // One that is neither there nor new has had its drop rolled back.
            let source = |(number, _)| {
                Some(numbers.binary_search(&number).ok())
                    .filter(|it| it.is_some() || number >= old.columns.len())
            };
            return new.visible_columns().map(source).collect();
        }
        // A type's fields have no numbers. But they keep their order, and new ones come last.
        let named = |field: &Column| was.iter().position(|it| it.name == field.name);
        let (mut sources, mut next) = (Vec::from_iter(now.iter().map(named)), 0);
        for at in 0..now.len() {
            let following = sources[at..].iter().flatten().next().copied();
            match (sources[at], following) {
                (Some(own), _) if own >= next => {}
                (None, Some(kept))
                    if sources.get(at + kept.checked_sub(next)?) == Some(&Some(kept)) =>
                {
                    sources[at] = Some(next)
                }
                (None, None) => sources[at] = self.after.views.contains_key(&id).then_some(at),
                _ => return None,
            }
            next = sources[at].map_or(next, |it| it + 1);
        }
        // A last field may have been renamed or replaced. If its drop were rolled back, it would seem new.
        row.iter().skip(next).all(Value::is_null).then_some(sources)
    }
}
