# A move beside queued blocks held up the blocks of other rows

Found by a tester of the known issues, listed-17 of 0.6.

## How it showed

Forty blocks queued 4 s for one row, and its node was drained. A block on another row waited 4 s, where it had taken 0.04 s.

## Cause

A move carried only branches that were between two steps. A row's queue always has some in the middle of one, so the move closed the whole partition to new blocks until the queue had emptied.

## Fix

A move recalls a step that waits for a lock or for a row's turn (`participant/recall.rs`). The partition drops its job, undoes its writes, and returns the work to the gateway, which already sends such work again.
No message is new, so it works beside release 0.6.

Two other ways were not taken:

- To end the wait with a stale catalog, so that the gateway runs the whole statement again. That counts towards the runs after which a statement gets `40001`.
- To copy every block's work, so that any step can be recalled. Every block would pay for that. So the move waits for the steps that began before it, and holds up nobody meanwhile.

## Test

`carry::a_move_beside_blocks_that_queue_for_a_row_holds_up_no_other_block`, with the mutant `recall-undoes`.

## Cost

A recalled step joins the lock's queue anew, and its `lock_timeout` begins again. Numbers that it had drawn are skipped.
Steps that are no plain jobs, such as one that locks many partitions at once, are still waited for.
