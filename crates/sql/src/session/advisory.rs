//! Advisory locks, and those by which `LOCK TABLE` statements exclude each other.
//!
//! A lock is a row that holds its queue, and is changed by short transactions of its own. So it
//! outlives the transaction that took it, and a failover. Each entry in a queue has a number, and
//! counts only while its session still *claims* that number. To unlock is to stop claiming, which
//! needs no message. The entry is then removed in the background, or by whoever finds it in the way.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shardline_transaction::{Abort, EngineWaiter, Txn, TxnName};
use shardline_value::{Result, SqlState};

use super::backend::{Effect, State, now};
use super::lease::{Lease, unless};
use super::queue::{Entry, KeyKind, Lock};
use super::registry::Request;
use super::rows::Operation;
use super::{Backend, Sessions};
use crate::execute::{Flow, Stop};
use crate::settings::Settings;
use crate::{bail, error};

/// How often a waiter looks again if nobody wakes it.
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between its first two searches for a deadlock. It doubles with each.
const FIRST_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const MOST_LOCKS: usize = 50_000;

/// What a session says of itself to one that waits for it.
#[derive(Deserialize, Serialize)]
pub struct Holder {
    waits_for: Vec<Entry>,
    /// For how long its statement has been at work, or waiting for rows. Only release 0.2 read it.
    busy_for: Duration,
}

/// One session's locks.
#[derive(Default)]
pub(super) struct Claims {
    held: BTreeMap<Lock, Held>,
    /// The entry that it is trying to get granted, and who was last in its way.
    wanted: Option<(Entry, Vec<Entry>)>,
    may_be_granted: bool,
    /// The counts that the current step has changed, as they were before it.
    before_step: BTreeMap<Lock, u64>,
    /// Whether the current step has succeeded, or has nothing to do but take one lock.
    is_undone_if_lost: bool,
    /// Locks that may no longer be needed. They are kept for a step that is run again.
    unused: BTreeSet<Lock>,
    /// That of the first lock which the current transaction has released. Its writes still rely on it.
    earlier_lease: Option<Lease>,
    /// The wait that the current step has left to end a deadlock, with what was left of its limits.
    left_wait: Option<(Lock, Timeouts)>,
    /// Each wait that has used up its `lock_timeout` between two runs of the current step, and whether
    /// this run has come to it. A step that catches the error can have several.
    spent_waits: Vec<(Lock, bool)>,
}

#[derive(Clone, Copy)]
struct Timeouts {
    lock: Option<Duration>,
    deadlock: Duration,
}

struct Held {
    entry: Entry,
    /// How often it has been taken for the session, less how often it has been unlocked.
    count: u64,
    is_for_transaction: bool,
}

impl Claims {
    /// Whether the end of a step or a transaction has anything to keep or release.
    #[inline]
    pub fn has_changes(&self) -> bool {
        self.is_undone_if_lost
            || !self.before_step.is_empty()
            || !self.unused.is_empty()
            || self.earlier_lease.is_some()
            || self.left_wait.is_some()
            || !self.spent_waits.is_empty()
    }

    pub fn list(&self) -> Vec<(Lock, bool)> {
        let wanted = self.wanted.iter().filter(|(_, blockers)| !blockers.is_empty());
        let held = self.held.keys().map(|&lock| (lock, true));
        held.chain(wanted.map(|(entry, _)| (entry.lock, false))).collect()
    }

    /// Any will do, since a session is closed when the lease of its locks is lost.
    pub fn lease(&self) -> Option<Lease> {
        self.earlier_lease.or_else(|| self.held.values().next().map(|held| held.entry.lease))
    }

    fn recount(&mut self, lock: Lock, change: impl FnOnce(u64) -> Option<u64>) -> Option<()> {
        let held = self.held.get_mut(&lock)?;
        let before = held.count;
        held.count = change(before)?;
        self.before_step.entry(lock).or_insert(before);
        self.unused.insert(lock);
        Some(())
    }

    /// What is left of the limit of the step's next wait for a lock.
    fn limit_of_next_wait(&mut self, lock: Lock, limit: Duration) -> Duration {
        let spent = self.spent_waits.iter_mut().find(|it| **it == (lock, false));
        let Some((_, is_reached)) = spent else { return limit };
        *is_reached = true;
        Duration::ZERO
    }

    pub fn end_for_transaction(&mut self, lock: Lock) {
        self.held.entry(lock).and_modify(|held| held.is_for_transaction = false);
        self.unused.insert(lock);
    }

    pub fn end_transaction(&mut self) {
        self.earlier_lease = None;
    }

    pub fn keep(&mut self) {
        self.before_step.clear();
        self.left_wait = None;
        self.spent_waits.clear();
        self.is_undone_if_lost = false;
    }

    /// Goes back to the counts before the current step, unless it has given a lock away.
    pub fn restore(&mut self) -> bool {
        self.is_undone_if_lost = false;
        self.spent_waits.iter_mut().for_each(|(_, is_reached)| *is_reached = false);
        for (lock, count) in self.before_step.clone() {
            if self.recount(lock, |_| Some(count)).is_none() && count > 0 {
                return false;
            }
        }
        true
    }
}

/// Withdraws the request for a lock if its statement ends first.
struct Wanting<'a>(&'a Backend);

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        let wanted = self.0.claims.borrow_mut().wanted.take();
        wanted.into_iter().for_each(|(entry, _)| self.0.sessions.remove_later(vec![entry]));
    }
}

impl Backend {
    /// One that it has released counts until its transaction ends.
    #[inline]
    pub fn holds_locks(&self) -> bool {
        let claims = self.claims.borrow();
        !claims.held.is_empty() || claims.wanted.is_some() || claims.earlier_lease.is_some()
    }

    /// Returns whether it has the lock, which is always so if it may wait.
    pub(crate) async fn lock(
        &self,
        txn: Option<&Txn>,
        lock: Lock,
        is_for_transaction: bool,
        may_wait: bool,
        settings: &Settings,
    ) -> Flow<bool> {
        if !self.claims.borrow().held.contains_key(&lock) {
            self.release_unused();
            let limit = settings.lock_timeout.filter(|_| may_wait);
            let limit = limit.map(|it| self.claims.borrow_mut().limit_of_next_wait(lock, it));
            let timeouts = Timeouts { lock: limit, deadlock: settings.deadlock_timeout };
            if !self.acquire(txn, lock, may_wait, timeouts).await? {
                return Ok(false);
            }
        }
        let claims = &mut *self.claims.borrow_mut();
        if !is_for_transaction {
            claims.recount(lock, |count| Some(count + 1));
        } else if let Some(held) = claims.held.get_mut(&lock).filter(|it| !it.is_for_transaction) {
            held.is_for_transaction = true;
            self.add_effect(Effect::Lock(lock));
        }
        Ok(true)
    }

    #[inline]
    pub(crate) fn has_left_wait(&self) -> bool {
        self.claims.borrow().left_wait.is_some()
    }

    /// Before a step is run again: goes on with the wait that it has left, while it has no rows. It would
    /// otherwise lock them again, and close the same cycle. The step keeps the lock only if it asks for it.
    pub(crate) async fn resume_wait(&self, txn: &Txn) -> Result<(), Abort> {
        let left = self.claims.borrow_mut().left_wait.take();
        let Some((lock, timeouts)) = left else { return Ok(()) };
        match self.acquire(Some(txn), lock, true, timeouts).await {
            Ok(_) => _ = self.claims.borrow_mut().unused.insert(lock),
            Err(Stop::Abort(why)) => return Err(why),
            // Only the step can make an error of that, when it waits for the lock itself.
            Err(Stop::Error(error)) if error.code == SqlState::LOCK_NOT_AVAILABLE => {
                self.claims.borrow_mut().spent_waits.push((lock, false));
            }
            Err(_) => {}
        }
        Ok(())
    }

    pub(super) fn entry_for(&self, lock: Lock) -> Option<Entry> {
        self.claims.borrow().held.get(&lock).map(|held| held.entry)
    }

    /// Returns whether the session had the lock.
    pub(crate) fn unlock(&self, lock: Lock) -> bool {
        self.claims.borrow_mut().recount(lock, |count| count.checked_sub(1)).is_some()
    }

    pub(crate) fn undo_locks_if_lost(&self) {
        self.claims.borrow_mut().is_undone_if_lost = true;
    }

    /// Follows a step whose answer is lost. Unless it was stopped halfway, it gives back the advisory
    /// locks that it took, since a client that is told of an error would never unlock them.
    pub fn lose_answer(&self) {
        let claims = &mut *self.claims.borrow_mut();
        for (lock, before) in claims.before_step.clone() {
            if claims.is_undone_if_lost && lock.key.kind != KeyKind::Slot {
                claims.recount(lock, |count| Some(count.min(before)));
            }
        }
    }

    pub(crate) fn is_changing_slots(&self) -> bool {
        let held = &self.claims.borrow().held;
        held.iter().any(|(lock, it)| lock.key.kind == KeyKind::Slot && it.is_for_transaction)
    }

    /// A temporary slot lasts as long as its lock, which is therefore kept.
    pub(crate) fn unlock_advisory(&self) {
        self.unlock_where(|kind| kind != KeyKind::Slot);
    }

    pub(super) fn unlock_where(&self, is_unlocked: impl Fn(KeyKind) -> bool) {
        let claims = &mut *self.claims.borrow_mut();
        let locks = claims.held.keys().filter(|it| is_unlocked(it.key.kind));
        for lock in locks.copied().collect::<Vec<_>>() {
            claims.recount(lock, |_| Some(0));
        }
    }

    pub(crate) fn release_unused(&self) {
        let claims = &mut *self.claims.borrow_mut();
        let mut released = Vec::new();
        while let Some(lock) = claims.unused.pop_first() {
            if claims.held.get(&lock).is_some_and(|it| it.count == 0 && !it.is_for_transaction) {
                released.extend(claims.held.remove(&lock).map(|held| held.entry));
            }
        }
        if let Some(first) = released.first() {
            claims.earlier_lease.get_or_insert(first.lease);
            self.sessions.remove_later(released);
        }
    }

    async fn acquire(
        &self,
        txn: Option<&Txn>,
        lock: Lock,
        may_wait: bool,
        timeouts: Timeouts,
    ) -> Flow<bool> {
        if self.claims.borrow().held.len() >= MOST_LOCKS {
            bail!(OUT_OF_MEMORY, "a session cannot hold more than {MOST_LOCKS} advisory locks");
        }
        let (sessions, start) = (&self.sessions, Instant::now());
        let entry =
            Entry { lease: sessions.lease().await?, pid: self.pid, number: rand::random(), lock };
        self.claims.borrow_mut().wanted = Some((entry, Vec::new()));
        let (_wanting, _waiting) = (Wanting(self), self.report_wait(State::WaitingForLock));
        let waiter = txn.map(Txn::wait_for_engine_lock);
        let is_check_due = |waker: &Waker| waiter.as_ref().is_some_and(|it| it.is_check_due(waker));
        let mut check_interval = FIRST_CHECK_INTERVAL;
        loop {
            self.claims.borrow_mut().may_be_granted = false;
            let enqueue = Operation::Enqueue { key: lock.key, entry, may_wait };
            let blockers: Vec<Entry> = sessions.submit(enqueue).await?;
            if blockers.is_empty() {
                let claims = &mut *self.claims.borrow_mut();
                claims.wanted = None;
                claims.held.insert(lock, Held { entry, count: 0, is_for_transaction: false });
                return Ok(true);
            }
            if may_wait {
                self.claims.borrow_mut().wanted = Some((entry, blockers.clone()));
            }
            if !sessions.is_any_claimed(&blockers).await? {
                continue;
            } else if !may_wait {
                self.claims.borrow_mut().wanted = None;
                return Ok(false);
            }
            let left = timeouts.lock.map(|limit| limit.saturating_sub(start.elapsed()));
            if left == Some(Duration::ZERO) {
                bail!(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
            }
            let is_woken = |cx: &mut Context| {
                self.poll_termination(cx).is_pending() && self.claims.borrow().may_be_granted
            };
            let mut pause = left.unwrap_or(Duration::MAX).min(RECHECK_INTERVAL);
            if start.elapsed() >= timeouts.deadlock || is_check_due(Waker::noop()) {
                let checked = self.check_deadlock(waiter.as_ref(), entry, blockers).await;
                if matches!(checked, Err(Stop::Abort(Abort::Deadlock)))
                    && waiter.as_ref().is_some_and(EngineWaiter::is_retried_unseen)
                {
                    let timeouts = Timeouts { lock: left, ..timeouts };
                    self.claims.borrow_mut().left_wait = Some((lock, timeouts));
                }
                checked?;
                let least = check_interval.min(pause);
                unless(sessions.client.rest(least), is_woken).await;
                (pause, check_interval) = (pause - least, RECHECK_INTERVAL.min(2 * check_interval));
            }
            unless(sessions.client.rest(pause), |cx| is_woken(cx) || is_check_due(cx.waker()))
                .await;
        }
    }

    /// Follows who waits for whom. A cycle of advisory locks is certain, and its greatest entry gives
    /// way. A cycle through any other lock is sought from the holders that are running a statement.
    async fn check_deadlock(
        &self,
        waiter: Option<&EngineWaiter<'_>>,
        own: Entry,
        blockers: Vec<Entry>,
    ) -> Flow<()> {
        let mut unseen: Vec<_> = blockers.into_iter().map(|entry| (entry, true)).collect();
        let (mut seen, mut running) = (BTreeSet::new(), Vec::new());
        while let Some((entry, is_own_greatest)) = unseen.pop() {
            if !seen.insert((entry, is_own_greatest)) {
                continue;
            }
            let Some(holder) = self.sessions.probe(entry).await? else { continue };
            if entry.is_of_same_session(&own) && is_own_greatest {
                return Err(error!(DEADLOCK_DETECTED, "deadlock detected")
                    .with_detail("Sessions wait for each other's advisory locks.")
                    .into());
            } else if waiter.is_some() && holder.waits_for.is_empty() {
                running.extend(self.sessions.running(entry).await?);
            }
            let is_own_greatest =
                is_own_greatest && (entry.lease, entry.pid) < (own.lease, own.pid);
            unseen.extend(holder.waits_for.into_iter().map(|next| (next, is_own_greatest)));
        }
        Ok(waiter.map_or(Ok(()), |waiter| waiter.check(running))?)
    }

    pub(super) fn answer_probe(&self, entry: Entry) -> Option<Holder> {
        let (claims, activity) = (self.claims.borrow(), self.activity.borrow());
        let is_held = claims.held.get(&entry.lock).is_some_and(|held| held.entry == entry);
        let (wanted, waits_for) = claims.wanted.clone().unzip();
        let busy_micros =
            if activity.state == State::Active { now() - activity.state_change } else { 0 };
        let busy_for = Duration::from_micros(busy_micros.max(0) as u64);
        (is_held || wanted == Some(entry))
            .then(|| Holder { waits_for: waits_for.unwrap_or_default(), busy_for })
    }

    pub(super) fn recheck_lock(&self) {
        self.claims.borrow_mut().may_be_granted = true;
        self.wake();
    }
}

impl Sessions {
    pub(super) async fn probe(self: &Rc<Self>, entry: Entry) -> Result<Option<Holder>> {
        Ok(self.ask_holder_urgently(entry.lease, &Request::Probe(entry)).await?.flatten())
    }

    async fn running(self: &Rc<Self>, entry: Entry) -> Result<Vec<TxnName>> {
        let names = self.ask_holder_urgently(entry.lease, &Request::Running(entry.pid)).await?;
        Ok(names.unwrap_or_default())
    }

    /// Removes entries until it comes to one that is still claimed.
    async fn is_any_claimed(self: &Rc<Self>, entries: &[Entry]) -> Result<bool> {
        for &entry in entries {
            if self.probe(entry).await?.is_some() {
                return Ok(true);
            }
            self.remove(entry).await?;
        }
        Ok(false)
    }

    async fn remove(self: &Rc<Self>, entry: Entry) -> Result<()> {
        let dequeue = Operation::Dequeue { key: entry.lock.key, entry };
        for next in self.submit::<Vec<Entry>>(dequeue).await? {
            self.tell(next.lease, &Request::Wake(next.pid));
        }
        Ok(())
    }

    fn remove_later(self: &Rc<Self>, entries: Vec<Entry>) {
        let sessions = self.clone();
        self.spawn(async move {
            for entry in entries {
                // An entry that stays is removed by the next who wants its lock.
                _ = sessions.remove(entry).await;
            }
        });
    }
}
