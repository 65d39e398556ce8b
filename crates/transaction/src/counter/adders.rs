//! Exclusive locks in place of escrow locks, for a ledger that draws an entry's id and then reads.
//!
//! Transactions that add to one account hold its lock together, so one may draw, and then read the
//! entry of another that drew later. In PostgreSQL the `UPDATE` keeps them apart. So one that adds,
//! draws and then searches a table that could hold such numbers must have had its rows to itself since
//! the draw. If the search is foreseen, it upgrades its escrow locks before it draws. Otherwise it does
//! so before it answers, and aborts if it has shared one of them. The same goes for one that takes its
//! position from another row, by key; see [`Lookups`]. For times in place of numbers, see [`super::clock`].
//!
//! For a while afterwards an addition to such a row takes an exclusive lock at once, so that a retry
//! neither aborts again nor deadlocks with another upgrade.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};
use shardline_store::{Lookups, PlannedLookups};
use smallvec::SmallVec;

use super::clock::Readings;
use super::new_locks::Review;
use super::turns::Turns;
use crate::ids::{AttemptId, Key};
use crate::locks::Target;
use crate::message::Op;
use crate::{Abort, Mode, Txn};

const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const MOST_REMEMBERED: usize = 1024;

/// A partition's rows whose escrow locks have lately been upgraded, and when each was last needed so.
#[derive(Default)]
pub(crate) struct UpgradedKeys(FxHashMap<Key, Time>);

impl UpgradedKeys {
    pub fn contains(&self, key: &Key, now: Time) -> bool {
        self.0.get(key).is_some_and(|&at| now - at < REMEMBERED_FOR)
    }

    pub(super) fn note(&mut self, key: &Key, was_escrow: bool, now: Time) {
        if let Some(at) = self.0.get_mut(key) {
            *at = now;
        } else if was_escrow {
            if self.0.len() >= MOST_REMEMBERED {
                let mut times = Vec::from_iter(self.0.values().copied());
                let median = *times.select_nth_unstable(MOST_REMEMBERED / 2).1;
                self.0.retain(|_, at| *at > median);
            }
            self.0.insert(key.clone(), now);
        }
    }
}

/// It is sent as an `Op::Lock` of nothing, in a mode that no such op has otherwise. A release that does not
/// know the mode ignores that, so it needs no wait for the cluster version.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Upgrade {
    BeforeDraw,
    AfterDraw,
    /// Only as far as [`super::turns`].
    Turns,
    /// The same, for one that has just taken turns elsewhere, and can give those back.
    MoreTurns,
}

impl Upgrade {
    pub fn of(targets: &[Target], mode: Mode) -> Option<Upgrade> {
        let all = [Upgrade::BeforeDraw, Upgrade::AfterDraw, Upgrade::Turns, Upgrade::MoreTurns];
        all.into_iter().find(|it| targets.is_empty() && it.mode() == mode)
    }

    pub fn op(self, timeout: Option<Duration>) -> Op {
        Op::Lock(Vec::new(), self.mode(), timeout)
    }

    fn mode(self) -> Mode {
        match self {
            Upgrade::BeforeDraw => Mode::KeyShare,
            Upgrade::AfterDraw => Mode::Escrow,
            Upgrade::Turns => Mode::Exists,
            Upgrade::MoreTurns => Mode::Update,
        }
    }
}

/// The engine's ids of tables or sequences.
#[derive(Default)]
struct Ids(RefCell<SmallVec<[u32; 8]>>);

impl Ids {
    fn insert(&self, id: u32) {
        if !self.contains(id) {
            self.0.borrow_mut().push(id);
        }
    }

    fn contains(&self, id: u32) -> bool {
        self.0.borrow().iter().rev().any(|&it| it == id)
    }
}

/// An attempt's part. Like its locks and draws, it outlasts a rollback to a savepoint.
#[derive(Default)]
pub(super) struct Exclusion {
    may_add: Cell<bool>,
    is_foreseen: Cell<bool>,
    written: Ids,
    /// The sequences that it has drawn from under locks that it has yet to upgrade.
    drawn: Ids,
    /// What it has searched since, and whether one of those takes its numbers from such a sequence.
    searched: Ids,
    has_searched_numbered: Cell<bool>,
    lookups: RefCell<Lookups>,
    pub readings: Readings,
    pub turns: Turns,
    /// How many ops each participant had been given by its last upgrade.
    done: RefCell<FxHashMap<PartitionId, (AttemptId, u32)>>,
}

impl Txn {
    /// Says that the job may take escrow locks, here or in a job that it sends on.
    pub fn expect_additions(&self) {
        self.progress.exclusion.may_add.set(true);
        self.progress.exclusion.turns.expect_additions();
    }

    /// Says that the job may store a number in this table.
    pub fn expect_numbers_in(&self, table: u32) {
        self.progress.exclusion.written.insert(table);
    }

    /// Says that the job may draw a number, and then read the rows that others have numbered.
    pub fn expect_reads_after_draws(&self) {
        // Any spare numbers were taken without an upgrade.
        if !self.progress.exclusion.is_foreseen.replace(true) {
            self.note_observation();
        }
    }

    /// Before each statement, but not again for the functions that it calls.
    #[inline]
    pub fn expect_lookups(&self, planned: &PlannedLookups) {
        self.expect_readings(&planned.clock);
        let Exclusion { lookups, has_searched_numbered, .. } = &self.progress.exclusion;
        let mut lookups = lookups.borrow_mut();
        lookups.add_later(planned);
        if lookups.are_of_ledger() {
            has_searched_numbered.update(|has| has || self.has_drawn_in_escrow());
            self.expect_reads_after_draws();
        }
    }

    /// After an ordered draw.
    pub fn note_draw(&self, sequence: u32) {
        let Exclusion { may_add, is_foreseen, drawn, .. } = &self.progress.exclusion;
        if may_add.get() && !is_foreseen.get() {
            drawn.insert(sequence);
        }
    }

    /// Whether [`Txn::note_search`] must be called.
    pub fn has_drawn_in_escrow(&self) -> bool {
        !self.progress.exclusion.drawn.0.borrow().is_empty()
    }

    /// For a read that is not by a unique key. `uses` says whether a sequence numbers the table's rows.
    pub fn note_search(&self, table: u32, uses: impl Fn(u32) -> bool) {
        let Exclusion { drawn, searched, has_searched_numbered, .. } = &self.progress.exclusion;
        searched.insert(table);
        has_searched_numbered.update(|has| has || drawn.0.borrow().iter().any(|&it| uses(it)));
    }

    /// Before a job's answer, be that an error.
    pub async fn validate_searches(&self) -> Result<(), Abort> {
        let Exclusion { written, searched, has_searched_numbered, turns, .. } =
            &self.progress.exclusion;
        turns.end_job();
        if !has_searched_numbered.get()
            && !self.has_read_clock_in_escrow()
            && !searched.0.borrow().iter().any(|&it| written.contains(it))
        {
            return Ok(());
        }
        Box::pin(self.require_sole_adder()).await?;
        self.note_upgrade_for_readings();
        Ok(())
    }

    /// Upgrades its escrow locks, and aborts if it has shared one.
    pub(super) async fn require_sole_adder(&self) -> Result<(), Abort> {
        self.hold_earlier_locks().await?;
        // The attempt would outlive a timeout, and with it what the job has made of its search.
        let upgraded = self.upgrade_escrow_locks().await;
        upgraded.map_err(|why| if why == Abort::LockTimeout { Abort::Diverged } else { why })
    }

    pub(super) fn upgrades_before_draws(&self) -> bool {
        let Exclusion { may_add, is_foreseen, .. } = &self.progress.exclusion;
        may_add.get() && is_foreseen.get()
    }

    pub(crate) async fn upgrade_before_draw(&self) -> Result<(), Abort> {
        if self.upgrades_before_draws() { self.upgrade_escrow_locks().await } else { Ok(()) }
    }

    async fn upgrade_escrow_locks(&self) -> Result<(), Abort> {
        let Exclusion { drawn, searched, has_searched_numbered, done, .. } =
            &self.progress.exclusion;
        let is_late = self.has_drawn_in_escrow() || self.has_read_clock_in_escrow();
        if let Some(rerun) = &self.rerun {
            // A group takes no escrow locks, but the first run may have, and may have drawn under them.
            self.group().ok_or_else(|| self.leave_to_group())?;
            let may_have_shared = rerun.has_escrow_lock() || is_late && rerun.has_recalled.get();
            return if may_have_shared { Err(Abort::Diverged) } else { Ok(()) };
        }
        let due = self.with_attempt(|attempt, _| {
            let all = attempt.participants.iter().map(|(&partition, it)| (partition, it.ops));
            Vec::from_iter(
                all.filter(|&(it, ops)| done.borrow().get(&it) != Some(&(self.attempt, ops))),
            )
        })?;
        let partitions = self.here().into_iter().chain(due.iter().map(|it| it.0));
        let kind = if is_late { Upgrade::AfterDraw } else { Upgrade::BeforeDraw };
        let upgrade = |partition| self.do_op(partition, kind.op(self.lock_timeout()));
        let mut result = Ok(());
        // All are awaited, since the job may catch a timeout and go on.
        for call in Vec::from_iter(partitions.map(upgrade)) {
            result = result.and(call.done().await);
        }
        result?;
        done.borrow_mut().extend(due.into_iter().map(|(it, ops)| (it, (self.attempt, ops + 1))));
        drawn.0.take();
        searched.0.take();
        has_searched_numbered.set(false);
        Ok(())
    }

    pub(crate) async fn upgrade_escrow_here(
        &self,
        kind: Upgrade,
        timeout: Option<Duration>,
    ) -> Result<(), Abort> {
        if matches!(kind, Upgrade::Turns | Upgrade::MoreTurns) {
            return self.take_turns_here(timeout, kind == Upgrade::MoreTurns).await;
        }
        let schema = self.shared.state().engine.schema_space();
        let keys = self.with_primary(|primary, replication| {
            let mut keys = Vec::new();
            for (key, mode) in primary.rows_to_review(self.attempt, Review::Upgrade, schema) {
                let is_shared = mode.access() == Mode::Escrow;
                if is_shared || mode.is_exclusive() {
                    let is_due = is_shared || primary.locks.has_overlapped(self.attempt, &key);
                    primary.counters.upgraded.note(&key, is_due, replication.now());
                    keys.extend(is_due.then_some(key));
                }
            }
            keys
        })?;
        let require_alone = |key: &Key| {
            let has_overlapped =
                self.with_primary(|it, _| it.locks.has_overlapped(self.attempt, key))?;
            if has_overlapped && kind == Upgrade::AfterDraw { Err(Abort::Diverged) } else { Ok(()) }
        };
        keys.iter().try_for_each(require_alone)?;
        for key in &keys {
            self.lock(Target::Key(key.clone()), Mode::Update, timeout).await?;
            // An addition that was already queued may have been let in meanwhile.
            require_alone(key)?;
            self.with_primary(|primary, _| primary.locks.set_overlapped(self.attempt, key, false))?;
        }
        self.with_primary(|primary, _| primary.end_review(self.attempt, Review::Upgrade))
    }
}
