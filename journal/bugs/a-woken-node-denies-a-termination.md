# Open: a woken node ends a session, and answers that there was none

Found by a tester of the fixes, leases-5.

## How it showed
A node was paused while a `REVOKE` of a role committed. On waking, `pg_terminate_backend` ended its target, and answered false, in 18 calls of 18.
Before the change that let [other roles signal in an outage](other-roles-cannot-signal-in-an-outage.md), it was 6 of 18.

## Cause
Probably the statement runs again for its stale catalog, after the signal has gone.

## What was tried
Nothing. The second run would have to know what the first has signalled. The change stays, since it also stops a woken node from acting by a lost right.

## Test
`tests/known-issues/cases/remainders/a-woken-node-denies-a-termination.py`.
