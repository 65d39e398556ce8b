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

From cluster version 5, a peer that is behind says in which epochs. It *doubts* the disk if that had no part in one of them. At any version, it does if the disk is past a lost node and lacks the parting, as after a lost message or a rehearsal by 0.4.
A disk that two peers doubt, and whose epochs no peer has shared, stays apart until an operator empties it or them (`old_disks/quarantine.rs`). One peer's doubt is not enough, since that may be the one with an old disk. So a node that joins beside a single peer is given all the ancestors.

At first a peer doubted only while it had promised no later epoch. But a running cluster fails over as the disk starts, and so 2 of 100 runs still did harm.

The test is `a_disk_that_joined_its_rehearsal_late_overwrites_nothing`, which was seen to fail. Its mutants are `latecomer-disowned` and `ancestors-passed-on`. The epochs' model has only one history, and so lacks these rules.
The cost is two messages of version 5. A node can wait needlessly if all its peers are behind, and two have missed all its epochs.

## What is left
Such a disk still passes before `cluster finalize`, if its rehearsal forgot nobody, since 0.4 cannot say which nodes its epochs have. The case is `slow-a-latecomer-overwrites-rows-before-finalizing.py`.
So does one that joined a single peer at version 4, or that joined several in a rehearsal and meets only one. That peer then looks exactly like one old disk, which must catch up.
