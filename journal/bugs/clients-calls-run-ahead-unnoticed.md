# Cursors and portals ran calls ahead unnoticed

## How it showed

1. The first fetch of `SELECT sum(pay(amount)) OVER (ORDER BY id)` paid for every row. PostgreSQL pays for one.
2. Under `OFFSET`, `currval` showed the numbers of unfetched rows, and a volatile function's rows missed a later write.
3. So did those of a portal that was bound before a write, and first executed after it.
4. Moving back in a cursor gave the stored row, where PostgreSQL calls its functions again.

## Cause

A window takes all of its input at once. Only `draw_ahead` notes what is drawn or read for later rows, and neither a suspended
query nor a portal that is started early went through it. Nothing knew whether a cursor's rows had had effects.

## Fix

Both now go through `draw_ahead`. A write under a window is refused in a cursor or under a row limit. So is moving back in a cursor
whose calls have effects, until a commit has held it.

## Test

`protocol/suspended.txt` and `faults::what_a_cursor_or_a_pipeline_cannot_do_as_in_postgresql_is_refused`.

## Cost

Those refusals. They include moving back over a function that only may write, such as one with `EXECUTE`.
