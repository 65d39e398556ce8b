//! A client that never blocks, since the cluster runs in its thread. Once it is warm it allocates
//! nothing, so that the counts are the server's.

use std::fmt::Write as _;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use anyhow::{Result, anyhow, bail};
use bytes::{BufMut, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;

use crate::cluster::{Cluster, Delay};

const BIGINT: u32 = 20;

/// How statements are sent. All but the first are pgbench's, whose values are text.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Protocol {
    #[default]
    Binary,
    Prepared,
    Extended,
    Simple,
}

pub struct Client {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    pub uses_blocks: bool,
    pub protocol: Protocol,
    /// The statements' names and texts, and what the call under way has yet to run of them.
    statements: Vec<(String, &'static str)>,
    unsent: Range<usize>,
    arguments: [i64; 3],
    /// The latest simple query.
    text: String,
}

impl Client {
    pub async fn connect(cluster: &mut Cluster, rank: usize) -> Result<Client> {
        Client::connect_with(cluster, rank, None).await
    }

    async fn connect_with(
        cluster: &mut Cluster,
        rank: usize,
        option: Option<(&str, &str)>,
    ) -> Result<Client> {
        let (stream, input, output) = (cluster.connect(rank)?, BytesMut::new(), BytesMut::new());
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let (uses_blocks, protocol, statements, unsent, arguments, text) = Default::default();
        let mut client = Client {
            stream,
            input,
            output,
            uses_blocks,
            protocol,
            statements,
            unsent,
            arguments,
            text,
        };
        let options = [("user", "shardline")].into_iter().chain(option);
        frontend::startup_message(options, &mut client.output)?;
        client.finish(cluster, Delay::Both).await?;
        Ok(client)
    }

    /// Makes a slot, and returns the socket that its changes will come by.
    pub async fn subscribe(cluster: &mut Cluster, publication: &str) -> Result<TcpStream> {
        let mut client =
            Client::connect_with(cluster, 1, Some(("replication", "database"))).await?;
        client
            .run(cluster, "CREATE_REPLICATION_SLOT bill LOGICAL pgoutput NOEXPORT_SNAPSHOT")
            .await?;
        client.run(cluster, "SET wal_sender_timeout = 0").await?;
        let options = format!("proto_version '1', publication_names '{publication}'");
        let start = format!("START_REPLICATION SLOT bill LOGICAL 0/0 ({options})");
        frontend::query(&start, &mut client.output)?;
        client.send()?;
        Ok(client.stream)
    }

    pub async fn run(&mut self, cluster: &mut Cluster, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.output)?;
        self.finish(cluster, Delay::Both).await.map(drop)
    }

    pub async fn copy(&mut self, cluster: &mut Cluster, sql: &str, rows: &[u8]) -> Result<()> {
        frontend::query(sql, &mut self.output)?;
        frontend::CopyData::new(rows)?.write(&mut self.output);
        frontend::copy_done(&mut self.output);
        self.finish(cluster, Delay::Both).await.map(drop)
    }

    pub async fn prepare(
        &mut self,
        cluster: &mut Cluster,
        statements: &[&'static str],
    ) -> Result<()> {
        let names = (0..).map(|it| format!("step_{it:02}"));
        self.statements = names.zip(statements.iter().copied()).collect();
        for (name, sql) in &self.statements {
            frontend::parse(name, sql, [BIGINT; 3], &mut self.output)?;
        }
        frontend::sync(&mut self.output);
        self.finish(cluster, Delay::Both).await.map(drop)
    }

    /// Starts a run of the prepared statements. Each is sent when the one before has been answered.
    pub fn call(&mut self, arguments: [i64; 3]) -> Result<()> {
        (self.arguments, self.unsent) = (arguments, 1..self.statements.len());
        if self.uses_blocks {
            frontend::query("BEGIN", &mut self.output)?;
            self.execute(0)?;
        }
        self.execute(0)?;
        if self.uses_blocks {
            frontend::query("COMMIT", &mut self.output)?;
        }
        self.send()
    }

    fn execute(&mut self, number: usize) -> Result<()> {
        let ((name, sql), arguments) = (&self.statements[number], self.arguments);
        let mut name = name.as_str();
        if self.protocol == Protocol::Simple {
            let mut parts = sql.split('$');
            self.text.replace_range(.., parts.next().unwrap_or_default());
            for (number, rest) in parts.map(|part| part.split_at(1)) {
                write!(self.text, "{}{rest}", arguments[number.parse::<usize>()? - 1])?;
            }
            return Ok(frontend::query(&self.text, &mut self.output)?);
        } else if self.protocol == Protocol::Extended {
            // Only a parameter that is not used needs a type.
            let types = ["$1", "$2", "$3"].map(|it| if sql.contains(it) { 0 } else { BIGINT });
            name = "";
            frontend::parse(name, sql, types, &mut self.output)?;
        }
        let is_binary = self.protocol == Protocol::Binary;
        let put = |argument, bytes: &mut BytesMut| {
            match is_binary {
                true => bytes.put_i64(argument),
                false => write!(bytes, "{argument}")?,
            }
            Ok(IsNull::No)
        };
        let formats = [i16::from(is_binary)];
        frontend::bind("", name, formats, arguments, put, formats, &mut self.output)
            .map_err(|_| anyhow!("the arguments cannot be encoded"))?;
        if !is_binary {
            frontend::describe(b'P', "", &mut self.output)?;
        }
        frontend::execute("", 0, &mut self.output)?;
        frontend::sync(&mut self.output);
        Ok(())
    }

    /// Runs the cluster until it has answered, and returns how many rounds that took.
    pub async fn finish(&mut self, cluster: &mut Cluster, delay: Delay) -> Result<usize> {
        let mut rounds = 0;
        while !self.is_answered()? {
            self.send()?;
            cluster.round(delay).await?;
            rounds += 1;
        }
        Ok(rounds)
    }

    fn send(&mut self) -> Result<()> {
        match self.stream.write(&self.output) {
            Ok(sent) => bytes::Buf::advance(&mut self.output, sent),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Reads what has come. Any error of the server's is one here.
    pub fn is_answered(&mut self) -> Result<bool> {
        let mut bytes = [0; 256];
        match self.stream.read(&mut bytes) {
            Ok(0) => bail!("the node closed the connection"),
            Ok(read) => self.input.extend_from_slice(&bytes[..read]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        while let Some(message) = Message::parse(&mut self.input)? {
            match message {
                Message::ReadyForQuery(ready) if ready.status() == b'I' => return Ok(true),
                Message::ReadyForQuery(_) if let Some(next) = self.unsent.next() => {
                    self.execute(next)?;
                    self.send()?;
                }
                Message::ErrorResponse(error) => {
                    let fields = error.fields().map(|it| Ok(it.value_bytes().to_vec()));
                    bail!("{}", String::from_utf8_lossy(&fields.collect::<Vec<_>>()?.join(&b' ')));
                }
                _ => {}
            }
        }
        Ok(false)
    }
}
