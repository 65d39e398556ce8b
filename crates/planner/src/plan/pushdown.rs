//! Moves each condition as near to the rows as it can go, and plans joins on the way.
//!
//! The right side of a join also gets a narrowed plan, if knowing the join's keys would help it.

use super::access_path::restricted;
use super::barrier::fallible_variables;
use super::distribute::keys_below;
use super::extremes::read_only_ends;
use super::join_order::is_reorderable;
use super::{
    Expr, Join, JoinKind, Op, Operator, Plan, Slot, Slots, SortKey, Subquery, SubqueryKind,
};
use crate::cache::Database;

/// A side of a join is planned twice, so bigger ones are left alone lest planning take for ever.
const LARGEST_REPLANNED: usize = 16;
/// Each `EXISTS` that becomes a join plans its left side again. Beyond this size it stays a subquery.
const LARGEST_SEMI_JOINED: usize = 256;

pub fn push_down(database: &Database, slots: &mut Slots, plan: Plan) -> Plan {
    let fallible = fallible_variables(&plan);
    Pusher { database, slots, fallible }.push(plan, Vec::new())
}

pub(super) struct Pusher<'a> {
    pub database: &'a Database,
    pub slots: &'a mut Slots,
    /// See [`fallible_variables`].
    pub fallible: Vec<Slot>,
}

impl Pusher<'_> {
    /// Gives the rows of `plan` for which the `conditions` hold, all of which are movable.
    pub(super) fn push(&mut self, mut plan: Plan, mut conditions: Vec<Expr>) -> Plan {
        // PostgreSQL tests the cheapest first, so `a / b > 1 AND b <> 0` cannot fail there.
        conditions.sort_by_key(|condition| !is_one_test(condition));
        if is_reorderable(&plan) {
            return self.order_joins(plan, conditions);
        }
        let mut take = |passes: &dyn Fn(&Expr) -> bool| -> Vec<Expr> {
            conditions.extract_if(.., |condition| passes(condition)).collect()
        };
        let passed = match &mut plan.operator {
            Operator::Scan(scan) => match self.database.relation(scan.table) {
                Ok(relation) => return restricted(&relation, scan, conditions),
                Err(_) => Vec::new(),
            },
            Operator::Filter(own) => {
                let (movable, fixed): (Vec<_>, _) = own.drain(..).partition(Expr::is_movable);
                conditions.splice(0..0, movable);
                return self.filter(plan.inputs.remove(0), conditions, fixed);
            }
            Operator::Barrier(_) => return self.push_at_barrier(plan.inputs.remove(0), conditions),
            Operator::Join(join) => {
                let join = std::mem::replace(&mut **join, Join::new(JoinKind::Inner, vec![]));
                let (right, left) = (plan.inputs.remove(1), plan.inputs.remove(0));
                return self.join(join, left, right, conditions);
            }
            Operator::Project(exprs) => {
                let passed = take(&|c| {
                    c.uses_only(|column| {
                        is_plain(&exprs[column])
                            || (exprs[column].is_movable() && c.may_be_copied())
                    })
                });
                passed.into_iter().map(|c| c.with_columns(|column| exprs[column].clone())).collect()
            }
            Operator::Aggregate(aggregation) if aggregation.groups > 0 => {
                take(&|condition| condition.uses_only(|column| column < aggregation.groups))
            }
            Operator::Expand(..) => take(&|c| c.uses_only(|column| column < plan.inputs[0].width)),
            Operator::Distinct(on) => take(&|c| c.uses_only(|column| on.contains(&column))),
            Operator::Order(order) if !order.is_limited() => take(&|_| true),
            Operator::Append | Operator::Let(_) => take(&|_| true),
            _ => Vec::new(),
        };
        let inputs = std::mem::take(&mut plan.inputs).into_iter();
        plan.inputs = inputs.map(|input| self.push(input, passed.clone())).collect();
        if let Operator::Order(order) = &plan.operator
            && order.can_be_shared_out()
        {
            prefer_order(self.database, &mut plan.inputs[0], &order.keys);
        }
        read_only_ends(self.database, &mut plan);
        plan.filter(conditions)
    }

    fn filter(&mut self, input: Plan, movable: Vec<Expr>, mut fixed: Vec<Expr>) -> Plan {
        let mut plan = self.push(input, movable);
        for condition in std::mem::take(&mut fixed) {
            match as_semi_join(&condition, plan.width)
                .filter(|_| plan.size() <= LARGEST_SEMI_JOINED)
            {
                Some((join, right)) => plan = self.join(join, plan, right, Vec::new()),
                None => fixed.push(condition),
            }
        }
        plan.filter(fixed)
    }

    /// A full join, a semi-join or an anti-join.
    fn join(&mut self, mut join: Join, left: Plan, right: Plan, mut above: Vec<Expr>) -> Plan {
        let width = left.width;
        let is_left = |expr: &Expr| expr.is_movable() && expr.uses_only(|column| column < width);
        let is_right = |expr: &Expr| expr.is_movable() && expr.uses_only(|column| column >= width);
        let unshift = |expr: Expr| expr.with_columns(|column| Expr::Column(column - width));
        let (mut to_left, mut to_right) = (Vec::new(), Vec::new());
        if join.kind != JoinKind::Full {
            to_left.extend(above.extract_if(.., |condition| is_left(condition)));
            to_right.extend(join.conditions.extract_if(.., |c| is_right(c)).map(unshift));
        }
        join.find_keys(width);
        let (left, right) = (self.push(left, to_left), self.push(right, to_right));
        let should_swap = !join.keys.is_empty()
            && may_be_replanned(&left)
            && self.cost(&right) < self.cost(&left);
        // A cursor must be able to tell that PostgreSQL would lock those rows one by one.
        let locks = |it: &Plan| matches!(&it.operator, Operator::Scan(it) if it.clause.is_some());
        let plan = match join.kind {
            JoinKind::Semi
                if should_swap && join.conditions.is_empty() && !right.contains(&locks) =>
            {
                self.driven_by_matches(join, left, right)
            }
            _ => self.narrowed(join, left, right),
        };
        plan.filter(above)
    }

    /// The rows that have a match are an inner join with the other side's distinct keys.
    fn driven_by_matches(&mut self, mut join: Join, left: Plan, right: Plan) -> Plan {
        let keys = join.keys.iter_mut().enumerate();
        let keys = keys.map(|(position, (_, key))| std::mem::replace(key, Expr::Column(position)));
        let right =
            right.project(keys.collect()).then(Operator::Distinct((0..join.keys.len()).collect()));
        let kept = (right.width..right.width + left.width).map(Expr::Column).collect();
        let keys = join.keys.into_iter().map(|(left, right)| (right, left)).collect();
        self.narrowed(Join { kind: JoinKind::Inner, keys, ..join }, right, left).project(kept)
    }

    pub(super) fn narrowed(&mut self, mut join: Join, left: Plan, right: Plan) -> Plan {
        let keys = join.keys.iter().filter(|_| join.kind != JoinKind::Full);
        let keys = keys.map(|(_, key)| key.clone()).collect();
        let (slots, narrowed) = self.looked_up(&right, keys).unzip();
        join.narrowing = slots.unwrap_or_default();
        let mut plan = left.join(join, right);
        plan.inputs.extend(narrowed);
        plan
    }

    /// A plan for only the rows whose `keys` are listed in the slots, if that is any cheaper.
    pub(super) fn looked_up(&mut self, plan: &Plan, keys: Vec<Expr>) -> Option<(Vec<Slot>, Plan)> {
        if keys.is_empty() || !may_be_replanned(plan) || !plan.is_repeatable() {
            return None;
        }
        let slots: Vec<_> = keys.iter().map(|_| self.slots.take()).collect();
        let listed = |(key, &slot)| Expr::Apply(Op::InSorted, vec![key, Expr::Variable(slot)]);
        let candidate = self.push(plan.clone(), keys.into_iter().zip(&slots).map(listed).collect());
        (self.cost(&candidate) < self.cost(plan)).then_some((slots, candidate))
    }

    /// The cost of the worst scan that the plan cannot avoid.
    pub(super) fn cost(&self, plan: &Plan) -> usize {
        match (&plan.operator, plan.inputs.as_slice()) {
            (Operator::Scan(scan), _) => scan.cost(&self.database.schema.tables[&scan.table]),
            // Looking up the matches of its few rows locks less than any other order.
            (Operator::LockRows(_), _) => 0,
            (Operator::Join(_), [left, _, narrowed]) => self.cost(left).max(self.cost(narrowed)),
            (_, inputs) => inputs.iter().map(|input| self.cost(input)).max().unwrap_or(0),
        }
    }
}

pub(super) fn prefer_order(database: &Database, plan: &mut Plan, keys: &[SortKey]) {
    match &mut plan.operator {
        Operator::Scan(scan) if let Ok(relation) = database.relation(scan.table) => {
            scan.prefer_order(&relation, keys)
        }
        Operator::Project(exprs) if let Some(keys) = keys_below(exprs, keys) => {
            prefer_order(database, &mut plan.inputs[0], &keys);
        }
        _ => {}
    }
}

/// Only joins within joins multiply the work, so a table may have any number of partitions.
fn may_be_replanned(plan: &Plan) -> bool {
    plan.size() <= LARGEST_REPLANNED
        || !plan.contains(&|it| matches!(it.operator, Operator::Join(_)))
}

pub(super) fn is_plain(expr: &Expr) -> bool {
    !matches!(expr, Expr::Apply(..))
}

/// Whether a condition applies only one operator to a row's columns.
fn is_one_test(condition: &Expr) -> bool {
    match condition {
        Expr::Apply(Op::Not, negated) => is_one_test(&negated[0]),
        Expr::Apply(
            Op::Compare(_) | Op::IsNull | Op::InSorted | Op::Quantified { .. } | Op::Function(_),
            operands,
        ) => operands.iter().all(|it| is_plain(it) || it.is_steady()),
        other => is_plain(other),
    }
}

/// Turns `[NOT] EXISTS (SELECT … WHERE …)` into a join, if only its `WHERE` refers to the outer row.
fn as_semi_join(condition: &Expr, outer_width: usize) -> Option<(Join, Plan)> {
    let (kind, exists) = match condition {
        Expr::Apply(Op::Not, negated) => (JoinKind::Anti, &negated[0]),
        other => (JoinKind::Semi, other),
    };
    let Expr::Apply(Op::Subquery(subquery), arguments) = exists else { return None };
    let Subquery { kind: SubqueryKind::Exists, slots, plan } = &**subquery else { return None };
    let filter = match &plan.operator {
        Operator::Project(_) => &plan.inputs[0],
        _ => plan,
    };
    let Operator::Filter(conditions) = &filter.operator else { return None };
    let right = &filter.inputs[0];
    let mut is_correlated = false;
    right.visit_exprs(&mut |expr| {
        is_correlated |= matches!(expr, Expr::Variable(slot) if slots.contains(slot));
    });
    if is_correlated || !plan.is_repeatable() || !conditions.iter().all(Expr::is_movable) {
        return None;
    }
    let conditions = conditions.iter().map(|condition| {
        let mut condition = condition.clone().shifted(outer_width);
        condition.substitute(&mut |expr| {
            let taken = slots.iter().position(|&slot| *expr == Expr::Variable(slot))?;
            Some(arguments[taken].clone())
        });
        condition
    });
    Some((Join::new(kind, conditions.collect()), right.clone()))
}
