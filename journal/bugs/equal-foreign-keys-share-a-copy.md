# Dropping one of two equal foreign keys ended both in the partitions

## How it showed
A partitioned table got a foreign key twice, as from a migration that ran again, and the later one was dropped. The first was still listed, but the table took rows that referred to nothing.

## Cause
A partition's matching key is taken as the copy of its parent's. That was so even if it was already the copy of another, which was then left without one.

## Fix
Only a key that is no other's copy is taken, as with indexes and as in PostgreSQL.

## Test
The end of `server/tests/sql/partitions.slt`, whose inserts were seen to pass without the fix.

## Cost
None. Keys that share a copy already still do. After dropping one of those, drop the other and add it again.
