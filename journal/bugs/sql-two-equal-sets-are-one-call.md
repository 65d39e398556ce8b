# Two equal sets in a select list are one call

Still open. 0.2 does the same.

## How it showed

If `f` returns a set and inserts a row, `SELECT f(), f()` inserts one row, and in PostgreSQL two.
`SELECT unnest(ARRAY[gen_random_uuid()]), unnest(ARRAY[gen_random_uuid()])` gives the same value twice. With `nextval` in its place the numbers differ, as they should.

## Cause

`expand_sets` gives equal expressions one column, even if they are volatile.

## Fix

None has been tried. A sort key finds its set by the same equality, so a column for each copy could call a writer too often.
The calls would have to be told apart as they are bound.

## Test

`two-equal-sets-are-one-call` in [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql), which is expected to fail.
