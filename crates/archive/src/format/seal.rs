//! Compression, encryption and checksums.
//!
//! A *block* is a Zstandard frame and a CRC-64. With a key, the frame is encrypted by AES-256-GCM and
//! followed by its tag and its nonce. Both checks cover the archive's id, the object's name and the
//! block's place in it, so a block that is sound but in the wrong place is damaged too.

use crc_fast::{CrcAlgorithm, Digest};
use ring::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use serde::de::DeserializeOwned;
use shardline_keys::Key;

/// Compression is most of what archiving costs. Level 1 takes half as much again, to store 15% less.
const LEVEL: i32 = -3;

/// Makes and opens the blocks of one object.
pub struct Seal {
    context: Vec<u8>,
    /// Each object has its own, so that random nonces never come near their limit.
    key: Option<LessSafeKey>,
}

impl Seal {
    pub fn new(archive: u64, name: &str, key: Option<&Key>) -> Seal {
        let context = [&archive.to_le_bytes(), name.as_bytes()].concat();
        let key = key.map(|it| it.derive(&context));
        Seal { context, key }
    }

    pub fn close(&self, index: usize, plain: &[u8]) -> Vec<u8> {
        let index = (index as u64).to_le_bytes();
        let mut block = zstd::bulk::compress(plain, LEVEL).expect("any bytes can be compressed");
        if let Some(key) = &self.key {
            let nonce: [u8; NONCE_LEN] = crate::random();
            let unique = Nonce::assume_unique_for_key(nonce);
            key.seal_in_place_append_tag(unique, Aad::from(index), &mut block)
                .expect("a block is short enough for GCM");
            block.extend(nonce);
        }
        block.extend(self.checksum(index, &block));
        block
    }

    pub fn open(&self, index: usize, block: &[u8]) -> Option<Vec<u8>> {
        let (index, (body, checksum)) = ((index as u64).to_le_bytes(), block.split_last_chunk()?);
        (self.checksum(index, body) == *checksum).then_some(())?;
        let Some(key) = &self.key else { return zstd::decode_all(body).ok() };
        let (body, nonce) = body.split_last_chunk()?;
        let (mut body, nonce) = (body.to_vec(), Nonce::assume_unique_for_key(*nonce));
        zstd::decode_all(&*key.open_in_place(nonce, Aad::from(index), &mut body).ok()?).ok()
    }

    /// The value in an object's first block.
    pub fn decode<T: DeserializeOwned>(&self, block: &[u8]) -> Option<T> {
        postcard::from_bytes(&self.open(0, block)?).ok()
    }

    fn checksum(&self, index: [u8; 8], body: &[u8]) -> [u8; 8] {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        [&self.context, &index[..], body].into_iter().for_each(|part| digest.update(part));
        digest.finalize().to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_opens_only_whole_and_in_its_own_place() {
        for key in [None, Some(&Key::new([1; 32]))] {
            let (seal, plain) = (Seal::new(1, "a", key), b"4111 5678 9012 3456");
            let block = seal.close(2, plain);
            assert_eq!(seal.open(2, &block).unwrap(), plain);
            assert_eq!(block.windows(plain.len()).any(|it| it == plain), key.is_none());
            for (archive, name, index) in [(2, "a", 2), (1, "b", 2), (1, "a", 3)] {
                assert_eq!(Seal::new(archive, name, key).open(index, &block), None);
            }
            for at in 0..block.len() {
                let mut flipped = block.clone();
                flipped[at] ^= 1;
                assert_eq!([seal.open(2, &flipped), seal.open(2, &block[..at])], [None, None]);
            }
        }
    }

    #[test]
    fn a_sound_checksum_is_not_enough_without_the_key() {
        let seal = |key: Option<&Key>| Seal::new(1, "a", key);
        for forger in [None, Some(&Key::new([2; 32]))] {
            assert_eq!(
                seal(Some(&Key::new([1; 32]))).open(0, &seal(forger).close(0, &[7; 100])),
                None
            );
        }
    }
}
