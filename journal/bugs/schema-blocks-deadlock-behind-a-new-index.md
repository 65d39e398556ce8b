# Blocks that locked in order got `40P01` behind a new index

## How it showed
Blocks added to two of 20 rows, in order, while an index on that column was made and dropped. About 2% got `40P01`. In 0.2 about 20% did.

## Cause
Several queued behind the change to add to one row, and were granted it together. Each found its catalog stale, kept the lock, and ran its statement again. With the index that needs the row exclusively, so each waited for the others.

## Fix
A lock under which the catalog proves stale is given back. Nothing has been read under it.

## Test
`blocks_that_queue_for_one_row_behind_a_new_index_do_not_deadlock`, in `engine`. It fails without the fix.

## Cost
Such a statement queues for its row again. No format changed.

## What was left
Three of 75,000 such blocks still got `40P01`, in a cycle with `DROP INDEX`. That had [another cause](a-lock-that-is-only-waited-for-closes-a-cycle.md).
