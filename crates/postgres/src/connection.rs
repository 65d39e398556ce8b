//! The loop that serves a client once it has logged in.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use shardline_sql::{Settings, State};
use shardline_value::Encoding;

use crate::alarm::Alarm;
use crate::batch::Batch;
use crate::command::control::sync;
use crate::command::extended::handle;
use crate::command::simple::run_query;
use crate::dispatch::Then;
use crate::frontend::Frontend;
use crate::link::Link;
use crate::pipeline::Pipeline;
use crate::replication::Replication;
use crate::session::parts::Parts;
use crate::session::{Request, Session};
use crate::startup::Login;
use crate::stop::{Handled, Stop, finish};
use crate::wire::{Closed, Frame, Message, Status};
use crate::working_set::{Part, WorkingSet};
use crate::{clock, refusal};

pub struct Connection<'a> {
    pipeline: Pipeline<'a>,
    /// The settings as the client last heard them.
    reported_settings: Rc<Settings>,
    /// Present if it also takes the commands of replication.
    replication: Option<Replication>,
    /// After an error in the extended protocol, all up to the next Sync is ignored.
    skipping: bool,
    /// Whether the session's own state depends on a commit that is in doubt, so that it cannot go on.
    is_in_doubt: bool,
}

/// What the connection must do next.
enum Next {
    Handle(Frame),
    Receive,
    RunBatch,
    /// Run the batch and send the output.
    Flush,
}

impl<'a> Connection<'a> {
    pub fn new(
        frontend: &'a Frontend,
        link: &'a mut Link,
        alarm: &'a Alarm,
        Login { seat, settings, is_replication }: Login,
        addresses: [SocketAddr; 2],
    ) -> Connection<'a> {
        let settings = frontend.engine.share_settings(settings);
        let session = Session::new(frontend, alarm, seat, settings.clone(), addresses);
        session.backend.is_replication.set(is_replication);
        link.flush_wanted = true;
        link.keep_alive(&settings);
        Connection {
            pipeline: Pipeline { session, link, batch: Batch::default() },
            reported_settings: settings,
            replication: is_replication.then(Replication::default),
            skipping: false,
            is_in_doubt: false,
        }
    }

    pub async fn serve(&mut self, working_set: &WorkingSet) -> Closed {
        let Pipeline { session, link: Link { output, .. }, .. } = &mut self.pipeline;
        session.alarm.listen(session.backend.interruption_check());
        output.encoding = session.settings.current.encoding;
        for (name, value) in session.settings.current.news(None) {
            output.parameter_status(name, value);
        }
        output.backend_key(session.backend.pid, session.backend.secret);
        output.ready(Status::Idle);
        let Err(closed) = self.serve_messages(working_set).await;
        self.pipeline.batch.abandon(&mut self.pipeline.link.output);
        self.pipeline.session.discard_temporary();
        self.pipeline.session.note_for_audit(closed.code());
        self.pipeline.session.audit_failure();
        match self.pipeline.session.request == Request::Awaited && self.pipeline.has_follow_up() {
            true => Closed::Gone,
            false => self.pipeline.session.parts.word_closing(closed),
        }
    }

    async fn serve_messages(&mut self, working_set: &WorkingSet) -> Result<Infallible, Closed> {
        loop {
            match self.next()? {
                Next::Receive => {
                    self.pipeline.receive(false).await?;
                    let has_run = self.pipeline.session.request == Request::Running;
                    if self.pipeline.batch.is_empty() && !has_run {
                        // It came while there was nothing to cancel.
                        self.pipeline.session.backend.take_cancel();
                    }
                }
                Next::Flush => Box::pin(self.answer_flush()).await?,
                Next::RunBatch => Box::pin(self.run_batch()).await?,
                Next::Handle(frame) => {
                    if self.pipeline.session.request == Request::Awaited {
                        self.pipeline.session.request = Request::Begun;
                    }
                    let handled = match frame.tag {
                        b'Q' => self.query(&frame).await,
                        b'S' if frame.is_empty() => sync(&mut self.pipeline).await,
                        _ => {
                            let handled = finish!(handle(&mut self.pipeline, &frame));
                            if handled.is_ok() {
                                finish!(self.pipeline.make_room())
                            } else {
                                handled
                            }
                        }
                    };
                    if let Err(stop) = handled {
                        if frame.tag == b'E' {
                            self.pipeline.session.parts.has_more |= self.skip_to_work_or_sync()?;
                        }
                        Box::pin(self.recover(stop)).await?;
                    }
                    if matches!(frame.tag, b'Q' | b'S' | b'F') {
                        self.ready();
                        // Buffers seldom move once they have grown.
                        if self.pipeline.session.statements.transaction % 16 == 3 {
                            working_set.0.set(self.parts());
                        }
                        // The answer to one transaction must not wait for the next.
                        self.pipeline.answers().flush().await?;
                        let Session { parts, transaction, .. } = &self.pipeline.session;
                        let may_have_committed =
                            parts.has_committed || transaction.status == Status::Idle;
                        self.end_request();
                        if may_have_committed
                            && self.pipeline.session.backend.termination().is_some()
                        {
                            Box::pin(self.pipeline.pause_before_error()).await;
                        }
                        if self.is_in_doubt {
                            // Some drivers would report a last error, or a prompt close, in place of 08007.
                            Box::pin(tokio::time::sleep(Duration::from_secs(1))).await;
                            return Err(Closed::Gone);
                        }
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn next(&mut self) -> Result<Next, Closed> {
        let Pipeline { session, link, batch } = &mut self.pipeline;
        loop {
            if let Some(why) = session.backend.termination() {
                // A Sync that has nothing left to run completes the answer to a commit.
                let is_owed = session.parts.has_committed && !session.transaction.has_statements;
                if !is_owed || link.socket.next_tag() != Some(b'S') {
                    return Err(why.into());
                }
            }
            match link.socket.next_tag() {
                // The statement may wait for something that the client does only once it has its answers.
                Some(b'E' | b'Q') if link.flush_wanted => return Ok(Next::Flush),
                // If a waiting Execute fails, these are skipped like the rest, and must not end the skipping.
                Some(b'Q' | b'F') if !batch.is_empty() => return Ok(Next::RunBatch),
                Some(b'P' | b'B') if !batch.is_empty() && batch.may_set_encoding(session) => {
                    return Ok(Next::RunBatch);
                }
                _ => {}
            }
            let Some(mut frame) = link.socket.take_frame()? else {
                return Ok(if link.flush_wanted { Next::Flush } else { Next::Receive });
            };
            if self.skipping && !matches!(frame.tag, b'S' | b'X') {
                continue;
            }
            if session.settings.current.encoding != Encoding::Utf8 {
                frame.transcode(session.settings.current.encoding);
            }
            batch.weigh(frame.body.len());
            if frame.is_refused && matches!(frame.tag, b'P' | b'Q') {
                // Were it left, it could be run in place of the one that was refused.
                session.statements.remove("");
            }
            return Ok(Next::Handle(frame));
        }
    }

    /// After an error in the extended protocol. Returns whether a statement has come that will be skipped.
    #[cold]
    fn skip_to_work_or_sync(&mut self) -> Result<bool, Closed> {
        let socket = &mut self.pipeline.link.socket;
        while matches!(socket.next_tag(), Some(b'H' | b'C' | b'D'))
            && socket.take_frame()?.is_some()
        {}
        Ok(matches!(socket.next_tag(), Some(b'P' | b'B' | b'E' | b'Q')))
    }

    #[cold]
    fn parts(&self) -> [Part; 5] {
        let Pipeline { session, link, batch } = &self.pipeline;
        let ([stream, input], output) = (link.socket.parts(), Part::start_of(link.output.bytes()));
        [Part::of(&*session.backend), stream, input, output, Part::start_of(&batch.waiting)]
    }

    async fn run_batch(&mut self) -> Result<(), Closed> {
        match self.pipeline.run_batch(Then::Continue).await {
            Ok(()) => Ok(()),
            Err(stop) => self.recover(stop).await,
        }
    }

    /// Flush is put off for as long as it can be, since a Sync close behind it lets the statements
    /// before it run as one whole transaction.
    async fn answer_flush(&mut self) -> Result<(), Closed> {
        self.run_batch().await?;
        if self.pipeline.session.request == Request::Running {
            self.pipeline.session.request = Request::Begun;
        }
        self.pipeline.answers().flush().await
    }

    #[inline(always)]
    async fn query(&mut self, frame: &Frame) -> Handled {
        let Message::Query(text) = frame.decode()? else { unreachable!("its tag is Q") };
        self.pipeline.session.backend.report_query(text, clock::timestamp());
        self.pipeline.session.forget_unnamed();
        if let Some(replication) = &mut self.replication
            && Box::pin(replication.command(&mut self.pipeline, text)).await?
        {
            return Ok(());
        }
        if crate::dispatch::Pass::would_wait(&self.pipeline.session) {
            Box::pin(self.pipeline.dispatch().admit_unparsed(text)).await?;
        }
        run_query(&mut self.pipeline, text).await
    }

    /// Tells the client of an error, and fails its transaction.
    async fn recover(&mut self, mut stop: Stop) -> Result<(), Closed> {
        if let Stop::Error(_) = stop {
            // The statements before the error are owed their answers, and may fail first.
            stop = Box::pin(self.pipeline.run_batch(Then::Continue)).await.err().unwrap_or(stop);
        }
        match stop {
            Stop::Closed(closed) => Err(closed),
            Stop::Error(mut error) => {
                let is_in_doubt = self.pipeline.session.transaction.is_outcome_unknown();
                error = self.pipeline.session.parts.word(error, is_in_doubt);
                if !is_in_doubt {
                    self.pipeline.session.backend.termination().map_or(Ok(()), Err)?;
                } else if self.pipeline.session.depends_on_outcome() {
                    (self.is_in_doubt, error) = (true, refusal::before_closing(error));
                }
                self.pipeline.session.backend.take_cancel();
                let session = &self.pipeline.session;
                session.backend.audit_error(&error, &session.settings.current);
                if error.code == shardline_value::SqlState::DEADLOCK_DETECTED {
                    session.backend.counts.deadlocks.update(|it| it + 1);
                }
                self.pipeline.link.output.error(&error);
                self.pipeline.session.note_for_audit(error.code);
                self.pipeline.session.fail(error.code);
                self.skipping = true;
                self.pipeline.link.flush_wanted = true;
                Ok(())
            }
        }
    }

    #[inline(always)]
    fn end_request(&mut self) {
        self.pipeline.session.request = Request::Awaited;
        self.pipeline.session.backend.take_cancel();
        self.pipeline.session.owes_written_rows = false;
        self.pipeline.session.parts = Parts::default();
        self.pipeline.session.early_pass = None;
        self.pipeline.link.end_request();
    }

    #[cold]
    fn report_settings(&mut self) {
        self.pipeline.link.output.encoding = self.pipeline.session.settings.current.encoding;
        for (name, value) in
            self.pipeline.session.settings.current.news(Some(&self.reported_settings))
        {
            self.pipeline.link.output.parameter_status(name, value);
        }
        let current = &self.pipeline.session.settings.current;
        if !current.has_same_keepalives(&self.reported_settings) {
            self.pipeline.link.keep_alive(current);
        }
        self.reported_settings = self.pipeline.session.settings.current.clone();
        self.pipeline.session.backend.report_settings(&self.reported_settings);
    }

    #[inline(always)]
    fn ready(&mut self) {
        self.skipping = false;
        if !Rc::ptr_eq(&self.reported_settings, &self.pipeline.session.settings.current) {
            self.report_settings();
        }
        let state = match self.pipeline.session.transaction.status {
            Status::Idle => State::Idle,
            Status::InBlock => State::IdleInTransaction,
            Status::Failed => State::IdleInFailedTransaction,
        };
        self.pipeline.session.backend.report_idle(state, clock::timestamp());
        if self.pipeline.session.backend.has_notifications() {
            self.pipeline.answers().write_notifications();
        }
        self.pipeline.link.output.ready(self.pipeline.session.transaction.status);
    }
}
