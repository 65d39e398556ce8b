//! Queries that run apart from the message that fetches their rows: started early, or resumed.

use std::mem::replace;

use shardline_sql::{Control, CursorCommand, Prepared, Statement, Suspended};
use shardline_value::SqlError;

use crate::dispatch::Then;
use crate::pipeline::Pipeline;
use crate::results::{Pending, Remainder, Sink};
use crate::retained::check_room_for_rows;
use crate::session::portals::PortalState;
use crate::stop::{Handled, Stop};

/// A portal's rows are those of the time of its Bind. So the ones that only read are run before
/// a statement that may write, and keep their rows. The others can then no longer be run.
pub async fn start_portals_before(pipeline: &mut Pipeline<'_>, statement: &Statement) -> Handled {
    let may_write = match statement {
        Statement::Query(query) | Statement::Cursor(CursorCommand::Declare { query, .. }) => {
            !pipeline.session.only_reads(query)
        }
        Statement::Copy(copy) => copy.is_from || !pipeline.session.only_reads(&copy.query),
        Statement::Control(control) => matches!(control, Control::Execute { .. }),
        Statement::Cursor(_) => false,
    };
    if !may_write {
        return Ok(());
    }
    let changes_rows = match statement {
        Statement::Query(query) => pipeline.session.may_change_rows(query),
        Statement::Cursor(CursorCommand::Declare { query, .. }) => {
            pipeline.session.may_change_rows(query)
        }
        _ => true,
    };
    // A copy, since those that an error keeps from starting may outlast it.
    for name in pipeline.session.portals.unstarted.clone().iter().map(String::as_str).chain([""]) {
        if let Some(portal) = pipeline.session.portals.get(name).ok().filter(|it| it.is_unstarted())
            && let parsed = portal.parsed.clone()
            && let Some(Statement::Query(_)) = parsed.statement
            && parsed.columns.is_some()
        {
            if pipeline.session.only_reads(parsed.query().query()) {
                start_portal(pipeline, name, parsed.query()).await?;
            } else if pipeline.session.reads_as_of_bind(parsed.query().query()) {
                if !changes_rows {
                    continue;
                }
                pipeline.session.portals.get(name)?.state = PortalState::Overtaken;
            }
        }
        pipeline.session.portals.unstarted.remove(name);
    }
    Ok(())
}

async fn start_portal(pipeline: &mut Pipeline<'_>, name: &str, query: &Prepared) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    check_room_for_rows()?;
    let pending = Pending::default();
    let state = PortalState::Fetching(pending.clone());
    let (query, values) = match replace(&mut pipeline.session.portals.get(name)?.state, state) {
        PortalState::Bound(values) => (query.clone(), values),
        PortalState::Unread(values) => (query.uninferred(), values),
        _ => unreachable!("it has not been started"),
    };
    let query = pipeline.for_another_zone(&query).unwrap_or(query);
    let block = pipeline
        .session
        .transaction
        .open_block(&pipeline.session.frontend.client, &mut pipeline.session.inherited_age)?;
    let savepoint = block.savepoint();
    pipeline.defer(Sink::Pending(pending)).push_prepared(&query, values);
    // So that it is noticed if its volatile functions should have seen a later write.
    pipeline.batch.ask_for(0);
    match (pipeline.run_batch(Then::Continue).await, &mut pipeline.session.transaction.block) {
        (Err(Stop::Error(error)), Some(block)) if comes_of_rows(&error) => {
            block.roll_back(&savepoint);
            let portal = pipeline.session.portals.get(name)?;
            let bytes = name.len() + portal.parsed.size() + error.message.len();
            portal.charge = Some(pipeline.session.retained.charge(bytes));
            // Only what has been charged for is kept.
            portal.state = PortalState::Failing(SqlError::new(error.code, error.message.clone()));
            Ok(())
        }
        (ran, _) => ran,
    }
}

/// Works out at least so many more rows of a query, if it has them. The batch must be empty.
pub async fn resume(
    pipeline: &mut Pipeline<'_>,
    suspended: Suspended,
    rows: usize,
) -> Handled<Remainder> {
    check_room_for_rows()?;
    if pipeline.session.portals.has_unstarted() {
        start_portals_before(pipeline, &Statement::Query((*suspended.query).clone())).await?;
    }
    let pending = Pending::default();
    pipeline.defer(Sink::Pending(pending.clone())).push(&suspended.query);
    pipeline.batch.ask_for(rows);
    pipeline.batch.request.resumed = Some(Box::new(suspended));
    let ran = pipeline.run_batch(Then::Continue).await;
    ran.map(|()| pending.take().expect("it has run"))
}

/// Whether an error is one that PostgreSQL raises only as it works out a query's rows. Any other may
/// be that of its Bind, or concern the whole transaction.
fn comes_of_rows(error: &SqlError) -> bool {
    matches!(&error.code.as_str()[..2], "21" | "22" | "23" | "2F" | "P0")
}
