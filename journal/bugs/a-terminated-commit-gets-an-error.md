# A request was told of an error, or an outcome, that hid its commits

Found by a tester of the promises, promises-4 and promises-1 of 0.6.

## How it showed

- JDBC's `commit()` threw `57P01` for a stored payment, when `pg_terminate_backend` came during the commit.
- A message of three transactions got `08007`. `shardline_outcome` then said `aborted` with the first stored, or `committed` with two never run.

## Cause

Three places each knew a little of what a request had done. A simple query noted that it had said `COMMIT`, and a procedure counted its transactions. The extended protocol noted nothing.
So the connection looked for a termination between an Execute of `COMMIT` and its Sync, and only a procedure's id carried a number.

## Fix

`session/parts.rs` has the one record: how many transactions the request has ended, whether it has committed, and whether work is left. Every error and every closing goes through it.

- A Sync that only completes a commit is answered before a termination. The error then waits for the next request, or for a second.
- Any other closing after a commit sends the answers so far, and then `08007`. `a_terminated_session_hears_of_its_commit` had expected `57P01` there.
- That holds after a procedure's own `COMMIT` too, which the first fix had missed (a tester of the fix, contention-3).
- The id of an `08007` has the count, in simple queries, pipelines and procedures alike.

In a pipeline, "work is left" goes by the messages that have arrived.

## Test

In `outcomes.rs`: `a_commit_is_answered_in_full_before_its_session_is_ended`, `a_session_that_is_ended_as_it_commits_hears_no_error_for_that_commit` and `doubt_about_one_commit_of_a_message_has_an_id_that_answers_for_all_of_it`.

## Cost

A session that is ended late in a message with a `COMMIT` finds the reason only in the error's detail.
