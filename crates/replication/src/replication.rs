//! The facade over a shard's replicas: the event loop feeds it, and transactions use it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardline_store::{Batch, Rows};

use crate::context::Context;
use crate::control::Control;
use crate::log::RedoPoint;
use crate::log::checkpoint::{Checkpointer, log_directory};
use crate::log::history::History;
use crate::message::Message;
use crate::net::aggregation::Aggregation;
use crate::net::packet::{Addressing, Envelope, Frame, Kind, encode};
use crate::net::routing::Routing;
use crate::replica::transfer::Transfers;
use crate::replica::{Leader, Replica, Replicas};
use crate::shard::dealer::Role;
use crate::shard::lock::Shared;
use crate::shard::notices::Notice;
use crate::shard::watermarks::Watermark;
use crate::shard::{Local, Outlet};
use crate::timeouts::SUSPICION;
use crate::{
    Address, Barrier, Clock, ClusterId, ClusterVersion, Config, Dealer, Epoch, EpochNumber, Event,
    LogQueue, LogWrite, LogicalTime, Lsn, Malformed, MemberState, NodeId, Packet, PartitionId,
    Peer, Placement, Recipient, RecordId, ShardId, Status, Time, Wait, WriteNumber,
};

/// One shard of a node. What concerns the whole node, such as a hello or an operator's order, is for
/// the first.
pub struct Replication {
    pub(crate) local: Local,
    pub(crate) replicas: Replicas,
    pub(crate) routing: Routing,
    pub(crate) aggregation: Aggregation,
    pub(crate) transfers: Transfers,
    pub(crate) checkpointer: Checkpointer,
    /// Partitions with records or reads from this turn.
    pub(crate) dirty: Vec<PartitionId>,
    /// Those whose rows have come, and are being brought up to date.
    pub(crate) catching_up: BTreeSet<PartitionId>,
    pub(crate) shared: Arc<Shared>,
    receiving: Receiving,
}

/// What has been done for the packet that is being received, and need not be for its other frames.
#[derive(Default)]
struct Receiving {
    has_taken_header: bool,
    has_heard_sender: bool,
}

impl Replication {
    pub(crate) fn new(
        local: Local,
        replicas: Replicas,
        directory_redo: Option<RedoPoint>,
        shared: Arc<Shared>,
    ) -> Replication {
        Replication {
            local,
            replicas,
            routing: Routing::default(),
            aggregation: Aggregation::default(),
            transfers: Transfers::default(),
            checkpointer: Checkpointer::new(directory_redo),
            dirty: Vec::new(),
            catching_up: BTreeSet::new(),
            shared,
            receiving: Receiving::default(),
        }
    }

    pub fn shard(&self) -> ShardId {
        self.local.shard
    }

    pub fn shard_count(&self) -> u16 {
        self.local.shard_count
    }

    #[inline]
    pub fn address(&self) -> Address {
        Address { peer: self.local.me, shard: self.local.shard }
    }

    /// With several shards, every packet must go through it, the node's own too.
    pub fn dealer(&self) -> Arc<Dealer> {
        self.shared.dealer.clone()
    }

    pub fn log_queue(&self) -> Arc<LogQueue> {
        self.local.log.queue.clone()
    }

    pub fn set_time(&mut self, now: Time) {
        self.local.now = self.local.now.max(now);
        // This node was paused or starved.
        if self.local.now - self.local.ticked_at > SUSPICION {
            self.consult(|node| node.cx.detector.reset_all(node.cx.now));
            self.local.ticked_at = self.local.now;
        }
    }

    /// Handles a frame, or returns it with its sender if it is for the layer above. It must be given
    /// each of a packet's frames in turn.
    #[inline(always)]
    pub fn receive<'a>(
        &mut self,
        from: Peer,
        frame: Frame<'a>,
    ) -> Result<Option<(Address, &'a [u8])>, Malformed> {
        if (frame.is_first || !self.receiving.has_taken_header)
            && !self.take_header(from, frame.cluster, frame.version, frame.sent)?
        {
            self.receive_before_raise(from, Frame { encoded: &[], ..frame });
            return Ok(None);
        }
        let same_cluster = self.is_own_cluster(frame.cluster);
        match frame.kind {
            Kind::Upper if same_cluster => {
                self.local.has_worked = true;
                if !self.receiving.has_heard_sender {
                    self.hear(from, frame.sent);
                }
                Ok(self.deliver(from, frame.addressing, frame.body))
            }
            Kind::Replication if same_cluster && self.receive_shipped(from, frame.body) => Ok(None),
            // A new one, so that the usual frames can stay in registers.
            _ => self.receive_other(from, Frame { encoded: &[], ..frame }),
        }
    }

    #[inline(always)]
    fn is_own_cluster(&self, cluster: Option<ClusterId>) -> bool {
        cluster.is_some() && cluster == self.local.outbox.cluster
    }

    /// Returns whether the packet is to be read.
    fn take_header(
        &mut self,
        from: Peer,
        cluster: Option<ClusterId>,
        version: ClusterVersion,
        sent: LogicalTime,
    ) -> Result<bool, Malformed> {
        self.receiving = Receiving::default();
        // A follower must know of a new connection before it acknowledges anything that came by it.
        self.take_news();
        let same_cluster = self.is_own_cluster(cluster);
        if version > self.version() {
            if version > self.local.config.profile.release.latest {
                return Err(Malformed);
            } else if same_cluster {
                self.control(|node| node.adopt_version(version));
            }
        }
        if same_cluster {
            self.local.clock.on_packet(sent);
        }
        if self.awaits_raise() && from != self.local.me {
            return Ok(false);
        }
        // Otherwise one of its frames may make this node a member.
        self.receiving.has_taken_header = same_cluster;
        Ok(true)
    }

    /// What an earlier release has sent may not even decode.
    #[cold]
    fn receive_before_raise(&mut self, from: Peer, frame: Frame) {
        if frame.kind == Kind::Replication
            && self.is_own_cluster(frame.cluster)
            && let Ok(message) = postcard::from_bytes(frame.body)
        {
            self.control(|node| node.on_message_before_raise(from, message));
        }
    }

    fn hear(&mut self, from: Peer, sent: LogicalTime) {
        self.receiving.has_heard_sender = true;
        if self.local.hear(from, sent) {
            self.aggregation.on_direct(from.node);
        }
    }

    /// Takes a run for one of this shard's replicas, and returns false for any other message.
    fn receive_shipped(&mut self, from: Peer, message: &[u8]) -> bool {
        if !self.local.cache.is_quarantined
            && let Some((partition, epoch, shard, run)) = Message::decode_run(message)
            && let Some(it) = self.replicas.get_mut(&partition)
        {
            it.on_run(&mut Outlet::new(&mut self.local, None), (from, shard), epoch, run);
            return true;
        }
        false
    }

    fn receive_other<'a>(
        &mut self,
        from: Peer,
        frame: Frame<'a>,
    ) -> Result<Option<(Address, &'a [u8])>, Malformed> {
        let same_cluster = self.is_own_cluster(frame.cluster);
        self.local.has_worked |= frame.kind != Kind::Replication;
        match frame.kind {
            Kind::Replication => {}
            _ if !same_cluster => return Ok(None),
            Kind::Upper => unreachable!("it has been delivered"),
            Kind::Relayed => {
                let relayed = self.consult(|node| node.cx.on_relayed(from.node, frame))?;
                let Some((envelope, body)) = relayed else {
                    return Ok(None);
                };
                return match envelope.is_upper {
                    true => Ok(self.deliver(envelope.from, frame.addressing, body)),
                    false => self.receive_other(
                        envelope.from,
                        Frame { kind: Kind::Replication, body, ..frame },
                    ),
                };
            }
            Kind::Aggregated => {
                let upper = self.consult(|node| {
                    node.aggregation.on_aggregated(&mut node.cx, from.node, frame)
                })?;
                return Ok(
                    upper.and_then(|(from, body)| self.deliver(from, frame.addressing, body))
                );
            }
        }
        let may_ship = same_cluster && !self.local.cache.is_quarantined;
        match postcard::from_bytes(frame.body).map_err(|_| Malformed)? {
            Message::Watermarks(_, marks) => {
                let mut rest = &marks[..];
                while !rest.is_empty() {
                    let mark = Watermark::take(&mut rest).ok_or(Malformed)?;
                    match self.replicas.get_mut(&mark.partition).filter(|_| may_ship) {
                        Some(it) => {
                            it.on_synced(&mut Outlet::new(&mut self.local, None), from, mark)
                        }
                        None => self.receive_locked(from, &frame, mark.alone()),
                    }
                }
            }
            Message::About(partition, topic) if may_ship && topic.is_shipping() => {
                match self.replicas.get_mut(&partition) {
                    Some(it) => {
                        it.handle_shipping(&mut Outlet::new(&mut self.local, None), from, topic)
                    }
                    None => self.receive_locked(from, &frame, Message::About(partition, topic)),
                }
            }
            Message::Rider(rider) if same_cluster => self.on_rider(from, rider),
            Message::Half(half) if same_cluster => {
                self.on_half(Address { peer: from, shard: frame.addressing.from }, half)
            }

            message => self.receive_locked(from, &frame, message),
        }
        Ok(None)
    }

    fn receive_locked(&mut self, from: Peer, frame: &Frame, message: Message) {
        self.control(|node| node.on_message(from, frame.cluster, frame.version, message));
    }

    /// Passes a message of the layer above to another shard, if its partition has gone there since it
    /// was dealt.
    #[inline(always)]
    fn deliver<'a>(
        &mut self,
        from: Peer,
        addressing: Addressing,
        body: &'a [u8],
    ) -> Option<(Address, &'a [u8])> {
        if self.local.shard_count > 1
            && let Recipient::Partition(partition) = addressing.to
            && !self.replicas.contains_key(&partition)
            && self.shared.dealer.owner(partition).is_some_and(|it| it != self.local.shard)
        {
            self.deal_again(from, addressing, body);
            return None;
        }
        Some((Address { peer: from, shard: addressing.from }, body))
    }

    #[cold]
    fn deal_again(&mut self, from: Peer, addressing: Addressing, body: &[u8]) {
        let envelope = Envelope { from, to: self.local.me.node, is_upper: true };
        self.local.count("frame_dealt_again");
        self.local.outbox.push_addressed(envelope.to, Kind::Relayed, addressing, |bytes| {
            encode(&envelope, bytes);
            bytes.extend_from_slice(body);
        });
    }

    pub fn link_broken(&mut self, node: NodeId) {
        self.control(|it| {
            it.cx.detector.on_broken(node, it.cx.now);
            it.notify(Notice::LinkBroken(node));
        });
    }

    /// Every shard is to be told, or at least those that have a write among these.
    pub fn synced(&mut self, write: WriteNumber) {
        let local = &mut self.local;
        local.log.set_synced(write, local.now);
        local.has_worked = false;
        self.ship(|replicas, cx| {
            cx.release_gated();
            cx.release_watermarks(replicas);
        });

        self.send_synced_halves();
    }

    /// Clients' transactions are waiting, so snapshots that are not urgent give way.
    pub fn slow_rebuilds_until(&mut self, until: Time) {
        self.consult(|Control { cx, .. }| cx.monitor.throttle.give_way_until(until));
    }

    /// Takes how many segments the transport has sent to a node since the last call, and how many of
    /// those were retransmissions.
    pub fn on_segments(&mut self, to: NodeId, sent: u32, resent: u32) {
        self.consult(|Control { cx, .. }| {
            cx.monitor.throttle.on_segments(to, sent, resent, cx.now);
            if let Some(member) = cx.directory.members().get(&to)
                && cx.monitor.on_segments(&member.profile.machine, sent, resent, cx.now)
            {
                cx.send(to, &Message::Lossy);
            }
        });
    }

    pub fn set_cpu_steal(&mut self, share: f32) {
        // Very many nodes on one machine take the CPUs from each other, and no failover would help.
        if self.config().cpu_queue.is_zero() {
            self.node().common.monitor.cpu_steal = share.clamp(0.0, 1.0);
        }
    }

    /// While it is, it loses its roles as a slow node does.
    pub fn set_unfit(&mut self, is_unfit: bool) {
        self.node().common.monitor.is_unfit = is_unfit;
    }

    /// The least time between writes that the node's driver asks for on its links.
    pub fn set_link_gap(&mut self, gap: std::time::Duration) {
        self.node().common.monitor.gap = gap;
    }

    /// The share of the machine's time that its hypervisor has lately taken.
    pub fn set_hypervisor_steal(&mut self, share: f32) {
        /// A robbed machine still does its work, so a smaller cluster is better off keeping its capacity.
        const FEWEST_NODES: usize = 20;
        let share = if self.node_count() >= FEWEST_NODES { share } else { 0.0 };
        self.node().common.monitor.on_hypervisor_steal(share, self.local.now);
    }

    /// Whether this node has found itself degraded, and has not yet recovered.
    pub fn is_degraded(&self) -> bool {
        !self.is_healthy() && self.node().common.monitor.is_degraded(self.local.now)
    }

    pub fn is_healthy(&self) -> bool {
        self.local.cache.is_healthy
    }

    /// Sends and logs what this turn has appended, runs the timers, and returns when to call again.
    pub fn turn(&mut self) -> Time {
        self.take_news();
        if self.awaits_raise() {
            return self.control(|node| node.try_to_raise());
        }
        while let Some(partition) = self.local.watermarks.switching.pop() {
            self.control(|node| {
                if node.replicas.contains_key(&partition) {
                    node.with_replica(partition, Replica::drive_switchover);
                }
            });
        }
        self.flush();
        self.send_riders();

        if self.local.now >= self.local.next_tick() {
            self.control(|node| node.tick());
        }
        self.hand_over_primary();
        let more_rows = self.move_rows();
        // Those of runs that added nothing to the log.
        if self.local.has_watermarks_due() {
            self.ship(|replicas, cx| cx.release_watermarks(replicas));
        }
        if self.local.cache.is_quarantined {
            self.control(|node| node.ask_for_comparisons());
        }
        let log_directory = |local: &mut Local| {
            self.shared.operate(local, |node, local| log_directory(&mut node.common.with(local)))
        };
        let chunk_at = self.checkpointer.turn(&mut self.local, &mut self.replicas, &log_directory);
        let batch_at = self.aggregation.turn(&mut self.local);
        if more_rows {
            self.local.now
        } else {
            self.local.next_tick().min(self.transfers.due_at()).min(chunk_at).min(batch_at)
        }
    }

    fn flush(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.sort_unstable();
        dirty.dedup();
        self.ship(|replicas, cx| {
            for partition in dirty.drain(..) {
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.flush(cx);
                }
            }
        });
        self.dirty = dirty;
    }

    /// Does a slice of each snapshot that is coming or going. Returns whether more could be done at once.
    fn move_rows(&mut self) -> bool {
        if !self.catching_up.is_empty() {
            let mut behind = std::mem::take(&mut self.catching_up);
            self.ship(|replicas, cx| {
                behind.retain(|id| replicas.get_mut(id).is_some_and(|it| it.catch_up(cx)))
            });
            self.catching_up = behind;
        }
        let mut is_sending = false;
        if !self.transfers.is_idle() {
            self.consult(|node| node.transfers.watch_receivers(&mut node.cx));
            let mut transfers = std::mem::take(&mut self.transfers);
            is_sending = self
                .ship(|replicas, cx| transfers.turn(cx, |id| replicas.get(&id)?.history.as_ref()));
            self.transfers = transfers;
        }
        is_sending || !self.catching_up.is_empty()
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.local.events.pop_front()
    }

    #[inline]
    pub fn has_events(&self) -> bool {
        !self.local.events.is_empty()
    }

    /// Whether there are events or own packets to poll.
    #[inline]
    pub fn has_pending(&self) -> bool {
        !self.local.events.is_empty() || self.local.outbox.has_own_packet()
    }

    pub fn poll_packet(&mut self) -> Option<Packet> {
        // A new member that got a role and crashed before its first fsync would count as a lost disk.
        // So would any node that crashed before it had logged a start which its peers know of.
        if self.local.joined_in > self.local.log.synced() && !self.awaits_raise() {
            return None;
        }
        if !self.local.outbox.has_packet() {
            return None;
        }
        let sent = self.local.packet_time();
        self.local.outbox.poll_packet(sent)
    }

    /// What the node has sent to itself, to be received like any other packet.
    pub fn poll_own_packet(&mut self) -> Option<Vec<u8>> {
        let sent = self.local.outbox.has_own_packet().then(|| self.local.packet_time())?;
        self.local.outbox.poll_own_packet(sent)
    }

    /// Puts what this shard has logged into the node's [`LogQueue`]. Call it after every turn.
    pub fn submit_write(&mut self) {
        if !self.awaits_raise() {
            self.local.log.submit(self.local.now);
        }
    }

    /// Submits, and polls the queue, for a driver that has all the shards on one thread.
    pub fn poll_write(&mut self) -> Option<LogWrite> {
        self.submit_write();
        self.local.log.queue.poll()
    }

    /// The write that must be fsynced for all that this shard has logged to be on the disk. With several
    /// shards, submit first.
    pub fn log_horizon(&self) -> WriteNumber {
        self.local.log.queue_horizon()
    }

    #[inline]
    pub fn config(&self) -> &Config {
        &self.local.config
    }

    #[inline]
    pub fn me(&self) -> Peer {
        self.local.me
    }

    #[inline]
    pub fn now(&self) -> Time {
        self.local.now
    }

    /// The members that are expected to be running, in the same order on every node.
    pub fn present_nodes(&self) -> impl Iterator<Item = NodeId> {
        Vec::from_iter(self.node().common.directory.present()).into_iter()
    }

    /// How many those are.
    #[inline]
    pub fn node_count(&self) -> usize {
        self.local.cache.present
    }

    #[inline]
    pub fn partition_count(&self) -> u32 {
        self.local.routes.len() as u32
    }

    /// If this node is the partition's primary, the first epoch of its term and the latest.
    #[inline]
    pub fn term(&self, partition: PartitionId) -> Option<(EpochNumber, EpochNumber)> {
        let leader = self.replicas.get(&partition)?.leader.as_ref()?;
        Some((leader.since, leader.epoch.number))
    }

    /// The rows of a complete replica. A primary's have every record appended so far, durable or not,
    /// and so do those of the system partition.
    #[inline]
    pub fn rows(&self, partition: PartitionId) -> Option<&Rows> {
        self.replicas.get(&partition)?.history.as_ref().and_then(History::rows)
    }

    /// The rows of a replica as of one of its records, by default its commit point. None once that has moved on.
    pub fn committed_rows(
        &self,
        partition: PartitionId,
        wanted: Option<RecordId>,
    ) -> Option<(RecordId, Rows)> {
        let history = self.replicas.get(&partition)?.history.as_ref()?;
        let wanted = wanted.unwrap_or(history.commit_point());
        let is_near = history.contains(wanted) && !history.has_long_tail();
        is_near.then(|| history.pin(wanted))?.filter(|(at, _)| *at == wanted)
    }

    /// Of a partition that it leads.
    pub(crate) fn history(&self, partition: PartitionId) -> &History {
        let history = self.replicas.get(&partition).and_then(|it| it.history.as_ref());
        history.expect("a primary has a history")
    }

    #[inline]
    fn led(&mut self, partition: PartitionId) -> (&mut Leader, &mut History) {
        let replica = self.replicas.get_mut(&partition);
        let led = replica.and_then(|replica| replica.leader.as_mut().zip(replica.history.as_mut()));
        let (leader, history) = led.expect("only a primary reads and writes");
        leader.load.note_use();
        (leader, history)
    }

    /// Applies a record at once. Its barrier passes when it is durable.
    pub fn append(&mut self, partition: PartitionId, batch: impl AsRef<[u8]>) -> Barrier {
        self.dirty.push(partition);
        self.append_lazily(partition, batch)
    }

    /// For a record that nobody waits for. It is durable with the next one, or at the next tick,
    /// and so costs no fsync or packet of its own.
    pub fn append_lazily(&mut self, partition: PartitionId, batch: impl AsRef<[u8]>) -> Barrier {
        if !self.local.files.unseen_runs.is_empty() {
            self.note_unseen_runs(partition);
        }
        let clock = self.local.clock.get();
        Barrier::for_write(self.led(partition).1.apply_pending(Some(clock), batch.as_ref()))
    }

    pub fn clock(&self) -> &Clock {
        &self.local.clock
    }

    /// Returns a reading of the clock. Once the barrier has passed, the partition's records up to that
    /// reading are all durable and below the barrier's LSN. No primary will ever add another.
    pub fn close_clock(&mut self, partition: PartitionId) -> (u64, Barrier) {
        let closed = self.local.clock.tick() - 1;
        (closed, self.append(partition, Batch::new()))
    }

    /// For a read just made. Its barrier passes when everything up to `seen` is durable, and the
    /// backup has since confirmed that no other primary can exist.
    pub fn read_index(&mut self, partition: PartitionId, seen: Lsn) -> Barrier {
        self.dirty.push(partition);
        self.led(partition).0.read_barrier(seen)
    }

    #[inline]
    pub fn has_passed(&self, partition: PartitionId, barrier: Barrier) -> bool {
        let leader = self.replicas.get(&partition).and_then(|replica| replica.leader.as_ref());
        leader.is_some_and(|leader| leader.has_passed(barrier))
    }

    /// The same for many barriers, while the term that began with this epoch lasts.
    #[inline]
    pub fn barrier_judge(
        &self,
        partition: PartitionId,
        term: EpochNumber,
    ) -> Option<impl Fn(Barrier) -> bool> {
        let leader =
            self.replicas.get(&partition)?.leader.as_ref().filter(|it| it.since == term)?;
        Some(move |barrier| leader.has_passed(barrier))
    }

    /// Whether a transaction may start on this node in this partition.
    #[inline]
    pub fn accepts_work(&self, partition: PartitionId) -> bool {
        // A primary that has lost both its backup and its arbiter can commit nothing.
        let is_able = |it: &Replica| {
            !it.is_recovering() || self.inspect(|cx| it.expects_to_serve(cx).is_some())
        };
        self.replicas.get(&partition).is_some_and(|replica| replica.is_open() && is_able(replica))
    }

    /// Lets the role move now, since no transaction would be aborted by it.
    pub fn end_quiescing(&mut self, partition: PartitionId) {
        self.steer(partition, Replica::end_quiescing);
    }

    /// Postpones the switchover, for a transaction that is worth waiting for.
    pub fn postpone_switchover(&mut self, partition: PartitionId) {
        self.steer(partition, Replica::postpone_switchover);
    }

    /// Tries to start another epoch within this term.
    pub fn renew_epoch(&mut self, partition: PartitionId) {
        self.steer(partition, Replica::renew_epoch);
    }

    /// The replica may just have gone to another shard, and must not be made again here.
    fn steer(&mut self, partition: PartitionId, act: fn(&mut Replica, &mut Context)) {
        if self.replicas.contains_key(&partition) {
            self.consult(|node| node.with_replica(partition, act));
        }
    }

    /// Whether this node is being drained or is about to restart, and so may soon be stopped.
    pub fn is_leaving(&self) -> bool {
        let state = self.node().common.directory.state_of(self.local.me.node);
        state != MemberState::Active || self.planned_restart().is_some()
    }

    /// Whether the directory lists this incarnation, as a member that has not left.
    pub fn is_current_member(&self, peer: Peer) -> bool {
        self.local.cache.members.get(&peer.node) == Some(&Some(peer.incarnation))
    }

    /// While this node is at its memory limit, it keeps little log for a lost partner or for the archive.
    pub fn set_memory_short(&mut self, short: bool) {
        self.local.memory_is_short = short;
    }

    pub fn random(&mut self) -> u64 {
        self.local.rng.u64(..)
    }

    #[inline]
    pub fn count(&mut self, what: &'static str) {
        self.local.count(what);
    }

    pub fn backup_acks(&self) -> &crate::Histogram {
        &self.local.backup_acks
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        let mut all = BTreeMap::new();
        self.local
            .counts
            .values()
            .for_each(|&(what, count)| *all.entry(what).or_default() += count);
        all
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.local.routes.iter().map(Epoch::placement).collect()
    }

    /// Whether one of this shard's primaries has yet to go to another.
    pub fn has_surplus_primary(&self) -> bool {
        self.shard_count() > 1
            && self.shared.dealer.better_shard(self.local.shard, Role::Primary).is_some()
    }

    /// Its `copies` are only this shard's.
    pub fn status(&self) -> Status {
        let node = &mut *self.node();
        let cx = &node.common.with(&self.local);
        let status = |r: &Replica| r.status(cx, self.transfers.sent_bytes(r.partition));
        let mut copies: Vec<_> = self.replicas.values().filter_map(status).collect();
        copies.sort_by_key(|copy| copy.partition);
        let synced = cx.directory.cluster().is_some()
            && cx.changed_in <= cx.log.synced()
            && node.notices[cx.shard.index()].iter().all(|it| !it.follows_entry());
        let is_lacking = self.replicas.values().any(Replica::is_without_witness);
        let absent =
            |(&id, it): (_, &Replica)| Some((id, Wait::Return(it.awaited_absentee(cx.now)?)));
        let mut waits = Vec::from_iter(self.replicas.iter().filter_map(absent));
        if cx.shard == ShardId::FIRST {
            waits.extend(node.driver.iter().flat_map(|driver| driver.waits(cx)));
        }
        Status {
            waits,
            profile: cx.config.profile.clone(),
            cluster: cx.directory.cluster(),
            version: self.version(),
            partition_count: self.partition_count(),
            members: cx.members(),
            directory_digest: (synced && !cx.awaits_place() && !cx.awaits_unmarking(is_lacking))
                .then(|| cx.directory.digest()),
            copies,
            moves_wanted: node.driver.as_ref().and_then(|driver| driver.moves_wanted(cx)),
        }
    }
}
