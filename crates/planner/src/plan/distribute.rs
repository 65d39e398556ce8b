//! Decides where each operator runs. Work stays with the rows for as long as it can, and a
//! `Gather` goes in below the first operator that needs rows from several partitions at once, or
//! that may itself have to call another partition.

use shardline_value::Result;

use super::repartition::{may_gain, plan_large};
use super::{
    Action, Aggregation, Escrow, Expr, Gather, Generator, Join, JoinKind, Obstacle, Operator,
    Order, Plan, Repartition, Route, Scan, Slots, SortKey, Stage, Write, only_draws,
};
use crate::cache::Database;
use crate::catalog::{BucketWidth, Table};
use crate::system;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Locus {
    /// It needs no partition's rows, so any node gets the same answer.
    Anywhere,
    Coordinator,
    /// Each of these partitions yields its share. `key` lists the columns that hold the value which
    /// a row is distributed by, so that rows equal in one of them are in the same share.
    Partitions {
        route: Route,
        key: Vec<(usize, BucketWidth)>,
    },
}

pub(super) struct Placed {
    pub plan: Plan,
    pub locus: Locus,
}

pub fn distribute(database: &Database, slots: &mut Slots, plan: Plan) -> Result<Plan> {
    Ok(place(database, Some(slots), plan)?.gathered())
}

impl Placed {
    pub fn gathered(self) -> Plan {
        match self.locus {
            Locus::Partitions { route, .. } => {
                self.plan.then(Operator::Gather(Box::new(Gather::new(route))))
            }
            Locus::Anywhere | Locus::Coordinator => self.plan,
        }
    }

    /// Whether all rows that are equal in the listed columns are in one place.
    pub fn keeps_together(&self, is_listed: impl Fn(usize) -> bool) -> bool {
        match &self.locus {
            Locus::Anywhere | Locus::Coordinator => true,
            Locus::Partitions { route, key } => {
                matches!(route, Route::One(_)) || key.iter().any(|&(column, _)| is_listed(column))
            }
        }
    }

    /// Drops the rows that repeat, if an aggregation would ignore them.
    pub fn without_repeats(self, aggregation: &Aggregation) -> Placed {
        if !aggregation.calls.iter().all(|call| call.is_distinct) {
            return self;
        }
        let width = self.plan.width;
        self.under(Plan::leaf(Operator::Distinct((0..width).collect()), width), Some)
    }

    /// Runs `top` where this runs. `moved` tells where it puts a column of its input.
    pub fn under(mut self, top: Plan, moved: impl Fn(usize) -> Option<usize>) -> Placed {
        if let Locus::Partitions { key, .. } = &mut self.locus {
            *key =
                key.iter().filter_map(|&(column, width)| Some((moved(column)?, width))).collect();
        }
        Placed { plan: Plan { inputs: vec![self.plan], ..top }, locus: self.locus }
    }
}

pub(super) fn at_coordinator(top: Plan, inputs: Vec<Placed>) -> Placed {
    let inputs = inputs.into_iter().map(Placed::gathered).collect();
    Placed { plan: Plan { inputs, ..top }, locus: Locus::Coordinator }
}

/// With `slots`, the largest parts that could be repartitioned are planned in that way too.
fn place(database: &Database, mut slots: Option<&mut Slots>, mut top: Plan) -> Result<Placed> {
    let large = match slots.take_if(|_| may_gain(database, &top)) {
        Some(slots) => plan_large(database, slots, top.clone())?,
        None => None,
    };
    share_out_limit(&mut top);
    let inputs = std::mem::take(&mut top.inputs).into_iter();
    let inputs = inputs.map(|input| place(database, slots.as_deref_mut(), input));
    let mut usual = place_over(database, top, inputs.collect::<Result<_>>()?)?;
    if let Some(large) = large.filter(|_| usual.locus == Locus::Coordinator) {
        usual.plan = Repartition::IfLarge(large).over(usual.plan);
    }
    Ok(usual)
}

pub(super) fn share_out_limit(top: &mut Plan) {
    if let Operator::Order(order) = &top.operator
        && order.can_be_shared_out()
    {
        limit_branches(order, &mut top.inputs[0]);
    }
}

pub(super) fn place_over(
    database: &Database,
    mut top: Plan,
    mut inputs: Vec<Placed>,
) -> Result<Placed> {
    if top.operator.exprs().into_iter().any(Expr::waits) {
        if let (Operator::Project(exprs), [input]) = (&top.operator, &mut inputs[..])
            && matches!(input.plan.operator, Operator::Expand(Generator::Series(_), _))
            && matches!(input.locus, Locus::Partitions { .. })
            && only_draws(database, &Plan::row(exprs.clone()))
        {
            // Only there can a series be cut short, once the draws beside it have ended.
            let Placed { plan: mut series, locus } = inputs.remove(0);
            let rows = Placed { plan: series.inputs.remove(0), locus };
            inputs.push(at_coordinator(series, vec![rows]));
        }
        return Ok(at_coordinator(top, inputs));
    }
    Ok(match &top.operator {
        Operator::Values(_) => Placed { plan: top, locus: Locus::Anywhere },
        Operator::Scan(scan) => {
            Placed { locus: scan_locus(scan, &database.schema.tables[&scan.table]), plan: top }
        }
        Operator::System(table) if system::TABLES[*table].is_per_partition => {
            Placed { plan: top, locus: Locus::Partitions { route: Route::All, key: Vec::new() } }
        }
        Operator::Filter(_) | Operator::Expand(..) => inputs.remove(0).under(top, Some),
        Operator::Project(exprs) => {
            let sources: Vec<_> = exprs.iter().map(Expr::as_column).collect();
            inputs.remove(0).under(top, |column| sources.iter().position(|&s| s == Some(column)))
        }
        Operator::Distinct(columns) if inputs[0].keeps_together(|c| columns.contains(&c)) => {
            inputs.remove(0).under(top, Some)
        }
        Operator::Distinct(_) => {
            at_coordinator(top.clone(), vec![inputs.remove(0).under(top, Some)])
        }
        Operator::Aggregate(aggregation) => {
            place_aggregate(aggregation, top.width, inputs.remove(0))
        }
        Operator::Order(order) => place_order(database, (**order).clone(), inputs.remove(0)),
        Operator::Join(join) => match join_locus(join, &inputs) {
            Locus::Coordinator => at_coordinator(top, inputs),
            locus => {
                top.inputs = inputs.into_iter().map(|input| input.plan).collect();
                Placed { plan: top, locus }
            }
        },
        Operator::Write(write) if write.is_row_by_row || write.triggers.need_coordinator => {
            at_coordinator(top, inputs)
        }
        Operator::Write(write) => place_write(database, (**write).clone(), inputs.remove(0))?,
        Operator::System(_)
        | Operator::Window(_)
        | Operator::LockRows(_)
        | Operator::Triggers(_)
        | Operator::Command
        | Operator::With(_)
        | Operator::CommonTable(_)
        | Operator::Append
        | Operator::Barrier(_)
        | Operator::Guard(_)
        | Operator::Measure(_)
        | Operator::Repartition(_)
        | Operator::Report { .. }
        | Operator::Intersect { .. }
        | Operator::Except { .. }
        | Operator::Let(_)
        | Operator::Recurse { .. }
        | Operator::Gather(_) => at_coordinator(top, inputs),
    })
}

fn scan_locus(scan: &Scan, table: &Table) -> Locus {
    if let Some(number) = &scan.partition {
        return Locus::Partitions { route: Route::Numbered(number.clone()), key: Vec::new() };
    }
    match table.distribution_column() {
        // Such a lock is taken in the system partition.
        None if scan.locks_explicitly() => Locus::Coordinator,
        None => Locus::Anywhere,
        Some(_) if scan.is_driven_by_coordinator(table) => Locus::Coordinator,
        Some(column) => Locus::Partitions {
            route: scan.route_by(table, column),
            key: vec![(column, table.bucket_width(column))],
        },
    }
}

fn place_aggregate(aggregation: &Aggregation, width: usize, input: Placed) -> Placed {
    let groups = aggregation.groups;
    let top = |stage| {
        Plan::leaf(Operator::Aggregate(Aggregation { stage, ..aggregation.clone() }), width)
    };
    if input.keeps_together(|column| column < groups) {
        input.under(top(Stage::Whole), |column| (column < groups).then_some(column))
    } else if aggregation.calls.iter().any(|call| call.is_distinct || !call.order.is_empty()) {
        at_coordinator(top(Stage::Whole), vec![input.without_repeats(aggregation)])
    } else {
        at_coordinator(top(Stage::Final), vec![input.under(top(Stage::Partial), |_| None)])
    }
}

fn place_order(database: &Database, order: Order, mut input: Placed) -> Placed {
    let width = input.plan.width;
    let top = |order| Plan::leaf(Operator::Order(Box::new(order)), width);
    let mut nearby = order.clone();
    let limit = order.can_be_shared_out().then_some(&order.count);
    if arrange_in_order(database, &mut input.plan, &order.keys, limit) {
        nearby.keys.clear();
    }
    let is_numbered = matches!(input.locus, Locus::Partitions { route: Route::Numbered(_), .. });
    if input.keeps_together(|_| false) || is_numbered {
        return input.under(top(nearby), Some);
    }
    if order.can_be_shared_out() {
        input = input.under(top(Order { is_partial: true, ..nearby }), Some);
    }
    at_coordinator(top(order), vec![input])
}

/// Makes each partition's rows come in an order without a sort, if the scan's key allows.
fn arrange_in_order(
    database: &Database,
    plan: &mut Plan,
    keys: &[SortKey],
    limit: Option<&Expr>,
) -> bool {
    match &mut plan.operator {
        Operator::Scan(scan) => {
            let is_ordered =
                scan.try_order(&database.schema.tables[&scan.table], keys, limit.is_some());
            scan.limit = limit.filter(|_| is_ordered).cloned();
            is_ordered
        }
        Operator::Filter(_) => arrange_in_order(database, &mut plan.inputs[0], keys, limit),
        Operator::Project(exprs) => keys_below(exprs, keys)
            .is_some_and(|keys| arrange_in_order(database, &mut plan.inputs[0], &keys, limit)),
        _ => false,
    }
}

pub(super) fn keys_below(projection: &[Expr], keys: &[SortKey]) -> Option<Vec<SortKey>> {
    let below =
        |key: &SortKey| Some(SortKey { column: projection[key.column].as_column()?, ..*key });
    keys.iter().map(below).collect()
}

/// The first rows of a `UNION ALL` are among the first of its branches, and those of a left join
/// come of the first on its left. So those inputs get the limit too, and pass it to their partitions.
fn limit_branches(order: &Order, plan: &mut Plan) {
    let count = match &plan.operator {
        Operator::Append => plan.inputs.len(),
        Operator::Join(join) if join.kind == JoinKind::Left => {
            usize::from(order.keys.iter().all(|key| key.column < plan.inputs[0].width))
        }
        Operator::Project(exprs) => {
            if let Some(keys) = keys_below(exprs, &order.keys) {
                limit_branches(&Order { keys, ..order.clone() }, &mut plan.inputs[0]);
            }
            0
        }
        _ => 0,
    };
    for input in plan.inputs[..count].iter_mut().filter(|input| input.is_repeatable()) {
        let limit = Operator::Order(Box::new(Order { is_partial: true, ..order.clone() }));
        *input = std::mem::replace(input, Plan::row(Vec::new())).then(limit);
    }
}

pub(super) fn join_locus(join: &Join, inputs: &[Placed]) -> Locus {
    let (left, right) = (&inputs[0], &inputs[1]);
    let is_narrowed_elsewhere = inputs.get(2).is_some_and(|n| n.locus == Locus::Coordinator);
    if !join.lateral.is_empty() || is_narrowed_elsewhere {
        return Locus::Coordinator;
    }
    let is_inner = join.kind == JoinKind::Inner;
    let shifted = |key: &[(usize, BucketWidth)]| {
        key.iter().map(|&(column, width)| (column + left.plan.width, width)).collect()
    };
    let (route, key) = match (&left.locus, &right.locus) {
        (Locus::Anywhere, Locus::Anywhere) => return Locus::Anywhere,
        (Locus::Partitions { route, key }, Locus::Anywhere)
            if join.kind != JoinKind::Full && right.plan.is_repeatable() =>
        {
            (route, key.clone())
        }
        // With a narrowed side, a few rows on the left lead to a few partitions and not to all.
        (Locus::Anywhere, Locus::Partitions { route, key })
            if is_inner
                && left.plan.is_repeatable()
                && (*route != Route::All || inputs.len() < 3) =>
        {
            (route, shifted(key))
        }
        (Locus::Partitions { route, key }, Locus::Partitions { route: other, key: other_key }) => {
            let width_of = |expr: &Expr, key: &[(usize, BucketWidth)]| {
                key.iter().find(|(column, _)| expr.as_column() == Some(*column)).map(|it| it.1)
            };
            let on_key = join.keys.iter().any(|(l, r)| {
                width_of(l, key).is_some_and(|width| Some(width) == width_of(r, other_key))
            });
            let are_together = on_key || (matches!(route, Route::One(_)) && route == other);
            match join.kind {
                _ if !are_together => return Locus::Coordinator,
                JoinKind::Full if route == other => (route, Vec::new()),
                JoinKind::Full => return Locus::Coordinator,
                JoinKind::Inner => {
                    let narrower = if *route == Route::All { other } else { route };
                    (narrower, [key.clone(), shifted(other_key)].concat())
                }
                JoinKind::Left | JoinKind::Semi | JoinKind::Anti => (route, key.clone()),
            }
        }
        _ => return Locus::Coordinator,
    };
    Locus::Partitions { route: route.clone(), key }
}

fn place_write(database: &Database, mut write: Write, mut input: Placed) -> Result<Placed> {
    let plan = database.row_plan_of(&write)?;
    let (table, updates_only_row) = (&plan.relation.table, plan.updates_only_row(&write));
    write.obstacle = match write.action {
        Action::Upsert(_) | Action::Update if !write.triggers.before.is_empty() => {
            Some(Obstacle::Trigger)
        }
        Action::Update if write.leaves.is_some() || updates_only_row => Some(Obstacle::NotByKey),
        Action::Upsert(_) if !write.triggers.is_empty() => Some(Obstacle::Trigger),
        Action::Upsert(_) if write.leaves.is_some() || updates_only_row => Some(Obstacle::Upsert),
        Action::Upsert(_) | Action::Update => Some(Obstacle::Indexed),
        _ => None,
    };
    if let (Action::Update, Operator::Scan(scan)) = (&write.action, &mut input.plan.operator)
        && scan.lists_keys(table)
        && write.triggers.before.is_empty()
        && updates_only_row
        && !table.is_reference()
    {
        let values = write.assignments.iter().map(|(_, value)| value);
        let exprs = values.chain(&scan.conditions).chain(plan.conditions_in_place(&write));
        let read: Vec<usize> =
            exprs.flat_map(Expr::columns).chain(write.returned.clone()).collect();
        scan.wanted = (0..table.columns.len()).map(|column| read.contains(&column)).collect();
        write.set_escrow(Escrow::recognize(&plan, &write, &scan.conditions));
        write.action = Action::UpdateInPlace;
    }
    let mut stays = plan.stays_beside_row(&write);
    if write.inserts() {
        match insert_route(table, &input.plan).filter(|_| stays && input.locus == Locus::Anywhere) {
            Some(value) => {
                input.locus = Locus::Partitions { route: Route::One(value), key: vec![] }
            }
            None => stays = false,
        }
    }
    let is_with_rows = stays && matches!(input.locus, Locus::Partitions { .. });
    if let Action::Upsert(_) = write.action
        && is_with_rows
        && !write.is_shared
        && write.triggers.is_empty()
        && input.plan.as_row().is_some()
        && plan.upserts_in_place(&write)
    {
        write.set_escrow(Escrow::recognize(&plan, &write, write.guards()));
    }
    let top = Plan::leaf(Operator::Write(Box::new(write)), input.plan.width);
    Ok(if is_with_rows { input.under(top, Some) } else { at_coordinator(top, vec![input]) })
}

/// What is hashed for the first new row, if that is known without making the row.
pub fn first_new_value(table: &Table, rows: &Plan) -> Option<Expr> {
    let Operator::Values(rows) = &rows.operator else { return None };
    let column = table.distribution_column().filter(|&it| !table.columns[it].is_generated())?;
    let value = Some(&rows.first()?[column]).filter(|value| value.is_steady())?;
    Some(value.clone().bucket(table.bucket_width(column)))
}

/// The same, if it goes for all the new rows.
fn insert_route(table: &Table, rows: &Plan) -> Option<Expr> {
    let (value, column) = (first_new_value(table, rows)?, table.distribution_column()?);
    let is_shared = matches!(&rows.operator, Operator::Values(rows) if rows.iter().all(|row| row[column] == rows[0][column]));
    is_shared.then_some(value)
}
