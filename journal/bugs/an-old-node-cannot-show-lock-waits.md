# A node of 0.3 could not show lock waits beside a newer one

Found by a tester of upgrades, upgrade-4.

## How it showed
Once one node ran 0.4, `shardline_lock_waits` got `0A000` through the others. A new node leaves out the old nodes' waits, with a warning, so nothing showed those.

## Cause
0.3 reads the view in each partition, and has fewer columns. 0.4 refused such a piece.

## Fix
It is answered with that partition's waits, in the old columns. So an old node shows them all.

## Test
`a_node_of_the_previous_release_shows_the_lock_waits_of_this_one`.

## Cost
None.
