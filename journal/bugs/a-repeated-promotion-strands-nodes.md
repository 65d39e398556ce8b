# A repeated promotion could forget both replicas, or strand a node

Found by a tester of the standby, as two leads. A tester of upgrades showed the second, rolling-2.

## How it showed
1. After a promotion, `promote --without` forgot both replicas of a partition.
2. A node stored a decision and died, and the others were promoted without it. It returned as a cluster of its own, and never joined.

## Cause
Only a standby's node checked that the others could be spared. And only a standby's node asked its peers whether they had been promoted.

## Fix
The command forgets no node until those that answer have a replica of every partition. A promoted node asks its peers for as long as none of its partitions has recovered.
If a member of its own cluster was promoted without it, it sets its log aside, which has served nobody, and joins empty.

## Test
`a_repeated_promotion_does_not_leave_out_both_replicas` and `a_node_that_alone_got_a_decision_joins_those_that_were_promoted_without_it`.

## Cost
None.
