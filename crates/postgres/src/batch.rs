//! Statements that wait to run together, as one job.
//!
//! A statement is put off until the client needs an answer. If by then the whole transaction is
//! here, it goes to its coordinator in one message and is retried there, so its client never sees a
//! conflict. Otherwise the statements are one step of a block, driven from this node.
//!
//! Messages that follow a waiting statement are answered at once, and its own answer is slipped in
//! before theirs later. If it fails, they should have been skipped: their answers are dropped and
//! what they did is undone.

use std::mem::take;

use shardline_sql::{LocalRequest, Outcome, Prepared, Query, Reply, Script, SettingsUse};

use crate::results::{Shape, Sink};
use crate::retained::InTransit;
use crate::session::Session;
use crate::wire::{Mark, Output, Status};

/// A transaction that is bigger than this runs in several steps.
const STATEMENTS_MAX: usize = 4096;
const BYTES_MAX: usize = 4 << 20;
const PREPARED_BYTES_MAX: usize = 16 << 20;
/// How many calls of `set_config` may begin a batch that is to keep its timeout and stay whole.
pub const SETTERS_MAX: usize = 64;

#[derive(Default)]
pub struct Batch {
    pub script: Option<Script>,
    /// Filled in place, since each future that returned it would copy it twice.
    pub reply: Reply,
    /// One for each statement of the script.
    pub waiting: Vec<Waiting>,
    /// The size of the messages that have come since the first statement.
    bytes: usize,
    charge: InTransit,
    pub changes_schema: bool,
    /// That of so many of its first statements. It is worked out only when it is needed.
    settings_use: (SettingsUse, usize),
    pub request: LocalRequest,
    /// Holds the output while answers are slipped into it. Kept only for its allocation.
    pub spare: Output,
}

/// A statement's place in the conversation.
pub struct Waiting {
    pub sink: Sink,
    /// Before the answers to its Bind and Describe.
    pub start: Mark,
    pub mark: Mark,
    pub status: Status,
    pub statement_changes: usize,
    pub portals: usize,
    pub description: Description,
}

/// Whether a statement's columns may still follow a change of the schema.
pub enum Description {
    /// Its client may know them.
    Fixed,
    /// The same, but it has only just been parsed. So a change is a conflict, which is worth a retry.
    Sent,
    Unsent,
    /// The answer to its Describe must be written again.
    Revised(Box<Prepared>),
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

    /// Comes before its statements run. Returns the charge for their messages.
    #[inline(always)]
    pub fn close(&mut self) -> InTransit {
        (self.bytes, self.changes_schema, self.settings_use) = Default::default();
        take(&mut self.charge)
    }

    /// Only so many rows of the last statement are wanted for now.
    pub fn ask_for(&mut self, rows: usize) {
        self.request.rows_asked.push((self.waiting.len() - 1, rows));
    }

    /// Asks for a page of the batch's only statement: a `COPY` that began at that time.
    pub fn ask_for_page(&mut self, statement_start: i64) {
        self.ask_for(1);
        self.request.paged_since = Some(statement_start);
    }

    #[inline(always)]
    pub fn weigh(&mut self, bytes: usize) {
        if !self.is_empty() {
            self.bytes += bytes;
        }
    }

    #[inline(always)]
    pub fn charge(&mut self, output: &Output) {
        if let Some(script) = &self.script {
            let places = self.waiting.len() * size_of::<Waiting>();
            self.charge =
                InTransit::of(self.bytes + places + script.prepared_bytes + output.bytes().len());
        }
    }

    #[inline(always)]
    pub fn is_full(&self, output: &Output) -> bool {
        self.waiting.len() >= STATEMENTS_MAX
            || self.bytes + output.bytes().len() >= BYTES_MAX
            || self.script.as_ref().is_some_and(|it| it.prepared_bytes >= PREPARED_BYTES_MAX)
            || self.charge.check_room().is_err()
    }

    /// How the waiting statements bear on what the connection does for later ones.
    pub fn settings_use(&mut self, session: &Session) -> SettingsUse {
        let Some(script) = &self.script else { return SettingsUse::default() };
        let (known, count) = self.settings_use;
        let all = script.queries(count).fold(known, |all, it| all.or(session.settings_use(it)));
        self.settings_use = (all, script.len());
        all
    }

    /// A batch's rows are written under its last settings, so it ends before a statement that may
    /// change how they look. It has one time limit, so it ends after one that sets the timeout,
    /// unless that can be foreseen.
    pub fn must_run_before(&mut self, session: &Session, query: &Query) -> bool {
        let waiting = self.settings_use(session);
        let sets_timeout = |script: &Script| script.last_mentions("statement_timeout");
        waiting.shows && session.settings_use(query).may_change
            || waiting.changes
                && self.script.as_ref().is_some_and(sets_timeout)
                && self.foresee_timeout(session).is_none()
    }

    /// Whether it must run before the client's next message can be read. Ask after each statement.
    pub fn may_set_encoding(&mut self, session: &Session) -> bool {
        let waiting = self.settings_use(session);
        let is_named = |script: &Script| script.last_mentions("client_encoding");
        waiting.sets_encoding || waiting.may_change && self.script.as_ref().is_some_and(is_named)
    }

    /// Gives the batch the timeout that it sets, if all it does so far is call `set_config`.
    fn foresee_timeout(&mut self, session: &Session) -> Option<()> {
        let script = self.script.as_ref().filter(|it| it.len() <= SETTERS_MAX)?;
        let (settings, outcomes) = session.foresee(script, script.len());
        (outcomes.len() == script.len()).then_some(())?;
        self.script.as_mut()?.timeout = Some(settings.statement_timeout);
        Some(())
    }

    /// Fails the first statement that would leave rows in its portal, if there is no room for them.
    pub fn check_room_for_portals(&mut self, session: &Session, bytes: usize) {
        let reply = &mut self.reply;
        let leaves_rows = |(waiting, outcome): (&Waiting, &Outcome)| match &waiting.sink {
            Sink::Rows(Shape { limit: Some((limit, _)), .. }) => outcome.rows.len() > *limit,
            _ => false,
        };
        if let Some(first) = self.waiting.iter().zip(&reply.outcomes).position(leaves_rows)
            && let Err(error) = session.retained.check_room_to_add(bytes)
        {
            reply.outcomes.truncate(first);
            reply.error = Some(error);
        }
    }
}
