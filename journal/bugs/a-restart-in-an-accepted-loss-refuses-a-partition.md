# A restart in an accepted loss leaves a partition refused

Found by a tester of the fixes for accepted losses, seals-4.

## How it showed
Two nodes of five were given up by `forget --accept-data-loss`. Both returned empty, and restarted within 1.2 s. A partition stayed refused until the order was repeated, as on 0.4.
In three of five such runs, a node also answered `42P01` for a table that exists. That was not seen in one run each of 0.4 and fb696cc6.

## Cause
1. A node ignored a passed-on order that named it, unless it counted as a newcomer. After a restart it no longer did, once it had a role and all the given-up nodes were back. If both of a partition's replicas were such nodes, nobody could carry the order out.
2. An emptied partition points to the empty catalog, and ran statements by that until the catalog was repaired. The repair needs every partition, so it waited for the refused one.
   Without that, there was still a moment of `42P01` after every accepted loss. And the wish for a repair was lost if its node restarted.

## Fix
1. Such an order holds for the partitions in which the node's present log has no part (`old_disks/accepted_loss.rs`). A recovery goes by the latest established epoch, and waits for a given-up node that is a member again.
   A node that began empty stays a newcomer while any epoch names an earlier log.
2. A primary whose term follows a loss runs no statement, and gives no snapshot its catalog, until a repair has ended (`catalog/repair.rs`). From cluster version 5 a row says so, which outlasts a failover.
   At version 4 every term after any loss waits.

## Test
`an_order_outlasts_the_restarts_of_all_nodes_but_one` and `an_emptied_partition_waits_for_the_repair_of_its_catalog` were seen to fail. `so_does_the_next_primary_of_an_emptied_partition` covers both versions,
and `emptied_nodes_follow_an_order_however_often_they_have_restarted` logs that have been trimmed.
The mutants are `order-overheard`, `lost-pointer-waits` and `loss-recorded`. The epochs' model still leaves out accepted losses.

## Cost
A partition that named a given-up node serves only once every partition has recovered, even if it lost nothing.
Until it is finalized, a cluster that has ever accepted a loss waits about 0.1 s more at each failover or move of such a partition, and longer if another is unavailable.
