//! The state of loops, and the rows that they read.

use std::ops::Deref;
use std::rc::Rc;

use shardline_planner::code::{Instruction, Other, Register};
use shardline_value::{Result, Value};

use super::Machine;
use super::control::Control;
use super::dynamic::has_no_rows;
use super::migration::Migration;
use crate::bind::{Planned, Shape};
use crate::cache::Database;
use crate::catalog::Oid;
use crate::execute::operators::lazy::Portal;
use crate::execute::{Buffer, Flow, Row, breathe};
use crate::plan::{Expr, Plan, Slot};
use crate::plpgsql::compile::{Function, Received, columns_have_changed};
use crate::plpgsql::program::{FragmentId, Iteration, Source};
use crate::{Column, bail};

/// A round costs about as much as reading this many rows.
pub(super) const ROWS_A_ROUND: usize = 8;

pub(super) struct Loop<'a> {
    pub progress: Progress,
    pub rows: Option<Box<Rows<'a>>>,
}

/// All that outlasts a procedure's transaction.
#[derive(Clone, Default)]
pub(super) struct Progress {
    pub sets_found: bool,
    pub rounds: i64,
    /// The first value of a counter, its last, and its step.
    range: [i64; 3],
    /// What its rows were made under, if they or its variable have a user's type.
    database: Option<Rc<Database>>,
    pub held: Option<HeldRows>,
}

/// Rows that a loop has read ahead.
#[derive(Clone)]
pub(super) struct HeldRows {
    /// That of the loop.
    pub mark: usize,
    pub columns: Rc<[Column]>,
    rows: Rc<[Row]>,
    next: usize,
}

pub(super) fn loop_at(function: &Function, mark: usize) -> &Iteration {
    match &function.code.instructions[function.code.marks[mark]] {
        Instruction::Other(it) if let Other::Loop(iteration) = &**it => iteration,
        _ => unreachable!("all versions have the same loops"),
    }
}

/// The number of its fragment, if that also stores the rows.
pub(super) fn query_of_loop(function: &Function, mark: usize) -> Option<usize> {
    if let Iteration::Rows(query) = loop_at(function, mark) { Some(query.0) } else { None }
}

pub(super) struct Rows<'a> {
    mark: usize,
    /// `None` if they are held.
    portal: Option<Portal<'a>>,
    columns: Rc<[Column]>,
    stores: Vec<(Slot, Expr)>,
    /// For `FOREACH` over rows: which record is unset by a NULL element, and to what.
    unset: Option<(Slot, Value)>,
    are_elements: bool,
    are_of_cursor: bool,
}

/// Keeps a loop's plan alive, though the function may be compiled again.
enum Query<'a> {
    Fragment(super::Body<'a>, FragmentId),
    Dynamic(Rc<Planned>),
}

impl Deref for Query<'_> {
    type Target = Plan;

    fn deref(&self) -> &Plan {
        match self {
            Query::Fragment(body, fragment) => body.plan(fragment.0 as u32),
            Query::Dynamic(it) => it.fetched.as_ref().or(it.plan.as_ref()).expect("it has rows"),
        }
    }
}

impl<'a> Machine<'a> {
    #[inline]
    fn innermost(&mut self) -> &mut Loop<'a> {
        match self.rare().controls.last_mut() {
            Some(Control::Loop(innermost)) => innermost,
            _ => unreachable!("all that a round has opened is closed before the next"),
        }
    }

    pub(super) fn open_plain_loop(&mut self, sets_found: bool) {
        let progress = Progress { sets_found, ..Progress::default() };
        self.rare().controls.push(Control::Loop(Loop { progress, rows: None }));
    }

    pub(super) fn set_bound(
        &mut self,
        which: usize,
        value: Option<i64>,
        is_reversed: bool,
    ) -> Result<()> {
        let (name, is_step) = (["lower bound", "upper bound", "BY value"][which], which == 2);
        let Some(value) = value else {
            bail!(NULL_VALUE_NOT_ALLOWED, "{name} of FOR loop cannot be null")
        };
        if is_step && value <= 0 {
            bail!(INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
        }
        self.innermost().progress.range[which] =
            if is_step && is_reversed { -value } else { value };
        Ok(())
    }

    #[inline]
    pub(super) fn start_round(&mut self, counter: Option<Register>) -> bool {
        let Some(counter) = counter else { return true };
        let Progress { rounds, range: [first, last, step], .. } = &mut self.innermost().progress;
        let value = *first + *rounds * *step;
        let is_within = (*last - value) * step.signum() >= 0;
        if is_within {
            *rounds += 1;
            self.set(counter, Value::Int(value));
        }
        is_within
    }

    /// Those of its open loops.
    pub(super) fn open_queries(&mut self) -> Received {
        let function = self.function().clone();
        let query = |control: &Control| {
            let Control::Loop(Loop { rows: Some(rows), .. }) = control else { return None };
            Some((query_of_loop(&function, rows.mark)?, rows.columns.clone()))
        };
        self.rare().controls.iter().filter_map(query).collect()
    }

    /// The row type of the variable whose fields a loop fills by their positions, if there is one.
    fn filled_type(&self, rows: &Rows) -> Option<Oid> {
        let [(slot, _)] = &rows.stores[..] else { return None };
        let variable = &self.function().variables[slot.0];
        let ty = if let Shape::Scalar(ty) = variable.shape { ty } else { variable.row_type? };
        let is_whole = matches!(&rows.columns[..], [only] if only.ty.base() == ty.base());
        ty.user_oid().map(Oid).filter(|_| ty.is_row() && !is_whole)
    }

    pub(super) async fn open_loop(&mut self, iteration: &Iteration) -> Flow<()> {
        if let Iteration::Rows(query) | Iteration::Elements(query) = iteration {
            self.update_query(*query)?;
        }
        let (run, function) = (self.run, self.function().clone());
        if let Iteration::Dynamic { cursor: Some(cursor), .. } = iteration
            && let Some(name) = self.frame.get(*cursor).as_str()
            && (run.session_has_cursor(name) || run.cursors.open().get(name).is_ok())
        {
            bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already in use");
        }
        let (portal, columns) = match iteration {
            Iteration::Rows(query)
            | Iteration::Elements(query)
            | Iteration::Dynamic { source: Source::Query(query), .. } => {
                let columns = self.planned(&function, *query)?.0.columns[..].into();
                let plan = Query::Fragment(self.call.body.clone(), *query);
                (run.open_portal(&self.frame, plan, &function.footprint).await?, columns)
            }
            Iteration::Dynamic { source: Source::Text { text, arguments }, .. } => {
                let (planned, frame) = self.loop_query(*text, arguments).await?;
                let (Some(_), Some(columns)) = (&planned.plan, planned.declared_columns.clone())
                else {
                    return Err(has_no_rows().into());
                };
                run.plan_statements_draws(&planned.footprint);
                let plan = Query::Dynamic(planned);
                (run.open_portal(&frame, plan, &function.footprint).await?, columns)
            }
            _ => unreachable!("it reads no rows"),
        };
        let mut rows = self.targets(iteration, columns)?;
        if portal.rechecks && self.may_commit() {
            run.go_to_session()?;
        }
        rows.portal = Some(portal);
        self.open_plain_loop(true);
        let has_user_type = rows.columns.iter().any(|it| it.ty.user_oid().is_some())
            || self.filled_type(&rows).is_some();
        self.innermost().progress.database = has_user_type.then(|| run.database());
        self.innermost().rows = Some(rows);
        Ok(())
    }

    /// Works out how rows of these columns go into a loop's variables.
    pub(super) fn targets(
        &mut self,
        iteration: &Iteration,
        columns: Rc<[Column]>,
    ) -> Result<Box<Rows<'a>>> {
        let are_elements = matches!(iteration, Iteration::Elements(_));
        let (stores, unset) = match iteration {
            Iteration::Rows(query)
                if let Some(stores) = self.function().earlier_stores.get(&query.0)
                    && self.function().received[&query.0] == columns =>
            {
                (stores.clone(), None)
            }
            Iteration::Rows(query) | Iteration::Elements(query) => {
                let unit = self.unit(self.function(), *query)?;
                if *unit.columns != *columns {
                    return Err(columns_have_changed());
                }
                (unit.stores.clone(), unit.unset.clone().filter(|_| are_elements))
            }
            Iteration::Dynamic { into, .. } => (self.stores(*into, &columns)?, None),
            _ => unreachable!("it reads no rows"),
        };
        let are_of_cursor =
            matches!(iteration, Iteration::Dynamic { source: Source::Query(_), .. });
        let (mark, portal) = (self.mark(), None);
        Ok(Box::new(Rows { mark, portal, columns, stores, unset, are_elements, are_of_cursor }))
    }

    pub(super) async fn next_row(&mut self, end: shardline_planner::code::Label) -> Flow<()> {
        breathe!(self.run, ROWS_A_ROUND);
        let Loop { progress, rows } = self.innermost();
        let (rounds, mut rows) = (progress.rounds, rows.take().expect("it reads rows"));
        let prefetch = self.prefetch(&rows, rounds);
        let row = match &mut rows.portal {
            Some(portal) => portal.fetch(prefetch).await?,
            None => self.innermost().progress.held.as_mut().and_then(|held| {
                held.next += 1;
                held.rows.get(held.next - 1).cloned()
            }),
        };
        let Some(mut row) = row else {
            if rounds == 0 && !rows.are_elements {
                Box::pin(self.store_missing(&rows.stores, rows.columns.len())).await?;
            }
            self.call.position = end.position();
            return Ok(());
        };
        if let Some(then) = self.innermost().progress.database.clone()
            && let now = self.run.database()
            && !Rc::ptr_eq(&then, &now)
        {
            let (before, after, context) = (&then.schema, &now.schema, &self.run.context());
            let migration = Migration { before, after, context };
            if self.filled_type(&rows).is_some_and(|id| migration.moves_fields_of(id)) {
                return Err(columns_have_changed().into());
            }
            row = migration.row(&row, &rows.columns);
        }
        match rows.unset.as_ref().filter(|_| row.last().and_then(Value::as_bool) == Some(true)) {
            Some((slot, unset)) => {
                self.check_nullable(*slot)?;
                self.frame.set(*slot, unset.clone());
            }
            None => self.store(&rows.stores, &row).await?,
        }
        let innermost = self.innermost();
        (innermost.rows, innermost.progress.rounds) = (Some(rows), rounds + 1);
        self.call.position += 1;
        Ok(())
    }

    /// As in PostgreSQL, a loop's query runs to its end before its transaction does.
    pub(super) async fn hold_rows(&mut self) -> Flow<()> {
        for depth in (0..self.rare().controls.len()).rev() {
            let Control::Loop(open) = &mut self.rare().controls[depth] else { continue };
            let Some(rows) = open.rows.take() else { continue };
            let (prefetch, mut rest) = (self.prefetch(&rows, 1), Buffer::default());
            let Rows { portal: Some(mut portal), mark, columns, .. } = *rows else { continue };
            while let Some(row) = portal.fetch(prefetch).await? {
                rest.push(row);
            }
            if let Control::Loop(open) = &mut self.rare().controls[depth] {
                let rows = rest.into_rows().collect();
                open.progress.held = Some(HeldRows { mark, columns, rows, next: 0 });
            }
        }
        Ok(())
    }

    fn may_commit(&self) -> bool {
        !self.is_atomic && self.callers.is_empty()
    }

    /// How many rows PostgreSQL reads ahead for a loop: none from a cursor, or where it might commit.
    fn prefetch(&self, rows: &Rows, rounds: i64) -> usize {
        // Only the session knows. That is worth a trip to its node if rows may be left out.
        let rechecks = rows.portal.as_ref().is_some_and(|portal| portal.rechecks);
        let is_presumed_alone = self.run.here.is_some() && !rechecks;
        let is_top_level = || self.run.backend().is_ok_and(|it| it.procedure.is_top_level.get());
        match rounds {
            _ if rows.are_of_cursor || rows.portal.is_none() => 1,
            _ if self.may_commit() && (is_presumed_alone || is_top_level()) => 1,
            0 => 10,
            _ => 50,
        }
    }
}
