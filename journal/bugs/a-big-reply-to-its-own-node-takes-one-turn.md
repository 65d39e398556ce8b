# A big reply to its own node was copied in one turn

## How it showed
Reading 150 MB from one partition of a busy node caused a failover in 2 of 20 tries, even after [replies went in parts](transactions-3-big-replies-cause-failovers.md).
The failover did not show again, but the stall did. A node that was both the client's gateway and the partition's primary answered nobody for 30 to 100 ms of its own CPU time, which a busy machine stretches.

## Cause
The parts go at the pace of their acknowledgements. A node takes its own messages within the turn, so all the parts were copied several times, into fresh memory, with no heartbeat between them.

## Fix
Each part takes a turn.

## Test
`a_big_reply_within_one_node_takes_many_turns`, in `transaction/src/tests`. It fails without the fix.

## Cost
A big reply waits behind other costly statements once for each MiB. Not measured.
