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

## What is left
The partings are sent once, so a disk still passes if that message was lost, or if 0.4 ran the rehearsal. A rehearsal that forgets nobody has no such epoch. But its first recoveries need every active node, so only a drained one can miss them.
