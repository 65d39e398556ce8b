# A block with a locking loop ran three times

## How it showed

A `DO` whose `FOR UPDATE` loop inserted 14 rows gave them the serial numbers 29 to 42. Only the last run committed. No release had this.

## Cause

[Such a loop asks its session](sql-a-locking-loop-skips-too-many-rows.md) how far to read ahead. Away from the session's node it got no answer, ran to its end,
and only then was started again there. `DO` and `EXECUTE` are planned as they run, so the connection could not know beforehand.

## Fix

A `DO` that is known to need its session goes there before its first statement, and any other such loop before its first row.

## Test

`a_locking_loop_draws_no_numbers_in_vain` in `tests/sql.rs`.

## Cost

None. What comes before a loop over `EXECUTE` may still be run again, which leaves a gap in a sequence as any retry does.
So may a function that opens a cursor whose volatile functions read ahead: only its session can watch those tables, so a lone call starts again there.
0.2 left no gap in that case. No number is repeated, and nothing promises that there are no gaps.
