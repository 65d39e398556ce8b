//! A parsed body. It does not depend on the schema, so it can go on running when that changes.

use serde::{Deserialize, Serialize};
use shardline_value::{SqlState, Type};

use crate::bind::Precedence;
use crate::parse::Direction;
use crate::plan::Slot;

pub struct Program {
    /// One for each slot. The arguments come first.
    pub declarations: Vec<Declaration>,
    pub fragments: Vec<Fragment>,
    pub body: Vec<Statement>,
    pub precedence: Precedence,
    /// The `OUT` parameters.
    pub outputs: Vec<Slot>,
    /// `FOUND` and `ROW_COUNT`, unless the body mentions neither.
    pub counters: Option<(Slot, Slot)>,
    /// Whether it does something that only the coordinator can, such as raising a notice.
    pub needs_coordinator: bool,
    /// Whether it uses cursors, or runs SQL that it makes up as it goes.
    pub is_dynamic: bool,
    /// The fragments that give `EXECUTE` its text.
    pub executed: Vec<FragmentId>,
    /// The fragments that each loop repeats, in the order in which the loops end.
    pub loops: Vec<std::ops::Range<usize>>,
    pub has_rollback: bool,
}

pub struct Declaration {
    pub name: String,
    pub label: Option<String>,
    pub ty: Declared,
    pub is_constant: bool,
    pub not_null: bool,
    /// It is declared in a block, without a value.
    pub lacks_default: bool,
}

pub enum Declared {
    As(Type),
    /// As it was written, with the variables that `%TYPE` may refer to.
    Written(String, Vec<Slot>),
    /// By what is first assigned to it.
    Inferred,
    /// It is another name for this variable.
    Alias(Slot),
}

#[derive(Clone, Copy)]
pub struct FragmentId(pub usize);

/// A statement of SQL. An expression is a `SELECT` of it.
pub struct Fragment {
    pub sql: String,
    pub bookmark: crate::parse::Bookmark,
    /// The variables in view that it mentions, the innermost last.
    pub scope: Vec<Slot>,
    pub purpose: Purpose,
    /// Whether it is an expression that is assigned or returned, and so may be a whole row.
    pub is_whole: bool,
    /// Whether it lists the elements of an array, for `FOREACH`.
    pub has_elements: bool,
    /// Whether it is the query of a cursor or a loop.
    pub is_fetched: bool,
}

pub enum Purpose {
    /// One value of this type.
    Value(Type),
    /// Values of whatever types they have.
    Values,
    /// The same, to be written into a message.
    Shown,
    /// Rows to put into variables.
    Store(Vec<Target>),
    /// It has no SQL, and stands for rows whose columns are known only when they come.
    Receive(Vec<Target>),
    /// Rows of the function's result.
    Result,
    Effect,
}

#[derive(Clone)]
pub struct Target {
    pub slot: Slot,
    pub field: Option<String>,
}

pub struct Statement {
    pub line: usize,
    pub kind: Kind,
}

pub enum Kind {
    Block(Block),
    /// Gives a variable its value at the start of its block.
    Reset(Slot),
    Assign(FragmentId),
    If {
        branches: Vec<(FragmentId, Vec<Statement>)>,
        otherwise: Vec<Statement>,
    },
    Loop {
        label: Option<String>,
        iteration: Iteration,
        body: Vec<Statement>,
    },
    Exit {
        label: Option<String>,
        continues: bool,
    },
    /// Without a value, it returns the `OUT` parameters.
    Return(Option<FragmentId>),
    /// Returns the first row of a query, as a function in plain SQL does.
    ReturnFirst(FragmentId),
    ReturnNext(Option<FragmentId>),
    ReturnQuery(FragmentId),
    ReturnDynamic(Source),
    Raise(Box<Raise>),
    /// Raises the error that is being handled again.
    RaiseAgain,
    /// Runs a statement and drops its rows.
    Perform(FragmentId),
    /// Runs a statement that should have no rows, unless it is a `CALL`.
    Run(FragmentId),
    Select {
        query: FragmentId,
        is_strict: bool,
    },
    Execute(Box<Execute>),
    /// The variable holds the cursor's name.
    Cursor(Slot, Box<CursorAction>),
    EndTransaction {
        commits: bool,
    },
}

#[derive(Clone)]
pub enum Source {
    Query(FragmentId),
    /// Expressions for the text of a statement and for its parameters.
    Text {
        text: FragmentId,
        arguments: Vec<FragmentId>,
    },
}

#[derive(Clone)]
pub enum CursorAction {
    Open {
        source: Source,
        is_forward_only: bool,
    },
    /// Without `into`, it is `MOVE`.
    Fetch {
        direction: Direction,
        count: FragmentId,
        into: Option<FragmentId>,
    },
    Close,
}

pub struct Block {
    pub label: Option<String>,
    pub body: Vec<Statement>,
    pub handlers: Vec<Handler>,
    /// Where the handlers find the [`ERROR_ITEMS`], in order.
    pub first_error_item: Slot,
}

/// The names that `GET STACKED DIAGNOSTICS` knows, and the variables that hold them.
pub const ERROR_ITEMS: [(&str, &str); 8] = [
    ("returned_sqlstate", "sqlstate"),
    ("message_text", "sqlerrm"),
    ("pg_exception_detail", "error detail"),
    ("pg_exception_hint", "error hint"),
    ("pg_exception_context", "error context"),
    ("table_name", "error table"),
    ("column_name", "error column"),
    ("constraint_name", "error constraint"),
];

pub struct Handler {
    /// `None` stands for `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    pub body: Vec<Statement>,
}

#[derive(Clone)]
pub enum Iteration {
    Forever,
    While(FragmentId),
    Range {
        counter: Slot,
        from: FragmentId,
        to: FragmentId,
        step: FragmentId,
        is_reversed: bool,
    },
    Rows(FragmentId),
    /// A query for the elements of an array. Unlike `Rows`, none leaves the targets as they were.
    Elements(FragmentId),
    Dynamic {
        /// The variable of a bound cursor.
        cursor: Option<Slot>,
        source: Source,
        into: FragmentId,
    },
}

#[derive(Clone)]
pub struct Raise {
    /// `None` for an exception.
    pub severity: Option<Severity>,
    pub code: Option<SqlState>,
    /// The text around the arguments.
    pub pieces: Vec<String>,
    pub arguments: Vec<FragmentId>,
    pub options: Vec<(String, FragmentId)>,
}

#[derive(Clone)]
pub struct Execute {
    pub source: Source,
    pub into: Option<FragmentId>,
    pub is_strict: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Severity {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
}

impl Severity {
    pub fn as_str(self) -> &'static str {
        match self {
            Severity::Debug => "DEBUG",
            Severity::Log => "LOG",
            Severity::Info => "INFO",
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
        }
    }
}
