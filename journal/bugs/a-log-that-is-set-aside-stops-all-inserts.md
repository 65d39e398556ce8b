# A log that was set aside made the cluster refuse new rows

Found by a tester of recovery, recovery-4.

## How it showed

After one damaged block, the old log kept 700 MiB of a 1 GiB disk. Its node took back few replicas, the others were full, and most inserts got `53100`.

## Cause

Nothing ever freed it.

## Fix

It is deleted once every partition has two complete replicas in an epoch that names no earlier start of its node, if it takes over an eighth of the log's room (`process/set_aside.rs`).
It is kept if the cluster has ever accepted a loss of data, since it may then be the last trace of some rows.

## Test

`a_damaged_log_that_takes_the_disks_room_is_deleted_once_its_partitions_are_rebuilt`.

## Cost

A large damaged log must be copied elsewhere at once if it is to be examined.

## What is left

`log-before-restore-N` is not deleted. It is sound, and holds rows that the restored cluster lacks.

## What the fix broke
A tester of the fixes (witness-4) emptied two nodes but for their damaged logs, and founded a new cluster. That deleted both. Now only the log that this very start has set aside is deleted.
And it is deleted only in a cluster that had roles for an earlier start of the node, so not in one that is founded meanwhile. `only_the_cluster_that_knew_a_nodes_earlier_log_can_outlive_it` guards that.
