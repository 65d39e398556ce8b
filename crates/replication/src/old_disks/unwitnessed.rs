//! Guards against two old disks from a time when no third machine saw how far their logs had got.
//!
//! A replica that goes on without a witness has its partition *marked* on the disk, until it has one again.
//! Any snapshot from that time has the mark too. A node that starts with it answers recoveries as one whose
//! log has been put back, so two such nodes of one epoch are refused until an operator vouches for either.
//! Two machines never have a witness, so there the mark is set only once a restarted node's partner is forgotten.
//!
//! A disk is *sealed*, and needs no mark, once its partition can go on only together with a third machine:
//! any snapshot of it is then current, or that machine knows better. `replica::unwitnessed` says when.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::{Context, LocalRef};
use crate::{Epoch, Marks, NodeId, PartitionId, Replication, Time, active_machines};

/// What becomes of a mark if the process ends in good order.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum OnEnding {
    Goes,
    AwaitsThird,
    Stays,
    /// Of two that are stopped together, one must see the other end.
    StaysUnlessPartnerEnds,
}

#[derive(Default)]
pub(crate) struct Unwitnessed {
    /// Those that the node started with, until their partitions have recovered.
    pub inherited: Marks,
    /// Those of this incarnation.
    pub own: BTreeMap<PartitionId, OnEnding>,
    /// Those of which `is_last_disk` holds. They go if a forgotten node returns.
    pub last_disk: BTreeSet<PartitionId>,
    on_disk: Marks,
    /// Whether the disk that the node started on is known to have been current.
    pub is_vouched_for: bool,
    pub is_ending: bool,
}

impl Unwitnessed {
    pub fn new(on_disk: Marks, still_holds: impl Fn(&PartitionId) -> bool) -> Unwitnessed {
        let mut inherited = on_disk.clone();
        inherited.unwitnessed.retain(&still_holds);
        inherited.awaiting_third.retain(&still_holds);
        Unwitnessed { inherited, on_disk, ..Unwitnessed::default() }
    }

    pub fn has(&self, partition: PartitionId) -> bool {
        self.own.contains_key(&partition)
            || self.inherited.unwitnessed.contains(&partition)
            || self.inherited.awaiting_third.contains(&partition)
    }

    fn marks(&self, fate: impl Fn(OnEnding) -> OnEnding) -> Marks {
        let mut marks = self.inherited.clone();
        marks.unwitnessed.extend(&self.last_disk);
        for (&partition, &on_ending) in &self.own {
            match fate(on_ending) {
                OnEnding::Goes => {}
                OnEnding::AwaitsThird => _ = marks.awaiting_third.insert(partition),
                OnEnding::Stays | OnEnding::StaysUnlessPartnerEnds => {
                    marks.unwitnessed.insert(partition);
                }
            }
        }
        marks
    }
}

impl Replication {
    /// What the disk should have now.
    pub fn marks(&self) -> Marks {
        self.node().common.stale_disk.unwitnessed.marks(|_| OnEnding::Stays)
    }

    /// What it may be left with, if the process ends as soon as that is written.
    pub fn last_marks(&self) -> Marks {
        self.node().common.stale_disk.unwitnessed.marks(|fate| fate)
    }

    /// Whether fewer would be left if a partner ended first.
    pub fn should_end_last(&self) -> bool {
        let unwitnessed = &self.node().common.stale_disk.unwitnessed;
        unwitnessed.own.values().any(|&it| it == OnEnding::StaysUnlessPartnerEnds)
    }

    /// Has partners that are stopped from now on wait for this process to end, since it may not outlast them.
    pub fn announce_end(&mut self) {
        self.node().common.stale_disk.unwitnessed.is_ending = true;
    }

    pub fn marks_on_disk(&self) -> Marks {
        self.node().common.stale_disk.unwitnessed.on_disk.clone()
    }

    pub fn on_marks_written(&mut self, marks: Marks) {
        self.node().common.stale_disk.unwitnessed.on_disk = marks;
    }

    /// Says that a node's machine has refused a connection, since nothing listens at its address.
    pub fn on_vacant_address(&mut self, node: NodeId) {
        self.consult(|it| it.cx.detector.on_vacant(node, it.cx.now));
    }

    /// An operator has removed the marks, and so says that the disk which the node started on was current.
    pub fn vouch_for_disk(&mut self) {
        let Unwitnessed { inherited, on_disk, is_vouched_for, .. } =
            &mut self.node().common.stale_disk.unwitnessed;
        *is_vouched_for = true;
        inherited.unwitnessed.clear();
        on_disk.unwitnessed.clear();
    }
}

impl<L: LocalRef> Context<'_, L> {
    /// Whether recoveries must allow for this node having forgotten what it did before it started.
    /// The mark does not count beside a replica that has run all along, and so is its witness.
    pub fn may_have_old_log(&self, partition: PartitionId) -> bool {
        let mut replicas = self.route(partition).copies();
        let is_unwitnessed = self.stale_disk.unwitnessed.inherited.unwitnessed.contains(&partition)
            && !replicas
                .any(|it| self.detector.answered_since(it.node, Time::default()) == Some(it));
        self.stale_disk.is_put_back || is_unwitnessed || self.is_last_disk(partition)
    }

    /// Whether this replica has restarted, and only forgotten nodes could have shown its disk to be old.
    pub fn is_last_disk(&self, partition: PartitionId) -> bool {
        let (epoch, me) = (self.route(partition), self.me);
        let mut elsewhere =
            epoch.nodes().filter(|&it| self.directory.are_apart(it, me.node)).peekable();
        epoch.copies().any(|it| it.node == me.node && it != me)
            && elsewhere.peek().is_some()
            && elsewhere.all(|it| self.directory.state_of(it).is_lost())
            && !self.stale_disk.unwitnessed.is_vouched_for
            && !self.awaits_third(partition)
    }

    /// Whether a mark would hold up a recovery, though no drain keeps the partitions from having witnesses.
    /// A replica that `is_lacking` a witness may be marked at any moment.
    pub fn awaits_unmarking(&self, is_lacking: bool) -> bool {
        let Unwitnessed { inherited, own, on_disk, .. } = &self.stale_disk.unwitnessed;
        let is_drained =
            || self.has_third_machine() && active_machines(self.directory.members().values()) < 3;
        (is_lacking || on_disk != inherited || !own.is_empty()) && !is_drained()
    }

    /// Whether the cluster has a machine for a witness, if only a drained one.
    pub fn has_third_machine(&self) -> bool {
        let present = self.directory.members().values().filter(|member| member.is_present());
        let mut machines = BTreeSet::new();
        present.filter(|member| machines.insert(&member.profile.machine)).nth(2).is_some()
    }

    /// Whether a node is on the machine of neither replica.
    pub fn is_outside(&self, node: NodeId, epoch: &Epoch) -> bool {
        epoch.copies().all(|copy| self.directory.are_apart(node, copy.node))
    }

    /// Whether this node may take part only in a recovery that gives the partition an arbiter.
    pub fn awaits_third(&self, partition: PartitionId) -> bool {
        self.stale_disk.unwitnessed.inherited.awaiting_third.contains(&partition)
            && self.has_third_machine()
    }

    /// The drained members of which one must be started before there can be such a recovery.
    pub fn awaited_drained(&self, partition: PartitionId) -> Vec<NodeId> {
        let members = self.directory.members();
        if !self.awaits_third(partition) || active_machines(members.values()) > 2 {
            return Vec::new();
        }
        self.directory.present().filter(|node| !members[node].is_active()).collect()
    }
}
