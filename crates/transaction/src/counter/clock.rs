//! Keeps a job's readings of the clock in step with its locks, as [`super::draw`] does its numbers.
//!
//! A reading cannot wait, so this is done as each statement begins. One that reads the clock under a
//! lock defers nothing but additions. If its time could be belied by the turn that it takes after
//! those (see [`ClockOrder`]), it takes no escrow locks. Where it cannot ask for that, as in a block,
//! it upgrades them before it answers, and aborts if it has shared one.

use std::cell::Cell;

use shardline_store::ClockOrder;

use crate::message::HotRows;
use crate::{Abort, Txn};

/// An attempt's part.
#[derive(Default)]
pub(super) struct Readings {
    /// Of its statements so far, the running one included.
    order: Cell<ClockOrder>,
    /// How many of its deferred jobs have been waited for.
    awaited: Cell<usize>,
    is_in_escrow: Cell<bool>,
}

impl Txn {
    fn readings(&self) -> &Readings {
        &self.progress.exclusion.readings
    }

    #[inline]
    pub fn reads_clock_under_lock(&self) -> bool {
        self.readings().order.get().reads_after_lock
    }

    pub(super) fn has_read_clock_in_escrow(&self) -> bool {
        self.readings().is_in_escrow.get()
    }

    /// Between statements. Its additions so far now count as any other lock.
    pub(super) fn note_upgrade_for_readings(&self) {
        let mut order = ClockOrder::default();
        order.locks = true;
        self.readings().order.set(order);
        self.readings().is_in_escrow.set(false);
    }

    /// Before a statement that reads the clock. It spares a retry if earlier ones have deferred work.
    pub async fn lock_before_clock(&self) -> Result<(), Abort> {
        if self.readings().order.get().locks && self.may_defer() {
            self.verify_assumptions().await?;
            self.readings().awaited.set(self.with_attempt(|it, _| it.deferred.count())?);
        }
        Ok(())
    }

    /// Before `SKIP LOCKED` takes a row. An attempt that has shared an escrow lock must abort first:
    /// its locks go one partition at a time, so that lock's next holder could still find the row taken.
    pub async fn lock_before_skipping(&self) -> Result<(), Abort> {
        if self.leads && self.has_read_clock_in_escrow() {
            Box::pin(self.require_sole_adder()).await?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn expect_readings(&self, planned: &ClockOrder) {
        let earlier = self.readings().order.get();
        let mut all = earlier;
        all.add_later(planned);
        self.readings().order.set(all);
        if (all.reads || planned.peeks)
            && self.leads
            && let Err(why) = self.prepare_for_readings(earlier, planned)
        {
            self.shared.state().abort(self.attempt, why);
        }
    }

    #[cold]
    fn prepare_for_readings(&self, earlier: ClockOrder, planned: &ClockOrder) -> Result<(), Abort> {
        let Readings { order, awaited, is_in_escrow } = self.readings();
        let adds_alone = order.get().must_add_alone();
        if let Some(rerun) = &self.rerun {
            rerun.adds_alone.set(adds_alone);
            return Ok(());
        }
        if planned.peeks && (order.get().peeks_after_lock || order.get().peeks_after_add) {
            self.lock_before_peeks(earlier)?;
        }
        let forgoes_escrow = self.with_attempt(|attempt, _| {
            if planned.reads && earlier.locks && attempt.deferred.count() > awaited.get()
                || adds_alone && attempt.deferred.has_assumed()
            {
                return Err(Abort::Mispredicted);
            } else if !adds_alone {
                return Ok(false);
            }
            attempt.deferred.allow(false);
            match attempt.policy.hot_rows {
                HotRows::Speculate if earlier.adds || !attempt.participants.is_empty() => {
                    return Err(Abort::Diverged);
                }
                HotRows::Speculate => attempt.policy.hot_rows = HotRows::SpeculateWithoutEscrow,
                HotRows::SpeculateWithoutEscrow => return Ok(false),
                HotRows::Lock | HotRows::LockForWhole => is_in_escrow.set(true),
            }
            Ok(!is_in_escrow.get())
        })??;
        if forgoes_escrow {
            self.with_branch(|it| it.policy.hot_rows = HotRows::SpeculateWithoutEscrow)?;
        }
        Ok(())
    }

    /// A speculative run would take rows that only a hot row's holder may have, and that holder would
    /// skip them. So a whole transaction that asks which rows are locked takes all its locks for real.
    fn lock_before_peeks(&self, earlier: ClockOrder) -> Result<(), Abort> {
        let is_whole = self.with_attempt(|attempt, _| {
            if attempt.tries.is_none() {
                return Ok(false);
            } else if attempt.deferred.has_assumed() {
                return Err(Abort::Mispredicted);
            }
            attempt.deferred.allow(false);
            let was = std::mem::replace(&mut attempt.policy.hot_rows, HotRows::Lock);
            let has_begun = earlier.locks || earlier.adds || !attempt.participants.is_empty();
            if has_begun && !was.are_locked() { Err(Abort::Diverged) } else { Ok(true) }
        })??;
        if is_whole {
            if self.is_speculative()? {
                return Err(Abort::Diverged);
            }
            let Readings { order, is_in_escrow, .. } = self.readings();
            is_in_escrow.update(|is| is || order.get().peeks_after_add);
            self.with_branch(|it| it.policy.hot_rows = HotRows::Lock)?;
        }
        Ok(())
    }
}
