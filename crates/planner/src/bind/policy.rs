//! Puts a table's policies in a plan. No other code reads them to decide about a row.
//!
//! A statement gets a table's rows from [`Binder::visible_rows`], which filters them and puts a
//! [`Operator::Barrier`] on top. Its writes get their checks from [`Binder::police`], and `RowPlan`
//! then has every route run those.
//!
//! Policies are chosen as a statement is bound, so its plan is for one role. Each role has its own
//! plans in such a database. A plan also [needs](Privilege::Identity) that role, so one that reaches
//! another role by some mistake is refused.

use std::cell::RefCell;
use std::mem::{replace, take};
use std::rc::Rc;

use pg_raw_parse::Node;
use shardline_store::Mode;
use shardline_value::{Result, SqlError, Type, Value, Volatility};

use super::expression::all_of;
use super::target::Target;
use super::{Binder, Typed};
use crate::access::Privilege;
use crate::catalog::PolicyCommand::{self, Delete, Insert, Select, Update};
use crate::catalog::{Definition, Oid, Policy, Table};
use crate::plan::{
    Action, DomainConstraint, Expr, Op, Operator, Plan, PolicyCheck, PolicyFacts, Scan, Setting,
    Write,
};
use crate::system::Builtin;
use crate::{bail, error};

pub const POLICY: &str = "policy expressions";

/// A table, and the role whose policies apply to one use of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Policed {
    table: Oid,
    role: Oid,
}

/// What a binder knows of the policies that apply to its own text.
#[derive(Clone, Default)]
pub(super) struct Policing {
    /// The owner of the view that is being bound. `None` is the role that runs the statement.
    pub reader: Option<Oid>,
    /// The policies whose expressions are being bound, the innermost last.
    open: Vec<Oid>,
    /// A table that is read and written without its policies, for a foreign key's check or action.
    pub exempt: Option<Oid>,
    /// The binders of the text's definitions share it.
    pub facts: Rc<RefCell<PolicyFacts>>,
}

impl Policing {
    /// For a definition that the text uses.
    pub fn inherited(&self) -> Policing {
        Policing { exempt: None, ..self.clone() }
    }
}

/// Which of a policy's expressions is meant.
#[derive(Clone, Copy, PartialEq)]
enum Clause {
    Using,
    /// Or `USING`, if it has none.
    WithCheck,
}

/// A condition that a row must meet, with the name of its policy if that is restrictive.
type Rule<'a> = (Option<&'a str>, Expr);

pub fn as_policy(binder: &mut Binder, value: Typed) -> Result<Expr> {
    binder.require(value, Type::BOOL, "POLICY")
}

impl<'a> Binder<'a> {
    /// `None` if `reader` is not subject to the table's policies.
    pub(super) fn policed(&mut self, table: Oid, reader: Option<Oid>) -> Result<Option<Policed>> {
        let (schema, obsolete) = (&self.database.schema, &self.database.obsolete);
        let is_secured = schema.access.secured.contains(&table) || obsolete.was_secured(table);
        if !is_secured || self.policing.exempt == Some(table) {
            return Ok(None);
        }
        let identity = (schema.role, Privilege::Identity);
        self.needs.push(identity);
        self.invoker_needs.push(identity);
        let role = reader.unwrap_or(schema.role);
        if obsolete.changes_rows(schema, table, role) {
            return Err(schema.obsolete(table));
        } else if !schema.is_policed(table, role) {
            return Ok(None);
        } else if schema.refuses_policies && !self.is_never_run() {
            let name = schema.relation_name(table).unwrap_or_default();
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "query would be affected by row-level security policy for table \"{name}\""
            );
        }
        Ok(Some(Policed { table, role }))
    }

    /// Whether a policy's `current_user` has become a constant. The plan then depends on who runs it,
    /// though no call in it shows that.
    pub fn knows_role(&self) -> bool {
        self.policing.facts.borrow().knows_role
    }

    fn is_never_run(&self) -> bool {
        self.is_defining() || self.is_rehearsal
    }

    /// The rows of a table that a command may reach. With `is_only`, not those of its partitions.
    pub(super) fn visible_rows(
        &mut self,
        (table, is_only): (&Table, bool),
        policed: Option<Policed>,
        command: PolicyCommand,
        mode: Mode,
    ) -> Result<Plan> {
        let rows = if is_only { Scan::whole(table, mode) } else { self.scan(table, mode) };
        let Some(policed) = policed else { return Ok(rows) };
        let mut rows = rows.then(Operator::Barrier(Some(policed)));
        self.narrow(&mut rows, policed, command)?;
        Ok(rows)
    }

    /// Adds a command's policies beneath a table's barrier.
    fn narrow(&mut self, barrier: &mut Plan, of: Policed, command: PolicyCommand) -> Result<()> {
        let rules = self.rules(of, command, Clause::Using)?.into_iter();
        let mut conditions = Vec::from_iter(rules.flat_map(|(_, it)| it.into_conjuncts()));
        let known = known_beneath(barrier);
        conditions.retain(|it| !known.contains(it));
        let nothing = Plan::leaf(Operator::Values(Vec::new()), barrier.width);
        let rows = replace(&mut barrier.inputs[0], nothing);
        // A role that may see no row must not lock any.
        if !conditions.contains(&Expr::constant(false)) {
            barrier.inputs[0] = rows.filter(conditions);
        }
        Ok(())
    }

    /// A locking clause reaches only the rows that could be updated.
    pub(super) fn narrow_for_locking(&mut self, plan: &mut Plan, table: Oid) -> Result<()> {
        if let Operator::Barrier(Some(policed)) = plan.operator
            && policed.table == table
        {
            return self.narrow(plan, policed, Update);
        }
        let skipped = super::locking::unlocked_inputs(plan);
        plan.inputs.iter_mut().skip(skipped).try_for_each(|it| self.narrow_for_locking(it, table))
    }

    /// Gives a write the checks of its new rows. If the statement reads its target, the `SELECT`
    /// policies apply too: to those rows, and to the old ones that `input` finds.
    pub(super) fn police(
        &mut self,
        target: &Target,
        input: &mut Plan,
        write: &mut Write,
    ) -> Result<()> {
        let Some(policed) = target.policed else { return Ok(()) };
        let (reads, mut known) = (target.is_read.get(), Vec::new());
        if !write.inserts() && !write.is_merge {
            let barrier = barrier_of_target(input).expect("its rows come from `visible_rows`");
            if reads {
                self.narrow(barrier, policed, Select)?;
            }
            known = known_beneath(barrier);
        }
        let lists: &[(PolicyCommand, bool)] = match write.action {
            Action::Insert | Action::InsertOrSkip(_) => &[(Insert, false)],
            Action::Upsert(_) => &[(Insert, false), (Update, true)],
            Action::Update | Action::UpdateInPlace => &[(Update, false)],
            Action::Delete => &[],
        };
        if let Action::Upsert(_) = write.action {
            // PostgreSQL tests these after the upsert's `WHERE`, which could then reveal the row.
            let update = self.demands(target, policed, Update, "new")?;
            let select = self.demands(target, policed, Select, "new")?;
            write.conditions.splice(0..0, update.into_iter().chain(select));
        }
        for &(command, is_after_conflict) in lists {
            let mut rules = self.rules(policed, command, Clause::WithCheck)?;
            // As in PostgreSQL, a `MERGE` may insert a row that it could not read.
            if reads && !(write.is_merge && command == Insert) {
                rules.extend(self.rules(policed, Select, Clause::Using)?);
            }
            let mut passed = Vec::new();
            for (name, condition) in rules {
                // What the old row has passed, the new one passes if those columns stay as they are.
                let still_holds = |part: &Expr| {
                    known.contains(part)
                        && write.leaves.is_none()
                        && write.triggers.before.is_empty()
                        && !write.assigns_any(&part.columns())
                };
                let mut parts = condition.into_conjuncts();
                parts.retain(|it| !(it.is_movable() && (still_holds(it) || passed.contains(it))));
                passed.extend(parts.clone());
                if !parts.is_empty() {
                    // A table may have row security and no policy while release 0.5, which could not
                    // decode this check, still runs.
                    write.triggers.need_coordinator |= parts == [Expr::constant(false)];
                    let violation = violation("new", name, "", target);
                    let check =
                        Op::PolicyCheck(PolicyCheck { violation, is_after_conflict }.into());
                    write.conditions.push(Expr::Apply(check, vec![is_true(all_of(parts))]));
                }
            }
        }
        Ok(())
    }

    /// Conditions that fail with an error unless a `MERGE` may update or delete the row at hand.
    pub(super) fn merge_demands(&mut self, target: &Target, write: &Write) -> Result<Vec<Expr>> {
        match (target.policed, &write.action) {
            (Some(policed), Action::Update) => self.demands(target, policed, Update, "target"),
            (Some(policed), Action::Delete) => self.demands(target, policed, Delete, "target"),
            _ => Ok(Vec::new()),
        }
    }

    /// For an existing row that a statement cannot skip: a command's `USING`s, as errors.
    fn demands(
        &mut self,
        table: &Table,
        policed: Policed,
        command: PolicyCommand,
        row: &str,
    ) -> Result<Vec<Expr>> {
        let rules = self.rules(policed, command, Clause::Using)?.into_iter();
        let demands = rules.map(|(name, condition)| {
            let violation = violation(row, name, " (USING expression)", table);
            let demand = DomainConstraint { condition: Expr::Column(0), violation };
            Expr::Apply(Op::Constrain(demand.into()), vec![is_true(condition)])
        });
        Ok(demands.collect())
    }

    /// The permissive policies as one rule, and then each restrictive one.
    fn rules(
        &mut self,
        Policed { table, role }: Policed,
        command: PolicyCommand,
        clause: Clause,
    ) -> Result<Vec<Rule<'a>>> {
        let (mut choices, mut rules) = (Vec::new(), Vec::new());
        // A definition is bound anew for each use, and must not depend on who has made it.
        let policies = self.database.schema.policies_for(table, command, role);
        for policy in if self.is_never_run() { Vec::new() } else { policies } {
            let own = policy.with_check.as_ref().filter(|_| clause == Clause::WithCheck);
            let Some(definition) = own.or(policy.using.as_ref()) else { continue };
            let condition = self.policy_condition(policy, definition, role)?;
            match policy.is_permissive {
                true => choices.push(condition),
                false => rules.push((Some(policy.name.as_str()), condition)),
            }
        }
        let permitted = match choices.len() {
            0 => return Ok(vec![(None, Expr::constant(false))]),
            1 => choices.remove(0),
            _ if choices.contains(&Expr::constant(true)) => Expr::constant(true),
            _ => Expr::apply(Op::Or, choices),
        };
        rules.insert(0, (None, permitted));
        Ok(rules)
    }

    /// What needs no row is worked out once, before the query that is being bound. The tables that
    /// the expression reads are read with `role`'s rights and policies.
    fn policy_condition(
        &mut self,
        policy: &Policy,
        definition: &Definition,
        role: Oid,
    ) -> Result<Expr> {
        let schema = &self.database.schema;
        let table = &schema.tables[&policy.table];
        if self.policing.open.contains(&policy.id) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"",
                table.name
            );
        }
        let (mut condition, hoisted, needs, invokers) =
            self.apart(definition, |binder, root| {
                let Node::SelectStmt(select) = root else {
                    bail!(SYNTAX_ERROR, "invalid expression")
                };
                let node = select.target_list().first().map_or(Node::None, |target| target.val());
                binder.policing.open.push(policy.id);
                binder.policing.reader = Some(role);
                let names = binder.names_in_definition(table, POLICY);
                let (condition, level) = binder.in_level(|binder| {
                    (binder.level().names, binder.level().has_rows) = (names, true);
                    let value = binder.in_clause("WHERE", node)?;
                    as_policy(binder, value)
                })?;
                Ok((
                    condition,
                    level.hoisted,
                    take(&mut binder.needs),
                    take(&mut binder.invoker_needs),
                ))
            })?;
        self.need_as((role != schema.role).then_some(role), needs, invokers)?;
        self.level().hoisted.extend(hoisted);
        condition.visit_mut(&mut fuse_cast_of_setting);
        Ok(condition)
    }

    /// Within a policy, a form of a call that can be evaluated beside the rows. The usual one needs
    /// the coordinator, and so would cost a payment its compiled code and its escrow lock.
    pub(super) fn in_policy(&self, call: Expr) -> Expr {
        let schema = &self.database.schema;
        if let (Expr::Apply(Op::Routine(routine), _), [_, ..]) = (&call, &self.policing.open[..]) {
            self.policing.facts.borrow_mut().routines.insert(routine.id);
        }
        let Expr::Apply(Op::Builtin(builtin), arguments) = &call else { return call };
        let constants = arguments.iter().map(|it| match it {
            Expr::Constant(value) => value,
            _ => &Value::Null,
        });
        let (name, may_be_missing) = match (builtin, &Vec::from_iter(constants)[..]) {
            _ if self.policing.open.is_empty() => return call,
            (Builtin::CurrentUser, _) => {
                self.policing.facts.borrow_mut().knows_role = true;
                return schema.access.role(schema.role).map_or(call, |it| Expr::constant(it.0));
            }
            (Builtin::CurrentSetting, [Value::Text(name)]) => (name, false),
            (Builtin::CurrentSetting, [Value::Text(name), Value::Bool(may)]) => (name, *may),
            _ => return call,
        };
        match name.contains('.') {
            true => Expr::Apply(
                Op::Setting(Box::new(Setting {
                    name: name.as_str().to_ascii_lowercase(),
                    may_be_missing,
                    cast: None,
                })),
                Vec::new(),
            ),
            false => call,
        }
    }
}

/// A session's parameter is then parsed once, and not for each row.
fn fuse_cast_of_setting(expr: &mut Expr) {
    if let Expr::Apply(Op::Cast(cast), operands) = expr
        && let [Expr::Apply(Op::Setting(setting), _)] = &mut operands[..]
        && setting.cast.is_none()
        && cast.volatility() == Volatility::Immutable
    {
        setting.cast = Some(*cast);
        *expr = operands.remove(0);
    }
}

/// The innermost barrier on the left. An update or a delete has its target there.
fn barrier_of_target(plan: &mut Plan) -> Option<&mut Plan> {
    match plan.operator {
        Operator::Barrier(Some(_)) => Some(plan),
        _ => barrier_of_target(plan.inputs.first_mut()?),
    }
}

/// The conditions that a table's policies have put on its rows, as far as they can be compared.
fn known_beneath(barrier: &Plan) -> Vec<Expr> {
    let (mut known, mut plan) = (Vec::new(), &barrier.inputs[0]);
    while let Operator::Filter(conditions) = &plan.operator {
        known.extend(conditions.iter().filter(|it| it.is_movable()).cloned());
        plan = &plan.inputs[0];
    }
    known
}

/// Unlike a `CHECK`, a policy refuses a row for which it is NULL.
fn is_true(condition: Expr) -> Expr {
    Expr::apply(Op::Coalesce, vec![condition, Expr::constant(false)])
}

fn violation(row: &str, policy: Option<&str>, clause: &str, table: &Table) -> SqlError {
    let policy = policy.map(|name| format!(" \"{name}\"")).unwrap_or_default();
    error!(
        INSUFFICIENT_PRIVILEGE,
        "{row} row violates row-level security policy{policy}{clause} for table \"{}\"", table.name
    )
}
