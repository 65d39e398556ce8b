//! One incarnation of a node: what the server's driver and peer connections are to a real one.
//!
//! A turn takes all the input that is ready, and its output leaves once its CPU time has passed. So
//! a busy node batches more, as a real one does.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use shardline_sql::SqlEngine;
use shardline_store::Space;
use shardline_transaction::replication::{Config, Hello, Incarnation, Peer, Time, WriteNumber};
use shardline_transaction::{Catalog, Distribution, Engine, Halt, Node, Task, Txn};

use super::gateway::{ConnectionId, Gateway};
use super::network::PeerMessage;
use super::{Command, Event, Machine, MachineId, Message, profile};
use crate::hardware::cost;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
const CHORE_INTERVAL: Duration = Duration::from_millis(200);
/// The server's rule for reporting CPU steal: a moving average above this, in a cluster this large.
const REPORTED_STEAL: f32 = 0.45;
const MACHINES_TO_REPORT_STEAL: usize = 20;

pub enum Input {
    Peer(MachineId, PeerMessage),
    Synced(WriteNumber),
    Request { connection: ConnectionId, is_first: bool, command: Command },
    HangUp(ConnectionId),
}

enum Link {
    Connecting { since: Duration, waiting: Vec<Vec<u8>> },
    Open(Incarnation),
    Closed { since: Duration },
}

pub struct Process {
    /// Declared before the node, so that its sessions are dropped while the node is still whole.
    gateway: Gateway,
    node: Node,
    me: Peer,
    woken: Arc<Flag>,
    jobs: Rc<Cell<u32>>,
    links: FxHashMap<MachineId, Link>,
    inbox: Vec<Input>,
    outbox: Vec<(MachineId, Message)>,
    /// When the node wants its next turn, and when the earliest timer that is set rings.
    deadline: Duration,
    timer: Duration,
    next_turn: Option<Duration>,
    paused_until: Duration,
    next_chores: Duration,
    average_steal: f32,
    /// The node's counts when they were last collected.
    counted: BTreeMap<&'static str, u64>,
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

/// The SQL engine, with a count of the jobs to charge for.
struct Metered(SqlEngine, Rc<Cell<u32>>);

impl Engine for Metered {
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        self.1.update(|jobs| jobs + 1);
        self.0.run(txn, job)
    }

    fn distribution(&self, catalog: &Catalog, space: Space) -> Option<Distribution> {
        self.0.distribution(catalog, space)
    }

    fn counter(&self, row: &[u8], column: u16) -> Option<i128> {
        self.0.counter(row, column)
    }

    fn add_to_counter(&self, row: &[u8], column: u16, delta: i128) -> Vec<u8> {
        self.0.add_to_counter(row, column, delta)
    }
}

fn time(now: Duration) -> Time {
    Time(0) + now
}

impl Machine {
    /// Starts the node from whatever the disk holds, unless it is running.
    pub fn start(&mut self) {
        if self.process.is_some() {
            return;
        }
        let (profile, incarnation) = (profile(self.id), Incarnation(self.rng.random()));
        let (engine, jobs, woken) = (SqlEngine::new(), Rc::default(), Arc::<Flag>::default());
        let metered = Rc::new(Metered(engine.clone(), Rc::clone(&jobs)));
        let mut config = Config::new(profile, incarnation);
        config.split_bytes = Some(2 << 30);
        (self.configure)(&mut config);
        let node = Node::new(config, self.disk.replay(), metered, time(self.now));
        let me = node.hello().peer();
        node.set_waker(woken.clone().into());
        self.has_power = true;
        self.process = Some(Process {
            gateway: Gateway::new(node.client(), engine, self.rng.random()),
            node,
            me,
            woken,
            jobs,
            links: FxHashMap::default(),
            inbox: Vec::new(),
            outbox: Vec::new(),
            deadline: self.now,
            timer: Duration::MAX,
            next_turn: None,
            paused_until: self.now,
            next_chores: self.now,
            average_steal: 0.0,
            counted: BTreeMap::new(),
        });
        self.wake();
    }

    /// The kernel closes the connections of a process that is killed.
    pub fn kill(&mut self) {
        let Some(process) = self.stop() else { return };
        let resets = process.links.keys().map(|&peer| (peer, Message::Peer(PeerMessage::Reset)));
        self.schedule(self.now, Event::Transmit(resets.collect()));
        process.gateway.connections().for_each(|connection| self.refuse(connection));
    }

    pub fn cut_power(&mut self) {
        self.stop();
        self.has_power = false;
    }

    fn stop(&mut self) -> Option<Process> {
        self.collect_counts();
        self.disk.crash(&mut self.rng);
        self.process.take()
    }

    pub fn pause_until(&mut self, until: Duration) {
        if let Some(process) = &mut self.process {
            process.paused_until = process.paused_until.max(until);
        }
    }

    pub fn node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    /// Gives the node an operator's command, and the turn that it is owed after any input.
    pub fn command<T>(&mut self, command: impl FnOnce(&Node) -> T) -> Option<T> {
        self.wake();
        self.node().map(command)
    }

    /// Runs a statement for the operator, on a connection of its own.
    pub fn execute(&mut self, number: u64, command: Command) {
        let connection = ConnectionId { machine: None, number };
        self.feed(Input::Request { connection, is_first: true, command });
    }

    pub(super) fn incarnation(&self) -> Option<Incarnation> {
        self.process.as_ref().map(|process| process.me.incarnation)
    }

    pub(super) fn collect_counts(&mut self) {
        let Some(process) = &mut self.process else { return };
        for (event, count) in process.node.counts() {
            let before = process.counted.insert(event, count).unwrap_or(0);
            *self.usage.events.entry(event).or_default() += count - before;
        }
    }

    pub(super) fn feed(&mut self, input: Input) {
        if let Some(process) = &mut self.process {
            process.inbox.push(input);
            self.wake();
        }
    }

    fn wake(&mut self) {
        let Some(process) = self.process.as_mut().filter(|it| it.next_turn.is_none()) else {
            return;
        };
        let runnable = self.now.max(process.paused_until);
        let start = self.node_thread.start(runnable, self.steal, &mut self.rng);
        process.next_turn = Some(start);
        self.schedule(start, Event::Turn);
    }

    pub(super) fn on_timer(&mut self) {
        let Some(process) = self.process.as_mut().filter(|it| it.timer == self.now) else { return };
        process.timer = Duration::MAX;
        self.set_timer();
    }

    fn set_timer(&mut self) {
        let Some(process) = &mut self.process else { return };
        let deadline = process.deadline;
        if deadline <= self.now {
            self.wake();
        } else if deadline < process.timer {
            process.timer = deadline;
            self.schedule(deadline, Event::Timer);
        }
    }

    pub(super) fn turn(&mut self) {
        let now = self.now;
        let Some(mut process) = self.process.take_if(|it| it.next_turn == Some(now)) else {
            return;
        };
        process.next_turn = None;
        if now < process.paused_until {
            self.process = Some(process);
            return self.wake();
        }
        let mut cpu = cost::TURN;
        for input in take(&mut process.inbox) {
            cpu += self.take_input(&mut process, input);
        }
        if now >= process.next_chores {
            self.do_chores(&mut process);
        }
        process.gateway.run(now);
        process.woken.take();
        let wanted = process.node.turn(time(now));
        process.gateway.run(now);
        let pause = if process.woken.take() { Duration::ZERO } else { wanted - time(now) };
        process.deadline = now + pause.min(process.next_chores - now);

        let computed = self.node_thread.work(now, cpu + cost::JOB * process.jobs.take());
        let writes = Vec::from_iter(std::iter::from_fn(|| process.node.poll_write()));
        if !writes.is_empty() {
            self.schedule(computed, Event::Append(process.me.incarnation, writes));
        }
        self.send_output(&mut process, computed);
        self.process = Some(process);
        self.set_timer();
    }

    /// Returns the CPU time that it takes.
    fn take_input(&mut self, process: &mut Process, input: Input) -> Duration {
        match input {
            Input::Peer(from, PeerMessage::Connect(hello)) => {
                let accept = PeerMessage::Accept(Box::new(process.node.hello()));
                process.outbox.push((from, Message::Peer(accept)));
                process.open(from, *hello, self.now);
            }
            Input::Peer(from, PeerMessage::Accept(hello)) => process.open(from, *hello, self.now),
            Input::Peer(from, PeerMessage::Reset) => process.close(from, self.now),
            Input::Peer(_, PeerMessage::Packet { from, bytes, .. }) => {
                self.usage.packets_received += 1;
                process.node.receive(time(self.now), from, &bytes).expect("a peer's packet");
                return cost::RECEIVE + cost::BYTE * bytes.len() as u32;
            }
            Input::Synced(write) => process.node.synced(time(self.now), write),
            Input::Request { connection, is_first, command } => {
                if !process.gateway.request(connection, is_first, command) {
                    self.refuse(connection);
                }
                return cost::STATEMENT;
            }
            Input::HangUp(connection) => process.gateway.hang_up(connection, self.now),
        }
        Duration::ZERO
    }

    fn do_chores(&mut self, process: &mut Process) {
        process.next_chores = self.now + CHORE_INTERVAL;
        if self.id != 0 && process.node.hello().cluster.is_none() {
            process.connect(0, Vec::new(), self.now);
        }
        process.average_steal += 0.056 * (self.steal as f32 - process.average_steal);
        let is_reported = process.average_steal > REPORTED_STEAL
            && process.node.machine_count() >= MACHINES_TO_REPORT_STEAL;
        process.node.set_cpu_steal(if is_reported { process.average_steal } else { 0.0 });
    }

    fn send_output(&mut self, process: &mut Process, computed: Duration) {
        while let Some(packet) = process.node.poll_packet() {
            let to = self.directory[&packet.to];
            if process.links.contains_key(&to) || process.node.address_of(packet.to).is_some() {
                process.send(to, packet.bytes, self.now);
            }
        }
        for (connection, response) in process.gateway.take_responses() {
            match connection.machine {
                Some(to) => process.outbox.push((to, Message::Response(connection, response))),
                None => self.responses.push((connection.number, response)),
            }
        }
        for (to, message) in process.outbox.drain(..) {
            let mut cpu = cost::SEND;
            if let Message::Peer(PeerMessage::Packet { bytes, .. }) = &message {
                self.usage.packets_sent += 1;
                self.usage.bytes_sent += bytes.len() as u64;
                cpu += cost::BYTE * bytes.len() as u32;
            }
            let sent = self.node_thread.work(computed, cpu);
            self.send_at(sent, to, message);
        }
    }
}

impl Process {
    fn send(&mut self, to: MachineId, bytes: Vec<u8>, now: Duration) {
        match self.links.get_mut(&to) {
            Some(&mut Link::Open(incarnation)) => {
                let packet = PeerMessage::Packet { from: self.me, to: incarnation, bytes };
                self.outbox.push((to, Message::Peer(packet)));
            }
            Some(Link::Connecting { since, waiting }) if now < *since + CONNECT_TIMEOUT => {
                waiting.push(bytes);
            }
            Some(Link::Closed { since }) if now < *since + RECONNECT_PAUSE => {}
            _ => self.connect(to, vec![bytes], now),
        }
    }

    fn connect(&mut self, to: MachineId, waiting: Vec<Vec<u8>>, now: Duration) {
        self.links.insert(to, Link::Connecting { since: now, waiting });
        self.outbox.push((to, Message::Peer(PeerMessage::Connect(Box::new(self.node.hello())))));
    }

    fn open(&mut self, peer: MachineId, hello: Hello, now: Duration) {
        let incarnation = hello.incarnation;
        self.node.on_hello(hello).expect("there is only one cluster");
        if let Some(Link::Connecting { waiting, .. }) =
            self.links.insert(peer, Link::Open(incarnation))
        {
            waiting.into_iter().for_each(|bytes| self.send(peer, bytes, now));
        }
    }

    fn close(&mut self, peer: MachineId, now: Duration) {
        if !matches!(self.links.get(&peer), None | Some(Link::Closed { .. })) {
            self.links.insert(peer, Link::Closed { since: now });
            self.node.link_broken(profile(peer).id());
        }
    }
}
