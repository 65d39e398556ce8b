//! A consumer of the change feed: PostgreSQL's logical replication protocol, with `pgoutput`.
//!
//! It is for measuring and checking, so it has values only as text.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use postgres_protocol::message::frontend;
use tokio_postgres::types::PgLsn;

pub use crate::wire::ServerError;
use crate::wire::{Wire, field, string, take};

/// A row's values, with `None` for NULL.
pub type Tuple = Vec<Option<String>>;

#[derive(Debug)]
pub struct Relation {
    pub name: String,
    pub columns: Vec<String>,
}

/// An insert has no `old`, a delete no `new`, and a `TRUNCATE` neither. An update has `old` only
/// if its table's replica identity is `FULL`, or has changed.
#[derive(Clone, Debug)]
pub struct Change {
    pub lsn: u64,
    pub relation: Arc<Relation>,
    pub old: Option<Tuple>,
    pub new: Option<Tuple>,
}

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// The position to acknowledge, or to start from, once it has been dealt with.
    pub end: u64,
    /// In microseconds since 2000.
    pub committed_at: i64,
    pub changes: Vec<Change>,
    /// Of each `TRUNCATE`: 1 for `CASCADE`, plus 2 for `RESTART IDENTITY`.
    pub truncate_options: Vec<u8>,
}

#[derive(Debug)]
pub enum Event {
    Transaction(Transaction),
    /// Everything before this position has been sent.
    Keepalive(u64),
}

/// A replication connection.
pub struct Consumer {
    wire: Wire,
    relations: HashMap<u32, Arc<Relation>>,
    open: Transaction,
}

impl Consumer {
    /// The password, if one is asked for, is read from `PGPASSWORD`.
    pub async fn connect(address: &str, user: &str, database: &str) -> Result<Consumer> {
        Consumer::connect_with(address, user, database, None).await
    }

    /// The same, and it may require TLS.
    pub async fn connect_with(
        address: &str,
        user: &str,
        database: &str,
        tls: Option<Arc<rustls::ClientConfig>>,
    ) -> Result<Consumer> {
        let mut wire = Wire::open(address, tls.map(Into::into).as_ref()).await?;
        let password = std::env::var("PGPASSWORD").unwrap_or_default();
        let parameters = [("database", database), ("replication", "database")];
        wire.log_in(user, password.as_bytes(), &parameters).await?;
        Ok(Consumer { wire, relations: HashMap::new(), open: Transaction::default() })
    }

    /// Runs SQL, or a command such as `CREATE_REPLICATION_SLOT s LOGICAL pgoutput`.
    pub async fn query(&mut self, text: &str) -> Result<Vec<Tuple>> {
        self.wire.send(|out| frontend::query(text, out)).await?;
        let mut rows = Vec::new();
        let answer = self.wire.receive_answer(|tag, mut body| {
            if tag == b'D' {
                let count = body.try_get_u16()?;
                rows.push((0..count).map(|_| value(&mut body)).collect::<Result<_>>()?);
            }
            Ok(())
        });
        answer.await.map(|()| rows)
    }

    /// Streams from `position`, or from what the slot has had acknowledged if that is later.
    pub async fn start(&mut self, slot: &str, publications: &str, position: u64) -> Result<()> {
        let position = PgLsn::from(position);
        let options = format!("proto_version '1', publication_names '{publications}'");
        let command = format!("START_REPLICATION SLOT {slot} LOGICAL {position} ({options})");
        self.query(&command).await.map(drop)
    }

    /// Dropping the future loses nothing. Call `acknowledge` at least once a minute.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            let (tag, mut body) = self.wire.receive().await?;
            ensure!(tag != b'c', "the server has ended the stream");
            match (tag, body.try_get_u8()?) {
                (b'd', b'k') => return Ok(Event::Keepalive(body.try_get_u64()?)),
                (b'd', b'w') => {
                    let lsn = take(&mut body, 24)?.get_u64();
                    if let Some(transaction) = self.decode(lsn, body)? {
                        return Ok(Event::Transaction(transaction));
                    }
                }
                _ => {}
            }
        }
    }

    /// Lets the server forget all that is before a position.
    pub async fn acknowledge(&mut self, position: u64) -> Result<()> {
        let mut status = vec![b'r'];
        [position, position, position, 0].into_iter().for_each(|field| status.put_u64(field));
        status.put_u8(0);
        self.wire.send(|out| frontend::CopyData::new(&status[..]).map(|data| data.write(out))).await
    }

    fn decode(&mut self, lsn: u64, mut message: Bytes) -> Result<Option<Transaction>> {
        let body = &mut message;
        match body.try_get_u8()? {
            b'B' => self.open = Transaction::default(),
            b'C' => {
                take(body, 9)?;
                (self.open.end, self.open.committed_at) =
                    (body.try_get_u64()?, body.try_get_i64()?);
                return Ok(Some(std::mem::take(&mut self.open)));
            }
            b'R' => {
                let (id, _namespace, name) = (body.try_get_u32()?, string(body)?, string(body)?);
                let (_identity, count) = (body.try_get_u8()?, body.try_get_u16()?);
                let column = |_| {
                    let (_flags, name, _type) = (take(body, 1)?, string(body)?, take(body, 8)?);
                    Ok(name)
                };
                let columns = (0..count).map(column).collect::<Result<_>>()?;
                self.relations.insert(id, Arc::new(Relation { name, columns }));
            }
            b'I' | b'U' | b'D' => {
                let mut change = self.change_of(lsn, body)?;
                while let Ok(kind) = body.try_get_u8() {
                    *(if kind == b'N' { &mut change.new } else { &mut change.old }) =
                        Some(tuple(body)?);
                }
                self.open.changes.push(change);
            }
            b'T' => {
                take(body, 4)?;
                self.open.truncate_options.push(body.try_get_u8()?);
                while body.has_remaining() {
                    self.open.changes.push(self.change_of(lsn, body)?);
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn change_of(&self, lsn: u64, body: &mut Bytes) -> Result<Change> {
        let relation = self.relations.get(&body.try_get_u32()?).context("an unknown relation")?;
        Ok(Change { lsn, relation: relation.clone(), old: None, new: None })
    }
}

fn value(body: &mut Bytes) -> Result<Option<String>> {
    field(body)?.map(|text| Ok(str::from_utf8(&text)?.into())).transpose()
}

fn tuple(body: &mut Bytes) -> Result<Tuple> {
    let count = body.try_get_u16()?;
    (0..count).map(|_| if body.try_get_u8()? == b't' { value(body) } else { Ok(None) }).collect()
}
