# `ADD FOREIGN KEY` holds up the table's writers (open)

Found by a review of the known issues, listed-51.

## How it showed
With 400,000 rows in a debug build, a writer of one row waited for 0.6 s of the statement's 0.7 s. With `NOT VALID` and then `VALIDATE CONSTRAINT` it did not.

## Cause
The statement checks all the rows in one transaction, under a lock on the table, as PostgreSQL does.

## Fix
None has been built. It could go in steps, as a lone `CREATE INDEX` does. A failure must then leave no constraint behind, even if the session's node dies.
But a node of 0.4 drops only abandoned indexes, so that needs a new cluster version. The stalls beside bulk writes and writes to reference tables have not been looked into again.

## Test
`tests/known-issues/cases/a-new-foreign-key-holds-up-writers.py` is expected to fail.

## Cost
None.
