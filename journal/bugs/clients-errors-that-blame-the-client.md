# Three things that PostgreSQL does got errors that blamed the client

## How it showed

Execute on a cursor's name got 34000, and so did `FETCH` or `CLOSE` on a portal's. A `CALL` that commits got 2D000 in a pipeline.

## Cause

Cursors and portals are kept apart. A procedure can commit only if its statement is a whole transaction.

## Fix

Execute reads a cursor, and `CLOSE` closes a portal. `FETCH` from a portal, and that `CALL`, are refused with 0A000.

## Test

`protocol/suspended.txt` and `faults::what_a_cursor_or_a_pipeline_cannot_do_as_in_postgresql_is_refused`.

## Cost

None.
