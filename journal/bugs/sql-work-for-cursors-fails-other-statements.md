# What was done for a function's cursor failed statements that had worked

## How it showed
After [a function's cursor came to follow its reader](sql-a-functions-cursor-keeps-its-owners-view.md):
- `SELECT ROW(a)::text, ROW(max(at))::text ... GROUP BY ROW(a)::text` got `42803`, and the like under `DISTINCT` got `42P10`, if `at` was a `timestamptz`.
- A function with a zone or an owner of its own failed as it opened a cursor for itself, if the query broke a domain's check, or raised an error of its own, in its caller's zone or view.
- If that query drew numbers through dynamic SQL, it drew twice as many.

## Cause
- The search for a `timestamptz` dropped the modifier by which an anonymous row's fields are found. It then went by all the rows that had been bound so far, so two equal expressions could be marked differently.
- The second run, which is for the caller, forgave only four classes of errors. And only the plan was asked whether the query draws.

## Fix
A row's own fields decide, and one whose fields are unknown is always marked. The second run forgives any error that comes of the query. There is none if the first has drawn numbers.

## Test
`sql/cursors_left_alone.slt`.

## Cost
A cursor that prints a row of unknown fields is refused after a change of zone, even if the row has no time in it.
