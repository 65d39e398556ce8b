# Two promotions at once split a standby

Found by a tester of the standby, standby-3.

## How it showed
Two `cluster promote` commands began together, while one of ten nodes was slow. The nodes became two clusters, and neither could read a table.

## Cause
Each command drew its own id for the new cluster, and sent it to all nodes at once. Each node kept the first that it got.

## Fix
A command gives its decision to the first node by name, and to the others only once that has taken it. One that is refused there follows the other's decision.

## Test
`no_node_is_given_a_decision_that_the_first_does_not_take`, in `server/tests/archive/crossings.rs`, which was seen to fail.

## Cost
One more round trip. If the first node dies at that moment, the command must be repeated with `--without`.

## What is left
Two commands can still differ if only one of them leaves the first node out, and that node is running.
