//! Stands in for the peers' lists of starts until cluster version 6. Once no release runs at version 5, this can go.
//!
//! Releases before 0.5 did not pass on missed epochs. So a disk that joined a rehearsal under one of them may have
//! no epoch that would give it away. But it has never heard of the primaries of the real epochs either.

use std::collections::BTreeSet;

use crate::cluster::directory::Directory;
use crate::old_disks::quarantine::Progresses;
use crate::shard::Local;
use crate::{Claims, ClusterVersion, Epoch, Incarnation, Stance};

pub(super) struct LegacyDisk {
    /// Every start that the disk has heard of.
    starts: BTreeSet<Incarnation>,
    is_before_0_5: bool,
}

impl LegacyDisk {
    /// It goes by the releases of the other members, since the log's own version rises as it is opened.
    pub fn new(local: &Local, directory: &Directory) -> Option<LegacyDisk> {
        if local.config.profile.release.oldest < ClusterVersion::RELEASE_0_5 {
            return None;
        }
        let members = directory.members().values();
        let mut others = members.clone().filter(|it| it.profile.id() != local.me.node);
        let is_before_0_5 =
            others.all(|it| it.profile.release.latest < ClusterVersion::RELEASE_0_5);
        let named = local.routes.iter().flat_map(Epoch::peers).map(|it| it.incarnation);
        let earlier = directory.ancestry().map(|(_, epoch)| epoch.primary);
        let starts = members.map(|it| it.incarnation).chain(named).chain(earlier);
        (is_before_0_5 || local.log.version() < ClusterVersion::RELEASE_0_6)
            .then(|| LegacyDisk { starts: starts.collect(), is_before_0_5 })
    }

    /// A peer objects if the disk claims to come after an epoch whose primary it has never heard of. One
    /// objection keeps a disk from before release 0.5 apart. For a later disk it may be an old peer's.
    pub fn objection(&self, claims: &Claims, theirs: &Progresses) -> Option<Stance> {
        let is_ahead_of_unknown = theirs.iter().any(|(partition, theirs)| {
            claims.epochs.get(partition.index()).is_some_and(|it| it.number > theirs.latest_epoch())
                && !self.starts.contains(&theirs.replicated.primary)
        });
        let stance = if self.is_before_0_5 { Stance::Differs } else { Stance::Denies };
        is_ahead_of_unknown.then_some(stance)
    }
}
