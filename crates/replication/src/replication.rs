//! The facade over all of a node's replicas: the event loop feeds it, and transactions use it.

use std::collections::{BTreeMap, BTreeSet};

use shardline_store::{Batch, Rows};

use crate::cluster::membership::Membership;
use crate::cluster::placement_driver::PlacementDriver;
use crate::cluster::reports::Reports;
use crate::context::Context;
use crate::log::Log;
use crate::log::checkpoint::Checkpointer;
use crate::log::history::History;
use crate::log::replay::{Recovered, Replay};
use crate::message::{Message, Topic};
use crate::net::aggregation::Aggregation;
use crate::net::health::Health;
use crate::net::packet::{Frame, Kind};
use crate::net::routing::Routing;
use crate::replica::transfer::Transfers;
use crate::replica::{Leader, Replica, Replicas};
use crate::timeouts::{FAILOVER, HEARTBEAT, LATE, SUSPICION, TICK};
use crate::{
    Barrier, ClusterVersion, Config, Epoch, EpochNumber, EpochState, Event, LogWrite, Lsn,
    Malformed, MemberState, NodeId, Packet, PartitionId, Peer, Placement, Status, Time,
    WriteNumber,
};

pub struct Replication {
    pub(crate) cx: Context,
    pub(crate) replicas: Replicas,
    pub(crate) membership: Membership,
    pub(crate) routing: Routing,
    pub(crate) reports: Reports,
    pub(crate) aggregation: Aggregation,
    pub(crate) driver: Option<PlacementDriver>,
    transfers: Transfers,
    checkpointer: Checkpointer,
    /// Partitions with records or reads from this turn.
    dirty: Vec<PartitionId>,
    /// Those whose rows have come, and are being brought up to date.
    catching_up: BTreeSet<PartitionId>,
    pub(crate) warned_at: Time,
    ticked_at: Time,
    pub(crate) tick_at: Time,
}

impl Replication {
    pub(crate) fn new(mut config: Config, replay: Replay, now: Time) -> Replication {
        let (has_just_forked, unlinked) = (replay.has_just_forked, replay.unlinked);
        let Replay { version, directory, directory_redo, mut votes, partitions, end, .. } = replay;
        let version = directory.cluster().and(version).unwrap_or(config.profile.release.oldest);
        // Earlier releases did not record where a log was used.
        config.is_copy &= version >= ClusterVersion::RELEASE_0_3;
        config.is_put_back &= config.is_copy && directory.cluster().is_some() && !has_just_forked;
        votes.insert(directory.fork_id());
        let mut node = Replication {
            cx: Context::new(config, directory, Log::continuing(end, version), now),
            replicas: Replicas::default(),
            membership: Membership::default(),
            routing: Routing::default(),
            reports: Reports::default(),
            aggregation: Aggregation::default(),
            driver: None,
            transfers: Transfers::default(),
            checkpointer: Checkpointer::new(directory_redo),
            dirty: Vec::new(),
            catching_up: BTreeSet::new(),
            warned_at: now,
            ticked_at: now,
            tick_at: now,
        };
        for (partition, recovered) in partitions {
            let recovered = recovered.expect("every share has been joined");
            let (redo_point, Recovered { epoch_state, history, .. }) =
                (recovered.redo_point(), recovered);
            let Some(route) = node.cx.routes.get_mut(partition.index()) else { continue };
            let mut epoch_state = epoch_state.unwrap_or(EpochState::new(*route));
            epoch_state.advance_to(*route);
            *route = epoch_state.established;
            let mut replica = Replica::new(partition, epoch_state, &node.cx);
            (replica.history, replica.redo_point) = (history, redo_point);
            node.replicas.insert(partition, replica);
        }
        node.membership.forks.own = votes;
        node.cx.unlinked = unlinked;
        node.take_up_roles();
        node.register();
        node
    }

    /// Makes a replica wherever the directory gives this node a role. Only the incarnations that
    /// its first epoch names start with empty rows; any other has to get them from its partner.
    pub(crate) fn take_up_roles(&mut self) {
        (0..self.partition_count()).for_each(|partition| self.take_up_role(PartitionId(partition)));
    }

    /// Only when this incarnation first hears of the partition.
    pub(crate) fn take_up_role(&mut self, partition: PartitionId) {
        let epoch = self.cx.route(partition);
        if epoch.has_copy_on(self.cx.me.node) {
            let (replica, cx) = self.replica(partition);
            if epoch.number == EpochNumber(1) && epoch.copies().any(|peer| peer == cx.me) {
                if epoch.is_birth() {
                    cx.count("partition_born");
                }
                replica.open_empty_copy(cx, epoch.inherits);
                replica.enter(cx);
            }
        }
    }

    /// Makes a replica of each partition that has nobody else left to start its recovery.
    pub(crate) fn adopt_orphans(&mut self) {
        if self.cx.directory.members().values().any(|member| member.state.is_lost()) {
            for partition in (0..self.partition_count()).map(PartitionId) {
                if self.cx.must_recover(&self.cx.route(partition)) {
                    self.replica(partition);
                }
            }
        }
    }

    pub(crate) fn replica(&mut self, partition: PartitionId) -> (&mut Replica, &mut Context) {
        let cx = &mut self.cx;
        let new = || Replica::new(partition, EpochState::new(cx.replicated(partition)), cx);
        (self.replicas.entry(partition).or_insert_with(new), cx)
    }

    /// Learns of a chosen epoch.
    pub(crate) fn learn(&mut self, partition: PartitionId, epoch: Epoch) {
        let known = self.cx.route(partition);
        if epoch.number <= known.number {
            return;
        }
        tracing::debug!(%partition, ?epoch, "epoch chosen");
        self.cx.routes[partition.index()] = epoch;
        if self.replicas.contains_key(&partition) || epoch.nodes().any(|n| n == self.cx.me.node) {
            let (replica, cx) = self.replica(partition);
            replica.enter(cx);
            self.tick_soon();
        }
        self.answer_askers(partition);
        if epoch.primary != known.primary {
            self.aggregation.on_primary_change(&self.cx, known.primary.node, epoch.primary.node);
            self.routing.suspect_loss(epoch.primary.node, self.cx.now + 2 * LATE);
            self.cx.events.push_back(Event::Rerouted(partition));
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.cx.now = self.cx.now.max(now);
        // This node was paused or starved.
        if self.cx.now - self.ticked_at > SUSPICION {
            self.cx.detector.reset_all(self.cx.now);
            self.ticked_at = self.cx.now;
        }
    }

    /// Handles a frame, or returns it with its sender if it is for the layer above.
    pub fn receive<'a>(
        &mut self,
        from: Peer,
        frame: Frame<'a>,
    ) -> Result<Option<(Peer, &'a [u8])>, Malformed> {
        let ours = self.cx.directory.cluster();
        let same_cluster = ours.is_some() && frame.cluster == ours;
        let release = &self.cx.config.profile.release;
        if frame.version > self.version() {
            if frame.version > release.latest {
                return Err(Malformed);
            } else if same_cluster {
                self.adopt_version(frame.version);
            }
        }
        if self.awaits_raise() && from != self.cx.me {
            return Ok(None);
        }
        self.cx.monitor.has_worked |= frame.kind != Kind::Replication;
        match frame.kind {
            Kind::Replication => {}
            _ if !same_cluster => return Ok(None),
            Kind::Upper => {
                if self.cx.hear(from, frame.sent) {
                    self.aggregation.on_direct(from.node);
                }
                return Ok(Some((from, frame.body)));
            }
            Kind::Relayed => {
                let Some((envelope, body)) = self.cx.on_relayed(from.node, frame.body)? else {
                    return Ok(None);
                };
                return match envelope.is_upper {
                    true => Ok(Some((envelope.from, body))),
                    false => self
                        .receive(envelope.from, Frame { kind: Kind::Replication, body, ..frame }),
                };
            }
            Kind::Aggregated => {
                return self.aggregation.on_aggregated(&mut self.cx, from.node, frame.body);
            }
        }
        let message = postcard::from_bytes(frame.body).map_err(|_| Malformed)?;
        match message {
            _ if ours.zip(frame.cluster).is_some_and(|(ours, theirs)| ours != theirs) => {}
            Message::Ping { sent, health } => {
                self.cx.detector.set_health(from.node, health);
                self.on_ping(from.node, sent);
                if ours.is_none() && frame.cluster.is_some() {
                    self.sponsor(from.node);
                }
            }
            Message::Pong { sent, disk_stall, health } => {
                self.on_pong(from, sent, disk_stall, health)
            }
            Message::ProbeDisk { stall } => self.on_probe_disk(stall),
            Message::Lossy => self.on_lossy(from.node),
            Message::Delta(delta)
                if !delta.replicated.is_empty() && self.cx.awaits_comparison(from.node) => {}
            Message::About(..) if self.cx.awaits_comparison(from.node) => {}
            _ if self.brings_foreign_loss(&message) => {}
            Message::Delta(delta) => {
                if delta.cluster.is_some() && ours.is_none() {
                    self.adopt_version(frame.version);
                }
                self.on_delta(delta);
            }
            _ if ours.is_none() && frame.cluster.is_some() => self.sponsor(from.node),
            Message::Summary { summary, wants_summary } if ours.is_some() => {
                self.on_summary(from.node, &summary, wants_summary);
            }
            Message::Digest(digest) if same_cluster => self.on_digest(from.node, digest),
            Message::Report(report) if same_cluster => self.on_report(from.node, report),
            Message::PathProbe(path_probe) => self.cx.on_path_probe(from.node, path_probe),
            Message::NoPathTo { node, owed } => {
                if self.aggregation.on_no_path(&mut self.cx, from.node, node, owed) {
                    self.routing.suspect_loss(node, self.cx.now + 2 * LATE);
                }
            }
            Message::WantReport if same_cluster => self.report_to(from.node),
            Message::Invitation { aggregator, rate } if same_cluster => {
                self.aggregation.on_invitation(&self.cx, from.node, aggregator, rate);
                self.tick_soon();
            }
            Message::About(partition, topic) if same_cluster => {
                self.on_topic(from, partition, topic)
            }
            Message::Copy(fork) if same_cluster => self.on_copy(from.node, fork),
            Message::Original if same_cluster => self.on_original(),
            Message::Compare(progress) if same_cluster => self.on_compare(from, &progress),
            Message::Compared(comparison) if same_cluster => {
                self.on_compared(from.node, comparison)
            }
            Message::Summary { .. }
            | Message::Compare(_)
            | Message::Compared(_)
            | Message::Copy(_)
            | Message::Original
            | Message::Digest(_)
            | Message::Report(_)
            | Message::WantReport
            | Message::Invitation { .. }
            | Message::About(..) => {}
        }
        Ok(None)
    }

    fn on_topic(&mut self, from: Peer, partition: PartitionId, topic: Topic) {
        tracing::trace!(from = %from.node, %partition, ?topic);
        if partition.0 >= self.partition_count() {
            return self.cx.redirect(from.node, partition);
        }
        if let Topic::Chosen(epoch)
        | Topic::Lead { epoch, .. }
        | Topic::Propose { parent: epoch, .. } = &topic
        {
            self.learn(partition, **epoch);
        }
        match topic {
            Topic::Chosen(_) => {}
            Topic::Locate { known, primary, owed } => {
                self.on_locate(from.node, partition, known, primary, owed)
            }
            Topic::WillRelay { epoch } => self.on_will_relay(from.node, partition, epoch),
            Topic::WantSnapshot { base } => {
                self.transfers.on_want(partition, from.node, base, self.cx.now)
            }
            Topic::ChunkSynced { snapshot, index, load } => {
                self.transfers.on_synced(&self.cx, snapshot, index, load)
            }
            topic => {
                match &topic {
                    Topic::Move(_) => self.tick_soon(),
                    Topic::Chunk(chunk) if chunk.last => _ = self.catching_up.insert(partition),
                    _ => {}
                }
                let (replica, cx) = self.replica(partition);
                replica.handle(cx, from, topic);
            }
        }
    }

    pub fn link_broken(&mut self, node: NodeId) {
        self.cx.detector.on_broken(node, self.cx.now);
        self.aggregation.on_broken(node);
        self.routing.suspect_loss(node, self.cx.now + FAILOVER);
        self.tick_soon();
    }

    pub fn synced(&mut self, write: WriteNumber) {
        self.cx.monitor.on_sync(self.cx.excess_wait(self.cx.log.wait(self.cx.now)), self.cx.now);
        self.cx.log.set_synced(write);
        self.cx.release_gated();
    }

    /// Takes how many segments the transport has sent to a node since the last call, and how many of
    /// those were retransmissions.
    pub fn on_segments(&mut self, to: NodeId, sent: u32, resent: u32) {
        if let Some(member) = self.cx.directory.members().get(&to)
            && self.cx.monitor.on_segments(&member.profile.machine, sent, resent, self.cx.now)
        {
            self.cx.send(to, &Message::Lossy);
        }
    }

    pub fn set_cpu_steal(&mut self, share: f32) {
        self.cx.monitor.cpu_steal = share.clamp(0.0, 1.0);
    }

    /// How many machines have an active node.
    pub fn machine_count(&self) -> usize {
        crate::active_machines(self.cx.directory.members().values())
    }

    /// Whether this node has found itself degraded, and has not yet recovered.
    pub fn is_degraded(&self) -> bool {
        self.cx.monitor.is_degraded(self.cx.now)
    }

    pub fn is_healthy(&self) -> bool {
        self.cx.monitor.health() == Health::Healthy
    }

    pub(crate) fn tick_soon(&mut self) {
        self.tick_at = self.tick_at.min(self.cx.now.max(self.ticked_at + TICK));
    }

    /// Sends and logs what this turn has appended, runs the timers, and returns when to call again.
    pub fn turn(&mut self) -> Time {
        if self.awaits_raise() {
            return self.try_to_raise();
        }
        self.dirty.sort_unstable();
        self.dirty.dedup();
        for partition in self.dirty.drain(..) {
            if let Some(replica) = self.replicas.get_mut(&partition) {
                replica.flush(&mut self.cx);
            }
        }
        if self.cx.now >= self.tick_at {
            self.tick();
        }
        self.catching_up.retain(|partition| {
            self.replicas.get_mut(partition).is_some_and(|replica| replica.catch_up(&mut self.cx))
        });
        let history_of = |partition| self.replicas.get(&partition)?.history.as_ref();
        let more_rows =
            self.transfers.turn(&mut self.cx, history_of) || !self.catching_up.is_empty();
        self.ask_for_comparisons();
        let chunk_at = self.checkpointer.turn(&mut self.cx, &mut self.replicas);
        let batch_at = self.aggregation.turn(&mut self.cx);
        if more_rows { self.cx.now } else { self.tick_at.min(chunk_at).min(batch_at) }
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        self.cx.check_health(now - self.tick_at);
        let mut busy = false;
        self.replicas.retain(|_, replica| {
            busy |= replica.tick(&mut self.cx);
            !replica.is_obsolete(&self.cx)
        });
        if self.term(PartitionId::SYSTEM).is_some() {
            busy |= self
                .driver
                .get_or_insert_with(|| PlacementDriver::new(&self.cx))
                .tick(&mut self.cx);
        } else {
            self.driver = None;
        }
        self.gossip();
        self.warn_of_stall();
        self.routing.expire(now);
        self.cx.relays.retain(|_, relay| now < relay.until);
        self.aggregation.tick(&mut self.cx);
        // Only the old writes tell a restart which incarnations are unlinked, and its recovery needs that.
        let needs_old_writes =
            self.has_legacy_writes() && self.cx.quarantine.is_some() && !self.replicas.is_empty();
        if self.cx.directory.cluster().is_some() && !needs_old_writes {
            self.checkpointer.consider(&mut self.cx, &self.replicas);
        }
        let heard_at = |node| self.cx.heard.get(&node).map_or(Time(0), |&(.., at)| at);
        for node in self.cx.detector.tick(now, heard_at) {
            self.cx.send(node, &Message::Ping { sent: now, health: self.cx.monitor.health() });
            self.cx.consider_path_probe(node);
        }
        let beat = HEARTBEAT.as_micros() as u64;
        let hurried = busy || self.cx.detector.is_decision_near(now);
        self.tick_at = if hurried { now + TICK } else { Time((now.0 / beat + 1) * beat) };
        self.ticked_at = now;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    /// Whether there are events or own packets to poll.
    pub fn has_pending(&self) -> bool {
        !self.cx.events.is_empty() || self.cx.outbox.has_own_packet()
    }

    pub fn poll_packet(&mut self) -> Option<Packet> {
        // A new member that got a role and crashed before its first fsync would count as a lost disk.
        if self.membership.joined_in > self.cx.log.synced() {
            return None;
        }
        let sent = self.cx.next_logical_time();
        self.cx.outbox.poll_packet(sent)
    }

    /// What the node has sent to itself, to be received like any other packet.
    pub fn poll_own_packet(&mut self) -> Option<Vec<u8>> {
        self.cx.outbox.poll_own_packet()
    }

    pub fn poll_write(&mut self) -> Option<LogWrite> {
        if self.awaits_raise() {
            return None;
        }
        self.cx.log.poll_write(self.cx.now)
    }

    /// The write that must be fsynced for all that has been logged so far to be on the disk.
    pub fn log_horizon(&self) -> WriteNumber {
        self.cx.log.horizon()
    }

    pub fn config(&self) -> &Config {
        &self.cx.config
    }

    pub fn me(&self) -> Peer {
        self.cx.me
    }

    pub fn now(&self) -> Time {
        self.cx.now
    }

    /// The members that are expected to be running, in the same order on every node.
    pub fn present_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.cx.directory.present()
    }

    pub fn partition_count(&self) -> u32 {
        self.cx.routes.len() as u32
    }

    /// If this node is the partition's primary, the first epoch of its term and the latest.
    pub fn term(&self, partition: PartitionId) -> Option<(EpochNumber, EpochNumber)> {
        let leader = self.replicas.get(&partition)?.leader.as_ref()?;
        Some((leader.since, leader.epoch.number))
    }

    /// The rows of a complete replica, with every record appended so far, durable or not.
    pub fn rows(&self, partition: PartitionId) -> Option<&Rows> {
        self.replicas.get(&partition)?.history.as_ref().and_then(History::rows)
    }

    fn led(&mut self, partition: PartitionId) -> (&mut Leader, &mut History) {
        let replica = self.replicas.get_mut(&partition);
        let led = replica.and_then(|replica| replica.leader.as_mut().zip(replica.history.as_mut()));
        let (leader, history) = led.expect("only a primary reads and writes");
        leader.load.count = leader.load.count.saturating_add(1);
        (leader, history)
    }

    /// Applies a record at once. Its barrier passes when it is durable.
    pub fn append(&mut self, partition: PartitionId, batch: Batch) -> Barrier {
        self.dirty.push(partition);
        self.append_lazily(partition, batch)
    }

    /// For a record that nobody waits for. It is durable with the next one, or at the next tick,
    /// and so costs no fsync or packet of its own.
    pub fn append_lazily(&mut self, partition: PartitionId, batch: Batch) -> Barrier {
        Barrier::for_write(self.led(partition).1.apply_pending(batch.into_bytes()))
    }

    /// For a read just made. Its barrier passes when everything up to `seen` is durable, and the
    /// backup has since confirmed that no other primary can exist.
    pub fn read_index(&mut self, partition: PartitionId, seen: Lsn) -> Barrier {
        self.dirty.push(partition);
        self.led(partition).0.read_barrier(seen)
    }

    pub fn has_passed(&self, partition: PartitionId, barrier: Barrier) -> bool {
        let leader = self.replicas.get(&partition).and_then(|replica| replica.leader.as_ref());
        leader.is_some_and(|leader| leader.has_passed(barrier))
    }

    /// Whether a transaction may start on this node in this partition.
    pub fn accepts_work(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| !replica.rejects_work(&self.cx))
    }

    /// Lets the role move now, since no transaction would be aborted by it.
    pub fn end_quiescing(&mut self, partition: PartitionId) {
        let (replica, cx) = self.replica(partition);
        replica.end_quiescing(cx);
    }

    /// Postpones the switchover, for a transaction that is worth waiting for.
    pub fn postpone_switchover(&mut self, partition: PartitionId) {
        let (replica, cx) = self.replica(partition);
        replica.postpone_switchover(cx);
    }

    /// Tries to start another epoch within this term.
    pub fn renew_epoch(&mut self, partition: PartitionId) {
        let (replica, cx) = self.replica(partition);
        replica.renew_epoch(cx);
    }

    /// Whether this node is being drained, and so may soon be stopped.
    pub fn is_leaving(&self) -> bool {
        self.cx.directory.state_of(self.cx.me.node) != MemberState::Active
    }

    /// Whether the directory lists this incarnation, as a member that has not left.
    pub fn is_current_member(&self, peer: Peer) -> bool {
        let member = self.cx.directory.members().get(&peer.node);
        member.is_some_and(|member| member.incarnation == peer.incarnation && member.is_present())
    }

    /// While this node is at its memory limit, it takes no rows for a move.
    pub fn set_memory_short(&mut self, short: bool) {
        self.cx.memory_is_short = short;
    }

    /// Tells the placement driver, if it is here, that a node is at its memory limit.
    pub fn hear_of_full(&mut self, node: NodeId) {
        if let Some(driver) = &mut self.driver {
            driver.hear_of_full(&self.cx, node);
        }
    }

    pub fn random(&mut self) -> u64 {
        self.cx.rng.u64(..)
    }

    pub fn count(&mut self, what: &'static str) {
        self.cx.count(what);
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.cx.counts.iter().map(|(&what, &count)| (what, count)).collect()
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.cx.routes.iter().map(Epoch::placement).collect()
    }

    pub fn status(&self) -> Status {
        let cx = &self.cx;
        let status = |r: &Replica| r.status(cx, self.transfers.sent_bytes(r.partition));
        let mut copies: Vec<_> = self.replicas.values().filter_map(status).collect();
        copies.sort_by_key(|copy| copy.partition);
        let synced =
            cx.directory.cluster().is_some() && self.membership.changed_in <= cx.log.synced();
        Status {
            profile: cx.config.profile.clone(),
            cluster: cx.directory.cluster(),
            version: self.version(),
            partition_count: self.partition_count(),
            members: self.members(),
            directory_digest: (synced && !self.awaits_place()).then(|| cx.directory.digest()),
            copies,
            moves_wanted: self.driver.as_ref().and_then(|driver| driver.moves_wanted(cx)),
        }
    }
}
