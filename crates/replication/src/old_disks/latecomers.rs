//! Tells a disk that joined another history late. It lacks the epoch where that parted from the real one,
//! and so fits both.
//!
//! But an epoch ends only by the promises of two of its nodes. If the disk is past one that it did not see
//! end, and none of that one's nodes has promised anything, either two of them have old disks or this one is
//! from another history. Unless some peer has shared its epochs, it is *disowned*, and stays apart.
//!
//! `old_disks::partings` leaves few such disks: those that joined under release 0.4, or lost a message.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::Control;
use crate::epoch::recovery::{spans_a_loss, spans_a_lost_node};
use crate::old_disks::quarantine::Progresses;
use crate::{Epoch, EpochNumber, NodeId, PartitionId};

/// The epochs that this log did not see end, each with those of its other nodes that have yet to name it.
type Missed = BTreeMap<(PartitionId, EpochNumber), BTreeSet<NodeId>>;

#[derive(Default)]
pub(super) struct Doubts {
    missed: Missed,
    /// The partitions in which some peer is as far as this node, so that no doubt is left.
    level: BTreeSet<PartitionId>,
    /// The machines that are before a parting which this node was not told of.
    before_parting: BTreeSet<String>,
    has_fellow: bool,
}

/// What one peer's answer adds to that.
pub(super) struct Testimony {
    from: NodeId,
    missed: Missed,
    level: Vec<PartitionId>,
    before_parting: Option<String>,
    /// Whether it has had records of one of this node's latest epochs.
    is_fellow: bool,
}

impl Doubts {
    pub fn add(&mut self, Testimony { from, missed, level, before_parting, is_fellow }: Testimony) {
        for (epoch, nodes) in missed {
            self.missed.entry(epoch).or_insert(nodes).remove(&from);
        }
        self.level.extend(level);
        self.missed.retain(|(partition, _), _| !self.level.contains(partition));
        self.before_parting.extend(before_parting);
        self.has_fellow |= is_fellow;
    }

    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.missed.values().flatten().copied().filter(|_| !self.has_fellow)
    }

    pub fn remain(&self) -> bool {
        !self.has_fellow && !self.missed.is_empty()
    }

    pub fn are_conclusive(&self) -> bool {
        !self.has_fellow
            && (self.missed.values().any(BTreeSet::is_empty) || self.before_parting.len() >= 2)
    }
}

impl Control<'_> {
    /// For each partition in which this node has a role and is behind: the asker's epoch if this node has had
    /// records of it, or else its own, if it knows of no successor.
    pub(super) fn last_epochs_before(&self, theirs: &Progresses) -> Vec<(PartitionId, Epoch)> {
        Vec::from_iter(theirs.iter().filter_map(|(&partition, theirs)| {
            let state = self.summary_of(partition)?.epoch_state;
            let own = self.cx.replicated(partition);
            // A running node may be trying to replace any other, the asker's last process included.
            let is_failing_over = self.cx.quarantine.is_none();
            let is_last = state.highest().0 <= own.number.0 + u64::from(is_failing_over);
            let shared = Some(state.established).filter(|&it| theirs.replicated == it.into());
            let last = shared.or(is_last.then_some(own))?;
            (own.number < theirs.replicated.number && last.names_log_of(self.cx.me))
                .then_some((partition, last))
        }))
    }

    pub(super) fn testimony(
        &self,
        from: NodeId,
        theirs: &Progresses,
        last: &[(PartitionId, Epoch)],
    ) -> Testimony {
        let directory = &self.cx.directory;
        let member = directory.members().get(&from).filter(|_| self.lacks_parting_from(theirs));
        let level = theirs.iter().filter(|(partition, theirs)| {
            let own = directory.replicated().get(partition.index());
            own.is_none_or(|own| own.number <= theirs.replicated.number)
        });
        Testimony {
            from,
            level: level.map(|(&partition, _)| partition).collect(),
            missed: self.missed_among(last),
            before_parting: member.map(|it| it.profile.machine.clone()),
            is_fellow: last
                .iter()
                .any(|it| directory.replicated().get(it.0.index()) == Some(&it.1)),
        }
    }

    fn missed_among(&self, last: &[(PartitionId, Epoch)]) -> Missed {
        let (mut missed, me) = (BTreeMap::from_iter(last.iter().copied()), self.cx.me);
        let others = |epoch: Epoch| BTreeSet::from_iter(epoch.nodes().filter(|&it| it != me.node));
        for (partition, known) in self.cx.directory.ancestry() {
            // One peer may have an old disk, so its word counts only against a gap in the ancestry.
            let was_seen =
                |&it: &Epoch| known == it.into() && (it.names_log_of(me) || others(it).len() < 2);
            if missed.get(&partition).is_some_and(was_seen) {
                missed.remove(&partition);
            }
        }
        missed.retain(|_, &mut it| {
            others(it).len() >= 2 || it.backup.is_some() && !it.names_log_of(me)
        });
        missed.into_iter().map(|(partition, it)| ((partition, it.number), others(it))).collect()
    }

    /// Whether some partition has gone on without a lost node since a peer's epoch, and this node was not told how.
    fn lacks_parting_from(&self, theirs: &Progresses) -> bool {
        let partings = self.cx.directory.ancestry().filter(|(partition, epoch)| {
            epoch.is_parting()
                && theirs.get(partition).is_some_and(|it| it.replicated.number < epoch.number)
        });
        let told = BTreeSet::from_iter(partings.map(|it| it.0));
        theirs.iter().filter(|it| !told.contains(it.0)).any(|(partition, theirs)| {
            let (own, theirs) =
                (self.cx.directory.replicated().get(partition.index()), theirs.replicated.number);
            own.is_some_and(|it| {
                spans_a_lost_node(theirs, it.number) && !spans_a_loss(theirs, it.number)
            })
        })
    }
}
