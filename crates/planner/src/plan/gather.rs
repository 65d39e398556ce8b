//! The seam in a plan between the coordinator and the partitions that hold the rows.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_value::Value;

use super::{
    Expr, Footprint, Naming, Op, Operator, Plan, Repartition, Slot, Slots, Top, ValueRange, Walk,
};
use crate::access::Need;
use crate::cache::Database;
use crate::catalog::{BucketWidth, Oid, Schema};
use crate::code::Code;
use crate::codec;

/// Runs its input on some partitions, and yields all their rows.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Gather {
    pub route: Route,
    pub top: Option<Box<Top>>,
    /// Those of its whole statement.
    #[serde(skip)]
    needs: Rc<[Need]>,
    /// One for each [`Packing`].
    #[serde(skip)]
    parcels: [OnceCell<Parcel>; 2],
    /// With the number of the schema that they were found in.
    #[serde(skip)]
    searched: OnceCell<(u64, Rc<[Oid]>)>,
    #[serde(skip)]
    code: OnceCell<Option<Rc<Code>>>,
    #[serde(skip)]
    pub credit: Credit,
    #[serde(skip)]
    pub reads_clock: bool,
    /// Whether all its writes are escrow updates.
    #[serde(skip)]
    pub only_adds: bool,
    /// Whether it has been the last work that its transactions sent anywhere.
    #[serde(skip)]
    pub finality: Rc<Credit>,
}

/// Partitions, named by values of a distribution column.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Route {
    /// By what is hashed, which for a column in buckets is the number of one.
    One(Expr),
    /// By the elements of an array.
    Several(Expr, BucketWidth),
    /// By the values in a range if it is short, and otherwise all.
    Range(Box<ValueRange>),
    /// By the first values in a range, and then more if those have too few rows.
    Walk(Box<Walk>),
    /// Not by a value, but by its number.
    Numbered(Expr),
    All,
}

/// The input of a `Gather`, as another node receives it.
#[derive(Debug, Deserialize, Serialize)]
pub struct Piece {
    pub plan: Plan,
    /// The variables whose values travel with it.
    pub variables: Vec<Slot>,
    pub needs: Rc<[Need]>,
}

/// A piece, encoded once for all the times that it is sent.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub bytes: Vec<u8>,
    pub variables: Vec<Slot>,
    /// Their values follow those of the variables. See [`Plan::lift_fields`].
    fields: Vec<Expr>,
    /// If the route is by a list, the variable for a partition's own share of it.
    pub share: Option<Slot>,
    pub naming: Naming,
}

#[derive(Clone, Copy, PartialEq)]
enum Packing {
    WithFields,
    WithWholeRows,
}

impl Parcel {
    /// What travels with it, given the variables that it was chosen for.
    #[inline(always)]
    pub fn values<'v>(&self, variables: &'v [Value]) -> impl ExactSizeIterator<Item = &'v Value> {
        let value = |at: usize| match self.variables.get(at) {
            Some(&Slot(slot)) => variables.get(slot),
            None => self.fields[at - self.variables.len()].field_in(variables),
        };
        (0..self.variables.len() + self.fields.len())
            .map(move |at| value(at).unwrap_or(&Value::Null))
    }
}

impl Gather {
    pub fn new(route: Route) -> Gather {
        Gather {
            route,
            top: None,
            needs: Rc::default(),
            parcels: Default::default(),
            searched: OnceCell::new(),
            code: OnceCell::new(),
            credit: Credit::default(),
            reads_clock: false,
            only_adds: false,
            finality: Rc::default(),
        }
    }

    /// A copy for another input.
    pub fn unpacked(&self) -> Gather {
        let (parcels, searched, code) = Default::default();
        Gather { parcels, searched, code, ..self.clone() }
    }

    /// The tables in which its input does more than look up keys.
    pub fn searched(&self, database: &Database, input: &Plan) -> Rc<[Oid]> {
        if let Some((_, tables)) = self.searched.get().filter(|it| it.0 == database.number) {
            return tables.clone();
        }
        let mut footprint = Footprint::default();
        footprint.add_plan(database, input);
        let tables = Rc::from_iter(footprint.ledger_use.searched());
        self.searched.get_or_init(|| (database.number, Rc::clone(&tables)));
        tables
    }

    /// For when its input is to run in the coordinator's own partition, if that is a write of one row.
    pub fn code(&self, database: &Database, input: &Plan) -> Option<&Code> {
        if self.code.get().is_none() {
            // Outside the cell, as for a parcel.
            let code = input.writes().then(|| Code::of_piece(database, input, &[])).flatten();
            self.code.get_or_init(|| code.map(Rc::new));
        }
        self.code.get()?.as_deref().filter(|code| code.stamp == database.stamp)
    }

    #[inline]
    pub fn parcel(&self, schema: &Schema, input: &Plan, variables: &[Value]) -> &Parcel {
        let parcel = self.packed(schema, input, Packing::WithFields);
        // A field that cannot be read is an error only if the piece comes to use it.
        match parcel.fields.iter().all(|it| it.field_in(variables).is_some()) {
            true => parcel,
            false => self.packed(schema, input, Packing::WithWholeRows),
        }
    }

    #[inline]
    fn packed(&self, schema: &Schema, input: &Plan, packing: Packing) -> &Parcel {
        let cell = &self.parcels[packing as usize];
        cell.get().unwrap_or_else(|| {
            // Outside the cell, since another job may make the same while this one is set aside.
            let parcel = self.pack(schema, input, packing);
            cell.get_or_init(|| parcel)
        })
    }

    fn pack(&self, schema: &Schema, input: &Plan, packing: Packing) -> Parcel {
        let mut input = input.clone();
        let mut slots = Slots::after(&mut input);
        let share = match &self.route {
            Route::Several(list, width) => {
                let share = slots.take();
                share_list(schema, &mut input, (list, *width), share);
                Some(share)
            }
            Route::One(_) | Route::Range(_) | Route::Walk(_) | Route::Numbered(_) | Route::All => {
                None
            }
        };
        let lifts = packing == Packing::WithFields && matches!(self.route, Route::One(_));
        let (lifted, fields): (Vec<_>, Vec<_>) =
            lifts.then(|| input.lift_fields(&mut slots)).into_iter().flatten().unzip();
        let mut variables = Vec::new();
        input.visit_plans_mut(&mut |plan| match plan.as_repartition() {
            Some(&Repartition::Unpack { parcels, .. }) => {
                variables.push(parcels);
                plan.inputs.clear();
            }
            Some(Repartition::Pack(hashing) | Repartition::Keep { hashing, .. }) => {
                variables.push(hashing.pass)
            }
            _ => {}
        });
        input.visit_exprs(&mut |expr| {
            if let Expr::Variable(slot) = expr {
                variables.push(*slot);
            }
        });
        variables.sort_unstable();
        variables.dedup();
        let is_set_within = |slot: &Slot| {
            input.contains(&|plan| {
                    matches!(&plan.operator, Operator::Join(join) if join.narrowing.contains(slot))
                })
        };
        variables.retain(|slot| !is_set_within(slot) && !lifted.contains(slot));
        let all = [&variables[..], &lifted].concat();
        input.assert_given(&all, &fields, &lifted);
        let piece = Piece { plan: input, variables: all, needs: self.needs.clone() };
        Parcel { bytes: codec::encode(&piece), variables, fields, share, naming: Naming::default() }
    }
}

impl Plan {
    /// Has each of its pieces check these rights where it runs.
    pub fn require(&mut self, needs: &Rc<[Need]>) {
        if let Operator::Gather(gather) = &mut self.operator {
            gather.needs = needs.clone();
        }
        self.inputs.iter_mut().for_each(|input| input.require(needs));
        self.plan_for_many_rows().into_iter().for_each(|it| it.require(needs));
        for expr in self.operator.exprs_mut() {
            expr.visit_mut(&mut |expr| {
                if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                    subquery.plan.require(needs);
                }
            });
        }
    }
}

/// Makes the scans that look up a list of distribution values take it from a new variable. Each
/// partition is then sent only its own values, and a long list is not multiplied by their number.
fn share_list(schema: &Schema, plan: &mut Plan, list: (&Expr, BucketWidth), share: Slot) {
    if let Operator::Scan(scan) = &mut plan.operator {
        scan.replace_list(&schema.tables[&scan.table], list, &Expr::Variable(share));
    }
    plan.inputs.iter_mut().for_each(|input| share_list(schema, input, list, share));
}

impl PartialEq for Gather {
    fn eq(&self, other: &Gather) -> bool {
        self.route == other.route
    }
}

/// Whether some work has lately gone as usual often enough to assume that it will again.
///
/// A wrong assumption costs a whole second attempt, in which the work is waited for and its miss
/// is seen. So work that misses more than about one time in `PENALTY` stops being assumed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Credit(Cell<i32>);

impl Credit {
    const PENALTY: i32 = 8;
    const LIMIT: i32 = 64;

    /// For work that must be waited for.
    pub fn none() -> Credit {
        Credit(Cell::new(-Credit::LIMIT))
    }

    pub fn is_good(&self) -> bool {
        self.0.get() >= 0
    }

    /// The same, but without the benefit of the doubt at first.
    pub fn is_earned(&self) -> bool {
        self.0.get() > 0
    }

    pub fn record(&self, went_as_usual: bool) {
        let change = if went_as_usual { 1 } else { -Credit::PENALTY };
        self.0.set((self.0.get() + change).clamp(-Credit::LIMIT, Credit::LIMIT));
    }
}
