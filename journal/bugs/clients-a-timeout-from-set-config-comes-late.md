# A timeout from `set_config` missed the statements that came with it

## How it showed

After `SELECT set_config('statement_timeout', ...)`, the other statements of its message or pipeline ran under the old timeout: for ever, or cancelled although it had been lifted.

## Cause

Statements that arrive together are one job, whose deadline is set as it starts.

## Fix

A batch ends after a statement that changes settings and names that one, in its text or as a parameter. A function that sets it from within is not noticed.

## Test

`protocol/timeout_by_function.txt`, recorded from PostgreSQL.

## Cost

Such a transaction runs in two steps, so its client can get `40001`. One that begins with `SET LOCAL` still goes whole.
