# Plain `cluster forget` hid an old disk

Found by a reviewer of the known issues, listed-8.

## How it showed
By reading: `forget` was said to lose commits if the forgotten node still runs, or if another disk is an old copy. The second shows on two machines. One disk is put back to a snapshot, the other machine is forgotten, and the old rows are served.

## Cause
The forgotten node was the only one that knew better.

## Fix
A node that still runs loses nothing by itself: each commit needs a second node, which the recovery fences or waits for. The epochs' model now has that fault, `false-loss`, and finds no counterexample.

An old disk is refused if its files are copies, if an arbiter has witnessed more, or if it is [marked](two-snapshots-from-after-a-failover-serve-old-rows.md).
That left an epoch without an arbiter, as on two machines. A replica that has restarted, and whose epoch's other machines are all forgotten, knows that it cannot be sure. It now marks its disk, and its partitions wait until an operator vouches for that (`is_last_disk`).
At first that mark stayed if the forgotten nodes returned, which stalled the simulator's seeds 5500010293 and 5500012039. The test for that is `no_disk_needs_vouching_for_once_the_forgotten_are_back`.

Asking for `--accept-data-loss` there was dropped. That flag also empties partitions that really lack a replica, so operators would learn to give an order that loses data.

## Test
`a_restarted_node_whose_only_partner_is_forgotten_waits_until_it_is_vouched_for`, with the mutant `last-disk-waits`. The model has a counterexample without `last-disk-waits`. Also `a_node_that_runs_on_after_it_is_forgotten_loses_nothing`.

## Cost
One more step, if one of two machines never returns after a power cut.

## What no fix can do
With an arbiter, a snapshot passes if that has heard of nothing later, which [is so for two old disks too](two-directories-that-are-put-back-serve-old-rows.md).
In run A all machines lose power at time t, and one never returns. In run B they go on, and all disks that hear of later commits are then put back to t or forgotten. The remaining disks are the same, byte for byte.
