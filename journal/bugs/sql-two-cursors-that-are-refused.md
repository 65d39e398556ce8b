# Two cursors gave other rows than PostgreSQL's

## How it showed

- A cursor over `SELECT (SELECT id FROM t WHERE id = n FOR UPDATE) FROM …` returned a row that its transaction had deleted since the first fetch.
- A function with its own time zone returned a cursor that draws numbers, with a condition on a date. Its caller got no rows for PostgreSQL's two.

## Cause

A cursor's rows are worked out as it is opened, and in PostgreSQL at each fetch. A subquery's rows carry no marks to recheck, and a query that locks or draws cannot be run again for the caller's zone.

## Options

Running such queries at each fetch would need tables as of the opening. Both forms are rare, so they are refused.

## Fix

A cursor or loop that selects a correlated subquery with a locking clause gets `0A000` as it is opened. `WHERE id IN (SELECT … FOR UPDATE SKIP LOCKED)` goes on.
A cursor's conditions now always count among its uses of the zone, so a fetch in another zone is refused, as for other settings.

## Test

`cursors_whose_rows_postgresql_would_work_out_otherwise_are_refused`.

## Cost

Both are refused even where the rows would have been the same. A portal with a limit is not refused for the first, since drivers set limits on ordinary queries.

## Attack

Loops that lock in a `LATERAL` subquery, in a correlated subquery of `WHERE`, or in a select list's subquery over a variable still give PostgreSQL's rows. So does a locking cursor with `at < now()` from a function with its own zone.
