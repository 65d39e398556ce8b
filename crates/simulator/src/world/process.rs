//! One incarnation of a node, with its clients and its clock: what the server is to a real node.

use std::num::NonZero;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;
use std::time::Duration;

use shardline_transaction::replication::{
    Config, Echo, FileDone, Hello, Incarnation, NodeId, Peer, Replay, Time, WriteNumber,
};
use shardline_transaction::{Node, ShardSeed, Task};

use super::network::Links;
use super::shard::Shard;
use super::{HostId, World};
use crate::rng::{micros, millis};
use crate::workload::{Interpreter, Session};

const JOIN_INTERVAL: Duration = millis(200);

pub(super) enum Input {
    Hello { from: HostId, link: u64, greeting: Box<Hello> },
    Welcome { from: HostId, link: u64, greeting: Box<Hello> },
    Reset { from: HostId, link: u64 },
    Packet(Peer, Vec<u8>),
    Synced(WriteNumber),
    FileDone(FileDone),
    FalseHint(NodeId),
    Vacant(NodeId),
    EchoRequest(HostId, Echo),
    EchoAnswer(Echo),
}

/// How a process ends.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Death {
    /// It may write its last marks first.
    Terminate,
    Kill,
    PowerLoss,
}

#[derive(Default)]
pub struct Flag(AtomicBool);

impl Flag {
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A steady clock that starts anywhere, runs a little fast or slow, and may jump ahead.
pub(super) struct Clock {
    offset: u64,
    /// Its microseconds in a thousand true ones.
    rate: u64,
}

impl Clock {
    pub fn read(&self, now: Duration) -> Time {
        Time(self.offset + now.as_micros() as u64 * self.rate / 1000)
    }

    pub fn when_it_shows(&self, time: Time) -> Duration {
        micros(time.0.saturating_sub(self.offset).saturating_mul(1000).div_ceil(self.rate))
    }
}

pub(super) struct Process {
    pub shards: Vec<Shard>,
    pub peer: Peer,
    pub links: Links,
    pub clock: Clock,
    pub paused_until: Duration,
    /// When to greet the join addresses again, until the node belongs to a cluster.
    pub next_join: Option<Duration>,
    is_copy: bool,
}

impl Process {
    /// Whatever concerns the whole node goes to its first shard.
    pub fn node(&self) -> &Node {
        &self.shards[0].node
    }
}

impl World {
    /// Starts a host's node from whatever its disk holds, unless it is running or gone for good.
    pub fn start(&mut self, id: HostId) {
        let members = self.hosts.iter().filter(|host| !host.gone);
        let seeds = members.map(|host| host.profile.peer_address.clone()).collect();
        let host = &mut self.hosts[id.0];
        if host.process.is_some() || host.gone {
            return;
        }
        let incarnation = Incarnation(self.rng.bits());
        let _span = tracing::error_span!("node", "{id}").entered();
        tracing::info!("starts as {} in incarnation {incarnation}", host.id);
        let mut config = Config::new(host.profile.clone(), incarnation);
        config.profile.release = self.release.clone();
        config.profile.zone = self.has_zones.then(|| format!("z{}", host.machine % super::ZONES));
        config.seeds = seeds;
        config.disk = if self.has_own_disks { id.0 as u64 } else { 0 };
        config.checkpoint_bytes = self.parameters.checkpoint_bytes;
        config.chunk_bytes = self.parameters.chunk_bytes;
        config.split_bytes = self.parameters.split_bytes;
        config.share_threshold = self.parameters.share_threshold;
        config.cold_rows = self.parameters.cold_rows;
        config.onlookers = self.parameters.onlookers;
        config.is_copy = host.disk.contents.is_copy;
        config.is_put_back = host.disk.contents.is_put_back;
        config.marks = host.disk.contents.marks.clone();
        config.files = host.disk.contents.files.inventory();
        config.scrub_period = Duration::from_secs(10);
        config.hot_conflicts = self.parameters.crowd;
        config.polls_per_turn = self.parameters.polls_per_turn;
        (config.aggregation_threshold, config.aggregators) =
            (self.parameters.aggregation_threshold, 1);
        // Nodes need not agree on it, and this way small clusters have deputies too.
        config.max_direct_reporters = self.rng.pick(&[1, config.max_direct_reporters]);
        if incarnation.0.is_multiple_of(4) {
            config.max_direct_askers = 1;
        }
        let mut replay = Replay::default();
        for write in host.disk.contents.writes() {
            replay.replay(write).expect("a node can read its own log");
        }
        let drift = self.parameters.drift;
        let rate = u64::from(self.rng.within(1000 - drift..=1000 + drift));
        let clock = Clock { offset: self.rng.bits() >> self.rng.within(24..=63), rate };
        let now = self.agenda.now();
        let count = match self.parameters.shards {
            1 => 1,
            most => self.rng.within(1..=most.into()) as u16,
        };
        let count = NonZero::new(count).expect("a node has a shard");
        let seeds = ShardSeed::all(config, replay, count, clock.read(now));
        let latest_clock = Rc::default();
        let shards = Vec::from_iter(seeds.into_iter().map(|seed| {
            let node = Node::from_seed(seed, Rc::new(Interpreter(self.workload.clone())));
            if self.workload.repertoire.feed || self.has_shippers {
                // Times of day that are whole hours apart, or else the same.
                node.set_wall_clock(now.as_micros() as u64 + incarnation.0 % 3 * 3_600_000_000);
            }
            let mut shard = Shard::new(node);
            if self.has_shippers {
                let session = self.workload.session(id, shard.node.client(), self.rng.fork());
                shard.add_client(Box::pin(session.ship(Rc::clone(&latest_clock))));
                let session = self.workload.session(id, shard.node.client(), self.rng.fork());
                shard.add_client(Box::pin(session.seek_cuts()));
            }
            shard
        }));
        host.powered = true;
        host.process = Some(Process {
            peer: shards[0].node.me(),
            shards,
            links: Links::new(),
            clock,
            paused_until: now,
            next_join: Some(now),
            is_copy: host.disk.contents.is_copy,
        });
        for _ in 0..self.workload.clients_per_node {
            self.spawn_among(id, count.get().into(), |session| Box::pin(session.work()));
        }
        if self.workload.repertoire.onlookers {
            self.spawn_among(id, count.get().into(), |session| Box::pin(session.look_on()));
        }
        if self.workload.repertoire.feed {
            self.spawn_among(id, count.get().into(), |session| Box::pin(session.follow()));
        }
        self.prod(id);
    }

    pub fn stop(&mut self, id: HostId, death: Death) {
        if self.node(id).is_none() {
            return;
        }
        tracing::info!("{id} stops: {death:?}");
        self.note_if_moving_coordinator(id);
        let host = &mut self.hosts[id.0];
        let process = host.process.take().expect("it was running");
        process.shards.iter().for_each(|it| self.counts.add_all(it.node.counts()));
        host.disk.crash(&self.rng);
        host.died = self.agenda.now();
        if death == Death::Terminate {
            host.disk.contents.marks = process.node().last_marks();
        }
        host.powered = death != Death::PowerLoss;
        self.workload.history.borrow_mut().abandon(id);
        if death != Death::PowerLoss {
            for other in self.running() {
                self.reset(other, id);
            }
        }
    }

    /// Runs a client on a host, for as long as its process lives.
    pub fn spawn(&mut self, host: HostId, client: impl FnOnce(Session) -> Task<()>) {
        let open = self.shards(host).count();
        self.spawn_among(host, open, client);
    }

    pub fn spawn_on_first_shard(&mut self, host: HostId, task: Task<()>) {
        self.spawn_among(host, 1, |_| task);
    }

    /// On one of its first so many shards, once that takes clients.
    fn spawn_among(
        &mut self,
        host: HostId,
        shards: usize,
        client: impl FnOnce(Session) -> Task<()>,
    ) {
        let Some(process) = &mut self.hosts[host.0].process else { return };
        let shard = &mut process.shards[if shards > 1 { self.rng.below(shards) } else { 0 }];
        shard.add_client(client(self.workload.session(host, shard.node.client(), self.rng.fork())));
        self.prod(host);
    }

    pub fn pause(&mut self, host: HostId, span: Duration) {
        if let Some(process) = &mut self.hosts[host.0].process {
            process.paused_until = process.paused_until.max(self.agenda.now() + span);
        }
    }

    /// Ends a pause early.
    pub fn resume(&mut self, host: HostId) {
        if let Some(process) = &mut self.hosts[host.0].process {
            process.paused_until = self.agenda.now();
            self.prod(host);
        }
    }

    pub fn jump_clock(&mut self, host: HostId, span: Duration) {
        if let Some(process) = &mut self.hosts[host.0].process {
            process.clock.offset += span.as_micros() as u64;
            self.prod(host);
        }
    }

    /// Tells a node that its connection to another broke, though it did not.
    pub fn mislead(&mut self, host: HostId, about: HostId) {
        self.feed(host, Input::FalseHint(self.hosts[about.0].id));
    }

    /// Tells a node that nothing listens at another's address, as a firewall may.
    pub fn feign_vacancy(&mut self, host: HostId, about: HostId) {
        self.feed(host, Input::Vacant(self.hosts[about.0].id));
    }

    /// Gives a node an operator's command, and the turn that it is owed after any input.
    pub fn command<T>(&mut self, host: HostId, command: impl FnOnce(&Node) -> T) -> Option<T> {
        let process = self.hosts[host.0].process.as_mut()?;
        let result = command(process.node());
        process.shards[0].deadline = Time(0);
        self.prod(host);
        Some(result)
    }

    /// As the server does once a node has found out which cluster its copy belongs to: it greets its
    /// peers again, and takes the disk for its own when any new id is on it.
    pub(super) fn settle_copy(&mut self, host: HostId) {
        let process = self.process_mut(host);
        let (is_copy, is_put_back) = (process.node().is_copy(), process.node().is_put_back());
        if std::mem::replace(&mut process.is_copy, is_copy) && !is_copy {
            for other in Vec::from_iter(process.links.keys().copied()) {
                self.dial(host, other, Vec::new());
            }
        }
        let disk = &mut self.hosts[host.0].disk;
        disk.contents.is_copy &= is_copy || is_put_back || !disk.is_synced();
        disk.contents.is_put_back &= disk.contents.is_copy;
        if !disk.contents.is_copy {
            self.process_mut(host).node().on_place_recorded();
        }
    }

    pub(super) fn join(&mut self, host: HostId) {
        let now = self.agenda.now();
        let process = self.process_mut(host);
        if process.next_join.is_none_or(|at| now < at) {
            return;
        }
        let outside = process.node().hello().cluster.is_none();
        process.next_join = outside.then_some(now + JOIN_INTERVAL);
        for other in self.join_addresses(host) {
            self.dial(host, other, Vec::new());
        }
    }
}
