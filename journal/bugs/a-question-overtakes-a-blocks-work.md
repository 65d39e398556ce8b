# A planned move cost a block 40001

## How it showed

Once, in the fault rig's plan `shares`, during a removal in which nothing was failed over. The host was very crowded. It did not recur in 94 more such acts.

## Cause

An attempt asks after work that is overdue, and a primary that has no branch for it answers that it is lost. Two orders of events make that answer wrong, and both were reproduced. The record cannot tell which one it was.

- The work is on its way to the old primary, which would return it. The gateway went on asking that node for a second if it was now the backup, but otherwise for only 100 ms, and then asked the new primary.
  In a removal the old primary is the backup for just a moment.
- The work is in the inbox of a shard that has handed the replica over, and the question is dealt to the shard that has it now.

## Fix

The former primary is asked for 0.6 s. It is also told of its successor, so one that was deposed unawares answers at once. And for as long, a shard that has been handed a replica
does not say that first work is lost (`coordinator/overdue.rs`, `shards.rs`).

At first the gateway doubted every such answer from a sound link. The simulator failed seven seeds with waits of 0.7 s: the first answer to a node that has just started can really be lost.

To send the work again would cover every such case, but work is sent at most once, and much rests on that.

## Test

`so_it_does_if_the_old_primary_is_slow_and_has_given_up_its_replica` and `a_question_that_overtakes_a_blocks_work_within_a_node_does_not_end_the_block`, in `transaction/src/tests/moves.rs`. Both were seen to fail.

## Cost

A block whose work really is lost may hear so up to 0.6 s later. A node that stalls for longer than that during a move still costs it 40001, as a failover would.
