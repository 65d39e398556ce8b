//! What a shard's sessions are in the middle of. Statistics count only what has ended, so they say
//! nothing while everything waits.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::backend::now;
use super::{Activity, Sessions, State};

/// A session that has long been running a statement, or idle in a transaction.
/// Since cluster version 6.
#[derive(Clone, Deserialize, Serialize)]
pub struct Running {
    pub pid: u32,
    pub application: String,
    pub state: String,
    /// For an advisory lock, or that of `LOCK TABLE`.
    pub awaits_lock: bool,
    pub millis: u64,
    /// Without constants.
    pub statement: String,
}

impl Activity {
    fn is_working(&self) -> bool {
        matches!(self.state, State::Active | State::Sleeping | State::WaitingForLock)
    }

    pub(super) fn time_in_state(&self, now: i64) -> Duration {
        Duration::from_micros((now - self.state_change).max(0) as u64)
    }
}

impl Sessions {
    /// How long each client that waits for an answer has waited so far.
    pub fn current_waits(&self) -> Vec<Duration> {
        let (now, clients) = (now(), self.all().into_iter().filter(|it| !it.is_replication.get()));
        let waits = clients.filter_map(|backend| {
            let activity = backend.activity.borrow();
            activity.is_working().then(|| activity.time_in_state(now))
        });
        waits.collect()
    }

    /// So many of those that have been at it for at least so long, the longest first.
    pub fn longest_running(&self, least: Duration, most: usize) -> Vec<Running> {
        let (now, mut all) = (now(), self.all());
        all.retain(|backend| {
            let activity = backend.activity.borrow();
            !backend.is_replication.get()
                && activity.state != State::Idle
                && activity.time_in_state(now) >= least
        });
        all.sort_by_key(|it| Reverse(it.activity.borrow().time_in_state(now)));
        let described = all.iter().take(most).map(|backend| {
            let activity = backend.activity.borrow();
            Running {
                pid: activity.pid,
                application: activity.application.clone(),
                state: activity.state.name().into(),
                awaits_lock: activity.state == State::WaitingForLock,
                millis: activity.time_in_state(now).as_millis() as u64,
                statement: crate::parse::redacted(&activity.query),
            }
        });
        described.collect()
    }
}
