//! Compiles the body of a function: its control flow, and what it does with each fragment's rows.
//!
//! A fragment that could not be planned is only its [`Instruction::Begin`], which raises the error.

use shardline_value::SqlError;

use super::builder::Builder;
use super::statement::Wanted;
use super::{Catches, Code, Expected, Instruction, Label, Operand, Other, Register, Settled};
use crate::cache::Database;
use crate::catalog::Returns;
use crate::error;
use crate::plan::{Expr, Op, Plan, Slot, Tag};
use crate::plpgsql::compile::{Function, Unit};
use crate::plpgsql::program::{Block, FragmentId, Iteration, Kind, Statement};

/// A statement costs about as much as reading this many rows.
const ROWS_A_STATEMENT: usize = 8;
const INSTRUCTIONS_A_ROW: usize = 32;

struct Body<'a> {
    out: Builder<'a>,
    function: &'a Function,
    /// The loops and blocks around the statement at hand, the innermost last.
    enclosing: Vec<Enclosing<'a>>,
    /// How many loops, blocks with handlers, and handlers are open there.
    depth: u32,
    line: Option<usize>,
    /// How many statements have needed rights.
    numbered: u32,
}

struct Enclosing<'a> {
    label: &'a Option<String>,
    /// That of the statement itself.
    depth: u32,
    end: Label,
    /// For a loop.
    next_round: Option<Label>,
}

/// A fragment that has a plan.
#[derive(Clone, Copy)]
struct Query<'a> {
    fragment: u32,
    unit: &'a Unit,
    plan: &'a Plan,
}

impl Code {
    pub fn of_function(database: &Database, function: &Function) -> Code {
        let slots = function.units.iter().flatten().map(|unit| unit.free_slot.0);
        let out = Builder::new(database, slots.fold(function.variables.len(), usize::max));
        let mut body =
            Body { out, function, enclosing: Vec::new(), depth: 0, line: None, numbered: 0 };
        body.statements(&function.program.body);
        let routine = &function.routine;
        let is_void = routine.returns_set || matches!(routine.returns, Returns::Nothing);
        if is_void || !function.program.outputs.is_empty() {
            body.out.emit(Instruction::Return(None));
        } else {
            let message = "control reached end of function without RETURN";
            body.fail(error!(FUNCTION_EXECUTED_NO_RETURN_STATEMENT, "{message}"));
        }
        let values = function.initial_values.iter().enumerate().filter(|it| !it.1.is_null());
        let initial_values = values.map(|(slot, it)| (Slot(slot).into(), it.clone())).collect();
        Code { initial_values, ..body.out.finish() }
    }
}

impl<'a> Body<'a> {
    fn statements(&mut self, statements: &'a [Statement]) {
        let outer = self.line;
        for statement in statements {
            self.set_line(Some(statement.line));
            self.statement(&statement.kind);
        }
        self.set_line(outer);
    }

    fn set_line(&mut self, line: Option<usize>) {
        self.line = line;
        self.out.code.lines.push((self.out.position(), line));
    }

    /// For what may never run.
    fn uncertain(&mut self, emit: impl FnOnce(&mut Self)) {
        let outer = std::mem::take(&mut self.out.is_certain);
        emit(self);
        self.out.is_certain = outer;
    }

    fn statement(&mut self, kind: &'a Kind) {
        let function = self.function;
        match kind {
            Kind::Block(block) => self.block(block),
            // It still has the value that the call began with.
            Kind::Reset(_) if self.out.position() == 0 => {}
            Kind::Reset(slot) => {
                let from = self.out.constant(function.initial_values[slot.0].clone());
                self.out.emit(Instruction::Move { from, to: (*slot).into() });
            }
            Kind::Assign(value) => self.fragment(*value, Body::assignment),
            Kind::If { branches, otherwise } => self.conditional(branches, otherwise),
            Kind::Loop { label, iteration, body } => self.repeat(label, iteration, body),
            Kind::Exit { label, continues } => self.exit(label, *continues),
            Kind::Return(None) => self.out.emit(Instruction::Return(None)),
            Kind::Return(Some(value)) => self.fragment(*value, Body::return_value),
            Kind::ReturnFirst(query) => self.fragment(*query, |it, query| {
                let row = it.first_row(query, false);
                it.return_row(row);
            }),
            Kind::ReturnNext(None) => {
                let outputs = function.program.outputs.iter().map(|&it| Register::from(it).into());
                self.out.emit(Instruction::ReturnNext(outputs.collect()));
            }
            Kind::ReturnNext(Some(list)) => self.fragment(*list, |it, query| {
                let row = it.only_row(query);
                it.out.emit(Instruction::ReturnNext(row.into()));
            }),
            Kind::Perform(statement) | Kind::Run(statement) => match &function.units[statement.0] {
                Ok(Unit { plan: None, .. }) => self.other(Other::Define(*statement)),
                _ => self.fragment(*statement, |it, query| {
                    it.perform(query, matches!(kind, Kind::Perform(_)))
                }),
            },
            Kind::Select { query, is_strict } => {
                self.fragment(*query, |it, query| it.select(query, *is_strict))
            }
            Kind::ReturnQuery(query) => self.other(Other::ReturnQuery(*query)),
            Kind::ReturnDynamic(source) => self.other(Other::ReturnDynamic(source.clone())),
            Kind::Raise(raise) => self.other(Other::Raise((**raise).clone())),
            Kind::RaiseAgain => self.other(Other::RaiseAgain),
            Kind::Execute(execute) => self.other(Other::Execute((**execute).clone())),
            Kind::Cursor(slot, action) => self.other(Other::Cursor(*slot, (**action).clone())),
            &Kind::EndTransaction { commits } => {
                self.other(Other::EndTransaction);
                self.marked(Instruction::Suspend { commits });
            }
        }
    }

    fn marked(&mut self, instruction: Instruction) {
        self.out.code.marks.push(self.out.position());
        self.out.emit(instruction);
    }

    fn other(&mut self, other: Other) {
        self.marked(Instruction::Other(Box::new(other)));
    }

    fn fragment(&mut self, id: FragmentId, emit: impl FnOnce(&mut Self, Query<'a>)) {
        let (fragment, start) = (id.0 as u32, self.out.position());
        self.marked(Instruction::Begin {
            fragment,
            work: 0,
            needs: Settled::NEVER,
            is_tallied: false,
        });
        let Ok(unit) = &self.function.units[id.0] else { return };
        let Some(plan) = &unit.plan else {
            return self.fail(SqlError::internal("a statement without a plan was asked for rows"));
        };
        self.out.begin_statement(&unit.needs);
        let needs =
            if self.function.assumes_shapes(id) { Settled::NEVER } else { self.number(unit) };
        emit(self, Query { fragment, unit, plan });
        let work = (ROWS_A_STATEMENT + (self.out.position() - start) / INSTRUCTIONS_A_ROW) as u32;
        let is_tallied = unit.needs.iter().any(|need| need.1.is_for_rows());
        self.out.code.instructions[start] =
            Instruction::Begin { fragment, work, needs, is_tallied };
    }

    fn number(&mut self, unit: &Unit) -> Settled {
        if self.function.must_refuse(unit) {
            return Settled::NEVER;
        } else if unit.needs.is_empty() {
            return Settled::CURRENT;
        }
        self.numbered += 1;
        let own = 1_u64.checked_shl(self.numbered + 1).unwrap_or(Settled::NEVER.0);
        let needs = Settled(own | Settled::CURRENT.0);
        if self.out.add_certain_needs(&unit.needs) {
            self.out.code.certain = self.out.code.certain.with(needs);
        }
        needs
    }

    fn fail(&mut self, error: SqlError) {
        self.out.emit(Instruction::Fail(Box::new(error)));
    }

    /// Its operands mean something only if there is one.
    fn first_row(&mut self, query: Query, looks_further: bool) -> Vec<Operand> {
        self.out.plan(query.fragment, query.plan, Wanted::Row { looks_further }).operands()
    }

    fn row_or_nulls(&mut self, query: Query, is_only: bool) -> Vec<Operand> {
        let wanted = Wanted::Row { looks_further: is_only };
        let row = self.out.plan(query.fragment, query.plan, wanted);
        if is_only {
            self.out.emit(Instruction::Expect(Expected::Value));
        }
        self.out.emit(Instruction::NullIfNoRow(row));
        row.operands()
    }

    fn only_row(&mut self, query: Query) -> Vec<Operand> {
        match query.plan.as_row() {
            Some([expr]) => vec![self.out.value(expr, &[])],
            _ => self.row_or_nulls(query, true),
        }
    }

    fn value(&mut self, query: Query) -> Operand {
        self.only_row(query).pop().unwrap_or(Operand::NULL)
    }

    fn store(&mut self, stores: &[(Slot, Expr)], row: &[Operand]) {
        // The footprint lacks their calls.
        self.out.needs = &[];
        stores.iter().for_each(|(slot, expr)| self.store_one(*slot, expr, row));
    }

    fn store_one(&mut self, slot: Slot, expr: &Expr, row: &[Operand]) {
        if !self.function.program.declarations[slot.0].not_null {
            return self.out.assign(expr, row, slot.into());
        }
        let value = self.out.value(expr, row);
        self.out.emit(Instruction::NotNull { value, variable: slot.into() });
        self.out.emit(Instruction::Move { from: value, to: slot.into() });
    }

    /// Emits what is done with a row, and what is done without one.
    fn either(&mut self, with_row: impl FnOnce(&mut Self), without: impl FnOnce(&mut Self)) {
        let (absent, end) = (self.out.label(), self.out.label());
        self.out.emit(Instruction::BranchIfNoRow(absent));
        with_row(self);
        self.out.emit(Instruction::Jump(end));
        self.out.place(absent);
        self.uncertain(without);
        self.out.place(end);
    }

    fn assignment(&mut self, query: Query) {
        let stores = &query.unit.stores;
        if let Some((slot, unset)) = &query.unit.unset {
            let row = self.first_row(query, false);
            let reset = |it: &mut Self| {
                it.store_one(*slot, &Expr::NULL, &[]);
                it.store_one(*slot, &Expr::Constant(unset.clone()), &[]);
            };
            self.either(|it| it.store(stores, &row), reset);
        } else if let (Some([expr]), [(slot, Expr::Column(0))]) = (query.plan.as_row(), &stores[..])
        {
            self.store_one(*slot, expr, &[]);
        } else {
            let row = self.only_row(query);
            self.store(stores, &row);
        }
    }

    fn count(&mut self) {
        if let Some((found, row_count)) = self.function.program.counters {
            self.out.emit(Instruction::Count { found: found.into(), row_count: row_count.into() });
        }
    }

    fn select(&mut self, query: Query, is_strict: bool) {
        let must_be_one = is_strict || !matches!(query.unit.tag, Tag::Select(_));
        let (row, stores) = (self.first_row(query, must_be_one), &query.unit.stores);
        self.count();
        if is_strict {
            self.out.emit(Instruction::Expect(Expected::Strict));
            return self.store(stores, &row);
        } else if must_be_one {
            self.out.emit(Instruction::Expect(Expected::Target));
        }
        let missing = Instruction::StoreMissing { fragment: query.fragment };
        self.either(|it| it.store(stores, &row), |it| it.out.emit(missing));
    }

    fn perform(&mut self, query: Query, may_drop_rows: bool) {
        let (unit, counters) = (query.unit, self.function.program.counters);
        if !unit.stores.is_empty() {
            let row = self.row_or_nulls(query, false);
            return self.store(&unit.stores, &row);
        } else if !may_drop_rows && !unit.columns.is_empty() {
            let hint = "If you want to discard the results of a SELECT, use PERFORM instead.";
            let error = error!(SYNTAX_ERROR, "query has no destination for result data");
            return self.fail(error.with_hint(hint));
        }
        self.out.plan(query.fragment, query.plan, Wanted::Count { is_needed: counters.is_some() });
        if !matches!(unit.tag, Tag::Other(_)) {
            self.count();
        } else if let Some((_, row_count)) = counters {
            self.out.assign(&Expr::constant(0_i64), &[], row_count.into());
        }
    }

    fn return_value(&mut self, query: Query) {
        if let Returns::Row(_) = self.function.routine.returns {
            let row = self.first_row(query, true);
            self.out.emit(Instruction::Expect(Expected::Value));
            return self.return_row(row);
        }
        let mut result = self.value(query);
        if let Some(cast) = &query.unit.cast {
            // None of the function's own handlers sees that the value does not fit its type.
            let to = self.out.temporary();
            self.out.emit(Instruction::Move { from: result, to });
            if self.depth > 0 {
                self.out.emit(Instruction::Leave { depth: 0 });
            }
            self.out.needs = &[];
            result = self.out.value(cast, &[to.into()]);
        }
        self.out.emit(Instruction::Return(Some(result)));
    }

    fn return_row(&mut self, mut row: Vec<Operand>) {
        let absent = self.out.label();
        self.out.emit(Instruction::BranchIfNoRow(absent));
        let result = if let Returns::Row(_) = self.function.routine.returns {
            let to = self.out.temporary();
            self.out.emit(Instruction::Apply { op: Box::new(Op::Array), of: row.into(), to });
            to.into()
        } else {
            row.pop().unwrap_or(Operand::NULL)
        };
        self.out.emit(Instruction::Return(Some(result)));
        self.out.place(absent);
        self.out.emit(Instruction::Return(Some(Operand::NULL)));
    }

    fn unless_true(&mut self, condition: FragmentId, to: Label) {
        self.fragment(condition, |it, query| match query.plan.as_row() {
            Some([expr]) => it.out.unless_true(expr, &[], to),
            _ => {
                let value = it.value(query);
                it.out.unless_true(&Expr::Column(0), &[value], to);
            }
        });
    }

    fn conditional(
        &mut self,
        branches: &'a [(FragmentId, Vec<Statement>)],
        otherwise: &'a [Statement],
    ) {
        let (end, is_certain) = (self.out.label(), self.out.is_certain);
        for (condition, body) in branches {
            let next = self.out.label();
            self.unless_true(*condition, next);
            self.out.is_certain = false;
            self.statements(body);
            self.out.emit(Instruction::Jump(end));
            self.out.place(next);
        }
        self.statements(otherwise);
        self.out.place(end);
        self.out.is_certain = is_certain;
    }

    fn repeat(&mut self, label: &'a Option<String>, iteration: &Iteration, body: &'a [Statement]) {
        let (depth, next_round, end) = (self.depth, self.out.label(), self.out.label());
        let round = match *iteration {
            Iteration::Forever | Iteration::While(_) => {
                self.out.emit(Instruction::Loop { sets_found: false });
                Instruction::Round { counter: None, end }
            }
            Iteration::Range { counter, from, to, step, is_reversed } => {
                self.out.emit(Instruction::Loop { sets_found: true });
                for (bound, which) in [from, to, step].into_iter().zip(0..) {
                    self.fragment(bound, |it, query| {
                        let value = it.value(query);
                        it.out.emit(Instruction::Bound { which, value, is_reversed });
                    });
                }
                Instruction::Round { counter: Some(counter.into()), end }
            }
            Iteration::Rows(_) | Iteration::Elements(_) | Iteration::Dynamic { .. } => {
                self.other(Other::Loop(iteration.clone()));
                Instruction::NextRow { end }
            }
        };
        self.out.place(next_round);
        self.out.emit(round);
        if let Iteration::While(condition) = iteration {
            self.unless_true(*condition, end);
        }
        self.enclosing.push(Enclosing { label, depth, end, next_round: Some(next_round) });
        self.uncertain(|it| it.deeper(body));
        self.enclosing.pop();
        self.out.emit(Instruction::Jump(next_round));
        self.out.place(end);
        self.out.emit(Instruction::Leave { depth });
    }

    fn deeper(&mut self, body: &'a [Statement]) {
        self.depth += 1;
        self.statements(body);
        self.depth -= 1;
    }

    fn exit(&mut self, label: &Option<String>, continues: bool) {
        let is_meant = |it: &&Enclosing| match label {
            Some(_) => it.label == label,
            None => it.next_round.is_some(),
        };
        let meant = self.enclosing.iter().rfind(is_meant).expect("the parser has found it");
        let (depth, to) = match meant.next_round.filter(|_| continues) {
            Some(next_round) => (meant.depth + 1, next_round),
            None => (meant.depth, meant.end),
        };
        if depth < self.depth {
            self.out.emit(Instruction::Leave { depth });
        }
        self.out.emit(Instruction::Jump(to));
    }

    fn block(&mut self, block: &'a Block) {
        let (depth, end) = (self.depth, self.out.label());
        self.enclosing.push(Enclosing { label: &block.label, depth, end, next_round: None });
        if block.handlers.is_empty() {
            self.statements(&block.body);
            self.out.place(end);
        } else {
            let starts = Vec::from_iter(block.handlers.iter().map(|_| self.out.label()));
            let conditions = block.handlers.iter().map(|it| it.conditions.clone());
            let handlers = conditions.zip(starts.clone()).collect();
            let catches = Catches { handlers, first_error_item: block.first_error_item };
            self.marked(Instruction::Try(Box::new(catches)));
            self.deeper(&block.body);
            for (handler, start) in block.handlers.iter().zip(starts) {
                self.out.emit(Instruction::Jump(end));
                self.out.place(start);
                self.uncertain(|it| it.deeper(&handler.body));
            }
            self.out.place(end);
            self.out.emit(Instruction::Leave { depth });
        }
        self.enclosing.pop();
    }
}
