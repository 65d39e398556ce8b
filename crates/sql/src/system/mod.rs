//! The system tables and built-in functions that need a running job.
//! [`shardline_planner::system`] declares them.

mod builtin;
mod cluster;
mod databases;
mod dump;
mod replication;
mod session;
mod statements;
mod waits;

use std::rc::Rc;

pub use builtin::call;
pub use dump::needs_itself;
use shardline_planner::system::table::{Live, Record, Source};
pub use shardline_planner::system::*;
pub use waits::Survey;

use crate::catalog::Definer;
use crate::execute::{Flow, Row, Run};

pub async fn rows(table: &SystemTable, run: &Run) -> Flow<Rc<[Row]>> {
    // A catalog is made whole for the smallest question, which must not fail for others' greed.
    // As many readers as are no crowd can take half of the room in this way.
    shardline_fiber::allow(run.txn.memory_room().min(1 << 30) / 64);
    let is_monitor = || run.database().schema.access.may_monitor(run.current_role());
    if table.is_restricted && !(table.is_for_monitors && is_monitor()) {
        run.require_superuser(&format!("read {}", table.name))?;
    }
    Ok(match table.source {
        Source::Schema(source) => {
            run.rely_on([Definer::Anything]);
            let database = run.database();
            let rows = database.system_rows(table.id, |schema| table.filled(source(schema)));
            if !is_pg_dump(run) {
                return Ok(rows);
            }
            if table.name == "pg_attribute" {
                let paused = Box::pin(crate::expiry::paused_tables(run)).await?;
                if !paused.is_empty() {
                    let rows = pg_catalog::attributes_with_pauses(&database.schema, &paused);
                    return Ok(table.filled(rows));
                }
            }
            let more = table.filled(extension_rights::rows(table.name, &database.schema));
            if more.is_empty() { rows } else { [rows, more].concat().into() }
        }
        Source::Live(live) => table.filled(records(live, run).await?),
        Source::Query(_) => unreachable!("a view is bound as its query"),
    })
}

/// It always sets this, whereas its `application_name` may be any.
fn is_pg_dump(run: &Run) -> bool {
    run.settings().show("synchronize_seqscans", run.modes).is_ok_and(|it| it.1 == "off")
}

async fn records(live: Live, run: &Run) -> Flow<Vec<Record>> {
    Ok(match live {
        Live::Distributions => cluster::distributions(run),
        Live::UnusedIndexes => cluster::unused_indexes(run),
        Live::Dump => dump::rows(run, &Box::pin(crate::expiry::held_tables(run)).await?),
        Live::Nodes => cluster::nodes(run),
        Live::Partitions => cluster::partitions(run),
        Live::LockWaits => Box::pin(waits::lock_waits(run)).await?,
        Live::PartitionSizes => Box::pin(cluster::partition_sizes(run)).await?,
        Live::Statements => Box::pin(statements::statements(run)).await?,
        Live::Databases => Box::pin(databases::statistics(run)).await?,
        Live::TableRows => Box::pin(databases::table_rows(run)).await?,
        Live::InDoubt => cluster::in_doubt(run),
        Live::HotRows => cluster::hot_rows(run),
        Live::Expiry => cluster::expiry(run),
        Live::Slots => Box::pin(replication::slots(run)).await?,
        Live::Settings => session::settings(run),
        Live::TimeZones => pg_catalog::time_zones(),
        Live::Activity => Box::pin(session::all_activity(run)).await?,
        Live::Locks => Box::pin(session::all_locks(run)).await?,
        Live::IndexProgress => Box::pin(session::all_index_progress(run)).await?,
    })
}
