//! The instructions that read and update one row of this partition.

use std::mem::take;

use shardline_planner::code::{Addition, Code, Lookup, Operand, Patch};
use shardline_store::Space;
use shardline_transaction::{Abort, Mode, PartitionId, RowHandle};
use shardline_value::{Value, key};

use super::Machine;
use super::registers::put;
use crate::execute::Flow;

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
    #[inline]
    pub(super) fn is_here(&mut self, value: Operand, code: &Code) -> bool {
        Some(self.partition_of(value, code)) == self.run.here
    }

    /// The partition that a value hashes to.
    #[inline]
    pub(super) fn partition_of(&mut self, value: Operand, code: &Code) -> PartitionId {
        let value = value.read(self.frame.registers_mut(), &code.constants);
        if let (Some(integer), Some(here)) = (value.as_int(), self.run.here)
            && self.local == Some(integer)
        {
            return here;
        }
        let partition = self.run.partition_of(value);
        if Some(partition) == self.run.here {
            self.local = value.as_int();
        }
        partition
    }

    #[inline]
    pub(super) fn extend_key(&mut self, part: Operand, code: &Code) -> bool {
        let value = part.read(self.frame.registers_mut(), &code.constants);
        key::encode(value, &mut self.bytes);
        !value.is_null()
    }

    /// Locks the key and reads its row, if that needs no wait.
    pub(super) fn try_lock(&mut self, space: Space, mode: Mode) -> Result<bool, Abort> {
        let key = &self.bytes[..];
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
        let lock = self.run.txn.lock_row(space, &self.bytes, mode).await?;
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
    fn try_lock_reference(&mut self, space: Space) -> Result<bool, Abort> {
        let txn = &self.run.txn;
        let is_locked =
            !self.run.has_snapshot() && txn.try_lock_reference_row(space, &self.bytes)?;
        if is_locked {
            self.keep(txn.catalog().rows.get(space, &self.bytes));
        }
        Ok(is_locked)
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
    pub(super) fn add(
        &mut self,
        lookup: &Lookup,
        Addition { plan, escrow }: &Addition,
    ) -> Flow<bool> {
        let Lookup { scan, row, .. } = lookup;
        // The general evaluator is given the whole row, so nothing may be left in it from before.
        let columns = self.frame.registers_mut()[row.range()].iter_mut().zip(&scan.wanted);
        columns.filter(|it| !it.1).for_each(|(column, _)| put(column, Value::Null));
        let row = &self.frame.registers()[row.range()];
        self.run.claim(
            &self.frame,
            plan,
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
        patch.plan.relation.append_changed(
            stored,
            |at| patch.values[at].map(read),
            &mut self.bytes,
        );
        let new = self.bytes.split_at(key_length);
        self.run.replace_row(
            &self.frame,
            (&patch.plan, patch.kind),
            (stored, self.lock()),
            new,
            is_checked,
        )?;
        self.patched.remember(patch.plan.relation.table.space, new.0);
        Ok(())
    }
}
