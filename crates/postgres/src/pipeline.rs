//! What every command works on: it queues statements (`batch`), runs them (`dispatch`) and writes
//! their results (`answers`).

use std::future::poll_fn;
use std::mem::take;
use std::pin::pin;
use std::task::Poll;

use shardline_sql::{Prepared, Query, Reply, Script};
use shardline_value::{SqlError, SqlState, Type, Value};

use crate::answers::Answers;
use crate::batch::{Batch, Waiting};
use crate::dispatch::{Dispatch, Then, run_to_end};
use crate::link::{Link, unless_terminated, within};
use crate::results::{Shape, Sink};
use crate::retained::{InTransit, size_of_rows};
use crate::session::Session;
use crate::stop::{Handled, Started, finish, later};
use crate::wire::{Closed, Status};

pub struct Pipeline<'a> {
    pub session: Session<'a>,
    pub link: &'a mut Link,
    pub batch: Batch,
}

impl<'a> Pipeline<'a> {
    pub fn dispatch(&mut self) -> Dispatch<'_, 'a> {
        Dispatch { session: &mut self.session, peer: self.link }
    }

    pub fn answers(&mut self) -> Answers<'_, 'a> {
        Answers::new(&mut self.session, self.link)
    }

    /// Makes a place for the answer to one statement, which the caller must push on the script.
    pub fn defer(&mut self, sink: Sink) -> &mut Script {
        self.session.transaction.has_statements = true;
        self.batch.waiting.push(Waiting {
            sink,
            start: self.link.output.take_start_of_statement(),
            mark: self.link.output.mark(),
            status: self.session.transaction.status,
            statement_changes: self.session.statements.changes(),
            portals: self.session.portals.savepoint(),
        });
        self.script()
    }

    fn script(&mut self) -> &mut Script {
        self.batch.script.get_or_insert_with(|| Script::new(self.session.for_job()))
    }

    /// What to run in a statement's place, if the time zone may have changed since it was prepared.
    pub fn for_another_zone(&mut self, prepared: &Prepared) -> Option<Prepared> {
        let differs = prepared.time_zone()? != self.session.context().time_zone.name();
        (differs || self.batch.settings_use(&self.session).may_change)
            .then(|| prepared.with_offsets())
    }

    /// Adds a prepared query to the batch.
    pub fn call(&mut self, prepared: &Prepared, values: Vec<Value>, shape: Shape) {
        let other = self.for_another_zone(prepared);
        let prepared = other.as_ref().unwrap_or(prepared);
        self.defer(Sink::Rows(shape)).push_prepared(prepared, values);
        self.batch.changes_schema |= prepared.query().is_ddl();
    }

    /// Runs the waiting statements and writes their answers.
    pub async fn run_batch(&mut self, then: Then) -> Handled {
        let _request = self.batch.close();
        if then == Then::Commit && self.session.transaction.has_deferred_events {
            self.script();
        }
        let Some(script) = &mut self.batch.script else {
            self.session.statements.keep_changes();
            return if then == Then::Commit {
                Ok(self.dispatch().commit_block().await?)
            } else {
                Ok(())
            };
        };
        self.session.backend.request.replace(take(&mut self.batch.request));
        let implicit = self.batch.waiting.iter().take_while(|it| it.status == Status::Idle).count();
        let (statements, mut reply) = (script.len(), Reply::default());
        let mut dispatch = Dispatch { session: &mut self.session, peer: self.link };
        run_to_end(&mut dispatch, script, then, implicit, &mut reply).await;
        self.batch.script = None;
        let result_bytes = reply.outcomes.iter().map(|outcome| size_of_rows(&outcome.rows)).sum();
        if then == Then::Continue {
            self.batch.check_room_for_portals(&self.session, &mut reply, result_bytes);
        }
        let _results = InTransit::of(result_bytes);
        if !reply.cursors.is_empty() && then == Then::Continue && reply.error.is_none() {
            reply.error = self.session.retained.check_room().err();
            reply.outcomes.truncate(statements - usize::from(reply.error.is_some()));
        }
        if !reply.cursors.is_empty() {
            self.session.adopt_cursors(&mut reply)?;
        }
        // Without a COMMIT to fail, the last statement must: a client may take its tag for proof.
        if reply.error.is_some() && self.session.transaction.status == Status::Idle {
            reply.outcomes.truncate(statements.saturating_sub(1));
        }
        Answers::new(&mut self.session, self.link).write_reply(&mut self.batch, &mut reply).await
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
    #[inline]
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

    /// Waits for more bytes from the client, and meanwhile sends it its notifications.
    async fn fill(&mut self) -> Result<(), Closed> {
        loop {
            let (backend, takes_notifications) =
                (&self.session.backend, self.session.takes_notifications());
            let filled = {
                let fill = pin!(self.link.socket.fill());
                let mut fill = pin!(unless_terminated(backend, fill));
                poll_fn(|cx| match fill.as_mut().poll(cx) {
                    Poll::Pending if takes_notifications && backend.has_notifications() => {
                        Poll::Ready(None)
                    }
                    poll => poll.map(Some),
                })
                .await
            };
            if let Some(filled) = filled {
                return filled?;
            }
            self.answers().write_notifications();
            self.answers().flush().await?;
        }
    }

    /// The same, for no longer than the session may be idle.
    pub async fn receive(&mut self) -> Result<(), Closed> {
        self.session.note_activity();
        let filled = within(self.session.idle_timeout(), pin!(self.fill())).await;
        filled.unwrap_or_else(|| {
            let (code, setting) = match self.session.transaction.is_open() {
                true => (SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
                false => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
            };
            let message = format!("terminating connection due to {setting} timeout");
            Err(SqlError::new(code, message).into())
        })
    }
}
