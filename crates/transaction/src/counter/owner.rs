//! A counter at its partition's primary, which hands out numbers from memory.
//!
//! The row holds a *ceiling*, which is logged ahead of need and from which the next term starts. An
//! answer waits until its ceiling is durable and the backup has confirmed the epoch, so a deposed
//! primary gives no number below its successor's. The ceiling comes back down when the counter is
//! idle or about to move, so only a failure under load skips up to it.

use std::collections::BTreeMap;
use std::ops::Range;

use shardline_replication::{Lsn, Replication, Time};
use shardline_store::{Batch, Rows};

use super::adders::UpgradedKeys;
use crate::Abort;
use crate::ids::{AttemptId, COUNTERS, Key, Row};
use crate::participant::primary::Primary;
use crate::timeouts::{GIVE_UP, TIDY};

/// A failure skips at most one number for this many that were given since the counter was last idle.
const GIVEN_FOR_EACH_AHEAD: u64 = 4;
const MOST_AHEAD: u64 = 1024;

/// A counter's row.
#[derive(Clone, Copy, Default)]
pub(super) struct Stored {
    pub ceiling: u64,
    pub is_closed: bool,
}

impl Stored {
    pub fn key(counter: u64) -> Key {
        Key::new(COUNTERS, &counter.to_be_bytes())
    }

    pub fn read(rows: &Rows, counter: u64) -> Stored {
        let row = rows.get(COUNTERS, Stored::key(counter).bytes());
        let row = row.and_then(|row| row.split_first_chunk());
        row.map_or_else(Stored::default, |(ceiling, rest)| Stored {
            ceiling: u64::from_le_bytes(*ceiling),
            is_closed: !rest.is_empty(),
        })
    }

    pub fn to_row(self) -> Row {
        self.ceiling.to_le_bytes().into_iter().chain(self.is_closed.then_some(1)).collect()
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    /// Those of a partition's counters that this term has lately given numbers from.
    in_use: BTreeMap<u64, InUse>,
    pub upgraded: UpgradedKeys,
    /// The rows with hot turns whose groups have lately proved to need them alone.
    pub needed_alone: UpgradedKeys,
}

#[cfg(test)]
impl Counters {
    /// As a slow clock would.
    pub fn keep_in_use(&mut self, now: Time) {
        self.in_use.values_mut().for_each(|it| it.used_at = now);
    }
}

struct InUse {
    next: u64,
    /// The record that last raised the ceiling.
    ceiling_record: Lsn,
    given_since_idle: u64,
    used_at: Time,
    /// Who took the latest numbers, unless somebody else has since seen where the counter stands.
    last_taker: Option<AttemptId>,
}

impl Primary {
    /// How many numbers a counter has given. They can no longer be given back.
    pub(super) fn read_counter(&mut self, replication: &Replication, counter: u64) -> u64 {
        match self.counters.in_use.get_mut(&counter) {
            Some(in_use) => {
                in_use.last_taker = None;
                in_use.next
            }
            None => Stored::read(self.rows(replication), counter).ceiling,
        }
    }

    /// Returns the first of `count` numbers, and the record that the answer must wait for.
    pub fn take_numbers(
        &mut self,
        replication: &mut Replication,
        counter: u64,
        count: u64,
        taker: AttemptId,
    ) -> Result<(u64, Lsn), Abort> {
        let first = self.read_counter(replication, counter);
        let stored = Stored::read(self.rows(replication), counter);
        if count == 0 {
            return Ok((first, self.tip));
        } else if self.locks.writer_of(&Stored::key(counter)).is_some_and(|it| it != taker) {
            // The deadlock detector could not see a wait here, so the transaction does its own waiting.
            return Err(Abort::LockTimeout);
        } else if stored.is_closed {
            return Err(Abort::StaleCatalog);
        }
        let known = self.counters.in_use.get(&counter);
        let (mut ceiling_record, given) =
            known.map(|it| (it.ceiling_record, it.given_since_idle)).unwrap_or_default();
        let next = first.saturating_add(count);
        if next > stored.ceiling {
            replication.count("counter_ceiling_raised");
            let ahead = (given / GIVEN_FOR_EACH_AHEAD).min(MOST_AHEAD);
            ceiling_record = self.log_ceiling(replication, counter, next.saturating_add(ahead));
        }
        let in_use = InUse {
            next,
            ceiling_record,
            given_since_idle: given.saturating_add(count),
            used_at: replication.now(),
            last_taker: Some(taker),
        };
        self.counters.in_use.insert(counter, in_use);
        Ok((first, ceiling_record))
    }

    /// Takes back the end of what was last taken. A repeated or late message does nothing.
    pub fn take_back_numbers(&mut self, counter: u64, taker: AttemptId, unused: Range<u64>) {
        if let Some(in_use) = self.counters.in_use.get_mut(&counter)
            && (in_use.last_taker, in_use.next) == (Some(taker), unused.end)
        {
            (in_use.last_taker, in_use.next) = (None, unused.start.min(unused.end));
        }
    }

    /// Lowers to their next numbers the ceilings of the idle counters, or of all before a move.
    pub fn lower_counter_ceilings(&mut self, replication: &mut Replication, is_moving: bool) {
        let (now, mut counters) = (replication.now(), std::mem::take(&mut self.counters.in_use));
        let due = counters.iter_mut().filter(|(_, it)| is_moving || now - it.used_at >= TIDY);
        for (&counter, in_use) in due {
            in_use.given_since_idle = 0;
            let stored = Stored::read(self.rows(replication), counter);
            if !stored.is_closed && in_use.next < stored.ceiling {
                self.log_ceiling(replication, counter, in_use.next);
            }
        }
        counters.retain(|_, it| now - it.used_at < GIVE_UP);
        self.counters.in_use = counters;
    }

    fn log_ceiling(&mut self, replication: &mut Replication, counter: u64, ceiling: u64) -> Lsn {
        let (mut batch, row) = (Batch::new(), Stored { ceiling, is_closed: false }.to_row());
        batch.put(COUNTERS, Stored::key(counter).bytes(), &row);
        self.append(replication, batch, true).lsn()
    }
}
