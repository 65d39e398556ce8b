# Moves crawled beside blocks that use every partition

## How it showed

Five runs on a starved host were not whole within 90 s of a restart. Without the checker's `copy` workload one took 19 s.

## Cause

We logged the branches behind each postponed switchover. A large `COPY` is a block in all 256 partitions. It took a second there, and one was nearly always running, so a swap waited 1.3 s on average and up to 14 s.

1. A move that only waited took one of its nodes' four places.
2. A restart and an added node made 570 swaps, most of them handovers between a node's own shards. Each shard makes those one at a time, and a partition that waited for one counted as changing. So the cluster was not whole, nor a removal over, until the last was made.
3. A shard chose its least busy primary anew at each try, and so kept abandoning its wait.

The first guess was that the first cause was all. With only that fixed, the two faults took 35 and 72 s, against 43 and 53 s under a lighter load.

## Fix

A partition whose primary only waits to change shards counts as whole, and the shard keeps to that primary.

The first cause needed a message, and so stayed a patch until a reader of the journal listed it, as listed-57. Now a primary tells the placement driver that its move waits (`MoveWaits`, from cluster version 5), and up to 28 of those for each node take no place. Busy partitions still start at the same pace, and transfers keep their own limit.
To infer the wait from a move's slowness would need no message, but would start more moves when disks are slow.

## Test

`a_removal_does_not_wait_for_primaries_to_change_cores`. The third cause has no test.
The patch's test is `moves_wait_together_for_blocks_that_use_every_partition`. Among blocks of 3 s that never pause, a drain takes 15 s, and 43 s without it.
That test had failed by a fault of its own: its first block never ended. It gave 64 calls to `try_join_all`, and now awaits them in turn, as the engine does.

The fix was timed on real processes only together with the patch.

One run of each, side by side at a load of about 160 on 32 cores, with dev builds, four shards a node and the workloads of the last line of `make test-faults`:

| | Before | With the fix and the patch |
|---|---|---|
| Whole after a restart | 33 s | 13 s |
| Whole after a node is added | 80 s | 29 s |
| Longest wait of the main load, in those two | 1.2 and 3.2 s | 1.2 and 1.5 s |
| Of the ledger | 10.1 and 14.9 s | 3.3 and 10.5 s |

## Cost

With the patch, moves that waited for one block pause their partitions together when it ends. Their effect on p99 at full load was not measured. `cluster wait` can return before a node's cores are even.

## What is left

A wide block that one closed partition shuts out holds up the moves of all the others. A failover and its undoing both cause handovers, most of which cancel out.
