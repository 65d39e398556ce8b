# A disk from before a move of all directories did not rejoin

## How it showed

All directories were moved, so the cluster took a new id. One node later got an old copy of its directory, and was refused as of another cluster until it was emptied.
So was a node that had been emptied in the second of the move, and had joined the side with the old id.

## Cause

A copy took only an id for which it had voted.

## Fix

The lower half of a fork's id names its parent. A copy follows when most of the other members have greeted it with one such id. Its [quarantine](a-rehearsed-snapshot-overwrites-the-cluster-in-an-outage.md) then shows whether it is merely old.

An original never follows, since it cannot tell a move from a rehearsal. Nor does a disk from before two such moves. Those must be emptied.

## Test

`a_disk_from_before_a_move_follows_unless_it_is_the_original`, which was seen to fail without the fix.

## Cost

Two forks of one cluster differ in 32 bits, not 64.
