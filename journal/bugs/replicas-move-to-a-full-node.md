# Replicas moved to a node that was at its memory limit

## How it showed
A node with a small limit was added, or a neighbour was drained. It took its whole share of the rows, far past its limit.

## Cause
The balancer counts replicas and load. Nothing told it of memory, and a learner took whatever it was sent.

## Fix
A full node sends `MemoryShort` to the placement driver too, which gives up the moves that would put a new replica there until 10 s after the last. The node itself cancels the snapshots that it is receiving for a move.
Redundancy comes first: a failover, a recovery, and the move of a partition that lacks a backup or an arbiter still go to a full node. `cluster wait` does not wait for moves that have no room, unless they are to empty a node.

## Test
`rows_stop_moving_to_a_node_once_it_is_at_its_memory_limit_and_go_on_when_it_has_room` and `a_drain_waits_for_room_but_a_full_node_stands_in_for_one_that_has_failed`, in `transaction/src/tests`. Both fail without the fix.

## Cost
A drain waits while the nodes that are to take its replicas are full; the balancer does not choose others. A node can pass its limit by what arrives between two looks at its memory, which are 200 ms apart. It takes effect with cluster version 3.
