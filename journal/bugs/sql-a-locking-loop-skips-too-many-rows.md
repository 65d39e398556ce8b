# A locking loop left out rows that PostgreSQL gives

## How it showed

Since [locked rows are read again](sql-a-locking-cursor-returns-changed-rows.md), a loop over charges joined with their account, which
debited that account, silently paid only the first charge in two kinds of case where PostgreSQL pays all. No release had this.

## Cause

- PostgreSQL's loop reads ten rows ahead unless its procedure could commit. We took nearly every procedure to be such a one. But one cannot
  commit if it is `SECURITY DEFINER`, has a `SET`, shares its message with other statements, or is called by a function, by `EXECUTE` or in
  a block with handlers.
- Beside a clause of the query's own, the rows that a subquery locks were checked too. Under a sort PostgreSQL has taken them all by the first fetch.

## Fix

A job counts the calls and blocks that rule out a commit (`atomic_depth`), and a procedure with such a loop asks its session whether it is alone.
A query that sorts or joins is not checked if an item of its `FROM` locks by itself.

## Test

The last two parts of `sql/locking_cursors.slt`.

## Cost

A procedure with a locking loop or cursor is coordinated by its session's node, even if it needs only one partition.
A sorted or joined query with a locking subquery [returns changed rows](sql-two-differences-left.md), even those of its other tables.
