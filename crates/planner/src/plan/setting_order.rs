//! Refuses a statement that changes a setting which another of its parts reads, unless their order is certain.
//!
//! In `WITH c AS (SELECT set_config('app.city', …)) SELECT … FROM c, wallets`, the plan would decide
//! which city's policy applies. A function may only seem to change a setting, or may put it back, so
//! such a call is left to run, and fails if the setting then has another value. So does a `BEFORE` trigger.
//!
//! Some reads show only as the statement runs: those of a computed name, of dynamic SQL, and of a routine
//! that may have set the value itself. Then the calls on both sides get a [`Watch`].
//!
//! A write takes its rows one by one if a setting that is made for one row could be read for another.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::SqlError;

use super::footprint::{SettingName, reads_zone};
use super::repeats::slots_set_in;
use super::trigger::Triggers;
use super::{DomainConstraint, Expr, JoinKind, Op, Operator, Plan, Slot, Slots, Write};
use crate::cache::Database;
use crate::catalog::{FunctionId, Oid};
use crate::system::Builtin;

/// What a plan no longer shows of its policies.
#[derive(Clone, Default)]
pub struct PolicyFacts {
    /// Whether they have the role's name as a constant.
    pub knows_role: bool,
    /// Those that they call.
    pub routines: BTreeSet<Oid>,
}

/// A setting that must be the same after some call as before it.
#[derive(Clone, Debug, PartialEq)]
pub struct FixedSetting {
    pub read: Expr,
    pub violation: SqlError,
}

/// A call whose statement fails if it changes a setting that another such call really reads.
/// Since cluster version 7.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Watch {
    /// The statement sets it to NULL as it starts.
    pub slot: Slot,
    /// Tells the statement's calls apart.
    pub place: u32,
    pub routine: Option<Oid>,
    pub is_cache: bool,
    /// Whether its reads count, and whether its changes do.
    pub reads: bool,
    pub sets: bool,
}

/// For the `BEFORE` triggers of a write.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SettingGuards {
    pub fixed: Vec<FixedSetting>,
    pub watch: Option<Watch>,
}

#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
enum Name {
    /// Whatever `current_user` depends on.
    Role,
    Zone,
    /// In lower case.
    Known(String),
    /// A parameter has it, as it has any literal of a client's.
    Given(Slot),
    Any,
    /// It does not matter which of these sharers runs first. Such a read may not be made at all.
    Among(Sharers, Box<Name>),
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Sharers {
    /// Those that keep a cache in it.
    Caches,
    /// The calls of a routine, if the statement names it only once.
    CallsOf(Oid),
    Nobody,
}

type NameSet = BTreeSet<Name>;

/// What a part of a statement does with settings.
#[derive(Clone, Default)]
struct Uses {
    sets: NameSet,
    reads: NameSet,
    /// The reads that are made ahead of their place, by the variable or the `WITH` query that has them.
    early: BTreeMap<Slot, NameSet>,
    has_several_rows: bool,
    /// Those that it sets anew for each row.
    sets_for_rows: NameSet,
    /// Those of them whose rows are then sorted, grouped or joined, and so may come after a later row's.
    sets_ahead: NameSet,
    /// Those of its `sets` that it has certainly made for the last time when it yields its first row.
    sets_once: NameSet,
}

struct Survey<'a> {
    database: &'a Database,
    policies: &'a PolicyFacts,
    /// The variables that are not parameters.
    own_slots: BTreeSet<Slot>,
    variables: BTreeMap<Slot, Uses>,
    /// The settings that one part may change and another reads, in no certain order.
    contested: NameSet,
    /// The same where only a run can tell.
    watched_reads: NameSet,
    watched_sets: NameSet,
    /// How often it names each routine.
    calls: BTreeMap<Oid, usize>,
    /// All that its expressions read.
    reads: NameSet,
    row_by_row: BTreeSet<*const Write>,
}

pub fn guard_settings(
    database: &Database,
    slots: &mut Slots,
    plan: &mut Plan,
    policies: &PolicyFacts,
) {
    let (own_slots, variables, contested, watched_reads, watched_sets, calls, reads, row_by_row) =
        Default::default();
    let mut survey = Survey {
        database,
        policies,
        own_slots,
        variables,
        contested,
        watched_reads,
        watched_sets,
        calls,
        reads,
        row_by_row,
    };
    let mut sets_any = false;
    plan.visit_exprs(&mut |it| sets_any |= !survey.call(it).sets.is_empty());
    plan.visit_plans(&mut |it| sets_any |= !survey.triggers(before(&it.operator)).sets.is_empty());
    if !sets_any {
        return;
    }
    survey.own_slots.extend(slots_set_in(plan));
    plan.visit_exprs(&mut |it| {
        routine_of(it).into_iter().for_each(|id| *survey.calls.entry(id).or_default() += 1)
    });
    // The first pass finds what a write's `RETURNING` may read.
    survey.reads = survey.plan(plan).reads;
    survey.plan(plan);
    let (slot, mut places) = ((!survey.watched_reads.is_empty()).then(|| slots.take()), 0..);
    let mut guards = |uses: Uses, routine| {
        let reads = !uses.reads.is_disjoint(&survey.watched_reads);
        let sets = !uses.sets.is_disjoint(&survey.watched_sets);
        let is_cache = uses.reads.iter().any(|it| matches!(it, Name::Among(Sharers::Caches, _)));
        let watch = slot.filter(|_| reads || sets).zip(places.next());
        let watch =
            watch.map(|(slot, place)| Watch { slot, place, routine, is_cache, reads, sets });
        SettingGuards { fixed: survey.fixed_among(&uses.sets), watch }
    };
    plan.visit_plans_mut(&mut |plan| {
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |call| {
                let SettingGuards { fixed, watch } = guards(survey.call(call), routine_of(call));
                if let Some(watch) = watch {
                    let bare = std::mem::replace(call, Expr::NULL);
                    *call = Expr::Apply(Op::Builtin(Builtin::Watch(watch)), vec![bare]);
                }
                for fixed in fixed {
                    *call = unless_changed(fixed, std::mem::replace(call, Expr::NULL));
                }
            });
        }
        let fixed = guards(survey.triggers(before(&plan.operator)), None);
        match &mut plan.operator {
            Operator::Write(write) => {
                write.is_row_by_row |= survey.row_by_row.contains(&std::ptr::from_ref(&**write));
                fix_in(write, &fixed)
            }
            Operator::Triggers(triggers) => triggers.fixed_settings = fixed,
            _ => {}
        }
    });
    let whole = std::mem::replace(plan, Plan::row(Vec::new()));
    *plan = whole.with_variables(slot.map(|slot| (slot, Expr::NULL)).into_iter().collect());
}

fn routine_of(call: &Expr) -> Option<Oid> {
    if let Expr::Apply(Op::Routine(routine), _) = call { Some(routine.id) } else { None }
}

/// The triggers that run within the statement. The others run once it has its rows.
fn before(operator: &Operator) -> Vec<&Triggers> {
    match operator {
        Operator::Write(write) => write.parts().map(|it| &it.triggers.before).collect(),
        Operator::Triggers(triggers) => vec![&triggers.before],
        _ => Vec::new(),
    }
}

fn fix_in(write: &mut Write, fixed: &SettingGuards) {
    write.triggers.fixed_settings = fixed.clone();
    for leaf in write.leaves.iter_mut().flatten() {
        let parts = leaf.moves.iter_mut().flatten().chain([&mut leaf.write]);
        parts.for_each(|it| fix_in(it, fixed));
    }
}

impl Name {
    fn new(name: &SettingName) -> Name {
        match name.as_deref().map(str::to_ascii_lowercase) {
            Some(name) if name == "role" || name == "session_authorization" => Name::Role,
            Some(name) if name == "timezone" => Name::Zone,
            name => name.map_or(Name::Any, Name::Known),
        }
    }

    fn is_known(&self) -> bool {
        matches!(self, Name::Role | Name::Zone | Name::Known(_))
    }

    fn may_be(&self, other: &Name) -> bool {
        shardline_fiber::step(1);
        let (one, other) = (self.bare(), other.bare());
        one == other || !(one.is_known() && other.is_known())
    }

    fn bare(&self) -> &Name {
        if let Name::Among(_, name) = self { name } else { self }
    }
}

/// The input of a select list that comes only after all the rows of a `WITH` query.
fn aggregate_over(plan: &Plan, slot: Slot) -> Option<&Plan> {
    match plan.operator {
        Operator::Project(_) => aggregate_over(&plan.inputs[0], slot),
        Operator::Aggregate(_) => {
            plan.contains(&|it| it.operator == Operator::CommonTable(slot)).then_some(plan)
        }
        _ => None,
    }
}

fn fixed(name: &Name) -> FixedSetting {
    let look = |name, is_digest| {
        let arguments = vec![name, Expr::constant(true), Expr::constant(is_digest)];
        Expr::Apply(Op::Builtin(Builtin::CurrentSetting), arguments)
    };
    let setting = |name| look(name, false);
    let (read, what) = match name {
        Name::Role => (Expr::Apply(Op::Builtin(Builtin::CurrentUser), Vec::new()), "the role"),
        Name::Zone => (setting(Expr::constant("timezone")), "the time zone"),
        Name::Known(name) => (setting(Expr::constant(name.as_str())), name.as_str()),
        Name::Given(slot) => (setting(Expr::Variable(*slot)), "a setting"),
        Name::Among(_, name) => return fixed(name),
        Name::Any => (look(Expr::constant(""), true), "a setting"),
    };
    FixedSetting { read, violation: changed_under_statement(what) }
}

pub fn changed_under_statement(what: &str) -> SqlError {
    SqlError::unsupported(format!(
        "changing {what} in a statement whose policies, conditions or subqueries depend on it"
    ))
    .with_hint("Change it in an earlier statement. That can be part of the same message.")
}

/// The call's result, if the setting is the same after it as before.
fn unless_changed(FixedSetting { read, violation }: FixedSetting, call: Expr) -> Expr {
    let is_same = Expr::Apply(Op::IsDistinct, vec![Expr::Column(0), Expr::Column(2)]).negated();
    let demand = Op::Constrain(DomainConstraint { condition: Expr::Column(0), violation }.into());
    let result = vec![Expr::Apply(demand, vec![is_same]), Expr::Column(1), Expr::NULL];
    Expr::Apply(Op::Template(Expr::Apply(Op::Case, result).into()), vec![read.clone(), call, read])
}

/// Whether an operator runs one of its inputs once at most, and yields no row before that has yielded one.
fn starts_with(operator: &Operator, input: usize) -> bool {
    match operator {
        Operator::Join(join) if input == 0 => join.kind != JoinKind::Full,
        Operator::Join(join) => {
            join.kind == JoinKind::Inner && join.lateral.is_empty() && join.narrowing.is_empty()
        }
        Operator::Project(_)
        | Operator::Filter(_)
        | Operator::Guard(_)
        | Operator::Expand(..)
        | Operator::Order(_)
        | Operator::Write(_)
        | Operator::Barrier(_) => true,
        _ => false,
    }
}

impl Uses {
    fn add(&mut self, other: Uses) {
        for name in &other.sets {
            if !other.sets_once.contains(name) {
                self.sets_once.remove(name);
            } else if !self.sets.contains(name) {
                self.sets_once.insert(name.clone());
            }
        }
        self.sets.extend(other.sets);
        self.reads.extend(other.reads);
        self.early.extend(other.early);
        self.sets_for_rows.extend(other.sets_for_rows);
        self.sets_ahead.extend(other.sets_ahead);
        self.has_several_rows |= other.has_several_rows;
    }
}

impl Survey<'_> {
    fn name(&self, argument: &Expr) -> Name {
        match argument {
            Expr::Constant(name) => Name::new(&name.as_str().map(String::from)),
            Expr::Variable(slot) if !self.own_slots.contains(slot) => Name::Given(*slot),
            _ => Name::Any,
        }
    }

    /// Without its arguments.
    fn call(&self, call: &Expr) -> Uses {
        let (mut sets, mut reads) = (NameSet::new(), NameSet::new());
        match call {
            Expr::Apply(Op::Setting(it), _) => reads.extend([Name::Known(it.name.clone())]),
            Expr::Apply(Op::Builtin(builtin), arguments) => match builtin {
                Builtin::SetConfig => sets.extend([self.name(&arguments[0])]),
                Builtin::CurrentSetting => reads.extend([match self.name(&arguments[0]) {
                    Name::Any => Name::Among(Sharers::Nobody, Name::Any.into()),
                    name => name,
                }]),
                _ => reads.extend(builtin.asks_role().then_some(Name::Role)),
            },
            Expr::Apply(Op::Routine(id), _) => return self.routine(*id),
            _ => {}
        }
        Uses { sets, reads, ..Uses::default() }
    }

    fn routine(&self, id: FunctionId) -> Uses {
        let Ok(function) = self.database.function(id) else {
            return Uses { sets: [Name::Any].into(), ..Uses::default() };
        };
        let own = &function.footprint;
        let set = NameSet::from_iter(own.settings_changed.iter().map(Name::new));
        let read = NameSet::from_iter(own.session_use.settings.iter().map(Name::new));
        // One that reads what it sets keeps a cache there, if it is stable or a policy's.
        let is_cache = function.routine.is_stable || self.policies.routines.contains(&id.id);
        let calls = Sharers::CallsOf(id.id);
        let shared = |name: &Name| {
            let is_cached = is_cache && set.contains(name) && read.contains(name);
            Name::Among(if is_cached { Sharers::Caches } else { calls }, name.clone().into())
        };
        let as_read = |name: &Name| match name.is_known() && !set.contains(name) {
            true => name.clone(),
            false => shared(name),
        };
        let mut sets = NameSet::from_iter(set.iter().map(shared));
        let mut reads = NameSet::from_iter(read.iter().map(as_read));
        if own.may_change_settings {
            sets.insert(Name::Among(calls, Name::Any.into()));
            reads.insert(Name::Among(calls, Name::Any.into()));
        }
        reads.extend(own.session_use.asks_role.then_some(Name::Role));
        reads.extend(own.reads_zone.then_some(Name::Zone));
        Uses { sets, reads, ..Uses::default() }
    }

    fn triggers(&self, triggers: Vec<&Triggers>) -> Uses {
        let mut uses = Uses::default();
        triggers.into_iter().flatten().for_each(|&(_, id)| uses.add(self.routine(id.into())));
        uses
    }

    /// Those of the conditions of a write's triggers, and of its checks.
    fn unlisted_reads(&mut self, write: &Write) -> NameSet {
        let mut exprs = Vec::new();
        for part in write.parts() {
            exprs.extend(part.calling_checks(self.database).iter().cloned());
            for &(_, id) in part.triggers.before.iter().chain(&part.triggers.after) {
                let firing = self.database.function(id).ok().and_then(|it| it.firing.clone());
                exprs.extend(firing.and_then(|it| it.condition.clone()));
            }
        }
        self.exprs(&exprs).reads
    }

    /// For a write of several rows, which would otherwise take each step for them all before the next.
    fn order_rows(&mut self, write: &Write, below: &Uses, own: &Uses, triggers: &Uses) {
        let unlisted = self.unlisted_reads(write);
        let of_table = &triggers.reads | &unlisted;
        let mut ahead = below.sets_ahead.clone();
        ahead.retain(|it| !matches!(it, Name::Among(Sharers::Caches, _)));
        self.contest(&ahead, &of_table);
        let meet = |sets: &NameSet, reads: &NameSet| {
            sets.iter().any(|set| reads.iter().any(|read| self.may_upset(set, read)))
        };
        let repeated = &below.sets - &below.sets_once;
        if meet(&(&repeated | &own.sets), &(&self.reads | &of_table))
            || meet(&triggers.sets, &unlisted)
        {
            self.row_by_row.insert(write);
        }
    }

    fn fixed_among(&self, sets: &NameSet) -> Vec<FixedSetting> {
        let is_set = |name: &&Name| sets.iter().any(|it| it.may_be(name));
        self.contested.iter().filter(is_set).map(fixed).collect()
    }

    fn contest(&mut self, sets: &NameSet, reads: &NameSet) {
        for read in reads {
            for set in sets {
                match read {
                    _ if !self.may_upset(set, read) => {}
                    Name::Among(..) => {
                        self.watched_reads.insert(read.clone());
                        self.watched_sets.insert(set.clone());
                    }
                    _ => _ = self.contested.insert(read.clone()),
                }
            }
        }
    }

    fn may_upset(&self, set: &Name, read: &Name) -> bool {
        let agree = |sharers| match sharers {
            Sharers::Caches => true,
            Sharers::CallsOf(routine) => self.calls.get(&routine).is_none_or(|&count| count < 2),
            Sharers::Nobody => false,
        };
        set.may_be(read)
            && !matches!((set, read), (Name::Among(one, _), Name::Among(other, _)) if one == other && agree(*one))
    }

    /// For two parts that may run in either order.
    fn side_by_side(&mut self, one: &Uses, other: &Uses) {
        self.contest(&one.sets, &other.reads);
        self.contest(&other.sets, &one.reads);
    }

    /// A value that only reads is worked out before all that uses it.
    fn define(&mut self, slot: Slot, mut uses: Uses) {
        if uses.sets.is_empty() {
            uses.early.insert(slot, uses.reads.clone());
        }
        self.variables.insert(slot, uses);
    }

    fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Uses {
        let mut uses = Uses::default();
        for expr in exprs {
            // A call that builds on a setting's value reads that just before it sets it.
            let mut counted = BTreeSet::new();
            expr.visit(&mut |part| {
                if let Expr::Apply(Op::Builtin(Builtin::SetConfig), _) = part {
                    part.visit(&mut |it| _ = counted.insert(std::ptr::from_ref(it)));
                }
            });
            expr.visit(&mut |part| {
                uses.add(match part {
                    Expr::Apply(Op::Builtin(Builtin::CurrentSetting), _)
                        if counted.contains(&std::ptr::from_ref(part)) =>
                    {
                        Uses::default()
                    }
                    Expr::Variable(slot) => self.variables.get(slot).cloned().unwrap_or_default(),
                    Expr::Apply(Op::Subquery(subquery), _) => self.plan(&subquery.plan),
                    Expr::Apply(op @ (Op::Cast(_) | Op::Function(_)), arguments) => {
                        let reads = reads_zone(self.database, op, arguments).then_some(Name::Zone);
                        Uses { reads: reads.into_iter().collect(), ..Uses::default() }
                    }
                    _ => self.call(part),
                })
            });
        }
        Uses { has_several_rows: false, sets_once: NameSet::new(), ..uses }
    }

    fn plan(&mut self, plan: &Plan) -> Uses {
        match (&plan.operator, &plan.inputs[..]) {
            (Operator::Let(variables), [body]) => {
                for (slot, value) in variables {
                    let uses = self.exprs([value]);
                    self.define(*slot, uses);
                }
                let mut uses = self.plan(body);
                variables.iter().for_each(|(slot, _)| _ = uses.early.remove(slot));
                uses
            }
            // It runs whether or not it is read.
            (Operator::With(slot), [query, body]) if query.writes() => {
                let query = self.plan(query);
                let rows = Uses { has_several_rows: query.has_several_rows, ..Uses::default() };
                self.variables.insert(*slot, rows);
                let mut uses = self.plan(body);
                match aggregate_over(body, *slot) {
                    Some(aggregate) => {
                        let earlier = self.plan(aggregate);
                        self.contest(&query.sets, &earlier.reads);
                        self.contest(&uses.sets, &query.reads);
                    }
                    None => self.side_by_side(&query, &uses),
                }
                uses.add(Uses { sets_once: NameSet::new(), ..query });
                uses
            }
            (Operator::With(slot), [query, body]) => {
                let query = self.plan(query);
                self.define(*slot, query);
                let mut uses = self.plan(body);
                uses.early.remove(slot);
                uses
            }
            (Operator::CommonTable(slot), _) => {
                self.variables.get(slot).cloned().unwrap_or_default()
            }
            _ => self.operator(plan),
        }
    }

    fn operator(&mut self, plan: &Plan) -> Uses {
        let mut below = Uses::default();
        for (position, input) in plan.inputs.iter().enumerate() {
            let mut input = self.plan(input);
            if !starts_with(&plan.operator, position) {
                input.sets_once.clear();
            }
            self.side_by_side(&below, &input);
            below.add(input);
        }
        let mut own = self.exprs(plan.operator.exprs());
        for reads in own.early.values() {
            self.contest(&(&below.sets | &own.sets), reads);
        }
        self.contest(&below.sets_ahead, &own.reads);
        if below.has_several_rows {
            own.sets_for_rows.extend(own.sets.clone());
        }
        let role = NameSet::from_iter(self.policies.knows_role.then_some(Name::Role));
        // No order helps a subquery whose policy has the former role's name.
        self.contest(&(&below.sets | &own.sets), &(&own.reads & &role));
        match &plan.operator {
            // These evaluate their expressions in order, once they have their input's row.
            Operator::Project(_) => {}
            Operator::Values(rows) => own.has_several_rows = rows.len() > 1,
            Operator::Expand(..) => own.has_several_rows = true,
            Operator::Barrier(Some(_)) => own.reads = role,
            Operator::Write(write) => {
                self.contest(&own.sets, &(&below.reads | &own.reads));
                // It checks its rows once it has them all.
                if below.has_several_rows {
                    let checks = self.exprs(&write.conditions);
                    self.contest(&below.sets, &checks.reads);
                }
                let triggers = self.triggers(before(&plan.operator));
                if below.has_several_rows {
                    self.order_rows(write, &below, &own, &triggers);
                }
                let by_triggers = triggers.sets;
                if below.has_several_rows {
                    self.contest(&by_triggers, &(&below.reads | &own.reads));
                    own.sets_ahead.extend(by_triggers.clone());
                }
                own.early.values().for_each(|reads| self.contest(&by_triggers, reads));
                own.sets.extend(by_triggers);
                self.contest(&(&below.sets | &own.sets), &role);
            }
            // They run before their input, but for what is worked out ahead of that.
            Operator::Triggers(_) => {
                own.sets = self.triggers(before(&plan.operator)).sets;
                below.early.values().for_each(|reads| self.contest(&own.sets, reads));
                self.contest(&own.sets, &(&below.reads & &role));
            }
            other => {
                self.side_by_side(&below, &own);
                self.contest(&own.sets, &own.reads);
                own.sets_ahead.extend(below.sets_for_rows.clone());
                own.has_several_rows = plan.inputs.is_empty()
                    || matches!(other, Operator::Append | Operator::Recurse { .. })
                    || matches!(other, Operator::Join(it) if it.kind == JoinKind::Full);
            }
        }
        let is_list = matches!(plan.operator, Operator::Project(_) | Operator::Values(_));
        if is_list && !below.has_several_rows && !own.has_several_rows {
            own.sets_once.clone_from(&own.sets);
        }
        below.add(own);
        below
    }
}
