//! Encodes a list of epochs with each incarnation named only once.
//!
//! Names are most of an epoch, and every node logs every epoch that settles. When a large cluster is
//! founded or restarted, that is all of them on all its disks at once.

use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Epoch, EpochNumber, PartitionId, Peer, Stamp};

/// An epoch whose peers are places in the roster.
#[derive(Deserialize, Serialize)]
struct Brief {
    partition: PartitionId,
    number: EpochNumber,
    primary: usize,
    backup: Option<usize>,
    arbiter: Option<usize>,
    inherits: Stamp,
}

pub fn serialize<S: Serializer>(epochs: &[(PartitionId, Epoch)], to: S) -> Result<S::Ok, S::Error> {
    let (mut roster, mut places) = (Vec::new(), FxHashMap::default());
    let mut place = |peer: Peer| {
        *places.entry(peer).or_insert_with(|| {
            roster.push(peer);
            roster.len() - 1
        })
    };
    let briefs = epochs.iter().map(|&(partition, epoch)| Brief {
        partition,
        number: epoch.number,
        primary: place(epoch.primary),
        backup: epoch.backup.map(&mut place),
        arbiter: epoch.arbiter.map(&mut place),
        inherits: epoch.inherits,
    });
    let briefs: Vec<Brief> = briefs.collect();
    (roster, briefs).serialize(to)
}

pub fn deserialize<'a, D: Deserializer<'a>>(
    from: D,
) -> Result<Vec<(PartitionId, Epoch)>, D::Error> {
    let (roster, briefs) = <(Vec<Peer>, Vec<Brief>)>::deserialize(from)?;
    let peer =
        |place: usize| roster.get(place).copied().ok_or_else(|| Error::custom("no such peer"));
    let epoch = |Brief { partition, number, primary, backup, arbiter, inherits }| {
        let (backup, arbiter) = (backup.map(peer).transpose()?, arbiter.map(peer).transpose()?);
        Ok((partition, Epoch { number, primary: peer(primary)?, backup, arbiter, inherits }))
    };
    briefs.into_iter().map(epoch).collect()
}
