//! A member's additions at the agent, which need not have their row alone.
//!
//! Members that only add to a row and then draw meet at its *turn* (see `counter::turns`), so that is what
//! their queue holds. Each has an ordinary escrow lock on the row, and makes its claims in the lock table.
//! The group commits the sum of their deltas. So whoever else only adds never waits for a group, nor a group
//! for them.

use std::collections::BTreeMap;

use shardline_store::Rows;

use super::shared_by;
use crate::counter::turns::{is_turn, turn_of};
use crate::ids::{Key, Row};
use crate::last_agent::rerun::{Rerun, Shadow};
use crate::last_agent::speculation::Skipped;
use crate::locks::{Grant, IfBlocked, LockMode, Target};
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, Deltas, Writes};
use crate::{Abort, Claim, Engine, Mode, Txn};

pub(super) type Additions = Vec<(Key, Deltas)>;

/// What the members so far have added to each row.
#[derive(Default)]
pub(super) struct Sums(BTreeMap<Key, Deltas>);

impl Sums {
    pub fn add(&mut self, additions: Additions) {
        for (key, deltas) in additions {
            let sums = self.0.entry(key).or_default();
            for (column, delta) in deltas {
                match sums.iter_mut().find(|it| it.0 == column) {
                    Some((_, sum)) => *sum += delta,
                    None => sums.push((column, delta)),
                }
            }
        }
    }

    /// The rows that the next member's events report additions to, as they are before it.
    pub fn rows_before(&self, next: &Writes, rows: &Rows, engine: &dyn Engine) -> Vec<(Key, Row)> {
        let before = |key: &Key| {
            let so_far = Change::Add(self.0.get(key).cloned().unwrap_or_default());
            Some((key.clone(), so_far.applied_to(rows.get(key.space(), key.bytes()), engine)?))
        };
        next.published.iter().flatten().filter_map(before).collect()
    }

    pub fn write_into(self, writes: &mut Writes) {
        self.0.into_iter().for_each(|(key, deltas)| writes.set(key, Change::Add(deltas)));
    }
}

impl Shadow {
    /// For the agent's shadow: whether others may be adding to a row.
    fn shares(&self, key: &Key) -> bool {
        let target = Target::Key(key.clone());
        self.holds(&target, Mode::KeyShare) && !self.holds(&target, Mode::Shared)
    }

    /// For the agent's shadow. These must not be committed as whole rows.
    pub(super) fn take_additions(&mut self) -> Additions {
        let deltas = |key: &Key| Some((key.clone(), self.writes.deltas(key)?));
        let additions = Vec::from_iter(
            self.writes.added_to().filter(|key| self.shares(key)).filter_map(deltas),
        );
        additions.iter().for_each(|(key, _)| self.writes.discard(key));
        additions
    }
}

/// Of the rows that a member's first run has not locked, those that it is to share from the start. If it has
/// come for a hot turn, the other members may have escrow locks on them already.
pub(super) fn rows_to_share(skipped: &[Skipped]) -> impl Iterator<Item = &Target> {
    let has_hot_turn = skipped.iter().any(|it| it.is_hot && is_turn(it.target.start()));
    let added =
        skipped.iter().filter(move |it| has_hot_turn && !it.is_hot && it.mode == Mode::Escrow);
    added.map(|it| &it.target)
}

impl Txn {
    /// Whether this is a member's handle on the agent, where others may be adding to a row.
    pub(crate) fn shares_in_group(&self, key: &Key) -> bool {
        self.rerun.as_ref().is_some_and(|it| it.group.is_some() && it.agent == self.partition())
            && self.with_shadow(|it| it.shares(key)) == Ok(true)
    }

    /// [`Txn::claim`] on such a row.
    pub(crate) fn claim_in_group(&self, key: &Key, claims: &[Claim]) -> Option<()> {
        let deltas = self.with_shadow(|it| it.writes.deltas(key)).ok()??;
        let is_admitted = self.with_engine(|primary, node, engine| {
            let row = primary.rows(node).get(key.space(), key.bytes());
            primary.locks.claim(self.attempt, key, claims, |it| engine.counter(row?, it))
        });
        (is_admitted == Ok(true)).then_some(())?;
        let command = self.command();
        self.with_shadow(|it| it.writes.add(command, key.clone(), deltas, claims)).ok()
    }

    /// Whether a member has come with an escrow lock on a row, and its turn.
    pub(super) fn adds_in_turn(&self, key: &Key) -> Result<bool, Abort> {
        self.with_primary(|primary, _| {
            primary.locks.mode_of(self.attempt, key) == Some(LockMode::Escrow)
                && primary.locks.mode_of(self.attempt, turn_of(key).start()).is_some()
        })
    }

    /// Before a draw, for the rows that a member has come to share only as it ran. It waits for no turn, since
    /// the whole group would.
    pub(crate) fn take_turns_in_group(&self) -> Result<(), Abort> {
        let Some(Rerun { agent, group: Some(group), .. }) = self.rerun.as_deref() else {
            return Ok(());
        };
        let rows = self.with_primary(|Primary { locks, .. }, _| {
            let added = locks.held_by(self.attempt).filter(|it| it.1 == LockMode::Escrow);
            let lacks =
                |row: &&Target| locks.mode_of(self.attempt, turn_of(row.start()).start()).is_none();
            Vec::from_iter(added.map(|it| it.0).filter(lacks).cloned())
        })?;
        for row in rows {
            if !self.at(*agent).with_shadow(|it| it.holds(&row, Mode::Escrow))? {
                continue;
            }
            let (turn, mode) = (turn_of(row.start()), shared_by(group.holder, Mode::Exclusive));
            if self.request_lock(&turn, mode, IfBlocked::Refuse)? == Grant::Refused {
                return Err(Abort::Diverged);
            }
            group.note_late_lock(&turn, Mode::Exclusive);
        }
        Ok(())
    }
}
