//! What an attempt tells its engine's statistics, and its client after a deadlock.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Replication};
use shardline_store::Space;

use crate::Txn;
use crate::coordinator::attempt::Attempt;
use crate::ids::{AttemptId, Key};
use crate::message::{Message, ToCoordinator};
use crate::state::State;

const AWAITED_ROWS_KEPT: usize = 3;

pub type Account = Rc<Cell<Costs>>;

/// Since cluster version 4.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Costs {
    /// Each counts once in a transaction.
    pub partitions: u64,
    pub reruns: u64,
    pub lock_waits: u64,
    pub lock_wait_micros: u64,
}

impl std::ops::Add for Costs {
    type Output = Costs;

    #[inline]
    fn add(self, other: Costs) -> Costs {
        Costs {
            partitions: self.partitions + other.partitions,
            reruns: self.reruns + other.reruns,
            lock_waits: self.lock_waits + other.lock_waits,
            lock_wait_micros: self.lock_wait_micros.saturating_add(other.lock_wait_micros),
        }
    }
}

/// From a branch to its attempt. Nothing depends on it. Since cluster version 4.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum LockNews {
    Waited(Duration),
    /// Its wait for this has been ended to break a deadlock.
    Victim(Key),
    /// Another, which holds locks, has begun to wait for this.
    Awaited(Key),
}

/// The rows at a victim's end of a deadlock, each as a space and a key.
#[derive(Default)]
pub struct DeadlockRows {
    pub wanted: Option<(Space, Vec<u8>)>,
    /// The last few of its own that others have waited for.
    pub held: Vec<(Space, Vec<u8>)>,
}

impl Attempt {
    fn is_first_run(&self, txn: &Txn) -> bool {
        self.tries.is_none_or(|it| it == 0) && txn.rerun.is_none()
    }

    #[inline]
    fn charge(&self, costs: Costs) {
        self.account.iter().for_each(|account| account.update(|it| it + costs));
    }

    pub fn on_lock_news(&mut self, replication: &Replication, news: LockNews) {
        self.note_busy_row(replication);
        let row = |key: Key| (key.space(), key.bytes().to_vec());
        match news {
            LockNews::Waited(span) => {
                let lock_wait_micros = span.as_micros() as u64;
                self.charge(Costs { lock_waits: 1, lock_wait_micros, ..Costs::default() });
                self.lock_wait_micros = self.lock_wait_micros.saturating_add(lock_wait_micros);
            }
            LockNews::Victim(key) => self.make_rare().deadlock.wanted = Some(row(key)),
            LockNews::Awaited(key) => {
                let (held, row) = (&mut self.make_rare().deadlock.held, row(key));
                held.retain(|it| *it != row);
                held.insert(0, row);
                held.truncate(AWAITED_ROWS_KEPT);
            }
        }
    }
}

impl Txn {
    /// Charges the attempt's later waits for locks to an account. Returns how many partitions it has used.
    #[inline]
    pub fn charge_to(&self, account: &Account) -> usize {
        let used = self.with_attempt(|attempt, _| {
            let has_begun = attempt.account.replace(account.clone()).is_some();
            if !attempt.is_first_run(self) {
                attempt.charge(Costs { reruns: 1, ..Costs::default() });
            }
            attempt.participants.len() + usize::from(has_begun && attempt.coordinator.is_some())
        });
        used.unwrap_or(0)
    }

    /// Says how far a whole transaction's job has got, which its sender is told if it cancels it.
    pub fn note_position(&self, position: u32) {
        _ = self.with_attempt(|attempt, _| attempt.position = position);
    }

    /// Charges that account for the partitions that it has come to use since.
    #[inline]
    pub fn charge_partitions(&self, before: usize) {
        _ = self.with_attempt(|attempt, _| {
            let used = attempt.participants.len() + usize::from(attempt.coordinator.is_some());
            if attempt.is_first_run(self) {
                attempt.charge(Costs {
                    partitions: used.saturating_sub(before) as u64,
                    ..Costs::default()
                });
            }
        });
    }
}

impl State {
    pub fn tell_of_lock(&mut self, partition: PartitionId, id: AttemptId, news: LockNews) {
        if let Some(attempt) = self.attempts.get_mut(&id) {
            attempt.on_lock_news(&self.replication, news);
        } else if let Some(sender) = self.branch(partition, id).and_then(|it| it.sender) {
            self.send(
                sender,
                &Message::About(id, partition, ToCoordinator::LockNews(Box::new(news))),
            );
        }
    }
}
