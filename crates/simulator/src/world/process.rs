//! One incarnation of a node, with its clients and its clock: what the server is to a real node.
//!
//! A node gets a turn only when it is owed one: after an input, when it has woken its waker, or at
//! the time that it asked for. So a forgotten timer or wake-up shows as a stall.

use std::collections::VecDeque;
use std::hash::Hash;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardline_transaction::replication::{
    Config, Hello, Incarnation, NodeId, Peer, Replay, Time, WriteNumber,
};
use shardline_transaction::{Node, Task};

use super::agenda::Event;
use super::network::Links;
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
    FalseHint(NodeId),
}

/// How a process ends.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Death {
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
struct Clock {
    offset: u64,
    /// Its microseconds in a thousand true ones.
    rate: u64,
}

impl Clock {
    fn read(&self, now: Duration) -> Time {
        Time(self.offset + now.as_micros() as u64 * self.rate / 1000)
    }

    fn when_it_shows(&self, time: Time) -> Duration {
        micros(time.0.saturating_sub(self.offset).saturating_mul(1000).div_ceil(self.rate))
    }
}

pub(super) struct Process {
    /// Declared before the node, so that they are dropped while it is still whole.
    clients: FuturesUnordered<Task<()>>,
    clients_woken: Arc<Flag>,
    pub node: Node,
    node_woken: Arc<Flag>,
    pub peer: Peer,
    pub links: Links,
    inbox: VecDeque<Input>,
    clock: Clock,
    /// The time that the node last asked to be called at.
    deadline: Time,
    next_turn: Duration,
    paused_until: Duration,
    /// When to greet the join addresses again, until the node belongs to a cluster.
    next_join: Option<Duration>,
    is_copy: bool,
}

impl Process {
    fn run_clients(&mut self) {
        while self.clients_woken.take() {
            let waker = Waker::from(self.clients_woken.clone());
            let mut context = Context::from_waker(&waker);
            while let Poll::Ready(Some(())) = self.clients.poll_next_unpin(&mut context) {}
        }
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
        config.checkpoint_bytes = self.parameters.checkpoint_bytes;
        config.chunk_bytes = self.parameters.chunk_bytes;
        config.split_bytes = self.parameters.split_bytes;
        config.share_threshold = self.parameters.share_threshold;
        config.onlookers = self.parameters.onlookers;
        config.is_copy = host.disk.contents.is_copy;
        config.is_put_back = host.disk.contents.is_put_back;
        config.hot_conflicts = self.parameters.crowd;
        config.polls_per_turn = self.parameters.polls_per_turn;
        (config.aggregation_threshold, config.aggregators) =
            (self.parameters.aggregation_threshold, 1);
        // Nodes need not agree on it, and this way small clusters have deputies too.
        config.max_direct_reporters = self.rng.pick(&[1, config.max_direct_reporters]);
        let mut replay = Replay::default();
        for write in host.disk.contents.writes() {
            replay.replay(write).expect("a node can read its own log");
        }
        let drift = self.parameters.drift;
        let rate = u64::from(self.rng.within(1000 - drift..=1000 + drift));
        let clock = Clock { offset: self.rng.bits() >> self.rng.within(24..=63), rate };
        let now = self.agenda.now();
        let engine = Rc::new(Interpreter(self.workload.clone()));
        let node = Node::new(config, replay, engine, clock.read(now));
        let peer = node.hello().peer();
        if self.workload.repertoire.feed {
            // Times of day that are whole hours apart, or else the same.
            node.set_wall_clock(now.as_micros() as u64 + incarnation.0 % 3 * 3_600_000_000);
        }
        let node_woken = Arc::new(Flag::default());
        node.set_waker(node_woken.clone().into());
        host.powered = true;
        host.process = Some(Process {
            clients: FuturesUnordered::new(),
            clients_woken: Arc::default(),
            node,
            node_woken,
            peer,
            links: Links::new(),
            inbox: VecDeque::new(),
            clock,
            deadline: Time(0),
            next_turn: Duration::MAX,
            paused_until: now,
            next_join: Some(now),
            is_copy: host.disk.contents.is_copy,
        });
        for _ in 0..self.workload.clients_per_node {
            self.spawn(id, |session| Box::pin(session.work()));
        }
        if self.workload.repertoire.onlookers {
            self.spawn(id, |session| Box::pin(session.look_on()));
        }
        if self.workload.repertoire.feed {
            self.spawn(id, |session| Box::pin(session.follow()));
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
        self.counts.add_all(process.node.counts());
        host.disk.crash(&self.rng);
        host.died = self.agenda.now();
        host.powered = death == Death::Kill;
        self.workload.history.borrow_mut().abandon(id);
        if death == Death::Kill {
            for other in self.running() {
                self.reset(other, id);
            }
        }
    }

    /// Runs a client on a host, for as long as its process lives.
    pub fn spawn(&mut self, host: HostId, client: impl FnOnce(Session) -> Task<()>) {
        let Some(process) = &mut self.hosts[host.0].process else { return };
        let session = self.workload.session(host, process.node.client(), self.rng.fork());
        process.clients.push(client(session));
        process.clients_woken.wake_by_ref();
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

    pub(super) fn feed(&mut self, host: HostId, input: Input) {
        if let Some(process) = &mut self.hosts[host.0].process {
            process.inbox.push_back(input);
            self.prod(host);
        }
    }

    /// Lets a process run soon. The delay lets inputs gather, as they do on a busy node.
    pub(super) fn prod(&mut self, host: HostId) {
        let delay = self.rng.span(micros(2), self.parameters.turn);
        self.turn_by(host, self.agenda.now() + delay);
    }

    fn turn_by(&mut self, host: HostId, at: Duration) {
        let Some(process) = &mut self.hosts[host.0].process else { return };
        if at < process.next_turn {
            process.next_turn = at;
            self.agenda.schedule(at, Event::Turn(host));
        }
    }

    pub(super) fn take_turn(&mut self, host: HostId) {
        let now = self.agenda.now();
        let due = |process: &&mut Process| process.next_turn == now;
        let Some(process) = self.hosts[host.0].process.as_mut().filter(due) else { return };
        process.next_turn = Duration::MAX;
        if now < process.paused_until {
            let until = process.paused_until;
            return self.turn_by(host, until);
        }
        let _span = tracing::error_span!("node", "{host}").entered();
        let time = process.clock.read(now);
        let mut owed = !process.inbox.is_empty() || process.deadline <= time;
        // A node that wakes from a pause may serve its clients before it reads that it was deposed.
        let waiting = process.inbox.len();
        let taken = if self.rng.chance(0.9) { waiting } else { self.rng.below(waiting + 1) };
        for input in self.process_mut(host).inbox.drain(..taken).collect::<Vec<_>>() {
            self.take_input(host, time, input);
        }
        let process = self.process_mut(host);
        process.run_clients();
        owed |= process.node_woken.take();
        if owed {
            process.deadline = process.node.turn(time);
            self.carry_out(host);
        }
        self.join(host);

        let process = self.process_mut(host);
        process.run_clients();
        if process.node_woken.take() || !process.inbox.is_empty() {
            process.deadline = time;
        }
        let wanted = process.clock.when_it_shows(process.deadline);
        match wanted.min(process.next_join.unwrap_or(Duration::MAX)) {
            at if at <= now => self.prod(host),
            at => self.turn_by(host, at),
        }
    }

    /// Gives a node an operator's command, and the turn that it is owed after any input.
    pub fn command<T>(&mut self, host: HostId, command: impl FnOnce(&Node) -> T) -> Option<T> {
        let process = self.hosts[host.0].process.as_mut()?;
        let result = command(&process.node);
        process.deadline = Time(0);
        self.prod(host);
        Some(result)
    }

    fn take_input(&mut self, host: HostId, time: Time, input: Input) {
        let node = &self.process_mut(host).node;
        match input {
            Input::Hello { from, link, greeting } => self.on_hello(host, from, link, *greeting),
            Input::Welcome { from, link, greeting } => self.on_welcome(host, from, link, *greeting),
            Input::Reset { from, link } => self.close(host, from, link),
            Input::Packet(from, bytes) => {
                node.receive(time, from, &bytes).expect("a node can read its peer's packets");
            }
            Input::Synced(write) => node.synced(time, write),
            Input::FalseHint(about) => node.link_broken(about),
        }
    }

    fn carry_out(&mut self, host: HostId) {
        while let Some(packet) = self.process_mut(host).node.poll_packet() {
            (self.agenda.now(), packet.to, &packet.bytes).hash(&mut self.fingerprint);
            let to = self.directory[&packet.to];
            let process = self.process_mut(host);
            if process.links.contains_key(&to) || process.node.address_of(packet.to).is_some() {
                self.send(host, to, packet.bytes);
            }
        }
        let mut wrote = false;
        while let Some(write) = self.process_mut(host).node.poll_write() {
            (self.agenda.now(), &write.bytes).hash(&mut self.fingerprint);
            self.append(host, write);
            wrote = true;
        }
        self.settle_copy(host);
        if self.process_mut(host).node.is_from_another_history()
            && !self.hosts[host.0].disk.contents.is_rehearsed
        {
            self.breach.get_or_insert(format!("{host} takes its own disk for a rehearsal's"));
        }
        self.check_epochs(host);
        self.check_traps(host, wrote);
    }

    /// As the server does once a node has found out which cluster its copy belongs to: it greets its
    /// peers again, and takes the disk for its own when any new id is on it.
    fn settle_copy(&mut self, host: HostId) {
        let process = self.process_mut(host);
        let (is_copy, is_put_back) = (process.node.is_copy(), process.node.is_put_back());
        if std::mem::replace(&mut process.is_copy, is_copy) && !is_copy {
            for other in Vec::from_iter(process.links.keys().copied()) {
                self.dial(host, other, Vec::new());
            }
        }
        let disk = &mut self.hosts[host.0].disk;
        disk.contents.is_copy &= is_copy || is_put_back || !disk.is_synced();
        disk.contents.is_put_back &= disk.contents.is_copy;
        if !disk.contents.is_copy {
            self.process_mut(host).node.on_place_recorded();
        }
    }

    fn join(&mut self, host: HostId) {
        let now = self.agenda.now();
        let process = self.process_mut(host);
        if process.next_join.is_none_or(|at| now < at) {
            return;
        }
        let outside = process.node.hello().cluster.is_none();
        process.next_join = outside.then_some(now + JOIN_INTERVAL);
        for other in self.join_addresses(host) {
            self.dial(host, other, Vec::new());
        }
    }
}
