# A disk that missed the start of its rehearsal overwrote good rows

Found by a reviewer of the known issues, listed-10.

## How it showed
A rehearsal forgot a node, went through three recoveries, and let the node return. That node's disk was then started in the real cluster. In all of 30 simulated runs it did harm, mostly by having the rehearsed rows served. The 7,000 random rehearsals had never let a forgotten node return.

## Cause
Only the first epoch of a rehearsal inherits less than the real cluster has. Later ones inherit from that one, and fit both histories. A node that heard only of those had nothing to show where it came from.

## Fix
A part of the directory is followed by the first epochs without a lost node that its epochs come after, and the receiver logs them among its ancestors (`old_disks/partings.rs`). They travel in a `Compared` that answers no incarnation, which earlier releases ignore.

## Test
`a_disk_that_missed_the_start_of_its_rehearsal_overwrites_nothing`, with the mutant `partings-passed-on`. It was seen to fail. The node returns with its disk, or empty.

## Cost
In a cluster that has ever forgotten a node: one more message to a node that catches up, and one more write there.

## A rehearsal that forgets nobody
That has no such epoch, but a drained node can miss its first recoveries, and an emptied one forgets them. Such disks did harm in over 75 of 100 simulated runs.

An epoch ends only by the promises of two of its nodes. From cluster version 5, a peer that is behind names its epochs of which it has promised no successor.
A disk stays apart if it had no part in such an epoch, all of that one's other nodes name it, and no peer has shared the disk's own epochs (`old_disks/latecomers.rs`).
At any version it also does if it is past a lost node, lacks the parting, and two machines are before that. This covers a lost message, and a rehearsal by 0.4.
One peer's word is not enough, since that may be the one with an old disk. So a node that joins beside a single peer is given all the ancestors.

Three attempts failed. A running cluster fails over as the disk starts, so that promise must be excused. The word of any two peers was taken at first, which stalled 5 of the simulator's seeds: one had an old disk, and one had merely missed some news.
And it is no proof of having seen an epoch end to know one that inherits from its number, since a rehearsal uses the same numbers.

The test is `a_disk_that_joined_its_rehearsal_late_overwrites_nothing`, which was seen to fail. The epochs' model has only one history, and so lacks these rules.
The cost is two messages of version 5.

## No gaps in the ancestry
That left clusters that were not finalized, and those with one other node. Random runs in which real nodes restart found two more ways, in 2 of 400 seeds: a running cluster drew level in one partition, and so vouched for all; and both its nodes were amid a recovery.

All came of a disk that lacks some epochs. So a node that joins, or that returns and has yet to catch up, is now told of every epoch that it skips, at any version. Its disk then differs like any rehearsal's.
Telling every node that is a little behind was rejected: each logs all its ancestors when it learns one, and moves skip epochs all the time.

Disowning remains for disks that joined under 0.4. Only a peer that is as far in the same partition now lifts a doubt.
And a single peer's word is enough if the disk has never heard of that peer's epoch.

`a_latecomers_disk_overwrites_nothing_before_finalizing`, `a_disk_that_joined_several_peers_late_overwrites_nothing_of_a_single_one` and the two `…_beside_nodes_that_restart` were seen to fail.

The cost is one write of all the ancestors, at most about 1.5 MB, when a node joins or returns. And two nodes wait if one was emptied under 0.4 and the other is then put back to before that, until the old disk is emptied.

## What is left
Disowning and partings have since been replaced by [one rule](../rehearsals.md), since they made good nodes wait. Missed epochs are still passed on (`old_disks/missed_epochs.rs`).
A disk that joined its rehearsal under 0.4 no longer leads beside a later one (`old_disks/legacy.rs`, and the tests in `versions/latecomers.rs`).
