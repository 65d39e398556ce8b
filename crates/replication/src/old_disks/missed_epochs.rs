//! Passes on the epochs that a node has missed, since two histories may have parted at any of them.
//!
//! Only a rehearsal's first epoch inherits less than the real cluster has. Later ones inherit from that, and
//! so fit both histories. A node that joins or returns is therefore told of every epoch that it skips.

use std::collections::BTreeSet;

use crate::cluster::directory::{Delta, Gaps};
use crate::context::Context;
use crate::log::Entry;
use crate::message::Message;
use crate::{Ancestor, NodeId, PartitionId};

impl Context<'_> {
    /// Sends a part of the directory, and then the epochs that its own come after.
    pub fn send_with_missed(&mut self, to: NodeId, delta: Delta, gaps: &Gaps) {
        let is_arriving = delta.cluster.is_some() || self.membership.returning.contains(&to);
        self.send(to, &Message::Delta(delta));
        if !is_arriving || gaps.is_empty() {
            return;
        }
        let ancestors = self.directory.ancestors.iter().copied();
        let missed = Vec::from_iter(ancestors.filter(|(partition, epoch)| {
            gaps.get(partition).is_some_and(|&first| first <= epoch.number)
        }));
        if !missed.is_empty() {
            self.send(to, &Message::Ancestors(missed));
        }
    }

    pub fn on_ancestors(&mut self, from: NodeId, missed: Vec<(PartitionId, Ancestor)>) {
        if self.awaits_comparison(from) {
            return;
        }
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
