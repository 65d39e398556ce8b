//! Keeps a copy of a cluster from ever being taken for the original.
//!
//! One copied data directory is a node that has moved, or an old disk, and the rules of epochs cover
//! both. But a whole set could recover by itself, as in a rehearsal, and go through epochs that the
//! original never had. If any of those nodes met the original later, the higher numbers would win.
//!
//! So a node that knows its directory to be a copy takes no part in a recovery until a member with
//! an original has answered. If every member has a copy, they *fork*: they take a new cluster id.
//!
//! Each copy votes for the id that its directory gives, once that is on its disk. So one that crashes
//! before the votes are in still recognises the id, and follows whoever has taken it.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::{Context, LocalRef};
use crate::control::Control;
use crate::epoch::recovery::spans_a_loss;
use crate::log::Entry;
use crate::message::Message;
use crate::shard::notices::Notice;
use crate::{ClusterId, Epoch, EpochNumber, Marks, NodeId, Replication, Time};

#[derive(Default)]
pub(crate) struct Forks {
    /// The id that each other copy would take. They agree once all know of each other's incarnations.
    others: BTreeMap<NodeId, ClusterId>,
    /// Those that this node may have voted for, in this start or an earlier one.
    pub own: BTreeSet<ClusterId>,
    /// The ids that other members have taken without it.
    taken: BTreeMap<NodeId, ClusterId>,
    pub is_vote_due: bool,
    has_met_original: bool,
}

impl Replication {
    /// Whether it has yet to find out which cluster its copied directory belongs to.
    pub fn is_copy(&self) -> bool {
        self.node().common.stale_disk.is_copy
    }

    /// Whether its log has been put back, and some epoch has yet to recover from that.
    pub fn is_put_back(&self) -> bool {
        self.inspect(|cx| cx.is_put_back())
    }

    /// Whether one of its replicas goes on without an arbiter, though there are more than two members.
    pub fn lacks_witness(&self) -> bool {
        let node = self.node();
        let common = &node.common;
        let is_failed = |arbiter| common.detector.is_failed(arbiter, Time(0), self.local.now);
        let held =
            node.summaries.replicas.keys().filter_map(|it| self.local.routes.get(it.0 as usize));
        let mut own = held.filter(|epoch| epoch.copies().any(|peer| peer == self.local.me));
        common.directory.present().nth(2).is_some()
            && own.any(|epoch| epoch.backup.is_some() && epoch.arbiter.is_none_or(is_failed))
    }

    /// Whether every partition has gone on from this node's earlier logs, with two complete replicas and no loss.
    pub fn has_outlived_earlier_logs(&self) -> bool {
        let (node, me) = (self.node(), self.local.me);
        let epochs = node.common.directory.replicated();
        let mut roles =
            epochs.iter().flat_map(Epoch::peers).filter(|it| it.node == me.node).peekable();
        node.common.membership.has_replaced_log
            && roles.peek().is_some()
            && roles.all(|peer| peer == me)
            && epochs
                .iter()
                .all(|it| it.backup.is_some() && !spans_a_loss(EpochNumber(0), it.number))
    }

    /// Says that the disk is marked as this node's own, so that it will not start as a copy again.
    pub fn on_place_recorded(&mut self) {
        self.node().common.stale_disk.is_unmarked = false;
    }
}

impl<L: LocalRef> Context<'_, L> {
    pub fn is_put_back(&self) -> bool {
        self.stale_disk.is_put_back && self.is_named_as_earlier_start()
    }

    pub fn is_named_as_earlier_start(&self) -> bool {
        let (me, mut named) = (self.me, self.routes.iter().flat_map(|epoch| epoch.peers()));
        named.any(|peer| peer.node == me.node && peer != me)
    }

    /// Whether every epoch has recovered from its being put back, but a restart would count it as
    /// a lost disk once more. Until that ends, the cluster cannot lose another.
    pub fn awaits_place(&self) -> bool {
        self.stale_disk.is_unmarked && self.stale_disk.is_put_back && !self.is_put_back()
    }
}

impl Control<'_> {
    /// A log that no epoch names proves nothing: it may have been begun empty, among copies.
    fn is_original(&self) -> bool {
        let me = self.cx.me;
        let mut named = self.cx.routes.iter().flat_map(|epoch| epoch.peers());
        let is_named =
            named.any(|it| it.node == me.node && it.incarnation.shares_log_with(me.incarnation));
        self.cx.membership.forks.has_met_original || is_named && !self.cx.stale_disk.is_copy
    }

    /// For good, or two nodes without a role would keep each other in doubt.
    pub fn on_original(&mut self) {
        self.cx.stale_disk.is_copy = false;
        self.cx.membership.forks.has_met_original = true;
    }

    pub fn seek_original(&mut self) {
        if !self.cx.stale_disk.is_copy
            || self.cx.changed_in > self.cx.log.synced()
            || !std::mem::take(&mut self.cx.membership.forks.is_vote_due)
        {
            return;
        }
        let (fork, me) = (self.cx.directory.fork_id(), self.cx.me.node);
        self.cx.membership.forks.own.insert(fork);
        let others = Vec::from_iter(self.cx.directory.present().filter(|&node| node != me));
        others.iter().for_each(|&node| self.cx.send(node, &Message::Copy(fork)));
        if others.iter().all(|node| self.cx.membership.forks.others.get(node) == Some(&fork))
            && self.cx.stale_disk.knows_all_members(self.cx.now)
        {
            self.fork(fork);
        }
    }

    pub fn on_copy(&mut self, from: NodeId, fork: ClusterId) {
        if self.is_original() {
            self.cx.send(from, &Message::Original);
        } else {
            self.cx.stale_disk.is_copy = true;
            self.cx.membership.forks.others.insert(from, fork);
        }
    }

    /// A disk from before a fork has no vote for it. It follows once most of the others have forked,
    /// and its quarantine then shows whether it is merely old.
    pub fn follow_fork(&mut self, from: NodeId, cluster: ClusterId) {
        self.fork(cluster);
        if self.cx.directory.is_parent_of(cluster) && !self.is_original() {
            let (me, taken) = (self.cx.me.node, &mut self.cx.membership.forks.taken);
            taken.insert(from, cluster);
            let others = self.cx.directory.present().filter(|&node| node != me);
            let forked = others.clone().filter(|node| taken.get(node) == Some(&cluster));
            if 2 * forked.count() > others.count() {
                tracing::warn!(%cluster, "the other members have been moved, and this node follows");
                self.take_id(cluster);
            }
        }
    }

    /// Does so only if this node has voted for the id. Another may have been first.
    fn fork(&mut self, cluster: ClusterId) {
        if self.cx.membership.forks.own.contains(&cluster) && !self.is_original() {
            tracing::warn!(%cluster, "every data directory is a copy, so this is now a new cluster");
            self.cx.count("cluster_forked");
            // In the new cluster these are the originals.
            self.cx.stale_disk.is_put_back = false;
            self.cx.stale_disk.unwitnessed.inherited = Marks::default();
            self.cx.stale_disk.unwitnessed.is_vouched_for = true;
            self.take_id(cluster);
        }
    }

    fn take_id(&mut self, cluster: ClusterId) {
        self.cx.stale_disk.is_copy = false;
        self.cx.membership.forks = Forks::default();
        self.cx.directory.set_cluster(cluster);
        self.cx.log.append(&Entry::Fork(cluster));
        self.notify(Notice::Forked(cluster));
    }
}
