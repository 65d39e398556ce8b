//! Joins and groupings too large for one node.
//!
//! The usual plan gathers rows that are not in one partition, and joins or groups them at the coordinator.
//! That is best for a few. For many, each partition sorts its rows into *parcels* by the hash of a key, the
//! coordinator forwards those undecoded, and the partition of each hash does the rest. A table that is
//! distributed by the key stays where it is.
//!
//! There are no statistics, so both plans are made, and each run chooses by a sample.
//!
//! What is too large even to be forwarded at once takes several *passes*, each for some of the hashes.

use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::distribute::{Locus, Placed, at_coordinator, join_locus, place_over};
use super::{Aggregation, Expr, JoinKind, Operator, Plan, Route, Slot, Slots, Stage};
use crate::cache::Database;
use crate::catalog::BucketWidth;

/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Repartition {
    /// Runs this plan in place of its input, if that would gather many rows.
    IfLarge(Plan),
    /// Yields its input's rows as parcels, each after the number of its partition.
    Pack(Hashing),
    /// Yields the rows of the parcels in a variable. The coordinator fills that from its input, which
    /// it does not send on.
    Unpack { parcels: Slot, pass: Slot, is_sampled: bool },
    /// For rows that are in the partition of their hash already: yields those of this pass.
    Keep { hashing: Hashing, is_sampled: bool },
    /// Yields the number of its input's rows, and their bytes.
    Weigh,
}

/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Hashing {
    pub keys: Vec<Expr>,
    pub width: BucketWidth,
    /// The variable with the number of this pass, and how many there are.
    pub pass: Slot,
}

impl Repartition {
    pub fn over(self, input: Plan) -> Plan {
        let width =
            if matches!(self, Repartition::Pack(_) | Repartition::Weigh) { 2 } else { input.width };
        Plan { width, ..input.then(Operator::Repartition(Box::new(self))) }
    }
}

impl Plan {
    pub fn as_repartition(&self) -> Option<&Repartition> {
        if let Operator::Repartition(it) = &self.operator { Some(it) } else { None }
    }

    /// It reads what the usual plan does, so only a change of that need know of it.
    pub(super) fn plan_for_many_rows(&mut self) -> Option<&mut Plan> {
        let Operator::Repartition(role) = &mut self.operator else { return None };
        if let Repartition::IfLarge(large) = &mut **role { Some(large) } else { None }
    }

    pub fn is_repartitioned(&self) -> bool {
        self.contains(&|it| it.as_repartition().is_some())
    }
}

/// Whether a plan joins or groups what may be many rows, and could be run twice or in parts unnoticed.
pub(super) fn may_gain(database: &Database, plan: &Plan) -> bool {
    use Operator::{Aggregate, Distinct, Filter, Join, Order, Project, Scan, Values};
    let is_plain = |it: &Plan| match &it.operator {
        Scan(scan) => !scan.locks_explicitly() && scan.declared_lock().is_none(),
        Join(join) => join.lateral.is_empty(),
        other => matches!(
            other,
            Values(_) | Filter(_) | Project(_) | Aggregate(_) | Distinct(_) | Order(_)
        ),
    };
    let is_wide = |it: &Plan| matches!(&it.operator, Scan(scan) if !scan.is_selective(&database.schema.tables[&scan.table]));
    plan.contains(&|it| matches!(it.operator, Join(_) | Aggregate(_) | Distinct(_)))
        && !plan
            .contains(&|it| !is_plain(it) || !it.operator.exprs().into_iter().all(Expr::is_movable))
        && plan.contains(&is_wide)
}

/// The plan for many rows, unless that is the usual one or no sample could speak for it.
pub(super) fn plan_large(
    database: &Database,
    slots: &mut Slots,
    plan: Plan,
) -> Result<Option<Plan>> {
    let large = Mover { database, slots }.place(plan)?.gathered();
    Ok((!samples_for(&large).is_empty()).then_some(large))
}

/// The pieces whose size decides whether a plan for many rows is used. The usual plan reads each of
/// them in every partition.
pub fn samples_for(plan: &Plan) -> Vec<(&Plan, &Route)> {
    match plan.as_repartition() {
        Some(
            Repartition::Keep { is_sampled: false, .. }
            | Repartition::Unpack { is_sampled: false, .. },
        ) => Vec::new(),
        _ if let Some(source) = source_of(plan) => vec![source],
        _ => plan.inputs.iter().flat_map(samples_for).collect(),
    }
}

/// For a `Keep` or an `Unpack` whose rows come straight from tables, in perhaps every partition: the
/// piece that makes them, and its route.
pub fn source_of(plan: &Plan) -> Option<(&Plan, &Route)> {
    let input = plan.inputs.first()?;
    let (piece, route) = match (plan.as_repartition()?, &input.operator) {
        (Repartition::Keep { .. }, _) => (input, &Route::All),
        (Repartition::Unpack { .. }, Operator::Gather(gather)) => {
            (&input.inputs[0].inputs[0], &gather.route)
        }
        _ => return None,
    };
    (matches!(route, Route::All | Route::Range(_)) && !piece.is_repartitioned())
        .then_some((piece, route))
}

struct Mover<'a> {
    database: &'a Database,
    slots: &'a mut Slots,
}

impl Mover<'_> {
    fn place(&mut self, mut top: Plan) -> Result<Placed> {
        super::distribute::share_out_limit(&mut top);
        let inputs = std::mem::take(&mut top.inputs).into_iter().map(|input| self.place(input));
        let mut inputs = inputs.collect::<Result<Vec<_>>>()?;
        match &top.operator {
            // A pass has only some of a partition's rows, so the other side must be cut to match.
            Operator::Join(join)
                if inputs.iter().any(|it| matches!(it.locus, Locus::Partitions { .. }))
                    && (join_locus(join, &inputs) == Locus::Coordinator
                        || inputs.iter().all(|it| it.locus != Locus::Anywhere)
                            && inputs.iter().any(|it| it.plan.is_repartitioned())) =>
            {
                Ok(self.join(top, inputs))
            }
            Operator::Aggregate(own) if !inputs[0].keeps_together(|column| column < own.groups) => {
                self.aggregate(own.clone(), top, inputs.remove(0))
            }
            Operator::Distinct(on) if !inputs[0].keeps_together(|column| on.contains(&column)) => {
                let fewer = inputs.remove(0).under(top.clone(), Some);
                Ok(self.by_columns(fewer, on.iter().copied()).under(top, Some))
            }
            _ => place_over(self.database, top, inputs),
        }
    }

    fn join(&mut self, mut top: Plan, mut inputs: Vec<Placed>) -> Placed {
        let Operator::Join(join) = &mut top.operator else { unreachable!("it is a join") };
        let width_in = |side: &Placed, key: &Expr| match &side.locus {
            Locus::Partitions { route: Route::All, key: own } => {
                own.iter().find(|it| key.as_column() == Some(it.0)).map(|it| it.1)
            }
            _ => None,
        };
        let in_place = join.keys.iter().find_map(|pair @ (left, right)| {
            Some((pair, width_in(&inputs[0], left).or(width_in(&inputs[1], right))?))
        });
        let (pairs, width) = match in_place {
            Some((pair, width)) => (std::slice::from_ref(pair), width),
            None if join.keys.is_empty() => return at_coordinator(top, inputs),
            None => (&join.keys[..], BucketWidth::ONE),
        };
        let (left, right): (Vec<_>, Vec<_>) = pairs.iter().cloned().unzip();
        let key = match (pairs, join.kind) {
            ([(left, right)], JoinKind::Inner) => {
                vec![left.as_column(), right.as_column().map(|it| it + inputs[0].plan.width)]
            }
            ([(left, _)], JoinKind::Left | JoinKind::Semi | JoinKind::Anti) => {
                vec![left.as_column()]
            }
            _ => Vec::new(),
        };
        let is_narrowed = inputs.drain(2..).count() > 0;
        join.narrowing.clear();
        let sides = inputs.into_iter().zip([(left, true), (right, !is_narrowed)]);
        top.inputs = Vec::from_iter(sides.map(|(side, (keys, is_sampled))| {
            let stays = matches!(&keys[..], [key] if width_in(&side, key) == Some(width));
            let hashing = Hashing { keys, width, pass: self.slots.take() };
            match stays {
                true => Repartition::Keep { hashing, is_sampled }.over(side.plan),
                false => self.moved(side, hashing, is_sampled),
            }
        }));
        let key = key.into_iter().flatten().map(|column| (column, width)).collect();
        Placed { plan: top, locus: Locus::Partitions { route: Route::All, key } }
    }

    fn aggregate(&mut self, own: Aggregation, top: Plan, input: Placed) -> Result<Placed> {
        let staged = |stage| {
            Plan::leaf(Operator::Aggregate(Aggregation { stage, ..own.clone() }), top.width)
        };
        let rows = if own.calls.iter().all(|call| !call.is_distinct && call.order.is_empty()) {
            input
        } else if let Some(column) = own.distinct_column(&input.plan) {
            // Equal values then meet in one partition, so the others' partial results lack them.
            self.by_columns(input.without_repeats(&own), [column])
        } else if own.groups > 0 {
            return place_over(self.database, top, vec![self.by_columns(input, 0..own.groups)]);
        } else {
            return place_over(self.database, top, vec![input]);
        };
        let partial = rows.under(staged(Stage::Partial), |_| None);
        Ok(match own.groups {
            0 => at_coordinator(staged(Stage::Final), vec![partial]),
            groups => self.by_columns(partial, 0..groups).under(staged(Stage::Final), Some),
        })
    }

    fn by_columns(&mut self, input: Placed, columns: impl IntoIterator<Item = usize>) -> Placed {
        let (keys, width) =
            (Vec::from_iter(columns.into_iter().map(Expr::Column)), BucketWidth::ONE);
        let key =
            if let [Expr::Column(only)] = keys[..] { vec![(only, width)] } else { Vec::new() };
        let hashing = Hashing { keys, width, pass: self.slots.take() };
        Placed {
            plan: self.moved(input, hashing, true),
            locus: Locus::Partitions { route: Route::All, key },
        }
    }

    fn moved(
        &mut self,
        Placed { plan, locus }: Placed,
        hashing: Hashing,
        is_sampled: bool,
    ) -> Plan {
        let (width, pass) = (plan.width, hashing.pass);
        let packed = Placed { plan: Repartition::Pack(hashing).over(plan), locus }.gathered();
        Plan {
            width,
            ..Repartition::Unpack { parcels: self.slots.take(), pass, is_sampled }.over(packed)
        }
    }
}

impl Aggregation {
    /// The one column whose distinct values it takes, if the order in which they come does not show.
    fn distinct_column(&self, input: &Plan) -> Option<usize> {
        let source = |column| match &input.operator {
            Operator::Project(exprs) => Expr::clone(&exprs[column]),
            _ => Expr::Column(column),
        };
        let column = self.calls.iter().find(|call| call.is_distinct)?.arguments.start;
        let fits = |call: &super::AggregateCall| {
            !call.is_distinct
                || !call.aggregate.shows_order() && source(call.arguments.start) == source(column)
        };
        self.calls.iter().all(|call| call.order.is_empty() && fits(call)).then_some(column)
    }
}
