# A deadlock with a statement that waited everywhere flooded the cluster

## How it showed
With 1,024 partitions, a block's `UPDATE` of a whole table was in a deadlock with a younger block. That took up to 5 s and some 200 MB on a node, and ended in lost locks, not in `40P01`.

## Cause
[A probe goes back to its initiator](a-late-probe-finds-a-false-deadlock.md). Each of the statement's waits sent one, and each that came back was passed on to all of them: a million messages a round.

## Fix
A wide attempt passes on one of its own probes for each victim, in the period that it allows anybody else's.

## Test
`the_probes_of_one_that_waits_everywhere_do_not_each_come_back_everywhere`, in `engine`. Without the fix 64 partitions take 4,096 messages.

## Cost
If the one that is passed on is lost, or its wait has ended, the deadlock lasts 160 ms longer.
