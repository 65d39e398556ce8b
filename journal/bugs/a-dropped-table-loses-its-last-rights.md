# A dropped table loses its last rights

Found by a tester of the new guards, guards-1. Open.

## How it showed
A snapshot, or a `pg_dump`, of a role that is not the owner gets `40001` for a table that is dropped meanwhile. And a role can read a table that it owned as its snapshot began, after that was given away and dropped.

## Cause
A snapshot goes by the latest rights, and a drop deletes the table's. A node need not have seen the versions in between.

## Fix
None has been built. It needs a new kind of catalog row, and so a new cluster version: the drop would leave the last owner and grants there for as long as a snapshot can last, and `with_rights_of` would use them.
Keeping whatever the snapshot has already locked or read was rejected, since a revoke and a drop between two of its statements would give the right back.

## Test
`a-dropped-table-loses-its-last-rights.py` is expected to fail.

## Cost
None.
