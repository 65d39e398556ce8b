# Open: only the built-in superuser can end a session in an outage

Found by a tester of standbys and rights, far-5.

## How it shows
With two nodes of three down, another superuser or the session's own role gets `40001`. 0.4 ends the session. It came with [the fix of a hole](a-role-ends-a-session-by-a-lost-right.md), which stays.

## Cause
By reading: `confirm_rights` needs the current catalog, even for a role's own session.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `standby/other-roles-cannot-signal-in-an-outage.py`.
