//! Ordered draws: one that begins after another has ended gets a later number, on whichever nodes.
//!
//! A draw comes after all that its job did before, so the locks that the job seems to hold must
//! really be held. Deferred jobs are waited for. A speculative attempt stops, and leaves the draw to its
//! last agent; see `last_agent::group`.
//!
//! A job that draws many takes *spare* numbers. They are good only until it next locks, reads or waits:
//! up to then it has learnt nothing from outside, so it might as well have made all those draws at
//! the instant when the counter answered. What is left over is given back.

use std::cell::Cell;
use std::ops::Range;

use super::Source;
use super::adders::Exclusion;
use super::trips::Taken;
use crate::ids::AttemptId;
use crate::message::{Body, HotRows};
use crate::timeouts::FAILOVER;
use crate::{Abort, Txn};

/// Spare numbers become a gap if somebody else draws before they are given back. So they are kept in
/// proportion to the draws that the job has made in a row: a fraction if it cannot say how many will
/// follow, and a multiple if it can.
const DRAWN_FOR_EACH_GUESSED: u64 = 4;
const EXPECTED_FOR_EACH_DRAWN: u64 = 32;
pub(crate) const MOST_AT_ONCE: u64 = 4096;
/// To compute through this many pauses between two draws counts as a wait.
const MOST_PAUSES: u64 = 64;

/// What a job has done that spoils spare numbers. All its handles share this.
#[derive(Default)]
pub(crate) struct Progress {
    observations: Cell<u64>,
    pauses: Cell<u64>,
    pub(super) exclusion: Exclusion,
    pub slices: crate::coordinator::long_turns::JobSlices,
}

impl Progress {
    pub fn pauses(&self) -> u64 {
        self.pauses.get()
    }

    pub fn note_pause(&self) {
        self.pauses.update(|it| it + 1);
    }
}

/// One job's ordered draws from one counter. End it with [`Txn::give_back`].
#[derive(Default)]
pub struct Drawer {
    spare: Range<u64>,
    taker: Option<AttemptId>,
    /// How many draws it has made with no observation between them.
    in_a_row: u64,
    /// These three are as of the last draw.
    observations: u64,
    pauses: u64,
    rows_left: u64,
    /// Whether all the rows of the batch will draw.
    is_certain: bool,
    takes_no_turns: bool,
}

impl Drawer {
    /// For one number that need not follow the order of commits; see [`super::turns`].
    pub fn out_of_turn() -> Drawer {
        Drawer { takes_no_turns: true, ..Drawer::default() }
    }

    /// Says whether each of the next draw's `rows_left` will draw too, with no observation between them.
    pub fn set_certain(&mut self, is_certain: bool) {
        self.is_certain = is_certain;
    }
}

impl Txn {
    /// Says that the job may have learnt something from outside. Locks, reads, calls and sleeps do so
    /// by themselves.
    #[inline]
    pub fn note_observation(&self) {
        self.progress.observations.update(|it| it + 1);
    }

    /// Takes a counter's next number. `rows_left` is a hint: how many rows of a batch the job has
    /// yet to work through, this one included.
    pub async fn draw(
        &self,
        source: impl Into<Source>,
        drawer: &mut Drawer,
        rows_left: u64,
    ) -> Result<u64, Abort> {
        let source @ Source { counter, .. } = source.into();
        if let Some(rerun) = self.rerun.as_ref().filter(|_| self.may_use_groups()) {
            if !drawer.takes_no_turns && rerun.has_added_out_of_turn() {
                return Err(Abort::Diverged);
            } else if !drawer.takes_no_turns {
                self.take_turns_in_group()?;
            }
            return Box::pin(self.draw_in_group(source)).await;
        }
        let Progress { observations, pauses, .. } = &*self.progress;
        let Drawer { is_certain, takes_no_turns, .. } = *drawer;
        if observations.get() != drawer.observations || pauses.get() > drawer.pauses + MOST_PAUSES {
            Box::pin(self.give_back(counter, drawer)).await;
            (drawer.is_certain, drawer.takes_no_turns) = (is_certain, takes_no_turns);
        }
        let number = match drawer.spare.next() {
            Some(number) => number,
            None => Box::pin(self.refill(source, drawer, rows_left)).await?,
        };
        drawer.in_a_row += 1;
        (drawer.pauses, drawer.rows_left) = (pauses.get(), rows_left);
        Ok(number)
    }

    /// Returns the first of the new numbers.
    async fn refill(
        &self,
        source: Source,
        drawer: &mut Drawer,
        rows_left: u64,
    ) -> Result<u64, Abort> {
        let mut held = if drawer.takes_no_turns { Ok(()) } else { self.take_turns().await };
        if held.is_ok() {
            held = self.hold_earlier_locks().await;
        }
        match held {
            Err(Abort::Postponed) if self.runs_past_draw(source.counter)? => {}
            held => {
                held?;
                self.upgrade_before_draw().await?;
            }
        }
        drawer.observations = self.progress.observations.get();
        let count = match drawer.rows_left == rows_left + 1 {
            _ if drawer.is_certain => rows_left,
            true => rows_left.min(drawer.in_a_row * EXPECTED_FOR_EACH_DRAWN),
            false => drawer.in_a_row / DRAWN_FOR_EACH_GUESSED,
        };
        // A new batch has begun, and may be the last.
        let limit = if rows_left > drawer.rows_left { rows_left } else { MOST_AT_ONCE };
        let count = count.min(limit).clamp(1, MOST_AT_ONCE);
        let partition = self.partition_of_counter(source.counter);
        let (first, taker) = match self.shared.take_by_next_trip(partition, source, count).await {
            Ok(Taken { first, taker }) => (first, Some(taker)),
            // It is being closed, perhaps by this very transaction.
            Err(Abort::LockTimeout) => (self.reserve(source, count).await?, None),
            Err(abort) => return Err(abort),
        };
        (drawer.spare, drawer.taker) =
            (first.saturating_add(1)..first.saturating_add(count), taker);
        Ok(first)
    }

    pub(super) async fn hold_earlier_locks(&self) -> Result<(), Abort> {
        self.verify_assumptions().await?;
        // A last agent's own run has its locks.
        if self.here().is_some() && self.rerun.is_none() && self.is_speculative()? {
            if self.may_use_groups() {
                self.shared.state().replication.count("postponed_at_draw");
                return Err(Abort::Postponed);
            }
            self.with_attempt(|attempt, _| attempt.policy.hot_rows = HotRows::Lock)?;
            return Err(Abort::Diverged);
        }
        Ok(())
    }

    /// Gives up the spare numbers. They leave no gap, unless somebody has drawn since.
    pub async fn give_back(&self, counter: u64, drawer: &mut Drawer) {
        let Drawer { spare: unused, taker, .. } = std::mem::take(drawer);
        if let Some(taker) = taker.filter(|_| !unused.is_empty()) {
            let body = Body::GiveBack { counter, taker, unused };
            let request = self.shared.request(self.partition_of_counter(counter), body);
            _ = self.shared.timeout(FAILOVER, request).await;
        }
    }
}
