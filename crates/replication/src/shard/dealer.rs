//! Decides which shard has each of the node's replicas, and deals a packet's frames out accordingly.
//!
//! No other node knows, and the log does not say. So the number of shards can change at any restart.

use std::sync::{RwLock, RwLockReadGuard};

use rustc_hash::FxHashMap;

use crate::control::Control;
use crate::net::packet::{Frame, split};
use crate::shard::Local;
use crate::{Malformed, NodeId, PartitionId, Recipient, ShardId};

const USUAL_PART_BYTES: usize = 1000;
/// A shard with the highest handicap is dealt no backups, unless others have one too.
pub(super) const HANDICAP_STEPS: u32 = 8;
const UNPOISONED: &str = "dealing does not panic";

/// It changes only under the node's lock, but can be read without that.
pub struct Dealer(RwLock<Table>);

struct Table {
    node: NodeId,
    owners: FxHashMap<PartitionId, (ShardId, Role)>,
    /// How many replicas each shard has, by their roles at its last tick.
    counts: Vec<[u32; 3]>,
    /// See [`strain`](super::strain).
    handicaps: Vec<u32>,
    /// How many backups each step of a handicap counts as.
    handicap_step: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    Primary,
    Backup,
    Other,
}

impl Role {
    pub fn of(local: &Local, partition: PartitionId) -> Role {
        match local.route(partition) {
            epoch if epoch.primary.node == local.me.node => Role::Primary,
            epoch if epoch.has_copy_on(local.me.node) => Role::Backup,
            _ => Role::Other,
        }
    }
}

impl Table {
    /// How many replicas a shard has in a role, and how many that take work.
    fn burden(&self, shard: ShardId, role: Role) -> (u32, u32) {
        let mut count = self.counts[shard.index()];
        count[Role::Backup as usize] += self.handicaps[shard.index()] * self.handicap_step;
        (count[role as usize], count[Role::Primary as usize] + count[Role::Backup as usize])
    }

    /// The first shard comes last, since it also has the node's messages.
    fn least_burdened(&self, among: u16, role: Role) -> ShardId {
        let shards = (0..among).rev().map(ShardId);
        shards.min_by_key(|&it| self.burden(it, role)).expect("a node has a shard")
    }

    fn remove(&mut self, partition: PartitionId) {
        if let Some((shard, role)) = self.owners.remove(&partition) {
            self.counts[shard.index()][role as usize] -= 1;
        }
    }

    fn shard_for(&self, recipient: Recipient) -> ShardId {
        match recipient {
            Recipient::Partition(id) => self.owners.get(&id).map_or(ShardId::FIRST, |it| it.0),
            Recipient::Shard(shard) if shard.index() < self.counts.len() => shard,
            Recipient::Shard(_) | Recipient::Node | Recipient::Every => ShardId::FIRST,
        }
    }
}

impl Dealer {
    pub(crate) fn new(node: NodeId, shards: usize) -> Dealer {
        Dealer(RwLock::new(Table {
            node,
            owners: FxHashMap::default(),
            counts: vec![[0; 3]; shards],
            handicaps: vec![0; shards],
            handicap_step: 0,
        }))
    }

    fn read(&self) -> RwLockReadGuard<'_, Table> {
        self.0.read().expect(UNPOISONED)
    }

    pub fn owner(&self, partition: PartitionId) -> Option<ShardId> {
        self.read().owners.get(&partition).map(|&(shard, _)| shard)
    }

    /// Splits a packet into one for each shard that it has frames for. The first shard gets those for
    /// the node, and for any partition or shard that the node does not have.
    pub fn deal(&self, packet: &[u8]) -> Result<Vec<(ShardId, Vec<u8>)>, Malformed> {
        let mut parts: Vec<(ShardId, Vec<u8>)> = Vec::new();
        self.deal_frames(packet, |shard, header, frame| {
            match parts.iter_mut().find(|(it, _)| *it == shard) {
                Some((_, part)) => part.extend_from_slice(frame),
                None => {
                    let mut part = Vec::with_capacity(packet.len().min(USUAL_PART_BYTES));
                    [header, frame].iter().for_each(|bytes| part.extend_from_slice(bytes));
                    parts.push((shard, part));
                }
            }
        })?;
        Ok(parts)
    }

    /// The same without copying. A shard's packet is the header, and then each frame that it is given.
    pub fn deal_frames(
        &self,
        packet: &[u8],
        give: impl FnMut(ShardId, &[u8], &[u8]),
    ) -> Result<(), Malformed> {
        let table = self.read();
        let count = table.counts.len() as u16;
        let shards_for = |frame: &Frame| {
            let shard = match (frame.last_stop(), frame.recipient()) {
                // One shard passes on all that is for a node, so that it stays in order and is batched.
                (Some(node), _) if node != table.node => (node.0 % u64::from(count)) as u16,
                (_, Recipient::Every) => return 0..count,
                (_, recipient) => table.shard_for(recipient).0,
            };
            shard..shard + 1
        };
        split(packet, shards_for, give)
    }

    pub(crate) fn shard_for(&self, recipient: Recipient) -> ShardId {
        self.read().shard_for(recipient)
    }

    /// A partition's shard. If it has none, it gets the one with the fewest replicas in its role.
    pub(crate) fn assign(&self, local: &Local, partition: PartitionId) -> ShardId {
        if let Some(shard) = self.owner(partition) {
            return shard;
        }
        let role = Role::of(local, partition);
        let shard = self.read().least_burdened(local.shard_count, role);
        self.reassign(partition, shard, role);
        shard
    }

    pub(crate) fn reassign(&self, partition: PartitionId, shard: ShardId, role: Role) {
        let mut table = self.0.write().expect(UNPOISONED);
        table.remove(partition);
        table.owners.insert(partition, (shard, role));
        table.counts[shard.index()][role as usize] += 1;
    }

    pub(crate) fn update_roles(&self, local: &Local, own: impl Iterator<Item = PartitionId>) {
        let table = self.read();
        let is_stale = |it: &PartitionId| table.owners[it].1 != Role::of(local, *it);
        let stale = Vec::from_iter(own.filter(is_stale));
        drop(table);
        stale.into_iter().for_each(|it| self.reassign(it, local.shard, Role::of(local, it)));
    }

    /// Where one of a shard's replicas in a role should go, if that would make the node more even.
    pub(crate) fn better_shard(&self, from: ShardId, role: Role) -> Option<ShardId> {
        let table = self.read();
        let to = table.least_burdened(table.counts.len() as u16, role);
        let (here, there) = (table.burden(from, role), table.burden(to, role));
        // A backup moves at no cost, so it also does to even out the totals.
        let evens_totals = role == Role::Backup && here.0 > there.0 && here.1 > there.1 + 1;
        (here.0 > there.0 + 1 || evens_totals).then_some(to)
    }

    pub(super) fn set_handicap(&self, shard: ShardId, handicap: u32) {
        let table = &mut *self.0.write().expect(UNPOISONED);
        table.handicaps[shard.index()] = handicap;
        let backups: u32 = table.counts.iter().map(|it| it[Role::Backup as usize]).sum();
        let siblings = table.counts.len() as u32 - 1;
        table.handicap_step = (backups.div_ceil(siblings) + 1).div_ceil(HANDICAP_STEPS);
    }

    fn release(&self, partition: PartitionId) {
        self.0.write().expect(UNPOISONED).remove(partition);
    }
}

impl Control<'_> {
    /// The shard that has the node's replica of a partition, or is to make it.
    pub fn shard_for(&self, partition: PartitionId) -> ShardId {
        self.dealer.assign(&self.cx, partition)
    }

    pub fn is_own(&self, partition: PartitionId) -> bool {
        self.shard_for(partition) == self.cx.shard
    }

    /// Lets the partitions whose replicas have gone be dealt again.
    pub fn release_vacated(&mut self) {
        // A shard that has yet to hear of an old role would take it up.
        if self.cx.vacated.is_empty() || self.notices.iter().any(|queue| !queue.is_empty()) {
            return;
        }
        // What this shard has logged about them must come before what the next one logs.
        self.cx.must_submit = true;
        for partition in self.cx.vacated.drain(..).filter(|it| !self.replicas.contains_key(it)) {
            self.dealer.release(partition);
        }
    }
}
