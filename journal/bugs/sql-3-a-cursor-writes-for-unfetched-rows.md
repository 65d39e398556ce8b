# A cursor ran writing functions for rows that were never fetched

## How it showed

With `SELECT pay(id) FROM payouts`, 100 were paid where one or two were fetched: by a cursor, a loop over a cursor or over
`EXECUTE`, a portal's limit, or a set-returning SQL function under `LIMIT`.

## Cause

Each ran its query to the end first.

## Fix

Loops over a cursor or `EXECUTE` now pull their rows as other loops do. Cursors and portals still read ahead, but
`Run::read_ahead` refuses (0A000) the first write, lock or notification that is made for a row not yet asked for. It goes by what
a function does, not by what it might do. A set-returning SQL function whose query calls a writer for each row is refused in a
select list.

## Test

`sql/call_order.slt`, whose loops gave wrong answers on the release before.
`what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing` and `a_portal_writes_for_no_rows_beyond_its_limit`, whose
kinds of statement succeeded on it.

## Cost

A cursor over a function that writes was refused, until [its calls were put off](clients-cursors-over-writers-are-refused.md). A statement with a row limit and a
call for each row runs from the session's node, which alone knows the limit. Not measured.
