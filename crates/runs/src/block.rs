//! A block: entries in key order, each of which omits the prefix that it shares with the one before.

use shardline_store::varint;

/// A key, and its value or none for a tombstone.
pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn shared_length(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

#[derive(Default)]
pub(crate) struct BlockWriter {
    pub bytes: Vec<u8>,
    /// It outlasts the block, since the next one's bound is found from it.
    pub last_key: Vec<u8>,
}

impl BlockWriter {
    pub fn push(&mut self, (key, value): Entry) {
        let shared = if self.bytes.is_empty() { 0 } else { shared_length(&self.last_key, key) };
        varint::push(&mut self.bytes, shared);
        varint::push_field(&mut self.bytes, &key[shared..]);
        varint::push(&mut self.bytes, value.map_or(0, |value| value.len() + 1));
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
    }
}

/// A decoded block, which can be searched and walked in both directions.
#[derive(Default)]
pub(crate) struct Block {
    encoded: Vec<u8>,
    /// The whole keys, end to end.
    keys: Vec<u8>,
    places: Vec<Place>,
}

struct Place {
    key_at: usize,
    key_end: usize,
    /// In `encoded`. A value never starts at 0, so that marks a tombstone.
    value_at: usize,
    value_end: usize,
}

impl Block {
    pub fn decode(encoded: Vec<u8>) -> Option<Block> {
        let mut keys = Vec::with_capacity(encoded.len());
        let mut places = Vec::with_capacity(encoded.len().min(1 << 12) / 16);
        let (mut rest, mut previous_at) = (&encoded[..], 0);
        while !rest.is_empty() {
            let (shared, after) = varint::decode(rest)?;
            let (suffix, after) = varint::split_field(after)?;
            let (length, after) = varint::decode(after)?;
            rest = after.get(length.saturating_sub(1) as usize..)?;
            let (key_at, shared_end) = (keys.len(), previous_at + shared as usize);
            (shared_end <= key_at).then_some(())?;
            keys.extend_from_within(previous_at..shared_end);
            keys.extend_from_slice(suffix);
            let value_at = if length == 0 { 0 } else { encoded.len() - after.len() };
            let value_end = encoded.len() - rest.len();
            places.push(Place { key_at, key_end: keys.len(), value_at, value_end });
            previous_at = key_at;
        }
        (!places.is_empty()).then_some(Block { encoded, keys, places })
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn key(&self, at: usize) -> &[u8] {
        self.key_of(&self.places[at])
    }

    #[inline]
    fn key_of(&self, place: &Place) -> &[u8] {
        &self.keys[place.key_at..place.key_end]
    }

    #[inline]
    pub fn entry(&self, at: usize) -> Entry<'_> {
        let Place { value_at, value_end, .. } = self.places[at];
        (self.key(at), (value_at > 0).then(|| &self.encoded[value_at..value_end]))
    }

    /// How many of its keys are below this one.
    pub fn count_below(&self, key: &[u8]) -> usize {
        self.places.partition_point(|place| self.key_of(place) < key)
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        let at = self.count_below(key);
        (at < self.len() && self.key(at) == key).then(|| self.entry(at))
    }
}
