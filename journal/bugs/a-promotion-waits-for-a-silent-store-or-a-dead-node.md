# A promotion waits for a silent store, or for a node that died as it restarted

Found by a tester of the operator's tools, operator-7, in 0.6. The second was a known issue.

## How it showed

During a crossing, `cluster promote` said that the nodes were loading until its timeout.

## Cause

It took the store to work while some node had reported no error, and a read that hangs reports none. It also waited without limit for a node that had said that it would restart.

## Fix

The store counts as working only while the nodes' counts of bytes and readings change within 8 s. A restarting node counts only while its `/healthz` has answered within 15 s, as it does during a replay.
The command then names that node, as it does any that is down.

## Tests and cost

`a_promotion_gives_up_on_a_silent_store_when_too_few_nodes_have_crossed` and `a_promotion_names_a_node_that_dies_as_it_restarts_on_a_copy_that_needs_it`.
