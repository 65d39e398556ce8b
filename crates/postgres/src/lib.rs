//! One client's connection, from startup to close.

mod metrics;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

pub use metrics::{Histogram, Metrics};
use shardline_transaction::Client;
use tokio::net::TcpStream;

/// What an operator chooses about client connections.
#[derive(Clone)]
pub struct Options {
    /// With this, a client that is not on loopback must use TLS.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// Lets the built-in superuser in without a password from anywhere, and makes TLS optional.
    pub insecure: bool,
    pub max_connections: usize,
}

impl Default for Options {
    fn default() -> Options {
        Options { tls: None, insecure: false, max_connections: 10_000 }
    }
}

/// What all the client connections of one node share.
pub struct Frontend {
    client: Client,
    options: Options,
    metrics: RefCell<Metrics>,
}

impl Frontend {
    pub fn new(client: Client, options: Options) -> Frontend {
        Frontend { client, options, metrics: RefCell::default() }
    }

    pub fn metrics(&self) -> Metrics {
        self.metrics.borrow().clone()
    }
}

/// Serves one client until it leaves. Spawn it on the node's thread.
pub async fn serve(stream: TcpStream, frontend: Rc<Frontend>) {
    let _ = (stream, &frontend.client, &frontend.options);
}
