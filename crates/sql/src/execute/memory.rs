//! Accounts for the rows that a job keeps, so that a query too big for memory fails by itself.

use std::ops::Deref;

use shardline_value::{Result, Value};

use super::{Row, Run};
use crate::error;

const JOB_BYTES: usize = 2 << 30;
/// Each time a job grows by this much, it asks whether the node can afford it.
const STEP_BYTES: usize = 8 << 20;

/// Memory that is counted against a job until this is dropped.
pub struct Charge<'a> {
    run: &'a Run,
    bytes: usize,
}

impl<'a> Charge<'a> {
    pub fn new(run: &'a Run) -> Charge<'a> {
        Charge { run, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        shardline_fiber::step(bytes);
        let before = self.run.memory.get();
        let after = before + bytes;
        self.run.memory.set(after);
        self.bytes += bytes;
        let has_grown = before / STEP_BYTES != after / STEP_BYTES;
        if after > JOB_BYTES || (has_grown && self.run.txn.memory_is_short()) {
            return Err(error!(OUT_OF_MEMORY, "out of memory")
                .with_detail(format!("The statement was holding {} MiB of rows.", after >> 20))
                .with_hint("Filter, aggregate or limit the rows, or work in smaller batches."));
        }
        Ok(())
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
        Value::Array(self.rows.into_iter().map(|row| Value::Array(row.into())).collect())
    }
}

impl Deref for Buffer<'_> {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        &self.rows
    }
}
