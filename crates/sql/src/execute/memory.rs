//! Accounts for the rows that a job keeps, so that a query too big for memory fails by itself.

use std::ops::{Deref, DerefMut};

use shardline_value::{Result, Value};

use super::{Row, Run};
use crate::error;

const JOB_BYTES: usize = 2 << 30;
/// Each time a job grows by this much, it asks whether the node can afford it.
const STEP_BYTES: usize = 8 << 20;
/// What it costs to move or free one item of a collection.
pub const ITEM_STEPS: usize = 64;

/// Memory that is counted against a job until this is dropped.
pub struct Charge<'a> {
    run: &'a Run,
    bytes: usize,
    limit: usize,
}

impl<'a> Charge<'a> {
    pub fn new(run: &'a Run) -> Charge<'a> {
        Charge::up_to(run, usize::MAX)
    }

    /// One with a limit of its own, besides the job's.
    pub fn up_to(run: &'a Run, limit: usize) -> Charge<'a> {
        Charge { run, bytes: 0, limit }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        shardline_fiber::step(bytes);
        let before = self.run.memory.get();
        let after = before + bytes;
        self.run.memory.set(after);
        self.bytes += bytes;
        let has_grown = before / STEP_BYTES != after / STEP_BYTES;
        if after > JOB_BYTES || self.is_exceeded() || (has_grown && self.run.txn.memory_is_short())
        {
            return Err(error!(OUT_OF_MEMORY, "out of memory")
                .with_detail(format!("The statement was holding {} MiB of rows.", after >> 20))
                .with_hint("Filter, aggregate or limit the rows, or work in smaller batches."));
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_exceeded(&self) -> bool {
        self.bytes > self.limit
    }

    pub fn add_row(&mut self, row: &[Value]) -> Result<()> {
        self.add(
            size_of::<Row>() + size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>(),
        )
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.run.memory.update(|bytes| bytes - self.bytes);
    }
}

/// A collection that may grow so big that freeing it all at once would hold up the node.
#[derive(Default)]
pub struct Bulk<T: Default + IntoIterator>(pub T);

impl<T: Default + IntoIterator> Bulk<T> {
    pub fn take(&mut self) -> T {
        std::mem::take(&mut self.0)
    }
}

impl<T: Default + IntoIterator> Drop for Bulk<T> {
    fn drop(&mut self) {
        self.take().into_iter().for_each(|_| shardline_fiber::step(ITEM_STEPS));
    }
}

impl<T: Default + IntoIterator> Deref for Bulk<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Default + IntoIterator> DerefMut for Bulk<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// Rows with their charge.
pub struct Buffer<'a> {
    pub rows: Vec<Row>,
    pub charge: Charge<'a>,
}

impl<'a> Buffer<'a> {
    pub fn new(run: &'a Run) -> Buffer<'a> {
        Buffer { rows: Vec::new(), charge: Charge::new(run) }
    }

    pub fn push(&mut self, row: Row) -> Result<()> {
        self.charge.add_row(&row)?;
        self.rows.push(row);
        Ok(())
    }

    /// The rows as one value: an array of arrays.
    pub fn into_value(self) -> Value {
        Value::Array(self.into_rows().map(|row| Value::Array(row.into())).collect())
    }

    pub fn into_rows(mut self) -> impl Iterator<Item = Row> + use<> {
        std::mem::take(&mut self.rows).into_iter().inspect(|_| shardline_fiber::step(ITEM_STEPS))
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        drop(Bulk(std::mem::take(&mut self.rows)));
    }
}

impl Deref for Buffer<'_> {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        &self.rows
    }
}
