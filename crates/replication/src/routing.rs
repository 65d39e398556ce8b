//! Gets the messages of the layer above to a partition's primary: by the cached route, by asking
//! its other nodes when it does not answer, and through one of them when only the way there is cut.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::message::Topic;
use crate::network::{Kind, encode};
use crate::{Epoch, EpochNumber, NodeId, PartitionId, Peer, Replication, Time};

/// Those who are asked remember it, so a long silence need be asked about less often.
const ASK_AGAIN: Duration = Duration::from_millis(20);
const ASK_AT_LEAST: Duration = Duration::from_millis(100);
const ASK_ANYWAY: Duration = Duration::from_millis(300);
const ASK_FOR_OTHERS: Duration = Duration::from_millis(100);
/// For how long lost messages are suspected. A new primary has a backlog, and more questions hinder it.
pub(crate) const SHAKEN_BY_BREAK: Duration = Duration::from_secs(1);
pub(crate) const SHAKEN_BY_CHANGE: Duration = Duration::from_millis(60);
/// A commit takes several echoes. So where all are slow, an answer is not yet late.
const ECHOES_AN_ANSWER: u32 = 8;
const MOST_FORBEARANCE: Duration = Duration::from_millis(250);
const FEW_QUESTIONS: u32 = 8;
const OF_LATE: Duration = Duration::from_millis(100);
const ASKING_FORGOTTEN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Routing {
    asked_at: FxHashMap<PartitionId, Time>,
    /// Those who have asked where a partition is, and when the last of them did.
    askers: FxHashMap<PartitionId, (BTreeSet<NodeId>, Time)>,
    /// How many questions there have been for each partition, and since when.
    questions: FxHashMap<PartitionId, (u32, Time)>,
    /// Nodes whose connection has just broken, or that have just become a primary.
    shaken_until: FxHashMap<NodeId, Time>,
}

impl Routing {
    pub fn shake(&mut self, node: NodeId, until: Time) {
        let known = self.shaken_until.entry(node).or_default();
        *known = until.max(*known);
    }

    pub fn expire(&mut self, now: Time) {
        self.asked_at.retain(|_, at| now - *at < ASKING_FORGOTTEN);
        self.askers.retain(|_, (_, at)| now - *at < ASK_ANYWAY);
        self.questions.retain(|_, (_, since)| now - *since < OF_LATE);
        self.shaken_until.retain(|_, until| now < *until);
    }
}

impl Replication {
    /// The latest epoch known to hold.
    pub fn route(&self, partition: PartitionId) -> &Epoch {
        &self.cx.routes[partition.index()]
    }

    /// Sends a message of the layer above, at most once.
    pub fn send(&mut self, to: NodeId, message: &impl Serialize) {
        match self.cx.detours.get(&to).copied() {
            Some(detour) => self.cx.relay(detour.via, to, true, message),
            None if self.funnels.send(&mut self.cx, to, message) => {}
            None => self.cx.outbox.push(to, Kind::Upper, |bytes| encode(message, bytes)),
        }
    }

    /// Whether a message to this node would ride in a packet that is going anyway.
    pub fn has_packet_for(&self, to: NodeId) -> bool {
        self.cx.outbox.has_packet_for(to)
    }

    /// Whether a peer that was heard from at `since` seems gone. Asking starts a watch on it.
    pub fn is_gone(&mut self, peer: Peer, since: Time) -> bool {
        self.cx.glance(peer.node) != Some(peer) && self.is_seen_gone(peer, since)
    }

    /// The same, going only by a watch that is already kept.
    pub fn is_seen_gone(&self, peer: Peer, since: Time) -> bool {
        self.cx.liveness.is_gone(peer, since, self.cx.now)
    }

    /// Tells a node that sent to the wrong primary what this one knows.
    pub fn redirect(&mut self, to: NodeId, partition: PartitionId) {
        self.cx.redirect(to, partition);
    }

    /// Whether the partition's primary is known not to be listening, so that sending is no use.
    pub fn is_out_of_reach(&self, partition: PartitionId) -> bool {
        self.is_deaf(self.route(partition).primary.node)
    }

    /// Whether a watched node does not hear this one by any way, whatever it may still be sending.
    pub fn is_deaf(&self, node: NodeId) -> bool {
        self.cx.liveness.is_quiet(node, self.cx.now) && !self.cx.detours.contains_key(&node)
    }

    /// The names of a partition's nodes that do not answer.
    pub fn silent_nodes(&self, partition: PartitionId) -> Vec<String> {
        let silent = self.route(partition).nodes();
        let silent = silent.filter(|&node| self.cx.liveness.is_quiet(node, self.cx.now));
        let members = silent.filter_map(|node| self.cx.directory.members().get(&node));
        members.map(|member| member.profile.name.clone()).collect()
    }

    /// Whether messages to or from a partition's primary may well have been lost lately. If not, a
    /// late answer most likely means a busy node, and asking after it would only make that worse.
    pub fn is_shaky(&self, partition: PartitionId) -> bool {
        let primary = self.route(partition).primary.node;
        self.routing.shaken_until.get(&primary).is_some_and(|&until| self.cx.now < until)
            || self.cx.detours.contains_key(&primary)
            || self.cx.liveness.is_quiet(primary, self.cx.now)
            || self.cx.liveness.is_disk_stalled(primary)
            || self.cx.liveness.overdue(primary, self.cx.now).is_some()
    }

    /// How long to let an overdue answer be, before looking into it.
    pub fn forbearance(&self) -> Duration {
        (ECHOES_AN_ANSWER * self.cx.liveness.typical_echo()).min(MOST_FORBEARANCE)
    }

    /// Counts a question to a partition about a late answer, and returns whether there have been few
    /// of late. Those are enough to show that it has moved.
    pub fn may_ask(&mut self, partition: PartitionId) -> bool {
        let (asked, _) = self.routing.questions.entry(partition).or_insert((0, self.cx.now));
        *asked = asked.saturating_add(1);
        *asked <= FEW_QUESTIONS
    }

    /// Whether a partition's primary has yet to answer a ping. More questions would only queue behind
    /// that, or be lost like it.
    pub fn owes_echo(&self, partition: PartitionId) -> bool {
        self.is_late(self.route(partition).primary.node)
    }

    fn is_late(&self, node: NodeId) -> bool {
        self.cx.liveness.overdue(node, self.cx.now).is_some()
            && !self.cx.detours.contains_key(&node)
    }

    /// Whether either of a partition's copies is late with an echo, so that it may save nothing soon.
    pub fn is_faltering(&self, partition: PartitionId) -> bool {
        self.route(partition).copies().any(|peer| self.is_late(peer.node))
    }

    /// How much longer than usual a partition's answers may take, because the way there is jammed.
    pub fn lag(&self, partition: PartitionId) -> Duration {
        let primary = self.route(partition).primary.node;
        self.cx.liveness.lag(self.cx.detours.get(&primary).map_or(primary, |detour| detour.via))
    }

    /// Called while an answer from a partition is overdue: looks for a new primary, or a detour.
    /// Returns false if that has to wait for its turn; see `curiosity`.
    pub fn seek(&mut self, partition: PartitionId) -> bool {
        let primary = self.route(partition).primary.node;
        self.look_for(primary);
        let is_sought =
            primary == self.cx.me.node || self.cx.liveness.watched_since(primary).is_some();
        if is_sought {
            self.funnels.doubt(primary);
            self.ask_around(partition);
        }
        is_sought
    }

    fn ask_around(&mut self, partition: PartitionId) {
        let (epoch, now) = (self.cx.route(partition), self.cx.now);
        let asked_at = *self.routing.asked_at.entry(partition).or_insert(now);
        // A primary that still answers may have been deposed by a backup that neither of us hears.
        let owed = epoch.copies().filter_map(|peer| self.cx.liveness.overdue(peer.node, now)).max();
        let since = self.cx.liveness.watched_since(epoch.primary.node).unwrap_or_default();
        let pause = match owed {
            Some(owed) => (owed / 4).clamp(ASK_AGAIN, ASK_AT_LEAST),
            None if self.is_shaky(partition) => ASK_AGAIN,
            None if now - since < ASK_ANYWAY => return,
            None => ASK_ANYWAY,
        };
        if now - asked_at < pause + self.lag(partition) {
            return;
        }
        self.routing.asked_at.insert(partition, now);
        self.tick_soon();
        let cx = &mut self.cx;
        let steward = cx.route(PartitionId::SYSTEM).primary.node;
        let me = cx.me.node;
        let others = epoch.nodes().filter(|&node| node != me).count();
        let is_silent = |&node: &NodeId| {
            cx.glance(node);
            cx.liveness.is_quiet(node, now) || cx.liveness.overdue(node, now).is_some()
        };
        let mut asked: BTreeSet<NodeId> = epoch.nodes().collect();
        if epoch.nodes().filter(is_silent).count() >= others.min(2) {
            // Two nodes can go on without the third, which may be cut off from them as this one is.
            asked.extend(cx.spare(&[me]).map(|neighbour| neighbour.node));
            asked.extend(cx.detours.values().map(|detour| detour.via).chain([steward]));
        }
        let (known, primary) = (epoch.number, epoch.primary);
        let owed = cx.liveness.overdue(primary.node, now);
        for node in asked {
            cx.tell(node, partition, Topic::Where { known, primary, owed });
        }
    }

    pub(crate) fn on_where(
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
            && self.routing.asked_at.get(&partition).is_none_or(|&at| now - at >= ASK_FOR_OTHERS)
            && self.cx.liveness.lag(from).is_zero()
        {
            self.routing.asked_at.insert(partition, now);
            for node in epoch.nodes().filter(|&node| node != from) {
                let question =
                    Topic::Where { known: epoch.number, primary: epoch.primary, owed: None };
                self.cx.tell(node, partition, question);
            }
        }
        // If it has answered here since it stopped answering there, only the way there is cut.
        if let Some(owed) = owed.filter(|_| primary != self.cx.me)
            && self.look_for(primary.node) == Some(primary)
            && self.cx.liveness.has_answered_during(primary.node, owed, now)
        {
            self.cx.tell(from, partition, Topic::WillRelay { epoch: known });
        }
    }

    /// A partition has a new epoch.
    pub(crate) fn answer_askers(&mut self, partition: PartitionId) {
        for node in self.routing.askers.remove(&partition).unwrap_or_default().0 {
            self.cx.redirect(node, partition);
        }
    }

    /// As `Context::glance`, but if it starts a watch, the first ping does not wait for the beat.
    fn look_for(&mut self, node: NodeId) -> Option<Peer> {
        if node != self.cx.me.node && self.cx.liveness.watched_since(node).is_none() {
            self.tick_soon();
        }
        self.cx.glance(node)
    }

    pub(crate) fn on_will_relay(
        &mut self,
        via: NodeId,
        partition: PartitionId,
        epoch: EpochNumber,
    ) {
        let (route, now) = (self.cx.route(partition), self.cx.now);
        let needed = self.cx.liveness.overdue(route.primary.node, now).is_some();
        // A detour doubles the packets, which is no cure for a jam.
        if route.number == epoch && needed && self.cx.liveness.lag(via).is_zero() {
            self.cx.take_detour(route.primary.node, via);
        }
    }
}
