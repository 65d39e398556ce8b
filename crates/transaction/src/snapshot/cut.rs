//! A cut as its readers know it: where each partition's pin is, and where its [spare](super::spare) is.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{Address, PartitionId, Peer, ShardId};

use super::{CutId, Pins};
use crate::message::encode;

type Places = FxHashMap<PartitionId, Address>;

/// All of a shard's attempts that read it share one.
pub(crate) struct Cut {
    pub id: CutId,
    pins: RefCell<Places>,
    /// None until they have been asked for.
    spares: RefCell<Option<Places>>,
}

/// Since cluster version 4 it is followed by the pins' shards, unless all are first shards. Since
/// version 6, those may be followed by the spares.
#[derive(Deserialize, Serialize)]
struct ExportedCut {
    id: CutId,
    holders: Vec<Peer>,
    pins: FxHashMap<PartitionId, Peer>,
}

impl Cut {
    pub fn new(id: CutId, pins: &Pins) -> Cut {
        let pins = pins.iter().flat_map(|(holder, all)| all.iter().map(|&it| (it, *holder)));
        Cut { id, pins: RefCell::new(pins.collect()), spares: RefCell::default() }
    }

    pub fn export(&self) -> Vec<u8> {
        let (places, spares) = (self.pins.borrow(), self.spares.borrow());
        let mut holders = Vec::from_iter(self.holders().into_iter().map(|it| it.peer));
        holders.dedup();
        let pins = places.iter().map(|(&partition, at)| (partition, at.peer)).collect();
        let shards = Vec::from_iter(places.iter().map(|(&partition, at)| (partition, at.shard)));
        let exported = ExportedCut { id: self.id, holders, pins };
        match &*spares {
            Some(spares) => encode(&(exported, shards, spares)),
            None if shards.iter().all(|it| it.1 == ShardId::FIRST) => encode(&exported),
            None => encode(&(exported, shards)),
        }
    }

    pub fn import(bytes: &[u8]) -> Option<Cut> {
        let (ExportedCut { id, pins, .. }, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (shards, rest): (FxHashMap<PartitionId, ShardId>, _) = match rest {
            [] => (FxHashMap::default(), rest),
            _ => postcard::take_from_bytes(rest).ok()?,
        };
        let shard_of = |partition| shards.get(&partition).copied().unwrap_or(ShardId::FIRST);
        let pins = pins.into_iter().map(|(it, peer)| (it, Address { peer, shard: shard_of(it) }));
        let spares = RefCell::new(postcard::from_bytes(rest).ok());
        Some(Cut { id, pins: RefCell::new(pins.collect()), spares })
    }

    pub fn holder_of(&self, partition: PartitionId) -> Option<Address> {
        self.pins.borrow().get(&partition).copied()
    }

    pub fn oldest_partition(&self) -> Option<PartitionId> {
        self.pins.borrow().keys().copied().min()
    }

    fn places(&self) -> Vec<(PartitionId, Address)> {
        let (pins, spares) = (self.pins.borrow(), self.spares.borrow());
        pins.iter().chain(spares.iter().flatten()).map(|(&it, &at)| (it, at)).collect()
    }

    /// With those of the spares.
    pub fn holders(&self) -> BTreeSet<Address> {
        self.places().into_iter().map(|it| it.1).collect()
    }

    pub fn partition_at(&self, holder: Address) -> Option<PartitionId> {
        self.places().into_iter().find(|it| it.1 == holder).map(|it| it.0)
    }

    pub fn has_sought_spares(&self) -> bool {
        self.spares.borrow().is_some()
    }

    /// Unless it has some.
    pub fn set_spares(&self, spares: Option<Places>) {
        let own = &mut *self.spares.borrow_mut();
        *own = own.take().or(spares);
    }

    pub fn into_spares(self) -> Option<Places> {
        self.spares.into_inner()
    }

    /// Swaps the pins on the `lost` nodes with their spares. Returns whether a partition is now read from another.
    pub fn turn_to_spares(&self, partition: PartitionId, lost: &[Peer]) -> bool {
        let (pins, spares) = (&mut *self.pins.borrow_mut(), &mut *self.spares.borrow_mut());
        for (partition, spare) in spares.iter_mut().flatten() {
            if let Some(pin) = pins.get_mut(partition)
                && lost.contains(&pin.peer)
                && !lost.contains(&spare.peer)
            {
                std::mem::swap(pin, spare);
            }
        }
        pins.get(&partition).is_some_and(|it| !lost.contains(&it.peer))
    }

    pub fn pins(&self) -> Places {
        self.pins.borrow().clone()
    }
}
