# A timeout from `set_config` missed the statements that came with it

## How it showed

After `SELECT set_config('statement_timeout', ...)`, the other statements of its message or pipeline ran under the old timeout: for ever, or cancelled although it had been lifted.

## Cause

Statements that arrive together are one job, whose deadline is set as it starts.

## Fix

A batch ends after a statement that changes settings and names that one, in its text or as a parameter. A function that sets it from within [was noticed only later](clients-a-functions-timeout-misses-its-batch.md).

That alone was worse than the bug. Many applications begin every transaction so, and it no longer arrived whole: a fifth of crossing transfers got `40P01`, and none had before.
So if the batch has done nothing but `SELECT set_config(...)` with known values, the connection works out the timeout itself, and the batch goes on under it.
It follows their `search_path` too, which may lead to a user's function of that name.

## Test

`protocol/timeout_by_function.txt`, recorded from PostgreSQL, and `a_block_that_begins_by_setting_its_timeout_still_arrives_whole` in `blocks.rs`.

## Cost

A transaction that sets its timeout after other work, or from a table or a function's result, runs in two steps, as one with a late `SET LOCAL` does. So its client can get `40001` or `40P01`.
