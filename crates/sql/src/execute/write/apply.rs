//! The general way to apply a [`RowPlan`](crate::plan::RowPlan)'s effects: to any number of rows, wherever their keys are.
//!
//! Each effect adds its edits for the whole batch, and they are all sent together. An effect removes
//! the old keys before it adds the new ones, so keys need be unique only at the end of the batch.

use shardline_transaction::Mode;
use shardline_value::Value;

use super::Change;
use super::emit::{Target, emit};
use crate::cache::Relation;
use crate::catalog::{ForeignKey, Index, Oid};
use crate::execute::event::Cause;
use crate::execute::remote::access::{Access, Answer, Place, ROWS_AN_ACCESS, Spot, Verb};
use crate::execute::{Flow, Frame, ITEM_STEPS, Row, Run, breathe};
use crate::plan::{Credit, Due, RowEffect};

/// Why rows are written.
#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    Statement,
    /// They are deleted because an update takes them to another partition of their table.
    Move,
    /// They fill a table's new copy, whose exclusion constraints are checked once it is whole.
    Rewrite,
    /// They are stored already, and only this new index or foreign key has yet to see them.
    Backfill(Oid),
}

/// A resend is a duplicate from its first row on, and each of these costs a round trip.
const MOST_KEYS_CHECKED_EARLY: usize = 16;

/// The edits that have yet to be sent.
struct Pending<'a> {
    relation: &'a Relation,
    accesses: Vec<(Place, Access)>,
    /// For each access: the effect that it is for, and the position of its change.
    purposes: Vec<(&'a RowEffect, usize)>,
    /// Each key is encoded here first.
    bytes: Vec<u8>,
}

impl<'a> Pending<'a> {
    fn push(&mut self, access: (Place, Access), purpose: (&'a RowEffect, usize)) {
        self.accesses.push(access);
        self.purposes.push(purpose);
    }
}

/// Makes an edit's verb from what is to be stored.
type MakeVerb = fn(Vec<u8>) -> Verb;

impl Run {
    /// For rows that are complete and have passed their checks.
    pub async fn apply_effects(
        &self,
        frame: &Frame<'_>,
        table: Oid,
        changes: &[Change<'_>],
        credit: &Credit,
        mode: WriteMode,
    ) -> Flow<()> {
        // A function of this statement may have changed a table that refers to this one, or its parent.
        let plan = self.row_plan(frame, table)?;
        let (relation, table) = (&*plan.relation, &plan.relation.table);
        let (is_replica, is_sweep) = {
            let settings = &self.session.assigned().current;
            (settings.is_replica, settings.is_sweep)
        };
        let is_expiry = is_sweep && mode != WriteMode::Move;
        let is_backfill = matches!(mode, WriteMode::Backfill(_));
        let insert = |change: &Change| -> MakeVerb {
            if change.old.is_some() || is_sweep { Verb::Reinsert } else { Verb::Insert }
        };
        let mut pending = Pending {
            relation,
            accesses: Vec::with_capacity(plan.effects.len()),
            purposes: Vec::with_capacity(plan.effects.len()),
            bytes: self.engine.pool().bytes(),
        };
        for listed in &*plan.effects {
            let effect = &listed.what;
            // A big batch may have no change that an effect is about, so looking counts as work.
            let all = changes.iter().inspect(|_| shardline_fiber::step(ITEM_STEPS));
            let is_concerned = match mode {
                WriteMode::Backfill(object) => is_filled_by(relation, effect, object),
                _ => all.clone().any(|it| listed.is_for(it.kind())),
            };
            if !is_concerned {
                continue;
            } else if effect.follows_edits() {
                self.carry_out(&mut pending, changes, credit).await?;
            }
            let due = all.enumerate().filter(|it| is_backfill || it.1.calls_for(listed));
            let old_rows = due.clone().filter_map(|(at, it)| Some((at, it.old?)));
            let new_rows = due.clone().filter_map(|(at, it)| Some((at, it.new?)));
            match effect {
                RowEffect::StaleRows => {
                    Box::pin(self.check_stale_rows(frame, relation, changes, false)).await?
                }
                RowEffect::Vacate => {
                    self.add_edits(&mut pending, effect, old_rows, |_| |_| Verb::Delete).await?
                }
                RowEffect::Row => {
                    let verb = |at: usize| match &changes[at] {
                        change if change.alters(&table.key) => insert(change),
                        _ => Verb::Put,
                    };
                    self.add_edits(&mut pending, effect, new_rows, verb).await?
                }
                RowEffect::Entry { index, .. } => {
                    let index = &table.indexes[*index];
                    // In an index that is being built, the entry may be that of a duplicate.
                    let remove: MakeVerb =
                        if index.is_valid { |_| Verb::Delete } else { Verb::DeleteIf };
                    self.add_edits(&mut pending, effect, old_rows, |_| remove).await?;
                    // Writers may be ahead of a build, and release 0.2 may have left an entry behind.
                    let may_be_there =
                        if is_backfill { !index.is_valid } else { relation.is_outdated(index) };
                    let add =
                        |at: usize| if may_be_there { Verb::Ensure } else { insert(&changes[at]) };
                    self.add_edits(&mut pending, effect, new_rows, add).await?
                }
                RowEffect::Alone { index } => {
                    let index = &table.indexes[*index];
                    for (at, new) in new_rows {
                        if !index.columns.iter().any(|&column| new[column].is_null()) {
                            let probe = self.entries_like(relation, index, new).access(Verb::Alone);
                            pending.push(probe, (effect, at));
                        }
                        breathe!(self, ROWS_AN_ACCESS);
                    }
                }
                RowEffect::Terms { index } => {
                    let index = &table.indexes[*index];
                    Box::pin(self.add_terms(&mut pending, (effect, index), due)).await?
                }
                RowEffect::Parent { .. } | RowEffect::Children(_) if is_replica && !is_backfill => {
                }
                RowEffect::Parent { lookup: Some(_), .. } => {
                    let require: MakeVerb = |_| Verb::Require(Mode::Exists);
                    self.add_edits(&mut pending, effect, new_rows, |_| require).await?
                }
                RowEffect::Parent { key, lookup: None, .. } => {
                    let key = &table.foreign_keys[*key];
                    Box::pin(self.find_parents(&mut pending, (effect, key), new_rows)).await?
                }
                RowEffect::Publish if due.clone().next().is_none() => {}
                RowEffect::Publish => {
                    let as_expiry = is_expiry
                        || mode != WriteMode::Move && self.deletes_as_expiry(relation, changes)?;
                    let events = Box::pin(self.events_for(relation, changes, as_expiry)).await?;
                    events.into_iter().for_each(|event| pending.push(event, (effect, 0)));
                }
                RowEffect::Delivery if is_expiry => {
                    Box::pin(self.check_delivered(relation, changes)).await?
                }
                RowEffect::Delivery => {}
                RowEffect::Children(key) => self.queue_lost_parents(table.id, key, changes)?,
                RowEffect::Exclusion { .. } if mode == WriteMode::Rewrite => {}
                RowEffect::Exclusion { index } => {
                    for (_, new) in new_rows {
                        let (index, row) =
                            (table.indexes[*index].id, new[..relation.width()].to_vec());
                        self.queue(table.id, Cause::Exclusion { index, row });
                    }
                }
            }
        }
        self.carry_out(&mut pending, changes, credit).await?;
        self.engine.pool().keep_bytes(pending.bytes);
        Ok(())
    }

    /// Gives a new index its entries for some rows, or checks them against a new foreign key.
    pub async fn backfill(&self, table: Oid, object: Oid, rows: &[Row]) -> Flow<()> {
        let (frame, changes) =
            (self.frame(Vec::new()), Vec::from_iter(rows.iter().map(Change::insert)));
        self.apply_effects(&frame, table, &changes, &Credit::none(), WriteMode::Backfill(object))
            .await
    }

    /// For an effect that is about one key of each row.
    async fn add_edits<'a>(
        &self,
        pending: &mut Pending<'a>,
        effect: &'a RowEffect,
        rows: impl Iterator<Item = (usize, &[Value])>,
        verb: impl Fn(usize) -> MakeVerb,
    ) -> Flow<()> {
        for (at, row) in rows {
            let bytes = &mut pending.bytes;
            bytes.clear();
            if let Some(Target { place, space, key, value, .. }) =
                emit(&self.map, (pending.relation, effect), row, None, bytes)
            {
                if let RowEffect::Row = effect {
                    self.check_size(bytes.len())?;
                }
                let (key, verb) = (bytes[key].to_vec(), verb(at)(bytes[value].to_vec()));
                pending.push((place, Access { space, key, verb }), (effect, at));
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        Ok(())
    }

    /// Touches only the entries of the terms that a row gains or loses.
    async fn add_terms<'a, 'c>(
        &self,
        pending: &mut Pending<'a>,
        (effect, index): (&'a RowEffect, &Index),
        changes: impl Iterator<Item = (usize, &'c Change<'c>)> + Clone,
    ) -> Flow<()> {
        let (relation, space) = (pending.relation, index.space.expect("it is not the table's key"));
        // One row may take the key that another gives up.
        for adds in [false, true] {
            for (at, &Change { old, new }) in changes.clone() {
                let (Some(row), other) = (if adds { (new, old) } else { (old, new) }) else {
                    continue;
                };
                let kept = other.map(|it| relation.inverted_keys(index, it)).transpose()?;
                let Spot { place, key: row_key, .. } = Spot::of_row(self, relation, row);
                for key in relation.inverted_keys(index, row)? {
                    if kept.as_ref().is_none_or(|it| !it.contains(&key)) {
                        let verb = if adds { Verb::Ensure(row_key.clone()) } else { Verb::Delete };
                        pending.push(Spot { place, space, key }.access(verb), (effect, at));
                    }
                    breathe!(self, ROWS_AN_ACCESS);
                }
            }
        }
        Ok(())
    }

    /// For a foreign key whose parent is partitioned or outdated, or that is `MATCH FULL`.
    async fn find_parents<'a>(
        &self,
        pending: &mut Pending<'a>,
        (effect, key): (&'a RowEffect, &ForeignKey),
        rows: impl Iterator<Item = (usize, &[Value])>,
    ) -> Flow<()> {
        let (child, parent) = (pending.relation, self.view.unscoped().relation(key.parent)?);
        for (at, new) in rows {
            self.check_match(child, key, new)?;
            let values = key.columns.iter().map(|&column| new[column].clone());
            if let Some((spot, verb)) = self.parent_probe(&parent, key, values)? {
                if !parent.outdated.is_empty()
                    && Box::pin(self.is_left_behind(&parent, &spot)).await?
                {
                    self.miss_parent(child, key, new)?;
                } else {
                    pending.push(spot.access(verb), (effect, at));
                }
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        Ok(())
    }

    /// Sends the pending edits, and reports those that fail as their effects' errors.
    async fn carry_out(
        &self,
        pending: &mut Pending<'_>,
        changes: &[Change<'_>],
        credit: &Credit,
    ) -> Flow<()> {
        if pending.accesses.is_empty() {
            return Ok(());
        }
        let (relation, table) = (pending.relation, &pending.relation.table);
        // To a client that resends a payment, any error but that of the duplicate says that it has not
        // paid. So edits that do not fit are made too, and fail only if they are no duplicates.
        let was_overdrawn = self.writes.is_overdrawn.get();
        let grow = |_| self.grow_by_keys(&pending.accesses, &self.writes.freed).err();
        let over_limit = self.max_size().and_then(grow);
        let credit = if over_limit.is_some() { &Credit::none() } else { credit };
        let purposes = std::mem::take(&mut pending.purposes);
        let (mut failures, no_room) =
            self.apply(std::mem::take(&mut pending.accesses), credit).await?;
        let no_room = over_limit.or(no_room);
        if no_room.is_some() {
            // A parent may have been among the rows that were refused.
            failures.retain(|&it| !matches!(purposes[it].0, RowEffect::Parent { .. }));
        }
        let duplicate = |row, index| {
            self.writes.is_overdrawn.set(was_overdrawn);
            Err(self.duplicate(relation, row, index).into())
        };
        // PostgreSQL writes each row with all its entries, and checks foreign keys after the last.
        failures.sort_by_key(|&it| match purposes[it] {
            (RowEffect::Parent { .. }, _) => usize::MAX,
            (_, at) => at,
        });
        for (effect, at) in failures.into_iter().map(|it| purposes[it]) {
            let row = changes[at].new.expect("only a new row's edits can fail");
            match *effect {
                RowEffect::Row => return duplicate(row, None),
                RowEffect::Entry { index, .. }
                | RowEffect::Alone { index }
                | RowEffect::Terms { index } => {
                    let index = &table.indexes[index];
                    if relation.is_outdated(index)
                        && Box::pin(self.reclaim_key(relation, index, row)).await?
                    {
                        continue;
                    } else if !(matches!(effect, RowEffect::Alone { .. }) && self.has_snapshot()) {
                        return duplicate(row, Some(index));
                    }
                    let row = row[..relation.width()].to_vec();
                    self.queue(table.id, Cause::Duplicate { index: index.id, row });
                }
                RowEffect::Parent { key, .. } => {
                    self.miss_parent(relation, &table.foreign_keys[key], row)?
                }
                RowEffect::StaleRows
                | RowEffect::Vacate
                | RowEffect::Publish
                | RowEffect::Delivery
                | RowEffect::Children(_)
                | RowEffect::Exclusion { .. } => unreachable!("it has no edit that can fail"),
            }
        }
        let Some(error) = no_room else { return Ok(()) };
        // The statement ends here, so a key that would be checked later must be checked now.
        let later = purposes.iter().filter_map(|&(effect, at)| match (effect, &changes[at]) {
            (&RowEffect::Alone { index }, &Change { old: None, new: Some(row) }) => {
                Some((&table.indexes[index], row))
            }
            _ => None,
        });
        for (index, row) in later.take(MOST_KEYS_CHECKED_EARLY) {
            if Box::pin(self.is_key_taken(relation, index, row)).await? {
                return duplicate(row, Some(index));
            }
        }
        Err(error.into())
    }

    /// For a new row of a statement that is about to fail, whose own entry may have been refused.
    async fn is_key_taken(&self, relation: &Relation, index: &Index, row: &[Value]) -> Flow<bool> {
        let own = Spot::of_entry(self, relation, index, row).access(Verb::Put(Vec::new()));
        let probe = self.entries_like(relation, index, row).access(Verb::Alone);
        Ok(self.exchange(vec![own, probe]).await?.contains(&Answer::Failed))
    }

    pub(super) fn entries_like(&self, relation: &Relation, index: &Index, row: &[Value]) -> Spot {
        Spot {
            key: relation.index_prefix(index, row),
            ..Spot::of_entry(self, relation, index, row)
        }
    }

    /// Looks again at a value that a deferrable index has had twice.
    pub(crate) async fn check_unique(&self, index: Oid, row: &[Value]) -> Flow<()> {
        let database = self.database();
        let Some((table, index)) = database.schema.index(index) else { return Ok(()) };
        let relation = database.relation(table.id)?;
        let probe = self.entries_like(&relation, index, row).access(Verb::Alone);
        match self.exchange(vec![probe]).await?[..] {
            [Answer::Failed] => Err(self.duplicate(&relation, row, Some(index)).into()),
            _ => Ok(()),
        }
    }
}

impl Change<'_> {
    fn calls_for(&self, effect: &Due<RowEffect>) -> bool {
        effect.is_due(self.kind(), |columns| self.alters(columns))
    }
}

/// Whether an effect is one that the build of an index or a foreign key must run for the old rows.
fn is_filled_by(relation: &Relation, effect: &RowEffect, object: Oid) -> bool {
    match *effect {
        RowEffect::Entry { index, .. }
        | RowEffect::Alone { index }
        | RowEffect::Terms { index } => relation.table.indexes[index].id == object,
        RowEffect::Parent { key, .. } => relation.table.foreign_keys[key].id == object,
        RowEffect::StaleRows
        | RowEffect::Vacate
        | RowEffect::Row
        | RowEffect::Publish
        | RowEffect::Delivery
        | RowEffect::Children(_)
        | RowEffect::Exclusion { .. } => false,
    }
}
