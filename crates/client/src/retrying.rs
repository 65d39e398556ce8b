//! A connection that waits out faults, for loading and for queries that may be sent twice.

use anyhow::Result;
use bytes::Bytes;
use futures_util::SinkExt;
use tokio_postgres::SimpleQueryMessage;
use tokio_postgres::error::SqlState;

use crate::{Cluster, Connection, Failure, Patience};

pub struct RetryingConnection {
    cluster: Cluster,
    node: usize,
    connection: Option<Connection>,
}

impl RetryingConnection {
    /// Fails at once if no node answers: that is more often a wrong address than a fault.
    pub async fn connect(cluster: &Cluster, node: usize) -> Result<Self> {
        let connection = Some(cluster.connect(node).await?);
        Ok(Self { cluster: cluster.clone(), node, connection })
    }

    async fn try_once<T>(
        &mut self,
        request: impl AsyncFnOnce(&Connection) -> Result<T, tokio_postgres::Error>,
    ) -> Result<T, Failure> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.cluster.connect_to(self.node).await?,
        };
        let connection = self.connection.insert(connection);
        Ok(self.cluster.while_alive(connection.address(), request(connection)).await??)
    }

    /// Returns when the request is worth sending again, or else fails.
    async fn recover(&mut self, failure: Failure, patience: &mut Patience) -> Result<()> {
        if let Failure::Lost(_) = failure {
            self.connection = None;
            self.node += 1;
        }
        Ok(patience.wait_out(failure).await?)
    }

    /// Runs a `COPY FROM STDIN`. After a lost reply it is sent again, so the rows are there once
    /// if the table has a unique key, and may be there twice if not.
    pub async fn copy_in(&mut self, statement: &str, text: Bytes) -> Result<()> {
        let (mut in_doubt, mut patience) = (false, Patience::default());
        loop {
            let sent = self.try_once(async |connection| {
                let mut sink = std::pin::pin!(connection.copy_in(statement).await?);
                sink.send(text.clone()).await?;
                sink.finish().await
            });
            match sent.await {
                Ok(_) => break,
                Err(Failure::Duplicate(_)) if in_doubt => break,
                Err(failure) => {
                    in_doubt |= matches!(failure, Failure::Lost(_));
                    self.recover(failure.during(statement), &mut patience).await?;
                }
            }
        }
        Ok(())
    }

    /// Commits `statement` exactly once, with `rows` if it is a `COPY FROM STDIN`. `marker` goes
    /// before it in the same transaction, and must insert a key that nothing else does.
    pub async fn commit_once(
        &mut self,
        marker: &str,
        statement: &str,
        rows: Option<Bytes>,
    ) -> Result<()> {
        match self.commit_if_room(marker, statement, rows.clone()).await {
            Err(error) if matches!(error.downcast_ref(), Some(Failure::NoRoom(_))) => {}
            outcome => return outcome,
        }
        self.commit(marker, statement, rows, true).await
    }

    /// The same, but it does not wait for room. After [`Failure::NoRoom`] it has not committed.
    pub async fn commit_if_room(
        &mut self,
        marker: &str,
        statement: &str,
        rows: Option<Bytes>,
    ) -> Result<()> {
        self.commit(marker, statement, rows, false).await
    }

    /// While it waits for room, the tool's other commits wait too, since they may be what takes it.
    async fn commit(
        &mut self,
        marker: &str,
        statement: &str,
        rows: Option<Bytes>,
        waits_for_room: bool,
    ) -> Result<()> {
        let _turn = self.cluster.turn(waits_for_room).await;
        let (mut in_doubt, mut patience) = (false, Patience::default());
        loop {
            let sent = self.try_once(async |connection| {
                match connection.batch_execute(&format!("BEGIN; {marker}")).await {
                    Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => {
                        return connection.batch_execute("ROLLBACK").await;
                    }
                    begun => begun?,
                }
                if let Some(rows) = &rows {
                    let mut sink = std::pin::pin!(connection.copy_in(statement).await?);
                    sink.send(rows.clone()).await?;
                    sink.finish().await?;
                } else {
                    connection.batch_execute(statement).await?;
                }
                connection.batch_execute("COMMIT").await
            });
            let Err(failure) = sent.await else { break };
            // That ends the transaction, in whatever state it is.
            self.connection = None;
            // A full node may refuse the marker before it has seen that an earlier try has committed.
            in_doubt |= matches!(failure, Failure::Lost(_));
            if matches!(failure, Failure::NoRoom(_)) && !waits_for_room && !in_doubt {
                return Err(failure.into());
            }
            self.recover(failure, &mut patience).await.map_err(|error| {
                match (in_doubt, error.downcast_ref()) {
                    (true, Some(it @ Failure::NoRoom(_))) => Failure::Lost(it.to_string()).into(),
                    _ => error,
                }
            })?;
        }
        Ok(())
    }

    /// Runs a statement that is safe to repeat, in no transaction with the `settings` that it needs.
    pub async fn run_alone(&mut self, settings: &str, statement: &str) -> Result<()> {
        let mut patience = Patience::default();
        loop {
            let sent = self.try_once(async |connection| {
                connection.batch_execute(settings).await?;
                connection.batch_execute(statement).await
            });
            let Err(failure) = sent.await else { return Ok(()) };
            self.recover(failure, &mut patience).await?;
        }
    }

    /// Returns the rows as text, with null as the empty string.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        let mut patience = Patience::default();
        let messages = loop {
            match self.try_once(async |connection| connection.simple_query(sql).await).await {
                Ok(messages) => break messages,
                Err(failure) => self.recover(failure, &mut patience).await?,
            }
        };
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|i| row.get(i).unwrap_or_default().to_owned()).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }
}
