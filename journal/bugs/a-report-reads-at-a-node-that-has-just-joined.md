# A report failed if its cut named a node that had only just joined

## How it showed

With no fault, a block that read a snapshot got 40001 just after a node was added (seed 100000058403).

## Cause

Its node did not know the new one's address yet, so the work was dropped. Other work waits for the address, but a snapshot's did not.

## Fix

It waits too, and later work for that partition waits behind it.

## Test

`a_paused_leader_of_cuts_costs_no_second_and_a_move_no_block`, in `simulator/tests/seeds.rs`, has the seed, which failed without the fix. It has since been redrawn and no longer does,
and no test forces that order.

## Cost

None.
