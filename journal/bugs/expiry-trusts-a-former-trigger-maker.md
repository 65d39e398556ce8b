# Expiry trusted a trigger whose maker had lost the right to make it

## How it showed
A role made a trigger whose `WHEN` called, or whose arguments steered, a function of the table's owner. After `TRIGGER` was revoked, or the table was taken from that role, expiry ran it with the owner's rights.

## Cause
A trigger has no owner, so a sweep went by who had `TRIGGER` at the time of the sweep.

## Fix
The catalog notes who made each trigger, unless that was a superuser. A sweep fails a row if that role lacks the rights that its choices would be run with. `REASSIGN OWNED` passes the note on.

## Test
`a_sweep_distrusts_a_trigger_whose_author_has_lost_the_right_to_make_it`, in `server/tests/expiry.rs`. It fails without the fix.

## Cost
Such rows do not expire until the owner makes the trigger again. The note is a new row of the catalog, from cluster version 3. Triggers from before that have none. [A backup keeps it](a-restore-forgets-a-triggers-author.md).
