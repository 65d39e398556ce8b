//! Keeps a node's primaries and backups spread evenly over its shards, by handing replicas over.
//!
//! No row is copied and no other node takes part. A backup goes as it is. A primary first ends its
//! term by a switchover to itself, since the layer above keeps a term's locks in one shard. It goes
//! while the next epoch is being chosen, or else stays and is tried again.

use std::cmp::Reverse;

use super::dealer::Role;
use super::notices::Notice;
use super::summaries::Summaries;
use crate::control::Control;
use crate::replica::Replica;
use crate::{Event, PartitionId, Replication, ShardId};

impl Control<'_> {
    /// At each tick. Returns whether a handover is under way.
    pub fn even_out(&mut self) -> bool {
        if self.cx.shard_count == 1 {
            return false;
        }
        self.dealer.update_roles(&self.cx, self.replicas.keys().copied());
        let outgoing = self.cx.outgoing.and_then(|it| self.replicas.get(&it));
        if outgoing.is_some_and(Replica::is_ending_term) {
            return true;
        }
        self.cx.outgoing = self.surplus(Role::Primary).or_else(|| self.too_busy());
        if let Some(partition) = self.cx.outgoing {
            self.with_replica(partition, Replica::end_term);
            return true;
        }
        self.surplus(Role::Backup)
            .is_some_and(|partition| self.hand_over_surplus(partition, Role::Backup))
    }

    fn movable(&self, role: Role) -> impl Iterator<Item = &Replica> {
        let steady = self.replicas.values().filter(|it| it.is_steady(&self.cx));
        let free = steady.filter(|it| !self.checkpointer.is_writing(it.partition));
        free.filter(move |it| Role::of(&self.cx, it.partition) == role)
    }

    /// See [`relief`](super::relief).
    fn too_busy(&mut self) -> Option<PartitionId> {
        let (partition, _) = self.summaries.relief.due(self.cx.now)?;
        if self.checkpointer.is_writing(partition) {
            self.summaries.relief.restart(self.cx.now);
        }
        self.movable(Role::Primary).map(|it| it.partition).find(|&it| it == partition)
    }

    /// The least busy, since a primary pauses, and the system partition last of all.
    fn surplus(&self, role: Role) -> Option<PartitionId> {
        self.dealer.better_shard(self.cx.shard, role)?;
        let rank = |it: &&Replica| {
            // Loads keep changing, and another primary would begin the wait for transactions anew.
            let has_waited = self.cx.outgoing == Some(it.partition);
            (it.partition != PartitionId::SYSTEM, has_waited, Reverse(it.load()), it.partition)
        };
        self.movable(role).max_by_key(rank).map(|it| it.partition)
    }

    fn hand_over_outgoing(&mut self, partition: PartitionId) -> bool {
        let due = self.summaries.relief.due(self.cx.now);
        let Some((_, to)) = due.filter(|&(it, to)| it == partition && to != self.cx.shard) else {
            return self.hand_over_surplus(partition, Role::Primary);
        };
        let has_gone = self.hand_over(partition, Role::Primary, to);
        if has_gone {
            let Summaries { loads, relief, .. } = &mut *self.summaries;
            relief.note_move(partition, loads, self.cx.now);
            self.cx.count("busy_primary_changed_shards");
        }
        has_gone
    }

    fn hand_over_surplus(&mut self, partition: PartitionId, role: Role) -> bool {
        self.dealer
            .better_shard(self.cx.shard, role)
            .is_some_and(|to| self.hand_over(partition, role, to))
    }

    fn hand_over(&mut self, partition: PartitionId, role: Role, to: ShardId) -> bool {
        // One that has yet to hear of an earlier epoch would make a second replica for it.
        if self.notices[to.index()].iter().any(Notice::may_give_role) {
            return false;
        }
        // Two shards' checkpoints of it must not interleave. To abandon this one could keep the log long.
        if self.checkpointer.is_writing(partition) {
            return false;
        }
        let replica = self.replicas.remove(&partition).expect("it was just seen");
        self.summaries.replicas.insert(partition, replica.summary());
        self.in_transit.insert(partition, replica);

        self.cx.vacated.retain(|&it| it != partition);
        // What this shard has logged about it must come before what the next one logs.
        self.cx.must_submit = true;
        self.dealer.reassign(partition, to, role);
        self.notices[to.index()].push_back(Notice::HandedOver(partition));
        self.cx.count(if role == Role::Primary {
            "primary_changed_shards"
        } else {
            "backup_changed_shards"
        });
        tracing::debug!(%partition, from = %self.cx.shard, %to, "replica handed over");
        true
    }

    pub(super) fn take_over(&mut self, partition: PartitionId) {
        let replica = self.in_transit.remove(&partition).expect("a notice has its replica");
        self.cx.log.keep_also_from(replica.redo_point);
        // Its last records may not be fsynced yet, and this shard must not say that they are.
        self.cx.follow_node_entry();
        self.replicas.insert(partition, replica);
        self.cx.events.push_back(Event::ChangedShards(partition));
        self.cx.tick_soon();
    }
}

impl Replication {
    /// Hands a steady backup to another shard though the node is even, so that a test can choose the
    /// moment. Returns whether it has.
    pub fn hand_over_backup(&mut self, partition: PartitionId, to: ShardId) -> bool {
        self.control(|node| {
            to != node.cx.shard
                && to.0 < node.cx.shard_count
                && node.replicas.get(&partition).is_some_and(|it| it.is_steady(&node.cx))
                && Role::of(&node.cx, partition) == Role::Backup
                && node.hand_over(partition, Role::Backup, to)
        })
    }

    /// In each turn, since the next term may begin before the next tick.
    #[inline]
    pub(crate) fn hand_over_primary(&mut self) {
        let is_due = |replica: Option<&Replica>| replica.is_some_and(Replica::is_between_terms);
        if let Some(partition) = self.local.outgoing
            && is_due(self.replicas.get(&partition))
        {
            self.control(|node| {
                is_due(node.replicas.get(&partition)) && node.hand_over_outgoing(partition)
            });
        }
    }
}
