# A function that set its timeout skipped numbers

## How it showed

A function began with `SET LOCAL statement_timeout`, and then added a row with a `serial` key. With another statement behind it in the batch, its keys were 2, 5, 8 and 11.

## Cause

Such a transaction [starts again on its session's node](clients-a-functions-timeout-misses-its-batch.md). It did so only once the whole statement had run, and its numbers had been drawn.

## Fix

It starts again as the timeout is changed. A function's own `SET` clause ends with the function, and so does not count.

## Test

`a_function_that_begins_by_setting_its_timeout_draws_its_numbers_once` in `blocks.rs`.

## Cost

A function that changes the timeout and puts it back now starts again too, if a statement follows. The others lock no rows in vain.

## Still open

Numbers that the batch has drawn before the change are skipped. None is given twice. The case is in [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql).
To foresee the change from the function's text would also slow those that make it only now and then.
