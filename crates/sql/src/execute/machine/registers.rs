//! Registers, and the buffers that a node's statements use in turn.
//!
//! Most values own no memory. Telling so here spares a call for each that is copied or overwritten.

use std::cell::RefCell;
use std::mem::{forget, replace};

use shardline_planner::code::{Code, Operand, Register};
use shardline_value::Value;

use super::Machine;
use crate::execute::{Bulk, Row};

/// Only a statement that waits keeps its buffers from the next.
const MOST_KEPT: usize = 64;
const MOST_REGISTERS_KEPT: usize = 256;
const MOST_BYTES_KEPT: usize = 4096;

#[derive(Default)]
pub struct Pool {
    registers: RefCell<Vec<Vec<Value>>>,
    bytes: RefCell<Vec<Vec<u8>>>,
    /// A result of one row, emptied.
    result: RefCell<Vec<Row>>,
}

impl Pool {
    #[inline]
    pub(crate) fn registers(&self) -> Vec<Value> {
        self.registers.borrow_mut().pop().unwrap_or_else(|| Vec::with_capacity(32))
    }

    pub(crate) fn keep_registers(&self, mut registers: Vec<Value>) {
        registers.drain(..).for_each(discard);
        keep(&self.registers, registers, MOST_REGISTERS_KEPT);
    }

    pub(crate) fn result(&self, row: &[Value]) -> Vec<Row> {
        let mut rows = self.result.take();
        rows.resize_with(1, Row::new);
        rows[0].extend(row.iter().map(copy));
        rows
    }

    pub(crate) fn keep_result(&self, mut rows: Vec<Row>) {
        let [row] = &mut rows[..] else { return drop(Bulk(rows)) };
        row.clear();
        self.result.replace(rows);
    }

    #[inline]
    pub(crate) fn bytes(&self) -> Vec<u8> {
        self.bytes.borrow_mut().pop().unwrap_or_else(|| Vec::with_capacity(256))
    }

    #[inline]
    pub(crate) fn keep_bytes(&self, mut bytes: Vec<u8>) {
        bytes.clear();
        keep(&self.bytes, bytes, MOST_BYTES_KEPT);
    }
}

#[inline]
fn keep<T>(kept: &RefCell<Vec<Vec<T>>>, buffer: Vec<T>, largest: usize) {
    let mut kept = kept.borrow_mut();
    if (1..=largest).contains(&buffer.capacity()) && kept.len() < MOST_KEPT {
        kept.push(buffer);
    }
}

#[inline(always)]
fn discard(value: Value) {
    match value {
        Value::Null | Value::Bool(_) | Value::Int(_) | Value::TimestampTz(_) => forget(value),
        _ => drop(value),
    }
}

#[inline(always)]
pub(super) fn copy(value: &Value) -> Value {
    match value {
        Value::Int(integer) => Value::Int(*integer),
        Value::Null => Value::Null,
        other => other.clone(),
    }
}

#[inline]
pub(super) fn extend(registers: &mut Vec<Value>, count: usize) {
    registers.extend((registers.len()..count).map(|_| Value::Null));
}

impl Machine<'_> {
    #[inline(always)]
    pub(super) fn get<'s>(&'s mut self, operand: Operand, code: &'s Code) -> &'s Value {
        operand.read(self.frame.registers_mut(), &code.constants)
    }

    #[inline(always)]
    pub(super) fn pair<'s>(&'s mut self, of: [Operand; 2], code: &'s Code) -> [&'s Value; 2] {
        let registers = self.frame.registers_mut();
        [of[0].read(registers, &code.constants), of[1].read(registers, &code.constants)]
    }

    pub(super) fn copies<T: FromIterator<Value>>(&mut self, of: &[Operand], code: &Code) -> T {
        of.iter().map(|&operand| copy(self.get(operand, code))).collect()
    }

    #[inline(always)]
    pub(super) fn set(&mut self, register: Register, value: Value) {
        discard(replace(&mut self.frame.registers_mut()[register.index()], value));
    }
}
