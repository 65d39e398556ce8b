//! `SKIP LOCKED`.
//!
//! Its scans take no locks, so they hold up no insert. They leave out the rows that others have
//! locked, and give each of the rest a *mark*, which names that version of the row. The rows are then
//! filtered, joined and sorted as usual. `LockRows` locks the first of them that are still free and
//! unchanged, so every row that it returns is current and meets its conditions. A row that others
//! have only read counts as free, so `LockRows` may wait for those readers.

use std::hash::{DefaultHasher, Hash, Hasher};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_store::Space;
use shardline_transaction::{Mode, PartitionId, RowCursor};
use shardline_value::{Result, Value};

use super::scan::{KeyRange, after_key};
use crate::cache::Relation;
use crate::execute::remote::access::{Access, Answer, Place, Spot, Verb};
use crate::execute::{Buffer, Flow, Frame, Row, Run, Sink, breathe, nulls};
use crate::job;
use crate::plan::{LockRows, Plan, Scan};

/// How many more candidates than are needed are read at first, since others may get to some sooner.
const SPARE_CANDIDATES: usize = 32;
/// Each further pass reads this many times more.
const GROWTH: usize = 4;

#[derive(Deserialize, Serialize)]
struct Mark<'a> {
    partition: PartitionId,
    space: Space,
    #[serde(with = "serde_bytes")]
    key: &'a [u8],
    mode: Mode,
    digest: u64,
}

impl Mark<'_> {
    fn of(value: &Value) -> Result<Mark<'_>> {
        job::decode(if let Value::Bytes(bytes) = value { &bytes[..] } else { &[] })
    }
}

/// The keys of the stored rows that these were made from.
pub(super) fn marked_keys<'a>(lock: &'a LockRows, rows: &'a [Row]) -> Result<FxHashSet<&'a [u8]>> {
    rows.iter().flat_map(|row| lock.marks_in(row)).map(|it| Ok(Mark::of(it)?.key)).collect()
}

fn digest(row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    row.hash(&mut hasher);
    hasher.finish()
}

impl Run {
    pub(crate) async fn scan_skipping(
        &self,
        frame: &Frame<'_>,
        scan: &Scan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_writable("SELECT FOR UPDATE")?;
        let relation = self.relation(frame, scan.table)?;
        let table = &relation.table;
        self.check_not_snapshot_table(table.space)?;
        let is_key_enough = scan.index.is_none() && scan.needs_only_key(&relation);
        let mode = if is_key_enough { Mode::Exists } else { scan.mode };
        // Its passes tell the end of the entries by their number, so no row may have several.
        let ranges = self.ranges_to_read(frame, scan, table).await?;
        let Some(ranges) = ranges.filter(|it| it.len() <= 1 || !scan.is_inverted(table)) else {
            return Box::pin(self.scan_skipping(frame, &scan.without_index(table), sink)).await;
        };
        let mut offer = self.marker(frame, (&relation, scan), mode, sink);
        if scan.index.is_some() {
            // Each pass reads the entries from the start, and an entry that moves may be met twice.
            let (mut seen, mut limit) = (FxHashSet::default(), SPARE_CANDIDATES);
            loop {
                let peek = |from: &[u8], to: Option<_>| {
                    let to = to.unwrap_or_else(|| after_key(from));
                    Verb::Peek { to, limit, is_backward: scan.is_backward }
                };
                let mut keys = self.read_entries(table, scan, ranges.clone(), peek).await?;
                let is_all = keys.len() < limit;
                keys.retain(|key| seen.insert(key.clone()));
                for (spot, row) in self.peek_rows(&relation, &keys, mode).await? {
                    if !offer(Some(spot.place), &spot.key, &row)? {
                        return Ok(false);
                    }
                    breathe!(self);
                }
                if is_all {
                    return Ok(true);
                }
                limit *= GROWTH;
            }
        }
        for KeyRange { from, to, .. } in ranges.into_iter().filter(|range| self.may_hold(range)) {
            let to = to.unwrap_or_else(|| after_key(&from));
            let cursor = self.peek_range(table.space, &from, &to).await?;
            let mut cursor = cursor.backward_if(scan.is_backward);
            while let Some(batch) = cursor.next_batch().await? {
                for (key, row) in batch.rows() {
                    if !offer(self.here.map(Place::Partition), key, row)? {
                        return Ok(false);
                    }
                    breathe!(self);
                }
            }
        }
        Ok(true)
    }

    /// Makes a function that takes a stored row with its place and key. If that is free and meets the
    /// conditions, it goes to the sink with its mark.
    fn marker<'a>(
        &'a self,
        frame: &'a Frame,
        (relation, scan): (&'a Relation, &'a Scan),
        mode: Mode,
        sink: Sink<'a>,
    ) -> impl FnMut(Option<Place>, &[u8], &[u8]) -> Flow<bool> {
        let table = &relation.table;
        // A row may have changed since its index entry was read.
        let conditions = scan.all_conditions(table);
        let wanted = |column| scan.wanted[column] || scan.key_columns(table).contains(&column);
        let (mut values, mut bytes) = (nulls(relation.width() + 1), Vec::new());
        move |place, key, row| {
            shardline_fiber::step(row.len());
            relation.decode(key, row, wanted, &mut values);
            let Some(Place::Partition(partition)) = place else { return Ok(true) };
            if !frame.holds(&conditions, &values)?
                || Some(partition) == self.here && self.txn.is_taken(table.space, key, mode)?
            {
                return Ok(true);
            }
            let mark = Mark { partition, space: table.space, key, mode, digest: digest(row) };
            bytes.clear();
            postcard::to_io(&mark, &mut bytes).expect("a mark always encodes");
            values[relation.width()] = Value::Bytes(bytes[..].into());
            Ok(sink(&values)?)
        }
    }

    /// What a scan yields of the rows with these keys.
    pub(super) async fn offer_rows(
        &self,
        frame: &Frame<'_>,
        scan: &Scan,
        keys: &[Vec<u8>],
        sink: Sink<'_>,
    ) -> Flow<()> {
        let relation = self.relation(frame, scan.table)?;
        let mut offer = self.marker(frame, (&relation, scan), scan.mode, sink);
        for (spot, row) in self.peek_rows(&relation, keys, scan.mode).await? {
            offer(Some(spot.place), &spot.key, &row)?;
            breathe!(self);
        }
        Ok(())
    }

    /// Those of the rows that are there and free.
    async fn peek_rows(
        &self,
        relation: &Relation,
        keys: &[Vec<u8>],
        mode: Mode,
    ) -> Flow<Vec<(Spot, Vec<u8>)>> {
        let spots = Vec::from_iter(keys.iter().map(|key| Spot::of_key(self, relation, key)));
        let fetches = spots.iter().map(|spot| spot.clone().access(Verb::PeekIfFree(mode)));
        let rows = self.exchange(fetches.collect()).await?;
        let found = |(spot, answer): (Spot, Answer)| Some((spot, answer.into_rows().next()?));
        Ok(spots.into_iter().zip(rows).filter_map(found).collect())
    }

    /// Reads a range without a lock, as the statement sees it.
    pub(crate) async fn peek_range(&self, space: Space, from: &[u8], to: &[u8]) -> Flow<RowCursor> {
        let mut cursor = self.txn.scan_unlocked(space, from, Some(to)).await?;
        self.txn.rewind(&mut cursor);
        Ok(cursor)
    }

    /// Locks a row, unless somebody else has it or it is no longer the one with this digest.
    pub(crate) async fn lock_if_unchanged(
        &self,
        (space, key): (Space, &[u8]),
        mode: Mode,
        expected: u64,
    ) -> Flow<bool> {
        let is_whole = self.script.open_statement().is_none();
        let is_it = |row: Option<&[u8]>| row.is_some_and(|row| digest(row) == expected);
        Ok(is_it(self.txn.get_if_free(space, key, mode).await?.as_deref())
            && is_it(self.txn.get_unless_taken(space, key, mode, is_whole).await?.as_deref()))
    }

    pub(crate) async fn lock_rows(
        &self,
        frame: &Frame<'_>,
        lock: &LockRows,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (skipped, needed) = self.window(frame, &lock.order).await?;
        self.txn.lock_before_skipping().await?;
        let (mut locked, mut tried) = (Buffer::default(), FxHashSet::default());
        if lock.candidates.is_some()
            && let Some(queue) = self.queue_in(frame, input, needed)?
        {
            locked = Box::pin(self.lock_unreserved(frame, (lock, &queue), needed)).await?;
            tried.extend(locked.iter().map(|row| lock.marks_in(row).cloned().collect::<Row>()));
        }
        let mut limit = needed.saturating_add(SPARE_CANDIDATES);
        while locked.len() < needed {
            if let Some(slot) = lock.candidates {
                frame.set(slot, Value::Int(limit.try_into().unwrap_or(i64::MAX)));
            }
            let mut candidates = self.collect(frame, input).await?;
            let is_all = lock.candidates.is_none() || candidates.len() < limit;
            if lock.candidates.is_some() {
                candidates
                    .rows
                    .retain(|row| tried.insert(lock.marks_in(row).cloned().collect::<Row>()));
            }
            let mut candidates = candidates.into_rows();
            loop {
                let wave = Vec::from_iter(candidates.by_ref().take(needed - locked.len()));
                if wave.is_empty() {
                    break;
                }
                self.lock_wave(lock, wave, &mut locked).await?;
            }
            if is_all {
                break;
            }
            limit = limit.saturating_mul(GROWTH);
        }
        // A later pass may have found rows that come before those of an earlier one.
        locked.rows = self.sort(std::mem::take(&mut locked.rows), &lock.order.keys).await?;
        self.emit(locked.get(skipped..).unwrap_or_default(), sink).await
    }

    /// Tries for all these rows at once, and keeps those that it gets.
    pub(super) async fn lock_wave(
        &self,
        lock: &LockRows,
        wave: Vec<Row>,
        locked: &mut Buffer,
    ) -> Flow<()> {
        let marks = wave.iter().flat_map(|row| lock.marks_in(row)).map(|mark| {
            let Mark { partition, space, key, mode, digest } = Mark::of(mark)?;
            let verb = Verb::LockIfUnchanged { mode, digest };
            Ok((Place::Partition(partition), Access { space, key: key.to_vec(), verb }))
        });
        let mut answers = self.exchange(marks.collect::<Result<_>>()?).await?.into_iter();
        for row in wave {
            let own = answers.by_ref().take(lock.marks_in(&row).count());
            if own.filter(|answer| *answer == Answer::Failed).count() == 0 {
                locked.push(row);
            }
        }
        Ok(())
    }
}
