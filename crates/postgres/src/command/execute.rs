//! Describe, Execute and Close.

use std::mem::replace;
use std::rc::Rc;

use shardline_sql::{Control, Prepared, Statement, Tag};
use shardline_value::{Result, SqlError, Value};

use super::control::control_command;
use super::copy::{copy_command, may_read_in_pages};
use super::cursors::cursor_command;
use super::suspend::{resume, start_portals_before};
use crate::clock;
use crate::dispatch::Then;
use crate::pipeline::Pipeline;
use crate::results::{Pending, Shape};
use crate::retained::check_room_for_rows;
use crate::session::portals::{PortalState, cannot_run};
use crate::session::statements::Parsed;
use crate::stop::{Handled, Started, finish, later};
use crate::wire::{Formats, Signal, Status, Target};

pub fn describe(pipeline: &mut Pipeline, target: Target) -> Result<()> {
    let output = &mut pipeline.link.output;
    let (parsed, formats) = match target {
        Target::Statement(name) => {
            let parsed = pipeline.session.statements.get(name)?;
            output.parameter_description(&parsed.parameters);
            (parsed, &Formats::TEXT)
        }
        Target::Portal(name)
            if !name.is_empty()
                && let Ok(cursor) = pipeline.session.cursors.get(name) =>
        {
            output.row_description(&cursor.columns, &[], &Formats::TEXT);
            return Ok(());
        }
        Target::Portal(name) => {
            let portal = pipeline.session.portals.get(name)?;
            (&portal.parsed, &portal.formats)
        }
    };
    let origins = parsed.prepared.as_ref().map_or(&[][..], Prepared::origins);
    match &parsed.columns {
        Some(columns) => output.row_description(columns, origins, formats),
        None => output.signal(Signal::NoData),
    }
    Ok(())
}

pub async fn execute_at_once(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    limit: Option<usize>,
) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    let mut handled = finish!(execute(pipeline, name, limit));
    if handled.is_ok() {
        handled = pipeline.run_batch(Then::Continue).await;
    }
    if let (Err(_), Ok(portal)) = (&handled, pipeline.session.portals.get(name)) {
        portal.state = PortalState::Failed;
    }
    handled
}

pub fn execute<'p>(
    pipeline: &'p mut Pipeline<'_>,
    name: &'p str,
    limit: Option<usize>,
) -> Started<'p> {
    pipeline.session.statements.is_unnamed_fresh &= name.is_empty();
    let is_first = pipeline.batch.is_empty() && pipeline.session.portals.unstarted.is_empty();
    let portal = pipeline.session.portals.get(name)?;
    let parsed = portal.parsed.clone();
    let Some(statement) = &parsed.statement else {
        pipeline.link.output.signal(Signal::EmptyQuery);
        return Ok(None);
    };
    pipeline.session.backend.report_query(&parsed.text, clock::timestamp());
    pipeline.session.transaction.allow(statement)?;
    pipeline.session.transaction.allow_lock(statement)?;

    // The batch takes over its values.
    portal.charge.take_if(|_| name.is_empty());
    match (replace(&mut portal.state, PortalState::Finished), statement, limit) {
        // No other statement or portal can have to run before it.
        (PortalState::Bound(values), Statement::Query(_), None) if is_first && name.is_empty() => {
            let (described, formats) = (parsed.columns.clone(), portal.formats.clone());
            pipeline.call(parsed.query(), values, Shape { described, formats, limit: None });
            Ok(None)
        }
        (state, ..) => execute_from(pipeline, name, limit, parsed, state),
    }
}

#[inline(never)]
fn execute_from<'p>(
    pipeline: &'p mut Pipeline<'_>,
    name: &'p str,
    limit: Option<usize>,
    parsed: Rc<Parsed>,
    state: PortalState,
) -> Started<'p> {
    let portal = pipeline.session.portals.get(name)?;
    let wanted = limit.unwrap_or(usize::MAX);
    let limit = match &state {
        PortalState::Fetching(pending) => Some((wanted, pending.clone())),
        PortalState::Bound(_) | PortalState::Unread(_) if parsed.columns.is_some() => {
            limit.map(|limit| (limit, Pending::default()))
        }
        _ => None,
    };
    if let Some((_, pending)) = &limit {
        portal.state = PortalState::Fetching(pending.clone());
    }
    let shape = Shape { described: parsed.columns.clone(), formats: portal.formats.clone(), limit };

    if !name.is_empty() {
        pipeline.session.portals.unstarted.remove(name);
    }
    if matches!(state, PortalState::Bound(_) | PortalState::Unread(_))
        && pipeline.session.portals.has_unstarted()
    {
        return later(async move {
            start_portals_before(pipeline, parsed.statement()).await?;
            finish!(run_in_turn(pipeline, name, parsed, state, shape))
        });
    }
    run_in_turn(pipeline, name, parsed, state, shape)
}

/// First runs the waiting statements, if this one cannot share their batch.
fn run_in_turn<'p>(
    pipeline: &'p mut Pipeline<'_>,
    name: &'p str,
    parsed: Rc<Parsed>,
    state: PortalState,
    shape: Shape,
) -> Started<'p> {
    let Pipeline { session, batch, .. } = pipeline;
    let must_run = !batch.is_empty()
        && parsed.prepared.as_ref().is_some_and(|it| batch.must_run_before(session, it.query()));
    pipeline.after_batch_if(must_run, move |pipeline| {
        // It may be suspended, and keep all the rows of its source.
        if shape.limit.is_some() && parsed.prepared.as_ref().is_some_and(|it| it.calls_for_each_row)
        {
            check_room_for_rows()?;
        }
        match (state, parsed.statement()) {
            (PortalState::Unread(values), _) => {
                call_to_limit(pipeline, &parsed.uninferred(), values, shape)
            }
            (PortalState::Bound(values), Statement::Query(_)) => {
                call_to_limit(pipeline, parsed.query(), values, shape)
            }
            (state, _) => return later(run_here(pipeline, name, parsed, state, shape)),
        }
        Ok(None)
    })
}

/// Executes a portal that has no query to add to the batch.
async fn run_here(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    parsed: Rc<Parsed>,
    state: PortalState,
    shape: Shape,
) -> Handled {
    match (state, parsed.statement()) {
        (PortalState::Bound(_), Statement::Copy(copy)) => copy_command(pipeline, copy).await,
        (PortalState::Bound(values), Statement::Cursor(command)) => {
            let bound = parsed.prepared.clone().map(|prepared| (prepared, values));
            Box::pin(cursor_command(pipeline, command, bound, shape)).await
        }
        (PortalState::Bound(_), Statement::Control(control)) => {
            control_command(pipeline, control, shape).await
        }
        (PortalState::Fetching(pending), _) => {
            let wanted = shape.limit.as_ref().map_or(usize::MAX, |(limit, _)| *limit);
            pipeline.run_batch(Then::Continue).await?;
            let mut remainder = pending.take().ok_or_else(|| cannot_run(name))?;
            if remainder.rows.len() > 0 || remainder.unfetched().suspended.is_some() {
                remainder.unfetched().check_settings(&pipeline.session.settings.current)?;
            }
            let lacking = wanted.saturating_sub(remainder.rows.len());
            if let Some(suspended) = remainder.unfetched().suspended.take_if(|_| lacking > 0) {
                remainder.unfetched().drawn.pass(&mut pipeline.session.sequences)?;
                let more = Box::pin(resume(pipeline, suspended, lacking)).await?;
                remainder.rows = Vec::from_iter(remainder.rows.chain(more.rows)).into_iter();
                (remainder.unfetched, remainder.charge) = (more.unfetched, None);
            }
            if remainder.rows.len() > 0 {
                remainder.unfetched().drawn.check_current()?;
            }
            finish!(pipeline.answers().write_rows(&shape, None, remainder))
        }
        (PortalState::Finished, _) if parsed.columns.is_some() => {
            let tag = tag_without_rows(pipeline, &parsed);
            pipeline.link.output.complete(tag);
            Ok(())
        }
        (PortalState::Failing(error), _) => {
            pipeline.session.portals.get(name)?.state = PortalState::Failed;
            Err(error)?
        }
        (PortalState::Overtaken, _) => {
            pipeline.session.portals.get(name)?.state = PortalState::Failed;
            let what = "a write between the Bind and the Execute of a SELECT that has effects";
            Err(SqlError::unsupported(what))?
        }
        _ => Err(cannot_run(name))?,
    }
}

/// What a portal says if it is executed again after its last row.
fn tag_without_rows(pipeline: &Pipeline, parsed: &Parsed) -> Tag {
    let prepared = match &parsed.statement {
        Some(Statement::Cursor(_)) => return "FETCH 0".into(),
        Some(Statement::Control(Control::Show(_))) => return "SHOW".into(),
        Some(Statement::Control(Control::Execute { name, .. })) => {
            pipeline.session.statements.get(name).ok().and_then(|it| it.prepared.as_ref())
        }
        _ => parsed.prepared.as_ref(),
    };
    prepared.map_or(Tag::Select(0), |it| it.tag.clone())
}

/// The same for a portal's own query, which stops at the limit. That of an `EXECUTE` does not.
fn call_to_limit(pipeline: &mut Pipeline, prepared: &Prepared, values: Vec<Value>, shape: Shape) {
    let limit = shape.limit.as_ref().map(|(limit, _)| *limit);
    pipeline.call(prepared, values, shape);
    let may_see_set = prepared.uses_session && pipeline.session.transaction.status != Status::Idle;
    let has_pages = prepared.has_pages && may_read_in_pages(&pipeline.session, prepared.query());
    if let Some(limit) = limit.filter(|_| prepared.calls_for_each_row || may_see_set || has_pages) {
        pipeline.batch.ask_for(limit);
    }
}

pub fn close(pipeline: &mut Pipeline, target: Target) {
    match target {
        Target::Statement(name) => pipeline.session.statements.remove(name),
        Target::Portal(name) if pipeline.session.is_cursor(name) => {
            _ = pipeline.session.cursors.close(name)
        }
        Target::Portal(name) => pipeline.session.portals.remove(name),
    }
    pipeline.link.output.signal(Signal::CloseComplete);
}
