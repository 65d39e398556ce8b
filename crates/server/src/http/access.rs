//! Who may use the HTTP port of a node that has credentials.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::certs::NodeCredentials;
use crate::ports::{self, Callers};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A caller needs no token to hold a connection open, so it may not do that for ever.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_HANDSHAKES: usize = 256;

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

/// Shakes hands with many callers at once, so that one that stalls keeps no other out.
pub struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl TlsListener {
    pub fn new(listener: TcpListener, credentials: &NodeCredentials) -> TlsListener {
        let acceptor = TlsAcceptor::from(credentials.public.clone());
        TlsListener { listener, acceptor, handshakes: JoinSet::new() }
    }
}

impl axum::serve::Listener for TlsListener {
    type Io = Pin<Box<TimeoutStream<TlsStream<TcpStream>>>>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let has_room = self.handshakes.len() < MAX_HANDSHAKES;
            tokio::select! {
                (socket, from) = ports::accept(&self.listener, Callers::Clients), if has_room => {
                    let shake = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
                    self.handshakes.spawn(async move { Ok((shake.await??, from)) });
                }
                Some(ended) = self.handshakes.join_next() => {
                    if let Ok(Ok((stream, from))) = ended {
                        let mut stream = TimeoutStream::new(stream);
                        stream.set_read_timeout(Some(IDLE_TIMEOUT));
                        stream.set_write_timeout(Some(IDLE_TIMEOUT));
                        return (Box::pin(stream), from);
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
