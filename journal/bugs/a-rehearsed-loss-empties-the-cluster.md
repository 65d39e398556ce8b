# One disk from a rehearsal of `forget --accept-data-loss` emptied the cluster

## How it showed

An operator rehearsed the loss of two nodes on a snapshot of the third's whole disk. In a later outage that disk was started beside the two good ones. They took its empty partitions,
dropped their own, and logged no warning. Emptying the bad disk brought nothing back.

## Cause

An epoch that follows an accepted loss may inherit nothing, so [the comparison of histories](a-rehearsed-snapshot-overwrites-the-cluster-in-an-outage.md) exempted it. It is also a million ahead, and so wins.

There was a sibling. The order is a member's state in the directory, and directories merge. A rehearsal that was stopped before any new epoch agreed with the real cluster in every epoch, and
then gave it the order. If the two nodes were late in starting, their partitions were served empty.

## Fix

In `old_disks/accepted_loss.rs`:

- The order is kept in memory, until no epoch names the lost node. A running node passes it to those that it meets in a recovery. Without it, `LostWithData` counts as `Lost`.
- Every member promises an epoch that skips for a loss before that is chosen. So a node refuses any epoch or position across a skip that it neither promised nor has the order for.
  In quarantine that is a difference of histories, and the usual vote says who stops. A node that is serving stops, since two histories are then being served. It keeps its log.
- A recovery that only follows an unchosen proposal across a skip also asks every member. A node accepts that one without the order if it inherits all that the node knows to be durable.

## Options

| | Why not |
|---|---|
| Refuse only if the epoch lacks this node's records | Only the first epoch after the loss says what it inherited. Later ones inherit from that, and a node with no role in the partition could not judge at all, and would route its clients to the rehearsal |
| Log the order, and accept any skip on a node that has it | The rehearsal's own disk has it, and would go on to empty partitions after a restart. And an order of last year would excuse this year's rehearsal |
| Check only in quarantine | A rehearsal's disk that names no peers recovers alone, leaves quarantine, and meets nodes that never were in it |

## Test

`accepted_losses.rs` in the replication crate stops the rehearsal at nine points, on three and five nodes, and `a_node_whose_data_was_given_up_stops_and_keeps_it` uses real processes.
Half of the simulator's rehearsals on snapshots now accept a loss. The mutants `loss-confined` and `loss-order-in-memory` are caught by the 34th and the 136th seed.
The model of epochs shares `decide_recovery`, but still leaves out accepted losses: it checks that no record is lost, which such an order gives up.

## Cost

Nothing on a payment's path but one `match` for each replication message. One new message, from cluster version 4; before that, a node that was down must be given the order itself.
After a real loss, any directory from before it stops its node until it is emptied, even one that had nothing to lose. If every node restarts before the order is carried out, it must be given again.

**What is left.** A rehearsal's disk that is started without `--join`, and reaches nobody, serves its own clients as a cluster of one. When it then meets the real nodes, they may be the ones to stop.
They keep their rows, and their message names both possibilities.

## Attack

`versions/random_losses.rs` draws clusters of two to six nodes. One scenario rehearses either kind of `forget`, with joins, restarts, writes and added partitions, and puts one
of its disks into the running or stopped cluster. The other accepts a real loss while nodes stop, start and join.

| Found | Fix |
|---|---|
| A rehearsal of a plain `forget` overwrote good rows if its first epoch was chosen but never fully replicated, since only replicated epochs were compared | Chosen epochs are compared too, and the first one without a lost node is remembered |
| A good node with no role in the rehearsed partitions vouched for the disk, and took on its epochs | A reply covers the partitions in the question. A peer that has missed a skip for a lost node does not corroborate |
| The disk told a running cluster that its good nodes were lost. Once it was emptied, the cluster did not start | A node in quarantine lists a peer that agrees and serves as active again |
| A loss that a rehearsal had only chosen stopped good nodes | Only a fully replicated one stops a node. Any other is refused and logged |
| Nodes that joined, or returned empty, during a real loss stopped | A process that began empty follows a skip in a partition of which it has no record, and has seen no other epoch. Allowing that after a restart too let a node with no role adopt a rehearsal (simulator seed 5500000054) |

Of 1,001 rehearsals, 6 lost rows and 46 left the cluster stalled. Now 1 and 1 of 2,000 do. A node stopped in 30 of 900 real losses, and now does in 43 of 2,000. No message or record has a new format.

Tracing what was left, and 2,000 more seeds, found three more.

| Found | Fix |
|---|---|
| Seed 255 lost rows. The disk had only promised the epoch in which the histories parted, and dropped that promise for the next epoch | The promises from which a chosen epoch descends are remembered too |
| In eight seeds good nodes stopped. The disk had promised a loss, which made the real cluster's next recovery skip, and its marks kept those nodes from being asked | A node with such a promise stays apart until it has the order again. A running node that has the order sends it with its comparison |
| Seed 2857 split the good nodes for good. The rehearsal had recovered one partition with no skip, and a node with no role there vouched for it | While an epoch names a lost node, only a peer that is level in every partition vouches |

None of 7,000 rehearsals then did harm, and a node stopped in 14 of 1,000 real losses. These rules have directed seeds, and mutants.
Later rules came to cover the seeds of two, so their mutants survived. `chosen-epochs-compared` and `lineage-remembered` now have scripted tests, in `versions/rehearsals.rs`.

A third scenario looks for false alarms: restarts, outages and joins around one disk that is old, empty or forgotten in earnest.
In 2,400 runs, and 600 with seven to twelve nodes, no node stopped and every partition served its rows.

A disk that took no part in the recovery where the histories parted has [a file of its own](a-disk-that-missed-its-rehearsals-start-overwrites-rows.md).

## Two more fixes

A reviewer of the known issues listed these as listed-9 and listed-34. Both tests were seen to fail.

- Nodes that were given up while running, and regained contact as the order was carried out, dropped their rows. Excusing only the promise had not helped. The cause was that peers passed them the order itself.
  A node that did not begin empty now ignores a passed-on order that names it. If it holds the best rows of a refused partition, the operator must repeat the order.
  The test is `running_nodes_that_return_as_their_loss_is_carried_out_keep_their_rows`.
- An emptied node that missed the order stopped, since a primary had told it a position, which passed for a record. One that has no rows of a partition and no role in it now follows the loss.
  The test is `an_emptied_node_that_misses_the_order_keeps_running`.

## The rest of listed-34

A node still stopped in 23 of 2,000 real losses. None does now, so `no_accepted_loss_stops_a_node` is no longer ignored, and `no_rehearsal_does_harm` has its 2,000 seeds again (listed-75).

| Cause | Fix |
|---|---|
| A newcomer forgot at a restart that it had begun empty | The log shows that, since its first directory does not list the node. It counts while the node has no role, or a loss is being carried out |
| A given-up node had restarted, and the leader went on without it, since its directory did not say so yet | The leader waits for a given-up node that has greeted it in another incarnation, unless that falls silent |
| A node that returned empty became active, which ended the order, and the partitions stayed refused | The order holds for each partition whose epoch names the node's earlier log |

`nodes_that_join_during_an_accepted_loss_and_restart_keep_running` and `emptied_nodes_that_return_right_after_the_order_do_not_undo_it` were seen to fail.
The cost: a node that has never had a role can follow a rehearsed loss after a restart too, as it already could before one.
