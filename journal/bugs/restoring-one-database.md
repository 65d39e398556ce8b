# `--database` restored every database, or one without its limits

## How it showed
Found by a tester as a user, user-4 of 0.6, and by the checker of promises, promises-6. Given a whole cluster's backup, `restore --database lyon` restored all of it. A backup of `lyon` alone lacked its size limit, settings and revoked `CONNECT`.

## Cause
The restore replaced the name by `shardline`. And only the first database's dump has statements about databases.

## Fix
The restore takes that one database from the backup. Both kinds of backup give it the first dump's statements about it, which are run last, for the database that is being filled.
A database with default privileges is no longer taken for empty, since they would add to every restored table's.

## Test
`one_database_comes_back_alone_and_with_its_limits` and `one_database_is_refused_where_it_would_get_other_privileges`, in `backup`.

## Cost
A backup of one database also logs in to `shardline`. Its manifest has one new field.
