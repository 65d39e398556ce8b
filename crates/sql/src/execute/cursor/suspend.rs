//! Cursors and portals over queries whose calls have effects, which must wait until their rows are
//! fetched.
//!
//! A job cannot outlast its step, so such a plan is cut in two. The *source* reads the tables, and
//! runs to its end when the cursor is opened. The *calls* above it take one of its rows at a time, in
//! the step that fetches that row. A plan that cannot be cut is left to [`Run::run_ahead`].

use std::any::Any;
use std::cell::OnceCell;
use std::rc::Rc;

use shardline_value::{Result, Value};

use super::open_cursors::{CursorTables, refuse_locks_at_each_fetch};
use super::pages::{Bookmark, lost_snapshot, parts_of, portal_has_pages};
use super::presumed::Presumed;
use super::recheck::Recheck;
use crate::bind::Planned;
use crate::cache::Database;
use crate::execute::frame::Kept;
use crate::execute::{Buffer, Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{
    Expr, JoinKind, Op, Operator, Plan, Slot, calls_change_rows, has_volatile_call, may_run_early,
    only_draws, only_reads,
};
use crate::settings::Settings;
use crate::system::Builtin;
use crate::{Direction, DrawnAhead, Query, refuse};

/// What a statement leaves for the rows that have not been asked for.
#[derive(Debug, Default)]
pub struct Unfetched {
    pub drawn: DrawnAhead,
    pub suspended: Option<Suspended>,
    /// What the part of the query that has been run ahead uses of its session, and what that was.
    pub(crate) presumed: Option<Rc<Presumed>>,
    /// Empty for a portal that has been given rows.
    pub(crate) tables: CursorTables,
    /// Other rows for a function's cursor. See [`Run::open_for_either`].
    pub(crate) for_caller: Option<Box<(Vec<Row>, Unfetched)>>,
}

impl Unfetched {
    /// Comes before more rows are given out. PostgreSQL would work them out under these settings.
    pub fn check_settings(&self, now: &Settings) -> Result<()> {
        self.presumed.as_ref().map_or(Ok(()), |it| it.check(now))
    }
}

/// What is left of a query, which its connection keeps between steps.
#[derive(Clone, Debug)]
pub struct Suspended {
    /// With its parameters. It is run again to go on. It is empty if the calls do not need it.
    pub query: Rc<Query>,
    opener: Rc<Opener>,
    calls: Rc<Plan>,
    /// Where the calls find their input.
    slot: Slot,
    intake: Intake,
    kept: Box<Kept>,
    /// All of the source's.
    pub rows: Rc<[Row]>,
    /// What the source's own calls did for those rows.
    ahead: Option<Rc<DrawnAhead>>,
    recheck: Option<Rc<Recheck>>,
    /// See [`Unfetched::presumed`].
    presumed: Option<Rc<Presumed>>,
    /// How many inputs the calls have had.
    taken: usize,
    /// How many rows they have given.
    given: usize,
    /// Its connection's account of their memory.
    pub charge: Option<Rc<dyn Any>>,
}

#[derive(Debug, PartialEq)]
enum Opener {
    /// With the values of [`READING`] at that time.
    Client([String; 4]),
    /// With all the variables that the calls use, so that they need no query to go on.
    Detached(Vec<Value>),
    /// The same, but the calls are the whole query, which reads its tables as it goes.
    Paged(Vec<Value>, Bookmark),
}

impl Suspended {
    fn detached(variables: Vec<Value>, calls: Plan, slot: Slot, rows: Buffer) -> Suspended {
        Suspended {
            query: Rc::new(Query::new("SELECT", &[])),
            opener: Rc::new(Opener::Detached(variables)),
            kept: places_to_keep(&calls),
            calls: Rc::new(calls),
            slot,
            intake: Intake::OneByOne,
            rows: rows.into_rows().collect(),
            ahead: None,
            recheck: None,
            presumed: None,
            taken: 0,
            given: 0,
            charge: None,
        }
    }

    fn next_input(&self) -> Option<&[Row]> {
        match self.intake {
            Intake::OneByOne => self.rows.get(self.taken..=self.taken),
            Intake::AllAtOnce => (self.taken == 0).then_some(&self.rows),
        }
    }
}

/// The settings under which a query's names and constants are read.
const READING: [&str; 4] = ["search_path", "TimeZone", "DateStyle", "IntervalStyle"];

/// How the calls take the source's rows.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Intake {
    OneByOne,
    /// For calls below a sort, an aggregate or the like. They all run at the first fetch.
    AllAtOnce,
}

fn pack(rows: &[Row]) -> Value {
    Value::Array(rows.iter().map(|row| Value::Array(row[..].into())).collect())
}

/// The source and the calls. Those find their input in `slot`.
fn cut(database: &Database, plan: &Plan, slot: Slot, intake: Intake) -> Option<(Plan, Plan)> {
    if may_run_early(database, plan) {
        return Some((plan.clone(), Plan::unpack(Expr::Variable(slot), plan.width)));
    }
    let cut_input = || cut(database, &plan.inputs[0], slot, intake);
    let cut_below = || {
        let ((source, calls), mut above) = (cut_input()?, plan.clone());
        above.inputs[0] = calls;
        // Calls that write are not spread over several fetches beside a subquery that runs once.
        let mut has_once = false;
        above.visit_exprs(&mut |expr| {
            has_once |= matches!(expr, Expr::Apply(Op::Once(_), _)) && !is_kept_call(database, expr)
        });
        (intake == Intake::AllAtOnce || !has_once || !calls_change_rows(database, &above))
            .then_some((source, above))
    };
    let lower = match &plan.operator {
        Operator::Command => cut_input(),
        Operator::Project(_) | Operator::Filter(_) | Operator::Expand(..) => cut_below(),
        Operator::Join(join) if !join.lateral.is_empty() && join.kind != JoinKind::Full => {
            cut_below()
        }
        Operator::Order(_)
        | Operator::Aggregate(_)
        | Operator::Window(_)
        | Operator::Distinct(_)
            if intake == Intake::AllAtOnce =>
        {
            cut_below()
        }
        Operator::Let(variables) => cut_input().and_then(|(source, calls)| {
            let is_set = |expr: &Expr| variables.iter().any(|it| *expr == Expr::Variable(it.0));
            let (source, mut is_used) = (source.with_variables(variables.clone()), false);
            calls.visit_exprs(&mut |expr| is_used |= is_set(expr));
            (!is_used && may_run_early(database, &source)).then_some((source, calls))
        }),
        _ => None,
    };
    let whole = || Some((Plan::row(vec![]), plan.clone()));
    // The tables may have changed by the time that the calls are made.
    lower.or_else(whole).filter(|(_, calls)| !calls.reads_tables(database))
}

/// A volatile call in `FROM` is made when a row first needs it, in whichever fetch that is.
fn is_kept_call(database: &Database, once: &Expr) -> bool {
    !once.contains(&|it| matches!(it, Expr::Apply(Op::Subquery(_), _)))
        && has_volatile_call(database, &Plan::row(vec![once.clone()]))
}

/// A place for each value that the calls work out once for all of their inputs.
fn places_to_keep(calls: &Plan) -> Box<Kept> {
    let mut slots = Vec::new();
    calls.visit_exprs(&mut |expr| {
        if let Expr::Apply(Op::Once(slot), _) = expr {
            slots.push(*slot);
        }
    });
    calls.visit_plans(&mut |plan| {
        if let Operator::Let(own) = &plan.operator {
            slots.retain(|slot| own.iter().all(|it| it.0 != *slot));
        }
    });
    slots.into_iter().map(|slot| (slot, OnceCell::new())).collect()
}

/// Takes the recheck out of a plan, whose rows then end with their marks. Returns that test.
fn take_recheck(plan: &mut Plan) -> Option<Op> {
    let test = match &mut plan.operator {
        Operator::Filter(tests) => {
            let [Expr::Apply(test @ Op::Builtin(Builtin::AreUnchanged { .. }), marks)] = &tests[..]
            else {
                return None;
            };
            let (test, row) = (test.clone(), (0..plan.width).map(Expr::Column));
            plan.operator = Operator::Project(row.chain(marks.iter().cloned()).collect());
            test
        }
        Operator::Project(exprs) => {
            let test = take_recheck(&mut plan.inputs[0])?;
            exprs.push(Expr::Column(plan.inputs[0].width - 1));
            test
        }
        Operator::Command | Operator::Let(_) | Operator::With(_) => {
            take_recheck(plan.inputs.last_mut()?)?
        }
        _ => return None,
    };
    plan.width += 1;
    Some(test)
}

/// A cut just below the recheck, which finds its input in the first slot.
fn cut_at_recheck(database: &Database, plan: &Plan) -> Option<(Plan, Plan)> {
    // A call that changes rows must come between the rechecks.
    let mut source =
        (plan.rechecks() && !calls_change_rows(database, plan)).then(|| plan.clone())?;
    let test = Expr::Apply(take_recheck(&mut source)?, vec![Expr::Column(plan.width)]);
    let recheck = Plan::unpack(Expr::Variable(Slot(0)), source.width).filter(vec![test]);
    Some((source, recheck.project((0..plan.width).map(Expr::Column).collect())))
}

fn query_to_resume(frame: &Frame, planned: &Planned) -> Rc<Query> {
    let literals = (0..planned.parameters.len()).map(|at| frame.get(Slot(at)));
    Rc::new(Query {
        literals: literals.collect(),
        ..Query::new(&planned.text, &planned.parameters)
    })
}

impl Run {
    /// `None` if the query cannot be read in pages.
    async fn fetch_first_page(
        &self,
        frame: &Frame<'_>,
        (planned, plan): (&Planned, &Plan),
        asked: usize,
        sink: Sink<'_>,
    ) -> Flow<Option<Unfetched>> {
        let (backend, slot) = (self.backend()?, planned.free_slot);
        // A subscriber's first copy has its publications' row filters.
        let parts = parts_of(&self.database(), plan, slot, backend.is_replication.get());
        let Some(parts) = parts else { return Ok(None) };
        let Some(place) = self.first_page(frame, &parts)? else { return Ok(None) };
        let place = if backend.copies_in_pages() { place } else { place.for_portal() };
        let rest = Suspended {
            opener: Rc::new(Opener::Paged(frame.variables(), place)),
            presumed: self.presumed_by(plan, planned.knows_role),
            ..Suspended::detached(Vec::new(), plan.clone(), slot, Buffer::default())
        };
        self.fetch_page(rest, asked, sink).await.map(Some)
    }

    /// The query is not bound again, so it keeps the meaning that it had.
    async fn fetch_page(&self, rest: Suspended, asked: usize, sink: Sink<'_>) -> Flow<Unfetched> {
        let Opener::Paged(variables, place) = &*rest.opener else { unreachable!("it has pages") };
        let parts = parts_of(&self.database(), &rest.calls, rest.slot, true);
        let (parts, mut place) = (parts.ok_or_else(lost_snapshot)?, place.clone());
        let frame = self.frame(variables.clone());
        let has_more = self.read_page(&frame, (&parts, rest.slot), &mut place, asked, sink).await?;
        let (opener, presumed) = (Opener::Paged(variables.clone(), place), rest.presumed.clone());
        let suspended = has_more.then(|| Suspended { opener: Rc::new(opener), ..rest });
        Ok(Unfetched { suspended, presumed, ..Default::default() })
    }

    /// Runs a client's query, or goes on with one, for at least the rows that are `asked` for.
    pub(crate) async fn fetch(
        &self,
        frame: &Frame<'_>,
        (planned, plan): (&Planned, &Plan),
        mut asked: usize,
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        let database = self.database();
        let resumed =
            self.session.backend().and_then(|it| it.request.borrow().resumed.as_deref().cloned());
        if let Some(rest) = resumed.as_ref().filter(|it| matches!(*it.opener, Opener::Detached(_)))
        {
            return self.go_on(frame, rest.clone(), asked, sink).await;
        }
        if let Some(rest) = resumed.as_ref().filter(|it| matches!(*it.opener, Opener::Paged(..))) {
            return Box::pin(self.fetch_page(rest.clone(), asked, sink)).await;
        }
        let is_copy = self.session.backend().is_some_and(|it| it.copies_in_pages());
        let is_portal = resumed.is_none() && asked > 0 && self.modes.read_only;
        if (is_copy || is_portal && portal_has_pages(&database, planned))
            && let Some(left) =
                Box::pin(self.fetch_first_page(frame, (planned, plan), asked, sink)).await?
        {
            return Ok(left);
        } else if is_copy {
            return self.stream(frame, plan, sink).await.map(|_| Unfetched::default());
        } else if asked == 0 {
            refuse_locks_at_each_fetch(plan)?;
        }
        let recheck = match &resumed {
            Some(resumed) => resumed.recheck.clone(),
            None => self.open_recheck(plan)?,
        };
        let outer = self.cursors.swap_recheck(recheck);
        scopeguard::defer!(_ = self.cursors.swap_recheck(outer));
        let is_fresh = resumed.is_none() && !calls_change_rows(&database, plan);
        let outer = self.cursors.state().has_fresh_rows.replace(is_fresh);
        scopeguard::defer!(self.cursors.state().has_fresh_rows.set(outer));
        let cut = |intake| Some((cut(&database, plan, planned.free_slot, intake)?, intake));
        // A window takes all of its input before it gives a row, but in PostgreSQL only what it needs.
        let is_eager =
            |it: &Plan| matches!(it.operator, Operator::Window(_)) && !only_reads(&database, it);
        let parts = match &resumed {
            Some(resumed) => cut(resumed.intake),
            None if only_reads(&database, plan) => None,
            None if cut_at_recheck(&database, plan)
                .is_some_and(|(source, _)| may_run_early(&database, &source)) =>
            {
                None
            }
            None if plan.contains(&is_eager) => {
                asked = 0;
                None
            }
            None if asked == 0 => cut(Intake::OneByOne).or_else(|| cut(Intake::AllAtOnce)),
            None => cut(Intake::OneByOne),
        };
        let opener = Opener::Client(READING.map(|name| self.settings().get(name).to_owned()));
        let rest = match (resumed, parts) {
            (Some(it), Some(((_, calls), _))) if calls == *it.calls && opener == *it.opener => {
                Suspended { slot: planned.free_slot, ..it }
            }
            (Some(_), _) => refuse!("changing what the query of an open cursor means"),
            (None, Some(((source, calls), intake))) => Suspended {
                query: query_to_resume(frame, planned),
                opener: Rc::new(opener),
                kept: places_to_keep(&calls),
                calls: Rc::new(calls),
                slot: planned.free_slot,
                intake,
                rows: self.collect(frame, &source).await?.into_rows().collect(),
                ahead: None,
                recheck: None,
                presumed: self.presumed_by(&source, planned.knows_role),
                taken: 0,
                given: 0,
                charge: None,
            },
            (None, None) => {
                return self.run_ahead(frame, (plan, planned.knows_role), asked, sink).await;
            }
        };
        if rest.intake == Intake::AllAtOnce && asked > 0 && rest.calls.rechecks() {
            frame.set(rest.slot, pack(&rest.rows));
            return self.run_ahead(frame, (&rest.calls, planned.knows_role), asked, sink).await;
        }
        self.go_on(frame, rest, asked, sink).await
    }

    /// Runs a query to its end, as [`Run::draw_ahead`] does. Only its recheck waits for the fetches.
    async fn run_ahead(
        &self,
        frame: &Frame<'_>,
        (plan, knows_role): (&Plan, bool),
        asked: usize,
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        let Some((source, recheck)) = cut_at_recheck(&self.database(), plan) else {
            let drawn = self.draw_ahead(frame, plan, asked, sink).await?;
            return Ok(Unfetched {
                drawn,
                presumed: self.presumed_by(plan, knows_role),
                ..Default::default()
            });
        };
        let mut rows = Buffer::default();
        let drawn = self.draw_ahead(frame, &source, asked, &mut |row| rows.keep(row)).await?;
        let rest = Suspended::detached(Vec::new(), recheck, Slot(0), rows);
        let presumed = self.presumed_by(plan, knows_role);
        self.go_on(frame, Suspended { ahead: Some(Rc::new(drawn)), presumed, ..rest }, asked, sink)
            .await
    }

    /// Opens a function's cursor. It is suspended only if it must recheck its rows, or draws numbers.
    pub async fn open_cursor(
        &self,
        frame: &Frame<'_>,
        (plan, knows_role): (&Plan, bool),
        slot: Slot,
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        refuse_locks_at_each_fetch(plan)?;
        let left = self.run_for_cursor(frame, (plan, knows_role), slot, sink).await?;
        Ok(Unfetched { tables: CursorTables::of(&self.database(), plan), ..left })
    }

    async fn run_for_cursor(
        &self,
        frame: &Frame<'_>,
        (plan, knows_role): (&Plan, bool),
        slot: Slot,
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        let (database, intake) = (self.database(), Intake::OneByOne);
        let outer = self.cursors.swap_recheck(self.open_recheck(plan)?);
        scopeguard::defer!(_ = self.cursors.swap_recheck(outer));
        let _watch = self.watch_opening();
        let waits = plan.rechecks() || only_draws(&database, plan);
        let parts = waits.then(|| cut(&database, plan, slot, intake));
        let Some((source, calls)) = parts.flatten() else {
            if !waits && !plan.writes_anywhere() {
                return self.open_for_either(frame, (plan, knows_role), sink).await;
            }
            return self.run_ahead(frame, (plan, knows_role), 0, sink).await;
        };
        let (variables, rows) = (frame.variables(), self.collect(frame, &source).await?);
        let rest = Suspended::detached(variables, calls, slot, rows);
        self.go_on(
            frame,
            Suspended { presumed: self.presumed_by(&source, knows_role), ..rest },
            0,
            sink,
        )
        .await
    }

    /// Has a function's cursor work out the rows that a move needs.
    pub async fn extend_cursor(&self, name: &str, to: Direction, count: i64) -> Flow<()> {
        let (rest, lacking) = {
            let mut cursors = self.cursors.open();
            let cursor = cursors.get(name)?;
            cursor.choose_rows(|it| {
                it.presumed.as_ref().is_none_or(|it| it.check_within(self).is_ok())
            });
            if let Some(presumed) = cursor.unfetched.presumed.as_ref().filter(|_| cursor.has_more())
            {
                presumed.check_within(self)?;
            }
            cursor.start(count)?;
            let lacking = cursor.lacks(to, count);
            let Some(rest) = cursor.unfetched.suspended.clone().filter(|_| lacking > 0) else {
                return Ok(());
            };
            cursor.unfetched.drawn.pass(&mut self.draws.last_numbers())?;
            (rest, lacking)
        };
        let (frame, mut rows) = (self.frame(Vec::new()), Buffer::default());
        let unfetched = self.go_on(&frame, rest, lacking, &mut |row| rows.keep(row)).await?;
        let mut cursors = self.cursors.open();
        let cursor = cursors.get(name)?;
        cursor.rows.extend(rows.into_rows());
        cursor.go_on_with(unfetched);
        Ok(())
    }

    async fn go_on(
        &self,
        frame: &Frame<'_>,
        mut rest: Suspended,
        mut asked: usize,
        sink: Sink<'_>,
    ) -> Flow<Unfetched> {
        if rest.recheck.is_none() && rest.calls.rechecks() {
            rest.recheck = self.cursors.recheck();
        }
        if let Some(recheck) = rest.recheck.as_ref().filter(|_| asked > 0) {
            self.note_fetch(recheck)?;
        }
        let outer = self.cursors.swap_recheck(rest.recheck.clone());
        scopeguard::defer!(_ = self.cursors.swap_recheck(outer));
        let kept = std::mem::take(&mut rest.kept);
        let mut frame = match &*rest.opener {
            Opener::Client(_) => frame.fork(),
            Opener::Detached(variables) | Opener::Paged(variables, _) => {
                self.frame(variables.clone())
            }
        };
        frame.kept = Some(&kept);
        let mut drawn = DrawnAhead::default();
        while let Some(rows) = rest.next_input().filter(|_| asked > 0) {
            frame.set(rest.slot, pack(rows));
            if let Some(ahead) = &rest.ahead {
                ahead.reach(rest.taken + 1, &mut self.draws.last_numbers())?;
            }
            let (wanted, before) = (asked, rest.given);
            let mut count = |row: &[Value]| {
                (asked, rest.given) = (asked.saturating_sub(1), rest.given + 1);
                sink(row)
            };
            // One input may give more rows than are wanted.
            drawn = self.draw_ahead(&frame, &rest.calls, wanted, &mut count).await?;
            drawn.numbers.iter_mut().for_each(|(rows, ..)| *rows += before);
            rest.taken += 1;
            breathe!(self);
        }
        let (presumed, locks) = (rest.presumed.clone(), rest.recheck.is_some());
        let suspended = Some(Suspended { kept, ..rest }).filter(|it| it.next_input().is_some());
        Ok(Unfetched {
            drawn: DrawnAhead { has_effects: true, locks, ..drawn },
            suspended,
            presumed,
            ..Default::default()
        })
    }
}
