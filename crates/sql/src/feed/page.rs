//! A partition's events on their way to a reader. They are packed into one buffer, and stay there
//! until they are decoded.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_store::varint::{push_field, split_field};
use shardline_transaction::PartitionId;
use shardline_transaction::feed::{Events, Position, Timestamp};
use shardline_value::{Result, SqlError};

use super::{Event, Order};
use crate::catalog::Oid;
use crate::job;

/// The tables whose rows a reader wants. The partitions leave out the rest, so that several
/// consumers can share a rate that one node could not take in.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub struct Selection(pub BTreeMap<Oid, Option<Share>>);

/// The rows for which `shardline_share(distribution column, count) = number`.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct Share {
    pub number: u32,
    pub count: u32,
}

/// A packed entry is its timestamp, its transaction and its event. For an addition, the row before
/// and after follow a flag.
#[derive(Deserialize, Serialize)]
pub struct Page<E = ByteBuf> {
    entries: E,
    pub through: Position,
    /// Whether more may be ready at once.
    pub is_full: bool,
    pub partition_count: u32,
}

/// An entry as `Operation::Read` sends it.
#[derive(Deserialize, Serialize)]
pub struct Listed {
    key: Key,
    bytes: ByteBuf,
    rows: Option<(ByteBuf, ByteBuf)>,
}

/// Who has answered, and for which partitions. Since cluster version 4.
#[derive(Deserialize, Serialize)]
pub struct Pages(pub Option<u16>, pub Vec<(PartitionId, Option<Page>)>);

/// An event's place in the whole feed.
pub type Key = (Timestamp, u128, Order);

const HEAD_BYTES: usize = size_of::<u64>() + size_of::<u128>();

/// One of a page's, which also leads to the next.
#[derive(Clone)]
pub struct Entry {
    pub key: Key,
    page: Rc<Vec<u8>>,
    /// Where its event starts, where that ends, and where it does.
    bounds: [usize; 3],
}

impl Entry {
    #[inline]
    fn at(page: &Rc<Vec<u8>>, start: usize) -> Result<Option<Entry>> {
        let parse = || {
            let (timestamp, rest) = page[start..].split_first_chunk()?;
            let (transaction, rest) = rest.split_first_chunk()?;
            let (event, rest) = split_field(rest)?;
            let after = match rest.split_first()? {
                (0, after) => after,
                (_, rows) => split_field(split_field(rows)?.1)?.1,
            };
            let timestamp = Timestamp(u64::from_le_bytes(*timestamp));
            let key = (timestamp, u128::from_le_bytes(*transaction), Order::split_off(event)?.0);
            let end = page.len() - rest.len();
            let bounds = [end - event.len(), end, page.len() - after.len()];
            Some(Entry { key, page: page.clone(), bounds })
        };
        if start == page.len() {
            return Ok(None);
        }
        parse().map(Some).ok_or_else(|| SqlError::internal("a page of events is malformed"))
    }

    #[inline]
    pub fn next(&self) -> Result<Option<Entry>> {
        Entry::at(&self.page, self.bounds[2])
    }

    pub fn bytes(&self) -> usize {
        HEAD_BYTES + self.bounds[2] - self.bounds[0]
    }

    /// With those of the entries that follow it.
    pub fn bytes_left(&self) -> usize {
        HEAD_BYTES + self.page.len() - self.bounds[0]
    }

    fn encoded(&self) -> &[u8] {
        &self.page[self.bounds[0]..self.bounds[1]]
    }

    pub fn writes_row(&self) -> bool {
        super::row_of(self.encoded()).is_some()
    }

    #[inline]
    pub fn event(&self) -> Result<Event<'_>> {
        job::decode::<(Order, Event)>(self.encoded()).map(|(_, event)| event)
    }

    /// For an addition, the row before and after.
    pub fn rows(&self) -> Option<(&[u8], &[u8])> {
        let (old, rest) = split_field(&self.page[self.bounds[1] + 1..self.bounds[2]])?;
        Some((old, split_field(rest)?.0))
    }
}

#[inline]
fn pack(
    (timestamp, transaction): (Timestamp, u128),
    event: &[u8],
    rows: Option<[&[u8]; 2]>,
    page: &mut Vec<u8>,
) {
    page.extend_from_slice(&timestamp.0.to_le_bytes());
    page.extend_from_slice(&transaction.to_le_bytes());
    push_field(page, event);
    page.push(rows.is_some().into());
    rows.iter().flatten().for_each(|row| push_field(page, row));
}

impl<E> Page<E> {
    fn with<T>(self, entries: T) -> Page<T> {
        let Page { through, is_full, partition_count, .. } = self;
        Page { entries, through, is_full, partition_count }
    }
}

impl Page {
    /// About how many it takes when encoded.
    pub fn bytes(&self) -> usize {
        self.entries.len() + size_of::<Page>()
    }

    /// The others are reached through that.
    pub fn take_first(&mut self) -> Result<Option<Entry>> {
        Entry::at(&Rc::new(std::mem::take(&mut self.entries).into_vec()), 0)
    }

    pub fn take_all(&mut self) -> Result<Vec<Entry>> {
        let next = |last: &Result<Entry>| last.as_ref().ok()?.next().transpose();
        std::iter::successors(self.take_first().transpose(), next).collect()
    }

    pub fn into_listed(mut self) -> Result<Page<Vec<Listed>>> {
        let list = |it: Entry| {
            let rows = it.rows().map(|(old, new)| (ByteBuf::from(old), ByteBuf::from(new)));
            Listed { key: it.key, bytes: ByteBuf::from(it.encoded()), rows }
        };
        let entries = self.take_all()?.into_iter().map(list).collect();
        Ok(self.with(entries))
    }

    pub fn from_listed(page: Page<Vec<Listed>>) -> Page {
        let mut packed = ByteBuf::new();
        for Listed { key: (timestamp, transaction, _), bytes: event, rows } in &page.entries {
            let rows = rows.as_ref().map(|(old, new)| [&old[..], new]);
            pack((*timestamp, *transaction), event, rows, &mut packed);
        }
        page.with(packed)
    }
}

impl Selection {
    /// `None` if events that it wants have been trimmed or dropped.
    pub fn page(
        &self,
        found: Option<Events<impl AsRef<[u8]>>>,
        dropped: &[(u32, Timestamp)],
        after: Position,
        most_bytes: usize,
    ) -> Option<Page> {
        let is_missed = |&(table, through): &(u32, Timestamp)| {
            after < Position::after(through) && self.0.contains_key(&Oid(table))
        };
        let found = found.filter(|_| !dropped.iter().any(is_missed));
        let Events { events, through, partition_count } = found?;
        let bytes = events.iter().map(|it| it.bytes.as_ref().len() + size_of::<Position>()).sum();
        let mut entries = ByteBuf::with_capacity(bytes);
        for event in &events {
            let (Position { timestamp, transaction, .. }, encoded) =
                (event.position, event.bytes.as_ref());
            if self.has(encoded) {
                let rows = event.rows.as_deref().map(|(old, new)| [&old[..], new]);
                pack((timestamp, transaction), encoded, rows, &mut entries);
            }
        }
        Some(Page { entries, through, is_full: bytes >= most_bytes / 4, partition_count })
    }

    #[inline]
    fn has(&self, event: &[u8]) -> bool {
        let Some((table, hash)) = super::head_of(event) else { return true };
        let is_shared =
            |(share, hash): (Share, u32)| hash.checked_rem(share.count) == Some(share.number);
        self.0.get(&table).is_some_and(|share| share.zip(hash).is_none_or(is_shared))
    }
}
