# A planned restart or a move was reported as a loss

Found by two testers, user-5 and console-2 of 0.6.

## How it showed
`cluster status` said that hundreds of partitions had no good replica, just after a node had come back. During `cluster add` the console's banner turned red, `/readyz` failed once, and the cluster was said to survive no loss.

## Cause
A replica with a recovery under way was `Stalled`, and an empty list of missing nodes meant a loss. But the list is also empty before the first answer, and at every node but the leader.
Every change of epoch starts a recovery between a promise and the news that it was chosen.
The outlook counted reports that were from before a move against the directory from after it.

## Fix
The list is empty only once a recovery has concluded that no good replica is left. Otherwise it names the nodes whose turn it is. A member of the present epoch is `Changing` for the first second.
The command line reports no loss for a partition that has a primary, which also covers nodes of 0.6.
The outlook goes by the directory unless a replica reports trouble, and a new placement driver gives none until it has heard from all.

## Test
The three tests in `versions/waits.rs`, each seen to fail.

## Cost
A partition that has really stalled fails `/readyz` a second later.
