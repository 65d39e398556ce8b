//! Serves all of a shard's partitions to a reader at once.
//!
//! A partition *closes* its resolved timestamp by making it durable. The events up to there are then
//! facts, which any number of readers can be given without a record or a confirmation each. A reader's
//! request is its credit: it waits here, and is answered once there is something new.

use std::rc::Rc;
use std::time::Duration;

use shardline_replication::{Barrier, PartitionId, Replication, Time};
use shardline_store::Rows;

use super::overflow::dropped_in;
use super::read::read;
use super::{Events, Position, Timestamp};
use crate::participant::primary::Primary;
use crate::timeouts::{FAILOVER, TICK};
use crate::{Abort, Engine, Txn};

/// Between a partition's closings.
const PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct Closed {
    resolved: Timestamp,
    partition_count: u32,
}

#[derive(Default)]
pub(crate) struct Closing {
    done: Option<Closed>,
    pending: Option<(Closed, Barrier)>,
    next_at: Time,
}

/// A pinned view of a partition's events, up to the timestamp that it has closed.
pub struct ClosedOutbox {
    rows: Rows,
    closed: Closed,
    engine: Rc<dyn Engine>,
}

impl ClosedOutbox {
    /// Up to about so many bytes. None if some have been trimmed.
    pub fn events(&self, after: Position, most_bytes: usize) -> Option<Events<&[u8]>> {
        let Closed { resolved, partition_count } = self.closed;
        let (events, through) = read(&self.rows, (after, resolved), most_bytes, &*self.engine)?;
        Some(Events { events, through, partition_count })
    }

    /// See [`Txn::dropped_topics`].
    pub fn dropped_topics(&self) -> Vec<(u32, Timestamp)> {
        dropped_in(&self.rows).collect()
    }
}

impl Primary {
    /// Returns how long to wait before asking again, unless it is closed beyond this position.
    fn close_beyond(&mut self, replication: &mut Replication, after: Position) -> Option<Duration> {
        let (now, closing) = (replication.now(), &mut self.outbox.closing);
        let passed = closing.pending.take_if(|it| replication.has_passed(self.partition, it.1));
        closing.done = passed.map(|(closed, _)| closed).or(closing.done);
        if closing.pending.is_none() && now >= closing.next_at {
            let resolved = self.resolve_for_reader(replication);
            let closed = Closed { resolved, partition_count: self.map(replication).count() };
            let barrier = replication.read_index(self.partition, self.tip);
            self.outbox.closing.pending = Some((closed, barrier));
            self.outbox.closing.next_at = now + PERIOD;
        }
        let Closing { done, pending, next_at } = self.outbox.closing;
        let wait = if pending.is_some() { TICK } else { next_at - now };
        done.is_none_or(|it| Position::after(it.resolved) <= after).then_some(wait)
    }
}

impl Txn {
    /// Waits a while for those of some partitions that this shard leads to be closed beyond a position.
    pub async fn await_closing(&self, cursors: &[(PartitionId, Position)]) -> Result<(), Abort> {
        let deadline = self.shared.state().now() + FAILOVER / 2;
        loop {
            let wait = {
                let state = &mut *self.shared.state();
                state.advance_clock();
                let now = state.now();
                let waits = cursors.iter().filter_map(|(partition, after)| {
                    let primary = state.primaries.get_mut(partition)?;
                    primary.close_beyond(&mut state.replication, *after)
                });
                waits.max().filter(|_| now < deadline)
            };
            let Some(wait) = wait else { return Ok(()) };
            self.shared.sleep(wait).await;
            self.with_branch(|_| ())?;
        }
    }

    /// None if this shard has closed nothing after the position.
    pub fn closed_outbox(&self, partition: PartitionId, after: Position) -> Option<ClosedOutbox> {
        let state = self.shared.state();
        let primary = state.primaries.get(&partition)?;
        let closed =
            primary.outbox.closing.done.filter(|it| after < Position::after(it.resolved))?;
        let rows = primary.rows(&state.replication).without_slots();
        Some(ClosedOutbox { rows, closed, engine: state.engine.clone() })
    }
}
