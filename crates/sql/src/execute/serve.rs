//! Where a job comes in and its answer goes out.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::mem::{replace, take};
use std::pin::pin;
use std::rc::Rc;

use rustc_hash::FxBuildHasher;
use shardline_fiber::{afford, guard, guard_future, step};
use shardline_transaction::{Abort, Halt, Shows, Txn};
use shardline_value::{Encoding, Result, SqlError, Value, row};
use smallvec::SmallVec;

use super::machine::{Calls, put_copy};
use super::remote::RemoteState;
use super::remote::access::Answer;
use super::session::SessionState;
use super::validate::SchemaView;
use super::write::WriteState;
use super::{Bulk, Flow, Row, Run, Stop};
use crate::bind::{Binder, Planned, without_domains};
use crate::cache::CompiledPiece;
use crate::catalog::Definer;
use crate::feed::Order;
use crate::job::{self, CopyPiece, Header, Job, Step};
use crate::parse::lexer::Lexer;
use crate::reply::ReplyWriter;
use crate::{
    Backfill, Notice, Outcome, Reply, Sequences, Severity, SqlEngine, Tag, Unfetched, bail, ddl,
    error,
};

/// The most memory that the rows of a reply may take, if it is to travel between nodes.
const LARGEST_REPLY_BYTES: usize = 32 << 20;

/// What the statements of a job are told of their script, and what they leave for its reply.
#[derive(Default)]
pub struct ScriptState {
    /// Whether its statement is alone in its transaction, and its sender would do a `backfill`.
    may_leave_backfill: Cell<bool>,
    backfill: Cell<Option<Backfill>>,
    /// Whether a timeout that is set now would be for later statements, and is not
    /// [foreseen](SqlEngine::foresee) by the connection.
    times_rest: Cell<bool>,
    /// Whether it is a whole transaction that is expected to write nothing.
    only_reads: Cell<bool>,
    /// See [`crate::job::Header::open_statement`].
    open_statement: Cell<Option<u32>>,
    notices: RefCell<Vec<Notice>>,
}

impl ScriptState {
    /// Only the first to ask can be alone in its transaction.
    pub fn take_right_to_backfill(&self) -> bool {
        self.may_leave_backfill.take()
    }

    pub fn leave_backfill(&self, backfill: Backfill) {
        self.backfill.set(Some(backfill));
    }

    pub(super) fn times_rest(&self) -> bool {
        self.times_rest.get()
    }

    pub(super) fn only_reads(&self) -> bool {
        self.only_reads.get()
    }

    pub(super) fn open_statement(&self) -> Option<u32> {
        self.open_statement.get()
    }

    pub(super) fn count_notices(&self) -> usize {
        self.notices.borrow().len()
    }

    pub(super) fn truncate_notices(&self, count: usize) {
        self.notices.borrow_mut().truncate(count);
    }
}

pub async fn run_job(engine: SqlEngine, txn: Txn, bytes: Vec<u8>) -> Result<Vec<u8>, Halt> {
    let version = txn.cluster_version();
    let fail = |error: SqlError| Reply::from(error).to_halt(version);
    let (header, job): (Header, Job) = job::decode(&bytes).map_err(fail)?;
    let is_coordinator = matches!(job, Job::Script { .. });
    let current = engine.settings(header.settings).map_err(fail)?;
    txn.set_command(header.command);
    txn.set_lock_timeout(current.lock_timeout);
    txn.set_nowait(header.is_nowait);
    let database = engine.database(&txn.catalog(), current.database).map_err(fail)?;
    let pid = if let Job::Script { pid, .. } = job { pid } else { 0 };
    let backend = txn.here().is_none().then(|| engine.sessions()?.find(pid)).flatten();
    let run = Run {
        here: txn.here(),
        modes: header.modes,
        map: txn.partition_map(),
        session: SessionState::new(pid, backend, header.context.into_owned(), current),
        script: ScriptState {
            may_leave_backfill: Cell::new(matches!(
                job,
                Job::Script { may_leave_backfill: true, .. }
            )),
            open_statement: Cell::new(header.open_statement),
            ..Default::default()
        },
        view: SchemaView::new(database, header.acting),
        pacing: Default::default(),
        reads: Default::default(),
        writes: WriteState::new(Order(header.order.unwrap_or_default(), 0)),
        remote: RemoteState::new(is_coordinator),
        events: Default::default(),
        calls: Calls::new(is_coordinator),
        cursors: Default::default(),
        draws: Default::default(),
        is_coordinator,
        txn,
        engine,
    };
    let halt = |stop| match stop {
        Stop::Error(error) => fail(error),
        Stop::Abort(abort) => Halt::Abort(abort),
    };
    if run.may_have_old_rights() {
        Box::pin(run.follow_rights()).await.map_err(halt)?;
    }
    if matches!(
        job,
        Job::Piece { .. } | Job::NamedPiece { .. } | Job::Call { .. } | Job::Accesses { .. }
    ) {
        run.check_room_to_hold(run.txn.bytes_held_by_big_transactions()).map_err(fail)?;
    }
    let has_events = !matches!(job, Job::Accesses { .. });
    let answer = match job {
        Job::Script { steps, is_only_step: false, commits: false, .. }
            if steps.is_empty() && run.here.is_none() =>
        {
            Box::pin(run.validate_in_turn()).await.map_err(halt)?;
            return Ok(job::encode(&Reply::default()));
        }
        Job::Script { steps, sequences, is_only_step, commits, .. } => {
            if run.session.backend().is_some_and(|backend| !backend.restart_step()) {
                let message = "could not run the statement again, since it has released a lock";
                return Err(fail(error!(SERIALIZATION_FAILURE, "{message}")));
            }
            run.session.backend().iter().for_each(|backend| backend.note_attempt(run.txn.name()));
            run.txn.set_label(run.session.pid());
            let reply = run.script(steps, &sequences, is_only_step, commits).await;
            if let (Err(Halt::Abort(why)), Some(backend)) = (&reply, run.session.backend())
                && *why != Abort::StaleCatalog
            {
                // It may now wait for another transaction, which may want this step's locks.
                backend.restart_step();
                backend.release_unused();
            }
            if reply.is_ok() {
                run.wait_for_outbox().await.map_err(halt)?;
            }
            return reply;
        }
        Job::Session(operation) => Box::pin(operation.run(&run.txn)).await,
        Job::Feed(operation) => Box::pin(operation.run(&run.txn)).await,
        Job::Piece { piece, ref values, must_find_one } => {
            let piece = run.view.unscoped().piece(piece).map_err(fail)?;
            run.piece(piece, values, must_find_one, header.is_assumed).await
        }
        Job::NamedPiece { digest, piece, ref values, must_find_one } => {
            let bytes = || run.engine.piece_named(digest, piece);
            let piece = run.view.unscoped().named_piece(digest, bytes).map_err(fail)?;
            run.piece(piece, values, must_find_one, header.is_assumed).await
        }
        Job::Call { function, arguments } => {
            Box::pin(run.call(function, arguments, true)).await.map(|result| job::encode(&result))
        }
        Job::Accesses { accesses } => match Box::pin(run.access_here(accesses)).await {
            Ok(answers) if header.is_assumed && answers.contains(&Answer::Failed) => {
                Err(misjudged())
            }
            Ok(_) if header.is_assumed => Ok(Vec::new()),
            answers => answers.map(|answers| job::encode(&answers)),
        },
    };
    let answer = match answer {
        Ok(reply) => run.wait_for_outbox().await.map(|()| reply),
        failed => failed,
    };
    let answer = answer.and_then(|mut reply| {
        let mut events = run.events.take_queue();
        events.extend(run.take_deferred());
        if header.is_assumed && !events.is_empty() {
            return Err(misjudged());
        } else if has_events {
            Run::append_events(&events, &mut reply);
        }
        Ok(reply)
    });
    answer.map_err(halt)
}

/// About how many bytes the rows of a reply take once they have been sent. Until then they may share
/// their values, and so take far less.
struct ReplySize {
    bytes: usize,
    limit: usize,
    /// How many rows of the statement at hand are wanted so far, if not all.
    asked: Option<usize>,
    /// What it has left for the others.
    unfetched: Unfetched,
}

impl ReplySize {
    fn up_to(limit: usize) -> ReplySize {
        ReplySize { bytes: 0, limit, asked: None, unfetched: Unfetched::default() }
    }

    fn add(&mut self, row: &[Value]) -> Result<()> {
        let bytes =
            size_of::<Row>() + size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>();
        step(bytes);
        let total = self.bytes + bytes;
        // Asking is a system call, so it is done once a mebibyte.
        if total <= self.limit && total >> 20 > self.bytes >> 20 {
            afford(total);
        }
        self.bytes = total;
        if self.is_exceeded() {
            bail!(PROGRAM_LIMIT_EXCEEDED, "the reply is too big to travel");
        }
        Ok(())
    }

    fn is_exceeded(&self) -> bool {
        self.bytes > self.limit
    }
}

/// No client sees this, since it makes the transaction run again.
fn misjudged() -> Stop {
    SqlError::internal("deferred work did not go as assumed").into()
}

fn needs_gateway() -> Halt {
    Halt::Error(job::encode(&Reply { needs_gateway: true, ..Reply::default() }))
}

impl Run {
    async fn piece(
        &self,
        compiled: CompiledPiece,
        values: &[Value],
        must_find_one: bool,
        is_assumed: bool,
    ) -> Flow<Vec<u8>> {
        let (piece, code) = &*compiled;
        let settled = self.admit(code.as_ref(), &piece.needs)?;
        let mut variables = code.as_ref().map_or(Vec::new(), |it| self.engine.pool().registers(it));
        for (slot, value) in piece.variables.iter().zip(values) {
            if variables.len() <= slot.0 {
                variables.resize(slot.0 + 1, Value::Null);
            }
            put_copy(&mut variables[slot.0], value);
        }
        let (mut rows, mut count) = (Vec::new(), 0);
        let mut append = |values: &[Value]| {
            count += 1;
            if is_assumed {
                return Ok(true);
            }
            job::make_room(&mut rows, 1 << 20);
            let before = rows.len();
            let values = if values.is_empty() { &[Value::Null] } else { values };
            values.iter().for_each(|value| row::push(value, &mut rows));
            step(rows.len() - before);
            Ok(true)
        };
        if let Some(code) = code {
            self.run_code((code, &piece.plan), settled, variables, &mut append).await?;
        } else {
            self.stream(&self.frame(variables), &piece.plan, &mut append).await?;
        }
        if must_find_one && count != 1 { Err(misjudged()) } else { Ok(rows) }
    }

    async fn script(
        &self,
        steps: SmallVec<[Step<'_>; 1]>,
        sequences: &Sequences,
        is_only_step: bool,
        commits: bool,
    ) -> Result<Vec<u8>, Halt> {
        let settings = self.settings();
        self.draws.last_numbers().0.extend(&sequences.0);
        let (mut reply, mut outcomes) = (Reply::default(), ReplyWriter::new());
        let travels = self.here.is_some();
        let mut size = ReplySize::up_to(if travels { LARGEST_REPLY_BYTES } else { usize::MAX });
        let is_whole = self.here.is_some() || is_only_step;
        self.txn.note_rights(self.view.unscoped().may_use_rows(self.session_role()));
        let mut first = match steps.first() {
            Some(Step::Statement { key, .. }) if is_whole => self.database().plan(key).ok(),
            _ => None,
        };
        self.settle_script(first.as_ref().and_then(|it| it.code.as_ref()));
        if is_whole {
            self.plan_reads(first.as_ref(), &steps)?;
        } else if self.modes.read_only && !self.modes.may_write_later {
            // It may be left open, and must hold up nobody.
            self.txn.require_snapshot()?;
        }
        if !is_whole {
            self.resume_deferred();
            Box::pin(self.validate_uses()).await.map_err(|stop| match stop {
                Stop::Error(error) => Reply::from(error).to_halt(self.txn.cluster_version()),
                Stop::Abort(abort) => abort.into(),
            })?;
        }
        let end = (is_whole || commits).then_some(None);
        let mut shown_under = SmallVec::<[_; 2]>::new();
        let (count, mut timeout) = (steps.len(), settings.statement_timeout);
        for (number, step) in steps.into_iter().map(Some).chain(end).enumerate() {
            let (is_end, earlier_bytes) = (step.is_none(), size.bytes);
            self.script.times_rest.set(number + 1 < count);
            let statement_key = match step {
                Some(Step::Statement { key, .. }) => Some(key),
                _ => None,
            };
            let outcome = match step {
                None if self.events.deferred().is_none() && !self.has_commit_actions() => {
                    break;
                }
                None => guard_future(Box::pin(self.finish_deferred()).as_mut())
                    .await
                    .unwrap_or_else(|failure| Err(Stop::Error(failure.into())))
                    .map(|()| outcome("COMMIT".into())),
                Some(Step::Statement { key, shape, values, piece }) => {
                    self.script
                        .open_statement
                        .set((!is_whole).then(|| FxBuildHasher.hash_one(key) as u32));
                    size.asked = self.session.backend().and_then(|it| it.rows_asked_of(number));
                    if let Some(backend) = self.session.backend() {
                        backend.procedure.begin_statement(number);
                    }
                    let statement = pin!(self.statement(
                        (key, first.take()),
                        shape,
                        values.into_owned(),
                        piece,
                        count == 1,
                        &mut size
                    ));
                    guard_future(statement)
                        .await
                        .unwrap_or_else(|failure| Err(Stop::Error(failure.into())))
                }
                Some(Step::Refused(key)) => {
                    self.script.open_statement.set(Some(FxBuildHasher.hash_one(key) as u32));
                    // Whatever keeps it from being planned has been told to the client.
                    _ = guard(|| self.note_refusal(key));
                    Ok(outcome("".into()))
                }
                Some(Step::Backfill(work)) => {
                    let mut work = Box::pin(work.0.run(self, work.1));
                    guard_future(work.as_mut())
                        .await
                        .unwrap_or_else(|failure| Err(Stop::Error(failure.into())))
                }
                Some(Step::Expiry(work)) => guard_future(Box::pin(work.run(self)).as_mut())
                    .await
                    .unwrap_or_else(|failure| Err(Stop::Error(failure.into()))),
            };
            let outcome = match settings.encoding {
                Encoding::Utf8 => outcome,
                other => {
                    outcome.and_then(|it| Ok(other.check(it.rows.iter().flatten()).map(|()| it)?))
                }
            };
            match outcome {
                Ok(_) | Err(Stop::Error(_))
                    if size.is_exceeded() || self.session.needs_gateway() =>
                {
                    return Err(needs_gateway());
                }
                Ok(_) if is_end => reply.notices = self.script.notices.take(),
                Ok(mut outcome) => {
                    if let (Some(_), Some(backend)) = (size.asked.take(), self.session.backend()) {
                        let left = take(&mut size.unfetched);
                        backend.reply.borrow_mut().unfetched.insert(number, left);
                    }
                    if !outcome.rows.is_empty() {
                        shown_under.push((number, self.settings()));
                    }
                    outcome.notices = self.script.notices.take();
                    outcomes.push(&outcome, size.bytes - earlier_bytes);
                    self.engine.pool().keep_result(outcome.rows);
                    let now = self.session.assigned().current.statement_timeout;
                    if replace(&mut timeout, now) != now && number + 1 < count {
                        let time = now.map(|each| each * (count - number - 1) as u32);
                        match self.session.backend() {
                            Some(backend) => backend.limit_rest(number + 1, time),
                            None if travels && self.script.times_rest() => {
                                return Err(needs_gateway());
                            }
                            None => {}
                        }
                    }
                }
                Err(Stop::Abort(abort)) => return Err(abort.into()),
                Err(Stop::Error(error)) => {
                    // A plan that has failed is noted more exactly.
                    if statement_key.is_none_or(|key| self.database().plan(key).is_ok()) {
                        self.rely_on_error(&error, None);
                    }
                    let error = self.database().schema.about_domain(error);
                    (reply.error, reply.notices) = (Some(error), self.script.notices.take());
                    break;
                }
            }
        }
        if let Some(backend) = self.session.backend().filter(|_| reply.error.is_none()) {
            backend.undo_locks_if_lost();
        }
        shown_under.retain(|(_, then)| !then.writes_values_as(&self.settings()));
        match self.session.backend() {
            Some(backend) => {
                backend.reply.borrow_mut().shown_under = shown_under.into_iter().collect()
            }
            None if travels && !shown_under.is_empty() => return Err(needs_gateway()),
            None => {}
        }
        if self.draws.are_unfinished()
            && let Err(Stop::Abort(abort)) =
                Box::pin(self.finish_draws(is_whole && reply.error.is_none())).await
        {
            return Err(abort.into());
        }
        self.txn.validate_searches().await?;
        let mut is_outdated = false;
        if !is_whole {
            self.note_relied_on(commits);
            if self.leaves_catalog_reads_to_commit() {
                // A bare write stays pipelined, and so is no proof that there has been no failover.
                let is_silent = outcomes.is_empty() && reply.error.is_none();
                let shows = !is_silent && !outcomes.only_acknowledges(&reply);
                is_outdated = match Box::pin(self.has_outlasted_catalog_reads(shows)).await {
                    Err(Stop::Abort(abort)) => return Err(abort.into()),
                    known => known.unwrap_or(true),
                };
                // That has it run again, and so validated.
                self.rely_on(is_outdated.then_some(Definer::Anything));
            }
        }
        reply.has_deferred_events =
            !is_whole && (self.suspend_deferred() || self.has_commit_actions());
        self.note_finality(true);
        reply.backfill = self.script.backfill.take();
        let bytes_of_outcomes = size.bytes;
        if !is_whole && reply.error.is_none() {
            reply.cursors = self.cursors.take_all();
            for cursor in &mut reply.cursors {
                cursor.columns = without_domains(&cursor.columns).into();
                cursor.choose_rows(|it| it.check_settings(&self.settings()).is_ok());
                cursor.unfetched.for_caller = None;
            }
            if let Some(backend) = self.session.backend() {
                let unfetched = reply.cursors.iter_mut().map(|cursor| take(&mut cursor.unfetched));
                backend.reply.borrow_mut().left_of_cursors = unfetched.collect();
            }
            // Only a reply that travels can be too big, and this one is a step's.
            reply.cursors.iter().flat_map(|it| &it.rows).for_each(|row| _ = size.add(row));
        }
        reply.sequences =
            Some(take(&mut *self.draws.last_numbers())).filter(|now| now != sequences);
        // After an error, they are still needed to write the rows that came before it.
        if !Rc::ptr_eq(&settings, &self.settings())
            && (reply.error.is_none() || outcomes.has_rows())
        {
            reply.assigned = Some(self.session.assigned().clone());
        }
        if self.here.is_none() && (is_outdated || !outcomes.only_acknowledges(&reply)) {
            self.txn.show_reads();
        }
        outcomes.finish(&reply, size.bytes - bytes_of_outcomes, self.txn.cluster_version())
    }

    /// Has a whole transaction that only reads use a snapshot: at once if it would lock every
    /// partition, and otherwise if it meets a writer.
    fn plan_reads(&self, mut first: Option<&Rc<Planned>>, steps: &[Step]) -> Result<(), Abort> {
        let mut is_wide = false;
        for step in steps {
            let Step::Statement { key, .. } = step else { return Ok(()) };
            let planned = first.take().cloned().or_else(|| self.database().plan(key).ok());
            let Some(planned) = planned else { return Ok(()) };
            if planned.footprint.writes && !self.modes.read_only
                || self.require(&planned.needs).is_err()
            {
                return Ok(());
            }
            is_wide |= planned.footprint.writes || planned.footprint.scatters;
        }
        self.script.only_reads.set(true);
        self.txn.expect_read_only();
        if is_wide { self.txn.require_snapshot() } else { Ok(()) }
    }

    async fn statement(
        &self,
        (key, known): (&[u8], Option<Rc<Planned>>),
        shape: Option<u32>,
        mut values: Vec<Value>,
        piece: Option<CopyPiece>,
        is_alone: bool,
        size: &mut ReplySize,
    ) -> Flow<Outcome> {
        let plan = || self.database().plan(key).inspect_err(|it| self.note_failed_plan(key, it));
        let mut planned = known.map_or_else(plan, Ok)?;
        // Its values may be refused before it runs.
        self.rely_on(planned.needs.iter().map(|&(object, _)| Definer::Object(object)));
        if shape.is_some() && planned.infers_parameters {
            // What Parse and Bind would do now. See `Prepared::uninferred`.
            values = planned.arguments(values, &self.context())?;
            values.truncate(planned.parameters.len());
            planned = self.database().plan_text(&planned.text, &planned.parameters)?;
        }
        self.script.times_rest.update(|it| it && planned.set_config_calls().is_none());
        // It may give way to other work just after its lock has been granted.
        if let Some(backend) = self.session.backend().filter(|_| is_alone && planned.only_locks()) {
            backend.undo_locks_if_lost();
        }
        // A function's statements are not alone.
        self.script.may_leave_backfill.update(|may| may && planned.plan.is_none());
        if shape.is_some_and(|shape| !planned.shape.matches(shape)) {
            if piece.is_some() {
                bail!(SERIALIZATION_FAILURE, "the table's columns have changed during the COPY");
            }
            return Err(SqlError::result_type_changed().into());
        }
        if let Some(checks) = &planned.domain_checks {
            let frame = self.frame(planned.arguments(values.clone(), &self.context())?);
            self.stream(&frame, checks, &mut |_: &[Value]| Ok(true)).await?;
        }
        if let Some(backend) = self.session.backend()
            && planned.footprint.writes
            && !self.modes.read_only
        {
            backend.note_write();
        }
        self.follow_locking_cursors()?;
        // A block's statements answer for themselves.
        if planned.plan.is_some() || Lexer::new(&planned.text).next().is_none_or(|it| !it.is("do"))
        {
            self.outdate_reads_ahead(planned.plan.as_ref());
        }
        if self.here.is_none() {
            self.txn.set_shows(match &planned.plan {
                _ if planned.tag.is_write() && planned.columns.is_none() => Shows::Acknowledgement,
                Some(_) if !planned.footprint.scatters => Shows::OwnReads,
                _ => Shows::Everything,
            });
        }
        if let Some(piece) = piece {
            self.plan_draws(&planned.footprint);
            return Box::pin(self.copy_in(&planned, values, piece)).await.map(outcome);
        }
        let may_call = matches!(planned.tag, Tag::Other(_));
        self.calls.begin_statement(may_call);
        let resumed = match self.session.backend().filter(|_| may_call) {
            Some(backend) => Box::pin(backend.procedure.resume(self)).await?,
            None => None,
        };
        let mut outcome = match resumed {
            None => self.execute_within(&planned, values, size.asked, Some(size)).await?,
            Some(_) if planned.plan.is_none() => outcome("DO".into()),
            Some(result) => {
                let rows = Vec::from_iter(result.as_array().map(<[_]>::to_vec));
                Outcome { rows, ..outcome(planned.tag.clone()) }
            }
        };
        outcome.columns = planned.columns.clone().filter(|_| shape.is_none());
        Ok(outcome)
    }

    /// Runs a statement in a frame of its own.
    pub async fn execute(&self, planned: &Planned, values: Vec<Value>) -> Flow<Outcome> {
        self.execute_within(planned, values, None, None).await
    }

    /// The same, perhaps for a function's cursor. See [`Run::open_cursor`].
    pub async fn execute_ahead(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        is_cursor: bool,
    ) -> Flow<(Outcome, Unfetched)> {
        let asked = is_cursor.then_some(0);
        let mut size = ReplySize::up_to(usize::MAX);
        let outcome = self.execute_within(planned, values, asked, asked.map(|_| &mut size)).await?;
        Ok((outcome, size.unfetched))
    }

    async fn execute_within(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        asked: Option<usize>,
        mut size: Option<&mut ReplySize>,
    ) -> Flow<Outcome> {
        let settled = self.admit(planned.code.as_ref(), &planned.needs)?;
        self.note_uses(&planned.needs);
        self.plan_draws(&planned.footprint);
        let (Some(code), Some(plan), None) = (&planned.code, &planned.plan, asked) else {
            return Box::pin(self.execute_plan(planned, values, asked, size)).await;
        };
        let (mut registers, mut rows) = (self.engine.pool().registers(code), Vec::new());
        let mut arguments = planned.arguments(values, &self.context())?;
        registers[..arguments.len()].swap_with_slice(&mut arguments);
        let mut keep = |row: &[Value]| {
            if planned.columns.is_some() {
                size.as_mut().map_or(Ok(()), |size| size.add(row))?;
                rows = self.engine.pool().result(row);
            }
            Ok(true)
        };
        let count = self.run_code((code, plan), settled, registers, &mut keep).await?;
        Ok(Outcome { tag: planned.tag.with_count(count), columns: None, rows, notices: Vec::new() })
    }

    /// For a statement that has no code.
    async fn execute_plan(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        asked: Option<usize>,
        mut size: Option<&mut ReplySize>,
    ) -> Flow<Outcome> {
        let Some(plan) = &planned.plan else {
            let frame = self.frame(planned.arguments(values, &self.context())?);
            let environment =
                Binder::new(&self.database(), planned.parameters.clone()).environment();
            return Ok(outcome(ddl::run(self, &planned.text, Some((&environment, &frame))).await?));
        };
        let frame = self.frame(planned.arguments(values, &self.context())?);
        let plan = asked.and(planned.fetched.as_ref()).unwrap_or(plan);
        if planned.footprint.scatters {
            Box::pin(self.wait_before_scans(&frame, plan)).await?;
        }
        if planned.columns.is_none() {
            return Ok(outcome(planned.tag.with_count(self.perform(&frame, plan, true).await?)));
        }
        let (mut rows, is_clients) =
            (Bulk(Vec::new()), size.as_ref().is_some_and(|it| it.asked.is_some()));
        let mut keep = |row: &[Value]| {
            rows.push(row.to_vec());
            step(size_of_val(row));
            size.as_mut().map_or(Ok(()), |size| size.add(row)).map(|()| true)
        };
        match asked {
            Some(asked) if is_clients && !plan.writes_anywhere() => {
                let mut left =
                    Box::pin(self.fetch(&frame, (planned, plan), asked, &mut keep)).await?;
                if asked == 0 {
                    left.tables =
                        super::cursor::open_cursors::CursorTables::of(&self.database(), plan);
                }
                if let Some(size) = size {
                    size.unfetched = left;
                }
            }
            Some(_) => {
                let left =
                    Box::pin(self.open_cursor(&frame, plan, planned.free_slot, &mut keep)).await?;
                if let Some(size) = size {
                    size.unfetched = left;
                }
            }
            None => _ = self.stream(&frame, plan, &mut keep).await?,
        }
        Ok(Outcome {
            tag: planned.tag.with_count(rows.len() as u64),
            columns: None,
            rows: rows.take(),
            notices: Vec::new(),
        })
    }

    pub fn notify(&self, severity: Severity, report: SqlError) -> Result<()> {
        self.script.notices.borrow_mut().push(Notice { severity, report });
        Ok(())
    }

    /// Whether its statement is one of an open transaction's.
    pub fn is_in_block(&self) -> bool {
        self.script.open_statement().is_some()
    }
}

fn outcome(tag: Tag) -> Outcome {
    Outcome { tag, columns: None, rows: Vec::new(), notices: Vec::new() }
}
