//! Keeps transaction blocks that lock a few busy rows in no fixed order from thrashing.
//!
//! In plain order of age, each row that comes free goes to a block that is just beginning. So all the rows
//! are always held, nearly every holder waits for another, and most of the time goes to deadlocks. Few
//! must be under way at once, and those must finish. A block therefore counts as one of two kinds:
//!
//! - One that *holds a busy row* has waited for a lock, or another has waited for it. It has a head start
//!   in the queues of other busy rows. That is bounded, so nobody starves.
//! - Any other is a *newcomer*. It holds up nobody by waiting, and may be *parked* although its row is free.
//!
//! Newcomers are parked only at a row that a deadlock's victim has lately held, so never among blocks that
//! lock in one order. Two rules apply there:
//!
//! - The row rests after each such deadlock, for a few times as long as the victim held it.
//! - A newcomer waits until it is nearly as old as the holders of other busy rows that come to this one. Those
//!   have waited at their own first rows, and then for each other. So the delay rises while they wait long for
//!   each other, and falls otherwise. It also evens out among the rows, as if they had one queue.
//!
//! A parked block stays in the lock's queue, where probes, limits and the views see it. None of this aborts
//! anybody, and only speed depends on it. `journal/blocks-at-busy-rows.md` has each rule's gain.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{ClusterVersion, PartitionId, Replication, Time};

use super::branch::Branch;
use super::primary::Primary;
use crate::FIRST_ENGINE_SPACE;
use crate::coordinator::attempt::{Attempt, Phase};
use crate::ids::{Age, AttemptId, Key};
use crate::locks::{Grant, IfBlocked, LockMode, LockTable, Owner, Target};
use crate::message::ToPrimary;
use crate::state::{State, tell};
use crate::timeouts::TICK;

const HEAD_START: Duration = Duration::from_millis(500);
/// A shorter queue stays in order of age, unless its row has had a deadlock.
const CROWD: usize = 3;
/// A row rests for so many times as long as a victim held it, up to a limit.
const REST_IN_HOLDS: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(250);
/// A newcomer waits for this part of the holders' age, less the slack.
const SHARE_OF_AGE: f64 = 0.9;
const SLACK: Duration = TICK.saturating_mul(4);
/// Blocks whose clients think are old, and wait long, without any crowd. So this many times a holder's idle
/// time is taken off its age.
const IDLE_ALLOWANCE: u32 = 25;
/// The holders' age no longer counts once none has come for this long, as when a crowd has gone.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// How long after its last deadlock a row is forgotten.
const MEMORY: Duration = Duration::from_secs(4);
/// Only so many of a victim's first locks are looked at.
const MOST_ROWS_OF_VICTIM: usize = 16;

/// The rows of one partition at which newcomers may be parked.
#[derive(Default)]
pub(super) struct BusyRows(FxHashMap<Key, BusyRow>);

#[derive(Default)]
struct BusyRow {
    deadlocked_at: Time,
    rests_until: Time,
    /// The moving average over those that have come here holding another busy row.
    holders_age: Duration,
    last_holder_at: Time,
    /// How far the time by which ages go is ahead of this node's.
    clock_offset: u64,
}

impl BusyRow {
    /// When a branch's transaction was first tried.
    fn start_of(&self, branch: &Branch) -> Time {
        Time(branch.age.micros.saturating_sub(self.clock_offset)).min(branch.began_at)
    }

    fn note_holder(&mut self, branch: &Branch, now: Time) {
        let idle = Duration::from_micros(branch.policy.idle_micros.into());
        let age = (now - self.start_of(branch)).saturating_sub(IDLE_ALLOWANCE * idle);
        let usual = if self.holders_age.is_zero() { age } else { self.holders_age };
        (self.holders_age, self.last_holder_at) = ((3 * usual + age) / 4, now);
    }

    fn opens_to(&self, newcomer: &Branch) -> Time {
        let delay = self.holders_age.mul_f64(SHARE_OF_AGE).saturating_sub(SLACK);
        let due = (self.start_of(newcomer) + delay).min(self.last_holder_at + LONGEST_GAP);
        due.max(self.rests_until)
    }
}

impl BusyRows {
    #[inline]
    pub fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| now - it.deadlocked_at < MEMORY);
        self.0.shrink_to_fit();
    }

    fn is_busy(&self, locks: &LockTable, key: &Key) -> bool {
        locks.queue_length(key) >= CROWD || self.0.contains_key(key)
    }

    /// As [`LockTable::request`], with a holder's head start, or parking a newcomer.
    #[inline(never)]
    pub fn request(
        &mut self,
        locks: &mut LockTable,
        (attempt, branch): (AttemptId, &Branch),
        (target, mode): (&Target, LockMode),
        if_blocked: IfBlocked,
        now: Time,
    ) -> Grant {
        let mut owner = Owner { age: branch.age, attempt };
        if let Some(key) = plain_row(locks, target) {
            let row = self.0.get_mut(key).filter(|_| !has_row(locks, attempt, key));
            if branch.has_head_start() {
                row.into_iter().for_each(|it| it.note_holder(branch, now));
                if self.is_busy(locks, key) {
                    owner = with_head_start(owner);
                }
            } else if row.is_some_and(|it| branch.may_park(mode) && now < it.opens_to(branch)) {
                if if_blocked == IfBlocked::Refuse {
                    return Grant::Refused;
                }
                locks.park(owner, key, mode);
                return Grant::Queued;
            }
        }
        locks.request(owner, target, mode, if_blocked)
    }
}

/// A barrier goes by true ages, so beside one all requests do.
fn plain_row<'a>(locks: &LockTable, target: &'a Target) -> Option<&'a Key> {
    let Target::Key(key) = target else { return None };
    (key.space() >= FIRST_ENGINE_SPACE && !locks.has_barriers()).then_some(key)
}

/// In any mode.
fn has_row(locks: &LockTable, attempt: AttemptId, key: &Key) -> bool {
    locks.mode_of(attempt, key).is_some() || locks.holds(attempt, key, LockMode::Exists)
}

fn with_head_start(owner: Owner) -> Owner {
    let micros = owner.age.micros.saturating_sub(HEAD_START.as_micros() as u64);
    Owner { age: Age { micros, ..owner.age }, ..owner }
}

impl Attempt {
    /// It has waited for a lock, or another waits for it. Returns whether that has made a newcomer a holder.
    pub fn note_busy_row(&mut self, replication: &Replication) -> bool {
        self.coordinator.is_none()
            && replication.version() >= ClusterVersion::RELEASE_0_7
            && !std::mem::replace(&mut self.policy.holds_busy_row, true)
    }

    /// For a holder of a busy row; see [`Branch::has_head_start`].
    #[inline(never)]
    pub fn tell_last_awaited(&self, replication: &mut Replication) {
        if self.policy.is_cheap_to_retry
            && self.participants.len() > 1
            && self.participants.unanswered() == 1
            && let Some(partition) = self.awaited().next()
        {
            tell(replication, partition, ToPrimary::IsLastAwaited(self.id));
        }
    }

    /// Comes before each of a block's steps.
    pub fn count_idle_time(&mut self, now: Time) {
        if self.phase == Phase::Idle {
            let idle = u32::try_from(self.standing.idle_for(now).as_micros()).unwrap_or(u32::MAX);
            self.policy.idle_micros = self.policy.idle_micros.saturating_add(idle);
        }
    }

    /// Comes before its locks are freed.
    pub fn tell_of_lost_deadlock(&self, replication: &mut Replication) {
        let is_due = self.policy.holds_busy_row && !self.policy.is_cheap_to_retry;
        for partition in self.participants.partitions().filter(|_| is_due) {
            tell(replication, partition, ToPrimary::LostDeadlock(self.id));
        }
    }
}

impl Branch {
    pub(super) fn is_newcomer(&self) -> bool {
        self.is_block() && !self.policy.holds_busy_row
    }

    /// A first statement queues for all of its rows at once. In order of age those queues agree, and seldom
    /// make a deadlock. So it goes ahead only in the last of them, after which it waits for nobody.
    fn has_head_start(&self) -> bool {
        self.policy.holds_busy_row
            && (!self.policy.is_cheap_to_retry || self.rare().is_some_and(|it| it.is_last_awaited))
    }

    /// A limit such as `lock_timeout` must not run out beside a free lock, nor may `SKIP LOCKED` wait.
    fn may_park(&self, mode: LockMode) -> bool {
        let has_limit = self.wait.as_ref().is_some_and(|it| it.has_limit);
        self.is_newcomer() && mode.is_exclusive() && !has_limit && !self.skips_locked_rows()
    }
}

impl Primary {
    /// Another waits for this attempt, so it is no newcomer.
    pub(super) fn note_awaited(&mut self, attempt: AttemptId) {
        let Some(branch) = self.branches.get_mut(&attempt).filter(|it| it.is_block()) else {
            return;
        };
        if !std::mem::replace(&mut branch.policy.holds_busy_row, true) {
            branch.wake();
        }
        let key = self.locks.wanted_by(attempt).and_then(|(it, _)| plain_row(&self.locks, it));
        if branch.has_head_start() && key.is_some_and(|it| self.busy_rows.is_busy(&self.locks, it))
        {
            let granted = self.locks.move_up(with_head_start(Owner { age: branch.age, attempt }));
            self.wake_all(granted);
        } else if self.locks.is_parked(attempt) {
            self.set_parked(attempt, false);
        }
    }

    /// Lets a waiter in if it is parked and its time has come. Returns when to look again.
    pub(super) fn review_parking(&mut self, waiter: AttemptId, now: Time) -> Time {
        let end = self.parked_until(waiter);
        if now < end {
            return end;
        }
        if let Some(key) = self.locks.wanted_by(waiter).map(|(target, _)| target.start().clone()) {
            self.open_to_oldest(&key, now);
        }
        if self.locks.is_parked(waiter) {
            self.set_parked(waiter, false);
        }
        Time::NEVER
    }

    /// Never, for one that is not parked.
    fn parked_until(&self, waiter: AttemptId) -> Time {
        let wanted = self.locks.wanted_by(waiter).filter(|_| self.locks.is_parked(waiter));
        let Some((target, mode)) = wanted else { return Time::NEVER };
        let branch = &self.branches[&waiter];
        let row = self.busy_rows.0.get(target.start()).filter(|_| branch.may_park(mode));
        row.map(|it| it.opens_to(branch)).unwrap_or_default()
    }

    /// Lets in those whose time has come, and has the next keep watch, since the rest sleep for long.
    fn open_to_oldest(&mut self, key: &Key, now: Time) {
        while let Some(first) = self.locks.first_parked(key) {
            if now < self.parked_until(first) {
                let branch = self.branch(first);
                branch.wait.iter_mut().for_each(|it| it.is_nudged = true);
                return branch.wake();
            }
            self.set_parked(first, false);
        }
    }

    fn set_parked(&mut self, waiter: AttemptId, is_parked: bool) {
        let granted = self.locks.set_parked(waiter, is_parked);
        self.wake_all(granted);
    }

    /// The waiters for a row that may be parked.
    fn newcomers_at(&self, target: &Target) -> Vec<AttemptId> {
        let Some(key) = plain_row(&self.locks, target) else { return Vec::new() };
        let waiters = self.locks.key_waiters(target).filter(|&(it, _, mode)| {
            self.branches[&it].may_park(mode) && !has_row(&self.locks, it, key)
        });
        waiters.map(|(it, ..)| it).collect()
    }
}

impl State {
    pub fn on_last_awaited(&mut self, partition: PartitionId, attempt: AttemptId) {
        if let Some(primary) = self.primaries.get_mut(&partition)
            && let Some(branch) = primary.branches.get_mut(&attempt)
        {
            branch.make_rare().is_last_awaited = true;
            primary.note_awaited(attempt);
        }
    }

    /// Has those of a block's rows rest that newcomers wait for.
    pub fn on_lost_deadlock(&mut self, partition: PartitionId, victim: AttemptId) {
        self.engine.note_lost_deadlock(u128::from_be_bytes(victim.key()));
        let (now, clock) = (self.now(), self.age_clock());
        let Some(primary) = self.primaries.get_mut(&partition) else { return };
        let Some(branch) = primary.branches.get(&victim).filter(|it| it.is_block()) else { return };
        let granted_at = branch.rare().map(|it| it.asking.granted_at).unwrap_or_default();
        let rest = LONGEST_REST.min(REST_IN_HOLDS * (now - branch.began_at.max(granted_at)));
        let held = primary.locks.targets_of(victim).take(MOST_ROWS_OF_VICTIM);
        for target in Vec::from_iter(held.cloned()) {
            let newcomers = primary.newcomers_at(&target);
            if newcomers.is_empty() {
                continue;
            }
            self.replication.count("row_rested");
            let row = primary.busy_rows.0.entry(target.start().clone()).or_default();
            (row.deadlocked_at, row.clock_offset) = (now, clock - now.0);
            row.rests_until = row.rests_until.max(now + rest);
            // The youngest first, or they could pass the others.
            for newcomer in newcomers.into_iter().rev() {
                if !primary.locks.is_parked(newcomer) {
                    primary.set_parked(newcomer, true);
                }
            }
            primary.open_to_oldest(target.start(), now);
        }
    }
}
