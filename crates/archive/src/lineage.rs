//! Keeps two histories of one cluster apart.
//!
//! A clone of whole disks has its original's id and setting, and takes its start for the end of a power
//! cut. Only the archive can show that the original went on.
//!
//! - In one partition, the two logs contradict each other: see [`fork`]. A shipper stores nothing that
//!   contradicts what it found there, and a reader goes no further than a contradiction. See also `rivals`.
//! - A partition that the original had not shipped past the snapshot shows nothing. So a volume counts
//!   only once its own cluster has been heard from in every partition: see [`without_strays`].
//! - A clone that has dropped its first records contradicts nothing, and looks like the far side of a gap.
//!   So the instants before a gap need no later process's word: see [`closed_by_peers`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, RecordId};

use crate::format::manifest::Manifest;

/// A record's id, and its clock. An epoch's first record has none.
pub type Landmark = (RecordId, Option<u64>);

/// For each epoch in a stretch of a log: its first record, the first that has a clock, and the last.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Landmarks(pub Vec<Landmark>);

impl Landmarks {
    pub fn push(&mut self, next: Landmark) {
        let kind = |(id, clock): Landmark| (id.epoch, clock.is_some());
        match &mut self.0[..] {
            [.., first, last] if [kind(*first), kind(*last)] == [kind(next); 2] => *last = next,
            _ => self.0.push(next),
        }
    }
}

/// The landmarks in some volumes.
pub struct Lineage(BTreeMap<PartitionId, Vec<Landmark>>);

impl Lineage {
    pub fn of<'a>(manifests: impl IntoIterator<Item = &'a Manifest>) -> Lineage {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for span in manifests.into_iter().flat_map(|it| &it.spans) {
            all.entry(span.partition).or_default().extend(&span.landmarks.0);
        }
        Lineage(all)
    }

    pub fn admits(&self, partition: PartitionId, more: &Landmarks) -> bool {
        self.fork_with(partition, more).is_none()
    }

    pub fn fork_with(&self, partition: PartitionId, more: &Landmarks) -> Option<u64> {
        fork([&self.0.get(&partition)?[..], &more.0].concat())
    }

    /// If they are of two histories, a clock up to which those are the same.
    pub fn fork(&self) -> Option<u64> {
        self.0.values().cloned().filter_map(fork).min()
    }
}

/// Along one log, in the order of the ids, clocks never fall, and LSNs rise except at an accepted loss.
/// A clone begins a later epoch at an LSN that its original has used, or the same epoch at another clock.
fn fork(mut all: Vec<Landmark>) -> Option<u64> {
    all.sort_unstable();
    all.dedup();
    let timed = Vec::from_iter(all.iter().filter_map(|&(id, clock)| Some((id, clock?))));
    let ids = all.windows(2).map(|pair| (pair[0].0, pair[1].0));
    let by_lsn = ids.filter(|(one, next)| one.lsn >= next.lsn && !next.follows_a_loss_since(*one));
    let by_clock = timed.windows(2).filter(|it| it[0].1 > it[1].1).map(|it| (it[0].0, it[1].0));
    let shared = by_lsn.chain(by_clock).map(|(one, next)| {
        let before = timed.iter().rfind(|(id, _)| *id < one && id.lsn < next.lsn);
        before.map_or(0, |(_, clock)| clock.saturating_sub(1))
    });
    shared.min()
}

/// A volume counts if every partition has been shipped by a process that knew its writer, since no
/// process of an original knows one of its clone's. A writer may also have ended before all had heard of
/// it, or their volumes may have been pruned. Then later volumes stand in, unless it contradicts them.
pub fn without_strays(all: Vec<Manifest>) -> Vec<Manifest> {
    let mut shippers = BTreeMap::<_, BTreeSet<usize>>::new();
    for (rank, manifest) in all.iter().enumerate() {
        for span in &manifest.spans {
            shippers.entry(span.partition.0).or_default().insert(rank);
        }
    }
    // Many partitions have had the same shippers, and the lowest stands for them all.
    let partitions = 0..all.iter().map(|it| it.partitions).max().unwrap_or(0);
    let groups = partitions.rev().map(|it| (shippers.remove(&it).unwrap_or_default(), it));
    let groups = BTreeMap::from_iter(groups);
    let is_vouched_for = |volume: &Manifest, or_followed: bool| {
        let vouches = |&rank: &usize| {
            all[rank].writer.peers.contains(&volume.writer.incarnation)
                || or_followed && all[rank].samples[0].clock >= volume.samples[1].clock
        };
        groups
            .iter()
            .all(|(group, &lowest)| lowest >= volume.partitions || group.iter().any(vouches))
    };
    let certain = Lineage::of(all.iter().filter(|it| is_vouched_for(it, false)));
    let counts = Vec::from_iter(all.iter().map(|volume| {
        is_vouched_for(volume, false)
            || is_vouched_for(volume, true)
                && volume.spans.iter().all(|it| certain.admits(it.partition, &it.landmarks))
    }));
    all.into_iter().zip(counts).filter_map(|(volume, counts)| counts.then_some(volume)).collect()
}

/// The clock up to which every partition has been closed by processes that came before a volume's
/// writer, or that it knew.
pub fn closed_by_peers(all: &[Manifest], volume: u64) -> u64 {
    let own = all.iter().find(|it| it.volume == volume).expect("a span is in a volume");
    let is_peer = |other: &&Manifest| {
        own.writer.peers.contains(&other.writer.incarnation)
            || other.samples[1].clock <= own.samples[0].clock
    };
    let extents = Vec::from_iter(all.iter().filter(is_peer).flat_map(|it| &it.extents));
    let partitions = extents.iter().map(|it| it.partitions).max().unwrap_or(0);
    let unborn_until = |partition| {
        extents.iter().filter(|it| it.partitions <= partition).map(|it| it.through).max()
    };
    let mut closed = Vec::from_iter((0..partitions).map(|it| unborn_until(it).unwrap_or(0)));
    for span in all.iter().filter(is_peer).flat_map(|it| &it.spans) {
        if let Some(closed) = closed.get_mut(span.partition.index()) {
            *closed = span.closed.max(*closed);
        }
    }
    closed.into_iter().min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use shardline_replication::{EpochNumber, Incarnation, Lsn};
    use shardline_store::clock_header;

    use super::*;
    use crate::format::manifest::Writer;
    use crate::format::segment::{Part, Sample};

    /// For each epoch: its number, its first and last LSNs, and how far its clocks are above its LSNs.
    type Log<'a> = &'a [(u64, u64, u64, u64)];

    const ORIGINAL: Log = &[(1, 1, 11, 0)];
    const UP_TO_SNAPSHOT: Log = &[(1, 1, 10, 0)];
    const RESTARTED: Log = &[(1, 1, 10, 0), (2, 11, 50, 100)];

    fn volume(writer: u64, knows: &[u64], clock: u64, partition: u32, log: Log) -> Manifest {
        let mut part = Part::new(PartitionId(partition), RecordId::default());
        for &(epoch, first, last, lead) in log {
            let id = |lsn| RecordId { epoch: EpochNumber(epoch), lsn: Lsn(lsn) };
            part.push(id(first), &[]);
            (first + 1..=last).for_each(|lsn| part.push(id(lsn), &clock_header(lsn + lead)));
        }
        let sample = Sample { clock, ..Sample::default() };
        let mut manifest = Manifest::new(sample);
        manifest.add_segment(sample, &[part], 2);
        let peers = knows.iter().copied().map(Incarnation).collect();
        Manifest { writer: Writer { incarnation: Incarnation(writer), peers }, ..manifest }
    }

    fn fork_of(one: Log, other: Log) -> Option<u64> {
        Lineage::of(&[one, other].map(|log| volume(0, &[], 0, 0, log))).fork()
    }

    #[test]
    fn one_record_past_the_snapshot_tells_a_clone_from_a_power_cut() {
        assert_eq!(fork_of(UP_TO_SNAPSHOT, RESTARTED), None);
        assert_eq!(fork_of(ORIGINAL, RESTARTED), Some(9));
    }

    #[test]
    fn two_starts_from_the_same_disks_differ_in_their_clocks() {
        assert_eq!(fork_of(RESTARTED, RESTARTED), None);
        assert_eq!(fork_of(RESTARTED, &[(1, 1, 10, 0), (2, 11, 70, 101)]), Some(9));
    }

    #[test]
    fn an_accepted_loss_is_a_fork_only_if_the_lost_log_goes_on() {
        let after_loss = &[(1, 1, 5, 0), (1_000_001, 6, 20, 100)];
        assert_eq!(fork_of(ORIGINAL, after_loss), None);
        assert_eq!(fork_of(&[(1, 1, 200, 0)], after_loss), Some(4));
    }

    #[test]
    fn a_clone_that_passes_for_a_gap_adds_no_instant_before_it() {
        let original = || {
            vec![
                volume(1, &[1, 2], 5, 0, &[(1, 1, 30, 0)]),
                volume(2, &[1, 2], 5, 1, UP_TO_SNAPSHOT),
            ]
        };
        let windows = |manifests| {
            let mut index = crate::Index::default();
            index.add_all(manifests);
            index.windows()
        };
        let mut after_gap = volume(3, &[3, 4], 150, 0, &[(2, 41, 50, 100)]);
        after_gap.spans[0].after = RecordId { epoch: EpochNumber(2), lsn: Lsn(40) };
        let clone = [after_gap, volume(4, &[3, 4], 150, 1, RESTARTED)];
        assert_eq!(windows(original()), [0..=9]);
        assert_eq!(windows(original().into_iter().chain(clone).collect()), [0..=9]);
    }

    #[test]
    fn a_clone_that_ships_only_what_contradicts_nothing_never_counts() {
        let counted = |more: Vec<Manifest>| {
            let mut all = vec![
                volume(1, &[1, 2], 5, 0, ORIGINAL),
                volume(2, &[1, 2], 5, 1, UP_TO_SNAPSHOT),
                volume(4, &[1, 2, 3, 4], 150, 1, RESTARTED),
            ];
            all.extend(more);
            Vec::from_iter(without_strays(all).iter().map(|it| it.writer.incarnation.0))
        };
        assert_eq!(counted(Vec::new()), [1, 2]);
        let later = [0, 1].map(|it| volume(1, &[1, 2], 200, it, &[(1, 1, 200, 0)]));
        assert_eq!(counted(later.into()), [1, 2, 1, 1]);
        // The same volume is no clone's if the other partition's node has met its writer.
        assert_eq!(counted(vec![volume(1, &[1, 2, 4], 140, 0, ORIGINAL)]), [1, 2, 4, 1]);
    }
}
