# `NOWAIT` failed on a free row beside a split

Found by a tester of the core, tally-1. It came of [the fix for starved splits](overlapping-blocks-starve-a-split.md).

## How it showed
While a split waited for blocks on another table, 141 of 2,952 blocks got `55P03` for rows that nobody used.

## Cause
The split bars only blocks, and the lock table learned that this was one only with its request. `NOWAIT` had by then found nothing to wait for, and so asked with no time to wait.

## Fix
It says that it is a block before it looks.

## Test
`nowait_gets_a_free_row_while_a_split_waits_for_other_blocks`, in `transaction/src/tests/turns.rs`, which was seen to fail.

## Cost
It waits for the split, as other blocks do.
