//! A thread with a `Node`, an engine and clients of its own.
//!
//! It knows the process only as a [`Host`], and whatever passes between them is `Send`: writes,
//! packets, clients' sockets and figures about memory.

mod cpu_steal;
mod driver;
mod inbox;
mod memory;
mod polling;
mod remote;
mod starvation;

use std::convert::Infallible;
use std::io;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;

use anyhow::{Context, Error, Result};
use shardline_postgres::{Frontend, Options};
use shardline_replication::ShardId;
use shardline_sql::SqlEngine;
use shardline_transaction::{Client, Node, ShardSeed};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, LocalOptions};
use tokio::task::spawn_local;

pub use driver::{Clock, Driver, Host};
pub use inbox::Inboxes;
pub use memory::{Budget, Heap, Room, Usage};
pub use remote::{Jobs, Remote};

use super::panics;

/// SQL is parsed, planned and run by recursion. Only the pages that it reaches take memory.
const STACK_BYTES: usize = 512 << 20;
/// When thousands of clients write or hang up at once, transactions under way go on between batches of them.
const SOCKETS_A_TURN: usize = 64;

/// Starts a thread that is fit for a shard. Being built there, the shard need not be `Send`.
///
/// It ends only with an error, which is sent to `failures`.
pub fn spawn_thread<F: Future<Output = Result<Infallible>>>(
    id: ShardId,
    failures: Sender<Error>,
    serve: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let thread = thread::Builder::new().name(format!("shard-{id}")).stack_size(STACK_BYTES);
    let run = move || {
        crate::tuning::allocator::reuse_on_this_thread();
        let runtime = Builder::new_current_thread()
            .enable_all()
            .max_io_events_per_tick(SOCKETS_A_TURN)
            .build_local(LocalOptions::default())
            .context("could not start a shard");
        let Err(error) = runtime.and_then(|it| ManuallyDrop::new(it).block_on(serve()));
        _ = failures.send(error);
    };
    thread.spawn(run).map(drop)
}

pub struct Shard {
    pub driver: Rc<Driver>,
    pub engine: SqlEngine,
    pub frontend: Rc<Frontend>,
}

/// What each of a node's shards is made with.
#[derive(Clone)]
pub struct Fittings {
    pub clock: Clock,
    pub inboxes: Arc<Inboxes>,
    pub options: Options,
    pub budget: Budget,
}

impl Shard {
    /// Makes the calling thread the shard's.
    pub fn new(seed: ShardSeed, fittings: Fittings) -> Rc<Shard> {
        let Fittings { clock, inboxes, options, budget } = fittings;
        budget.apply_to_this_thread(inboxes.all.len());
        let engine = SqlEngine::new();
        let node = Node::from_seed(seed, Rc::new(engine.clone()));
        node.set_event_limit(budget.feed_bytes);
        let driver = Rc::new(Driver::new(node, clock, inboxes));
        panics::watch(driver.clone());
        let frontend = Rc::new(Frontend::new(driver.node.client(), engine.clone(), options));
        Rc::new(Shard { driver, engine, frontend })
    }

    pub fn node(&self) -> &Node {
        &self.driver.node
    }

    /// `closed` ends if the client is to be sent away before it has logged in. `held` is dropped
    /// when it has left.
    pub fn serve_client(
        &self,
        stream: std::net::TcpStream,
        peer: std::net::SocketAddr,
        closed: impl Future<Output = ()> + 'static,
        held: impl Sized + 'static,
    ) {
        let frontend = self.frontend.clone();
        spawn_local(async move {
            let _held = held;

            if let Ok(stream) = TcpStream::from_std(stream) {
                shardline_postgres::serve(stream, peer, frontend, closed).await;
            }
        });
    }
}

/// Gives `None` if the work panics.
pub async fn on_fiber<F: Future + 'static>(client: &Client, work: F) -> Option<F::Output> {
    let pause = async |rest| {
        client.rest(rest).await;
        None
    };
    shardline_fiber::run(Box::pin(work), pause).await.ok()
}
