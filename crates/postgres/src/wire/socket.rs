//! A client's stream of bytes, cut into messages.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Buf;
use shardline_value::SqlError;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::buffer::{Body, Input};
use super::input::unknown_message;
use super::records::Records;
use super::{Frame, violation};
use crate::clock;
use crate::handshakes::CLIENT_HANDSHAKES;
use crate::retained::InTransit;
use crate::working_set::Part;

/// The longest message from a client that has not logged in.
const STRANGER_MESSAGE_MAX: usize = 10_000;
const MESSAGE_MAX: usize = 64 << 20;
const READ_SIZE: usize = 64 << 10;
const WRITE_SIZE: usize = 256 << 10;
/// How much is read ahead of a running statement.
const READ_AHEAD_MAX: usize = 256 << 10;
/// An input buffer that has never held more than this is kept for the next request.
const KEPT_INPUT_MAX: usize = 256;
/// A hang-up cannot be seen behind bytes that are left unread. But a closed socket answers whatever it is
/// sent with a reset, so such a client is sent this: a ParameterStatus that says nothing new.
const PROBE: &[u8] = b"S\0\0\0\x19server_encoding\0UTF8\0";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    /// All connections read into this, which stays in the cache. Each keeps only the bytes that it
    /// has yet to handle, and never makes room because a header announces more.
    static READ_BUFFER: RefCell<Box<[MaybeUninit<u8>]>> =
        RefCell::new(Box::new_uninit_slice(READ_SIZE));
}

/// Why a connection ends.
pub enum Closed {
    /// The client said goodbye, or can no longer be reached.
    Gone,
    /// The client is told this first.
    Fatal(SqlError),
}

impl Closed {
    pub fn code(&self) -> shardline_value::SqlState {
        match self {
            Closed::Gone => shardline_value::SqlState::CONNECTION_FAILURE,
            Closed::Fatal(error) => error.code,
        }
    }
}

impl From<io::Error> for Closed {
    fn from(_: io::Error) -> Closed {
        Closed::Gone
    }
}

impl From<SqlError> for Closed {
    fn from(error: SqlError) -> Closed {
        Closed::Fatal(error)
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn tcp(&self) -> Option<&TcpStream>;

    /// None if it is encrypted.
    fn into_plain(self: Box<Self>) -> Option<TcpStream> {
        None
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        None
    }
}

impl Stream for TcpStream {
    fn tcp(&self) -> Option<&TcpStream> {
        Some(self)
    }

    fn into_plain(self: Box<Self>) -> Option<TcpStream> {
        Some(*self)
    }
}

impl Stream for TlsStream<Records> {
    fn tcp(&self) -> Option<&TcpStream> {
        Some(&self.get_ref().0.0)
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        Some(self.get_ref().1.peer_certificates()?.first()?)
    }
}

/// It stands in during a handshake.
impl Stream for tokio::io::Empty {
    fn tcp(&self) -> Option<&TcpStream> {
        None
    }
}

pub struct Socket {
    stream: Box<dyn Stream>,
    input: Input,
    /// Whether its buffer has held more than [`KEPT_INPUT_MAX`].
    is_input_big: bool,
    charge: InTransit,
    /// How much of a message that was refused has yet to come.
    unwanted: usize,
    /// The client will send nothing beyond `input`.
    ended: bool,
    /// Present while the client's bytes are left unread.
    probe_timer: Option<Pin<Box<Sleep>>>,
    /// What has yet to be sent of a [`PROBE`] that is begun.
    unsent_probe: &'static [u8],
    /// A probe has failed. What the client had sent may still be read.
    is_reset: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        Socket {
            stream: Box::new(stream),
            input: Input::default(),
            is_input_big: false,
            charge: InTransit::default(),
            unwanted: 0,
            ended: false,
            probe_timer: None,
            unsent_probe: &[],
            is_reset: false,
        }
    }

    pub fn tcp(&self) -> Option<&TcpStream> {
        self.stream.tcp()
    }

    /// The one that the client has shown, which the handshake has verified.
    pub fn client_certificate(&self) -> Option<&[u8]> {
        self.stream.client_certificate()
    }

    pub fn parts(&self) -> [Part; 2] {
        [Part::of(&*self.stream), self.input.part()]
    }

    /// Agrees to the client's request for TLS, and shakes hands.
    pub async fn encrypt(&mut self, config: Arc<rustls::ServerConfig>) -> Result<(), Closed> {
        // Otherwise a man in the middle could slip in bytes that would pass for encrypted ones.
        if !self.input.is_empty() {
            return Err(violation("received unencrypted data after SSL request").into());
        }
        self.send(b"S").await?;
        Ok(self.shake_hands(config).await.map(drop)?)
    }

    /// Whether the client's first byte is that of a TLS handshake, as with `sslnegotiation=direct`.
    pub async fn begins_with_tls(&self) -> io::Result<bool> {
        const HANDSHAKE_RECORD: u8 = 0x16;
        let (mut first, tcp) = ([0], self.tcp().ok_or(io::ErrorKind::NotConnected)?);
        Ok(tcp.peek(&mut first).await? == 1 && first == [HANDSHAKE_RECORD])
    }

    /// Such a client must name our protocol. Otherwise it may have meant to reach another kind of server.
    pub async fn encrypt_directly(
        &mut self,
        config: Arc<rustls::ServerConfig>,
    ) -> Result<(), Closed> {
        if !self.shake_hands(config).await? {
            let message = "received direct SSL connection request without ALPN protocol negotiation extension";
            return Err(violation(message).into());
        }
        Ok(())
    }

    /// Returns whether the client has named our protocol.
    async fn shake_hands(&mut self, config: Arc<rustls::ServerConfig>) -> io::Result<bool> {
        let plain = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        let plain = Records(plain.into_plain().ok_or(io::ErrorKind::InvalidInput)?);
        let secure = CLIENT_HANDSHAKES.run(TlsAcceptor::from(config).accept(plain)).await?;
        let is_named = secure.get_ref().1.alpn_protocol() == Some(crate::tls::PROTOCOL);
        self.stream = Box::new(secure);
        Ok(is_named)
    }

    /// Reads one of the first messages of a connection, which have no tag.
    pub async fn startup_packet(&mut self) -> Result<Body, Closed> {
        loop {
            if let Some(body) = self.take_body(0, STRANGER_MESSAGE_MAX)? {
                return Ok(body);
            }
            self.fill().await?;
        }
    }

    /// Reads an answer to a request for authentication.
    pub async fn password_packet(&mut self) -> Result<Body, Closed> {
        loop {
            if self.next_tag().is_some_and(|tag| tag != b'p') {
                return Err(violation("expected SASL response").into());
            }
            if let Some(body) = self.take_body(1, STRANGER_MESSAGE_MAX)? {
                return Ok(body);
            }
            self.fill().await?;
        }
    }

    /// The next message, if it has arrived whole.
    #[inline(always)]
    pub fn take_frame(&mut self) -> Result<Option<Frame>, Closed> {
        let Some(tag) = self.next_tag() else { return Ok(None) };
        if !Frame::is_known(tag) {
            return Err(unknown_message(tag).into());
        }
        let (body, is_refused) = match self.take_body(1, MESSAGE_MAX)? {
            Some(body) => (body, false),
            None if self.refuse_if_no_room() => (Body::default(), true),
            None => return Ok(None),
        };
        Ok(Some(Frame { tag, _charge: InTransit::of(body.len()), body, is_refused }))
    }

    /// For a message that has arrived only in part. Says whether it is refused.
    #[cold]
    fn refuse_if_no_room(&mut self) -> bool {
        if self.input.len() < 5 || self.charge.check_room().is_ok() {
            return false;
        }
        let begun = std::mem::take(&mut self.input);
        self.unwanted = 1 + (&begun[1..]).get_u32() as usize - begun.len();
        self.charge = InTransit::default();
        true
    }

    #[inline(always)]
    pub fn next_tag(&self) -> Option<u8> {
        self.input.first().copied()
    }

    pub fn unread(&self) -> &[u8] {
        &self.input
    }

    #[inline(always)]
    fn take_body(&mut self, tag_length: usize, limit: usize) -> Result<Option<Body>, Closed> {
        let header = self.input.get(tag_length..).and_then(<[u8]>::split_first_chunk);
        let Some((&stated, rest)) = header else { return Ok(None) };
        let length = (u32::from_be_bytes(stated) as usize).checked_sub(4);
        let Some(length) = length.filter(|&it| it <= limit) else {
            return Err(bad_length(length, limit).into());
        };
        let Some(left) = rest.len().checked_sub(length) else { return Ok(None) };
        let body = self.input.take(tag_length + 4, length);
        if left == 0 && self.is_input_big || length > READ_AHEAD_MAX {
            self.leave_buffer();
        }
        Ok(Some(body))
    }

    /// Lets the buffer go with the message.
    #[inline(never)]
    fn leave_buffer(&mut self) {
        self.input.move_out(&[]);
        self.is_input_big = self.input.len() > KEPT_INPUT_MAX;
        self.charge = InTransit::of(self.input.len());
    }

    /// Waits for more bytes. Dropping the future loses none.
    pub async fn fill(&mut self) -> Result<(), Closed> {
        poll_fn(|cx| self.poll_fill(cx)).await
    }

    #[inline(always)]
    pub fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Closed>> {
        if !self.ended {
            let read = ready!(self.poll_read(cx)).unwrap_or(0);
            clock::expire();
            shardline_fiber::step(read);
            self.ended = read == 0;
        }
        Poll::Ready(if self.ended { Err(Closed::Gone) } else { Ok(()) })
    }

    #[inline(always)]
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut bytes = ReadBuf::uninit(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut bytes))?;
            let dropped = self.unwanted.min(bytes.filled().len());
            self.unwanted -= dropped;
            self.input.extend(&bytes.filled()[dropped..]);
            self.is_input_big |= self.input.len() > KEPT_INPUT_MAX;
            self.charge = InTransit::of(self.input.len());
            Poll::Ready(Ok(bytes.filled().len()))
        })
    }

    /// Ready once the client is seen to have hung up. It costs no system call while the client is quiet.
    pub fn poll_ended(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while !self.ended && self.may_read_ahead() {
            self.probe_timer = None;
            if self.poll_fill(cx).is_pending() {
                break;
            }
        }
        if self.ended { Poll::Ready(()) } else { Poll::Pending }
    }

    fn may_read_ahead(&mut self) -> bool {
        self.input.len() < READ_AHEAD_MAX && self.charge.check_room().is_ok()
    }

    /// The same, however much the client had sent. No message to it may be half sent.
    pub fn poll_gone(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while !self.is_reset && self.poll_ended(cx).is_pending() {
            if self.may_read_ahead() {
                return Poll::Pending;
            }
            let timer = self.probe_timer.get_or_insert_with(|| Box::pin(sleep(PROBE_INTERVAL)));
            ready!(timer.as_mut().poll(cx));
            self.probe_timer = None;
            if self.unsent_probe.is_empty() {
                self.unsent_probe = PROBE;
            }
            self.is_reset = matches!(self.poll_probe(cx), Poll::Ready(Err(_)));
        }
        Poll::Ready(())
    }

    #[cold]
    fn poll_probe(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (probe, mut sent) = (std::mem::take(&mut self.unsent_probe), 0);
        let poll = self.poll_write(cx, probe, &mut sent);
        self.unsent_probe = &probe[sent..];
        poll
    }

    /// Sends from an offset, which it advances.
    #[inline(always)]
    pub fn poll_send(
        &mut self,
        cx: &mut Context<'_>,
        bytes: &[u8],
        sent: &mut usize,
    ) -> Poll<io::Result<()>> {
        if !self.unsent_probe.is_empty() {
            ready!(self.poll_probe(cx))?;
        }
        self.poll_write(cx, bytes, sent)
    }

    #[inline(always)]
    fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        bytes: &[u8],
        sent: &mut usize,
    ) -> Poll<io::Result<()>> {
        while *sent < bytes.len() {
            let part = &bytes[*sent..bytes.len().min(*sent + WRITE_SIZE)];
            let written = ready!(Pin::new(&mut self.stream).poll_write(cx, part))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            *sent += written;
            // A client that reads as fast as we write would never make us wait.
            shardline_fiber::step(written);
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut sent = 0;
        poll_fn(|cx| self.poll_send(cx, bytes, &mut sent)).await
    }
}

#[cold]
fn bad_length(length: Option<usize>, limit: usize) -> SqlError {
    let Some(length) = length else { return violation("invalid message length") };
    violation("message is too long")
        .with_detail(format!("It has {length} bytes, and the limit is {limit}."))
}
