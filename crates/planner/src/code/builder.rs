//! Collects instructions, and hands out registers, constants and labels.

use shardline_value::Value;

use super::{Code, Instruction, Label, Operand, Register, Registers, Settled};
use crate::access::Need;
use crate::cache::Database;
use crate::plan::{Expr, Slot};

/// Comparing more would take long, and they would all travel with each piece of work.
const MOST_CERTAIN_NEEDS: usize = 64;

pub(super) struct Builder<'a> {
    pub database: &'a Database,
    pub code: Code,
    /// The position of each label. Until the end, instructions hold the labels' numbers.
    labels: Vec<u32>,
    first_temporary: usize,
    next_temporary: usize,
    /// The slots that an [`crate::plan::Op::Assign`] may change in the middle of an expression.
    pub assigned: Vec<Slot>,
    /// Those of the statement at hand.
    pub needs: &'a [Need],
    /// Whether that statement is under no condition.
    pub is_certain: bool,
}

impl<'a> Builder<'a> {
    pub fn new(database: &'a Database, first_temporary: usize) -> Builder<'a> {
        let (constants, registers) = (vec![Value::Null], first_temporary);
        Builder {
            database,
            code: Code {
                stamp: database.stamp,
                database: database.number,
                constants,
                registers,
                variables: registers,
                certain: Settled::AT_START,
                ..Code::default()
            },
            labels: Vec::new(),
            first_temporary,
            next_temporary: first_temporary,
            assigned: Vec::new(),
            needs: &[],
            is_certain: true,
        }
    }

    pub fn finish(mut self) -> Code {
        for instruction in &mut self.code.instructions {
            instruction.visit_labels(|label| label.0 = self.labels[label.position()]);
        }
        self.thread_jumps();
        self.code.instructions.shrink_to_fit();
        self.code
    }

    /// Has a statement that has found its one row pass over the tests of its count.
    fn thread_jumps(&mut self) {
        use Instruction::{BranchIfNoRow, Expect, Found, Jump, NullIfNoRow};
        let all = &mut self.code.instructions;
        for position in (0..all.len()).rev() {
            let mut end = match all[position] {
                Found(end) => end,
                Jump(to) if let Some(&Found(end)) = all.get(to.position()) => end,
                _ => continue,
            };
            while let Some(Expect(_) | BranchIfNoRow(_) | NullIfNoRow(_)) = all.get(end.position())
            {
                end.0 += 1;
            }
            all[position] = Found(end);
        }
    }

    pub fn position(&self) -> usize {
        self.code.instructions.len()
    }

    pub fn emit(&mut self, instruction: Instruction) {
        shardline_fiber::step(shardline_fiber::ITEM_STEPS);
        self.code.instructions.push(instruction);
    }

    pub fn label(&mut self) -> Label {
        self.labels.push(u32::MAX);
        Label(self.labels.len() as u32 - 1)
    }

    /// Has a label stand for the next instruction.
    pub fn place(&mut self, label: Label) {
        self.labels[label.position()] = self.position() as u32;
    }

    pub fn temporary(&mut self) -> Register {
        Register(self.temporaries(1).first)
    }

    pub fn temporaries(&mut self, count: usize) -> Registers {
        let first = self.next_temporary as u32;
        self.next_temporary += count;
        self.code.registers = self.code.registers.max(self.next_temporary);
        Registers { first, count: count as u32 }
    }

    /// The temporaries that `emit` takes are free again after it.
    pub fn scoped(&mut self, emit: impl FnOnce(&mut Self)) {
        let next = self.next_temporary;
        emit(self);
        self.next_temporary = next;
    }

    pub fn begin_statement(&mut self, needs: &'a [Need]) {
        (self.next_temporary, self.needs) = (self.first_temporary, needs);
        self.assigned.clear();
    }

    pub fn constant(&mut self, value: Value) -> Operand {
        if value.is_null() {
            return Operand::NULL;
        }
        self.code.constants.push(value);
        Operand(!(self.code.constants.len() as u32 - 1))
    }

    /// An operand as the general operators read it.
    pub fn as_expr(&self, operand: Operand) -> Expr {
        match self.code.constants.get(!operand.0 as usize) {
            Some(value) => Expr::Constant(value.clone()),
            None => Expr::Variable(Slot(operand.0 as usize)),
        }
    }

    /// Says whether they are now among those that are checked as the code starts.
    pub fn add_certain_needs(&mut self, needs: &[Need]) -> bool {
        let known = &mut self.code.certain_needs;
        let fits = self.is_certain && known.len() + needs.len() <= MOST_CERTAIN_NEEDS;
        for need in needs.iter().filter(|_| fits) {
            if !known.contains(need) {
                known.push(*need);
            }
        }
        fits
    }
}
