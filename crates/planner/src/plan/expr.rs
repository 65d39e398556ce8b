//! Expressions, with every name and type resolved.
//!
//! There are three kinds of leaf and one kind of branch, so that a rewrite need not know the
//! operations. Even a subquery is an operation: its arguments are what it takes from the outer row.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardline_fiber::step;
use shardline_value::{
    Aggregate, Cast, Context, Function, Layout, RowType, SqlError, Type, Value, Volatility,
};

use super::{Evaluator, Generator, Plan, SortKey, Window};
use crate::catalog::{BucketWidth, FunctionId};
use crate::system::Builtin;

const LARGEST_COPIED: usize = 2000;
/// Every pass of the planner walks or compares expressions, so that is where it is charged.
const VISIT_STEPS: usize = 8;
/// Plans are cached by the size of their text, so a short one must not hold a long string.
const LONGEST_FOLDED: usize = 16 << 10;

/// The place of a parameter, a PL/pgSQL variable, or a value that one part of a plan hands to another.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Slot(pub usize);

#[derive(Debug, Deserialize, Serialize)]
pub enum Expr {
    Constant(Value),
    /// A column of the row at hand.
    Column(usize),
    Variable(Slot),
    Apply(Op, #[serde(with = "shardline_value::one_by_one")] Vec<Expr>),
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Op {
    Compare(Comparison),
    Function(Function),
    Cast(Cast),
    Not,
    IsNull,
    IsDistinct,
    NullIf,
    Greatest,
    Least,
    Array,
    /// An element of an array, counted from 1.
    Element,
    /// A field of a PL/pgSQL record, which is an array that starts with a digest of its `shape`.
    Field {
        shape: i64,
        index: usize,
    },
    /// An element of a user's array, which may have several dimensions.
    Subscript,
    /// The elements of all an array's dimensions.
    Flatten,
    /// A row as one value, from an array of its fields.
    Record(RowType),
    /// The reverse.
    Fields(RowType),
    /// A value of a user's type, from what a client sent or from another type of row.
    Read(Arc<Layout>),
    /// Rows from JSON. The first argument has the values of the fields that the JSON lacks.
    Populate(Arc<Layout>),
    /// Its argument, if that obeys a domain's constraint.
    Constrain(Box<DomainConstraint>),
    /// A call whose last arguments are given as an array, after `VARIADIC`.
    Spread(Function),
    /// `x op ANY (array)` or `x op ALL (array)`.
    Quantified {
        test: Box<Op>,
        all: bool,
    },
    /// `x = ANY (array)`, for a sorted array.
    InSorted,
    /// What is hashed for a value of a distribution column.
    Bucket(BucketWidth),
    /// The hash of a partition key, modulo this.
    PartitionHash(u32),
    /// An expression whose row is the arguments, so that it can use each of them several times.
    Template(Box<Expr>),
    /// The same for the body of a function, which is taken at its word that it is immutable.
    Inlined(Box<Expr>),

    // These evaluate only the arguments that they need.
    And,
    Or,
    Coalesce,
    /// Conditions and results in turn, then the result for when none holds.
    Case,
    /// A value, then as for `Case`, with values to compare it with in place of conditions.
    Switch,

    /// Fails unless its argument is true, for the `CHECK OPTION` of this view.
    CheckOption(String),
    /// Its argument, which it also puts in a variable for the expressions that follow.
    Assign(Slot),

    // These may have to wait, and run only where the transaction is coordinated.
    Subquery(Box<Subquery>),
    /// Its argument, which is evaluated only once for each run of the `Let` that sets this slot to NULL.
    Once(Slot),
    Routine(FunctionId),
    /// A user's aggregate. Its arguments are the first state, an array of rows or NULL, and the next
    /// state, which is evaluated for each row with these variables set.
    Fold {
        state: Slot,
        row: Slot,
        /// Rows with a NULL are skipped, and the first of the rest is the state if there is none.
        is_strict: bool,
    },
    Builtin(Builtin),

    /// Exists only until its query is bound. Its positions are among its own arguments.
    Aggregate(Box<AggregateCall>),
    /// The same, for `GROUPING`.
    Grouping,
    /// The same, with the order that it needs.
    Window(Box<(Window, Vec<SortKey>)>),
    /// The same, for a set-returning function in a select list.
    Set(Generator),

    /// `current_setting` of an application's own parameter, in a policy, perhaps with an immutable
    /// cast of it. Since cluster version 6.
    Setting(Box<Setting>),
    /// Marks its argument as a check in [`Write::conditions`](super::Write). Since cluster version 6.
    PolicyCheck(Box<PolicyCheck>),
}

/// Since cluster version 6.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Setting {
    /// In lower case.
    pub name: String,
    pub may_be_missing: bool,
    pub cast: Option<Cast>,
}

/// Since cluster version 6.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct PolicyCheck {
    pub violation: SqlError,
    /// It is for the row that an upsert has updated, and not the one that it proposes.
    pub is_after_conflict: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Subquery {
    pub kind: SubqueryKind,
    /// Where the plan finds the operation's arguments.
    pub slots: Vec<Slot>,
    pub plan: Plan,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    /// Its one column as an array.
    Array,
    /// The same, sorted and without repeats.
    Set,
    /// An array of its rows.
    Rows,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct DomainConstraint {
    /// Over a row that has only the value.
    pub condition: Expr,
    pub violation: SqlError,
}

/// One aggregate of a grouping. The positions are columns of its input.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct AggregateCall {
    pub aggregate: Aggregate,
    pub arguments: std::ops::Range<usize>,
    pub filter: Option<usize>,
    pub is_distinct: bool,
    pub order: Vec<SortKey>,
}

impl AggregateCall {
    /// Whether it can start only when it has all its rows.
    pub fn needs_all_rows(&self) -> bool {
        self.is_distinct || !self.order.is_empty()
    }
}

impl Comparison {
    /// `None` if either is NULL.
    #[inline]
    pub fn between(self, left: &Value, right: &Value) -> Option<bool> {
        (!left.is_null() && !right.is_null()).then(|| self.holds(left.cmp(right)))
    }

    pub fn from_symbol(symbol: &str) -> Option<Comparison> {
        Some(match symbol {
            "=" => Comparison::Equal,
            "<>" => Comparison::NotEqual,
            "<" => Comparison::Less,
            "<=" => Comparison::LessOrEqual,
            ">" => Comparison::Greater,
            ">=" => Comparison::GreaterOrEqual,
            _ => return None,
        })
    }

    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Comparison::Equal => ordering.is_eq(),
            Comparison::NotEqual => ordering.is_ne(),
            Comparison::Less => ordering.is_lt(),
            Comparison::LessOrEqual => ordering.is_le(),
            Comparison::Greater => ordering.is_gt(),
            Comparison::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// The same test with its sides swapped.
    pub fn mirrored(self) -> Comparison {
        match self {
            Comparison::Equal | Comparison::NotEqual => self,
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        }
    }
}

impl Op {
    pub fn waits(&self) -> bool {
        matches!(
            self,
            Op::Subquery(_) | Op::Once(_) | Op::Routine(_) | Op::Fold { .. } | Op::Builtin(_)
        )
    }

    pub fn is_lazy(&self) -> bool {
        matches!(self, Op::And | Op::Or | Op::Coalesce | Op::Case | Op::Switch)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }

    pub fn volatility(&self) -> Volatility {
        match self {
            Op::Function(function) | Op::Spread(function) => function.volatility(),
            Op::Read(layout) | Op::Populate(layout) if !layout.is_immutable() => Volatility::Stable,
            Op::Constrain(constraint) if !constraint.condition.is_immutable() => Volatility::Stable,
            Op::Cast(cast) => cast.volatility(),
            Op::Template(template) if !template.is_immutable() => Volatility::Stable,
            Op::Quantified { test, .. } => test.volatility(),
            Op::Aggregate(_) | Op::Grouping | Op::Window(_) | Op::Set(_) => Volatility::Stable,
            Op::Once(_) | Op::Fold { .. } | Op::Setting(_) | Op::PolicyCheck(_) => {
                Volatility::Stable
            }
            Op::Assign(_) | Op::CheckOption(_) => Volatility::Volatile,
            Op::Subquery(subquery) if subquery.plan.is_repeatable() => Volatility::Stable,
            Op::Builtin(builtin) if !builtin.writes() => Volatility::Stable,
            Op::Subquery(_) | Op::Routine(_) | Op::Builtin(_) => Volatility::Volatile,
            _ => Volatility::Immutable,
        }
    }
}

/// Counts its work, since copies of copies can grow without bound.
impl Clone for Expr {
    fn clone(&self) -> Expr {
        step(VISIT_STEPS);
        match self {
            Expr::Constant(value) => Expr::Constant(value.clone()),
            Expr::Column(column) => Expr::Column(*column),
            Expr::Variable(slot) => Expr::Variable(*slot),
            Expr::Apply(op, arguments) => Expr::Apply(op.clone(), arguments.clone()),
        }
    }
}

/// Whether one can stand in for the other. Equal constants may not: `x * 1.0` is not `x * 1.00`.
impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        step(VISIT_STEPS);
        match (self, other) {
            (Expr::Constant(a), Expr::Constant(b)) => a.is_identical(b),
            (Expr::Column(a), Expr::Column(b)) => a == b,
            (Expr::Variable(a), Expr::Variable(b)) => a == b,
            (Expr::Apply(a, of_a), Expr::Apply(b, of_b)) => a == b && of_a == of_b,
            _ => false,
        }
    }
}

impl Expr {
    pub const NULL: Expr = Expr::Constant(Value::Null);

    pub fn constant(value: impl Into<Value>) -> Expr {
        Expr::Constant(value.into())
    }

    /// Works out now what can be. An error is left for run time, which may never come.
    pub fn apply(op: Op, arguments: Vec<Expr>) -> Expr {
        let is_constant = op.volatility() == Volatility::Immutable
            && arguments.iter().all(|argument| matches!(argument, Expr::Constant(_)));
        let may_grow = matches!(op, Op::Function(_));
        let expr = Expr::Apply(op, arguments);
        if is_constant
            && let Ok(value) =
                Evaluator::new(&Context::for_planning().into(), vec![]).eval(&expr, &[])
            && !(may_grow && value.as_array().is_none() && value.heap_size() > LONGEST_FOLDED)
        {
            return Expr::Constant(value);
        }
        expr
    }

    pub fn equal(left: Expr, right: Expr) -> Expr {
        Expr::Apply(Op::Compare(Comparison::Equal), vec![left, right])
    }

    /// What is hashed for this value of a distribution column.
    pub fn bucket(self, width: BucketWidth) -> Expr {
        if width == BucketWidth::ONE { self } else { Expr::apply(Op::Bucket(width), vec![self]) }
    }

    pub fn negated(self) -> Expr {
        Expr::apply(Op::Not, vec![self])
    }

    /// Whether `test` holds for this or any expression in it, outside the plans of subqueries.
    pub fn contains(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        step(VISIT_STEPS);
        test(self)
            || matches!(self, Expr::Apply(_, arguments) if arguments.iter().any(|a| a.contains(test)))
    }

    /// Visits arguments before what is applied to them, which is the order of evaluation.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Expr)) {
        step(VISIT_STEPS);
        if let Expr::Apply(_, arguments) = self {
            arguments.iter().for_each(|argument| argument.visit(visitor));
        }
        visitor(self);
    }

    /// The visitor sees what it has made of the arguments. To put in expressions over another row or
    /// frame, use [`Expr::substitute`].
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Expr)) {
        step(VISIT_STEPS);
        if let Expr::Apply(_, arguments) = self {
            arguments.iter_mut().for_each(|argument| argument.visit_mut(visitor));
        }
        visitor(self);
    }

    /// Replaces the outermost parts that have a replacement. That is asked only of what was there
    /// before, so the variables and columns that are put in are never taken for the old ones.
    pub fn substitute(&mut self, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
        step(VISIT_STEPS);
        if let Some(new) = replacement(self) {
            *self = new;
        } else if let Expr::Apply(_, arguments) = self {
            arguments.iter_mut().for_each(|argument| argument.substitute(replacement));
        }
    }

    /// Puts a column wherever `part` occurs.
    pub fn replace(&mut self, part: &Expr, column: usize) {
        match self {
            Expr::Apply(..) if self == part => *self = Expr::Column(column),
            Expr::Apply(_, arguments) => arguments.iter_mut().for_each(|a| a.replace(part, column)),
            _ => {}
        }
    }

    /// The same for several, from the outside in, since one may be a part of another.
    pub fn replace_all(&mut self, parts: &[(&Expr, usize)]) {
        if let Some(&(_, column)) = parts.iter().find(|it| it.0 == self) {
            *self = Expr::Column(column);
        } else if let Expr::Apply(_, arguments) = self {
            arguments.iter_mut().for_each(|it| it.replace_all(parts));
        }
    }

    pub fn waits(&self) -> bool {
        matches!(self, Expr::Apply(op, arguments) if op.waits() || arguments.iter().any(Expr::waits))
    }

    /// Whether evaluating it twice may give two answers, or have an effect twice.
    pub fn is_volatile(&self) -> bool {
        self.contains(
            &|e| matches!(e, Expr::Apply(op, _) if op.volatility() == Volatility::Volatile),
        )
    }

    pub fn is_immutable(&self) -> bool {
        !self.contains(
            &|e| matches!(e, Expr::Apply(op, _) if op.volatility() != Volatility::Immutable),
        )
    }

    /// Whether it may be evaluated anywhere, and as often as suits.
    pub fn is_movable(&self) -> bool {
        !self.waits() && !self.is_volatile()
    }

    /// Whether it is movable and needs no row, so that it can name a key or a partition.
    pub fn is_steady(&self) -> bool {
        self.is_movable() && self.uses_only(|_| false)
    }

    pub fn uses_only(&self, allowed: impl Fn(usize) -> bool) -> bool {
        !self.contains(&|expr| matches!(expr, Expr::Column(column) if !allowed(*column)))
    }

    pub fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.visit(&mut |expr| columns.extend(expr.as_column()));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// Whether it is small enough to be copied. Copies within copies would grow without bound.
    pub fn may_be_copied(&self) -> bool {
        let mut size = 0;
        self.visit(&mut |expr| {
            size += 1;
            if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                subquery.plan.visit_exprs(&mut |_| size += 1);
            }
        });
        size <= LARGEST_COPIED
    }

    /// Whether release 0.2 may have given it another value.
    pub fn has_corrected_function(&self) -> bool {
        fn is_corrected(op: &Op, arguments: &[Expr]) -> bool {
            match op {
                Op::Function(function) | Op::Spread(function) => {
                    function.was_corrected(&Vec::from_iter(arguments.iter().map(constant)))
                }
                Op::Cast(cast) => {
                    let to = cast.target().element().unwrap_or(cast.target());
                    let from = cast.source().element().unwrap_or(cast.source());
                    from.is_string() && to.base() == Type::INTERVAL && !arguments[0].is_steady()
                }
                Op::Quantified { test, .. } => {
                    is_corrected(test, &[Expr::Column(0), Expr::Column(1)])
                }
                Op::Template(body) | Op::Inlined(body) => body.has_corrected_function(),
                _ => false,
            }
        }
        fn constant(expr: &Expr) -> Option<Value> {
            match expr {
                Expr::Constant(value) => Some(value.clone()),
                _ => None,
            }
        }
        // It gave the last of equal values, such as 0 for 0.00. Only what is made of that can differ.
        fn may_be_tied(expr: &Expr) -> bool {
            let has_one_form = |it: Value| {
                matches!(
                    it,
                    Value::Int(_) | Value::Date(_) | Value::Timestamp(_) | Value::TimestampTz(_)
                )
            };
            match expr {
                Expr::Apply(Op::Greatest, all) => {
                    !all.iter().filter_map(constant).any(has_one_form)
                }
                Expr::Apply(Op::Template(body) | Op::Inlined(body), _) => may_be_tied(body),
                _ => false,
            }
        }
        let tells_equals_apart = |op: &Op| match op {
            Op::Compare(_) | Op::IsNull => false,
            Op::Cast(cast) => cast.target().is_string(),
            _ => true,
        };
        self.contains(&|expr| {
            let Expr::Apply(op, all) = expr else { return false };
            is_corrected(op, all) || tells_equals_apart(op) && all.iter().any(may_be_tied)
        })
    }

    pub fn as_column(&self) -> Option<usize> {
        match self {
            Expr::Column(column) => Some(*column),
            _ => None,
        }
    }

    pub fn with_columns(mut self, replacement: impl Fn(usize) -> Expr) -> Expr {
        self.substitute(&mut |expr| expr.as_column().map(&replacement));
        self
    }

    /// The same expression for a row that has `count` more columns in front.
    pub fn shifted(self, count: usize) -> Expr {
        self.with_columns(|column| Expr::Column(column + count))
    }

    /// The conditions that this one is the `AND` of.
    pub fn into_conjuncts(self) -> Vec<Expr> {
        match self {
            Expr::Apply(Op::And, parts) => {
                parts.into_iter().flat_map(Expr::into_conjuncts).collect()
            }
            Expr::Constant(Value::Bool(true)) => Vec::new(),
            other => vec![other],
        }
    }

    /// If this is a comparison, both ways of reading it.
    pub fn readings(&self) -> impl Iterator<Item = (&Expr, Comparison, &Expr)> {
        let readings = match self {
            Expr::Apply(Op::Compare(comparison), sides) => Some([
                (&sides[0], *comparison, &sides[1]),
                (&sides[1], comparison.mirrored(), &sides[0]),
            ]),
            _ => None,
        };
        readings.into_iter().flatten()
    }
}
