//! A map from partitions, which nearly every message must look into. It hashes nothing.

use std::ops::Index;

use crate::PartitionId;

pub struct ByPartition<T> {
    /// Boxed, since the values are large, and come and go.
    all: Vec<(PartitionId, Box<T>)>,
    /// Where each partition is among those. That is beyond them if it is absent.
    places: Vec<u32>,
}

impl<T> Default for ByPartition<T> {
    fn default() -> Self {
        ByPartition { all: Vec::new(), places: Vec::new() }
    }
}

impl<T> ByPartition<T> {
    #[inline(always)]
    pub fn get(&self, partition: &PartitionId) -> Option<&T> {
        self.all.get(*self.places.get(partition.index())? as usize).map(|it| &*it.1)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, partition: &PartitionId) -> Option<&mut T> {
        self.all.get_mut(*self.places.get(partition.index())? as usize).map(|it| &mut *it.1)
    }

    #[inline(always)]
    pub fn contains_key(&self, partition: &PartitionId) -> bool {
        self.get(partition).is_some()
    }

    pub fn insert(&mut self, partition: PartitionId, value: T) {
        self.remove(&partition);
        self.places.resize(self.places.len().max(partition.index() + 1), u32::MAX);
        self.places[partition.index()] = self.all.len() as u32;
        self.all.push((partition, Box::new(value)));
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
        self.get(partition)?;
        let (place, last) = (self.places[partition.index()], self.all.last()?.0);
        self.places[last.index()] = place;
        self.places[partition.index()] = u32::MAX;
        Some(*self.all.swap_remove(place as usize).1)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&PartitionId, &mut T) -> bool) {
        for place in (0..self.all.len()).rev() {
            let (partition, ref mut value) = self.all[place];
            if !keep(&partition, value) {
                self.remove(&partition);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PartitionId, &T)> + Clone {
        self.all.iter().map(|(partition, it)| (partition, &**it))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (PartitionId, &mut T)> {
        self.all.iter_mut().map(|(partition, it)| (*partition, &mut **it))
    }

    pub fn keys(&self) -> impl Iterator<Item = &PartitionId> + Clone {
        self.all.iter().map(|it| &it.0)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        self.all.iter().map(|it| &*it.1)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.all.iter_mut().map(|it| &mut *it.1)
    }
}

impl<T> Index<&PartitionId> for ByPartition<T> {
    type Output = T;

    fn index(&self, partition: &PartitionId) -> &T {
        self.get(partition).expect("the partition is here")
    }
}
