//! The change feed: from a statement's writes to the messages that a subscriber is sent.
//!
//! 1. A write to a published table also puts an [`Event`] in its partition's outbox, which commits
//!    with it, under the transaction's timestamp (`execute::publish`).
//! 2. A consumer's node polls every partition (`fetch`, `outbox`), and merges their events by timestamp (`merge`).
//! 3. It decodes each by the schema as it was then (`history`), as its publications say (`decode`).
//! 4. What the consumer acknowledges is saved in its slot (`session::slots`). One node trims the
//!    outboxes up to the oldest slot, and invalidates those that a partition has given up on (`retention`).
//!    It keeps them from giving up while the feed itself is held up (`delays`).

mod backlog;
mod decode;
mod delays;
mod fetch;
mod history;
mod lsn;
mod merge;
mod outbox;
mod page;
mod retention;
mod stream;
mod switch;
mod timeline;

pub(crate) use backlog::{is_caught_up, sends_before};
pub(crate) use decode::check_truncate;
pub use decode::{FeedColumn, FeedMessage, FeedRelation};
pub use delays::watch_delays_for_ever;
pub use fetch::{FeedFetcher, FeedPages, FeedRound};
pub(crate) use history::History;
pub use lsn::{FeedSignature, feed_clock, time_of};
pub(crate) use lsn::{position_after, restart_position, timestamp_before};
pub(crate) use merge::invalidated;
pub(crate) use outbox::Delivery;
pub(crate) use outbox::{Operation, Written};
pub use outbox::{snapshot_job, snapshot_position};
pub(crate) use retention::trim_for_erasure;
pub use retention::{FeedMetrics, retain_for_ever, trim_feed};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use shardline_store::varint;
use shardline_transaction::CommandId;
pub use stream::{FeedBatch, FeedStart, FeedStream};
pub use switch::FeedSwitch;
pub use timeline::Timeline;

use crate::catalog::{Oid, RowChange};

/// Orders a transaction's events across partitions. The coordinator draws a new command for each
/// write that it makes and each job that it sends on, and the events under one are numbered.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Order(pub CommandId, pub u32);

impl Order {
    /// From the front of an encoded event, as postcard would.
    #[inline]
    fn split_off(mut event: &[u8]) -> Option<(Order, &[u8])> {
        let (command, number) = (varint::take(&mut event)?, varint::take(&mut event)?);
        Some((Order(command.into(), number.try_into().ok()?), event))
    }
}

/// A key and a row, as they are stored.
pub type Stored<'a> = (&'a Bytes, &'a Bytes);

/// In an outbox, each follows its [`Order`].
#[derive(Deserialize, Serialize)]
pub enum Event<'a> {
    Row {
        table: Oid,
        /// Of its distribution column, as `shardline_share` takes it. `None` if it has none, or two.
        hash: Option<u32>,
        #[serde(borrow)]
        change: Change<'a>,
    },
    Truncate {
        tables: Vec<Oid>,
        restarts_sequences: bool,
    },
    /// Only in the system partition.
    Schema(Vec<RowChange>),
    /// The first of a transaction that deletes expired rows, before cluster version 3.
    Expiry,
    /// As `Truncate`, for a statement that said `CASCADE`. Since cluster version 3.
    CascadingTruncate {
        tables: Vec<Oid>,
        restarts_sequences: bool,
    },
    /// From `pg_logical_emit_message`. Since cluster version 4.
    Message {
        database: Oid,
        prefix: &'a str,
        content: &'a Bytes,
    },
}

#[derive(Deserialize, Serialize)]
pub enum Change<'a> {
    Insert(#[serde(borrow)] Stored<'a>),
    Update(Stored<'a>, Stored<'a>),
    Delete(Stored<'a>),
    /// An update under an escrow lock, by its key. Its values are known only as it commits.
    Addition(&'a Bytes),
    /// The halves of an update in a batch whose rows take each other's unique values. A subscriber
    /// checks each row as it comes, so it is sent them as deletes and then inserts, if it takes those.
    /// Any other is sent the arrivals as updates, which are so ordered that it can apply them.
    Departure(Stored<'a>),
    Arrival(Stored<'a>, Stored<'a>),
    /// The first half of an update for which no order would do, as in a swap. Every subscriber that
    /// takes updates is sent it as a delete. Since cluster version 3.
    Withdrawal(Stored<'a>),
    /// The second half, which is sent as an insert. Since cluster version 3.
    Return(Stored<'a>),
    /// A delete by row expiry, or by its cascades and triggers. Since cluster version 3.
    Expiry(Stored<'a>),
}

/// The table of an encoded event, if it is a row's.
pub(crate) fn table_of(event: &[u8]) -> Option<Oid> {
    head_of(event).map(|(table, _)| table)
}

/// The same with its hash. It reads only the number of the variant, and those two fields.
#[inline]
fn head_of(event: &[u8]) -> Option<(Oid, Option<u32>)> {
    let mut rest = Order::split_off(event)?.1.strip_prefix(&[0])?;
    let mut number = || u32::try_from(varint::take(&mut rest)?).ok();
    let table = Oid(number()?);
    Some((table, if number()? == 0 { None } else { Some(number()?) }))
}

/// The table and the key of the row that an encoded event has written, if any.
fn row_of(event: &[u8]) -> Option<(Oid, &Bytes)> {
    let (Order(..), Event::Row { table, change, .. }) = postcard::from_bytes(event).ok()? else {
        return None;
    };
    match change {
        Change::Insert((key, _))
        | Change::Update(_, (key, _))
        | Change::Addition(key)
        | Change::Arrival(_, (key, _))
        | Change::Return((key, _)) => Some((table, key)),
        Change::Delete(_) | Change::Departure(_) | Change::Withdrawal(_) | Change::Expiry(_) => {
            None
        }
    }
}

/// Whether an encoded event may change how a table is sent.
fn changes_sending(event: &[u8], table: Oid) -> bool {
    let Ok((Order(..), Event::Schema(rows))) = postcard::from_bytes(event) else { return false };
    rows.iter().any(|row| row.rewrites(table) || row.may_republish(|id| id == table))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_head_of_an_event_is_read_as_it_was_encoded() {
        let row = (Bytes::new(b"key"), Bytes::new(b"row"));
        for number in [0, 1, 127, 128, 1 << 21, u32::MAX] {
            let (order, table) = (Order((u64::from(number) << 32).into(), number), Oid(number));
            for hash in [None, Some(number)] {
                let event = Event::Row { table, hash, change: Change::Insert(row) };
                let event = crate::job::encode(&(order, event));
                assert_eq!(Order::split_off(&event).unwrap().0, order);
                assert_eq!(head_of(&event), Some((table, hash)));
            }
            assert_eq!(head_of(&crate::job::encode(&(order, Event::Schema(Vec::new())))), None);
        }
    }
}
