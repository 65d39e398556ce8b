# A stall during a drain left one replica for three minutes

Found by a tester of recovery, recovery-7 of 0.6.

## How it showed
One of three machines was being drained, and another stalled for a second. Four partitions were "being copied (0 B sent)" for 183 s.

## Cause
The stalled node caught up, but was taken back only with an active arbiter, and none was left. Its catching up renewed the grace, so no rows were copied either.

## Fix
The leaving backup stays on as the arbiter, or the partition does without one if it has only two machines. A learner that has caught up no longer renews the grace.

## Test
`a_node_that_stalls_beside_a_drain_of_the_third_machine_is_taken_back`, seen to fail.

## Cost
None.
