//! A limit on a wait holds for all of a transaction's attempts together.
//!
//! An attempt whose wait ends badly may be run again unseen: because the work was deferred, or the row
//! was to be lent, or it lost a deadlock. The next has the same age, and goes on with that wait.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::Time;

use crate::ids::{Age, AttemptId, Key};
use crate::locks::Target;
use crate::message::HotRows;
use crate::timeouts::{FAILOVER, commit_time};
use crate::{Abort, Txn};

/// The waits with a limit that have not got their locks.
#[derive(Default)]
pub(crate) struct TimedWaits(FxHashMap<(Age, Key), TimedWait>);

struct TimedWait {
    /// None if its job is to be run again within the same attempt.
    attempt: Option<AttemptId>,
    limit: Duration,
    deadline: Time,
}

impl Txn {
    /// Gives `wait` what is left of a limit. That is never so little that a passing commit would end it.
    pub(crate) async fn within_limit<T>(
        &self,
        target: &Target,
        limit: Option<Duration>,
        wait: impl AsyncFnOnce(Option<Duration>) -> Result<T, Abort>,
    ) -> Result<T, Abort> {
        let Some(limit) = limit.filter(|it| !it.is_zero()) else { return wait(limit).await };
        let (name, left) = self.with_primary(|primary, node| {
            let (branch, now) = (&primary.branches[&self.attempt], node.now());
            let name = (branch.age, target.start().clone());
            let (waits, attempt) = (&mut primary.timed_waits.0, Some(self.attempt));
            let earlier =
                waits.remove(&name).filter(|it| it.attempt != attempt && it.limit == limit);
            let left =
                earlier.map_or(limit, |it| (it.deadline - now).max(commit_time(node)).min(limit));
            // A block hands its age on to its client's next, which is to wait anew.
            if branch.policy.hot_rows != HotRows::Lock {
                waits.insert(name.clone(), TimedWait { attempt, limit, deadline: now + left });
            }
            (name, left)
        })?;
        let result = wait(Some(left)).await?;
        self.with_primary(|primary, _| primary.timed_waits.0.remove(&name))?;
        Ok(result)
    }
}

impl TimedWaits {
    /// Lets the same attempt go on with a wait that its job has not heard of.
    pub fn hand_on(&mut self, age: Age, key: Key) {
        self.0.entry((age, key)).and_modify(|it| it.attempt = None);
    }

    /// Forgets those whose transactions cannot be about to come back.
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| now < it.deadline + FAILOVER);
        self.0.shrink_to_fit();
    }
}
