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
