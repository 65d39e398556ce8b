# A deferred write waited twice its `lock_timeout`

Found by a tester of compiled programs, programs-6.

## How it showed
A transfer whose credit met a locked row got `55P03` after 4 s, with a limit of 2 s.

## Cause
Any error beside deferred work has the transaction run again with nothing deferred, and that attempt waited from the start. So did one after a timeout in a loan, in the check of a speculation, or after a lost deadlock.

## Fix
A partition remembers the deadline of a whole transaction's wait, by its age and the key. A later attempt goes on with that wait (`participant/timed_waits.rs`).
A second wait in the same run, as after an `EXCEPTION` clause, starts anew.

## Test
`a_whole_transaction_waits_one_lock_timeout_however_often_it_is_run`, in `sql/tests/engine/queues.rs`.

## Cost
An entry in a map for each such wait. The second attempt still waits for one commit's time, so that no passing commit fails it. A failover forgets the deadline.
