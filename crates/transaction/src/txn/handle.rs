//! A job's handle on one row that it has locked.

use std::time::Duration;

use shardline_store::Space;

use crate::ids::Key;
use crate::locks::Target;
use crate::{Abort, Claim, Mode, Row, Txn};

/// Good for the [`Txn`] that gave it, until its job ends.
#[derive(Clone)]
pub struct RowHandle {
    key: Key,
    pinned: Option<Box<Option<Row>>>,
}

impl Txn {
    /// Locks a key, present or not, if that needs no wait. On None, await `lock_row`.
    pub fn try_lock_row(
        &self,
        space: Space,
        key: &[u8],
        mut mode: Mode,
    ) -> Result<Option<RowHandle>, Abort> {
        if self.is_shadow()
            || self.lock_timeout.get() == Some(Duration::ZERO)
            || self.leads && self.with_attempt(|attempt, _| attempt.deferred.has_ops_here())?
            || self.pin(mode)?.is_some()
        {
            return Ok(None);
        }
        let key = Key::new(space, key);
        let (is_free, held) = self.with_primary(|it, _| {
            (it.locks.is_unopposed(&key), it.locks.targets_of(self.attempt).len())
        })?;
        let is_locked = is_free && self.try_protect(&Target::Key(key.clone()), &mut mode, held)?;
        Ok(is_locked.then_some(RowHandle { key, pinned: None }))
    }

    pub async fn lock_row(&self, space: Space, key: &[u8], mode: Mode) -> Result<RowHandle, Abort> {
        let row = self.get(space, key, mode).await?;
        Ok(RowHandle { key: Key::new(space, key), pinned: self.pin(mode)?.map(|_| Box::new(row)) })
    }

    /// Shows a row with this transaction's own writes. `see` must not use the transaction.
    pub fn read_row<T>(
        &self,
        row: &RowHandle,
        see: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Abort> {
        match &row.pinned {
            Some(row) => Ok(see(row.as_deref())),
            None => {
                self.with_rows(|it, rows, engine| see(it.read(rows, &row.key, engine).as_deref()))
            }
        }
    }

    pub fn put_row(&self, row: &RowHandle, bytes: &[u8]) {
        self.put(row.key.space(), row.key.bytes(), bytes);
    }

    pub fn delete_row(&self, row: &RowHandle) {
        self.delete(row.key.space(), row.key.bytes());
    }

    pub fn claim_row(&self, row: &RowHandle, claims: &[Claim]) -> bool {
        self.claim(row.key.space(), row.key.bytes(), claims)
    }
}
