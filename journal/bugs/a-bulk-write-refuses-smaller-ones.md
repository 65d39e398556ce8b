# One bulk write had others' inserts of 9 kB refused

Found by a tester of the core, ledger-1. It came with the room for commits, and 0.4 does not have it.

## How it showed
Beside a block that had taken the room for commits, even one that idled after `ROLLBACK TO`, 39% of one-row inserts into another table got 53200.

## Cause
Once the node's total was over its room, everyone who had written over 8 kB in a partition was refused, whoever held that total.

## Fix
A 128th of the limit is kept for smaller transactions. Each is judged as if nobody had written more than it has, so a crowd of equals is still refused (`sql/src/commit_room.rs`).

## Test
`a_load_that_has_taken_the_room_leaves_some_for_smaller_writes` was seen to fail.

## Cost
That much more may be open. Writes that `ROLLBACK TO` has undone still count against big writers until their block ends.
