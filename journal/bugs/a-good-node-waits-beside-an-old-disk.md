# Open: a good node waits for good beside an old disk

Found by the simulator, seed 8055000424.

## How it shows
On two machines, a node has just been added and given partitions. All lose power, and another node returns on an old disk. The new node logs that its peers know nothing of its epochs, and three partitions stay stalled though every node runs.

## Cause
The seed passes at dbdc9d0b, so it is probably [the rule](a-rehearsal-cut-short-stops-a-good-node.md) of 58b179e5: where a disk is ahead, one of that partition's own nodes must agree.
By the trace, the only other node of partition 3's last epoch is the one with the old disk, and two machines have no arbiter.

## Fix
None has been tried, so there is no cost. It was found after the rules of recovery had been frozen, and for that reason the rule was not undone either.
Its old bug was no worse: both are outages, and that one took a rehearsal's disk. Next, try to let the other members judge once all of them have answered.

## Test
In `tests/known-issues/cases`: `slow-three-seeds-stall-after-an-old-disk.py`.
