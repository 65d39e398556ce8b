//! The fields of compact messages. A number that is usually small is a varint, and any other is
//! little-endian at its full width.

use shardline_replication::{Incarnation, PartitionId};
use shardline_store::Space;

use crate::catalog::{CatalogVersion, Definers};
use crate::feed::Timestamp;
use crate::ids::{Age, AttemptId};
use crate::message::Bytes;
use crate::snapshot::Stamp;

pub(super) trait Field: Sized {
    fn put(&self, to: &mut Vec<u8>);

    /// None if the bytes are malformed.
    fn take(from: &mut &[u8]) -> Option<Self>;
}

#[inline(always)]
pub(super) fn flags<const N: usize>(flags: [bool; N]) -> u8 {
    flags.iter().rev().fold(0, |byte, &flag| byte << 1 | u8::from(flag))
}

#[inline(always)]
pub(super) fn unpack_flags<const N: usize>(from: &mut &[u8]) -> Option<[bool; N]> {
    from.split_off_first().map(|byte| std::array::from_fn(|bit| byte >> bit & 1 == 1))
}

#[inline(always)]
fn chunk<const N: usize>(from: &mut &[u8]) -> Option<[u8; N]> {
    let (chunk, rest) = from.split_first_chunk()?;
    *from = rest;
    Some(*chunk)
}

impl Field for u32 {
    #[inline(always)]
    fn put(&self, to: &mut Vec<u8>) {
        let mut left = *self;
        while left >= 0x80 {
            to.push(left as u8 | 0x80);
            left >>= 7;
        }
        to.push(left as u8);
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<u32> {
        let (number, rest) = match **from {
            [small @ ..0x80, ref rest @ ..] => (small.into(), rest),
            _ => take_long_varint(from)?,
        };
        *from = rest;
        Some(number)
    }
}

#[inline(never)]
fn take_long_varint(from: &[u8]) -> Option<(u32, &[u8])> {
    postcard::take_from_bytes(from).ok()
}

impl Field for u64 {
    #[inline(always)]
    fn put(&self, to: &mut Vec<u8>) {
        to.extend_from_slice(&self.to_le_bytes());
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<u64> {
        chunk(from).map(u64::from_le_bytes)
    }
}

/// For types that are encoded as their fields.
macro_rules! fields {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl Field for $name {
            #[inline(always)]
            fn put(&self, to: &mut Vec<u8>) {
                $(self.$field.put(to);)*
            }

            #[inline(always)]
            fn take(from: &mut &[u8]) -> Option<$name> {
                Some($name { $($field: Field::take(from)?),* })
            }
        }
    )*};
}

fields! {
    PartitionId { 0 }
    Incarnation { 0 }
    Timestamp { 0 }
    Stamp { node, timestamp }
    CatalogVersion { sequence, nonce, splits }
}

impl Field for AttemptId {
    #[inline(always)]
    fn put(&self, to: &mut Vec<u8>) {
        to.extend_from_slice(&self.key());
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<AttemptId> {
        chunk::<16>(from).map(|key| AttemptId::from_key(&key))
    }
}

impl Field for Age {
    #[inline(always)]
    fn put(&self, to: &mut Vec<u8>) {
        self.micros.put(to);
        to.extend_from_slice(&self.tie.to_le_bytes());
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Age> {
        Some(Age { micros: Field::take(from)?, tie: u32::from_le_bytes(chunk(from)?) })
    }
}

impl Field for Bytes {
    #[inline]
    fn put(&self, to: &mut Vec<u8>) {
        u32::try_from(self.0.len()).expect("a message is under 4 GB").put(to);
        to.extend_from_slice(&self.0);
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Bytes> {
        let length = u32::take(from)? as usize;
        Some(Bytes(from.split_off(..length)?.to_vec()))
    }
}

impl Field for Definers {
    #[inline]
    fn put(&self, to: &mut Vec<u8>) {
        (self.len() as u32).put(to);
        self.iter().for_each(|definer| to.extend_from_slice(&definer.0.to_le_bytes()));
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Definers> {
        let length = (u32::take(from)? as usize).checked_mul(size_of::<u32>())?;
        let all = from.split_off(..length)?.as_chunks().0;
        let space = |bytes: &[u8; 4]| Space(u32::from_le_bytes(*bytes));
        Some(if all.is_empty() { Definers::new() } else { all.iter().map(space).collect() })
    }
}
