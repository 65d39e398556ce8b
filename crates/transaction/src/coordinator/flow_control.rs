//! Keeps a node from being sent more new work than it can do, as a hot row's node can be.
//!
//! The excess would queue in its sockets, ahead of the work that finishes transactions and of every
//! other row's. Attempts would time out and be sent again, until nothing committed. So when a
//! partition's replies show a standing queue, as in CoDel, each node keeps a *window* of new work in
//! flight to it, and shrinks that until the queue is gone.
//!
//! A transaction that finds the window full gives up its locks and waits here, oldest first. If too
//! many have waited too long, newcomers are refused. A new primary starts with a window too, since
//! all that its failover has held up comes at once. Among hundreds of nodes every partition does:
//! they could send it seconds of work before its first reply was late. Nor may their
//! windows leak while its queue is long; see `journal/metastable-overload.md`.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Replication, Time};

use crate::ids::Age;
use crate::state::Shared;
use crate::timeouts::{FAILOVER, POLL, TIDY};

/// One stall of a machine delays a burst of replies. A standing queue delays this many, over time.
const LATE_REPLIES: u32 = 8;
/// Every reply is late to a node whose own path is slow, and it must not starve for that.
const LEAST_WINDOW: usize = 16;
/// What all nodes together may have in flight to a partition at first, if that is less.
const ALL_FIRST_WINDOWS: usize = 2048;
/// What all nodes together may always have in flight to a partition. A few nodes' admission bounds their
/// work already, and a window that turns back a finished job only wastes its CPU time.
const ALL_LEAST_WINDOWS: usize = 512;
const LONG_QUEUE: usize = 128;
/// Work is taken to be queued for this many times as long as the last reply was, since queues grow.
const DELAY_MARGIN: u32 = 3;
/// Clients retry a refusal at once, and a crowd of them would swamp their gateways.
const REFUSAL_PAUSE: Duration = TIDY.saturating_mul(2);

/// How many divide the first windows.
pub(crate) fn callers(node: &Replication) -> usize {
    callers_among(node.node_count(), node.shard_count().into())
}

/// A share's holder never has so many that they need first windows.
pub(crate) fn callers_of_share(node: &Replication) -> usize {
    node.node_count().min(ALL_FIRST_WINDOWS / LEAST_WINDOW)
}

/// Among hundreds of nodes each shard counts, since it has windows of its own.
fn callers_among(nodes: usize, shards_each: usize) -> usize {
    // A window of one would turn back any two transactions that overlap.
    let most = (ALL_FIRST_WINDOWS / 2).max(nodes);
    if first_window(nodes) < LEAST_WINDOW { most.min(nodes * shards_each) } else { nodes }
}

fn first_window(callers: usize) -> usize {
    (ALL_FIRST_WINDOWS / callers.max(1)).clamp(1, LEAST_WINDOW)
}

#[derive(Default)]
pub(crate) struct FlowControl(FxHashMap<PartitionId, Flow>);

#[derive(Default)]
struct Flow {
    /// Since when every reply has been late, and how many those are.
    streak: Option<(Time, u32)>,
    late_at: Time,
    /// For how long the last reply had queued, if it was late.
    delay: Duration,
    window: Option<usize>,
    resized_at: Time,
    needed_at: Time,
    in_flight: Vec<(Age, Time)>,
    waiting: BTreeMap<Age, (Time, Waker)>,
}

impl Flow {
    /// For how long work that is not yet answered may well be only queued.
    fn queueing_time(&self, now: Time) -> Duration {
        match now - self.late_at < FAILOVER {
            true => (DELAY_MARGIN * self.delay).min(FAILOVER),
            false => Duration::ZERO,
        }
    }

    fn has_room(&mut self, callers: usize, now: Time) -> bool {
        let has_room = self.window.is_none_or(|window| {
            let least = first_window(callers).max(ALL_LEAST_WINDOWS / callers.max(1));
            self.waiting.is_empty() && self.in_flight.len() < window.max(least)
        });
        self.needed_at = if has_room { self.needed_at } else { now };
        has_room
    }

    fn admit_waiters(&mut self, now: Time) {
        while self.window.is_none_or(|window| self.in_flight.len() < window)
            && let Some((age, (_, waker))) = self.waiting.pop_first()
        {
            self.in_flight.push((age, now));
            waker.wake();
        }
    }

    /// Not if the partition is merely away, which the queue is there to ride out.
    fn is_hopeless(&self, now: Time) -> bool {
        let oldest = self.waiting.first_key_value().map_or(now, |(_, &(since, _))| since);
        self.waiting.len() >= LONG_QUEUE && now - oldest > TIDY && now - self.late_at < TIDY
    }
}

impl FlowControl {
    /// Whether no partition has a window, or has lately been late.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an attempt may send a partition its first work. If so, it takes a place in the window.
    pub fn admits(&mut self, partition: PartitionId, callers: usize, age: Age, now: Time) -> bool {
        if callers * LEAST_WINDOW > ALL_FIRST_WINDOWS {
            self.0.entry(partition).or_default().window.get_or_insert(first_window(callers));
        }
        let Some(flow) = self.0.get_mut(&partition) else { return true };
        let has_room = flow.has_room(callers, now);
        if has_room && flow.window.is_some() {
            flow.in_flight.push((age, now));
        }
        has_room
    }

    /// The same, but it takes no place.
    pub fn has_room(&mut self, partition: PartitionId, callers: usize, now: Time) -> bool {
        self.0.get_mut(&partition).is_none_or(|flow| flow.has_room(callers, now))
    }

    /// Whether work that was sent then is most likely still in the partition's queue.
    pub fn is_queued(&self, partition: PartitionId, sent_at: Time, now: Time) -> bool {
        self.0.get(&partition).is_some_and(|flow| now - sent_at < flow.queueing_time(now))
    }

    pub fn start_slowly(&mut self, partition: PartitionId, callers: usize, now: Time) {
        let flow = self.0.entry(partition).or_default();
        (flow.window, flow.needed_at) = (Some(first_window(callers)), now);
    }

    /// A reply that is late has a `delay`.
    pub fn on_reply(
        &mut self,
        partition: PartitionId,
        age: Age,
        delay: Option<Duration>,
        now: Time,
    ) {
        let is_late = delay.is_some();
        let flow = match is_late {
            true => Some(self.0.entry(partition).or_default()),
            false => self.0.get_mut(&partition),
        };
        let Some(flow) = flow else { return };
        let (since, count) = flow.streak.unwrap_or((now, 0));
        flow.streak = is_late.then_some((since, count + 1));
        flow.late_at = if is_late { now } else { flow.late_at };
        flow.delay = delay.unwrap_or_default();
        if is_late && count >= LATE_REPLIES && now - since >= POLL {
            flow.window =
                Some(flow.window.map_or(LEAST_WINDOW, |it| (it * 2 / 3).max(it.min(LEAST_WINDOW))));
            (flow.streak, flow.resized_at, flow.needed_at) = (None, now, now);
        } else if !is_late && !flow.waiting.is_empty() && now - flow.resized_at >= POLL {
            (flow.window, flow.resized_at) = (flow.window.map(|it| it + 1 + it / 4), now);
        }
        flow.in_flight.retain(|&(of, _)| of != age);
        flow.admit_waiters(now);
    }

    /// Work that has gone unanswered for long is waiting for something else than its node.
    pub fn expire(&mut self, limit: Duration, now: Time) {
        self.0.retain(|_, flow| {
            let limit = limit + flow.queueing_time(now);
            flow.in_flight.retain(|&(_, since)| now - since < limit);
            flow.admit_waiters(now);
            !flow.waiting.is_empty()
                || flow.window < Some(LEAST_WINDOW) && !flow.in_flight.is_empty()
                || now - flow.late_at < TIDY
                || flow.window.is_some() && now - flow.needed_at < FAILOVER
        });
    }
}

impl Shared {
    /// Waits for room in a partition's window. Returns false if the transaction is refused.
    pub async fn wait_for_window(&self, partition: PartitionId, age: Age, is_new: bool) -> bool {
        let mut is_queued = false;
        // Only for a while, since a cancellation is noticed between attempts.
        let admitted = self.within(FAILOVER, |state, waker| {
            let (now, flows) = (state.now(), &mut state.flow_control.borrow_mut().0);
            let Some(flow) = flows.get_mut(&partition) else { return Some(true) };
            if !std::mem::replace(&mut is_queued, true) {
                if is_new && flow.is_hopeless(now) {
                    return Some(false);
                }
                flow.waiting.insert(age, (now, waker.clone()));
                flow.admit_waiters(now);
            }
            (!flow.waiting.contains_key(&age)).then_some(true)
        });
        let is_admitted = admitted.await.unwrap_or_else(|| {
            let state = self.state();
            let flows = &mut state.flow_control.borrow_mut().0;
            flows.entry(partition).and_modify(|flow| _ = flow.waiting.remove(&age));
            let is_swamped = |it: &Flow| state.now() - it.late_at < TIDY + it.delay;
            !flows.get(&partition).is_some_and(is_swamped)
        });
        if !is_admitted {
            self.sleep(REFUSAL_PAUSE).await;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_cores_may_not_send_a_partition_more_first_work() {
        for shards in 1..=5 {
            let (mut flows, callers) = (FlowControl::default(), callers_among(200, shards));
            let is_admitted =
                |_: &u32| flows.admits(PartitionId(1), callers, Age { micros: 0, tie: 0 }, Time(0));
            let all = 200 * shards * (0..100).filter(is_admitted).count();
            assert!((ALL_FIRST_WINDOWS / 2..=ALL_FIRST_WINDOWS).contains(&all), "{shards}: {all}");
        }
    }
}
