# `setval` forward repeated the numbers of a sequence with `CACHE`

## How it showed
Beside inserts, `setval(s, nextval(s) + 10)` on a sequence with `CACHE 5` had three numbers given twice.

## Cause
With `CACHE`, that `nextval` comes from a block that the node's sessions share. They went on drawing from it until the `setval` committed, but it looked only for later blocks.

## Fix
The rest of such a block counts as drawn, so the sequence goes on after it.

## Test
`a_setval_that_skips_ahead_does_not_go_back_into_a_cached_block`, in `engine`. Without the fix, its last number is 5.

## Cost
Such a `setval` can leave a gap of up to one block.
