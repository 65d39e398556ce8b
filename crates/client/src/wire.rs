//! PostgreSQL's messages straight on a socket, for what `tokio-postgres` lacks or makes costly: the
//! replication protocol, and a load generator's requests.

use std::io;
use std::os::fd::AsFd;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::FutureExt;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use rustix::net::sockopt::{
    set_socket_keepalive, set_tcp_congestion, set_tcp_keepidle, tcp_congestion,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{CHECK_EVERY, Endpoints};

/// Reads start small, so that thousands of connections fit in the CPU's cache, and grow with the traffic.
const FIRST_READ: usize = 256;
const LONGEST_READ: usize = 64 << 10;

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

/// Where BBR is the default it spaces small packets out, and every ten seconds lets only four be in
/// flight. That suits a download, and not a commit. Reno is the one that any user may always choose.
pub fn send_without_pacing(socket: impl AsFd) {
    if tcp_congestion(&socket).is_ok_and(|name| name.starts_with("bbr")) {
        _ = set_tcp_congestion(&socket, "cubic").or_else(|_| set_tcp_congestion(&socket, "reno"));
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

pub struct Wire {
    stream: Box<dyn Stream>,
    input: BytesMut,
    output: BytesMut,
    read_size: usize,
}

impl Wire {
    pub(crate) async fn open(address: &str, tls: Option<&TlsConnector>) -> Result<Wire> {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        set_socket_keepalive(&socket, true)?;
        set_tcp_keepidle(&socket, CHECK_EVERY)?;
        send_without_pacing(&socket);
        let (input, mut output) = Default::default();
        let stream: Box<dyn Stream> = match tls {
            None => Box::new(socket),
            Some(tls) => {
                frontend::ssl_request(&mut output);
                socket.write_all_buf(&mut output).await?;
                ensure!(socket.read_u8().await? == b'S', "the server does not support TLS");
                let host = address.parse::<Endpoints>()?.host;
                Box::new(tls.connect(host.try_into()?, socket).await?)
            }
        };
        Ok(Wire { stream, input, output, read_size: FIRST_READ })
    }

    pub(crate) async fn log_in(
        &mut self,
        user: &str,
        password: &[u8],
        parameters: &[(&str, &str)],
    ) -> Result<()> {
        let parameters = [&[("user", user)], parameters].concat();
        self.send(|out| frontend::startup_message(parameters, out)).await?;
        let mut scram = None;
        loop {
            let (tag, mut body) = self.receive().await?;
            match (tag, body.try_get_u32().unwrap_or_default(), &mut scram) {
                (b'Z', _, None) => return Ok(()),
                (b'R', 3, None) => {
                    self.send(|out| frontend::password_message(password, out)).await?
                }
                (b'R', 5, None) => {
                    let hash = md5_hash(user.as_bytes(), password, body[..].try_into()?);
                    self.send(|out| frontend::password_message(hash.as_bytes(), out)).await?
                }
                (b'R', 10, None) => {
                    let begun = ScramSha256::new(password, ChannelBinding::unsupported());
                    let first = scram.insert(begun).message();
                    self.send(|out| frontend::sasl_initial_response(SCRAM_SHA_256, first, out))
                        .await?
                }
                (b'R', 11, Some(scram)) => {
                    scram.update(&body)?;
                    self.send(|out| frontend::sasl_response(scram.message(), out)).await?
                }
                (b'R', 12, Some(begun)) => scram = begun.finish(&body).map(|()| None)?,
                (b'R', 1.., _) | (b'Z', ..) => bail!("the server's kind of login is not supported"),
                _ => {}
            }
        }
    }

    pub async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> io::Result<()>,
    ) -> Result<()> {
        self.output.clear();
        write(&mut self.output)?;
        self.stream.write_all(&self.output).await?;
        Ok(self.stream.flush().await?)
    }

    /// The next message's tag and body, or a [`ServerError`]. Dropping the future loses nothing.
    pub async fn receive(&mut self) -> Result<(u8, Bytes)> {
        let length = |input: &[u8]| Some(input.get(1..5)?.get_u32() as usize + 1);
        while length(&self.input).is_none_or(|length| self.input.len() < length) {
            self.fill().await?;
        }
        let (tag, length) = (self.input.get_u8(), self.input.get_u32() as usize);
        let body = match length.checked_sub(4).context("a message is too short")? {
            0 => Bytes::new(),
            length => self.input.split_to(length).freeze(),
        };
        if tag == b'E' {
            let field = |code| {
                let found = body.split(|&byte| byte == 0).find(|it| it.first() == Some(&code));
                found.map(|it| String::from_utf8_lossy(&it[1..]).into_owned()).unwrap_or_default()
            };
            bail!(ServerError { code: field(b'C'), message: field(b'M') });
        }
        Ok((tag, body))
    }

    /// Hands over messages until the server is ready, or begins to stream. Then it reports the
    /// server's first error, if there was one.
    pub async fn receive_answer(
        &mut self,
        mut take: impl FnMut(u8, Bytes) -> Result<()>,
    ) -> Result<()> {
        let mut verdict = Ok(());
        loop {
            match self.receive().await {
                Ok((b'Z' | b'W', _)) => return verdict,
                Ok((tag, body)) => verdict = verdict.and_then(|()| take(tag, body)),
                Err(refusal) if refusal.is::<ServerError>() && verdict.is_ok() => {
                    verdict = Err(refusal)
                }
                Err(lost) => return verdict.and(Err(lost)),
            }
        }
    }

    /// Whether the server is known to have hung up.
    pub fn is_closed(&mut self) -> bool {
        std::iter::from_fn(|| self.fill().now_or_never()).any(|read| read.is_err())
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.input.reserve(self.read_size);
        let read = self.stream.read_buf(&mut self.input).await?;
        self.read_size = (2 * read).clamp(self.read_size, LONGEST_READ);
        let closed = || io::Error::other("the server has closed the connection");
        if read == 0 { Err(closed()) } else { Ok(()) }
    }
}

pub fn take(body: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(body.len() >= length, "a message is too short");
    Ok(body.split_to(length))
}

pub fn string(body: &mut Bytes) -> Result<String> {
    let length = body.iter().position(|&byte| byte == 0).context("a string has no end")?;
    Ok(str::from_utf8(&take(body, length + 1)?[..length])?.into())
}

/// One of a row's values, with `None` for NULL.
pub fn field(body: &mut Bytes) -> Result<Option<Bytes>> {
    usize::try_from(body.try_get_i32()?).ok().map(|length| take(body, length)).transpose()
}
