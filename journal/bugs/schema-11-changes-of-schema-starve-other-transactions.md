# Changes of schema starved other transactions

## How it showed
A payment that queued for a row never ended while a function that nobody called was replaced five times a second. A role with no rights could do the same with its temporary tables. This is also `promises-3`, and the 15.8 s of `docs/concepts/promises.md`.

## Cause
A superuser's redefinition, any change of a role, and the 65th altered table restarted every statement. Nothing protected the next attempt.

## Fix
A statement names the objects, rights and roles that it uses, and is restarted only for those. A primary remembers the last 8,000 or more altered spaces exactly, besides the 64 that it logs. An attempt that has been restarted three times takes shared locks on what it uses, for which changes wait. Only a superuser's revocation takes those away.

## Test
`a_change_of_what_a_transaction_has_not_used_does_not_restart_it` and `changes_of_what_it_has_used_do_not_restart_it_for_ever`, in `engine`. Both failed without the fix. `a_right_that_is_lost_by_way_of_a_role_restarts_those_who_have_used_it` guards what worked before.

## Cost
About five bytes for each object and right, in every piece of work and its answer. One more round trip to commit a change of schema, which may now wait for a starved transaction. Not measured. The numbers mean something new, so until cluster version 3 every change of schema restarts every statement under way.
