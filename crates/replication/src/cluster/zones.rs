//! Zones: groups of machines that may fail together.
//!
//! A partition's three roles must be on distinct machines, and should be in distinct zones. Safety
//! never depends on a zone's label, only availability does.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cluster::directory::Directory;
use crate::{NodeId, Profile, Release};

/// The widest failure domain that a node is known to be in.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Domain<'a> {
    Zone(&'a str),
    Machine(&'a str),
}

/// Where an arbiter is, relative to the two replicas. The best comes first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Site {
    Apart,
    /// In the replicas' zone whose name sorts first. While only two zones live, all arbiters gather
    /// there without coordination, so a cut between the two leaves that side with every majority.
    FirstZone,
    SecondZone,
}

impl Site {
    pub const ALL: [Site; 3] = [Site::Apart, Site::FirstZone, Site::SecondZone];

    pub fn of<Z: Ord>(arbiter: Z, replicas: impl Iterator<Item = Z> + Clone) -> Site {
        if replicas.clone().all(|zone| zone != arbiter) {
            Site::Apart
        } else if replicas.min() == Some(arbiter) {
            Site::FirstZone
        } else {
            Site::SecondZone
        }
    }
}

impl Directory {
    fn domain_of(&self, node: NodeId) -> Option<Domain<'_>> {
        let Profile { zone, machine, .. } = &self.members().get(&node)?.profile;
        Some(zone.as_deref().map_or(Domain::Machine(machine), Domain::Zone))
    }

    pub fn site_of(&self, node: NodeId, beside: &[NodeId]) -> Site {
        Site::of(self.domain_of(node), beside.iter().map(|&other| self.domain_of(other)))
    }

    /// Whether two nodes share neither a machine nor a zone.
    pub fn are_zones_apart(&self, one: NodeId, other: NodeId) -> bool {
        self.are_apart(one, other) && self.domain_of(one) != self.domain_of(other)
    }
}

/// No release has it in its name.
const SEPARATOR: char = '\0';

/// A profile in a hello, a message or the log. A hello's layout can never change, so from cluster
/// version 4 the zone follows the release's name in one field. The previous release can meet it in a
/// founder's hello, and only ever displays that name.
#[derive(Deserialize, Serialize)]
struct StoredProfile {
    name: String,
    machine: String,
    peer_address: String,
    sql_address: String,
    http_address: String,
    release: Release,
}

/// Since cluster version 4. Without a zone, the bytes are those of earlier versions.
impl Serialize for Profile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Profile::serialize(self, serializer);
        }
        let Profile { name, machine, zone, peer_address, sql_address, http_address, mut release } =
            self.clone();
        release.name.extend(zone.map(|zone| format!("{SEPARATOR}{zone}")));
        StoredProfile { name, machine, peer_address, sql_address, http_address, release }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Profile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Profile, D::Error> {
        if deserializer.is_human_readable() {
            return Profile::deserialize(deserializer);
        }
        let StoredProfile { name, machine, peer_address, sql_address, http_address, mut release } =
            StoredProfile::deserialize(deserializer)?;
        let mut zone = None;
        if let Some((name, label)) = release.name.split_once(SEPARATOR) {
            (release.name, zone) = (name.into(), Some(label.into()));
        }
        Ok(Profile { name, machine, zone, peer_address, sql_address, http_address, release })
    }
}
