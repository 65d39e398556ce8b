//! One session as its own node knows it. PostgreSQL calls that a backend, and names it by a pid.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_transaction::{Failure, Request, TxnName};
use shardline_value::SqlError;

use super::advisory::Claims;
use super::notify::{Inbox, Notification};
use super::queue::Lock;
use super::wait_log::WaitLog;
use super::{LocalReply, LocalRequest, ReadsAhead, Sessions};
use crate::catalog::Oid;
use crate::execute::Procedure;
use crate::settings::Settings;
use crate::{Backfill, BatchDone, error};

pub struct Backend {
    pub pid: u32,
    /// What a cancel request must show.
    pub secret: u32,
    pub(super) database: Oid,
    /// Those of its database.
    pub counts: Rc<super::DatabaseCounts>,
    pub(super) sessions: Rc<Sessions>,
    pub(super) activity: RefCell<Activity>,
    pub(super) is_canceled: Cell<bool>,
    pub(super) wait_log: Cell<WaitLog>,
    /// From the end of the latest statement that was too long for its activity.
    cut_trace_id: Cell<Option<u128>>,
    termination: RefCell<Option<SqlError>>,
    waker: Cell<Option<Waker>>,
    pub(super) claims: RefCell<Claims>,
    pub(super) inbox: RefCell<Inbox>,
    pub(super) transaction: RefCell<Transaction>,
    /// The whole transactions that its statement is waiting for.
    pub(super) requests: RefCell<Vec<TxnName>>,
    /// The name of the snapshot that it has exported, and what an importer needs.
    pub(super) exported: RefCell<Option<(String, Vec<u8>)>>,
    pub procedure: Procedure,
    /// Whether it may stream changes, and so may never be between two transactions.
    pub is_replication: Cell<bool>,
    /// Which of its script's statements is running, unless the script has gone to a coordinator.
    pub statement: Cell<Option<usize>>,
    /// Of the script that is running.
    pub request: RefCell<LocalRequest>,
    pub reply: RefCell<LocalReply>,
    /// What the rows of its cursors and portals rest on, for as long as those are open.
    pub(crate) reads_ahead: RefCell<Vec<Weak<ReadsAhead>>>,
    /// Each locking cursor, portal or loop holds a clone for as long as it has rows to recheck.
    pub(crate) rechecks: Rc<()>,
    /// For its connection, when one of the script's statements has changed `statement_timeout`.
    pub new_limit: Cell<Option<NewLimit>>,
    /// What `pg_current_wal_lsn` last gave it, which is surely a position of this cluster.
    pub(crate) known_position: Cell<shardline_value::Lsn>,
}

/// The time that the rest of a script has, from now.
#[derive(Clone, Copy)]
pub struct NewLimit {
    /// The position of the first statement that it is for.
    pub first: usize,
    pub time: Option<Duration>,
}

/// What the current transaction has done besides reading and writing rows.
#[derive(Default)]
pub(super) struct Transaction {
    pub effects: Vec<Effect>,
    /// How many of them came before the current step, which may be run again.
    before_step: usize,
    /// Its latest attempt on this node.
    pub name: Option<TxnName>,
    pub may_have_written: bool,
    /// The notifications among its effects.
    pub notified: rustc_hash::FxHashSet<super::notify::Notification>,
    pub notified_bytes: usize,
    /// How many of its effects are `Listen`.
    pub listened: usize,
    /// Those of the current step, in all its runs.
    pub signals: Vec<super::signals::Signal>,
    pub(super) export: Option<Export>,
}

/// When a transaction exported its snapshot.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Export {
    /// Its next run may read another.
    InThisStep,
    Earlier,
}

impl Transaction {
    #[inline]
    fn is_untouched(&self) -> bool {
        self.effects.capacity() == 0
            && self.name.is_none()
            && !(self.may_have_written | self.export.is_some())
            && self.notified_bytes | self.listened == 0
    }
}

pub(crate) enum Effect {
    /// An advisory lock that ends with the transaction.
    Lock(Lock),
    Notify(Notification),
    Listen(String),
    /// `None` for every channel.
    Unlisten(Option<String>),
}

/// A row of `pg_stat_activity`. Times are as in a `timestamptz`.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Activity {
    pub pid: u32,
    pub database: Oid,
    pub role: Oid,
    pub application: String,
    pub client: SocketAddr,
    pub server: SocketAddr,
    pub backend_start: i64,
    pub transaction_start: Option<i64>,
    pub query_start: Option<i64>,
    pub state_change: i64,
    pub state: State,
    pub query: String,
    /// Its advisory locks, and whether each is granted. Filled in only when it is asked for.
    pub locks: Vec<(Lock, bool)>,
    pub progress: Option<Progress>,
}

impl Activity {
    /// Its constants are only for those who have its role's rights, and for nobody if it mentions a
    /// password. One that has been cut may have done so in the rest.
    pub(crate) fn shown_query(&self, run: &crate::execute::Run) -> String {
        let is_own = run.database().schema.access.has_rights_of(run.viewer(), self.role);
        let may_be_cut = self.query.len() + char::MAX.len_utf8() > Backend::LONGEST_QUERY;
        match !is_own || may_be_cut || self.query.to_ascii_lowercase().contains("password") {
            true => crate::parse::redacted(&self.query),
            false => self.query.clone(),
        }
    }
}

/// How far a session is with a backfill.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct Progress {
    pub backfill: Backfill,
    pub partitions: u32,
    pub partitions_done: u32,
    pub rows_done: u64,
}

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum State {
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
    Active,
    Sleeping,
    WaitingForLock,
}

impl State {
    /// As `pg_stat_activity` has it.
    pub(crate) fn name(self) -> &'static str {
        match self {
            State::Idle => "idle",
            State::IdleInTransaction => "idle in transaction",
            State::IdleInFailedTransaction => "idle in transaction (aborted)",
            State::Active | State::Sleeping | State::WaitingForLock => "active",
        }
    }
}

/// Shows an active session as waiting, for as long as it lives.
pub(crate) struct Waiting<'a>(&'a Backend);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.activity.borrow_mut().state = State::Active;
    }
}

pub(super) fn now() -> i64 {
    shardline_value::Context::default().clock()
}

impl Backend {
    pub(crate) fn copies_in_pages(&self) -> bool {
        self.request.borrow().paged_since.is_some()
    }

    pub(crate) fn rows_asked_of(&self, statement: usize) -> Option<usize> {
        let request = self.request.borrow();
        request.rows_asked.iter().find(|(at, _)| *at == statement).map(|(_, rows)| *rows)
    }

    /// As PostgreSQL's `track_activity_query_size`.
    pub const LONGEST_QUERY: usize = 1023;

    /// Shows its progress for as long as the result lives.
    pub fn show_backfill(&self, backfill: Backfill, partitions: u32) -> impl Sized {
        let progress = Progress { backfill, partitions, partitions_done: 0, rows_done: 0 };
        self.activity.borrow_mut().progress = Some(progress);
        scopeguard::guard(self, |backend| backend.activity.borrow_mut().progress = None)
    }

    /// Waits for a transaction that does a part of its statement's work. Whoever waits for the session's
    /// advisory locks can follow it there.
    pub async fn wait_for(&self, request: Request) -> Result<Vec<u8>, Failure> {
        let name = request.name();
        self.requests.borrow_mut().push(name);
        scopeguard::defer!(self.requests.borrow_mut().retain(|it| *it != name));
        request.await
    }

    pub fn count_backfilled(&self, batch: &BatchDone) {
        if let Some(progress) = &mut self.activity.borrow_mut().progress {
            progress.rows_done += batch.rows;
            progress.partitions = progress.partitions.max(batch.partitions);
            progress.partitions_done += u32::from(batch.next.is_none());
        }
    }

    pub(super) fn new(
        sessions: Rc<Sessions>,
        pid: u32,
        settings: &Settings,
        [client, server]: [SocketAddr; 2],
    ) -> Backend {
        let activity = Activity {
            pid,
            database: settings.database,
            role: settings.user().id,
            application: String::new(),
            client,
            server,
            backend_start: now(),
            transaction_start: None,
            query_start: None,
            state_change: now(),
            state: State::Idle,
            query: String::new(),
            locks: Vec::new(),
            progress: None,
        };
        let (is_canceled, termination, waker, claims, inbox, transaction) = Default::default();
        let (secret, activity) = (rand::random(), RefCell::new(activity));
        let counts = sessions.counts.borrow_mut().entry(settings.database).or_default().clone();
        let backend = Backend {
            counts,
            requests: RefCell::default(),
            wait_log: Cell::default(),
            cut_trace_id: Cell::default(),
            request: RefCell::default(),
            reply: RefCell::default(),
            reads_ahead: RefCell::default(),
            rechecks: Rc::default(),
            known_position: Cell::default(),
            new_limit: Cell::default(),
            pid,
            secret,
            database: settings.database,
            sessions,
            activity,
            is_canceled,
            termination,
            waker,
            claims,
            inbox,
            transaction,
            exported: RefCell::default(),
            procedure: Procedure::default(),
            is_replication: Cell::default(),
            statement: Cell::default(),
        };
        backend.report_settings(settings);
        backend
    }

    pub(crate) fn activity(&self) -> Activity {
        Activity { locks: self.claims.borrow().list(), ..self.activity.borrow().clone() }
    }

    pub fn report_settings(&self, settings: &Settings) {
        let name = settings.get("application_name");
        self.activity.borrow_mut().application = name[..name.floor_char_boundary(63)].into();
        let mut log = self.wait_log.get();
        log.after = (settings.get("log_lock_waits") == "on").then_some(settings.deadlock_timeout);
        self.wait_log.set(log);
        if log.after.is_some() && !self.sessions.logs_lock_waits.replace(true) {
            self.sessions.spawn(self.sessions.clone().log_lock_waits());
        }
    }

    #[inline]
    pub fn report_query(&self, text: &str, now: i64) {
        let activity = &mut *self.activity.borrow_mut();
        activity.query.clear();
        activity.query.push_str(&text[..text.floor_char_boundary(Backend::LONGEST_QUERY)]);
        (activity.state, activity.state_change) = (State::Active, now);
        activity.query_start = Some(now);
        activity.transaction_start.get_or_insert(now);
        if text.len() + char::MAX.len_utf8() > Backend::LONGEST_QUERY {
            let end = text.floor_char_boundary(text.len().saturating_sub(Backend::LONGEST_QUERY));
            self.cut_trace_id.set(crate::parse::trace_id(&text[end..]));
        }
    }

    /// That of its latest statement.
    pub fn trace_id(&self) -> Option<u128> {
        let query = &self.activity.borrow().query;
        let may_be_cut = query.len() + char::MAX.len_utf8() > Backend::LONGEST_QUERY;
        self.cut_trace_id.get().filter(|_| may_be_cut).or_else(|| crate::parse::trace_id(query))
    }

    #[inline]
    pub fn report_idle(&self, state: State, now: i64) {
        let activity = &mut *self.activity.borrow_mut();
        (activity.state, activity.state_change) = (state, now);
        activity.transaction_start.take_if(|_| state == State::Idle);
    }

    pub(crate) fn report_wait(&self, state: State) -> Waiting<'_> {
        self.activity.borrow_mut().state = state;
        Waiting(self)
    }

    pub(crate) fn limit_rest(&self, first: usize, time: Option<Duration>) {
        self.new_limit.set(Some(NewLimit { first, time }));
        self.wake();
    }

    pub(super) fn cancel(&self) {
        self.is_canceled.set(true);
        self.wake();
    }

    /// Whether a cancel request has come since this was last asked.
    #[inline]
    pub fn take_cancel(&self) -> bool {
        self.is_canceled.take()
    }

    #[inline]
    pub fn is_canceled(&self) -> bool {
        self.is_canceled.get()
    }

    pub(super) fn terminate(&self, why: SqlError) {
        self.termination.borrow_mut().get_or_insert(why);
        self.wake();
    }

    pub(super) fn terminate_for_administrator(&self) {
        self.terminate(error!(
            ADMIN_SHUTDOWN,
            "terminating connection due to administrator command"
        ));
    }

    /// Why the connection must close, if it must.
    #[inline]
    pub fn termination(&self) -> Option<SqlError> {
        Some(self.termination.borrow().as_ref()?.clone())
    }

    /// Also has the task woken by a cancel request, a notification or the grant of a lock.
    #[inline]
    pub fn poll_termination(&self, cx: &mut Context<'_>) -> Poll<SqlError> {
        // A connection is one task, so the waker never changes.
        let waker = self.waker.take().unwrap_or_else(|| cx.waker().clone());
        self.waker.set(Some(waker));
        self.termination().map_or(Poll::Pending, Poll::Ready)
    }

    pub(super) fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    pub(crate) fn add_effect(&self, effect: Effect) {
        self.transaction.borrow_mut().effects.push(effect);
    }

    /// Whether its transaction has said `LISTEN` or `UNLISTEN`.
    pub fn changes_channels(&self) -> bool {
        let effects = &self.transaction.borrow().effects;
        effects.iter().any(|it| matches!(it, Effect::Listen(_) | Effect::Unlisten(_)))
    }

    pub(crate) fn note_attempt(&self, name: TxnName) {
        self.transaction.borrow_mut().name = Some(name);
    }

    pub(crate) fn note_write(&self) {
        self.transaction.borrow_mut().may_have_written = true;
    }

    pub(crate) fn may_have_written(&self) -> bool {
        self.transaction.borrow().may_have_written
    }

    #[inline]
    pub fn savepoint(&self) -> usize {
        self.transaction.borrow().effects.len()
    }

    pub fn roll_back(&self, savepoint: usize) {
        if savepoint < self.savepoint() {
            self.undo_effects(savepoint);
        }
        self.end_step();
    }

    pub(crate) fn undo_effects(&self, savepoint: usize) {
        let Transaction { effects, notified, notified_bytes, listened, .. } =
            &mut *self.transaction.borrow_mut();
        for effect in effects.drain(savepoint.min(effects.len())..) {
            match effect {
                Effect::Lock(lock) => self.claims.borrow_mut().end_for_transaction(lock),
                Effect::Notify(notification) => {
                    *notified_bytes -= notification.bytes();
                    notified.remove(&notification);
                }
                Effect::Listen(_) => *listened -= 1,
                Effect::Unlisten(_) => {}
            }
        }
    }

    /// Takes back what an earlier run of the current step has done. Returns whether it could.
    /// The locks that it took stay for now, so that the next run need not queue for them again.
    pub(crate) fn restart_step(&self) -> bool {
        let before_step = self.transaction.borrow().before_step;
        self.undo_effects(before_step);
        let Transaction { signals, export, .. } = &mut *self.transaction.borrow_mut();
        signals.iter_mut().for_each(|it| it.is_ahead = true);
        if export.take_if(|it| *it == Export::InThisStep).is_some() {
            self.exported.take();
        }
        self.claims.borrow_mut().restore()
    }

    /// The current step will not be run again.
    #[inline]
    pub fn end_step(&self) {
        let savepoint = self.savepoint();
        let mut transaction = self.transaction.borrow_mut();
        transaction.before_step = savepoint;
        transaction.signals.clear();
        transaction.export = transaction.export.and(Some(Export::Earlier));
        drop(transaction);
        if self.claims.borrow().has_changes() {
            self.claims.borrow_mut().keep();
            self.release_unused();
        }
    }

    #[inline]
    pub fn end_transaction(&self) {
        // Only a script that has run on this node has left anything.
        if !self.transaction.borrow().is_untouched() || self.claims.borrow().has_changes() {
            self.roll_back(0);
            if self.transaction.take().export.is_some() {
                self.exported.take();
            }
            self.claims.borrow_mut().end_transaction();
        }
    }

    /// Gives up every advisory lock and channel.
    pub fn discard(&self) {
        self.unlock_advisory();
        self.end_transaction();
        self.channels().iter().for_each(|channel| self.unlisten(channel));
    }
}
