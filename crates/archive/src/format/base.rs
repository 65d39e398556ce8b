//! A base is a partition's rows and slots as of one record. Each piece is an object with one batch, so
//! pieces travel side by side, and a crash leaves no unfinished upload that a listing would not show.

use anyhow::{Error, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, RecordId};
use shardline_store::{Image, Rows};
use tokio::task::spawn_blocking;

use crate::Archive;

pub const BASES: &str = "bases";
pub const PIECE_BYTES: usize = 8 << 20;
const PIECES_AT_ONCE: usize = 2;

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Base {
    pub partition: PartitionId,
    pub at: RecordId,
    /// None of its records has a higher one.
    pub clock: u64,
    pub id: u64,
    pub pieces: u32,
    /// A volume, and the first of its segments that can have a later record of this partition.
    pub sequel: (u64, u64),
}

impl Base {
    fn name(&self, piece: u32) -> String {
        let Base { partition, clock, id, .. } = self;
        format!("{BASES}/{partition}/{clock:016x}-{id:016x}-{piece}")
    }

    /// The partition and the clock in a piece's name.
    pub fn named(name: &str) -> Option<(PartitionId, u64)> {
        let [BASES, partition, clock, _, _] = Vec::from_iter(name.split(['/', '-']))[..] else {
            return None;
        };
        Some((PartitionId(partition.parse().ok()?), u64::from_str_radix(clock, 16).ok()?))
    }

    /// One that has yet to be written.
    pub fn new(partition: PartitionId, (at, rows): &(RecordId, Rows), sequel: (u64, u64)) -> Base {
        let (clock, id) = (rows.clock().unwrap_or(0), crate::random_id());
        Base { partition, at: *at, clock, id, pieces: 0, sequel }
    }

    /// Also returns how many bytes it has stored. `pace` is awaited with the size of each piece.
    pub async fn write(
        self,
        archive: &Archive,
        rows: Rows,
        pace: &impl AsyncFn(usize),
    ) -> Result<(Base, u64)> {
        let cut = |(mut image, piece): (Image, u32)| {
            let next = move || {
                let batch = (!image.is_finished()).then(|| image.next_chunk(PIECE_BYTES))?;
                Some(((piece, batch), (image, piece + 1)))
            };
            async { Ok::<_, Error>(spawn_blocking(next).await?) }
        };
        let store = |(piece, batch): (u32, Vec<u8>)| async move {
            pace(batch.len()).await;
            let name = self.name(piece);
            let seal = archive.seal(&name);
            let block = spawn_blocking(move || seal.close(0, &batch)).await?;
            let bytes = block.len() as u64;
            archive.put(&name, block).await.map(|_| bytes)
        };
        let stored = stream::try_unfold((Image::new(rows), 0), cut).map_ok(store);
        let sizes: Vec<u64> = stored.try_buffer_unordered(PIECES_AT_ONCE).try_collect().await?;
        Ok((Base { pieces: sizes.len() as u32, ..self }, sizes.iter().sum()))
    }

    /// Fetches one byte of it.
    pub async fn probe(&self, archive: &Archive) -> Result<()> {
        archive.get_ranges(&self.name(0), std::slice::from_ref(&(0..1))).await.map(drop)
    }

    /// Its batches, in order.
    pub fn read(self, archive: &Archive) -> impl Stream<Item = Result<Vec<u8>>> {
        let fetch = move |piece| async move {
            let name = self.name(piece);
            let (seal, block) = (archive.seal(&name), archive.get(&name).await?);
            let batch = spawn_blocking(move || seal.open(0, &block)).await?;
            batch.ok_or_else(|| archive.damaged(&name))
        };
        stream::iter(0..self.pieces).map(fetch).buffered(PIECES_AT_ONCE)
    }
}
