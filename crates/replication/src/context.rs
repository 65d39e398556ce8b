//! What all of a node's replicas share: its name, clock, log, outbox and view of the cluster.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::cluster::accepted_loss::AcceptedLoss;
use crate::cluster::directory::{Delta, Directory};
use crate::cluster::member::Member;
use crate::cluster::quarantine::Quarantine;
use crate::epoch::stale_disk::StaleDiskGuard;
use crate::log::{Entry, Log};
use crate::message::{Message, Topic};
use crate::net::failure_detector::FailureDetector;
use crate::net::health::{Health, HealthMonitor};
use crate::net::packet::{Kind, Outbox, encode};
use crate::net::relay::Relays;
use crate::{
    Config, Epoch, Event, Incarnation, LogicalTime, MemberState, NodeId, PartitionId, Peer, Time,
    WriteNumber, roles_needed,
};

/// More than Ethernet's usual MTU.
const LARGE_PACKET_BYTES: usize = 1600;

pub(crate) struct Context {
    pub config: Config,
    pub me: Peer,
    pub now: Time,
    pub rng: fastrand::Rng,
    pub log: Log,
    pub outbox: Outbox,
    pub detector: FailureDetector,
    pub monitor: HealthMonitor,
    pub relays: Relays,
    pub directory: Directory,
    /// For each partition, the latest epoch known to be chosen. The node acts in no other.
    pub routes: Vec<Epoch>,
    pub stale_disk: StaleDiskGuard,
    pub quarantine: Option<Quarantine>,
    pub loss: AcceptedLoss,
    /// See [`crate::Replay::unlinked`].
    pub unlinked: BTreeSet<Incarnation>,
    /// Whether another node has been seen to list this incarnation.
    pub is_acknowledged: bool,
    /// Reads and writes per second, over all the partitions of which it is primary.
    pub load: u32,
    pub memory_is_short: bool,
    pub logical_time: LogicalTime,
    /// For each node, the logical time of its last message for the layer above, and when that
    /// arrived.
    pub heard: FxHashMap<NodeId, (Incarnation, LogicalTime, Time)>,
    pub events: VecDeque<Event>,
    pub counts: FxHashMap<&'static str, u64>,
    /// Acknowledgements that wait for an fsync, each with the write that it depends on.
    gated: VecDeque<(WriteNumber, NodeId, Message<'static>)>,
}

impl Context {
    pub fn new(config: Config, directory: Directory, log: Log, now: Time) -> Context {
        let (node, fresh) = (config.profile.id(), config.incarnation);
        let last = directory.members().get(&node).map_or(fresh, |member| member.incarnation);
        let me = Peer { node, incarnation: fresh.on_log_of(last) };
        let mut outbox = Outbox::new(me.node, log.version());
        outbox.cluster = directory.cluster();
        Context {
            quarantine: outbox.cluster.is_some().then(Quarantine::default),
            stale_disk: StaleDiskGuard::new(&config, &directory, now),
            rng: fastrand::Rng::with_seed(config.incarnation.0),
            routes: directory.replicated().to_vec(),
            loss: AcceptedLoss::default(),
            unlinked: BTreeSet::new(),
            is_acknowledged: false,
            load: 0,
            memory_is_short: false,
            logical_time: LogicalTime::default(),
            heard: FxHashMap::default(),
            detector: FailureDetector::new(config.cpu_queue),
            monitor: HealthMonitor::default(),
            relays: Relays::default(),
            events: VecDeque::new(),
            counts: FxHashMap::default(),
            gated: VecDeque::new(),
            config,
            me,
            now,
            log,
            outbox,
            directory,
        }
    }

    /// Advances the logical clock past every event on this node so far.
    pub fn next_logical_time(&mut self) -> LogicalTime {
        self.logical_time.0 += 1;
        self.logical_time
    }

    /// Records a message for the layer above. Returns whether it is the first of its packet.
    pub fn hear(&mut self, from: Peer, sent: LogicalTime) -> bool {
        let last = self.heard.insert(from.node, (from.incarnation, sent, self.now));
        last.is_none_or(|(_, logical_time, _)| logical_time != sent)
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    /// The way to a partition that is newer than this node's directory leads to the placement driver.
    #[inline]
    pub fn route(&self, partition: PartitionId) -> Epoch {
        let unknown = || Epoch::unborn(self.routes[PartitionId::SYSTEM.index()].placement());
        self.routes.get(partition.index()).copied().unwrap_or_else(unknown)
    }

    pub fn replicated(&self, partition: PartitionId) -> Epoch {
        self.directory.replicated()[partition.index()]
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        if self.withholds(to, message) {
            return;
        }
        // Snapshot chunks are not latency-critical, and would congest the relay's links too.
        let is_urgent = matches!(message, Message::About(_, it) if !matches!(it, Topic::Chunk(_)));
        match self.faster_relay(to).filter(|_| is_urgent) {
            Some(via) => self.relay(via, to, false, message),
            None => self.outbox.push(to, Kind::Replication, |packet| {
                encode(message, packet);
                // A node whose large packets are dropped must not win a failover with small ones.
                if matches!(message, Message::About(_, Topic::Propose { .. })) {
                    packet.resize(packet.len().max(LARGE_PACKET_BYTES), 0);
                }
            }),
        }
    }

    pub fn tell(&mut self, to: NodeId, partition: PartitionId, topic: Topic) {
        self.send(to, &Message::About(partition, topic));
    }

    /// Sends once everything that has been appended to the log so far is fsynced.
    pub fn tell_when_synced(&mut self, to: NodeId, partition: PartitionId, topic: Topic<'static>) {
        self.gated.push_back((self.log.horizon(), to, Message::About(partition, topic)));
        self.release_gated();
    }

    pub fn release_gated(&mut self) {
        let synced = self.log.synced();
        while let Some((_, to, message)) = self.gated.pop_front_if(|(write, ..)| *write <= synced) {
            self.send(to, &message);
        }
    }

    /// Tells a node which epoch this one knows to be chosen.
    pub fn redirect(&mut self, to: NodeId, partition: PartitionId) {
        match self.routes.get(partition.index()) {
            Some(&epoch) => self.tell(to, partition, Topic::Chosen(Box::new(epoch))),
            // It is this node that has to catch up.
            None => self.send(to, &Message::Digest(self.directory.digest())),
        }
    }

    /// Tells the placement driver and some others, this node among them, of a change to the
    /// directory.
    pub fn announce(&mut self, delta: Delta, others: impl Iterator<Item = NodeId>) {
        let driver = self.route(PartitionId::SYSTEM).primary.node;
        let message = Message::Delta(delta);
        others.chain([driver]).for_each(|node| self.send(node, &message));
    }

    /// Whether another node's directory is the same as this one's.
    pub fn agrees_with(&mut self, node: NodeId, digest: u64) -> bool {
        let agrees = digest == self.directory.digest();
        if agrees {
            self.is_acknowledged |= node != self.me.node;
            self.stale_disk.on_agreement(&self.directory, node);
        }
        agrees
    }

    pub fn merge_delta(&mut self, delta: Delta) -> Delta {
        let new = self.directory.merge(delta);
        if !new.members.is_empty() || !new.replicated.is_empty() && !self.stale_disk.has_witness {
            self.stale_disk.review(&self.directory);
        }
        for (_, epoch) in new.replicated.iter().filter(|it| it.1.peers().any(|it| it == self.me)) {
            self.quarantine = None;
            // A node may never compare directories with one on another machine.
            epoch.nodes().for_each(|node| self.stale_disk.on_agreement(&self.directory, node));
        }
        if !new.is_empty() {
            self.log.append(&Entry::Directory(new.clone()));
        }
        new
    }

    /// The current incarnation of a node, if it is alive. Asking starts a watch on it.
    pub fn live(&mut self, node: NodeId) -> Option<Peer> {
        if node == self.me.node {
            return Some(self.me);
        }
        self.detector.watch(node, self.now);
        self.detector.live(node, self.now)
    }

    /// Like `live`, with a short, rate-limited probe instead of a watch.
    pub fn probe(&mut self, node: NodeId) -> Option<Peer> {
        if node == self.me.node {
            return Some(self.me);
        }
        self.detector.probe(node, self.now);
        self.detector.live(node, self.now)
    }

    /// The least RTT to a node's machine of late, or zero if none has been measured.
    pub fn distance(&self, node: NodeId) -> Duration {
        let member = self.directory.members().get(&node);
        member.and_then(|it| self.monitor.distance(&it.profile.machine)).unwrap_or_default()
    }

    /// Whether this node is healthy and a watched node is not.
    pub fn is_healthier_than(&self, node: NodeId) -> bool {
        self.monitor.health() == Health::Healthy
            && (self.detector.health(node) > Some(Health::Healthy)
                || !self.detector.extra_delay(node).is_zero())
    }

    /// Whether a watched node is degraded while this one is healthy, or lags far behind it, so that it
    /// should lose its roles.
    pub fn excludes(&self, node: NodeId) -> bool {
        let health = self.detector.health(node);
        let lags = |member: &Member| self.monitor.lags(&member.profile.machine, self.now);
        self.is_healthier_than(node) && health == Some(Health::Degraded)
            || health > Some(Health::Healthy)
                && self.directory.members().get(&node).is_some_and(lags)
    }

    /// Whether a node is silent but the fault may be in this node's network: this node's RTTs are
    /// degraded while the witness is healthy, or the witness's pongs were delayed at the same time.
    pub fn may_only_seem_silent(&self, node: NodeId, witness: NodeId) -> bool {
        let is_worse = self.monitor.is_network_degraded()
            && self.detector.health(witness) == Some(Health::Healthy);
        self.detector.is_silent(node, self.now)
            && (is_worse || self.detector.was_held_up(witness, self.now))
    }

    /// Whether this node must start the recovery, because both of an epoch's replicas are lost for
    /// good.
    pub fn must_recover(&self, epoch: &Epoch) -> bool {
        let is_lost = |peer: &Peer| self.directory.state_of(peer.node).is_lost();
        let responsible = || match epoch.arbiter.filter(|arbiter| !is_lost(arbiter)) {
            Some(arbiter) => Some(arbiter.node),
            None => self.directory.members().iter().find(|m| m.1.is_active()).map(|m| *m.0),
        };
        epoch.copies().all(|copy| is_lost(&copy)) && responsible() == Some(self.me.node)
    }

    /// Whether a node may be given a role beside these others.
    pub fn suits(&self, node: NodeId, beside: &[NodeId]) -> bool {
        self.directory.state_of(node) == MemberState::Active
            && beside.iter().all(|&other| self.directory.are_apart(node, other))
    }

    /// Whether a partition has all the roles that the cluster can give it, its replicas apart. Only
    /// then may its move wait for memory.
    pub fn is_redundant(&self, epoch: Epoch) -> bool {
        let roles = roles_needed(self.directory.members().values());
        let is_apart = |backup: Peer| self.directory.are_apart(epoch.primary.node, backup.node);
        (roles < 2 || epoch.backup.is_some_and(is_apart)) && (roles < 3 || epoch.arbiter.is_some())
    }

    /// A live node on none of these nodes' machines. If none is known, it starts looking for one.
    pub fn spare(&mut self, beside: &[NodeId]) -> Option<Peer> {
        let known = self.detector.all_live(self.now).filter(|peer| self.suits(peer.node, beside));
        let (slow, others): (Vec<Peer>, Vec<Peer>) =
            known.partition(|peer| self.excludes(peer.node));
        if others.is_empty() {
            self.watch_some(beside);
        }
        self.rng.choice(if others.is_empty() { slow } else { others })
    }

    /// Watches a few nodes on none of these nodes' machines.
    pub fn watch_some(&mut self, beside: &[NodeId]) {
        // The same few for every partition, or a large cluster would all be watched at once.
        let members = self.directory.members_from((self.me.node.0 ^ self.now.0 >> 20) as usize);
        for node in members.filter(|&node| self.suits(node, beside)).take(3).collect::<Vec<_>>() {
            self.detector.watch(node, self.now);
        }
    }

    /// The part of an fsync's latency that queueing behind other nodes on the disk does not
    /// explain.
    pub fn excess_wait(&self, wait: Duration) -> Duration {
        wait.saturating_sub(self.config.disk_queue)
    }

    /// Updates this node's health, on a tick that fired `late`.
    pub fn check_health(&mut self, late: Duration) {
        let is_pinged = |node| self.detector.watched_since(node).is_some();
        self.monitor.tick(late, self.log.stall(self.now), is_pinged, self.now);
        if self.monitor.wants_rtts(self.now) {
            self.watch_some(&[self.me.node]);
        }
        if self.monitor.wants_sync(self.detector.is_any_degraded(), self.now) {
            self.log.probe_disk();
        }
    }
}
