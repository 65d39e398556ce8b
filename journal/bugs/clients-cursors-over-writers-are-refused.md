# A cursor or a row limit over a function that writes was refused

## How it showed

`SELECT pay(id) FROM owed` got 0A000 with JDBC's `setFetchSize` or `setMaxRows`, or in a named cursor.

## Cause

A job cannot outlast its step, so the query ran to its end at once, and [the fix of sql-3](sql-3-a-cursor-writes-for-unfetched-rows.md)
could only refuse the writes that nobody had asked for.

## Fix

The plan is cut in two (`execute/suspend.rs`). The part that reads tables runs when the cursor is opened, and the connection keeps
its rows. The calls run in the step that fetches their row. A held cursor is finished by its commit, and one whose fetch has failed
cannot go on. Calls below a sort or an aggregate all run at the first fetch, and those of an `EXECUTE` at once, as in PostgreSQL.

Each fetch plans the query again, so it is refused if a change of schema or settings may have given it another meaning. A first
version missed the settings, and read a constant in the new time zone.

Still refused, before anything is written for an unfetched row: a plan that cannot be cut, such as one with a subquery beside the
call or an `OFFSET` above it, and a cursor that PL/pgSQL opens.

## Test

`protocol/suspended.txt`, recorded from PostgreSQL, and `a_portal_writes_for_no_rows_beyond_its_limit`. Without the fix they get 0A000.

## Cost

Each fetch from such a cursor is a step, and its source's rows stay in memory until the last is fetched. Not measured.
