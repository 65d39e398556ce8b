# A drain, a restart or a split leaves a gap in the archive

## How it showed

When the simulator first archived, 52 of 150 ordinary seeds had a gap, and 46 of 60 with splits. Some had no fault at all. A gap is a second or two that cannot be restored, but a standby stops at it until it is reloaded.

## Causes and fixes

| Cause | Fix | Seeds with a gap afterwards |
|---|---|---|
| A new replica began at its snapshot. Only the old ones had the records since the mark, and a drained node is stopped before its next round | They are sent ahead of the snapshot, and logged | None without a fault; 20 of 60 in all |
| A checkpoint logged the backlog and the records after the commit point. Those that were committed but still in the tail were in neither | It logs all from the mark | 0 of 40; with splits, 8 of 40 |
| A node that leads only new partitions is sent no catalog, so it knew of no archive | It asks for the catalog, and a new partition keeps its first 4 MB for 10 s without a mark | 1 of 35 with splits |
| Such a partition failed over or restarted before any catalog could be had | While it is empty, its records are sent and logged without a mark | 0 of 60 with splits, and 0 of 330 others |

A move could instead wait until the mark has passed its snapshot, but that adds 2 s to each step, and does nothing for a failover.
A restarted node could ship what it has replayed, but that may be a rehearsal's disk.

A backlog of over 4 MB was [at first](one-large-update-leaves-a-gap.md) neither sent nor logged.

## Tests and cost

The simulator's archived seeds allow no gap. The mutants `archive-snapshot`, `archive-checkpoint` and `archive-new-partition` put the causes back.
A move sends about two more seconds of its partition's records.
