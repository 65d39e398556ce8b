# A `COMMIT` after a split locked a table behind one idle row

## How it showed
A block altered a table, the partitions split, and an idle transaction held a row in a new one. At the commit, payments on all other rows waited for it.

## Cause
The commit found the new partitions only after it had locked the others and the pointer, and then waited without giving anything back.

## Fix
Each partition tells its version with its lock. If the map has grown, the commit gives everything back and starts again with the new map.

## Test
`a_commit_that_waits_for_an_idle_row_in_a_new_partition_holds_up_no_other`, in `engine`. It failed without the fix.

## Cost
None known.
