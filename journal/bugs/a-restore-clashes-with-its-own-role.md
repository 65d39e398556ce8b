# A superuser could not restore a backup that had its own role

## How it showed
An operator made the superuser `admin` in a new cluster, as in the old one, and ran `restore --user admin`. It failed with `role "admin" already exists`, and changed nothing.

## Cause
The check for an empty cluster allowed that role, but the backup went on to create it.

## Fix
If the backup has it as a superuser who can log in, it is altered instead, in the last transaction, since that changes its password. Otherwise the clash stays: the backup's role would gain rights.

## Test
`a_superuser_restores_a_backup_that_has_its_own_role` in `server/tests/backup/restorable.rs`, which fails without the fix.

## Cost
None. Options that only the new cluster's role has are kept.
