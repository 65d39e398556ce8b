//! What a job answers. The reply of a transaction that wrote is stored with it, so it is kept small.

use std::fmt;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_value::{Column, SqlError, Value};

use crate::{Assigned, Backfill, Cursor, Sequences};

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Reply {
    /// One for each statement that succeeded.
    pub outcomes: Vec<Outcome>,
    /// The error of the next statement. If there is one, nothing was committed.
    pub error: Option<SqlError>,
    /// The notices of the statement that failed, or of the deferred triggers.
    pub notices: Vec<Notice>,
    /// What the session should remember from now on, if that has changed.
    pub sequences: Option<Sequences>,
    pub assigned: Option<Assigned>,
    /// Those that functions have opened, if the transaction goes on.
    #[serde(with = "shardline_value::one_by_one")]
    pub cursors: Vec<Cursor>,
    /// Nothing was committed, and it must be run on the client's node. It needs the session, or its
    /// results would hold up every node and link that carried them in one message.
    pub needs_gateway: bool,
    /// What its statement has left to be done after the commit.
    pub backfill: Option<Backfill>,
    /// The transaction may commit only after a script that [commits](crate::Script::commits).
    pub has_deferred_events: bool,
}

impl Reply {
    /// Whether it says no more than that each statement has written its one row. Any other count is
    /// a fact on which a client may act without committing, as on "no such account".
    pub(crate) fn only_acknowledges(&self) -> bool {
        let is_bare = |it: &Outcome| {
            it.tag.is_write() && it.tag.count() == 1 && it.rows.is_empty() && it.notices.is_empty()
        };
        !self.outcomes.is_empty()
            && self.outcomes.iter().all(is_bare)
            && self.error.is_none()
            && self.notices.is_empty()
            && self.assigned.is_none()
            && self.cursors.is_empty()
    }

    /// Reads the result of a script's job, whether it succeeded or failed with the engine's error.
    pub fn decode(bytes: &[u8]) -> Reply {
        postcard::from_bytes(bytes).unwrap_or_else(|_| SqlError::internal("malformed reply").into())
    }
}

impl From<SqlError> for Reply {
    fn from(error: SqlError) -> Reply {
        Reply { error: Some(error), ..Reply::default() }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Outcome {
    pub tag: Tag,
    /// Given only for a statement that returns rows and was not prepared.
    pub columns: Option<Rc<[Column]>>,
    #[serde(with = "shardline_value::one_by_one")]
    pub rows: Vec<Vec<Value>>,
    #[serde(with = "shardline_value::one_by_one")]
    pub notices: Vec<Notice>,
}

/// What a statement did. It displays as PostgreSQL's command tag.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Tag {
    Select(u64),
    Insert(u64),
    Update(u64),
    Delete(u64),
    Merge(u64),
    Copy(u64),
    Other(String),
}

impl Tag {
    pub(crate) fn is_write(&self) -> bool {
        matches!(self, Tag::Insert(_) | Tag::Update(_) | Tag::Delete(_))
    }

    pub fn count(&self) -> u64 {
        match *self {
            Tag::Select(n)
            | Tag::Insert(n)
            | Tag::Update(n)
            | Tag::Delete(n)
            | Tag::Merge(n)
            | Tag::Copy(n) => n,
            Tag::Other(_) => 0,
        }
    }

    pub fn with_count(&self, count: u64) -> Tag {
        match self {
            Tag::Select(_) => Tag::Select(count),
            Tag::Insert(_) => Tag::Insert(count),
            Tag::Update(_) => Tag::Update(count),
            Tag::Delete(_) => Tag::Delete(count),
            Tag::Merge(_) => Tag::Merge(count),
            Tag::Copy(_) => Tag::Copy(count),
            Tag::Other(_) => self.clone(),
        }
    }
}

impl From<&str> for Tag {
    fn from(name: &str) -> Tag {
        Tag::Other(name.into())
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Tag::Select(count) => write!(f, "SELECT {count}"),
            Tag::Insert(count) => write!(f, "INSERT 0 {count}"),
            Tag::Update(count) => write!(f, "UPDATE {count}"),
            Tag::Delete(count) => write!(f, "DELETE {count}"),
            Tag::Merge(count) => write!(f, "MERGE {count}"),
            Tag::Copy(count) => write!(f, "COPY {count}"),
            Tag::Other(name) => f.write_str(name),
        }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Notice {
    pub severity: Severity,
    pub report: SqlError,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Severity {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
}

impl Severity {
    pub fn as_str(self) -> &'static str {
        match self {
            Severity::Debug => "DEBUG",
            Severity::Log => "LOG",
            Severity::Info => "INFO",
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
        }
    }
}
