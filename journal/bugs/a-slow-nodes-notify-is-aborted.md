# A slow node's `NOTIFY` is aborted with no failover

## How it showed

In the rig's `neighbours` with seed 17320, at 66d6490, two messages of a payment and a `NOTIFY` got 40001, "the transaction's locks were lost".
One came 11 s after the last failover. Both were on nodes that were failed over as slow at other times in that run, for lack of CPU.

With one node of four stopped for 30 to 180 ms at a time, about one such message in 3,000 fails so, always for partition 0, while that partition stays where it is. Release 0.2 does the same.

## Cause

`preempt_degraded`, in `transaction/src/participant/lock_wait.rs`, aborts an unprepared holder from a degraded node as soon as anybody else waits for it. Promise 39 needs that.
That this is what took the locks is inferred from the code and the count of `degraded_holder_preempted`.
A message with a `NOTIFY` runs as a block, and its commit takes locks in the system partition, which delivery to listeners also wants.
So it has a conflict though its rows are its own. The error is true: nothing was saved.

Such a message was already run again if its commit failed, but only three times, and a slow node's losses come in runs.
With each failed commit logged, the slow node had 57 first losses, 16 second, 5 third and one fourth, and its client saw an error.

## Fix

`Retries`, in `postgres/src/batch.rs`. After those three, a whole transaction whose commit was aborted for lost locks, at any step, goes on for 10 s,
as one that travels to its coordinator does, or until its `statement_timeout` has passed since its first try. It pauses for up to 20 ms between tries.
The abort decides that, and not the SQLSTATE, which a function can raise. An unknown outcome is never retried, and other failures still get three retries.

## Cost

Such a transaction can take that much longer before it fails, and takes its locks again at each try.

## Test

`a_commit_that_loses_its_locks_is_retried_for_a_time_and_others_thrice` tests the rule alone. The load above, on real nodes, showed the error without the fix, and none in 60 s with it.

A test on real nodes that forces four losses was tried and given up. A partition that is away is waited for by the retry's first step, so it costs one try.
To kill a node four times under a commit that waits needs partitions to move back in between, and that did not end, probably because [the moves waited for the commit](a-move-waits-for-an-idle-blocks-waiter.md).

At first the `statement_timeout` was counted from the fourth loss. DDL with a `NOTIFY` on the slow node, two statements with 1 s each, then took up to 5.8 s, against 3.9 s before the fix, and 4.2 s now. The same test covers that.

## Blocks

A block that waits for its answers cannot be run again, so its `COMMIT` still got 40001. A listener's node locked its whole mailbox to fetch from it.
So it waited for every sender that had posted and had yet to prepare, and held up later ones meanwhile.

- The fetch now locks no range (`Txn::scan_committed`), so it holds up no sender while it waits. At first it also passed over those that had not prepared, which [was wrong](listeners-hear-different-orders.md).
- For the engine's own rows a slow node's holder is now aborted only after half a second of silence.

The load above, with blocks, failed within a minute before this, and passed two runs of a minute with it. In `transaction`, see `a_scan_of_what_has_committed_waits_for_an_outcome`
and `a_slow_nodes_block_loses_the_engines_own_rows_only_when_it_is_silent`.

It costs that a `LISTEN` or a fetch can wait half a second longer for a slow node. No format changed.

## What stays

A slow node's block still loses a table's row to a waiter at once. That is how promise 39 is kept, since its clients cannot be taken from it.

Each try, and its commit, has a `statement_timeout` of its own, and the first three retries are made whatever the time. So a transaction that keeps losing can overrun it severalfold, as it did before.
