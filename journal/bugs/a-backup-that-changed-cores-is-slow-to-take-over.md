# A backup that had just changed cores kept transactions waiting after a kill

## How it showed

Once a cluster counted as whole before its cores were even, the simulator's kills came sooner after handovers. Three of 2,300 seeds then waited 625 to 806 ms, where 500 are allowed: 400420070106, 400420070142 and 400420140114.

## Cause

For 0.6 s after it is handed a replica, a shard does not call unknown work lost, since the last shard may still return it. That held for backups too. So one that took over said nothing of the work that had died with its primary.

## Fix

Only a primary's handover counts (`transaction/src/shards.rs`). That costs nothing.

## Test

The three seeds pass, with their kills at the same microseconds. `a_question_that_overtakes_a_blocks_work_within_a_node_does_not_end_the_block` now checks both roles.
