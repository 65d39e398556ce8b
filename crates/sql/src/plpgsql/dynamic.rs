//! Runs `EXECUTE` and cursors, whose columns are known only as they run.
//!
//! Statements are planned for the fields that a record has. So when such rows go into a record, the
//! function is compiled again for their columns, and the call goes on with that version.

use std::borrow::Cow;
use std::rc::Rc;

use shardline_value::{Result, Type, Value};

use super::compile::{self, Function, is_packed};
use super::interpreter::{Interpreter, check_count, check_reads_only};
use super::program::*;
use crate::bind::{self, Binder, Shape, Typed, Variable};
use crate::catalog::Oid;
use crate::execute::Flow;
use crate::plan::{Expr, Slot};
use crate::{Column, Cursor, CursorOptions, Outcome, bail, error};

impl Interpreter<'_> {
    /// The outcome of the last statement, with its columns.
    async fn outcome(&self, source: &Source) -> Flow<Option<Outcome>> {
        let (text, arguments) = match source {
            Source::Text { text, arguments } => (self.value(*text).await?, arguments),
            Source::Query(query) => {
                let function = self.current()?;
                let (unit, plan) = self.planned(&function, *query)?;
                let rows = self.run.collect(self.frame, plan).await?.into_rows().collect();
                let (tag, columns) = (unit.tag.clone(), Some(unit.columns[..].into()));
                return Ok(Some(Outcome { tag, columns, rows, notices: Vec::new() }));
            }
        };
        let Some(text) = text.as_str() else {
            bail!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null")
        };
        let (mut types, mut values) = (Vec::<Type>::new(), Vec::new());
        if let Some(arguments) = *arguments {
            let function = self.current()?;
            types.extend(self.planned(&function, arguments)?.0.columns.iter().map(|it| it.ty));
            values = self.row(arguments).await?;
        }
        let (mut last, tables) = (None, self.pass_transition_tables(text, &mut types, &mut values));
        for statement in crate::parse::split(text) {
            compile::check_needs_no_client(statement)?;
            let database = self.run.database();
            let planned = match tables.is_empty() {
                true => database.plan_text(statement, &types)?,
                false => bind::plan_statement(&database, statement, types.clone(), tables.clone())?
                    .into(),
            };
            if self.function.borrow().routine.is_stable {
                check_reads_only(planned.plan.as_ref())?;
            }
            let outcome = self.run.execute(&planned, values.clone()).await?;
            last = Some(Outcome { columns: planned.columns.clone(), ..outcome });
        }
        Ok(last)
    }

    /// Adds a trigger's transition tables to the parameters, where the text cannot name them by number.
    fn pass_transition_tables(
        &self,
        text: &str,
        types: &mut Vec<Type>,
        values: &mut Vec<Value>,
    ) -> Vec<Variable> {
        let is_table = |it: &&Variable| matches!(it.shape, Shape::Table(_)) && !it.name.is_empty();
        let mut tables =
            Vec::from_iter(self.function.borrow().variables.iter().filter(is_table).cloned());
        tables.retain(|_| bind::count_parameters(text) <= types.len());
        for table in &mut tables {
            values.push(self.frame.get(table.slot));
            table.slot = Slot(types.len());
            types.push(Type::TEXT);
        }
        tables
    }

    pub(super) async fn rows(&self, source: &Source) -> Flow<(Rc<[Column]>, Vec<Vec<Value>>)> {
        match self.outcome(source).await? {
            Some(Outcome { columns: Some(columns), rows, .. }) => Ok((columns, rows)),
            _ => bail!(INVALID_CURSOR_DEFINITION, "cannot open a statement without rows as cursor"),
        }
    }

    /// How rows of these columns go into the targets of a [`Purpose::Receive`].
    pub(super) fn stores(
        &self,
        into: FragmentId,
        columns: &Rc<[Column]>,
    ) -> Result<Vec<(Slot, Expr)>> {
        let (mut function, database) = (self.current()?, self.run.database());
        let Purpose::Receive(targets) = &self.program.fragments[into.0].purpose else {
            unreachable!("the parser makes a receiver for these rows")
        };
        if !targets.iter().any(|target| function.variables[target.slot.0].is_record()) {
            let mut binder = Binder::new(&database, Vec::new());
            return compile::stores(&mut binder, &function.variables, targets, columns);
        }
        if function.received.get(&into.0) != Some(columns) {
            function = Function::receiving(&function, &database, into, columns)?;
            self.function.replace(function.clone());
        }
        Ok(self.unit(&function, into)?.stores.clone())
    }

    async fn store_first(
        &self,
        into: FragmentId,
        columns: &Rc<[Column]>,
        row: Option<&Vec<Value>>,
    ) -> Flow<()> {
        let row = row.map_or_else(|| Cow::Owned(vec![Value::Null; columns.len()]), Cow::Borrowed);
        self.store(&self.stores(into, columns)?, &row).await
    }

    pub(super) async fn execute(&self, execute: &Execute) -> Flow<()> {
        let Some(outcome) = self.outcome(&execute.source).await? else { return Ok(()) };
        if let Some((_, row_count)) = self.program.counters {
            self.frame.set(row_count, Value::Int(outcome.tag.count() as i64));
        }
        let Some(into) = execute.into else { return Ok(()) };
        let Some(columns) = &outcome.columns else {
            bail!(SYNTAX_ERROR, "INTO used with a command that cannot return data")
        };
        if execute.is_strict {
            check_count(outcome.rows.len() as u64, true)?;
        }
        self.store_first(into, columns, outcome.rows.first()).await
    }

    pub(super) async fn return_dynamic(&self, source: &Source) -> Flow<()> {
        let (columns, rows) = self.rows(source).await?;
        let (wanted, database) = (self.current()?.routine.columns(), self.run.database());
        let mut binder = Binder::new(&database, Vec::new());
        let given = columns.iter().enumerate().map(|(at, it)| Typed::new(Expr::Column(at), it.ty));
        let mismatch =
            || error!(DATATYPE_MISMATCH, "structure of query does not match function result type");
        let values = match &wanted[..] {
            [only] if is_packed(&columns, only.ty) => {
                let fields = database.schema.fields_of(Oid(only.ty.oid()));
                if fields.is_ok_and(|fields| fields.len() != columns.len()) {
                    return Err(mismatch().into());
                }
                vec![compile::packed(&mut binder, &columns, only.ty)?]
            }
            _ if columns.len() == wanted.len() => given
                .zip(&wanted)
                .map(|(it, to)| binder.convert(it, to.ty))
                .collect::<Result<_>>()?,
            _ => return Err(mismatch().into()),
        };
        for row in &rows {
            let row = self.run.evaluate_all(self.frame, &values, row).await?;
            self.results.borrow_mut().push(row);
        }
        self.count(rows.len() as u64);
        Ok(())
    }

    pub(super) async fn use_cursor(&self, variable: Slot, action: &CursorAction) -> Flow<()> {
        if matches!(action, CursorAction::Open { .. }) && self.frame.get(variable).is_null() {
            // The job does not know the session's other cursors, so it cannot count on from them.
            let number = self.run.context().random() >> 16;
            self.frame.set(variable, format!("<unnamed portal {number}>").into());
        }
        let name = self.frame.get(variable);
        let Some(name) = name.as_str() else {
            let variable = &self.program.declarations[variable.0].name;
            bail!(NULL_VALUE_NOT_ALLOWED, "cursor variable \"{variable}\" is null")
        };
        let cursors = &self.run.cursors;
        match action {
            CursorAction::Open { source, is_forward_only } => {
                let (columns, rows) = self.rows(source).await?;
                let options =
                    CursorOptions { is_forward_only: *is_forward_only, ..Default::default() };
                let mut cursor = Cursor::new(name, columns, options);
                cursor.rows = rows;
                let in_use = |_| error!(DUPLICATE_CURSOR, "cursor \"{name}\" already in use");
                cursors.borrow_mut().add(cursor).map_err(in_use)?;
            }
            CursorAction::Fetch { direction, count, into } => {
                let Some(count) = self.value(*count).await?.as_int() else {
                    bail!(NULL_VALUE_NOT_ALLOWED, "relative or absolute cursor position is null")
                };
                let hint =
                    "A function sees only the cursors that functions opened in the same statement.";
                let (columns, first, count) = {
                    let mut cursors = cursors.borrow_mut();
                    let cursor = cursors.get(name).map_err(|error| error.with_hint(hint))?;
                    let columns = cursor.columns.clone();
                    let mut rows = cursor.fetch(*direction, count)?.peekable();
                    (columns, rows.peek().copied().cloned(), rows.count())
                };
                if let Some(into) = into {
                    self.store_first(*into, &columns, first.as_ref()).await?;
                }
                self.count(count as u64);
            }
            CursorAction::Close => cursors.borrow_mut().close(name)?,
        }
        Ok(())
    }
}
