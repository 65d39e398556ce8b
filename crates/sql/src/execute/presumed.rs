//! What a cursor's rows presume of the session that will fetch them.
//!
//! PostgreSQL works a row out at its fetch, under the role and the settings of that moment. Here it
//! may have been worked out before, so a fetch is refused if those could make a difference.

use std::rc::Rc;

use rustc_hash::FxHashSet;
use shardline_value::{Result, Value};

use super::Run;
use crate::access::Need;
use crate::catalog::{Database, FunctionId, Language, Oid};
use crate::plan::{Expr, Footprint, Op, Operator, Plan, SessionUse};
use crate::refuse;
use crate::session::Settings;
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
}

/// What a query takes from the role that runs it, beyond the rights that are checked at its opening.
#[derive(Debug, Default)]
pub(super) struct Reliance {
    asks_role: bool,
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
                callee.plans().for_each(|plan| self.add(database, plan, seen));
            }
            _ => {}
        });
    }

    fn is_met_by(&self, database: &Database, role: Oid) -> bool {
        !self.asks_role && self.needs.iter().all(|&need| database.rights(role).has(need))
    }
}

impl Presumed {
    /// Comes before a client is given more rows.
    pub(super) fn check(&self, now: &Settings) -> Result<()> {
        self.check_if(self.suits_session || now.role().id == self.role, now)
    }

    /// The same for a function, which may run as its owner.
    pub(super) fn check_within(&self, run: &Run) -> Result<()> {
        let role = run.current_role();
        let suits = role == self.role || self.reliance.is_met_by(&run.database(), role);
        self.check_if(suits, &run.settings())
    }

    fn check_if(&self, suits_role: bool, now: &Settings) -> Result<()> {
        if self.settings.differ_for(&self.used, now) {
            refuse!(
                "fetching after a change of the role, or of a setting, that the query depends on"
            );
        } else if !suits_role {
            refuse!("fetching rows that depend on the role that opened their cursor, as another,");
        }
        Ok(())
    }
}

/// Whether the time zone goes into a plan's values, and not just into its conditions.
fn shows_zone(database: &Database, plan: &Plan) -> bool {
    use Operator::{Aggregate, Expand, Project, Values, Window};
    let mut shown = Footprint::default();
    plan.visit_plans(&mut |it| {
        if matches!(it.operator, Aggregate(_) | Expand(..) | Project(_) | Values(_) | Window(_)) {
            it.operator.exprs().into_iter().for_each(|expr| shown.add_expr(database, expr));
        }
    });
    shown.reads_zone
}

impl Run {
    /// While it lives, what functions take from their role is noted. A branch that they do not take
    /// then costs a cursor nothing.
    pub(super) fn watch_opening(&self) -> impl Sized + use<'_> {
        let is_outermost = self.opening.borrow().is_none();
        self.opening.borrow_mut().get_or_insert_default();
        scopeguard::guard((), move |()| _ = self.opening.borrow_mut().take_if(|_| is_outermost))
    }

    /// If so, functions must run here, where their needs can be noted.
    pub(super) fn opens_as_another(&self) -> bool {
        self.acting.get().is_some() && self.opening.borrow().is_some()
    }

    #[inline]
    pub fn note_needs(&self, needs: &[Need]) {
        if let Some(taken) = &mut *self.opening.borrow_mut() {
            taken.needs.extend(needs);
        }
    }

    pub(super) fn note_question(&self, builtin: Builtin, arguments: &[Value]) {
        if let Some(taken) = &mut *self.opening.borrow_mut() {
            taken.asks_role |= builtin.asks_current_role(arguments.len());
        }
    }

    /// Comes after the plan has run, since that may itself change a setting.
    pub(super) fn presumed_by(&self, plan: &Plan) -> Option<Rc<Presumed>> {
        // PostgreSQL too runs a write to its end.
        if plan.writes_anywhere() {
            return None;
        }
        let (database, mut footprint) = (self.database(), Footprint::default());
        footprint.add_plan(&database, plan);
        let (mut used, opening) = (footprint.session_use, self.opening.borrow());
        // A function may well have a zone of its own, and compare its caller's dates with moments.
        if footprint.reads_zone && (opening.is_none() || shows_zone(&database, plan)) {
            used.settings.insert(Some("TimeZone".into()));
        }
        let mut reliance = Reliance::default();
        reliance.add(&database, plan, &mut FxHashSet::default());
        if let Some(taken) = &*opening {
            reliance.asks_role &= taken.asks_role;
            reliance.needs.retain(|need| taken.needs.contains(need));
        }
        if used.is_empty() && reliance.needs.is_empty() {
            return None;
        }
        let (role, own) = (self.current_role(), self.session_role());
        let suits_session = role == own || reliance.is_met_by(&database, own);
        Some(Rc::new(Presumed { used, settings: self.settings(), role, reliance, suits_session }))
    }
}
