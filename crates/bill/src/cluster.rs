//! Real nodes in one thread, with a network, disks and a clock that move only when told to.

use std::future::pending;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use shardline_postgres::{Frontend, Options};
use shardline_sql::{SqlEngine, compare_clocks_for_ever};
use shardline_transaction::replication::{
    Config, Incarnation, Packet, Peer, Profile, Replay, Status, Time, WriteNumber, frames,
};
use shardline_transaction::{Client, Node};
use tokio::task::{spawn_local, yield_now};

pub const NODES: usize = 4;
const PARTITIONS: u32 = 64;
const ROUND: Duration = Duration::from_micros(100);

/// What takes a round to happen. Everything else happens within one.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Delay {
    Network,
    Disk,
    Both,
}

/// Totals over all nodes. What a node sends to itself is left out.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub rounds: usize,
    pub messages: usize,
    pub bytes_sent: usize,
    pub bytes_logged: usize,
}

struct Member {
    node: Node,
    peer: Peer,
    frontend: Rc<Frontend>,
    unsynced: Option<WriteNumber>,
}

pub struct Cluster {
    members: Vec<Member>,
    in_flight: Vec<(Peer, Packet)>,
    now: Time,
    pub traffic: Traffic,
}

impl Member {
    fn start(rank: usize) -> Member {
        let name = format!("node-{rank}");
        let profile = Profile { machine: name.clone(), name, ..Profile::default() };
        // As long as a real one, since it is part of many messages and records.
        let incarnation = Incarnation(fastrand::Rng::with_seed(rank as u64).u64(..));
        let (config, engine) = (Config::new(profile, incarnation), SqlEngine::new());
        let node = Node::new(config, Replay::default(), Rc::new(engine.clone()), Time(0));
        // Until it has, a node does more for each statement.
        spawn_local(compare_clocks_for_ever(engine.clone(), node.client()));
        let frontend = Rc::new(Frontend::new(node.client(), engine, Options::default()));
        Member { peer: node.hello().peer(), node, frontend, unsynced: None }
    }
}

impl Cluster {
    pub async fn start() -> Result<Cluster> {
        let members = Vec::from_iter((0..NODES).map(Member::start));
        for member in &members {
            members.iter().try_for_each(|other| member.node.on_hello(other.node.hello()))?;
        }
        members[0].node.bootstrap(PARTITIONS)?;
        let (in_flight, now, traffic) = Default::default();
        let mut cluster = Cluster { members, in_flight, now, traffic };
        while !cluster.is_healthy() {
            cluster.round(Delay::Both).await?;
        }
        Ok(cluster)
    }

    fn is_healthy(&self) -> bool {
        let statuses = Vec::from_iter(self.members.iter().map(|member| member.node.status()));
        Status::problems(&statuses).is_empty()
    }

    pub fn client(&self, rank: usize) -> Client {
        self.members[rank].node.client()
    }

    /// The client's end of a new connection to a node.
    pub fn connect(&self, rank: usize) -> Result<TcpStream> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let client = TcpStream::connect(listener.local_addr()?)?;
        let (server, _) = listener.accept()?;
        server.set_nonblocking(true)?;
        let (server, frontend) = (server.try_into()?, self.members[rank % NODES].frontend.clone());
        spawn_local(shardline_postgres::serve(server, client.local_addr()?, frontend, pending()));
        Ok(client)
    }

    pub async fn round_after(&mut self, pause: Duration) -> Result<()> {
        self.now = self.now + pause;
        self.round(Delay::Disk).await
    }

    /// Delivers what the last round has left waiting, and goes on until only such things are left.
    pub async fn round(&mut self, delay: Delay) -> Result<()> {
        self.now = self.now + ROUND;
        self.traffic.rounds += 1;
        let (mut delivers, mut syncs) = (true, true);
        while delivers || syncs {
            if delivers {
                self.deliver()?;
            }
            if syncs {
                self.sync();
            }
            self.take_turns().await;
            delivers = delay == Delay::Disk && !self.in_flight.is_empty();
            syncs = delay == Delay::Network && self.members.iter().any(|it| it.unsynced.is_some());
        }
        Ok(())
    }

    fn deliver(&mut self) -> Result<()> {
        for (from, Packet { to, bytes }) in self.in_flight.drain(..) {
            for member in self.members.iter().filter(|member| member.peer.node == to) {
                member.node.receive(self.now, from, &bytes)?;
            }
        }
        Ok(())
    }

    fn sync(&mut self) {
        for member in &mut self.members {
            if let Some(write) = member.unsynced.take() {
                member.node.synced(self.now, write);
            }
        }
    }

    /// The connections run before and after.
    async fn take_turns(&mut self) {
        run_connections().await;
        for member in &mut self.members {
            member.node.turn(self.now);
            while let Some(write) = member.node.poll_write() {
                self.traffic.bytes_logged += write.bytes.len();
                member.unsynced = Some(write.number);
            }
            while let Some(packet) = member.node.poll_packet() {
                self.traffic.messages += frames(&packet.bytes).count();
                self.traffic.bytes_sent += packet.bytes.len();
                self.in_flight.push((member.peer, packet));
            }
        }
        run_connections().await;
    }
}

/// The first yield finds which sockets are ready, and the second runs their tasks.
async fn run_connections() {
    yield_now().await;
    yield_now().await;
}
