# A slow node's `NOTIFY` is aborted with no failover (open)

## How it showed

In the rig's `neighbours` with seed 17320, at 66d6490, two messages of a payment and a `NOTIFY` got 40001, "the transaction's locks were lost".
One came 11 s after the last failover. Both were on nodes that were failed over as slow at other times in that run, for lack of CPU.

With one node of four stopped for 30 to 180 ms at a time, about one such message in 3,000 fails so, always for partition 0, while that partition stays where it is. Release 0.2 does the same.

## Cause

Inferred from the code and the count of `degraded_holder_preempted`; no single abort was followed.
`preempt_degraded`, in `transaction/src/participant/lock_wait.rs`, aborts an unprepared holder from a degraded node as soon as anybody else waits for it. Promise 39 needs that.
A message with a `NOTIFY` runs as a block, and its commit takes locks in the system partition, which delivery to listeners also wants.
So it has a conflict though its rows are its own, and a block's commit is not retried. The error is true: nothing was saved.

## Test

`tests/known-issues/cases/a-slow-nodes-notify-is-aborted.py` shows it. No fix has been tried.
