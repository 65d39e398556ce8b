//! One client's connection, from startup to close.
//!
//! A connection is a task on the node's thread. It logs the client in (`startup`), then reads
//! messages (`connection`, `extended`, `copy`), gathers their statements (`batch`) and runs them
//! as jobs of the transaction layer. What a statement means is the SQL crate's business; only those
//! about the session and its transactions are carried out here (`control`).
//!
//! ReadyForQuery outside a block, with no error before it, means that the transaction committed.
//! 08007 means that nobody here knows. Every other error means that it did not, and never will.
//!
//! The futures of the rarer paths are boxed. That keeps a connection's own small, and a node with
//! thousands of them touches fewer cache lines for each payment.

mod admission;
mod alarm;
mod backfill;
mod batch;
mod commit;
mod connection;
mod control;
mod copy;
mod cursors;
mod extended;
mod link;
mod metrics;
mod procedure;
mod refusal;
mod replication;
mod results;
mod retained;
mod scram;
mod startup;
mod transaction;
mod wire;

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;

use admission::{Admission, RowQueues};
use alarm::Alarm;
use connection::Connection;
use link::Link;
pub use metrics::{Histogram, Metrics};
pub use retained::{retained_excess, set_room_for_connections};
use shardline_sql::{Sessions, SqlEngine};
use shardline_transaction::Client;
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use wire::Closed;

/// How many of its clients' transactions a node works on at once. The rest wait their turn.
const RUNNING_MAX: usize = 256;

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
    engine: SqlEngine,
    options: Options,
    admission: Admission,
    row_queues: RowQueues,
    sessions: Rc<Sessions>,
    statements: extended::SharedStatements,
    metrics: RefCell<Metrics>,
}

impl Frontend {
    pub fn new(client: Client, engine: SqlEngine, options: Options) -> Frontend {
        Frontend {
            sessions: Sessions::start(&engine, client.clone(), |task| _ = spawn_local(task)),
            client,
            engine,
            admission: Admission::new(RUNNING_MAX),
            row_queues: RowQueues::default(),
            statements: Default::default(),
            options,
            metrics: RefCell::default(),
        }
    }

    pub fn metrics(&self) -> Metrics {
        Metrics {
            connections: self.sessions.count() as u64,
            running: self.admission.running(),
            waiting: self.admission.waiting(),
            ..self.metrics.borrow().clone()
        }
    }
}

/// Serves one client until it leaves. Spawn it on the node's thread. If `too_late` ends before the
/// client has logged in, the connection is closed.
pub async fn serve(
    stream: TcpStream,
    frontend: Rc<Frontend>,
    too_late: impl Future<Output = ()> + 'static,
) {
    let (client, alarm) = (frontend.client.clone(), Rc::new(Alarm::default()));
    let pause = async |rest| {
        client.rest(rest).await;
        alarm.check()
    };
    let conversation = Box::pin(converse(stream, frontend, alarm.clone(), Box::pin(too_late)));
    // A panic outside a guard may have left the conversation half-way, so it closes the connection.
    _ = shardline_fiber::run(conversation, pause).await;
}

async fn converse(
    stream: TcpStream,
    frontend: Rc<Frontend>,
    alarm: Rc<Alarm>,
    too_late: Pin<Box<dyn Future<Output = ()>>>,
) {
    frontend.metrics.borrow_mut().connections_accepted += 1;
    let Ok(peer) = stream.set_nodelay(true).and_then(|()| stream.peer_addr()) else { return };
    let Ok(own) = stream.local_addr() else { return };
    let mut link = Link::new(stream);
    let login = tokio::select! {
        biased;
        login = Box::pin(startup::log_in(&frontend, &mut link, peer)) => login,
        () = too_late => return,
    };
    let closed = match login {
        Ok(login) => {
            Connection::new(&frontend, &mut link, &alarm, login, [peer, own]).serve().await
        }
        Err(closed) => closed,
    };
    if let Closed::Fatal(error) = closed {
        tracing::debug!(%peer, code = error.code.as_str(), "closing a client's connection");
        link.say_goodbye(&error).await;
    }
}
