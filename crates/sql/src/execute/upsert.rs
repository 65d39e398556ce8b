//! `INSERT … ON CONFLICT`: looks up all the new keys at once, then inserts, skips or updates each row.

use std::collections::BTreeSet;

use shardline_transaction::Mode;

use super::access::{ROWS_AN_ACCESS, Spot, Verb};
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
        let arbiters: Vec<&Index> =
            arbiters.iter().map(|&index| &relation.table.indexes[index]).collect();
        let mut spots = Vec::with_capacity(rows.len());
        for row in rows {
            self.check_row(frame, &relation, row)?;
            let unique = arbiters.iter().filter(|index| Relation::must_be_unique(index, row));
            spots.push(Vec::from_iter(
                unique.map(|index| Spot::of_entry(self, &relation, index, row)),
            ));
            breathe!(self, ROWS_AN_ACCESS);
        }
        let updates = matches!(write.action, Action::Upsert(_));
        let mut found = self.occupants(&relation, &spots, updates).await?.into_iter();

        let mut taken = BTreeSet::new();
        let (mut olds, mut news) = (Vec::new(), Buffer::new(self));
        for (row, spots) in rows.iter().zip(&spots) {
            breathe!(self, ROWS_AN_ACCESS);
            let occupant = found.by_ref().take(spots.len()).fold(None, Option::or);
            let is_repeat = spots.iter().any(|spot| taken.contains(spot));
            let new = match &occupant {
                _ if is_repeat && updates => {
                    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                    return Err(error!(CARDINALITY_VIOLATION, "{message}").into());
                }
                None if !is_repeat => row.clone(),
                Some(old) if updates => {
                    let both = [&old[..], row].concat();
                    if !self.holds(frame, &write.conditions, &both).await? {
                        continue;
                    }
                    let mut new = self.assign(frame, write, &both).await?;
                    new.truncate(relation.width());
                    new
                }
                _ => continue,
            };
            taken.extend(spots);
            olds.push(occupant);
            news.push(new)?;
        }
        let changes = olds.iter().zip(news.iter());
        let changes: Vec<_> =
            changes.map(|(old, new)| Change { old: old.as_deref(), new: Some(new) }).collect();
        self.check_current(frame)?;
        self.make_changes(frame, &relation, &changes, &write.credit).await?;
        self.emit(&news, sink).await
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
