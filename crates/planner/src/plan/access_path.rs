//! Conditions that name keys without looking as if they do.
//!
//! A scan of a whole table locks all of it, on every partition, so missing a key costs far more here
//! than in PostgreSQL. These rewrites go further than its planner does.

use shardline_store::Mode;
use shardline_value::{Cast, Coercion, Numeric, Result, Type};

use super::partial::meets_predicate;
use super::search::start_of_pattern;
use super::{Action, Comparison, Expr, Op, Operator, Plan, Scan, Slots, Subquery, SubqueryKind};
use crate::cache::{Database, Relation};

/// A plan for the rows of `scan` that also meet `conditions`.
pub fn restricted(relation: &Relation, scan: &Scan, mut conditions: Vec<Expr>) -> Plan {
    // An index on an expression is one on the hidden column that equals it.
    let is_kept = |column: usize| {
        let mut unfinished = relation.table.indexes.iter().filter(|index| !index.is_valid);
        !unfinished.any(|index| index.columns.contains(&column))
            && !relation.may_be_stale(column)
            && relation
                .condition_of(column)
                .is_none_or(|it| meets_predicate(relation, &conditions, it))
    };
    for (column, derived) in Vec::from_iter(relation.derived.iter().filter(|(it, _)| is_kept(*it)))
    {
        conditions.iter_mut().for_each(|condition| condition.replace(derived, *column));
        // The column is NULL outside a partial index, so it cannot also prove any index's predicate.
        let is_tested = relation.derived.iter().any(|(other, value)| {
            relation.table.columns[*other].is_condition() && value.contains(&|it| it == derived)
        });
        conditions.extend(relation.condition_of(*column).filter(|_| is_tested).map(Expr::Column));
    }
    let scan = narrowed(relation, scan, conditions);
    let alternatives =
        || scan.conditions.iter().find_map(|condition| either(relation, &scan, condition));
    scan.prefix.is_empty().then(alternatives).flatten().unwrap_or_else(|| leaf(scan))
}

/// Makes an update by a unique column into two steps: find the row's key, then update by that. The
/// second is like any update by key, so it can be deferred, and can take an escrow lock.
pub fn find_key_first(database: &Database, slots: &mut Slots, plan: &mut Plan) -> Result<()> {
    let (Operator::Project(_), [below]) = (&plan.operator, &mut plan.inputs[..]) else {
        let is_let = matches!(plan.operator, Operator::Let(_));
        return if is_let { find_key_first(database, slots, &mut plan.inputs[0]) } else { Ok(()) };
    };
    let (Operator::Write(write), [Plan { operator: Operator::Scan(scan), .. }]) =
        (&below.operator, &mut below.inputs[..])
    else {
        return Ok(());
    };
    let row_plan = database.row_plan_of(write)?;
    let (relation, table) = (&row_plan.relation, &row_plan.relation.table);
    let is_simple =
        write.action == Action::Update && !write.is_row_by_row && row_plan.updates_only_row(write);
    // A part of a key that is NULL could not be found again by `=`.
    let has_nulls = table.key.iter().any(|&column| !table.columns[column].not_null);
    if !is_simple || has_nulls || !scan.is_distant_point(table) {
        return Ok(());
    }
    let lookup = leaf(Scan { mode: Mode::Shared, conditions: Vec::new(), ..(**scan).clone() });
    let key = Expr::Apply(Op::Array, table.key.iter().copied().map(Expr::Column).collect());
    let subquery =
        Subquery { kind: SubqueryKind::Scalar, slots: Vec::new(), plan: lookup.project(vec![key]) };
    let slot = slots.take();
    let equalities = table.key.iter().zip(1..).map(|(&column, position)| {
        let part = Expr::Apply(Op::Element, vec![Expr::Variable(slot), Expr::constant(position)]);
        Expr::equal(Expr::Column(column), part)
    });
    scan.restrict(relation, equalities.collect());
    let found = (slot, Expr::Apply(Op::Subquery(Box::new(subquery)), Vec::new()));
    *plan = std::mem::replace(plan, Plan::row(Vec::new())).with_variables(vec![found]);
    Ok(())
}

fn narrowed(relation: &Relation, scan: &Scan, mut conditions: Vec<Expr>) -> Scan {
    let mut scan = scan.clone();
    let implied: Vec<Expr> = conditions.iter().filter_map(without_cast).collect();
    conditions.extend(implied);
    scan.restrict(relation, conditions);
    // This much is free. Whether a pattern is worth another index is decided at each run; see `partial`.
    let table = &relation.table;
    if let Some(column) = scan.next_column(table).filter(|_| scan.text_start(table).is_none()) {
        let start = scan.conditions.iter().find_map(|it| start_of_pattern(table, it, column));
        scan.conditions.extend(start.filter(|_| !scan.prefix.is_empty()).map(|(_, test)| test));
    }
    scan
}

fn leaf(scan: Scan) -> Plan {
    let width = scan.wanted.len();
    Plan::leaf(Operator::Scan(Box::new(scan)), width)
}

/// For `a OR b` where each names a key, though not the same one: the rows of `a`, then those of `b`
/// that `a` has not given.
fn either(relation: &Relation, scan: &Scan, condition: &Expr) -> Option<Plan> {
    const MOST_CHOICES: usize = 8;
    let Expr::Apply(Op::Or, choices) = condition else { return None };
    let (mut scans, mut earlier) = (Vec::new(), Vec::new());
    for choice in (choices.len() <= MOST_CHOICES).then_some(choices)? {
        let own =
            narrowed(relation, scan, [choice.clone().into_conjuncts(), earlier.clone()].concat());
        scans.push((!own.prefix.is_empty()).then(|| leaf(own))?);
        earlier.push(Expr::Apply(Op::IsDistinct, vec![choice.clone(), Expr::constant(true)]));
    }
    let append =
        |a, b| Plan { operator: Operator::Append, inputs: vec![a, b], width: scan.wanted.len() };
    scans.into_iter().reduce(append)
}

/// From `column::other = value`, a condition on the bare column that follows from it. Such casts
/// come from comparing a `char(n)` with a `text`, or an integer with a `numeric`.
fn without_cast(condition: &Expr) -> Option<Expr> {
    let cast_column = |expr: &Expr| match expr {
        Expr::Apply(Op::Cast(cast), of) if of[0].as_column().is_some() => {
            Some((of[0].clone(), cast.source().base(), cast.target()))
        }
        _ => None,
    };
    let cast = |value, from, to| {
        Some(Expr::apply(Op::Cast(Cast::find(from, to, Coercion::Explicit)?), vec![value]))
    };
    if let Expr::Apply(Op::InSorted, sides) = condition
        && let Some((column, Type::BPCHAR, Type::TEXT)) = cast_column(&sides[0])
    {
        let array = cast(sides[1].clone(), Type::TEXT.array(), Type::BPCHAR.array())?;
        let any = Op::Quantified { test: Box::new(Op::Compare(Comparison::Equal)), all: false };
        return Some(Expr::Apply(any, vec![column, array]));
    }
    condition.readings().find_map(|(side, comparison, value)| {
        let is_key = comparison == Comparison::Equal && value.is_steady();
        let (column, own, compared) = cast_column(side).filter(|_| is_key)?;
        let value = match (own, compared) {
            (Type::BPCHAR, Type::TEXT) => cast(value.clone(), compared, own)?,
            (Type::INT2 | Type::INT4 | Type::INT8, Type::NUMERIC) => {
                // Clamped, so that the cast cannot fail.
                let [least, most] =
                    [i64::MIN, i64::MAX].map(|end| Expr::constant(Numeric::from(end)));
                let below = Expr::apply(Op::Least, vec![value.clone(), most]);
                cast(Expr::apply(Op::Greatest, vec![below, least]), compared, Type::INT8)?
            }
            _ => return None,
        };
        Some(Expr::equal(column, value))
    })
}
