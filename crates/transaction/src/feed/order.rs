//! Stamps that the oracle itself gives: to commits with many events, to changes of the catalog, to
//! those that tickets have failed.
//!
//! Such a transaction asks for its stamp
//! once it has all its locks, and frees none before the answer. Any instant at which a transaction has
//! all its locks will do as its place in the serial order, so the oracle's order is such an order.
//! Readers, and writers that publish nothing, need do nothing for this.
//!
//! Snapshots go by the same instant. The stamp is that of the oracle's node, which gives none while it
//! is paused for a cut. So from when it asks, a branch counts as a writer that may have been decided.
//!
//! A node has one request under way at a time, which serves all its transactions.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use shardline_replication::PartitionId;

use super::{Timestamp, Width};
use crate::message::Body;
use crate::snapshot::Stamp;
use crate::state::{Shared, State};
use crate::timeouts::TICK;
use crate::{Abort, Txn};

/// For one request.
pub(crate) const MOST_STAMPS: u32 = 4096;

#[derive(Default)]
pub(crate) struct StampQueue {
    waiting: Vec<Weak<RefCell<Wish>>>,
    is_running: bool,
}

#[derive(Default)]
struct Wish {
    width: Width,
    stamp: Option<Stamp>,
    waker: Option<Waker>,
}

impl Shared {
    async fn ask_oracle(&self, body: Body) -> Option<Vec<Stamp>> {
        postcard::from_bytes(&self.request(PartitionId::SYSTEM, body).await.ok()?).ok()
    }

    pub(crate) async fn oracle_time(&self, above: Timestamp) -> Option<Timestamp> {
        Some(self.ask_oracle(Body::Stamps { above, count: 1 }).await?.pop()?.timestamp)
    }

    /// A task, which ends when nobody is waiting.
    async fn fetch_stamps(self) {
        loop {
            let (mut wishes, above) = {
                let State { feed, clock, replication, .. } = &mut *self.state();
                let queue = &mut feed.stamp_queue;
                queue.waiting.retain(|it| it.strong_count() > 0);
                if queue.waiting.is_empty() {
                    return queue.is_running = false;
                }
                replication.count("stamps_fetched");
                let count = queue.waiting.len().min(MOST_STAMPS as usize);
                (Vec::from_iter(queue.waiting.drain(..count)), clock.get())
            };
            let widths = wishes.iter().map(|it| it.upgrade().map(|it| it.borrow().width));
            let widths = widths.map(Option::unwrap_or_default);

            let body = match widths.clone().any(|it| it != Width::default()) {
                true => Body::WideStamps { above, widths: widths.collect() },
                false => Body::Stamps { above, count: wishes.len() as u32 },
            };
            let Some(stamps) = self.ask_oracle(body).await else {
                self.state().feed.stamp_queue.waiting.append(&mut wishes);
                self.sleep(TICK).await;
                continue;
            };
            if let Some(last) = stamps.last() {
                self.state().clock.observe_given(last.timestamp);
            }
            for (wish, stamp) in wishes.iter().filter_map(Weak::upgrade).zip(stamps) {
                self.state().clock.observe(stamp.timestamp);
                let wish = &mut *wish.borrow_mut();
                wish.stamp = Some(stamp);
                wish.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }
}

impl Txn {
    /// This node's own clock may be far behind it.
    pub(crate) async fn oracle_time(&self) -> Result<Timestamp, Abort> {
        self.shared.oracle_time(self.clock()).await.ok_or(Abort::Lost(PartitionId::SYSTEM))
    }

    /// For the branch that decides a commit which publishes, at most so many events. It must take no
    /// lock afterwards.
    pub(crate) async fn stamp_from_oracle(
        &self,
        events: u32,
        limit: Duration,
    ) -> Result<Stamp, Abort> {
        let width = Width::for_events(events);
        // It would reach into the spans of commits that do not ask the oracle.
        if width.micros() > Timestamp::GENERATION_MICROS / 2 && !self.needs_tickets() {
            return Err(Abort::TooManyEvents);
        }
        let wish = Rc::new(RefCell::new(Wish { width, ..Wish::default() }));
        self.with_primary(|primary, _| {
            let (clock, branch) = (primary.clock.get(), primary.branch(self.attempt));
            branch.floor.ask_oracle(clock);
        })?;
        {
            let State { feed, scheduler, .. } = &mut *self.shared.state();
            let queue = &mut feed.stamp_queue;
            queue.waiting.push(Rc::downgrade(&wish));
            if !std::mem::replace(&mut queue.is_running, true) {
                scheduler.spawn(Box::pin(self.shared.clone().fetch_stamps()));
            }
        }
        let stamp = self.shared.within(limit, |state, waker| {
            let is_alive = self.in_state(state, |primary, _| {
                primary.branch(self.attempt).waker = Some(waker.clone());
            });
            let wish = &mut *wish.borrow_mut();
            wish.waker = Some(waker.clone());
            is_alive.map(|()| wish.stamp).transpose()
        });
        stamp.await.unwrap_or(Err(Abort::Lost(PartitionId::SYSTEM)))
    }
}
