# A hot row's time goes back

Found by a tester of the fixes for hot rows, turns-1.

## How it showed
A payment updates a hot row, takes a time from `INSERT … RETURNING` of a column that defaults to `clock_timestamp()`, and stores that in the row. The row's time then goes back, on 0.4 too.
In PostgreSQL the row's lock keeps those times in order.

## Cause
Not traced. The first update is probably deferred past the insert, so the clock is read before the lock is taken.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/programs/a-hot-rows-time-goes-back.py` shows it.

## Cost
None.
