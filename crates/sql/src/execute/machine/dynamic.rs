//! Runs `EXECUTE` and cursors, whose columns are known only as they run.
//!
//! Statements are planned for the fields that a record has. So when such rows go into a record, the
//! function is compiled again for their columns, and the call goes on with that version.

use std::rc::Rc;

use shardline_planner::code::Expected;
use shardline_value::{Result, SqlError, Type, Value};

use super::Machine;
use super::advance::check_count;
use super::fragments::check_reads_only;
use super::migration::check_carried;
use crate::bind::{self, Binder, Planned, Shape, Typed, Variable};
use crate::catalog::Oid;
use crate::execute::{Buffer, Flow, Frame};
use crate::plan::{Expr, Slot};
use crate::plpgsql::compile::{self, Function, is_packed};
use crate::plpgsql::program::*;
use crate::{Column, Cursor, CursorOptions, Outcome, Unfetched, bail, error, parse, refuse};

impl<'a> Machine<'a> {
    /// The outcome of the last statement, with its columns.
    async fn outcome(
        &mut self,
        source: &Source,
        is_cursor: bool,
    ) -> Flow<Option<(Outcome, Unfetched)>> {
        let (text, values, types, tables) = match source {
            Source::Text { text, arguments } => self.statement_text(*text, arguments).await?,
            Source::Query(query) => {
                let function = self.current()?;
                let (unit, plan) = self.planned(&function, *query)?;
                let mut rows = Buffer::default();
                let mut keep = |row: &[Value]| rows.keep(row);
                let left = self
                    .run
                    .open_cursor(&self.frame, (plan, unit.knows_role), unit.free_slot, &mut keep)
                    .await?;
                let rows = rows.into_rows().collect();
                let (tag, columns) = (unit.tag.clone(), Some(unit.columns[..].into()));
                return Ok(Some((Outcome { tag, columns, rows, notices: Vec::new() }, left)));
            }
        };
        let mut last = None;
        for statement in crate::parse::split(&text) {
            let planned = self.plan_dynamic(statement, &types, &tables)?;
            let (outcome, left) =
                self.run.execute_ahead(&planned, values.clone(), is_cursor).await?;
            last = Some((Outcome { columns: planned.declared_columns.clone(), ..outcome }, left));
        }
        Ok(last)
    }

    /// The text of an `EXECUTE`, its parameters and their types, and the transition tables among them.
    async fn statement_text(
        &mut self,
        text: FragmentId,
        arguments: &[FragmentId],
    ) -> Flow<(String, Vec<Value>, Vec<Type>, Vec<Variable>)> {
        let Some(text) = self.value(text).await?.as_str().map(String::from) else {
            bail!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null")
        };
        let (mut types, function) = (Vec::<Type>::new(), self.current()?);
        for &argument in arguments {
            types.extend(self.planned(&function, argument)?.0.columns.iter().map(|it| it.ty));
        }
        let mut values = self.in_turn(arguments).await?;
        let schema = &self.run.database().schema;
        values.iter().zip(&types).try_for_each(|(it, &ty)| check_carried(schema, it, ty))?;
        let tables = self.pass_transition_tables(&text, &mut types, &mut values);
        Ok((text, values, types, tables))
    }

    fn plan_dynamic(&self, text: &str, types: &[Type], tables: &[Variable]) -> Result<Rc<Planned>> {
        compile::check_needs_no_client(text)?;
        let database = self.run.database();
        let planned = match tables.is_empty() {
            true => database.plan_text(text, types),
            false => {
                bind::plan_statement(&database, text, types.to_vec(), tables.to_vec()).map(Rc::new)
            }
        };
        let planned = planned.inspect_err(|error| match tables.is_empty() {
            true => {
                self.run.note_failed_plan(&parse::statement_key(text, types), error);
                self.run.account_for(error);
            }
            false => self.run.rely_on_failed_plan(error),
        })?;
        let is_stable = self.function().routine.is_stable;
        if is_stable {
            check_reads_only(planned.plan.as_ref())?;
        }
        self.run.check_asked_for(planned.plan.as_ref(), is_stable)?;
        self.run.note_dynamic(&self.function().routine, &planned);
        self.run.note_dynamic_reads(&planned);
        Ok(planned)
    }

    /// The query of `FOR … IN EXECUTE`, with a frame for it.
    pub(super) async fn loop_query(
        &mut self,
        text: FragmentId,
        arguments: &[FragmentId],
    ) -> Flow<(Rc<Planned>, Frame<'a>)> {
        let (text, values, types, tables) = self.statement_text(text, arguments).await?;
        let [statement] = Vec::from_iter(crate::parse::split(&text))[..] else {
            bail!(INVALID_CURSOR_DEFINITION, "cannot open multi-query plan as cursor")
        };
        let planned = self.plan_dynamic(statement, &types, &tables)?;
        self.run.require(&planned.needs)?;
        self.run.note_uses(&planned.needs);
        let frame = self.run.frame(planned.arguments(values, &self.run.context())?);
        Ok((planned, frame))
    }

    /// Adds a trigger's transition tables to the parameters, where the text cannot name them by number.
    fn pass_transition_tables(
        &self,
        text: &str,
        types: &mut Vec<Type>,
        values: &mut Vec<Value>,
    ) -> Vec<Variable> {
        let is_table = |it: &&Variable| matches!(it.shape, Shape::Table(_)) && !it.name.is_empty();
        let mut tables = Vec::from_iter(self.function().variables.iter().filter(is_table).cloned());
        tables.retain(|_| bind::count_parameters(text) <= types.len());
        for table in &mut tables {
            values.push(self.frame.get(table.slot));
            table.slot = Slot(types.len());
            types.push(Type::TEXT);
        }
        tables
    }

    async fn rows(
        &mut self,
        source: &Source,
        is_cursor: bool,
    ) -> Flow<(Rc<[Column]>, Vec<Vec<Value>>, Unfetched)> {
        match self.outcome(source, is_cursor).await? {
            Some((Outcome { columns: Some(columns), rows, .. }, left)) => Ok((columns, rows, left)),
            _ => Err(has_no_rows().into()),
        }
    }

    /// How rows of these columns go into the targets of a [`Purpose::Receive`].
    pub(super) fn stores(
        &mut self,
        into: FragmentId,
        columns: &Rc<[Column]>,
    ) -> Result<Vec<(Slot, Expr)>> {
        let (mut function, database) = (self.current()?, self.run.database());
        let Purpose::Receive(targets) = &function.program.fragments[into.0].purpose else {
            unreachable!("the parser makes a receiver for these rows")
        };
        if !targets.iter().any(|target| function.variables[target.slot.0].is_record()) {
            let mut binder = Binder::new(&database, Vec::new());
            return compile::stores(&mut binder, &function.variables, targets, columns);
        }
        if function.received.get(&into.0) != Some(columns) {
            function = Function::receiving(&function, &database, into, columns)?;
            self.change_version(function.clone());
        }
        Ok(self.unit(&function, into)?.stores.clone())
    }

    async fn store_first(
        &mut self,
        into: FragmentId,
        columns: &Rc<[Column]>,
        row: Option<&Vec<Value>>,
    ) -> Flow<()> {
        let stores = self.stores(into, columns)?;
        match row {
            Some(row) => self.store(&stores, row).await,
            None => self.store_missing(&stores, columns.len()).await,
        }
    }

    /// Stores the NULLs that stand for no row. Unlike a column's values, they have passed no domain.
    pub(super) async fn store_missing(&self, stores: &[(Slot, Expr)], width: usize) -> Flow<()> {
        let (function, row) = (self.function().clone(), vec![Value::Null; width]);
        for (slot, value) in stores {
            let value = self.run.evaluate(&self.frame, value, &row).await?;
            if let Shape::Scalar(ty) = function.variables[slot.0].shape
                && ty.domain().is_some()
                && value.is_null()
            {
                let null = Typed::new(Expr::NULL, Type::UNKNOWN);
                let check = Binder::new(&self.run.database(), Vec::new()).convert(null, ty)?;
                self.run.evaluate(&self.frame, &check, &[]).await?;
            }
            self.assign(*slot, value)?;
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: &Execute) -> Flow<()> {
        let _statement = self.run.calls.atomic();
        let Some((outcome, _)) = self.outcome(&execute.source, false).await? else { return Ok(()) };
        self.set_row_count(outcome.tag.count());
        let Some(into) = execute.into else { return Ok(()) };
        let Some(columns) = &outcome.columns else {
            bail!(SYNTAX_ERROR, "INTO used with a command that cannot return data")
        };
        if execute.is_strict {
            check_count(outcome.rows.len() as u64, Expected::Strict)?;
        }
        self.store_first(into, columns, outcome.rows.first()).await
    }

    pub(super) async fn return_dynamic(&mut self, source: &Source) -> Flow<()> {
        let (columns, rows, _) = self.rows(source, false).await?;
        let current = self.current()?;
        let routine = &current.routine;
        let (wanted, database) = (routine.columns(), self.run.database());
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
                vec![compile::packed(&mut binder, &columns, only.ty, compile::unchanged)?]
            }
            _ if columns.len() == wanted.len() => given
                .zip(&wanted)
                .zip(columns.iter())
                .map(|((it, to), from)| {
                    // It may be an outer join's NULL.
                    let is_checked = from.ty == to.ty;
                    compile::unchanged(
                        &mut binder,
                        it,
                        if is_checked { to.ty.without_domain() } else { to.ty },
                    )
                })
                .collect::<Result<_>>()?,
            _ => return Err(mismatch().into()),
        };
        for row in &rows {
            let row = self.run.evaluate_all(&self.frame, &values, row).await?;
            self.rare().results.push(row);
        }
        self.set_counters(rows.len() as u64);
        Ok(())
    }

    pub(super) async fn use_cursor(&mut self, variable: Slot, action: &CursorAction) -> Flow<()> {
        if matches!(action, CursorAction::Open { .. }) && self.frame.get(variable).is_null() {
            // The job does not know the session's other cursors, so it cannot count on from them.
            let number = self.run.context().random() >> 16;
            self.frame.set(variable, format!("<unnamed portal {number}>").into());
        }
        let name = self.frame.get(variable);
        let Some(name) = name.as_str() else {
            let variable = &self.function().program.declarations[variable.0].name;
            bail!(NULL_VALUE_NOT_ALLOWED, "cursor variable \"{variable}\" is null")
        };
        let (cursors, opens) = (&self.run.cursors, matches!(action, CursorAction::Open { .. }));
        if !opens
            && cursors.open().get(name).is_err()
            && self.run.backend()?.request.borrow().cursors.count() > 0
        {
            refuse!("using a cursor of an earlier statement in a function");
        }
        match action {
            CursorAction::Open { source, is_forward_only } => {
                let in_use = || error!(DUPLICATE_CURSOR, "cursor \"{name}\" already in use");
                if self.run.session_has_cursor(name) {
                    return Err(in_use().into());
                }
                let (columns, rows, left) = self.rows(source, true).await?;
                let options =
                    CursorOptions { is_forward_only: *is_forward_only, ..Default::default() };
                let mut cursor = Cursor::new(name, columns, options);
                (cursor.rows, cursor.unfetched) = (rows, left);
                cursors.open().add(cursor).map_err(|_| in_use())?;
            }
            CursorAction::Fetch { direction, count, into } => {
                let Some(count) = self.value(*count).await?.as_int() else {
                    bail!(NULL_VALUE_NOT_ALLOWED, "relative or absolute cursor position is null")
                };
                Box::pin(self.run.extend_cursor(name, *direction, count)).await?;
                let (columns, first, count) = {
                    let mut cursors = cursors.open();
                    let cursor = cursors.get(name)?;
                    let columns = cursor.columns.clone();
                    let mut rows = cursor.fetch(*direction, count)?.peekable();
                    let (first, count) = (rows.peek().copied().cloned(), rows.count());
                    self.run.catch_up_with(cursor);
                    (columns, first, count)
                };
                if let Some(into) = into {
                    self.store_first(*into, &columns, first.as_ref()).await?;
                }
                self.set_counters(count as u64);
            }
            CursorAction::Close => cursors.open().close(name)?,
        }
        Ok(())
    }
}

pub(super) fn has_no_rows() -> SqlError {
    error!(INVALID_CURSOR_DEFINITION, "cannot open a statement without rows as cursor")
}
