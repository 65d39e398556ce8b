//! Batches a node's draws: it has one request under way for each counter, and those who come
//! meanwhile share the next. Nobody joins a request that has left, since its numbers may have been
//! taken before that draw began.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::PartitionId;

use super::Source;
use crate::Abort;
use crate::ids::AttemptId;
use crate::state::{Shared, State};

/// For each source that has a task sending its trips, the trip that is yet to leave.
#[derive(Default)]
pub(crate) struct Trips(FxHashMap<Source, Rc<RefCell<Trip>>>);

#[derive(Default)]
struct Trip {
    count: u64,
    result: Option<Result<Taken, Abort>>,
    wakers: Vec<Waker>,
}

#[derive(Clone, Copy)]
pub(crate) struct Taken {
    pub first: u64,
    /// The trip's own id, which is no transaction's.
    pub taker: AttemptId,
}

impl Shared {
    pub(crate) async fn take_by_next_trip(
        &self,
        partition: PartitionId,
        source: Source,
        count: u64,
    ) -> Result<Taken, Abort> {
        let trip = {
            let State { gateway, scheduler, .. } = &mut *self.state();
            let next = gateway.trips.0.entry(source).or_insert_with(|| {
                scheduler.spawn(Box::pin(self.clone().send_trips(partition, source)));
                Rc::default()
            });
            next.clone()
        };
        let offset = trip.borrow().count;
        trip.borrow_mut().count += count;
        let result = self.until(|_, waker| {
            let trip = &mut *trip.borrow_mut();
            if trip.result.is_none() {
                trip.wakers.push(waker.clone());
            }
            trip.result
        });
        result.await.map(|all| Taken { first: all.first.saturating_add(offset), ..all })
    }

    /// A task, which ends when nobody is waiting.
    async fn send_trips(self, partition: PartitionId, source: Source) {
        loop {
            let trip = std::mem::take(self.state().gateway.trips.0.entry(source).or_default());
            let count = trip.borrow().count;
            if count == 0 {
                self.state().gateway.trips.0.remove(&source);
                return;
            }
            let taker = self.state().new_attempt_id();
            let first = self.ask_replicas(partition, source, count, taker).await;
            let trip = &mut *trip.borrow_mut();
            trip.result = Some(first.map(|first| Taken { first, taker }));
            trip.wakers.drain(..).for_each(Waker::wake);
        }
    }
}
