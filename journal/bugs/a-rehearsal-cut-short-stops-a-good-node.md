# A rehearsal that is cut short can stop a good node

Found by the simulator, seed 5500015056: one of 8,000 in its theme.

## How it showed
A rehearsal on five nodes lost power just after its recoveries. One of its disks was then started in the real cluster. Three nodes disagreed with it, but the fourth took on its directory, and then stopped as if it were the rehearsal's.

## Cause
Not traced. That node was probably as far in some partition, and so vouched for the disk.

## Fix
None. One attempt let only a peer that is as far in every partition vouch, while the disk's epochs name two starts of its node. The seed still failed.

## Test
The case `slow-a-rehearsal-cut-short-stops-a-good-node.py` is expected to fail.

## Cost
None.
