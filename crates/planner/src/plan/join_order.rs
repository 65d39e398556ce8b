//! Chooses the order of a tree of inner and left joins.
//!
//! The tree is flattened into items and conditions. Every such join maps each row on its left to
//! some rows of its own, so the items can come in any order that gives each the columns it needs.
//! The order is greedy: it starts from the item that names most of its key, and goes on by
//! equalities. A cross product comes only between groups that no condition connects.

use super::pushdown::{Pusher, is_plain};
use super::{Comparison, Expr, Join, JoinKind, Op, Operator, Plan};

/// Among more items than this, the next is not chosen by planning each candidate.
const MOST_COMPARED: usize = 16;

/// Its columns are those of all its items, end to end in the order written.
#[derive(Default)]
struct Graph {
    items: Vec<Item>,
    /// The item that each column belongs to.
    owners: Vec<usize>,
    /// Those of `WHERE` and of inner joins that have not been applied yet.
    conditions: Vec<Condition>,
}

struct Item {
    /// `None` once it is in a group.
    plan: Option<Plan>,
    first_column: usize,
    /// How it is joined. Only a left join keeps its conditions here.
    join: Join,
    /// The items that must come before it.
    needs: Vec<usize>,
}

struct Condition {
    expr: Expr,
    items: Vec<usize>,
}

/// Items that have been joined.
struct Group {
    plan: Plan,
    /// For each of the graph's items that is in the group, where its columns start.
    offsets: Vec<Option<usize>>,
}

/// What ties an item to a group, the best first.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Tie {
    Equality,
    Condition,
    /// It is lateral, or the right side of a left join.
    Dependence,
}

pub fn is_reorderable(plan: &Plan) -> bool {
    match &plan.operator {
        Operator::Join(join) => matches!(join.kind, JoinKind::Inner | JoinKind::Left),
        Operator::Project(exprs) => exprs.iter().all(is_plain) && is_reorderable(&plan.inputs[0]),
        Operator::Filter(own) => {
            own.iter().all(Expr::is_movable) && is_reorderable(&plan.inputs[0])
        }
        _ => false,
    }
}

impl Group {
    fn has(&self, item: usize) -> bool {
        self.offsets[item].is_some()
    }
}

impl Item {
    fn is_independent(&self) -> bool {
        self.join.kind == JoinKind::Inner && self.join.lateral.is_empty()
    }
}

impl Graph {
    /// Takes a tree apart, and returns its columns.
    fn add(&mut self, mut plan: Plan) -> Vec<Expr> {
        if !is_reorderable(&plan) {
            return self.add_item(plan);
        }
        let first_item = self.items.len();
        let mut row = self.add(plan.inputs.remove(0));
        let over = |row: &[Expr], expr: Expr| expr.with_columns(|column| row[column].clone());
        match plan.operator {
            Operator::Project(exprs) => return exprs.into_iter().map(|e| over(&row, e)).collect(),
            Operator::Filter(own) => {
                own.into_iter().for_each(|expr| self.add_condition(over(&row, expr), first_item));
            }
            Operator::Join(join) => {
                let Join { kind, keys, conditions, lateral, .. } = *join;
                let (left_width, right) = (row.len(), plan.inputs.remove(0));
                let is_independent = kind == JoinKind::Inner && lateral.is_empty();
                row.extend(if is_independent { self.add(right) } else { self.add_item(right) });
                let keys = keys.into_iter().map(|(l, r)| Expr::equal(l, r.shifted(left_width)));
                let conditions = keys.chain(conditions).map(|expr| over(&row, expr));
                let mut join = Join::new(kind, Vec::new());
                join.lateral = lateral.into_iter().map(|(slot, e)| (slot, over(&row, e))).collect();
                match kind {
                    JoinKind::Inner => conditions.for_each(|e| self.add_condition(e, first_item)),
                    _ => join.conditions.extend(conditions),
                }
                if let Some(item) = self.items.last_mut().filter(|_| !is_independent) {
                    item.join = join;
                }
            }
            _ => unreachable!("no other operator is reorderable"),
        }
        row
    }

    fn add_item(&mut self, plan: Plan) -> Vec<Expr> {
        let first_column = self.owners.len();
        self.owners.resize(first_column + plan.width, self.items.len());
        let join = Join::new(JoinKind::Inner, Vec::new());
        self.items.push(Item { plan: Some(plan), first_column, join, needs: Vec::new() });
        (first_column..self.owners.len()).map(Expr::Column).collect()
    }

    /// One that cannot move waits for all the items of the join that it was written on.
    fn add_condition(&mut self, expr: Expr, first_item: usize) {
        let items = match expr.is_movable() {
            true => self.items_in(&expr),
            false => (first_item..self.items.len()).collect(),
        };
        self.conditions.push(Condition { expr, items });
    }

    fn items_in(&self, expr: &Expr) -> Vec<usize> {
        let mut items: Vec<_> = expr.columns().into_iter().map(|c| self.owners[c]).collect();
        items.dedup();
        items
    }

    /// Makes an inner join of each left join whose rows of NULLs a condition would drop, and notes
    /// what the remaining dependent items need.
    fn settle_dependent_items(&mut self) {
        let is_outer = |item: &Item| item.join.kind == JoinKind::Left;
        let mut next = 0;
        while let Some(condition) = self.conditions.get(next) {
            next += 1;
            for column in columns_never_null(&condition.expr) {
                let owner = self.owners[column];
                let join = &mut self.items[owner].join;
                if join.kind == JoinKind::Left && join.conditions.iter().all(Expr::is_movable) {
                    join.kind = JoinKind::Inner;
                    let conditions = std::mem::take(&mut join.conditions);
                    conditions.into_iter().for_each(|expr| self.add_condition(expr, owner));
                }
            }
        }
        for position in 0..self.items.len() {
            let item = &self.items[position];
            let lateral = item.join.lateral.iter().map(|(_, value)| value);
            let exprs = lateral.chain(item.join.conditions.iter().filter(|_| is_outer(item)));
            let needs = exprs.flat_map(|expr| self.items_in(expr)).filter(|&it| it != position);
            self.items[position].needs = needs.collect();
        }
    }

    /// Takes the conditions that concern only this item, over its own row.
    fn take_own_conditions(&mut self, position: usize) -> Vec<Expr> {
        let item = &mut self.items[position];
        let own: Vec<Expr> = if item.join.kind == JoinKind::Inner {
            let is_own = |c: &mut Condition| {
                c.expr.is_movable() && c.items.iter().all(|&other| other == position)
            };
            self.conditions.extract_if(.., is_own).map(|condition| condition.expr).collect()
        } else {
            let is_own = |expr: &mut Expr| {
                expr.is_movable() && expr.uses_only(|column| self.owners[column] == position)
            };
            item.join.conditions.extract_if(.., is_own).collect()
        };
        let first = item.first_column;
        own.into_iter().map(|expr| expr.with_columns(|c| Expr::Column(c - first))).collect()
    }

    fn waiting(&self) -> impl Iterator<Item = (usize, &Item, &Plan)> {
        let items = self.items.iter().enumerate();
        items.filter_map(|(position, item)| Some((position, item, item.plan.as_ref()?)))
    }

    fn take_group(&mut self, position: usize) -> Group {
        let mut offsets = vec![None; self.items.len()];
        offsets[position] = Some(0);
        Group { plan: self.items[position].plan.take().expect("an item is joined once"), offsets }
    }

    /// The conditions that could be applied if the item joined the group.
    fn between(&self, group: &Group, item: usize) -> impl Iterator<Item = &Expr> {
        let is_ready = move |condition: &&Condition| {
            condition.items.contains(&item)
                && condition.items.iter().all(|&other| other == item || group.has(other))
        };
        self.conditions.iter().filter(is_ready).map(|condition| &condition.expr)
    }

    /// The item's sides of the equalities between it and the group, over its own row.
    fn keys(&self, group: &Group, item: usize) -> Vec<Expr> {
        let first = self.items[item].first_column;
        let keys = self.between(group, item).filter_map(|e| as_key(e, |c| self.owners[c] != item));
        keys.map(|(_, own)| own.clone().with_columns(|c| Expr::Column(c - first))).collect()
    }

    fn tie(&self, group: &Group, position: usize) -> Option<Tie> {
        let item = &self.items[position];
        if !item.is_independent() {
            item.needs.iter().all(|&need| group.has(need)).then_some(Tie::Dependence)
        } else if self.keys(group, position).is_empty() {
            self.between(group, position).next().map(|_| Tie::Condition)
        } else {
            Some(Tie::Equality)
        }
    }

    fn has_key(&self, item: usize) -> bool {
        let mut own = self.conditions.iter().filter(|condition| condition.items.contains(&item));
        own.any(|condition| as_key(&condition.expr, |c| self.owners[c] != item).is_some())
    }

    /// An expression over the graph's columns, as one over the group's.
    fn within(&self, offsets: &[Option<usize>], expr: Expr) -> Expr {
        expr.with_columns(|column| {
            let item = self.owners[column];
            let offset = offsets[item].expect("the item is in the group");
            Expr::Column(offset + column - self.items[item].first_column)
        })
    }
}

impl Pusher<'_> {
    /// Plans a tree of joins, and keeps the rows for which the `conditions` hold.
    pub(super) fn order_joins(&mut self, plan: Plan, conditions: Vec<Expr>) -> Plan {
        let mut graph = Graph::default();
        let row = graph.add(plan);
        for condition in conditions {
            graph.add_condition(condition.with_columns(|column| row[column].clone()), 0);
        }
        graph.settle_dependent_items();
        for position in 0..graph.items.len() {
            let own = graph.take_own_conditions(position);
            let plan = &mut graph.items[position].plan;
            *plan = plan.take().map(|plan| self.push(plan, own));
        }
        let mut group = self.next_group(&mut graph).expect("the first item is independent");
        while let Some(other) = self.next_group(&mut graph) {
            group = self.combine(&mut graph, group, Join::new(JoinKind::Inner, Vec::new()), other);
            group = self.grow(&mut graph, group);
        }
        group.plan.project(row.into_iter().map(|e| graph.within(&group.offsets, e)).collect())
    }

    /// Starts from the cheapest item by which others can be looked up, or else from the first.
    fn next_group(&mut self, graph: &mut Graph) -> Option<Group> {
        let free = || graph.waiting().filter(|(_, item, _)| item.is_independent());
        let (mut start, ..) = free().next()?;
        if graph.has_key(start) {
            let keyed = free().filter(|&(position, ..)| graph.has_key(position));
            start = keyed.min_by_key(|(.., plan)| self.cost(plan))?.0;
        }
        let group = graph.take_group(start);
        Some(self.grow(graph, group))
    }

    fn grow(&mut self, graph: &mut Graph, mut group: Group) -> Group {
        while let Some(next) = self.next_item(graph, &group) {
            let join = graph.items[next].join.clone();
            let item = graph.take_group(next);
            group = self.combine(graph, group, join, item);
        }
        group
    }

    /// Among equalities, one that names a whole key comes first, since it adds no rows.
    fn next_item(&mut self, graph: &Graph, group: &Group) -> Option<usize> {
        let tied =
            graph.waiting().filter_map(|(at, _, plan)| Some((graph.tie(group, at)?, at, plan)));
        let mut tied: Vec<_> = tied.collect();
        let best = tied.iter().map(|(tie, ..)| *tie).min()?;
        tied.retain(|(tie, ..)| *tie == best);
        if best != Tie::Equality || tied.len() == 1 || graph.items.len() > MOST_COMPARED {
            return Some(tied[0].1);
        }
        let cheapest = tied.into_iter().min_by_key(|&(_, position, plan)| {
            let narrowed = self.looked_up(plan, graph.keys(group, position));
            self.cost(narrowed.as_ref().map_or(plan, |(_, plan)| plan))
        });
        cheapest.map(|(_, position, _)| position)
    }

    fn combine(&mut self, graph: &mut Graph, left: Group, mut join: Join, right: Group) -> Group {
        let shifted = right.offsets.iter().map(|offset| Some((*offset)? + left.plan.width));
        let offsets: Vec<_> = left.offsets.iter().zip(shifted).map(|(l, r)| l.or(r)).collect();
        let is_ready = |c: &mut Condition| c.items.iter().all(|&item| offsets[item].is_some());
        let mut ready: Vec<_> = graph.conditions.extract_if(.., is_ready).map(|c| c.expr).collect();
        if join.kind == JoinKind::Inner {
            join.conditions.append(&mut ready);
        }
        let lateral = join.lateral.iter_mut().map(|(_, value)| value);
        for expr in lateral.chain(&mut join.conditions).chain(&mut ready) {
            *expr = graph.within(&offsets, std::mem::replace(expr, Expr::NULL));
        }
        join.find_keys(left.plan.width);
        Group { plan: self.narrowed(join, left.plan, right.plan).filter(ready), offsets }
    }
}

impl Join {
    /// Turns the equalities between its two sides into keys.
    pub(super) fn find_keys(&mut self, left_width: usize) {
        for condition in std::mem::take(&mut self.conditions) {
            match as_key(&condition, |column| column < left_width) {
                Some((left, right)) if self.lateral.is_empty() => {
                    let right = right.clone().with_columns(|c| Expr::Column(c - left_width));
                    self.keys.push((left.clone(), right));
                }
                _ => self.conditions.push(condition),
            }
        }
    }
}

/// The left and the right side of an equality between the two sides of a join.
fn as_key(condition: &Expr, is_left: impl Fn(usize) -> bool) -> Option<(&Expr, &Expr)> {
    let key = condition.readings().find(|&(one, comparison, other)| {
        comparison == Comparison::Equal
            && one.uses_only(&is_left)
            && other.uses_only(|c| !is_left(c))
    });
    key.filter(|_| condition.is_movable()).map(|(one, _, other)| (one, other))
}

/// Columns that cannot be NULL where the condition holds.
fn columns_never_null(condition: &Expr) -> Vec<usize> {
    let operands = match condition {
        Expr::Apply(Op::Compare(_), sides) => &sides[..],
        Expr::Apply(Op::InSorted, sides) => &sides[..1],
        Expr::Apply(Op::Not, negated) => match &negated[0] {
            Expr::Apply(Op::IsNull, tested) => &tested[..],
            _ => &[],
        },
        _ => &[],
    };
    operands.iter().filter_map(Expr::as_column).collect()
}
