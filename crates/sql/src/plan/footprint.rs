//! What a statement or a function may touch, worked out before it runs.
//!
//! That tells which partition should be a transaction's home, whether a call can be sent whole to
//! one partition, and whether a read can be served from a frozen view. It errs only by claiming more.

use shardline_store::Space;
use shardline_transaction::Mode;

use super::distribute::insert_route;
use super::{Expr, Op, Operator, Plan, Route, Slot};
use crate::catalog::{Database, Oid};

/// Keeps calls within calls from multiplying the places.
const MOST_PLACES: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// The distribution values of the partitions that are known to be visited, in order.
    places: Vec<Expr>,
    /// Whether it may visit other partitions too, or needs something that only the coordinator has.
    roams: bool,
    /// Whether it cannot avoid reading all partitions.
    pub scatters: bool,
    /// Whether it may write, or do anything else that the footprint does not show.
    pub writes: bool,
    /// The tables that it reads or writes, in functions too.
    pub tables: Vec<Oid>,
}

pub enum Reach<'a> {
    Nowhere,
    /// The partition of this value.
    One(&'a Expr),
    Many,
}

impl Footprint {
    pub fn first_place(&self) -> Option<&Expr> {
        self.places.first()
    }

    pub fn reach(&self) -> Reach<'_> {
        match self.places.as_slice() {
            [] if !self.roams => Reach::Nowhere,
            [place] if !self.roams => Reach::One(place),
            _ => Reach::Many,
        }
    }

    pub fn spaces<'a>(&'a self, database: &'a Database) -> impl Iterator<Item = Space> {
        let tables = self.tables.iter().map(|table| &database.schema.tables[table]);
        tables.filter(|table| !table.is_reference()).flat_map(|table| table.spaces())
    }

    pub fn needs_coordinator(&mut self) {
        self.roams = true;
    }

    /// For work that cannot be looked into.
    pub fn add_anything(&mut self) {
        (self.roams, self.writes) = (true, true);
    }

    /// Forgets the places that depend on variables whose values are not known at the start.
    pub fn keep_known(&mut self, is_known: impl Fn(Slot) -> bool) {
        let count = self.places.len();
        let is_unknown = |expr: &Expr| matches!(expr, Expr::Variable(slot) if !is_known(*slot));
        self.places.retain(|place| !place.contains(&is_unknown));
        self.roams |= self.places.len() < count;
    }

    pub fn add_plan(&mut self, database: &Database, plan: &Plan) {
        self.add_operator(database, plan, false);
    }

    fn add_expr(&mut self, database: &Database, expr: &Expr) {
        expr.visit(&mut |expr| match expr {
            Expr::Apply(Op::Subquery(subquery), _) => self.add_plan(database, &subquery.plan),
            Expr::Apply(Op::Routine(routine), arguments) => match database.function(*routine) {
                Ok(function) => self.add_call(&function.footprint, arguments),
                Err(_) => self.add_anything(),
            },
            Expr::Apply(Op::Builtin(builtin), _) => {
                self.roams = true;
                self.writes |= builtin.writes();
            }
            _ => {}
        });
    }

    fn add_operator(&mut self, database: &Database, plan: &Plan, mut is_sent: bool) {
        if let Operator::Let(variables) = &plan.operator {
            variables.iter().for_each(|(_, value)| self.add_expr(database, value));
            return self.add_operator(database, &plan.inputs[0], is_sent);
        }
        if let Operator::Gather(gather) = &plan.operator {
            self.add_route(&gather.route);
            is_sent = true;
        }
        let is_narrowed = matches!(plan.operator, Operator::Join(_)) && plan.inputs.len() > 2;
        for (position, input) in plan.inputs.iter().enumerate() {
            let scattered = self.scatters;
            self.add_operator(database, input, is_sent);
            if is_narrowed && position == 1 {
                self.scatters = scattered;
            }
        }
        plan.operator.exprs().into_iter().for_each(|expr| self.add_expr(database, expr));
        match &plan.operator {
            Operator::Scan(scan) => {
                self.add_table(scan.table);
                let table = &database.schema.tables[&scan.table];
                // `FOR UPDATE` must keep its locks, which a frozen view would not.
                self.writes |= scan.mode != Mode::Shared;
                if !is_sent && !table.is_reference() {
                    self.add_route(&scan.route_by(table, scan.key_columns(table)[0]));
                    self.roams = true;
                }
            }
            Operator::Write(write) => {
                self.add_table(write.table);
                self.writes = true;
                self.roams |= !is_sent;
                if !is_sent && write.inserts() {
                    let table = &database.schema.tables[&write.table];
                    insert_route(table, &plan.inputs[0])
                        .into_iter()
                        .for_each(|v| self.add_place(v));
                }
            }
            Operator::System(_) => self.roams = true,
            _ => {}
        }
    }

    fn add_call(&mut self, callee: &Footprint, arguments: &[Expr]) {
        for place in &callee.places {
            let mut place = place.clone();
            place.visit_mut(&mut |expr| {
                if let Expr::Variable(slot) = expr {
                    *expr = arguments[slot.0].clone();
                }
            });
            match place.is_steady() {
                true => self.add_place(place),
                false => self.roams = true,
            }
        }
        callee.tables.iter().for_each(|&table| self.add_table(table));
        self.roams |= callee.roams;
        self.scatters |= callee.scatters;
        self.writes |= callee.writes;
    }

    fn add_route(&mut self, route: &Route) {
        match route {
            Route::One(place) => self.add_place(place.clone()),
            Route::Several(_) | Route::Numbered(_) => self.roams = true,
            Route::All => (self.roams, self.scatters) = (true, true),
        }
    }

    fn add_place(&mut self, place: Expr) {
        if self.places.len() == MOST_PLACES {
            self.roams = true;
        } else if !self.places.contains(&place) {
            self.places.push(place);
        }
    }

    fn add_table(&mut self, table: Oid) {
        if !self.tables.contains(&table) {
            self.tables.push(table);
        }
    }
}
