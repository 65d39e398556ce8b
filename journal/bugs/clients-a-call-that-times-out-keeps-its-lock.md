# A call that timed out kept its advisory lock

## How it showed

Ten clients with short timeouts took turns at three locks. About ten times in 25 s, `SELECT pg_advisory_lock(1)` or `pg_try_advisory_lock` gave 57014,
and its session had the lock all the same. The client had no reason to unlock, so the others waited until it disconnected. If it tried again, it had the lock twice and freed it once.

## Cause

A step is confirmed by a round trip after its statements have run, and a timeout, a cancel or a failure can end that wait. The step's counts were kept.
PostgreSQL has such a gap too, but of microseconds. Here it lasts as long as a failover does.

## Fix

A step that had succeeded, and whose answer is lost, gives back the advisory locks that it took. What it unlocked stays unlocked.
One that fails or is stopped halfway keeps its locks, as in PostgreSQL.

That alone left about half as many under load, in a debug build, since the timeout can also be noticed between the grant and the statement's end.
So a step that only takes one lock gives it back at any error, and so does a lone statement whose commit fails. The same load then left no lock behind
in 25,000 timeouts. Only the load has shown this part, and no test forces it. This [gave back too much](clients-a-call-that-committed-loses-its-lock.md) at first.

## Test

`a_call_that_times_out_after_it_has_run_keeps_no_advisory_lock` in `sessions.rs`.

## Cost

None.
