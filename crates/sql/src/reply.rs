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
    /// Encodes one that has an error.
    pub(crate) fn to_halt(&self, version: ClusterVersion) -> Halt {
        self.halt_from(job::encode(self), version)
    }

    /// Since cluster version 4 the error's schema follows the reply.
    fn halt_from(&self, encoded: Vec<u8>, version: ClusterVersion) -> Halt {
        let schema = self.error.as_ref().and_then(|error| error.schema.as_ref());
        Halt::Error(match schema.filter(|_| version >= ClusterVersion::RELEASE_0_4) {
            Some(schema) => job::append(schema, encoded),
            None => encoded,
        })
    }

    /// Reads the result of a script's job, whether it succeeded or failed with the engine's error.
    pub fn decode(bytes: &[u8]) -> Reply {
        // Most have nothing but outcomes, and each other field is then a zero.
        if let Some(start) = bytes.strip_suffix(&[0; 8])
            && let Ok((outcomes, [])) = postcard::take_from_bytes(start)
        {
            return Reply { outcomes, ..Reply::default() };
        }
        let Ok((mut reply, rest)) = postcard::take_from_bytes::<Reply>(bytes) else {
            return SqlError::internal("malformed reply").into();
        };
        if let Some(error) = &mut reply.error {
            error.schema = postcard::from_bytes(rest).ok();
        }
        reply
    }
}

/// Encodes a [`Reply`] as its statements end, so that their rows need not be kept.
pub(crate) struct ReplyWriter {
    /// The first is left for the count.
    bytes: Vec<u8>,
    count: usize,
    /// Whether each statement has only written its one row.
    are_bare: bool,
    has_rows: bool,
}

impl ReplyWriter {
    pub fn new() -> ReplyWriter {
        let mut bytes = Vec::with_capacity(64);
        bytes.push(0);
        ReplyWriter { bytes, count: 0, are_bare: true, has_rows: false }
    }

    pub fn push(&mut self, outcome: &Outcome, expected_bytes: usize) {
        let Outcome { tag, rows, notices, .. } = outcome;
        self.count += 1;
        self.has_rows |= !rows.is_empty();
        self.are_bare &=
            tag.is_write() && tag.count() == 1 && rows.is_empty() && notices.is_empty();
        self.append(outcome, expected_bytes);
    }

    #[inline]
    fn append(&mut self, part: &impl Serialize, expected_bytes: usize) {
        // Growing a big buffer is one long copy.
        if expected_bytes > 256 {
            job::make_room(&mut self.bytes, expected_bytes);
            self.bytes.reserve(expected_bytes);
        }
        self.bytes = job::append(part, std::mem::take(&mut self.bytes));
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn has_rows(&self) -> bool {
        self.has_rows
    }

    /// Whether it would say no more than that each statement has written its one row. Any other count
    /// is a fact on which a client may act without committing, as on "no such account".
    pub fn only_acknowledges(&self, rest: &Reply) -> bool {
        !self.is_empty()
            && self.are_bare
            && rest.error.is_none()
            && rest.notices.is_empty()
            && rest.assigned.is_none()
            && rest.cursors.is_empty()
    }

    /// Takes all of the reply but its outcomes.
    pub fn finish(
        mut self,
        rest: &Reply,
        expected_bytes: usize,
        version: ClusterVersion,
    ) -> Result<Vec<u8>, Halt> {
        let own_count = self.bytes.len();
        self.append(rest, expected_bytes);
        assert_eq!(self.bytes.remove(own_count), 0);
        match self.count {
            ..128 => self.bytes[0] = self.count as u8,
            count => drop(self.bytes.splice(..1, job::encode(&count))),
        }
        if rest.error.is_some() { Err(rest.halt_from(self.bytes, version)) } else { Ok(self.bytes) }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_is_written_in_parts_is_encoded_as_a_whole_one_is() {
        for count in [0, 1, 127, 128, 20_000] {
            let outcomes = Vec::from_iter((0..count).map(|number| Outcome {
                tag: Tag::Select(1),
                columns: None,
                rows: vec![vec![Value::Int(number)]],
                notices: Vec::new(),
            }));
            let (mut writer, rest) =
                (ReplyWriter::new(), Reply { has_deferred_events: true, ..Reply::default() });
            outcomes.iter().for_each(|outcome| writer.push(outcome, 0));
            let written = writer.finish(&rest, 0, ClusterVersion::RELEASE_0_4).unwrap();
            assert_eq!(written, job::encode(&Reply { outcomes, ..rest }));
        }
    }
}
