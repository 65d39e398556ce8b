//! What a gateway has heard of each partition's log, from which it can tell that a row is not new.
//!
//! No clock is involved. If an answer said that a record was durable, that record was written before
//! the answer came, and so before anything that the gateway has sent since.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Lsn, PartitionId, PrimaryLink, Time};

/// An instant at this gateway. Each is later than all before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Tick(u64);

/// How long each sighting is kept. A block needs one that is just older than its last statement.
const LIFETIMES_MILLIS: [u64; 6] = [0, 4, 16, 64, 256, 2048];

#[derive(Default)]
pub(crate) struct Sightings {
    now: Tick,
    partitions: FxHashMap<PartitionId, Known>,
}

#[derive(Default)]
struct Known {
    sightings: [Option<Sighting>; LIFETIMES_MILLIS.len()],
    /// The last over which the primary has confirmed a read.
    proven_link: Option<PrimaryLink>,
}

#[derive(Clone, Copy)]
struct Sighting {
    durable: Lsn,
    at: Tick,
    kept_until: Time,
}

impl Sightings {
    pub fn tick(&mut self) -> Tick {
        self.now.0 += 1;
        self.now
    }

    pub fn note_durable(&mut self, partition: PartitionId, durable: Lsn, now: Time) {
        let at = self.tick();
        let known = self.partitions.entry(partition).or_default();
        for (sighting, millis) in known.sightings.iter_mut().zip(LIFETIMES_MILLIS) {
            if sighting.is_none_or(|it| it.kept_until <= now && it.durable < durable) {
                let kept_until = now + Duration::from_millis(millis);
                *sighting = Some(Sighting { durable, at, kept_until });
            }
        }
    }

    /// The earliest instant by which a record that exists now is known to have existed.
    pub fn written_by(&mut self, partition: PartitionId, record: Lsn) -> Tick {
        let all = self.partitions.get(&partition).into_iter().flat_map(|it| it.sightings).flatten();
        let earliest = all.filter(|it| it.durable >= record).map(|it| it.at).min();
        earliest.unwrap_or_else(|| self.tick())
    }

    pub fn prove(&mut self, partition: PartitionId, link: Option<PrimaryLink>) {
        self.partitions.entry(partition).or_default().proven_link = link;
    }

    pub fn is_proven(&self, partition: PartitionId, link: PrimaryLink) -> bool {
        self.partitions.get(&partition).is_some_and(|it| it.proven_link == Some(link))
    }
}
