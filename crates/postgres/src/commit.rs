//! The commit of a transaction that has run on this node.

use shardline_sql::Backend;
use shardline_transaction::{Abort, Client, Failure, Interactive, PartitionId};
use shardline_value::Result;

use crate::connection::Connection;
use crate::link::{Watch, within};
use crate::refusal;

impl Connection<'_> {
    pub async fn commit_block(&mut self) -> Result<()> {
        let Some(mut block) = self.transaction.block.take() else { return Ok(()) };
        let (age, limit) = (block.age(), self.settings.current.statement_timeout);
        let locking = within(self.settings.current.lock_timeout, Box::pin(block.lock_for_commit()));
        let locked = Watch::new(self.link, &self.backend, limit).over(locking).await;
        let locked = locked.map_err(refusal::interrupted)?;
        locked.unwrap_or(Err(Failure::Aborted(Abort::LockTimeout))).map_err(refusal::failed)?;
        let committed = Box::pin(commit(*block, &self.backend, &self.frontend.client)).await;
        committed.inspect_err(|_| self.inherited_age = Some(age))
    }
}

async fn commit(mut block: Interactive, backend: &Backend, client: &Client) -> Result<()> {
    if !backend.has_commit_work() {
        return block.commit().await.map_err(refusal::failed);
    }
    let mut commit = backend.begin_commit().await?;
    if let Some(job) = commit.last_job() {
        let reply = match commit.is_read_only() {
            // It has nothing for its notifications to be atomic with.
            true => client.submit(PartitionId::SYSTEM, job).await,
            false => block.step(job).await,
        };
        commit.finished(&reply.map_err(refusal::failed)?)?;
    }
    block.commit().await.map_err(refusal::failed)?;
    commit.committed().await;
    Ok(())
}
