# A report failed if its cut named a node that had only just joined

## How it showed

With no fault, a block that read a snapshot got 40001 just after a node was added (seed 100000058403).

## Cause

Its node did not know the new one's address yet, so the work was dropped. Other work waits for the address, but a snapshot's did not.

## Fix

It waits too, and later work for that partition waits behind it.

## Test

`a_snapshot_is_read_at_a_new_node_that_the_gateway_has_not_heard_of`, in `transaction/src/tests/moves.rs`, forces that order, and fails without the wait.
The seed has since been redrawn.

## Cost

None.
