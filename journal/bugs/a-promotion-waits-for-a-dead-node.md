# A promotion at a gap waits out its timeout for a node that dies

Found by a tester of the fixes, stragglers-4.

## How it showed
A standby node died while `promote` waited for a crossing. The command waited until its `--timeout`, and then blamed the healthy nodes. No commit was given up.

## Cause
By reading: nodes restart on the new copy, so `await_crossing` waits for any that is absent.

## What was tried at first
Nothing. A restart takes as long as the copy is large, so a fixed limit would fail some promotions that work.

## Fix
[A standby keeps a copy until all nodes have the next](../keeping-a-standbys-copy.md). The command waits for a silent node only if the copy needs it, and it had said that it would restart.
One that dies in that very restart is still waited for until the timeout, which names it.

## Test
`a_node_that_dies_as_a_promotion_waits_for_a_crossing_is_left_out`.
