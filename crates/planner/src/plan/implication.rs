//! Whether some conditions make others true, by the simple proofs that PostgreSQL tries.
//!
//! Nearly every value in a plan is a parameter, so a proof may have to be finished when it runs.

use std::mem::discriminant;

use shardline_value::Value;

use super::{Comparison, Expr, Op};

/// Whether they do for all values of the parameters.
pub fn implies(known: &[Expr], needed: &[Expr]) -> bool {
    implication(known, needed) == Expr::constant(true)
}

/// A test that needs no row. If it is true, so is `needed` in every row that meets `known`.
pub fn implication(known: &[Expr], needed: &[Expr]) -> Expr {
    proof(&conjunction(known.to_vec()), &conjunction(needed.to_vec()))
}

fn proof(known: &Expr, needed: &Expr) -> Expr {
    shardline_fiber::step(16);
    match (known, needed) {
        _ if known == needed => Expr::constant(true),
        (_, Expr::Apply(Op::And, all)) => joined(Op::And, all.iter().map(|it| proof(known, it))),
        (Expr::Apply(Op::Or, all), _) => joined(Op::And, all.iter().map(|it| proof(it, needed))),
        _ => {
            let of_a_choice = operands(needed, &Op::Or).iter().map(|it| proof(known, it));
            let by_a_part = operands(known, &Op::And).iter().map(|it| proof(it, needed));
            joined(Op::Or, of_a_choice.chain(by_a_part).chain(proof_by_bounds(known, needed)))
        }
    }
}

fn operands<'a>(expr: &'a Expr, of: &Op) -> &'a [Expr] {
    match expr {
        Expr::Apply(op, operands) if op == of => operands,
        _ => &[],
    }
}

/// `AND` or `OR`, without the operands that are known or repeated.
fn joined(op: Op, operands: impl Iterator<Item = Expr>) -> Expr {
    let [decisive, neutral] = [op == Op::Or, op == Op::And].map(Expr::constant);
    let mut open = Vec::new();
    for operand in operands {
        if operand == decisive {
            return decisive;
        } else if operand != neutral && !open.contains(&operand) {
            open.push(operand);
        }
    }
    if open.len() > 1 { Expr::Apply(op, open) } else { open.pop().unwrap_or(neutral) }
}

fn proof_by_bounds(known: &Expr, needed: &Expr) -> Option<Expr> {
    use Comparison::*;
    let is_not_null = |it: &Expr| *needed == Expr::Apply(Op::IsNull, vec![it.clone()]).negated();
    let (subject, own, bound) = as_comparison(known)?;
    let any = Op::Quantified { test: Box::new(Op::Compare(Equal)), all: false };
    let listed = operands(known, &Op::InSorted).first().or(operands(known, &any).first());
    if is_not_null(subject) || listed.is_some_and(is_not_null) {
        return Some(Expr::constant(true));
    }
    let (_, wanted, limit) = as_comparison(needed).filter(|it| it.0 == subject)?;
    if let (Expr::Constant(one), Expr::Constant(other)) = (&bound, &limit)
        && discriminant(one) != discriminant(other)
    {
        return None;
    }
    let between_bounds = match (own, wanted) {
        (Equal, _)
        | (LessOrEqual, Less | LessOrEqual)
        | (GreaterOrEqual, Greater | GreaterOrEqual) => wanted,
        (NotEqual, NotEqual) => Equal,
        (Less, Less | LessOrEqual | NotEqual) => LessOrEqual,
        (Greater, Greater | GreaterOrEqual | NotEqual) => GreaterOrEqual,
        (LessOrEqual, NotEqual) => Less,
        (GreaterOrEqual, NotEqual) => Greater,
        _ => return None,
    };
    Some(Expr::apply(Op::Compare(between_bounds), vec![bound, limit]))
}

/// A condition as a comparison of something with a value. A plain `x` is `x = true`.
fn as_comparison(condition: &Expr) -> Option<(&Expr, Comparison, Expr)> {
    use Comparison::*;
    let (subject, comparison, bound) = match condition {
        Expr::Apply(Op::Compare(comparison), sides) => match &sides[..] {
            [subject, bound] if bound.is_steady() => (subject, *comparison, bound.clone()),
            [bound, subject] if bound.is_steady() => {
                (subject, comparison.mirrored(), bound.clone())
            }
            _ => (condition, Equal, Expr::constant(true)),
        },
        Expr::Apply(Op::Not, negated) => {
            let (subject, comparison, bound) = as_comparison(&negated[0])?;
            let opposite = match comparison {
                Equal => NotEqual,
                NotEqual => Equal,
                Less => GreaterOrEqual,
                LessOrEqual => Greater,
                Greater => LessOrEqual,
                GreaterOrEqual => Less,
            };
            (subject, opposite, bound)
        }
        _ => (condition, Equal, Expr::constant(true)),
    };
    (bound != Expr::NULL).then_some((subject, comparison, bound))
}

fn conjunction(conditions: Vec<Expr>) -> Expr {
    let mut all = Expr::Apply(Op::And, conditions);
    all.visit_mut(&mut |it| {
        *it = as_plain_test(as_alternatives(std::mem::replace(it, Expr::NULL)))
    });
    all
}

/// `x IN (1, 2)` is `x = 1 OR x = 2`. As in PostgreSQL, a long list is not looked into.
fn as_alternatives(condition: Expr) -> Expr {
    let sides = match &condition {
        Expr::Apply(Op::InSorted, sides) => sides,
        Expr::Apply(Op::Quantified { test, all: false }, sides)
            if **test == Op::Compare(Comparison::Equal) =>
        {
            sides
        }
        _ => return condition,
    };
    let is_short = |length| (1..=100).contains(&length);
    let list = match &sides[..] {
        [Expr::Column(_), Expr::Constant(Value::Array(list))] if is_short(list.len()) => {
            list.iter().cloned().map(Expr::Constant).collect()
        }
        [Expr::Column(_), Expr::Apply(Op::Array, list)] if is_short(list.len()) => list.clone(),
        _ => return condition,
    };
    Expr::Apply(Op::Or, list.into_iter().map(|it| Expr::equal(sides[0].clone(), it)).collect())
}

/// `x = true` is the same predicate as `x`, and `x = false` as `NOT x`.
fn as_plain_test(condition: Expr) -> Expr {
    let Expr::Apply(Op::Compare(comparison), sides) = &condition else { return condition };
    match (comparison, &sides[..]) {
        (
            Comparison::Equal | Comparison::NotEqual,
            [test, Expr::Constant(Value::Bool(truth))] | [Expr::Constant(Value::Bool(truth)), test],
        ) => match *truth == (*comparison == Comparison::Equal) {
            true => test.clone(),
            false => test.clone().negated(),
        },
        _ => condition,
    }
}
