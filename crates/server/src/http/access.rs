//! Who may use the HTTP port.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

use super::orders::{Operator, deny};
use crate::certs::{Credentials, Right};
use crate::ports::{self, Callers, Strangers};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A caller needs no token to hold a connection open, so it may not do that for ever.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MOST_CONNECTIONS: u64 = 512;
/// The most that a request's head may have, and its body. The head is kept before any token is seen.
pub const REQUEST_BYTES: usize = 32 << 10;

pub async fn require_token(
    State(credentials): State<Option<Credentials>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(credentials) = credentials else { return next.run(request).await };
    let (current, offered) = (credentials.current(), offered_token(&request));
    let only_reads = request.method().is_safe();
    let Some(token) = offered.as_ref().and_then(|it| current.tokens.find(it)) else {
        let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="Shardline""#)];
        let advice = "give the text of admin.token or monitor.token, as a bearer token or as any user's password\n";
        let refusal = (StatusCode::UNAUTHORIZED, challenge, advice).into_response();
        // A browser always asks once without.
        return if offered.is_none() && only_reads {
            refusal
        } else {
            deny(request, refusal).await
        };
    };
    request.extensions_mut().insert(Operator(token.name.clone()));
    if token.right == Right::Monitor && !only_reads {
        let advice = "monitor.token only reads; this needs admin.token\n";
        return deny(request, (StatusCode::FORBIDDEN, advice).into_response()).await;
    }
    request.extensions_mut().insert(credentials);
    next.run(request).await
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
    let advice = "call this node localhost, or by its loopback address\n";
    deny(request, (StatusCode::FORBIDDEN, advice).into_response()).await
}

/// Every connection counts as a stranger's, since it is each request that bears the token.
pub fn strangers() -> Strangers {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Strangers::new(MOST_CONNECTIONS.min(descriptors / 4) as usize, Duration::ZERO)
}

pub async fn serve(
    listener: TcpListener,
    mut strangers: Strangers,
    credentials: Option<Credentials>,
    app: Router,
) {
    loop {
        let (mut socket, from) = ports::accept(&listener, Callers::Clients).await;
        let (closed, app) = (strangers.admit(from.ip()).await, app.clone());
        let acceptor =
            credentials.as_ref().map(|it| TlsAcceptor::from(it.current().public.config.clone()));
        let conversation = async move {
            let Ok(()) = crate::node::skip_any_header(&mut socket, from.ip()).await else { return };
            let Some(tls) = acceptor else { return converse(socket, from, app).await };
            if let Ok(Ok(socket)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await {
                converse(socket, from, app).await;
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                () = conversation => {}
                () = closed => {}
            }
        });
    }
}

async fn converse(socket: impl AsyncRead + AsyncWrite, from: SocketAddr, app: Router) {
    let mut socket = TimeoutStream::new(socket);
    socket.set_read_timeout(Some(IDLE_TIMEOUT));
    socket.set_write_timeout(Some(IDLE_TIMEOUT));
    let (socket, app) = (TokioIo::new(Box::pin(socket)), TowerToHyperService::new(app));
    let app = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(from);
        app.call(request)
    });
    _ = http1::Builder::new().max_buf_size(REQUEST_BYTES).serve_connection(socket, app).await;
}
