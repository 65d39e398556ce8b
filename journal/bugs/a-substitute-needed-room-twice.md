# A substitute was asked for more room than a backup

Found by the test `a_backup_that_waits_for_room_takes_no_rows_to_lead_a_recovery`, with several shards, once the order of its recoveries had changed.

## How it showed
A rebuild waited for room for good, with every node up, though one node could hold the rows.

## Cause
A primary asked other nodes to reserve its rows and its tail. A backup or a learner reserves only the rows, once it has the tail. So the one node with room for the rows refused.
We first guessed that the offer counted records below the commit point. Leaving those out changed nothing.

## Fix
A candidate is asked only for the rows. As a learner it then reserves like any other.

## Test
That test, in `sharded`. It failed at 824673b1, and passed there with only this change. Later commits have changed its order again, so it now passes either way.
A smaller test, of one partition, also passed without the fix, and was not kept.

## Cost
None.
