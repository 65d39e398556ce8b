//! Spares a node that the whole cluster talks to from most of its packets.
//!
//! A hot row's node hears from every other, and from each too seldom for two messages to share a
//! packet. Packets cost more than the work in them, so that caps the row's rate. Such a node picks a
//! few *hubs*, and invites its callers to reach it through them. A hub gathers messages for a moment
//! and passes them on in one packet, and the answers go back the same way.
//!
//! A node needs its hubs most when it is furthest behind, or has just taken over. So it is the callers
//! who keep the funnel up. They watch their own hub, stay with it while the swamped node is as slow
//! to answer everybody else, and take it along to that node's successor.
//!
//! It only changes the way that messages take. They may be lost or overtaken, as on any other.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Message;
use crate::network::{Kind, encode};
use crate::pace::Pace;
use crate::{Malformed, Moment, NodeId, Peer, Time};

/// How often callers are counted and invited.
const WINDOW: Duration = Duration::from_millis(300);
/// An invitation outlasts a stall, or a failover.
const INVITATION: Duration = Duration::from_secs(3);
/// A hub sends at most one packet inwards in this long.
const GATHERING: Duration = Duration::from_micros(700);
/// With fewer callers for each hub than this, a funnel would merge too little to be worth two hops.
const CALLERS_A_HUB: usize = 3;

/// Goes before a message of the layer above, on its way through a hub.
#[derive(Deserialize, Serialize)]
pub(crate) struct Label {
    from: Peer,
    sent: Moment,
    to: NodeId,
    is_inward: bool,
}

#[derive(Default)]
pub(crate) struct Funnels {
    /// Who has called since `counted_at`, in how many packets but for the hubs, and how many a second
    /// there were before that.
    callers: FxHashSet<NodeId>,
    calls: u32,
    counted_at: Time,
    rate: u32,
    /// This node's own hubs, while it is swamped.
    hubs: Vec<NodeId>,
    ways: FxHashMap<NodeId, Way>,
    /// As a hub: for each swamped node, when its next packet may leave, and what waits for that.
    gathered: FxHashMap<NodeId, (Time, Vec<Vec<u8>>)>,
}

#[derive(Clone, Copy)]
struct Way {
    hub: NodeId,
    is_inward: bool,
    until: Time,
}

/// Whether anything is known against a hub. Asking starts a watch on it.
fn is_unfit(cx: &mut Context, hub: NodeId) -> bool {
    // A node that has restarted on an empty disk echoes, but passes nothing on until it has joined again.
    let listed = cx.directory.members().get(&hub).map(|member| member.incarnation);
    cx.live(hub).is_some_and(|peer| Some(peer.incarnation) != listed)
        || cx.liveness.is_quiet(hub, cx.now)
        || cx.liveness.overdue(hub, cx.now).is_some()
        || cx.liveness.pace(hub) == Some(Pace::Slow)
        || cx.outpaces(hub)
        || cx.detours.contains_key(&hub)
        || !cx.suits(hub, &[])
}

impl Funnels {
    /// An answer from a node is overdue.
    pub fn doubt(&mut self, to: NodeId) {
        // A way out costs nothing to give up: the caller's next message brings it back.
        self.forget(to, |way| !way.is_inward);
    }

    fn forget(&mut self, to: NodeId, is_meant: impl Fn(&Way) -> bool) -> bool {
        self.ways.get(&to).is_some_and(is_meant) && self.ways.remove(&to).is_some()
    }

    /// A hub says that a node owes it an echo. Returns whether that hub has been given up.
    pub fn on_no_way(&mut self, cx: &mut Context, hub: NodeId, to: NodeId, owed: Duration) -> bool {
        cx.glance(to);
        let is_cut_off = cx.liveness.has_answered_during(to, owed, cx.now)
            && self.forget(to, |way| way.hub == hub);
        if is_cut_off {
            cx.count("hub given up");
        }
        is_cut_off
    }

    /// A partition has passed from one node to another, and may be the one that swamped it.
    pub fn on_succession(&mut self, cx: &Context, from: NodeId, to: NodeId) {
        let way = self.ways.get(&from).filter(|way| way.is_inward && way.hub != to);
        if let Some(&way) = way.filter(|_| to != cx.me.node) {
            self.ways.entry(to).or_insert(Way { until: cx.now + INVITATION, ..way });
        }
    }

    /// Sends a message through a hub, and returns false if it is to go straight instead.
    pub fn send(&mut self, cx: &mut Context, to: NodeId, message: &impl Serialize) -> bool {
        let Some(&Way { hub, is_inward, .. }) = self.ways.get(&to) else { return false };
        // A way out has just been shown to work, by what came in on it.
        if is_unfit(cx, hub) || is_inward && cx.live(hub).is_none() {
            return false;
        }
        let label = Label { from: cx.me, sent: cx.next_moment(), to, is_inward };
        cx.outbox.push(hub, Kind::Funneled, |bytes| encode(&(label, message), bytes));
        true
    }

    pub fn on_straight(&mut self, from: NodeId) {
        self.count(from);
        // A caller that has stopped using its hub may have found it out of reach.
        self.forget(from, |way| !way.is_inward);
    }

    fn count(&mut self, caller: NodeId) {
        self.callers.insert(caller);
        self.calls = self.calls.saturating_add(1);
    }

    /// Passes a message on, or returns it with its first sender if it is for this node.
    pub fn on_funneled<'a>(
        &mut self,
        cx: &mut Context,
        hub: NodeId,
        body: &'a [u8],
    ) -> Result<Option<(Peer, &'a [u8])>, Malformed> {
        let (Label { from, sent, to, is_inward }, message) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        if to == cx.me.node {
            cx.hear(from, sent);
            self.count(from.node);
            if is_inward {
                self.ways.insert(from.node, Way { hub, is_inward: false, until: cx.now + WINDOW });
            }
            return Ok(Some((from, message)));
        }
        if is_inward {
            cx.count("message funneled");
            cx.liveness.watch(to, cx.now);
            let is_gone_round = cx.detours.contains_key(&to).then_some(Duration::MAX);
            if let Some(owed) = is_gone_round.or(cx.liveness.overdue(to, cx.now)) {
                cx.send(from.node, &Message::NoWayTo { node: to, owed });
            }
            self.gathered.entry(to).or_default().1.push(body.to_vec());
        } else {
            cx.outbox.push(to, Kind::Funneled, |bytes| bytes.extend_from_slice(body));
        }
        Ok(None)
    }

    /// Where all nodes are as busy as each other, passing messages on would only add to their work.
    pub fn on_invitation(&mut self, cx: &Context, from: NodeId, hub: NodeId, their_rate: u32) {
        if self.rate < their_rate / 2 && hub != from && hub != cx.me.node {
            self.ways.insert(from, Way { hub, is_inward: true, until: cx.now + INVITATION });
        }
    }

    pub fn on_broken(&mut self, node: NodeId) {
        self.ways.retain(|_, way| way.hub != node);
    }

    /// Sends what has been gathered for long enough, and returns when more will have been.
    pub fn turn(&mut self, cx: &mut Context) -> Time {
        let mut next = Time::NEVER;
        for (&to, (due, bodies)) in self.gathered.iter_mut().filter(|(_, (_, b))| !b.is_empty()) {
            if *due <= cx.now || cx.outbox.has_packet_for(to) {
                *due = cx.now + GATHERING;
                for body in bodies.drain(..) {
                    cx.outbox.push(to, Kind::Funneled, |bytes| bytes.extend_from_slice(&body));
                }
            } else {
                next = next.min(*due);
            }
        }
        next
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.ways.retain(|_, way| cx.now < way.until);
        self.gathered.retain(|_, (due, bodies)| !bodies.is_empty() || cx.now < *due + WINDOW);
        for way in self.ways.values().filter(|way| way.is_inward) {
            cx.liveness.watch(way.hub, cx.now);
        }
        // Once swamped it stays so for longer, since each change of way reorders some messages.
        let swamping = cx.config.swamping;
        let limit = if self.hubs.is_empty() { swamping } else { swamping / 3 * 2 };
        let elapsed = cx.now - self.counted_at;
        let rate = |span: Duration| (f64::from(self.calls) / span.as_secs_f64()) as u32;
        // A flood that begins does not wait for the end of the window.
        let has_begun = self.hubs.is_empty() && rate(WINDOW) > limit && elapsed >= WINDOW / 3;
        if elapsed < WINDOW && !has_begun {
            return;
        }
        self.rate = rate(elapsed);
        self.callers.remove(&cx.me.node);
        if self.rate > limit && self.callers.len() >= CALLERS_A_HUB * cx.config.hubs {
            self.invite(cx);
        } else {
            self.hubs.clear();
        }
        (self.counted_at, self.calls) = (cx.now, 0);
        self.callers.clear();
    }

    fn invite(&mut self, cx: &mut Context) {
        // Ranked by a hash, so that the choice is steady and differs between swamped nodes. Its own
        // backups come last, since they have enough to do.
        let me = cx.me.node;
        let rank =
            |a: NodeId, b: NodeId| fastrand::Rng::with_seed(a.0 ^ b.0.rotate_left(7)).u64(..);
        let led = cx.routes.iter().filter(|epoch| epoch.primary.node == me);
        let backups: Vec<NodeId> = led.filter_map(|epoch| Some(epoch.backup?.node)).collect();
        let mut others: Vec<NodeId> = cx.directory.members().keys().copied().collect();
        others.retain(|&node| cx.suits(node, &[me]));
        others.sort_by_key(|&node| (backups.contains(&node), rank(node, me)));
        others.truncate(2 * cx.config.hubs);
        others.retain(|&node| !is_unfit(cx, node));
        others.truncate(cx.config.hubs);
        // If most seem unfit, the trouble is here, and the callers had better stay where they are.
        if 2 * others.len() < cx.config.hubs {
            return;
        }
        self.hubs = others;

        for &caller in self.callers.iter().filter(|caller| !self.hubs.contains(caller)) {
            if let Some(&hub) = self.hubs.iter().min_by_key(|&&hub| rank(hub, caller)) {
                cx.send(caller, &Message::Invitation { hub, rate: self.rate });
            }
        }
    }
}
