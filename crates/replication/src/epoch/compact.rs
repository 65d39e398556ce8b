//! A dictionary encoding for a list of epochs, with each incarnation written only once.
//!
//! Peers are most of an epoch's bytes, and every node logs every fully replicated epoch. When a
//! large cluster bootstraps or restarts, that is all of them on all its disks at once.

use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Epoch, EpochNumber, PartitionId, Peer, RecordId};

/// An epoch whose peers are indexes into the dictionary.
#[derive(Deserialize, Serialize)]
struct CompactEpoch {
    partition: PartitionId,
    number: EpochNumber,
    primary: usize,
    backup: Option<usize>,
    arbiter: Option<usize>,
    inherits: RecordId,
}

pub fn serialize<S: Serializer>(epochs: &[(PartitionId, Epoch)], to: S) -> Result<S::Ok, S::Error> {
    let (mut peers, mut places) = (Vec::new(), FxHashMap::default());
    let mut place = |peer: Peer| {
        *places.entry(peer).or_insert_with(|| {
            peers.push(peer);
            peers.len() - 1
        })
    };
    let briefs = epochs.iter().map(|&(partition, epoch)| CompactEpoch {
        partition,
        number: epoch.number,
        primary: place(epoch.primary),
        backup: epoch.backup.map(&mut place),
        arbiter: epoch.arbiter.map(&mut place),
        inherits: epoch.inherits,
    });
    let briefs: Vec<CompactEpoch> = briefs.collect();
    (peers, briefs).serialize(to)
}

pub fn deserialize<'a, D: Deserializer<'a>>(
    from: D,
) -> Result<Vec<(PartitionId, Epoch)>, D::Error> {
    let (peers, briefs) = <(Vec<Peer>, Vec<CompactEpoch>)>::deserialize(from)?;
    let peer =
        |place: usize| peers.get(place).copied().ok_or_else(|| Error::custom("no such peer"));
    let epoch = |CompactEpoch { partition, number, primary, backup, arbiter, inherits }| {
        let (backup, arbiter) = (backup.map(peer).transpose()?, arbiter.map(peer).transpose()?);
        Ok((partition, Epoch { number, primary: peer(primary)?, backup, arbiter, inherits }))
    };
    briefs.into_iter().map(epoch).collect()
}
