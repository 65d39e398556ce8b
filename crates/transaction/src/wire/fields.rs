//! The fields of compact messages. A number that is usually small is a varint, and any other is
//! little-endian at its full width.

use shardline_replication::{Incarnation, PartitionId};
use shardline_store::Space;
use shardline_store::varint::{self, Head};

use crate::Phases;
use crate::catalog::{CatalogVersion, Definers, few_definers};
use crate::feed::Timestamp;
use crate::ids::{Age, AttemptId};
use crate::message::Bytes;
use crate::snapshot::Stamp;

/// Lets a head take our fields.
pub(super) trait And: Sized {
    fn and(self, field: impl Field) -> Self;
}

impl<const N: usize> And for Head<'_, N> {
    #[inline(always)]
    fn and(self, field: impl Field) -> Self {
        field.put(self)
    }
}

pub(super) trait Field: Sized {
    fn put<const N: usize>(self, to: Head<N>) -> Head<N>;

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
pub(super) fn chunk<const N: usize>(from: &mut &[u8]) -> Option<[u8; N]> {
    let (chunk, rest) = from.split_first_chunk()?;
    *from = rest;
    Some(*chunk)
}

impl Field for u32 {
    #[inline(always)]
    fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
        to.number(self)
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<u32> {
        let (number, rest) = varint::decode(from)?;
        *from = rest;
        Some(number)
    }
}

impl Field for u64 {
    #[inline(always)]
    fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
        to.bytes(self.to_le_bytes())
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
            fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
                to$(.and(self.$field))*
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
    fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
        to.bytes(self.key())
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<AttemptId> {
        chunk::<16>(from).map(|key| AttemptId::from_key(&key))
    }
}

impl Field for Age {
    #[inline(always)]
    fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
        to.and(self.micros).bytes(self.tie.to_le_bytes())
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Age> {
        Some(Age { micros: Field::take(from)?, tie: u32::from_le_bytes(chunk(from)?) })
    }
}

impl Field for Phases {
    #[inline(always)]
    fn put<const N: usize>(self, to: Head<N>) -> Head<N> {
        self.iter().fold(to.bytes([self.bits()]), |to, (_, micros)| to.and(micros))
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Phases> {
        let mut phases = Phases::default();
        for phase in Phases::among(*from.split_off_first()?) {
            phases.add(phase, u32::take(from)?.into());
        }
        Some(phases)
    }
}

#[inline(always)]
pub(super) fn take_bytes(from: &mut &[u8]) -> Option<Bytes> {
    match u32::take(from)? as usize {
        0 => Some(Bytes::default()),
        length => Some(Bytes(from.split_off(..length)?.to_vec())),
    }
}

/// Their count is a field of its own.
#[inline(always)]
pub(super) fn put_definers(definers: &[Space], to: &mut Vec<u8>) {
    let (fours, rest) = definers.as_chunks::<4>();
    for four in fours {
        to.extend_from_slice(four.map(|it| it.0.to_le_bytes()).as_flattened());
    }
    rest.iter().for_each(|it| to.extend_from_slice(&it.0.to_le_bytes()));
}

#[inline(always)]
pub(super) fn take_definers(count: u32, from: &mut &[u8]) -> Option<Definers> {
    let all = from.split_off(..count as usize * size_of::<u32>())?.as_chunks().0;
    let all = all.iter().map(|bytes| Space(u32::from_le_bytes(*bytes)));
    if all.len() > Definers::new().inline_size() {
        return Some(Definers::from_vec(all.collect()));
    }
    Some(few_definers(all))
}
