# A move waits for a change of schema that waits for an idle block (open)

## How it showed

A node was killed and started again while a `CREATE INDEX` waited for an idle block. `cluster wait` did not succeed until that block ended: after 60 s, by the default
`idle_in_transaction_session_timeout`. With that turned off, nothing ends it. `ALTER TABLE` can do the same, and 0.2 does it too.

Meanwhile the restarted node leads no partition, but every partition has a primary, a backup and an arbiter. Reads, writes of other rows and other changes of schema took 10 ms at most.

## Cause

By reading, and by the wait's end with the block's. A move waits for the older transactions that have a branch in its partition (`waits_for_transactions`, in `transaction/src/participant/switchover.rs`),
and ends only those that are themselves idle (`on_holding_up_move`). A change that began, or began again, after the failover has branches at the stand-in primaries, and it is waiting, not idle.
The idle block has no branch in a partition that moves, so nobody tells it that it holds up a move.

## Test

`tests/known-issues/cases/a-move-waits-for-an-idle-blocks-waiter.py` shows it. Without the `CREATE INDEX` the cluster is whole at once.

## What is left

No fix has been tried. The notice that it holds up a move would have to follow the edges of waits, as a deadlock probe does. Until then, end the idle block or cancel the change.
