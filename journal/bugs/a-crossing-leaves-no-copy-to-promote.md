# After a crossing without a slow node, one more lost node leaves nothing to promote

Found by a tester of the fixes, stragglers-1. [A fix](a-slow-or-full-node-stops-a-crossing.md) caused it.

## How it showed
Two standby nodes crossed a gap without a slow third. Then the region, its store and one of the two were lost. No `promote` worked. Before the fix, one did, as of before the gap.

## Cause
A node deletes its old copy as it switches. Neither the old copy nor the new then has every partition on the nodes that are left.

## What was tried at first
Keeping the old copy, by hand. One node's log was copied before the gap, and put back after the loss. `promote` still refused, since that copy was seconds behind the slow node's.
A copy kept at the switch would not be behind. But a node is not told that the others leave one out, and no order takes it back to an old copy. Both need new messages, and were not built.

The fix stays. Without it, one slow node and a lost store cost every commit since the gap, with no second node lost. [A mere restart](a-restart-in-a-crossing-leaves-one-copy.md) no longer leads here.

## Fix
[A standby keeps a copy until all nodes have the next](../keeping-a-standbys-copy.md). It costs disk while a node is away.

## Test
`the_old_copy_is_promoted_if_the_store_and_a_node_that_has_crossed_are_lost`.
