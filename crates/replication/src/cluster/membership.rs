//! Bootstrapping a cluster, joining one, and anti-entropy for the directory.
//!
//! Each node compares digests with the node that it reports to. If they differ, the two exchange
//! deltas.
//!
//! Two processes can have one name: a copy beside its original, or a replaced machine that wakes.
//! The one that is listed keeps the name for as long as it answers. Peers turn the other away, and
//! that one stops when it has reached its *rival*. Only the caller can dial an address to find out.

use std::collections::BTreeMap;

use crate::cluster::copies::Forks;
use crate::cluster::directory::{Delta, Founding, Summary};
use crate::message::Message;
use crate::net::packet::{Kind, Outbox, encode};
use crate::timeouts::REFRESH;
use crate::{
    ClusterId, Epoch, EpochNumber, Event, Hello, Host, Lsn, Member, MemberState, NodeId, Packet,
    PartitionId, Peer, Profile, RecordId, Refusal, Replication, Time, WriteNumber, active_machines,
    first_placements, roles_needed,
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
    /// Members that this node could join through, most recently heard last.
    sponsors: Vec<NodeId>,
    asked_at: Option<Time>,
    items_sent: usize,
    /// Another incarnation that some directory lists under this node's name, and may be running.
    rival: Option<Member>,
    /// The last that did not answer. It has lost the name, even if it wakes.
    outlasted: Option<Member>,
    pub forks: Forks,
    /// The write that holds the directory's latest change.
    pub changed_in: WriteNumber,
    /// The one that holds the first directory, if that did not yet list this node.
    pub joined_in: WriteNumber,
}

impl Replication {
    pub fn hello(&self) -> Hello {
        let (profile, cluster) = (self.cx.config.profile.clone(), self.cx.directory.cluster());
        Hello { profile, incarnation: self.cx.me.incarnation, cluster, version: self.version() }
    }

    pub fn on_hello(&mut self, hello: Hello) -> Result<(), Refusal> {
        let node = hello.profile.id();
        hello.cluster.into_iter().for_each(|cluster| self.follow_fork(node, cluster));
        let clusters = (self.cx.directory.cluster(), hello.cluster);
        // One that awaits a raise is judged by the version that it will have.
        let own = self.version().max(self.cx.config.profile.release.oldest);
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
            if !self.awaits_raise() {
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
        self.compare_at_once(node);
        self.replicas.values_mut().for_each(|it| it.on_connection(&mut self.cx, hello.peer()));
        if node != self.cx.me.node {
            self.membership.hellos.insert(node, hello);
        }
        Ok(())
    }

    /// Takes note of who answered at an address to join.
    pub fn identify_seed(&mut self, address: &str, profile: &Profile) {
        self.cx.stale_disk.rename(address, &profile.peer_address);
        self.cx.stale_disk.review(&self.cx.directory);
    }

    /// The addresses that this node waits to hear from, before it believes its disk.
    pub fn awaited_seeds(&self) -> Vec<String> {
        self.cx.stale_disk.unknown_seeds().to_vec()
    }

    pub fn address_of(&self, node: NodeId) -> Option<String> {
        let hellos = self.membership.hellos.get(&node).map(|hello| &hello.profile);
        let listed = self.cx.directory.members().get(&node).map(|member| &member.profile);
        listed.or(hellos).map(|profile| profile.peer_address.clone())
    }

    /// A packet that tells a process who is listed under its name.
    pub fn listing_for(&mut self, node: NodeId) -> Option<Packet> {
        let members = vec![self.cx.directory.members().get(&node)?.clone()];
        let message = Message::Delta(Delta { members, ..Delta::default() });
        let mut outbox = Outbox::new(self.cx.me.node, self.version());
        outbox.cluster = self.cx.directory.cluster();
        outbox.push(node, Kind::Replication, |bytes| encode(&message, bytes));
        outbox.poll_packet(self.cx.next_logical_time())
    }

    /// If another process answers to this node's name at that member's address, this one must stop.
    pub fn rival(&self) -> Option<&Member> {
        self.membership.rival.as_ref().filter(|&rival| Some(rival) > self.beaten())
    }

    /// No entry up to this one has a claim to this node's name.
    fn beaten(&self) -> Option<&Member> {
        let own = self.cx.directory.members().get(&self.cx.me.node);
        own.filter(|_| self.cx.is_acknowledged).max(self.membership.outlasted.as_ref())
    }

    /// The rival does not answer, so this incarnation takes the name.
    pub fn outlast(&mut self, rival: Member) {
        if self.membership.rival.take_if(|latest| *latest == rival).is_some() {
            self.membership.outlasted = Some(rival.clone());
            self.merge(Delta { members: vec![rival], ..Delta::default() });
        }
    }

    /// A route can name a node that has joined so lately that packets to it would be dropped.
    pub fn has_address_of(&self, node: NodeId) -> bool {
        self.cx.directory.members().contains_key(&node)
            || self.membership.hellos.contains_key(&node)
    }

    /// The members, or before there is a cluster, those who would be.
    pub(crate) fn members(&self) -> Vec<Member> {
        if self.cx.directory.cluster().is_some() {
            return self.cx.directory.members().values().cloned().collect();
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

    pub fn bootstrap(&mut self, partitions: u32) -> Result<(), Refusal> {
        if self.cx.directory.cluster().is_some() || !self.membership.sponsors.is_empty() {
            return Err(Refusal::AlreadyBootstrapped);
        }
        let members = self.members();
        let releases = || members.iter().map(|member| &member.profile.release);
        let version = releases().map(|it| it.latest).min().expect("this node is a member");
        releases().try_for_each(|release| release.check(version))?;
        self.adopt_version(version);
        let by_id: BTreeMap<NodeId, &Member> =
            members.iter().map(|m| (m.profile.id(), m)).collect();
        let hosts: Vec<Host> = by_id
            .iter()
            .map(|(&id, member)| Host { id, machine: &member.profile.machine })
            .collect();
        let peer = |node| Peer { node, incarnation: by_id[&node].incarnation };
        let number = EpochNumber(1);
        let epochs = first_placements(&hosts, partitions.max(1)).into_iter().map(|at| Epoch {
            number,
            primary: peer(at.primary),
            backup: at.backup.map(peer),
            arbiter: at.arbiter.map(peer),
            inherits: RecordId { epoch: number, lsn: Lsn(0) },
        });
        let replicated = (0..).map(PartitionId).zip(epochs).collect();
        let founders: Vec<NodeId> = by_id.into_keys().collect();
        let cluster = Some(ClusterId(self.cx.rng.u64(1..)));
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
            MemberState::Draining if active_machines(others) < 2 => {
                return Err(Refusal::LastBackup);
            }
            MemberState::Removed if is_in_use() => return Err(Refusal::InUse),
            _ => {}
        };
        if state == MemberState::LostWithData {
            self.cx.loss.ordered.insert(node);
        }
        if member.state != state {
            self.publish(Member { version: member.version + 1, state, ..member.clone() });
        }
        Ok(())
    }

    /// Orders that were given to different nodes can each pass the check above. The placement driver
    /// moves nothing for them, and calls one off.
    fn call_off_drain(&mut self) {
        let members = self.cx.directory.members().values();
        let machines = active_machines(members.clone());
        if machines < roles_needed(members.clone()).max(1) {
            let leaving = members.filter(|member| member.is_present() && !member.is_active());
            let Some(member) = leaving.min_by_key(|member| member.state) else { return };
            tracing::warn!(node = member.profile.name, "too few would be left, so a node stays");
            let (version, state) = (member.version + 1, MemberState::Active);
            self.publish(Member { version, state, ..member.clone() });
        }
    }

    fn publish(&mut self, member: Member) {
        let delta = Delta { members: vec![member], ..Delta::default() };
        self.cx.announce(delta.clone(), std::iter::empty());
        self.on_delta(delta);
    }

    /// Enters this incarnation in the directory, if it is not there.
    pub(crate) fn register(&mut self) {
        let (me, profile) = (self.cx.me, self.cx.config.profile.clone());
        let listed = self.cx.directory.members().get(&me.node);
        if self.cx.directory.cluster().is_some()
            && listed.is_none_or(|member| member.incarnation != me.incarnation)
        {
            // Beside a rival, the first entry must lose.
            let first = u64::from(self.membership.rival.is_none());
            let version = listed.map_or(first, |member| member.version.saturating_add(1));
            let (state, incarnation) = (MemberState::Active, me.incarnation);
            self.publish(Member { version, state, incarnation, profile });
        }
    }

    pub(crate) fn on_delta(&mut self, mut delta: Delta) {
        let (me, profile) = (self.cx.me, &self.cx.config.profile);
        let beaten = self.beaten().cloned();
        delta.members.retain(|member| {
            let is_rival = member.profile.name == profile.name
                && member.incarnation != me.incarnation
                && Some(member) > beaten.as_ref();
            if is_rival && Some(member) > self.membership.rival.as_ref() {
                self.membership.rival = Some(member.clone());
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
        self.membership.changed_in = self.cx.log.horizon();
        if new.cluster.is_some() {
            if !self.cx.directory.members().contains_key(&self.cx.me.node) {
                self.membership.joined_in = self.cx.log.horizon();
            }
            self.cx.outbox.cluster = new.cluster;
            self.cx.routes = self.cx.directory.replicated().to_vec();
            self.take_up_roles();
        }
        for (partition, epoch) in new.replicated {
            if partition.index() == self.cx.routes.len() {
                self.cx.routes.push(epoch);
                self.cx.events.push_back(Event::Rerouted(partition));
                self.take_up_role(partition);
            }
            if let Some(replica) = self.replicas.get_mut(&partition) {
                replica.epoch_state.advance_to(epoch);
            }
            self.learn(partition, epoch);
        }
        self.register();
        self.tick_soon();
    }

    /// Remembers a member that this node, which has no cluster, can ask for the directory.
    pub(crate) fn sponsor(&mut self, node: NodeId) {
        self.membership.sponsors.retain(|&other| other != node);
        self.membership.sponsors.push(node);
        self.ask_to_join();
    }

    fn ask_to_join(&mut self) {
        let Membership { sponsors, asked_at, .. } = &mut self.membership;
        if asked_at.is_none_or(|at| self.cx.now - at >= REFRESH) && !sponsors.is_empty() {
            *asked_at = Some(self.cx.now);
            sponsors.rotate_right(1);
            let summary = Summary::default();
            self.cx.send(sponsors[0], &Message::Summary { summary, wants_summary: false });
        }
    }

    pub(crate) fn on_digest(&mut self, from: NodeId, digest: u64) {
        self.on_parent_reply(from);
        if !self.cx.agrees_with(from, digest) {
            let summary = self.cx.directory.summary();
            self.cx.send(from, &Message::Summary { summary, wants_summary: true });
        }
    }

    pub(crate) fn on_summary(&mut self, from: NodeId, theirs: &Summary, wants_summary: bool) {
        if self.membership.items_sent > ITEMS_PER_TICK {
            return;
        }
        let delta = self.cx.directory.delta_for(theirs);
        self.membership.items_sent += delta.replicated.len() + delta.members.len();
        if !delta.is_empty() {
            self.cx.send(from, &Message::Delta(delta));
        }
        if wants_summary && self.cx.directory.is_behind(theirs) {
            let summary = self.cx.directory.summary();
            self.cx.send(from, &Message::Summary { summary, wants_summary: false });
        }
    }

    pub(crate) fn gossip(&mut self) {
        self.membership.items_sent = 0;
        if self.cx.directory.cluster().is_none() {
            return self.ask_to_join();
        }
        self.push_deltas();
        if self.report_if_due() {
            self.adopt_orphans();
            self.expire_loss_orders();
            self.membership.forks.is_vote_due = true;
            if self.driver.is_some() {
                self.call_off_drain();
            }
        }
        self.seek_original();
    }
}
