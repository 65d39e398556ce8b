# A commit whose outcome a failover delayed still held its rows against `NOWAIT` and `SKIP LOCKED`

## How it showed
A client heard of its commit, and the coordinator's or a participant's node failed before the outcome had reached that participant. `NOWAIT` then gave 55P03 for a row that nobody held,
and `SKIP LOCKED` and the size functions missed a committed row.

## Cause
Lingering locks were given only a commit's time, unless [they were being applied](nowait-fails-after-a-bulk-commit.md).

## Fix
If a prepared branch is still in the way after that time, the job waits until the partition that decides it is in service, asks again if the branch was inherited, and gives it a commit's time once more (`reach_deciders`).
It does not wait for the outcome itself. A branch can prepare early and wait for a lock elsewhere, so that could deadlock.

## Test
`a_commit_whose_outcome_a_failover_delays_holds_no_row_against_those_who_will_not_wait`, in `transaction/src/tests/waits.rs`. All four of its cases fail without the fix.

## Cost
They wait out the failover of a prepared holder's coordinator. Beside a holder that has prepared and is slow, they take a round trip and about 20 ms more. No format changed.

## What is left
The locks of a branch that has been prepared for 3 s count as held, or an outage of one partition would stop the queues in others. So do those whose outcome is late on a link that is slow but has not failed.
