//! How a change to the node's state reaches the routes and replicas of each shard.
//!
//! A shard takes its notices in order, before it does anything about epochs or members. Until then it
//! is as if the packet that brought the news were still on its way.

use std::sync::Arc;
use std::time::Duration;

use crate::cluster::directory::Delta;
use crate::cluster::ranking::Ranking;
use crate::control::Control;
use crate::replica::Replica;
use crate::shard::summaries::ReplicaSummary;
use crate::timeouts::{FAILOVER, LATE};
use crate::{
    ClusterId, ClusterVersion, Epoch, EpochNumber, Event, NodeId, PartitionId, Peer, Time,
};

#[derive(Clone)]
pub(crate) enum Notice {
    Chosen(PartitionId, Epoch),
    /// What was new to the directory, and whether this node must send nothing until that is fsynced.
    Merged {
        new: Arc<Delta>,
        is_joining: bool,
    },
    Version(ClusterVersion),
    Forked(ClusterId),
    Ranked(Arc<Ranking>),
    Connected(Peer),
    LinkBroken(NodeId),
    /// These two are for every shard, since each sends through aggregators by itself.
    Invited {
        by: NodeId,
        aggregator: NodeId,
    },
    NoPath {
        aggregator: NodeId,
        to: NodeId,
        owed: Duration,
    },
    /// A report is due, this long after the last.
    SampleLoads(Duration),
    /// Some member is lost, so a partition may have nobody else left to start its recovery.
    AdoptOrphans,
    /// For the shards whose timers are late: a ping's sender and time. The last of them answers.
    Ping(Arc<(NodeId, Time)>),
    /// For one shard: a replica that is in transit to it.
    HandedOver(PartitionId),
    /// For one shard: an encoded message that was dealt before its partition was.
    Forwarded {
        from: Peer,
        cluster: Option<ClusterId>,
        message: Vec<u8>,
    },
}

impl Notice {
    pub fn may_give_role(&self) -> bool {
        match self {
            Notice::Chosen(..)
            | Notice::Merged { .. }
            | Notice::AdoptOrphans
            | Notice::Forwarded { .. } => true,
            Notice::Version(_)
            | Notice::Forked(_)
            | Notice::Ranked(_)
            | Notice::Connected(_)
            | Notice::LinkBroken(_)
            | Notice::Invited { .. }
            | Notice::NoPath { .. }
            | Notice::SampleLoads(_)
            | Notice::Ping(_)
            | Notice::HandedOver(_) => false,
        }
    }

    /// Whether it tells of something that has been logged.
    pub fn follows_entry(&self) -> bool {
        matches!(self, Notice::Merged { .. } | Notice::Version(_) | Notice::Forked(_))
    }
}

impl Control<'_> {
    /// Leaves a notice for every shard. This one takes it at once.
    pub fn notify(&mut self, notice: Notice) {
        self.notices.iter_mut().for_each(|queue| queue.push_back(notice.clone()));
        self.take_notices();
    }

    pub fn take_notices(&mut self) {
        while let Some(notice) = self.notices[self.cx.shard.index()].pop_front() {
            match notice {
                Notice::Chosen(partition, epoch) => self.reroute(partition, epoch),
                Notice::Merged { new, is_joining } => {
                    self.cx.follow_node_entry();
                    if is_joining {
                        self.cx.joined_in = self.cx.changed_in;
                    }
                    self.on_merged(&new);
                }
                Notice::Version(version) => {
                    self.cx.outbox.version = version;
                    self.cx.log.set_version(version);
                    self.cx.follow_node_entry();
                    self.cx.tick_soon();
                }
                Notice::Forked(cluster) => {
                    self.cx.outbox.cluster = Some(cluster);
                    self.cx.follow_node_entry();
                }
                Notice::Ranked(ranking) => {
                    if ranking.oracle_seat != self.cx.ranking.oracle_seat {
                        self.cx.local.reseatings.note(self.cx.local.now);
                    }
                    self.cx.ranking = ranking;
                }
                Notice::Connected(peer) => {
                    *self.routing.connections.entry(peer.node).or_default() += 1;
                    self.replicas.values_mut().for_each(|it| it.on_connection(&mut self.cx, peer));
                }
                Notice::LinkBroken(node) => {
                    self.aggregation.on_broken(node);
                    self.routing.suspect_loss(node, self.cx.now + FAILOVER);
                    self.cx.tick_soon();
                }
                Notice::Invited { by, aggregator } => {
                    self.aggregation.on_invitation(&self.cx, by, aggregator);
                    self.cx.tick_soon();
                }
                Notice::NoPath { aggregator, to, owed } => {
                    if self.aggregation.on_no_path(&mut self.cx, aggregator, to, owed) {
                        self.routing.suspect_loss(to, self.cx.now + 2 * LATE);
                    }
                }
                Notice::SampleLoads(elapsed) => self.sample_loads(elapsed),
                Notice::AdoptOrphans => {
                    for partition in self.cx.partitions() {
                        if self.cx.must_recover(&self.cx.route(partition)) && self.is_own(partition)
                        {
                            self.with_replica(partition, |_, _| {});
                        }
                    }
                }
                Notice::Ping(ping) => self.answer_if_last(ping),
                Notice::HandedOver(partition) => self.take_over(partition),
                Notice::Forwarded { from, cluster, message } => {
                    let message = postcard::from_bytes(&message).expect("this node encoded it");
                    self.on_message(from, cluster, self.cx.version(), message);
                }
            }
        }
    }

    fn on_merged(&mut self, new: &Delta) {
        self.cx.cache.merge(new);
        if new.cluster.is_some() {
            self.cx.outbox.cluster = new.cluster;
            self.cx.routes = new.replicated.iter().map(|&(_, epoch)| epoch).collect();
            self.take_up_roles();
        }
        for &(partition, epoch) in &new.replicated {
            if partition.index() == self.cx.routes.len() {
                self.cx.routes.push(epoch);
                self.cx.events.push_back(Event::Rerouted(partition));
                self.take_up_role(partition);
            }
            if self.replicas.contains_key(&partition) {
                self.with_replica(partition, |replica, _| replica.epoch_state.advance_to(epoch));
            }
            self.reroute(partition, epoch);
        }
        self.cx.tick_soon();
    }

    fn reroute(&mut self, partition: PartitionId, epoch: Epoch) {
        let known = self.cx.route(partition);
        if epoch.number <= known.number {
            return;
        }
        tracing::debug!(%partition, ?epoch, "epoch chosen");
        if let Some(ReplicaSummary { epoch_state, .. }) = self.summary_of(partition) {
            let replaced = epoch_state.replaced_by(epoch).chain([known]);
            replaced.for_each(|it| self.cx.directory.remember(partition, it));
        }
        self.cx.routes[partition.index()] = epoch;
        let is_named = epoch.nodes().any(|node| node == self.cx.me.node);
        if self.replicas.contains_key(&partition) || is_named && self.is_own(partition) {
            self.with_replica(partition, Replica::enter);
            self.cx.tick_soon();
        }
        self.answer_askers(partition);
        if epoch.primary != known.primary {
            if epoch.primary == self.cx.me
                && !epoch.has_copy_on(known.primary.node)
                && self.is_own(partition)
            {
                self.note_takeover(partition);
            }
            self.aggregation.on_primary_change(&self.cx, known.primary.node, epoch.primary.node);
            self.routing.suspect_loss(epoch.primary.node, self.cx.now + 2 * LATE);
            self.cx.events.push_back(Event::Rerouted(partition));
        } else if epoch.peers().eq(known.peers()) {
            // It has probably changed shards.
            self.cx.events.push_back(Event::Rerouted(partition));
        }
    }

    /// Makes a replica wherever the directory gives this node a role. Only the incarnations that
    /// its first epoch names start with empty rows; any other has to get them from its partner.
    pub fn take_up_roles(&mut self) {
        self.cx.partitions().for_each(|partition| self.take_up_role(partition));
    }

    /// Only when this incarnation first hears of the partition.
    pub fn take_up_role(&mut self, partition: PartitionId) {
        let epoch = self.cx.route(partition);
        if epoch.has_copy_on(self.cx.me.node) && self.is_own(partition) {
            self.with_replica(partition, |replica, cx| {
                if epoch.number == EpochNumber(1) && epoch.copies().any(|peer| peer == cx.me) {
                    if epoch.is_birth() {
                        cx.count("partition_born");
                    }
                    replica.open_empty_copy(cx, epoch.inherits);
                    replica.enter(cx);
                }
            });
        }
    }
}
