# An old node's last greeting stopped an upgraded one

Found by the simulator, seed 500000000017.

## How it showed
A cluster of 0.3 was upgraded all at once. One node stopped with "cannot run beside it", though no old node was left.

## Cause
One greeting was taken for proof that its sender still ran.

## Fix
The node waits a second, without raising the version, and dials the sender. It stops only if the old release answers. Otherwise the greeting counts as lost.

## Test
`an_old_nodes_greeting_stops_a_new_one_only_while_it_runs` records a greeting of 0.3, and delivers it after its sender's death. It was seen to fail.

## Cost
A node that must stop for this, and did not find that out before it listened, stops a second later.
