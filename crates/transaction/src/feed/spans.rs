//! The queue of commits that have their tickets, and wait for a span in an open generation.
//!
//! Each commit moves its shard's clock on to a span of its own partition, and packets spread that clock. So all
//! shards draw on the same open generations, which have only so many *laps* of the partitions.
//! A shard with a backlog could use them all up. The others would then hear of each opening only when it was over,
//! and would build up backlogs too. So a shard leaves half of the laps, and takes an opening from any packet.

use std::task::Waker;

use shardline_replication::{Clock as Readings, PartitionId};

use super::Timestamp;
use super::lane::SPANS_A_GENERATION;
use super::oracle::generations_at_once;
use crate::state::State;

#[derive(Default)]
pub(crate) struct SpanQueue {
    waiters: Vec<(PartitionId, Waker)>,
    /// The last generation that was open when it was served, and whether a ticket has come since.
    served_in: Timestamp,
    has_new_ticket: bool,
    /// Whether one has come since the last housekeeping.
    is_moving: bool,
}

impl SpanQueue {
    pub(super) fn push(&mut self, partition: PartitionId, waker: Waker) {
        self.waiters.push((partition, waker));
    }

    pub(super) fn on_ticket(&mut self) {
        (self.has_new_ticket, self.is_moving) = (!self.waiters.is_empty(), true);
    }

    /// If no tickets come, the waiters must look at their deadlines.
    pub(super) fn tidy(&mut self) {
        if !std::mem::take(&mut self.is_moving) {
            self.waiters.drain(..).for_each(|(_, waker)| waker.wake());
        }
    }

    /// Commits use up fewest spans if they go round the partitions in order.
    fn wake_laps(&mut self, laps: u64) {
        let mut all = Vec::from_iter(self.waiters.drain(..).map(|(at, waker)| (0, at, waker)));
        all.sort_by_key(|it| it.1);
        for same in all.chunk_by_mut(|one, next| one.1 == next.1) {
            same.iter_mut().zip(0..).for_each(|(it, lap)| it.0 = lap);
        }
        all.sort_by_key(|it| it.0);
        for (lap, partition, waker) in all {
            if lap < laps { waker.wake() } else { self.push(partition, waker) }
        }
    }
}

impl State {
    /// For just before tasks run, so that it goes by the clock that they will find.
    #[inline]
    pub fn serve_span_queue(&mut self) {
        let queue = &self.feed.spans;
        if !queue.waiters.is_empty()
            && (queue.has_new_ticket || self.clock.last_opened() > queue.served_in)
        {
            self.share_out_spans();
        }
    }

    fn share_out_spans(&mut self) {
        let (partitions, opened) = (self.map().count(), self.clock.last_opened());
        let room = opened.end_of_generation().0.saturating_sub(self.clock.get().0);
        let spans = room.saturating_mul(SPANS_A_GENERATION) >> Readings::GENERATION_BITS;
        let (laps, queue) = (spans / u64::from(partitions.max(1)), &mut self.feed.spans);
        let has_new_ticket = std::mem::take(&mut queue.has_new_ticket);
        queue.served_in = opened;
        // Those that find no room with ticket after ticket are to ask the oracle for stamps.
        if generations_at_once(partitions) == 1 || laps == 0 && has_new_ticket {
            queue.waiters.drain(..).for_each(|(_, waker)| waker.wake());
        } else {
            queue.wake_laps(laps.div_ceil(2));
        }
        if !queue.waiters.is_empty() {
            self.clock.tickets.want_another();
        }
    }
}
