# A read without row locks missed a bulk write that had committed

## How it showed
`indexes_and_backups_that_are_made_beside_splits_are_whole` failed on a busy machine: `pg_relation_size` gave too little for an index whose `CREATE INDEX` had just returned.
`FOR UPDATE SKIP LOCKED` likewise found no row in a table that the same client had just filled.

## Cause
A client hears of a bulky commit before its slices are applied. Row locks hide that from ordinary reads, but these two take none. A size did not wait for commits at all,
and `SKIP LOCKED` waited only for the time of an ordinary one. It became common when [a bulk write began to free its tables early](schema-a-bulk-write-holds-an-altered-table.md).

## Fix
Both wait for the commits that are on their way, and go on waiting while one of those is being applied. Such a branch waits for no lock, so this cannot deadlock.

## Test
`reads_that_lock_no_row_see_a_bulk_write_that_has_committed`, in `engine`. Both of its reads were wrong without the fix.

## Cost
They wait for another client's bulk commit in the same table too, as does the start of a backfill's batch. An outcome that [a failover delays](nowait-fails-while-a-failover-delays-an-outcome.md) was not waited for at first.
