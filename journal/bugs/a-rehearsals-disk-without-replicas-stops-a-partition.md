# A rehearsal's disk without replicas stops a partition

Found by a tester of marked disks, marks-7. 0.4 has it too.

## How it showed
A node joined a rehearsal late and empty, and ended without a role. Its disk was then started in the real cluster, which let it in. After a crash of all nodes, partitions were refused until an operator vouched, though that disk had been emptied.

If a real node had restarted just before, the partition stopped at once, and neither emptying, restarting nor vouching mended it. No wrong rows were seen.

## Cause
The disk was disowned, and so ignored all messages about partitions. But it answered pings, so the real cluster made it an arbiter, and then had no witness.

## Fix
A disowned node that has met a running primary answers no pings, and so costs what a dead one does.

## Test
`a_disowned_disk_leaves_no_partition_without_a_witness`, which was seen to fail.

## Cost
None.

## What is left
If a real replica has restarted just before, the disk is not disowned. The real nodes take on its later epoch, of which none has the records, and the partition stalls.
Probably the other replica has promised a successor by then, and so no longer names its epoch as its last (`last_epochs_before`).
The case `seals/a-rehearsals-disk-without-replicas-stops-a-partition.py` is expected to fail.
