//! Carries a running function's values over a change of the schema.
//!
//! Its new code reads a row's fields by their present positions, and trusts them to have their present
//! types. So each row that it holds is laid out anew, and each enum gets its present label.

use std::rc::Rc;

use shardline_value::{Cast, Coercion, Context, Record, Result, SqlError, Type, Value};

use crate::bind::{Shape, shape_digest};
use crate::catalog::{Oid, Schema};
use crate::execute::Run;
use crate::plpgsql::compile::{Function, Received};
use crate::{Column, error};

pub(super) struct Migration<'a> {
    pub before: &'a Schema,
    pub after: &'a Schema,
    pub context: &'a Context,
}

fn has_changed(field: &Column) -> SqlError {
    let name = &field.name;
    error!(OBJECT_IN_USE, "field \"{name}\" has changed while a variable held its row")
        .unlike_postgresql()
}

impl Run {
    /// Compiles a running function again, and fits its variables to that. `loops` has the queries whose
    /// rows it is going through.
    pub(super) fn migrate(
        &self,
        earlier: &Function,
        before: &Schema,
        variables: &mut [Value],
        loops: Received,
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
        let migration = Migration { before, after: &database.schema, context: &self.context() };
        for (position, value) in variables.iter_mut().enumerate().take(earlier.variables.len()) {
            *value = migration.variable(earlier, position, value)?;
        }
        Ok(Rc::new(function))
    }
}

impl Migration<'_> {
    /// The variable at this position of a function that was compiled `before`.
    pub fn variable(&self, function: &Function, position: usize, value: &Value) -> Result<Value> {
        let variable = &function.variables[position];
        let (digest, values) = match (&variable.shape, value.as_array()) {
            (&Shape::Scalar(ty), _) => return self.value(value, ty),
            (Shape::Record(_), Some([Value::Int(digest), values @ ..])) => (*digest, values),
            _ => return Ok(value.clone()),
        };
        let Some(fields) = function.fields_with_digest(variable, digest) else {
            return Ok(value.clone());
        };
        let (values, is_set) = values.split_at(fields.len());
        let relation = variable.row_type.map(|it| Oid(it.oid()));
        let (digest, values) = match relation.map(|id| (id, self.after.row_type(id))) {
            Some((id, Ok(now))) => (shape_digest(&now), self.fields(id, fields, &now, values)?),
            _ => (digest, self.row(values, fields)?),
        };
        Ok([&[Value::Int(digest)], &values[..], is_set].concat().into())
    }

    /// A row that keeps its columns.
    pub fn row(&self, values: &[Value], columns: &[Column]) -> Result<Vec<Value>> {
        let types = columns.iter().map(|it| it.ty).chain(std::iter::repeat(Type::UNKNOWN));
        values.iter().zip(types).map(|(value, ty)| self.value(value, ty)).collect()
    }

    fn value(&self, value: &Value, ty: Type) -> Result<Value> {
        shardline_fiber::step(1);
        let Some(id) = ty.user_oid().map(Oid) else { return Ok(value.clone()) };
        Ok(match value {
            Value::Array(elements) => {
                let element = |it| self.value(it, ty.element().unwrap_or(ty));
                Value::Array(elements.iter().map(element).collect::<Result<_>>()?)
            }
            Value::Enum(_) => {
                let relabeled = self.after.layout(ty).and_then(|it| it.read(value, self.context));
                relabeled.unwrap_or_else(|_| value.clone())
            }
            // A call that has changed the schema may have returned a row of the new kind.
            Value::Record(row)
                if let (Ok(was), Ok(now)) =
                    (self.before.fields_of(id), self.after.fields_of(id))
                    && (row.of != now || was == now)
                    && row.has_types_of(&was) =>
            {
                let values = self.fields(id, &was, &now, &row.values)?;
                Record::new(now, values.into())?.into()
            }
            _ => value.clone(),
        })
    }

    fn fields(&self, id: Oid, was: &[Column], now: &[Column], row: &[Value]) -> Result<Vec<Value>> {
        let fields = now.iter().zip(self.sources(id, was, now, row)?).map(|(field, source)| {
            let Some((old, value)) = source.and_then(|at| was.get(at).zip(row.get(at))) else {
                return Ok(Value::Null);
            };
            let value = self.value(value, old.ty)?;
            if old.ty == field.ty || value.is_null() {
                return Ok(value);
            }
            // Another kind of value takes the change's `USING`, and a domain its checks.
            let widens = |from: &Column, to: &Column| {
                Cast::find(from.ty.base(), to.ty.base(), Coercion::Implicit).is_some()
            };
            let is_alike = widens(old, field) || widens(field, old);
            let cast = Cast::find(old.ty.without_domain(), field.ty, Coercion::Assignment);
            let cast = cast.filter(|_| is_alike && field.ty.domain().is_none());
            cast.ok_or_else(|| has_changed(field))?.apply(value, self.context)
        });
        fields.collect()
    }

    /// Which of the earlier fields each present one is.
    fn sources(
        &self,
        id: Oid,
        was: &[Column],
        now: &[Column],
        row: &[Value],
    ) -> Result<Vec<Option<usize>>> {
        if let (Some(old), Some(new)) = (self.before.tables.get(&id), self.after.tables.get(&id)) {
            let numbers = Vec::from_iter(old.visible_columns().map(|it| it.0));
            return Ok(new.visible_columns().map(|it| numbers.binary_search(&it.0).ok()).collect());
        }
        // A type's fields have no numbers. But they keep their order, and new ones come last.
        let named = |field: &Column| was.iter().position(|it| it.name == field.name);
        let mut sources = Vec::from_iter(now.iter().map(named));
        for (at, field) in now.iter().enumerate() {
            let next = at.checked_sub(1).map_or(Some(0), |it| sources[it].map(|it| it + 1));
            let next = next.unwrap_or(was.len());
            let following = sources[at..].iter().flatten().next().copied();
            match (sources[at], following) {
                (Some(own), _) if own >= next => {}
                (None, Some(kept))
                    if sources.get(at + kept.saturating_sub(next)) == Some(&Some(kept)) =>
                {
                    sources[at] = Some(next)
                }
                (None, None) if self.after.views.contains_key(&id) => sources[at] = Some(at),
                // It has been added, or it is one of these under a new name.
                (None, None) if row[next..].iter().all(Value::is_null) => {}
                _ => return Err(has_changed(field)),
            }
        }
        Ok(sources)
    }
}
