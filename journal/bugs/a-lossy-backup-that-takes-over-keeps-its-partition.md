# A lossy backup that had taken over kept its partition

## How it showed

In seed 1470014167 a lossy backup found its healthy primary silent, and took over. It knew that it was slow 0.7 s later, but was failed over only once the loss had ended. A payment waited 9.8 s.

## Cause

Its new backup was healthy and saw that it was slow. But only a complete replica may take over, and the rows had to come over the lossy link. The larger the partition, the longer that takes.

[The pacing of snapshots](durability-8-large-rows-keep-a-backup-from-filling.md) made it worse, and was a bug by itself. The window grew only if a chunk was answered within 100 ms.
So between machines that are further apart than that, it stayed at 512 bytes for each round trip, however wide the link.

## Fix

A new backup whose primary is slow asks the replica that the primary took over from, if that is well, and drops the primary's transfer for that one's. Recovery already takes rows from any node in this way.
In the seed the lossy node now loses the partition after 1.5 s.

A chunk is allowed the least RTT of its path on top of the 100 ms.

## Test

`a_slow_backup_that_has_taken_over_soon_loses_the_partition` and `a_distant_backup_is_rebuilt_at_the_speed_of_its_link`, in `replication/tests/versions/slow_links.rs`. Both were seen to fail without the fix.

No rule of recovery changed: the model's `FetchRows` already takes any node as the source. With the detour forced on for every new backup, 8,000 of the simulator's seeds passed, in which it displaced a transfer 3,151 times.

## Cost

What the slow primary had sent is thrown away. No format or message changed. The partition stays slow for as long as its rows take between two healthy machines.
