//! A map from partitions, which nearly every message must look into. It hashes nothing.

use std::ops::Index;

use crate::PartitionId;

pub struct ByPartition<T> {
    values: Vec<Option<Box<T>>>,
    /// Those that have one, in order. A shard of a large cluster has few of them.
    partitions: Vec<PartitionId>,
}

impl<T> Default for ByPartition<T> {
    fn default() -> Self {
        ByPartition { values: Vec::new(), partitions: Vec::new() }
    }
}

impl<T> ByPartition<T> {
    #[inline(always)]
    pub fn get(&self, partition: &PartitionId) -> Option<&T> {
        self.values.get(partition.index())?.as_deref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, partition: &PartitionId) -> Option<&mut T> {
        self.values.get_mut(partition.index())?.as_deref_mut()
    }

    #[inline(always)]
    pub fn contains_key(&self, partition: &PartitionId) -> bool {
        self.get(partition).is_some()
    }

    pub fn insert(&mut self, partition: PartitionId, value: T) {
        self.values.resize_with(self.values.len().max(partition.index() + 1), || None);
        self.values[partition.index()] = Some(Box::new(value));
        if let Err(rank) = self.partitions.binary_search(&partition) {
            self.partitions.insert(rank, partition);
        }
    }

    pub fn get_or_insert_with(
        &mut self,
        partition: PartitionId,
        new: impl FnOnce() -> T,
    ) -> &mut T {
        if !self.contains_key(&partition) {
            self.insert(partition, new());
        }
        self.get_mut(&partition).expect("it was just seen")
    }

    pub fn remove(&mut self, partition: &PartitionId) -> Option<T> {
        self.partitions.remove(self.partitions.binary_search(partition).ok()?);
        self.values[partition.index()].take().map(|it| *it)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&PartitionId, &mut T) -> bool) {
        self.partitions.retain(|partition| {
            let value = &mut self.values[partition.index()];
            value.take_if(|it| !keep(partition, it)).is_none()
        });
    }

    pub fn len(&self) -> usize {
        self.partitions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PartitionId, &T)> + Clone {
        self.partitions.iter().map(|partition| (partition, &self[partition]))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (PartitionId, &mut T)> {
        let (mut rest, mut passed) = (self.values.iter_mut(), 0);
        self.partitions.iter().filter_map(move |&partition| {
            let skipped = partition.index() - std::mem::replace(&mut passed, partition.index() + 1);
            Some((partition, rest.nth(skipped)?.as_deref_mut()?))
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = &PartitionId> + Clone {
        self.partitions.iter()
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        self.partitions.iter().map(|partition| &self[partition])
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, it)| it)
    }
}

impl<T> Index<&PartitionId> for ByPartition<T> {
    type Output = T;

    fn index(&self, partition: &PartitionId) -> &T {
        self.get(partition).expect("the partition is here")
    }
}
