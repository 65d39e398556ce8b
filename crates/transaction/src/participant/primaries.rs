//! The partitions that a shard leads, which every message about one must find.

use std::ops::Index;

use shardline_replication::PartitionId;

use super::primary::Primary;

#[derive(Default)]
pub(crate) struct Primaries {
    #[expect(clippy::vec_box, reason = "a primary is large, and they come and go")]
    all: Vec<Box<Primary>>,
    /// Where each partition is among those. That is beyond them if it is not led here.
    places: Vec<u32>,
}

impl Primaries {
    #[inline(always)]
    pub fn get(&self, partition: &PartitionId) -> Option<&Primary> {
        self.all.get(*self.places.get(partition.0 as usize)? as usize).map(|it| &**it)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, partition: &PartitionId) -> Option<&mut Primary> {
        self.all.get_mut(*self.places.get(partition.0 as usize)? as usize).map(|it| &mut **it)
    }

    pub fn contains_key(&self, partition: &PartitionId) -> bool {
        self.get(partition).is_some()
    }

    pub fn insert(&mut self, primary: Box<Primary>) {
        let index = primary.partition.0 as usize;
        self.remove(&primary.partition);
        self.places.resize(self.places.len().max(index + 1), u32::MAX);
        self.places[index] = self.all.len() as u32;
        self.all.push(primary);
    }

    pub fn remove(&mut self, partition: &PartitionId) -> Option<Box<Primary>> {
        self.get(partition)?;
        let (place, last) = (self.places[partition.0 as usize], self.all.last()?.partition);
        self.places[last.0 as usize] = place;
        self.places[partition.0 as usize] = u32::MAX;
        Some(self.all.swap_remove(place as usize))
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &PartitionId> + Clone {
        self.values().map(|it| &it.partition)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (PartitionId, &mut Primary)> {
        self.values_mut().map(|it| (it.partition, it))
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &Primary> + Clone {
        self.all.iter().map(|it| &**it)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Primary> {
        self.all.iter_mut().map(|it| &mut **it)
    }
}

impl Index<&PartitionId> for Primaries {
    type Output = Primary;

    fn index(&self, partition: &PartitionId) -> &Primary {
        self.get(partition).expect("it leads the partition")
    }
}
