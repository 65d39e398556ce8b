//! The sessions that share a backup's snapshot.
//!
//! The cluster keeps a snapshot for as long as any session has it. So each session exports it again,
//! and one that is lost takes it back from any other.

use std::cell::{Cell, RefCell};

use anyhow::Result;
use shardline_client::{Cluster, Connection, Failure, Patience};
use shardline_value::quote_literal;
use tokio_postgres::error::SqlState;

use crate::{PAUSE, TRIES};

/// It holds no locks, and may have to wait for a slow disk.
pub const BEGIN: &str = "SET idle_in_transaction_session_timeout = 0; BEGIN READ ONLY DEFERRABLE";

pub struct Snapshot<'a> {
    cluster: &'a Cluster,
    /// One for each open session, oldest first.
    names: RefCell<Vec<String>>,
    next_node: Cell<usize>,
}

pub struct Session<'a> {
    pub snapshot: &'a Snapshot<'a>,
    open: Option<Open<'a>>,
}

struct Open<'a> {
    names: &'a RefCell<Vec<String>>,
    connection: Connection,
    name: Option<String>,
}

/// The inner error is the server's last word on a request. The session can go on.
pub type Answer<T> = Result<Result<T, tokio_postgres::Error>>;

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.names.borrow_mut().retain(|it| Some(it) != self.name.as_ref());
    }
}

impl<'a> Snapshot<'a> {
    /// `node` has the first session.
    pub fn new(cluster: &'a Cluster, node: usize) -> Snapshot<'a> {
        Snapshot { cluster, names: RefCell::default(), next_node: Cell::new(node + 1) }
    }

    /// Takes the connection whose transaction has made the snapshot.
    pub async fn first_session(&'a self, connection: Connection) -> Result<Session<'a>> {
        Ok(Session { snapshot: self, open: Some(self.export(connection).await?) })
    }

    /// It connects when it is first used.
    pub fn another_session(&'a self) -> Session<'a> {
        Session { snapshot: self, open: None }
    }

    /// A node of release 0.5 exports none.
    pub fn is_exported(&self) -> bool {
        !self.names.borrow().is_empty()
    }

    async fn export(&'a self, connection: Connection) -> Result<Open<'a>> {
        let export = async {
            connection.batch_execute("SAVEPOINT readable").await?;
            match connection.query_one("SELECT pg_export_snapshot()", &[]).await {
                Err(error) if is_unsupported(&error) => {
                    connection.batch_execute("ROLLBACK TO readable").await.map(|()| None)
                }
                row => row?.try_get(0),
            }
        };
        let name: Option<String> = self.cluster.while_alive(connection.address(), export).await??;
        self.names.borrow_mut().extend(name.clone());
        Ok(Open { names: &self.names, connection, name })
    }

    /// Tries the next node that answers, with the name that has been there longest or a later one.
    async fn join(&'a self, tries: usize) -> Result<Open<'a>> {
        let name = {
            let names = self.names.borrow();
            tries.checked_rem(names.len()).map(|it| quote_literal(&names[it]))
        };
        let name = name.ok_or(Failure::Transient("no session has the snapshot".into()))?;
        let node = self.next_node.replace(self.next_node.get() + 1);
        let connection = self.cluster.connect(node).await?;
        let import = format!("{BEGIN}; SET TRANSACTION SNAPSHOT {name}");
        let imported = connection.batch_execute(&import);
        let imported = self.cluster.while_alive(connection.address(), imported).await?;
        // The exporter may have been lost, so not even "invalid snapshot identifier" is final.
        imported.map_err(|error| Failure::Transient(Failure::from(error).to_string()))?;
        self.export(connection).await
    }
}

fn is_unsupported(error: &tokio_postgres::Error) -> bool {
    [Some(&SqlState::UNDEFINED_FUNCTION), Some(&SqlState::FEATURE_NOT_SUPPORTED)]
        .contains(&error.code())
}

/// Any but a failure of the cluster is the tool's own, such as a full disk.
pub fn as_failure(error: anyhow::Error) -> Result<Failure> {
    error.downcast::<tokio_postgres::Error>().map(Failure::from).or_else(anyhow::Error::downcast)
}

impl Session<'_> {
    /// Sends a request until a node answers it, so it must go on from where it was. With `is_alone`,
    /// no other session has one under way, and it waits for a node that has no room.
    pub async fn ask<T>(
        &mut self,
        is_alone: bool,
        request: impl AsyncFn(&Connection) -> Result<T>,
    ) -> Answer<T> {
        let mut tries = 0;
        loop {
            let failure = match self.try_once(tries, is_alone, &request).await {
                Ok(answer) => return Ok(answer),
                Err(error) => as_failure(error)?,
            };
            let was_open = self.open.take().is_some();
            tries += 1;
            if failure.is_final() || tries == 2 * TRIES || !self.snapshot.is_exported() {
                return Err(failure.into());
            } else if was_open {
                eprintln!("Going on with the same snapshot: {failure}");
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn try_once<T>(
        &mut self,
        tries: usize,
        is_alone: bool,
        request: &impl AsyncFn(&Connection) -> Result<T>,
    ) -> Answer<T> {
        let cluster = self.snapshot.cluster;
        let Open { connection, .. } = match &mut self.open {
            Some(open) => open,
            none => none.insert(self.snapshot.join(tries).await?),
        };
        let (_turn, mut patience) = (cluster.turn(is_alone).await, Patience::default());
        let answer = async {
            loop {
                let error = match request(connection).await {
                    Ok(answer) => return Ok(Ok(answer)),
                    Err(error) => error.downcast::<tokio_postgres::Error>()?,
                };
                let failure = Failure::from(&error);
                // That fails if the transaction has ended, and then the first error says why.
                if !(failure.is_final() || matches!(failure, Failure::NoRoom(_)))
                    || connection.batch_execute("ROLLBACK TO readable").await.is_err()
                {
                    return Err(error.into());
                } else if !is_alone || patience.wait_out(failure).await.is_err() {
                    return Ok(Err(error));
                }
            }
        };
        cluster.while_alive(connection.address(), answer).await?
    }

    /// Keeps the snapshot while the sessions that read it fail, perhaps all at once. It ends only if it
    /// has lost that itself.
    pub async fn keep(&mut self) {
        while self.ping().await.is_ok() {
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Returns once it has the snapshot.
    pub async fn ping(&mut self) -> Result<()> {
        let ping = async |connection: &Connection| Ok(connection.batch_execute("SELECT").await?);
        self.ask(false, ping).await.map(drop)
    }

    pub async fn commit(mut self) -> Result<()> {
        let commit = async |connection: &Connection| Ok(connection.batch_execute("COMMIT").await?);
        Ok(self.ask(false, commit).await??)
    }
}
