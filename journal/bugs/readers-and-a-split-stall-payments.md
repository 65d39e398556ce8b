# Readers beside a split stalled payments that are blocks

Found by a tester of [the fix for splits](a-split-fails-blocks-that-conflict-with-nobody.md), turns-2 and turns-3.

## How it showed
1. Four sessions each read a row and idled for 8 s, again and again, while the partitions doubled. Payments that were sent as blocks waited 7.7 s, and 0.06 s on 0.4.
2. With one idle reader and a split due, `cluster wait` ran out of time, saying that partitions had yet to move.

## Cause
The split no longer had readers give way. So it closed its partition to new blocks for as long as they lasted.

## Fix
For the first. Once a write has waited a second behind a split, the idle readers that the split waits for give way. They then fail only if they go on to write.

## Test
`readers_give_way_to_a_block_that_a_split_has_long_kept_from_writing`, in `transaction/src/tests/turns.rs`, which was seen to fail.

## Cost
Where blocks that read, pause for seconds and then write always overlap, one can get `40001` in a split.

## `cluster wait`
The status counted each split that was due as a move. Now a parent whose split has waited 10 s for a transaction tells the system partition, which then leaves the splits out and logs a warning. That needs cluster version 5.
A fault only makes a split start again, so it is safe to go on to the next machine. `cluster add` returns then too.

To have an idle reader give way after a time was rejected: a split would again fail a block that conflicts with nobody.
The test is `a_cluster_is_whole_while_its_splits_wait_for_an_idle_block`, which was seen to fail.

## What is left
A payment still waits for that second, or for longer if it begins with a read.
Linear hashing splits the partitions in order, so one open transaction holds up all later splits. `tests/known-issues/cases/slow-an-idle-block-holds-up-later-splits.py` shows it.
