//! How events and commits are stored. Both are as in release 0.3, and are read in place.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use shardline_replication::encode_into;
use shardline_store::{Rows, varint};
use smallvec::SmallVec;

use super::Timestamp;
use crate::ids::{COMMITS, EVENTS, Key, Row};
use crate::message::encode;
use crate::participant::writes::Deltas;

/// An event as it is written.
#[derive(Deserialize, Serialize)]
pub(super) struct Published<'a> {
    #[serde(borrow)]
    pub bytes: &'a Bytes,
    pub addition: Option<Box<Addition>>,
}

#[derive(Deserialize, Serialize)]
pub(super) struct Addition {
    pub key: Key,
    /// All that the transaction had added to the row, before and after.
    pub before: Deltas,
    pub after: Deltas,
    /// If the row is lent. Only its last agent then knows what it was.
    pub row: Option<crate::message::Bytes>,
}

impl<'a> Published<'a> {
    #[inline]
    pub fn decode(row: &'a [u8]) -> Published<'a> {
        match varint::split_field(row) {
            Some((bytes, [0])) => Published { bytes: Bytes::new(bytes), addition: None },
            _ => postcard::from_bytes(row).expect("an event is as it was written"),
        }
    }

    #[inline]
    pub fn encode(&self) -> Row {
        let length = self.bytes.len();
        if self.addition.is_some() || varint::size(length) > 1 {
            return Row::from_vec(encode(self));
        }
        let mut row = Row::from_elem(0, length + 2);
        row[0] = length as u8;
        row[1..=length].copy_from_slice(self.bytes);
        row
    }
}

/// A transaction's part in one partition's feed, filed by its timestamp and attempt.
#[derive(Deserialize, Serialize)]
pub(super) struct Commit<'a> {
    /// Outcomes arrive out of order. Those that this one has overtaken are above the first of these,
    /// and those that have overtaken it are below the second, which also gives the order of arrival.
    pub resolved: Timestamp,
    pub applied_at: Timestamp,
    /// For each row of an addition: what it was when this was applied, and what was then added.
    #[serde(borrow)]
    pub additions: Vec<(Key, &'a Bytes, Deltas)>,
    /// By index. A bulky transaction's are in `EVENTS` instead, where its slices have put them.
    #[serde(borrow)]
    pub events: SmallVec<[(u32, &'a Bytes); 2]>,
}

impl<'a> Commit<'a> {
    #[inline]
    pub fn encode(&self, to: &mut Vec<u8>) {
        let ([], &[(index, event)]) = (&self.additions[..], &self.events[..]) else {
            return encode_into(self, to);
        };
        varint::append::<32>(to, |head| {
            let head = head.bytes(self.resolved.0.to_le_bytes());
            let head = head.bytes(self.applied_at.0.to_le_bytes());
            head.bytes([0, 1]).number(index).length(event.len())
        });
        to.extend_from_slice(event);
    }

    #[inline]
    fn decode(row: &'a [u8]) -> Commit<'a> {
        let whole = || postcard::from_bytes(row).expect("a commit is as it was written");
        Commit::with_one_event(row).unwrap_or_else(whole)
    }

    #[inline]
    fn with_one_event(row: &'a [u8]) -> Option<Commit<'a>> {
        let (resolved, rest) = row.split_first_chunk()?;
        let (applied_at, rest) = rest.split_first_chunk()?;
        let (index, rest) = varint::decode(rest.strip_prefix(&[0, 1])?)?;
        let event = (index, Bytes::new(varint::split_field(rest)?.0));
        let [resolved, applied_at] =
            [resolved, applied_at].map(|it| Timestamp(u64::from_le_bytes(*it)));
        let events = SmallVec::from_buf_and_len([event; 2], 1);
        Some(Commit { resolved, applied_at, additions: Vec::new(), events })
    }
}

#[inline]
pub(super) fn commit_key(timestamp: Timestamp, transaction: u128) -> [u8; 24] {
    let mut key = [0; 24];
    key[..8].copy_from_slice(&timestamp.0.to_be_bytes());
    key[8..].copy_from_slice(&transaction.to_be_bytes());
    key
}

#[inline]
pub(super) fn split_commit_key(key: &[u8]) -> (Timestamp, u128) {
    let (timestamp, transaction) = key.first_chunk().zip(key.last_chunk()).expect("a commit's key");
    (Timestamp(u64::from_be_bytes(*timestamp)), u128::from_be_bytes(*transaction))
}

#[inline]
pub(super) fn event_key(transaction: u128, index: u32) -> [u8; 20] {
    let mut key = [0; 20];
    key[..16].copy_from_slice(&transaction.to_be_bytes());
    key[16..].copy_from_slice(&index.to_be_bytes());
    key
}

pub(super) fn index_in(event_key: &[u8]) -> u32 {
    u32::from_be_bytes(*event_key.last_chunk().expect("an event's key"))
}

/// The commits from a key on, with their timestamps and transactions.
pub(super) fn commits_from<'a>(
    rows: &'a Rows,
    from: &[u8],
) -> impl Iterator<Item = (Timestamp, u128, Commit<'a>)> + use<'a> {
    rows.tree(COMMITS).range(from, None).map(|(key, row)| {
        let (timestamp, transaction) = split_commit_key(key);
        (timestamp, transaction, Commit::decode(row))
    })
}

/// A bulky transaction's events from an index on, with their keys.
pub(super) fn sliced_events(
    rows: &Rows,
    transaction: u128,
    first: u32,
) -> impl Iterator<Item = (&[u8], &[u8])> {
    let (from, to) = (event_key(transaction, first), event_key(transaction, u32::MAX));
    rows.tree(EVENTS).range(&from, Some(&to))
}

pub(super) fn oldest_in(rows: &Rows) -> Option<Timestamp> {
    rows.tree(COMMITS).range(&[], None).next().map(|(key, _)| split_commit_key(key).0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_cuts_agree_with_the_derived_encoding() {
        for length in [0, 1, 62, 63, 127, 128, 20_000] {
            let bytes = vec![7; length];
            let event = Published { bytes: Bytes::new(&bytes), addition: None };
            assert_eq!(event.encode()[..], encode(&event));
            assert_eq!(Published::decode(&event.encode()).bytes, event.bytes);
            for count in 0..4 {
                let events = (0..count).map(|it| (it + length as u32, event.bytes)).collect();
                let (resolved, applied_at) = (Timestamp(1), Timestamp(2 << 40));
                let row = encode(&Commit { resolved, applied_at, additions: Vec::new(), events });
                assert_eq!(Commit::with_one_event(&row).is_some(), count == 1);
                assert_eq!(encode(&Commit::decode(&row)), row);
                let mut again = Vec::new();
                Commit::decode(&row).encode(&mut again);
                assert_eq!(again, row);
            }
        }
    }
}
