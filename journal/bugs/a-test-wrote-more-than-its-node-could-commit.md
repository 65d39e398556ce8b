# A test wrote more than its node had room to commit

Found by CI, at 592e221a.

## How it showed
`one_large_update_leaves_no_gap` got `53200` once, on a crowded host.

## Cause
The test was wrong. A transaction may write a tenth of the free memory, so its 45 MB needed the node to hold under 143 MiB of 572. Measured in an open block, it held 210.
The test passed only when the statement ended before the next reading of the memory.

## Fix
Its updates still pass a sixteenth of the memory, and a shard's share of that. The larger now goes first, on a node of twice the size, and is 6.5% of it where it was 7.5%.
The node may then hold 400 MiB, and held at most 314 with a larger update. For the second it may hold 763, and held at most 409.

## Test
That one. Its new steps, as a script, left a gap on 0.4 with two, three and four cores. A second reader checked the change.

## Cost
None.
