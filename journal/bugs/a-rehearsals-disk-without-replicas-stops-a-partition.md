# A rehearsal's disk without replicas stops a partition

Found by a tester of marked disks, marks-7. 0.4 has it too.

## How it showed
A node joined a rehearsal late and empty, and ended without a role. Its disk was then started in the real cluster, which let it in. After a crash of all nodes, partitions were refused until an operator vouched, though that disk had been emptied.

If a real node had restarted just before, the partition stopped at once, and neither emptying, restarting nor vouching mended it. No wrong rows were seen.

## Cause
Not traced. The rehearsal's later epochs probably reach the real directory.

## Fix
None.

## Test
The case `seals/a-rehearsals-disk-without-replicas-stops-a-partition.py` is expected to fail.

## Cost
None.
