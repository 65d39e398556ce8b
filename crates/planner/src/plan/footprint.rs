//! What a statement or a function may touch, worked out before it runs.
//!
//! That tells which partition should be a transaction's coordinator, whether a call can be sent whole to
//! one partition, and whether a read can be served from a snapshot. It errs only by claiming more.

use std::collections::BTreeSet;

use std::mem::take;

use shardline_store::{ClockOrder, ClockStep, LedgerStep};
use shardline_value::{Type, Value, Volatility};

use super::distribute::first_new_value;
use super::ledger::LedgerUse;
use super::locking::Touch;
use super::{Action, Expr, Op, Operator, Plan, Route, Slot, Wait, Write};
use crate::cache::Database;
use crate::catalog::{BucketWidth, Oid};
use crate::plpgsql::Function;
use crate::system::Builtin;

/// Keeps calls within calls from multiplying the places and the rows.
const MOST_LISTED: usize = 64;
/// Their stable overloads go by the time zone.
const ZONED_FUNCTIONS: [&str; 6] =
    ["date_part", "date_trunc", "extract", "make_timestamptz", "to_char", "to_timestamp"];

#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// The distribution values of the partitions that are known to be visited, in order.
    places: Vec<(Expr, Stake)>,
    /// The rows that are named by key.
    pub touches: Vec<Touch>,
    /// Whether it may visit other partitions too, or needs something that only the coordinator has.
    roams: bool,
    /// Whether it is known to call something that only its session's node can.
    pub needs_session: bool,
    /// Whether it cannot avoid reading all partitions.
    pub scatters: bool,
    /// Whether it may write, or do anything else that the footprint does not show.
    pub writes: bool,
    /// Whether it is known to write or lock. Work that cannot be looked into is not.
    pub means_to_write: bool,
    /// Whether it may insert, update or delete.
    pub changes_rows: bool,
    /// Whether it changes what later statements mean: by a setting, or in a function by DDL.
    pub changes_settings: bool,
    /// Whether it may do so in SQL that cannot be looked into.
    pub may_change_settings: bool,
    /// The names that it gives `set_config`.
    pub settings_changed: BTreeSet<SettingName>,
    /// Whether it may well limit a wait for a lock: by `NOWAIT`, `SKIP LOCKED` or its own `lock_timeout`.
    pub limits_waits: bool,
    /// Whether it may ask what a sequence last gave.
    pub reads_sequences: bool,
    /// Whether it asks the time of day, and so must not be deferred.
    pub reads_clock: bool,
    /// Whether it is known to take a moment apart, or put one together, by the session's time zone.
    pub reads_zone: bool,
    /// The tables that it reads or writes, in functions too.
    pub tables: Vec<Oid>,
    pub session_use: SessionUse,
    pub ledger_use: LedgerUse,
}

/// `None` may be any.
pub type SettingName = Option<String>;

fn setting_named(argument: &Expr) -> SettingName {
    match argument {
        Expr::Constant(name) => name.as_str().map(String::from),
        _ => None,
    }
}

fn is_lock_timeout(setting: &str) -> bool {
    setting.eq_ignore_ascii_case("lock_timeout")
}

/// What its answers depend on that a `SET` can change.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SessionUse {
    /// Whether it asks who the role is, or what that may do.
    pub asks_role: bool,
    /// Whether it calls a function that uses its caller's rights.
    pub lends_rights: bool,
    /// The names that it gives `current_setting`.
    pub settings: BTreeSet<SettingName>,
}

impl SessionUse {
    pub fn is_empty(&self) -> bool {
        *self == SessionUse::default()
    }
}

/// How much a transaction gains by having its coordinator where it does something, the most first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Stake {
    /// It must wait for the answer, which from anywhere else takes a round trip.
    Answer,
    /// A write that can be deferred.
    Effect,
    /// An escrow update that can be deferred. The row may well be hot, and its node busy enough.
    Addition,
}

/// How a statement's coordinator follows from its parameters.
pub struct Routing {
    pub stake: Stake,
    /// The distribution value.
    pub place: Expr,
    /// That of the first row which it needs there, and the rest of that row's key.
    pub table: Option<Oid>,
    pub parts: Vec<Expr>,
    /// Whether it only reads that row, so that any number of others can do the same at once.
    pub only_reads: bool,
}

pub enum Reach<'a> {
    Nowhere,
    /// The partition of this value.
    One(&'a Expr),
    Many,
}

impl Footprint {
    pub fn routing(&self) -> Option<Routing> {
        let (place, stake) = self.coordinator()?;
        let first = self.touches.iter().find(|touch| touch.key.first() == Some(place));
        let (table, parts) = match first {
            Some(touch) => (Some(touch.table), touch.key[1..].to_vec()),
            None => (self.tables.first().copied(), Vec::new()),
        };
        let only_reads = first.map_or(!self.writes, |it| it.is_only_read(&self.touches));
        Some(Routing { stake, place: place.clone(), table, parts, only_reads })
    }

    /// The distribution value of the best coordinator.
    pub fn coordinator(&self) -> Option<(&Expr, Stake)> {
        self.places.iter().map(|(place, stake)| (place, *stake)).min_by_key(|(_, stake)| *stake)
    }

    pub fn reach(&self) -> Reach<'_> {
        match self.places.as_slice() {
            [] if !self.roams => Reach::Nowhere,
            [(place, _)] if !self.roams => Reach::One(place),
            _ => Reach::Many,
        }
    }

    /// Whether it can run on any partition, and has no effect.
    pub fn is_self_contained(&self) -> bool {
        matches!(self.reach(), Reach::Nowhere) && !self.writes
    }

    pub fn clock_order(&self) -> &ClockOrder {
        &self.ledger_use.lookups.clock
    }

    fn add_clock_step(&mut self, step: ClockStep) {
        self.ledger_use.lookups.clock.add_step(step);
    }

    pub fn needs_coordinator(&mut self) {
        self.roams = true;
    }

    /// For work that cannot be looked into.
    pub fn add_anything(&mut self) {
        (self.roams, self.writes, self.changes_rows) = (true, true, true);
        self.may_change_settings = true;
    }

    /// Forgets the places that depend on variables whose values are not known at the start.
    pub fn keep_known(&mut self, is_known: impl Fn(Slot) -> bool) {
        let count = self.places.len();
        let is_unknown = |expr: &Expr| matches!(expr, Expr::Variable(slot) if !is_known(*slot));
        self.places.retain(|(place, _)| !place.contains(&is_unknown));
        self.touches.retain(|touch| !touch.key.iter().any(|part| part.contains(&is_unknown)));
        self.roams |= self.places.len() < count;
    }

    /// Adds a plan whose rows are needed.
    pub fn add_plan(&mut self, database: &Database, plan: &Plan) {
        self.add_operator(database, plan, false, None);
        let queued = take(&mut self.ledger_use.queued_lookups);
        self.ledger_use.lookups.add_later(&queued);
    }

    /// Adds a plan whose rows are at most counted, so that it may be deferred.
    pub fn add_effect(&mut self, database: &Database, plan: &Plan) {
        let mut own = Footprint::default();
        own.add_plan(database, plan);
        let is_escrow =
            |plan: &Plan| matches!(&plan.operator, Operator::Write(w) if w.escrow.is_some());
        if own.writes && matches!(own.reach(), Reach::One(_)) {
            own.places[0].1 =
                if plan.contains(&is_escrow) { Stake::Addition } else { Stake::Effect };
        }
        self.add_other(&own, |expr| Some(expr.clone()));
    }

    /// Adds a plan that is seldom run, so that its answer is no reason to be anywhere.
    pub fn add_fallback(&mut self, database: &Database, plan: &Plan) {
        let stakes = Vec::from_iter(self.places.iter().map(|(_, stake)| *stake));
        self.add_plan(database, plan);
        for (position, (_, stake)) in self.places.iter_mut().enumerate() {
            *stake = stakes.get(position).copied().unwrap_or(Stake::Addition);
        }
    }

    pub fn add_expr(&mut self, database: &Database, expr: &Expr) {
        expr.visit(&mut |expr| match expr {
            Expr::Apply(Op::Subquery(subquery), _) => self.add_operator(database, &subquery.plan, false, None),
            Expr::Apply(Op::Routine(routine), arguments) => match database.function(*routine) {
                Ok(function) => self.add_call(&function, arguments),
                Err(_) => {
                    self.ledger_use.add_unseen_call(routine.id);
                    self.add_anything()
                }
            },
            // A literal is read as its statement is.
            Expr::Apply(Op::Cast(cast), _) => {
                let [from, to] = [cast.source(), cast.target()].map(Type::base);
                self.reads_zone |=
                    from != to && from != Type::UNKNOWN && [from, to].contains(&Type::TIMESTAMPTZ);
                // See `Binder::with_moments_marked`.
                self.reads_zone |= cast.source() == cast.target() && to == Type::TIMESTAMPTZ.array();
            }
            Expr::Apply(Op::Function(function), arguments) => {
                let is_epoch = matches!(arguments.first(), Some(Expr::Constant(it)) if it.as_str() == Some("epoch"));
                self.reads_zone |= function.volatility() == Volatility::Stable
                    && ZONED_FUNCTIONS.contains(&function.name())
                    && !is_epoch;
                if function.name() == "clock_timestamp" {
                    self.add_clock_step(ClockStep::Read);
                }
                self.reads_clock |= ["clock_timestamp", "uuid_generate_v1", "uuid_generate_v1mc"].contains(&function.name())
            }
            Expr::Apply(Op::Setting(setting), _) => {
                self.session_use.settings.insert(Some(setting.name.clone()));
            }
            // It goes only where its scans have been.
            Expr::Apply(Op::Builtin(Builtin::AreUnchanged { .. }), _) => {}
            Expr::Apply(Op::Builtin(builtin), arguments) => {
                // A name with a dot is an application's own, and means nothing to a connection.
                self.changes_settings |= matches!(builtin, Builtin::SetConfig)
                    && !matches!(&arguments[0], Expr::Constant(Value::Text(it)) if it.contains('.'));
                self.roams = true;
                self.needs_session |= builtin.needs_session();
                self.writes |= builtin.writes();
                // One that takes an advisory lock is about to write.
                self.means_to_write |= builtin.needs_session();
                self.reads_sequences |= builtin.reads_sequences();
                if *builtin == Builtin::NextValue {
                    self.ledger_use.add_draw();
                }
                self.session_use.asks_role |= builtin.asks_role();
                if *builtin == Builtin::CurrentSetting {
                    self.session_use.settings.insert(setting_named(&arguments[0]));
                } else if *builtin == Builtin::SetConfig {
                    let name = setting_named(&arguments[0]);
                    self.limits_waits |= name.as_deref().is_some_and(is_lock_timeout);
                    self.settings_changed.insert(name);
                }
            }
            _ => {}
        });
    }

    /// `fed` is the update or delete that the plan finds rows for.
    fn add_operator<'a>(
        &mut self,
        database: &Database,
        plan: &'a Plan,
        mut is_sent: bool,
        mut fed: Option<&'a Write>,
    ) {
        if let Operator::Let(variables) = &plan.operator {
            variables.iter().for_each(|(_, value)| self.add_expr(database, value));
            return self.add_operator(database, &plan.inputs[0], is_sent, fed);
        }
        if let Operator::Gather(gather) = &plan.operator {
            self.add_route(&gather.route);
            is_sent = true;
        }
        if let Operator::Write(write) = &plan.operator {
            fed = if write.inserts() { None } else { Some(write) };
        }
        let is_narrowed = matches!(plan.operator, Operator::Join(_)) && plan.inputs.len() > 2;
        let touch = Touch::of(&database.schema, plan);
        let inputs = if touch.is_some() { &[][..] } else { &plan.inputs };
        self.add_touch(touch);
        for (position, input) in inputs.iter().enumerate() {
            let scattered = self.scatters;
            self.add_operator(database, input, is_sent, fed);
            if is_narrowed && matches!(position, 1 | 3) || super::partial::is_fallback(input) {
                self.scatters = scattered;
            }
        }
        // An update locks its row before it works out the values, and an insert afterwards.
        self.add_locks(plan, |write| !write.inserts());
        self.add_calls(database, plan);
        self.add_locks(plan, Write::inserts);
        match &plan.operator {
            Operator::Scan(scan) => {
                self.add_table(scan.table);
                let table = &database.schema.tables[&scan.table];
                if scan.wait != Wait::Block {
                    self.limits_waits = true;
                    self.add_clock_step(ClockStep::Peek);
                }
                // It reads without locks, so its answer depends on its moment, as the clock's does.
                if scan.wait == Wait::Skip {
                    self.add_clock_step(ClockStep::Read);
                }
                if scan.locks_explicitly() {
                    self.add_clock_step(ClockStep::Lock);
                } else if scan.searches(table) && !table.is_reference() {
                    self.add_clock_step(ClockStep::Search);
                }
                if scan.searches(table) {
                    self.ledger_use.add_search(scan.table, false);
                } else if !fed.is_some_and(|it| it.parts().any(|part| part.table == scan.table)) {
                    self.ledger_use.lookups.add_step(LedgerStep::LookUp(scan.table.0));
                }
                // `FOR UPDATE` must keep its locks, which a snapshot would not.
                self.writes |= scan.locks_explicitly();
                self.means_to_write |= scan.locks_explicitly();
                self.roams |= scan.locks_explicitly() && table.is_reference();
                if !is_sent && !table.is_reference() {
                    self.add_route(&scan.route_by(table, scan.key_columns(table)[0]));
                    self.roams = true;
                }
            }
            Operator::Write(write) => {
                for part in write.parts() {
                    self.add_table(part.table);
                    self.ledger_use.adds |= part.escrow.is_some();
                    if part.inserts() || part.escrow.is_none() && part.action != Action::Delete {
                        self.ledger_use.add_write(part.table);
                    }
                    part.calling_checks(database)
                        .iter()
                        .for_each(|check| self.add_expr(database, check));
                }
                for part in write.parts().filter(|it| !it.inserts() || !it.assignments.is_empty()) {
                    self.ledger_use.lookups.add_step(LedgerStep::Change(part.table.0));
                    if part.escrow.is_none() && !part.returned.is_empty() {
                        self.ledger_use.lookups.add_step(LedgerStep::LookUp(part.table.0));
                    }
                }
                (self.writes, self.changes_rows, self.means_to_write) = (true, true, true);
                self.roams |= !is_sent;
                if !is_sent && write.inserts() {
                    let table = &database.schema.tables[&write.table];
                    let first = first_new_value(table, &plan.inputs[0]);
                    first.into_iter().for_each(|value| self.add_place(value, Stake::Effect));
                }
            }
            Operator::System(_) => self.roams = true,
            Operator::Triggers(_) => (self.roams, self.writes) = (true, true),
            _ => {}
        }
    }

    fn add_locks(&mut self, plan: &Plan, is_due: impl Fn(&Write) -> bool) {
        let Operator::Write(write) = &plan.operator else { return };
        for part in write.parts().filter(|it| is_due(it)) {
            self.add_clock_step(match part.escrow {
                Some(_) => ClockStep::Add,
                None if part.inserts() && part.assignments.is_empty() => ClockStep::Insert,
                None => ClockStep::Lock,
            });
        }
    }

    /// Adds an operator's expressions and triggers. A ledger's steps in them count for each of its rows.
    fn add_calls(&mut self, database: &Database, plan: &Plan) {
        let earlier = take(&mut self.ledger_use.lookups);
        plan.operator.exprs().into_iter().for_each(|expr| self.add_expr(database, expr));
        let (mut before, mut after) = (Vec::new(), Vec::new());
        if let Operator::Write(write) = &plan.operator {
            if write.parts().any(|part| part.escrow.is_some()) {
                self.ledger_use.lookups.add_step(LedgerStep::Add);
            }
            before.extend(write.parts().flat_map(|it| &it.triggers.before));
            after.extend(write.parts().flat_map(|it| &it.triggers.after));
        } else if let Operator::Triggers(triggers) = &plan.operator {
            before.extend(&triggers.before);
            after.extend(&triggers.after);
        }
        let steps = [before, after].map(|triggers| {
            for &(_, trigger) in triggers {
                match database.function(trigger) {
                    // Where it goes depends on the rows.
                    Ok(function) => self.add_other(&function.footprint, |_| None),
                    Err(_) => self.add_anything(),
                }
            }
            take(&mut self.ledger_use.lookups)
        });
        let LedgerUse { lookups, queued_lookups, .. } = &mut self.ledger_use;
        *lookups = earlier;
        let is_for_rows = !matches!(plan.operator, Operator::Triggers(_));
        for (all, own) in [lookups, queued_lookups].into_iter().zip(&steps) {
            all.add_later(own);
            if own.counts_again()
                && is_for_rows
                && plan.inputs.iter().any(|it| may_have_several_rows(database, it))
            {
                all.add_repeats(own);
            }
        }
    }

    fn add_call(&mut self, callee: &Function, arguments: &[Expr]) {
        let needs_rights = callee.footprint.writes || !callee.footprint.tables.is_empty();
        self.session_use.lends_rights |= needs_rights && !callee.routine.is_definer;
        let read_zone = self.reads_zone;
        self.add_other(&callee.footprint, |expr| {
            // Under its own settings, such as a time zone, it may work out another value.
            if !callee.routine.settings.is_empty() && !expr.is_immutable() {
                return None;
            }
            let mut expr = expr.clone();
            expr.substitute(&mut |part| match part {
                Expr::Variable(slot) => Some(arguments[slot.0].clone()),
                _ => None,
            });
            Some(expr).filter(Expr::is_steady)
        });
        self.limits_waits |= callee.routine.settings.iter().any(|it| is_lock_timeout(&it.0));
        if callee.routine.settings.iter().any(|it| it.0.eq_ignore_ascii_case("timezone")) {
            self.reads_zone = read_zone;
        }
    }

    /// `translated` puts one of its expressions in this one's terms, if that can be done.
    fn add_other(&mut self, other: &Footprint, translated: impl Fn(&Expr) -> Option<Expr>) {
        for (place, stake) in &other.places {
            match translated(place) {
                Some(place) => self.add_place(place, *stake),
                None => self.roams = true,
            }
        }
        for touch in &other.touches {
            let key = touch.key.iter().map(&translated).collect::<Option<_>>();
            self.add_touch(key.map(|key| touch.with_key(key)));
        }
        other.tables.iter().for_each(|&table| self.add_table(table));
        self.roams |= other.roams;
        self.ledger_use.add_later(&other.ledger_use);
        self.needs_session |= other.needs_session;
        self.scatters |= other.scatters;
        self.writes |= other.writes;
        self.means_to_write |= other.means_to_write;
        self.reads_clock |= other.reads_clock;
        self.reads_zone |= other.reads_zone;
        self.limits_waits |= other.limits_waits;
        self.changes_settings |= other.changes_settings;
        self.may_change_settings |= other.may_change_settings;
        self.settings_changed.extend(other.settings_changed.iter().cloned());
        self.reads_sequences |= other.reads_sequences;
        self.changes_rows |= other.changes_rows;
        self.session_use.asks_role |= other.session_use.asks_role;
        self.session_use.settings.extend(other.session_use.settings.iter().cloned());
    }

    fn add_route(&mut self, route: &Route) {
        match route {
            Route::One(place) => self.add_place(place.clone(), Stake::Answer),
            Route::Several(list, width) => {
                self.add_place(
                    Expr::apply(Op::Element, vec![list.clone(), Expr::constant(1)]).bucket(*width),
                    Stake::Answer,
                );
                self.roams = true;
            }
            Route::Range(range) => self.add_range(&range.low.0, range.width),
            Route::Walk(walk) => self.add_range(&walk.start.0, walk.width),
            Route::Numbered(_) => self.roams = true,
            Route::All => (self.roams, self.scatters) = (true, true),
        }
    }

    /// Without buckets no one partition has much of a range, so none is worth a hop to coordinate it.
    fn add_range(&mut self, start: &Expr, width: BucketWidth) {
        if width != BucketWidth::ONE {
            self.add_place(start.clone().bucket(width), Stake::Answer);
        }
        self.roams = true;
    }

    fn add_place(&mut self, place: Expr, stake: Stake) {
        match self.places.iter().position(|(known, _)| *known == place) {
            Some(known) => self.places[known].1 = stake.min(self.places[known].1),
            None if self.places.len() == MOST_LISTED => self.roams = true,
            None => self.places.push((place, stake)),
        }
    }

    fn add_touch(&mut self, touch: Option<Touch>) {
        let is_new =
            |touch: &Touch| self.touches.len() < MOST_LISTED && !self.touches.contains(touch);
        let touch = touch.filter(is_new);
        self.touches.extend(touch);
    }

    fn add_table(&mut self, table: Oid) {
        if !self.tables.contains(&table) {
            self.tables.push(table);
        }
    }
}

/// Whether an operation itself goes by the time zone, whatever its arguments do.
pub fn reads_zone(database: &Database, op: &Op, arguments: &[Expr]) -> bool {
    let bare = |it: &Expr| if let Expr::Constant(_) = it { it.clone() } else { Expr::NULL };
    let mut footprint = Footprint::default();
    footprint.add_expr(database, &Expr::Apply(op.clone(), arguments.iter().map(bare).collect()));
    footprint.reads_zone
}

/// A deferred write runs after the statements that follow it, and would read a later time than they.
pub fn wait_for_clocks(database: &Database, plan: &mut Plan) {
    plan.visit_plans_mut(&mut |plan| {
        if let (Operator::Gather(gather), [piece]) = (&mut plan.operator, &plan.inputs[..])
            && piece.writes()
        {
            let mut footprint = Footprint::default();
            footprint.add_plan(database, piece);
            gather.reads_clock = footprint.reads_clock;
            gather.only_adds = !footprint.clock_order().locks;
        }
    });
}

fn may_have_several_rows(database: &Database, plan: &Plan) -> bool {
    plan.contains(&|part| match &part.operator {
        Operator::Values(rows) => rows.len() > 1,
        Operator::Scan(scan) => {
            !scan.has_one_prefix() || scan.searches(&database.schema.tables[&scan.table])
        }
        Operator::Expand(..)
        | Operator::Append
        | Operator::Recurse { .. }
        | Operator::CommonTable(_)
        | Operator::System(_) => true,
        _ => false,
    })
}
