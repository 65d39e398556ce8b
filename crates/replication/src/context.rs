//! What all of a node's replicas share: its name, clock, log, outbox and view of the cluster.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::detour::Detours;
use crate::directory::{Directory, News};
use crate::liveness::Liveness;
use crate::log::{Entry, Log};
use crate::message::{Message, Topic};
use crate::network::{Kind, Outbox, encode};
use crate::pace::{Pace, Pacer};
use crate::solitude::Solitude;
use crate::{
    Config, Epoch, Event, Incarnation, MemberState, Moment, NodeId, PartitionId, Peer, Time,
    WriteNumber,
};

pub(crate) struct Context {
    pub config: Config,
    pub me: Peer,
    pub now: Time,
    pub rng: fastrand::Rng,
    pub log: Log,
    pub outbox: Outbox,
    pub liveness: Liveness,
    pub pacer: Pacer,
    pub detours: Detours,
    pub directory: Directory,
    /// For each partition, the latest epoch known to hold. The node acts in no other.
    pub routes: Vec<Epoch>,
    pub solitude: Solitude,
    /// Writes and reads a second, in all the partitions that it leads.
    pub load: u32,
    pub moment: Moment,
    /// The moment at which each node sent its last message for the layer above, and when that came.
    pub heard: FxHashMap<NodeId, (Incarnation, Moment, Time)>,
    pub events: VecDeque<Event>,
    pub counts: FxHashMap<&'static str, u64>,
    /// Messages that vouch for something in the log, each with the write that it waits for.
    gated: VecDeque<(WriteNumber, NodeId, Message<'static>)>,
}

impl Context {
    pub fn new(config: Config, directory: Directory, log: Log, now: Time) -> Context {
        let me = Peer { node: config.profile.id(), incarnation: config.incarnation };
        let mut outbox = Outbox::new(me.node);
        outbox.cluster = directory.cluster();
        Context {
            solitude: Solitude::new(&config, &directory, now),
            rng: fastrand::Rng::with_seed(config.incarnation.0),
            routes: directory.settled().to_vec(),
            load: 0,
            moment: Moment::default(),
            heard: FxHashMap::default(),
            liveness: Liveness::new(config.processor_queue),
            pacer: Pacer::default(),
            detours: Detours::default(),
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

    /// Begins a moment that is later than all that has happened here.
    pub fn next_moment(&mut self) -> Moment {
        self.moment.0 += 1;
        self.moment
    }

    /// Takes note of a message for the layer above. Returns whether it is the first of its packet.
    pub fn hear(&mut self, from: Peer, sent: Moment) -> bool {
        let last = self.heard.insert(from.node, (from.incarnation, sent, self.now));
        last.is_none_or(|(_, moment, _)| moment != sent)
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn route(&self, partition: PartitionId) -> Epoch {
        self.routes[partition.index()]
    }

    pub fn settled(&self, partition: PartitionId) -> Epoch {
        self.directory.settled()[partition.index()]
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        // Nobody waits for rows, and they would jam the third node's ways too.
        let is_urgent = matches!(message, Message::About(_, it) if !matches!(it, Topic::Chunk(_)));
        match self.quicker_way(to).filter(|_| is_urgent) {
            Some(via) => self.relay(via, to, false, message),
            None => self.outbox.push(to, Kind::Replication, |bytes| encode(message, bytes)),
        }
    }

    pub fn tell(&mut self, to: NodeId, partition: PartitionId, topic: Topic) {
        self.send(to, &Message::About(partition, topic));
    }

    /// Sends once everything that has been appended to the log so far is synced.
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

    /// Tells a node which epoch this one knows to hold.
    pub fn redirect(&mut self, to: NodeId, partition: PartitionId) {
        self.tell(to, partition, Topic::Holds(Box::new(self.route(partition))));
    }

    /// Tells the steward and some others, this node among them, of a change to the directory.
    pub fn announce(&mut self, news: News, others: impl Iterator<Item = NodeId>) {
        let steward = self.route(PartitionId::SYSTEM).primary.node;
        let message = Message::News(news);
        others.chain([steward]).for_each(|node| self.send(node, &message));
    }

    /// Whether another node's directory is the same as this one's.
    pub fn agrees_with(&mut self, node: NodeId, digest: u64) -> bool {
        let agrees = digest == self.directory.digest();
        if agrees {
            self.solitude.on_agreement(&self.directory, node);
        }
        agrees
    }

    pub fn merge_news(&mut self, news: News) -> News {
        let new = self.directory.merge(news);
        if !new.members.is_empty() || !new.settled.is_empty() && !self.solitude.has_company {
            self.solitude.review(&self.directory);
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
        self.liveness.watch(node, self.now);
        self.liveness.live(node, self.now)
    }

    /// The same, for a node that matters only for the moment.
    pub fn glance(&mut self, node: NodeId) -> Option<Peer> {
        if node == self.me.node {
            return Some(self.me);
        }
        self.liveness.glance(node, self.now);
        self.liveness.live(node, self.now)
    }

    /// Whether this node is quick and a watched node is not.
    pub fn outpaces(&self, node: NodeId) -> bool {
        self.pacer.pace() == Pace::Quick
            && (self.liveness.pace(node) > Some(Pace::Quick) || !self.liveness.lag(node).is_zero())
    }

    /// Whether a watched node is so much slower than this one that it is better done without.
    pub fn shuns(&self, node: NodeId) -> bool {
        self.outpaces(node) && self.liveness.pace(node) == Some(Pace::Slow)
    }

    /// Whether a node is silent, but this one's own network is in doubt: it hears worse than a
    /// witness does, or that one's echoes have been held up in the same time.
    pub fn may_only_seem_silent(&self, node: NodeId, witness: NodeId) -> bool {
        let is_worse = self.pacer.hears_badly() && self.liveness.pace(witness) == Some(Pace::Quick);
        self.liveness.is_silent(node, self.now)
            && (is_worse || self.liveness.was_held_up(witness, self.now))
    }

    /// Whether it falls to this node to call a reunion, because an epoch's copies are lost for good.
    pub fn is_heir(&self, epoch: &Epoch) -> bool {
        let is_lost = |peer: &Peer| self.directory.state_of(peer.node).is_lost();
        let heir = || match epoch.arbiter.filter(|arbiter| !is_lost(arbiter)) {
            Some(arbiter) => Some(arbiter.node),
            None => self.directory.members().iter().find(|m| m.1.is_active()).map(|m| *m.0),
        };
        epoch.copies().all(|copy| is_lost(&copy)) && heir() == Some(self.me.node)
    }

    /// Whether a node may be given a role beside these others.
    pub fn suits(&self, node: NodeId, beside: &[NodeId]) -> bool {
        self.directory.state_of(node) == MemberState::Active
            && beside.iter().all(|&other| self.directory.are_apart(node, other))
    }

    /// A live node on none of these nodes' machines. If none is known, it starts looking for one.
    pub fn spare(&mut self, beside: &[NodeId]) -> Option<Peer> {
        let known = self.liveness.all_live(self.now).filter(|peer| self.suits(peer.node, beside));
        let (slow, others): (Vec<Peer>, Vec<Peer>) = known.partition(|peer| self.shuns(peer.node));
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
            self.liveness.watch(node, self.now);
        }
    }

    /// How much of a wait for the disk is more than its other users account for.
    pub fn undue(&self, wait: Duration) -> Duration {
        wait.saturating_sub(self.config.disk_queue)
    }

    /// Keeps this node's pace up to date, at a tick that came this late.
    pub fn check_pace(&mut self, late: Duration) {
        self.pacer.tick(late, self.log.stall(self.now), self.now);
        if self.pacer.wants_echoes(self.now) {
            self.watch_some(&[self.me.node]);
        }
        if self.pacer.wants_sync(self.liveness.is_any_slow(), self.now) {
            self.log.try_disk();
        }
    }
}
