//! Routes the messages of the layer above to a partition's primary: by the cached epoch, by asking
//! its other nodes when it does not answer, and by a relay when only the path to it is cut.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::control::Control;
use crate::message::{Message, Topic};
use crate::net::failure_detector::FailureDetector;
use crate::net::health::Health;
use crate::net::packet::{Addressing, Kind, encode};
use crate::net::route_news::RouteNews;
use crate::shard::Local;
use crate::timeouts::{EXPIRY, HEARTBEAT, REFRESH, TICK};
use crate::{Destination, Epoch, EpochNumber, NodeId, PartitionId, Peer, Replication, Time};

/// A commit takes several round trips, so a reply is not late before this many RTTs.
const RTTS_PER_REPLY: u32 = 8;

#[derive(Default)]
pub(crate) struct Routing {
    asked_at: FxHashMap<PartitionId, Time>,
    /// Those who have asked where a partition is, and when the last of them did.
    askers: FxHashMap<PartitionId, (BTreeSet<NodeId>, Time)>,
    /// Nodes whose connection has just broken, or that have just become a primary.
    loss_suspected_until: FxHashMap<NodeId, Time>,
    /// How often each node has connected.
    pub connections: FxHashMap<NodeId, u64>,
    pub(super) news: RouteNews,
}

impl Routing {
    pub fn suspect_loss(&mut self, node: NodeId, until: Time) {
        let known = self.loss_suspected_until.entry(node).or_default();
        *known = until.max(*known);
    }

    fn suspects_loss(&self, local: &Local, node: NodeId) -> bool {
        self.loss_suspected_until.get(&node).is_some_and(|&until| local.now < until)
            || local.relays.contains_key(&node)
    }

    pub fn expire(&mut self, callers_pause: Duration, now: Time) {
        self.asked_at.retain(|_, at| now - *at < EXPIRY);
        self.askers.retain(|_, (_, at)| now - *at < REFRESH + callers_pause);
        self.loss_suspected_until.retain(|_, until| now < *until);
    }
}

impl Replication {
    /// The latest epoch known to be chosen.
    #[inline]
    pub fn route(&self, partition: PartitionId) -> Epoch {
        self.local.route(partition)
    }

    #[inline]
    pub fn primary_of(&self, partition: PartitionId) -> Destination {
        Destination::partition_on(self.primary_peer(partition).node, partition)
    }

    /// That of [`Replication::route`], without copying the rest.
    #[inline]
    pub fn primary_peer(&self, partition: PartitionId) -> Peer {
        let known = self.local.routes.get(partition.index());
        known.map_or_else(|| self.route(partition).primary, |epoch| epoch.primary)
    }

    /// Whether a message would come straight back to this shard.
    pub fn is_here(&self, Destination { node, recipient }: Destination) -> bool {
        node == self.local.me.node && self.shared.dealer.shard_for(recipient) == self.local.shard
    }

    /// Sends a message of the layer above, at most once.
    pub fn send(&mut self, to: impl Into<Destination>, message: &impl Serialize) {
        let to = to.into();
        let is_aggregated = self.aggregation.has_path_to(to.node)
            && !self.local.relays.contains_key(&to.node)
            && self.consult(|node| node.aggregation.send(&mut node.cx, to, message));
        if !is_aggregated {
            self.send_unaggregated(to, message);
        }
    }

    /// The same by no aggregator, which may not know a new primary yet, and lets messages be overtaken.
    pub fn send_unaggregated(&mut self, to: impl Into<Destination>, message: &impl Serialize) {
        let Destination { node, recipient } = to.into();
        let addressing = Addressing { from: self.local.shard, to: recipient };
        match self.local.relays.get(&node).copied() {
            Some(relay) => self.local.relay(relay.via, node, Some(addressing), message),
            None => self
                .local
                .outbox
                .push_addressed(node, Kind::Upper, addressing, |bytes| encode(message, bytes)),
        }
    }

    /// Whether a message would go through no third node.
    #[inline]
    pub fn is_direct(&self, to: NodeId, may_aggregate: bool) -> bool {
        !(may_aggregate && self.aggregation.has_path_to(to) || self.local.relays.contains_key(&to))
    }

    /// Lets the layer above write such a message into its packet.
    #[inline(always)]
    pub fn send_directly(&mut self, to: Destination, write: impl FnOnce(&mut Vec<u8>)) {
        let addressing = Addressing { from: self.local.shard, to: to.recipient };
        self.local.outbox.push_addressed(to.node, Kind::Upper, addressing, write);
    }

    /// Whether a message to this node would ride in a packet that is going anyway.
    pub fn has_packet_for(&self, to: NodeId) -> bool {
        self.local.outbox.has_packet_for(to)
    }

    /// Whether a peer that was heard from at `since` is considered failed. Asking starts a watch on
    /// it.
    pub fn is_failed(&mut self, peer: Peer, since: Time) -> bool {
        self.consult(|Control { cx, .. }| {
            cx.probe(peer.node) != Some(peer) && cx.detector.is_failed(peer, since, cx.now)
        })
    }

    /// The same, going only by a watch that is already kept.
    pub fn is_known_failed(&self, peer: Peer, since: Time) -> bool {
        self.node().common.detector.is_failed(peer, since, self.local.now)
    }

    /// Whether no path reaches a node, and its partitions would be failed over. Call repeatedly, since
    /// that is what probes it.
    pub fn is_gone(&mut self, node: NodeId) -> bool {
        self.probe(node);
        let listed = self.node().common.directory.members().get(&node).map(|it| it.incarnation);
        let peer = listed.map(|incarnation| Peer { node, incarnation });
        self.is_unreachable(node) && peer.is_some_and(|peer| self.is_known_failed(peer, Time(0)))
    }

    pub fn suspects_most_peers(&self) -> bool {
        self.node().common.detector.suspects_most(self.local.now)
    }

    pub fn refuses_connections(&self, node: NodeId) -> bool {
        self.node().common.detector.is_vacant(node)
    }

    /// Starts a short watch on a node that is late.
    pub fn probe(&mut self, node: NodeId) {
        self.consult(|it| it.probe_soon(node));
    }

    /// Tells a node that sent to the wrong primary what this one knows.
    pub fn redirect(&mut self, to: NodeId, partition: PartitionId) {
        self.consult(|node| node.cx.redirect(to, partition));
    }

    /// The same for a former primary, by any path that reaches it.
    pub fn tell_of_successor(&mut self, to: NodeId, partition: PartitionId) {
        let chosen = Message::About(partition, Topic::Chosen(Box::new(self.route(partition))));
        match self.local.relays.get(&to).copied() {
            Some(relay) => self.local.relay(relay.via, to, None, &chosen),
            None => self.ship(|_, cx| cx.send(to, &chosen)),
        }
    }

    /// Whether the partition's primary is known not to be listening, so that sending is no use.
    #[inline]
    pub fn is_primary_unreachable(&self, partition: PartitionId) -> bool {
        self.is_unreachable(self.route(partition).primary.node)
    }

    /// Whether a slow path to the partition's primary has only just been bypassed, so that a message
    /// may arrive before earlier ones.
    pub fn may_overtake(&self, partition: PartitionId) -> bool {
        let relay = self.local.relays.get(&self.route(partition).primary.node);
        relay.is_some_and(|it| {
            it.is_faster && self.local.now < it.since + crate::timeouts::SUSPICION
        })
    }

    /// Whether a watched node is unreachable by any path, even if its own messages still arrive.
    #[inline]
    pub fn is_unreachable(&self, node: NodeId) -> bool {
        self.trouble(node, |it| it.is_suspected(node, self.local.now))
            && !self.local.relays.contains_key(&node)
    }

    /// The names of a partition's nodes that do not answer.
    pub fn silent_nodes(&self, partition: PartitionId) -> Vec<String> {
        let common = &self.node().common;
        let silent = self.route(partition).nodes();
        let silent = silent.filter(|&node| common.detector.is_suspected(node, self.local.now));
        let members = silent.filter_map(|node| common.directory.members().get(&node));
        members.map(|member| member.profile.name.clone()).collect()
    }

    /// Whether messages to or from a partition's primary may have been lost recently. If not, a
    /// late reply most likely means an overloaded node, and polling would only make that worse.
    pub fn may_have_lost_messages(&self, partition: PartitionId) -> bool {
        self.is_suspect(self.route(partition).primary.node)
    }

    /// The same, for a node.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.routing.suspects_loss(&self.local, node)
            || self.trouble(node, |it| it.is_in_trouble(node, self.local.now))
    }

    /// Whether a watched node says that its disk or network is slow. This takes the node's lock.
    pub fn reports_degraded(&self, node: NodeId) -> bool {
        self.node().common.detector.health(node) == Some(Health::Degraded)
    }

    /// Whether a node is still heard from, with no sign that anything was lost.
    pub fn is_audible(&self, node: NodeId) -> bool {
        self.local.heard.get(&node).is_some_and(|&(.., at)| self.local.now - at < 2 * HEARTBEAT)
            && !self.routing.suspects_loss(&self.local, node)
    }

    /// How long to wait for an overdue reply before polling.
    #[inline]
    pub fn retry_delay(&self) -> Duration {
        (RTTS_PER_REPLY * self.local.cache.median_rtt).min(REFRESH)
    }

    /// How long messages wait in queues, here and at the busier of this node's partners.
    pub fn queueing_delay(&self) -> Duration {
        self.local.cache.queueing_delay
    }

    /// Whether a partition's primary has an overdue pong. Polls would only queue behind it, or be
    /// lost too.
    pub fn is_pong_overdue(&self, partition: PartitionId) -> bool {
        self.is_late(self.route(partition).primary.node)
    }

    /// The same, for a node.
    pub fn is_late(&self, node: NodeId) -> bool {
        self.trouble(node, |it| it.overdue(node, self.local.now)).is_some()
            && !self.local.relays.contains_key(&node)
    }

    /// How much longer than usual a partition's answers may take, because the path there is
    /// congested.
    pub fn extra_delay(&self, partition: PartitionId) -> Duration {
        let node = first_hop(&self.local, partition);
        self.trouble(node, |it| it.extra_delay(node))
    }

    /// Called while a reply from a partition is overdue: looks for a new primary, or a relay.
    /// Returns false if the probe is rate-limited; see `probe_limiter`.
    pub fn rediscover(&mut self, partition: PartitionId) -> bool {
        self.consult(|node| node.rediscover(partition))
    }

    /// Asks the failure detector a question whose answer for an untroubled node is the default.
    #[inline]
    fn trouble<T: Default>(&self, node: NodeId, ask: impl FnOnce(&FailureDetector) -> T) -> T {
        match self.local.cache.may_be_in_trouble(node, self.local.now) {
            true => ask(&self.node().common.detector),
            false => T::default(),
        }
    }
}

/// A partition's primary, or the relay to it.
fn first_hop(local: &Local, partition: PartitionId) -> NodeId {
    let primary = local.route(partition).primary.node;
    local.relays.get(&primary).map_or(primary, |relay| relay.via)
}

impl Control<'_> {
    pub fn rediscover(&mut self, partition: PartitionId) -> bool {
        let primary = self.cx.route(partition).primary.node;
        self.probe_soon(primary);
        let is_watched =
            primary == self.cx.me.node || self.cx.detector.watched_since(primary).is_some();
        if is_watched {
            self.aggregation.doubt(primary);
            self.ask_around(partition);
        }
        is_watched
    }

    fn ask_around(&mut self, partition: PartitionId) {
        let (epoch, now) = (self.cx.route(partition), self.cx.now);
        let asked_at = *self.routing.asked_at.entry(partition).or_insert(now);
        // A primary that still answers may have been deposed by a backup that neither of us hears.
        let owed = epoch.copies().filter_map(|peer| self.cx.detector.overdue(peer.node, now)).max();
        let since = self.cx.detector.watched_since(epoch.primary.node).unwrap_or_default();
        let pause = match owed {
            Some(owed) => (owed / 4).clamp(4 * TICK, HEARTBEAT),
            None if self.routing.suspects_loss(&self.cx, epoch.primary.node)
                || self.cx.detector.is_in_trouble(epoch.primary.node, now) =>
            {
                4 * TICK
            }
            None if now - since < REFRESH => return,
            None => REFRESH,
        };
        let pause = pause.max(self.cx.detector.callers_pause());
        if now - asked_at < pause + self.cx.detector.extra_delay(first_hop(&self.cx, partition)) {
            return;
        }
        self.routing.asked_at.insert(partition, now);
        self.cx.tick_soon();
        let cx = &mut self.cx;
        let driver = cx.route(PartitionId::SYSTEM).primary.node;
        let me = cx.me.node;
        let others = epoch.nodes().filter(|&node| node != me).count();
        let is_silent = |&node: &NodeId| {
            cx.probe(node);
            cx.detector.is_suspected(node, now) || cx.detector.overdue(node, now).is_some()
        };
        let mut asked: BTreeSet<NodeId> = epoch.nodes().collect();
        if epoch.nodes().filter(is_silent).count() >= others.min(2) {
            // Two nodes can go on without the third, which may be cut off from them as this one is.
            asked.extend(cx.spare(&[me]).map(|neighbour| neighbour.node));
            asked.extend(cx.relays.values().map(|relay| relay.via).chain([driver]));
        }
        let (known, primary) = (epoch.number, epoch.primary);
        let owed = cx.detector.overdue(primary.node, now);
        for node in asked {
            cx.tell(node, partition, Topic::Locate { known, primary, owed });
        }
    }

    pub fn on_locate(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        known: EpochNumber,
        primary: Peer,
        owed: Option<Duration>,
    ) {
        let (epoch, now) = (self.cx.route(partition), self.cx.now);
        if epoch.number > known {
            return self.cx.redirect(from, partition);
        }
        let (askers, at) = self.routing.askers.entry(partition).or_default();
        askers.insert(from);
        *at = now;
        // An outsider is asked because the epoch's own nodes do not answer. They may answer it.
        if epoch.nodes().all(|node| node != self.cx.me.node)
            && self.routing.asked_at.get(&partition).is_none_or(|&at| now - at >= HEARTBEAT)
            && self.cx.detector.extra_delay(from).is_zero()
        {
            self.routing.asked_at.insert(partition, now);
            for node in epoch.nodes().filter(|&node| node != from) {
                let question =
                    Topic::Locate { known: epoch.number, primary: epoch.primary, owed: None };
                self.cx.tell(node, partition, question);
            }
        }
        // If it has answered here since it stopped answering there, only the path there is cut.
        if let Some(owed) = owed.filter(|_| primary != self.cx.me)
            && self.probe_soon(primary.node) == Some(primary)
            && self.cx.detector.has_answered_during(primary.node, owed, now)
        {
            self.cx.tell(from, partition, Topic::WillRelay { epoch: known });
        }
    }

    /// A partition has a new epoch.
    pub fn answer_askers(&mut self, partition: PartitionId) {
        for node in self.routing.askers.remove(&partition).unwrap_or_default().0 {
            self.cx.redirect(node, partition);
        }
    }

    /// As `Context::probe`, but if it starts a watch, the first ping does not wait for the beat.
    fn probe_soon(&mut self, node: NodeId) -> Option<Peer> {
        if node != self.cx.me.node && self.cx.detector.watched_since(node).is_none() {
            self.cx.tick_soon();
        }
        self.cx.probe(node)
    }

    pub fn on_will_relay(&mut self, via: NodeId, partition: PartitionId, epoch: EpochNumber) {
        let (route, now) = (self.cx.route(partition), self.cx.now);
        let needed = self.cx.detector.overdue(route.primary.node, now).is_some();
        // A relay doubles the packets, which is no cure for a jam.
        if route.number == epoch && needed && self.cx.detector.extra_delay(via).is_zero() {
            self.cx.start_relaying(route.primary.node, via);
        }
    }
}
