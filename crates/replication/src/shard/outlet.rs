//! Sends this layer's messages, at once or after an fsync. It is all that log shipping is given.

use std::ops::{Deref, DerefMut};

use crate::cluster::directory::Delta;
use crate::log::run::RecordRun;
use crate::message::{Message, Topic};
use crate::net::packet::{Kind, encode};
use crate::old_disks::quarantine::Quarantine;
use crate::shard::Local;
use crate::{EpochNumber, NodeId, PartitionId};

/// More than Ethernet's usual MTU.
const LARGE_PACKET_BYTES: usize = 1600;

pub(crate) struct Outlet<'a> {
    local: &'a mut Local,
    gate: Option<&'a mut Quarantine>,
}

impl<'a> Outlet<'a> {
    /// A node that is in quarantine must pass its gate.
    pub fn new(local: &'a mut Local, gate: Option<&'a mut Quarantine>) -> Outlet<'a> {
        Outlet { local, gate }
    }

    /// Tells a node which epoch of a known partition is chosen.
    pub fn tell_route(&mut self, to: NodeId, partition: PartitionId) {
        self.tell(to, partition, Topic::Chosen(Box::new(self.routes[partition.index()])));
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        if to != self.me.node && self.gate.as_mut().is_some_and(|it| it.withholds(to, message)) {
            return;
        }
        match self.faster_relay(to).filter(|_| self.is_urgent(to, message)) {
            Some(via) => self.relay(via, to, None, message),
            None => self.outbox.push(to, Kind::Replication, |packet| {
                encode(message, packet);
                // A node whose large packets are dropped must not win a failover with small ones.
                if matches!(message, Message::About(_, Topic::Propose { .. })) {
                    packet.resize(packet.len().max(LARGE_PACKET_BYTES), 0);
                }
            }),
        }
    }

    #[inline(always)]
    pub fn send_run(
        &mut self,
        to: NodeId,
        partition: PartitionId,
        epoch: EpochNumber,
        run: RecordRun,
    ) {
        let shard = self.shard;
        if self.gate.is_some() || !self.relays.is_empty() {
            self.tell(to, partition, Topic::Run { epoch, shard, run });
        } else {
            self.outbox.push(to, Kind::Replication, |packet| {
                Message::encode_run((partition, epoch, shard, run), packet)
            });
        }
    }

    /// Snapshots and a learner's backlog are not latency-critical, and would congest a relay's links too.
    /// The archive's records take the way of their snapshot, whose last chunk must not overtake them.
    fn is_urgent(&self, to: NodeId, message: &Message) -> bool {
        match message {
            Message::About(partition, Topic::Lead { .. } | Topic::Run { .. }) => {
                self.route(*partition).has_copy_on(to)
            }
            Message::About(_, topic) => {
                !matches!(topic, Topic::Backlog(..) | Topic::Chunk(_) | Topic::Files(_))
            }
            Message::Watermarks(..) => true,
            _ => false,
        }
    }

    pub fn tell(&mut self, to: NodeId, partition: PartitionId, topic: Topic) {
        self.send(to, &Message::About(partition, topic));
    }

    /// Sends once everything that has been appended to the log so far is fsynced.
    pub fn tell_when_synced(&mut self, to: NodeId, partition: PartitionId, topic: Topic<'static>) {
        let write = self.log.horizon();
        self.gated.push_back((write, to, Message::About(partition, topic)));
        self.release_gated();
    }

    pub fn release_gated(&mut self) {
        let synced = self.log.synced();
        while let Some((_, to, message)) = self.gated.pop_front_if(|(write, ..)| *write <= synced) {
            self.send(to, &message);
        }
    }

    /// Tells the placement driver and some others, this node among them, of a change to the
    /// directory.
    pub fn announce(&mut self, delta: Delta, others: impl Iterator<Item = NodeId>) {
        let driver = self.route(PartitionId::SYSTEM).primary.node;
        let message = Message::Delta(delta);
        others.chain([driver]).for_each(|node| self.send(node, &message));
    }
}

impl Deref for Outlet<'_> {
    type Target = Local;

    fn deref(&self) -> &Local {
        self.local
    }
}

impl DerefMut for Outlet<'_> {
    fn deref_mut(&mut self) -> &mut Local {
        self.local
    }
}
