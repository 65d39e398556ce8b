# Dropping one of two equal foreign keys ended both in the partitions

## How it showed
A partitioned table got a foreign key twice, as from a migration that ran again, and the later one was dropped. The first was still listed, but the table took rows that referred to nothing.

## Cause
A partition's matching key is taken as the copy of its parent's. That was so even if it was already the copy of another, which was then left without one.

## Fix
Only a key that is no other's copy is taken, as with indexes and as in PostgreSQL.
Keys that 0.2 made may still share a copy. When that is dropped, the key that is left gets one of its own.

## Test
The end of `server/tests/sql/partitions.slt`, whose inserts were seen to pass without the fix.
For 0.2's keys, `a_foreign_key_holds_when_the_one_that_shared_its_copy_is_dropped` in `make test-upgrade`.

## Cost
That drop checks the partitions' rows.

## What 0.2 left behind
If 0.2 itself had dropped the later key, the other stayed unchecked. And while two keys shared a copy, deferring the later deferred both.

From cluster version 3, `REINDEX TABLE` gives a partition the copies that it lacks, and `cluster finalize` has that run. They are `NOT VALID` at first, so old orphans cannot keep them from stopping new ones.
Finalizing then validates them, and fails with the key of an orphan until there is none.

`finalizing_gives_each_foreign_key_its_own_copies`, in `make test-upgrade`, fails without this. It costs one check of those partitions' rows. Until then both faults remain, as in 0.2.
