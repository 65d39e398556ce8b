//! What a request may be told, given the transactions that it has already ended.
//!
//! A request is all that a client sends for one ReadyForQuery. It may say `COMMIT` several times, and so
//! may a procedure that it calls. A driver may show only the request's error, and its caller takes any
//! but 08007 to mean that nothing has committed.

use shardline_sql::RequestPart;
use shardline_value::SqlError;

use crate::refusal;
use crate::wire::Closed;

#[derive(Default)]
pub struct Parts {
    /// How many transactions it has committed or rolled back.
    pub ended: u64,
    /// Whether a `COMMIT` of its own has succeeded.
    pub has_committed: bool,
    /// The same for a procedure's. That words its errors itself.
    pub has_committed_in_procedure: bool,
    /// Whether work follows the commit that has failed, and so is skipped.
    pub has_more: bool,
}

impl Parts {
    /// The error of its latest transaction, as the client is to hear it.
    pub fn word(&self, mut error: SqlError, is_in_doubt: bool) -> SqlError {
        if is_in_doubt && (self.ended > 0 || self.has_more) {
            let part = RequestPart { number: self.ended + 1, is_last: !self.has_more };
            error = refusal::with_id_of_part(error, &part);
        }
        if self.has_committed { refusal::after_commit_in_query(error, is_in_doubt) } else { error }
    }

    /// The reason for closing could be taken for the answer to its commit.
    pub fn word_closing(&self, closed: Closed) -> Closed {
        match closed {
            Closed::Fatal(why) if self.has_committed || self.has_committed_in_procedure => {
                refusal::closing_after_commit(&why).into()
            }
            closed => closed,
        }
    }
}
