//! The instructions that read and write one row of this partition.

use std::mem::take;
use std::ops::Index;

use shardline_planner::code::{Code, Lookup, NewRow, Operand, Parent, Patch, Registers};
use shardline_store::Space;
use shardline_transaction::{Abort, Mode, RowHandle};
use shardline_value::{Result, Value, key};

use super::Machine;
use super::registers::put;
use crate::cache::Relation;
use crate::catalog::{BucketWidth, Operation};
use crate::execute::{Change, Flow, ShortRow, boxed};
use crate::plan::Escrow;

/// A row whose values are wherever they were worked out.
pub(super) struct Scattered<'a> {
    pub operands: &'a [Operand],
    pub registers: &'a [Value],
    pub constants: &'a [Value],
}

impl Index<usize> for Scattered<'_> {
    type Output = Value;

    #[inline]
    fn index(&self, column: usize) -> &Value {
        self.operands[column].read(self.registers, self.constants)
    }
}

/// The key of the row that a machine has last updated.
///
/// A function often goes on to update that row again, or to insert others that refer to it. It is present
/// and locked, so neither needs the lock table. Anything but the machine's own loop might delete it or
/// roll it back, so it is forgotten after each wait and error.
#[derive(Default)]
pub(super) struct Patched {
    space: Option<Space>,
    key: [u8; 32],
    key_length: usize,
    /// Whether the machine has locked no other key since.
    has_latest_lock: bool,
}

impl Patched {
    #[inline(always)]
    fn remember(&mut self, space: Space, key: &[u8]) {
        let Some(room) = self.key.get_mut(..key.len()) else { return self.forget() };
        room.copy_from_slice(key);
        (self.space, self.key_length, self.has_latest_lock) = (Some(space), key.len(), true);
    }

    #[inline(always)]
    pub(super) fn forget(&mut self) {
        self.space = None;
    }

    #[inline(always)]
    pub(super) fn is(&self, space: Space, key: &[u8]) -> bool {
        self.space == Some(space) && self.key[..self.key_length] == *key
    }
}

impl Machine<'_> {
    /// Whether a value hashes to this partition.
    #[inline]
    pub(super) fn is_here(&mut self, value: Operand, code: &Code) -> bool {
        let value = value.read(self.frame.registers_mut(), &code.constants);
        if value.as_int().is_some_and(|it| self.local == Some(it)) {
            return true;
        }
        let is_here = Some(self.run.partition_of(value)) == self.run.here;
        if is_here {
            self.local = value.as_int();
        }
        is_here
    }

    #[inline]
    pub(super) fn extend_key(&mut self, part: Operand, code: &Code) -> bool {
        let value = part.read(self.frame.registers_mut(), &code.constants);
        key::encode(value, &mut self.bytes);
        self.key_length = self.bytes.len();
        !value.is_null()
    }

    /// Locks the key and reads its row, if that needs no wait.
    pub(super) fn try_lock(&mut self, space: Space, mode: Mode) -> Result<bool, Abort> {
        let key = &self.bytes[..self.key_length];
        if mode == Mode::Update && self.patched.is(space, key) && self.patched.has_latest_lock {
            let lock = self.lock.take().expect("it was written under that");
            return self.load(lock).map(|()| true);
        }
        self.patched.has_latest_lock = false;
        let mode = self.run.lock_mode(space, key, None, mode);
        let Some(lock) = self.run.txn.try_lock_row(space, key, mode)? else {
            self.awaited = Some(mode);
            return Ok(false);
        };
        self.load(lock).map(|()| true)
    }

    pub(super) async fn wait_for_lock(&mut self, space: Space) -> Flow<()> {
        let mode = self.awaited.take().expect("it has been tried");
        let lock = self.run.txn.lock_row(space, &self.bytes[..self.key_length], mode).await?;
        Ok(self.load(lock)?)
    }

    #[inline]
    fn load(&mut self, lock: RowHandle) -> Result<(), Abort> {
        self.run.txn.read_row(&lock, |row| self.keep(row))?;
        self.lock = Some(lock);
        Ok(())
    }

    #[inline]
    fn keep(&mut self, row: Option<&[u8]>) {
        self.is_present = row.is_some();
        self.stored.clear();
        row.inspect(|row| self.stored.extend_from_slice(row));
    }

    fn lock(&self) -> &RowHandle {
        self.lock.as_ref().expect("a write comes after its lock")
    }

    #[inline(never)]
    pub(super) fn try_read(&mut self, lookup: &Lookup) -> Result<bool, Abort> {
        let table = &lookup.relation.table;
        if self.run.has_snapshot() {
            return Ok(false);
        } else if table.is_reference() && self.try_lock_reference(table.space)? {
            return Ok(true);
        }
        let mode = self.run.plain_row_lock(&lookup.relation, &lookup.scan);
        mode.map_or(Ok(false), |mode| self.try_lock(table.space, mode))
    }

    #[inline(never)]
    pub(super) fn try_lock_reference(&mut self, space: Space) -> Result<bool, Abort> {
        let txn = &self.run.txn;
        let is_locked =
            !self.run.has_snapshot() && txn.try_lock_reference_row(space, &self.bytes)?;
        if is_locked {
            self.keep(txn.catalog().rows.get(space, &self.bytes));
        }
        Ok(is_locked)
    }

    pub(super) async fn wait_for_reference(&mut self, space: Space) -> Flow<()> {
        let (latest, _) =
            self.run.lock_references(space, &[(&self.bytes, None)], Mode::Shared).await?;
        self.keep(latest.rows.get(space, &self.bytes));
        Ok(())
    }

    pub(super) async fn wait_to_read(
        &mut self,
        Lookup { relation, scan, .. }: &Lookup,
    ) -> Flow<()> {
        if self.awaited.is_some() {
            return self.wait_for_lock(relation.table.space).await;
        }
        let row = self.run.read_row(&self.frame, relation, scan, &self.bytes).await?;
        self.keep(row.as_deref());
        Ok(())
    }

    #[inline(never)]
    pub(super) fn decode(&mut self, lookup: &Lookup) -> bool {
        let Lookup { relation, scan, row, .. } = lookup;
        let Some(stored) = self.is_present.then_some(&self.stored) else { return false };
        shardline_fiber::step(stored.len());
        let row = &mut self.frame.registers_mut()[row.range()];
        if lookup.wants_key {
            relation.decode_key(&self.bytes, |column| scan.wanted[column], row);
        }
        relation.decode_stored(stored, lookup.stored.iter().copied(), row);
        true
    }

    #[inline(never)]
    pub(super) fn add(&mut self, lookup: &Lookup, escrow: &Escrow) -> Flow<bool> {
        let Lookup { relation, scan, row, .. } = lookup;
        // The general evaluator is given the whole row, so nothing may be left in it from before.
        let columns = self.frame.registers_mut()[row.range()].iter_mut().zip(&scan.wanted);
        columns.filter(|it| !it.1).for_each(|(column, _)| put(column, Value::Null));
        let row = &self.frame.registers()[row.range()];
        self.run.claim(
            &self.frame,
            relation,
            (escrow, &scan.conditions),
            (&self.bytes, self.lock()),
            row,
        )
    }

    #[inline(never)]
    pub(super) fn patch(&mut self, patch: &Patch, code: &Code) -> Flow<()> {
        let stored = &self.stored[..];
        let (registers, key_length) = (&self.frame.registers_mut()[..], self.bytes.len());
        let read = |operand: Operand| operand.read(registers, &code.constants);
        let is_checked =
            take(&mut self.is_checked) && !patch.not_null.iter().any(|&it| read(it).is_null());
        patch.relation.append_changed(stored, |at| patch.values[at].map(read), &mut self.bytes);
        let new = self.bytes.split_at(key_length);
        self.run.replace_row(
            &self.frame,
            &patch.relation,
            (stored, self.lock()),
            new,
            is_checked,
        )?;
        self.patched.remember(patch.relation.table.space, new.0);
        Ok(())
    }

    #[inline(never)]
    pub(super) fn derive(&mut self, relation: &Relation, row: Registers) -> Result<()> {
        let mut values = ShortRow::from(&self.frame.registers_mut()[row.range()]);
        relation.derive(&self.frame, &mut values)?;
        self.frame.registers_mut()[row.range()].swap_with_slice(&mut values);
        Ok(())
    }

    /// Either setting changes what is done about indexes and foreign keys.
    pub(super) fn has_unusual_upkeep(&self) -> bool {
        let settings = &self.run.session.assigned().current;
        settings.is_replica || settings.is_sweep
    }

    #[inline(never)]
    pub(super) fn encode(&mut self, row: &NewRow, code: &Code) -> Result<bool> {
        let (run, relation, table) = (self.run, &*row.relation, &row.relation.table);
        let is_checked = take(&mut self.is_checked);
        let is_here = table.distribution_column().is_some_and(|at| match table.bucket_width(at) {
            BucketWidth::ONE => self.is_here(row.values[at], code),
            width => Some(run.partition_in(width, self.get(row.values[at], code))) == run.here,
        });
        if !is_here || row.whole.is_some() && self.has_unusual_upkeep() {
            return Ok(false);
        }
        run.check_current(&self.frame, table.id)?;
        let mut not_null = relation.not_null.iter();
        if !is_checked || not_null.any(|&at| self.get(row.values[at], code).is_null()) {
            let values: ShortRow = self.copies(&row.values, code);
            run.check_row(&self.frame, relation, &values)?;
        }
        let (registers, constants) = (self.frame.registers_mut(), &code.constants);
        let values = Scattered { operands: &row.values, registers, constants };
        relation.append_key(&values, &mut self.bytes);
        self.key_length = self.bytes.len();
        relation.append_row(&values, &mut self.bytes);
        run.check_size(self.bytes.len())?;
        run.check_room().or_else(|full| match run.session.assigned().current.is_sweep {
            true => run.check_room_to_replace(self.bytes.len()),
            false => Err(full),
        })?;
        Ok(true)
    }

    #[inline(never)]
    pub(super) fn encode_entry(&mut self, row: &NewRow, index: u32) -> bool {
        let values = &self.frame.registers_mut()[row.whole.unwrap_or_default().range()];
        let (relation, index) = (&row.relation, &row.relation.table.indexes[index as usize]);
        if !relation.table.has_entry(index, values) {
            return false;
        }
        self.bytes.clear();
        relation.append_index_key(index, values, &mut self.bytes);
        self.key_length = self.bytes.len();
        relation.append_key(values, &mut self.bytes);
        true
    }

    #[inline(never)]
    pub(super) fn insert(&mut self, row: &NewRow, index: Option<u32>, code: &Code) -> Flow<()> {
        let relation = &*row.relation;
        if self.is_present {
            let values: ShortRow = self.copies(&row.values, code);
            let index = index.map(|at| &relation.table.indexes[at as usize]);
            return Err(self.run.duplicate(relation, &values, index).into());
        }
        self.run.check_size(self.bytes.len())?;
        let (key, stored) = self.bytes.split_at(self.key_length);
        self.run.txn.put_row(self.lock(), stored);
        if index.is_none() && relation.published.contains(&Operation::Insert) {
            self.run.publish_put(relation, key, None, stored)?;
        }
        Ok(())
    }

    #[inline(never)]
    pub(super) fn require_parent(&mut self, row: &NewRow, parent: u32, code: &Code) -> Result<()> {
        let parents = row.parents.as_deref().unwrap_or_default();
        let Parent { foreign_key, space, route, .. } = parents[parent as usize];
        if route.is_some() {
            self.run.txn.declare_row_lock(space, &self.bytes, Mode::Exists);
        }
        if self.is_present {
            return Ok(());
        }
        let values: ShortRow = self.copies(&row.values, code);
        let key = &row.relation.table.foreign_keys[foreign_key as usize];
        self.run.miss_parent(&row.relation, key, &values)
    }

    pub(super) async fn store_anywhere(&mut self, row: &NewRow, code: &Code) -> Flow<()> {
        if self.scatter(row, code).await? {
            return Ok(());
        }
        let values: ShortRow = self.copies(&row.values, code);
        let changes = [Change::insert(&values)];
        boxed(|| self.run.make_changes(&self.frame, &row.relation, &changes, &row.credit, false))
            .await?;
        self.run.queue_exclusions(&row.relation, &changes);
        Ok(())
    }
}
