//! The audit log's events. What cannot be logged is refused.
//!
//! A statement is logged where it runs, before it has any effect. So none is missed if the
//! client hangs up or its gateway fails, but a statement that is run again is logged again.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::OnceLock;

use shardline_value::{Context, Result, SqlError, SqlState, Value};

use crate::access::{Need, Privilege};
use crate::catalog::Oid;
use crate::execute::Run;
use crate::parse::lexer::Lexer;
use crate::parse::redacted_within;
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
    logged: RefCell<Vec<Need>>,
}

static WRITER: OnceLock<Writer> = OnceLock::new();

/// For the whole process, before it runs any statement.
pub fn turn_on_audit(writer: Writer) {
    _ = WRITER.set(writer);
}

#[inline(always)]
pub(crate) fn is_on() -> bool {
    WRITER.get().is_some()
}

/// Logs what is about to be done, if there is an audit log. After an error it must not be done.
pub fn audit(fields: &[(&str, Value)]) -> Result<()> {
    let Some(write) = WRITER.get() else { return Ok(()) };
    write(fields).map_err(|why| error!(IO_ERROR, "could not write the audit log: {why}"))
}

impl Backend {
    /// A use is logged before its rights are checked, so this is what tells a refusal from a success.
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

    /// For what can cost a consumer its changes, or give another a slot to read.
    pub fn audit_slot(&self, event: &str, slot: &str, settings: &Settings) -> Result<()> {
        audit(&[
            ("event", event.into()),
            ("user", (*settings.login().name).into()),
            ("pid", Value::Int(self.pid.into())),
            ("object", slot.into()),
        ])
    }
}

impl AuditState {
    pub fn begin_statement(&self, statement: Rc<Tally>) {
        self.statement.replace(Some(statement));
        self.logged.borrow_mut().clear();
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
            if state.logged.borrow().contains(&need) {
                continue;
            }
            let event = match need.1 {
                Privilege::Nothing | Privilege::AnyChange | Privilege::AnyWrite => "use".into(),
                privilege => privilege.name().to_ascii_lowercase(),
            };
            self.log_about(&event, need.0)?;
            state.logged.borrow_mut().push(need);
        }
        Ok(())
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
        let started =
            Value::TimestampTz(self.context().statement_start).to_text(&Context::default());
        let (role, database, settings) =
            (self.role_name(self.current_role()).ok(), self.database(), self.settings());
        let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
        let pid = self.session.pid();
        audit(&[
            ("event", event.into()),
            ("user", (*settings.login().name).into()),
            ("role", text(role.as_deref())),
            ("database", database.schema.database_name().into()),
            ("pid", if pid == 0 { Value::Null } else { Value::Int(pid.into()) }),
            ("statement_start", (*started).into()),
            ("object", text(object)),
            ("statement", text(statement)),
        ])
    }
}
