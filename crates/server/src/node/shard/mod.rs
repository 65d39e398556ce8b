//! A thread with a `Node`, an engine and clients of its own.
//!
//! It knows the process only as a [`Host`], and whatever passes between them is `Send`: writes,
//! packets, clients' sockets and figures about memory.

mod cpu_steal;
mod driver;
mod memory;
mod starvation;

use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use shardline_postgres::{Frontend, Options};
use shardline_sql::SqlEngine;
use shardline_transaction::{Client, Node};
use tokio::net::TcpStream;
use tokio::runtime::LocalRuntime;
use tokio::task::spawn_local;

pub use driver::{Clock, Driver, Host};
pub use memory::{Budget, Room, Usage};

use super::panics;

/// SQL is parsed, planned and run by recursion. Only the pages that it reaches take memory.
const STACK_BYTES: usize = 512 << 20;

/// Starts a thread that is fit for a shard. Being built there, the shard need not be `Send`.
pub fn spawn_thread<F: Future<Output = Result<Infallible>>>(
    serve: impl FnOnce() -> F + Send + 'static,
) -> io::Result<JoinHandle<F::Output>> {
    thread::Builder::new().name("node".into()).stack_size(STACK_BYTES).spawn(|| {
        let runtime = LocalRuntime::new()?;
        crate::tuning::allocator::reuse_on_this_thread();
        runtime.block_on(serve())
    })
}

pub struct Shard {
    pub driver: Rc<Driver>,
    pub engine: SqlEngine,
    pub frontend: Rc<Frontend>,
}

impl Shard {
    /// Makes the calling thread the shard's. `engine` is the one that `node` was given.
    pub fn new(
        node: Node,
        engine: SqlEngine,
        clock: Clock,
        options: Options,
        budget: Budget,
    ) -> Shard {
        let driver = Rc::new(Driver::new(node, clock));
        panics::watch(driver.clone());
        let frontend = Rc::new(Frontend::new(driver.node.client(), engine.clone(), options));
        budget.apply_to_this_thread();
        Shard { driver, engine, frontend }
    }

    pub fn node(&self) -> &Node {
        &self.driver.node
    }

    /// `closed` ends if the client is to be sent away before it has logged in.
    pub fn serve_client(
        &self,
        stream: TcpStream,
        closed: impl Future<Output = ()> + Send + 'static,
    ) {
        spawn_local(shardline_postgres::serve(stream, self.frontend.clone(), closed));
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
