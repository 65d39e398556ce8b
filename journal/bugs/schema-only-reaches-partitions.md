# What was done to a partitioned table alone reached its partitions, or counted for them

## How it showed
`ALTER TABLE ONLY p ALTER b SET NOT NULL` changed every partition. A foreign key to a unique index made `ON ONLY p` was accepted though a partition lacked the index, and then refused every row.

## Cause
Neither statement looked at the partitions.

## Fix
The first fails with 42P16 unless the partitions have the constraint already, and the second with 42830.

## Test
The end of `enforcement.slt`. Both statements were seen to succeed without the fix.

## Cost
None.
