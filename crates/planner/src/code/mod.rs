//! Flat programs over registers, which functions and statements on one row are compiled to.
//!
//! Control flow, scalar expressions and access by primary key become instructions. Any other plan
//! stays a tree, and one instruction hands it to the general operators. The first registers are the
//! plans' own variables, so nothing is copied for that.
//!
//! No temporary register is live from one fragment of a function to the next. So a call can go on in
//! a version that was compiled for another schema, from the same [mark](Code::marks).

mod body;
mod builder;
mod expression;
mod statement;
mod write;

use std::cell::RefCell;
use std::cmp::Ordering;
use std::ops::Range;
use std::rc::{Rc, Weak};

use shardline_store::{Mode, Space};
use shardline_value::{Cast, Function, IntegerOperator, SqlError, SqlState, Value};

use crate::access::Need;
use crate::cache::Relation;
use crate::catalog::{FunctionId, Oid, Stamp};
use crate::plan::{
    ChangeKind, Comparison, Credit, Escrow, Expr, Op, RowEffect, RowPlan, Scan, Slot,
};
use crate::plpgsql::program::{CursorAction, Execute, FragmentId, Iteration, Raise, Source};

#[derive(Default)]
pub struct Code {
    /// That of the schema which it was compiled for.
    pub stamp: Stamp,
    /// The number of the [`crate::cache::Database`] in which its callees were found.
    pub database: u64,
    pub instructions: Vec<Instruction>,
    pub constants: Vec<Value>,
    pub registers: usize,
    /// So many of those are the slots of its plans. The rest are temporary.
    pub variables: usize,
    /// The variables that do not start as NULL, unless an argument is given for them.
    pub initial_values: Vec<(Register, Value)>,
    /// The positions at which a call may change versions. All versions have as many, in the same order.
    pub marks: Vec<usize>,
    /// Where the instructions for each line of the source begin.
    lines: Vec<(usize, Option<usize>)>,
    /// The inlined `CHECK`s. An error in one is met again, in its proper order, by the write after them.
    checks: Vec<Range<usize>>,
    /// The rights of the statements that are under no condition, and of the functions that those call.
    pub certain_needs: Vec<Need>,
    /// What is settled for a role that has all those.
    pub certain: Settled,
    /// For the roles that have lately run it: the definers that it relies on, if the role has those rights.
    pub definers: RefCell<Vec<(Oid, Option<Definers>)>>,
    /// The same for when it begins a script.
    pub script_definers: RefCell<Vec<ScriptDefiners>>,
    /// The registers of its last run, all NULL again. Empty while another run has them.
    pub spare_registers: RefCell<Vec<Value>>,
}

pub struct ScriptDefiners {
    pub role: Oid,
    /// Those that every statement of the session relies on.
    pub of_session: Box<[u32]>,
    /// Those and the code's own.
    pub all: Definers,
}

/// In ascending order.
pub type Definers = Rc<[u32]>;

impl std::fmt::Debug for Code {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} instructions", self.instructions.len())
    }
}

impl Code {
    pub fn line_at(&self, position: usize) -> Option<usize> {
        let count = self.lines.partition_point(|&(start, _)| start <= position);
        self.lines[..count].last()?.1
    }

    /// Where to go on after an error, if it is that of an inlined `CHECK`.
    pub fn after_checks(&self, position: usize) -> Option<usize> {
        self.checks.iter().find(|it| it.contains(&position)).map(|it| it.end)
    }

    pub fn mark_at(&self, position: usize) -> usize {
        self.marks.binary_search(&position).expect("only a marked instruction plans anything")
    }
}

/// A set of statements whose rights have been checked and whose definitions are relied on.
#[derive(Clone, Copy, Default)]
pub struct Settled(u64);

impl Settled {
    pub const NOTHING: Settled = Settled(0);
    /// The code is for the job's schema and role, and no cursor watches it. All statements need that.
    pub const CURRENT: Settled = Settled(1);
    /// All of [`Code::certain_needs`] have been checked.
    pub const AT_START: Settled = Settled(3);
    /// For a statement that is checked each time.
    const NEVER: Settled = Settled(1 << 63);

    #[inline]
    pub fn includes(self, other: Settled) -> bool {
        self.0 & other.0 == other.0
    }

    #[inline]
    pub fn with(self, other: Settled) -> Settled {
        Settled((self.0 | other.0) & !Settled::NEVER.0)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Register(u32);

impl Register {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl From<Slot> for Register {
    fn from(slot: Slot) -> Register {
        Register(slot.0 as u32)
    }
}

/// Consecutive registers that hold a row.
#[derive(Clone, Copy, Default)]
pub struct Registers {
    first: u32,
    count: u32,
}

impl Registers {
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.first as usize..self.first as usize + self.count as usize
    }

    fn iter(self) -> impl Iterator<Item = Register> {
        (self.first..self.first + self.count).map(Register)
    }

    fn operands(self) -> Vec<Operand> {
        self.iter().map(Operand::from).collect()
    }
}

/// A register, or the complement of a constant's number. The bounds check tells which.
#[derive(Clone, Copy, PartialEq)]
pub struct Operand(u32);

impl Operand {
    const NULL: Operand = Operand(!0);

    #[inline(always)]
    pub fn read<'a>(self, registers: &'a [Value], constants: &'a [Value]) -> &'a Value {
        registers.get(self.0 as usize).unwrap_or_else(|| &constants[!self.0 as usize])
    }
}

impl From<Register> for Operand {
    fn from(register: Register) -> Operand {
        Operand(register.0)
    }
}

/// The position of an instruction.
#[derive(Clone, Copy)]
pub struct Label(u32);

impl Label {
    #[inline]
    pub fn position(self) -> usize {
        self.0 as usize
    }
}

/// A set of the results of a comparison, where `None` is unknown.
#[derive(Clone, Copy)]
pub struct Orderings(u8);

impl Orderings {
    fn of(comparison: Comparison, is_meant: impl Fn(Option<bool>) -> bool) -> Orderings {
        let all = [Some(Ordering::Less), Some(Ordering::Equal), Some(Ordering::Greater), None];
        let meant = all.into_iter().filter(|it| is_meant(it.map(|it| comparison.holds(it))));
        Orderings(meant.map(Orderings::bit).sum())
    }

    #[inline]
    fn bit(ordering: Option<Ordering>) -> u8 {
        ordering.map_or(8, |it| 1 << (it as i8 + 1))
    }

    #[inline]
    pub fn contains(self, ordering: Option<Ordering>) -> bool {
        self.0 & Orderings::bit(ordering) != 0
    }
}

/// Besides its registers, the machine has a key, the row that is stored under it, and a count of rows.
#[rustfmt::skip]
#[repr(u8)]
pub enum Instruction {
    Move { from: Operand, to: Register },
    /// `function` is called only for a NULL or an error.
    Integer { operator: IntegerOperator, function: Function, of: [Operand; 2], to: Register },
    Now { to: Register },
    /// See [`Expr::field_in`].
    Field { expr: Box<Expr>, to: Register },
    Cast { cast: Box<Cast>, of: Operand, to: Register },
    /// Any other operation that needs all its arguments and never waits.
    Apply { op: Box<Op>, of: Box<[Operand]>, to: Register },
    /// Takes one more argument of an `AND`, which false decides, or of an `OR`.
    Logic { decisive: bool, of: Operand, to: Register, decided: Label },
    /// A subquery or a built-in that may wait.
    Evaluate { expr: Box<Expr>, to: Register },
    Call(Box<Call>),

    Jump(Label),
    /// Jumps if whether the value is `truth` equals `is`.
    Branch { on: Operand, truth: bool, is: bool, to: Label },
    BranchIfKnown { on: Operand, to: Label },
    Compare { of: [Operand; 2], when: Orderings, to: Label },
    BranchIfNoRow(Label),
    Fail(Box<SqlError>),

    /// Comes before each fragment of a function. One that uses a relation has statistics.
    Begin { fragment: u32, work: u32, needs: Settled, is_tallied: bool },
    /// Starts an access by key, with no rows so far, unless it is for the general operators after all.
    Enter { route: Option<Operand>, locks: bool, otherwise: Label },
    /// Appends to the key. NULL equals nothing.
    Key { part: Operand, absent: Label },
    /// Reads the key's row, under the lock that suits a query.
    Read(Rc<Lookup>),
    Lock { space: Space, mode: Mode },
    Decode { lookup: Rc<Lookup>, absent: Label },
    /// A locking clause begins.
    KeepLocks(Space),
    DeclareRowLock { space: Space, mode: Mode },
    /// Goes on if an exclusive lock is needed.
    Add { lookup: Rc<Lookup>, addition: Box<Addition>, done: Label },
    /// The new row has passed its `CHECK`s.
    Checked,
    Patch(Box<Patch>),
    /// Holds a new row to its `NOT NULL`s, and to its other checks unless it has passed them.
    Check { row: Box<NewRow>, not_null: Box<[Operand]> },
    /// Makes the key of a row that an upsert proposes, if that belongs in this partition.
    Propose { row: Box<NewRow>, otherwise: Label },
    /// Jumps if no row has that key.
    BranchIfFree(Label),
    /// Applies the effects of a new row that has been checked, wherever they are.
    Insert(Box<Insert>),
    /// Goes on only if the fragment's insert into another partition may be deferred.
    EnterDeferred { fragment: u32, otherwise: Label },
    /// Sends that as edits, which spares its partition a job. Jumps if the row is big.
    Defer { insert: Box<Insert>, fragment: u32, otherwise: Label },
    /// There is one row.
    Found(Label),
    /// Has the general operators run the fragment's plan, for its first row and a count up to two.
    Query { fragment: u32, first: Registers, looks_further: bool },
    /// The same for its count alone.
    Perform { fragment: u32, is_count_needed: bool },
    Expect(Expected),
    NullIfNoRow(Registers),
    /// Gives the fragment's targets the NULLs that stand for no row.
    StoreMissing { fragment: u32 },
    /// Sets `FOUND` and `ROW_COUNT`.
    Count { found: Register, row_count: Register },
    /// Ends a statement that is no function's.
    Finish(Registers),

    /// Comes before an assignment to a variable that is declared `NOT NULL`.
    NotNull { value: Operand, variable: Register },
    /// Without a value, it returns the `OUT` parameters.
    Return(Option<Operand>),
    ReturnNext(Box<[Operand]>),
    /// Opens a loop that reads no rows.
    Loop { sets_found: bool },
    /// Gives that loop's counter its first value, its last, or its step.
    Bound { which: u8, value: Operand, is_reversed: bool },
    /// Starts a round of a loop.
    Round { counter: Option<Register>, end: Label },
    NextRow { end: Label },
    /// Opens a block with handlers.
    Try(Box<Catches>),
    /// Closes loops, blocks and handlers until so many are open.
    Leave { depth: u32 },
    /// Leaves the transaction. The call goes on in the next.
    Suspend { commits: bool },
    /// A statement that does its own planning.
    Other(Box<Other>),
}

impl Instruction {
    fn visit_labels(&mut self, mut visit: impl FnMut(&mut Label)) {
        use Instruction::*;
        match self {
            Jump(to) | BranchIfNoRow(to) | BranchIfFree(to) | Found(to) => visit(to),
            Propose { otherwise, .. } | Defer { otherwise, .. } => visit(otherwise),
            Branch { to, .. } | BranchIfKnown { to, .. } | Compare { to, .. } => visit(to),
            Key { absent, .. } | Decode { absent, .. } => visit(absent),
            Add { done, .. } => visit(done),
            Round { end, .. } | NextRow { end } => visit(end),
            Logic { decided, .. } => visit(decided),
            Enter { otherwise, .. } | EnterDeferred { otherwise, .. } => visit(otherwise),
            Try(catches) => catches.handlers.iter_mut().for_each(|(_, start)| visit(start)),
            _ => {}
        }
    }
}

pub struct Call {
    pub function: FunctionId,
    /// Spares a direct call a lookup. It is weak so that the cache can still evict it.
    pub callee: Weak<crate::plpgsql::Function>,
    pub arguments: Box<[Operand]>,
    pub to: Register,
    pub is_result_needed: bool,
    /// Whether its statement's rights cover it, and it is known not to recurse.
    pub is_direct: bool,
    /// Whether the caller's certain needs and its footprint include all that the function starts with.
    pub is_included: bool,
}

/// How many rows a statement must have.
#[derive(Clone, Copy)]
pub enum Expected {
    /// At most one, for an expression.
    Value,
    /// At most one, for `INTO`.
    Target,
    /// Exactly one.
    Strict,
}

/// A scan of one key.
pub struct Lookup {
    pub relation: Rc<Relation>,
    pub scan: Scan,
    /// Gets the columns that the scan wants.
    pub row: Registers,
    pub wants_key: bool,
    /// See [`Relation::stored_among`].
    pub stored: Box<[(usize, usize)]>,
}

impl Lookup {
    fn new(relation: Rc<Relation>, scan: Scan, row: Registers) -> Rc<Lookup> {
        let wants_key = relation.table.key.iter().any(|&column| scan.wanted[column]);
        let stored = relation.stored_among(|column| scan.wanted[column]).collect();
        Rc::new(Lookup { relation, scan, row, wants_key, stored })
    }
}

/// Adds to some counters of the stored row.
pub struct Addition {
    pub plan: Rc<RowPlan>,
    pub escrow: Escrow,
}

/// Replaces some columns of the stored row.
pub struct Patch {
    pub plan: Rc<RowPlan>,
    pub kind: ChangeKind,
    /// By column.
    pub values: Box<[Option<Operand>]>,
    pub not_null: Box<[Operand]>,
}

pub struct NewRow {
    pub plan: Rc<RowPlan>,
    pub values: Box<[Operand]>,
}

pub struct Insert {
    pub row: NewRow,
    /// See [`RowPlan::edits_of_insert`]. Without them, only the general write can make it.
    pub edits: Option<Box<[RowEffect]>>,
    pub credit: Credit,
}

pub struct Catches {
    /// The conditions of each, where `None` stands for `OTHERS`.
    pub handlers: Vec<(Vec<Option<SqlState>>, Label)>,
    pub first_error_item: Slot,
}

pub enum Other {
    /// Opens a loop over rows.
    Loop(Iteration),
    /// A statement without a plan, such as DDL.
    Define(FragmentId),
    ReturnQuery(FragmentId),
    ReturnDynamic(Source),
    Raise(Raise),
    RaiseAgain,
    Execute(Execute),
    Cursor(Slot, CursorAction),
    /// Comes before an [`Instruction::Suspend`].
    EndTransaction,
}
