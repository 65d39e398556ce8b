//! Opening a connection, up to the point where it is known who is at the other end.
//!
//! The end that accepts sends its hello first, and the end that dialled answers only if it still wants the
//! connection. So attempts that were given up, such as those that pile up before a paused process,
//! never pass for a peer that came and went.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustls::pki_types::ServerName;
use shardline_postgres::HandshakeThread;
use shardline_replication::Hello;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frame::{self, Kind};
use super::names;
use super::wire::Wire;
use crate::certs::{Credentials, PEER_NAME};

/// TCP repeats a lost SYN after one second, then two, then four. A fresh attempt this often finds a
/// healed network sooner, and the earlier ones go on in case it is only slow.
const ATTEMPT_EVERY: Duration = Duration::from_millis(400);
const DIAL_TIMEOUT: Duration = Duration::from_secs(4);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// Not the clients' thread, so that a failover does not wait behind a pool that reconnects.
static THREAD: HandshakeThread = HandshakeThread::named("peer-tls");

trait Stream: AsyncRead + AsyncWrite + Unpin {
    fn into_wire(self: Box<Self>) -> io::Result<Wire>;
}

impl Stream for TcpStream {
    fn into_wire(self: Box<Self>) -> io::Result<Wire> {
        Wire::new(*self, None)
    }
}

impl Stream for TlsStream<TcpStream> {
    fn into_wire(self: Box<Self>) -> io::Result<Wire> {
        match *self {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                Wire::new(socket, Some(tls.into()))
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                Wire::new(socket, Some(tls.into()))
            }
        }
    }
}

/// With credentials, each end proves to the other that it is one of the cluster's nodes.
pub type Tls = Option<Credentials>;

/// A connection whose other end has sent its hello.
pub struct Opened {
    pub wire: Wire,
    pub hello: Hello,
    /// Whether this end dialled, in which case it has yet to send its hello.
    pub dialled: bool,
}

/// The first bytes that each end sends. They are padded, so that no link opens on a path that drops
/// large packets. It would carry pings, and its peer would seem well until the first record.
pub fn opening(hello: &Hello) -> Vec<u8> {
    let mut bytes = frame::preamble();
    let mut body = frame::encode_hello(hello);
    body.resize(body.len().max(frame::MAX_GREETING_BYTES), 0);
    frame::append(&mut bytes, Kind::Hello, &body);
    bytes
}

/// Fails with `TimedOut` if nothing answered, and otherwise as the first attempt to end did.
pub async fn dial(address: &str, tls: &Tls) -> io::Result<Opened> {
    names::until_known(address).await?;
    dial_any(|| names::last_known(address, ATTEMPT_EVERY), tls).await
}

async fn dial_any(addresses: impl Fn() -> Vec<SocketAddr>, tls: &Tls) -> io::Result<Opened> {
    let mut attempts = JoinSet::new();
    let first_to_end = async {
        let mut tries = 0;
        loop {
            attempts.spawn_local(attempt(addresses(), tries, tls.clone()));
            tries += 1;
            tokio::select! {
                Some(ended) = attempts.join_next() => return ended?,
                () = sleep(ATTEMPT_EVERY) => {}
            }
        }
    };
    timeout(DIAL_TIMEOUT, first_to_end).await.map_err(|_| {
        io::Error::new(io::ErrorKind::TimedOut, "it does not answer, or only it has --certs")
    })?
}

/// Each begins with the name's next address, since one that is silent holds up those behind it.
async fn attempt(addresses: Vec<SocketAddr>, tries: usize, tls: Tls) -> io::Result<Opened> {
    let mut connected = Err(io::Error::other("the name has no address"));

    for &address in addresses.iter().cycle().skip(tries).take(addresses.len()) {
        connected = connect(address).await;
        if connected.is_ok() {
            break;
        }
    }
    let mut stream: Box<dyn Stream> = match tls {
        None => Box::new(connected?),
        Some(tls) => {
            let name = ServerName::try_from(PEER_NAME).expect("a valid name");
            let handshake =
                TlsConnector::from(tls.current().peer_client.clone()).connect(name, connected?);
            Box::new(TlsStream::from(THREAD.run(handshake).await?))
        }
    };
    let hello = read_hello(&mut stream).await?;
    Ok(Opened { wire: stream.into_wire()?, hello, dialled: true })
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // The port that the kernel picks may be one that a node on this machine will want to listen on.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    shardline_client::wire::send_without_pacing(&socket);
    crate::ports::resend_early(socket.as_raw_fd());
    socket.connect(address).await
}

pub async fn answer(socket: TcpStream, tls: &Tls, own: Hello) -> io::Result<Opened> {
    let exchange = async {
        socket.set_nodelay(true)?;
        crate::ports::resend_early(socket.as_raw_fd());
        let mut stream: Box<dyn Stream> = match tls {
            None => Box::new(socket),
            Some(tls) => {
                let handshake = TlsAcceptor::from(tls.current().peer_server.clone()).accept(socket);
                Box::new(TlsStream::from(THREAD.run(handshake).await?))
            }
        };
        stream.write_all(&opening(&own)).await?;
        stream.flush().await?;
        let hello = read_hello(&mut stream).await?;
        Ok(Opened { wire: stream.into_wire()?, hello, dialled: false })
    };
    timeout(ANSWER_TIMEOUT, exchange).await?
}

async fn read_hello(stream: &mut Box<dyn Stream>) -> io::Result<Hello> {
    let mut preamble = [0; frame::PREAMBLE_BYTES];
    stream.read_exact(&mut preamble).await?;
    frame::check_preamble(preamble)?;
    let mut header = [0; frame::HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let (Kind::Hello, length) = frame::parse_header(header)? else {
        return Err(frame::invalid("it sent no hello"));
    };
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    frame::decode_hello(&body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_first_address_does_not_hide_the_second() {
        let [silent, good] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = [&silent, &good].map(|it| it.local_addr().unwrap());
        // The kernel drops what a full backlog has no room for.
        rustix::net::listen(&silent, 0).unwrap();
        let _filling = std::net::TcpStream::connect(addresses[0]).unwrap();
        std::thread::spawn(move || good.accept().map(drop));

        let dialled =
            tokio::task::LocalSet::new().run_until(dial_any(|| addresses.into(), &None)).await;
        assert_ne!(dialled.err().unwrap().kind(), io::ErrorKind::TimedOut);
    }
}
