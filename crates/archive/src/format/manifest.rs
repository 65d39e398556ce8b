//! What a volume holds. It grows with failovers and bases, not with time, so it is written whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, EpochNumber, Incarnation, PartitionId, RecordId};
use shardline_transaction::Ceiling;

use super::base::Base;
use super::encode;
use super::segment::{Part, Sample};
use crate::client::Written;
use crate::lineage::Landmarks;
use crate::{Archive, Lost, Moment};

pub const MANIFESTS: &str = "manifests";
/// The place of the block in a manifest that has an annex. One from cluster version 4 has none.
const WITH_ANNEX: usize = 1;

#[derive(Clone, Deserialize, Serialize)]
pub struct Manifest {
    pub volume: u64,
    pub writer: Writer,
    /// How many the cluster had at its first segment.
    pub partitions: u32,
    pub segments: u64,
    /// The first in its segments, and the last.
    pub samples: [Sample; 2],
    pub spans: Vec<Span>,
    pub bases: Vec<Base>,
    /// From the node that ships the system partition, whose log has each doubling first.
    pub extents: Vec<Extent>,
    #[serde(skip)]
    pub annex: Annex,
    /// Since cluster version 7, these may follow the rest: the last in its records of each counter.
    #[serde(skip)]
    pub ceilings: BTreeMap<u64, Ceiling>,
}

/// Since cluster version 5, this comes before the rest of a manifest.
#[derive(Clone, Deserialize, Serialize)]
pub struct Annex {
    /// No record or base in the volume has a later format. It stays first in every release.
    pub version: ClusterVersion,
    /// When its writer began to lead each of these. No commit of that epoch or a later one is earlier.
    pub terms: Vec<(PartitionId, EpochNumber, Moment)>,
}

impl Default for Annex {
    fn default() -> Annex {
        Annex { version: ClusterVersion(4), terms: Vec::new() }
    }
}

/// The process that writes a volume.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Writer {
    pub incarnation: Incarnation,
    /// All that it has known as members of its cluster, with its own.
    pub peers: BTreeSet<Incarnation>,
}

/// An unbroken stretch of one partition's log. Those of different volumes may overlap.
#[derive(Clone, Deserialize, Serialize)]
pub struct Span {
    pub partition: PartitionId,
    pub segments: Range<u64>,
    pub after: RecordId,
    pub through: RecordId,
    /// No later record has a clock as low as this.
    pub closed: u64,
    pub landmarks: Landmarks,
}

/// Up to this clock, the cluster had no more than so many partitions.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Extent {
    pub through: u64,
    pub partitions: u32,
}

impl Manifest {
    pub fn new(sample: Sample) -> Manifest {
        let (segments, spans, bases, extents) = Default::default();
        Manifest {
            volume: crate::random_id(),
            writer: Writer::default(),
            partitions: 0,
            segments,
            samples: [sample; 2],
            spans,
            bases,
            extents,
            annex: Annex::default(),
            ceilings: BTreeMap::new(),
        }
    }

    /// An instant before this needs nothing of the volume.
    pub fn first_clock(&self) -> u64 {
        let records = self.spans.iter().flat_map(|it| &it.landmarks.0).filter_map(|it| it.1);
        records.chain(self.bases.iter().map(|it| it.clock)).fold(self.samples[0].clock, u64::min)
    }

    pub fn name(volume: u64) -> String {
        format!("{MANIFESTS}/{volume:016x}")
    }

    /// `partitions` is how many the system partition's shard knows of.
    pub fn add_segment(&mut self, sample: Sample, parts: &[Part], partitions: u32) {
        if self.segments == 0 {
            self.partitions = partitions;
        }
        let segments = self.segments..self.segments + 1;
        (self.segments, self.samples[1]) = (segments.end, sample);
        if self.annex.version >= ClusterVersion::RELEASE_0_7 {
            self.ceilings.extend(parts.iter().flat_map(Part::ceilings).map(|it| (it.counter, it)));
        }
        for &Part { partition, after, through, closed, ref landmarks, .. } in parts {
            let last = self.spans.iter_mut().rfind(|span| span.partition == partition);
            if let Some(span) = last.filter(|span| span.through == after) {
                (span.segments.end, span.through) = (segments.end, through);
                span.closed = span.closed.max(closed);
                landmarks.0.iter().for_each(|&it| span.landmarks.push(it));
            } else {
                let (segments, landmarks) = (segments.clone(), landmarks.clone());
                self.spans.push(Span { partition, segments, after, through, closed, landmarks });
            }
            if partition == PartitionId::SYSTEM {
                let last = self.extents.pop_if(|it| it.partitions == partitions);
                let through = last.map_or(closed, |it| it.through.max(closed));
                self.extents.push(Extent { through, partitions });
            }
        }
    }

    pub async fn write(&self, archive: &Archive) -> Result<Written> {
        let name = Manifest::name(self.volume);
        let mut bytes = encode(&(&self.annex, self));
        if !self.ceilings.is_empty() {
            bytes.extend(encode(&Vec::from_iter(self.ceilings.values())));
        }
        archive.put(&name, archive.seal(&name).close(WITH_ANNEX, &bytes)).await
    }

    pub async fn read(archive: &Archive, volume: u64) -> Result<Manifest> {
        let name = Manifest::name(volume);
        let (seal, block) = (archive.seal(&name), archive.get(&name).await?);
        let Some(bytes) = seal.open(WITH_ANNEX, &block) else {
            return seal.decode(&block).ok_or_else(|| archive.damaged(&name));
        };
        ensure!(
            postcard::from_bytes(&bytes).ok() <= Some(ClusterVersion::LATEST),
            Lost(format!("{}/{name} was written by a later release", archive.place))
        );
        let ((annex, rest), end) =
            postcard::take_from_bytes(&bytes).map_err(|_| archive.damaged(&name))?;
        let ceilings: Vec<Ceiling> = postcard::from_bytes(end).unwrap_or_default();
        Ok(Manifest {
            annex,
            ceilings: ceilings.into_iter().map(|it| (it.counter, it)).collect(),
            ..rest
        })
    }
}
