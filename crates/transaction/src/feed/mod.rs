//! The source of a change feed: a transactional outbox in each partition, read up to a resolved
//! timestamp.
//!
//! 1. Each commit has a timestamp, which is above those of all that it conflicts with ([`clock`]).
//!    Those that have events also wait for a [`ticket`] from the [`oracle`], which puts them in real-time order.
//! 2. A job *publishes* events, which are opaque here. They are writes, so they follow savepoints,
//!    prepares and reruns. The commit files them under its timestamp, among the partition's own
//!    rows, where they survive failovers and moves ([`outbox`]).
//! 3. A partition's *resolved* timestamp is one below which nothing more can commit there. A reader
//!    that merges all partitions up to the least of those sees whole transactions in a serial order
//!    ([`read`]).
//!
//! A node that holds too many events drops old ones ([`overflow`]), but none that its readers have had no time
//! to fetch. So writers wait if they fill it faster than that, and one that cannot fit is refused.
//! The events that every reader needs are never dropped, and have a limit of their own ([`shared`]).

pub(crate) mod clock;
mod closing;
pub(crate) mod exchange;
mod filing;
pub(crate) mod floor;
mod lane;
mod marks;
pub(crate) mod oracle;
pub(crate) mod order;
pub(crate) mod outbox;
mod overflow;
mod read;
mod shared;
pub(crate) mod siblings;
mod spans;
pub(crate) mod ticket;
pub(crate) mod width;

use std::cell::Cell;

pub use clock::Timestamp;
pub use closing::ClosedOutbox;
pub use lane::{Lane, Span};
pub use outbox::Room;
pub use read::Filed;
use serde::{Deserialize, Serialize};
use shardline_replication::Time;
pub use width::Width;

use crate::Row;

/// A node's part in the feed.
pub(crate) struct Feed {
    stamp_queue: order::StampQueue,
    pub tickets: ticket::Tickets,
    spans: spans::SpanQueue,
    exchange: exchange::Exchange,
    oracle: oracle::Oracle,
    /// The last generation that it knows to be open, and until when it leaves the time to the oracle.
    followed: Cell<(Timestamp, Time)>,
    /// What to add to this node's own time to get the wall clock's, if it has been told.
    wall_offset: Option<u64>,
    /// How many bytes of events the primaries of all the node's shards may hold.
    event_limit: usize,
    /// The same, on a disk that has room for that.
    configured_limit: usize,
    pub siblings: siblings::Siblings,
    /// How many bytes of them small transactions have added since it held under twice that.
    events_over_limit: usize,
    /// How many they may add before it looks again at how many it holds.
    unchecked_events: usize,
    is_dropping_events: bool,
    /// It drops none before this; see `overflow`.
    keeps_events_until: Time,
}

impl Default for Feed {
    fn default() -> Feed {
        Feed {
            stamp_queue: order::StampQueue::default(),
            tickets: ticket::Tickets::default(),
            spans: spans::SpanQueue::default(),
            exchange: exchange::Exchange::default(),
            oracle: oracle::Oracle::default(),
            followed: Cell::default(),
            wall_offset: None,
            event_limit: 1 << 30,
            configured_limit: 1 << 30,
            siblings: siblings::Siblings::default(),
            events_over_limit: 0,
            unchecked_events: 0,
            is_dropping_events: false,
            keeps_events_until: Time::default(),
        }
    }
}

impl Feed {
    pub fn set_wall_clock(&mut self, micros: u64, now: Time) {
        self.wall_offset = Some(micros.wrapping_sub(now.0));
    }

    pub fn set_event_limit(&mut self, bytes: usize) {
        (self.configured_limit, self.event_limit, self.unchecked_events) = (bytes, bytes, 0);
    }

    /// Events may reach three times their limit, backup replicas hold as much again, and the log takes
    /// up to four times what it checkpoints.
    pub fn set_log_room(&mut self, bytes: u64) {
        self.event_limit = self.configured_limit.min((bytes / 24).max(1 << 20) as usize);
    }

    /// Returns false if a task is dropping events already.
    pub fn begin_dropping(&mut self) -> bool {
        !std::mem::replace(&mut self.is_dropping_events, true)
    }
}

/// An event's place in its partition's feed.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Position {
    pub timestamp: Timestamp,
    pub transaction: u128,
    /// In the order published.
    pub index: u32,
}

impl Position {
    /// Past every event of a timestamp.
    pub fn after(timestamp: Timestamp) -> Position {
        Position { timestamp, transaction: u128::MAX, index: u32::MAX }
    }
}

#[derive(Clone, Debug)]
pub struct Event<B = Vec<u8>> {
    pub position: Position,
    pub bytes: B,
    /// For an addition: its row before and after, had all commits been applied in timestamp order.
    pub rows: Option<Box<(Row, Row)>>,
}

#[derive(Clone, Debug)]
pub struct Events<B = Vec<u8>> {
    pub events: Vec<Event<B>>,
    /// The partition has no others up to here, and never will.
    pub through: Position,
    /// Any partition with a higher number has no events up to there either.
    pub partition_count: u32,
}

impl Events<&[u8]> {
    pub fn into_owned(self) -> Events {
        let Events { events, through, partition_count } = self;
        let own = |it: Event<&[u8]>| Event {
            position: it.position,
            bytes: it.bytes.into(),
            rows: it.rows,
        };
        Events { events: events.into_iter().map(own).collect(), through, partition_count }
    }
}
