//! `GROUPING SETS`, `ROLLUP` and `CUBE`. The rows are read and grouped once for each set.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{GroupingFunc, SelectStmt};
use pg_raw_parse::raw::{CoercionForm, GroupingSetKind};
use shardline_value::{Result, Type};

use super::select::{Targets, position_in, target_position};
use super::{Binder, Typed};
use crate::cache::Database;
use crate::plan::{Expr, Op, Operator, Plan};
use crate::{bail, refuse};

const MOST_SETS: usize = 256;

/// Each is a list of positions among the keys.
pub type Sets = Vec<Vec<usize>>;

impl Binder<'_> {
    /// The keys of `GROUP BY`, and the sets of them. A plain one has one set.
    pub(super) fn group_keys(
        &mut self,
        select: &SelectStmt,
        targets: &Targets,
    ) -> Result<(Vec<Expr>, Sets)> {
        let (mut keys, mut sets) = (Vec::new(), vec![Vec::new()]);
        for node in select.group_clause() {
            sets = product(&sets, &self.sets_of(node, targets, &mut keys)?)?;
        }
        // PostgreSQL groups by targets, so it can leave out one of two that are equal.
        let named = std::mem::take(&mut self.level().grouped_targets);
        let are_twins = |&a: &usize, &b: &usize| a != b && targets[a].1.expr == targets[b].1.expr;
        if sets.len() > 1 && named.iter().any(|a| named.iter().any(|b| are_twins(a, b))) {
            refuse!("grouping sets over two names for one expression");
        }
        if select.group_distinct {
            sets.sort_unstable();
            sets.dedup();
        }
        Ok((keys, sets))
    }

    fn sets_of(&mut self, node: Node, targets: &Targets, keys: &mut Vec<Expr>) -> Result<Sets> {
        let (kind, members) = match node {
            Node::GroupingSet(set) => (set.kind, set.content()),
            // `GROUP BY (a, b)` is `GROUP BY a, b`.
            Node::RowExpr(row) if row.row_format == CoercionForm::COERCE_IMPLICIT_CAST => {
                (GroupingSetKind::GROUPING_SET_SIMPLE, row.args())
            }
            _ => {
                let key = self.group_key(node, targets)?;
                let first = || targets.iter().position(|(_, it)| it.expr == key);
                self.level().grouped_targets.extend(target_position(node, targets).or_else(first));
                return Ok(vec![vec![position_in(keys, key)]]);
            }
        };
        let is_list = kind == GroupingSetKind::GROUPING_SET_SETS;
        let mut sets = if is_list { Vec::new() } else { vec![Vec::new()] };
        for member in members {
            let own = self.nested(|binder| binder.sets_of(member, targets, keys))?;
            match kind {
                _ if is_list => sets.extend(own),
                GroupingSetKind::GROUPING_SET_ROLLUP => {
                    sets.extend(product(&sets[sets.len() - 1..], &own)?)
                }
                GroupingSetKind::GROUPING_SET_CUBE => sets.extend(product(&sets, &own)?),
                _ => sets = product(&sets, &own)?,
            }
        }
        Ok(sets)
    }

    pub(super) fn grouping(&mut self, call: &GroupingFunc) -> Result<Typed> {
        if let Some(clause) = self.level().clause {
            bail!(GROUPING_ERROR, "grouping operations are not allowed in {clause}");
        } else if call.args().len() > 31 {
            bail!(TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
        }
        let arguments = self.expressions(call.args())?.into_iter().map(|it| it.expr).collect();
        Ok(Typed::new(Expr::Apply(Op::Grouping, arguments), Type::INT4))
    }
}

fn product(left: &[Vec<usize>], right: &[Vec<usize>]) -> Result<Sets> {
    if left.len() * right.len() > MOST_SETS {
        bail!(STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum {MOST_SETS})");
    }
    let union = |a: &Vec<usize>, b: &Vec<usize>| {
        shardline_fiber::step(a.len() + b.len());
        Vec::from_iter(std::collections::BTreeSet::from_iter(a.iter().chain(b).copied()))
    };
    Ok(left.iter().flat_map(|a| right.iter().map(move |b| union(a, b))).collect())
}

/// Adds each call of `GROUPING` to the keys, since in each set it is a constant.
pub fn add_groupings(keys: &mut Vec<Expr>, exprs: &[&mut Expr]) {
    let count = keys.len();
    for expr in exprs {
        expr.visit(&mut |part| match part {
            Expr::Apply(Op::Grouping, of) if of.iter().all(|it| keys[..count].contains(it)) => {
                position_in(keys, part.clone());
            }
            _ => {}
        });
    }
}

/// Makes a grouping by all the `keys` into one by each set of them, in which the others are NULL.
pub fn by_sets(database: &Database, mut grouped: Plan, keys: &[Expr], sets: &Sets) -> Result<Plan> {
    if sets.len() > 1 && !grouped.is_stable(database) {
        refuse!("grouping sets over a query that is volatile");
    }
    if sets.len() > 1
        && keys.iter().any(|key| matches!(key, Expr::Constant(..) | Expr::Variable(..)))
    {
        refuse!("a constant or a parameter as a key of grouping sets");
    }
    let input = grouped.inputs.remove(0);
    let one = |set: &Vec<usize>| {
        let Operator::Aggregate(mut aggregation) = grouped.operator.clone() else {
            unreachable!("it was grouped")
        };
        let is_out = |key: &Expr| i64::from(!set.iter().any(|&at| keys[at] == *key));
        let values = keys.iter().enumerate().map(|(at, key)| match key {
            Expr::Apply(Op::Grouping, of) => {
                Expr::constant(of.iter().fold(0, |bits, it| bits << 1 | is_out(it)))
            }
            _ => set.iter().position(|&own| own == at).map_or(Expr::NULL, Expr::Column),
        });
        // The set's keys go first, and the aggregates' arguments stay where they are.
        let unused = (set.len()..keys.len()).map(|_| Expr::NULL);
        let inputs = set.iter().copied().map(Expr::Column).chain(unused);
        let inputs = inputs.chain((keys.len()..input.width).map(Expr::Column)).collect();
        let width = set.len() + aggregation.calls.len();
        aggregation.groups = set.len();
        let plan =
            Plan { width, ..input.clone().project(inputs).then(Operator::Aggregate(aggregation)) };
        plan.project(values.chain((set.len()..width).map(Expr::Column)).collect())
    };
    let append =
        |a, b| Plan { operator: Operator::Append, inputs: vec![a, b], width: grouped.width };
    Ok(sets.iter().map(one).reduce(append).expect("there is a set"))
}
