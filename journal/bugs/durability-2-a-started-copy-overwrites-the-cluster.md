# A started copy of a node overwrote the real cluster

## How it showed

A copy of the cluster ran by itself a few times. One of its nodes was later started near the original, and 66 of 100 acknowledged rows were gone.

## Cause

The copy had the same cluster id, and epochs are ordered by number alone.

## Fix

A data directory records its place: the log's path, inode and time of birth, the host and the address. A node that finds itself in a copy answers no recovery until a member with an
original has answered it. It is then a moved node or an old disk, which the rules of epochs cover. If every member has a copy, they agree on a new cluster id, and the original refuses them.
A copy that starts while its original runs [stops](durability-3-a-replaced-machine-is-not-fenced.md).

A snapshot of whole disks that keeps the host names or the addresses cannot tell that it is a copy, and before cluster version 3 nothing does. So a node that starts also asks its neighbours
for their status. If both replicas of a partition serve in an earlier epoch than its log knows of, that log is from another history, and the node stops.

If the neighbours are down, [a comparison of histories](a-rehearsed-snapshot-overwrites-the-cluster-in-an-outage.md) finds that out when they are back.

## Test

`a_copy_of_a_whole_cluster_becomes_another_cluster` and `directories_that_are_all_put_back_in_place_serve_again` in `restarts.rs`, with `a_disk_snapshot_from_a_rehearsal_is_refused`; seeds from 5,500,000,000, with the mutant `copies-fork`;
`shardline-checker two-disks --circumstances after-rehearsal`. The first was seen to fail without the fix. A third of the simulator's old disks know that they are copies.

## Cost

Two messages and a log entry, since cluster version 3. A node starts up to a second later if a neighbour is silent. A cluster whose directories are all moved at once needs every member, or a `forget`, and about a second more to start.

## What failed

At first one look at the neighbours decided. An arbiter that had chosen an epoch, and died before it said so, could then be stopped for good while the proposer still waited. That was found by reading.
The node now looks again three seconds later (`only_a_difference_that_outlasts_a_proposal_stops_the_node`).
