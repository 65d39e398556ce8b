//! What a node's transactions are doing, for operators.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Time};
use shardline_store::Space;

use crate::counter::turns::{is_turn, row_of_turn};
use crate::ids::{AttemptId, Key};
use crate::locks::Target;
use crate::participant::primary::Primary;
use crate::{Client, Txn};

/// One partition, as its primary sees it.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Activity {
    pub partition: PartitionId,
    pub lock_waits: Vec<LockWait>,
    pub in_doubt: Vec<InDoubt>,
    /// The rows that transactions most often met each other on, lately.
    pub hot_rows: Vec<HotRow>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LockWait {
    pub attempt: String,
    pub space: Space,
    /// The key, or the start of the range.
    pub key: Vec<u8>,
    pub mode: crate::Mode,
    pub waited_micros: u64,
}

/// A wait, with who is in its way. Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Blocked {
    pub partition: PartitionId,
    pub wait: LockWait,
    /// The first few. Holders come before those that are only ahead of it in the queue.
    pub blockers: Vec<Blocker>,
}

/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Blocker {
    pub attempt: String,
    /// None if it is waiting too.
    pub holds: Option<crate::Mode>,
}

/// A prepared attempt whose outcome has not arrived.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct InDoubt {
    pub attempt: String,
    pub coordinator: PartitionId,
    pub waited_micros: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HotRow {
    pub space: Space,
    pub key: Vec<u8>,
    pub meetings_per_second: u32,
}

/// Counts, by the second, how often a transaction found another on a key.
#[derive(Default)]
pub(crate) struct Contention {
    second: u64,
    current: FxHashMap<Key, u32>,
    last: FxHashMap<Key, u32>,
    /// The highest count of this second or the last.
    busiest: Option<(Key, u32)>,
    /// When a key last came to be counted [`SURGE`] times in one second, and the rate of its next so many.
    surge: (Time, u32),
}

const SURGE: u32 = 128;
const KEYS_COUNTED: usize = 256;
const KEYS_SHOWN: usize = 10;
const BLOCKERS_SHOWN: usize = 16;
/// Of a holder's, for the mode of the one that is in the way.
const LOCKS_SEARCHED: usize = 1000;

impl Contention {
    /// Those who meet at a row's turn have met at the row.
    pub fn count(&mut self, key: Key, now: Time) {
        if !is_turn(&key) {
            self.count_many(key, 1, now);
        }
    }

    pub fn count_many(&mut self, key: Key, meetings: u32, now: Time) {
        let second = now.0 / 1_000_000;
        if second != self.second {
            self.last = std::mem::take(&mut self.current);
            self.last.retain(|_, _| second == self.second + 1);
            (self.second, self.surge.1) = (second, 0);
            self.busiest = self.last.iter().max_by_key(|it| it.1).map(|(key, &n)| (key.clone(), n));
        }
        if self.current.len() < KEYS_COUNTED || self.current.contains_key(&key) {
            let count = self.current.entry(key.clone()).or_default();
            *count = count.saturating_add(meetings);
            if self.busiest.as_ref().is_none_or(|&(_, most)| most < *count) {
                if *count == SURGE {
                    self.surge.0 = now;
                } else if *count == 2 * SURGE {
                    self.surge.1 = (f64::from(SURGE) / (now - self.surge.0).as_secs_f64()) as u32;
                }
                self.busiest = Some((key, *count));
            }
        }
    }

    pub fn busiest(&self, now: Time) -> Option<(&Key, u32)> {
        let is_recent = now.0 / 1_000_000 <= self.second + 1;
        self.busiest.as_ref().filter(|_| is_recent).map(|(key, count)| (key, *count))
    }

    /// That of the busiest key, if it has only just become so.
    pub fn sudden_rate(&self) -> u32 {
        self.surge.1
    }

    /// The keys of the last whole second, hottest first.
    fn hottest(&self, now: Time) -> Vec<HotRow> {
        let counts = match now.0 / 1_000_000 - self.second {
            0 => &self.last,
            1 => &self.current,
            _ => return Vec::new(),
        };
        let hot_row = |(key, &meetings_per_second): (&Key, _)| HotRow {
            space: key.space(),
            key: key.bytes().to_vec(),
            meetings_per_second,
        };
        let mut rows: Vec<HotRow> = counts.iter().map(hot_row).collect();
        rows.sort_by_key(|row| Reverse(row.meetings_per_second));
        rows.truncate(KEYS_SHOWN);
        rows
    }
}

impl Primary {
    pub fn activity(&self, now: Time) -> Activity {
        let hot_rows = self.contention.hottest(now);
        let mut activity = Activity { partition: self.partition, hot_rows, ..Activity::default() };
        for (&id, branch) in self.branches.iter() {
            let attempt = format!("{id:?}");
            if let Some(coordinator) = branch.prepared_for().filter(|_| branch.wait.is_none()) {
                let waited_micros = (now - branch.since).as_micros() as u64;
                activity.in_doubt.push(InDoubt { attempt, coordinator, waited_micros });
            } else {
                activity.lock_waits.extend(self.lock_wait(id, now));
            }
        }
        activity
    }

    fn lock_wait(&self, id: AttemptId, now: Time) -> Option<LockWait> {
        let (wait, (target, mode)) = (self.branches[&id].wait.as_ref()?, self.locks.wanted_by(id)?);
        // Of a run, it shows a space that another is using.
        let holders = self.locks.holders_blocking(id).take(usize::from(target.is_run()));
        let held = holders.flat_map(|it| self.locks.targets_of(it).take(LOCKS_SEARCHED));
        let used = held.map(Target::start).find(|it| target.contains(it));
        let row = row_of_turn(target.start()).unwrap_or_else(|| target.start().clone());
        let (space, key) = (used.unwrap_or(&row).space(), row.bytes().to_vec());
        let (mode, waited_micros) = (mode.access(), (now - wait.since).as_micros() as u64);
        Some(LockWait { attempt: format!("{id:?}"), space, key, mode, waited_micros })
    }

    fn blocked(&self, id: AttemptId, now: Time) -> Option<Blocked> {
        let (wait, (target, _)) = (self.lock_wait(id, now)?, self.locks.wanted_by(id)?);
        Some(Blocked { partition: self.partition, wait, blockers: self.blockers_of(id, target) })
    }

    fn blockers_of(&self, waiter: AttemptId, wanted: &Target) -> Vec<Blocker> {
        let mode_of = |holder| {
            let meets =
                |held: &Target| held.contains(wanted.start()) || wanted.contains(held.start());
            let elsewhere = || {
                self.locks
                    .held_by(holder)
                    .take(LOCKS_SEARCHED)
                    .find(|it| meets(it.0))
                    .map(|it| it.1)
            };
            self.locks
                .mode_of(holder, wanted.start())
                .or_else(elsewhere)
                .map_or(crate::Mode::Exclusive, |it| it.access())
        };
        let holders = self.locks.holders_blocking(waiter).map(|it| (it, Some(mode_of(it))));
        let all = holders.chain(self.locks.waiters_blocking(waiter).map(|it| (it, None)));
        all.take(BLOCKERS_SHOWN)
            .map(|(id, holds)| Blocker { attempt: format!("{id:?}"), holds })
            .collect()
    }
}

impl Txn {
    /// Says whose work it is. 0 is nobody's.
    #[inline]
    pub fn set_label(&self, label: u32) {
        _ = self.with_attempt(|attempt, _| attempt.label = label);
    }
}

impl Client {
    /// In the partitions that this shard leads.
    pub fn blocked(&self) -> Vec<Blocked> {
        let state = self.0.state();
        let branches = state
            .primaries
            .values()
            .flat_map(|it| it.branches.iter().map(move |(&id, _)| (it, id)));
        branches.filter_map(|(primary, id)| primary.blocked(id, state.now())).collect()
    }

    pub fn longest_lock_wait(&self) -> Duration {
        let state = self.0.state();
        let branches = state.primaries.values().flat_map(|primary| primary.branches.iter());
        branches
            .filter_map(|(_, it)| Some(state.now() - it.wait.as_ref()?.since))
            .max()
            .unwrap_or_default()
    }

    /// Those that this shard runs, by their names in an [`Activity`].
    pub fn labelled_attempts(&self) -> Vec<(String, u32)> {
        let state = self.0.state();
        let labelled = state.attempts.values().filter(|it| it.label != 0);
        labelled.map(|it| (format!("{:?}", it.id), it.label)).collect()
    }

    /// The bytes of rows in each partition that this shard leads.
    pub fn partition_sizes(&self) -> Vec<(PartitionId, usize)> {
        let state = self.0.state();
        state
            .mapped_primaries()
            .map(|it| (it.partition, it.rows(&state.replication).bytes()))
            .collect()
    }
}
