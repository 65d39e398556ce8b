//! The simple protocol: one message of text, with any number of statements.

use shardline_sql::{Control, Query, Statement};
use shardline_value::Result;

use super::control::{commit, control_command, sync};
use super::copy::copy_command;
use super::cursors::cursor_command;
use super::suspend::start_portals_before;
use crate::dispatch::Then;
use crate::pipeline::Pipeline;
use crate::results::{Shape, Sink};
use crate::stop::{Handled, finish};
use crate::wire::{Mark, Signal, Status};

#[inline(always)]
pub async fn run_query(pipeline: &mut Pipeline<'_>, text: &str) -> Handled {
    let statements =
        pipeline.session.timed(|| pipeline.session.frontend.engine.parse_simple(text))?;
    if statements.is_empty() {
        pipeline.link.output.signal(Signal::EmptyQuery);
    }
    for (position, statement) in statements.iter().enumerate() {
        finish!(pipeline.make_room())?;
        pipeline.session.transaction.allow(statement)?;
        pipeline.session.transaction.has_several = statements.len() > 1;
        pipeline.session.transaction.allow_lock(statement)?;
        if pipeline.session.portals.has_unstarted() {
            Box::pin(start_portals_before(pipeline, statement)).await?;
        }
        match statement {
            Statement::Query(query) => {
                if position + 1 == statements.len()
                    && pipeline.session.transaction.status == Status::Idle
                    && check_last(pipeline, query).is_err()
                    && !ends_with_all_immediate(&statements[..position])
                {
                    // The trigger may be gone by then.
                    if pipeline.batch.changes_schema {
                        Box::pin(pipeline.run_batch(Then::Continue)).await?;
                    }
                    check_last(pipeline, query)?;
                }
                if pipeline.batch.must_run_before(&pipeline.session, query) {
                    Box::pin(pipeline.run_batch(Then::Continue)).await?;
                }
                pipeline.defer(Sink::Rows(Shape::SIMPLE)).push(query);
                pipeline.batch.changes_schema |= query.is_ddl();
            }
            Statement::Copy(copy) => Box::pin(copy_command(pipeline, copy)).await?,
            Statement::Cursor(command) => {
                Box::pin(cursor_command(pipeline, command, None, Shape::SIMPLE)).await?
            }
            Statement::Control(control) => {
                let handled = Box::pin(control_command(pipeline, control, Shape::SIMPLE)).await;
                handled.inspect_err(|_| {
                    pipeline.session.parts.has_more = statements[position + 1..].iter().any(is_work)
                })?
            }
        }
    }
    let is_answered_first =
        pipeline.batch.is_empty() || pipeline.session.cursors.held_and_suspended().is_some();
    let commits =
        pipeline.session.transaction.status == Status::Idle && pipeline.session.transaction.has_run;
    if commits && is_answered_first && !statements.is_empty() {
        return Box::pin(commit_before_last_tag(pipeline)).await;
    }
    sync(pipeline).await
}

#[inline]
fn check_last(pipeline: &Pipeline<'_>, query: &Query) -> Result<()> {
    let session = &pipeline.session;
    let catalog =
        session.transaction.catalog().unwrap_or_else(|| session.frontend.client.catalog());
    session.frontend.engine.check_last_statement(&catalog, &session.settings.current, query)
}

/// Whether the last that these statements' transaction says of constraints is that none is deferred.
fn ends_with_all_immediate(statements: &[Statement]) -> bool {
    let mut texts = statements.iter().rev().map_while(|statement| match statement {
        Statement::Query(query) => Some(query.text().to_ascii_lowercase()),
        _ => None,
    });
    texts
        .find(|it| it.contains("constraints"))
        .is_some_and(|it| it.split_whitespace().eq(["set", "constraints", "all", "immediate"]))
}

fn is_work(statement: &Statement) -> bool {
    use Control::{Begin, Commit, Rollback};
    !matches!(statement, Statement::Control(Begin { .. } | Commit { .. } | Rollback { .. }))
}

/// A client may take a message's last tag for proof that it has committed.
async fn commit_before_last_tag(pipeline: &mut Pipeline<'_>) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    let tag = pipeline.link.output.take_last_tag();
    commit(pipeline).await?;
    pipeline.link.output.copy(&tag, Mark::default(), tag.mark());
    Ok(())
}
