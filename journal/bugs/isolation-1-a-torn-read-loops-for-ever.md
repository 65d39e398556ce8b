# A function saw a state that never was, and looped for ever with its locks

## How it showed

A function read a hot row `FOR UPDATE`, and then looped until other rows agreed with it. They were of a later state, so it never ended, and
the payments behind its locks hung. The same happened when a failover took one of its locks.

## Cause

Reads without a lock, and locks that had been lost, were checked only at the commit.

## Fix

Every pause of a job now has its attempt checked (`txn/long_runs.rs`). A speculative attempt that has run for two commit times is tried
again, in the end with locks. Any other has each participant that it has not heard from for half a second confirm its locks. A long job that
was sent on tells its coordinator to do the same.

## Test

`a_job_that_has_seen_a_hot_row_beside_later_ones_does_not_loop_for_ever` and
`a_job_that_has_lost_a_lock_in_a_failover_does_not_loop_for_ever`, in `transaction/src/tests`. Both fail without the fix.

## Cost

A long transaction on a hot row wastes two short runs and then locks the row. A long statement costs two messages a second for each of its
partitions. Neither was measured. `ToCoordinator::RunsLong` is new, and is sent from cluster version 3.
