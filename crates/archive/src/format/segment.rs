//! A segment is the length of its header, the header, and a block for each partition. So a node that
//! restores only some of those fetches only theirs.

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardline_replication::{Lsn, PartitionId, RecordId, encode_into};
use shardline_store::{clock_of, varint};
use shardline_transaction::Ceiling;

use super::encode;
use super::seal::Seal;
use crate::lineage::Landmarks;
use crate::{Archive, Moment};

pub const SEGMENTS: &str = "segments";
/// A reader fetches this much at first, which is all of a quiet node's segment.
const HEAD_BYTES: u64 = 32 << 10;

/// A node's time of day, and its hybrid clock at the same instant. One fast clock drags all the hybrid
/// ones ahead, so they cannot be read as times.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Sample {
    pub wall: Moment,
    pub clock: u64,
    /// How far the time of day has been set forward since its shipper began.
    pub stepped_millis: i64,
}

impl Sample {
    /// Only differences within one volume have a meaning.
    pub fn monotonic_micros(self) -> i64 {
        self.wall.0 - self.stepped_millis * 1000
    }
}

#[derive(Deserialize, Serialize)]
struct Header {
    /// In order, from the last of the node's round before.
    samples: Vec<Sample>,
    /// The length of each block.
    parts: Vec<(PartitionId, u64)>,
}

/// One partition's records: the id of the record before them, and then the epoch and bytes of each.
pub struct Part {
    pub partition: PartitionId,
    pub after: RecordId,
    pub through: RecordId,
    /// Clocks never fall along a log, so this is just below the last record's.
    pub closed: u64,
    pub landmarks: Landmarks,
    bytes: Vec<u8>,
}

impl Part {
    pub fn new(partition: PartitionId, after: RecordId) -> Part {
        let landmarks = Landmarks::default();
        Part { partition, after, through: after, closed: 0, landmarks, bytes: encode(&after) }
    }

    pub fn push(&mut self, id: RecordId, record: &[u8]) {
        encode_into(&id.epoch, &mut self.bytes);
        varint::push_field(&mut self.bytes, record);
        self.through = id;
        self.landmarks.push((id, clock_of(record)));
        self.closed = clock_of(record).map_or(self.closed, |clock| clock.saturating_sub(1));
    }

    pub fn ceilings(&self) -> impl Iterator<Item = Ceiling> {
        Part::records(&self.bytes).flat_map(|(.., record)| Ceiling::all_in(self.partition, record))
    }

    /// Each record in a part's bytes, after the id of the one before it and its own.
    pub fn records(bytes: &[u8]) -> impl Iterator<Item = (RecordId, RecordId, &[u8])> {
        let mut state = postcard::take_from_bytes::<RecordId>(bytes).ok();
        std::iter::from_fn(move || {
            let (before, rest) = state?;
            let (epoch, rest) = postcard::take_from_bytes(rest).ok()?;
            let (record, rest) = varint::split_field(rest)?;
            let id = RecordId { epoch, lsn: Lsn(before.lsn.0.checked_add(1)?) };
            state = Some((id, rest));
            Some((before, id, record))
        })
    }
}

pub fn folder(volume: u64) -> String {
    format!("{SEGMENTS}/{volume:016x}")
}

pub fn name(volume: u64, number: u64) -> String {
    format!("{}/{number:08}", folder(volume))
}

pub fn assemble(seal: &Seal, samples: &[Sample], parts: &[Part]) -> Vec<u8> {
    assemble_with_cuts(seal, samples, &[], parts)
}

/// Since cluster version 7, cuts may follow the header in its block.
pub fn assemble_with_cuts(
    seal: &Seal,
    samples: &[Sample],
    cuts: &[u64],
    parts: &[Part],
) -> Vec<u8> {
    let blocks = Vec::from_iter(parts.iter().zip(1..).map(|(it, at)| seal.close(at, &it.bytes)));
    let lengths = parts.iter().zip(&blocks).map(|(it, block)| (it.partition, block.len() as u64));
    let mut header = encode(&Header { samples: samples.to_vec(), parts: lengths.collect() });
    if !cuts.is_empty() {
        encode_into(&cuts, &mut header);
    }
    let header = seal.close(0, &header);
    let mut bytes = [&(header.len() as u32).to_le_bytes(), &header[..]].concat();
    blocks.iter().for_each(|block| bytes.extend_from_slice(block));
    bytes
}

/// A segment's header, and some of its blocks.
pub struct Segment {
    pub samples: Vec<Sample>,
    /// The last of them.
    pub sample: Sample,
    pub cuts: Vec<u64>,
    seal: Seal,
    blocks: Vec<((PartitionId, usize), Bytes)>,
}

impl Segment {
    pub async fn read(archive: &Archive, name: &str, wanted: &[PartitionId]) -> Result<Segment> {
        let (seal, (mut head, size)) =
            (archive.seal(name), archive.get_head(name, HEAD_BYTES).await?);
        let length = head.first_chunk().ok_or_else(|| archive.damaged(name))?;
        let mut end = 4 + u64::from(u32::from_le_bytes(*length));
        if end > HEAD_BYTES {
            head = archive.get_head(name, end).await?.0;
        }
        let block = head.get(4..end as usize).and_then(|block| seal.open(0, block));
        let header = block.as_deref().and_then(|it| postcard::take_from_bytes(it).ok());
        let (Header { samples, parts }, rest) = header.ok_or_else(|| archive.damaged(name))?;
        let cuts = postcard::from_bytes(rest).unwrap_or_default();
        let sample = *samples.last().ok_or_else(|| archive.damaged(name))?;

        let (mut blocks, mut beyond, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        for ((partition, length), index) in parts.into_iter().zip(1..) {
            let start = end;
            end = end.saturating_add(length);
            match wanted.contains(&partition) {
                false => {}
                true if end <= head.len() as u64 => {
                    blocks.push(((partition, index), head.slice(start as usize..end as usize)));
                }
                true if end > size => return Err(archive.damaged(name)),
                true => {
                    beyond.push((partition, index));
                    ranges.push(start..end);
                }
            }
        }
        if !ranges.is_empty() {
            blocks.extend(beyond.into_iter().zip(archive.get_ranges(name, &ranges).await?));
        }
        Ok(Segment { samples, sample, cuts, seal, blocks })
    }

    /// The bytes of a part that was wanted, which are none if it has no such part. None if it is damaged.
    pub fn part(&self, partition: PartitionId) -> Option<Vec<u8>> {
        let found = self.blocks.iter().find(|((it, _), _)| *it == partition);
        found.map_or(Some(Vec::new()), |((_, index), block)| self.seal.open(*index, block))
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::ClusterId;

    use super::*;
    use crate::{Lost, Place, Source, block_on};

    #[test]
    fn a_segment_that_has_lost_its_end_is_damaged_and_is_not_read_beyond_it() {
        let directory = tempfile::tempdir().unwrap();
        let source = Source { place: Place::Directory(directory.path().into()), key_file: None };
        let mut part = Part::new(PartitionId(0), RecordId::default());
        part.push(RecordId::default(), &crate::random::<100_000>());
        let test = async {
            let archive = Archive::create(&source, ClusterId(1), 1).await?;
            let whole = assemble(&archive.seal("it"), &[Sample::default()], &[part]);
            for length in [whole.len() - 1, 50_000, 1000, 2, 0] {
                archive.put("it", whole[..length].to_vec()).await?;
                let read = Segment::read(&archive, "it", &[PartitionId(0)]).await;
                assert!(read.is_err_and(|it| it.is::<Lost>()), "{length}");
            }
            Ok(())
        };
        block_on(test).unwrap();
    }

    #[test]
    fn a_panic_in_a_reader_is_its_error() {
        assert!(block_on::<()>(async { panic!("a strange answer") }).is_err());
    }
}
