//! The rows that a group's members run on.
//!
//! A member has a [`Shadow`] of every partition that it uses, the agent's included. A row is copied into
//! that when the job locks it: from the writes of the members ahead, or else from what is committed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use shardline_replication::{PartitionId, Time};
use shardline_store::Batch;

use super::numbers::Numbers;
use super::{is_plain_read, shared_by};
use crate::feed::Timestamp;
use crate::ids::{Key, Row};
use crate::last_agent::MOST_LOCKS;
use crate::last_agent::rerun::{Rerun, Shadow};
use crate::locks::{Borrower, Grant, IfBlocked, LockMode, Target, join, without_claims};
use crate::timeouts::yielding_limit;
use crate::{Abort, CatalogVersion, Mode, Txn};

pub(super) type Place = (PartitionId, Key);

/// What the runs of one group share.
pub(crate) struct Common {
    pub(super) holder: Borrower,
    /// The agent's clock before the group's first draw.
    pub(super) began: Timestamp,
    /// What the members so far would leave in the rows that they have written.
    pub(super) written: RefCell<BTreeMap<Place, Option<Row>>>,
    /// The rows elsewhere that it has locked before any run.
    pub(super) locked: BTreeMap<Place, (Mode, Option<Row>)>,
    /// What its members have locked at the agent only as they ran.
    pub(super) held_here: RefCell<Vec<(Target, Mode)>>,
    pub(super) numbers: RefCell<Numbers>,
    /// When the present run began, or last had a draw answered.
    pub(super) running_since: Cell<Time>,
}

/// A key in another partition that a run has used, and its first run has not locked.
#[derive(Clone)]
pub(crate) struct LateKey {
    pub key: Key,
    pub mode: Mode,
    /// Whether the run counts only if it is absent, since the group has yet to lock it in this mode.
    pub is_assumed: bool,
    /// An index entry is deleted without being read, so then no assumption matters.
    pub is_read: bool,
    pub follows_draw: bool,
}

fn set(batch: &mut Batch, key: &Key, row: Option<&[u8]>) {
    match row {
        Some(row) => batch.put(key.space(), key.bytes(), row),
        None => batch.delete(key.space(), key.bytes()),
    }
}

impl Common {
    /// Adds to a batch what earlier members have written within a target. Returns whether there was any.
    fn copy_written(&self, partition: PartitionId, target: &Target, batch: &mut Batch) -> bool {
        let (written, mut has_any) = (self.written.borrow(), false);
        let following = written.range((partition, target.start().clone())..);
        for ((_, key), row) in
            following.take_while(|(it, _)| it.0 == partition && target.contains(&it.1))
        {
            set(batch, key, row.as_deref());
            has_any = true;
        }
        has_any
    }

    /// Shows a member what earlier ones have written to the rows that it has borrowed.
    pub(super) fn update_lent_rows(&self, shadow: &mut Shadow) {
        let mut batch = Batch::new();
        for key in shadow.lent_keys() {
            self.copy_written(shadow.partition, &Target::Key(key.clone()), &mut batch);
        }
        shadow.rows.apply(batch.as_bytes());
    }

    /// For a lock that a member has taken only as it ran. Its last holder may have drawn after the group did.
    /// If it is no news, any numbers from before the lock are spoilt already.
    pub(super) fn note_late_lock(&self, target: &Target, mode: Mode) {
        let held = &mut *self.held_here.borrow_mut();
        let is_news = !held.iter().any(|(it, how)| it.covers(target) && join(*how, mode) == *how);
        // The queue's mode keeps out every other reader and writer.
        let is_ordinary = is_plain_read(target, mode) || mode == Mode::Escrow;
        if is_news {
            held.push((target.clone(), if is_ordinary { mode } else { Mode::Exclusive }));
            self.numbers.borrow_mut().spoil();
        }
    }

    /// A stronger mode never changes what the run has been shown, since its additions rest on that. If the
    /// group has locked the row ahead in too weak a mode, the run is wrong, and the next group knows better.
    fn add_late_key(&self, shadow: &mut Shadow, key: &Key, mode: Mode) -> Result<(), Abort> {
        let (target, mut batch) = (Target::Key(key.clone()), Batch::new());
        let place = shadow.late.iter().position(|it| it.key == *key).unwrap_or_else(|| {
            let follows_draw = self.numbers.borrow().has_run_drawn;
            let (key, is_assumed, is_read) = (key.clone(), false, false);
            shadow.late.push(LateKey { key, mode, is_assumed, is_read, follows_draw });
            shadow.late.len() - 1
        });
        let late = &mut shadow.late[place];
        late.mode = join(late.mode, mode);
        let mode = late.mode;
        if !self.copy_written(shadow.partition, &target, &mut batch) {
            let locked = self.locked.get(&(shadow.partition, key.clone()));
            let row = locked.and_then(|(_, row)| row.as_deref());
            late.is_assumed = locked.is_none_or(|(held, _)| join(*held, mode) != *held);
            late.is_read |= row.is_some();
            set(&mut batch, key, row);
        }
        shadow.add_lock(target, mode, &batch)
    }
}

impl Txn {
    pub(crate) fn group(&self) -> Option<&Common> {
        self.rerun.as_ref()?.group.as_deref()
    }

    /// In a run by itself: ends that, so that the job is run in a group.
    pub(crate) fn leave_to_group(&self) -> Abort {
        self.rerun.iter().for_each(|it| it.needs_group.set(true));
        Abort::Diverged
    }

    /// For a lock that this job's shadow lacks.
    #[cold]
    pub(crate) fn extend_shadow(&self, target: &Target, mode: Mode) -> Result<(), Abort> {
        let Some(Rerun { agent, group, .. }) = self.rerun.as_deref() else {
            return Err(Abort::Diverged);
        };
        let (asked, mode) = (mode, without_claims(mode));
        let key = match (target, group) {
            (_, Some(group)) if self.partition() == *agent => {
                return self.lock_at_agent(group, target, asked);
            }
            (Target::Range(_), _) => return Err(Abort::Diverged),
            (Target::Key(key), _) => key,
        };
        // The group's lock would wait for the member's own.
        if self.with_shadow(|it| it.has_voted_for(key)) == Ok(true) {
            return Err(Abort::Diverged);
        }
        let Some(group) = group else { return Err(self.leave_to_group()) };
        let has_room = |it: &Shadow| it.late.len() < MOST_LOCKS;
        self.with_shadow(|it| has_room(it).then(|| group.add_late_key(it, key, mode)))?
            .ok_or(Abort::Diverged)?
    }

    /// It does not wait, since the whole group would.
    fn lock_at_agent(&self, group: &Common, target: &Target, asked: Mode) -> Result<(), Abort> {
        let may_share = matches!(target, Target::Key(_)) && asked != without_claims(asked);
        let mut mode = match may_share && self.adds_in_turn(target.start())? {
            true => asked,
            false => without_claims(asked),
        };
        let allows = |(held, how): (&Target, LockMode)| {
            held.covers(target) && join(how.access(), mode) == how.access()
        };
        let was_held = self.with_primary(|it, _| it.locks.held_by(self.attempt).any(allows))?;
        let takes =
            |mode| Ok(self.request_lock(target, mode, IfBlocked::Refuse)? != Grant::Refused);
        if !(was_held
            || is_plain_read(target, mode) && takes(mode.into())?
            || takes(shared_by(group.holder, mode))?)
        {
            // Others may be adding to it.
            (may_share && asked == Mode::Escrow && takes(LockMode::Escrow)?)
                .then_some(())
                .ok_or(Abort::Diverged)?;
            mode = asked;
        }
        let (mut batch, is_unused) = self.with_primary(|primary, node| {
            let is_range = matches!(target, Target::Range(_));
            primary.note_read(self.attempt, target.start(), is_range)?;
            let mut batch = Batch::new();
            let is_small = primary.locks.targets_of(self.attempt).len() <= 2 * MOST_LOCKS;
            primary
                .copy_rows(node, target, &mut batch)
                .filter(|()| is_small)
                .ok_or(Abort::Diverged)?;
            let is_unused = !is_range
                && batch.is_empty()
                && !primary.deletions.has_any_since(target.start(), group.began);
            Ok((batch, is_unused))
        })??;
        if !was_held && !is_unused {
            group.note_late_lock(target, mode);
        }
        group.copy_written(self.partition(), target, &mut batch);
        self.with_shadow(|it| it.add_lock(target.clone(), mode, &batch))?
    }

    /// For reference rows that no shadow has locked. A lock in any partition will do, so a member takes it
    /// at the agent. Returns the version of the catalog there.
    pub(crate) fn lock_reference_at_agent(
        &self,
        target: &Target,
        mode: Mode,
    ) -> Result<CatalogVersion, Abort> {
        let group = self.group().ok_or_else(|| self.leave_to_group())?;
        if self.request_lock(target, mode.into(), IfBlocked::Refuse)? == Grant::Refused {
            return Err(Abort::Diverged);
        }
        self.with_primary(|primary, _| {
            let planned_for =
                primary.note_read(self.attempt, target.start(), false)?.plan.sequence();
            if primary.catalog.version.sequence > planned_for {
                group.numbers.borrow_mut().spoil();
            }
            Ok(primary.catalog.version)
        })?
    }

    #[cold]
    pub(crate) fn note_late_read(&self, key: &Key) {
        _ = self.with_shadow(|shadow| {
            shadow.late.iter_mut().filter(|it| it.key == *key).for_each(|it| it.is_read = true);
        });
    }

    /// A run on a wrong assumption may loop for ever.
    pub(crate) fn check_run_in_group(&self) -> Result<(), Abort> {
        let replication = &self.shared.state().replication;
        let is_long =
            |it: &Common| replication.now() - it.running_since.get() > yielding_limit(replication);
        if self.group().is_some_and(is_long) { Err(Abort::Diverged) } else { Ok(()) }
    }
}
