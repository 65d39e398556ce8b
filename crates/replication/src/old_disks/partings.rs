//! Passes on the first epochs that went on without a lost node, to the nodes that have missed them.
//!
//! Those are where a rehearsal of `cluster forget` parts from the real history. Later epochs inherit from
//! them, and so fit both. A disk that knew only of the later ones would pass its quarantine.

use std::collections::BTreeSet;

use crate::cluster::directory::Delta;
use crate::context::Context;
use crate::epoch::recovery::spans_a_lost_node;
use crate::log::Entry;
use crate::message::Message;
use crate::old_disks::quarantine::{Comparison, Progresses};
use crate::{EpochNumber, NodeId, Progress};

impl Context<'_> {
    /// Sends a part of the directory, and then the partings that its epochs come after.
    pub fn send_with_partings(&mut self, to: NodeId, delta: Delta) {
        let skipped =
            delta.replicated.iter().filter(|it| spans_a_lost_node(EpochNumber(0), it.1.number));
        let partitions = BTreeSet::from_iter(skipped.map(|it| it.0));
        self.send(to, &Message::Delta(delta));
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

    pub fn on_partings(&mut self, from: NodeId, partings: Progresses) {
        if self.awaits_comparison(from) {
            return;
        }
        let known = self.directory.ancestry().filter(|it| it.1.is_parting());
        let known = BTreeSet::from_iter(known.map(|(partition, epoch)| (partition, epoch.number)));
        let mut has_learnt = false;
        for (partition, Progress { replicated: parting, .. }) in partings {
            let latest = self.directory.replicated().get(partition.index());
            if latest.is_some_and(|it| it.number > parting.number)
                && !known.contains(&(partition, parting.number))
            {
                self.directory.add_ancestor((partition, parting));
                has_learnt = true;
            }
        }
        if has_learnt {
            self.local.log.append(&Entry::Ancestors(self.directory.ancestors.clone()));
            self.must_submit = true;
        }
    }
}
