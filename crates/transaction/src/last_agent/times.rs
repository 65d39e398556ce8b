//! Readings of the clock that a job has made into keys.
//!
//! The agent's run reads the clock anew, so that times follow the order of the hot row's lock. If one
//! goes into a key elsewhere, that run diverges. The agent then runs the job once more, and *replays*
//! the first run's readings. Each branch keeps its own, and sends them after its read set.
//!
//! Those are from before the lock, as they would be if the hot row's update had been deferred. So they
//! serve only a job that is *blind*: one that updates the row and takes nothing from it. Otherwise a
//! ledger's times could be in another order than its balances. The update itself gets the real time.
//! From that lock on the same goes for every older row, so an old time is stored only in new ones.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

use shardline_replication::PartitionId;
use shardline_store::Space;

use crate::ids::Key;
use crate::locks::Target;
use crate::{Mode, Txn};

/// An engine's values may go to another thread with their source of times.
#[derive(Clone)]
pub(crate) struct Replay(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    readings: Vec<(PartitionId, VecDeque<i64>)>,
    /// What others may have written since the first run.
    hot: Vec<(PartitionId, Target)>,
    /// The space that the running statement updates blindly.
    blind_in: Option<Space>,
    has_locked: bool,
    /// Whether that statement has reached a hot row.
    is_updating: bool,
    has_seen: bool,
    has_replayed_under_lock: bool,
}

impl Replay {
    pub fn new(
        readings: Vec<(PartitionId, VecDeque<i64>)>,
        hot: Vec<(PartitionId, Target)>,
    ) -> Replay {
        Replay(Arc::new(Mutex::new(Progress { readings, hot, ..Progress::default() })))
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Any older row may be one that is written only under the hot row's lock.
    fn note_lock(&self, partition: PartitionId, target: &Target, is_old_row: bool) {
        let it = &mut *self.progress();
        let overlaps = |hot: &Target| hot.contains(target.start()) || target.contains(hot.start());
        if it.has_locked && is_old_row
            || it.hot.iter().any(|(at, hot)| *at == partition && overlaps(hot))
        {
            it.has_locked = true;
            // Even a blind update could store the old time over a later one.
            match it.blind_in == Some(target.start().space()) && !it.has_replayed_under_lock {
                true => it.is_updating = true,
                false => it.has_seen = true,
            }
        }
    }

    fn next(&self, partition: PartitionId, is_ordered: bool) -> Option<i64> {
        let it = &mut *self.progress();
        let time = it.readings.iter_mut().find(|(at, _)| *at == partition)?.1.pop_front()?;
        if is_ordered && (it.is_updating || it.has_seen) {
            return None;
        }
        it.has_replayed_under_lock |= is_ordered && it.has_locked;
        Some(time)
    }

    /// Whether the job has gone on to look at a row whose lock it had when it was given an old time.
    pub fn is_out_of_order(&self) -> bool {
        let it = self.progress();
        it.has_seen && it.has_replayed_under_lock
    }

    pub fn blind_in(&self) -> Option<Space> {
        self.progress().blind_in
    }
}

impl Txn {
    #[inline]
    pub(crate) fn replay(&self) -> Option<&Replay> {
        self.rerun.as_ref()?.replay.as_ref()
    }

    #[inline]
    pub(crate) fn note_lock_for_replay(&self, target: &Target, mode: Mode) {
        let Some(replay) = self.replay() else { return };
        let is_absent = |key: &Key| {
            self.with_rows(|_, rows, _| rows.get(key.space(), key.bytes()).is_none()) == Ok(true)
                && (self.is_shadow()
                    || self.with_primary(|it, node| it.is_resident(node, key)) == Ok(true))
        };
        let is_new = matches!(target, Target::Key(key) if is_absent(key));
        replay.note_lock(self.partition(), target, !is_new && mode != Mode::Exists);
    }

    /// Whether the job must now say which of its updates are blind.
    #[inline]
    pub fn replays_times(&self) -> bool {
        self.replay().is_some()
    }

    /// Keeps the times that a job has read, in their order.
    pub fn remember_times(&self, times: &[i64]) {
        if self.here().is_some() && self.rerun.is_none() {
            // A branch that is gone has no second run.
            _ = self.with_branch(|branch| branch.add_times(times));
        }
    }

    /// In a replay: what gives this job each next time, unless it is to read the clock. That is told
    /// whether the time is one that rows may be sorted by.
    #[inline]
    pub fn replayed_times(&self) -> Option<impl Fn(bool) -> Option<i64> + Send + Sync + use<>> {
        let (replay, here) = (self.replay()?.clone(), self.here()?);
        Some(move |is_ordered| replay.next(here, is_ordered))
    }

    /// Runs a statement that takes no value from the rows that it updates in a space, if one is given.
    pub async fn blind_in<T>(&self, space: Option<Space>, statement: impl Future<Output = T>) -> T {
        let Some(replay) = self.replay() else { return statement.await };
        let (mut statement, mut is_updating) = (pin!(statement), false);
        // The job may go on with other work whenever this waits.
        poll_fn(|cx| {
            let outer = {
                let it = &mut *replay.progress();
                let outer = (it.blind_in, it.is_updating);
                (it.blind_in, it.is_updating) = (space, is_updating || outer.1);
                outer
            };
            let poll = statement.as_mut().poll(cx);
            let it = &mut *replay.progress();
            is_updating = it.is_updating;
            (it.blind_in, it.is_updating) = (outer.0, outer.1 || is_updating && outer.0 == space);
            poll
        })
        .await
    }
}
