# The archive's backlog on disk

While the store was away, both replicas kept their records in memory, up to 3/8 of the limit. Kestrel's `production` mix stores about 200 bytes a payment,
so that lasted hours. Then the archive got a gap. A node that was nearly full kept next to nothing, and every checkpoint logged the whole backlog again.

## The design

The primary *spills* the oldest records to [files of the cold rows' format](cold-files.md), as runs in the mark's own key space.
So the rows name them, and the rules for copying, repair and deletion apply unchanged. It needs cluster version 6, but not `--cold-rows`.

| Option | Why not |
|---|---|
| Every record is also a row in a cold space, which deletes `Backlog` | A put in a tree for each record on both replicas, though the store is nearly always there. Not measured |
| Each replica appends to a file of its own | Moves, rebuilds and checkpoints would each need a second way to carry it, which is where the earlier gaps came from |
| Keep the log's segments | A new replica has no old segments, and one quiet partition would keep every other's checkpoints |

So `Backlog`, `Congestion` and the probes of the store all stay. Memory is the first tier, and beside a store that is well nothing is spilled.

| Rule | Why |
|---|---|
| A replica frees records only once the spill's `Finish` is committed | A mark stays true if its record is taken back, but a spill's files are then deleted. Mutant `spill-committed` |
| The mark lets go only of runs that it has wholly passed | Mutant `spill-released-by-mark` |
| A shard spills at 1/512 of the memory, or at 4 MiB | A node that is short of memory may keep 1/128, with its backup replicas |
| It goes on spilling while the shipper is far behind in the files | New records must wait behind the old |
| Bulk writers wait for the spills, while those get anywhere. Payments never do | A load can outrun one job at a time |
| At the disk's limit it keeps the oldest records and drops the newest | The instants up to then can still be restored |
| If a disk is nearly full in an outage, all are dropped | A gap is better than refused payments |

A wrong guess: with the simulator's files of 2 bytes, a spill's own records were enough to begin the next. One seed made 2,863 spills and took 17 s. A partition now needs 2 kB that are not yet in a file.

## What is left

- The shipper goes oldest first, so after a long outage the latest instant that can be restored stays old until it has caught up.
- Only the shipper gives up a file that both replicas have lost, so its partition is not stocked for the rest of the outage. The primary could call `drop_spilled` once every node is up and has failed to supply it.
- No test waits out the 10 minutes after which files that no node can read are given up.
- The samples that date an outage's records fill their file after about three days.
- The limit counts a node's own files. A backup replica's node with a much smaller disk can refuse writes for a moment before its primary drops them.
