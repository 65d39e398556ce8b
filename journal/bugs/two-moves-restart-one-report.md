# Two moves restarted one report

## How it showed
In the simulator's `reports_go_on_while_partitions_move`, a report of 0.4 s that takes locks needed 1.25 s while the cluster doubled. The limit allows one restart.

## Cause
A move waits only for transactions that began before it was first tried. Two moves had been tried just before the report began. One went at once, and the other was held up until the report's second run.
So each cost it a run. The rule was the same in 0.5, whose seeds did not meet that order.

## Fix
A whole transaction that loses a partition after 0.25 s, with no node suspected, counts as 10 s older from then on (`coordinator/retry.rs`). So every move that is waiting yields to it.

## Test
That test, unchanged. It failed before the fix.

## Cost
Such a transaction also wins locks against those that began up to 10 s before it. A move of its own coordinator still restarts it with its first age.
