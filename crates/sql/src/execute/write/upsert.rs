//! `INSERT … ON CONFLICT`: looks up all the new keys at once, then inserts, skips or updates each row.

use std::collections::BTreeSet;

use shardline_transaction::Mode;
use shardline_value::{SqlError, Value};

use super::escrow::Tried;
use super::{Batch, WriteMode, affected_twice};
use crate::cache::Relation;
use crate::catalog::Index;
use crate::error;
use crate::execute::remote::access::{ROWS_AN_ACCESS, Spot, Verb};
use crate::execute::{Bulk, Change, Flow, Frame, Row, Run, breathe};
use crate::plan::{Action, ChangeKind, RowPlan, Write};

impl Run {
    /// Takes the rows that are proposed, and gives the changes that were made.
    pub(super) async fn upsert(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        arbiters: &[usize],
        mut proposed: Batch,
    ) -> Flow<Batch> {
        let plan = &*self.row_plan_of(frame, write)?;
        let relation = &*plan.relation;
        let mut rows = Bulk(Vec::from_iter(proposed.take().into_iter().filter_map(|[_, new]| new)));
        if !relation.outdated.is_empty() {
            for row in rows.iter_mut() {
                self.check_and_index(frame, (write, plan), (None, row), |_| true)?;
            }
            let changes = Vec::from_iter(rows.iter().map(Change::insert));
            Box::pin(self.check_stale_rows(frame, relation, &changes, true)).await?;
        }
        if let (Some(escrow), [new], false) = (&write.escrow, &rows[..], write.tells_updates) {
            self.check_row(frame, plan, ChangeKind::Insert, new)?;
            let (key, mut both) = (relation.key(new), [&new[..], new].concat());
            let tried = self
                .add_in_escrow(frame, plan, (escrow, write.guards()), &key, |_| true, &mut both)
                .await?;
            if let Tried::Done = tried {
                both.truncate(relation.width());
                return Ok(Bulk(vec![[None, Some(both)]]));
            }
        }
        let arbiters: Vec<&Index> =
            arbiters.iter().map(|&index| &relation.table.indexes[index]).collect();
        // An update that moves a row out of the way, or into it, changes what the next row meets.
        let mut unique = relation.table.indexes.iter().filter(|index| index.is_unique());
        let moves_rows = unique.any(|index| write.assigns_any(&index.columns));
        let (mut taken, mut written) = (BTreeSet::new(), Batch::default());
        for rows in rows.chunks_mut(if moves_rows { 1 } else { usize::MAX }) {
            written.append(
                &mut *self.upsert_batch(frame, write, plan, &arbiters, rows, &mut taken).await?,
            );
        }
        Ok(written)
    }

    /// `taken` holds the spots of all that the statement has written.
    async fn upsert_batch(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        plan: &RowPlan,
        arbiters: &[&Index],
        rows: &mut [Row],
        taken: &mut BTreeSet<Spot>,
    ) -> Flow<Batch> {
        let relation = &*plan.relation;
        // A row that is never stored must not get the errors of the other indexes' expressions.
        let is_searched = |column| arbiters.iter().any(|it| it.columns.contains(&column));
        // As in PostgreSQL, a deferrable index is an error only for a row that gets as far as it.
        let usable = arbiters.iter().take_while(|index| !index.is_deferrable()).count();
        let spots_of = |row: &[Value]| -> Vec<Spot> {
            let unique =
                arbiters[..usable].iter().filter(|index| Relation::must_be_unique(index, row));
            unique.map(|index| Spot::of_entry(self, relation, index, row)).collect()
        };
        let mut spots = Vec::with_capacity(rows.len());
        for row in rows.iter_mut() {
            self.check_and_index(frame, (write, plan), (None, row), is_searched)?;
            spots.push(spots_of(row));
            breathe!(self, ROWS_AN_ACCESS);
        }
        let updates = matches!(write.action, Action::Upsert(_));
        let is_outdated = arbiters.iter().any(|index| relation.is_outdated(index));
        // The insert of a key that proves to be free takes the stronger lock.
        let mode = if write.removes(&relation.table.key) { Mode::Exclusive } else { Mode::Update };
        let mut found = self.occupants(relation, &spots, mode, updates || is_outdated).await?;
        // An entry that release 0.2 has left behind leads to a row that has other values by now.
        for (occupant, spot) in found.iter_mut().zip(spots.iter().flatten()) {
            occupant.take_if(|row| is_outdated && !spots_of(row).contains(spot));
        }
        if updates && write.is_shared {
            let commands =
                self.changed_by(relation, found.iter().flatten().map(|row| &row[..])).await?;
            if commands.iter().any(Option::is_some) {
                return Err(affected_twice(write).into());
            }
        }
        let mut found = found.into_iter();

        let mut batch = Batch::default();
        for (row, spots) in rows.iter().zip(&spots) {
            breathe!(self, ROWS_AN_ACCESS);
            // The first clash decides.
            let (mut occupant, mut is_repeat) = (None, false);
            for (spot, row) in spots.iter().zip(found.by_ref()) {
                if occupant.is_none() {
                    is_repeat |= taken.contains(spot);
                    occupant = row;
                }
            }
            let mut change = match occupant {
                _ if is_repeat && updates => return Err(affected_twice(write).into()),
                None if !is_repeat && usable < arbiters.len() => {
                    return Err(deferrable_arbiter().into());
                }
                None if !is_repeat => Bulk(vec![[None, Some(row.clone())]]),
                Some(old) if updates => {
                    let both = [&old[..], row].concat();
                    if !self.holds(frame, write.guards(), &both).await? {
                        continue;
                    }
                    let mut new = self.assign(frame, write, &both).await?;
                    new.truncate(relation.width());
                    let mut change = Bulk(vec![[Some(old), Some(new)]]);
                    self.before_rows(frame, write, relation, &mut change).await?;
                    self.complete(frame, write, plan, &mut change).await?;
                    if let [[old, Some(new)]] = &mut change[..] {
                        let rows = (old.as_deref(), &mut new[..]);
                        self.check_and_index(frame, (write, plan), rows, is_searched)?;
                    }
                    change
                }
                _ => continue,
            };
            taken.extend(change.iter().flat_map(|[_, new]| new).flat_map(|new| spots_of(new)));
            batch.append(&mut change);
        }
        self.store(frame, write, plan, &mut batch, WriteMode::Statement).await?;
        Ok(batch)
    }

    /// The row that has each spot, if any does. It is left empty unless `needs_values`.
    async fn occupants(
        &self,
        relation: &Relation,
        spots: &[Vec<Spot>],
        mode: Mode,
        needs_values: bool,
    ) -> Flow<Vec<Option<Row>>> {
        let lock = |spot: Spot| spot.access(Verb::Get(mode));
        let spots = spots.iter().flatten();
        let answers = self.exchange(spots.clone().cloned().map(lock).collect()).await?;
        let mut occupants = Vec::with_capacity(answers.len());
        let mut indirect = Vec::new();
        for (spot, answer) in spots.zip(answers) {
            occupants.push(answer.into_rows().next().map(|stored| match needs_values {
                true if spot.space == relation.table.space => {
                    relation.decode_whole(&spot.key, &stored)
                }
                true => {
                    indirect.push((occupants.len(), stored));
                    Row::new()
                }
                false => Row::new(),
            }));
        }
        let fetches = indirect.iter().map(|(_, key)| lock(Spot::of_key(self, relation, key)));
        for ((position, key), answer) in
            indirect.iter().zip(self.exchange(fetches.collect()).await?)
        {
            occupants[*position] =
                answer.into_rows().next().map(|row| relation.decode_whole(key, &row));
        }
        Ok(occupants)
    }
}

fn deferrable_arbiter() -> SqlError {
    error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"
    )
}
