//! Who may use the HTTP port.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use rustix::process::{Resource, getrlimit};
use subtle::ConstantTimeEq;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, copy_bidirectional, duplex};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

use crate::certs::NodeCredentials;
use crate::ports::{self, Callers};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A caller needs no token to hold a connection open, so it may not do that for ever.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MOST_CONNECTIONS: u64 = 512;
const PIPE_BYTES: usize = 16 << 10;

pub async fn require_token(
    State(credentials): State<Option<Arc<NodeCredentials>>>,
    request: Request,
    next: Next,
) -> Response {
    let allowed = credentials.is_none_or(|credentials| {
        let offered = offered_token(&request).unwrap_or_default();
        offered.as_bytes().ct_eq(credentials.token.as_bytes()).into()
    });
    if allowed {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="Shardline""#)];
    let advice = "give the text of admin.token, as a bearer token or as any user's password\n";
    (StatusCode::UNAUTHORIZED, challenge, advice).into_response()
}

/// Programs send a bearer token. A browser can only send a password.
fn offered_token(request: &Request) -> Option<String> {
    match request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.to_owned()),
        ("Basic", login) => {
            let login = String::from_utf8(BASE64_STANDARD.decode(login).ok()?).ok()?;
            Some(login.split_once(':')?.1.to_owned())
        }
        _ => None,
    }
}

/// Without credentials a node trusts its own machine. But a browser there sends any page's requests, and
/// a page can make its own name stand for a loopback address.
pub async fn require_local_names(request: Request, next: Next) -> Response {
    let is_local = |name: &HeaderValue| {
        let uri = Uri::try_from(name.as_bytes()).ok();
        uri.as_ref().and_then(Uri::host).is_some_and(|host| {
            host.eq_ignore_ascii_case("localhost")
                || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        })
    };
    let headers = request.headers();
    if [header::HOST, header::ORIGIN].iter().filter_map(|name| headers.get(name)).all(is_local) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "call this node localhost, or by its loopback address\n")
        .into_response()
}

/// Always takes a new connection, so that callers who stall cannot keep the health checks out. To make
/// room, it closes the oldest connection of whoever has the most.
pub struct Listener {
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    /// The oldest first.
    connections: Vec<(IpAddr, JoinHandle<io::Result<()>>)>,
    most_connections: usize,
}

impl Listener {
    pub fn new(listener: TcpListener, credentials: Option<&NodeCredentials>) -> Listener {
        let acceptor = credentials.map(|it| TlsAcceptor::from(it.public.clone()));
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most_connections = MOST_CONNECTIONS.min(descriptors / 4) as usize;
        Listener { listener, acceptor, connections: Vec::new(), most_connections }
    }

    fn make_room(&mut self) {
        self.connections.retain(|(_, task)| !task.is_finished());
        if self.connections.len() < self.most_connections {
            return;
        }
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.connections.iter().for_each(|(from, _)| *counts.entry(*from).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.connections.iter().position(|(from, _)| counts.get(from) == most);
        oldest.into_iter().for_each(|at| self.connections.remove(at).1.abort());
    }
}

/// Carries bytes between a caller and the server's end of a pipe, until either is done.
async fn carry(socket: impl AsyncRead + AsyncWrite, mut pipe: DuplexStream) -> io::Result<()> {
    let mut socket = TimeoutStream::new(socket);
    socket.set_read_timeout(Some(IDLE_TIMEOUT));
    socket.set_write_timeout(Some(IDLE_TIMEOUT));
    copy_bidirectional(&mut pin!(socket), &mut pipe).await.map(drop)
}

impl axum::serve::Listener for Listener {
    type Io = DuplexStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (DuplexStream, SocketAddr) {
        // The callers that have just come get a turn, or a flood would close them unheard.
        tokio::task::yield_now().await;
        let (socket, from) = ports::accept(&self.listener, Callers::Clients).await;
        self.make_room();
        let ((near, far), acceptor) = (duplex(PIPE_BYTES), self.acceptor.clone());
        let task = tokio::spawn(async move {
            match acceptor {
                None => carry(socket, far).await,
                Some(tls) => {
                    carry(timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??, far).await
                }
            }
        });
        self.connections.push((from.ip(), task));
        (near, from)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
