//! Waiting for a lock, and breaking the deadlocks that no one node can see.
//!
//! The rule is wait-die with a grace: a waiter gives way if it has stood still for a while behind an
//! elder. Most locks are held for less, so most conflicts cost a short wait and no work is lost. Where
//! a deadlock is all but certain, the younger goes at once. It keeps its age, so it cannot starve.

use std::time::Duration;

use shardline_replication::Replication;

use crate::ids::AttemptId;
use crate::participant::primary::Primary;
use crate::{Abort, Txn};

const GRACE: Duration = Duration::from_millis(5);
/// Those who may pass a waiting range can come and go for ever, and make a deadlock seem to move.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// An attempt that has run for longer has too much to lose to be ended on a guess.
const CHEAP: Duration = Duration::from_millis(100);

impl Primary {
    fn first_grace(&self, waiter: AttemptId) -> Duration {
        let age = self.branches[&waiter].age;
        let doomed = self.locks.rival_upgrader(waiter).is_some_and(|rival| rival.age <= age);
        // Where two retries meet, conflicts are mostly deadlocks, and each would cost the whole grace.
        let is_retry = |attempt| self.branches[&attempt].retried;
        let thrashing = is_retry(waiter) && self.locks.elder_ahead_of(waiter).is_some_and(is_retry);
        if doomed || thrashing { Duration::ZERO } else { GRACE }
    }

    /// Has a waiter woken when another unlocks. Meanwhile it waits outside the queue: even one that
    /// holds nothing can close a cycle, by standing between two others.
    fn park(&mut self, replication: &Replication, waiter: AttemptId, behind: AttemptId) {
        let runner = self.branches[&waiter].runner.unwrap_or(replication.me());
        self.branches.entry(behind).and_modify(|it| it.parked.push((runner.node, waiter)));
    }
}

impl Txn {
    /// Waits for the lock that this branch has just been queued for.
    pub(crate) async fn wait_for_lock(&self) -> Result<(), Abort> {
        let me = self.attempt;
        self.end_crossing()?;
        let (mut grace, mut ahead) = self.with_primary(|primary, replication| {
            replication.count("lock wait");
            self.branch(primary).waiting_since = replication.now();
            (primary.first_grace(me), primary.locks.first_ahead_of(me))
        })?;
        // Whoever waits for one that has not begun also waits for all that it does. So it closes no
        // cycle, and keeps its place, which a series of changes to the catalog could else take for ever.
        let is_harmless = self.is_only_here()
            && self.with_primary(|primary, _| primary.locks.only_wants_catalog(me))?;
        while !self.is_granted_within(grace).await? {
            let age_clock = self.shared.state().age_clock();
            let gives_way = self.with_primary(|primary, replication| {
                primary.push_past_tardy(replication, me);
                // A queue that moves is no deadlock, however long it is.
                let (now, first) = (replication.now(), primary.locks.first_ahead_of(me));
                let waited = now - self.branch(primary).waiting_since;
                let moves = std::mem::replace(&mut ahead, first) != first;
                let is_graced = is_harmless || moves && !grace.is_zero() && waited < LONGEST_GRACE;
                let elder = || (!is_graced).then(|| primary.locks.elder_ahead_of(me))?;
                let other = primary.long_runner_ahead_of(me, now, age_clock).or_else(elder);
                other.map(|other| primary.park(replication, me, other)).is_some()
            })?;
            if gives_way {
                // An attempt that is run from elsewhere notes this when it hears.
                _ = self.as_lead().with_attempt(|it, _| it.setbacks.gave_way_in = self.here());
                return Err(Abort::Conflict);
            }
            grace = GRACE;
        }
        Ok(())
    }

    async fn is_granted_within(&self, limit: Duration) -> Result<bool, Abort> {
        let ended = self.shared.within(limit, |state, waker| {
            let is_waiting = self.in_state(state, |primary, _| {
                self.branch(primary).waker = Some(waker.clone());
                primary.locks.wanted_by(self.attempt).is_some()
            });
            (is_waiting != Ok(true)).then_some(is_waiting)
        });
        Ok(ended.await.transpose()?.is_some())
    }

    /// Two transactions that each wait in the other's coordinator have *crossed*, as opposite transfers do.
    /// The younger's coordinator sees that when the elder arrives, a grace and a hop before it would hear.
    fn end_crossing(&self) -> Result<(), Abort> {
        let (state, here) = (&mut *self.shared.state(), self.partition());
        let (age, coordinator, holder) = self.in_state(state, |primary, _| {
            let holder = primary.locks.all_ahead_of(self.attempt).next();
            let branch = self.branch(primary);
            (branch.age, branch.prepares_for, holder)
        })?;
        let now = state.now();
        if let Some((coordinator, holder)) = coordinator.zip(holder)
            && let Some(other) = state.attempts.get_mut(&holder)
            && other.trip.strong_count() > 0
            && other.coordinator == Some(here)
            && other.awaits(coordinator)
            && other.age > age
            && now - other.started_at < CHEAP
        {
            // It starts again at once, at the back of the queue that it is leaving.
            other.woken = true;
            state.replication.count("crossing ended");
            state.abort(holder, Abort::Conflict);
        }
        Ok(())
    }
}
