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

## Above the core

SQL gives each space's hash from the key alone. Every change of distribution or encoding was already a rewrite into new spaces, so that hash never changes.
We then looked for whatever goes through the partitions in several transactions:

- **An online index build** missed the rows that moved to a partition it did not know of; with the cure taken out, its test's index lacks 40% of its bytes. Each batch now reports how many partitions
  there were as it held its locks. That is exactly enough: a later split takes only rows that have been seen to.
- **The loader's parts** dealt out rows by partition, so two that started on either side of a doubling would have disagreed.
- Backups read one snapshot, whose map is its own. Expiry comes round again. Advisory locks stay where they began.

## What it costs

Kestrel on simulated machines without CPU steal, while 13 nodes join 3 that have 4 partitions. The p99 of all transactions, in ms, by the second; seed 0.

| tx/s | Riders | Partitions at first | Before | The worst second | The next worst | The 60 splits took |
|---|---|---|---|---|---|---|
| 3,300 | 200,000 | 4 | 8.4 | 15.3 | 14.3 | under 13 s |
| 10,000 | 200,000 | 4 | 9.9 | 44.8 | 15.2 | under 9 s |
| 10,000 | 3,000,000 | 4 | 9.8 | 40.5 | 11.3 | 9 were done after 17 s |
| 10,000 | 200,000 | 64, so only moves | 10.9 | 14.6 | 13.9 | |

The worst second is the first. In three more seeds it had 26 to 29 ms, with one split and seven switchovers of a primary. So we put it down to moving partitions that each carry a quarter
of the load, and not to splitting them. Splitting first and moving afterwards might avoid it, but would copy the rows twice; it was not tried.
[Real processes](benchmarks-until-0.3.md#from-3-nodes-and-4-partitions-to-16-nodes) were measured on a busy host.
