//! The audit log's events. What cannot be logged is refused.
//!
//! A statement is logged where it runs, before it has any effect. So none is missed if the
//! client hangs up or its gateway fails, but a statement that is run again is logged again.
//! What became of it is logged later; see [`outcome`].

mod outcome;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::OnceLock;

pub use outcome::{AuditTrail, AuditedAction, AuditedEvent, Ending};
use shardline_value::{Context, Result, SqlError, SqlState, Value};

use crate::access::{Need, Privilege};
use crate::catalog::Oid;
use crate::execute::Run;
use crate::parse::lexer::Lexer;
use crate::parse::redacted_within;
use crate::plpgsql::Function;
use crate::statistics::Tally;
use crate::{Backend, Settings, error};

/// Writes one line, of the fields that are not null.
type Writer = Box<dyn Fn(&[(&str, Value)]) -> std::io::Result<()> + Send + Sync>;

/// Statements that are run as changes of the schema are, but make none themselves.
const HARMLESS_VERBS: &[&str] =
    &["analyze", "discard", "do", "explain", "listen", "reset", "set", "unlisten", "vacuum"];

/// A job's part.
#[derive(Default)]
pub(crate) struct AuditState {
    /// The client's statement that is running.
    statement: RefCell<Option<Rc<Tally>>>,
    /// Its uses, each with the position of its event.
    logged: RefCell<Vec<(Need, usize)>>,
    /// Those of the whole job, and how many came before the statement.
    events: RefCell<Vec<AuditedEvent>>,
    earlier_events: Cell<usize>,
    /// The positions of those that are not undone, in the order in which they came to stand.
    standing: RefCell<Vec<usize>>,
    /// Whether it is a later transaction of an online change, whose events nobody collects.
    pub is_backfill: Cell<bool>,
}

static WRITER: OnceLock<Writer> = OnceLock::new();

/// For the whole process, before it runs any statement.
pub fn turn_on_audit(writer: Writer) {
    _ = WRITER.set(writer);
}

#[inline(always)]
pub fn is_on() -> bool {
    WRITER.get().is_some()
}

/// Logs what is about to be done, if there is an audit log. After an error it must not be done.
pub fn audit(fields: &[(&str, Value)]) -> Result<()> {
    let Some(write) = WRITER.get() else { return Ok(()) };
    write(fields).map_err(|why| error!(IO_ERROR, "could not write the audit log: {why}"))
}

impl Backend {
    /// A refusal for lack of rights is logged even if its statement has no line.
    pub fn audit_error(&self, error: &SqlError, settings: &Settings) {
        if error.code == SqlState::INSUFFICIENT_PRIVILEGE {
            // It is refused in any case. The message is left out, since a function may have written it.
            _ = audit(&[
                ("event", "denied".into()),
                ("user", (*settings.login().name).into()),
                ("role", (*settings.role().name).into()),
                ("pid", Value::Int(self.pid.into())),
            ]);
        }
    }
}

fn session_id(pid: u32) -> Value {
    if pid == 0 { Value::Null } else { Value::Int(pid.into()) }
}

fn time_of_day(micros: i64) -> Value {
    (*Value::TimestampTz(micros).to_text(&Context::default())).into()
}

impl AuditState {
    pub fn begin_statement(&self, statement: Rc<Tally>) {
        self.statement.replace(Some(statement));
        self.logged.borrow_mut().clear();
    }

    /// The events so far are not to blame for a later error.
    pub fn end_statement(&self) {
        self.earlier_events.set(self.events.borrow().len());
    }
}

impl Run {
    /// Logs each use of a chosen table, once for a client's statement.
    #[inline(never)]
    pub(crate) fn audit_uses(&self, needs: &[Need]) -> Result<()> {
        let database = self.database();
        let uses = needs.iter().map(|&(object, privilege)| (object, privilege.whole()));
        for need in uses.filter(|&need| database.is_audited(need)) {
            let state = self.audit.get_or_init(Box::default);
            if let Some(&(_, position)) = state.logged.borrow().iter().find(|it| it.0 == need) {
                // An earlier use may have been undone, and its line now stands for this one too.
                let event = &mut state.events.borrow_mut()[position];
                if event.is_undone {
                    (event.error, event.is_undone) = (None, false);
                    state.standing.borrow_mut().push(position);
                }
                continue;
            }
            let event = match need.1 {
                Privilege::Nothing | Privilege::AnyChange | Privilege::AnyWrite => "use".into(),
                privilege => privilege.name().to_ascii_lowercase(),
            };
            self.log_about(&event, need.0)?;
            state.logged.borrow_mut().push((need, state.events.borrow().len() - 1));
        }
        Ok(())
    }

    /// Whether a call must stay with its coordinator, whose reply is the only one that lists events.
    pub(crate) fn may_be_audited(&self, function: &Function) -> bool {
        is_on() && self.database().may_audit_use_of(&function.footprint.tables)
    }

    #[inline]
    pub(crate) fn has_audited(&self) -> bool {
        self.audit.get().is_some_and(|it| !it.logged.borrow().is_empty())
    }

    #[inline]
    pub(crate) fn audit_savepoint(&self) -> usize {
        self.audit.get().map_or(0, |it| it.standing.borrow().len())
    }

    /// Notes that the events since a savepoint are undone, and by which error.
    pub(crate) fn undo_audited(&self, savepoint: usize, error: Option<SqlState>) {
        let Some(state) = self.audit.get() else { return };
        let (mut events, mut standing) = (state.events.borrow_mut(), state.standing.borrow_mut());
        let kept = savepoint.min(standing.len());
        for position in standing.drain(kept..) {
            (events[position].error, events[position].is_undone) = (error, true);
        }
    }

    /// For the reply of a script, which may have ended with an error. One that has failed says so even
    /// if it has none, or its session would have to assume some.
    #[cold]
    pub(crate) fn take_audited(&self, error: Option<SqlState>) -> Option<Vec<AuditedEvent>> {
        let state = self.audit.get_or_init(Box::default);
        let mut events = state.events.take();
        if error.is_some() {
            let last = events.iter_mut().skip(state.earlier_events.get());
            last.filter(|it| !it.is_undone).for_each(|it| (it.error, it.is_undone) = (error, true));
        }
        (self.reports_outcomes() && (error.is_some() || !events.is_empty())).then_some(events)
    }

    fn reports_outcomes(&self) -> bool {
        let is_backfill = self.audit.get().is_some_and(|it| it.is_backfill.get());
        self.is_coordinator && !is_backfill
    }

    /// For what can cost a consumer its changes, or give another a slot to read.
    pub(crate) fn audit_slot(&self, event: &str, slot: &str) -> Result<()> {
        self.backend()?;
        if is_on() { self.log_audit(event, Some(slot), None) } else { Ok(()) }
    }

    /// For a change of the schema that a built-in function makes.
    pub(crate) fn audit_change_of(&self, object: Oid) -> Result<()> {
        if is_on() { self.log_about("ddl", object) } else { Ok(()) }
    }

    /// Its text is all that names its objects and roles, so none of that is cut.
    pub(crate) fn audit_definition(&self, text: &str) -> Result<()> {
        if is_on() && Lexer::new(text).next().is_none_or(|verb| !verb.is_any(HARMLESS_VERBS)) {
            self.log_audit("ddl", None, Some(&redacted_within(text, usize::MAX)))?;
        }
        Ok(())
    }

    fn log_about(&self, event: &str, object: Oid) -> Result<()> {
        let schema = &self.database().schema;
        let namespace = schema.namespace_of(object).map_or("", |it| schema.namespace_name(it));
        let object = format!("{namespace}.{}", schema.kind_and_name(object).1);
        let statement = self.audit.get().and_then(|it| it.statement.borrow().clone());
        self.log_audit(event, Some(&object), statement.as_ref().map(|it| it.text.as_str()))
    }

    fn log_audit(&self, event: &str, object: Option<&str>, statement: Option<&str>) -> Result<()> {
        let (began, started) = (self.context().now, self.context().statement_start);
        let own = AuditedEvent::new();
        let (role, database, settings) =
            (self.role_name(self.current_role()).ok(), self.database(), self.settings());
        let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
        audit(&[
            ("event", event.into()),
            ("id", if self.reports_outcomes() { own.id() } else { Value::Null }),
            ("user", (*settings.login().name).into()),
            ("role", text(role.as_deref())),
            ("database", database.schema.database_name().into()),
            ("pid", session_id(self.session.pid())),
            ("transaction_start", time_of_day(began)),
            ("statement_start", time_of_day(started)),
            ("object", text(object)),
            ("statement", text(statement)),
        ])?;
        let state = self.audit.get_or_init(Box::default);
        state.standing.borrow_mut().push(state.events.borrow().len());
        state.events.borrow_mut().push(own);
        Ok(())
    }
}
