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

## What the fix broke
- A key that is declared in `CREATE TABLE … PARTITION OF` was adopted too, so a `DROP INDEX` that works in PostgreSQL got `2BP01`. `pg_constraint` also showed an adopted key as inherited, from a constraint that does not exist. `adopted_keys.slt` has both.
- Before `cluster finalize`, a `DROP INDEX` through a node of 0.2 dropped the adopted key silently, and duplicates were admitted. So until then the index is still built beside the key.
  `a_partitions_key_is_not_adopted_until_the_upgrade_is_finalized`, in `upgrade`, has that.
- Dropping an adopted key gave `42P16`, where PostgreSQL gives `2BP01`. `adopted_keys.slt` has that too.

## What is left
A deferrable key is not adopted. The partition gets the parent's index too, which refuses a duplicate at once, where PostgreSQL defers the check.
To adopt it, `ON CONFLICT` would have to find that an index which is immediate in the parent is not so in one partition. That was not tried, since the error is only needless.
