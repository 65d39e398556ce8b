//! A consumer of the change feed: PostgreSQL's logical replication protocol, with `pgoutput`.
//!
//! It is for measuring and checking, so it has values only as text, and no TLS.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::types::PgLsn;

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

/// An error that the server has sent. Find it with `downcast_ref`.
#[derive(Debug)]
pub struct ServerError {
    pub code: String,
    pub message: String,
}

impl std::error::Error for ServerError {}

impl std::fmt::Display for ServerError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

/// A replication connection.
pub struct Consumer {
    stream: TcpStream,
    input: BytesMut,
    relations: HashMap<u32, Arc<Relation>>,
    open: Transaction,
}

impl Consumer {
    /// The password, if one is asked for, is read from `PGPASSWORD`.
    pub async fn connect(address: &str, user: &str, database: &str) -> Result<Consumer> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let (input, relations, open) = Default::default();
        let mut consumer = Consumer { stream, input, relations, open };
        let parameters = [("user", user), ("database", database), ("replication", "database")];
        consumer.send(|out| frontend::startup_message(parameters, out)).await?;
        let password = std::env::var("PGPASSWORD").unwrap_or_default();
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            let (tag, mut body) = consumer.receive().await?;
            match (tag, body.try_get_u32().unwrap_or_default()) {
                (b'Z', _) => return Ok(consumer),
                (b'R', 10) => {
                    let first = |out: &mut _| {
                        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)
                    };
                    consumer.send(first).await?
                }
                (b'R', 11) => {
                    scram.update(&body)?;
                    consumer.send(|out| frontend::sasl_response(scram.message(), out)).await?
                }
                (b'R', 12) => scram.finish(&body)?,
                (b'R', 1..) => bail!("the server asks for a kind of login that is not SCRAM"),
                _ => {}
            }
        }
    }

    /// Runs SQL, or a command such as `CREATE_REPLICATION_SLOT s LOGICAL pgoutput`.
    pub async fn query(&mut self, text: &str) -> Result<Vec<Tuple>> {
        self.send(|out| frontend::query(text, out)).await?;
        let (mut rows, mut error) = (Vec::new(), None);
        loop {
            match self.receive().await {
                Ok((b'Z' | b'W', _)) => return error.map_or(Ok(rows), Err),
                Ok((b'D', mut body)) => {
                    let count = body.try_get_u16()?;
                    rows.push((0..count).map(|_| value(&mut body)).collect::<Result<_>>()?);
                }
                Ok(_) => {}
                Err(refusal) if refusal.is::<ServerError>() && error.is_none() => {
                    error = Some(refusal)
                }
                Err(lost) => return Err(error.unwrap_or(lost)),
            }
        }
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
            let (tag, mut body) = self.receive().await?;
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
        self.send(|out| frontend::CopyData::new(&status[..]).map(|data| data.write(out))).await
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

    async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>,
    ) -> Result<()> {
        let mut out = BytesMut::new();
        write(&mut out)?;
        Ok(self.stream.write_all(&out).await?)
    }

    async fn receive(&mut self) -> Result<(u8, Bytes)> {
        let length = |input: &[u8]| Some(input.get(1..5)?.get_u32() as usize + 1);
        while length(&self.input).is_none_or(|length| self.input.len() < length) {
            self.input.reserve(64 << 10);
            let read = self.stream.read_buf(&mut self.input).await?;
            ensure!(read > 0, "the server has closed the connection");
        }
        let mut body = self.input.split_to(length(&self.input).unwrap_or_default()).freeze();
        let tag = take(&mut body, 5)?[0];
        if tag == b'E' {
            let field = |code| {
                let found = body.split(|&byte| byte == 0).find(|it| it.first() == Some(&code));
                found.map(|it| String::from_utf8_lossy(&it[1..]).into_owned()).unwrap_or_default()
            };
            bail!(ServerError { code: field(b'C'), message: field(b'M') });
        }
        Ok((tag, body))
    }
}

fn take(body: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(body.len() >= length, "a message is too short");
    Ok(body.split_to(length))
}

fn string(body: &mut Bytes) -> Result<String> {
    let length = body.iter().position(|&byte| byte == 0).context("a string has no end")?;
    Ok(str::from_utf8(&take(body, length + 1)?[..length])?.into())
}

fn value(body: &mut Bytes) -> Result<Option<String>> {
    let Ok(length) = usize::try_from(body.try_get_i32()?) else { return Ok(None) };
    Ok(Some(str::from_utf8(&take(body, length)?)?.into()))
}

fn tuple(body: &mut Bytes) -> Result<Tuple> {
    let count = body.try_get_u16()?;
    (0..count).map(|_| if body.try_get_u8()? == b't' { value(body) } else { Ok(None) }).collect()
}
