# A detached table's partitions kept its former parent's triggers

## How it showed
After `DETACH PARTITION` of a table that had partitions of its own, the former parent's row triggers still fired for its rows, and attaching it again failed with 42710. So it was in 0.2.

## Cause
Only the detached table's own copies were dropped, and not the copies of those.

## Fix
They go at every depth, as in PostgreSQL.

## Test
The end of `server/tests/sql/partitions.slt`, whose statements were seen to go wrong without the fix.

## Cost
None. Triggers that have been left already stay, and can be dropped.
