# A role or a database that came or went during a backup spoilt all of it

## How it showed
An application in a database of its own made a role and a schema for each new tenant. Beside it, 3 of 3 backups failed with "an object would lose its owner", and what they had saved could not be restored at all.
A backup also failed, and kept nothing, if any database was dropped or renamed while it ran. If another database had taken the name, it succeeded without the renamed one's rows.

## Cause
The roles and the list of databases are saved with the first database. Each other is saved later, as of its own instant.

## Fix
Each database's snapshot lists the roles too. One that the first lacks is added by its name alone, and `backup` says so. It keeps what it owns and was granted, but cannot log in.

If a database has another name after its turn, or was dropped and could not be saved, the backup starts again, as after a failover.

## Test
`a_backup_has_an_owner_that_was_made_while_it_ran` and `a_backup_starts_again_if_a_database_goes_while_it_runs` in `server/tests/backup/restorable.rs`. Both fail without the fix.

## Cost
Two queries for each database. Every database's manifest but the first now fills in `roles`, which a restore does not need. A database that went during each try [still stopped it](passing-databases-stop-every-backup.md).
