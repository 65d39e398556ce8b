# A woken node ends a session, and answers that there was none

Found by a tester of the fixes, leases-5.

## How it showed
A node was paused while a `REVOKE` of a role committed. On waking, `pg_terminate_backend` ended its target, and answered false, in 18 calls of 18.
Before the change that let [other roles signal in an outage](other-roles-cannot-signal-in-an-outage.md), it was 6 of 18.

## Cause
The statement ran again for its stale catalog, after the signal had gone, and found no such session.

## Options
To give `40001` once a signal has gone is simplest. But test tools end all of a database's sessions in one statement, and those sessions' temporary tables change the catalog as they go.
To remember only each result would miss `SELECT pg_terminate_backend(pid) FROM pg_stat_activity`, whose second run has no rows.

## Fix
A step keeps each signal with its target as that then was (`session/signals.rs`). A later run sees those sessions in `pg_stat_activity` until it comes to their signals, which it does not send again.
So a cancel can no longer strike its target's next statement either.

## Test
`a_statement_that_is_run_again_tells_of_the_sessions_that_it_has_ended`, in `server/tests/access/woken.rs`.
