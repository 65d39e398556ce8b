# `ADD FOREIGN KEY` held up the table's writers

Found by a review of the known issues, listed-51.

## How it showed
With 400,000 rows in a debug build, a writer of one row waited for 0.6 s of the statement's 0.7 s. With `NOT VALID` and then `VALIDATE CONSTRAINT` it did not.

## Cause
The statement checked all the rows in one transaction, under a lock on the table, as PostgreSQL does.

## Fix
From cluster version 5, a lone `ADD FOREIGN KEY` goes in steps, as a lone `CREATE INDEX` does. The schema names its session, and the key is dropped if the statement fails or its node dies.
Only the last step's commit can give `08007`, so that outcome is the whole statement's.

A failed statement must leave no trace, so until its last step:

- `pg_constraint` and backups leave the key out. A migration would otherwise skip a key that is about to be dropped.
- Another `ALTER TABLE` of the table waits, and a new parent does not take the key for its own.
- The key does not act. A cascade would have deleted rows by a key that never came to exist. A whole transaction that needs the action is run again until the outcome is known.
  It cannot wait with its locks, which a batch may need. So one in a block, or with a `lock_timeout`, gets `40001` if there are rows to act on.

## Test
`a_new_foreign_key_is_checked_among_writes_and_shown_once_it_holds` and `a_new_foreign_key_acts_only_once_its_statement_has_succeeded`, in `sql/tests/engine/online.rs`.
`a_foreign_key_that_fails_on_a_big_table_does_not_stay` guards the undoing.

## Cost
Writers can get `23503` from a key whose statement then fails. The attempts that wait for an action count as deadlocks in the metrics.

## What is left
The stalls beside bulk writes and writes to reference tables have not been looked into again. A key of a partitioned table, or in a larger transaction, still holds up writers, as in PostgreSQL.
