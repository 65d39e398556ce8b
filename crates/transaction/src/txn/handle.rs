//! A job's handle on one row that it has locked. A lock that is free is had without a future, and its
//! row is read where it lies.

use std::time::Duration;

use shardline_store::{Probe, Rows, Space};

use super::source::RowSource;
use crate::coordinator::lock_turns::Newcomer;
use crate::ids::{AttemptId, Key};
use crate::locks::{Grant, IfBlocked, LockMode, Target, without_claims};
use crate::message::HotRows;
use crate::participant::branch::BranchState;
use crate::participant::bulk::ITEM_BYTES;
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, hold_alone};
use crate::{Abort, Claim, Mode, Row, Txn};

/// Good for the [`Txn`] that gave it, until its job ends. Its row, if there is one, is in memory.
#[derive(Clone)]
pub struct RowHandle {
    key: Key,
    /// What it was locked with.
    mode: Mode,
    /// The row, if it is a snapshot's.
    pinned: Option<Box<Option<Row>>>,
}

impl Primary {
    /// If the read is refused, it gives back a lock that `is_new`. A step that is run again may need
    /// another mode, and two that both upgraded would deadlock.
    #[inline(always)]
    fn note_locked_read(
        &mut self,
        attempt: AttemptId,
        target: &Target,
        is_new: bool,
    ) -> Result<(), Abort> {
        let noted = match target {
            Target::Key(key) => self.note_read(attempt, key, false).map(drop),
            Target::Range(range) => self.note_scan(attempt, range),
        };
        if noted.is_err() && is_new {
            let held = self.locks.targets_of(attempt).len();
            self.unlock_after(attempt, held - 1);
        }
        noted
    }
}

impl Txn {
    /// Locks a key, present or not, if that needs no wait and no file. On None, await `lock_row`.
    #[inline]
    pub fn try_lock_row(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> Result<Option<RowHandle>, Abort> {
        self.try_lock_row_for(space, key, (mode, false))
    }

    /// The same. An exclusive lock `inserts` if it is only for an insert, which fails if the key is there.
    #[inline]
    pub fn try_lock_row_for(
        &self,
        space: Space,
        key: &[u8],
        (mode, inserts): (Mode, bool),
    ) -> Result<Option<RowHandle>, Abort> {
        let target = Target::Key(Key::new(space, key));
        match (self.protect_if_free(&target, mode, inserts)?, target) {
            (true, Target::Key(key)) => Ok(Some(RowHandle { key, mode, pinned: None })),
            _ => Ok(None),
        }
    }

    pub fn lock_row(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> impl Future<Output = Result<RowHandle, Abort>> {
        self.lock_row_for(space, key, (mode, false))
    }

    /// See [`Txn::try_lock_row_for`].
    pub async fn lock_row_for(
        &self,
        space: Space,
        key: &[u8],
        (mode, inserts): (Mode, bool),
    ) -> Result<RowHandle, Abort> {
        self.run_deferred_here().await?;
        let mut row = RowHandle { key: Key::new(space, key), mode, pinned: None };
        let target = Target::Key(row.key.clone());
        match self.source(space, mode)? {
            RowSource::Snapshot(pin) => {
                let read = |rows: &Rows| rows.view(space).clone();
                let view = Box::pin(self.read_pin(&pin, target, read)).await?;
                row.pinned = Some(Box::new(match view.probe(key) {
                    Probe::Row(row) => Some(Row::from_slice(row)),
                    Probe::Absent => None,
                    Probe::InFiles(runs) => Box::pin(self.read_runs(runs, &row.key)).await?,
                }));
            }
            RowSource::Copy => self.protect(&target, mode, inserts).await?,
            RowSource::Primary => {
                self.protect(&target, mode, inserts).await?;
                // Its lock may let others write the row meanwhile.
                if self.warm(&row.key).await? {
                    self.with_primary(|it, _| it.note_locked_read(self.attempt, &target, false))??;
                }
            }
        }
        Ok(row)
    }

    /// Makes it safe to read a target: locks it, or notes that a last agent will.
    pub(super) async fn protect(
        &self,
        target: &Target,
        mut mode: Mode,
        inserts: bool,
    ) -> Result<(), Abort> {
        if self.is_shadow() {
            return self.require_in_shadow(target, mode, inserts);
        }
        let mut timeout = self.lock_timeout.get();
        if timeout == Some(Duration::ZERO) {
            Box::pin(self.require_free(target, mode)).await?;
        }
        let (asked, newcomer, mut turn) = (mode, self.needs_turn_at(target, mode), None);
        if let Some(newcomer) = newcomer {
            // It may be able to speculate, and then needs no lock.
            if newcomer == Newcomer::Other
                && self.try_protect(target, (&mut mode, inserts), IfBlocked::Refuse)?
            {
                return Ok(());
            }
            turn = Box::pin(self.take_turn_at((target.start(), newcomer), &mut timeout)).await?;
        }
        let count = |primary: &Primary| primary.locks.targets_of(self.attempt).len();
        while !self.try_protect(target, (&mut mode, inserts), IfBlocked::Queue)? {
            let held = self.with_primary(|primary, _| count(primary))?;
            // Last agents' runs that each waited by themselves would each start a group of their own.
            let leaves = |primary: &Primary, attempt| match self.rerun {
                Some(_) => primary.groups.have(target.start()),
                None => {
                    primary.had_better_speculate(attempt)
                        || asked == Mode::Escrow && primary.had_better_add_in_escrow(attempt)
                }
            };
            let wait = async |left| self.wait_for_lock(left, leaves).await;
            let granted = Box::pin(self.within_limit(target, timeout, wait)).await;
            if matches!(granted, Ok(true) | Err(Abort::Deadlock)) {
                self.note_movement_at(target.start());
            }
            if granted? {
                let earns = newcomer == Some(Newcomer::Block);
                turn.iter_mut()
                    .for_each(|it| (it.has_succeeded, it.has_finished_at_once) = (true, earns));
                return self.with_primary(|it, _| {
                    it.note_locked_read(self.attempt, target, count(it) > held)
                })?;
            } else if self.rerun.is_some() {
                return Err(self.leave_to_group());
            }
            mode = asked;
        }
        Ok(())
    }

    /// The same without a wait. Returns whether it has.
    fn protect_if_free(
        &self,
        target: &Target,
        mut mode: Mode,
        inserts: bool,
    ) -> Result<bool, Abort> {
        if self.has_deferred_here()? {
            Ok(false)
        } else if self.is_shadow() {
            self.require_in_shadow(target, mode, inserts).map(|()| true)
        } else {
            Ok(self.lock_timeout.get() != Some(Duration::ZERO)
                && self.try_protect(target, (&mut mode, inserts), IfBlocked::Refuse)?)
        }
    }

    fn require_in_shadow(&self, target: &Target, mode: Mode, inserts: bool) -> Result<(), Abort> {
        let schema = (&*self.shared.state().engine.clone(), &*self.catalog);
        match self.with_shadow(|it| it.protects((target, mode), inserts, schema))? {
            true => Ok(()),
            false => self.extend_shadow(target, mode),
        }
    }

    #[inline(always)]
    fn try_protect(
        &self,
        target: &Target,
        (mode, inserts): (&mut Mode, bool),
        if_blocked: IfBlocked,
    ) -> Result<bool, Abort> {
        let protected = self.with_engine(|primary, node, engine| {
            let (branch, mut grant) = (&primary.branches[&self.attempt], Grant::Again);
            let (hot_rows, may_have_drawn) = (branch.policy.hot_rows, branch.rare().is_some());
            let is_pinned = matches!(branch.state, BranchState::Snapshot(_))
                || branch.input_pin(target.start().space(), *mode).is_some();
            if is_pinned && if_blocked == IfBlocked::Refuse {
                return Ok(false);
            }
            let is_speculative = branch.is_speculative();
            let mut may_speculate = is_speculative || primary.hot_keys.has_any();
            if *mode == Mode::Escrow
                && !is_speculative
                && (may_speculate || hot_rows == HotRows::SpeculateWithoutEscrow)
            {
                may_speculate &=
                    primary.may_speculate_on_addition(node, hot_rows, target.start())?;
            }
            let timeout = || self.lock_timeout.get();
            if !(may_speculate
                && primary.speculates(node, self.attempt, target, *mode, timeout())?)
            {
                if hot_rows == HotRows::SpeculateWithoutEscrow
                    || *mode == Mode::Escrow
                        && (primary.counters.upgraded.contains(target.start(), node.now())
                            || self.rerun.as_ref().is_some_and(|it| it.adds_alone.get()))
                {
                    *mode = without_claims(*mode);
                }
                if may_have_drawn {
                    primary.branch(self.attempt).make_rare().new_locks.note(target, *mode);
                    primary.note_use_after_turn(self.attempt, target.start(), *mode, node.now());
                }
                let passes_shares = !primary.shares.ranges.is_empty()
                    && *mode == Mode::Exclusive
                    && primary.passes_shares(node, self.attempt, target, inserts);
                grant = primary.request_lock(
                    (node, engine),
                    self.attempt,
                    target,
                    if passes_shares { LockMode::Entry } else { (*mode).into() },
                    if_blocked,
                )?;
            }
            match grant {
                Grant::Queued | Grant::Refused => Ok(false),
                _ => {
                    primary.note_locked_read(self.attempt, target, grant != Grant::Again)?;
                    Ok(if_blocked == IfBlocked::Queue || primary.is_resident(node, target.start()))
                }
            }
        });
        // A snapshot's branch need not be at a primary.
        protected.unwrap_or_else(|lost| {
            if if_blocked == IfBlocked::Refuse { Ok(false) } else { Err(lost) }
        })
    }

    /// Shows a row with this transaction's own writes. Under `Escrow` or `KeyShare` its counters may
    /// be changing: rely on one only by a claim, and lock it again after any wait.
    /// `see` must neither use the transaction nor panic.
    #[inline]
    pub fn read_row<T>(
        &self,
        row: &RowHandle,
        see: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Abort> {
        if self.group().is_some() {
            self.note_late_read(&row.key);
        }
        match &row.pinned {
            Some(row) => Ok(see(row.as_deref())),
            None => {
                self.with_rows(|it, rows, engine| see(it.view(rows, &row.key, engine).as_deref()))
            }
        }
    }

    /// For a row that is locked exclusively.
    #[track_caller]
    pub fn put_row(&self, row: &RowHandle, bytes: &[u8]) {
        self.write(&row.key, Some(bytes), Some(row.mode));
    }

    #[track_caller]
    pub fn delete_row(&self, row: &RowHandle) {
        self.write(&row.key, None, Some(row.mode));
    }

    /// See [`Txn::claim`].
    pub fn claim_row(&self, row: &RowHandle, claims: &[Claim]) -> bool {
        self.claim_key(&row.key, claims)
    }

    /// `held` is a mode in which the key is known to have been locked.
    #[track_caller]
    pub(super) fn write(&self, key: &Key, row: Option<&[u8]>, held: Option<Mode>) {
        let command = self.command();
        let change = || row.map_or(Change::Delete, |row| Change::Put(Row::from_slice(row)));

        let needed = |rows: Option<&Rows>| {
            let inserts =
                rows.is_some_and(|it| it.view(key.space()).probe(key.bytes()) == Probe::Absent);
            if row.is_none() || inserts { Mode::Exclusive } else { Mode::Update }
        };
        let is_locked = match self.is_shadow() {
            true => self.with_shadow(|shadow| {
                let is_locked = shadow.holds(&Target::Key(key.clone()), needed(Some(&shadow.rows)));
                is_locked.then(|| shadow.writes.set_by(command, key.clone(), change()))
            }),
            false => self.with_primary(|primary, node| {
                // To tell an insert from an update takes a lookup, so only checked builds do.
                let mode = needed(cfg!(debug_assertions).then(|| primary.rows(node)));
                let is_known = !cfg!(debug_assertions)
                    && held.is_some_and(|it| it == mode || it == Mode::Exclusive);
                let is_locked = is_known
                    || primary.locks.holds(self.attempt, key, mode.into())
                    || primary.locks.mode_of(self.attempt, key) == Some(LockMode::Entry);
                let branch = primary.branch(self.attempt);
                (is_locked || branch.is_speculative())
                    .then(|| branch.writes.set_by(command, key.clone(), change()))
            }),
        };
        // If the branch is gone, the job hears of it at its next read or at its commit. A panic here is the
        // caller's, and nothing has been changed, so it fails only the statement.
        assert!(!matches!(is_locked, Ok(None)), "a write needs its lock");
    }

    pub(super) fn claim_key(&self, key: &Key, claims: &[Claim]) -> bool {
        let command = self.command();
        if self.is_shadow() {
            if self.shares_in_group(key) {
                return self.claim_in_group(key, claims).is_some();
            }
            let engine = &*self.shared.state().engine;
            return self.with_shadow(|it| it.claim(command, key.clone(), claims, engine))
                == Ok(Some(()));
        }
        let admitted = self.with_engine(|primary, replication, engine| {
            let rows = primary.rows(replication);
            let branch = primary.branches.get_mut(&self.attempt)?;
            branch.input_pin(key.space(), Mode::Exclusive).is_none().then_some(())?;
            branch.writes.have_room_for_claims(replication.config()).then_some(())?;
            let (row, deltas) = (branch.writes.base(rows, key)?, branch.writes.deltas(key)?);
            let holds = match branch.is_speculative() {
                true => hold_alone(row, &deltas, claims, engine),
                false => {
                    primary.locks.claim(self.attempt, key, claims, |it| engine.counter(row, it))
                }
            };
            holds.then_some(())?;
            let adds = claims.iter().any(|claim| claim.delta != 0);
            let bytes =
                claims.len() * ITEM_BYTES + if adds { key.bytes().len() + row.len() } else { 0 };
            let is_unlocked = branch.is_speculative() && adds;
            if is_unlocked && branch.writes.found.iter().all(|(found, _)| found != key) {
                let row = Row::from_slice(row);
                branch.writes.found.push((key.clone(), row));
            }
            branch.writes.claimed_bytes += bytes;
            branch.writes.add(command, key.clone(), deltas, claims);
            Some(())
        });
        let admitted = matches!(admitted, Ok(Some(())));
        self.shared.state().replication.count(if admitted {
            "claim_admitted"
        } else {
            "claim_refused"
        });
        admitted
    }
}
