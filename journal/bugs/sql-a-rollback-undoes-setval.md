# A rollback undid a `setval` backwards

## How it showed

After `BEGIN; SELECT setval('s', 5); ROLLBACK` the next number was 101, where PostgreSQL gives 6.

## Cause

`setval` gives the sequence a new counter, which is a change of schema. A rollback brought back the old one, which cannot be lowered.

## Fix

The transaction notes which counter replaced which. After a rollback to a savepoint, or by a handler, the new one is put back. `ROLLBACK`,
or an error that ends the transaction, goes back to its start as to a savepoint, does the same, and commits only that. The locks are
held throughout, so nobody draws in between. A transaction that has lost them [still leaves a gap](sql-two-differences-left.md).

## Test

The end of `sql/sequences.slt`.

## Cost

Only after such a `setval`: a rollback takes as long as a commit, a failed block keeps its locks until the client ends it, and a lone
statement that fails on a partition is run again on its gateway.
