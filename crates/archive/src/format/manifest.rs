//! What a volume holds. It grows with failovers and bases, not with time, so it is written whole.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardline_replication::{Incarnation, PartitionId, RecordId};

use super::base::Base;
use super::encode;
use super::segment::{Part, Sample};
use crate::Archive;
use crate::client::Written;
use crate::lineage::Landmarks;

pub const MANIFESTS: &str = "manifests";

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
        }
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
        archive.put(&name, archive.seal(&name).close(0, &encode(self))).await
    }

    pub async fn read(archive: &Archive, volume: u64) -> Result<Manifest> {
        let name = Manifest::name(volume);
        archive.seal(&name).decode(&archive.get(&name).await?).ok_or_else(|| archive.damaged(&name))
    }
}
