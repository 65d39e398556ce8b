//! `INSERT … ON CONFLICT`: looks up all the new keys at once, then inserts, skips or updates each row.

use std::collections::BTreeSet;

use shardline_transaction::Mode;
use shardline_value::{SqlError, Value};

use super::access::{ROWS_AN_ACCESS, Spot, Verb};
use super::escrow::Tried;
use super::{Buffer, Change, Flow, Frame, Row, Run, Sink, breathe};
use crate::catalog::{Index, Relation};
use crate::error;
use crate::plan::{Action, Write};

impl Run {
    pub(super) async fn upsert(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        arbiters: &[usize],
        rows: &[Row],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let relation = self.relation(frame, write.table)?;
        if let (Some(escrow), [new]) = (&write.escrow, rows) {
            self.check_row(frame, &relation, new)?;
            let (key, mut both) = (relation.key(new), [&new[..], new].concat());
            let tried = self
                .add_in_escrow(
                    frame,
                    &relation,
                    (escrow, &write.conditions),
                    &key,
                    |_| true,
                    &mut both,
                )
                .await?;
            if let Tried::Done(()) = tried {
                return Ok(sink(&both[..relation.width()])?);
            }
        }
        let arbiters: Vec<&Index> =
            arbiters.iter().map(|&index| &relation.table.indexes[index]).collect();
        // An update that moves a row out of the way, or into it, changes what the next row meets.
        let mut unique = relation.table.indexes.iter().filter(|index| index.is_unique());
        let moves_rows = unique.any(|index| write.assigns_any(&index.columns));
        let (mut taken, mut written) = (BTreeSet::new(), Vec::new());
        for rows in rows.chunks(if moves_rows { 1 } else { usize::MAX }) {
            written.push(
                self.upsert_batch(frame, write, &relation, &arbiters, rows, &mut taken).await?,
            );
        }
        for rows in written {
            if !self.emit(&rows, sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the rows as written. `taken` holds the spots of all that the statement has written.
    async fn upsert_batch(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        relation: &Relation,
        arbiters: &[&Index],
        rows: &[Row],
        taken: &mut BTreeSet<Spot>,
    ) -> Flow<Buffer> {
        let spots_of = |row: &[Value]| -> Vec<Spot> {
            let unique = arbiters.iter().filter(|index| Relation::must_be_unique(index, row));
            unique.map(|index| Spot::of_entry(self, relation, index, row)).collect()
        };
        let mut spots = Vec::with_capacity(rows.len());
        for row in rows {
            self.check_row(frame, relation, row)?;
            spots.push(spots_of(row));
            breathe!(self, ROWS_AN_ACCESS);
        }
        let updates = matches!(write.action, Action::Upsert(_));
        let found = self.occupants(relation, &spots, updates).await?;
        if updates && write.is_shared {
            let commands =
                self.changed_by(relation, found.iter().flatten().map(|row| &row[..])).await?;
            if commands.iter().any(Option::is_some) {
                return Err(affected_twice().into());
            }
        }
        let mut found = found.into_iter();

        let (mut olds, mut news) = (Vec::new(), Buffer::default());
        for (row, spots) in rows.iter().zip(&spots) {
            breathe!(self, ROWS_AN_ACCESS);
            let occupant = found.by_ref().take(spots.len()).fold(None, Option::or);
            let is_repeat = spots.iter().any(|spot| taken.contains(spot));
            let new = match &occupant {
                _ if is_repeat && updates => return Err(affected_twice().into()),
                None if !is_repeat => row.clone(),
                Some(old) if updates => {
                    let both = [&old[..], row].concat();
                    if !self.holds(frame, &write.conditions, &both).await? {
                        continue;
                    }
                    let mut new = self.assign(frame, write, relation, &both).await?;
                    new.truncate(relation.width());
                    new
                }
                _ => continue,
            };
            taken.extend(spots_of(&new));
            olds.push(occupant);
            news.push(new);
        }
        let changes = olds.iter().zip(news.iter());
        let mut changes: Vec<_> =
            changes.map(|(old, new)| Change { old: old.as_deref(), new: Some(new) }).collect();
        if write.is_shared {
            self.skip_changed(relation, &mut changes).await?;
        }
        self.make_changes(frame, relation, &changes, &write.credit).await?;
        Ok(news)
    }

    /// The row that has each spot, if any does. It is left empty unless `needs_values`.
    async fn occupants(
        &self,
        relation: &Relation,
        spots: &[Vec<Spot>],
        needs_values: bool,
    ) -> Flow<Vec<Option<Row>>> {
        let lock = |spot: Spot| spot.access(Verb::Get(Mode::Exclusive));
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

fn affected_twice() -> SqlError {
    error!(CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
}
