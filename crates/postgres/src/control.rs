//! The statements that concern the session and its transaction, and touch no rows.

use std::rc::Rc;

use shardline_sql::{
    Assignment, Column, Control, Modes, Query, Scopes, Sequences, Statement, boolean, on_or_off,
};
use shardline_value::{Cast, Coercion, Result, SqlError, SqlState, Type, Value};

use crate::batch::{Then, outcome_of};
use crate::commit::ROUND_TRIPS;
use crate::connection::{Connection, Handled};
use crate::link::Watch;
use crate::refusal;
use crate::results::{Ending, Pending, Remainder, Shape, Sink};
use crate::wire::Status;

impl Connection<'_> {
    pub async fn control(&mut self, control: &Control, shape: Shape) -> Handled {
        // What cannot be taken back must wait to see whether the statements before it succeed.
        if !matches!(
            control,
            Control::Begin { modes: Modes { read_only: None, deferrable: None, .. }, .. }
                | Control::Commit { .. }
                | Control::Execute { .. }
        ) {
            self.run_batch(Then::Continue).await?;
        }
        // One message may have thousands of these, and none of them waits.
        shardline_fiber::step(256);
        let tag = match control {
            Control::Begin { modes, is_start } => {
                self.begin(modes)?;
                if *is_start { "START TRANSACTION" } else { "BEGIN" }
            }
            Control::Commit { chain } if self.transaction.status != Status::Failed => {
                let next = self.leave_block("COMMIT", *chain)?;
                self.commit().await?;
                next.map_or(Ok(()), |modes| self.begin(&modes))?;
                "COMMIT"
            }
            Control::Commit { chain } | Control::Rollback { chain } => {
                let next = self.leave_block("ROLLBACK", *chain)?;
                self.roll_back();
                next.map_or(Ok(()), |modes| self.begin(&modes))?;
                "ROLLBACK"
            }
            Control::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => self.release(name).map(|()| "RELEASE")?,
            Control::RollbackTo(name) => self.roll_back_to(name).map(|()| "ROLLBACK")?,
            Control::SetTransaction(modes) => self.set_modes(modes).map(|()| "SET")?,
            Control::SetSnapshot(name) => self.import_snapshot(name).await.map(|()| "SET")?,
            Control::SetSessionCharacteristics(modes) => {
                self.set_defaults(modes).map(|()| "SET")?
            }
            Control::Set { name, value, local } => {
                if *local && !self.transaction.is_open() && !self.transaction.has_several {
                    let message = "SET LOCAL can only be used in transaction blocks";
                    self.warn(SqlState::NO_ACTIVE_SQL_TRANSACTION, message);
                }
                self.set(name, value.as_deref(), *local).await.map(|()| "SET")?
            }
            Control::Reset(Some(name)) => self.set(name, None, false).await.map(|()| "RESET")?,
            Control::Reset(None) => {
                self.change_settings().assign(&Assignment::ResetAll, false).map(|()| "RESET")?
            }
            Control::Show(name) => return self.show(name, shape).await,
            Control::Prepare { name, declaration, query } => {
                let mut types = Vec::new();
                if let Some(declaration) = declaration {
                    let (catalog, engine) = (self.current_catalog().await?, &self.frontend.engine);
                    types = engine.declared_types(&catalog, &self.settings.current, declaration)?;
                }
                let parsed = self.analyze(Some(Statement::Query(query.clone())), types);
                let parsed = parsed.await?;
                self.statements.add(name, parsed.into(), &self.retained).map(|()| "PREPARE")?
            }
            Control::Execute { name, arguments } => {
                return self.execute_named(name, arguments, shape).await;
            }
            Control::Deallocate(Some(name)) => {
                self.statements.get(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            Control::Deallocate(None) => {
                self.statements.remove_named();
                "DEALLOCATE ALL"
            }
            Control::DiscardAll => self.discard_all().await.map(|()| "DISCARD ALL")?,
            // Plans belong to nodes, and are never out of date.
            Control::DiscardPlans => "DISCARD PLANS",
            Control::DiscardSequences => {
                self.sequences = Sequences::default();
                "DISCARD SEQUENCES"
            }
        };
        self.link.output.complete(tag);
        Ok(())
    }

    fn begin(&mut self, modes: &Modes) -> Result<()> {
        if self.transaction.status == Status::InBlock {
            self.warn(
                SqlState::ACTIVE_SQL_TRANSACTION,
                "there is already a transaction in progress",
            );
        }
        self.set_modes(modes)?;
        self.transaction.status = Status::InBlock;
        self.context(); // Fixes the value of `now()`.
        Ok(())
    }

    /// Returns the modes of the next block, if one is chained to this.
    fn leave_block(&mut self, command: &str, chain: bool) -> Result<Option<Modes>> {
        if chain {
            self.transaction.require_block(&format!("{command} AND CHAIN"))?;
        } else if self.transaction.status == Status::Idle {
            self.warn(SqlState::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
        let (read_only, deferrable) = (Some(self.modes().read_only), Some(self.modes().deferrable));
        Ok(chain.then_some(Modes { isolation: None, read_only, deferrable }))
    }

    /// Whichever isolation level is asked for, serializable is given.
    fn set_modes(&mut self, wanted: &Modes) -> Result<()> {
        let mut modes = self.modes();
        let is_late = self.transaction.has_statements || self.transaction.has_savepoints();
        let too_late = |what| {
            let message = format!("{what} must be set before any query");
            Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message))
        };
        if is_late && wanted.read_only == Some(false) && modes.read_only {
            return too_late("transaction read-write mode");
        } else if is_late && wanted.deferrable.is_some() {
            return too_late("transaction deferrable mode");
        }
        modes.may_write_later |= is_late && !modes.read_only;
        modes.read_only = wanted.read_only.unwrap_or(modes.read_only);
        modes.deferrable = wanted.deferrable.unwrap_or(modes.deferrable);
        self.transaction.modes = Some(modes);
        Ok(())
    }

    fn set_defaults(&mut self, modes: &Modes) -> Result<()> {
        for (name, value) in [
            ("default_transaction_read_only", modes.read_only),
            ("default_transaction_deferrable", modes.deferrable),
        ] {
            if let Some(value) = value {
                self.change_settings()
                    .assign(&Assignment::new(name, Some(on_or_off(value)))?, false)?;
            }
        }
        Ok(())
    }

    /// A value of none stands for DEFAULT.
    async fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let flag = || boolean(name, value.unwrap_or("off")).map(Some);
        let assignment = match name {
            "transaction_read_only" => {
                return self.set_modes(&Modes { read_only: flag()?, ..Modes::default() });
            }
            "transaction_deferrable" => {
                return self.set_modes(&Modes { deferrable: flag()?, ..Modes::default() });
            }
            "role" if value.is_none() => self.initial_settings.restoration(name),
            "session_authorization" if value.is_none() => Assignment::User(None),
            _ if Assignment::depends_on_roles(name) => {
                // A snapshot's own catalog has the rights that have been revoked since.
                let catalog = match &self.transaction.block {
                    Some(block) if block.reads_snapshot() => self.fresh_catalog().await?,
                    _ => self.current_catalog().await?,
                };
                self.frontend.engine.assignment(&catalog, &self.settings.current, name, value)?
            }
            _ => Assignment::new(name, value)?,
        };
        self.change_settings().assign(&assignment, local)
    }

    pub fn change_settings(&mut self) -> &mut Scopes {
        // A new default is for later transactions.
        self.transaction.modes = Some(self.modes());
        self.transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        &mut self.settings
    }

    pub fn show_columns(&self, name: &str) -> Rc<[Column]> {
        let names = match name {
            "all" => vec!["name", "setting", "description"],
            _ => vec![
                self.settings
                    .current
                    .show(name, self.modes())
                    .map_or(name, |(spelling, _)| spelling),
            ],
        };
        names.into_iter().map(|name| Column { name: name.to_owned(), ty: Type::TEXT }).collect()
    }

    async fn show(&mut self, name: &str, shape: Shape) -> Handled {
        let settings = &self.settings.current;
        let rows = match name {
            "all" => {
                let row = |(name, value): (&str, &str)| vec![name.into(), value.into(), "".into()];
                settings.all(self.modes()).into_iter().map(row).collect()
            }
            _ => vec![vec![settings.show(name, self.modes())?.1.into()]],
        };
        let remainder = Remainder::new(rows, Ending::Show);
        self.write_rows(shape, Some(self.show_columns(name)), remainder).await
    }

    async fn execute_named(&mut self, name: &str, arguments: &Query, shape: Shape) -> Handled {
        let parsed = self.statements.get(name)?.clone();
        let Some(prepared) = &parsed.prepared else {
            return Err(SqlError::unsupported("EXECUTE of a statement other than a query").into());
        };
        let waiting = self.waiting_settings_use();
        if waiting.changes
            || self.batch.changes_schema
            || waiting.may_change && prepared.parameters().iter().any(|ty| ty.depends_on_settings())
            || self.must_run_batch_before(prepared.query())
        {
            self.run_batch(Then::Continue).await?;
        }
        let arguments = self.evaluate(arguments).await?;
        if arguments.len() != prepared.parameters().len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
        }
        let context = self.context();
        let values =
            arguments.into_iter().zip(prepared.parameters()).map(|((value, from), &ty)| {
                // A quoted literal has come back as text, and may stand for any type.
                let from = if from == Type::TEXT { Type::UNKNOWN } else { from };
                let cast = Cast::find(from, ty, Coercion::Assignment).ok_or_else(|| {
                    let message =
                        format!("parameter of type {from} cannot be coerced to type {ty}");
                    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                })?;
                cast.apply(value, &context)
            });
        let values = values.collect::<Result<Vec<Value>>>();
        if let Err(error) = &values {
            self.note_unread_value(prepared.query(), prepared.parameters(), error).await?;
        }
        let values = values?;

        let columns = prepared.columns().cloned();
        match (&shape.described, &columns) {
            (None, Some(columns)) => {
                self.link.output.row_description(columns, prepared.origins(), &shape.formats)
            }
            (described, _) if *described != columns => {
                return Err(SqlError::result_type_changed().into());
            }
            _ => {}
        }
        self.call(prepared, values, Shape { described: columns, ..shape });
        Ok(())
    }

    /// The one row of a query. Constants need no step, so their transaction can still go whole.
    async fn evaluate(&mut self, query: &Query) -> Handled<Vec<(Value, Type)>> {
        let catalog = self.transaction.catalog().unwrap_or_else(|| self.frontend.client.catalog());
        let context = self.context();
        let settings = &self.settings.current;
        let find = || self.frontend.engine.constant_row(&catalog, settings, query, &context);
        if let Some(row) = self.alarm.during(settings.statement_timeout, find) {
            return Ok(row);
        }
        let (prepared, pending) = (self.prepare(query, &[]).await?, Pending::default());
        self.defer(Sink::Pending(pending.clone())).push_prepared(&prepared, Vec::new());
        self.run_batch(Then::Continue).await?;
        let row = pending.take().and_then(|mut result| result.rows.next()).unwrap_or_default();
        let types = prepared.columns().into_iter().flat_map(|all| all.iter().map(|it| it.ty));
        Ok(row.into_iter().zip(types).collect())
    }

    async fn discard_all(&mut self) -> Result<()> {
        if self.transaction.is_open() || self.transaction.has_several {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if let Some(request) = self.frontend.sessions.discard_temporary(&self.settings.current) {
            let settings = &self.settings.current;
            let mut watch = Watch::new(self.link, &self.backend, settings.statement_timeout);
            let lock_timeout = settings.lock_timeout.map(|limit| limit + ROUND_TRIPS);
            outcome_of(request, watch.limit(lock_timeout)).await?.map_err(refusal::failed)?;
        }
        self.settings.discard(self.initial_settings.clone());
        self.sequences = Sequences::default();
        self.backend.discard();
        self.statements.remove_named();
        self.portals.clear();
        self.cursors.take_all();
        Ok(())
    }
}
