//! What a session remembers between messages. Nothing here waits, or touches the client's socket.

mod audit;
pub mod parts;
pub mod portals;
pub mod statements;
pub mod transaction;

use std::mem::take;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::vec;

use shardline_sql::{
    Assignment, Column, CursorCommand, Cursors, Effort, Modes, Outcome, Query, Registration, Reply,
    Scopes, Script, Sequences, Settings, SettingsUse, SqlEngine, TransactionModes, on_or_off,
};
use shardline_transaction::{Age, Catalog, Interactive};
use shardline_value::{Context, Result, SqlError, SqlState, Type};

use self::parts::Parts;
use self::portals::Portals;
use self::statements::Statements;
use self::transaction::{CommitState, SAVEPOINT_BYTES, Savepoint, Transaction};
use crate::alarm::Alarm;
use crate::frontend::Frontend;
use crate::retained::{Retained, check_room};
use crate::wire::Status;
use crate::{clock, refusal};

pub struct Session<'a> {
    pub frontend: &'a Frontend,
    pub alarm: &'a Alarm,
    pub backend: Registration,
    pub settings: Scopes,
    /// The settings at login, which DISCARD ALL goes back to.
    pub initial_settings: Rc<Settings>,
    pub sequences: Sequences,
    pub statements: Statements,
    pub portals: Portals,
    pub cursors: Cursors,
    pub retained: Retained,
    pub transaction: Transaction,
    /// The age of the last block, if it was aborted. The next inherits it, so cannot starve.
    pub inherited_age: Option<Age>,
    pub request: Request,
    /// Whether the request's answers have the rows of a committed write, which cannot be asked for again.
    pub owes_written_rows: bool,
    /// How many requests it has waited for since its node closed.
    pub late_requests: u8,
    pub parts: Parts,
    /// The slot that the simple query at hand got before it was parsed.
    pub early_pass: Option<Box<crate::dispatch::Pass<'a>>>,
    /// Whether the last transaction that was admitted was then refused for overload.
    pub was_refused: std::cell::Cell<bool>,
}

/// How far a session is with all that its client sends for one ReadyForQuery.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Request {
    Awaited,
    Begun,
    /// It has started a script since its client was last answered.
    Running,
}

impl<'a> Session<'a> {
    pub fn new(
        frontend: &'a Frontend,
        alarm: &'a Alarm,
        seat: shardline_sql::Seat,
        settings: Rc<Settings>,
        addresses: [SocketAddr; 2],
    ) -> Session<'a> {
        Session {
            frontend,
            alarm,
            backend: frontend.sessions.register(seat, &settings, addresses),
            settings: Scopes::new(settings.clone()),
            initial_settings: settings,
            sequences: Sequences::default(),
            statements: Statements::default(),
            portals: Portals::default(),
            cursors: Cursors::default(),
            retained: Retained::default(),
            transaction: Transaction::default(),
            inherited_age: None,
            request: Request::Awaited,
            owes_written_rows: false,
            late_requests: 0,
            parts: Parts::default(),
            early_pass: None,
            was_refused: false.into(),
        }
    }

    /// The time, zone and randomness for statements that start now.
    #[inline(always)]
    pub fn context(&mut self) -> Context {
        let (times, seed) = (self.times(), rand::random());
        let mut context = Context::new(0, seed);
        (context.now, context.statement_start) = times;
        self.settings.current.configure(&mut context);
        context
    }

    /// When the transaction began, which is now if it has not, and the time of a statement that starts now.
    #[inline(always)]
    pub fn times(&mut self) -> (i64, i64) {
        match (self.transaction.start, clock::instant()) {
            (Some((began, time)), now) if began == now => (time, time),
            (_, now) => self.read_times(now),
        }
    }

    fn read_times(&mut self, now: Instant) -> (i64, i64) {
        let mut context = Context::new(clock::unix_micros(), 0);
        let Frontend { engine, client, .. } = self.frontend;
        engine.correct_slow_clock(client, &self.settings.current, now, &mut context);
        if self.transaction.start.is_none()
            && engine.is_clock_unchecked(client, &self.settings.current)
        {
            self.transaction.unchecked_start = Some((now, context.now));
        }
        (self.transaction.start.get_or_insert((now, context.now)).1, context.statement_start)
    }

    /// All that writing a value needs, and cheaper than reading the clock.
    #[inline(always)]
    pub fn display_context(&self) -> Context {
        let mut context = Context::default();
        self.settings.current.configure(&mut context);
        context
    }

    #[inline]
    pub fn modes(&self) -> TransactionModes {
        self.transaction.modes.unwrap_or(self.settings.current.default_modes)
    }

    #[inline(always)]
    pub fn for_job(&mut self) -> shardline_sql::Session {
        shardline_sql::Session {
            context: self.context(),
            pid: self.backend.pid,
            modes: self.modes(),
            sequences: self.sequences.clone(),
            settings: self.settings.current.clone(),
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

    /// Keeps the cursors that functions have opened.
    pub fn adopt_cursors(&mut self, reply: &mut Reply) -> Result<()> {
        let mut unfetched = take(&mut self.backend.reply.borrow_mut().left_of_cursors).into_iter();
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
        Ok(())
    }

    pub fn change_settings(&mut self) -> &mut Scopes {
        // A new default is for later transactions.
        self.transaction.modes = Some(self.modes());
        self.transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        &mut self.settings
    }

    /// Whichever isolation level is asked for, serializable is given.
    pub fn set_modes(&mut self, wanted: &Modes) -> Result<()> {
        let mut modes = self.modes();
        let is_late = self.transaction.has_statements || self.transaction.has_savepoints();
        let too_late = |what| {
            let message = format!("{what} must be set before any query");
            Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message))
        };
        if is_late && wanted.read_only == Some(false) && modes.read_only {
            return too_late("transaction read-write mode");
        } else if is_late && wanted.deferrable.is_some() {
            return too_late("transaction deferrable mode");
        }
        modes.may_write_later |= is_late && !modes.read_only;
        modes.read_only = wanted.read_only.unwrap_or(modes.read_only);
        modes.deferrable = wanted.deferrable.unwrap_or(modes.deferrable);
        self.transaction.modes = Some(modes);
        Ok(())
    }

    pub fn set_defaults(&mut self, modes: &Modes) -> Result<()> {
        for (name, value) in [
            ("default_transaction_read_only", modes.read_only),
            ("default_transaction_deferrable", modes.deferrable),
        ] {
            if let Some(value) = value {
                self.change_settings()
                    .assign(&Assignment::new(name, Some(on_or_off(value)))?, false)?;
            }
        }
        Ok(())
    }

    pub fn show_columns(&self, name: &str) -> Rc<[Column]> {
        let names = match name {
            "all" => vec!["name", "setting", "description"],
            _ => vec![
                self.settings
                    .current
                    .show(name, self.modes())
                    .map_or(name, |(spelling, _)| spelling),
            ],
        };
        names.into_iter().map(|name| Column { name: name.to_owned(), ty: Type::TEXT }).collect()
    }

    /// The columns that a command returns, if it is a `FETCH` from a cursor that is open.
    pub fn fetched_columns(&mut self, command: &CursorCommand) -> Option<Rc<[Column]>> {
        let CursorCommand::Fetch { name, is_move: false, .. } = command else { return None };
        Some(self.cursors.get(name).ok()?.columns.clone())
    }

    #[inline(always)]
    pub fn is_cursor(&mut self, name: &str) -> bool {
        !name.is_empty() && self.cursors.count() > 0 && self.cursors.get(name).is_ok()
    }

    /// Whether a portal would still be there after an error now, and a rollback to a savepoint.
    /// What is done to such a portal cannot wait in a batch, since it could not be undone.
    #[inline(always)]
    pub fn outlasts_error(&mut self, name: &str) -> bool {
        let kept = self.transaction.portals_at_savepoint();
        kept > 0
            && self.transaction.status != Status::Failed
            && self.portals.get(name).is_ok_and(|portal| portal.number < kept)
    }

    /// The simple protocol stands for a use of the unnamed statement and portal.
    pub fn forget_unnamed(&mut self) {
        self.statements.remove("");
        self.portals.remove("");
    }

    /// As in PostgreSQL, they are sent only between transactions.
    #[inline]
    pub fn takes_notifications(&self) -> bool {
        !self.transaction.is_open() && !self.transaction.has_statements
    }

    /// Before each wait for the client. A move ends a block only if one such wait is long.
    #[inline]
    pub fn note_activity(&self) {
        self.transaction.block.iter().for_each(|block| block.note_activity());
    }

    /// How long the client may keep us waiting, whether to send or to take what we send.
    #[inline]
    pub fn idle_timeout(&self, is_in_statement: bool) -> Option<Duration> {
        let settings = &self.settings.current;
        match is_in_statement && !self.owes_written_rows || self.transaction.is_open() {
            true => settings.idle_in_transaction_timeout,
            false => settings.idle_session_timeout.filter(|_| self.request == Request::Awaited),
        }
    }

    /// Whether its settings, channels or cursors depend on whether its transaction commits.
    pub fn depends_on_outcome(&self) -> bool {
        let before = self.transaction.settings_before.as_ref();
        before.is_some_and(|before| self.settings.outlasts_differently(before))
            || self.backend.changes_channels()
            || self.cursors.has_uncommitted_held()
    }

    /// Its last transaction may have made or dropped their schema, and may or may not have committed.
    pub fn discard_temporary(&self) {
        let (sessions, now) = (&self.frontend.sessions, &self.settings.current);
        sessions.discard_temporary_later(now);
        if let Some(before) = &self.transaction.settings_before
            && !before.current.has_same_temporary(now)
        {
            sessions.discard_temporary_later(&before.current);
        }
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

    pub fn settings_use(&self, query: &Query) -> SettingsUse {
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

    pub fn foresee(&self, script: &Script, most: usize) -> (Settings, Vec<Outcome>) {
        let catalog = self.transaction.catalog().unwrap_or_else(|| self.frontend.client.catalog());
        let find = || self.frontend.engine.foresee(&catalog, script, most);
        self.alarm.during(self.settings.current.statement_timeout, find)
    }

    /// Nearly always the same as `current_catalog`, if that can be had without a round trip.
    pub fn settled_catalog(&self) -> Option<Rc<Catalog>> {
        match (&self.transaction.block, self.transaction.catalog()) {
            (Some(block), Some(own)) => block.has_settled_catalog().then_some(own),
            _ => self.frontend.client.settled_catalog(),
        }
    }

    pub fn committed(&mut self) {
        if let (true, Some((start, _))) = (self.transaction.has_run, self.transaction.start) {
            let mut metrics = self.frontend.metrics.borrow_mut();
            metrics.committed += 1;
            self.backend.counts.commits.update(|it| it + 1);
            let whole = clock::instant() - start + self.transaction.timing.before_start;
            metrics.latency.record(whole);
            metrics.phases.record(&self.transaction.timing, whole);
            if self.transaction.earlier.is_some() {
                self.log_if_slow_transaction(whole);
            }
        }
        self.end();
        self.cursors.commit(&mut self.sequences);
        self.settings.leave_transaction();
    }

    pub fn roll_back(&mut self) {
        if let Some(code) = self.transaction.error {
            self.frontend.metrics.borrow_mut().note_error(code);
        }
        if self.transaction.has_statements && !self.transaction.is_outcome_unknown() {
            self.backend.counts.rollbacks.update(|it| it + 1);
        }
        self.audit_failure();
        self.cursors.roll_back();
        if let Some(settings) = &self.transaction.settings_before {
            self.settings.roll_back(settings);
        }
        self.end();
    }

    /// Follows a commit in the middle of a statement, which keeps its portal.
    pub fn begin_next(&mut self) {
        self.backend.end_step();
        self.backend.end_transaction();
        self.settings.leave_transaction();
        self.transaction = Transaction::default();
        self.transaction.commit = CommitState::Requested;
    }

    #[inline(always)]
    fn end(&mut self) {
        self.portals.clear();
        self.statements.end_transaction();
        self.backend.end_transaction();
        self.transaction = Transaction::default();
    }

    /// Follows every error that the client is told.
    pub fn fail(&mut self, code: SqlState) {
        let transaction = &mut self.transaction;
        transaction.effort = Effort::default();
        let mut metrics = self.frontend.metrics.borrow_mut();
        if transaction.status != Status::Failed {
            let ran = transaction.start.map_or(Duration::ZERO, |(it, _)| clock::instant() - it);
            metrics.failure_latency.record(ran + transaction.timing.before_start);
            transaction.error = Some(code);
            if transaction.savepoints.is_empty() {
                metrics.note_error(code);
                transaction.error = None;
            }
        }
        if transaction.is_outcome_unknown() {
            metrics.unknown += 1;
            metrics.unknown_at = Some(clock::instant());
            // Its reply may have had later numbers.
            self.sequences = Sequences::default();
        } else if transaction.status != Status::Failed {
            metrics.refused += 1;
        }
        // The audit log's line is waited for, and other sessions run meanwhile.
        drop(metrics);
        // A ROLLBACK must not seem to settle what may have committed.
        if transaction.status == Status::Idle || transaction.commit != CommitState::NotRequested {
            return self.roll_back();
        }
        transaction.status = Status::Failed;
        if transaction.savepoints.is_empty() {
            // Nothing can revive it, so others need not wait for the client's ROLLBACK.
            transaction.block = None;
        }
        match transaction.savepoints.last().filter(|_| transaction.block.is_some()) {
            Some(latest) => self.backend.roll_back(latest.effects),
            None => self.backend.end_transaction(),
        }
    }

    pub fn savepoint(&mut self, name: &str) -> Result<()> {
        let (modes, transaction) = (self.modes(), &mut self.transaction);
        transaction.require_block("SAVEPOINT")?;
        check_room(transaction.savepoints.len(), "savepoints")?;
        self.retained.check_room()?;
        let settings = &self.settings.current;
        let last = transaction.savepoints.last();
        let is_shared = last.is_some_and(|it| Rc::ptr_eq(&it.settings.current, settings));
        let settings_bytes = if is_shared { 0 } else { 3 * settings.bytes().len() };
        let audited = transaction.audit.as_ref().map_or(0, |it| it.events.len());
        let block = transaction.open_block(&self.frontend.client, &mut self.inherited_age)?;
        let savepoint = Savepoint {
            name: name.to_owned(),
            writes: block.savepoint(),
            cursors: self.cursors.savepoint(),
            portals: self.portals.savepoint(),
            effects: self.backend.savepoint(),
            audited,
            settings: self.settings.clone(),
            modes,
            _charge: self.retained.charge(SAVEPOINT_BYTES + name.len() + settings_bytes),
        };
        transaction.savepoints.push(savepoint);
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let transaction = &mut self.transaction;
        transaction.require_block("RELEASE SAVEPOINT")?;
        let number = transaction.find_savepoint(name)?;
        // As in PostgreSQL, READ ONLY ends with the savepoint under which it was set.
        transaction.modes = Some(transaction.savepoints[number].modes);
        transaction.savepoints.truncate(number);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let transaction = &mut self.transaction;
        transaction.require_block("ROLLBACK TO SAVEPOINT")?;
        let number = transaction.find_savepoint(name)?;
        let block = transaction.block.as_mut().ok_or_else(|| refusal::savepoint_lost(name))?;
        transaction.savepoints.truncate(number + 1);
        let savepoint = &transaction.savepoints[number];
        block.roll_back(&savepoint.writes);
        self.cursors.roll_back_to(savepoint.cursors);
        self.portals.roll_back_to(savepoint.portals);
        self.backend.roll_back(savepoint.effects);
        transaction.audit.iter_mut().for_each(|it| it.roll_back(savepoint.audited));
        self.settings.roll_back(&savepoint.settings);
        transaction.modes = Some(savepoint.modes);
        transaction.status = Status::InBlock;
        Ok(())
    }

    /// Makes the open transaction that of a snapshot, which cannot be written.
    pub fn read_snapshot(&mut self, block: Interactive) {
        let (mut modes, transaction) = (self.modes(), &mut self.transaction);
        modes.read_only = true;
        (transaction.modes, transaction.block) = (Some(modes), Some(Box::new(block)));
        (transaction.has_statements, transaction.has_run) = (true, true);
    }
}
