# Open: `SKIP LOCKED` misses a job after a trigger's addition

Found by a tester of memory and locks, room-1.

## How it shows
A trigger or `EXECUTE` adds to a row that is not yet hot. `SKIP LOCKED` then misses a job in 5% of calls, where 0.4 missed it in 74% and PostgreSQL in none.

## Cause
By reading: such an addition is not foreseen, so two calls share its escrow lock.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `room/skip-locked-runs-before-a-triggers-lock.py`.
