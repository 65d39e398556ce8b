# Splitting partitions

**The problem.** The number of partitions was fixed on the first day, though nodes are added monthly.

## Moving the rows

| Option | Against |
|---|---|
| Clone the parent on its own replicas, and let each half drop the other's rows later | Instant, but a child's log would depend on its parent's, through checkpoints, recovery and lost disks. Every scan would have to filter. |
| Hand over a few hashes at a time | Trees are ordered by key, not by hash, so each step scans the partition |
| Write to both while backfilling, as for an index | Another participant in every payment |
| **Copy, catch up from the log, and cut over under a lock** | Half of the parent's size again in memory, and a stall of a few round trips |

Only the last was built. It is one ordinary transaction, so a fault just aborts it, and nothing in replication knows of splits. The parent's half is copied too, into shadow spaces, because deleting the other half
at the cut-over would take as long as the copy.

Prepared transactions need not go with their rows, since the lock waits for them. Decisions and replies stay, since those who ask for them name the partition.

## The map

Linear hashing needs one number, the count of splits. It is part of the catalog's version, so a stale map is a stale catalog, which was already handled. Between doublings a row's partition is still its hash modulo the
count, so routing clients need no change. The price is that one large partition doubles them all, and that each split commits in every partition.

## A new partition

Two nodes that each thought they led could give it different first epochs. So its three nodes are logged in the system partition first. It then starts as a partition does after a power cut, from an epoch 0 that names no incarnation.
That reuses recovery, and its model check, in place of a second way to start.

## What the seeds found

- Recovery took epoch 0 for one that needed none, and no new partition ever started.
- If its first primary lost its disk, the backup waited for ever for a snapshot of nothing.
- We first tried for the lock with a timeout and started again. Overlapping transactions starved that. It now waits like any other, yielding, and keeps catching up meanwhile.
- On a slow network the log grew faster than it was copied. Steps now grow with the backlog.
- [A bug in reference rows](catalog-locks.md#a-bug-that-splits-found) that had nothing to do with splits.
