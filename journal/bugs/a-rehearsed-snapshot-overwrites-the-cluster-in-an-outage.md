# A disk snapshot from a rehearsal overwrote the cluster in an outage

## How it showed

Whole disks were snapshotted, a rehearsal ran on the snapshots, and the real cluster went on. In a later outage one node got the rehearsal's disk. Acknowledged rows were gone or refused.
It is the rest of [durability-2](durability-2-a-started-copy-overwrites-the-cluster.md).

## Cause

Such a snapshot cannot tell that it is a copy, so it keeps the cluster's id. Epochs are ordered by number alone, and the check at startup needs neighbours that serve.

## Fix

Each node remembers the last 65,536 fully replicated epochs. A node that starts from a log is in *quarantine* until an epoch names it: it exchanges no epochs or records with a peer until each has checked the
other's progress against those. In one history a number has one epoch, and each epoch inherits all that was durable before it. Nodes that differ stay apart. One that differs from a primary, or from most of its
neighbours, stops. A peer that is merely behind, or empty, is told nothing until another is as far, or all neighbours agree.

The replicas now log the durable position as the arbiter does. Their logs did not show that their last record was acknowledged, so a rehearsal's disk in the arbiter's place went unnoticed.
An accepted loss skips a million numbers, which exempts it from the rule.

**What no fix can do.** If the original has committed nothing and begun no epoch since the snapshot, its disks are, byte for byte, old disks of the rehearsal. That conclusion was wrong: two old disks may be refused, so [a later rule](../rehearsals.md) refuses both cases.

The partitions then wait until an operator empties the node that has stopped. It cannot do that itself: the disks look the same if it is the other two that are from the rehearsal.

**What was left,** until that rule. Two disks of one rehearsal vouch for each other, and outvote a third. A rehearsal that begins by accepting a loss, on a snapshot from the original's current epochs, is not noticed.

## Test

`a_disk_from_a_rehearsal_overwrites_nothing_in_an_outage`, `an_empty_node_does_not_pass_a_rehearsal_on` and `an_old_disk_is_not_taken_for_one`; the end of `a_disk_snapshot_from_a_rehearsal_is_refused`, on real processes. Seeds from 5,500,000,000, with the mutants `ancestry`,
`ancestry-corroborated`, `ancestry-checkpointed` and `replicas-witness`. In every seed, and in every state of the model check, no disk of the one history may seem to be from another.

## Cost

Two messages and a log entry, since cluster version 3. A node that restarts needs one more round trip with each peer, and what is sent to it meanwhile is sent again after 100 ms. Up to 3 MB of memory.
A partition that is written logs its position on three disks every 300 ms, not on one. None of this was timed.

## What failed

A hash of its ancestry in each epoch would not do. A rehearsal on a snapshot of the running cluster descends from the very epoch in which the original still serves; only the position within it differs.
