//! Runs a client's statements in turn, and makes their reply.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::hash::BuildHasher;
use std::mem::{replace, take};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use shardline_fiber::guard;
use shardline_transaction::{Abort, Halt, LARGEST_SAVED_REPLY, Shows};
use shardline_value::{Column, Encoding, Result, SqlError, Value};

use super::machine::Machine;
use super::serve::halt;
use super::statement::ReplySize;
use super::{Bulk, Flow, Run, Stop};
use crate::bind::{Planned, without_domains};
use crate::catalog::Definer;
use crate::job::{self, ScriptJob, Step};
use crate::parse::lexer::Lexer;
use crate::plan::Plan;
use crate::reply::ReplyWriter;
use crate::{Backfill, Notice, Outcome, Reply, Sequences, Settings, Severity, Tag, bail, error};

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
    #[inline]
    pub(super) fn new(open_statement: Option<u32>) -> ScriptState {
        ScriptState { open_statement: Cell::new(open_statement), ..ScriptState::default() }
    }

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

/// How far a script has got.
struct Progress {
    /// The position of the step at hand, and how many there are.
    number: usize,
    count: usize,
    /// Whether it is all of its transaction, and whether it is the end of it.
    is_whole: bool,
    is_last: bool,
    /// The plan of its first statement, if that has been looked up.
    first: Option<Rc<Planned>>,
    /// Whether the rights and definers of that plan's code have been seen to.
    is_settled: bool,
    /// As the script began.
    settings: Rc<Settings>,
    timeout: Option<Duration>,
    outcomes: ReplyWriter,
    size: ReplySize,
    /// The rest of the reply. Most have none.
    rest: Option<Box<Reply>>,
    /// The statements that have rows, and may be followed by a change of the settings.
    shown_under: Vec<(usize, Rc<Settings>)>,
}

/// A [`Step::Statement`] that is running.
struct StatementStep<'a> {
    key: &'a [u8],
    shape: Option<u32>,
    values: &'a mut Vec<Value>,
    piece: Option<job::CopyPiece>,
}

impl Progress {
    #[cold]
    fn rest(&mut self) -> &mut Reply {
        self.rest.get_or_insert_default()
    }

    fn has_failed(&self) -> bool {
        self.rest.as_ref().is_some_and(|rest| rest.error.is_some())
    }

    fn only_acknowledges(&self) -> bool {
        self.outcomes.only_acknowledges(self.rest.as_deref())
    }
}

#[cold]
fn needs_gateway() -> Halt {
    Halt::Error(job::encode(&Reply { needs_gateway: true, ..Reply::default() }))
}

/// Makes a failure the error of one statement. Its job's own guard keeps the budget.
#[inline(always)]
fn guarded<F: Future<Output = Flow<()>>>(mut work: Pin<&mut F>) -> impl Future<Output = Flow<()>> {
    poll_fn(move |cx| {
        guard(|| work.as_mut().poll(cx))
            .unwrap_or_else(|failure| Poll::Ready(Err(Stop::Error(failure.into()))))
    })
}

impl Run {
    #[inline(always)]
    pub(super) async fn script(&self, job: &mut ScriptJob<'_>) -> Result<Vec<u8>, Halt> {
        // A fresh snapshot's own rights will do, and a later grant would not fit its rows.
        if self.may_have_old_rights() && !self.txn.has_fresh_snapshot() {
            Box::pin(self.follow_rights()).await.map_err(halt)?;
        }
        if self.here.is_none() && job.steps.is_empty() && !job.is_only_step && !job.commits {
            Box::pin(self.validate_in_turn()).await.map_err(halt)?;
            return Ok(ReplyWriter::new().finish());
        }
        if let Some(backend) = self.session.backend() {
            if !backend.restart_step() {
                let message = "could not run the statement again, since it has released a lock";
                return Err(halt(error!(SERIALIZATION_FAILURE, "{message}")));
            }
            backend.note_attempt(self.txn.name());
            if backend.has_left_wait() {
                Box::pin(backend.resume_wait(&self.txn)).await?;
            }
        }
        self.txn.set_label(job.pid);
        let reply = self.run_steps(job).await;
        if reply.is_ok() {
            self.make_room_for_writes().await.map_err(halt)?;
        } else if let (Err(Halt::Abort(why)), Some(backend)) = (&reply, self.session.backend())
            && *why != Abort::StaleCatalog
        {
            // It may now wait for another transaction, which may want this step's locks.
            backend.restart_step();
            backend.release_unused();
        }
        reply
    }

    #[inline(always)]
    async fn run_steps(&self, job: &mut ScriptJob<'_>) -> Result<Vec<u8>, Halt> {
        let (travels, settings) = (self.here.is_some(), self.settings());
        let is_whole = travels || job.is_only_step;
        let script = &mut Progress {
            number: 0,
            count: job.steps.len(),
            is_whole,
            is_last: is_whole || job.commits,
            first: None,
            is_settled: false,
            timeout: settings.statement_timeout,
            settings,
            outcomes: ReplyWriter::new(),
            size: ReplySize::up_to(if travels { LARGEST_REPLY_BYTES } else { usize::MAX }),
            rest: None,
            shown_under: Vec::new(),
        };
        self.begin_script(script, job)?;
        let writer = script
            .first
            .as_ref()
            .filter(|it| travels && it.footprint.changes_rows && self.may_publish())
            .cloned();
        if writer.as_ref().is_some_and(|it| it.publishes_alone.is_earned()) {
            self.txn.await_ticket_before_locks().await?;
        }
        if !is_whole {
            self.resume_deferred();
            if self.rely_on_uses() {
                Box::pin(self.validate_uses()).await.map_err(halt)?;
            }
        }
        while script.number < script.count
            || script.number == script.count && self.has_work_before_commit(script)
        {
            let ran = match job.steps.get_mut(script.number) {
                Some(&mut Step::Statement { key, shape, ref mut values, piece }) => {
                    let step = &mut StatementStep { key, shape, values: values.to_mut(), piece };
                    guarded(pin!(self.statement(script, step))).await
                }
                other => guarded(Box::pin(self.other_step(script, other)).as_mut()).await,
            };
            if !self.end_step(script, job, ran)? {
                break;
            }
        }
        self.end_statements(script)?;
        if self.draws.are_unfinished()
            && let Err(Stop::Abort(abort)) =
                Box::pin(self.finish_draws(is_whole && !script.has_failed())).await
        {
            return Err(abort.into());
        }
        self.txn.validate_searches().await?;
        let mut is_outdated = false;
        if !is_whole {
            self.note_relied_on(job.commits);
            if self.leaves_catalog_reads_to_commit() {
                // A bare write stays pipelined, and so is no proof that there has been no failover.
                let is_silent = script.outcomes.is_empty() && !script.has_failed();
                let shows = !is_silent && !script.only_acknowledges();
                is_outdated = match Box::pin(self.has_outlasted_catalog_reads(shows)).await {
                    Err(Stop::Abort(abort)) => return Err(abort.into()),
                    known => known.unwrap_or(true),
                };
                // That has it run again, and so validated.
                self.rely_on(is_outdated.then_some(Definer::Anything));
            }
            self.leave_block_open(script);
        }
        if let Some(writer) = writer {
            writer.publishes_alone.record(self.txn.publishes_alone());
        }
        self.finish_script(script, &job.sequences, is_outdated)
    }

    #[inline]
    fn begin_script(&self, script: &mut Progress, job: &ScriptJob) -> Result<(), Abort> {
        self.script.may_leave_backfill.set(job.may_leave_backfill);
        if !job.sequences.0.is_empty() {
            self.draws.last_numbers().0.extend(&job.sequences.0);
        }
        let role = self.session_role();
        self.txn.note_rights(role.0, self.view.unscoped().may_use_rows(role));
        if let Some(Step::Statement { key, .. }) = job.steps.first().filter(|_| script.is_whole) {
            script.first = self.database().plan(key).ok();
        }
        let first = script.first.as_ref();
        script.is_settled = self.settle_script(first.and_then(|it| it.code.as_ref()));
        if !script.is_whole {
            // It may be left open, and must hold up nobody.
            if self.modes.read_only && !self.modes.may_write_later {
                self.txn.require_snapshot()?;
            } else if self.reads_without_right_to_write(&job.steps) {
                self.txn.prefer_snapshot()?;
            }
        } else if self.modes.read_only || first.is_none_or(|it| !it.footprint.writes) {
            self.plan_reads(first, &job.steps)?;
        }
        if first.is_none_or(|it| !it.footprint.means_to_write)
            && !self.script.only_reads()
            && self.txn.has_only_read()
            && self.may_be_report(&job.steps)
        {
            self.txn.note_reading();
        }
        Ok(())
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
                || self.check_rights(self.current_role(), &planned.needs).is_err()
            {
                return Ok(());
            }
            is_wide |= planned.footprint.writes || planned.footprint.scatters;
        }
        self.script.only_reads.set(true);
        self.txn.expect_read_only();
        if is_wide { self.txn.require_snapshot() } else { Ok(()) }
    }

    fn may_be_report(&self, steps: &[Step]) -> bool {
        !steps.is_empty()
            && steps.iter().all(|step| {
                let Step::Statement { key, .. } = step else { return false };
                self.database().plan(key).is_ok_and(|it| !it.footprint.means_to_write)
            })
    }

    #[inline]
    fn has_work_before_commit(&self, script: &Progress) -> bool {
        script.is_last && (self.events.has_deferred() || self.has_commit_actions())
    }

    /// Every statement of a client's begins here, and ends in [`Run::answer`] or with an error.
    #[inline(always)]
    async fn statement(&self, script: &mut Progress, step: &mut StatementStep<'_>) -> Flow<()> {
        if self.has_snapshot_tables() {
            Box::pin(self.follow_snapshot_tables()).await?;
        }
        if let Some(audit) = self.audit.get() {
            audit.end_statement();
        }
        let planned = self.plan_statement(script, step)?;
        let partitions = self.charge_to(script, &planned);
        if let Some(checks) = &planned.domain_checks {
            script.is_settled = false;
            Box::pin(self.check_domains(&planned, checks, step.values)).await?;
        }
        if planned.footprint.clock_order().reads {
            Box::pin(self.txn.lock_before_clock()).await?;
        }
        if matches!(planned.tag, Tag::Insert(_))
            && crate::expiry::loads_dump(&self.session.assigned().current)
        {
            Box::pin(crate::expiry::before_dumped_insert(self, &planned.needs)).await?;
        }
        self.announce(&planned)?;
        let columns = planned.columns.as_ref().filter(|_| step.shape.is_none());
        let may_call = matches!(planned.tag, Tag::Other(_));
        let is_plain = step.piece.is_none()
            && script.size.asked.is_none()
            && !(may_call && self.session.backend().is_some());
        let (Some(code), Some(plan), true) = (&planned.code, &planned.plan, is_plain) else {
            let earlier_bytes = script.size.bytes;
            let Outcome { tag, rows, .. } =
                Box::pin(self.general_statement(&planned, step, &mut script.size)).await?;
            let rows = Bulk(rows);
            script.outcomes.expect(script.size.bytes - earlier_bytes);
            self.txn.charge_partitions(partitions);
            self.answer(script, (&tag, tag.count()), columns, &rows.0, planned.encoding)?;
            return Ok(());
        };
        self.calls.begin_statement(may_call);
        let settled = self.admit_statement(&planned, script.is_settled)?;
        if !planned.takes_as_given(step.values) {
            *step.values = planned.arguments(take(step.values), &self.context())?;
        }
        let mut machine = Machine::for_statement(self, (code, plan), settled, take(step.values));
        let end = machine.finish().await?;
        let (count, row) =
            (machine.count(), machine.row(end).filter(|_| planned.columns.is_some()));
        if let Some(row) = row {
            script.outcomes.expect(script.size.add(row)?);
        }
        self.txn.charge_partitions(partitions);
        self.answer(script, (&planned.tag, count), columns, row.as_slice(), planned.encoding)?;
        Ok(())
    }

    /// See [`shardline_transaction::Txn::charge_to`].
    #[inline(always)]
    fn charge_to(&self, script: &Progress, planned: &Planned) -> usize {
        let tally = self.tally(&planned.bookmark, &planned.text, true);
        let partitions = self.txn.charge_to(&tally.account);
        if script.number > 0 && self.here.is_some() {
            self.txn.note_position(script.number as u32);
        }
        if crate::audit::is_on() {
            self.audit.get_or_init(Box::default).begin_statement(tally);
        }
        partitions
    }

    #[inline(always)]
    fn plan_statement(&self, script: &mut Progress, step: &mut StatementStep) -> Flow<Rc<Planned>> {
        let key = step.key;
        self.script.open_statement.set((!script.is_whole).then(|| digest_of(key)));
        if let Some(backend) = self.session.backend() {
            script.size.asked = backend.rows_asked_of(script.number);
            backend.procedure.begin_statement(script.number);
            backend.statement.set(Some(script.number));
            if let Some(planned) = backend.procedure.suspended_statement() {
                return Ok(planned);
            }
        }
        let plan = || self.database().plan(key).inspect_err(|it| self.note_failed_plan(key, it));
        let mut planned = script.first.take().map_or_else(plan, Ok)?;
        if !script.is_settled {
            // Its values may be refused before it runs.
            self.rely_on(planned.needs.iter().map(|&(object, _)| Definer::Object(object)));
        }
        if step.shape.is_some() && planned.infers_parameters {
            (planned, script.is_settled) = (self.infer_parameters(&planned, step)?, false);
        }
        let has_more = script.number + 1 < script.count;
        self.script.times_rest.set(has_more && planned.set_config_calls().is_none());
        // It may give way to other work just after its lock has been granted.
        if let Some(backend) = self.session.backend()
            && script.count == 1
            && planned.only_locks()
        {
            backend.undo_locks_if_lost();
        }
        // A function's statements are not alone.
        self.script.may_leave_backfill.update(|may| may && planned.plan.is_none());
        if step.shape.is_some_and(|shape| !planned.shape.matches(shape)) {
            if step.piece.is_some() {
                bail!(SERIALIZATION_FAILURE, "the table's columns have changed during the COPY");
            }
            return Err(SqlError::result_type_changed().into());
        }
        Ok(planned)
    }

    /// What Parse and Bind would do now. See `Prepared::uninferred`.
    #[inline(never)]
    fn infer_parameters(&self, planned: &Planned, step: &mut StatementStep) -> Result<Rc<Planned>> {
        *step.values = planned.arguments(take(step.values), &self.context())?;
        step.values.truncate(planned.parameters.len());
        self.database().plan_text(&planned.text, &planned.parameters)
    }

    async fn check_domains(
        &self,
        planned: &Planned,
        checks: &Plan,
        values: &[Value],
    ) -> Flow<bool> {
        let frame = self.frame(planned.arguments(values.to_vec(), &self.context())?);
        self.stream(&frame, checks, &mut |_: &[Value]| Ok(true)).await
    }

    /// Tells the session, its cursors and the transaction what is about to run.
    #[inline(always)]
    fn announce(&self, planned: &Planned) -> Flow<()> {
        if self.here.is_some() && !self.cursors.are_in_use() {
            return Ok(());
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
        Ok(())
    }

    /// One that has no code, or is not simply to be run from its start to its end.
    async fn general_statement(
        &self,
        planned: &Rc<Planned>,
        step: &mut StatementStep<'_>,
        size: &mut ReplySize,
    ) -> Flow<Outcome> {
        let values = take(step.values);
        if let Some(piece) = step.piece {
            self.plan_statements_draws(&planned.footprint);
            return Box::pin(self.copy_in(planned, values, piece)).await.map(Outcome::of);
        }
        let may_call = matches!(planned.tag, Tag::Other(_));
        self.calls.begin_statement(may_call);
        let resumed = match self.session.backend().filter(|_| may_call) {
            Some(backend) => {
                backend.procedure.statement.replace(Some(planned.clone()));
                Box::pin(backend.procedure.resume(self)).await?
            }
            None => None,
        };
        Ok(match resumed {
            None => self.execute_within(planned, values, size.asked, Some(size)).await?,
            Some(_) if planned.plan.is_none() => Outcome::of("DO".into()),
            Some(result) => {
                let rows = Vec::from_iter(result.as_array().map(<[_]>::to_vec));
                Outcome { rows, ..Outcome::of(planned.tag.clone()) }
            }
        })
    }

    /// With no step, it does the work that comes before the commit.
    async fn other_step(&self, script: &mut Progress, step: Option<&mut Step<'_>>) -> Flow<()> {
        self.script.times_rest.set(script.number + 1 < script.count);
        if let Some(Step::Backfill(_) | Step::Expiry(_) | Step::Clearing(_)) = step {
            self.txn.take_no_long_turn();
        }
        let Outcome { tag, columns, rows, .. } = match step {
            Some(Step::Statement { .. }) => unreachable!("it has a function of its own"),
            Some(Step::Refused(key)) => {
                self.script.open_statement.set(Some(digest_of(key)));
                // Whatever keeps it from being planned has been told to the client.
                _ = guard(|| self.note_refusal(key));
                Outcome::of("".into())
            }
            Some(Step::Backfill(work)) => {
                self.audit.get_or_init(Box::default).is_backfill.set(true);
                Box::pin(work.0.run(self, work.1.clone())).await?
            }
            Some(Step::Clearing(work)) => Box::pin(work.run(self)).await?,
            Some(Step::Expiry(work)) => Box::pin(work.clone().run(self)).await?,
            None => {
                Box::pin(self.finish_deferred()).await?;
                if self.script.count_notices() > 0 {
                    script.rest().notices = self.script.notices.take();
                }
                return Ok(());
            }
        };
        self.answer(script, (&tag, tag.count()), columns.as_ref(), &rows, None)?;
        Ok(())
    }

    /// Adds the outcome of the statement at hand to the reply.
    fn answer(
        &self,
        script: &mut Progress,
        tag: (&Tag, u64),
        columns: Option<&Rc<[Column]>>,
        rows: &[impl AsRef<[Value]>],
        encoding: Option<Encoding>,
    ) -> Result<()> {
        let encoding = encoding.unwrap_or(script.settings.encoding);
        if encoding != Encoding::Utf8 {
            encoding.check(rows.iter().flat_map(AsRef::as_ref))?;
        }
        let has_more = script.number + 1 < script.count || self.has_work_before_commit(script);
        if has_more && !rows.is_empty() {
            script.shown_under.push((script.number, self.settings()));
        }
        script.outcomes.push(tag, columns, rows, &self.script.notices.borrow());
        if self.script.count_notices() > 0 {
            self.script.notices.take();
        }
        Ok(())
    }

    /// Moves on from a step, and says whether the script does.
    #[inline(always)]
    fn end_step(
        &self,
        script: &mut Progress,
        job: &ScriptJob,
        ran: Flow<()>,
    ) -> Result<bool, Halt> {
        match ran {
            Err(Stop::Abort(abort)) => return Err(abort.into()),
            _ if script.size.is_exceeded() || self.session.needs_gateway() => {
                return Err(needs_gateway());
            }
            Err(Stop::Error(error)) => {
                self.fail_script(script, job, error);
                return Ok(false);
            }
            Ok(()) => {}
        }
        if let (Some(_), Some(backend)) = (script.size.asked.take(), self.session.backend()) {
            let left = script.size.take_unfetched();
            backend.reply.borrow_mut().unfetched.insert(script.number, left);
        }
        (script.number, script.is_settled) = (script.number + 1, false);
        if script.number < script.count {
            self.follow_timeout(script)?;
        }
        Ok(true)
    }

    /// If a statement has changed `statement_timeout`, the rest have a new limit.
    fn follow_timeout(&self, script: &mut Progress) -> Result<(), Halt> {
        let now = self.session.assigned().current.statement_timeout;
        if replace(&mut script.timeout, now) != now {
            let time = now.map(|each| each * (script.count - script.number) as u32);
            match self.session.backend() {
                Some(backend) => backend.limit_rest(script.number, time),
                None if self.here.is_some() && self.script.times_rest() => {
                    return Err(needs_gateway());
                }
                None => {}
            }
        }
        Ok(())
    }

    #[cold]
    fn fail_script(&self, script: &mut Progress, job: &ScriptJob, error: SqlError) {
        // A plan that has failed is noted more exactly.
        match job.steps.get(script.number) {
            Some(Step::Statement { key, .. }) if self.database().plan(key).is_err() => {}
            _ => self.rely_on_error(&error, None),
        }
        script.rest().error = Some(self.database().schema.about_domain(error));
        script.rest().notices = self.script.notices.take();
    }

    #[inline(always)]
    fn end_statements(&self, script: &mut Progress) -> Result<(), Halt> {
        if !script.shown_under.is_empty() {
            script.shown_under.retain(|(_, then)| !then.writes_values_as(&self.settings()));
        }
        match self.session.backend() {
            Some(backend) => {
                if !script.has_failed() {
                    backend.undo_locks_if_lost();
                }
                let shown_under = &mut backend.reply.borrow_mut().shown_under;
                if !shown_under.is_empty() || !script.shown_under.is_empty() {
                    *shown_under = script.shown_under.drain(..).collect();
                }
            }
            None if self.here.is_some() && !script.shown_under.is_empty() => {
                return Err(needs_gateway());
            }
            None => {}
        }
        Ok(())
    }

    /// Puts aside what a block's later steps need.
    fn leave_block_open(&self, script: &mut Progress) {
        if self.suspend_deferred() || self.has_commit_actions() {
            script.rest().has_deferred_events = true;
        }
        if script.has_failed() {
            return;
        }
        let mut cursors = self.cursors.take_all();
        for cursor in &mut cursors {
            cursor.columns = without_domains(&cursor.columns).into();
            cursor.choose_rows(|it| it.check_settings(&self.settings()).is_ok());
            cursor.unfetched.for_caller = None;
        }
        if let Some(backend) = self.session.backend() {
            let unfetched = cursors.iter_mut().map(|cursor| take(&mut cursor.unfetched));
            backend.reply.borrow_mut().left_of_cursors = unfetched.collect();
        }
        if !cursors.is_empty() {
            // Only a reply that travels can be too big, and this one is a step's.
            let rows = cursors.iter().flat_map(|it| &it.rows);
            script.outcomes.expect(rows.flat_map(|row| script.size.add(row)).sum());
            script.rest().cursors = cursors;
        }
    }

    #[inline(always)]
    fn finish_script(
        &self,
        script: &mut Progress,
        sequences: &Sequences,
        is_outdated: bool,
    ) -> Result<Vec<u8>, Halt> {
        self.note_finality(true);
        if let Some(backfill) = self.script.backfill.take() {
            script.rest().backfill = Some(backfill);
        }
        if *self.draws.last_numbers() != *sequences {
            script.rest().sequences = Some(take(&mut *self.draws.last_numbers()));
        }
        // After an error, they are still needed to write the rows that came before it.
        if !Rc::ptr_eq(&script.settings, &self.session.assigned().current)
            && (!script.has_failed() || script.outcomes.has_rows())
        {
            script.rest().assigned = Some(self.session.assigned().clone());
        }
        if self.here.is_none() && (is_outdated || !script.only_acknowledges()) {
            self.txn.show_reads();
        }
        if crate::audit::is_on() {
            let error = script.rest.as_ref().and_then(|it| Some(it.error.as_ref()?.code));
            if let Some(events) = self.take_audited(error) {
                script.rest().audited = Some(events);
            }
        }
        let reply = match &script.rest {
            None => script.outcomes.finish(),
            Some(rest) => script.outcomes.finish_with(rest)?,
        };
        // A commit can outlast its reply. The gateway must then still have rows that were too big to
        // save, and know that its session's settings are in doubt.
        if (reply.len() > LARGEST_SAVED_REPLY || !self.session.assigned().lasting.is_empty())
            && self.here.is_some()
            && self.session.pid() != 0
            && !self.script.only_reads()
        {
            return Err(needs_gateway());
        }
        Ok(reply)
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

/// See [`crate::job::Header::open_statement`].
fn digest_of(key: &[u8]) -> u32 {
    FxBuildHasher.hash_one(key) as u32
}
