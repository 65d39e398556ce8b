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
const MOST_REGISTERS_KEPT: usize = 64;
const MOST_BYTES_KEPT: usize = 4096;

#[derive(Default)]
pub struct Pool {
    registers: RefCell<Vec<Vec<Value>>>,
    bytes: RefCell<Vec<Vec<u8>>>,
    /// A result of one row, emptied.
    result: RefCell<Vec<Row>>,
}

impl Pool {
    /// Those after the code's variables may still hold numbers, and must be written before they are read.
    #[inline]
    pub(crate) fn registers(&self, code: &Code) -> Vec<Value> {
        let mut registers = self.registers.borrow_mut().pop().unwrap_or_default();
        if registers.len() < code.registers {
            extend(&mut registers, code.registers);
        }
        registers[..code.variables].iter_mut().for_each(|it| overwrite(it, Value::Null));
        registers
    }

    #[inline]
    pub(crate) fn keep_registers(&self, mut registers: Vec<Value>) {
        registers.iter_mut().for_each(release);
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

/// Leaves a register with a value that owns no memory.
#[inline(always)]
fn release(register: &mut Value) {
    #[inline(never)]
    fn clear(register: &mut Value) {
        *register = Value::Null;
    }
    if !matches!(register, Value::Int(_)) && !matches!(register, Value::Null | Value::Bool(_)) {
        clear(register);
    }
}

/// For a register that has been released.
#[inline(always)]
fn overwrite(register: &mut Value, value: Value) {
    forget(replace(register, value));
}

#[inline(always)]
pub(super) fn put(register: &mut Value, value: Value) {
    release(register);
    overwrite(register, value);
}

#[inline(always)]
pub fn put_copy(register: &mut Value, value: &Value) {
    match value {
        Value::Int(integer) => put_integer(register, *integer),
        other => put(register, copy(other)),
    }
}

#[inline(always)]
fn put_integer(register: &mut Value, integer: i64) {
    release(register);
    overwrite(register, Value::Int(integer));
}

#[inline(always)]
pub(super) fn copy(value: &Value) -> Value {
    match value {
        Value::Int(integer) => Value::Int(*integer),
        Value::Null => Value::Null,
        other => other.clone(),
    }
}

pub(super) fn extend(registers: &mut Vec<Value>, count: usize) {
    registers.reserve_exact(count.saturating_sub(registers.len()));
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
        put(&mut self.frame.registers_mut()[register.index()], value);
    }

    #[inline(always)]
    pub(super) fn set_integer(&mut self, register: Register, integer: i64) {
        put_integer(&mut self.frame.registers_mut()[register.index()], integer);
    }
}
