//! A node in the test's own thread, perhaps with peers. Disks sync at once and the clock jumps.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use shardline_sql::{Query, Reply, Script, Session, SqlEngine, Statement};
use shardline_transaction::replication::{
    Config, Incarnation, Packet, Peer, Profile, Replay, Status, Time,
};
use shardline_transaction::{Failure, Interactive, Node, Request};
use shardline_value::Result;

pub const ROUND_TRIP: Duration = Duration::from_micros(1300);
const TURNS_A_ROUND_TRIP: u32 = 130;

pub struct TestNode {
    pub engine: SqlEngine,
    pub node: Node,
    pub peers: Vec<Node>,
    /// Packets on their way, each with when it arrives and who sent it.
    network: RefCell<VecDeque<(Time, Peer, Packet)>>,
    /// Whether `node` takes no turns, and the only peer that it hears. Other packets wait in `held`.
    pub is_paused: Cell<bool>,
    pub hears_only: Cell<Option<Peer>>,
    held: RefCell<Vec<(Time, Peer, Packet)>>,
    pub now: Cell<Time>,
    pub round_trip: Duration,
    pub bytes_sent: Cell<usize>,
    scripts: Cell<u64>,
}

fn new_node(number: u64, engine: SqlEngine, split_bytes: Option<usize>) -> Node {
    let name = format!("node-{number}");
    let profile = Profile { machine: name.clone(), name, ..Profile::default() };
    let config = Config {
        checkpoint_bytes: 1 << 40,
        split_bytes,
        ..Config::new(profile, Incarnation(number))
    };
    Node::new(config, Replay::default(), Rc::new(engine), Time(0))
}

impl TestNode {
    pub fn start(partitions: u32) -> TestNode {
        TestNode::with_peers(partitions, 0)
    }

    pub fn with_peers(partitions: u32, peers: u64) -> TestNode {
        TestNode::with_peers_at(ROUND_TRIP, partitions, peers)
    }

    pub fn with_peers_at(round_trip: Duration, partitions: u32, peers: u64) -> TestNode {
        TestNode::new(round_trip, partitions, peers, None)
    }

    /// Its partitions split when they outgrow so many bytes.
    pub fn splitting(partitions: u32, peers: u64, bytes: usize) -> TestNode {
        TestNode::new(20 * ROUND_TRIP, partitions, peers, Some(bytes))
    }

    fn new(round_trip: Duration, partitions: u32, peers: u64, split: Option<usize>) -> TestNode {
        let engine = SqlEngine::new();
        let node = new_node(1, engine.clone(), split);
        let peers = (0..peers).map(|it| new_node(2 + it, SqlEngine::new(), split)).collect();
        let (network, is_paused, hears_only, held, now, bytes_sent, scripts) = Default::default();
        let test = TestNode {
            engine,
            node,
            peers,
            network,
            is_paused,
            hears_only,
            held,
            now,
            round_trip,
            bytes_sent,
            scripts,
        };
        for (one, other) in
            test.nodes().flat_map(|one| test.peers.iter().map(move |other| (one, other)))
        {
            if !std::ptr::eq(one, other) {
                one.on_hello(other.hello()).unwrap();
                other.on_hello(one.hello()).unwrap();
            }
        }
        test.node.bootstrap(partitions).unwrap();
        while !Status::problems(&Vec::from_iter(test.nodes().map(Node::status))).is_empty() {
            test.idle(ROUND_TRIP);
        }
        test
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        [&self.node].into_iter().chain(&self.peers)
    }

    /// How often something has happened on all the nodes together.
    pub fn count(&self, event: &str) -> u64 {
        self.nodes().filter_map(|node| node.counts().get(event).copied()).sum()
    }

    fn turn(&self) {
        let (now, mut network) =
            (self.now.get() + self.round_trip / TURNS_A_ROUND_TRIP, self.network.borrow_mut());
        self.now.set(now);
        let hears =
            |from| !self.is_paused.get() && self.hears_only.get().is_none_or(|it| it == from);
        let mut held = self.held.borrow_mut();
        let released = Vec::from_iter(held.extract_if(.., |(_, from, _)| hears(*from)));
        released.into_iter().rev().for_each(|it| network.push_front(it));
        while let Some((_, from, packet)) = network.pop_front_if(|(arrival, ..)| *arrival <= now) {
            if !hears(from) && packet.to == self.node.hello().peer().node {
                held.push((now, from, packet));
                continue;
            }
            let receiver = self.nodes().find(|node| node.hello().peer().node == packet.to);
            // A test may have taken it away.
            receiver.inspect(|it| it.receive(now, from, &packet.bytes).unwrap());
        }
        for node in self.nodes().skip(self.is_paused.get().into()) {
            node.turn(now);
            while let Some(write) = node.poll_write() {
                node.synced(now, write.number);
            }
            while let Some(packet) = node.poll_packet() {
                self.bytes_sent.update(|it| it + packet.bytes.len());
                network.push_back((now + self.round_trip / 2, node.hello().peer(), packet));
            }
        }
    }

    /// Turns the nodes until the future is ready, or gives up after this much of their time.
    pub fn wait_at_most<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let (mut future, deadline) = (pin!(future), self.now.get() + limit);
        while self.now.get() < deadline {
            match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => return Some(result),
                Poll::Pending => self.turn(),
            }
        }
        None
    }

    pub fn idle(&self, span: Duration) {
        self.wait_at_most(span, std::future::pending::<()>());
    }

    pub fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        self.wait_at_most(Duration::from_secs(60), future).expect("the node is stuck")
    }

    pub fn new_script(&self) -> Script {
        self.scripts.update(|count| count + 1);
        let context = shardline_value::Context::new(1_700_000_000_000_000, self.scripts.get());
        Script::new(Session { context, ..Session::default() })
    }

    pub fn queries(&self, text: &str) -> Result<Vec<Query>> {
        let statements = self.engine.parse_simple(text)?.into_iter();
        let queries = statements.map(|statement| match statement {
            Statement::Query(query) => query,
            other => panic!("only a connection can run {other:?}"),
        });
        Ok(queries.collect())
    }

    pub fn script(&self, text: &str) -> Result<Script> {
        let mut script = self.new_script();
        self.queries(text)?.iter().for_each(|query| script.push(query));
        Ok(script)
    }

    pub fn submit(&self, script: &Script) -> Request {
        let client = self.node.client();
        let coordinator =
            self.engine.coordinator(&client.catalog(), client.partition_map(), script).partition();
        client.submit(coordinator.unwrap_or_else(|| client.nearby()), script.encode())
    }

    /// Runs statements as one transaction.
    pub fn run(&self, text: &str) -> Reply {
        self.script(text).map_or_else(Reply::from, |script| reply(self.wait(self.submit(&script))))
    }

    /// Runs statements in an open transaction.
    pub async fn step(&self, block: &mut Interactive, text: &str) -> Reply {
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
