//! The names of attempts and rows.

use std::fmt;

use serde::{Deserialize, Serialize};
use shardline_replication::Incarnation;
use shardline_store::Space;
use shardline_store::varint::Head;

use crate::packed::Packed;

/// One row in each partition: the version of the catalog that it goes by.
pub const CATALOG_NAME: Space = Space(0);

/// One try at a transaction. Never reused.
#[derive(Clone, Copy, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct AttemptId {
    #[serde(with = "postcard::fixint::le")]
    incarnation: u64,
    number: u64,
}

impl AttemptId {
    pub fn new(incarnation: Incarnation, number: u64) -> AttemptId {
        AttemptId { incarnation: incarnation.0, number }
    }

    pub fn incarnation(self) -> Incarnation {
        Incarnation(self.incarnation)
    }

    /// As postcard would.
    #[inline(always)]
    pub fn put<const N: usize>(self, head: Head<N>) -> Head<N> {
        head.bytes(self.incarnation.to_le_bytes()).number(self.number)
    }

    pub fn number(self) -> u64 {
        self.number
    }

    #[inline]
    pub fn key(self) -> [u8; 16] {
        (u128::from(self.incarnation) << 64 | u128::from(self.number)).to_be_bytes()
    }

    #[inline]
    pub fn from_key(key: &[u8]) -> AttemptId {
        let both = u128::from_be_bytes(key.try_into().expect("an attempt's key"));
        AttemptId { incarnation: (both >> 64) as u64, number: both as u64 }
    }
}

impl fmt::Debug for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}/{}", self.incarnation, self.number)
    }
}

/// When a transaction first started. The older, which is the lesser, goes first in a lock's queue.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Age {
    pub micros: u64,
    pub tie: u32,
}

impl Age {
    /// A node that has just started does not know the time. So that it cannot push ahead of
    /// everybody, its ages count from here, until one that knows replaces them.
    pub const UNDATED: u64 = 1 << 62;

    /// Younger than any transaction, and in the same order as others of its kind.
    pub fn after_all(self) -> Age {
        Age { micros: self.micros | 1 << 63, ..self }
    }

    /// Undoes that.
    pub fn actual(self) -> Age {
        Age { micros: self.micros & !(1 << 63), ..self }
    }

    pub fn is_dated(self) -> bool {
        self.micros < Age::UNDATED
    }
}

/// A space and a key within it, packed so that keys order by space first.
#[derive(Clone, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Key(#[serde(with = "as_bytes")] Packed);

impl<'a> Deserialize<'a> for Key {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Key, D::Error> {
        let parts = <&[u8]>::deserialize(from)?.split_first_chunk();
        let key = parts.map(|(space, rest)| Key(Packed::new(*space, rest)));
        key.ok_or_else(|| serde::de::Error::custom("a key starts with its space"))
    }
}

impl Key {
    #[inline]
    pub fn catalog_name() -> Key {
        Key::new(CATALOG_NAME, &[])
    }

    /// Locked in the system partition by whoever changes this part of the schema, or relies on it.
    pub fn schema(part: &[u8]) -> Key {
        Key::new(CATALOG_NAME, &[b"schema", part].concat())
    }

    /// Locked in every partition while a change of the schema commits.
    #[inline]
    pub fn schema_commit() -> Key {
        Key::new(CATALOG_NAME, b"commit")
    }

    #[inline(always)]
    pub fn new(space: Space, key: &[u8]) -> Key {
        Key(Packed::new(space.0.to_be_bytes(), key))
    }

    #[inline]
    pub fn digest(&self) -> u32 {
        self.0.digest()
    }

    /// The end of a range: a key, or else a point beyond every key of the space.
    pub fn end(space: Space, key: Option<&[u8]>) -> Key {
        match (key, space.0.checked_add(1)) {
            (Some(key), _) => Key::new(space, key),
            (None, Some(next)) => Key::new(Space(next), &[]),
            (None, None) => Key::new(space, &[u8::MAX; 64]),
        }
    }

    /// The last key of at most `length` bytes that is not after this one.
    pub fn rounded_down(self, length: usize) -> Key {
        if self.bytes().len() <= length {
            self
        } else {
            Key::new(self.space(), &self.bytes()[..length])
        }
    }

    /// The first key of at most `length` bytes that is not before this one.
    pub fn rounded_up(self, length: usize) -> Key {
        if self.bytes().len() <= length {
            return self;
        }
        let start = &self.bytes()[..length];
        match start.iter().rposition(|&byte| byte < u8::MAX) {
            Some(last) => Key::new(self.space(), &[&start[..last], &[start[last] + 1]].concat()),
            None => Key::end(self.space(), None).max(self),
        }
    }

    #[inline]
    pub fn space(&self) -> Space {
        Space(u32::from_be_bytes(self.0.head()))
    }

    /// With its space.
    pub fn packed(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0[4..]
    }
}

/// Encodes a small vector of bytes in one piece.
pub mod as_bytes {
    use serde::{Deserialize, Deserializer, Serializer};
    use smallvec::{Array, SmallVec};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytes)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, A: Array<Item = u8>>(
        from: D,
    ) -> Result<SmallVec<A>, D::Error> {
        <&[u8]>::deserialize(from).map(SmallVec::from_slice)
    }
}
