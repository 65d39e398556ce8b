# A cursor repeated a subquery's payment at each fetch

## How it showed

In a cursor or under a row limit, `SELECT pay(amount), (SELECT pay(1000)) FROM owed` paid the 1000 at every fetch, and
`(SELECT nextval('s'))` gave each fetch a new number. `WHERE id NOT IN (SELECT pay(…))` ran its subquery for every row.

## Cause

[The fix for such cursors](clients-cursors-over-writers-are-refused.md) starts the calls afresh for each of the source's rows. A
subquery that runs once, when a row first needs it, keeps its value in the frame, which does not last that long.

## Fix

Calls with such a subquery are never given their rows one by one. They run together, and are refused if they would write for a row
that has not been fetched.

## Test

`protocol/suspended.txt`, recorded from PostgreSQL, and `faults::what_a_cursor_or_a_pipeline_cannot_do_as_in_postgresql_is_refused`.

## Cost

Those that write are refused unless the first fetch takes all their rows.
