# A timeout that a function set missed the statements that came with its call

## How it showed

`SELECT hurry(); SELECT pg_sleep(1)` ran under the old timeout, whether the function had shortened or lifted it. And a batch that began with `set_config` and timed out did not send that call's row.

## Cause

The connection set a batch's deadline as it started, and [foresaw](clients-a-timeout-from-set-config-comes-late.md) only plain calls of `set_config`. A job that is stopped gives no outcomes.

## Fix

When a statement has changed the timeout and others follow, the job tells its connection, which sets a new deadline for those. A job that has travelled is run again on its session's node for that.
The batch stays whole, so the server still retries it, and a retry gets no more time. Ending the batch there would have let `40P01` reach clients, as it did before.

The connection works out the rows of a batch's first `set_config`s along with their timeout, and sends them before `57014`.

## Test

`a_timeout_that_a_function_sets_holds_for_the_rest_of_its_batch` and `a_block_whose_function_sets_its_timeout_is_still_retried` in `blocks.rs`. `protocol/timeout_by_function.txt` has all of PostgreSQL's answers again.

## Cost

A transaction that arrives whole, and whose function changes the timeout before its last statement, starts twice and is driven from its session's node.
In a debug build on a busy machine, nine clients then made 0.6 times as many transfers among 5,000 rows, and a sixth as many among four. None got an error.
`SET LOCAL` or a plain `set_config` at its start costs nothing of that.

## Still open

Any other statement before the one that times out loses its result, since the job is dropped with its outcomes. The transaction has failed either way.
The case is `a-batch-that-times-out-gives-no-rows.py`.
