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

## What is left
0.2 stores the same catalog whether a superuser made a trigger, or a role that has since lost `TRIGGER` or been dropped. So no rule can tell them apart.
To distrust them all would stop, at the upgrade, the expiry of every table with an audit trigger that takes arguments, until its nodes were full. They gain nothing by the upgrade, since 0.2's sweeps ran them too.
To distrust those on tables where a lesser role has `TRIGGER` would do the same after any `GRANT ALL`, and still miss a right that was revoked earlier.
