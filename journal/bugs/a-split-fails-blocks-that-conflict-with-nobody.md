# A split failed blocks that conflict with nobody

Found by a tester of shards and splits, shards-1.

## How it showed
Blocks read a row each, paused while the partitions doubled, and then wrote. All 20 got `40001`.

## Cause
A split locks all of its parent's rows. It was taken for a writer, so each idle reader gave way to it, and could then no longer write.

## Fix
A split just waits, as a change of a table's definition does. It also waits for as long as that takes, where it gave up and copied its rows again every 30 s.
Expiry still counts as a writer, since it deletes the very rows that the block has read.

## Test
`a_split_waits_for_a_block_that_has_only_read_and_copies_its_rows_once`, in `transaction/src/tests/turns.rs`, which was seen to fail.

## Cost
A block that only reads, and is left open, now holds up splits as one that has written does.
