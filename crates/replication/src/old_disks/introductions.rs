//! Makes the starts of a recovery's nodes reach a disk before its epoch does.
//!
//! [`crate::old_disks::starts`] judges a disk by the starts that it lists. Gossip takes about a second to spread
//! them, and a rehearsal may end sooner. Its epochs alone name three nodes, of which two may be put in the
//! original, so that only one good machine could deny them.

use std::collections::BTreeSet;

use crate::cluster::directory::Delta;
use crate::context::Context;
use crate::message::Message;
use crate::timeouts::HEARTBEAT;
use crate::{ClusterVersion, NodeId, Peer};

/// Two good ones, and two whose disks may be a rehearsal's.
const MACHINES_NAMED: usize = 4;

impl Context<'_> {
    fn send_entries(&mut self, to: NodeId, nodes: impl IntoIterator<Item = NodeId>) {
        if to != self.me.node && self.version() >= ClusterVersion::RELEASE_0_6 {
            let listed = nodes.into_iter().filter_map(|it| self.directory.members().get(&it));
            let delta = Delta { members: listed.cloned().collect(), ..Delta::default() };
            self.send(to, &Message::Delta(delta));
        }
    }

    /// Sends a peer this node's entry, and its own in case it must replace that.
    pub fn introduce_to(&mut self, peer: NodeId) {
        let now = self.now;
        if self.membership.introduced_at.get(&peer).is_none_or(|&at| now - at >= HEARTBEAT) {
            self.membership.introduced_at.insert(peer, now);
            self.send_entries(peer, [self.me.node, peer]);
        }
    }

    /// Whether a peer's answer to a recovery must be ignored, since this restarted node does not list that start.
    pub fn awaits_introduction(&mut self, peer: Peer) -> bool {
        let listed = self.directory.members().get(&peer.node);
        let is_awaited = self.quarantine.is_some()
            && self.version() >= ClusterVersion::RELEASE_0_6
            && listed.is_some_and(|it| it.incarnation != peer.incarnation);
        if is_awaited {
            self.introduce_to(peer.node);
        }
        is_awaited
    }

    /// Must precede a recovery's proposal. `answerers` are all that its leader has heard from.
    pub fn introduce_answerers(&mut self, to: NodeId, answerers: impl Iterator<Item = NodeId>) {
        let (members, mut machines) = (self.directory.members(), BTreeSet::new());
        let is_first =
            |it: &NodeId| members.get(it).is_some_and(|it| machines.insert(&it.profile.machine));
        // The others may have disks of their own.
        let (apart, others): (Vec<_>, Vec<_>) = answerers.partition(is_first);
        let named = [apart, others].into_iter().flat_map(|it| it.into_iter().take(MACHINES_NAMED));
        self.send_entries(to, named);
    }
}
