//! The rule that tells a disk which is ahead of its peers from one that has run in another history.
//!
//! A copy of a cluster can run only by starting its nodes, and each start draws a new [`Incarnation`].
//! So the copy's epochs and directory name starts that the original's disks have never made. Each
//! log therefore lists its node's starts, and a node sends nothing until the latest is fsynced.
//!
//! A peer *denies* a disk if it lacks one of that disk's epochs, and the disk names a start which the
//! peer never made, or says that the peer has left. One disk's denial may be for its own age.
//! Two disks' cannot, within the fault model. They stand unless as many other machines have all the disk's epochs.
//!
//! A recovery's leader and all who promise its epoch first list the starts of several machines that have
//! answered it. So a disk can be denied twice from its first epoch on.
//!
//! This needs no commit in the original, and no memory of where the histories parted. If only one good
//! disk is left, [`crate::old_disks::ancestry`] has to tell.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::cluster::directory::Directory;
use crate::{Epoch, EpochNumber, Incarnation, NodeId};

/// A disk that is ahead of a node names one of its last few starts, unless that node is in a crash loop.
pub(crate) const STARTS_REMEMBERED: usize = 256;

/// Of one member, by a disk that is started again and again before it is cleared.
const LISTINGS_KEPT: usize = 8;

/// The starts that a disk has listed for each member, oldest first. None says that the member has left.
///
/// A peer's own entry soon replaces the one in the directory. So the listings stay on the log until the disk
/// is cleared, or a rehearsal's would be let in after a few restarts.
/// Since cluster version 6.
pub type Listings = BTreeMap<NodeId, Vec<Option<Incarnation>>>;

/// What a disk said when its node started.
pub struct Claims {
    /// The latest of each partition.
    pub epochs: Vec<Epoch>,
    pub members: Listings,
}

/// Since cluster version 6. What a peer knows, for a node to hold its [`Claims`] against.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Testimony {
    /// The latest of each partition.
    pub epochs: Vec<EpochNumber>,
    /// Those on its log, oldest first.
    pub starts: Vec<Incarnation>,
    /// Whether any of its own epochs names that log. None does after its disk has been emptied.
    pub has_role: bool,
    /// Whether its own epochs have passed this test.
    pub is_cleared: bool,
}

/// How a peer stands to a disk.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Stance {
    /// It is as far in every partition, so the disk can teach it nothing.
    Level,
    /// It lacks some epoch, as one that was away does.
    Behind,
    /// It lacks some epoch, and one of the two disks is old or from another history.
    Denies,
    /// The two histories contradict each other.
    Differs,
}

impl Stance {
    pub fn is_objection(self) -> bool {
        matches!(self, Stance::Denies | Stance::Differs)
    }
}

impl Claims {
    /// Adds a directory's listings to those that its log has kept.
    pub(crate) fn new(epochs: Vec<Epoch>, directory: &Directory, mut members: Listings) -> Claims {
        for (&node, member) in directory.members() {
            let listing = member.is_present().then_some(member.incarnation);
            let listed = members.entry(node).or_default();
            if !listed.contains(&listing) {
                listed.truncate(LISTINGS_KEPT - 1);
                listed.push(listing);
            }
        }
        Claims { epochs, members }
    }

    /// The epochs that a peer lacks.
    pub fn beyond(&self, peer: &Testimony) -> impl Iterator<Item = Epoch> {
        let epochs = self.epochs.iter().enumerate();
        epochs.filter(|(index, it)| peer.epochs.get(*index) < Some(&it.number)).map(|it| *it.1)
    }

    /// That of a peer whose ancestry fits.
    pub fn stance_of(&self, node: NodeId, peer: &Testimony) -> Stance {
        if self.beyond(peer).next().is_none() {
            return Stance::Level;
        }
        let listed = self.members.get(&node).map(Vec::as_slice).unwrap_or_default();
        let named = self.beyond(peer).flat_map(|it| it.peers()).filter(|it| it.node == node);
        let mut claimed = named.map(|it| it.incarnation).chain(listed.iter().flatten().copied());
        // An emptied disk cannot speak for the starts on its node's earlier log.
        let would_know =
            |start| peer.has_role || peer.starts.iter().any(|it| it.shares_log_with(start));
        let has_left = listed.contains(&None) && peer.has_role;
        match has_left || claimed.any(|it| !peer.starts.contains(&it) && would_know(it)) {
            true => Stance::Denies,
            false => Stance::Behind,
        }
    }
}

/// Whether peers let a disk pass its epochs on. Each is given with its machine and its disk there, since
/// several nodes may share one.
pub fn upholds<M: Ord>(own: &M, peers: &[(M, u64, Stance)]) -> bool {
    let with = |stance| peers.iter().filter(move |it| it.2 == stance);
    let supporters =
        BTreeSet::from_iter(with(Stance::Level).map(|it| &it.0).filter(|&it| it != own));
    let deniers = BTreeSet::from_iter(with(Stance::Denies).map(|it| (&it.0, it.1)));
    with(Stance::Differs).next().is_none() && deniers.len() <= supporters.len().max(1)
}
