# A hiccup of its node cost a block its locks

## How it showed

`sessions::a_busy_holder_of_an_advisory_lock_is_no_deadlock` failed once in the full suite, with `40001` and no failover. 536 plain runs on starved cores did not show it.
With random pauses of 0.05 to 0.45 s by `SIGSTOP`, the test's steps gave one of its blocks that error in 87 of the 118 runs that had no failover.

## Cause

A primary aborted a branch that others waited for as soon as its sender was *suspected*, after 0.35 s of silence. That suits a whole transaction, which is run again unseen. A block's client sees it.
The other guess, that the lock's queue was refused for overload, never showed.

## Fix

A block's branch is kept until its node counts as failed, as it must for a failover. With those pauses, the error now came in 1 of 19 runs with no failover. The test's helper prints each error.

## Test

`waits::a_block_that_is_waited_for_keeps_its_locks_until_its_node_has_failed`.

## Cost

Where a silent node still returns echoes, those who wait for its blocks wait 0.6 s in place of 0.35 s. A pause of over 0.6 s still costs the block its locks, as it would a primary its role.
