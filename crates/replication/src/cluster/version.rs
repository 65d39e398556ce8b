//! The cluster version, which lets two adjacent releases share a cluster.
//!
//! A release understands the formats of every version up to its own, but uses a format only once the
//! cluster has reached the version that brought it in. An operator raises the version when every
//! member runs the new release. Until then the old release can read all that is sent or stored, so a
//! node can go back to it.
//!
//! The version travels like a Lamport clock. It heads every packet and every write to the log, and
//! a node adopts a higher one before it reads what follows. So no node holds bytes that are newer
//! than its own version, and one that is too old finds out before it can misread any.
//!
//! That is for running side by side. A stopped cluster of any older version is [raised](super::raise).

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::shard::notices::Notice;
use crate::{Refusal, Replication, ShardId};

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// Every format that release 0.3 added. Each says so in its own comment.
    pub const RELEASE_0_3: ClusterVersion = ClusterVersion(3);
    /// Every format that release 0.4 added. Each says so in its own comment.
    pub const RELEASE_0_4: ClusterVersion = ClusterVersion(4);
    /// Every format that release 0.5 added. Each says so in its own comment.
    pub const RELEASE_0_5: ClusterVersion = ClusterVersion(5);
    /// Every format that release 0.6 added. Each says so in its own comment.
    pub const RELEASE_0_6: ClusterVersion = ClusterVersion(6);
    /// Every format that release 0.7 added. Each says so in its own comment.
    pub const RELEASE_0_7: ClusterVersion = ClusterVersion(7);
    /// That of this release. `docs/internals/formats.md` says when and how to add one.
    pub const LATEST: ClusterVersion = ClusterVersion::RELEASE_0_7;
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The program that a node runs. The default is this one.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Release {
    pub name: String,
    /// The cluster versions at which it can run. It opens a log of any earlier one too.
    pub oldest: ClusterVersion,
    pub latest: ClusterVersion,
}

impl Default for Release {
    fn default() -> Release {
        Release::new(env!("CARGO_PKG_VERSION"), ClusterVersion::LATEST)
    }
}

impl Release {
    pub fn new(name: &str, latest: ClusterVersion) -> Release {
        let oldest = ClusterVersion(latest.0.saturating_sub(1).max(1));
        Release { name: name.into(), oldest, latest }
    }

    pub fn check(&self, version: ClusterVersion) -> Result<(), Unsupported> {
        let release = || self.clone();
        match version {
            _ if version > self.latest => Err(Unsupported::TooOld { release: release(), version }),
            _ if version < self.oldest => Err(Unsupported::TooNew { release: release(), version }),
            _ => Ok(()),
        }
    }
}

/// A release cannot run at a cluster's version.
#[derive(Debug, thiserror::Error)]
pub enum Unsupported {
    #[error(
        "release {} is too old: it supports cluster versions up to {}, and the cluster has been \
         finalized at {version}. Install a newer release",
        .release.name, .release.latest
    )]
    TooOld { release: Release, version: ClusterVersion },
    #[error(
        "release {} is too new: it needs cluster version {} or later, and the cluster is at \
         {version}. Stop every node, and then start them all with that release",
        .release.name, .release.oldest
    )]
    TooNew { release: Release, version: ClusterVersion },
}

impl Replication {
    /// Which formats may be used. It never falls, and is below the release's oldest only before a raise.
    pub fn version(&self) -> ClusterVersion {
        self.local.version()
    }

    /// Raises the cluster's version to this release's.
    ///
    /// The directory may not yet show that a member has just gone back. That member is then refused
    /// by the others, which is no worse than its being down.
    pub fn finalize(&mut self) -> Result<(), Refusal> {
        self.control(|node| node.finalize())
    }
}

impl Control<'_> {
    /// A member whose release cannot run at a version.
    fn member_behind(&self, version: ClusterVersion) -> Option<&crate::Profile> {
        let present = self.cx.directory.members().values().filter(|member| member.is_present());
        present.map(|it| &it.profile).find(|it| it.release.latest < version)
    }

    pub fn finalize(&mut self) -> Result<(), Refusal> {
        self.cx.directory.cluster().ok_or(Refusal::NotBootstrapped)?;
        let latest = self.cx.config.profile.release.latest;
        if let Some(behind) = self.member_behind(latest) {
            let (node, release) = (behind.name.clone(), behind.release.name.clone());
            return Err(Refusal::OlderMember { node, release });
        }
        self.adopt_version(latest);
        Ok(())
    }

    /// The caller has checked that this release is not too old for it.
    pub fn adopt_version(&mut self, version: ClusterVersion) {
        // The first shard holds back entries that must be in the first write.
        if self.cx.awaits_raise() && self.cx.shard != ShardId::FIRST {
            return;
        }
        let oldest = self.cx.config.profile.release.oldest;
        if version > self.cx.version()
            && version >= oldest
            && self.cx.membership.predecessor.is_none()
        {
            tracing::info!(%version, "adopted the cluster's version");
            self.notify(Notice::Version(version));
        }
    }
}
