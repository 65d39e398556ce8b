//! An aggregation tree, which cuts the packet rate at a node that the whole cluster talks to.
//!
//! A hot row's node hears from every other node, and from each too seldom for two messages to share
//! a packet. Per-packet CPU then caps the row's throughput. Such a node picks a few *aggregators*,
//! and invites its callers to send through them. An aggregator batches messages briefly and
//! forwards them in one packet; replies return the same way.
//!
//! A node needs aggregators most when it is overloaded or has just failed over, so the callers
//! maintain the tree. They watch their own aggregator, keep it while the hot node is equally slow
//! for everybody, and carry it over to that node's successor.
//!
//! Only the route changes. Messages may be lost or reordered, as on any other.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Message;
use crate::net::health::Health;
use crate::net::packet::{Addressing, Frame, Kind, encode};
use crate::shard::Local;
use crate::timeouts::{EXPIRY, FAILOVER, REFRESH};
use crate::{Destination, LogicalTime, Malformed, NodeId, PartitionId, Peer, Time};

/// An aggregator sends at most one packet inwards in this long, or in longer if there are more of them.
const BATCH_DELAY: Duration = Duration::from_micros(700);
/// While the hot node's network has a queue, it waits for a part of that, so that the queue drains.
const BATCHES_A_QUEUE: u32 = 3;
const LONGEST_BATCH_DELAY: Duration = Duration::from_millis(8);
/// With fewer callers for each aggregator than this, an aggregation tree would merge too little to
/// be worth two hops.
const CALLERS_PER_AGGREGATOR: usize = 3;
/// With more than this, an aggregator would be about as busy as the hot node.
const NODES_PER_AGGREGATOR: usize = 12;
const MOST_AGGREGATORS: usize = 32;

fn aggregator_count(local: &Local) -> usize {
    (local.cache.present / NODES_PER_AGGREGATOR).min(MOST_AGGREGATORS).max(local.config.aggregators)
}

/// Goes before a message of the layer above, on its way through an aggregator.
#[derive(Deserialize, Serialize)]
pub(crate) struct Label {
    from: Peer,
    sent: LogicalTime,
    pub to: NodeId,
    is_inward: bool,
}

/// Decides whether this node needs aggregators. It counts for all shards, since they share one network.
#[derive(Default)]
pub(crate) struct Inbound {
    /// The callers since `counted_at`, the packets that they would have sent without aggregation,
    /// and the previous window's rate.
    callers: FxHashSet<NodeId>,
    calls: u32,
    counted_at: Time,
    rate: u32,
    /// This node's own aggregators, while it is hot.
    aggregators: Vec<NodeId>,
    assigned: Assignment,
}

/// A shard's part, as a caller and as an aggregator.
#[derive(Default)]
pub(crate) struct Aggregation {
    /// What it has yet to add to the node's [`Inbound`].
    callers: FxHashSet<NodeId>,
    calls: u32,
    paths: FxHashMap<NodeId, Path>,
    /// As an aggregator: for each hot node, when its next packet may leave, and what waits for
    /// that.
    batches: FxHashMap<NodeId, (Time, Vec<Gathered>)>,
    /// For each of those, by how much its pongs have lately been late.
    queues: FxHashMap<NodeId, Duration>,
}

type Gathered = (Addressing, Vec<u8>);
/// Each caller's aggregator.
type Assignment = BTreeMap<NodeId, NodeId>;

#[derive(Clone, Copy)]
struct Path {
    aggregator: NodeId,
    is_inward: bool,
    until: Time,
}

/// Whether an aggregator is suspected, degraded or leaving. Asking starts a watch on it.
fn is_unfit(cx: &mut Context, aggregator: NodeId) -> bool {
    // A node that has restarted on an empty disk answers pings, but forwards nothing until it has joined
    // again.
    let listed = cx.directory.members().get(&aggregator).map(|member| member.incarnation);
    cx.live(aggregator).is_some_and(|peer| Some(peer.incarnation) != listed)
        || cx.detector.is_suspected(aggregator, cx.now)
        || cx.detector.overdue(aggregator, cx.now).is_some()
        || cx.detector.health(aggregator) == Some(Health::Degraded)
        || cx.is_healthier_than(aggregator)
        || cx.relays.contains_key(&aggregator)
        || !cx.suits(aggregator, &[])
}

impl Aggregation {
    /// An answer from a node is overdue.
    pub fn doubt(&mut self, to: NodeId) {
        // An outbound path is free to drop: the caller's next message restores it.
        self.forget(to, |path| !path.is_inward);
    }

    fn forget(&mut self, to: NodeId, is_meant: impl Fn(&Path) -> bool) -> bool {
        self.paths.get(&to).is_some_and(is_meant) && self.paths.remove(&to).is_some()
    }

    /// An aggregator reports that a node's pong is overdue. Returns whether that aggregator was
    /// abandoned.
    pub fn on_no_path(
        &mut self,
        cx: &mut Context,
        aggregator: NodeId,
        to: NodeId,
        owed: Duration,
    ) -> bool {
        cx.probe(to);
        let is_cut_off = cx.detector.has_answered_during(to, owed, cx.now)
            && self.forget(to, |path| path.aggregator == aggregator);
        if is_cut_off {
            cx.count("aggregator_abandoned");
        }
        is_cut_off
    }

    /// A partition has passed from one node to another, and may be the one that made it hot.
    pub fn on_primary_change(&mut self, cx: &Context, from: NodeId, to: NodeId) {
        let path = self.paths.get(&from).filter(|path| path.is_inward && path.aggregator != to);
        if let Some(&path) = path.filter(|_| to != cx.me.node) {
            self.paths.entry(to).or_insert(Path { until: cx.now + (EXPIRY + FAILOVER), ..path });
        }
    }

    pub fn has_path_to(&self, node: NodeId) -> bool {
        self.paths.contains_key(&node)
    }

    /// Sends a message through an aggregator, and returns false if it is to go straight instead.
    pub fn send(
        &mut self,
        cx: &mut Context,
        Destination { node: to, recipient }: Destination,
        message: &impl Serialize,
    ) -> bool {
        let Some(&Path { aggregator, is_inward, .. }) = self.paths.get(&to) else { return false };
        // An outbound path is known to work, since a message has just arrived on it.
        if is_unfit(cx, aggregator) || is_inward && cx.live(aggregator).is_none() {
            return false;
        }
        let label = Label { from: cx.me, sent: cx.next_logical_time(), to, is_inward };
        let addressing = Addressing { from: cx.shard, to: recipient };
        cx.outbox.push_addressed(aggregator, Kind::Aggregated, addressing, |bytes| {
            encode(&(label, message), bytes)
        });
        true
    }

    pub fn on_direct(&mut self, from: NodeId) {
        self.count(from);
        // A caller that has stopped using its aggregator may have found it out of reach.
        self.forget(from, |path| !path.is_inward);
    }

    fn count(&mut self, caller: NodeId) {
        self.callers.insert(caller);
        self.calls = self.calls.saturating_add(1);
    }

    /// Passes a message on, or returns it with its first sender if it is for this node.
    pub fn on_aggregated<'a>(
        &mut self,
        cx: &mut Context,
        aggregator: NodeId,
        Frame { addressing, body, .. }: Frame<'a>,
    ) -> Result<Option<(Peer, &'a [u8])>, Malformed> {
        let (Label { from, sent, to, is_inward }, message) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        if to == cx.me.node {
            cx.hear(from, sent);
            self.count(from.node);
            if is_inward {
                self.paths.insert(
                    from.node,
                    Path { aggregator, is_inward: false, until: cx.now + REFRESH },
                );
            }
            return Ok(Some((from, message)));
        }
        if is_inward {
            cx.count("message_aggregated");
            cx.detector.watch(to, cx.now);
            let is_relayed = cx.relays.contains_key(&to).then_some(Duration::MAX);
            if let Some(owed) = is_relayed.or(cx.detector.overdue(to, cx.now)) {
                cx.send(from.node, &Message::NoPathTo { node: to, owed });
            }
            self.batches.entry(to).or_default().1.push((addressing, body.to_vec()));
        } else {
            cx.outbox.push_addressed(to, Kind::Aggregated, addressing, |bytes| {
                bytes.extend_from_slice(body)
            });
        }
        Ok(None)
    }

    pub fn on_invitation(&mut self, cx: &Context, from: NodeId, aggregator: NodeId) {
        if aggregator != from && aggregator != cx.me.node {
            self.paths.insert(
                from,
                Path { aggregator, is_inward: true, until: cx.now + (EXPIRY + FAILOVER) },
            );
        }
    }

    pub fn on_broken(&mut self, node: NodeId) {
        self.paths.retain(|_, path| path.aggregator != node);
    }

    /// Sends what has been gathered for long enough, and returns when more will have been.
    pub fn turn(&mut self, cx: &mut Local) -> Time {
        let mut next = Time::NEVER;
        for (&to, (due, bodies)) in self.batches.iter_mut().filter(|(_, (_, b))| !b.is_empty()) {
            if *due <= cx.now || cx.outbox.has_packet_for(to) {
                let (count, least) = (aggregator_count(cx), cx.config.aggregators.max(1));
                let for_queue = self.queues.get(&to).copied().unwrap_or_default() / BATCHES_A_QUEUE;
                let usual = BATCH_DELAY * count as u32 / least as u32;
                *due = cx.now + for_queue.min(LONGEST_BATCH_DELAY).max(usual);
                for (addressing, body) in bodies.drain(..) {
                    cx.outbox.push_addressed(to, Kind::Aggregated, addressing, |bytes| {
                        bytes.extend_from_slice(&body)
                    });
                }
            } else {
                next = next.min(*due);
            }
        }
        next
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.paths.retain(|_, path| cx.now < path.until);
        self.batches.retain(|_, (due, bodies)| !bodies.is_empty() || cx.now < *due + REFRESH);
        let kept = 1.0 - (cx.now - cx.ticked_at).div_duration_f32(REFRESH).min(1.0);
        let queue = |&to: &NodeId| {
            let before = self.queues.get(&to).copied().unwrap_or_default();
            (to, cx.detector.rtt(to).saturating_sub(cx.distance(to)).max(before.mul_f32(kept)))
        };
        self.queues = self.batches.keys().map(queue).collect();
        for path in self.paths.values().filter(|path| path.is_inward) {
            cx.detector.watch(path.aggregator, cx.now);
        }
    }
}

impl Inbound {
    /// Where all nodes are as busy as each other, passing messages on would only add to their work.
    pub fn accepts_invitation(&self, their_rate: u32) -> bool {
        self.rate < their_rate / 2
    }

    /// At each shard's tick.
    pub fn tick(&mut self, cx: &mut Context, shard: &mut Aggregation) {
        self.callers.extend(shard.callers.drain());
        self.calls = self.calls.saturating_add(std::mem::take(&mut shard.calls));
        // Hysteresis, since each change of path reorders some messages.
        let aggregation_threshold = cx.config.aggregation_threshold;
        let limit = if self.aggregators.is_empty() {
            aggregation_threshold
        } else {
            aggregation_threshold / 3 * 2
        };
        let elapsed = cx.now - self.counted_at;
        let rate = |span: Duration| (f64::from(self.calls) / span.as_secs_f64()) as u32;
        // A flood that begins does not wait for the end of the window.
        let has_begun =
            self.aggregators.is_empty() && rate(REFRESH) > limit && elapsed >= REFRESH / 3;
        if elapsed < REFRESH && !has_begun {
            return;
        }
        self.rate = rate(elapsed);
        self.callers.remove(&cx.me.node);
        if self.rate > limit && self.callers.len() >= CALLERS_PER_AGGREGATOR * cx.config.aggregators
        {
            self.invite(cx);
        } else {
            self.aggregators.clear();
        }
        (self.counted_at, self.calls) = (cx.now, 0);
        self.callers.clear();
    }

    fn invite(&mut self, cx: &mut Context) {
        // Ranked by a hash, so that the choice is steady and differs between hot nodes. Its own
        // backups come last, since they have enough to do. So do the system partition's replicas, and
        // the first √N nodes, which relay to those.
        let (me, count) = (cx.me.node, aggregator_count(cx));
        let rank =
            |a: NodeId, b: NodeId| fastrand::Rng::with_seed(a.0 ^ b.0.rotate_left(7)).u64(..);
        let led = cx.routes.iter().filter(|epoch| epoch.primary.node == me);
        let mut busy: Vec<NodeId> = led.filter_map(|epoch| Some(epoch.backup?.node)).collect();
        busy.extend(cx.route(PartitionId::SYSTEM).copies().map(|it| it.node));
        busy.extend(cx.directory.present().take(cx.cache.present.isqrt()));
        let mut others: Vec<NodeId> = cx.directory.members().keys().copied().collect();
        others.retain(|&node| cx.suits(node, &[me]));
        others.sort_by_key(|&node| (busy.contains(&node), rank(node, me)));
        others.truncate(2 * count);
        others.retain(|&node| !is_unfit(cx, node));
        others.truncate(count);
        // If most seem unfit, the trouble is here, and the callers had better stay where they are.
        if 2 * others.len() < count {
            return;
        }
        self.aggregators = others;

        let calls = |it: &NodeId| self.callers.contains(it) && !self.aggregators.contains(it);
        let callers = Vec::from_iter(cx.directory.present().filter(calls));
        self.assigned = assign(&callers, &self.aggregators, &self.assigned);
        for (&caller, &aggregator) in &self.assigned {
            cx.send(caller, &Message::Invitation { aggregator, rate: self.rate });
        }
    }
}

/// Gives the aggregators equal parts of the callers. As many as can keep the one that they had.
fn assign(callers: &[NodeId], aggregators: &[NodeId], before: &Assignment) -> Assignment {
    let most = callers.len().div_ceil(aggregators.len().max(1));
    let mut parts = BTreeMap::from_iter(aggregators.iter().map(|&it| (it, Vec::new())));
    let mut others = Vec::new();
    for &caller in callers {
        match before.get(&caller).and_then(|it| parts.get_mut(it)) {
            Some(part) if part.len() < most => part.push(caller),
            _ => others.push(caller),
        }
    }
    for caller in others {
        parts.values_mut().min_by_key(|it| it.len()).into_iter().for_each(|it| it.push(caller));
    }
    let pairs = parts.iter().flat_map(|(&to, part)| part.iter().map(move |&caller| (caller, to)));
    pairs.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aggregators_keep_equal_parts_when_a_third_of_all_nodes_are_lost() {
        let nodes = |ids: std::ops::Range<u64>| Vec::from_iter(ids.map(NodeId));
        let before = assign(&nodes(100..136), &nodes(0..6), &Assignment::new());
        assert_eq!(assign(&nodes(100..136), &nodes(0..6), &before), before);
        let after = assign(&nodes(112..136), &nodes(2..8), &before);
        for aggregator in nodes(2..8) {
            assert_eq!(after.values().filter(|&&it| it == aggregator).count(), 4);
        }
        assert!(after.iter().all(|(caller, it)| before[caller] == *it || before[caller].0 < 2));
    }
}
