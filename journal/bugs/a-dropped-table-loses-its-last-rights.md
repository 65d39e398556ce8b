# A dropped table loses its last rights

Found by a tester of the new guards, guards-1.

## How it showed
A snapshot, or a `pg_dump`, of a role that is not the owner got `40001` for a table that was dropped meanwhile. And a role could read a table that it owned as its snapshot began, after that was given away and dropped.

## Cause
A snapshot goes by the latest rights, and a drop deleted the table's. A node need not have seen the versions in between.

## Fix
From cluster version 5, the drop of a table, a sequence or a schema leaves its last owner and grants in the catalog (`access/last_rights.rs`), and a snapshot goes by those and by the latest roles.
`DROP OWNED`, `REASSIGN OWNED` and a `REVOKE` on all of a schema's tables delete those that name their role, and all older ones.
They name roles by OID, since a name can pass to another. Where there are none, as before `cluster finalize`, a table or a sequence is refused with `40001`, now to its former owner too.

Keeping whatever the snapshot has already locked or read was rejected, since a revoke and a drop between two of its statements would give the right back.
A dropped view or function stays refused to all but its owner: to drop one is a way to take back what it lends.

## Test
`a_snapshot_goes_by_the_rights_that_a_table_had_as_it_was_dropped`, and `a_snapshot_is_refused_a_dropped_table_that_it_owned` before finalizing.

## Cost
A new kind of catalog row. Each database keeps up to 1,000 of them, besides its latest statement's, and every change of schema goes over those.
A snapshot has no longest life, so one that outlasts 1,000 later drops is refused the earlier ones. Before finalizing, an owner's `pg_dump` fails if a table other than a partition is dropped beside it.
