//! Conditions that narrow a scan without being comparisons of its next column: patterns, containment,
//! and the later fields of a row comparison.
//!
//! They all stay among the scan's conditions, so a node of release 0.3 reads more and finds the same rows.

use shardline_value::{Type, resolve_function};

use super::scan::{find_bounds, find_equal};
use super::{Bound, Expr, Op, Scan};
use crate::catalog::Table;

/// A condition that an inverted index can serve.
pub struct Containment<'a> {
    /// Which of the index's columns it is about.
    pub element: usize,
    pub value: &'a Expr,
    /// Whether a row needs only one of the value's terms, as for `&&`.
    pub is_overlap: bool,
}

impl Scan {
    /// The column that its bounds are on.
    pub fn next_column(&self, table: &Table) -> Option<usize> {
        self.key_columns(table).get(self.prefix.len()).copied().filter(|_| !self.is_inverted(table))
    }

    pub fn is_inverted(&self, table: &Table) -> bool {
        self.index.is_some_and(|index| table.indexes[index].is_inverted())
    }

    /// What the text in its next column starts with.
    pub fn text_start(&self, table: &Table) -> Option<&Expr> {
        let column = self.next_column(table).filter(|&it| is_plain_text(table, it))?;
        self.conditions.iter().find_map(|it| operand(it, &["starts_with", "^@"], column, 0))
    }

    pub fn rejects_nulls(&self, table: &Table) -> bool {
        let is_null = |it: &Expr| matches!(it, Expr::Apply(Op::IsNull, of) if of[0].as_column().is_some_and(|it| Some(it) == self.next_column(table)));
        self.conditions.iter().any(|it| matches!(it, Expr::Apply(Op::Not, of) if is_null(&of[0])))
    }

    /// For `(a, b, c) > (x, y, z)` whose `x` is the scan's bound: `y` and `z`, as far as the key has
    /// those columns.
    pub fn rest_of_bound(&self, table: &Table, is_low: bool) -> Vec<Expr> {
        let end = |(low, high): (Option<Bound>, Option<Bound>)| if is_low { low } else { high };
        let mut rest = Vec::new();
        if !self.conditions.iter().any(|it| matches!(it, Expr::Apply(Op::Or, _))) {
            return rest;
        }
        let (mut bound, mut conditions) =
            (end((self.low.clone(), self.high.clone())), self.conditions.clone());
        for pair in self.key_columns(table)[self.prefix.len()..].windows(2) {
            let Some((value, true)) = bound else { break };
            let column = Expr::Column(pair[0]);
            let if_tied = conditions.iter().find_map(|condition| {
                let Expr::Apply(Op::Or, choices) = condition else { return None };
                let [beyond, tied] = &choices[..] else { return None };
                let (beyond, tied) = (std::slice::from_ref(beyond), tied.clone().into_conjuncts());
                (end(find_bounds(beyond, &column))? == (value.clone(), false)
                    && find_equal(&tied, &column)? == value)
                    .then_some(tied)
            });
            conditions = if_tied.unwrap_or_default();
            bound = end(find_bounds(&conditions, &Expr::Column(pair[1])));
            rest.extend(bound.iter().map(|it| it.0.clone()));
        }
        rest
    }

    /// For a scan of an inverted index.
    pub fn containments(&self, table: &Table) -> Vec<Containment<'_>> {
        let mut found = Vec::new();
        for (element, &column) in self.key_columns(table).iter().enumerate() {
            for condition in self.conditions.iter().filter(|_| table.columns[column].has_terms()) {
                for (name, side, is_overlap) in
                    [("@>", 0, false), ("<@", 1, false), ("&&", 0, true), ("&&", 1, true)]
                {
                    let value = operand(condition, &[name], column, side);
                    found.extend(value.map(|value| Containment { element, value, is_overlap }));
                }
            }
        }
        found
    }
}

/// If a condition calls one of these functions with the column on one side, the value on the other.
fn operand<'a>(
    condition: &'a Expr,
    names: &[&str],
    column: usize,
    side: usize,
) -> Option<&'a Expr> {
    let Expr::Apply(Op::Function(function), sides) = condition else { return None };
    let is_it = sides.len() == 2
        && sides[side].as_column() == Some(column)
        && names.contains(&function.name())
        && sides[1 - side].is_steady();
    is_it.then(|| &sides[1 - side])
}

/// Keys of `char(n)` and `citext` are not the bytes that a pattern is matched with.
fn is_plain_text(table: &Table, column: usize) -> bool {
    [Type::TEXT, Type::VARCHAR].contains(&table.columns[column].ty.base())
}

/// For `column LIKE pattern`: the part of the pattern before any special character, and the condition
/// that the column starts with that.
pub fn start_of_pattern(table: &Table, condition: &Expr, column: usize) -> Option<(Expr, Expr)> {
    let call = |name, types: &[Type], arguments| {
        Some(Expr::apply(Op::Function(resolve_function(name, types).ok()?.routine), arguments))
    };
    let pattern = operand(condition, &["~~", "like"], column, 0)?;
    is_plain_text(table, column).then_some(())?;
    let start = ["%", "_", "\\"].into_iter().try_fold(pattern.clone(), |text, special| {
        let arguments = vec![text, Expr::constant(special), Expr::constant(1)];
        call("split_part", &[Type::TEXT, Type::TEXT, Type::INT4], arguments)
    })?;
    let test = call("starts_with", &[Type::TEXT; 2], vec![Expr::Column(column), start.clone()])?;
    Some((start, test))
}
