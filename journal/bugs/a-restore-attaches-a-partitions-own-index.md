# A restore made a partition's own index part of its parent's

## How it showed
A parent had an index made `ON ONLY` it, and a partition one like it of its own. After a restore they were attached, so dropping the parent's took the partition's unique key with it.

## Cause
A backup left it to `ATTACH PARTITION` to pair the indexes, which takes any that match.

## Fix
If a partition lacks a copy of one of its parent's indexes, the backup attaches it with `ONLY`, which in a restore pairs none, and then names each pair.

## Test
A case of `awkward_schemas_come_back_with_the_same_answers`, in `backup`. It fails without the fix.

## Cost
None known. An older backup is restored as before.
