//! Statements that wait to run together, as one job.
//!
//! A statement is put off until the client needs an answer. If by then the whole transaction is
//! here, it goes to its coordinator in one message and is retried there, so its client never sees a
//! conflict. Otherwise the statements are one step of a block, driven from this node.
//!
//! Messages that follow a waiting statement are answered at once, and its own answer is slipped in
//! before theirs later. If it fails, they should have been skipped: their answers are dropped and
//! what they did is undone.

use std::mem::{replace, swap, take};
use std::pin::pin;
use std::time::{Duration, Instant};

use shardline_sql::{
    Coordinator, Outcome, Query, Reply, Script, Session, Settings, SettingsUse, SqlEngine,
};
use shardline_transaction::{Abort, Catalog, Failure, Request};
use shardline_value::{SqlError, SqlState, Type};

use crate::connection::{Connection, Handled};
use crate::link::Watch;
use crate::refusal;
use crate::results::{Shape, Sink};
use crate::retained::{InTransit, size_of_rows};
use crate::transaction::Transaction;
use crate::wire::{Mark, Output, Status};

/// A transaction that is bigger than this runs in several steps.
const STATEMENTS_MAX: usize = 4096;
const BYTES_MAX: usize = 4 << 20;
const PREPARED_BYTES_MAX: usize = 16 << 20;
/// How many calls of `set_config` may begin a batch that is to keep its timeout and stay whole.
const SETTERS_MAX: usize = 64;
const RETRIES_MAX: u32 = 3;
/// A slow node's locks are lost many times in a row, so it goes on for as long as a coordinator would.
const LOSING_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Batch {
    script: Option<Script>,
    /// One for each statement of the script.
    waiting: Vec<Waiting>,
    /// The size of the messages that have come since the first statement.
    bytes: usize,
    charge: InTransit,
    pub changes_schema: bool,
    /// That of so many of its first statements. It is worked out only when it is needed.
    settings_use: (SettingsUse, usize),
    /// See [`shardline_sql::Backend::rows_asked`].
    rows_asked: Vec<(usize, usize)>,
    /// Holds the output while answers are slipped into it. Kept only for its allocation.
    spare: Output,
}

/// A statement's place in the conversation.
struct Waiting {
    sink: Sink,
    /// Before the answers to its Bind and Describe.
    start: Mark,
    mark: Mark,
    status: Status,
    statement_changes: usize,
    portals: usize,
}

/// What follows the statements of a batch.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Then {
    Continue,
    Commit,
}

/// The failed commits of a whole transaction that has had to run as a block.
#[derive(Default)]
struct Retries {
    count: u32,
    losing_since: Option<Instant>,
    /// When `statement_timeout` ends, from the first try. Each try's own begins anew.
    deadline: Option<Instant>,
}

impl Retries {
    /// How long to wait before the next try, if there is to be one.
    fn pause(&mut self, has_lost_locks: bool, now: Instant) -> Option<Duration> {
        self.count += 1;
        if self.count <= RETRIES_MAX {
            return Some(Duration::ZERO);
        }
        let spent = now - *self.losing_since.get_or_insert(now);
        let has_time = spent < LOSING_MAX && self.deadline.is_none_or(|it| now < it);
        (has_lost_locks && has_time).then(|| RETRY_PAUSE_MAX.min(spent / 8))
    }
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.script.is_none()
    }

    /// Drops the answers to messages that follow statements which will never run.
    pub fn abandon(&self, output: &mut Output) {
        if let Some(first) = self.waiting.first() {
            output.truncate(first.mark);
        }
    }

    /// Only so many rows of the last statement are wanted for now.
    pub fn ask_for(&mut self, rows: usize) {
        self.rows_asked.push((self.waiting.len() - 1, rows));
    }

    pub fn weigh(&mut self, bytes: usize) {
        if !self.is_empty() {
            self.bytes += bytes;
        }
    }

    pub fn charge(&mut self, output: &Output) {
        if let Some(script) = &self.script {
            let places = self.waiting.len() * size_of::<Waiting>();
            self.charge =
                InTransit::of(self.bytes + places + script.prepared_bytes + output.bytes().len());
        }
    }

    pub fn is_full(&self, output: &Output) -> bool {
        self.waiting.len() >= STATEMENTS_MAX
            || self.bytes + output.bytes().len() >= BYTES_MAX
            || self.script.as_ref().is_some_and(|it| it.prepared_bytes >= PREPARED_BYTES_MAX)
            || self.charge.check_room().is_err()
    }
}

impl Connection<'_> {
    /// Makes a place for the answer to one statement, which the caller must push on the script.
    pub fn defer(&mut self, sink: Sink) -> &mut Script {
        self.transaction.has_statements = true;
        self.batch.waiting.push(Waiting {
            sink,
            start: self.link.output.take_start_of_statement(),
            mark: self.link.output.mark(),
            status: self.transaction.status,
            statement_changes: self.statements.changes(),
            portals: self.portals.savepoint(),
        });
        let script = self.batch.script.take().unwrap_or_else(|| Script::new(self.session()));
        self.batch.script.insert(script)
    }

    /// How the waiting statements bear on what the connection does for later ones.
    pub fn waiting_settings_use(&mut self) -> SettingsUse {
        let Some(script) = &self.batch.script else { return SettingsUse::default() };
        let (known, count) = self.batch.settings_use;
        let all = script.queries(count).fold(known, |all, it| all.or(self.settings_use(it)));
        self.batch.settings_use = (all, script.len());
        all
    }

    /// Asks the engine about a query, by the catalog that is at hand.
    fn ask<T>(
        &self,
        query: &Query,
        question: impl Fn(&SqlEngine, &Catalog, &Settings, &Query) -> T,
    ) -> T {
        let catalog = self.transaction.catalog().unwrap_or_else(|| self.frontend.client.catalog());
        let settings = &self.settings.current;
        let find = || question(&self.frontend.engine, &catalog, settings, query);
        self.alarm.during(settings.statement_timeout, find)
    }

    fn settings_use(&self, query: &Query) -> SettingsUse {
        self.ask(query, SqlEngine::settings_use)
    }

    pub fn only_reads(&self, query: &Query) -> bool {
        self.ask(query, SqlEngine::only_reads)
    }

    pub fn may_change_rows(&self, query: &Query) -> bool {
        self.ask(query, SqlEngine::may_change_rows)
    }

    pub fn reads_as_of_bind(&self, query: &Query) -> bool {
        self.ask(query, SqlEngine::reads_as_of_bind)
    }

    pub fn ignores_bounds(&self, query: &Query, parameter: usize) -> bool {
        self.ask(query, |engine, catalog, settings, query| {
            engine.ignores_bounds(catalog, settings, query, parameter)
        })
    }

    /// A batch's rows are written under its last settings, so it ends before a statement that may
    /// change how they look. It has one time limit, so it ends after one that sets the timeout,
    /// unless that can be foreseen.
    pub fn must_run_batch_before(&mut self, query: &Query) -> bool {
        let waiting = self.waiting_settings_use();
        let sets_timeout = |script: &Script| script.last_mentions("statement_timeout");
        waiting.shows && self.settings_use(query).may_change
            || waiting.changes
                && self.batch.script.as_ref().is_some_and(sets_timeout)
                && self.foresee_timeout().is_none()
    }

    /// Gives the batch the timeout that it sets, if all it does so far is call `set_config`.
    fn foresee_timeout(&mut self) -> Option<()> {
        let script = self.batch.script.as_ref().filter(|it| it.len() <= SETTERS_MAX)?;
        let (settings, outcomes) = self.foresee(script, script.len());
        (outcomes.len() == script.len()).then_some(())?;
        self.batch.script.as_mut()?.timeout = Some(settings.statement_timeout);
        Some(())
    }

    fn foresee(&self, script: &Script, most: usize) -> (Settings, Vec<Outcome>) {
        let catalog = self.transaction.catalog().unwrap_or_else(|| self.frontend.client.catalog());
        let find = || self.frontend.engine.foresee(&catalog, script, most);
        self.alarm.during(self.settings.current.statement_timeout, find)
    }

    pub fn session(&mut self) -> Session {
        Session {
            context: self.context(),
            pid: self.backend.pid,
            modes: self.modes(),
            sequences: self.sequences.clone(),
            settings: self.settings.current.clone(),
        }
    }

    /// Runs the waiting statements and writes their answers.
    pub async fn run_batch(&mut self, then: Then) -> Handled {
        let mut script = self.batch.script.take();
        if then == Then::Commit && self.transaction.has_deferred_events {
            script = script.or_else(|| Some(Script::new(self.session())));
        }
        (self.batch.bytes, self.batch.changes_schema) = (0, false);
        let _request = take(&mut self.batch.charge);
        self.batch.settings_use = Default::default();
        let Some(mut script) = script else {
            self.statements.keep_changes();
            return if then == Then::Commit { Ok(self.commit_block().await?) } else { Ok(()) };
        };
        self.backend.rows_asked.replace(take(&mut self.batch.rows_asked));
        self.backend.cursors.replace(take(&mut self.cursors));
        script.commits = then == Then::Commit;
        script.may_leave_backfill = script.commits && self.transaction.is_unstarted();
        let Transaction { status, has_several, .. } = self.transaction;
        let is_alone = script.may_leave_backfill && script.len() == 1 && !has_several;
        self.backend.procedure.is_alone.set(is_alone && status == Status::Idle);
        let implicit = self.batch.waiting.iter().take_while(|it| it.status == Status::Idle);
        self.backend.procedure.top_level.set(if has_several { 0 } else { implicit.count() });
        // It reads nothing, and changes nothing that another session sees.
        if script.session.modes.read_only
            && self.backend.procedure.is_alone.get()
            && script.queries(0).any(Query::is_discard_temp)
        {
            script.session.modes.read_only = false;
        }
        let mut reply = self.run_transaction(&script, then).await;
        // A job that is stopped gives no outcomes, but those of its first `set_config`s are known.
        if script.timeout.is_some()
            && reply.outcomes.is_empty()
            && reply.error.as_ref().is_some_and(|it| it.code == SqlState::QUERY_CANCELED)
        {
            reply.outcomes = self.foresee(&script, SETTERS_MAX.min(script.len() - 1)).1;
        }
        if self.backend.procedure.goes_on(reply.error.is_none()) {
            reply = Box::pin(self.finish_procedure(&mut script, reply)).await;
        }
        if let Some(backfill) = reply.backfill.filter(|_| reply.error.is_none()) {
            reply.error = Box::pin(self.backfill(backfill)).await.err();
        }
        self.cursors = self.backend.cursors.take();
        // A lone statement answers for its commit too, as below.
        let is_lone = script.len() == 1 && self.transaction.status == Status::Idle;
        // What may have committed keeps its locks: its client may find that it has, and go on.
        let has_failed = reply.error.is_some() && !self.transaction.is_outcome_unknown;
        if has_failed && (reply.outcomes.is_empty() || is_lone) {
            self.backend.lose_answer();
        }
        self.backend.end_step();
        self.transaction.has_deferred_events |= reply.has_deferred_events;
        self.adopt_session(&mut reply);
        let result_bytes = reply.outcomes.iter().map(|outcome| size_of_rows(&outcome.rows)).sum();
        if then == Then::Continue {
            self.check_room_for_portals(&mut reply, result_bytes);
        }
        let _results = InTransit::of(result_bytes);
        if !reply.cursors.is_empty() && then == Then::Continue && reply.error.is_none() {
            reply.error = self.retained.check_room().err();
            reply.outcomes.truncate(script.len() - usize::from(reply.error.is_some()));
        }
        let mut unfetched = self.backend.left_of_cursors.take().into_iter();
        for mut cursor in reply.cursors.drain(..).filter(|_| reply.error.is_none()) {
            cursor.unfetched = unfetched.next().unwrap_or_default();
            if let Some(suspended) = &mut cursor.unfetched.suspended {
                suspended.charge = Some(self.retained.charge_rows(&suspended.rows));
            }
            cursor.charges.push(self.retained.charge_rows(&cursor.rows));
            // It may have committed, so this must not fail. `OPEN` has checked the name.
            _ = self.cursors.close(&cursor.name);
            self.cursors.add(cursor)?;
        }
        // Without a COMMIT to fail, the last statement must: a client may take its tag for proof.
        if reply.error.is_some() && self.transaction.status == Status::Idle {
            reply.outcomes.truncate(script.len().saturating_sub(1));
        }
        self.answer(reply).await
    }

    /// Has a block that can go on from a savepoint remember what Parse or Bind has refused it.
    pub async fn note_refusal(&mut self, query: &Query, declared: &[Type]) -> Handled {
        self.run_batch(Then::Continue).await?;
        self.batch.script = Some(Script::refusal(self.session(), query, declared));
        self.run_batch(Then::Continue).await
    }

    /// Fails the first statement that would leave rows in its portal, if there is no room for them.
    fn check_room_for_portals(&self, reply: &mut Reply, bytes: usize) {
        let leaves_rows = |(waiting, outcome): (&Waiting, &Outcome)| match &waiting.sink {
            Sink::Rows(Shape { limit: Some((limit, _)), .. }) => outcome.rows.len() > *limit,
            _ => false,
        };
        if let Some(first) = self.batch.waiting.iter().zip(&reply.outcomes).position(leaves_rows)
            && let Err(error) = self.retained.check_room_to_add(bytes)
        {
            reply.outcomes.truncate(first);
            reply.error = Some(error);
        }
    }

    #[inline]
    pub fn adopt_session(&mut self, reply: &mut Reply) {
        if let Some(sequences) = reply.sequences.take() {
            self.sequences = sequences;
        }
        if let Some(assigned) = reply.assigned.take() {
            self.change_settings().adopt(assigned);
        }
    }

    /// Runs a script, and commits if that is what follows.
    pub async fn run_transaction(&mut self, script: &Script, then: Then) -> Reply {
        let is_whole = then == Then::Commit && self.transaction.is_unstarted();
        let deadline = self.time_limit(script).map(|limit| Instant::now() + limit);
        let mut retries = Retries { deadline, ..Retries::default() };
        loop {
            let mut reply = self.run_script(script, then).await.unwrap_or_else(Reply::from);
            if then == Then::Commit && reply.error.is_none() && self.transaction.block.is_some() {
                self.transaction.has_deferred_events |= reply.has_deferred_events;
                reply.error = self.commit_block().await.err();
                // A whole transaction is retried by the server, even if it had to run as a block.
                let code = reply.error.as_ref().map(|error| error.code);
                if is_whole
                    && matches!(
                        code,
                        Some(SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK_DETECTED)
                    )
                    && let Some(pause) =
                        retries.pause(self.transaction.has_commit_lost_locks, Instant::now())
                {
                    if !pause.is_zero() {
                        Box::pin(tokio::time::sleep(pause)).await;
                    }
                    self.transaction.has_run = false;
                    continue;
                }
            }
            return reply;
        }
    }

    /// The statements cannot be timed apart, so they share what they would have had together.
    fn time_limit(&self, script: &Script) -> Option<Duration> {
        let timeout = script.timeout.unwrap_or(self.settings.current.statement_timeout);
        timeout.map(|each| each * script.len().max(1) as u32)
    }

    async fn run_script(&mut self, script: &Script, then: Then) -> Result<Reply, SqlError> {
        let frontend = self.frontend;
        self.transaction.check_not_lost()?;
        self.backend.procedure.begin_attempt();
        let limit = self.time_limit(script);
        let unchecked = (self.transaction.unchecked_start)
            .filter(|_| script.queries(0).any(|query| self.may_change_rows(query)));
        let mut watch = Watch::new(self.link, &self.backend, limit);
        if let Some(start) = unchecked {
            let check = async {
                frontend.client.fresh_catalog().await.map_err(refusal::failed)?;
                frontend.engine.check_clock(&frontend.client, &self.settings.current, start).await
            };
            watch.over(Box::pin(check)).await.map_err(refusal::interrupted)??;
            self.transaction.unchecked_start = None;
        }

        // A block that holds locks never waits here, since others may be waiting for it.
        let first = !self.transaction.has_run;
        let client = &frontend.client;
        let is_whole = then == Then::Commit && self.transaction.is_unstarted();
        let find_coordinator =
            || frontend.engine.coordinator(&client.catalog(), client.partition_map(), script);
        // Only this node knows which rows have been asked for.
        let may_travel = is_whole && self.backend.rows_asked.borrow().is_empty();
        let coordinator = match may_travel
            && !self.backend.holds_locks()
            && !self.backend.procedure.is_suspended()
        {
            true => self.alarm.during(limit, find_coordinator),
            // The advisory locks of a session are checked by its own node, as it commits.
            false => Coordinator::Gateway,
        };
        let queue = coordinator.first_row().map(|row| frontend.row_queues.queue(row));
        let (is_sent, coordinator) = (coordinator != Coordinator::Gateway, coordinator.partition());
        frontend.admission.set_network_delay(frontend.client.network_delay());
        let mut slots = [None, None];
        for (slot, queue) in
            slots.iter_mut().zip([queue.as_deref(), first.then_some(&frontend.admission)])
        {
            let Some(queue) = queue else { continue };
            *slot = watch.over(pin!(queue.enter())).await.map_err(refusal::interrupted)?;
            if slot.is_none() {
                frontend.metrics.borrow_mut().shed += 1;
                return Err(refusal::overloaded());
            }
        }

        if is_sent {
            self.transaction.block = None;
            let request =
                client.submit(coordinator.unwrap_or_else(|| client.nearby()), script.encode());
            let result = outcome_of(request, &mut watch).await;
            self.transaction.is_outcome_unknown =
                matches!(result, Ok(Err(Failure::Unknown { .. })));
            let reply = result.and_then(read_reply);
            if !reply.as_ref().is_ok_and(|reply| reply.needs_gateway) {
                self.transaction.has_run = true;
                return reply;
            }
        }
        // It may wait for an advisory lock, which says nothing about its coordinator.
        slots[0] = None;
        let job = if is_whole { script.encode_as_only_step() } else { script.encode() };
        let block = self.transaction.open_block(client, &mut self.inherited_age)?;
        let result = watch.over(Box::pin(block.step(job))).await;
        self.transaction.has_run = true;
        let reply = result.map_err(refusal::interrupted).and_then(read_reply);
        reply.inspect_err(|error| self.inherited_age = self.transaction.lose(error))
    }

    /// Slips each statement's answer into the output, and stops at the one that failed.
    async fn answer(&mut self, reply: Reply) -> Handled {
        let (mut waiting, mut rest) = (take(&mut self.batch.waiting), take(&mut self.batch.spare));
        swap(&mut rest, &mut self.link.output);
        let mut outcomes = reply.outcomes.into_iter();
        let (mut copied, mut end) = (Mark::default(), rest.mark());
        let mut unfetched = self.backend.unfetched.take();
        let mut shown_under = self.backend.shown_under.take();
        for (position, statement) in waiting.drain(..).enumerate() {
            let Some(outcome) = outcomes.next() else {
                // PostgreSQL finds a stale statement at Bind, and postgres.js recovers only from that.
                let is_stale = reply.error.as_ref().is_some_and(SqlError::is_result_type_changed);
                end = if is_stale { statement.start } else { statement.mark };
                self.statements.undo_changes(statement.statement_changes);
                self.portals.roll_back_to(statement.portals);
                self.transaction.status = statement.status;
                self.transaction.committing = false;
                break;
            };
            self.link.output.copy(&rest, copied, statement.mark);
            copied = statement.mark;
            let left = unfetched.remove(&position).unwrap_or_default();
            let own = shown_under.remove(&position);
            let last = own.map(|own| replace(&mut self.settings.current, own));
            let written = self.write_outcome(statement.sink, outcome, left).await;
            last.into_iter().for_each(|last| self.settings.current = last);
            written?;
        }
        self.link.output.copy(&rest, copied, end);
        self.write_notices(&reply.notices);
        self.statements.keep_changes();
        rest.clear();
        (self.batch.waiting, self.batch.spare) = (waiting, rest);

        reply.error.map_or(Ok(()), |error| Err(error.into()))
    }
}

/// Awaits a whole transaction. An interruption is an error only if it has kept that from committing.
pub async fn outcome_of(
    mut request: Request,
    watch: &mut Watch<'_>,
) -> Result<Result<Vec<u8>, Failure>, SqlError> {
    let interruption = match watch.over(&mut request).await {
        Ok(result) => return Ok(result),
        Err(interruption) => interruption,
    };
    request.cancel();
    match request.await {
        Err(Failure::Aborted(Abort::Canceled)) => Err(refusal::interrupted(interruption)),
        result => Ok(result),
    }
}

fn read_reply(result: Result<Vec<u8>, Failure>) -> Result<Reply, SqlError> {
    match result {
        Ok(reply) | Err(Failure::Error(reply)) => Ok(Reply::decode(&reply)),
        Err(failure) => Err(refusal::failed(failure)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a commit that fails every 50 ms is tried again.
    fn retries(has_lost_locks: bool, timeout: Option<Duration>) -> usize {
        let start = Instant::now();
        let mut retries = Retries { deadline: timeout.map(|it| start + it), ..Retries::default() };
        let times = (0..1000).map(|number| start + number * Duration::from_millis(50));
        times.map_while(|now| retries.pause(has_lost_locks, now)).count()
    }

    #[test]
    fn a_commit_that_loses_its_locks_is_retried_for_a_time_and_others_thrice() {
        assert_eq!(retries(true, None), 3 + 200);
        assert_eq!(retries(true, Some(Duration::from_secs(60))), 3 + 200);
        assert_eq!(retries(true, Some(Duration::from_secs(1))), 20);
        assert_eq!(retries(true, Some(Duration::from_millis(100))), 3);
        assert_eq!(retries(false, None), 3);
    }
}
