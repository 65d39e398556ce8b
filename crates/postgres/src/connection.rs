//! The loop that serves a client once it has logged in.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use shardline_sql::{
    Cursors, Registration, Scopes, Sequences, Settings, State, Statement, Subscriber,
};
use shardline_transaction::{Age, Interactive};
use shardline_value::{SqlError, SqlState};

use crate::Frontend;
use crate::alarm::Alarm;
use crate::batch::{Batch, Then};
use crate::extended::{Portals, Statements};
use crate::link::{Link, unless_terminated, within};
use crate::results::{Shape, Sink};
use crate::retained::Retained;
use crate::startup::Login;
use crate::transaction::Transaction;
use crate::wire::{Closed, Frame, Mark, Message, Signal, Status, Target};

/// Output is sent before the client asks for it once there is this much.
const OUTPUT_HELD_MAX: usize = 64 << 10;

pub struct Connection<'a> {
    pub frontend: &'a Frontend,
    pub link: &'a mut Link,
    pub alarm: &'a Alarm,
    pub backend: Registration,
    pub settings: Scopes,
    /// The settings at login, which DISCARD ALL goes back to.
    pub initial_settings: Rc<Settings>,
    /// The settings as the client last heard them.
    reported_settings: Rc<Settings>,
    pub sequences: Sequences,
    pub statements: Statements,
    pub portals: Portals,
    pub cursors: Cursors,
    pub retained: Retained,
    pub batch: Batch,
    pub transaction: Transaction,
    /// The age of the last block, if it was aborted. The next inherits it, so cannot starve.
    pub inherited_age: Option<Age>,
    /// Whether it also takes the commands of replication.
    is_replication: bool,
    pub subscriber: Option<Box<Subscriber>>,
    /// The transaction that keeps the snapshot of its new slot.
    pub exported: Option<Box<Interactive>>,
    /// After an error in the extended protocol, all up to the next Sync is ignored.
    skipping: bool,
    flush_wanted: bool,
}

/// Why the handling of a message stopped.
pub enum Stop {
    /// The transaction fails, and the connection goes on.
    Error(SqlError),
    Closed(Closed),
}

pub type Handled<T = ()> = Result<T, Stop>;

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Stop {
        Stop::Error(error)
    }
}

impl From<Closed> for Stop {
    fn from(closed: Closed) -> Stop {
        Stop::Closed(closed)
    }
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
        Connection {
            frontend,
            link,
            alarm,
            backend: frontend.sessions.register(&settings, addresses),
            settings: Scopes::new(settings.clone()),
            initial_settings: settings.clone(),
            reported_settings: settings,
            sequences: Sequences::default(),
            statements: Statements::default(),
            portals: Portals::default(),
            cursors: Cursors::default(),
            retained: Retained::default(),
            batch: Batch::default(),
            transaction: Transaction::default(),
            inherited_age: None,
            is_replication,
            subscriber,
            exported: None,
            skipping: false,
            flush_wanted: true,
        }
    }

    pub async fn serve(mut self) -> Closed {
        self.alarm.listen(self.backend.interruption_check());
        for (name, value) in self.settings.current.news(None) {
            self.link.output.parameter_status(name, value);
        }
        self.link.output.backend_key(self.backend.pid, self.backend.secret);
        self.link.output.ready(Status::Idle);
        loop {
            if let Err(closed) = self.serve_message().await {
                self.batch.abandon(&mut self.link.output);
                self.discard_temporary();
                return closed;
            }
        }
    }

    /// Its last transaction may have made or dropped their schema, and may or may not have committed.
    fn discard_temporary(&self) {
        let (sessions, now) = (&self.frontend.sessions, &self.settings.current);
        sessions.discard_temporary_later(now);
        if let Some(before) = &self.transaction.settings_before
            && !before.current.has_same_temporary(now)
        {
            sessions.discard_temporary_later(&before.current);
        }
    }

    async fn serve_message(&mut self) -> Result<(), Closed> {
        self.backend.termination().map_or(Ok(()), Err)?;
        // The next statement may wait for something that the client does only once it has its answers.
        if self.flush_wanted && matches!(self.link.socket.next_tag(), Some(b'E' | b'Q')) {
            return Box::pin(self.answer_flush()).await;
        }
        // If a waiting Execute fails, these are skipped like the rest, and must not end the skipping.
        if !self.batch.is_empty() && matches!(self.link.socket.next_tag(), Some(b'Q' | b'F')) {
            let ran = Box::pin(self.run_batch(Then::Continue)).await;
            return self.recover(ran).await;
        }
        let Some(frame) = self.link.socket.take_frame()? else { return self.await_client().await };
        if self.skipping && !matches!(frame.tag, b'S' | b'X') {
            return Ok(());
        }
        let handled = self.handle(&frame).await;
        self.recover(handled).await?;
        if matches!(frame.tag, b'Q' | b'S' | b'F') {
            self.ready();
            // The answer to one transaction must not wait for the next.
            self.flush().await?;
        }
        Ok(())
    }

    async fn await_client(&mut self) -> Result<(), Closed> {
        if self.flush_wanted {
            // More messages may be read while the statements run, so it must not wait afterwards.
            return self.answer_flush().await;
        }
        self.receive().await?;
        if self.batch.is_empty() {
            // It came while there was nothing to cancel.
            self.backend.take_cancel();
        }
        Ok(())
    }

    /// Flush is put off for as long as it can be, since a Sync close behind it lets the statements
    /// before it run as one whole transaction.
    async fn answer_flush(&mut self) -> Result<(), Closed> {
        let ran = self.run_batch(Then::Continue).await;
        self.recover(ran).await?;
        self.flush().await
    }

    async fn handle(&mut self, frame: &Frame) -> Handled {
        self.batch.weigh(frame.body.len());
        if frame.is_refused && matches!(frame.tag, b'P' | b'Q') {
            // Were it left, it could be run in place of the one that was refused.
            self.statements.remove("");
        }
        match frame.decode()? {
            Message::Query(text) => return self.query(text).await,
            Message::Sync => return self.sync().await,
            Message::Parse { name, text, type_oids } => {
                Box::pin(self.parse(name, text, &type_oids)).await?
            }
            Message::Bind(bind) => {
                if self.must_run_batch_to_read(&bind) {
                    Box::pin(self.run_batch(Then::Continue)).await?;
                }
                let statement = bind.statement;
                if let Err(error) = self.bind(bind) {
                    Box::pin(self.note_failed_bind(statement, &error)).await?;
                    return Err(error.into());
                }
            }
            Message::Describe(target) => self.describe(target)?,
            Message::Execute { portal, limit }
                if !portal.is_empty() && !self.portals.has_named(portal) =>
            {
                Box::pin(self.execute_cursor(portal, limit)).await?
            }
            Message::Execute { portal, limit } if self.outlasts_error(portal) => {
                Box::pin(self.execute_at_once(portal, limit)).await?
            }
            Message::Execute { portal, limit } => self.execute(portal, limit).await?,
            Message::Close(target) => {
                if let Target::Portal(name) = target
                    && (self.outlasts_error(name) || self.is_cursor(name))
                {
                    Box::pin(self.run_batch(Then::Continue)).await?;
                }
                self.close(target)
            }
            Message::Flush => self.flush_wanted = true,
            Message::FunctionCall => Err(SqlError::unsupported("the fast-path function call"))?,
            // These are what is left of a COPY that failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => {}
            Message::Terminate => Err(Closed::Gone)?,
        }
        self.make_room().await
    }

    async fn query(&mut self, text: &str) -> Handled {
        self.backend.report_query(text);
        self.forget_unnamed();
        if self.is_replication && Box::pin(self.replication_command(text)).await? {
            return Ok(());
        }
        let statements = self.timed(|| self.frontend.engine.parse_simple(text))?;
        if statements.is_empty() {
            self.link.output.signal(Signal::EmptyQuery);
        }
        for statement in &statements {
            self.make_room().await?;
            self.transaction.allow(statement)?;
            self.transaction.has_several = statements.len() > 1;
            self.transaction.allow_lock(statement)?;
            if self.portals.has_unstarted() {
                Box::pin(self.start_portals_before(statement)).await?;
            }
            match statement {
                Statement::Query(query) => {
                    if self.must_run_batch_before(query) {
                        Box::pin(self.run_batch(Then::Continue)).await?;
                    }
                    self.defer(Sink::Rows(Shape::SIMPLE)).push(query);
                    self.batch.changes_schema |= query.is_ddl();
                }
                Statement::Copy(copy) => self.copy(copy).await?,
                Statement::Cursor(command) => {
                    Box::pin(self.cursor_command(command, None, Shape::SIMPLE)).await?
                }
                Statement::Control(control) => {
                    Box::pin(self.control(control, Shape::SIMPLE)).await?
                }
            }
        }
        let is_answered_first =
            self.batch.is_empty() || self.cursors.held_and_suspended().is_some();
        let commits = self.transaction.status == Status::Idle && self.transaction.has_run;
        if commits && is_answered_first && !statements.is_empty() {
            return Box::pin(self.commit_before_last_tag()).await;
        }
        self.sync().await
    }

    /// A client may take a message's last tag for proof that it has committed.
    async fn commit_before_last_tag(&mut self) -> Handled {
        self.run_batch(Then::Continue).await?;
        let tag = self.link.output.take_last_tag();
        self.commit().await?;
        self.link.output.copy(&tag, Mark::default(), tag.mark());
        Ok(())
    }

    /// Makes a call of the engine that a cancel request or `statement_timeout` can stop.
    pub fn timed<T>(&self, call: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
        let result = self.alarm.during(self.settings.current.statement_timeout, call);
        result.inspect_err(|error| {
            if error.code == SqlState::QUERY_CANCELED {
                self.backend.take_cancel();
            }
        })
    }

    /// Runs what has been gathered and, unless the client has opened a block, commits.
    async fn sync(&mut self) -> Handled {
        match self.transaction.status {
            Status::Idle => self.commit().await,
            Status::InBlock | Status::Failed => self.run_batch(Then::Continue).await,
        }
    }

    /// Keeps a client that sends much and waits for nothing from filling the node's memory.
    async fn make_room(&mut self) -> Handled {
        self.batch.charge(&self.link.output);
        if self.batch.is_full(&self.link.output) {
            self.run_batch(Then::Continue).await?;
        }
        if self.batch.is_empty() {
            self.statements.keep_changes();
            self.spill().await?;
        }
        Ok(())
    }

    /// If handling a message gave an error, tells the client and fails its transaction.
    async fn recover(&mut self, handled: Handled) -> Result<(), Closed> {
        let Err(mut stop) = handled else { return Ok(()) };
        if let Stop::Error(_) = stop {
            // The statements before the error are owed their answers, and may fail first.
            stop = Box::pin(self.run_batch(Then::Continue)).await.err().unwrap_or(stop);
        }
        match stop {
            Stop::Closed(closed) => Err(closed),
            Stop::Error(error) => {
                if !self.transaction.is_outcome_unknown {
                    self.backend.termination().map_or(Ok(()), Err)?;
                }
                self.link.output.error(&error);
                self.fail();
                self.skipping = true;
                self.flush_wanted = true;
                Ok(())
            }
        }
    }

    fn ready(&mut self) {
        self.skipping = false;
        if !Rc::ptr_eq(&self.reported_settings, &self.settings.current) {
            for (name, value) in self.settings.current.news(Some(&self.reported_settings)) {
                self.link.output.parameter_status(name, value);
            }
            self.reported_settings = self.settings.current.clone();
            self.backend.report_settings(&self.reported_settings);
        }
        self.backend.report_idle(match self.transaction.status {
            Status::Idle => State::Idle,
            Status::InBlock => State::IdleInTransaction,
            Status::Failed => State::IdleInFailedTransaction,
        });
        self.write_notifications();
        self.link.output.ready(self.transaction.status);
    }

    /// As in PostgreSQL, they are sent only between transactions.
    fn takes_notifications(&self) -> bool {
        !self.transaction.is_open() && !self.transaction.has_statements
    }

    fn write_notifications(&mut self) {
        // The rest stay shared with other listeners until the client has taken these.
        while self.takes_notifications()
            && self.link.output.bytes().len() < 4 * OUTPUT_HELD_MAX
            && let Some(notification) = self.backend.next_notification()
        {
            self.link.output.notification(&notification);
        }
    }

    /// Waits for more bytes from the client, and meanwhile sends it its notifications.
    async fn fill(&mut self) -> Result<(), Closed> {
        loop {
            let (backend, takes_notifications) = (&self.backend, self.takes_notifications());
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
            self.write_notifications();
            self.flush().await?;
        }
    }

    /// The same, for no longer than the session may be idle.
    pub async fn receive(&mut self) -> Result<(), Closed> {
        self.note_activity();
        let filled = within(self.idle_timeout(), pin!(self.fill())).await;
        filled.unwrap_or_else(|| {
            let (code, setting) = match self.transaction.is_open() {
                true => (SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
                false => (SqlState::IDLE_SESSION_TIMEOUT, "idle-session"),
            };
            let message = format!("terminating connection due to {setting} timeout");
            Err(SqlError::new(code, message).into())
        })
    }

    pub async fn flush(&mut self) -> Result<(), Closed> {
        self.flush_wanted = false;
        self.send().await
    }

    /// A client that does not take its output cannot be told why it is closed.
    async fn send(&mut self) -> Result<(), Closed> {
        self.note_activity();
        let idle_timeout = self.idle_timeout();
        unless_terminated(&self.backend, pin!(self.link.flush(idle_timeout)))
            .await
            .unwrap_or(Err(Closed::Gone))
    }

    /// Before each wait for the client. A move ends a block only if one such wait is long.
    fn note_activity(&self) {
        self.transaction.block.iter().for_each(|block| block.note_activity());
    }

    /// Sends the output if there is much of it, and then gives the node's other work a turn.
    pub async fn spill(&mut self) -> Result<(), Closed> {
        if self.link.output.bytes().len() >= OUTPUT_HELD_MAX {
            self.send().await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// How long the client may keep us waiting, whether to send or to take what we send.
    fn idle_timeout(&self) -> Option<Duration> {
        match self.transaction.is_open() {
            true => self.settings.current.idle_in_transaction_timeout,
            false => self.settings.current.idle_session_timeout,
        }
    }
}
