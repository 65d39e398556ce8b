//! What every command works on: it queues statements (`batch`), runs them (`dispatch`) and writes
//! their results (`answers`).

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use shardline_sql::{Prepared, Query, Script};
use shardline_value::{SqlError, SqlState, Type, Value};
use tokio::time::Instant;

use crate::answers::Answers;
use crate::batch::{Batch, Description, Waiting};
use crate::dispatch::{Dispatch, Then};
use crate::link::Link;
use crate::results::{Shape, Sink};
use crate::retained::{InTransit, size_of_rows};
use crate::session::Session;
use crate::stop::{Handled, Started, finish, later};
use crate::wire::{Closed, Status};
use crate::{clock, refusal};

const MOST_LATE_REQUESTS: u8 = 4;

pub struct Pipeline<'a> {
    pub session: Session<'a>,
    pub link: &'a mut Link,
    pub batch: Batch,
}

impl<'a> Pipeline<'a> {
    pub fn dispatch(&mut self) -> Dispatch<'_, 'a> {
        Dispatch { session: &mut self.session, peer: self.link }
    }

    #[inline(always)]
    pub fn answers(&mut self) -> Answers<'_, 'a> {
        Answers::new(&mut self.session, self.link)
    }

    /// Makes a place for the answer to one statement, which the caller must push on the script.
    #[inline(always)]
    pub fn defer(&mut self, sink: Sink) -> &mut Script {
        self.session.transaction.has_statements = true;
        let (start, mark) = (self.link.output.take_start_of_statement(), self.link.output.mark());
        let is_unsent =
            std::mem::take(&mut self.session.statements.is_unnamed_fresh) && start != mark;
        let description = match self.session.statements.is_unnamed_new() {
            _ if is_unsent => Description::Unsent,
            true => Description::Sent,
            false => Description::Fixed,
        };
        self.session.statements.unnamed_unrun_in = None;
        self.batch.waiting.push(Waiting {
            sink,
            start,
            mark,
            description,
            status: self.session.transaction.status,
            statement_changes: self.session.statements.changes(),
            portals: self.session.portals.savepoint(),
        });
        self.script()
    }

    #[inline(always)]
    fn script(&mut self) -> &mut Script {
        match &mut self.batch.script {
            Some(script) => script,
            none => none.insert(Script::new(self.session.for_job())),
        }
    }

    /// What to run in a statement's place, if `TimeZone` or `DateStyle` may have changed since it was prepared.
    pub fn for_another_zone(&mut self, prepared: &Prepared) -> Option<Prepared> {
        prepared.time_settings()?;
        let Session { frontend, transaction, settings, .. } = &self.session;
        let catalog = transaction.catalog().unwrap_or_else(|| frontend.client.catalog());
        frontend.engine.renew_literals(&catalog, &settings.current, prepared);
        let ((zone, order), now) = (prepared.time_settings()?, self.session.context());
        let differs = (&*zone, order) != (now.time_zone.name(), now.date_order);
        (differs || self.batch.settings_use(&self.session).may_change)
            .then(|| prepared.with_offsets())
    }

    /// Adds a prepared query to the batch.
    #[inline(always)]
    pub fn call(&mut self, prepared: &Prepared, values: Vec<Value>, shape: Shape) {
        let other =
            prepared.time_settings().and_then(|_| self.for_another_zone(prepared).map(Box::new));
        let prepared = other.as_deref().unwrap_or(prepared);
        self.defer(Sink::Rows(shape)).push_prepared(prepared, values);
        self.batch.changes_schema |= prepared.query().is_ddl();
    }

    /// Runs the waiting statements and writes their answers.
    #[inline(always)]
    pub async fn run_batch(&mut self, then: Then) -> Handled {
        let (changes_schema, _request) = (self.batch.changes_schema, self.batch.close());
        if then == Then::Commit && self.session.transaction.has_deferred_events {
            self.script();
        }
        let mut dispatch = Dispatch { session: &mut self.session, peer: self.link };
        let Batch { script: Some(script), reply, request, waiting, .. } = &mut self.batch else {
            dispatch.session.statements.keep_changes();
            if then == Then::Commit {
                let began = clock::instant();
                Box::pin(dispatch.commit_block()).await?;
                dispatch.session.transaction.timing.busy += clock::instant() - began;
                dispatch.session.audit_commit();
            }
            return Ok(());
        };
        let implicit = waiting.iter().take_while(|it| it.status == Status::Idle).count();
        dispatch.begin(script, request, then, implicit);
        let began = clock::instant();
        let is_first = dispatch.session.transaction.is_unstarted();
        dispatch.run_transaction(script, then, reply).await;
        if reply.error.is_some() {
            Box::pin(dispatch.follow_columns((script, reply), waiting, then, is_first)).await;
        }
        if dispatch.session.backend.procedure.has_more() || reply.backfill.is_some() {
            Box::pin(dispatch.follow_up(script, reply)).await;
        }
        dispatch.session.adopt_audited_events(reply);
        if then == Then::Commit && reply.error.is_none() {
            dispatch.session.audit_commit();
        }
        let Session { frontend, transaction, .. } = &mut *dispatch.session;
        let took = clock::instant() - began;
        transaction.effort.time += took;
        transaction.timing.busy += took;
        let slow = frontend.engine.statistics().record(script, reply, &mut transaction.effort);
        for (statement, took) in slow {
            dispatch.session.log_slow_statement(script, &statement, took);
        }
        // The pieces of a `COPY` are one statement.
        if then == Then::Continue && dispatch.session.transaction.effort.time.is_zero() {
            dispatch.session.keep_for_slow_log();
        }
        if changes_schema && then == Then::Commit && reply.error.is_none() {
            Box::pin(dispatch.learn_own_change()).await;
        }
        let statements = script.len();
        dispatch.end(statements, reply);
        let accepted = self.accept_reply(then, statements);
        if then == Then::Commit && accepted.as_ref().is_ok_and(|it| !it.is_slight()) {
            let mut queries = self.batch.script.iter().flat_map(|it| it.queries(0));
            self.session.owes_written_rows |= queries.any(|it| self.session.may_change_rows(it));
        }
        self.batch.script = None;
        let written = match accepted {
            Ok(results) => {
                let mut answers = Answers::new(&mut self.session, self.link);
                match results.is_slight().then(|| answers.append_reply(&mut self.batch)).flatten() {
                    Some(written) => written,
                    None => Box::pin(answers.write_reply(&mut self.batch)).await,
                }
            }
            Err(error) => Err(error.into()),
        };
        self.batch.reply.clear();
        written
    }

    /// Keeps the reply's cursors, and cuts it short where there is no room. Returns its charge.
    #[inline(always)]
    fn accept_reply(&mut self, then: Then, statements: usize) -> Result<InTransit, SqlError> {
        let reply = &self.batch.reply;
        let mut result_bytes = 0;
        for outcome in &reply.outcomes {
            result_bytes += size_of_rows(&outcome.rows);
        }
        if then == Then::Continue {
            self.batch.check_room_for_portals(&self.session, result_bytes);
        }
        let (results, reply) = (InTransit::of(result_bytes), &mut self.batch.reply);
        if !reply.cursors.is_empty() && then == Then::Continue && reply.error.is_none() {
            reply.error = self.session.retained.check_room().err();
            reply.outcomes.truncate(statements - usize::from(reply.error.is_some()));
        }
        if !reply.cursors.is_empty() {
            self.session.adopt_cursors(reply)?;
        }
        // Without a COMMIT to fail, the last statement must: a client may take its tag for proof.
        if reply.error.is_some() && self.session.transaction.status == Status::Idle {
            reply.outcomes.truncate(statements.saturating_sub(1));
        }
        Ok(results)
    }

    /// Has a block that can go on from a savepoint remember what Parse or Bind has refused it.
    pub async fn note_refusal(&mut self, query: &Query, declared: &[Type]) -> Handled {
        self.run_batch(Then::Continue).await?;
        self.batch.script = Some(Script::refusal(self.session.for_job(), query, declared));
        self.run_batch(Then::Continue).await
    }

    /// After the connection has failed to read a value for a statement.
    pub async fn note_unread_value(
        &mut self,
        query: &Query,
        declared: &[Type],
        error: &SqlError,
    ) -> Handled {
        match error.code.as_str().starts_with("22") && self.session.transaction.has_savepoints() {
            true => Box::pin(self.note_refusal(query, declared)).await,
            false => Ok(()),
        }
    }

    /// Keeps a client that sends much and waits for nothing from filling the node's memory.
    #[inline(always)]
    pub fn make_room(&mut self) -> Started<'_> {
        self.batch.charge(&self.link.output);
        self.after_batch_if(self.batch.is_full(&self.link.output), |pipeline| {
            if pipeline.batch.is_empty() {
                pipeline.session.statements.keep_changes();
                if pipeline.answers().must_spill() {
                    return later(async move { Ok(pipeline.answers().spill().await?) });
                }
            }
            Ok(None)
        })
    }

    /// Goes on with `next`, and first runs the waiting statements if it must.
    #[inline(always)]
    pub fn after_batch_if<'p>(
        &'p mut self,
        must_run: bool,
        next: impl FnOnce(&'p mut Self) -> Started<'p> + 'p,
    ) -> Started<'p> {
        if !must_run {
            return next(self);
        }
        later(async move {
            self.run_batch(Then::Continue).await?;
            finish!(next(self))
        })
    }

    /// Waits for more bytes from the client, for no longer than the session may be idle. Meanwhile
    /// it sends the client its notifications.
    #[inline(always)]
    pub async fn receive(&mut self, is_in_statement: bool) -> Result<(), Closed> {
        self.session.note_activity();
        let deadline = self.session.idle_timeout(is_in_statement).map(|span| Instant::now() + span);
        while !poll_fn(|cx| self.poll_input(cx, deadline, is_in_statement)).await? {
            if self.is_dismissed(is_in_statement) {
                return Box::pin(self.dismiss()).await;
            }
            self.answers().write_notifications();
            self.answers().flush().await?;
        }
        let frontend = self.session.frontend;
        if frontend.sessions.is_cut_off()
            && self.is_between_transactions(is_in_statement)
            && !self.has_follow_up()
            && Box::pin(frontend.sessions.is_stranded(self.session.backend.pid)).await
        {
            return Err(shardline_sql::cut_off(SqlState::ADMIN_SHUTDOWN).into());
        }
        Ok(())
    }

    /// Closes the session, unless its next request only follows up the last. A few of those are served.
    async fn dismiss(&mut self) -> Result<(), Closed> {
        self.pause_before_error().await;
        self.session.late_requests += 1;
        match self.session.late_requests <= MOST_LATE_REQUESTS && self.has_follow_up() {
            true => Ok(()),
            false => Err(refusal::leaving(SqlState::ADMIN_SHUTDOWN).into()),
        }
    }

    /// Whether the session is between transactions, on a node that is about to stop.
    #[inline(always)]
    fn is_dismissed(&self, is_in_statement: bool) -> bool {
        self.session.frontend.is_closed() && self.is_between_transactions(is_in_statement)
    }

    fn is_between_transactions(&self, is_in_statement: bool) -> bool {
        let Session { transaction, parts, .. } = &self.session;
        !(is_in_statement
            || transaction.is_open()
            || transaction.has_statements
            || parts.has_committed)
    }

    /// Some drivers report an error that closely follows an answer in place of that answer, which may
    /// be a commit's. So the error answers the client's next request, or comes after a pause.
    pub async fn pause_before_error(&mut self) {
        let next_request = poll_fn(|cx| self.link.socket.poll_fill(cx));
        _ = tokio::time::timeout(Duration::from_secs(1), next_request).await;
    }

    /// False if a notification or a dismissal has come first.
    #[inline(always)]
    fn poll_input(
        &mut self,
        cx: &mut Context<'_>,
        deadline: Option<Instant>,
        is_in_statement: bool,
    ) -> Poll<Result<bool, Closed>> {
        let backend = &self.session.backend;
        if self.is_dismissed(is_in_statement) {
            Poll::Ready(Ok(false))
        } else if self.link.socket.poll_fill(cx)?.is_ready() {
            Poll::Ready(Ok(true))
        } else if let Poll::Ready(error) = backend.poll_termination(cx) {
            Poll::Ready(Err(error.into()))
        } else if deadline.is_some_and(|it| self.link.idle_timer.poll_passed(cx, it).is_ready()) {
            Poll::Ready(Err(
                idle_too_long(is_in_statement || self.session.transaction.is_open()).into()
            ))
        } else if self.session.takes_notifications() && backend.has_notifications() {
            Poll::Ready(Ok(false))
        } else {
            Poll::Pending
        }
    }
}

fn idle_too_long(is_in_transaction: bool) -> SqlError {
    let (code, setting) = match is_in_transaction {
        true => (SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
        false => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
    };
    SqlError::new(code, format!("terminating connection due to {setting} timeout"))
}
