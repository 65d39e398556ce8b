# A long `CASE` held up its node

Found by a tester of size and load, stress-7, in 0.5.

## How it showed
`CASE x WHEN …` with 240,000 branches held another client's `SELECT 1` for 2.8 s, and partitions were failed over.

## Cause
The planner resolves `=` three times for each branch, and that never gave way.

## Fix
Resolving a binary operator counts as a step of planning, so any loop over it gives way. The wait is now 0.19 s on a busy host.

## Test
`planning_a_long_case_gives_way`.

## Cost
None.
