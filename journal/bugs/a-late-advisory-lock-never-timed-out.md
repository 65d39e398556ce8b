# A late advisory lock never timed out

Found by a tester of the fixes, again-2 of 0.7. It came with [the fix of hot-7](hot-7-an-advisory-lock-after-an-addition.md), and is in no release.

## How it showed
A message wrote a row, and then waited for an advisory lock whose holder kept writing that row. With a `lock_timeout` of 0.5 s it waited for 15 s, until the unlock.

## Cause
The waiter gave up its row, and went on waiting before its step was run again. When the limit ran out there, the error was dropped, since only the step can raise or catch it.
The step then waited with a fresh limit, gave up its row again, and so on.

## Fix
The session remembers each wait that has run out between two runs of a step. When the step comes to it, it has no time left, and gets `55P03` unless the lock is free.
To remember only the last would not do: a step that catches the error and tries again would never get past its second wait.

`statement_timeout` and a cancel were sound, since they are watched outside the step's runs.

## Test
`limits_and_a_cancel_end_a_wait_whose_holder_keeps_writing_the_waiters_row`, in `server/tests/late_advisory_locks.rs`.

## Cost
The step is run once more to raise the error, so it may first wait for its rows again.
