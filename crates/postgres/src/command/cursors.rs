//! Cursors, as a client declares and reads them.

use std::any::Any;
use std::rc::Rc;

use shardline_sql::{Cursor, CursorCommand, Direction, Prepared, Statement, Tag};
use shardline_value::{SqlError, Value};

use super::prepare::prepare;
use super::suspend::resume;
use crate::dispatch::Then;
use crate::pipeline::Pipeline;
use crate::results::{Ending, Pending, Remainder, Shape, Sink};
use crate::retained::{check_room, check_room_for_rows};
use crate::session::portals::cannot_run;
use crate::session::transaction::CommitState;
use crate::stop::{Handled, finish};
use crate::wire::{Formats, Status};

/// `bound` is a declaration's query with its parameters, if it came by the extended protocol.
pub async fn cursor_command(
    pipeline: &mut Pipeline<'_>,
    command: &CursorCommand,
    bound: Option<(Prepared, Vec<Value>)>,
    shape: Shape,
) -> Handled {
    // The statements before it may open cursors, or fail.
    pipeline.run_batch(Then::Continue).await?;
    match command {
        CursorCommand::Fetch { name, .. } if pipeline.session.portals.has_named(name) => {
            Err(SqlError::unsupported("FETCH or MOVE in a portal that Bind has made"))?
        }
        CursorCommand::Close(Some(name)) if pipeline.session.portals.has_named(name) => {
            pipeline.session.portals.remove(name);
            pipeline.link.output.complete("CLOSE CURSOR");
        }
        CursorCommand::Declare { name, options, query } => {
            if !options.is_held && !pipeline.session.transaction.has_several {
                pipeline.session.transaction.require_block("DECLARE CURSOR")?;
            }
            pipeline.session.portals.check_name_is_free(name)?;
            check_room(pipeline.session.cursors.count(), "cursors")?;
            check_room_for_rows()?;
            let is_in_pipeline = bound.is_some()
                && pipeline.session.transaction.status == Status::Idle
                && !sync_comes_next(pipeline).await?;
            let (prepared, values) = match bound {
                Some(bound) => bound,
                None => (prepare(pipeline, query, &[]).await?, Vec::new()),
            };
            let prepared = pipeline.for_another_zone(&prepared).unwrap_or(prepared);
            let columns = prepared.columns().cloned().unwrap_or_default();
            pipeline.session.cursors.add(Cursor::new(name, columns, *options))?;
            pipeline.defer(Sink::Declared(name.clone())).push_prepared(&prepared, values);
            // A held cursor is run to its end when its transaction commits, in PostgreSQL too.
            if is_in_pipeline
                || pipeline.session.transaction.has_several
                || pipeline.session.transaction.status != Status::Idle
            {
                pipeline.batch.ask_for(0);
                // Its commit must know whether it has been suspended.
                if options.is_held && !pipeline.session.only_reads(prepared.query()) {
                    pipeline.run_batch(Then::Continue).await?;
                }
            }
        }
        CursorCommand::Fetch { name, direction, count, is_move: true } => {
            extend_cursor(pipeline, name, *direction, *count).await?;
            let cursor = pipeline.session.cursors.get(name)?;
            let moved = cursor.fetch(*direction, *count)?.count();
            cursor.catch_up(&mut pipeline.session.sequences);
            pipeline.link.output.complete(format_args!("MOVE {moved}"));
        }
        CursorCommand::Fetch { name, direction, count, is_move: false } => {
            extend_cursor(pipeline, name, *direction, *count).await?;
            fetch(pipeline, name, *direction, *count, shape).await?;
        }
        CursorCommand::Close(Some(name)) => {
            pipeline.session.cursors.close(name)?;
            pipeline.link.output.complete("CLOSE CURSOR");
        }
        CursorCommand::Close(None) => {
            pipeline.session.cursors.take_all();
            pipeline.session.portals.clear();
            pipeline.link.output.complete("CLOSE CURSOR ALL");
        }
    }
    Ok(())
}

/// It waits, so that the answer does not depend on how the messages were cut into packets.
async fn sync_comes_next(pipeline: &mut Pipeline<'_>) -> Handled<bool> {
    while pipeline.link.socket.next_tag().is_none() {
        pipeline.receive(false).await?;
    }
    Ok(pipeline.link.socket.next_tag() == Some(b'S'))
}

/// Execute, with a name that no portal has. It may be a cursor's.
pub async fn execute_cursor(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    limit: Option<usize>,
) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    let columns = pipeline.session.cursors.get(name)?.columns.clone();
    let (direction, count) = (Direction::Forward, limit.map_or(i64::MAX, |it| it as i64));
    let fetch = CursorCommand::Fetch { name: name.into(), direction, count, is_move: false };
    pipeline.session.transaction.allow(&Statement::Cursor(fetch))?;
    extend_cursor(pipeline, name, direction, count).await?;
    let cursor = pipeline.session.cursors.get(name)?;
    let rows: Vec<_> = cursor.fetch(direction, count)?.cloned().collect();
    cursor.catch_up(&mut pipeline.session.sequences);
    let limit = limit.map(|limit| (limit, Pending::default()));
    let shape = Shape { described: Some(columns), formats: Formats::TEXT, limit };
    let ending = Ending::Tag(Tag::Select(rows.len() as u64));
    finish!(pipeline.answers().write_rows(&shape, None, Remainder::new(rows, ending)))
}

/// Has a suspended cursor work out the rows that a move needs.
async fn extend_cursor(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    to: Direction,
    count: i64,
) -> Handled {
    let cursor = pipeline.session.cursors.get(name)?;
    if cursor.has_failed {
        return Err(cannot_run(name).into());
    }
    cursor.check_settings(&pipeline.session.settings.current)?;
    cursor.start(count)?;
    let lacking = cursor.lacks(to, count);
    let Some(suspended) = cursor.unfetched.suspended.take_if(|_| lacking > 0) else {
        return Ok(());
    };
    cursor.has_failed = true;
    cursor.unfetched.drawn.pass(&mut pipeline.session.sequences)?;
    let more = resume(pipeline, suspended, lacking).await?;
    let cursor = pipeline.session.cursors.get(name)?;
    cursor.go_on_with(*more.unfetched.unwrap_or_default());
    cursor.has_failed = false;
    cursor.rows.extend(more.rows);
    cursor.charges.extend(more.charge.map(|it| it as Rc<dyn Any>));
    Ok(())
}

/// Comes before a commit. An error here is the commit's.
pub async fn finish_held_cursors(pipeline: &mut Pipeline<'_>) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    while let Some(name) = pipeline.session.cursors.held_and_suspended() {
        if pipeline.session.cursors.get(&name)?.would_repeat_effects() {
            let what = "holding a cursor that can scroll, after a fetch that has had effects,";
            pipeline.session.transaction.commit = CommitState::Requested;
            return Err(SqlError::unsupported(what).with_hint("Declare it NO SCROLL.").into());
        }
        let finished = extend_cursor(pipeline, &name, Direction::Forward, i64::MAX).await;
        pipeline.session.transaction.commit = CommitState::Requested;
        finished?;
    }
    Ok(())
}

async fn fetch(
    pipeline: &mut Pipeline<'_>,
    name: &str,
    to: Direction,
    count: i64,
    mut shape: Shape,
) -> Handled {
    let cursor = pipeline.session.cursors.get(name)?;
    let columns = cursor.columns.clone();
    match &shape.described {
        Some(described) if *described != columns => {
            return Err(SqlError::result_type_changed().into());
        }
        None if cursor.options.is_binary => shape.formats = Formats::binary(),
        _ => {}
    }
    let rows: Vec<_> = cursor.fetch(to, count)?.cloned().collect();
    cursor.catch_up(&mut pipeline.session.sequences);
    finish!(pipeline.answers().write_rows(
        &shape,
        Some(columns),
        Remainder::new(rows, Ending::Fetch)
    ))
}
