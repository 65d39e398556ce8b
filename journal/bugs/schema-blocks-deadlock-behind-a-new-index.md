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

## What is left
Three of 75,000 such blocks still got `40P01`. The two that were traced were in a cycle with `DROP INDEX`, in a wait that does not give way. That may be `Op::Await`, which has a lock for an instant in one partition while it waits in another.
See `slow-ordered-blocks-deadlock-beside-drop-index.py`.
