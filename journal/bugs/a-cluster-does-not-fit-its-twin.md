# A cluster's archive does not fit a twin of that cluster

Found by a tester of the operator's tools, operator-8, in 0.6.

## How it showed

Three nodes of 800 MiB and one of 160 MiB were whole, since the small one had shed replicas. A restore into just such nodes was refused for its memory.

## Cause

A restore spread the partitions evenly, as a new cluster does.

## Fix

The command estimates each partition's size from the pieces of its base, and asks the nodes for their limits. While the fullest node is over half full, it moves a replica to one that stays less full,
unless that would put a partition on fewer machines or in fewer zones. The plan carries the result, and a standby keeps it across gaps.

## Tests and cost

`a_node_with_less_memory_is_given_fewer_partitions`. It needs an archive at cluster version 7, since a node of 0.6 would ignore the placements. Sizes are in steps of 8 MiB, and as old as the last bases.
