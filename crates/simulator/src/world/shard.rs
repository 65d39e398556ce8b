//! One thread of a process: a shard of its node, with the clients and the queue of inputs that are its own.
//!
//! A shard gets a turn only when it is owed one: after an input, when its waker has been woken, or at
//! the time that it asked for. So a forgotten timer or wake-up shows as a stall. Shards meet only in
//! their queues and under the node's lock, so separate turns and stalls give the orders that threads do.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardline_transaction::replication::{PartitionId, ShardId, Time};
use shardline_transaction::{Node, Task};

use super::agenda::Event;
use super::process::Input;
use super::{Flag, HostId, World};
use crate::rng::micros;

/// The share of its turns in which one of several shards tries to hand a backup over. By themselves
/// they seldom go in the middle of a fault.
const HANDOVERS: f64 = 0.05;

pub(super) struct Shard {
    /// Declared before the node, so that they are dropped while it is still whole.
    clients: FuturesUnordered<Task<()>>,
    clients_woken: Arc<Flag>,
    pub node: Node,
    node_woken: Arc<Flag>,
    inbox: VecDeque<Input>,
    /// The time that the node last asked to be called at.
    pub deadline: Time,
    next_turn: Duration,
    stalled_until: Option<Duration>,
}

impl Shard {
    pub fn new(node: Node) -> Shard {
        let node_woken = Arc::new(Flag::default());
        node.set_waker(node_woken.clone().into());
        Shard {
            clients: FuturesUnordered::new(),
            clients_woken: Arc::default(),
            node,
            node_woken,
            inbox: VecDeque::new(),
            deadline: Time(0),
            next_turn: Duration::MAX,
            stalled_until: None,
        }
    }

    pub fn add_client(&mut self, client: Task<()>) {
        self.clients.push(client);
        self.clients_woken.wake_by_ref();
    }

    fn run_clients(&mut self) {
        while self.clients_woken.take() {
            let waker = Waker::from(self.clients_woken.clone());
            let mut context = Context::from_waker(&waker);
            while let Poll::Ready(Some(())) = self.clients.poll_next_unpin(&mut context) {}
        }
    }
}

impl World {
    fn shard_mut(&mut self, host: HostId, shard: ShardId) -> &mut Shard {
        &mut self.process_mut(host).shards[shard.index()]
    }

    fn shard_ids(&self, host: HostId) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards(host).count() as u16).map(ShardId)
    }

    pub(super) fn feed(&mut self, host: HostId, input: Input) {
        let Some(process) = &self.hosts[host.0].process else { return };
        match input {
            Input::Packet(from, bytes) if process.shards.len() > 1 => {
                let parts = process.node().dealer().deal(&bytes);
                for (shard, part) in parts.expect("a node can read its peer's packets") {
                    self.feed_shard(host, shard, Input::Packet(from, part));
                }
            }
            Input::Synced(write) => {
                for shard in self.shard_ids(host) {
                    self.feed_shard(host, shard, Input::Synced(write));
                }
            }
            input => self.feed_shard(host, ShardId::FIRST, input),
        }
    }

    pub(super) fn feed_shard(&mut self, host: HostId, shard: ShardId, input: Input) {
        self.shard_mut(host, shard).inbox.push_back(input);
        self.prod_shard(host, shard);
    }

    pub(super) fn prod(&mut self, host: HostId) {
        // The draw is made even for a host that is down, so that a seed stays the run that it was.
        self.prod_shard(host, ShardId::FIRST);
        self.shard_ids(host).skip(1).for_each(|shard| self.prod_shard(host, shard));
    }

    /// Lets a shard run soon. The delay lets inputs gather, as they do on a busy node.
    fn prod_shard(&mut self, host: HostId, shard: ShardId) {
        let delay = self.rng.span(micros(2), self.parameters.turn);
        self.turn_by(host, shard, self.agenda.now() + delay);
    }

    fn turn_by(&mut self, host: HostId, shard: ShardId, at: Duration) {
        let Some(process) = &mut self.hosts[host.0].process else { return };
        let next_turn = &mut process.shards[shard.index()].next_turn;
        if at < *next_turn {
            *next_turn = at;
            self.agenda.schedule(at, Event::Turn(host, shard));
        }
    }

    pub(super) fn take_turn(&mut self, host: HostId, id: ShardId) {
        let now = self.agenda.now();
        let Some(process) = &mut self.hosts[host.0].process else { return };
        let shard = process.shards.get_mut(id.index());
        let Some(shard) = shard.filter(|it| it.next_turn == now) else { return };
        shard.next_turn = Duration::MAX;
        let until = process.paused_until.max(shard.stalled_until.unwrap_or_default());
        if now < until {
            return self.turn_by(host, id, until);
        }
        let _span = tracing::error_span!("node", "{host}.{id}").entered();
        let time = process.clock.read(now);
        if shard.stalled_until.take().is_some() {
            self.carry_out(host, id);
        }
        self.work(host, id, time);
        for other in self.shard_ids(host).filter(|&it| it != id) {
            let shard = self.shard_mut(host, other);
            if shard.node_woken.take() {
                shard.deadline = Time(0);
                self.prod_shard(host, other);
            }
        }
        if let Some(until) = self.shard_mut(host, id).stalled_until {
            return self.turn_by(host, id, until);
        }
        if id == ShardId::FIRST {
            self.join(host);
        }

        let process = self.process_mut(host);
        let shard = &mut process.shards[id.index()];
        shard.run_clients();
        if shard.node_woken.take() || !shard.inbox.is_empty() {
            shard.deadline = time;
        }
        let next_join = process.next_join.filter(|_| id == ShardId::FIRST);
        match process.clock.when_it_shows(shard.deadline).min(next_join.unwrap_or(Duration::MAX)) {
            at if at <= now => self.prod_shard(host, id),
            at => self.turn_by(host, id, at),
        }
    }

    fn work(&mut self, host: HostId, id: ShardId, time: Time) {
        let shard = self.shard_mut(host, id);
        let mut owed = !shard.inbox.is_empty() || shard.deadline <= time;
        // A node that wakes from a pause may serve its clients before it reads that it was deposed.
        let waiting = shard.inbox.len();
        let taken = if self.rng.chance(0.9) { waiting } else { self.rng.below(waiting + 1) };
        for input in self.shard_mut(host, id).inbox.drain(..taken).collect::<Vec<_>>() {
            self.take_input(host, id, time, input);
        }
        let shard = self.shard_mut(host, id);
        shard.run_clients();
        owed |= shard.node_woken.take();
        if !owed {
            return;
        }
        let count = self.shards(host).count();
        if count > 1 && self.rng.chance(HANDOVERS) {
            let partition =
                PartitionId(self.rng.below(self.workload.repertoire.partitions as usize) as u32);
            let to = ShardId(self.rng.below(count) as u16);
            self.shard_mut(host, id).node.hand_over_backup(partition, to);
        }
        let shard = self.shard_mut(host, id);
        shard.deadline = shard.node.turn(time);
        if count > 1 && self.rng.chance(self.parameters.stalls) {
            let until = self.agenda.now() + self.rng.span(micros(20), self.parameters.shard_stall);
            self.shard_mut(host, id).stalled_until = Some(until);
        } else {
            self.carry_out(host, id);
        }
    }

    fn take_input(&mut self, host: HostId, id: ShardId, time: Time, input: Input) {
        let node = &self.shard_mut(host, id).node;
        match input {
            Input::Hello { from, link, greeting } => self.on_hello(host, from, link, *greeting),
            Input::Welcome { from, link, greeting } => self.on_welcome(host, from, link, *greeting),
            Input::Reset { from, link } => self.close(host, from, link),
            Input::Packet(from, bytes) => {
                node.receive(time, from, &bytes).expect("a node can read its peer's packets");
            }
            Input::Synced(write) => node.synced(time, write),
            Input::FileDone(done) => node.file_done(time, done),
            Input::EchoRequest(from, echo) => self.answer_echo(host, from, echo),
            Input::EchoAnswer(echo) => node.on_echo(echo),
            Input::Vacant(about) => node.on_vacant_address(about),
            Input::FalseHint(about) => node.link_broken(about),
        }
    }

    fn carry_out(&mut self, host: HostId, id: ShardId) {
        if id == ShardId::FIRST {
            self.send_echoes(host);
        }
        while let Some(packet) = self.shard_mut(host, id).node.poll_packet() {
            (self.agenda.now(), packet.to, &packet.bytes).hash(&mut self.fingerprint);
            let to = self.directory[&packet.to];
            let process = self.process_mut(host);
            if process.links.contains_key(&to) || process.node().address_of(packet.to).is_some() {
                self.send(host, to, packet.bytes);
            }
        }
        while let Some((to, bytes)) = self.shard_mut(host, id).node.poll_sibling_packet() {
            (self.agenda.now(), to, &bytes).hash(&mut self.fingerprint);
            let me = self.process_mut(host).peer;
            self.feed_shard(host, to, Input::Packet(me, bytes));
        }
        while let Some(work) = self.shard_mut(host, id).node.poll_file_work() {
            self.begin_file_work(host, id, work);
        }
        let mut wrote = false;
        while let Some(write) = self.shard_mut(host, id).node.poll_write() {
            (self.agenda.now(), &write.bytes).hash(&mut self.fingerprint);
            self.append(host, write);
            wrote = true;
        }
        if id == ShardId::FIRST {
            self.settle_copy(host);
            self.write_marks(host);
        }
        if self.process_mut(host).node().is_from_another_history()
            && !self.hosts[host.0].disk.contents.is_rehearsed
        {
            self.breach.get_or_insert(format!("{host} takes its own disk for a rehearsal's"));
        }
        if self.has_shippers {
            for (partition, unkept) in self.shard_mut(host, id).node.client().unkept_records() {
                if let Err(breach) = self.workload.archive.borrow().check_kept(partition, unkept) {
                    self.breach.get_or_insert(format!("{breach}, on {host}"));
                }
            }
        }
        let routes = self.shard_mut(host, id).node.routes();
        self.check_epochs(routes);
        self.check_traps(host, wrote);
    }
}
