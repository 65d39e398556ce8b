//! Passes on the epochs that a node has missed, since two histories may have parted at any of them.
//!
//! Only a rehearsal's first epoch inherits less than the real cluster has. Later ones inherit from that, and
//! so fit both histories. A disk that knew only of the later ones would pass its quarantine.
//!
//! So a node that joins or returns is told of every epoch that it skips. Any other is told of the *partings*:
//! the first epochs that went on without a lost node, as in a rehearsal of `cluster forget`.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::directory::{Delta, Gaps};
use crate::context::Context;
use crate::epoch::recovery::spans_a_lost_node;
use crate::log::Entry;
use crate::message::Message;
use crate::old_disks::quarantine::{Comparison, Progresses};
use crate::{Ancestor, ClusterVersion, EpochNumber, NodeId, PartitionId, Progress};

type Ancestors = Vec<(PartitionId, Ancestor)>;

#[derive(Default)]
pub(crate) struct Partings {
    /// The peers that have started from a log, and have not been seen to catch up with the directory.
    pub returning: BTreeSet<NodeId>,
    /// Those that are logged when the last of their messages comes.
    received: Ancestors,
}

impl Context<'_> {
    /// Sends a part of the directory, and then the epochs that its own come after.
    pub fn send_with_partings(&mut self, to: NodeId, delta: Delta, mut gaps: Gaps) {
        let is_arriving =
            delta.cluster.is_some() || self.membership.partings.returning.contains(&to);
        if !is_arriving || !self.takes_ancestors(to) {
            gaps.clear();
        }
        let skipped =
            delta.replicated.iter().filter(|it| spans_a_lost_node(EpochNumber(0), it.1.number));
        let parted = BTreeSet::from_iter(skipped.map(|it| it.0));
        self.send(to, &Message::Delta(delta));
        if parted.is_empty() && gaps.is_empty() {
            return;
        }
        let missed = self.directory.ancestors.iter().copied().filter(|(partition, epoch)| {
            epoch.is_parting() && parted.contains(partition)
                || gaps.get(partition).is_some_and(|&first| first <= epoch.number)
        });
        self.send_ancestors(to, missed.collect());
    }

    fn takes_ancestors(&self, node: NodeId) -> bool {
        let greeted = self.membership.hellos.get(&node).map(|it| &it.profile);
        let profile = greeted.or(self.directory.members().get(&node).map(|it| &it.profile));
        profile.is_none_or(|it| it.release.latest >= ClusterVersion::RELEASE_0_5)
    }

    fn send_ancestors(&mut self, to: NodeId, ancestors: Ancestors) {
        if self.version() >= ClusterVersion::RELEASE_0_5 && !ancestors.is_empty() {
            return self.send(to, &Message::Ancestors(ancestors));
        }
        // A message of an earlier version has room for one of each partition.
        let (mut batches, mut counts) = (Vec::<Progresses>::new(), BTreeMap::new());
        for (partition, epoch) in ancestors {
            let count = counts.entry(partition).or_insert(0);
            batches.resize_with(batches.len().max(*count + 1), Progresses::new);
            batches[*count].insert(partition, Progress::from(epoch));
            *count += 1;
        }
        let mut batches = batches.into_iter().peekable();
        while let Some(batch) = batches.next() {
            let has_more = batches.peek().is_some();
            self.send(to, &Message::Compared(Comparison::of_partings(batch, has_more)));
        }
    }

    pub fn on_ancestors(&mut self, from: NodeId, missed: Ancestors, has_more: bool) {
        if self.awaits_comparison(from) {
            return;
        }
        self.membership.partings.received.extend(missed);
        if has_more {
            return;
        }
        let missed = std::mem::take(&mut self.membership.partings.received);
        let known = self.directory.ancestry();
        let mut known =
            BTreeSet::from_iter(known.map(|(partition, epoch)| (partition, epoch.number)));
        let mut has_learnt = false;
        for (partition, epoch) in missed {
            let latest = self.directory.replicated().get(partition.index());
            if latest.is_some_and(|it| it.number > epoch.number)
                && known.insert((partition, epoch.number))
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
