//! Feeds a commit that was acknowledged before another began first, whatever the clocks say.
//!
//! The system partition's clock is where all others meet. In an *exchange* a node sends its clock
//! there, and takes up the one that comes back. A transaction that publishes needs two:
//!
//! 1. Before its decision, one that started after its request came. So its timestamp is above all
//!    that the system partition had heard by then.
//! 2. Before its answer, one that started after its decision. So the system partition has heard of
//!    its timestamp, and has logged a ceiling above that.
//!
//! A node has one exchange under way at a time, which serves all its transactions. A busy node has
//! usually made the first by the time that it is needed, and the second overlaps the commit's fsync.

use std::task::Waker;

use shardline_replication::{ClusterVersion, PartitionId};

use super::Timestamp;
use crate::message::{Body, RequestId};
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, GIVE_UP, TICK};
use crate::{Abort, Txn};

/// They are numbered from 1, and each will do for all before it.
#[derive(Default)]
pub(crate) struct Exchanges {
    started: u64,
    /// The last that has succeeded.
    finished: u64,
    is_running: bool,
    waiters: Vec<Waker>,
}

impl Exchanges {
    /// The first that is yet to start.
    pub fn next(&self) -> u64 {
        self.started + 1
    }
}

impl State {
    pub fn can_order_commits(&self) -> bool {
        self.replication.version() >= ClusterVersion::RELEASE_0_3
    }

    /// For a transaction whose events, if any, are not known here.
    pub fn may_publish(&self) -> bool {
        self.can_order_commits() && self.engine.has_feed(&self.catalogs.latest)
    }
}

impl Shared {
    /// Says whether an exchange is over. If not, it starts one unless one is under way.
    fn has_exchanged(&self, state: &mut State, number: u64, waker: &Waker) -> bool {
        let exchanges = &mut state.exchanges;
        if exchanges.finished >= number {
            return true;
        }
        exchanges.waiters.push(waker.clone());
        if !std::mem::replace(&mut exchanges.is_running, true) {
            state.spawned.push(Box::pin(self.clone().exchange_clocks()));
        }
        false
    }

    async fn exchange_clocks(self) {
        let (number, clock) = {
            let state = &mut *self.state();
            state.replication.count("clocks_exchanged");
            state.exchanges.started += 1;
            (state.exchanges.started, state.clock.get())
        };
        let reply = self.request(PartitionId::SYSTEM, Body::ExchangeClocks(clock)).await;
        let theirs = reply.ok().and_then(|reply| postcard::from_bytes::<Timestamp>(&reply).ok());
        if theirs.is_none() {
            self.sleep(TICK).await;
        }
        let State { clock, exchanges, .. } = &mut *self.state();
        if let Some(theirs) = theirs {
            clock.observe(theirs);
            exchanges.finished = number;
        }
        exchanges.is_running = false;
        exchanges.waiters.drain(..).for_each(Waker::wake);
    }

    /// The second exchange, for a commit that this node's clock has seen. Says whether it was made.
    pub async fn after_publishing(&self) -> bool {
        let number = self.state().exchanges.next();
        let is_over = |state: &mut State, waker: &Waker| {
            self.has_exchanged(state, number, waker).then_some(())
        };
        self.within(GIVE_UP, is_over).await.is_some()
    }
}

impl Txn {
    /// The first exchange, if the attempt needs one. A last agent's run may publish though the
    /// first run did not.
    pub(crate) async fn before_publishing(
        &self,
        request: RequestId,
        is_speculative: bool,
    ) -> Result<(), Abort> {
        let (others_publish, can_retry) =
            self.with_attempt(|attempt, _| (attempt.others_publish, attempt.tries.is_some()))?;
        let publishes = others_publish || self.with_branch(|branch| branch.publishes())?;
        let state = || self.shared.state();
        if !(publishes && state().can_order_commits() || is_speculative && state().may_publish()) {
            return Ok(());
        }
        let number = self.with_primary(|primary, _| {
            let running = primary.slots.running.get_mut(&request.slot())?;
            running.publishes = true;
            Some(running.first_exchange)
        })?;
        let number = number.ok_or(Abort::Canceled)?;
        // One that can be run again had better wait without its locks.
        let limit = if can_retry { FAILOVER } else { GIVE_UP };
        let outcome = self.shared.within(limit, |state, waker| {
            let Some(attempt) = state.attempts.get_mut(&self.attempt) else {
                return Some(Err(Abort::Canceled));
            };
            attempt.waker = Some(waker.clone());
            let alive = attempt.check_alive();
            (alive.is_err() || self.shared.has_exchanged(state, number, waker)).then_some(alive)
        });
        Box::pin(outcome).await.unwrap_or(Err(Abort::Lost(PartitionId::SYSTEM)))
    }
}
