//! Passes on the first epochs that went on without a lost node, to the nodes that have missed them.
//!
//! Those are where a rehearsal of `cluster forget` parts from the real history. Later epochs inherit from
//! them, and so fit both. A disk that knew only of the later ones would pass its quarantine.
//!
//! A node that joins beside a single peer is given every ancestor, since no second peer could disown it.

use std::collections::BTreeSet;

use crate::cluster::directory::Delta;
use crate::context::Context;
use crate::epoch::recovery::spans_a_lost_node;
use crate::log::Entry;
use crate::message::Message;
use crate::old_disks::quarantine::{Comparison, Progresses};
use crate::{Ancestor, ClusterVersion, EpochNumber, NodeId, PartitionId, Progress};

impl Context<'_> {
    /// Sends a part of the directory, and then the partings that its epochs come after.
    pub fn send_with_partings(&mut self, to: NodeId, delta: Delta) {
        let skipped =
            delta.replicated.iter().filter(|it| spans_a_lost_node(EpochNumber(0), it.1.number));
        let partitions = BTreeSet::from_iter(skipped.map(|it| it.0));
        let joins_single_peer = delta.cluster.is_some()
            && self.directory.active().filter(|&it| it != to).nth(1).is_none();
        self.send(to, &Message::Delta(delta));
        if joins_single_peer && self.version() >= ClusterVersion::RELEASE_0_5 {
            return self.send(to, &Message::Ancestors(self.directory.ancestors.clone().into()));
        }
        if partitions.is_empty() {
            return;
        }
        // A message has room for one of each partition.
        let mut batches = Vec::<Progresses>::new();
        for &(partition, epoch) in &self.directory.ancestors {
            if epoch.is_parting() && partitions.contains(&partition) {
                match batches.iter_mut().find(|it| !it.contains_key(&partition)) {
                    Some(batch) => _ = batch.insert(partition, Progress::from(epoch)),
                    None => batches.push([(partition, Progress::from(epoch))].into()),
                }
            }
        }
        for batch in batches {
            self.send(to, &Message::Compared(Comparison::of_partings(batch)));
        }
    }

    pub fn on_ancestors(&mut self, from: NodeId, missed: Vec<(PartitionId, Ancestor)>) {
        if self.awaits_comparison(from) {
            return;
        }
        let known = self.directory.ancestry();
        let known = BTreeSet::from_iter(known.map(|(partition, epoch)| (partition, epoch.number)));
        let mut has_learnt = false;
        for (partition, epoch) in missed {
            let latest = self.directory.replicated().get(partition.index());
            if latest.is_some_and(|it| it.number > epoch.number)
                && !known.contains(&(partition, epoch.number))
            {
                self.directory.add_ancestor((partition, epoch));
                has_learnt = true;
            }
        }
        if has_learnt {
            self.local.log.append(&Entry::Ancestors(self.directory.ancestors.clone()));
            self.must_submit = true;
        }
    }
}
