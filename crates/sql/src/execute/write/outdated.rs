//! Keeping a unique or exclusion index true while it may hold values that release 0.2 worked out
//! otherwise. It has such a *stale* row under the wrong key, so a write looks for those in the table.

use std::collections::{BTreeMap, BTreeSet};

use shardline_transaction::Mode;
use shardline_value::{SqlError, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cache::Relation;
use crate::catalog::Index;
use crate::error;
use crate::execute::read::scan::after_prefix;
use crate::execute::remote::access::{Answer, Spot, Verb};
use crate::execute::{Buffer, Change, Flow, Frame, Run};
use crate::plan::{Gather, Route, Scan};

/// A table with more rows is read once, and then only for a key that a stale row had or should have
/// had. Otherwise its writers would all wait for each other's scans until the upgrade has ended.
const MOST_ROWS_READ_AGAIN: usize = 10_000;

impl Run {
    /// Fails if a stale row bears on some changes. An upsert must not take that for a plain duplicate.
    pub(super) async fn check_stale_rows(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        changes: &[Change<'_>],
        is_upsert: bool,
    ) -> Flow<()> {
        let table = &relation.table;
        let is_outdated = |index: &&Index| {
            (!index.kind.allows_duplicates() || index.excludes()) && relation.is_outdated(index)
        };
        let indexes = Vec::from_iter(table.indexes.iter().filter(is_outdated));
        // Only that release sends such a write to a participant, which cannot read the table.
        if indexes.is_empty()
            || !self.is_coordinator
            || self.database().schema.being_rewritten.contains(&table.id)
        {
            return Ok(());
        }
        // In an exclusion index any two rows may clash.
        let hash = |index: &Index, row: &[Value]| {
            let key = if index.excludes() { Vec::new() } else { relation.index_prefix(index, row) };
            let may_clash =
                index.columns[index.clashing_nulls..].iter().all(|&it| !row[it].is_null());
            may_clash.then(|| xxh3_64_with_seed(&key, index.id.0.into()))
        };
        let mut wanted = BTreeSet::new();
        for change in changes {
            let altered = indexes.iter().filter(|index| change.alters(&index.columns));
            wanted.extend(altered.filter_map(|index| hash(index, change.new?)));
        }
        if wanted.is_empty()
            || relation.suspect_keys.borrow().as_ref().is_some_and(|it| it.is_disjoint(&wanted))
        {
            return Ok(());
        }

        let (stale, count) = self.stale_rows(frame, relation, &indexes).await?;
        let stale = Vec::from_iter(stale.iter().map(|row| row.split_at(relation.width())));
        if count > MOST_ROWS_READ_AGAIN {
            let mut suspects = relation.suspect_keys.borrow_mut();
            let suspects = suspects.get_or_insert_default();
            for &(stored, due) in &stale {
                let keys = indexes.iter().flat_map(|index| [hash(index, stored), hash(index, due)]);
                suspects.extend(keys.flatten());
            }
        }
        let changed = changes.iter().filter_map(|change| change.old);
        let changed = BTreeMap::from_iter(changed.map(|old| (relation.key(old), old)));
        for (stored, due) in stale {
            for index in indexes.iter().filter(|index| differ(index, stored, due)) {
                let is_wanted = |row| hash(index, row).is_some_and(|it| wanted.contains(&it));
                let is_plain = !is_upsert && !index.excludes() && !index.is_deferrable();
                match changed.get(&relation.key(stored)) {
                    Some(old) if !differ(index, stored, old) => {}
                    None if is_wanted(due) && is_plain => {
                        return Err(self.duplicate(relation, due, Some(index)).into());
                    }
                    None if !is_wanted(due) && !is_wanted(stored) => {}
                    _ => return Err(self.needs_rebuild(relation, index, stored).into()),
                }
            }
        }
        Ok(())
    }

    /// Whether a table or one of its leaves has an entry at `spot` that release 0.2 has left behind.
    pub(crate) async fn is_left_behind(&self, root: &Relation, spot: &Spot) -> Flow<bool> {
        // A participant may not have the row.
        if !self.is_coordinator {
            return Ok(false);
        }
        let get = async |spot: Spot| -> Flow<_> {
            let answers = self.exchange(vec![spot.access(Verb::Get(Mode::Shared))]).await?;
            Ok(answers.into_iter().flat_map(|it| it.into_rows()).next())
        };
        for &id in [root.table.id].iter().chain(&root.leaves) {
            let relation = self.view.unscoped().relation(id)?;
            let index = relation.table.indexes.iter().find(|it| it.space == Some(spot.space));
            if let Some(index) = index.filter(|it| relation.is_outdated(it))
                && let Some(key) = get(spot.clone()).await?
            {
                let row = get(Spot::of_key(self, &relation, &key)).await?;
                let row = row.map(|stored| relation.decode_whole(&key, &stored));
                return Ok(
                    row.is_none_or(|it| Spot::of_entry(self, &relation, index, &it) != *spot)
                );
            }
        }
        Ok(false)
    }

    /// For a row that has met other entries with its key in a unique index. Removes those that release
    /// 0.2 has left behind, and says whether the row now has the key to itself.
    pub(super) async fn reclaim_key(
        &self,
        relation: &Relation,
        index: &Index,
        row: &[Value],
    ) -> Flow<bool> {
        if self.database().schema.being_rewritten.contains(&relation.table.id) {
            return Ok(false);
        }
        let (spot, own) = (self.entries_like(relation, index, row), relation.key(row));
        let last = if index.is_deferrable() {
            let range = spot.clone().access(Verb::Range { to: after_prefix(&spot.key) });
            let keys = self.exchange(vec![range]).await?.into_iter().flat_map(|it| it.into_rows());
            for key in keys.filter(|key| **key != own) {
                let entry = Spot { key: [&spot.key[..], &key].concat(), ..spot };
                if self.is_left_behind(relation, &entry).await? {
                    self.exchange(vec![entry.access(Verb::Delete)]).await?;
                }
            }
            Verb::Alone
        } else if self.is_left_behind(relation, &spot).await? {
            Verb::Put(own)
        } else {
            return Ok(false);
        };
        Ok(self.exchange(vec![spot.access(last)]).await?[..] == [Answer::Done])
    }

    /// Each as it is stored, followed by what it should be. It also counts all the rows.
    async fn stale_rows(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        indexes: &[&Index],
    ) -> Flow<(Buffer, usize)> {
        let (mut stale, mut count) = (Buffer::default(), 0);
        let mut sift = |stored: &[Value]| {
            let mut due = stored.to_vec();
            relation.derive(frame, &mut due)?;
            count += 1;
            let is_stale = indexes.iter().any(|index| differ(index, stored, &due));
            if is_stale { stale.keep(&[stored, &due].concat()) } else { Ok(true) }
        };
        // The rows are compared here, since their own node may run that release.
        let scan = Scan::whole(&relation.table, Mode::Shared);
        if relation.table.is_reference() {
            for row in self.collect(frame, &scan).await?.iter() {
                sift(row)?;
            }
        } else {
            for share in self.shares(&relation.table) {
                self.gather_from(frame, &Gather::new(Route::All), &scan, &share, &mut sift).await?;
            }
        }
        Ok((stale, count))
    }

    fn needs_rebuild(&self, relation: &Relation, index: &Index, stored: &[Value]) -> SqlError {
        let (table, name) = (&relation.table, &index.name);
        let key = self.describe_key(relation, stored, table.index_parts(index).0);
        let error = error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "index \"{name}\" must be rebuilt");
        self.about_table(table, error)
            .with_detail(format!(
                "{key} was worked out by release 0.2, whose answer has since been corrected."
            ))
            .with_hint("Run \"shardline cluster finalize\", or update that row.")
            .with_constraint(name)
    }
}

fn differ(index: &Index, one: &[Value], other: &[Value]) -> bool {
    index.columns.iter().any(|&column| one[column] != other[column])
}
