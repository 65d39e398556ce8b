# `ROLLBACK TO` revived a transaction that had lost its writes

## How it showed

`BEGIN; debit; SAVEPOINT s`, then a pipeline with a write and a Parse whose refresh of the catalog met a cancel or a failover. `ROLLBACK TO s` and `COMMIT` succeeded without the debit. After one kill, 10 of 32 transfers made money.

## Cause

The failed refresh dropped the block. The write that still waited in the batch then opened a new one under the same `BEGIN`, and the old savepoint was applied to that.

## Fix

A transaction that has run a step or has a savepoint, and has no block, is lost (`Transaction::check_not_lost`). Opening a block, sending a script and committing all check that. Waiting statements fail with the error that ended the block. A transaction with a savepoint is never sent whole.

## Test

`faults::the_outcome_fits_what_was_heard_after_a_cancel`, `…_a_termination` and `…_a_lost_participant` in `protocol`. They strike at six points where a connection waits, in both protocols. The first and the last were seen to fail without the fix.

## Cost

A transaction that has a savepoint before its first statement runs as a block, and is not retried by the server. No format changes.
