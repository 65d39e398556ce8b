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

use std::collections::BTreeMap;

use anyhow::Result;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::certs::Credentials;
use crate::node::Handle;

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
        .merge(console::routes(credentials.clone()));
    let is_local = credentials.is_none() && listener.local_addr()?.ip().is_loopback();
    let guarded = match is_local {
        true => guarded.layer(axum::middleware::from_fn(access::require_local_names)),
        false => guarded,
    };
    let app = guarded
        .layer(axum::middleware::from_fn_with_state(credentials.clone(), access::require_token))
        .route("/healthz", get(health::is_alive))
        .route("/readyz", get(health::is_ready))
        .layer(DefaultBodyLimit::max(access::REQUEST_BYTES))
        .with_state(node);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let serve = access::serve(listener, access::strangers(), credentials, app);
    std::thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}
