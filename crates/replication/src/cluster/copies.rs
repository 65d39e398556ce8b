//! Keeps a copy of a cluster from ever being taken for the original.
//!
//! One copied data directory is a node that has moved, or an old disk, and the rules of epochs cover
//! both. But a whole set could recover by itself, as in a rehearsal, and go through epochs that the
//! original never had. If any of those nodes met the original later, the higher numbers would win.
//!
//! So a node that knows its directory to be a copy takes no part in a recovery until a member with
//! an original has answered. If every member has a copy, they *fork*: they take a new cluster id.

use std::collections::BTreeMap;

use crate::log::Entry;
use crate::message::Message;
use crate::{ClusterId, NodeId, Replication};

/// The id that each other copy would take. They agree once all know of each other's incarnations.
pub(crate) type Forks = BTreeMap<NodeId, ClusterId>;

impl Replication {
    /// Whether it has yet to find out which cluster its copied directory belongs to.
    pub fn is_copy(&self) -> bool {
        self.cx.stale_disk.is_copy
    }

    pub(crate) fn seek_original(&mut self) {
        if !self.is_copy() {
            return;
        }
        let (fork, me) = (self.cx.directory.fork_id(), self.cx.me.node);
        let others = Vec::from_iter(self.cx.directory.present().filter(|&node| node != me));
        others.iter().for_each(|&node| self.cx.send(node, &Message::Copy(fork)));
        if others.iter().all(|node| self.membership.forks.get(node) == Some(&fork))
            && self.cx.stale_disk.knows_all_members(self.cx.now)
        {
            self.fork(fork);
        }
    }

    pub(crate) fn on_copy(&mut self, from: NodeId, fork: ClusterId) {
        if self.is_copy() {
            self.membership.forks.insert(from, fork);
        } else {
            self.cx.send(from, &Message::Original);
        }
    }

    /// Does so only if the id is the one that this node would take. Another may have been first.
    pub(crate) fn fork(&mut self, cluster: ClusterId) {
        if self.is_copy() && cluster == self.cx.directory.fork_id() {
            tracing::warn!(%cluster, "every data directory is a copy, so this is now a new cluster");
            self.cx.count("cluster_forked");
            self.cx.stale_disk.is_copy = false;
            self.cx.directory.set_cluster(cluster);
            self.cx.outbox.cluster = Some(cluster);
            self.cx.log.append(&Entry::Fork(cluster));
            self.membership.changed_in = self.cx.log.horizon();
        }
    }
}
