# A full disk ends a standby

## How it showed

A tester of outside dependencies read that a standby had no guard for its disk. Its node would stop at each start.

## Cause

The guard is a task of the shards, which a standby has not started.

## Fix

A node takes a step only if it can also apply that and write a checkpoint. It keeps its log to half of the disk, and loads no second copy without room for it.

## Tests and cost

`a_standby_whose_disk_is_nearly_full_stops_following_and_can_be_promoted`. It needs a disk of about four times its rows, as a cluster does.
