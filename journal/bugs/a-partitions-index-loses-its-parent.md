# A partition's index could lose its place under its parent's, in a restore too

## How it showed
- `ALTER INDEX … ATTACH PARTITION` took an index away from another parent. Dropping the new parent then left the old one, which a foreign key referred to, admitting duplicates.
- A copy that `USING INDEX` had made a constraint came back from a backup unattached, with its parent invalid. Where the backup [named the pairs](a-restore-attaches-a-partitions-own-index.md), the restore failed.
  And dropping the parent's index took that constraint along, without `CASCADE`.
- Of two equal indexes of a partition, a restore could attach the wrong one.

## Cause
Attaching did not look at what was attached already, and wanted both indexes to be of one kind. A backup named the pairs only if one was missing.

## Fix
A second parent or a second copy gets `55000`, as in PostgreSQL. A constraint's index can be attached to a unique one, and goes with it only by `CASCADE`.
A backup also names the pairs if a copy is of another kind, or has a twin.

## Test
`adopted_constraints.slt`, and a case of `awkward_schemas_come_back_with_the_same_answers` in `backup`. Both fail without the fix.

## Cost
One more statement in a backup for each index of such a partition.
