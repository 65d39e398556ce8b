//! All of a node's replicas behind one front: what the driver feeds, and what transactions use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardline_store::{Batch, Rows};

use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::funnel::Funnels;
use crate::history::History;
use crate::liveness::PING_INTERVAL;
use crate::log::Log;
use crate::membership::Membership;
use crate::message::{Message, Topic};
use crate::network::{Frame, Kind};
use crate::pace::Pace;
use crate::recovery::{Recovered, Recovery};
use crate::replica::{Leader, Replica, Replicas};
use crate::reports::Reports;
use crate::routing::{Routing, SHAKEN_BY_BREAK, SHAKEN_BY_CHANGE};
use crate::steward::Steward;
use crate::transfer::Transfers;
use crate::{
    Config, Epoch, EpochNumber, Event, Incarnation, LogWrite, Malformed, MemberState, Moment,
    NodeId, Packet, PartitionId, Peer, Placement, Position, Standing, Status, Ticket, Time,
    WriteNumber,
};

/// How often the timers run while something is under way.
const BUSY_TICK: Duration = Duration::from_millis(5);
/// A longer gap between ticks means that this node was paused or starved.
const ABSENCE: Duration = Duration::from_millis(350);

pub struct Replication {
    pub(crate) cx: Context,
    pub(crate) replicas: Replicas,
    pub(crate) membership: Membership,
    pub(crate) routing: Routing,
    pub(crate) reports: Reports,
    pub(crate) funnels: Funnels,
    pub(crate) steward: Option<Steward>,
    transfers: Transfers,
    checkpointer: Checkpointer,
    /// Partitions with records or reads from this turn.
    dirty: Vec<PartitionId>,
    /// Those whose rows have come, and are being brought up to date.
    catching_up: BTreeSet<PartitionId>,
    pub(crate) warned_at: Time,
    ticked_at: Time,
    tick_at: Time,
}

impl Replication {
    pub(crate) fn new(config: Config, recovery: Recovery, now: Time) -> Replication {
        let Recovery { directory, directory_stated, partitions, end, .. } = recovery;
        let mut node = Replication {
            cx: Context::new(config, directory, Log::continuing(end), now),
            replicas: Replicas::default(),
            membership: Membership::default(),
            routing: Routing::default(),
            reports: Reports::default(),
            funnels: Funnels::default(),
            steward: None,
            transfers: Transfers::default(),
            checkpointer: Checkpointer::new(directory_stated),
            dirty: Vec::new(),
            catching_up: BTreeSet::new(),
            warned_at: now,
            ticked_at: now,
            tick_at: now,
        };
        for (partition, recovered) in partitions {
            let recovered = recovered.expect("every share has been joined");
            let (bookmark, Recovered { standing, history, .. }) = (recovered.bookmark(), recovered);
            let Some(route) = node.cx.routes.get_mut(partition.index()) else { continue };
            let mut standing = standing.unwrap_or(Standing::new(*route));
            standing.reach(*route);
            *route = standing.anchor;
            let mut replica = Replica::new(partition, standing, &node.cx);
            (replica.history, replica.bookmark) = (history, bookmark);
            node.replicas.insert(partition, replica);
        }
        node.take_up_roles();
        node.register();
        node
    }

    /// Makes a replica wherever the directory gives this node a copy. Only the incarnations that
    /// founded the cluster start with empty rows; any other has to get them from its partner.
    pub(crate) fn take_up_roles(&mut self) {
        for partition in (0..self.partition_count()).map(PartitionId) {
            let epoch = self.cx.route(partition);
            if epoch.has_copy_on(self.cx.me.node) {
                let (replica, cx) = self.replica(partition);
                if epoch.number == EpochNumber(1) && epoch.copies().any(|peer| peer == cx.me) {
                    replica.open_empty_copy(cx, epoch.inherits);
                    replica.enter(cx);
                }
            }
        }
    }

    /// Makes a replica of each partition that has nobody else left to call its reunion.
    pub(crate) fn adopt_orphans(&mut self) {
        if self.cx.directory.members().values().any(|member| member.state.is_lost()) {
            for partition in (0..self.partition_count()).map(PartitionId) {
                if self.cx.is_heir(&self.cx.route(partition)) {
                    self.replica(partition);
                }
            }
        }
    }

    fn replica(&mut self, partition: PartitionId) -> (&mut Replica, &mut Context) {
        let cx = &mut self.cx;
        let new = || Replica::new(partition, Standing::new(cx.settled(partition)), cx);
        (self.replicas.entry(partition).or_insert_with(new), cx)
    }

    /// Takes note of an epoch that holds.
    pub(crate) fn learn(&mut self, partition: PartitionId, epoch: Epoch) {
        let known = self.cx.route(partition);
        if epoch.number <= known.number {
            return;
        }
        tracing::debug!(%partition, ?epoch, "holds");
        self.cx.routes[partition.index()] = epoch;
        if self.replicas.contains_key(&partition) || epoch.nodes().any(|n| n == self.cx.me.node) {
            let (replica, cx) = self.replica(partition);
            replica.enter(cx);
            self.tick_soon();
        }
        self.answer_askers(partition);
        if epoch.primary != known.primary {
            self.funnels.on_succession(&self.cx, known.primary.node, epoch.primary.node);
            self.routing.shake(epoch.primary.node, self.cx.now + SHAKEN_BY_CHANGE);
            self.cx.events.push_back(Event::Rerouted(partition));
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.cx.now = self.cx.now.max(now);
        if self.cx.now - self.ticked_at > ABSENCE {
            self.cx.liveness.forgive_all(self.cx.now);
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
        let fellow = ours.is_some() && frame.cluster == ours;
        self.cx.pacer.has_worked |= frame.kind != Kind::Replication;
        match frame.kind {
            Kind::Replication => {}
            _ if !fellow => return Ok(None),
            Kind::Upper => {
                if self.cx.hear(from, frame.sent) {
                    self.funnels.on_straight(from.node);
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
            Kind::Funneled => return self.funnels.on_funneled(&mut self.cx, from.node, frame.body),
        }
        match postcard::from_bytes(frame.body).map_err(|_| Malformed)? {
            _ if ours.zip(frame.cluster).is_some_and(|(ours, theirs)| ours != theirs) => {}
            Message::Ping { sent } => {
                self.on_ping(from.node, sent);
                if ours.is_none() && frame.cluster.is_some() {
                    self.sponsor(from.node);
                }
            }
            Message::Pong { sent, disk_stall, pace } => self.on_pong(from, sent, disk_stall, pace),
            Message::TryDisk { stall } => self.on_try_disk(stall),
            Message::News(news) => self.on_news(news),
            _ if ours.is_none() && frame.cluster.is_some() => self.sponsor(from.node),
            Message::Summary { summary, wants_summary } if ours.is_some() => {
                self.on_summary(from.node, &summary, wants_summary);
            }
            Message::Digest(digest) if fellow => self.on_digest(from.node, digest),
            Message::Report(report) if fellow => self.on_report(from.node, report),
            Message::Scout(scout) => self.cx.on_scout(from.node, scout),
            Message::NoWayTo { node, owed } => {
                if self.funnels.on_no_way(&mut self.cx, from.node, node, owed) {
                    self.routing.shake(node, self.cx.now + SHAKEN_BY_CHANGE);
                }
            }
            Message::WantReport if fellow => self.report_to(from.node),
            Message::Invitation { hub, rate } if fellow => {
                self.funnels.on_invitation(&self.cx, from.node, hub, rate);
                self.tick_soon();
            }
            Message::About(partition, topic) if fellow => self.on_topic(from, partition, topic)?,
            Message::Summary { .. }
            | Message::Digest(_)
            | Message::Report(_)
            | Message::WantReport
            | Message::Invitation { .. }
            | Message::About(..) => {}
        }
        Ok(None)
    }

    fn on_topic(
        &mut self,
        from: Peer,
        partition: PartitionId,
        topic: Topic,
    ) -> Result<(), Malformed> {
        tracing::trace!(from = %from.node, %partition, ?topic);
        if partition.0 >= self.partition_count() {
            return Err(Malformed);
        }
        if let Topic::Holds(epoch)
        | Topic::Lead { epoch, .. }
        | Topic::Propose { parent: epoch, .. } = &topic
        {
            self.learn(partition, **epoch);
        }
        match topic {
            Topic::Holds(_) => {}
            Topic::Where { known, primary, owed } => {
                self.on_where(from.node, partition, known, primary, owed)
            }
            Topic::WillRelay { epoch } => self.on_will_relay(from.node, partition, epoch),
            Topic::WantRows { base } => {
                self.transfers.on_want(partition, from.node, base, self.cx.now)
            }
            Topic::ChunkSynced { image, index, load } => {
                self.transfers.on_synced(image, index, load, self.cx.now)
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
        Ok(())
    }

    pub fn link_broken(&mut self, node: NodeId) {
        self.cx.liveness.on_broken(node, self.cx.now);
        self.funnels.on_broken(node);
        self.routing.shake(node, self.cx.now + SHAKEN_BY_BREAK);
        self.tick_soon();
    }

    pub fn synced(&mut self, write: WriteNumber) {
        self.cx.pacer.on_sync(self.cx.undue(self.cx.log.wait(self.cx.now)), self.cx.now);
        self.cx.log.set_synced(write);
        self.cx.release_gated();
    }

    pub fn set_starvation(&mut self, share: f32) {
        self.cx.pacer.starvation = share.clamp(0.0, 1.0);
    }

    /// How many machines have an active node.
    pub fn machine_count(&self) -> usize {
        let active = self.cx.directory.members().values().filter(|member| member.is_active());
        active.map(|member| &member.profile.machine).collect::<BTreeSet<_>>().len()
    }

    /// Whether this node has found itself slow, and has not yet recovered.
    pub fn is_ailing(&self) -> bool {
        self.cx.pacer.is_ailing(self.cx.now)
    }

    pub fn is_quick(&self) -> bool {
        self.cx.pacer.pace() == Pace::Quick
    }

    pub(crate) fn tick_soon(&mut self) {
        self.tick_at = self.tick_at.min(self.cx.now.max(self.ticked_at + BUSY_TICK));
    }

    /// Sends and logs what this turn has appended, runs the timers, and returns when to call again.
    pub fn turn(&mut self) -> Time {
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
        let chunk_at = self.checkpointer.turn(&mut self.cx, &mut self.replicas);
        let gathered_at = self.funnels.turn(&mut self.cx);
        if more_rows { self.cx.now } else { self.tick_at.min(chunk_at).min(gathered_at) }
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        self.cx.check_pace(now - self.tick_at);
        let mut busy = false;
        self.replicas.retain(|_, replica| {
            busy |= replica.tick(&mut self.cx);
            !replica.is_spent(&self.cx)
        });
        if self.tenure(PartitionId::SYSTEM).is_some() {
            busy |= self.steward.get_or_insert_with(|| Steward::new(&self.cx)).tick(&mut self.cx);
        } else {
            self.steward = None;
        }
        self.gossip();
        self.warn_of_stall();
        self.routing.expire(now);
        self.cx.detours.retain(|_, detour| now < detour.until);
        self.funnels.tick(&mut self.cx);
        if self.cx.directory.cluster().is_some() {
            self.checkpointer.consider(&mut self.cx, &self.replicas);
        }
        let heard_at = |node| self.cx.heard.get(&node).map_or(Time(0), |&(.., at)| at);
        for node in self.cx.liveness.tick(now, heard_at) {
            self.cx.send(node, &Message::Ping { sent: now });
            self.cx.consider_scouting(node);
        }
        let beat = PING_INTERVAL.as_micros() as u64;
        let hurried = busy || self.cx.liveness.is_uneasy(now);
        self.tick_at = if hurried { now + BUSY_TICK } else { Time((now.0 / beat + 1) * beat) };
        self.ticked_at = now;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    /// Whether there are events or own packets to poll.
    pub fn has_news(&self) -> bool {
        !self.cx.events.is_empty() || self.cx.outbox.has_own_packet()
    }

    pub fn poll_packet(&mut self) -> Option<Packet> {
        let sent = self.cx.next_moment();
        self.cx.outbox.poll_packet(sent)
    }

    /// What the node has sent to itself, to be received like any other packet.
    pub fn poll_own_packet(&mut self) -> Option<Vec<u8>> {
        self.cx.outbox.poll_own_packet()
    }

    pub fn poll_write(&mut self) -> Option<LogWrite> {
        self.cx.log.poll_write(self.cx.now)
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

    pub fn moment(&self) -> Moment {
        self.cx.moment
    }

    /// A moment of a node's, such that all its earlier ones are known to be over.
    pub fn latest_moment_of(&mut self, node: NodeId) -> Option<(Incarnation, Moment)> {
        match node == self.cx.me.node {
            true => Some((self.cx.me.incarnation, self.cx.next_moment())),
            false => self.cx.heard.get(&node).map(|&(incarnation, sent, _)| (incarnation, sent)),
        }
    }

    pub fn partition_count(&self) -> u32 {
        self.cx.routes.len() as u32
    }

    /// If this node is the partition's primary, the first epoch of its tenure and the latest.
    pub fn tenure(&self, partition: PartitionId) -> Option<(EpochNumber, EpochNumber)> {
        let leader = self.replicas.get(&partition)?.leader.as_ref()?;
        Some((leader.since, leader.epoch.number))
    }

    /// The rows of a complete copy, with every record appended so far, saved or not.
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

    /// Applies a record at once. Its ticket passes when it is saved.
    pub fn append(&mut self, partition: PartitionId, batch: Batch) -> Ticket {
        self.dirty.push(partition);
        self.append_lazily(partition, batch)
    }

    /// For a record that nobody waits for. It is saved with the next one, or at the next tick, and
    /// so costs no sync or packet of its own.
    pub fn append_lazily(&mut self, partition: PartitionId, batch: Batch) -> Ticket {
        Ticket::saved(self.led(partition).1.hold(batch.into_bytes()))
    }

    /// For a read just made. Its ticket passes when all up to `seen` is saved, and the backup has
    /// said since that no other primary can exist.
    pub fn confirm(&mut self, partition: PartitionId, seen: Position) -> Ticket {
        self.dirty.push(partition);
        self.led(partition).0.confirmation(seen)
    }

    pub fn has_passed(&self, partition: PartitionId, ticket: Ticket) -> bool {
        let leader = self.replicas.get(&partition).and_then(|replica| replica.leader.as_ref());
        leader.is_some_and(|leader| leader.has_passed(ticket))
    }

    /// Whether a transaction may start on this node in this partition.
    pub fn accepts_work(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| !replica.turns_work_away(&self.cx))
    }

    /// Lets the role move now, since no transaction would be aborted by it.
    pub fn end_closing(&mut self, partition: PartitionId) {
        let (replica, cx) = self.replica(partition);
        replica.end_closing(cx);
    }

    /// Keeps the role here for a while longer.
    pub fn put_off_closing(&mut self, partition: PartitionId) {
        let (replica, cx) = self.replica(partition);
        replica.put_off_closing(cx);
    }

    /// Whether this node is being drained, and so may soon be stopped.
    pub fn is_leaving(&self) -> bool {
        self.cx.directory.state_of(self.cx.me.node) != MemberState::Active
    }

    /// The incarnation under which the directory lists a node.
    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        self.cx.directory.members().get(&node).map(|member| member.incarnation)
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
            partition_count: self.partition_count(),
            members: self.members(),
            directory_digest: synced.then(|| cx.directory.digest()),
            copies,
            moves_wanted: self.steward.as_ref().and_then(|steward| steward.moves_wanted(cx)),
        }
    }
}
