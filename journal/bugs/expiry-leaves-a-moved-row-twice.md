# A row that expiry moved to another partition was twice in the archive

## How it showed
A trigger of expiry updated a published table's partition key. Under `publish_expiry = false`, a PostgreSQL subscriber then had both the old row and the new.

## Cause
Such an update is a delete and an insert, and every delete of a sweep was marked as expiry's.

## Fix
The delete of a move is an ordinary one. Like any update, it does not wait for the slots.

## Test
`a_row_that_expiry_moves_to_another_partition_leaves_the_old_one` in `server/tests/feed.rs`, which fails without the fix.

## Cost
None. Before `cluster finalize` a whole transaction is marked, so the fix takes effect only then.
