# One database was restored without its owner, and stayed open

## How it showed
Found by a tester of the fixes to restores, restores-4. The restore failed after all its rows, and `PUBLIC` could still connect.

## Cause
The check for missing roles looked only at the privileges on relations. `REVOKE … FROM PUBLIC, owner` then failed as a whole.

## Fix
The check covers the database's own owner and privileges, before anything is changed.

## Test
`one_database_is_refused_without_its_owner_and_those_who_may_connect`, in `backup::several_databases`.

## Cost
Those roles must be made first. Release 0.6 did not need them, since it restored no privilege on the database.
