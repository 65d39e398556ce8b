# After an outage, recovery waited for a drained node

## How it showed

A node was drained and switched off. The others restarted with their disks intact, and served nothing until it was back or forgotten. Release 0.2 served.

## Cause

The fix of [known-2](known-2-two-old-disks-and-a-paused-witness.md) made every member that had not left an onlooker.

## Fix

Only active members are onlookers. A drained node is never made a witness.

## Test

`a_recovery_does_not_wait_for_a_drained_node`; the same steps were seen to fail on real processes without the fix.

## Cost

To two old disks from the time of a drain, the drained node is like one that joined later. If it was the only fourth machine, they are from a cluster of three.
