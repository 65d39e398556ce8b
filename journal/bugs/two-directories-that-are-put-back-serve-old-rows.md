# Two directories that were put back served old rows

## How it showed

On three machines one node stopped, and the other two went on. Both got copies of their directories from when it had stopped, and the three served the old rows.
The same happened with more machines if all [onlookers](known-2-two-old-disks-and-a-paused-witness.md) had been away too.

## Cause

It was held that nothing can tell this from a power cut. That is true of snapshots of whole disks. But copied files have other inodes, and each node already knew that it was a copy.
Recovery took every copy for a move.

## Fix

A copy of the files, [wherever it is started](two-old-copies-at-new-paths-pass-for-a-move.md), has been *put back*. Recovery counts it like an empty disk: with two of them among an epoch's nodes, the partition is refused.
The node records its new place only once no epoch names an earlier incarnation, so a restart hides nothing. If all directories are copies, they still go on as a new cluster.

**What no fix can do.** Put two whole disks back to when the third machine stopped, and every byte is as after a power cut at that moment. The promises have the cluster serve after a power cut, and go on
within a second without one machine. So it must commit without a witness, and must later serve from those bytes. A fourth machine closes this gap.

Old files that are written [into the existing directory](old-files-in-an-existing-log-are-served.md) count too.

## Test

`two_logs_that_are_put_back_to_when_the_third_node_left_are_refused`, `logs_that_are_put_back_one_at_a_time_or_all_at_once_are_served`, and on real processes
`two_directories_that_are_put_back_are_refused_until_the_operator_vouches_for_one`. The model's `--put-back` has a counterexample without `put-back-forgets`. Seeds from 5,500,000,000, with the mutant of that name; `shardline-checker two-disks --circumstances third-away`.

## Cost

One message, since cluster version 3. Availability: two such copies are refused even if they are current, or if the third node has a good replica: on three nodes, `two-disks` had 78 of 120 rows served after two old disks, and now has none. Deleting `place` in a copy that is known to be current makes it a move.
