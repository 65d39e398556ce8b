# A database was restored with the owner of the one that it had replaced

## How it showed
A database was dropped during a backup, and another took its name. The restore gave the new one's rows the old one's owner, privileges and settings. So a role could enter, or drop, a database that had never been its own.
And one that was dropped in [the second try](passing-databases-stop-every-backup.md), and made again while the others were saved, was left out.

## Cause
The first database speaks for all, by name and as of the first instant. And each name had one turn.

## Fix
If the database that was read is not the listed one, the backup asks again what the first database says of it, and replaces those statements. One that has gone by then is left to the superuser alone.
A name that is missing at its turn gets one more, after the others.

## Test
`a_database_that_replaces_another_keeps_its_own_owner_privileges_and_settings` and `a_backup_has_a_database_that_is_made_again_after_its_turn` in `server/tests/backup/restorable.rs`. Both fail without the fix.

## Cost
One more reading of the first database's schema for each database that has been replaced.
A name that is missing at its last turn is left out, and named, like any database that is made after the backup's instant. Comments that other databases keep on the old one pass to the new.
