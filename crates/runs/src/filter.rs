//! A split block Bloom filter: a key sets one bit in each word of one cache line.

use shardline_store::prefetch;
use xxhash_rust::xxh3::xxh3_64;

const LINE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxh3_64(key))
    }

    fn line(self, lines: usize) -> usize {
        (((self.0 >> 32) * lines as u64) >> 32) as usize
    }

    fn bits(self) -> [u64; 8] {
        let mixed = self.0.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        std::array::from_fn(|word| 1 << ((mixed >> (16 + 6 * word)) & 63))
    }
}

#[derive(Clone)]
#[repr(align(64))]
struct Line([u64; 8]);

pub(crate) struct Filter(Box<[Line]>);

impl Filter {
    /// With no bits for each key, it says "maybe" to every key.
    pub fn encode(hashes: &[KeyHash], bits_per_key: usize) -> Vec<u8> {
        let blank = if bits_per_key == 0 { u64::MAX } else { 0 };
        let mut lines = vec![[blank; 8]; 1 + hashes.len() * bits_per_key / (8 * LINE_BYTES)];
        for hash in hashes {
            let line = hash.line(lines.len());
            lines[line].iter_mut().zip(hash.bits()).for_each(|(word, bit)| *word |= bit);
        }
        lines.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    pub fn decode(bytes: Vec<u8>) -> Option<Filter> {
        let (lines @ [_, ..], []) = bytes.as_chunks::<LINE_BYTES>() else { return None };
        let line = |bytes: &[u8; LINE_BYTES]| {
            Line(std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word])))
        };
        Some(Filter(lines.iter().map(line).collect()))
    }

    pub fn memory(&self) -> usize {
        size_of_val(&*self.0)
    }

    pub fn prefetch(&self, hash: KeyHash) {
        prefetch(&self.0[hash.line(self.0.len())]);
    }

    pub fn may_have(&self, hash: KeyHash) -> bool {
        let words = self.0[hash.line(self.0.len())].0.iter().zip(hash.bits());
        words.fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }
}
