# A parent's unique index was built again beside a partition's equal key

## How it showed
`CREATE UNIQUE INDEX` on a partitioned table, or `ATTACH PARTITION`, gave a partition a second index though its primary key or unique constraint had the same columns. PostgreSQL adopts that one.

## Cause
Only `ALTER INDEX … ATTACH PARTITION` knew that a constraint's index can stand for a unique one.

## Fix
Both use `Editor::can_stand_for`. A restore still links only what its backup says.

## Test
`sql/adopted_keys.slt`, which also runs on PostgreSQL. It fails without the fix.

## Cost
As in PostgreSQL, the partition's constraint then depends on the parent's index: it cannot be dropped alone, and `DROP INDEX` needs `CASCADE`, which drops it too.
