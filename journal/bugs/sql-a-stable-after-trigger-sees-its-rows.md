# A stable AFTER trigger saw its statement's rows

## How it showed

It found the row that had just been inserted. In PostgreSQL it reads its statement's snapshot.

## Cause

The snapshot ended before the events were handled.

## Fix

It lasts through them. Foreign keys and volatile triggers read the latest rows, as before. A `COPY` has no one snapshot, so it is
refused if such a trigger reads the table.

Still open: a stable deferred trigger sees the rows of a statement that is a whole transaction. That statement's snapshot has ended by
the commit. PostgreSQL [hides them only sometimes](sql-where-postgresql-varies.md).

## Test

`sql/timing.slt`, and `copy_is_refused_if_a_stable_trigger_would_see_its_rows`.

## Cost

The old versions of rows are kept until the triggers have run. Not measured.
