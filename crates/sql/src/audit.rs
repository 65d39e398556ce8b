//! The audit log's events about statements.
//!
//! Each is written where its statement runs, before that has any effect. So none is missed if the
//! client hangs up or its gateway fails, but a statement that is run again is logged again.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use shardline_value::{Context, Value};

use crate::access::{Need, Privilege};
use crate::catalog::Oid;
use crate::execute::Run;
use crate::parse::lexer::Lexer;
use crate::parse::redacted;
use crate::statistics::Tally;

/// That of the `tracing` events which make up the log.
pub const AUDIT_TARGET: &str = "audit";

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

/// `tracing::enabled!` would not do. Where layers have filters, it makes one lose the next event.
static IS_ON: AtomicBool = AtomicBool::new(false);

/// For the whole process, before it runs any statement.
pub fn turn_on_audit() {
    IS_ON.store(true, Relaxed);
}

#[inline(always)]
pub(crate) fn is_on() -> bool {
    IS_ON.load(Relaxed)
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
    pub(crate) fn audit_uses(&self, needs: &[Need]) {
        let database = self.database();
        for &need in needs.iter().filter(|&&need| database.is_audited(need)) {
            let state = self.audit.get_or_init(Box::default);
            if state.logged.borrow().contains(&need) {
                continue;
            }
            state.logged.borrow_mut().push(need);
            let event = match need.1 {
                Privilege::Nothing | Privilege::AnyChange | Privilege::AnyWrite => "use".into(),
                privilege => privilege.name().to_ascii_lowercase(),
            };
            self.log_about(&event, need.0);
        }
    }

    /// For a change of the schema that a built-in function makes.
    pub(crate) fn audit_change_of(&self, object: Oid) {
        if is_on() {
            self.log_about("ddl", object);
        }
    }

    pub(crate) fn audit_definition(&self, text: &str) {
        if is_on() && Lexer::new(text).next().is_none_or(|verb| !verb.is_any(HARMLESS_VERBS)) {
            self.log_audit("ddl", None, Some(&redacted(text)));
        }
    }

    fn log_about(&self, event: &str, object: Oid) {
        let schema = &self.database().schema;
        let namespace = schema.namespace_of(object).map_or("", |it| schema.namespace_name(it));
        let object = format!("{namespace}.{}", schema.kind_and_name(object).1);
        let statement = self.audit.get().and_then(|it| it.statement.borrow().clone());
        self.log_audit(event, Some(&object), statement.as_ref().map(|it| it.text.as_str()));
    }

    fn log_audit(&self, event: &str, object: Option<&str>, statement: Option<&str>) {
        let started =
            Value::TimestampTz(self.context().statement_start).to_text(&Context::default());
        let (role, database, settings) =
            (self.role_name(self.current_role()).ok(), self.database(), self.settings());
        shardline_fiber::unbroken(|| {
            tracing::info!(
                target: AUDIT_TARGET,
                event,
                user = settings.login().name,
                role,
                database = database.schema.database_name(),
                pid = Some(self.session.pid()).filter(|&pid| pid != 0),
                statement_start = &*started,
                object,
                statement,
            )
        });
    }
}
