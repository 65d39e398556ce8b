//! Decides which shard has each of the node's replicas, and deals a packet's frames out accordingly.
//!
//! No other node knows, and the log does not say. So the number of shards can change at any restart.

use std::sync::{RwLock, RwLockReadGuard};

use rustc_hash::FxHashMap;

use crate::control::Control;
use crate::net::packet::split;
use crate::shard::Local;
use crate::{ClusterVersion, Malformed, NodeId, PartitionId, Recipient, ShardId};

const UNPOISONED: &str = "dealing does not panic";

/// It changes only under the node's lock, but can be read without that.
pub struct Dealer(RwLock<Table>);

struct Table {
    node: NodeId,
    owners: FxHashMap<PartitionId, (ShardId, Role)>,
    /// How many replicas each shard has, by the role that they were dealt in.
    counts: Vec<[u32; 3]>,
}

#[derive(Clone, Copy)]
enum Role {
    Primary,
    Backup,
    Other,
}

impl Table {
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
        let table = self.read();
        let count = table.counts.len() as u16;
        split(packet, |frame| {
            let shard = match (frame.last_stop(), frame.recipient()) {
                // One shard passes on all that is for a node, so that it stays in order and is batched.
                (Some(node), _) if node != table.node => (node.0 % u64::from(count)) as u16,
                (_, Recipient::Every) => return 0..count,
                (_, recipient) => table.shard_for(recipient).0,
            };
            shard..shard + 1
        })
    }

    pub(crate) fn shard_for(&self, recipient: Recipient) -> ShardId {
        self.read().shard_for(recipient)
    }

    /// A partition's shard. If it has none, it gets the one with the fewest replicas in its role.
    pub(crate) fn assign(&self, local: &Local, partition: PartitionId) -> ShardId {
        if let Some(shard) = self.owner(partition) {
            return shard;
        }
        let role = match local.route(partition) {
            epoch if epoch.primary.node == local.me.node => Role::Primary,
            epoch if epoch.has_copy_on(local.me.node) => Role::Backup,
            _ => Role::Other,
        };
        let Table { owners, counts, .. } = &mut *self.0.write().expect(UNPOISONED);
        // Until then the layer above cannot say which partition a frame is for.
        let usable = if local.version() >= ClusterVersion::RELEASE_0_4 { counts.len() } else { 1 };
        // The first shard comes last, since it also has the node's messages.
        let candidates = counts[..usable].iter_mut().enumerate().rev();
        let (index, count) = candidates
            .min_by_key(|(_, count)| (count[role as usize], count.iter().sum::<u32>()))
            .expect("a node has a shard");
        count[role as usize] += 1;
        let shard = ShardId(index as u16);
        owners.insert(partition, (shard, role));
        shard
    }

    fn release(&self, partition: PartitionId) {
        let Table { owners, counts, .. } = &mut *self.0.write().expect(UNPOISONED);
        if let Some((shard, role)) = owners.remove(&partition) {
            counts[shard.index()][role as usize] -= 1;
        }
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
