//! Pulling rows from a plan, so that a function runs only for the rows that somebody asks for.
//!
//! Operators push their rows, and a sink cannot wait. But a plan that is run through [`LazyRows`]
//! is suspended before each call of a function, if it has rows that have not been taken. So calls
//! happen in the same order as under PostgreSQL's executor, and rows without calls between them
//! still come in one batch.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Deref;
use std::rc::Rc;
use std::task::Poll;

use shardline_transaction::CommandId;
use shardline_value::Value;

use crate::execute::cursor::open_cursors::{CursorTables, refuse_locks_at_each_fetch};
use crate::execute::cursor::presumed::{expose_zoned_outputs, shows_zone, uses_zone_for_rows};
use crate::execute::cursor::recheck::Recheck;
use crate::execute::read::snapshot::Snapshot;
use crate::execute::{Boxed, Buffer, Flow, Frame, Row, Run, Sink};
use crate::plan::{Expr, Footprint, Generator, Op, Operator, Plan, Slot};
use crate::refuse;
use crate::settings::Settings;

/// The state of the innermost [`LazyRows`] that is being polled.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Demand {
    #[default]
    Unmet,
    Met,
    Suspended,
}

pub struct LazyRows<'a> {
    run: &'a Run,
    /// `None` once it has finished.
    producer: Option<Boxed<'a, bool>>,
    rows: Rc<RefCell<Buffer>>,
    command: CommandId,
    recheck: Option<Rc<Recheck>>,
}

impl LazyRows<'_> {
    /// The rows up to the next call of a function, or `None` at the end.
    pub async fn next(&mut self) -> Flow<Option<Buffer>> {
        let run = self.run;
        if let Some(producer) = &mut self.producer {
            run.await_demand().await;
            let is_finished = poll_fn(|cx| {
                let demand =
                    if self.rows.borrow().is_empty() { Demand::Unmet } else { Demand::Met };
                let outer = (run.pacing.demand.replace(demand), run.txn.command());
                // It may have been left in the middle of a function, which has a command of its own.
                run.txn.set_command(self.command);
                let outer_recheck = run.cursors.swap_recheck(self.recheck.take());
                let poll = producer.as_mut().poll(cx);
                self.recheck = run.cursors.swap_recheck(outer_recheck);
                self.command = run.txn.command();
                run.txn.set_command(outer.1);
                match run.pacing.demand.replace(outer.0) {
                    Demand::Suspended => Poll::Ready(Ok(false)),
                    _ => poll.map_ok(|_| true),
                }
            });
            if is_finished.await? {
                self.producer = None;
            }
        }
        Ok(Some(self.rows.take()).filter(|rows| !rows.is_empty()))
    }
}

/// The rows of a query that other statements run between, as those of a `FOR` loop.
#[derive(Default)]
pub struct Portal<'a> {
    rows: VecDeque<Row>,
    rest: Option<(LazyRows<'a>, Option<Snapshot<'a>>)>,
    /// A select list that goes by the time zone, and so is worked out at each fetch, with its inputs.
    zoned: Option<(&'a Run, Vec<Expr>, VecDeque<Row>)>,
    /// See [`Plan::rechecks`].
    pub rechecks: bool,
    premises: Option<Box<Premises<'a>>>,
}

/// What must still hold whenever PostgreSQL would go back to a loop's query for more rows, since those
/// have been worked out already.
struct Premises<'a> {
    run: &'a Run,
    /// Those of the opening, if the rows go by their time zone.
    settings: Option<Rc<Settings>>,
    tables: Option<Rc<RefCell<CursorTables>>>,
    /// How many more rows PostgreSQL would have at hand.
    at_hand: usize,
}

impl Premises<'_> {
    fn check(&mut self, prefetch: usize) -> Flow<()> {
        if self.at_hand == 0 {
            if self.settings.as_ref().is_some_and(|it| self.run.has_other_zone_than(it)) {
                refuse!("going on with a loop in another time zone, if its query depends on that,");
            }
            self.tables.iter().try_for_each(|it| it.borrow_mut().start())?;
            self.at_hand = prefetch;
        }
        self.at_hand -= 1;
        Ok(())
    }
}

impl Portal<'_> {
    /// If no row is at hand, it first works out as many as `prefetch`.
    pub async fn fetch(&mut self, prefetch: usize) -> Flow<Option<Row>> {
        self.premises.iter_mut().try_for_each(|it| it.check(prefetch))?;
        let wanted = if self.rows.is_empty() { prefetch } else { 0 };
        if let Some((run, outputs, inputs)) = &mut self.zoned {
            let frame = run.frame(Vec::new());
            for input in inputs.drain(..wanted.min(inputs.len())) {
                self.rows.push_back(run.evaluate_all(&frame, outputs, &input).await?);
            }
        }
        while self.rows.len() < wanted
            && let Some((rest, _)) = &mut self.rest
            && let Some(rows) = rest.next().await?
        {
            self.rows.extend(rows.into_rows());
        }
        Ok(self.rows.pop_front())
    }
}

/// A query of `WITH`, which runs once and only as far as its readers ask.
struct CommonTable<'a> {
    slot: Slot,
    /// Taken while it is being advanced.
    source: RefCell<Option<LazyRows<'a>>>,
    batches: RefCell<Vec<Rc<Buffer>>>,
    outer: Option<&'a dyn CommonTables>,
}

/// The queries of `WITH` that a frame can read.
pub(crate) trait CommonTables {
    fn batch(&self, slot: Slot, number: usize) -> Boxed<'_, Option<Rc<Buffer>>>;
}

impl CommonTables for CommonTable<'_> {
    fn batch(&self, slot: Slot, number: usize) -> Boxed<'_, Option<Rc<Buffer>>> {
        if let Some(outer) = self.outer.filter(|_| slot != self.slot) {
            return outer.batch(slot, number);
        }
        Box::pin(async move {
            if number == self.batches.borrow().len()
                && let Some(mut source) = self.source.take()
                && let Some(rows) = source.next().await?
            {
                self.batches.borrow_mut().push(Rc::new(rows));
                self.source.replace(Some(source));
            }
            Ok(self.batches.borrow().get(number).cloned())
        })
    }
}

/// Whether it has a sort, or anything else that takes all its input before it gives a row.
fn takes_all(plan: &Plan) -> bool {
    plan.contains(&|it| match &it.operator {
        Operator::Order(order) => !order.keys.is_empty(),
        other => matches!(other, Operator::Aggregate(_) | Operator::Distinct(_)),
    })
}

/// Whether PostgreSQL asks for the role or a setting as each row is fetched. If the plan [`takes_all`],
/// it has asked for them by the first fetch.
fn shows_settings(plan: &Plan) -> bool {
    let asks = |it: &Expr| matches!(it, Expr::Apply(Op::Builtin(it), _) if it.follows_set());
    let shows = |it: &Plan| matches!(&it.operator, Operator::Project(exprs) if exprs.iter().any(|it| it.contains(&asks)));
    plan.contains(&shows) && !takes_all(plan)
}

impl Run {
    /// The plan sees the variables as they are now.
    pub fn lazy_rows<'a>(
        &'a self,
        frame: &Frame<'a>,
        plan: impl Deref<Target = Plan> + 'a,
    ) -> LazyRows<'a> {
        let (frame, rows) = (frame.fork(), Rc::<RefCell<Buffer>>::default());
        let kept = rows.clone();
        let producer = Box::pin(async move {
            let plan = &*plan;
            let mut keep = |row: &[Value]| {
                self.pacing.demand.set(Demand::Met);
                kept.borrow_mut().keep(row)
            };
            match &plan.operator {
                Operator::Expand(generator @ Generator::Series(_), arguments)
                    if !self.is_catalog_read(&frame, plan) =>
                {
                    let call = (*generator, &arguments[..]);
                    Box::pin(self.expand(&frame, plan, call, true, &mut keep)).await
                }
                _ => self.stream(&frame, plan, &mut keep).await,
            }
        });
        let (command, recheck) = (self.txn.command(), self.cursors.recheck());
        LazyRows { run: self, producer: Some(producer), rows, command, recheck }
    }

    /// A query that calls functions is run as its rows are fetched, and any other at once.
    /// `reader` is the footprint of the function that fetches them.
    pub async fn open_portal<'a>(
        &'a self,
        frame: &Frame<'a>,
        owner: impl Deref<Target = Plan> + 'a,
        reader: &Footprint,
    ) -> Flow<Portal<'a>> {
        let plan = &*owner;
        refuse_locks_at_each_fetch(plan)?;
        let may_change_zone = reader.changes_settings || reader.may_change_settings;
        // PostgreSQL too runs a write to its end.
        let premises_of = |plan: &Plan, waits| {
            let uses_zone = may_change_zone
                && !takes_all(plan)
                && uses_zone_for_rows(&self.database(), plan, waits);
            let (settings, tables) = (uses_zone.then(|| self.settings()), self.watch_loop(plan));
            ((uses_zone || tables.is_some()) && !plan.writes_anywhere())
                .then(|| Box::new(Premises { run: self, settings, tables, at_hand: 0 }))
        };
        if plan.is_repeatable() && !shows_settings(plan) || plan.writes_anywhere() {
            if may_change_zone
                && !plan.writes_anywhere()
                && shows_zone(&self.database(), plan)
                && let mut wider = plan.clone()
                && let Some(outputs) = expose_zoned_outputs(&self.database(), &mut wider)
            {
                let inputs = Box::pin(self.collect(frame, &wider)).await?.into_rows().collect();
                let zoned = Some((self, outputs, inputs));
                return Ok(Portal {
                    zoned,
                    premises: premises_of(&wider, false),
                    ..Portal::default()
                });
            }
            let rows = self.collect(frame, plan).await?.into_rows().collect();
            return Ok(Portal { rows, premises: premises_of(plan, false), ..Portal::default() });
        }
        let (recheck, premises) = (self.open_recheck(plan)?, premises_of(plan, true));
        let (snapshot, rechecks) = (self.take_snapshot()?, recheck.is_some());
        let rows = LazyRows { recheck, ..self.lazy_rows(frame, owner) };
        if snapshot.is_some() {
            self.txn.set_command(rows.command.without_snapshot());
        }
        Ok(Portal { rest: Some((rows, snapshot)), rechecks, premises, ..Portal::default() })
    }

    /// Whether [`Run::await_demand`] would not wait.
    #[inline]
    pub(crate) fn is_in_demand(&self) -> bool {
        self.pacing.demand.get() == Demand::Unmet
    }

    /// Comes before any effect: waits until the rows that have been made so far have been used.
    pub(crate) async fn await_demand(&self) {
        poll_fn(|_| match self.pacing.demand.get() {
            Demand::Unmet => Poll::Ready(()),
            Demand::Met | Demand::Suspended => {
                self.pacing.demand.set(Demand::Suspended);
                Poll::Pending
            }
        })
        .await
    }

    /// Passes on what `step` makes of each row of the input, if anything.
    pub(super) async fn map_rows(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        sink: Sink<'_>,
        step: impl AsyncFn(Row) -> Flow<Option<Row>>,
    ) -> Flow<bool> {
        let mut input = self.lazy_rows(frame, input);
        while let Some(rows) = input.next().await? {
            for row in self.draws.batch(rows.len(), rows.into_rows()) {
                if let Some(row) = step(row).await?
                    && !sink(&row)?
                {
                    return Ok(false);
                }
                crate::execute::breathe!(self);
            }
        }
        Ok(true)
    }

    /// As in PostgreSQL, a write in `WITH` that nobody has read to its end is finished last.
    pub(crate) async fn with(
        &self,
        frame: &Frame<'_>,
        slot: Slot,
        inputs: &[Plan],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let source = RefCell::new(Some(self.lazy_rows(frame, &inputs[0])));
        let table =
            CommonTable { slot, source, batches: RefCell::default(), outer: frame.common_tables };
        let mut inner = frame.fork();
        inner.common_tables = Some(&table);
        let wants_more = self.stream(&inner, &inputs[1], sink).await?;
        if let Some(mut rest) = table.source.take().filter(|_| inputs[0].writes()) {
            while rest.next().await?.is_some() {}
        }
        Ok(wants_more)
    }

    pub(super) async fn read_common_table(
        &self,
        frame: &Frame<'_>,
        slot: Slot,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let Some(tables) = frame.common_tables else { return Ok(true) };
        for number in 0.. {
            // Waiting here keeps a suspended reader from holding the table.
            self.await_demand().await;
            let Some(rows) = tables.batch(slot, number).await? else { break };
            if !self.emit(&rows, sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
