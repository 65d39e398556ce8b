//! The simulated machines: everything that a real node would get from its operating system.
//!
//! One thread takes events in order of time, and all chance comes from the seed, so a run replays
//! exactly. The world does nothing bad by itself: a [scenario](crate::scenario) injects the faults.

mod agenda;
mod disk;
mod epochs;
mod files;
mod network;
mod process;
mod shard;
mod trap;

use std::fmt;
use std::hash::Hasher;
use std::rc::Rc;
use std::time::Duration;

pub use agenda::{Agenda, TRACE_TIME};
pub use disk::{Contents, Disk};
pub use epochs::Ledger;
pub use network::{Effect, Obstacle, Traffic};
pub use process::{Death, Flag};
use rustc_hash::{FxHashMap, FxHasher};
use shardline_transaction::replication::runs::Sizes;
use shardline_transaction::replication::{CopyState, NodeId, Profile, Release, Status};
use shardline_transaction::{Node, PartitionId};
pub use trap::Bait;

use crate::Counts;
use crate::rng::Rng;
use crate::workload::Workload;
use agenda::Event;
use process::Process;

/// Machines are in the zones in turn.
pub const ZONES: usize = 3;

/// The place where one node runs, through all its restarts.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct HostId(pub usize);

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0)
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// How the machines behave when nothing is wrong. Spans are the longest that are drawn.
#[derive(Clone, Copy, Debug)]
pub struct Parameters {
    pub delay: Duration,
    pub sync: Duration,
    /// From an input to the turn that takes it.
    pub turn: Duration,
    /// How far a clock's rate may be off, in thousandths.
    pub drift: u32,
    /// The share of broken connections that a node is told about.
    pub hints: f64,
    pub checkpoint_bytes: u64,
    pub chunk_bytes: usize,
    pub crowd: u32,
    pub aggregation_threshold: u32,
    pub onlookers: usize,
    pub share_threshold: u32,
    pub cold_rows: Option<Sizes>,
    pub split_bytes: Option<usize>,
    pub polls_per_turn: usize,
    /// A node draws its number of shards at each start, up to this.
    pub shards: u16,
    /// For how long one of several shards may lose its CPU, while the others go on.
    pub shard_stall: Duration,
    /// The share of its turns after which it does, with its output unsent.
    pub stalls: f64,
}

pub struct Host {
    pub id: NodeId,
    pub machine: usize,
    pub disk: Disk,
    pub traffic: Traffic,
    /// Removed or lost, and never started again.
    pub gone: bool,
    pub profile: Profile,
    process: Option<Process>,
    powered: bool,
    /// When it was last stopped, or zero.
    pub died: Duration,
}

pub struct World {
    pub agenda: Rc<Agenda>,
    pub rng: Rng,
    pub parameters: Parameters,
    pub workload: Rc<Workload>,
    pub hosts: Vec<Host>,
    /// What a node runs if it is started now.
    pub release: Release,
    /// Whether it is then told its zone.
    pub has_zones: bool,
    /// Whether it is then told that it shares its disk with no other node of its machine.
    pub has_own_disks: bool,
    /// Whether its shards then ship to the archive.
    pub has_shippers: bool,
    pub obstacles: Vec<Obstacle>,
    /// The counts of the processes that have ended, and the simulator's own.
    pub counts: Counts,
    /// None while epochs are not checked.
    pub ledger: Option<Ledger>,
    pub breach: Option<String>,
    directory: FxHashMap<NodeId, HostId>,
    /// What each file that has been damaged on some disk should hold.
    undamaged: FxHashMap<shardline_store::FileId, Vec<u8>>,
    traps: trap::Traps,
    parked: Vec<network::Flight>,
    links_dialed: u64,
    /// Of every packet and write, with its time.
    fingerprint: FxHasher,
}

impl World {
    pub fn new(rng: Rng, parameters: Parameters, workload: Workload) -> World {
        World {
            agenda: workload.agenda.clone(),
            rng,
            parameters,
            workload: Rc::new(workload),
            hosts: Vec::new(),
            release: Release::default(),
            has_zones: false,
            has_own_disks: false,
            has_shippers: false,
            obstacles: Vec::new(),
            counts: Counts::default(),
            ledger: None,
            breach: None,
            directory: FxHashMap::default(),
            undamaged: FxHashMap::default(),
            traps: trap::Traps::default(),
            parked: Vec::new(),
            links_dialed: 0,
            fingerprint: FxHasher::default(),
        }
    }

    /// Sets up a node with an empty disk, and leaves it to the caller to start it.
    pub fn add_host(&mut self, machine: usize) -> HostId {
        let host = HostId(self.hosts.len());
        let profile = Profile {
            name: host.to_string(),
            machine: format!("m{machine}"),
            peer_address: host.to_string(),
            ..Profile::default()
        };
        self.directory.insert(profile.id(), host);
        self.hosts.push(Host {
            id: profile.id(),
            machine,
            disk: Disk::default(),
            traffic: Traffic::default(),
            gone: false,
            profile,
            process: None,
            powered: true,
            died: Duration::ZERO,
        });
        host
    }

    /// Lets the next event happen.
    pub fn step(&mut self) {
        match self.agenda.advance() {
            Event::Turn(host, shard) => self.take_turn(host, shard),
            Event::Arrival(flight) => self.arrive(flight),
            Event::SyncDone { host, sync } => self.finish_sync(host, sync),
            Event::FileWork { host, peer, shard, work } => {
                self.finish_file_work(host, peer, shard, *work)
            }
            Event::Alarm { host, bell } => {
                if let (Ok(()), Some(host)) = (bell.send(()), host) {
                    self.prod(host);
                }
            }
        }
    }

    /// Makes the clients send this many transactions as fast as they can.
    pub fn rush(&mut self, transactions: u32) {
        self.workload.rush(transactions);
        for host in self.running() {
            self.prod(host);
        }
    }

    /// Its first shard.
    pub fn node(&self, host: HostId) -> Option<&Node> {
        self.shards(host).next()
    }

    pub fn shards(&self, host: HostId) -> impl Iterator<Item = &Node> {
        self.hosts[host.0].process.iter().flat_map(|it| &it.shards).map(|it| &it.node)
    }

    pub fn status(&self, host: HostId) -> Option<Status> {
        self.shards(host).map(Node::status).reduce(Status::merge)
    }

    fn counts_of(&self, host: HostId) -> Counts {
        let mut counts = Counts::default();
        self.shards(host).for_each(|node| counts.add_all(node.counts()));
        counts
    }

    pub fn host_of(&self, node: NodeId) -> HostId {
        self.directory[&node]
    }

    /// The hosts that are not gone for good.
    pub fn present(&self) -> Vec<HostId> {
        self.hosts_where(|host| !host.gone)
    }

    pub fn running(&self) -> Vec<HostId> {
        self.hosts_where(|host| host.process.is_some())
    }

    /// A host and those that share its machine.
    pub fn machine_of(&self, host: HostId) -> Vec<HostId> {
        self.hosts_where(|other| !other.gone && other.machine == self.hosts[host.0].machine)
    }

    /// How many machines the cluster would have without these hosts.
    pub fn machines_without(&self, hosts: &[HostId]) -> usize {
        let others = self.present().into_iter().filter(|host| !hosts.contains(host));
        let mut machines: Vec<usize> = others.map(|host| self.hosts[host.0].machine).collect();
        machines.sort_unstable();
        machines.dedup();
        machines.len()
    }

    pub fn statuses(&self) -> Vec<Status> {
        self.running().into_iter().filter_map(|host| self.status(host)).collect()
    }

    pub fn copy_state(&self, host: HostId, partition: PartitionId) -> Option<CopyState> {
        let mut copies = self.status(host)?.copies.into_iter();
        copies.find(|copy| copy.partition == partition).map(|copy| copy.state)
    }

    pub fn trace_statuses(&self) {
        if !tracing::enabled!(tracing::Level::INFO) {
            return;
        }
        for Status { profile, members, directory_digest, copies, moves_wanted, .. } in
            self.statuses()
        {
            let members: Vec<_> =
                members.iter().map(|it| (&it.profile.name, it.state, it.version)).collect();
            tracing::info!(
                "{} ends with {members:?}, {directory_digest:x?}, {moves_wanted:?}",
                profile.name
            );
            copies.iter().for_each(|copy| tracing::info!("    {copy:?}"));
        }
    }

    /// Every shard of every running node.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        (0..self.hosts.len()).flat_map(|index| self.shards(HostId(index)))
    }

    /// The counts of all processes so far, dead or alive.
    pub fn all_counts(&self) -> Counts {
        let mut counts = self.counts.clone();
        self.nodes().for_each(|node| counts.add_all(node.counts()));
        counts
    }

    /// Equal in two runs only if every node sent and wrote the same bytes at the same times.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    fn hosts_where(&self, wanted: impl Fn(&Host) -> bool) -> Vec<HostId> {
        (0..self.hosts.len()).filter(|&index| wanted(&self.hosts[index])).map(HostId).collect()
    }

    /// An operator lists a few nodes of the cluster on every node's command line.
    fn join_addresses(&self, host: HostId) -> Vec<HostId> {
        self.present().into_iter().filter(|&other| other != host).take(3).collect()
    }

    fn process_mut(&mut self, host: HostId) -> &mut Process {
        self.hosts[host.0].process.as_mut().expect("only a running host takes a turn")
    }
}
