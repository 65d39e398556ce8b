# A read that pruned every partition locked nothing

## How it showed
A transaction counted 0 fares of a month, then 1, and committed. Two whole transactions committed with write skew.

## Cause
With no leaf left to scan, no space of the family was locked, so a new partition neither waited for the reader nor restarted it. A caught `no partition found` was the same.

## Fix
A statement that prunes a leaf, or finds none for a row, locks one key of the root's own space. Every change of the family's bounds alters that space.

## Test
`a_new_partition_waits_for_those_who_found_none_for_its_rows`, in `engine`. It failed without the fix.

## Cost
One local lock in a whole transaction. In a block, one more round trip for each statement that prunes. Not measured.
