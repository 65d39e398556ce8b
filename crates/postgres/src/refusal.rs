//! What a client hears when its transaction fails for a reason other than its own SQL.
//!
//! 40001 is permission to run the transaction again, so it is given only for one that is known not
//! to have committed. Every passing trouble gets that code, since it is the one that clients retry.

use shardline_sql::{Reply, RequestPart};
use shardline_transaction::{Abort, Failure, OutcomeId};
use shardline_value::{SqlError, SqlState};

use crate::watch::Interruption;

const RETRY: &str = "Nothing was written. Run the transaction again from its start.";

/// For a session that is between transactions, or a login.
#[cold]
pub fn leaving(code: SqlState) -> SqlError {
    SqlError::new(code, "terminating connection because this node is about to stop")
        .with_hint("No transaction was open. Connect to another node.")
}

#[cold]
pub fn deposed(code: SqlState) -> SqlError {
    SqlError::new(
        code,
        "terminating connection because a standby of this cluster has been promoted",
    )
    .with_hint("Connect to the promoted cluster.")
}

pub fn failed(failure: Failure) -> SqlError {
    match failure {
        Failure::Error(reply) => Reply::decode(&reply)
            .error
            .unwrap_or_else(|| SqlError::internal("a job failed without saying why")),
        Failure::Aborted(abort) => aborted(abort),
        Failure::CanceledAt(_) => aborted(Abort::Canceled),
        Failure::Unavailable { partition, missing } => unavailable(partition.0, &missing),
        Failure::Poison { partition } => retry("the transaction was not sent to a third node")
            .with_detail(format!(
                "Two primaries of partition {} failed while they ran it, so it may be the cause.",
                partition.0
            )),
        Failure::Unknown { partition, id } => unknown(partition.0, id.as_deref()),
    }
}

fn unknown(partition: u32, id: Option<&OutcomeId>) -> SqlError {
    let advice = match id {
        Some(id) => format!("To learn which, and make that final, run SELECT shardline_outcome('{id}')."),
        None => "Before you send it again, make sure that a repeat is harmless, for example by a unique request id.".into(),
    };
    let message = "could not learn whether the transaction committed";
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
        .with_detail(format!("Partition {partition} decides it, and did not answer."))
        .with_hint(format!("It takes effect once and whole, or not at all. {advice}"))
}

fn aborted(abort: Abort) -> SqlError {
    match abort {
        Abort::Deadlock => {
            SqlError::new(SqlState::DEADLOCK_DETECTED, "deadlock detected").with_hint(RETRY)
        }
        Abort::LockTimeout => {
            SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
        }
        Abort::Mispredicted | Abort::Diverged | Abort::Postponed | Abort::NeedsSnapshot => {
            retry("could not serialize access due to a concurrent transaction")
        }
        Abort::WroteOnSnapshot => retry(
            "could not serialize access because the transaction reads a snapshot",
        )
        .with_detail(
            "It had only read while a writer waited for it, or its role has no right to write. \
                 The next transaction on this connection will keep its locks.",
        ),
        Abort::Overloaded(partition) => retry(
            "could not run the transaction because a partition is overloaded",
        )
        .with_detail(format!(
            "Partition {} has more work than it can do, perhaps for a hot row.",
            partition.0
        )),
        Abort::Lost(partition) => retry(
            "could not continue because the transaction's locks were lost",
        )
        .with_detail(format!("Partition {} failed over, moved or did not answer.", partition.0)),
        Abort::StaleCatalog => {
            retry("could not serialize access due to a concurrent change of the schema")
        }
        Abort::Overdue => retry("the transaction has been open for too long").with_detail(
            "One that takes a table out of a publication must commit within an hour of that.",
        ),
        Abort::TooManyEvents => SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            "the transaction has over a million changes of published tables",
        )
        .with_hint("Make them in batches, or set real_time_order = true on some publication."),
        Abort::HeldHiddenRow => {
            retry("could not serialize access because the transaction held up hidden rows")
                .with_detail("It has named or scanned rows that a policy hides from it.")
        }
        Abort::WroteInput => shardline_sql::wrote_snapshot_table(),
        Abort::TooManyColdRows => SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail("The transaction has locked more cold rows than fit in memory.")
            .with_hint("Work in smaller batches, or read them in a READ ONLY transaction."),
        Abort::Unreadable(partition) => {
            SqlError::new(SqlState::IO_ERROR, "could not read a file of cold rows")
                .with_detail(format!(
                    "Partition {} has no copy of it that can be read.",
                    partition.0
                ))
                .with_hint("Nothing was written. See the nodes' logs.")
        }
        Abort::FileAway(partition) => retry("could not get a file of cold rows in time")
            .with_detail(format!(
                "Partition {} waits for a node or the archive to supply a copy of it.",
                partition.0
            ))
            .with_hint("Start any node that is down, then run the transaction again."),
        // A connection reports its own interruptions, so the client did not ask for this one.
        Abort::Canceled => transaction_lost(),
    }
}

fn unavailable(partition: u32, missing: &[String]) -> SqlError {
    let error = retry(format!("partition {partition} is unavailable"));
    let Some(first) = missing.first() else {
        return error.with_detail("This node cannot reach a primary for it.");
    };
    error
        .with_detail(format!("It cannot serve until it hears from {}.", missing.join(", ")))
        .with_hint(format!(
            "Nothing was written. Start the missing nodes, then run the transaction again. If one \
             is gone for good, say so with \"shardline cluster forget --node {first}\". If they run, \
             this node is cut off from them, so connect to another."
        ))
}

pub fn overloaded() -> SqlError {
    retry("could not start the transaction because the node is overloaded")
        .with_detail("More transactions are waiting to start than the cluster can finish in time.")
        .with_hint("Nothing was written. Wait a little, then run the transaction again.")
}

pub fn schema_changed() -> SqlError {
    aborted(Abort::StaleCatalog)
}

pub fn transaction_lost() -> SqlError {
    retry("could not continue because the transaction was aborted")
}

pub fn savepoint_lost(name: &str) -> SqlError {
    retry(format!("could not roll back to savepoint \"{name}\""))
        .with_detail("A deadlock, a failover or a cancellation ended the whole transaction.")
}

pub fn closing_after_commit(why: &SqlError) -> SqlError {
    let message = "the session was ended after a commit, before the rest of its request";
    SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
        .with_detail(format!("The cause: {}.", why.message))
        .with_hint("What the request has committed stays. The rest has not committed.")
}

/// For an 08007 after which the connection is closed.
pub fn before_closing(error: SqlError) -> SqlError {
    let hint = error.hint.as_deref().unwrap_or_default();
    let hint = format!("{hint} Use another connection, since this one will be closed.");
    error.with_hint(hint)
}

/// For doubt about one of a procedure's several transactions. They are numbered from 1.
pub fn of_part_in_doubt(error: SqlError, number: u64, is_last: bool) -> SqlError {
    let rest = match is_last {
        true => "It is the last, so the procedure is complete only if it commits.",
        false => "The rest was not run, so the procedure is incomplete even if it commits.",
    };
    let hint = format!(
        "What the procedure committed earlier stays. This error concerns only \
         transaction {number} of the procedure. {rest} {}",
        error.hint.as_deref().unwrap_or_default()
    );
    let mut error = error.with_hint(hint);
    let message = format!("the procedure stopped at its transaction {number}, which is in doubt");
    error.message = message;
    error
}

/// Has the id in an 08007 answer for the whole request.
pub fn with_id_of_part(error: SqlError, part: &RequestPart) -> SqlError {
    let call = "shardline_outcome('";
    match error.hint.as_deref().map(|hint| hint.replace(call, &format!("{call}{part}"))) {
        Some(hint) => error.with_hint(hint),
        None => error,
    }
}

fn invites_retry(error: &SqlError) -> bool {
    error.hint.as_ref().is_some_and(|it| it.starts_with("Nothing was written"))
}

/// For a query of several transactions. A driver may show only its error, and not the earlier commits.
pub fn after_commit_in_query(error: SqlError, is_in_doubt: bool) -> SqlError {
    let advice = match error.hint.as_deref() {
        Some(hint) if is_in_doubt => hint,
        _ if invites_retry(&error) || error.code == SqlState::SERIALIZATION_FAILURE => {
            "Send the query again only from there."
        }
        _ => return error,
    };
    let hint = format!(
        "What the query committed earlier stays. This error concerns only its latest transaction. \
         {advice}"
    );
    error.with_hint(hint)
}

/// The usual hints would have a client call a procedure again that has committed some of its work.
pub fn of_later_part(error: SqlError) -> SqlError {
    if !invites_retry(&error) {
        return error;
    }
    error.with_hint(
        "What the procedure committed earlier stays. This error concerns only its last \
         transaction, so call it again only if a repeat is harmless.",
    )
}

/// For doubt about a transaction that only prepares its statement. Nobody will run the rest, so the
/// statement has failed either way, and the outcome of that one transaction would mislead.
pub fn left_unfinished() -> SqlError {
    retry("could not finish the statement because a partition did not answer").with_hint(
        "Run it again. CREATE INDEX CONCURRENTLY may have left an invalid index: drop that first.",
    )
}

pub fn interrupted(interruption: Interruption) -> SqlError {
    let cause = match interruption {
        Interruption::Canceled => "user request",
        Interruption::TimedOut => "statement timeout",
        Interruption::LockTimedOut => return aborted(Abort::LockTimeout),
        Interruption::HungUp => "loss of the connection",
    };
    SqlError::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"))
}

fn retry(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message.into()).with_hint(RETRY)
}

#[cfg(test)]
mod tests {
    use shardline_transaction::PartitionId;

    use super::*;

    #[test]
    fn an_abort_that_the_client_did_not_ask_for_is_no_cancellation() {
        assert_eq!(failed(Failure::Aborted(Abort::Canceled)).code.as_str(), "40001");
    }

    #[test]
    fn only_an_unknown_outcome_is_08007() {
        let partition = PartitionId(7);
        assert_eq!(failed(Failure::Unknown { partition, id: None }).code.as_str(), "08007");
        assert_eq!(failed(Failure::Aborted(Abort::Lost(partition))).code.as_str(), "40001");

        let error = failed(Failure::Unavailable { partition, missing: vec!["node-2".into()] });
        assert_eq!(error.code.as_str(), "40001");
        assert!(error.hint.as_ref().unwrap().contains("shardline cluster forget --node node-2"));
    }
}
