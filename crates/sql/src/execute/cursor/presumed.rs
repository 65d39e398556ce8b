//! What a cursor's rows presume of the session that will fetch them.
//!
//! PostgreSQL works a row out at its fetch, under the role and the settings of that moment. Here it
//! may have been worked out before, so a fetch is refused if those could make a difference.

use std::mem::replace;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use shardline_value::{Result, SqlError, SqlState, Type, Value};

use crate::access::Need;
use crate::bind::Planned;
use crate::cache::Database;
use crate::catalog::{FunctionId, Language, Oid, Routine};
use crate::execute::{Buffer, Flow, Frame, Run, Sink, Stop, Unfetched};
use crate::plan::{Expr, Footprint, Op, Operator, Plan, SessionUse, reads_zone};
use crate::refuse;
use crate::settings::Settings;
use crate::system::Builtin;

#[derive(Debug)]
pub(crate) struct Presumed {
    used: SessionUse,
    settings: Rc<Settings>,
    /// The session's, or else the owner of a `SECURITY DEFINER` function.
    role: Oid,
    reliance: Reliance,
    /// Whether the session's own role would have got the same rows.
    suits_session: bool,
    /// See [`Run::viewer`]. Present if that was asked for.
    viewer: Option<Oid>,
}

/// What is noted while a function opens a cursor.
#[derive(Debug, Default)]
pub(crate) struct Opening {
    /// What the statements that have run have used.
    taken: Reliance,
    /// What dynamic SQL may use, which the cursor's plan does not show.
    dynamic: Reliance,
    /// See [`Run::viewer`].
    viewer: Option<Oid>,
    asks_viewer: bool,
}

/// What a query takes from the role that runs it, beyond the rights that are checked at its opening.
#[derive(Debug, Default)]
struct Reliance {
    asks_role: bool,
    /// See [`Binder::knows_role`](crate::bind::Binder::knows_role).
    knows_role: bool,
    needs: FxHashSet<Need>,
}

impl Reliance {
    fn add(&mut self, database: &Database, plan: &Plan, seen: &mut FxHashSet<FunctionId>) {
        plan.visit_exprs(&mut |expr| match expr {
            Expr::Apply(Op::Builtin(builtin), arguments) => {
                self.asks_role |= builtin.asks_current_role(arguments.len());
            }
            Expr::Apply(Op::Routine(id), _) if seen.insert(*id) => {
                let Some(callee) = database.function(*id).ok().filter(|it| !it.routine.is_definer)
                else {
                    return;
                };
                // PostgreSQL may inline these, or call them as it plans, with the opener's rights.
                let routine = &callee.routine;
                let may_be_inlined = routine.language == Language::Sql
                    && (routine.returns_set && routine.is_stable
                        || callee.footprint.tables.is_empty());
                if !may_be_inlined && !routine.is_immutable {
                    self.needs.extend(callee.needs());
                }
                self.knows_role |= callee.units.iter().flatten().any(|unit| unit.knows_role);
                callee.plans().for_each(|plan| self.add(database, plan, seen));
            }
            _ => {}
        });
    }

    fn is_empty(&self) -> bool {
        !(self.asks_role || self.knows_role) && self.needs.is_empty()
    }

    fn is_met_by(&self, database: &Database, role: Oid) -> bool {
        !(self.asks_role || self.knows_role)
            && self.needs.iter().all(|&need| database.rights(role).has(need))
    }
}

impl Presumed {
    /// Comes before a client is given more rows.
    pub(super) fn check(&self, now: &Settings) -> Result<()> {
        let role = now.role().id;
        self.check_if(role, self.suits_session || role == self.role, now)
    }

    /// The same for a function, which may run as its owner.
    pub(super) fn check_within(&self, run: &Run) -> Result<()> {
        let role = run.current_role();
        let suits = role == self.role || self.reliance.is_met_by(&run.database(), role);
        self.check_if(run.opening_viewer(), suits, &run.settings())
    }

    fn check_if(&self, viewer: Oid, suits_role: bool, now: &Settings) -> Result<()> {
        if self.settings.differ_for(&self.used, now) {
            refuse!(
                "fetching after a change of the role, or of a setting, that the query depends on"
            );
        } else if !suits_role || self.viewer.is_some_and(|it| it != viewer) {
            refuse!("fetching rows that depend on the role that opened their cursor, as another,");
        }
        Ok(())
    }
}

/// Whether the time zone goes into a plan's values, and not just into its conditions.
pub(crate) fn shows_zone(database: &Database, plan: &Plan) -> bool {
    use Operator::{Aggregate, Expand, Project, Values, Window};
    let mut shown = Footprint::default();
    plan.visit_plans(&mut |it| {
        if matches!(it.operator, Aggregate(_) | Expand(..) | Project(_) | Values(_) | Window(_)) {
            it.operator.exprs().into_iter().for_each(|expr| shown.add_expr(database, expr));
        }
    });
    shown.reads_zone
}

/// Whether the time zone goes into what a plan makes of each row's values. An expression that needs
/// no row does not count, since PostgreSQL too may work it out only once, as the key of an index.
/// With `waits`, the plan's functions run only as their rows are fetched.
pub(crate) fn uses_zone_for_rows(database: &Database, plan: &Plan, waits: bool) -> bool {
    let mut uses = false;
    plan.visit_exprs(&mut |expr| {
        if let Expr::Apply(op @ (Op::Cast(_) | Op::Function(_) | Op::Routine(_)), arguments) = expr
            && !(waits && matches!(op, Op::Routine(_)))
            && expr.contains(&|it| matches!(it, Expr::Column(_)))
        {
            uses |= reads_zone(database, op, arguments);
        }
    });
    uses
}

/// PostgreSQL reads a literal as it opens the cursor, so in the zone of that moment.
fn with_literals_read(frame: &Frame, plan: &Plan) -> Plan {
    let mut plan = plan.clone();
    plan.visit_plans_mut(&mut |plan| {
        if let Operator::Gather(gather) = &mut plan.operator {
            **gather = gather.unpacked();
        }
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |part| {
                if is_literal(part)
                    && let Ok(value) = frame.eval(part, &[])
                {
                    *part = Expr::Constant(value);
                }
            });
        }
    });
    plan
}

/// Whether it comes of the circumstances, and not of the query.
fn is_interruption(error: &SqlError) -> bool {
    ["08", "40", "53", "57", "58", "XX"].contains(&&error.code.as_str()[..2])
        || error.code == SqlState::LOCK_NOT_AVAILABLE
        || error.is_ours()
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(Op::Cast(cast), text)
        if cast.source() == Type::UNKNOWN && matches!(text[..], [Expr::Constant(_)]))
}

/// Has a plan's rows end with what its select list is made of, if that goes by the time zone and
/// PostgreSQL works it out at each fetch. Returns the select list over those longer rows.
pub(crate) fn expose_zoned_outputs(database: &Database, plan: &mut Plan) -> Option<Vec<Expr>> {
    let sorts = |it: &Plan| match &it.operator {
        Operator::Order(order) => !order.keys.is_empty(),
        other => matches!(other, Operator::Window(_)),
    };
    let outputs = match &mut plan.operator {
        Operator::Command | Operator::Let(_) => {
            expose_zoned_outputs(database, &mut plan.inputs[0])?
        }
        Operator::Gather(gather) if gather.top.is_none() => {
            **gather = gather.unpacked();
            expose_zoned_outputs(database, &mut plan.inputs[0])?
        }
        Operator::Project(exprs) if !plan.inputs[0].contains(&sorts) => {
            let (mut outputs, width) = (exprs.clone(), exprs.len());
            for (at, output) in outputs.iter_mut().enumerate() {
                let mut footprint = Footprint::default();
                footprint.add_expr(database, output);
                match footprint.reads_zone && output.is_movable() {
                    true => {
                        move_leaves(output, exprs);
                        exprs[at] = Expr::NULL;
                    }
                    false => *output = Expr::Column(at),
                }
            }
            plan.width = exprs.len();
            return (plan.width > width).then_some(outputs);
        }
        _ => return None,
    };
    plan.width = plan.inputs[0].width;
    Some(outputs)
}

fn move_leaves(expr: &mut Expr, columns: &mut Vec<Expr>) {
    let is_leaf = is_literal(expr);
    match expr {
        Expr::Constant(_) => {}
        Expr::Apply(_, arguments) if !is_leaf => {
            arguments.iter_mut().for_each(|it| move_leaves(it, columns));
        }
        _ => columns.push(replace(expr, Expr::Column(columns.len()))),
    }
}

impl Run {
    /// While it lives, what functions take from their role is noted. A branch that they do not take
    /// then costs a cursor nothing.
    pub(super) fn watch_opening(&self) -> impl Sized + use<'_> {
        let opening = &self.cursors.state().opening;
        let is_outermost = opening.borrow().is_none();
        opening.borrow_mut().get_or_insert_default();
        scopeguard::guard((), move |()| _ = opening.borrow_mut().take_if(|_| is_outermost))
    }

    /// A `SECURITY DEFINER` function has its owner's rights whoever fetches, so it is not watched.
    pub(crate) fn look_away(&self) -> impl Sized + use<'_> {
        let outer = self.cursors.0.get().and_then(|it| it.opening.take());
        scopeguard::guard(outer, move |outer| {
            if let Some(state) = self.cursors.0.get() {
                state.opening.replace(outer);
            }
        })
    }

    /// The role for which the system's views hide rows.
    pub fn viewer(&self) -> Oid {
        self.cursors.opening().iter_mut().for_each(|it| it.asks_viewer = true);
        self.opening_viewer()
    }

    fn opening_viewer(&self) -> Oid {
        let other = self.cursors.opening().and_then(|it| it.viewer);
        other.unwrap_or_else(|| self.current_role())
    }

    /// If so, functions must run here, where their needs can be noted.
    pub(crate) fn opens_as_another(&self) -> bool {
        self.view.acting().is_some() && self.cursors.opening().is_some()
    }

    #[inline]
    pub fn note_needs(&self, needs: &[Need]) {
        if let Some(Opening { taken, .. }) = self.cursors.opening().as_deref_mut() {
            taken.needs.extend(needs);
        }
    }

    /// For a statement of a routine's `EXECUTE`.
    pub fn note_dynamic(&self, routine: &Routine, planned: &Planned) {
        let database = self.database();
        let mut opening = self.cursors.opening();
        let Some(Opening { taken, dynamic, .. }) = opening.as_deref_mut() else { return };
        dynamic.knows_role |= planned.knows_role;
        // PostgreSQL may call it as it plans, with the opener's rights.
        if !routine.is_immutable {
            taken.needs.extend(planned.needs.iter());
            dynamic.needs.extend(planned.needs.iter());
        }
        if let Some(plan) = &planned.plan {
            dynamic.add(&database, plan, &mut FxHashSet::default());
        }
    }

    pub(crate) fn note_question(&self, builtin: Builtin, arguments: &[Value]) {
        if let Some(Opening { taken, .. }) = self.cursors.opening().as_deref_mut() {
            taken.asks_role |= builtin.asks_current_role(arguments.len());
        }
    }

    /// The time zone that a function's `SET` clause has replaced, if it is another.
    fn zone_of_caller(&self) -> Option<String> {
        let caller = self.session.callers_settings()?;
        self.has_other_zone_than(&caller).then(|| caller.get("timezone").into())
    }

    pub(crate) fn has_other_zone_than(&self, settings: &Settings) -> bool {
        let used = SessionUse { settings: [Some("TimeZone".into())].into(), ..Default::default() };
        settings.differ_for(&used, &self.settings())
    }

    /// Runs a function's cursor to its end. Its rows may depend on the function's time zone, or on
    /// what the system's views show its owner. Nothing says yet whether the function or its caller
    /// will fetch them, so they are then worked out for both.
    pub(super) async fn open_for_either(
        &self,
        frame: &Frame<'_>,
        (plan, knows_role): (&Plan, bool),
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        let variables = frame.variables();
        let drawn = self.draw_ahead(frame, plan, 0, sink).await?;
        let (mut footprint, own) = (Footprint::default(), self.session_role());
        footprint.add_plan(&self.database(), plan);
        let zone = self.zone_of_caller().filter(|_| footprint.reads_zone);
        let is_asked = self.cursors.opening().is_some_and(|it| it.asks_viewer);
        // Its plan does not show that dynamic SQL draws numbers.
        if drawn.has_effects || zone.is_none() && !(is_asked && self.opening_viewer() != own) {
            return Ok(Unfetched {
                drawn,
                presumed: self.presumed_by(plan, knows_role),
                ..Default::default()
            });
        }
        let first =
            Unfetched { drawn, presumed: self.presumed_by(plan, knows_role), ..Default::default() };

        let (plan, notices) = (with_literals_read(frame, plan), self.script.count_notices());
        let clauses = Vec::from_iter(zone.map(|zone| ("timezone".into(), zone)));
        let _zone = self.override_with(&clauses)?;
        let view_as =
            |role| self.cursors.opening().as_mut().and_then(|it| replace(&mut it.viewer, role));
        let outer = view_as(Some(own));
        scopeguard::defer!(_ = view_as(outer));
        let (frame, mut rows) = (self.frame(variables), Buffer::default());
        let outcome = self.draw_ahead(&frame, &plan, 0, &mut |row| rows.keep(row)).await;
        self.script.truncate_notices(notices);
        let drawn = match outcome {
            // The caller may never fetch. If it does, it is refused.
            Err(Stop::Error(error)) if !is_interruption(&error) => return Ok(first),
            outcome => outcome?,
        };
        let second = Unfetched {
            drawn,
            presumed: self.presumed_by(&plan, knows_role),
            ..Default::default()
        };
        Ok(Unfetched { for_caller: Some(Box::new((rows.into_rows().collect(), second))), ..first })
    }

    /// Comes after the plan has run, since that may itself change a setting.
    pub(super) fn presumed_by(&self, plan: &Plan, knows_role: bool) -> Option<Rc<Presumed>> {
        // PostgreSQL too runs a write to its end.
        if plan.writes_anywhere() {
            return None;
        }
        let (database, mut footprint) = (self.database(), Footprint::default());
        footprint.add_plan(&database, plan);
        let mut used = footprint.session_use;
        used.asks_role |= knows_role;
        if footprint.reads_zone {
            used.settings.extend(["TimeZone", "DateStyle"].map(|it| Some(it.into())));
        }
        let (mut reliance, mut needs_viewer) =
            (Reliance { knows_role, ..Reliance::default() }, false);
        reliance.add(&database, plan, &mut FxHashSet::default());
        if let Some(Opening { taken, dynamic, asks_viewer, .. }) = self.cursors.opening().as_deref()
        {
            reliance.asks_role = (reliance.asks_role || dynamic.asks_role) && taken.asks_role;
            reliance.knows_role |= dynamic.knows_role;
            reliance.needs.extend(&dynamic.needs);
            reliance.needs.retain(|need| taken.needs.contains(need));
            needs_viewer = *asks_viewer;
        }
        let viewer = needs_viewer.then(|| self.opening_viewer());
        if used.is_empty() && reliance.is_empty() && viewer.is_none() {
            return None;
        }
        let (role, own, settings) = (self.current_role(), self.session_role(), self.settings());
        let suits_session = role == own || reliance.is_met_by(&database, own);
        Some(Rc::new(Presumed { used, settings, role, reliance, suits_session, viewer }))
    }
}
