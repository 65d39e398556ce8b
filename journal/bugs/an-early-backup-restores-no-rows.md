# A backup by the first release restored no rows

## How it showed
`restore` made the tables of a backup by `ddbd910`, and then could not find them.

## Cause
That release had no schemas, so its names have none. Since 0.3 the tools run with an empty search path, so that a database's owner cannot plant a function for them.

## Fix
Such a backup is restored with the path `public`. It is told by a statement that only those releases wrote. They let only superusers make objects, so nothing can have been planted.
Using that path for every old backup would have undone the protection for those of 0.1 and 0.2. Qualifying the names would take rewriting SQL.

A `DEFAULT 'now'`, which that release read at each insert, is cast from `text` so that it still is.

## Test
`each_releases_backup_is_restored` and `the_first_releases_default_of_now_is_still_read_at_each_insert`, in `server/tests/kept/releases.rs`.

## Cost
None for other backups. [A few oddities](../kept-releases.md#does-that-backup-carry-everything) still do not come through.
