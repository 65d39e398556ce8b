# `cluster wait` succeeded with both replicas on one machine

Found by a tester of recovery, recovery-5.

## How it showed

A node restarted with another node's machine label. For about a second the cluster was called whole, and the loss of that machine then lost rows.

## Cause

The balancer's plan counted as current while the set of nodes was the same. And a partition counted as whole wherever its nodes were.

## Fix

A plan is current only for the machines and zones that it was made for, and a change of either makes a new one at once. `Status::problems` also counts each partition's machines.

## Test

`a_partition_with_two_roles_on_one_machine_is_not_whole`, and the find's script.
`a_cluster_is_not_whole_until_it_has_caught_up_with_a_nodes_new_labels` checks that the cluster then becomes whole. It passes without the fix too, so no test shows the window for zones.

## Cost

None.
