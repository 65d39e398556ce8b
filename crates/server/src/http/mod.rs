//! A node's HTTP port: health checks, metrics, administration and the console.
//!
//! It has a thread of its own, so that encoding answers and shaking hands never delay a payment.
//! With credentials it speaks only TLS, and all but the health checks need a token.

mod access;
pub mod admin;
pub mod archive;
pub mod client;
mod console;
mod health;
mod metrics;
mod orders;
pub mod replaying;
pub mod restart;
pub mod standby;

use std::collections::BTreeMap;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::certs::Credentials;
use crate::node::Handle;

/// The name of this thread, and of those that work for it.
pub const THREAD: &str = "http";

/// Time for a reply to leave.
const REPLY_TIME: Duration = Duration::from_millis(100);

fn after_reply(act: impl FnOnce() + Send + 'static) {
    thread::spawn(move || {
        thread::sleep(REPLY_TIME);
        act();
    });
}

fn add_counts<K: Ord>(mut sums: BTreeMap<K, u64>, more: BTreeMap<K, u64>) -> BTreeMap<K, u64> {
    more.into_iter().for_each(|(key, count)| *sums.entry(key).or_default() += count);
    sums
}

pub fn start(
    listener: std::net::TcpListener,
    node: Handle,
    credentials: Option<Credentials>,
) -> Result<()> {
    let guarded = Router::new()
        .route("/metrics", get(metrics::scrape))
        .merge(admin::routes())
        .merge(archive::routes())
        .merge(restart::routes())
        .merge(console::routes(&node, credentials.clone()));
    #[cfg(debug_assertions)]
    let guarded = guarded.route("/panic", get(panic_on_purpose));
    let open = Router::new()
        .route("/healthz", get(health::is_alive))
        .route("/readyz", get(health::is_ready));
    let routes = Routes { guarded: guarded.with_state(node.clone()), open: open.with_state(node) };
    Port::open(listener, routes, credentials).map(drop)
}

/// For tests, like `shardline_panic_if`.
#[cfg(debug_assertions)]
async fn panic_on_purpose(node: axum::extract::State<Handle>) {
    node.ask::<()>(|_| panic!("asked to panic")).await;
}

pub struct Routes {
    guarded: Router,
    /// These need no token.
    open: Router,
}

/// It stays open if this is dropped.
pub struct Port(oneshot::Sender<()>, JoinHandle<()>);

impl Port {
    pub fn open(
        listener: std::net::TcpListener,
        Routes { guarded, open }: Routes,
        credentials: Option<Credentials>,
    ) -> Result<Port> {
        let is_local = credentials.is_none() && listener.local_addr()?.ip().is_loopback();
        let guarded = guarded.layer(axum::middleware::from_fn(orders::audit));
        let guarded = match is_local {
            true => guarded.layer(axum::middleware::from_fn(access::require_local_names)),
            false => guarded,
        };
        let guarded = guarded.layer(axum::middleware::from_fn_with_state(
            credentials.clone(),
            access::require_token,
        ));
        let app = open.merge(guarded).layer(DefaultBodyLimit::max(access::REQUEST_BYTES));

        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name(THREAD)
            .build()?;
        let listener = {
            let _inside = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let (close, closed) = oneshot::channel();
        let serve = async {
            tokio::select! {
                () = access::serve(listener, access::strangers(), credentials, app) => {}
                Ok(()) = closed => {}
            }
        };
        Ok(Port(
            close,
            thread::Builder::new().name(THREAD.into()).spawn(move || runtime.block_on(serve))?,
        ))
    }

    /// Lets the last reply leave first.
    pub fn close_soon(self) {
        thread::sleep(REPLY_TIME);
        self.close();
    }

    pub fn close(self) {
        _ = self.0.send(());
        self.1.join().expect("a panic aborts");
    }
}
