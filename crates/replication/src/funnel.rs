//! Spares a node that the whole cluster talks to from most of its packets.
//!
//! A hot row's node hears from every other, and from each too seldom for two messages to share a
//! packet. Packets cost more than the work in them, so that caps the row's rate. Such a node picks a
//! few *hubs*, and invites its callers to reach it through them. A hub gathers messages for a moment
//! and passes them on in one packet, and the answers go back the same way.
//!
//! It only changes the way that messages take. They may be lost or overtaken, as on any other.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Message;
use crate::network::{Kind, encode};
use crate::pace::Pace;
use crate::{Malformed, Moment, NodeId, Peer, Time};

/// How often callers are counted and invited. An invitation lapses if two are missed.
const WINDOW: Duration = Duration::from_millis(300);
const INVITATION: Duration = Duration::from_millis(750);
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
    /// How many messages each node has sent since `counted_at`, and all of them a second before that.
    callers: FxHashMap<NodeId, u32>,
    counted_at: Time,
    rate: u32,
    /// This node's own hubs, while it is swamped.
    hubs: Vec<NodeId>,
    /// The ways that it has given its callers.
    invited: FxHashMap<NodeId, Way>,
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

fn is_unfit(cx: &Context, hub: NodeId) -> bool {
    cx.liveness.is_quiet(hub, cx.now)
        || cx.liveness.overdue(hub, cx.now).is_some()
        || cx.liveness.pace(hub) == Some(Pace::Slow)
        || cx.outpaces(hub)
        || cx.detours.contains_key(&hub)
        || !cx.suits(hub, &[])
}

/// A node that has restarted on an empty disk echoes, but passes nothing on until it has joined again.
fn can_be_hub(cx: &mut Context, node: NodeId) -> bool {
    let listed = cx.directory.members().get(&node).map(|member| member.incarnation);
    cx.live(node).is_some_and(|peer| Some(peer.incarnation) == listed) && !is_unfit(cx, node)
}

impl Funnels {
    /// An answer from a node is overdue. Returns the hub to keep an eye on, if it is reached by one.
    pub fn doubt(&mut self, to: NodeId) -> Option<NodeId> {
        // A way out costs nothing to give up: the caller's next message brings it back.
        self.forget(to, |way| !way.is_inward);
        self.ways.get(&to).map(|way| way.hub)
    }

    fn forget(&mut self, to: NodeId, is_meant: impl Fn(&Way) -> bool) {
        if self.ways.get(&to).is_some_and(is_meant) {
            self.ways.remove(&to);
        }
    }

    /// A hub says that it cannot get through to a node, or that node has lost the hub.
    pub fn on_no_way(&mut self, from: NodeId, to: NodeId) {
        self.forget(to, |way| way.hub == from || to == from);
    }

    /// Sends a message through a hub, and returns false if it is to go straight instead.
    pub fn send(&mut self, cx: &mut Context, to: NodeId, message: &impl Serialize) -> bool {
        let way = self.ways.get(&to).filter(|way| !is_unfit(cx, way.hub));
        let Some(&Way { hub, is_inward, .. }) = way else { return false };
        let label = Label { from: cx.me, sent: cx.next_moment(), to, is_inward };
        cx.outbox.push(hub, Kind::Funneled, |bytes| encode(&(label, message), bytes));
        true
    }

    pub fn on_straight(&mut self, from: NodeId) {
        *self.callers.entry(from).or_default() += 1;
        // A caller that has stopped using its hub may have found it out of reach.
        self.forget(from, |way| !way.is_inward);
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
            cx.heard.insert(from.node, (from.incarnation, sent));
            *self.callers.entry(from.node).or_default() += 1;
            if is_inward {
                self.ways.insert(from.node, Way { hub, is_inward: false, until: cx.now + WINDOW });
            }
            return Ok(Some((from, message)));
        }
        if is_inward {
            cx.count("message funneled");
            cx.liveness.watch(to, cx.now);
            if cx.liveness.overdue(to, cx.now).is_some() {
                cx.send(from.node, &Message::NoWayTo(to));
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
        self.ways.retain(|&to, way| way.hub != node && to != node);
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
        let hubs = self.hubs.len();
        self.hubs.retain(|&hub| can_be_hub(cx, hub));
        // A caller that only answers this node waits for nothing, and would never doubt its hub.
        self.invited.retain(|_, way| cx.now < way.until);
        self.invited.retain(|&caller, way| {
            let stands = self.hubs.contains(&way.hub) || can_be_hub(cx, way.hub);
            if !stands {
                cx.count("invitation withdrawn");
                cx.send(caller, &Message::NoWayTo(cx.me.node));
            }
            stands
        });
        let elapsed = cx.now - self.counted_at;
        if elapsed < WINDOW && self.hubs.len() == hubs {
            return;
        }
        self.callers.remove(&cx.me.node);
        if elapsed >= WINDOW {
            let count: u32 = self.callers.values().sum();
            self.rate = (f64::from(count) / elapsed.as_secs_f64()) as u32;
        }
        // Once swamped it stays so for longer, since each change of way reorders some messages.
        let limit = if hubs == 0 { cx.config.swamping } else { cx.config.swamping / 3 * 2 };
        if self.rate > limit && self.callers.len() >= CALLERS_A_HUB * cx.config.hubs {
            self.invite(cx);
        } else {
            self.hubs.clear();
        }
        if elapsed >= WINDOW {
            self.counted_at = cx.now;
            self.callers.clear();
        }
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
        others.retain(|&node| can_be_hub(cx, node));
        others.truncate(cx.config.hubs);
        self.hubs = others;

        for &caller in self.callers.keys().filter(|caller| !self.hubs.contains(caller)) {
            if let Some(&hub) = self.hubs.iter().min_by_key(|&&hub| rank(hub, caller)) {
                cx.send(caller, &Message::Invitation { hub, rate: self.rate });
                self.invited
                    .insert(caller, Way { hub, is_inward: true, until: cx.now + INVITATION });
            }
        }
    }
}
