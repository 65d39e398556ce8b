//! Reading and writing the rows of the partition that a job runs in.

use std::collections::BTreeSet;
use std::time::Duration;

use shardline_store::{Rows, Space, Tree, View};

use super::source::RowSource;
use crate::ids::{Key, Row};
use crate::locks::{Target, join};
use crate::participant::big_replies::part_bytes;
use crate::snapshot::pin::SharedPin;
use crate::{Abort, Claim, Mode, RowCursor, Txn};

/// A branch that has locked this many ranges locks whole spaces instead.
const MANY_RANGES: usize = 64;

/// What can be told of a space's committed rows without a lock or a wait. It is only a hint.
pub struct Glance(View);

impl Glance {
    pub fn row_count(&self) -> usize {
        self.0.estimated_len()
    }

    /// Some or all of the keys in a range.
    pub fn keys(&self, from: &[u8], to: Option<&[u8]>) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.0.newest().range(from, to).map(|(key, _)| key)
    }
}

impl Txn {
    /// Locks a key, present or not, and reads it with this transaction's own writes.
    /// Under `Escrow` or `KeyShare` its counters may be changing: rely on one only by a claim.
    /// Under `Exists` all its values may be.
    pub fn get(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> impl Future<Output = Result<Option<Row>, Abort>> {
        self.get_for(space, key, (mode, false))
    }

    /// See [`Txn::try_lock_row_for`].
    pub async fn get_for(
        &self,
        space: Space,
        key: &[u8],
        lock: (Mode, bool),
    ) -> Result<Option<Row>, Abort> {
        let row = match self.try_lock_row_for(space, key, lock)? {
            Some(row) => row,
            None => Box::pin(self.lock_row_for(space, key, lock)).await?,
        };
        self.read_row(&row, |row| row.map(Row::from_slice))
    }

    /// Locks `from..to` and opens a cursor on it, own writes included.
    pub async fn scan(
        &self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        mode: Mode,
    ) -> Result<RowCursor, Abort> {
        // Claims are made on single keys.
        let mode = join(mode, Mode::Shared);
        self.run_deferred_here().await?;
        let mut cursor = RowCursor::over(Tree::new(), space, from, to);
        let Some((from, to)) = cursor.ends() else { return Ok(cursor) };
        if let RowSource::Snapshot(pin) = self.source(space, mode)? {
            Box::pin(self.open_on_pin(&mut cursor, &pin, Target::range(from, to))).await?;
            return Ok(cursor);
        }
        let ranges = self.with_primary(|primary, _| primary.locks.range_count(self.attempt))?;
        // As in `request_lock`, the space with the engine's own rows is never locked whole.
        let is_spared = || self.shared.state().engine.schema_space() == Some(space);
        let target = match ranges < MANY_RANGES || is_spared() {
            true => Target::range(from.clone(), to.clone()),
            false => Target::space(space),
        };
        self.protect(&target, mode, false).await?;
        self.open(&mut cursor, from, &to).await?;
        Ok(cursor)
    }

    /// Gives a cursor a space's rows, as this transaction sees them within a range.
    async fn open(&self, cursor: &mut RowCursor, mut from: Key, to: &Key) -> Result<(), Abort> {
        let room = part_bytes(self.shared.state().replication.config());
        cursor.open(self, self.with_rows(|_, rows, _| rows.view(from.space()).clone())?);
        while let Some(next) = self.with_rows(|writes, rows, engine| {
            writes.overlay(cursor, rows, (&from, to), room, engine)
        })? {
            from = next;
            Box::pin(self.take_turn(Duration::ZERO)).await?;
        }
        Ok(())
    }

    pub(super) async fn open_on_pin(
        &self,
        cursor: &mut RowCursor,
        pin: &SharedPin,
        target: Target,
    ) -> Result<(), Abort> {
        let space = target.start().space();
        cursor.open(self, self.read_pin(pin, target, |rows| rows.view(space).clone()).await?);
        Ok(())
    }

    /// Like `scan`, but without a lock, so that what it shows may change at any time. It is for
    /// choosing keys to `get`, where an incomplete view has been asked for.
    pub async fn scan_unlocked(
        &self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> Result<RowCursor, Abort> {
        self.run_deferred_here().await?;
        let mut cursor = RowCursor::over(Tree::new(), space, from, to);
        match (self.source(space, Mode::Shared)?, cursor.ends()) {
            (RowSource::Copy, _) => return Err(Abort::Diverged),
            (RowSource::Snapshot(pin), Some((from, to))) => {
                Box::pin(self.open_on_pin(&mut cursor, &pin, Target::range(from, to))).await?
            }
            (RowSource::Primary | RowSource::Snapshot(_), ends) => {
                if let Some((from, to)) = ends.clone() {
                    self.await_shared_entries(&Target::range(from, to)).await?;
                }
                self.await_outcomes(space).await?;
                let start = Key::new(space, from);
                self.with_primary(|it, _| it.note_read(self.attempt, &start, true).map(drop))??;
                if let Some((from, to)) = ends {
                    self.open(&mut cursor, from, &to).await?;
                }
            }
        }
        Ok(cursor)
    }

    /// Like `scan`, for a reader that may miss what commits after this call. It waits for those that
    /// are writing now, which must have locked single keys. It locks no range, so it holds up no others.
    pub async fn scan_committed(
        &self,
        space: Space,
        from: &[u8],
        to: &[u8],
    ) -> Result<RowCursor, Abort> {
        if self.group().is_some() {
            return Err(Abort::Diverged);
        }
        self.run_deferred_here().await?;
        let mut cursor = RowCursor::over(Tree::new(), space, from, Some(to));
        let (from, to) = (Key::new(space, from), Key::new(space, to));
        let in_doubt = self.with_primary(|primary, _| {
            primary.note_read(self.attempt, &from, true)?;
            let range = Target::range(from.clone(), to.clone());
            let writers = BTreeSet::from_iter(primary.locks.writers_of(&range));
            let others = writers.into_iter().filter(|&id| id != self.attempt);
            let locked = others.flat_map(|id| primary.locks.targets_of(id));
            let keys = locked.map(Target::start).filter(|key| (&from..&to).contains(key));
            Ok(BTreeSet::from_iter(keys.cloned()))
        })??;
        self.open(&mut cursor, from, &to).await?;
        for key in in_doubt {
            cursor.set(key.bytes(), self.get(space, key.bytes(), Mode::Shared).await?.as_deref());
        }
        Ok(cursor)
    }

    /// For choosing what to read.
    pub fn glance_at(&self, space: Space) -> Result<Glance, Abort> {
        Ok(Glance(match self.source(space, Mode::Shared)? {
            RowSource::Snapshot(pin) => pin.borrow().kept().view(space).clone(),
            RowSource::Primary | RowSource::Copy => {
                self.with_rows(|_, rows, _| rows.view(space).clone())?
            }
        }))
    }

    /// The key that lies `skipped` committed rows from one end of a range, for a scan that would
    /// rather not lock the rest. It is only a hint, which counts no cold row. A snapshot locks nothing,
    /// and gets none.
    pub fn nth_key(
        &self,
        space: Space,
        (from, to): (&[u8], &[u8]),
        skipped: usize,
        is_backward: bool,
    ) -> Result<Option<Vec<u8>>, Abort> {
        if let RowSource::Snapshot(_) = self.source(space, Mode::Shared)? {
            return Ok(None);
        }
        let find = |rows: &Rows| {
            let mut rows = rows.view(space).newest().range(from, Some(to));
            let mut next = || if is_backward { rows.next_back() } else { rows.next() }.map(drop);
            (0..skipped).try_for_each(|_| next())?;
            if is_backward { rows.next_back() } else { rows.next() }.map(|(key, _)| key.to_vec())
        };
        // A group's copy of the agent's rows has only those that are locked already.
        match self.group().is_some() && self.partition() == self.branch_at {
            true => self.with_primary(|primary, node| find(primary.rows(node))),
            false => self.with_rows(|_, rows, _| find(rows)),
        }
    }

    /// Writes a key that `get` or `scan` has locked exclusively. `Update` is enough if it is present.
    #[track_caller]
    pub fn put(&self, space: Space, key: &[u8], row: &[u8]) {
        self.write(&Key::new(space, key), Some(row), None);
    }

    #[track_caller]
    pub fn delete(&self, space: Space, key: &[u8]) {
        self.write(&Key::new(space, key), None, None);
    }

    /// Whether it already has an exclusive lock on a row. A run on copies has all of the first run's.
    pub fn is_exclusive(&self, space: Space, key: &[u8]) -> bool {
        let key = Key::new(space, key);
        let holds = match self.is_shadow() {
            true => self.with_shadow(|it| it.holds(&Target::Key(key), Mode::Update)),
            false => self.with_primary(|primary, _| primary.locks.is_exclusive(self.attempt, &key)),
        };
        holds == Ok(true)
    }

    /// Makes all the claims or none, on a row just read under `Escrow`, or under `KeyShare` if they
    /// add nothing. On false, `get` it under a stronger lock and go by its exact value.
    pub fn claim(&self, space: Space, key: &[u8], claims: &[Claim]) -> bool {
        self.claim_key(&Key::new(space, key), claims)
    }
}
