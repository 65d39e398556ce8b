# Two seeds' partitions had yet to move after 60 s

Listed by a reader of the journal, listed-58.

## How it showed
Seeds 408420000009 and 408420070030 ran out of patience while the cluster was not whole. The first now passes, and the second still fails.

## Cause
Nothing is stuck, and no partition is moving. The status counts splits that are due as moves.

In the second seed the cluster is founded with 2 partitions and grows to 8 nodes, so it doubles four times. Its chunks have 40 bytes, a sync takes up to 20 ms, shards stall for 0.2 s, and the clients never pause.
The doublings began at 1.5, 10.8 and 38.6 s, and no split was lost. Given three times as long, in a build made only for this, it finished all 30 and passed every check. The first seed makes 45 splits.

## Fix
None. The limit is left as it is, though it takes no account of the number of splits.

## Test
`tests/known-issues/cases/slow-many-splits-outlast-the-limit.py` runs the seed.

## Cost
None.
