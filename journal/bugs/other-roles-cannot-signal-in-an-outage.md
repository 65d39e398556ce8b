# Open: only the built-in superuser can end another role's session in an outage

Found by a tester of standbys and rights, far-5.

## How it shows
With two nodes of three down, another superuser or the session's own role gets `40001`. 0.4 ends the session. It came with [the fix of a hole](a-role-ends-a-session-by-a-lost-right.md), which stays.

## Cause
`confirm_rights` needs the current catalog, and was called even for a role's own session.

## Fix
A role needs no right to signal its own sessions, so that is not confirmed, unless it is only a definer. There is no cost.

## Test
`a_role_ends_its_own_session_in_an_outage`, in `server/tests/access/woken.rs`.

## What is left
A right over another role's sessions can be revoked. A lone node cannot tell that the others are down from their having revoked it behind a cut, so it refuses.
`standby/other-roles-cannot-signal-in-an-outage.py`, in `tests/known-issues/cases`, shows it.
