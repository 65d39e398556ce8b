//! What a node's transactions are doing, for operators.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Time};
use shardline_store::Space;

use crate::ids::Key;
use crate::participant::primary::Primary;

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
}

const KEYS_COUNTED: usize = 256;
const KEYS_SHOWN: usize = 10;

impl Contention {
    pub fn count(&mut self, key: Key, now: Time) {
        self.count_many(key, 1, now);
    }

    pub fn count_many(&mut self, key: Key, meetings: u32, now: Time) {
        let second = now.0 / 1_000_000;
        if second != self.second {
            self.last = std::mem::take(&mut self.current);
            self.last.retain(|_, _| second == self.second + 1);
            self.second = second;
            self.busiest = self.last.iter().max_by_key(|it| it.1).map(|(key, &n)| (key.clone(), n));
        }
        if self.current.len() < KEYS_COUNTED || self.current.contains_key(&key) {
            let count = self.current.entry(key.clone()).or_default();
            *count = count.saturating_add(meetings);
            if self.busiest.as_ref().is_none_or(|&(_, most)| most < *count) {
                self.busiest = Some((key, *count));
            }
        }
    }

    pub fn busiest(&self, now: Time) -> Option<(&Key, u32)> {
        let is_recent = now.0 / 1_000_000 <= self.second + 1;
        self.busiest.as_ref().filter(|_| is_recent).map(|(key, count)| (key, *count))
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
            } else if let Some(((target, mode), wait)) =
                self.locks.wanted_by(id).zip(branch.wait.as_ref())
            {
                let (space, key) = (target.start().space(), target.start().bytes().to_vec());
                let (mode, waited_micros) = (mode.access(), (now - wait.since).as_micros() as u64);
                activity.lock_waits.push(LockWait { attempt, space, key, mode, waited_micros });
            }
        }
        activity
    }
}
