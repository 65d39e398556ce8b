# `setval` forward repeated the numbers of a sequence with `CACHE`

## How it showed
Beside inserts, `setval(s, nextval(s) + 10)` on a sequence with `CACHE 5` had three numbers given twice.

## Cause
With `CACHE`, that `nextval` comes from a block that the node's sessions share. They went on drawing from it until the `setval` committed, but it looked only for later blocks.

## Fix
The `setval` takes the rest of the block away from the node, and the sequence goes on after what others have drawn from it.

## Test
`a_setval_that_skips_ahead_does_not_go_back_into_a_cached_block`, in `engine`. Without the fix, others draw from the block while the `setval` is open.

## Cost
The node's other sessions wait for such a `setval`'s transaction, as they do without `CACHE`. If it is rolled back, the rest of the block is a gap.

## What was tried
Counting the whole block as drawn [skipped numbers that nobody had](setval-skips-an-unused-cached-block.md).
