//! A function's fragments where their code is not enough: when their rights or the schema must be
//! looked at again, and when the general operators run them.

use std::rc::Rc;

use shardline_planner::code::{Expected, Settled};
use shardline_transaction::Call;
use shardline_value::{Result, SqlError, Value};

use super::advance::check_count;
use super::registers::extend;
use super::{Body, Machine};
use crate::catalog::Language;
use crate::execute::{Flow, Row, ShortRow, breathe};
use crate::plan::{Expr, Plan, Slot};
use crate::plpgsql::compile::{Function, Unit};
use crate::plpgsql::program::FragmentId;
use crate::{bail, ddl, refuse};

impl Machine<'_> {
    /// Comes after whatever may have changed the schema, the role or the settings, or opened a cursor.
    #[inline]
    pub(super) fn follow_basis(&mut self) {
        if !self.run.still_has(&self.call.basis, &self.frame) || self.run.cursors.are_in_use() {
            self.call.settled = Settled::NOTHING;
        }
    }

    #[inline(always)]
    pub(super) fn begin_tally(&mut self, fragment: u32, is_tallied: bool) {
        self.end_tally();
        if is_tallied {
            let fragment = &self.function().program.fragments[fragment as usize];
            let (statistics, who) =
                (self.run.engine.statistics(), self.call.basis.role_and_database());
            if let Some(stopwatch) = statistics.count_call(&fragment.bookmark, &fragment.sql, who) {
                self.call.stopwatch = Some(stopwatch);
            }
        }
    }

    #[inline(always)]
    pub(super) fn end_tally(&mut self) {
        if let Some(stopwatch) = &mut self.call.stopwatch {
            stopwatch.rows = self.count;
            self.call.stopwatch = None;
        }
    }

    /// For a fragment that is not settled, or that must pause first.
    pub(super) async fn begin(
        &mut self,
        fragment: u32,
        needs: Settled,
        is_tallied: bool,
    ) -> Flow<()> {
        breathe!(self.run, 0);
        if self.follow_schema()? || self.update_query(FragmentId(fragment as usize))? {
            return Ok(());
        }
        self.unit(self.function(), FragmentId(fragment as usize))?;
        // A use that is audited may be undone and made again, and the log must learn of that.
        if !self.run.is_watched() && !self.run.has_audited() {
            self.call.settled = self.call.settled.with(needs);
        }
        self.begin_tally(fragment, is_tallied);
        self.call.position += 1;
        Ok(())
    }

    /// Compiles the function again if names may now mean something else, and says whether it has.
    pub(super) fn follow_schema(&mut self) -> Result<bool> {
        if self.run.still_has(&self.call.basis, &self.frame) {
            return Ok(false);
        }
        let earlier = std::mem::replace(&mut self.call.basis, self.run.basis());
        let (was, is) = (earlier.scope(), self.call.basis.scope());
        self.call.settled = Settled::NOTHING;
        // PostgreSQL resolves all the names of a function in SQL before it runs any of it.
        let has_moved = match self.function().routine.language {
            Language::PlPgSql => was != is,
            Language::Sql => was.is_replica != is.is_replica,
        };
        if !(self.run.has_outdated(&self.frame) || has_moved) {
            return Ok(false);
        }
        let (function, loops) = (self.function().clone(), self.open_queries());
        let variables = self.frame.registers_mut();
        let origins = &mut self.call.rare.get_or_insert_default().origins;
        let function = self.run.migrate(&function, &earlier.database, variables, loops, origins)?;
        self.change_version(function);
        Ok(true)
    }

    pub(super) fn change_version(&mut self, function: Rc<Function>) {
        self.call.position = function.code.marks[self.mark()];
        self.call.settled = Settled::NOTHING;
        let registers = self.frame.registers_mut();
        registers.truncate(function.variables.len());
        extend(registers, function.code.registers);
        self.call.body = Body::Function(function);
    }

    /// The function as compiled for the schema of this moment.
    pub(super) fn current(&mut self) -> Result<Rc<Function>> {
        self.follow_schema()?;
        Ok(self.function().clone())
    }

    /// Lets a query run that has been outdated, and says whether it was.
    pub(super) fn update_query(&mut self, query: FragmentId) -> Result<bool> {
        if self.function().units[query.0].is_ok() {
            return Ok(false);
        }
        let updated = self.function().updating(&self.run.database(), query)?;
        Ok(updated.map(|it| self.change_version(Rc::new(it))).is_some())
    }

    /// A fragment that is about to run.
    pub(super) fn unit<'f>(
        &self,
        function: &'f Function,
        fragment: FragmentId,
    ) -> Result<&'f Unit> {
        let unit = match &function.units[fragment.0] {
            _ if function.has_mistaken(fragment, &self.frame) => {
                refuse!("a record whose columns depend on the path taken to it")
            }
            Ok(unit) => unit,
            Err(error) => {
                self.run.rely_on_failed_plan(error);
                return Err(error.clone());
            }
        };
        if unit.environment.is_some() || unit.plan.is_some() {
            self.run.check_asked_for(unit.plan.as_ref(), function.routine.is_stable)?;
        }
        if function.must_refuse(unit) {
            check_reads_only(None)?;
        }
        self.run.require(&unit.needs)?;
        self.run.note_uses(&unit.needs);
        self.run.note_needs(&unit.needs);
        self.run.note_policies(unit.plan.as_ref());
        Ok(unit)
    }

    pub(super) fn planned<'f>(
        &self,
        function: &'f Function,
        fragment: FragmentId,
    ) -> Result<(&'f Unit, &'f Plan)> {
        let unit = self.unit(function, fragment)?;
        let no_plan = || SqlError::internal("a statement without a plan was asked for rows");
        Ok((unit, unit.plan.as_ref().ok_or_else(no_plan)?))
    }

    /// The first row, or else NULLs. Counts whether there were none, one, or (if that is asked) two.
    pub(super) async fn first_row(
        &mut self,
        plan: &Plan,
        sent: Option<Call>,
        looks_further: bool,
    ) -> Flow<ShortRow> {
        let (mut first, mut count) = (ShortRow::new(), 0);
        let mut take = |row: &[Value]| {
            if count == 0 {
                first.extend(row.iter().cloned());
            }
            count += 1;
            Ok(looks_further && count < 2)
        };
        match sent {
            Some(call) => Box::pin(self.run.receive(call, plan.width, &mut take)).await?,
            None => self.run.stream(&self.frame, plan, &mut take).await?,
        };
        if count == 0 {
            first.resize(plan.width, Value::Null);
        }
        self.count = count;
        Ok(first)
    }

    /// Each is a statement of its own, and sees what the functions of the earlier ones have written.
    pub(super) async fn in_turn(&mut self, expressions: &[FragmentId]) -> Flow<Row> {
        let mut values = Row::new();
        for &expression in expressions {
            let function = self.current()?;
            let (_, plan) = self.planned(&function, expression)?;
            values.extend(self.first_row(plan, None, true).await?);
            check_count(self.count, Expected::Value)?;
        }
        Ok(values)
    }

    pub(super) async fn value(&mut self, expression: FragmentId) -> Flow<Value> {
        Ok(self.in_turn(&[expression]).await?.pop().unwrap_or(Value::Null))
    }

    pub(super) async fn store(&self, stores: &[(Slot, Expr)], row: &[Value]) -> Flow<()> {
        for (slot, value) in stores {
            self.assign(*slot, self.run.evaluate(&self.frame, value, row).await?)?;
        }
        Ok(())
    }

    pub(super) fn assign(&self, slot: Slot, value: Value) -> Result<()> {
        if value.is_null() {
            self.check_nullable(slot)?;
        }
        self.frame.set(slot, value);
        Ok(())
    }

    pub(super) fn check_nullable(&self, slot: Slot) -> Result<()> {
        let declaration = &self.function().program.declarations[slot.0];
        if declaration.not_null {
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                declaration.name
            );
        }
        Ok(())
    }

    pub(super) fn set_row_count(&self, rows: u64) {
        if let Some((_, row_count)) = self.function().program.counters {
            self.frame.set(row_count, Value::Int(rows as i64));
        }
    }

    pub(super) fn set_counters(&self, rows: u64) {
        if let Some((found, _)) = self.function().program.counters {
            self.frame.set(found, (rows > 0).into());
        }
        self.set_row_count(rows);
    }

    pub(super) async fn define(&mut self, statement: FragmentId) -> Flow<()> {
        let function = self.function();
        let environment = self.unit(function, statement)?.environment.as_deref();
        let sql = &function.program.fragments[statement.0].sql;
        let tag = ddl::run(self.run, sql, environment.map(|it| (it, &self.frame))).await?;
        self.set_row_count(tag.count());
        Ok(())
    }

    pub(super) async fn return_query(&mut self, query: FragmentId) -> Flow<()> {
        let function = self.function().clone();
        let (_, plan) = self.planned(&function, query)?;
        let results = &mut self.call.rare.get_or_insert_default().results;
        let earlier = results.len();
        self.run.stream(&self.frame, plan, &mut |row| results.keep(row)).await?;
        let count = results.len() - earlier;
        self.set_counters(count as u64);
        Ok(())
    }
}

/// A statement without a plan changes the schema.
pub(super) fn check_reads_only(plan: Option<&Plan>) -> Result<()> {
    if plan.is_none_or(Plan::writes_or_locks) {
        bail!(FEATURE_NOT_SUPPORTED, "a write is not allowed in a non-volatile function");
    }
    Ok(())
}
