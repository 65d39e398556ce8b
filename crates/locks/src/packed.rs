//! The bytes of a key, which are hashed once, as it is made.
//!
//! A short one is padded to a fixed size, so that it is hashed, copied and
//! compared in a few instructions, without a loop or a call.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;

use rustc_hash::FxBuildHasher;

const SIZE: usize = 32;

/// Each begins with its digest and its head. They lie in the same places, so reading them takes no branch.
#[derive(Clone, Eq, PartialEq)]
#[repr(u32)]
pub(crate) enum Packed {
    /// The bytes, then zeroes, and in the last place the length.
    Short(u32, Padded),
    Long(u32, [u8; 4], Box<[u8]>),
}

#[derive(Clone, Copy, Eq, PartialEq)]
#[repr(align(8))]
pub(crate) struct Padded([u8; SIZE]);

impl Padded {
    /// They order as the keys do: where those differ only by trailing zeroes, the length decides.
    #[inline(always)]
    fn halves(&self) -> (u128, u128) {
        let half = |at: usize| u128::from_be_bytes(self.0.as_chunks().0[at]);
        (half(0), half(1))
    }

    #[inline(always)]
    fn digest(&self) -> u32 {
        // As in wyhash: the two halves of a product, folded.
        let mix = |one: u64, other: u64| {
            let product =
                u128::from(one ^ 0x243f_6a88_85a3_08d3) * u128::from(other ^ 0x9e37_79b9_7f4a_7c15);
            product as u64 ^ (product >> 64) as u64
        };
        let word = |at: usize| u64::from_le_bytes(self.0.as_chunks().0[at]);
        mix(mix(word(0), word(1)), mix(word(2), word(3))) as u32
    }
}

impl Packed {
    #[inline(always)]
    pub fn new(head: [u8; 4], rest: &[u8]) -> Packed {
        let (mut bytes, length) = ([0; SIZE], head.len() + rest.len());
        if length >= SIZE {
            return Packed::long(head, rest);
        }
        bytes[..head.len()].copy_from_slice(&head);
        bytes[head.len()..length].copy_from_slice(rest);
        bytes[SIZE - 1] = length as u8;
        Packed::Short(Padded(bytes).digest(), Padded(bytes))
    }

    #[inline(never)]
    fn long(head: [u8; 4], rest: &[u8]) -> Packed {
        Packed::Long(
            FxBuildHasher.hash_one((head, rest)) as u32,
            head,
            [&head, rest].concat().into(),
        )
    }

    #[inline]
    pub fn head(&self) -> [u8; 4] {
        let (Packed::Short(_, Padded([a, b, c, d, ..])) | Packed::Long(_, [a, b, c, d], _)) = *self;
        [a, b, c, d]
    }

    #[inline]
    pub fn digest(&self) -> u32 {
        let (Packed::Short(digest, _) | Packed::Long(digest, ..)) = self;
        *digest
    }
}

impl Deref for Packed {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Packed::Short(_, Padded(bytes)) => &bytes[..usize::from(bytes[SIZE - 1]) % SIZE],
            Packed::Long(.., bytes) => bytes,
        }
    }
}

impl Hash for Packed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u32(self.digest());
    }
}

impl Ord for Packed {
    #[inline]
    fn cmp(&self, other: &Packed) -> Ordering {
        match (self, other) {
            (Packed::Short(_, own), Packed::Short(_, other)) => own.halves().cmp(&other.halves()),
            _ => self[..].cmp(&other[..]),
        }
    }
}

impl PartialOrd for Packed {
    fn partial_cmp(&self, other: &Packed) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use shardline_store::Space;

    use crate::ids::Key;

    #[test]
    fn keys_of_any_length_are_ordered_and_encoded_as_their_bytes() {
        let zeroes = Vec::from_iter((0..40).map(|length| Key::new(Space(7), &vec![0; length])));
        assert!(zeroes.is_sorted_by(|one, next| one < next && one != next));
        for (length, key) in zeroes.iter().enumerate() {
            let encoded = [&[4 + length as u8, 0, 0, 0, 7], &vec![0; length][..]].concat();
            assert_eq!(postcard::to_stdvec(key).unwrap(), encoded);
            assert_eq!(postcard::from_bytes(&encoded).as_ref(), Ok(key));
        }
    }

    #[test]
    fn a_difference_anywhere_in_a_key_outweighs_its_length() {
        let key = |at, after| Key::new(Space(7), &[vec![0; at], vec![1], vec![0; after]].concat());
        let keys = Vec::from_iter((0..40).rev().flat_map(|at| [0, 1, 9].map(|it| key(at, it))));
        assert!(keys.is_sorted_by(|one, next| one < next));
    }

    #[test]
    fn a_counter_anywhere_in_a_key_spreads_over_the_buckets() {
        for offset in 0..30 {
            let key =
                |n: u32| Key::new(Space(16), &[&vec![0; offset], &n.to_be_bytes()[..]].concat());
            let buckets = BTreeSet::from_iter((0..512).map(|n| key(n).digest() % 512));
            assert!(buckets.len() > 290, "{} at {offset}", buckets.len());
        }
    }
}
