//! Registers, and the buffers that a node's statements use in turn.
//!
//! Most values own no memory. Telling so here spares a call for each that is copied or overwritten.

use std::cell::RefCell;
use std::mem::{ManuallyDrop, forget, swap, take};

use shardline_planner::code::{Code, Operand, Register};
use shardline_value::Value;

use super::Machine;

/// Only a statement that waits keeps its buffers from the next.
const MOST_KEPT: usize = 64;
const MOST_REGISTERS_KEPT: usize = 64;
const MOST_BYTES_KEPT: usize = 4096;

#[derive(Default)]
pub struct Pool {
    registers: RefCell<Vec<Vec<Value>>>,
    bytes: RefCell<Vec<Vec<u8>>>,
}

impl Pool {
    /// An empty list, for a statement's arguments and then the rest of its registers.
    #[inline(always)]
    pub(crate) fn registers(&self) -> Vec<Value> {
        self.registers.borrow_mut().pop().unwrap_or_default()
    }

    /// All are NULL.
    #[inline(always)]
    pub(crate) fn registers_for(&self, code: &Code) -> Vec<Value> {
        let mut registers = code.spare_registers.take();
        if registers.is_empty() {
            registers = self.other_registers_for(code);
        }
        registers
    }

    fn other_registers_for(&self, code: &Code) -> Vec<Value> {
        let mut registers = self.registers();
        extend(&mut registers, code.registers);
        registers
    }

    /// Takes those that some code has run in.
    #[inline(always)]
    pub(crate) fn keep_registers_of(&self, code: &Code, registers: &mut Vec<Value>) {
        let mut spare = code.spare_registers.borrow_mut();
        if !spare.is_empty()
            || registers.len() != code.registers
            || registers.capacity() > MOST_REGISTERS_KEPT
        {
            return self.keep_registers(take(registers));
        }
        for register in registers.iter_mut() {
            register.assign(Value::Null);
        }
        swap(&mut *spare, registers);
    }

    fn keep_registers(&self, mut registers: Vec<Value>) {
        while let Some(last) = registers.last_mut() {
            last.release();
            forget(registers.pop());
        }
        keep(&self.registers, registers, MOST_REGISTERS_KEPT);
    }

    #[inline(always)]
    pub(crate) fn bytes(&self) -> Vec<u8> {
        self.bytes.borrow_mut().pop().unwrap_or_else(|| Vec::with_capacity(256))
    }

    #[inline(always)]
    pub(crate) fn keep_bytes(&self, mut bytes: Vec<u8>) {
        bytes.clear();
        keep(&self.bytes, bytes, MOST_BYTES_KEPT);
    }
}

#[inline(always)]
fn keep<T>(kept: &RefCell<Vec<Vec<T>>>, buffer: Vec<T>, largest: usize) {
    let mut kept = kept.borrow_mut();
    if (1..=largest).contains(&buffer.capacity()) && kept.len() < MOST_KEPT {
        kept.push(buffer);
    }
}

#[inline(always)]
pub(super) fn put(register: &mut Value, value: Value) {
    register.assign(value);
}

#[inline(always)]
pub(super) fn put_copy(register: &mut Value, value: &Value) {
    match value {
        &Value::Int(integer) => put(register, integer.into()),
        other => put_clone(register, other),
    }
}

#[inline(never)]
fn put_clone(register: &mut Value, value: &Value) {
    register.assign(value.clone());
}

#[inline(always)]
pub(super) fn copy(value: &Value) -> Value {
    match value {
        Value::Int(integer) => Value::Int(*integer),
        Value::Null => Value::Null,
        other => other.clone(),
    }
}

#[inline(always)]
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
        // As in `Value::assign`.
        let value = ManuallyDrop::new(value);
        put(&mut self.frame.registers_mut()[register.index()], ManuallyDrop::into_inner(value));
    }

    #[inline(always)]
    pub(super) fn set_integer(&mut self, register: Register, integer: i64) {
        self.set(register, Value::Int(integer));
    }
}
