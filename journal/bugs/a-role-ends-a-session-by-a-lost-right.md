# A role ends a session by a right that it has just lost

Found by a tester of the fix for changes in doubt, doubt-6.

## How it showed
A proxy kept a change's outcome from one node for 0.1 s. After `NOSUPERUSER` or a revoked membership had committed, a bare `SELECT pg_terminate_backend(pid)` there still ended the session, in 12 of 12 trials, and answered `false`. 0.4 does so too. With no proxy it showed in none of 40.

## Cause
Probably it acts under the gateway's old catalog, and is only then found stale and run again.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/doubt/a-role-uses-a-right-that-it-has-lost.py` shows it.

## Cost
None.
