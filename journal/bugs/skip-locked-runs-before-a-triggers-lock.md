# `SKIP LOCKED` misses a job after a trigger's addition

Found by a tester of memory and locks, room-1.

## How it shows
A trigger or `EXECUTE` adds to a row that is not yet hot. `SKIP LOCKED` then misses a job in 5% of calls, where 0.4 missed it in 74% and PostgreSQL in none.

## Cause
The first guess, that such an addition is not foreseen, was wrong: a plain addition by a key in a local variable missed as often, and an update that is no addition never did.
Calls that shared the escrow lock took the job, and were aborted only as they ended. Their locks go one partition at a time, so a retry had the account while a dead attempt still had the job.

## Fix
An attempt upgrades its escrow locks, or aborts, before `SKIP LOCKED` takes a row (`Txn::lock_before_skipping`).

## Cost
A round trip for each such scan after an addition. At first each went over all the transaction's locks, so only its first 100 did it, and a later one could miss a job.
Now a branch with over 32 locks lists those that it has taken since its last upgrade, and the next looks only at them. To go by position in the list of held locks would miss a shared lock that became an escrow lock.

## Test
`a_worker_that_shares_an_addition_takes_no_job` and `a_worker_that_shares_its_hundredth_addition_takes_no_job`, in `sql/tests/engine/queues.rs`.
