//! The later transactions of a `CALL` or a `DO` that commits as it goes.

use std::mem::take;
use std::time::Instant;

use shardline_sql::{Reply, Script};
use shardline_value::{ErrorFields, SqlError, SqlState};

use super::script::{Dispatch, Then};
use crate::refusal;

/// The notices wait for the statement's answer, outside any one transaction's budget.
const NOTICE_BYTES_MAX: usize = 16 << 20;

/// `reply` is that of the first transaction.
pub async fn finish_procedure(
    dispatch: &mut Dispatch<'_, '_>,
    script: &mut Script,
    reply: &mut Reply,
) {
    let (start, limit) = (Instant::now(), dispatch.session.settings.current.statement_timeout);
    let (mut notices, mut bytes) = (Vec::new(), 0);
    let mut number = 1;
    let is_last = loop {
        let raised = reply.outcomes.iter_mut().flat_map(|it| take(&mut it.notices));
        for notice in raised.chain(take(&mut reply.notices)) {
            bytes += size_of::<ErrorFields>() + notice.report.to_string().len();
            notices.push(notice);
        }
        let procedure = &dispatch.session.backend.procedure;
        let is_last = !procedure.has_more();
        if !procedure.goes_on(reply.error.is_none()) {
            break is_last;
        }
        number += 1;
        dispatch.session.parts.ended += 1;
        dispatch.session.parts.has_committed_in_procedure = true;
        dispatch.session.adopt_session(reply);
        dispatch.session.adopt_audited_events(reply);
        dispatch.session.audit_commit();
        dispatch.session.begin_next();
        if limit.is_some_and(|limit| start.elapsed() > limit) {
            let message = "canceling statement due to statement timeout";
            *reply = SqlError::new(SqlState::QUERY_CANCELED, message).into();
        } else if bytes > NOTICE_BYTES_MAX {
            let message = "the procedure has raised too many notices";
            *reply = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).into();
        } else {
            reply.clear();
            let began = script.session.context.statement_start;
            script.session = dispatch.session.for_job();
            script.session.context.statement_start = began;
            dispatch.run_transaction(script, Then::Commit, reply).await;
        }
    };
    dispatch.session.parts.has_more = !is_last;
    let is_unknown = dispatch.session.transaction.is_outcome_unknown();
    reply.error = reply.error.take().map(|error| match number {
        _ if is_unknown => refusal::of_part_in_doubt(error, number, is_last),
        1 => error,
        _ => refusal::of_later_part(error),
    });
    match reply.outcomes.first_mut().filter(|_| reply.error.is_none()) {
        Some(outcome) => outcome.notices = notices,
        None => reply.notices = notices,
    }
}
