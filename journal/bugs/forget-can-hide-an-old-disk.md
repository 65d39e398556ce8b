# Plain `cluster forget` can hide an old disk

Found by a reviewer of the known issues, listed-8.

## How it showed
By reading: `forget` was said to lose commits if the forgotten node still runs, or if another disk is an old copy. The second shows on two machines. One disk is put back to a snapshot, the other machine is forgotten, and the old rows are served.

## Cause
The forgotten node was the only one that knew better.

## Fix
A node that still runs loses nothing by itself: each commit needs a second node, which the recovery fences or waits for. The epochs' model now has that fault, `false-loss`, and finds no counterexample.

An old disk is refused if its files are copies, if an arbiter has witnessed more, or if it is [marked](two-snapshots-from-after-a-failover-serve-old-rows.md). For the rest no fix is possible.
In run A all machines lose power at time t, and one never returns. In run B they go on, and all disks that hear of later commits are then put back to t or forgotten. The remaining disks are the same, byte for byte.

Asking for `--accept-data-loss` wherever the two cannot be told apart was dropped. It would be asked in run A too, which is the very case that `forget` is for. And that flag also empties partitions that really lack a replica, so operators would learn to give an order that loses data.

## Test
`a_node_that_runs_on_after_it_is_forgotten_loses_nothing`. The case `forget-hides-an-old-disk.py` is expected to fail.

## Cost
None.
