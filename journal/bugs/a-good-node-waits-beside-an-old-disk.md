# Open: a good node waits for good beside an old disk

Found by the simulator, seeds 8055000424 and 808055000450.

## How it shows
A cluster of two machines has just been given a node, and is splitting and moving its partitions. All lose power, and another node returns on an old disk. The new node logs that its peers know nothing of its epochs, and its partitions stay stalled though every node runs.

## Cause
It is taken for [a rehearsal's latecomer](a-disk-that-missed-its-rehearsals-start-overwrites-rows.md). Both seeds pass at dbdc9d0b, and with either of two rules of 58b179e5 taken out: the mutants `doubts-outlast-voucher` and `promise-excused`.
The first guess, `own-nodes-judge`, was wrong.

## Fix
None has been tried, so there is no cost. It was found after the rules of recovery had been frozen. Those two rules stay, since their bug overwrote rows.

## Test
In `tests/known-issues/cases`: `slow-some-seeds-stall-after-an-old-disk.py`.
