//! Snapshots for the first copy of a slot.

use shardline_sql::{Backend, Settings, snapshot_job, snapshot_position};
use shardline_transaction::Interactive;
use shardline_value::{Lsn, Result, SqlError, SqlState};

use crate::link::Link;
use crate::pipeline::Pipeline;
use crate::refusal;
use crate::watch::Watch;

/// `SET TRANSACTION SNAPSHOT`.
pub async fn import_snapshot(pipeline: &mut Pipeline<'_>, name: &str) -> Result<()> {
    pipeline.session.transaction.require_block("SET TRANSACTION SNAPSHOT")?;
    if pipeline.session.transaction.has_statements || pipeline.session.transaction.has_savepoints()
    {
        let message = "SET TRANSACTION SNAPSHOT must be called before any query";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    let mut watch =
        watch(pipeline.link, &pipeline.session.backend, &pipeline.session.settings.current);
    let exported = wait(&mut watch, pipeline.session.backend.find_snapshot(name)).await?;
    let mut block = pipeline.session.frontend.client.begin(None);
    wait(&mut watch, async { block.import_snapshot(&exported).await.map_err(refusal::failed) })
        .await?;
    pipeline.session.read_snapshot(block);
    Ok(())
}

pub fn watch<'a>(link: &'a mut Link, backend: &'a Backend, settings: &Settings) -> Watch<'a> {
    Watch::new(link, backend, settings.statement_timeout)
}

pub async fn wait<T>(watch: &mut Watch<'_>, work: impl Future<Output = Result<T>>) -> Result<T> {
    watch.over(Box::pin(work)).await.map_err(refusal::interrupted)?
}

pub async fn take_snapshot(block: &mut Interactive) -> Result<Lsn> {
    snapshot_position(&block.step(snapshot_job()).await.map_err(refusal::failed)?)
}
