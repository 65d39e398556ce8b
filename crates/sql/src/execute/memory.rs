//! Collections that may grow so big that filling or freeing them at once would stall the node.

use std::ops::{Deref, DerefMut};

use shardline_fiber::{ITEM_STEPS, step, step_freeing};
use shardline_value::Value;

use super::Row;

/// A collection that is freed a few items at a time.
#[derive(Default)]
pub struct Bulk<T: Default + IntoIterator>(pub T);

impl<T: Default + IntoIterator> Bulk<T> {
    pub fn take(&mut self) -> T {
        std::mem::take(&mut self.0)
    }
}

impl<T: Default + IntoIterator> Drop for Bulk<T> {
    fn drop(&mut self) {
        self.take().into_iter().for_each(|_| step_freeing(ITEM_STEPS));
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

/// The rows that an operator keeps.
#[derive(Default)]
pub struct Buffer {
    pub rows: Vec<Row>,
}

impl Buffer {
    pub fn push(&mut self, row: Row) {
        self.rows.push(row);
        step(ITEM_STEPS);
    }

    /// For a sink that keeps every row.
    pub fn keep(&mut self, row: &[Value]) -> shardline_value::Result<bool> {
        self.push(row.to_vec());
        Ok(true)
    }

    /// The rows as one value: an array of arrays.
    pub fn into_value(self) -> Value {
        Value::Array(self.into_rows().map(|row| Value::Array(row.into())).collect())
    }

    pub fn into_rows(mut self) -> impl Iterator<Item = Row> + use<> {
        std::mem::take(&mut self.rows).into_iter().inspect(|_| step(ITEM_STEPS))
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        drop(Bulk(std::mem::take(&mut self.rows)));
    }
}

impl Deref for Buffer {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        &self.rows
    }
}
