//! Checking what a job has read, while it still runs.
//!
//! A job that has gone without a lock, or has lost one in a failover, can see a state that never was.
//! Its commit finds that out. But a loop that ends in every serial order may never get there, and it
//! keeps its other locks meanwhile. So a job that pauses, wherever it runs, has its attempt checked now
//! and then: a speculative one is tried again with locks, and any other has its participants confirm
//! that they still have theirs.

use std::time::Duration;

use shardline_replication::{Replication, Time};

use crate::coordinator::attempt::Phase;
use crate::ids::AttemptId;
use crate::message::{Finish, Message, ToCoordinator};
use crate::state::State;
use crate::timeouts::{FAILOVER, commit_time, fan_out};
use crate::{Abort, Txn};

/// A job that takes longer gains little from speculating.
fn long_run(replication: &Replication) -> Duration {
    2 * commit_time(replication)
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct LongRun {
    /// When its reads are next checked.
    check_at: Time,
}

/// A branch's part: when it last told its attempt that its job is a long one.
#[derive(Default)]
pub(crate) struct LongRunReport(Option<Time>);

impl Txn {
    pub(super) fn note_long_run(&self) -> Result<(), Abort> {
        // The job's end would refuse it too, but an old definition may loop on newer rows.
        // A snapshot's definitions are as old as its rows.
        let reads_latest = || self.with_branch(|branch| branch.pin().is_none()) == Ok(true);
        if self.here().is_some() && self.is_redefined() && reads_latest() {
            return Err(Abort::StaleCatalog);
        }
        match self.here() {
            None => self.check_not_interrupted()?,
            Some(_) if self.with_branch(|it| it.is_interrupted()) == Ok(true) => {
                return Err(Abort::NeedsSnapshot);
            }
            Some(_) => {}
        }
        // A last agent's run waits for no lock, and a snapshot needs none.
        if self.rerun.is_some() {
            return self.check_run_in_group();
        }
        let state = &mut *self.shared.state();
        if self.task.is_none() {
            state.check_long_run(self.attempt);
            return Ok(());
        }
        let (now, limit, here) = (state.now(), long_run(&state.replication), self.partition());
        let branch =
            state.primaries.get_mut(&here).and_then(|it| it.branches.get_mut(&self.attempt));
        let Some(branch) = branch.filter(|it| now - it.since > limit) else { return Ok(()) };
        if branch.is_speculative() {
            return Err(Abort::Diverged);
        }
        let period = ((now - branch.since) / 2).min(FAILOVER / 2) + fan_out(branch.watch.breadth());
        let reported_at = branch.rare().and_then(|it| it.long_run.0).unwrap_or(branch.began_at);
        if let Some(sender) = branch.sender.filter(|_| now - reported_at > period) {
            branch.make_rare().long_run.0 = Some(now);
            state.send(sender, &Message::About(self.attempt, here, ToCoordinator::RunsLong));
        }
        Ok(())
    }
}

impl State {
    pub fn check_long_run(&mut self, id: AttemptId) {
        let (now, limit) = (self.now(), long_run(&self.replication));
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        if attempt.phase != Phase::Running
            || attempt.is_snapshot()
            || now - attempt.started_at <= limit
            || attempt.rare().is_some_and(|it| now < it.long_run.check_at)
        {
            return;
        }
        attempt.make_rare().long_run.check_at = now + limit;
        let own = attempt.coordinator.and_then(|it| self.primaries.get(&it)?.branches.get(&id));
        if attempt.has_speculated() || own.is_some_and(|it| it.is_speculative()) {
            self.replication.count("long_speculation_ended");
            self.abort(id, Abort::Diverged);
        } else if !attempt.participants.are_ending() {
            let silence = FAILOVER / 2 + fan_out(attempt.participants.len());
            attempt.send_to(&mut self.replication, Finish::Confirm, |_, it| {
                it.steps > 0 && !it.is_awaited() && !it.is_prepared && now - it.heard_at > silence
            });
            self.nudge();
        }
    }
}
