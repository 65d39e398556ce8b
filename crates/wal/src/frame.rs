//! A frame: one group of batches, as it lies in a segment.
//!
//! ```text
//! header: salt, position, body length, body checksum, header checksum (8 bytes each)
//! body:   for each batch, its length (4 bytes) and its bytes
//! zeros to the end of the block
//! ```
//!
//! The header has a checksum of its own, so that a length is never believed before it is checked,
//! and so that frames can be found again behind a damaged one.

use crc_fast::{CrcAlgorithm, Digest};

use crate::Position;

/// The most that a disk or a kernel is assumed to tear at once, and what direct I/O aligns to.
pub const BLOCK: usize = 4096;
pub const HEADER: usize = 40;
const LENGTH: usize = 4;
const ALGORITHM: CrcAlgorithm = CrcAlgorithm::Crc64Nvme;

/// Differs for every segment, and is never shown to clients. So neither what a recycled file held
/// before nor a row's content can pass for a header.
#[derive(Clone, Copy)]
pub struct Salt(pub u64);

pub struct Header {
    pub position: Position,
    pub body_len: u64,
    body_checksum: u64,
}

impl Header {
    pub fn new(position: Position, batches: &[impl AsRef<[u8]>]) -> Header {
        let mut digest = Digest::new(ALGORITHM);
        for batch in batches.iter().map(AsRef::as_ref) {
            digest.update(&length_of(batch));
            digest.update(batch);
        }
        let body_len = batches.iter().map(|batch| (LENGTH + batch.as_ref().len()) as u64).sum();
        Header { position, body_len, body_checksum: digest.finalize() }
    }

    pub fn encode(&self, salt: Salt) -> [u8; HEADER] {
        let mut words =
            [salt.0, self.position.0, self.body_len, self.body_checksum, 0].map(u64::to_le_bytes);
        words[4] = crc_fast::checksum(ALGORITHM, words[..4].as_flattened()).to_le_bytes();
        words.as_flattened().try_into().expect("five words")
    }

    pub fn decode(bytes: &[u8; HEADER], salt: Salt) -> Option<Header> {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let header =
            Header { position: Position(word(1)), body_len: word(2), body_checksum: word(3) };
        (word(0) == salt.0 && header.encode(salt) == *bytes).then_some(header)
    }

    /// Whether it is valid under its own salt.
    pub fn is_of_any_log(bytes: &[u8; HEADER]) -> bool {
        Header::decode(bytes, Salt(u64::from_le_bytes(bytes.as_chunks().0[0]))).is_some()
    }

    pub fn matches(&self, body: &[u8]) -> bool {
        crc_fast::checksum(ALGORITHM, body) == self.body_checksum
    }

    /// The whole frame's length, padding included.
    pub fn frame_len(&self) -> u64 {
        (HEADER as u64 + self.body_len).next_multiple_of(BLOCK as u64)
    }
}

/// How many of the batches a frame of at most this length can hold.
pub fn count_within(length: u64, batches: impl Iterator<Item = usize>) -> usize {
    let ends = batches.scan(HEADER, |end, batch| {
        *end += LENGTH + batch;
        Some(*end as u64)
    });
    ends.take_while(|&end| end <= length).count()
}

/// What goes before a batch in a body.
pub fn length_of(batch: &[u8]) -> [u8; LENGTH] {
    u32::try_from(batch.len()).expect("a batch is under 4 GiB").to_le_bytes()
}

pub fn batches(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = body.split_first_chunk()?;
        let (batch, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        body = rest;
        Some(batch)
    })
}
