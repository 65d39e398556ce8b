# A backup lost a database that was swapped for another

## How it showed
Two databases swapped names as the backup logged in to one, and swapped back while it read. The backup had one's rows twice, and none of the other's, and succeeded.
And in [a second try](passing-databases-stop-every-backup.md), a database was renamed away, replaced, and then dropped. The backup succeeded with nothing under a name that had existed all along.

## Cause
It checked only which database had the name afterwards. And it gave up on a name once the listed database was dropped.

## Fix
Each database's snapshot says its OID, which must be the listed one. If that one has been dropped and another has its name, the other is saved.
The backup also says so when it has followed a rename.

## Test
`databases_that_swap_names_and_swap_back_keep_their_rows` and `a_backup_has_the_database_that_has_replaced_a_dropped_one` in `server/tests/backup/restorable.rs`. Both fail without the fix.

## Cost
One query for each database. A successor [came back with the listed database's owner](a-database-inherits-a-dropped-ones-owner.md), until that was fixed too.
