//! How the audit log's events have ended.
//!
//! An event's own line says only that it was tried. Its job's reply lists it, and the session's node,
//! which alone learns how the transaction ends, then writes one `outcome` line. So no event is called
//! committed before it is. One from a try that was given up is in no reply, and so in no such line.

use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError, SqlState, Value};

use super::{audit, time_of_day};
use crate::Settings;

/// A transaction with more has several lines, and only the last has its `outcome`.
const EVENTS_A_LINE: usize = 1000;

/// What a job knows of an event that it has logged. Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct AuditedEvent {
    id: u64,
    /// The error that has ended its statement, or the block of a function that it was in.
    pub(super) error: Option<SqlState>,
    /// Whether it stays undone even if its transaction commits.
    pub(super) is_undone: bool,
}

impl AuditedEvent {
    pub(super) fn new() -> AuditedEvent {
        AuditedEvent { id: rand::random(), error: None, is_undone: false }
    }

    pub(super) fn id(&self) -> Value {
        format!("{:016x}", self.id).into()
    }

    fn json(&self, ending: Ending) -> String {
        let AuditedEvent { id, error, is_undone } = *self;
        let (code, ending) = (code_of(error), if is_undone { Ending::RolledBack } else { ending });
        format!(r#"{{"id":"{id:016x}","sqlstate":"{code}","outcome":"{}"}}"#, ending.name())
    }
}

#[derive(Clone, Copy)]
pub enum Ending {
    Committed,
    RolledBack,
    Unknown,
}

impl Ending {
    fn name(self) -> &'static str {
        match self {
            Ending::Committed => "committed",
            Ending::RolledBack => "rolled_back",
            Ending::Unknown => "unknown",
        }
    }
}

fn code_of(error: Option<SqlState>) -> String {
    error.unwrap_or(SqlState::SUCCESSFUL_COMPLETION).as_str().into()
}

/// The events of one transaction, until it ends.
pub struct AuditTrail {
    /// As in each event's line. `None` for what is done apart from any transaction.
    transaction_start: Option<i64>,
    pub events: Vec<AuditedEvent>,
    /// What has made the transaction fail.
    pub error: Option<SqlState>,
}

impl AuditTrail {
    pub fn new(transaction_start: Option<i64>) -> AuditTrail {
        AuditTrail { transaction_start, events: Vec::new(), error: None }
    }

    /// To a savepoint before which there were so many events.
    pub fn roll_back(&mut self, kept: usize) {
        self.events[kept..].iter_mut().for_each(|it| it.is_undone = true);
        self.error = None;
    }

    /// If the line cannot be written, the log leaves the outcome unknown. It is too late to refuse anything.
    pub fn end(self, ending: Ending, settings: &Settings, pid: u32) {
        let lines = self.events.len().div_ceil(EVENTS_A_LINE).max(1);
        let mut chunks = self.events.chunks(EVENTS_A_LINE);
        _ = (1..=lines).try_for_each(|line| {
            let events = chunks.next().unwrap_or_default().iter().map(|it| it.json(ending));
            let events = format!("[{}]", Vec::from_iter(events).join(","));
            let if_last = |text: &str| if line == lines { text.into() } else { Value::Null };
            audit(&[
                ("event", "outcome".into()),
                ("user", (*settings.login().name).into()),
                ("pid", super::session_id(pid)),
                ("transaction_start", self.transaction_start.map_or(Value::Null, time_of_day)),
                ("outcome", if_last(ending.name())),
                ("sqlstate", if_last(&code_of(self.error))),
                ("events", Value::Json(events.as_str().into())),
            ])
        });
    }
}

/// What is part of no transaction, such as a replication command. If it is dropped, its outcome stays unknown.
#[must_use]
pub struct AuditedAction<'a> {
    event: AuditedEvent,
    settings: &'a Settings,
    pid: u32,
}

impl<'a> AuditedAction<'a> {
    pub fn begin(
        (event, object): (&str, &str),
        publications: Option<&[String]>,
        settings: &'a Settings,
        pid: u32,
    ) -> Result<AuditedAction<'a>> {
        let action = AuditedAction { event: AuditedEvent::new(), settings, pid };
        audit(&[
            ("event", event.into()),
            ("id", action.event.id()),
            ("user", (*settings.login().name).into()),
            ("pid", super::session_id(pid)),
            ("object", object.into()),
            ("publications", publications.map_or(Value::Null, |it| it.join(", ").into())),
        ])?;
        Ok(action)
    }

    pub fn end(self, error: Option<&SqlError>) {
        let error = error.map(|it| it.code);
        // A lost connection, a failover or a cancel request may cut it short after it has taken effect.
        let ending = match error {
            None => Ending::Committed,
            Some(code) if ["08", "40", "57"].contains(&&code.as_str()[..2]) => Ending::Unknown,
            Some(_) => Ending::RolledBack,
        };
        let events = vec![AuditedEvent { error, ..self.event }];
        AuditTrail { transaction_start: None, events, error }.end(ending, self.settings, self.pid);
    }
}
