# A death at a doubling stalled the splits and `cluster remove`

## How it showed

A node was killed as the partitions doubled. They never split, and the node could not be removed.

## Cause

A new partition started by a recovery, which needs all three of its nodes.

## Fix

It starts as those of a new cluster do: the doubling logs the incarnations of its first epoch, which open empty replicas. From then on it fails over like any other.

## Test

`partitions_that_are_added_as_a_node_dies_serve_without_it`, and the simulator's seeds with splits. The old way, which needs all three, stays until cluster version 3, and the simulator no longer runs it.

## Cost

One more row in the system partition, since cluster version 3.

## What failed

Logging a whole epoch for each partition left more in an idle system partition than the simulator allows, in 3 seeds of 1,500.
