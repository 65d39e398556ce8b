# A partition that waited for a node was reported as lost

## How it showed

Of twelve nodes one was down, and five others restarted with their disks intact. `cluster status` said that 30 partitions "have found no good replica", which invites `--accept-data-loss`. They only waited for the twelfth.

## Cause

Only a recovery's leader [calls the roll](old-rows-are-served-if-all-onlookers-were-away.md). The partition's other copies knew of nobody who was missing, and one such copy was enough for that report.

## Fix

A partition is reported so only if none of its copies waits for a node.

## Test

`a_partition_whose_leader_waits_for_a_node_is_not_reported_as_lost`.

## Cost

None.
