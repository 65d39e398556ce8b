//! Rows as values. Each carries the names and types of its fields, so it is printed with no schema.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardline_fiber::step;

use crate::{Result, SqlError, SqlState, Type, Value};

const LARGEST_SIZE: usize = 256 << 20;

#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}

pub type RowType = Arc<[Column]>;

#[derive(Debug, Deserialize, Serialize)]
pub struct Record {
    pub of: RowType,
    pub values: Arc<[Value]>,
    size: usize,
}

impl Record {
    pub fn new(of: RowType, values: Arc<[Value]>) -> Result<Self> {
        if of.len() != values.len() {
            return Err(SqlError::mistyped());
        }
        step(values.len());
        let size = 4 * values.iter().map(|it| size_of::<Value>() + it.heap_size()).sum::<usize>();
        if size > LARGEST_SIZE {
            let message = "row is too large, or nested too deeply";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(Self { of, values, size })
    }

    /// Bounds the length of its text, in which a row and an array around it each double the quotes.
    /// So it bounds the nesting of rows as well.
    pub(crate) fn size(&self) -> usize {
        self.size
    }

    #[inline]
    pub fn has_types_of(&self, expected: &[Column]) -> bool {
        let is_same = |(own, other): (&Column, &Column)| {
            own.ty == other.ty || own.ty.base() == other.ty.base()
        };
        self.of.len() == expected.len() && self.of.iter().zip(expected).all(is_same)
    }

    /// Its values, if they are of the types that a plan expects.
    pub fn fields(&self, expected: &[Column]) -> Result<Value> {
        if !self.has_types_of(expected) {
            let message = "a row does not have the columns that were planned for it";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(Value::Array(self.values.clone()))
    }
}
