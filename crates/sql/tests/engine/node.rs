//! One node in the test's own thread, with a disk that syncs at once and a clock that jumps.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use shardline_sql::{Query, Reply, Script, Session, SqlEngine, Statement};
use shardline_transaction::replication::{Config, Incarnation, Profile, Time};
use shardline_transaction::{Block, Failure, Node, Recovery, Request};
use shardline_value::Result;

pub struct TestNode {
    pub engine: SqlEngine,
    pub node: Node,
    now: Cell<Time>,
    scripts: Cell<u64>,
}

impl TestNode {
    pub fn start(partitions: u32) -> TestNode {
        let engine = SqlEngine::new();
        let profile = Profile { name: "alone".into(), ..Profile::default() };
        let config = Config { checkpoint_bytes: 1 << 40, ..Config::new(profile, Incarnation(1)) };
        let node = Recovery::new(config).finish(Rc::new(engine.clone()), Time(0));
        node.found(partitions).unwrap();
        let node = TestNode { engine, node, now: Cell::default(), scripts: Cell::default() };
        node.run("SELECT 1");
        node
    }

    /// Turns the node until the future is ready, or gives up after this much of the node's time.
    pub fn wait_at_most<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let (mut future, deadline) = (pin!(future), self.now.get() + limit);
        while self.now.get() < deadline {
            if let Poll::Ready(result) =
                future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Some(result);
            }
            self.now.update(|now| now + Duration::from_micros(20));
            self.node.turn(self.now.get());
            while let Some(write) = self.node.poll_write() {
                self.node.synced(self.now.get(), write.number);
            }
        }
        None
    }

    pub fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        self.wait_at_most(Duration::from_secs(60), future).expect("the node is stuck")
    }

    pub fn new_script(&self) -> Script {
        self.scripts.update(|count| count + 1);
        let context = shardline_value::Context::new(1_800_000_000_000_000, self.scripts.get());
        Script::new(Session {
            context,
            role: shardline_sql::SUPERUSER.into(),
            ..Session::default()
        })
    }

    pub fn queries(&self, text: &str) -> Result<Vec<Query>> {
        let statements = self.engine.parse_simple(text)?.into_iter();
        let queries = statements.map(|statement| match statement {
            Statement::Query(query) => query,
            other => panic!("only a connection can run {other:?}"),
        });
        Ok(queries.collect())
    }

    fn script(&self, text: &str) -> Result<Script> {
        let mut script = self.new_script();
        self.queries(text)?.iter().for_each(|query| script.push(query));
        Ok(script)
    }

    pub fn submit(&self, script: &Script) -> Request {
        let client = self.node.client();
        let home = self.engine.home(&client.catalog(), client.partition_count(), script);
        client.submit(home.unwrap_or_else(|| client.nearby()), script.encode())
    }

    /// Runs statements as one transaction.
    pub fn run(&self, text: &str) -> Reply {
        self.script(text).map_or_else(Reply::from, |script| reply(self.wait(self.submit(&script))))
    }

    /// Runs statements in an open transaction.
    pub async fn step(&self, block: &mut Block, text: &str) -> Reply {
        match self.script(text) {
            Ok(script) => reply(block.step(script.encode()).await),
            Err(error) => error.into(),
        }
    }
}

pub fn reply(result: Result<Vec<u8>, Failure>) -> Reply {
    match result {
        Ok(bytes) | Err(Failure::Error(bytes)) => Reply::decode(&bytes),
        Err(failure) => panic!("{failure:?}"),
    }
}
