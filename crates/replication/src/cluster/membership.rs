//! Bootstrapping a cluster, joining one, and anti-entropy for the directory.
//!
//! Each node compares digests with the node that it reports to. If they differ, the two exchange
//! deltas.
//!
//! Two processes can have one name: a copy beside its original, or a replaced machine that wakes.
//! The one that is listed keeps the name for as long as it answers. Peers turn the other away, and
//! that one stops when it has reached its *rival*. Only the caller can dial an address to find out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::cluster::directory::{Delta, Founding, Summary};
use crate::context::{Context, LocalRef};
use crate::control::Control;
use crate::log::genesis::founding_epochs;
use crate::message::Message;
use crate::net::packet::{Kind, Outbox, encode};
use crate::old_disks::copies::Forks;
use crate::shard::notices::Notice;
use crate::timeouts::REFRESH;
use crate::{
    ClusterId, EpochNumber, Hello, Incarnation, Member, MemberState, NodeId, Packet, Peer, Profile,
    Refusal, Replication, Time, active_machines, needed_leaver,
};

/// How many directory items a node hands out in a tick. Joiners that are turned away ask again, by
/// then of others, so a large cluster's first directory spreads without swamping its bootstrap
/// node.
const ITEMS_PER_TICK: usize = 50_000;

#[derive(Default)]
pub(crate) struct Membership {
    /// The nodes that have sent this one a hello. Some may not be members yet.
    pub hellos: BTreeMap<NodeId, Hello>,
    /// See [`Replication::running_predecessor`].
    pub predecessor: Option<Profile>,
    /// Before a raise, the entries that each peer has beyond this node's.
    pub told: BTreeMap<NodeId, Vec<Member>>,
    /// Members that this node could join through, most recently heard last.
    sponsors: Vec<NodeId>,
    asked_at: Option<Time>,
    items_sent: usize,
    /// Another incarnation that some directory lists under this node's name, and may be running.
    rival: Option<Member>,
    /// The last that did not answer. It has lost the name, even if it wakes.
    outlasted: Option<Member>,
    /// Whether another node has been seen to list this incarnation.
    pub is_acknowledged: bool,
    /// Whether this process began empty, in a cluster where an earlier one had roles.
    pub has_replaced_log: bool,
    pub forks: Forks,
    /// The peers that have started from a log, and have not been seen to catch up with the directory.
    pub returning: BTreeSet<NodeId>,
    /// The latest on this node's log, oldest first; see [`crate::old_disks::starts`].
    pub starts: Vec<Incarnation>,
    /// When each peer was last sent this node's entry for a recovery.
    pub introduced_at: BTreeMap<NodeId, Time>,
}

impl Replication {
    pub fn hello(&self) -> Hello {
        self.inspect(|cx| cx.hello())
    }

    pub fn on_hello(&mut self, hello: Hello) -> Result<(), Refusal> {
        self.control(|node| node.on_hello(hello))
    }

    /// Takes note of who answered at an address to join.
    pub fn identify_seed(&mut self, address: &str, profile: &Profile) {
        self.control(|node| node.identify_seed(address, profile))
    }

    /// The addresses that this node waits to hear from, before it believes its disk.
    pub fn awaited_seeds(&self) -> Vec<String> {
        self.node().common.stale_disk.unknown_seeds().to_vec()
    }

    pub fn address_of(&self, node: NodeId) -> Option<String> {
        let common = &self.node().common;
        let hellos = common.membership.hellos.get(&node).map(|hello| &hello.profile);
        let listed = common.directory.members().get(&node).map(|member| &member.profile);
        listed.or(hellos).map(|profile| profile.peer_address.clone())
    }

    /// A route can name a node that has joined so lately that packets to it would be dropped.
    pub fn has_address_of(&self, node: NodeId) -> bool {
        self.local.cache.members.contains_key(&node)
            || self.node().common.membership.hellos.contains_key(&node)
    }

    /// If another process answers to this node's name at that member's address, this one must stop.
    pub fn rival(&self) -> Option<Member> {
        self.inspect(|cx| cx.membership.rival.clone().filter(|rival| Some(rival) > cx.beaten()))
    }

    /// A packet that tells a process who is listed under its name.
    pub fn listing_for(&mut self, node: NodeId) -> Option<Packet> {
        self.control(|it| it.listing_for(node))
    }

    /// The rival does not answer, so this incarnation takes the name.
    pub fn outlast(&mut self, rival: Member) {
        self.control(|node| node.outlast(rival))
    }

    pub fn bootstrap(&mut self, partitions: u32) -> Result<(), Refusal> {
        self.control(|node| node.bootstrap(partitions))
    }

    pub fn set_member_state(&mut self, node: NodeId, state: MemberState) -> Result<(), Refusal> {
        self.control(|it| it.set_member_state(node, state))
    }
}

impl<L: LocalRef> Context<'_, L> {
    pub fn hello(&self) -> Hello {
        let (profile, cluster) = (self.config.profile.clone(), self.directory.cluster());
        Hello { profile, incarnation: self.me.incarnation, cluster, version: self.version() }
    }

    /// No entry up to this one has a claim to this node's name.
    fn beaten(&self) -> Option<&Member> {
        let own = self.directory.members().get(&self.me.node);
        own.filter(|_| self.membership.is_acknowledged).max(self.membership.outlasted.as_ref())
    }

    /// The members, or before there is a cluster, those who would be.
    pub fn members(&self) -> Vec<Member> {
        if self.directory.cluster().is_some() {
            return self.directory.members().values().cloned().collect();
        }
        let free = self.membership.hellos.values().filter(|hello| hello.cluster.is_none());
        let member = |Hello { profile, incarnation, .. }| Member {
            version: 1,
            state: MemberState::Active,
            incarnation,
            profile,
        };
        free.cloned().chain([self.hello()]).map(member).collect()
    }
}

impl Control<'_> {
    pub fn on_hello(&mut self, hello: Hello) -> Result<(), Refusal> {
        let node = hello.profile.id();
        hello.cluster.into_iter().for_each(|cluster| self.follow_fork(node, cluster));
        let clusters = (self.cx.directory.cluster(), hello.cluster);
        // One that awaits a raise is judged by the version that it will have.
        let own = self.cx.version().max(self.cx.config.profile.release.oldest);
        let other = hello.version.max(hello.profile.release.oldest);
        let version = match clusters {
            (Some(ours), Some(theirs)) if ours != theirs => return Err(Refusal::OtherCluster),
            (None, Some(_)) => other,
            (Some(_), None) => own,
            (Some(_), Some(_)) | (None, None) => own.max(other),
        };
        self.check_for_predecessor(&hello)?;
        self.cx.config.profile.release.check(version)?;
        hello.profile.release.check(version)?;
        if let (Some(_), Some(_)) = clusters {
            if !self.cx.awaits_raise() {
                // A cluster that is running is never raised for a newcomer's sake.
                hello.profile.release.check(own.max(hello.version))?;
            }
            self.adopt_version(hello.version);
        }
        let listed = self.cx.directory.members().get(&node);
        match clusters {
            (None, Some(_)) => self.sponsor(node),
            // It may be all that this node knows, if its disk is from before the cluster changed.
            (Some(_), Some(_)) if !listed.is_some_and(Member::is_present) => {
                self.cx.send(node, &Message::Digest(self.cx.directory.digest()));
            }
            _ => {}
        }
        self.compare_at_once(&hello);
        self.notify(Notice::Connected(hello.peer()));
        if node != self.cx.me.node {
            self.cx.membership.hellos.insert(node, hello);
        }
        Ok(())
    }

    pub fn identify_seed(&mut self, address: &str, profile: &Profile) {
        self.cx.stale_disk.rename(address, &profile.peer_address);
        self.cx.stale_disk.review(self.cx.directory);
    }

    pub fn listing_for(&mut self, node: NodeId) -> Option<Packet> {
        let members = vec![self.cx.directory.members().get(&node)?.clone()];
        let message = Message::Delta(Delta { members, ..Delta::default() });
        let mut outbox = Outbox::new(self.cx.me.node, self.cx.version());
        outbox.cluster = self.cx.directory.cluster();
        outbox.push(node, Kind::Replication, |bytes| encode(&message, bytes));
        outbox.poll_packet(self.cx.packet_time())
    }

    pub fn outlast(&mut self, rival: Member) {
        if self.cx.membership.rival.take_if(|latest| *latest == rival).is_some() {
            self.cx.membership.outlasted = Some(rival.clone());
            self.merge(Delta { members: vec![rival], ..Delta::default() });
        }
    }

    pub fn bootstrap(&mut self, partitions: u32) -> Result<(), Refusal> {
        if self.cx.directory.cluster().is_some() || !self.cx.membership.sponsors.is_empty() {
            return Err(Refusal::AlreadyBootstrapped);
        }
        let members = self.cx.members();
        let releases = || members.iter().map(|member| &member.profile.release);
        let version = releases().map(|it| it.latest).min().expect("this node is a member");
        releases().try_for_each(|release| release.check(version))?;
        self.adopt_version(version);
        let replicated = founding_epochs(&members, partitions.max(1), EpochNumber(1));
        let founders = BTreeSet::from_iter(members.iter().map(|member| member.profile.id()));
        let cluster = Some(ClusterId((self.cx.rng.u64(1..) ^ self.cx.config.secret).max(1)));
        let founding = Founding { partitions: partitions.max(1), nodes: founders.len() as u32 };
        self.on_delta(Delta { cluster, founding, members, replicated });
        for node in founders {
            self.cx.send(node, &Message::Digest(self.cx.directory.digest()));
        }
        Ok(())
    }

    pub fn set_member_state(&mut self, node: NodeId, state: MemberState) -> Result<(), Refusal> {
        self.cx.directory.cluster().ok_or(Refusal::NotBootstrapped)?;
        let members = self.cx.directory.members();
        let member = members.get(&node).ok_or(Refusal::NoSuchNode)?;
        let last = members.iter().all(|(&other, member)| other == node || !member.is_active());
        if last && state != MemberState::Active {
            return Err(Refusal::LastNode);
        }
        let others = members.values().filter(|other| other.profile.id() != node);
        let is_in_use = || self.cx.directory.replicated().iter().any(|it| it.has_copy_on(node));
        match state {
            MemberState::Draining if active_machines(others.clone()) < 2 => {
                return Err(Refusal::LastBackup);
            }
            MemberState::Removing if member.is_active() => {
                let leaver = Member { state, ..member.clone() };
                if let Some(needed) = needed_leaver(others.chain([&leaver])) {
                    return Err(Refusal::EndsDrain(needed.profile.name.clone()));
                }
            }
            MemberState::Removed if is_in_use() => return Err(Refusal::InUse),
            _ => {}
        };
        if state == MemberState::LostWithData {
            self.cx.loss.order([node], self.cx.local.now);
        }
        if member.state != state {
            self.publish(Member { version: member.version + 1, state, ..member.clone() });
        }
        Ok(())
    }

    /// Orders that were given to different nodes can each pass the check above. The placement driver
    /// moves nothing for them, and calls one off.
    fn call_off_drain(&mut self) {
        if let Some(member) = needed_leaver(self.cx.directory.members().values()) {
            tracing::warn!(node = member.profile.name, "too few would be left, so a node stays");
            let (version, state) = (member.version + 1, MemberState::Active);
            self.publish(Member { version, state, ..member.clone() });
        }
    }

    /// A process that serves is not lost, whatever this node's disk says. Left to spread, a
    /// rehearsal's `forget` would move every partition off the good nodes.
    pub(crate) fn reinstate(&mut self, serving: Peer) {
        if let Some(member) = self.cx.directory.members().get(&serving.node)
            && member.incarnation == serving.incarnation
            && self.cx.state_for_recovery(serving.node) == MemberState::Lost
        {
            let (version, state) = (member.version + 1, MemberState::Active);
            self.publish(Member { version, state, ..member.clone() });
        }
    }

    fn publish(&mut self, member: Member) {
        let delta = Delta { members: vec![member], ..Delta::default() };
        self.cx.outlet().announce(delta.clone(), std::iter::empty());
        self.on_delta(delta);
    }

    /// Enters this incarnation in the directory, if it is not there.
    pub fn register(&mut self) {
        let (me, profile) = (self.cx.me, self.cx.config.profile.clone());
        let listed = self.cx.directory.members().get(&me.node);
        if self.cx.directory.cluster().is_some()
            && listed.is_none_or(|member| member.incarnation != me.incarnation)
        {
            // Beside a rival, the first entry must lose.
            let first = u64::from(self.cx.membership.rival.is_none());
            let version = listed.map_or(first, |member| member.version.saturating_add(1));
            let (state, incarnation) = (MemberState::Active, me.incarnation);
            self.publish(Member { version, state, incarnation, profile });
        }
    }

    pub fn on_delta(&mut self, mut delta: Delta) {
        let (me, profile) = (self.cx.me, &self.cx.local.config.profile);
        let beaten = self.cx.beaten().cloned();
        delta.members.retain(|member| {
            let is_rival = member.profile.name == profile.name
                && member.incarnation != me.incarnation
                && Some(member) > beaten.as_ref();
            if is_rival && Some(member) > self.cx.membership.rival.as_ref() {
                self.cx.membership.rival = Some(member.clone());
            }
            // One at this very address is almost always an earlier start, so there is no waiting.
            !is_rival || member.profile.peer_address == profile.peer_address
        });
        self.merge(delta);
    }

    fn merge(&mut self, delta: Delta) {
        let new = self.cx.merge_delta(delta);
        if new.is_empty() {
            return;
        }
        if new.cluster.is_some() {
            self.cx.loss.has_joined =
                new.replicated.iter().flat_map(|it| it.1.peers()).all(|peer| peer != self.cx.me);
            let (me, mut named) = (self.cx.me, new.replicated.iter().flat_map(|it| it.1.peers()));
            self.cx.membership.has_replaced_log = named.any(|it| it.node == me.node && it != me);
        }
        let is_restarting = self.cx.record_start() && new.cluster.is_none();
        let is_joining = is_restarting
            || new.cluster.is_some() && !self.cx.directory.members().contains_key(&self.cx.me.node);
        self.notify(Notice::Merged { new: Arc::new(new), is_joining });
        self.register();
    }

    /// Remembers a member that this node, which has no cluster, can ask for the directory.
    pub fn sponsor(&mut self, node: NodeId) {
        self.cx.membership.sponsors.retain(|&other| other != node);
        self.cx.membership.sponsors.push(node);
        self.ask_to_join();
    }

    fn ask_to_join(&mut self) {
        let Membership { sponsors, asked_at, .. } = &mut self.cx.membership;
        if asked_at.is_none_or(|at| self.cx.local.now - at >= REFRESH) && !sponsors.is_empty() {
            *asked_at = Some(self.cx.local.now);
            sponsors.rotate_right(1);
            let (sponsor, summary) = (sponsors[0], Summary::default());
            self.cx.send(sponsor, &Message::Summary { summary, wants_summary: false });
        }
    }

    pub fn on_digest(&mut self, from: NodeId, digest: u64) {
        self.on_parent_reply(from);
        if !self.cx.agrees_with(from, digest) {
            let summary = self.cx.directory.summary();
            self.cx.send(from, &Message::Summary { summary, wants_summary: true });
        }
    }

    pub fn on_summary(&mut self, from: NodeId, theirs: &Summary, wants_summary: bool) {
        if self.cx.membership.items_sent > ITEMS_PER_TICK {
            return;
        }
        let delta = self.cx.directory.delta_for(theirs);
        self.cx.membership.items_sent += delta.replicated.len() + delta.members.len();
        if !delta.is_empty() {
            let gaps = theirs.gaps_before(&delta);
            self.cx.send_with_missed(from, delta, &gaps);
        }
        if wants_summary && self.cx.directory.is_behind(theirs) {
            let summary = self.cx.directory.summary();
            self.cx.send(from, &Message::Summary { summary, wants_summary: false });
        }
    }

    /// Repeats the digest that followed a hello, since it or its answer may have been lost or withheld.
    /// A node on an old disk reports only to the members that it lists, and may learn of the rest in
    /// no other way.
    fn ask_unlisted_peers(&mut self) {
        let (directory, is_in_doubt) = (&self.cx.directory, self.cx.quarantine.is_some());
        let is_unlisted =
            |node| directory.members().get(node).is_none_or(|it| is_in_doubt && !it.is_present());
        let greeted = self.cx.membership.hellos.iter();
        let unlisted =
            greeted.filter(|&(node, hello)| hello.cluster.is_some() && is_unlisted(node));
        for node in Vec::from_iter(unlisted.map(|(&node, _)| node)) {
            self.cx.send(node, &Message::Digest(self.cx.directory.digest()));
        }
    }

    pub fn gossip(&mut self) {
        self.cx.membership.items_sent = 0;
        if self.cx.directory.cluster().is_none() {
            return self.ask_to_join();
        }
        self.push_deltas();
        if self.report_if_due() {
            self.ask_unlisted_peers();
            self.review_ranking();
            self.adopt_orphans();
            self.expire_loss_orders();
            self.cx.membership.forks.is_vote_due = true;
            if self.driver.is_some() {
                self.call_off_drain();
            }
        }
        self.seek_original();
    }
}
