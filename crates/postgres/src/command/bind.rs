//! Bind: reading parameters into a portal.
//!
//! Preparing takes no lock, so the schema may change before the statement runs. Within the
//! transaction that prepared it, a parameter whose type was inferred therefore travels as the text
//! that the client sent, and is typed and read where the statement runs.

use std::rc::Rc;

use shardline_fiber::guard;
use shardline_sql::Statement;
use shardline_value::{Context, Result, SqlError, Type, Value, array};
use smallvec::SmallVec;

use super::prepare::confirm_unnamed;
use crate::pipeline::Pipeline;
use crate::retained::{SLIGHT_BYTES, size_of_values};
use crate::session::portals::{Portal, PortalState, duplicate_cursor};
use crate::session::statements::Parsed;
use crate::stop::{Handled, Started, finish, later};
use crate::wire::{Bind, Format, Signal, violation};

#[inline(always)]
pub fn bind<'p>(pipeline: &'p mut Pipeline<'_>, bind: Bind<'p>) -> Started<'p> {
    if !pipeline.batch.is_empty() && must_run_batch_to_read(pipeline, &bind) {
        return pipeline.after_batch_if(true, move |pipeline| bind_now(pipeline, bind));
    }
    bind_now(pipeline, bind)
}

#[inline(always)]
fn bind_now<'p>(pipeline: &'p mut Pipeline<'_>, bind: Bind<'p>) -> Started<'p> {
    match open_portal(pipeline, &bind) {
        Ok(true) => Ok(None),
        Ok(false) => later(async move {
            confirm_unnamed(pipeline, false).await?;
            finish!(self::bind(pipeline, bind))
        }),
        Err(error) => later(async move {
            note_failed_bind(pipeline, bind.statement, &error).await?;
            Err(error.into())
        }),
    }
}

/// Whether a waiting statement may change the settings under which a parameter is read.
fn must_run_batch_to_read(pipeline: &mut Pipeline, bind: &Bind) -> bool {
    let depends = |(number, ty): (usize, &Type)| {
        ty.depends_on_settings() && bind.parameter_formats.of(number) == Format::Text
    };
    pipeline.session.statements.get(bind.statement).is_ok_and(|parsed| {
        bind.parameter_formats.fits(parsed.parameters.len())
            && parsed.parameters.iter().enumerate().any(depends)
    }) && pipeline.batch.settings_use(&pipeline.session).may_change
}

/// After a Bind has failed. A parameter may have the type of a column.
async fn note_failed_bind(
    pipeline: &mut Pipeline<'_>,
    statement: &str,
    error: &SqlError,
) -> Handled {
    let prepared =
        pipeline.session.statements.get(statement).ok().and_then(|it| it.prepared.clone());
    match prepared {
        Some(it) => pipeline.note_unread_value(it.query(), it.parameters(), error).await,
        None => Ok(()),
    }
}

/// False if it has done nothing, since the statement's inferred types must be confirmed first.
fn open_portal(pipeline: &mut Pipeline, bind: &Bind) -> Result<bool> {
    let (parsed, prepared_in, _) = pipeline.session.statements.entry(bind.statement)?;
    let is_new =
        bind.statement.is_empty() || *prepared_in == pipeline.session.statements.transaction;
    let may_be_stale = !pipeline.session.statements.is_confirmed(bind.statement)
        && parsed.prepared.as_ref().is_some_and(|it| it.inferred().next().is_some());
    if !bind.portal.is_empty() && !pipeline.session.statements.is_confirmed(bind.statement) {
        return Ok(false);
    }
    let mut parsed = parsed.clone();
    // A prepared `FETCH` may by now mean another cursor of the same name.
    if let Some(Statement::Cursor(command)) = &parsed.statement {
        parsed = Rc::new(Parsed {
            columns: pipeline.session.fetched_columns(command),
            ..(*parsed).clone()
        });
    }
    if let Some(statement) = &parsed.statement {
        pipeline.session.transaction.allow(statement)?;
    }
    if pipeline.session.is_cursor(bind.portal) {
        return Err(duplicate_cursor(bind.portal));
    }
    let (given, needed) = (bind.parameters.count, parsed.parameters.len());
    if given != needed {
        return Err(violation(format!(
            "bind message supplies {given} parameters, but prepared statement \"{}\" \
                 requires {needed}",
            bind.statement
        )));
    }
    if !bind.parameter_formats.fits(given)
        || parsed.columns.as_ref().is_some_and(|all| !bind.result_formats.fits(all.len()))
    {
        return Err(violation("bind message has the wrong number of formats"));
    }
    // The transaction starts here, whether or not any parameter needs its time.
    pipeline.session.times();
    let mut values = Vec::with_capacity(given);
    let mut unread = bind.parameters.iter().zip(&parsed.parameters).enumerate();
    let are_integers = unread.all(|(number, (bytes, &ty))| {
        let is_binary = bind.parameter_formats.of(number) == Format::Binary;
        let integer = bytes.and_then(|bytes| Value::plain_integer(bytes, is_binary, ty));
        integer.map(|integer| values.push(Value::Int(integer))).is_some()
    });
    drop(unread);
    let bytes = match are_integers {
        true => size_of_val(&values[..]),
        false => match read_remaining(pipeline, &parsed, bind, &mut values) {
            Err(_) if may_be_stale => return Ok(false),
            read => read?,
        },
    };
    // A named portal may run much later, under other settings than it was bound with.
    let can_wait = || !parsed.parameters.iter().any(|ty| ty.depends_on_settings());
    let is_unread = is_new
        && (bind.portal.is_empty() || can_wait())
        && restore_text(&parsed, bind, &mut values, &pipeline.session.display_context())?;
    if may_be_stale && !is_unread {
        return Ok(false);
    }
    let charge = if bind.portal.is_empty() {
        (bytes > SLIGHT_BYTES).then(|| pipeline.session.retained.charge(bytes))
    } else {
        pipeline.session.retained.check_room()?;
        // It keeps its statement too, which may have no name and so no charge.
        Some(pipeline.session.retained.charge(bind.portal.len() + bytes + parsed.size()))
    };
    let portal = Portal {
        parsed,
        formats: bind.result_formats.clone(),
        state: if is_unread { PortalState::Unread(values) } else { PortalState::Bound(values) },
        number: pipeline.session.portals.savepoint(),
        charge,
    };
    pipeline.session.portals.add(bind.portal, portal)?;
    pipeline.session.statements.is_unnamed_fresh &=
        bind.statement.is_empty() && bind.portal.is_empty();
    pipeline.session.statements.unnamed_unrun_in.take_if(|_| !bind.statement.is_empty());
    pipeline.link.output.signal(Signal::BindComplete);
    Ok(true)
}

/// Reads the parameters that have no values yet, and returns the size of them all.
#[inline(never)]
fn read_remaining(
    pipeline: &mut Pipeline,
    parsed: &Parsed,
    bind: &Bind,
    values: &mut Vec<Value>,
) -> Result<usize> {
    let context = pipeline.session.context();
    let unread = bind.parameters.iter().zip(&parsed.parameters).enumerate().skip(values.len());
    // Together they may be many times the size of their message.
    guard(|| -> Result<()> {
        for (number, (bytes, &ty)) in unread {
            let format = bind.parameter_formats.of(number);
            let rebased = bytes
                .filter(|_| format == Format::Binary && ty.element().is_some())
                .and_then(array::rebased)
                .filter(|_| may_rebase(pipeline, parsed, number));
            let value = decode(rebased.as_deref().or(bytes), format, ty, &context);
            values.push(value.map_err(|e| e.with_context(format!("parameter ${}", number + 1)))?);
        }
        Ok(())
    })??;
    Ok(size_of_values(values))
}

/// Whether an array parameter may be taken to start at 1, since its statement cannot tell. Older
/// releases of pgjdbc start every binary array at 0.
fn may_rebase(pipeline: &Pipeline, parsed: &Parsed, parameter: usize) -> bool {
    parsed
        .prepared
        .as_ref()
        .is_some_and(|it| pipeline.session.ignores_bounds(it.query(), parameter))
}

pub fn decode(bytes: Option<&[u8]>, format: Format, ty: Type, cx: &Context) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), _)
            if let Some(integer) = Value::plain_integer(bytes, format == Format::Binary, ty) =>
        {
            Ok(Value::Int(integer))
        }
        (Some(bytes), Format::Text) => Value::from_text(&cx.encoding.decode(bytes)?, ty, cx),
        (Some(bytes), Format::Binary) => Value::from_binary(bytes, ty, cx),
    }
}

/// Puts back the text of a query's parameters whose types were inferred, and says whether it did.
/// A client that sends one in binary has made a value of the type that it was told.
#[inline(never)]
fn restore_text(parsed: &Parsed, bind: &Bind, values: &mut [Value], cx: &Context) -> Result<bool> {
    let (Some(Statement::Query(_)), Some(prepared)) = (&parsed.statement, &parsed.prepared) else {
        return Ok(false);
    };
    let parameters: SmallVec<[_; 8]> = bind.parameters.iter().collect();
    let given = || prepared.inferred().filter_map(|at| Some((at, parameters[at]?)));
    let is_text = |(at, _)| bind.parameter_formats.of(at) == Format::Text;
    if given().next().is_none() || !given().all(is_text) {
        return Ok(false);
    }
    for (at, bytes) in given() {
        values[at] = (*cx.encoding.decode(bytes)?).into();
    }
    Ok(true)
}
