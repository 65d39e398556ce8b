//! What a shard does under the node's lock: the timers, and every message about epochs or members.

use std::collections::{BTreeSet, VecDeque};

use crate::archive::limit_backlogs;
use crate::cluster::directory::Delta;
use crate::cluster::placement_driver::PlacementDriver;
use crate::cluster::reports::Reports;
use crate::context::{Common, Context};
use crate::files::stock::Stocks;
use crate::log::checkpoint::Checkpointer;
use crate::message::{Message, Topic};
use crate::net::aggregation::{Aggregation, Inbound};
use crate::net::direct;
use crate::net::packet::encode;
use crate::net::relay::Relays;
use crate::net::routing::Routing;
use crate::old_disks::quarantine::Chosen;
use crate::replica::transfer::{Transfers, pace_sender};
use crate::replica::{Replica, Replicas};
use crate::shard::notices::Notice;
use crate::shard::summaries::Summaries;
use crate::timeouts::{HEARTBEAT, TICK};
use crate::{ClusterId, ClusterVersion, Dealer, Epoch, EpochState, PartitionId, Peer, Time};

const TICK_STAGGER_MICROS: u64 = 1000;

/// All that is behind the node's lock.
pub(crate) struct NodeState {
    pub common: Common,
    pub reports: Reports,
    pub driver: Option<PlacementDriver>,
    /// When the other nodes on its machine were last told that the disk has stalled.
    pub warned_at: Time,
    /// Those that each shard has yet to take.
    pub notices: Vec<VecDeque<Notice>>,
    pub summaries: Summaries,
    pub inbound: Inbound,
    /// Those that one shard has handed over, and another has yet to take.
    pub in_transit: Replicas,
    pub stocks: Stocks,
    pub relays: Relays,
    /// The latest time that any holder of the lock has had.
    pub now: Time,
    pub lock_count: u64,
}

impl NodeState {
    pub fn new(common: Common, shards: usize, now: Time) -> NodeState {
        NodeState {
            common,
            reports: Reports::default(),
            driver: None,
            warned_at: now,
            notices: vec![VecDeque::new(); shards],
            summaries: Summaries::new(shards, now),
            inbound: Inbound::default(),
            in_transit: Replicas::default(),
            stocks: Stocks::default(),
            relays: Relays::default(),
            now,
            lock_count: 0,
        }
    }
}

/// The node's state and one shard's, for the length of one operation.
pub(crate) struct Control<'a> {
    pub cx: Context<'a>,

    pub reports: &'a mut Reports,
    pub driver: &'a mut Option<PlacementDriver>,
    pub warned_at: &'a mut Time,
    pub notices: &'a mut [VecDeque<Notice>],
    pub summaries: &'a mut Summaries,
    pub inbound: &'a mut Inbound,
    pub in_transit: &'a mut Replicas,
    pub stocks: &'a mut Stocks,
    pub dealer: &'a Dealer,

    pub replicas: &'a mut Replicas,
    pub routing: &'a mut Routing,
    pub aggregation: &'a mut Aggregation,
    pub transfers: &'a mut Transfers,
    pub checkpointer: &'a mut Checkpointer,
    pub catching_up: &'a mut BTreeSet<PartitionId>,
}

impl Control<'_> {
    /// Works on a replica, which is made if there is none, and then summarizes it.
    pub fn with_replica<T>(
        &mut self,
        partition: PartitionId,
        work: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> T {
        let cx = &mut self.cx;
        let new = || Replica::new(partition, EpochState::new(cx.replicated(partition)), cx);
        let replica = self.replicas.get_or_insert_with(partition, new);
        let result = work(replica, cx);
        self.summaries.replicas.insert(partition, replica.summary());
        result
    }

    /// Learns of a chosen epoch.
    fn learn(&mut self, partition: PartitionId, epoch: Epoch) {
        if epoch.number > self.cx.route(partition).number {
            self.notify(Notice::Chosen(partition, epoch));
        }
    }

    /// Makes a replica of each partition that has nobody else left to start its recovery.
    pub fn adopt_orphans(&mut self) {
        if self.cx.directory.members().values().any(|member| member.state.is_lost()) {
            self.notify(Notice::AdoptOrphans);
        }
    }

    pub fn on_message(
        &mut self,
        from: Peer,
        cluster: Option<ClusterId>,
        version: ClusterVersion,
        message: Message,
    ) {
        let ours = self.cx.directory.cluster();
        let same_cluster = ours.is_some() && cluster == ours;
        match message {
            _ if ours.zip(cluster).is_some_and(|(ours, theirs)| ours != theirs) => {}
            Message::Ping { sent, health } => {
                self.cx.detector.set_health(from.node, health);
                self.cx.detector.lost_time.on_ping(from, sent, self.cx.local.now);
                self.on_ping(from.node, sent);
                if ours.is_none() && cluster.is_some() {
                    self.sponsor(from.node);
                }
            }
            Message::Pong { sent, disk_stall, health } => {
                self.on_pong(from, sent, disk_stall, health)
            }
            Message::ProbeDisk { stall } => self.on_probe_disk(stall),
            Message::Lossy => self.on_lossy(from.node),
            // The comparison may be waiting for a member that an operator has since forgotten.
            Message::Delta(delta)
                if !delta.replicated.is_empty() && self.cx.awaits_comparison(from.node) =>
            {
                if self.cx.quarantine.as_ref().is_some_and(|it| it.agrees_with(from.node)) {
                    self.on_delta(Delta { replicated: Vec::new(), ..delta });
                }
            }
            Message::About(_, ref topic)
                if !matches!(topic, Topic::LossOrdered(_))
                    && self.cx.awaits_comparison(from.node) => {}
            _ if self.brings_foreign_loss(&message) => {}
            Message::Delta(delta) => {
                if delta.cluster.is_some() && ours.is_none() {
                    self.adopt_version(version);
                }
                self.on_delta(delta);
            }
            _ if ours.is_none() && cluster.is_some() => self.sponsor(from.node),
            Message::Summary { summary, wants_summary } if ours.is_some() => {
                self.on_summary(from.node, &summary, wants_summary);
            }
            Message::Digest(digest) if same_cluster => self.on_digest(from.node, digest),
            Message::Report(report) if same_cluster => self.on_report(from.node, report),
            Message::Holdings(holdings) if same_cluster => self.on_holdings(from, holdings),
            Message::Delays(version, delays) if same_cluster => {
                self.on_delays(from.node, version, delays)
            }
            Message::Ranking(ranking) if same_cluster => self.on_ranking(from.node, *ranking),
            Message::MoveWaits(partition, epoch) if same_cluster => {
                if let Some(driver) = &mut self.driver {
                    driver.hear_of_wait(partition, epoch);
                }
            }
            Message::PathProbe(path_probe) => self.cx.on_path_probe(from.node, path_probe),
            Message::NoPathTo { node, owed } => {
                self.notify(Notice::NoPath { aggregator: from.node, to: node, owed })
            }
            Message::Restarting { grace } if same_cluster => self.on_restarting(from, grace),
            Message::WantReport if same_cluster => self.report_to(from.node),
            Message::Invitation { aggregator, rate } if same_cluster => {
                if self.inbound.accepts_invitation(rate) {
                    self.notify(Notice::Invited { by: from.node, aggregator });
                }
            }
            Message::About(partition, topic) if same_cluster => {
                self.on_topic(from, partition, topic)
            }
            Message::Copy(fork) if same_cluster => self.on_copy(from.node, fork),
            Message::Original if same_cluster => self.on_original(),
            Message::Compare(progress) if same_cluster => self.on_compare(from, &progress, None),
            Message::Testify(progress, chosen) if same_cluster => {
                self.on_compare(from, &progress, Some(&chosen))
            }
            Message::Compared(it) | Message::ComparedFromBehind(it, _) if same_cluster => {
                self.on_compared((from, 0), it, &Chosen::new(), None)
            }
            Message::Testified(it, chosen, testimony) if same_cluster => {
                self.on_compared((from, 0), it, &chosen, Some(testimony))
            }
            Message::TestifiedOn(disk, it, chosen, testimony) if same_cluster => {
                self.on_compared((from, disk), it, &chosen, Some(testimony))
            }
            Message::Ancestors(missed) if same_cluster => self.cx.on_ancestors(from.node, missed),
            Message::Summary { .. }
            | Message::Compare(_)
            | Message::Compared(_)
            | Message::ComparedFromBehind(..)
            | Message::Testify(..)
            | Message::Testified(..)
            | Message::TestifiedOn(..)
            | Message::WantMembers(_)
            | Message::Members(_)
            | Message::Ancestors(_)
            | Message::Copy(_)
            | Message::Rider(_)
            | Message::Half(_)
            | Message::Original
            | Message::Digest(_)
            | Message::Report(_)
            | Message::Holdings(_)
            | Message::Delays(..)
            | Message::Ranking(_)
            | Message::MoveWaits(..)
            | Message::Restarting { .. }
            | Message::WantReport
            | Message::Invitation { .. }
            | Message::Watermarks(..)
            | Message::About(..) => {}
        }
    }

    fn on_topic(&mut self, from: Peer, partition: PartitionId, topic: Topic) {
        tracing::trace!(from = %from.node, %partition, ?topic);
        if partition.index() >= self.cx.routes.len() {
            return self.cx.redirect(from.node, partition);
        }
        if let Topic::Chosen(epoch)
        | Topic::Lead { epoch, .. }
        | Topic::Handover(crate::replica::HandoverTopic::Log { epoch, .. })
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
                let replica = self.replicas.get_mut(&partition);
                replica.iter().for_each(|it| it.offer_rows(&mut self.cx, from.node));
                if replica.is_none_or(|it| it.grant_rows(&self.cx, from.node)) {
                    self.transfers.on_want(partition, from.node, base, self.cx.now)
                }
            }
            Topic::ChunkSynced { snapshot, index, load } => {
                self.transfers.on_synced(&mut self.cx, snapshot, index, load)
            }
            Topic::Pace { snapshot, bytes_per_second } => {
                self.transfers.on_pace(snapshot, bytes_per_second)
            }
            Topic::Files(topic) => self.on_file_topic(from, partition, *topic),
            topic if !self.is_own(partition) => {
                let (cluster, mut message) = (self.cx.directory.cluster(), Vec::new());
                encode(&Message::About(partition, topic), &mut message);
                let owner = self.shard_for(partition);
                self.notices[owner.index()].push_back(Notice::Forwarded { from, cluster, message });
            }
            topic => {
                match &topic {
                    Topic::Move(_) => self.cx.tick_soon(),
                    Topic::Chunk(chunk) => {
                        pace_sender(&mut self.cx, from.node, partition, chunk);
                        self.catching_up.extend(chunk.last.then_some(partition));
                    }
                    _ => {}
                }
                self.with_replica(partition, |replica, cx| replica.handle(cx, from, topic));
            }
        }
    }

    pub fn tick(&mut self) {
        let now = self.cx.now;
        self.cx.check_health(now - self.cx.tick_at);
        let rows = self.replicas.values().map(Replica::row_bytes).sum();
        self.cx.ledger.tick(self.cx.shard, rows, now);
        let is_unwanted = self.is_memory_tight() || self.checkpointer.erasure.is_shedding(now);
        let mut busy = false;
        self.replicas.retain(|&partition, replica| {
            busy |= replica.tick(&mut self.cx);
            replica.consider_retiring(&mut self.cx, is_unwanted);
            let stays = !replica.is_obsolete(&self.cx);
            if stays {
                self.summaries.replicas.insert(partition, replica.summary());
            } else {
                self.summaries.replicas.remove(&partition);
                self.cx.vacated.push(partition);
            }
            stays
        });
        self.cx.all_take_writes = self.replicas.values().all(Replica::takes_writes);
        self.release_vacated();
        limit_backlogs(&mut self.cx, self.replicas, self.summaries);
        busy |= self.tick_files();
        busy |= self.even_out();
        busy |= self.spread_route_news();
        if self.summary_of(PartitionId::SYSTEM).is_some_and(|system| system.leads) {
            busy |= self
                .driver
                .get_or_insert_with(|| PlacementDriver::new(&mut self.cx))
                .tick(&mut self.cx);
        } else {
            *self.driver = None;
        }
        self.gossip();
        self.cx.end_planned_graces();
        self.announce_restart();
        self.warn_of_stall();
        self.routing.expire(self.cx.detector.callers_pause(), now);
        self.cx.relays.retain(|_, relay| now < relay.until);
        self.aggregation.tick(&mut self.cx);
        self.inbound.tick(&mut self.cx, self.aggregation);
        direct::tick(&mut self.cx, self.replicas);
        // Only the old writes tell a restart which incarnations are unlinked, and its recovery needs that.
        let needs_old_writes = !self.cx.unlinked.is_empty()
            && (self.summaries.replicas.keys().flat_map(|&it| self.cx.replicated(it).peers()))
                .any(|peer| self.cx.unlinked.contains(&peer.incarnation));
        if self.cx.directory.cluster().is_some() && !needs_old_writes {
            self.checkpointer.consider(&mut self.cx, self.replicas, self.transfers, self.summaries);
            self.in_transit.values().for_each(|it| self.cx.log.keep_also_from(it.redo_point));
        }
        self.summarize_hearing();
        let nodes = self.cx.cache.present;
        self.cx.detector.set_cluster_size(nodes);
        let heard_at = |node| self.summaries.heard_at(self.cx.local, node);
        for node in self.cx.detector.tick(now, heard_at) {
            self.cx.send(node, &Message::Ping { sent: now, health: self.cx.monitor.health() });
            self.cx.consider_path_probe(node);
        }
        let beat = HEARTBEAT.as_micros() as u64;
        let hurried = busy || self.cx.detector.is_decision_near(now);
        // Shards that ticked together would all stand still, in a queue for the node's lock.
        let offset = TICK_STAGGER_MICROS * u64::from(self.cx.shard.0) % beat;
        let next_beat = Time((now.0 + beat - offset) / beat * beat + offset);
        self.cx.tick_at = if hurried { now + TICK } else { next_beat };
        self.cx.ticked_at = now;
    }
}
