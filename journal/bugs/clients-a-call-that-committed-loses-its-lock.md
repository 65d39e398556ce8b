# A call that had committed lost its advisory lock

## How it showed

Twelve clients called a function that takes a lock and marks a job as claimed, while two of three nodes were paused. Four got 08007, and two of those calls
had committed. Their sessions no longer had that lock. A client that then finds its claim would go on beside whoever takes the lock next.

And if `f` took a lock, `SELECT pg_advisory_lock(f())` gave it back when it failed or timed out. PostgreSQL keeps it.

## Cause

Both came of [giving back the locks of a step whose answer is lost](clients-a-call-that-times-out-keeps-its-lock.md), which was never released.
That took every error for a failure, and did not look at how a lock's key is worked out.

## Fix

A step whose outcome is unknown keeps its locks. A statement counts as only taking one lock if its key calls no routine and has no subquery.

## Test

`a_call_that_may_have_committed_keeps_its_advisory_lock` and `a_lock_that_is_taken_for_anothers_key_outlasts_an_error` in `sessions.rs`.
The first needs commits to be under way as the nodes pause, and has many clients for that. It may still miss the bug.
To pause the nodes while a statement sleeps was tried, and always gave 40001.

## Cost

After 08007 a session has the lock even if its call did not commit, as in 0.2. So it may if a key with a routine or a subquery times out just as its lock is granted.
