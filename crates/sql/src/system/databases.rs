//! The statistics of databases and tables that PostgreSQL's monitoring tools read.

use super::session::warn_of_silence;
use super::table::{Record, record};
use crate::catalog::Oid;
use crate::execute::{Flow, Run};

pub async fn statistics(run: &Run) -> Flow<Vec<Record>> {
    let (mut counts, silent) = run.sessions()?.database_counts().await;
    warn_of_silence(run, "statistics", silent)?;
    let database = run.database();
    let records = database.schema.access.databases.iter().map(|(name, id)| {
        let it = counts.remove(id).unwrap_or_default();
        record! {
            datid: id, datname: name, numbackends: it.open_sessions.get(), sessions: it.sessions.get(),
            xact_commit: it.commits.get(), xact_rollback: it.rollbacks.get(), deadlocks: it.deadlocks.get(),
        }
    });
    Ok(records.collect())
}

pub async fn table_rows(run: &Run) -> Flow<Vec<Record>> {
    let tables = &run.database().schema.tables;
    let spaces = tables.values().map(|it| it.space).collect();
    let (sizes, silent) = run.sessions()?.space_sizes(spaces).await;
    warn_of_silence(run, "rows", silent)?;
    let records =
        tables.values().map(|it| record! { relid: it.id, row_count: sizes[&it.space].rows });
    Ok(records.collect())
}

/// For a member of `pg_monitor`, who need not be able to read the tables, nor be in that database.
pub async fn size_for_monitor(run: &Run, id: Oid) -> Flow<Option<i64>> {
    let access = &run.database().schema.access;
    if !access.may_monitor(run.current_role()) || !access.databases.values().any(|it| *it == id) {
        return Ok(None);
    }
    let database = run.engine.database(&run.txn.catalog(), id)?;
    let spaces = database.schema.tables.values().flat_map(|it| it.spaces()).collect();
    let (sizes, silent) = run.sessions()?.space_sizes(spaces).await;
    warn_of_silence(run, "rows", silent)?;
    Ok(Some(sizes.values().map(|it| it.bytes as i64).sum()))
}
