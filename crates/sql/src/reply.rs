//! What a job answers. The reply of a transaction that wrote is stored with it, so it is kept small.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_transaction::Halt;
use shardline_transaction::replication::ClusterVersion;
use shardline_value::{Column, SqlError, Value};

use crate::{Assigned, Backfill, Cursor, Sequences, Severity, Tag, job};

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

    /// Encodes one that has an error. Since cluster version 4 the error's schema follows it.
    pub(crate) fn to_halt(&self, version: ClusterVersion) -> Halt {
        let schema = self.error.as_ref().and_then(|error| error.schema.as_ref());
        Halt::Error(match schema.filter(|_| version >= ClusterVersion::RELEASE_0_4) {
            Some(schema) => job::encode(&(self, schema)),
            None => job::encode(self),
        })
    }

    /// Reads the result of a script's job, whether it succeeded or failed with the engine's error.
    pub fn decode(bytes: &[u8]) -> Reply {
        let Ok((mut reply, rest)) = postcard::take_from_bytes::<Reply>(bytes) else {
            return SqlError::internal("malformed reply").into();
        };
        if let Some(error) = &mut reply.error {
            error.schema = postcard::from_bytes(rest).ok();
        }
        reply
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

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Notice {
    pub severity: Severity,
    pub report: SqlError,
}
