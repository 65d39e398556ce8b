//! Opens a stopped cluster whose version is older than this release can run at.
//!
//! A release reads what any earlier one stored, but cannot keep to its formats. So a node with such a
//! log *waits*: it writes nothing, takes in nothing, and claims the old version in its hello. Its log
//! thus still opens with the old release, and no old node can adopt a version from it.
//!
//! It raises the version to its release's oldest once every member has greeted it with a release that
//! runs there, or once any member is there already. A crash before that write leaves it waiting again.
//! If a member turns out to be running at the old version, the cluster was not stopped, and this node
//! must stop instead. A greeting can outlive its process, so the caller first asks that member again.
//!
//! A node that was away may not know every member. So waiting nodes tell each other of those, in memory only.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::{Context, LocalRef};
use crate::control::Control;
use crate::message::Message;
use crate::shard::Local;
use crate::timeouts::REFRESH;
use crate::{
    ClusterVersion, Epoch, Hello, Member, NodeId, Peer, Profile, Refusal, Replication, ShardId,
    Time,
};

impl Local {
    pub fn awaits_raise(&self) -> bool {
        self.version() < self.config.profile.release.oldest
    }
}

impl Replication {
    pub fn awaits_raise(&self) -> bool {
        self.local.awaits_raise()
    }

    /// A member that has greeted from a version which this node cannot join. If it still runs, this node must stop.
    pub fn running_predecessor(&self) -> Option<Profile> {
        self.node().common.membership.predecessor.clone()
    }

    /// That process no longer answers, so its greeting counts as lost.
    pub fn outlast_predecessor(&mut self, ended: &Profile) {
        self.control(|node| node.cx.membership.predecessor.take_if(|it| it == ended));
    }

    /// Whether the log that this node started from has writes from before cluster version 3.
    pub fn has_legacy_writes(&self) -> bool {
        !self.node().common.unlinked.is_empty()
    }

    /// The members, and the addresses to join, that may still be running an old release.
    pub fn awaited_for_raise(&self) -> Vec<String> {
        self.inspect(|cx| cx.awaited_for_raise())
    }
}

impl<L: LocalRef> Context<'_, L> {
    pub fn awaited_for_raise(&self) -> Vec<String> {
        if !self.awaits_raise() {
            return Vec::new();
        }
        let hellos = &self.membership.hellos;
        let is_awaited = |(node, _): &(NodeId, &Member)| {
            !hellos.contains_key(node)
                || self.can_list_members(*node) && !self.membership.told.contains_key(node)
        };
        let members = self.needed_for_raise().into_iter().filter(is_awaited);
        let has_greeted =
            |seed: &String| hellos.values().any(|it| it.profile.peer_address == *seed);
        let seeds = self.stale_disk.unknown_seeds().iter().filter(|seed| !has_greeted(seed));
        members.map(|(_, member)| &member.profile.name).chain(seeds).cloned().collect()
    }

    /// The other members that may have roles, by the latest entries that any waiting node has.
    fn needed_for_raise(&self) -> BTreeMap<NodeId, &Member> {
        let (own, mut latest) = (self.directory.members(), BTreeMap::new());
        for member in own.values().chain(self.membership.told.values().flatten()) {
            let entry = latest.entry(member.profile.id()).or_insert(member);
            *entry = member.max(entry);
        }
        // A drained node has no role, and may be switched off. Only one that knew it can tell.
        let named = BTreeSet::from_iter(self.routes.iter().flat_map(Epoch::nodes));
        latest.retain(|node, member| {
            let may_have_role = named.contains(node) || !own.contains_key(node);
            *node != self.me.node && (member.is_active() || member.is_present() && may_have_role)
        });
        latest
    }

    /// Whether a peer has greeted as one that waits too, and both releases have the messages for it.
    fn can_list_members(&self, node: NodeId) -> bool {
        self.membership.hellos.get(&node).is_some_and(
            |Hello { profile, cluster, version, .. }| {
                let latest = profile.release.latest.min(self.config.profile.release.latest);
                cluster.is_some()
                    && *version < profile.release.oldest
                    && latest >= ClusterVersion::RELEASE_0_7
            },
        )
    }
}

impl Control<'_> {
    /// Refuses a member that is serving at the version which this node waits to leave.
    pub fn check_for_predecessor(&mut self, hello: &Hello) -> Result<(), Refusal> {
        let is_running = hello.cluster.is_some() && hello.version >= hello.profile.release.oldest;
        let own = &self.cx.local.config.profile.release;
        if self.cx.awaits_raise() && is_running && hello.version < own.oldest {
            self.cx.membership.predecessor = Some(hello.profile.clone());
            own.check(hello.version)?;
        }
        Ok(())
    }

    /// All that a node which waits does with a message.
    pub fn on_message_before_raise(&mut self, from: Peer, message: Message) {
        match message {
            Message::WantMembers(summary) => {
                let members = self.cx.directory.delta_for(&summary).members;
                self.cx.send(from.node, &Message::Members(members));
            }
            Message::Members(members) => _ = self.cx.membership.told.insert(from.node, members),
            _ => {}
        }
    }

    /// One that has named a missing member is asked again, since an operator may forget that one.
    fn ask_for_members(&mut self) {
        let (needed, membership) = (self.cx.needed_for_raise(), &self.cx.membership);
        let is_missing = |member: &Member| {
            needed.contains_key(&member.profile.id())
                && !membership.hellos.contains_key(&member.profile.id())
        };
        let is_due = |node: &NodeId| {
            self.cx.can_list_members(*node)
                && membership.told.get(node).is_none_or(|told| told.iter().any(is_missing))
        };
        let question = Message::WantMembers(self.cx.directory.summary());
        for node in Vec::from_iter(needed.keys().copied().filter(is_due)) {
            self.cx.send(node, &question);
        }
    }

    /// The whole turn of a node that waits. Returns when the next is due.
    pub fn try_to_raise(&mut self) -> Time {
        let now = self.cx.now;
        if self.cx.shard != ShardId::FIRST {
            return now + REFRESH;
        }
        if self.cx.membership.predecessor.is_none() && self.cx.awaited_for_raise().is_empty() {
            self.adopt_version(self.cx.config.profile.release.oldest);
        } else if now >= self.cx.tick_at {
            // A ping makes the transport connect, and a raised member's pong carries its version.
            let others = self.cx.directory.present().filter(|&node| node != self.cx.me.node);
            for node in Vec::from_iter(others) {
                self.cx.send(node, &Message::Ping { sent: now, health: self.cx.monitor.health() });
            }
            self.ask_for_members();
            self.cx.tick_at = now + REFRESH;
        }
        self.cx.tick_at
    }
}
