//! Locks a role out for a while after too many wrong passwords.
//!
//! Only the primary of the system partition counts, so to guess on many nodes gains nothing. It is asked
//! after a proof has been checked and before the client is answered, so neither does guessing in
//! parallel. A role's failures are a row there, and guesses at a locked role write nothing. While that
//! partition takes no writes, its primary keeps new failures in memory, and counts them with the stored ones.
//!
//! Before cluster version 7 the counts are in memory. Any shard may be the next primary, so each is told of
//! every failure that counts, and one that starts asks the other nodes for theirs.
//!
//! A right password resets no count. Otherwise each login of an application would buy more guesses.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Sub;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use shardline_transaction::replication::ClusterVersion;
use shardline_transaction::{Client, Mode};
use shardline_value::Result;

use super::rows::{Operation, Rows, failures_key};
use super::{Request, Sessions};
use crate::access::Role;
use crate::catalog::Oid;
use crate::execute::Flow;
use crate::expiry::neighbourhood;
use crate::{SqlEngine, error};

/// For so long a shard takes a role for locked without asking again, however many logins it gets.
const REFUSAL_SPAN: Duration = Duration::from_secs(1);
/// A shard that starts asks its neighbours, and again at longer and longer pauses until most have answered.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Since cluster version 6.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct PasswordAttempt {
    /// A job may be run twice.
    id: u64,
    role: Oid,
    is_right: bool,
    most_failures: u32,
    lock_time: Duration,
}

/// Since cluster version 6.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Lockout {
    Open,
    /// By this very attempt.
    Begun,
    Locked,
}

/// A wrong password, as another shard remembers it. Since cluster version 6.
#[derive(Deserialize, Serialize)]
pub(super) struct PastFailure {
    role: Oid,
    id: u64,
    age: Duration,
}

#[derive(Default)]
pub(super) struct Lockouts {
    /// Each role's latest failures, the oldest first.
    failures: BTreeMap<Oid, VecDeque<(u64, Instant)>>,
    /// When this shard last learned that a role is locked.
    refusals: BTreeMap<Oid, Instant>,
    /// When each role's lock was last lifted.
    lifts: BTreeMap<Oid, Instant>,
}

impl PasswordAttempt {
    /// `failures` has ids and times, the oldest first. None is later than `now`.
    fn count<T>(self, failures: &mut VecDeque<(u64, T)>, now: T) -> Lockout
    where
        T: Copy + Sub<Output = Duration>,
    {
        let PasswordAttempt { id, is_right, most_failures, lock_time, .. } = self;
        let is_recent = |(_, time): &(u64, T)| now - *time < lock_time;
        let is_full = |failures: &VecDeque<_>| failures.len() >= most_failures as usize;
        // Those that were recalled may include some that the primary had dropped as too old.
        if let Some(&(_, last)) = failures.back() {
            failures.retain(|(_, time)| last - *time < lock_time);
        }
        if is_full(failures) && failures.back().is_some_and(is_recent) {
            return Lockout::Locked;
        }
        failures.retain(is_recent);
        if !is_right && failures.iter().all(|it| it.0 != id) {
            failures.push_back((id, now));
        }
        if is_full(failures) { Lockout::Begun } else { Lockout::Open }
    }

    pub(super) async fn count_in(self, rows: &Rows<'_>, sessions: &Sessions) -> Flow<Lockout> {
        let (key, mode) =
            (failures_key(self.role), if self.is_right { Mode::Shared } else { Mode::Exclusive });
        let mut failures: VecDeque<(u64, Duration)> =
            rows.get(&key, mode).await?.unwrap_or_default();
        let now = Duration::from_micros(super::backend::now().max(0) as u64);
        // Another primary's clock may have been ahead.
        let now = failures.back().map_or(now, |last| last.1.max(now));
        // These could not be stored, or came before the cluster was finalized.
        for &(id, at) in sessions.lockouts.borrow().failures.get(&self.role).into_iter().flatten() {
            remember(&mut failures, id, now.saturating_sub(at.elapsed()));
        }
        let lockout = self.count(&mut failures, now);
        if self.is_right || lockout == Lockout::Locked {
            return Ok(lockout);
        }
        if rows.0.refuses_writes() {
            sessions.lockouts.borrow_mut().count(self, Instant::now());
        } else {
            rows.set(&key, Some(&failures)).await?;
        }
        Ok(lockout)
    }
}

impl Lockouts {
    pub fn count(&mut self, attempt: PasswordAttempt, now: Instant) -> Lockout {
        attempt.count(self.failures.entry(attempt.role).or_default(), now)
    }

    pub fn lift(&mut self, role: Oid) {
        self.failures.remove(&role);
        self.refusals.remove(&role);
        self.lifts.insert(role, Instant::now());
    }

    pub fn past_failures(&self) -> Vec<PastFailure> {
        let all = self.failures.iter().flat_map(|(&role, failures)| {
            failures.iter().map(move |&(id, time)| PastFailure { role, id, age: time.elapsed() })
        });
        all.collect()
    }

    fn recall(&mut self, PastFailure { role, id, age }: PastFailure, asked_at: Instant) {
        let is_lifted = |time| self.lifts.get(&role).is_some_and(|&lift| time <= lift);
        let Some(time) = asked_at.checked_sub(age).filter(|&it| !is_lifted(it)) else { return };
        remember(self.failures.entry(role).or_default(), id, time);
    }
}

/// Puts a failure in its place by time, unless it is there.
fn remember<T: Copy + Ord>(failures: &mut VecDeque<(u64, T)>, id: u64, time: T) {
    if failures.iter().all(|it| it.0 != id) {
        failures.insert(failures.partition_point(|it| it.1 <= time), (id, time));
    }
}

/// Run it on every shard that starts.
pub async fn recall_lockouts(engine: SqlEngine, client: Client) {
    let mut pause = FIRST_PAUSE;
    loop {
        client.sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause + pause / 4);
        let Some(sessions) = engine.sessions() else { continue };
        // It has links to those in any case, to compare clocks.
        let mut asked = neighbourhood(&client);
        asked.remove(&client.node());
        // Each answer counts as it comes, since this shard may be the primary before a silent node is given up.
        let ask = async |node| {
            let asked_at = Instant::now();
            let failures: Vec<PastFailure> =
                sessions.ask_node(node, &Request::PastFailures).await?;
            failures.into_iter().for_each(|it| sessions.lockouts.borrow_mut().recall(it, asked_at));
            Some(())
        };
        let answers = join_all(asked.into_iter().map(ask)).await;
        let is_alone = client.nodes() == [client.node()];
        if is_alone || answers.iter().flatten().count() * 2 > answers.len() {
            return;
        }
    }
}

impl Sessions {
    /// Must precede any answer to a password. It does the same for a right one as for a wrong one.
    pub async fn count_password(self: &Rc<Self>, role: &Role, is_right: bool) -> Result<Lockout> {
        let Some((most_failures, lock_time)) = role.lockout() else {
            return Ok(Lockout::Open);
        };
        let (role, asked_at) = (role.id, Instant::now());
        let refused_at = self.lockouts.borrow().refusals.get(&role).copied();
        if refused_at.is_some_and(|it| asked_at - it < REFUSAL_SPAN) {
            return Ok(Lockout::Locked);
        }
        let attempt =
            PasswordAttempt { id: rand::random(), role, is_right, most_failures, lock_time };
        let is_stored = self.stores_failures();
        let count = if is_stored { Operation::StorePassword } else { Operation::CountPassword };
        let lockout = self.submit(count(attempt)).await.map_err(|_| {
            error!(
                CANNOT_CONNECT_NOW,
                "could not check the password because the cluster is unavailable"
            )
        })?;
        if lockout != Lockout::Open {
            self.lockouts.borrow_mut().refusals.insert(role, asked_at);
        }
        if !is_stored && !is_right && lockout != Lockout::Locked {
            // The client's answer does not wait for this, or its time would show that the role exists.
            let sessions = self.clone();
            self.spawn(async move {
                let request = Request::CountPassword(attempt);
                sessions.ask_all::<()>(sessions.nodes_for(None), &request).await;
            });
        }
        Ok(lockout)
    }

    fn stores_failures(&self) -> bool {
        self.client.cluster_version() >= ClusterVersion::RELEASE_0_7
    }

    /// Tells every shard, since any may remember the lock. Returns how many nodes did not answer.
    pub(crate) async fn lift_lockout(self: &Rc<Self>, role: Oid) -> Result<usize> {
        if self.stores_failures() {
            self.submit::<()>(Operation::ForgetFailures(role)).await?;
        }
        let answers = self.ask_all::<()>(self.nodes_for(None), &Request::LiftLockout(role)).await;
        Ok(answers.iter().filter(|it| it.is_none()).count())
    }
}

#[cfg(test)]
mod tests {
    use super::Lockout::*;
    use super::*;

    /// Each attempt has its id, its second, whether it is right, and its verdict. Three failures lock for 10 s.
    fn check(attempts: &[(u64, u64, bool, Lockout)]) {
        let (mut lockouts, start) = (Lockouts::default(), Instant::now());
        for &(id, second, is_right, expected) in attempts {
            let (role, lock_time) = (Oid(1), Duration::from_secs(10));
            let attempt = PasswordAttempt { id, role, is_right, most_failures: 3, lock_time };
            assert_eq!(
                lockouts.count(attempt, start + Duration::from_secs(second)),
                expected,
                "{id}"
            );
        }
    }

    #[test]
    fn a_lock_lasts_from_the_failure_that_began_it() {
        check(&[
            (1, 0, false, Open),
            (2, 1, false, Open),
            (3, 2, true, Open),
            (4, 9, false, Begun),
            (5, 18, false, Locked),
            (6, 18, true, Locked),
            (7, 19, false, Open),
            (8, 19, true, Open),
        ]);
    }

    #[test]
    fn old_failures_and_a_job_that_is_run_again_do_not_count() {
        check(&[
            (1, 0, false, Open),
            (2, 5, false, Open),
            (2, 5, false, Open),
            (3, 10, false, Open),
            (4, 14, false, Begun),
        ]);
    }
}
