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

## Open
If 0.2 itself has dropped the later key, the other is still not checked: `an-old-drop-leaves-a-foreign-key-unchecked.py` among the known issues. Drop it and add it again.
No repair has been tried for that, which would have to check the rows at `cluster finalize`.

While two keys of 0.2's share a copy, `ALTER CONSTRAINT` on the later defers both. The commit still checks them. No fix has been tried: `old-equal-foreign-keys-are-deferred-together.py`.
