# `SKIP LOCKED` ran before an earlier update had its lock

Found by a tester of the core, tally-3.

## How it showed
A producer set a flag and added a job. A worker cleared the flag, and then took all jobs with `SKIP LOCKED`. 8 of 10 jobs were left under a cleared flag.

## Cause
The worker's update was deferred. That is harmless before a read that locks, but this one does not.

## Fix
Such a scan counts as [a reading of the clock](a-hot-rows-time-goes-back.md), whose answer also depends on its moment.

## Test
`a_worker_looks_for_jobs_only_once_it_has_its_earlier_locks`, in `sql/tests/engine/queues.rs`.

## Cost
A transaction that writes before such a scan defers only additions. One that adds before it takes no escrow locks, and as a block gets `40001` if it has shared one.

## Hot rows, and `NOWAIT`
A tester of this fix found two more ways, clocks-3 and clocks-4. A speculative run went without its hot row's lock but really locked the job, which the row's true holder then skipped, in 10 to 20% of calls.
And `NOWAIT` got `55P03` behind another holder of the same escrow lock.

A whole transaction that uses either clause after a write or a lock now neither speculates nor defers, and is run again if it has shared an earlier addition's lock. So it queues for a hot row, as in PostgreSQL.
The test is `nobody_else_has_a_row_that_is_locked_only_under_a_hot_rows_lock`, in `sql/tests/engine/hot_rows.rs`.

## What is left
In a block, `NOWAIT` after an addition can still get that `55P03`. To fail each such block that has shared its lock would cause more errors than it spares. See `nowait-in-a-block-follows-a-shared-addition.py`.
