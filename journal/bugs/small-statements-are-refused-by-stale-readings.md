# Open: small statements get a needless `53200`

Found by a tester of memory and locks, room-3 and room-4.

## How it shows
Once connections have taken a node past 7/8 of its limit, a small sort is refused for as long as it is retried. A 1 MB insert just after one of 23 MB is refused on half-empty nodes. 0.4 has both.

## Cause
By reading: `Gauge::tick` renews `at_rest` only when no statement has asked, and refused ones ask too. New rows are credited only at the next check.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `room/a-retried-read-stays-refused.py` and `room/a-small-insert-is-refused-after-a-big-one.py`.
