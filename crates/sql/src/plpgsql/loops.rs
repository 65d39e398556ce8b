//! Runs loops.

use shardline_value::Value;

use super::commit::{HeldRows, Place, Progress};
use super::dynamic::has_no_rows;
use super::interpreter::{Interpreter, Next, ROWS_A_STATEMENT};
use super::program::{FragmentId, Iteration, Source, Statement};
use crate::execute::{Buffer, Flow, breathe};
use crate::{bail, error};

impl Interpreter<'_> {
    pub(super) async fn repeat<'a>(
        &'a self,
        own_label: &Option<String>,
        iteration: &Iteration,
        body: &'a [Statement],
    ) -> Flow<Next<'a>> {
        let function = self.current()?;
        let (mut progress, mut is_resuming) = match self.path.borrow_mut().pop() {
            Some(Place::Loop(progress)) => (progress, true),
            _ => (Progress::default(), false),
        };
        let (dynamic, received);
        let (mut portal, mut columns, mut stores) = (None, &[][..], &[][..]);
        let mut unset = None;
        match iteration {
            Iteration::Rows(query) | Iteration::Elements(query) => {
                let (unit, plan) = self.planned(&function, *query)?;
                (columns, stores) = (&unit.columns, &unit.stores);
                unset = unit.unset.as_ref().filter(|_| matches!(iteration, Iteration::Elements(_)));
                match &progress.held {
                    None => {
                        portal =
                            Some(self.run.open_portal(self.frame, plan, &function.footprint).await?)
                    }
                    Some(held) if *held.columns == *columns => {}
                    Some(_) => {
                        let error =
                            error!(OBJECT_IN_USE, "the columns of a loop's query have changed");
                        return Err(error.unlike_postgresql().into());
                    }
                }
            }
            Iteration::Dynamic { cursor, source, into } => {
                let name = cursor.filter(|_| !is_resuming).map(|it| self.frame.get(it));
                if let Some(name) = name.as_ref().and_then(Value::as_str)
                    && (self.run.session_has_cursor(name)
                        || self.run.cursors.open().get(name).is_ok())
                {
                    bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already in use");
                }
                let given = match (&progress.held, source) {
                    (Some(held), _) => held.columns.clone(),
                    (None, Source::Query(query)) => {
                        let (unit, plan) = self.planned(&function, *query)?;
                        portal = Some(
                            self.run.open_portal(self.frame, plan, &function.footprint).await?,
                        );
                        unit.columns[..].into()
                    }
                    (None, Source::Text { text, arguments }) => {
                        dynamic = self.loop_query(*text, arguments).await?;
                        let (Some(plan), Some(given)) =
                            (&dynamic.0.plan, &dynamic.0.declared_columns)
                        else {
                            return Err(has_no_rows().into());
                        };
                        self.run.plan_draws(&dynamic.0.footprint);
                        let plan = dynamic.0.fetched.as_ref().unwrap_or(plan);
                        portal = Some(
                            self.run.open_portal(&dynamic.1, plan, &function.footprint).await?,
                        );
                        given.clone()
                    }
                };
                received = (self.stores(*into, &given)?, given);
                (stores, columns) = (&received.0, &received.1);
            }
            Iteration::Range { from, to, step, is_reversed, .. } if !is_resuming => {
                progress.range = self.range([*from, *to, *step], *is_reversed).await?;
            }
            Iteration::Range { .. } | Iteration::Forever | Iteration::While(_) => {}
        }
        let rechecks = portal.as_ref().is_some_and(|portal| portal.rechecks);
        if rechecks && !self.is_atomic {
            self.run.go_to_session()?;
        }
        let prefetch = |rounds| self.prefetch(iteration, rounds, rechecks);
        let next = loop {
            breathe!(self.run, ROWS_A_STATEMENT);
            let Progress { rounds, range: (first, last, step), .. } = progress;
            match iteration {
                _ if is_resuming => {}
                Iteration::Forever => {}
                Iteration::While(condition)
                    if self.value(*condition).await?.as_bool() == Some(true) => {}
                Iteration::Range { counter, .. }
                    if (last - first - rounds * step) * step.signum() >= 0 =>
                {
                    self.frame.set(*counter, Value::Int(first + rounds * step));
                }
                Iteration::Rows(_) | Iteration::Elements(_) | Iteration::Dynamic { .. } => {
                    let row = match &mut portal {
                        Some(portal) => portal.fetch(prefetch(rounds)).await?,
                        None => progress.held.as_mut().and_then(|held| {
                            held.next += 1;
                            held.rows.get(held.next - 1).cloned()
                        }),
                    };
                    let Some(row) = row else {
                        if rounds == 0 && !matches!(iteration, Iteration::Elements(_)) {
                            Box::pin(self.store_missing(stores, columns.len())).await?;
                        }
                        break Next::Onward;
                    };
                    match unset.filter(|_| row.last().and_then(Value::as_bool) == Some(true)) {
                        Some((slot, unset)) => self.assign(*slot, unset.clone(), true)?,
                        None => self.store(stores, &row).await?,
                    }
                }
                Iteration::While(_) | Iteration::Range { .. } => break Next::Onward,
            }
            progress.rounds += i64::from(!std::mem::take(&mut is_resuming));
            match self.statements(body).await? {
                Next::Onward => {}
                Next::Exit { label, continues } if label.is_none() || label == own_label => {
                    if !continues {
                        break Next::Onward;
                    }
                }
                suspension @ Next::Suspend { .. } => {
                    // As in PostgreSQL, the query runs to its end before its transaction does.
                    if let Some(mut portal) = portal {
                        let mut rest = Buffer::default();
                        while let Some(row) = portal.fetch(prefetch(1)).await? {
                            rest.push(row);
                        }
                        let rows = rest.into_rows().collect();
                        progress.held = Some(HeldRows { columns: columns.into(), rows, next: 0 });
                    }
                    self.path.borrow_mut().push(Place::Loop(progress));
                    return Ok(suspension);
                }
                elsewhere => break elsewhere,
            }
        };
        if let Some((found, _)) = self.program.counters
            && !matches!(iteration, Iteration::Forever | Iteration::While(_))
        {
            self.frame.set(found, (progress.rounds > 0).into());
        }
        Ok(next)
    }

    /// How many rows PostgreSQL reads ahead for a loop: none from a cursor, or where it might commit.
    fn prefetch(&self, iteration: &Iteration, rounds: i64, rechecks: bool) -> usize {
        // Only the session knows. That is worth a trip to its node if rows may be left out.
        let is_presumed_alone = self.run.txn.here().is_some() && !rechecks;
        let is_top_level = || self.run.backend().is_ok_and(|it| it.procedure.is_top_level.get());
        match rounds {
            _ if matches!(iteration, Iteration::Dynamic { source: Source::Query(_), .. }) => 1,
            _ if !self.is_atomic && (is_presumed_alone || is_top_level()) => 1,
            0 => 10,
            _ => 50,
        }
    }

    /// The first value of a counter, its last, and its step.
    async fn range(&self, bounds: [FragmentId; 3], is_reversed: bool) -> Flow<(i64, i64, i64)> {
        let mut values = [0; 3];
        for ((value, bound), name) in
            values.iter_mut().zip(bounds).zip(["lower bound", "upper bound", "BY value"])
        {
            let null = || error!(NULL_VALUE_NOT_ALLOWED, "{name} of FOR loop cannot be null");
            *value = self.value(bound).await?.as_int().ok_or_else(null)?;
        }
        let [first, last, step] = values;
        if step <= 0 {
            bail!(INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
        }
        Ok((first, last, if is_reversed { -step } else { step }))
    }
}
