# Two placement drivers undid each other's moves

Found by the simulator, seed 1905 after other changes had shifted it.

## How it showed
With no fault, two partitions moved back and forth every 0.6 s for as long as the seed ran.

## Cause
The driver moves itself last, a few milliseconds after the other moves. Its successor had yet to hear of those by gossip, and kept the old placements as its plan.
So it undid a move, and then moved the driver back to a node that was as far behind.

## Fix
A new driver compares directories with its backup at once. Until it has ordered a move, and for 1.5 s at most in a small cluster, its plan begins again whenever the directory changes.
That changes the draws. So the fix was also switched on in the middle of the failing seed, at four different epochs, and ended the loop each time.

The driver of the cluster's first epoch has no predecessor, and keeps its plan. At first it did not, and the full suite showed the harm:
a node that restarted just after the bootstrap got back 8 backup replicas from two partners, instead of 10 from four, and a failover made a needless move.
A successor can still do so after a failure in its first 1.5 s.

## Test
`a_new_placement_driver_undoes_no_move_that_it_hears_of_late`, seen to fail. The mutant is `successor-replans`.

## Cost
One message for each change of driver.
