//! Lets no disk from before release 0.5 lead beside a later one.
//!
//! Those releases did not pass on missed epochs, so such a disk may have none that would give its rehearsal
//! away. And before cluster version 6 no peer can deny it. Once no release runs at version 5, this can go.

use std::collections::BTreeSet;

use crate::cluster::directory::Directory;
use crate::old_disks::quarantine::Progresses;
use crate::shard::Local;
use crate::{Claims, ClusterVersion, Epoch, Incarnation};

/// Every start that the disk has heard of.
pub(super) struct LegacyDisk(BTreeSet<Incarnation>);

impl LegacyDisk {
    /// It goes by the releases of the other members, since the log's own version rises as it is opened.
    pub fn new(local: &Local, directory: &Directory) -> Option<LegacyDisk> {
        let members = directory.members().values();
        let mut others = members.clone().filter(|it| it.profile.id() != local.me.node);
        let is_legacy = local.config.profile.release.oldest >= ClusterVersion::RELEASE_0_5
            && others.all(|it| it.profile.release.latest < ClusterVersion::RELEASE_0_5);
        let named = local.routes.iter().flat_map(Epoch::peers).map(|it| it.incarnation);
        let earlier = directory.ancestry().map(|(_, epoch)| epoch.primary);
        let starts = members.map(|it| it.incarnation).chain(named).chain(earlier);
        is_legacy.then(|| LegacyDisk(starts.collect()))
    }

    /// Whether the disk claims to come after an epoch whose primary it has never heard of.
    pub fn is_ahead_of_later(&self, claims: &Claims, theirs: &Progresses) -> bool {
        theirs.iter().any(|(partition, theirs)| {
            claims.epochs.get(partition.index()).is_some_and(|it| it.number > theirs.latest_epoch())
                && !self.0.contains(&theirs.replicated.primary)
        })
    }
}
