//! Just enough of a world to make real packets and logs: everything arrives and syncs in one step.

use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use fastrand::Rng;
use shardline_transaction::replication::{
    Config, Incarnation, Malformed, NodeId, Packet, Peer, Profile, Replay, Time,
};
use shardline_transaction::{Node, Task};

use crate::engine::{AnyBytes, client};

const NODES: usize = 4;
const PARTITIONS: u32 = 4;
const STEP: Duration = Duration::from_millis(4);

pub struct Process {
    /// Declared before the node, so that they are dropped while it is still whole.
    clients: Vec<Task<()>>,
    pub node: Node,
    pub rank: usize,
    pub now: Time,
    pub log: Vec<Vec<u8>>,
}

fn profile(rank: usize) -> Profile {
    Profile { name: rank.to_string(), machine: rank.to_string(), ..Profile::default() }
}

impl Process {
    pub fn start(rank: usize, log: Vec<Vec<u8>>, rng: &mut Rng) -> Result<Process, Malformed> {
        let config = Config::new(profile(rank), Incarnation(rng.u64(..)));
        let config =
            Config { checkpoint_bytes: 50_000, chunk_bytes: 50, hot_conflicts: 1, ..config };
        let mut recovery = Replay::default();
        log.iter().try_for_each(|write| recovery.replay(write))?;
        let node = Node::new(config, recovery, Rc::new(AnyBytes), Time(0));
        let clients = (0..3).map(|_| Box::pin(client(node.client(), rng.fork())) as _).collect();
        Ok(Process { clients, node, rank, now: Time(0), log })
    }

    pub fn step(&mut self) -> Vec<Packet> {
        self.now = self.now + STEP;
        let mut context = Context::from_waker(Waker::noop());
        self.clients.iter_mut().for_each(|client| _ = client.as_mut().poll(&mut context));
        self.node.turn(self.now);
        while let Some(write) = self.node.poll_write() {
            self.log.push(write.bytes);
            self.node.synced(self.now, write.number);
        }
        std::iter::from_fn(|| self.node.poll_packet()).collect()
    }

    /// Runs alone for long enough that every timer goes off.
    pub fn idle(&mut self) {
        for step in 0..100 {
            self.now = self.now + STEP * step;
            self.step();
        }
        _ = (self.node.status(), self.node.activity());
    }
}

/// From whom, to the process of which rank, and what.
pub type Flight = (Peer, usize, Vec<u8>);

pub struct Cluster {
    pub processes: Vec<Process>,
    pub in_flight: Vec<Flight>,
    pub delivered: Vec<Flight>,
    cut: Option<[usize; 2]>,
}

impl Cluster {
    pub fn with_a_past(rng: &mut Rng) -> Cluster {
        let processes = (0..NODES).map(|rank| Process::start(rank, Vec::new(), rng).unwrap());
        let (in_flight, delivered, cut) = Default::default();
        let mut cluster = Cluster { processes: processes.collect(), in_flight, delivered, cut };
        cluster.greet_all();
        cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
        cluster.run(rng.u32(5..100));
        let victims = match rng.u8(..4) {
            0 => 0..NODES,
            1 => 0..1,
            2 => 1..2,
            _ => 0..0,
        };
        cluster.cut = victims.is_empty().then_some([0, rng.usize(1..NODES)]);
        for rank in victims.clone() {
            let keeps_disk = victims.len() > 1 || rng.bool();
            let log = if keeps_disk { cluster.processes[rank].log.clone() } else { Vec::new() };
            cluster.processes[rank] = Process::start(rank, log, rng).unwrap();
        }
        cluster.greet_all();
        cluster.run(rng.u32(1..250));
        cluster
    }

    fn greet_all(&self) {
        for (one, other) in (0..NODES * NODES).map(|pair| (pair / NODES, pair % NODES)) {
            self.processes[one].node.on_hello(self.processes[other].node.hello()).unwrap();
        }
    }

    fn run(&mut self, steps: u32) {
        let rank_of = |node: NodeId| (0..NODES).find(|&rank| profile(rank).id() == node).unwrap();
        for _ in 0..steps {
            for (from, to, packet) in &self.in_flight {
                let process = &self.processes[*to];
                process.node.receive(process.now, *from, packet).unwrap();
            }
            self.delivered.append(&mut self.in_flight);
            for process in &mut self.processes {
                let (from, rank) = (process.node.hello().peer(), process.rank);
                let sent = process.step().into_iter().map(|it| (from, rank_of(it.to), it.bytes));
                let is_cut = |to: usize| self.cut == Some([rank.min(to), rank.max(to)]);
                self.in_flight.extend(sent.filter(|(_, to, _)| !is_cut(*to)));
            }
        }
    }
}
