//! Parse and PREPARE: finding the types of a statement's parameters and result.

use std::rc::Rc;

use shardline_sql::{Backend, Control, CursorCommand, Prepared, Query, Statement};
use shardline_value::{Result, SqlError, SqlState, Type};

use crate::dispatch::Then;
use crate::pipeline::Pipeline;
use crate::refusal;
use crate::session::statements::Parsed;
use crate::stop::{Handled, Started, later};
use crate::wire::Signal;

#[inline(never)]
pub fn parse<'p>(
    pipeline: &'p mut Pipeline<'_>,
    name: &'p str,
    text: &'p str,
    type_oids: Vec<u32>,
) -> Started<'p> {
    // Were it left when its successor fails to parse, it could be run by mistake.
    if name.is_empty() {
        pipeline.session.statements.remove(name);
    }
    match find_parsed(pipeline, name, text, &type_oids)? {
        Some(parsed) => complete(pipeline, name, parsed).map(|()| None),
        None => later(parse_anew(pipeline, name, text, type_oids)),
    }
}

/// What [`parse_anew`] would give without waiting, if some connection has had that already.
fn find_parsed(
    pipeline: &mut Pipeline,
    name: &str,
    text: &str,
    type_oids: &[u32],
) -> Result<Option<Rc<Parsed>>> {
    let frontend = pipeline.session.frontend;
    let Some(known) = frontend.statements.find(text, type_oids) else { return Ok(None) };
    if pipeline.batch.changes_schema || pipeline.batch.settings_use(&pipeline.session).may_change {
        return Ok(None);
    }
    pipeline.session.transaction.allow(known.statement())?;
    let Some(prepared) = &known.prepared else { return Ok(Some(known)) };
    let at_hand = is_run_at_once(pipeline, name).then(|| pipeline.session.settled_catalog());
    let Some(catalog) = at_hand.flatten() else { return Ok(None) };
    let session = &pipeline.session;
    match session
        .timed(|| frontend.engine.is_current(&catalog, &session.settings.current, prepared))
    {
        Err(error) if error.code == SqlState::QUERY_CANCELED => Err(error),
        is_current => Ok(is_current.unwrap_or(false).then_some(known)),
    }
}

/// The unnamed statement has its types inferred again where it runs, so an unconfirmed catalog will
/// do until [`confirm_unnamed`]. Types that are kept need a round trip: this node may have been deposed.
fn is_run_at_once(pipeline: &Pipeline, name: &str) -> bool {
    name.is_empty() && pipeline.link.socket.next_tag() == Some(b'B')
}

fn complete(pipeline: &mut Pipeline, name: &str, parsed: Rc<Parsed>) -> Handled {
    if name.is_empty() {
        let is_query = matches!(parsed.statement, Some(Statement::Query(_)));
        let is_fresh = is_query && is_run_at_once(pipeline, name);
        let statements = &mut pipeline.session.statements;
        (statements.is_unnamed_fresh, statements.is_unnamed_confirmed) = (is_fresh, !is_fresh);
        statements.unnamed_unrun_in = is_query.then_some(statements.transaction);
    }
    pipeline.session.statements.add(name, parsed, &pipeline.session.retained)?;
    pipeline.link.output.signal(Signal::ParseComplete);
    Ok(())
}

/// Comes before the unnamed statement's types are shown, or decide what a value means.
/// Once it has run, its client may count on them, so they change only if it is to be told.
pub async fn confirm_unnamed(pipeline: &mut Pipeline<'_>, tells_types: bool) -> Handled {
    let old = pipeline.session.statements.get("")?.clone();
    let declared = old.type_oids.iter().map(|&oid| declared_type(oid)).collect::<Result<_>>()?;
    let new = analyze(pipeline, old.statement.clone(), declared).await?;
    if new.columns != old.columns && pipeline.session.statements.is_unnamed_new() {
        return Err(refusal::schema_changed().into());
    } else if new.columns != old.columns {
        return Err(SqlError::result_type_changed().into());
    } else if new.parameters != old.parameters {
        if !tells_types && !pipeline.session.statements.is_unnamed_fresh {
            return Err(refusal::schema_changed().into());
        }
        let (text, type_oids) = (old.text.clone(), old.type_oids.clone());
        let new = Rc::new(Parsed { text, length: old.length, type_oids, ..new });
        pipeline.session.statements.add("", new, &pipeline.session.retained)?;
    }
    pipeline.session.statements.is_unnamed_confirmed = true;
    Ok(())
}

async fn parse_anew(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    text: &str,
    type_oids: Vec<u32>,
) -> Handled {
    let mut statements = pipeline.session.timed(|| pipeline.session.frontend.engine.parse(text))?;
    let statement = statements.pop();
    if !statements.is_empty() {
        let message = "cannot insert multiple commands into a prepared statement";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
    }
    let declared = type_oids.iter().map(|&oid| declared_type(oid)).collect::<Result<_>>()?;
    // Its types are kept, so they must not come from before what a waiting statement may change.
    let is_kept = !name.is_empty() || matches!(statement, Some(Statement::Cursor(_)));
    if is_kept && pipeline.batch.settings_use(&pipeline.session).may_change {
        pipeline.run_batch(Then::Continue).await?;
    }
    let length = text.len();
    let text = text[..text.floor_char_boundary(Backend::LONGEST_QUERY)].into();
    let is_checked_later = is_run_at_once(pipeline, name) && !is_kept;
    let analyzed = analyze_with(pipeline, statement, declared, is_checked_later).await?;
    let parsed = Parsed { text, length, type_oids, ..analyzed };
    complete(pipeline, name, pipeline.session.frontend.statements.share(parsed))
}

/// Finds the types of a statement's parameters and result.
pub async fn analyze(
    pipeline: &mut Pipeline<'_>,
    statement: Option<Statement>,
    declared: Vec<Type>,
) -> Handled<Parsed> {
    analyze_with(pipeline, statement, declared, false).await
}

async fn analyze_with(
    pipeline: &mut Pipeline<'_>,
    statement: Option<Statement>,
    declared: Vec<Type>,
    is_checked_later: bool,
) -> Handled<Parsed> {
    let mut parsed = Parsed {
        statement,
        text: String::new(),
        length: 0,
        prepared: None,
        uninferred: None,
        type_oids: Vec::new(),
        parameters: declared,
        columns: None,
    };
    let Some(statement) = &parsed.statement else { return Ok(parsed) };
    pipeline.session.transaction.allow(statement)?;
    match statement {
        Statement::Query(query) => {
            let mut prepared =
                prepare_with(pipeline, query, &parsed.parameters, is_checked_later).await?;
            if prepared.time_settings().is_some()
                && pipeline.batch.settings_use(&pipeline.session).may_change
            {
                pipeline.run_batch(Then::Continue).await?;
                prepared =
                    prepare_with(pipeline, query, &parsed.parameters, is_checked_later).await?;
            }
            parsed.parameters = prepared.parameters().to_vec();
            parsed.columns = prepared.columns().cloned();
            parsed.prepared = Some(prepared);
        }
        Statement::Cursor(CursorCommand::Declare { query, .. }) => {
            let prepared = prepare(pipeline, query, &parsed.parameters).await?;
            parsed.parameters = prepared.parameters().to_vec();
            parsed.prepared = Some(prepared);
        }
        Statement::Cursor(command) => {
            pipeline.run_batch(Then::Continue).await?;
            parsed.columns = pipeline.session.fetched_columns(command);
        }
        Statement::Control(Control::Show(name)) => {
            parsed.columns = Some(pipeline.session.show_columns(name));
        }
        Statement::Control(Control::Execute { name, .. }) => {
            parsed.columns = pipeline.session.statements.get(name)?.columns.clone();
        }
        Statement::Control(_) | Statement::Copy(_) => {}
    }
    Ok(parsed)
}

pub async fn prepare(
    pipeline: &mut Pipeline<'_>,
    query: &Query,
    declared: &[Type],
) -> Handled<Prepared> {
    prepare_with(pipeline, query, declared, false).await
}

async fn prepare_with(
    pipeline: &mut Pipeline<'_>,
    query: &Query,
    declared: &[Type],
    is_checked_later: bool,
) -> Handled<Prepared> {
    if pipeline.batch.changes_schema || pipeline.batch.settings_use(&pipeline.session).changes {
        pipeline.run_batch(Then::Continue).await?;
    }
    let engine = &pipeline.session.frontend.engine;
    if is_checked_later && let Some(catalog) = pipeline.session.settled_catalog() {
        match pipeline
            .session
            .timed(|| engine.prepare(&catalog, &pipeline.session.settings.current, query, declared))
        {
            Err(error) if error.code != SqlState::QUERY_CANCELED => {}
            result => return Ok(result?),
        }
    }
    loop {
        let catalog = pipeline.dispatch().current_catalog().await?;
        match pipeline
            .session
            .timed(|| engine.prepare(&catalog, &pipeline.session.settings.current, query, declared))
        {
            // A waiting statement may make what it lacks.
            Err(error) if error.code != SqlState::QUERY_CANCELED && !pipeline.batch.is_empty() => {
                pipeline.run_batch(Then::Continue).await?
            }
            Err(error)
                if error.code != SqlState::QUERY_CANCELED
                    && pipeline.session.transaction.has_savepoints() =>
            {
                Box::pin(pipeline.note_refusal(query, declared)).await?;
                // The answer must be that of the catalog which the block has now read.
                let catalog = pipeline.session.transaction.catalog().unwrap_or(catalog);
                let settings = &pipeline.session.settings.current;
                return Ok(pipeline
                    .session
                    .timed(|| engine.prepare(&catalog, settings, query, declared))?);
            }
            result => return Ok(result?),
        }
    }
}

fn declared_type(oid: u32) -> Result<Type> {
    const FIRST_USER_OID: u32 = 16384;
    let ty = match oid {
        0 => Some(Type::UNKNOWN),
        FIRST_USER_OID.. => Some(Type::unresolved(oid)),
        _ => Type::from_oid(oid),
    };
    ty.ok_or_else(|| SqlError::unsupported(format!("a parameter of the type with OID {oid}")))
}
