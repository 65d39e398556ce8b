# A move waits for a change of schema that waits for an idle block

## How it showed

A node was killed and started again while a `CREATE INDEX` waited for an idle block. `cluster wait` did not succeed until that block ended: after 60 s, by the default
`idle_in_transaction_session_timeout`. With that turned off, nothing ends it. `ALTER TABLE` can do the same, and 0.2 does it too.

Meanwhile the restarted node leads no partition, but every partition has a primary, a backup and an arbiter. Reads, writes of other rows and other changes of schema took 10 ms at most.

## Cause

By reading, and by the wait's end with the block's. A move waits for the older transactions that have a branch in its partition (`waits_for_transactions`, in `transaction/src/participant/switchover.rs`),
and ends only those that are themselves idle (`on_holding_up_move`). A change that began, or began again, after the failover has branches at the stand-in primaries, and it is waiting, not idle.
The idle block has no branch in a partition that moves, so nobody tells it that it holds up a move.

## Fix

The notice follows the edges of waits, as a deadlock probe does. An attempt that gets it while it runs passes it to the partitions that it waits at, and they to the holders
of what it wants. So the rule is the same for a direct and an indirect wait: a block that holds up a move is ended once its client has been idle for 10 s.
An attempt passes it on at most once a second, and not in its first, which also ends it in a cycle.

## Test

`nor_does_it_hold_up_a_move_by_way_of_those_that_wait_for_it`, in `transaction/src/tests/moves.rs`, has a block behind a whole transaction behind an idle block. It fails without the fix.
Both waiters commit, and so does another idle block that nobody waits for.

## Cost

Such an idle block now gets `40001` after 10 s, where it had up to a minute, though none of its own partitions moves. One new message, from cluster version 3 on.

The notice does not follow a wait for an advisory lock, since to end the holder's transaction would not free that.
