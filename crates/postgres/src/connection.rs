//! The loop that serves a client once it has logged in.

use std::net::SocketAddr;
use std::rc::Rc;

use shardline_sql::{Settings, State};
use shardline_value::SqlError;

use crate::alarm::Alarm;
use crate::batch::Batch;
use crate::command::bind::{bind, must_run_batch_to_read, note_failed_bind};
use crate::command::control::sync;
use crate::command::cursors::execute_cursor;
use crate::command::execute::{close, describe, execute, execute_at_once};
use crate::command::prepare::parse;
use crate::command::simple::run_query;
use crate::dispatch::Then;
use crate::frontend::Frontend;
use crate::link::Link;
use crate::pipeline::Pipeline;
use crate::replication::Replication;
use crate::session::Session;
use crate::startup::Login;
use crate::stop::{Handled, Stop};
use crate::wire::{Closed, Frame, Message, Status, Target};

pub struct Connection<'a> {
    pipeline: Pipeline<'a>,
    /// The settings as the client last heard them.
    reported_settings: Rc<Settings>,
    /// Present if it also takes the commands of replication.
    replication: Option<Replication>,
    /// After an error in the extended protocol, all up to the next Sync is ignored.
    skipping: bool,
}

impl<'a> Connection<'a> {
    pub fn new(
        frontend: &'a Frontend,
        link: &'a mut Link,
        alarm: &'a Alarm,
        Login { settings, is_replication, subscriber }: Login,
        addresses: [SocketAddr; 2],
    ) -> Connection<'a> {
        let settings = frontend.engine.share_settings(settings);
        let session = Session::new(frontend, alarm, settings.clone(), addresses);
        link.flush_wanted = true;
        Connection {
            pipeline: Pipeline { session, link, batch: Batch::default() },
            reported_settings: settings,
            replication: is_replication.then(|| Replication::new(subscriber)),
            skipping: false,
        }
    }

    pub async fn serve(mut self) -> Closed {
        self.pipeline.session.alarm.listen(self.pipeline.session.backend.interruption_check());
        for (name, value) in self.pipeline.session.settings.current.news(None) {
            self.pipeline.link.output.parameter_status(name, value);
        }
        self.pipeline
            .link
            .output
            .backend_key(self.pipeline.session.backend.pid, self.pipeline.session.backend.secret);
        self.pipeline.link.output.ready(Status::Idle);
        loop {
            if let Err(closed) = self.serve_message().await {
                self.pipeline.batch.abandon(&mut self.pipeline.link.output);
                self.pipeline.session.discard_temporary();
                return closed;
            }
        }
    }

    async fn serve_message(&mut self) -> Result<(), Closed> {
        self.pipeline.session.backend.termination().map_or(Ok(()), Err)?;
        // The next statement may wait for something that the client does only once it has its answers.
        if self.pipeline.link.flush_wanted
            && matches!(self.pipeline.link.socket.next_tag(), Some(b'E' | b'Q'))
        {
            return Box::pin(self.answer_flush()).await;
        }
        // If a waiting Execute fails, these are skipped like the rest, and must not end the skipping.
        if !self.pipeline.batch.is_empty()
            && matches!(self.pipeline.link.socket.next_tag(), Some(b'Q' | b'F'))
        {
            let ran = Box::pin(self.pipeline.run_batch(Then::Continue)).await;
            return self.recover(ran).await;
        }
        let Some(frame) = self.pipeline.link.socket.take_frame()? else {
            return self.await_client().await;
        };
        if self.skipping && !matches!(frame.tag, b'S' | b'X') {
            return Ok(());
        }
        let handled = self.handle(&frame).await;
        self.recover(handled).await?;
        if matches!(frame.tag, b'Q' | b'S' | b'F') {
            self.ready();
            // The answer to one transaction must not wait for the next.
            self.pipeline.answers().flush().await?;
        }
        Ok(())
    }

    async fn await_client(&mut self) -> Result<(), Closed> {
        if self.pipeline.link.flush_wanted {
            // More messages may be read while the statements run, so it must not wait afterwards.
            return self.answer_flush().await;
        }
        self.pipeline.receive().await?;
        if self.pipeline.batch.is_empty() {
            // It came while there was nothing to cancel.
            self.pipeline.session.backend.take_cancel();
        }
        Ok(())
    }

    /// Flush is put off for as long as it can be, since a Sync close behind it lets the statements
    /// before it run as one whole transaction.
    async fn answer_flush(&mut self) -> Result<(), Closed> {
        let ran = self.pipeline.run_batch(Then::Continue).await;
        self.recover(ran).await?;
        self.pipeline.answers().flush().await
    }

    async fn handle(&mut self, frame: &Frame) -> Handled {
        self.pipeline.batch.weigh(frame.body.len());
        if frame.is_refused && matches!(frame.tag, b'P' | b'Q') {
            // Were it left, it could be run in place of the one that was refused.
            self.pipeline.session.statements.remove("");
        }
        match frame.decode()? {
            Message::Query(text) => return self.query(text).await,
            Message::Sync => return sync(&mut self.pipeline).await,
            Message::Parse { name, text, type_oids } => {
                Box::pin(parse(&mut self.pipeline, name, text, &type_oids)).await?
            }
            Message::Bind(message) => {
                if must_run_batch_to_read(&mut self.pipeline, &message) {
                    Box::pin(self.pipeline.run_batch(Then::Continue)).await?;
                }
                let statement = message.statement;
                if let Err(error) = bind(&mut self.pipeline, message) {
                    Box::pin(note_failed_bind(&mut self.pipeline, statement, &error)).await?;
                    return Err(error.into());
                }
            }
            Message::Describe(target) => describe(&mut self.pipeline, target)?,
            Message::Execute { portal, limit }
                if !portal.is_empty() && !self.pipeline.session.portals.has_named(portal) =>
            {
                Box::pin(execute_cursor(&mut self.pipeline, portal, limit)).await?
            }
            Message::Execute { portal, limit } if self.pipeline.session.outlasts_error(portal) => {
                Box::pin(execute_at_once(&mut self.pipeline, portal, limit)).await?
            }
            Message::Execute { portal, limit } => {
                execute(&mut self.pipeline, portal, limit).await?
            }
            Message::Close(target) => {
                if let Target::Portal(name) = target
                    && (self.pipeline.session.outlasts_error(name)
                        || self.pipeline.session.is_cursor(name))
                {
                    Box::pin(self.pipeline.run_batch(Then::Continue)).await?;
                }
                close(&mut self.pipeline, target)
            }
            Message::Flush => self.pipeline.link.flush_wanted = true,
            Message::FunctionCall => Err(SqlError::unsupported("the fast-path function call"))?,
            // These are what is left of a COPY that failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => {}
            Message::Terminate => Err(Closed::Gone)?,
        }
        self.pipeline.make_room().await
    }

    async fn query(&mut self, text: &str) -> Handled {
        self.pipeline.session.backend.report_query(text);
        self.pipeline.session.forget_unnamed();
        if let Some(replication) = &mut self.replication
            && Box::pin(replication.command(&mut self.pipeline, text)).await?
        {
            return Ok(());
        }
        run_query(&mut self.pipeline, text).await
    }

    /// If handling a message gave an error, tells the client and fails its transaction.
    async fn recover(&mut self, handled: Handled) -> Result<(), Closed> {
        let Err(mut stop) = handled else { return Ok(()) };
        if let Stop::Error(_) = stop {
            // The statements before the error are owed their answers, and may fail first.
            stop = Box::pin(self.pipeline.run_batch(Then::Continue)).await.err().unwrap_or(stop);
        }
        match stop {
            Stop::Closed(closed) => Err(closed),
            Stop::Error(error) => {
                if !self.pipeline.session.transaction.is_outcome_unknown() {
                    self.pipeline.session.backend.termination().map_or(Ok(()), Err)?;
                }
                self.pipeline.link.output.error(&error);
                self.pipeline.session.fail();
                self.skipping = true;
                self.pipeline.link.flush_wanted = true;
                Ok(())
            }
        }
    }

    fn ready(&mut self) {
        self.skipping = false;
        if !Rc::ptr_eq(&self.reported_settings, &self.pipeline.session.settings.current) {
            for (name, value) in
                self.pipeline.session.settings.current.news(Some(&self.reported_settings))
            {
                self.pipeline.link.output.parameter_status(name, value);
            }
            self.reported_settings = self.pipeline.session.settings.current.clone();
            self.pipeline.session.backend.report_settings(&self.reported_settings);
        }
        self.pipeline.session.backend.report_idle(match self.pipeline.session.transaction.status {
            Status::Idle => State::Idle,
            Status::InBlock => State::IdleInTransaction,
            Status::Failed => State::IdleInFailedTransaction,
        });
        self.pipeline.answers().write_notifications();
        self.pipeline.link.output.ready(self.pipeline.session.transaction.status);
    }
}
