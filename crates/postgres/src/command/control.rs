//! The statements that concern the session and its transaction, and touch no rows.

use std::vec;

use shardline_sql::{Assignment, Control, Modes, Query, Sequences, Statement, boolean};
use shardline_value::{
    Cast, Coercion, Result, SqlError, SqlState, Type, Value, quote_identifier, quote_literal,
};

use super::cursors::finish_held_cursors;
use super::prepare::{analyze, prepare};
use crate::dispatch::{ROUND_TRIPS, Then, outcome_of};
use crate::pipeline::Pipeline;
use crate::refusal;
use crate::replication::snapshot::import_snapshot;
use crate::results::{Ending, Pending, Remainder, Shape, Sink};
use crate::session::transaction::CommitState;
use crate::stop::{Handled, finish};
use crate::watch::Watch;
use crate::wire::Status;

pub async fn control_command(
    pipeline: &mut Pipeline<'_>,
    control: &Control,
    shape: Shape,
) -> Handled {
    // What cannot be taken back must wait to see whether the statements before it succeed.
    if !matches!(
        control,
        Control::Begin { modes: Modes { read_only: None, deferrable: None, .. }, .. }
            | Control::Commit { .. }
            | Control::Execute { .. }
    ) {
        pipeline.run_batch(Then::Continue).await?;
    }
    // One message may have thousands of these, and none of them waits.
    shardline_fiber::step(256);
    let tag = match control {
        Control::Begin { modes, is_start } => {
            begin(pipeline, modes)?;
            if *is_start { "START TRANSACTION" } else { "BEGIN" }
        }
        Control::Commit { chain } if pipeline.session.transaction.status != Status::Failed => {
            let next = leave_block(pipeline, "COMMIT", *chain)?;
            let is_part = pipeline.session.transaction.has_statements;
            commit(pipeline).await?;
            pipeline.session.parts.ended += u64::from(is_part);
            pipeline.session.parts.has_committed |= is_part;
            next.map_or(Ok(()), |modes| begin(pipeline, &modes))?;
            "COMMIT"
        }
        Control::Commit { chain } | Control::Rollback { chain } => {
            let next = leave_block(pipeline, "ROLLBACK", *chain)?;
            pipeline.session.parts.ended += u64::from(pipeline.session.transaction.has_statements);
            pipeline.session.roll_back();
            next.map_or(Ok(()), |modes| begin(pipeline, &modes))?;
            "ROLLBACK"
        }
        Control::Savepoint(name) => pipeline.session.savepoint(name).map(|()| "SAVEPOINT")?,
        Control::Release(name) => pipeline.session.release(name).map(|()| "RELEASE")?,
        Control::RollbackTo(name) => roll_back_to(pipeline, name).await.map(|()| "ROLLBACK")?,
        Control::SetTransaction(modes) => pipeline.session.set_modes(modes).map(|()| "SET")?,
        Control::SetSnapshot(name) => import_snapshot(pipeline, name).await.map(|()| "SET")?,
        Control::SetSessionCharacteristics(modes) => {
            pipeline.session.set_defaults(modes).map(|()| "SET")?
        }
        Control::Set { name, value, local } => {
            if *local
                && !pipeline.session.transaction.is_open()
                && !pipeline.session.transaction.has_several
            {
                let message = "SET LOCAL can only be used in transaction blocks";
                pipeline.answers().warn(SqlState::NO_ACTIVE_SQL_TRANSACTION, message);
            }
            let outcome = set(pipeline, name, value.as_deref(), *local).await;
            if let (Err(error), Some(value)) = (&outcome, value)
                && Assignment::depends_on_roles(name)
                && error.code == SqlState::INVALID_PARAMETER_VALUE
            {
                Box::pin(note_missing_role(pipeline, value)).await?;
            }
            outcome.map(|()| "SET")?
        }
        Control::Reset(Some(name)) => set(pipeline, name, None, false).await.map(|()| "RESET")?,
        Control::Reset(None) => pipeline
            .session
            .change_settings()
            .assign(&Assignment::ResetAll, false)
            .map(|()| "RESET")?,
        Control::Show(name) => return show(pipeline, name, shape).await,
        Control::Prepare { name, declaration, query } => {
            let mut types = Vec::new();
            if let Some(declaration) = declaration {
                let (catalog, engine) = (
                    pipeline.dispatch().current_catalog().await?,
                    &pipeline.session.frontend.engine,
                );
                types = engine.declared_types(
                    &catalog,
                    &pipeline.session.settings.current,
                    declaration,
                )?;
            }
            let parsed = analyze(pipeline, Some(Statement::Query(query.clone())), types);
            let parsed = parsed.await?;
            pipeline
                .session
                .statements
                .add(name, parsed.into(), &pipeline.session.retained)
                .map(|()| "PREPARE")?
        }
        Control::Execute { name, arguments } => {
            return execute_named(pipeline, name, arguments, shape).await;
        }
        Control::Deallocate(Some(name)) => {
            pipeline.session.statements.get(name)?;
            pipeline.session.statements.remove(name);
            "DEALLOCATE"
        }
        Control::Deallocate(None) => {
            pipeline.session.statements.remove_named();
            "DEALLOCATE ALL"
        }
        Control::DiscardAll => discard_all(pipeline).await.map(|()| "DISCARD ALL")?,
        // Plans belong to nodes, and are never out of date.
        Control::DiscardPlans => "DISCARD PLANS",
        Control::DiscardSequences => {
            pipeline.session.sequences = Sequences::default();
            "DISCARD SEQUENCES"
        }
    };
    pipeline.link.output.complete_with(tag, None);
    Ok(())
}

fn begin(pipeline: &mut Pipeline, modes: &Modes) -> Result<()> {
    if pipeline.session.transaction.status == Status::InBlock {
        pipeline
            .answers()
            .warn(SqlState::ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    pipeline.session.set_modes(modes)?;
    pipeline.session.transaction.status = Status::InBlock;
    pipeline.session.times(); // Fixes the value of `now()`.
    Ok(())
}

/// Returns the modes of the next block, if one is chained to this.
fn leave_block(pipeline: &mut Pipeline, command: &str, chain: bool) -> Result<Option<Modes>> {
    if chain {
        pipeline.session.transaction.require_block(&format!("{command} AND CHAIN"))?;
    } else if pipeline.session.transaction.status == Status::Idle {
        pipeline
            .answers()
            .warn(SqlState::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    let (read_only, deferrable) =
        (Some(pipeline.session.modes().read_only), Some(pipeline.session.modes().deferrable));
    Ok(chain.then_some(Modes { isolation: None, read_only, deferrable }))
}

/// Runs what has been gathered and, unless the client has opened a block, commits.
#[inline(always)]
pub fn sync(pipeline: &mut Pipeline<'_>) -> impl Future<Output = Handled> {
    let is_implicit = pipeline.session.transaction.status == Status::Idle;
    run_and(pipeline, if is_implicit { Then::Commit } else { Then::Continue })
}

pub fn commit(pipeline: &mut Pipeline<'_>) -> impl Future<Output = Handled> {
    run_and(pipeline, Then::Commit)
}

#[inline(always)]
async fn run_and(pipeline: &mut Pipeline<'_>, then: Then) -> Handled {
    if then == Then::Commit {
        pipeline.session.transaction.commit = CommitState::Requested;
        let cursors = &pipeline.session.cursors;
        if cursors.count() > 0 && cursors.held_and_suspended().is_some() {
            Box::pin(finish_held_cursors(pipeline)).await?;
        }
    }
    pipeline.run_batch(then).await?;
    if then == Then::Commit {
        pipeline.session.committed();
    }
    Ok(())
}

/// A block that can go on from a savepoint has read that there is no such role.
async fn note_missing_role(pipeline: &mut Pipeline<'_>, role: &str) -> Handled {
    let lookup =
        format!("SELECT pg_catalog.to_regrole({})", quote_literal(&quote_identifier(role)));
    match &pipeline.session.frontend.engine.parse(&lookup)?[..] {
        [Statement::Query(query)] if pipeline.session.transaction.has_savepoints() => {
            evaluate(pipeline, query).await.map(drop)
        }
        _ => Ok(()),
    }
}

/// A value of none stands for DEFAULT.
async fn set(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    value: Option<&str>,
    local: bool,
) -> Result<()> {
    let flag = || boolean(name, value.unwrap_or("off")).map(Some);
    let assignment = match name {
        "transaction_read_only" => {
            return pipeline.session.set_modes(&Modes { read_only: flag()?, ..Modes::default() });
        }
        "transaction_deferrable" => {
            return pipeline.session.set_modes(&Modes { deferrable: flag()?, ..Modes::default() });
        }
        "role" if value.is_none() => pipeline.session.initial_settings.restoration(name),
        "session_authorization" if value.is_none() => Assignment::User(None),
        _ if Assignment::depends_on_roles(name) => {
            // A snapshot's own catalog has the rights that have been revoked since.
            let catalog = match &pipeline.session.transaction.block {
                Some(block) if block.reads_snapshot() => {
                    pipeline.dispatch().fresh_catalog().await?
                }
                _ => pipeline.dispatch().current_catalog().await?,
            };
            pipeline.session.frontend.engine.assignment(
                &catalog,
                &pipeline.session.settings.current,
                name,
                value,
            )?
        }
        _ => {
            shardline_sql::check_as_expiry(name)?;
            shardline_sql::check_snapshot_tables((name, value), local)?;
            Assignment::new(name, value)?
        }
    };
    pipeline.session.change_settings().assign(&assignment, local)
}

async fn show(pipeline: &mut Pipeline<'_>, name: &str, shape: Shape) -> Handled {
    let settings = &pipeline.session.settings.current;
    let rows = match name {
        "all" => {
            let row = |(name, value): (&str, &str)| vec![name.into(), value.into(), "".into()];
            settings.all(pipeline.session.modes()).into_iter().map(row).collect()
        }
        _ => vec![vec![settings.show(name, pipeline.session.modes())?.1.into()]],
    };
    let remainder = Remainder::new(rows, Ending::Show);
    let columns = pipeline.session.show_columns(name);
    finish!(pipeline.answers().write_rows(&shape, Some(columns), remainder))
}

async fn execute_named(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    arguments: &Query,
    shape: Shape,
) -> Handled {
    let parsed = pipeline.session.statements.get(name)?.clone();
    let Some(prepared) = &parsed.prepared else {
        return Err(SqlError::unsupported("EXECUTE of a statement other than a query").into());
    };
    let waiting = pipeline.batch.settings_use(&pipeline.session);
    if waiting.changes
        || pipeline.batch.changes_schema
        || waiting.may_change && prepared.parameters().iter().any(|ty| ty.depends_on_settings())
        || pipeline.batch.must_run_before(&pipeline.session, prepared.query())
    {
        pipeline.run_batch(Then::Continue).await?;
    }
    let arguments = evaluate(pipeline, arguments).await?;
    if arguments.len() != prepared.parameters().len() {
        let message = format!("wrong number of parameters for prepared statement \"{name}\"");
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
    }
    let context = pipeline.session.context();
    let values = arguments.into_iter().zip(prepared.parameters()).map(|((value, from), &ty)| {
        // A quoted literal has come back as text, and may stand for any type.
        let from = if from == Type::TEXT { Type::UNKNOWN } else { from };
        let cast = Cast::find(from, ty, Coercion::Assignment).ok_or_else(|| {
            let message = format!("parameter of type {from} cannot be coerced to type {ty}");
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        })?;
        cast.apply(value, &context)
    });
    let values = values.collect::<Result<Vec<Value>>>();
    if let Err(error) = &values {
        pipeline.note_unread_value(prepared.query(), prepared.parameters(), error).await?;
    }
    let values = values?;

    let columns = prepared.columns().cloned();
    match (&shape.described, &columns) {
        (None, Some(columns)) => {
            pipeline.link.output.row_description(columns, prepared.origins(), &shape.formats)
        }
        (described, _) if *described != columns => {
            return Err(SqlError::result_type_changed().into());
        }
        _ => {}
    }
    pipeline.call(prepared, values, Shape { described: columns, ..shape });
    Ok(())
}

/// The one row of a query. Constants need no step, so their transaction can still go whole.
async fn evaluate(pipeline: &mut Pipeline<'_>, query: &Query) -> Handled<Vec<(Value, Type)>> {
    let catalog = pipeline
        .session
        .transaction
        .catalog()
        .unwrap_or_else(|| pipeline.session.frontend.client.catalog());
    let context = pipeline.session.context();
    let settings = &pipeline.session.settings.current;
    let find =
        || pipeline.session.frontend.engine.constant_row(&catalog, settings, query, &context);
    if let Some(row) = pipeline.session.alarm.during(settings.statement_timeout, find) {
        return Ok(row);
    }
    let (prepared, pending) = (prepare(pipeline, query, &[]).await?, Pending::default());
    pipeline.defer(Sink::Pending(pending.clone())).push_prepared(&prepared, Vec::new());
    pipeline.run_batch(Then::Continue).await?;
    let row = pending.take().and_then(|mut result| result.rows.next()).unwrap_or_default();
    let types = prepared.columns().into_iter().flat_map(|all| all.iter().map(|it| it.ty));
    Ok(row.into_iter().zip(types).collect())
}

async fn discard_all(pipeline: &mut Pipeline<'_>) -> Result<()> {
    if pipeline.session.transaction.is_open() || pipeline.session.transaction.has_several {
        let message = "DISCARD ALL cannot run inside a transaction block";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    if let Some(request) =
        pipeline.session.frontend.sessions.discard_temporary(&pipeline.session.settings.current)
    {
        let settings = &pipeline.session.settings.current;
        let mut watch =
            Watch::new(pipeline.link, &pipeline.session.backend, settings.statement_timeout);
        let lock_timeout = settings.lock_timeout.map(|limit| limit + ROUND_TRIPS);
        outcome_of(request, watch.limit(lock_timeout), &mut Default::default())
            .await?
            .map_err(refusal::failed)?;
    }
    pipeline.session.settings.discard(pipeline.session.initial_settings.clone());
    pipeline.session.sequences = Sequences::default();
    pipeline.session.backend.discard();
    pipeline.session.statements.remove_named();
    pipeline.session.portals.clear();
    pipeline.session.cursors.take_all();
    Ok(())
}

/// Tells the partitions at once, so that they let the readers of those rows in.
async fn roll_back_to(pipeline: &mut Pipeline<'_>, name: &str) -> Result<()> {
    pipeline.session.roll_back_to(name)?;
    if pipeline.session.transaction.block.as_ref().is_some_and(|it| it.has_unsent_rollback()) {
        pipeline.dispatch().current_catalog().await?;
    }
    Ok(())
}
