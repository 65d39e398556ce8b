//! The fields of compact messages. A number that is usually small is a varint, and any other is
//! little-endian at its full width.

use shardline_replication::{Incarnation, PartitionId};
use shardline_store::Space;

use crate::catalog::{CatalogVersion, Definers, few_definers};
use crate::feed::Timestamp;
use crate::ids::{Age, AttemptId};
use crate::message::Bytes;
use crate::snapshot::Stamp;

/// The fields at the start of a message, which go into the packet together.
pub(super) struct Head {
    bytes: [u8; 96],
    len: usize,
}

impl Head {
    #[inline(always)]
    pub fn new<const N: usize>(start: [u8; N]) -> Head {
        let mut head = Head { bytes: [0; _], len: 0 };
        head.chunk(start);
        head
    }

    #[inline(always)]
    fn chunk<const N: usize>(&mut self, chunk: [u8; N]) {
        self.bytes[self.len..self.len + N].copy_from_slice(&chunk);
        self.len += N;
    }

    #[inline(always)]
    fn push(&mut self, byte: u8) {
        self.bytes[self.len] = byte;
        self.len += 1;
    }

    #[inline(always)]
    pub fn and(&mut self, field: impl Field) -> &mut Head {
        field.put(self);
        self
    }

    #[inline(always)]
    pub fn write(&self, to: &mut Vec<u8>) {
        to.extend_from_slice(&self.bytes[..self.len]);
    }

    #[inline(always)]
    pub fn write_with(&mut self, Bytes(bytes): &Bytes, to: &mut Vec<u8>) {
        self.and(u32::try_from(bytes.len()).expect("a message is under 4 GB")).write(to);
        if !bytes.is_empty() {
            to.extend_from_slice(bytes);
        }
    }
}

pub(super) trait Field: Sized {
    fn put(&self, to: &mut Head);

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
    fn put(&self, to: &mut Head) {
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
            [low, high @ ..0x80, ref rest @ ..] => {
                (u32::from(low & 0x7f) | u32::from(high) << 7, rest)
            }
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
    fn put(&self, to: &mut Head) {
        to.chunk(self.to_le_bytes());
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
            fn put(&self, to: &mut Head) {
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
    fn put(&self, to: &mut Head) {
        to.chunk(self.key());
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<AttemptId> {
        chunk::<16>(from).map(|key| AttemptId::from_key(&key))
    }
}

impl Field for Age {
    #[inline(always)]
    fn put(&self, to: &mut Head) {
        self.micros.put(to);
        to.chunk(self.tie.to_le_bytes());
    }

    #[inline(always)]
    fn take(from: &mut &[u8]) -> Option<Age> {
        Some(Age { micros: Field::take(from)?, tie: u32::from_le_bytes(chunk(from)?) })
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
    if !definers.is_empty() {
        to.extend(definers.iter().flat_map(|definer| definer.0.to_le_bytes()));
    }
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
