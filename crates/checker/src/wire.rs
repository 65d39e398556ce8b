//! A blocking PostgreSQL connection. Drivers hide what matters here: where the Sync falls, and
//! whether an error or a broken connection came first.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use rustix::net::sockopt;
use serde::{Deserialize, Serialize};

use crate::history::Answer;
use crate::socket::Socket;

const SUPERUSER: &str = "shardline";
const BIGINT: u32 = 20;
const CONNECT_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{code}: {message}")]
    Error { code: String, message: String },
    #[error("{0}")]
    Broken(#[from] io::Error),
}

/// What a client does once it has sent the data of a `COPY`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum CopyEnd {
    Done,
    Fail,
    HangUp,
}

/// Stops what a connection is running, from another thread.
#[derive(Clone, Copy)]
pub struct Canceler {
    address: SocketAddr,
    process: i32,
    secret: i32,
}

impl Canceler {
    pub fn cancel(self) -> io::Result<()> {
        let mut request = BytesMut::new();
        frontend::cancel_request(self.process, self.secret, &mut request);
        TcpStream::connect_timeout(&self.address, CONNECT_PATIENCE)?.write_all(&request)
    }
}

pub struct Connection {
    socket: Socket,
    canceler: Canceler,
    input: BytesMut,
    output: BytesMut,
    /// The names of the statements that the server has prepared, by their text.
    prepared: HashMap<String, String>,
    next_name: usize,
    broken: bool,
}

impl Connection {
    /// Connects as `shardline`, with `PGPASSWORD` if it is asked for one. The connection breaks when
    /// the server is silent for `timeout`.
    pub fn open(address: &str, timeout: Duration) -> Result<Connection, Failure> {
        let password = std::env::var("PGPASSWORD").unwrap_or_default();
        Connection::log_in(address, SUPERUSER, &password, timeout)
    }

    pub fn log_in(
        address: &str,
        user: &str,
        password: &str,
        timeout: Duration,
    ) -> Result<Connection, Failure> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let address = address.to_socket_addrs()?.next().ok_or(io::Error::other("no address"))?;
        let stream = TcpStream::connect_timeout(&address, CONNECT_PATIENCE)?;
        stream.set_nodelay(true)?;
        // A machine that loses power closes nothing. Only a probe finds that it has forgotten us.
        sockopt::set_socket_keepalive(&stream, true).map_err(io::Error::from)?;
        sockopt::set_tcp_keepidle(&stream, Duration::from_secs(1)).map_err(io::Error::from)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let mut connection = Connection {
            socket: Socket::negotiate(stream, host)?,
            canceler: Canceler { address, process: 0, secret: 0 },
            input: BytesMut::new(),
            output: BytesMut::new(),
            prepared: HashMap::new(),
            next_name: 0,
            broken: false,
        };
        let parameters = [("user", user), ("database", "shardline")];
        frontend::startup_message(parameters, &mut connection.output)?;
        connection.authenticate(password)?;
        connection.exchange()?;
        Ok(connection)
    }

    fn authenticate(&mut self, password: &str) -> Result<(), Failure> {
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            self.socket.send(&self.output.split())?;
            match self.receive()? {
                Message::AuthenticationSasl(_) => frontend::sasl_initial_response(
                    SCRAM_SHA_256,
                    scram.message(),
                    &mut self.output,
                )?,
                Message::AuthenticationSaslContinue(challenge) => {
                    scram.update(challenge.data())?;
                    frontend::sasl_response(scram.message(), &mut self.output)?;
                }
                Message::AuthenticationOk => return Ok(()),
                Message::ErrorResponse(body) => return Err(failure(&body)?),
                _ => {}
            }
        }
    }

    pub fn canceler(&self) -> Canceler {
        self.canceler
    }

    /// False once it has failed, or the server has closed it while it was idle.
    pub fn is_open(&self) -> bool {
        let idle = || {
            self.socket.tcp.set_nonblocking(true)?;
            let peeked = self.socket.tcp.peek(&mut [0]);
            self.socket.tcp.set_nonblocking(false)?;
            io::Result::Ok(peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock))
        };
        !self.broken && idle().unwrap_or(false)
    }

    /// Sends one simple query, and returns an answer for each of its statements.
    pub fn query(&mut self, sql: &str) -> Result<Vec<Answer>, Failure> {
        frontend::query(sql, &mut self.output)?;
        self.exchange()
    }

    /// Sends a `COPY … FROM STDIN` and its data, cut into messages without regard to rows.
    pub fn copy_in(&mut self, sql: &str, data: &[u8], end: CopyEnd) -> Result<(), Failure> {
        frontend::query(sql, &mut self.output)?;
        for chunk in data.chunks(4000) {
            frontend::CopyData::new(chunk)?.write(&mut self.output);
        }
        match end {
            CopyEnd::Done => frontend::copy_done(&mut self.output),
            CopyEnd::Fail => frontend::copy_fail("the client gave up", &mut self.output)?,
            CopyEnd::HangUp => {
                self.broken = true;
                self.socket.send(&self.output.split())?;
                self.socket.tcp.shutdown(Shutdown::Write)?;
            }
        }
        self.exchange().map(drop)
    }

    /// Executes statements with `bigint` parameters, and sends one Sync after the last.
    pub fn pipeline(&mut self, statements: &[(String, &[i64])]) -> Result<Vec<Answer>, Failure> {
        let mut parsed = HashMap::new();
        for (sql, arguments) in statements {
            let name = match self.prepared.get(sql).or(parsed.get(sql)) {
                Some(name) => String::clone(name),
                None => {
                    self.next_name += 1;
                    let name = format!("s{}", self.next_name);
                    frontend::parse(
                        &name,
                        sql,
                        arguments.iter().map(|_| BIGINT),
                        &mut self.output,
                    )?;
                    parsed.insert(sql.clone(), name.clone());
                    name
                }
            };
            let as_text = |argument: &i64, out: &mut BytesMut| {
                out.extend_from_slice(argument.to_string().as_bytes());
                Ok(IsNull::No)
            };
            frontend::bind("", &name, [], *arguments, as_text, [], &mut self.output)
                .map_err(|_| io::Error::other("too many parameters"))?;
            frontend::execute("", 0, &mut self.output)?;
        }
        frontend::sync(&mut self.output);
        let answers = self.exchange()?;
        // After an error the server skips messages, so only success proves that it parsed them.
        self.prepared.extend(parsed);
        Ok(answers)
    }

    /// An error counts even if the connection breaks after it. Success counts only when complete.
    fn exchange(&mut self) -> Result<Vec<Answer>, Failure> {
        let mut error = None;
        let answers = self.send_and_receive(&mut error);
        self.broken |= answers.is_err();
        error.map_or(answers.map_err(Failure::Broken), Err)
    }

    fn send_and_receive(&mut self, error: &mut Option<Failure>) -> io::Result<Vec<Answer>> {
        self.socket.send(&self.output.split())?;
        let (mut answers, mut rows) = (Vec::new(), Vec::new());
        loop {
            match self.receive()? {
                Message::DataRow(row) => rows.push(columns(&row)?),
                Message::CopyData(row) => {
                    rows.push(String::from_utf8_lossy(row.data()).trim_end().into())
                }
                Message::BackendKeyData(key) => {
                    (self.canceler.process, self.canceler.secret) =
                        (key.process_id(), key.secret_key())
                }
                Message::CommandComplete(complete) => {
                    let tag = complete.tag()?;
                    match tag.rsplit(' ').next().and_then(|count| count.parse().ok()) {
                        Some(count) if rows.is_empty() => rows.resize(count, String::new()),
                        Some(_) => {}
                        None => rows.push(tag.to_owned()),
                    }
                    answers.push(std::mem::take(&mut rows));
                }
                Message::ErrorResponse(body) if error.is_none() => *error = Some(failure(&body)?),
                Message::ReadyForQuery(_) => return Ok(answers),
                _ => {}
            }
        }
    }

    fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            let mut chunk = [0; 8192];
            match self.socket.read(&mut chunk) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.input.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn columns(row: &DataRowBody) -> io::Result<String> {
    let text = |range| String::from_utf8_lossy(&row.buffer()[range]);
    let columns: Vec<_> =
        row.ranges().map(|range| Ok(range.map_or("NULL".into(), text))).collect()?;
    Ok(columns.join(","))
}

fn failure(body: &ErrorResponseBody) -> io::Result<Failure> {
    let field = |kind| {
        let found = body.fields().find(|field| Ok(field.type_() == kind))?;
        io::Result::Ok(found.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned()))
    };
    let (code, message) = (field(b'C')?.unwrap_or_default(), field(b'M')?.unwrap_or_default());
    crate::defects::note_error(&code, &message);
    Ok(Failure::Error { code, message })
}
