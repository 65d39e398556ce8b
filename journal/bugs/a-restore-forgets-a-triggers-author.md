# A restore forgot who had made a trigger

## How it showed
After a restore, expiry ran the `WHEN` and the arguments of a role that had lost `TRIGGER`, with the rights of the table's owner.

## Cause
[The note of its author](expiry-trusts-a-former-trigger-maker.md) was not in the backup, so every trigger counted as the restoring superuser's.

## Fix
The backup follows such a trigger with a call of `shardline_restore_author`, which needs a superuser. An author that has been dropped has no rights, as before the backup.

## Test
`a_restored_trigger_keeps_its_author` in `server/tests/backup/restorable.rs`, which fails without the fix.

## Cost
One more statement for each trigger with a `WHEN` or arguments that no superuser made.

## Triggers of unknown origin
0.2 stores the same catalog whether a superuser made a trigger, or a role that has since lost `TRIGGER` or been dropped. So no rule can tell them apart.
But a `WHEN` that may write is rare, and is what such a role would use. So a sweep fails a row rather than run one whose author is not known.
A superuser's trigger with a `WHEN` now gets a note too, and a restore makes none that the backup lacks.

`expiry_does_not_write_for_a_condition_of_unknown_origin`, in `make test-upgrade`, fails without this.
The cost: such a table's rows do not expire until the trigger is made again, after `cluster finalize`. A function with `EXECUTE` counts as writing.

## What is left
Such a trigger's arguments are still trusted, and its `WHEN` may read with the table owner's rights. They gain nothing by the upgrade, since 0.2's sweeps ran them too.
Distrusting the arguments was tried and undone: in that test, the table with an ordinary audit trigger then stopped expiring at the upgrade, as it would until its nodes were full.
To distrust them only on tables where a lesser role has `TRIGGER` would do the same after any `GRANT ALL`, and still miss a right that was revoked earlier.
