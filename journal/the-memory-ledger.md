# A ledger of memory

## The problem

Only planned moves asked for room. In release 0.5, on three nodes of 1,024 MiB:

| | 0.5 | With the ledger |
|---|---|---|
| The survivors of one crash, from about 925 MiB | 1,351 MiB; all inserts refused | 927 MiB; none refused |
| A minute after the node's return | 75% of inserts refused | None |
| One full node, after 60% of its rows are deleted at random | From 963 to 1,227 MiB | From 963 to 959 |

The first two rows are the ledger's own gain. The third is that of [joining leaves](#deletes) alone.

## The design

`replication/src/ledger.rs` counts bytes of rows against a capacity, which the server derives from resident memory.
A copy, a split, and the big commits that are coming to a backup each hold a lease in it.
Statements, open transactions and the archive's backlog get what is left after the leases of copies and splits.

A new backup that gets no lease keeps only the log, as in the grace after a failover. So no rule of commit or of epochs changed.
Its primary offers the rows to other nodes, and one that reserves them replaces the backup by the steps of a readmission.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who looks for another node? | The primary | The placement driver hears of a failover's epoch only once its backup has filled. |
| How does it ask? | By an offer, which the candidate reserves | Making it a learner first would send it the whole retained log, though it may be full. |
| What happens once the retained log has no room? | Writes get 53200 | Holding them, as a slow rebuild does, would keep their locks for as long as the node is away. |
| How far may a rebuild fill a node? | To a sixteenth below its capacity while the lost node may return. Then past it | See below. |
| May a recovery's leader wait for room? | No | The partition would stay down though every disk is there. |

The first three were decided by reasoning, and the alternatives were not built.

### Three ceilings

One ceiling was the plan. At the capacity, survivors at 90% would rebuild one partition in sixteen, and then refuse every payment.
A sixteenth below it, a node that returns with an empty disk could not take back what it had held.

Two ceilings passed the first soak, and left the second one with three partitions waiting for good.
The emptied node had filled, partly with replicas that the others shed. Those had lost 20 to 30 MiB of 512 to holes and to the retained log, which only the rebuild would free.
So a backup that has waited 10 s, with no node down, may overdraw. It gives up if resident memory reaches 31/32 of the limit.

### The retained log leaves holes

In the first soak, 55% of payments were refused while the cluster was whole. The log that had been freed stayed resident, and did not count as room.
It now counts as rows while it is retained, so its holes count as theirs do. In the last soak, which was longer, 36% were refused. Each figure is of one run.

Holes may be of the wrong size. So new rows stop if they make a node grow above 31/32 of its limit, whatever the estimate says.

### Deletes

A leaf that fell half empty moved to a smaller page. That took new memory, while the leaves that stayed kept the old in use.
Now it keeps its page, and is joined with a neighbour into a page of the same size. Two neighbours are still at least 7/16 full between them.

## The count

| | Before | After |
|---|---|---|
| Ways in which a copy was admitted or stopped | 6: the driver's percentages; its list of full nodes, with a pause; two exemptions for partitions that lack a replica; one for moves under way; a learner's flag, for moves only | 2: the driver's percentages, which only advise; the ledger |
| Tables of reservations | 1, for commits only | 1, for copies, splits and commits |
| Thresholds deleted | 4: that pause, two below which rows were not counted, and the leaf's on a delete | |
| Thresholds added | | 6: the slack, the overdraft, the log that one partition may retain, a move's least gain, the log's weight, and the bytes between readings |

So there are fewer special cases, and not fewer numbers. The 31/32 and the 10 s were there already.

## The soak

Three nodes of 512 MiB and two cores, in a debug build, were filled to 90%. Payments, bulk updates and reports ran beside nine kills, of 1, 25 and 8 s in turn. Every third node returned with an empty disk.
The peak was **504 MiB**, by `VmHWM`. The cluster was whole within 25 s of each restart, and no payment was lost or doubled.

The nodes did not stay at 90%. They drifted to between 92% and 98%, where payments, which insert, get 53200: 66% of tries while a node was down, 58% while it caught up, and 36% afterwards.
Without kills they stayed at 90% for the 90 s that were watched. So the limit holds at 90%, but a cluster that is to take every payment through failures needs more room.

Four nodes of 384 MiB, filled to 78%, peaked at 360 over three such kills. None of 8,361 payments was refused while a node was down, and 71 of 5,287 while it caught up.
The survivors came within 4 MiB of refusing, though. By reading, the balancer took a node's waiting rebuilds for rows, and relieved it into the others' slack. It no longer does. The soak was not run again.

### With the rows held level

Much of that drift was the payments' own rows. `tests/soak --fill 90` deletes ballast as they add them, and counts the small inserts that are refused. Each row below is one run of 7 or 8 minutes, on three nodes of 512 MiB.

| | Rows a node, MiB | Peak, MiB | Refused: a node down; catching up; whole |
|---|---|---|---|
| Before the changes below | 288 | 501 | 12%; 10%; 3% |
| A replay takes no huge pages | 337 | **582** | 92%; 87%; 75% |
| Nor does a node near its limit; a debug build | 307 | 500 | 13%; 31%; 10% |

The fill goes by resident memory, so the runs differ in their rows. They show that the limit holds, and **no gain in refusals**.

The second row was a wrong guess. The replayed node was smaller, but its first writes moved its heap onto huge pages, which filled every hole. Now that is done only below half of the limit.

### With everything at once

Three nodes ran payments from many idle clients, rows of 200 kB and of 4 MB, reports, bulk updates, a slot that nobody read and an absent store. Each row is one run on a crowded host.

| Build | Limit, MiB | Clients | Faults | Seconds | Peak, MiB | Payments that got `53200` |
|---|---|---|---|---|---|---|
| ccc1c725, optimised | 512 | 1,500 | Five kills | 90 | 483 | 2,502 |
| The same, filled to 65% first | 400 | 4,000 | Four pauses of 6 s | 70 | **410** | 32,663 |
| 19a77a81, debug | 512 | 1,500 | Nine kills | 150 | 502 | 3,866 |

The books were right, no node ended by itself, and an insert went through 10 s after the load. The second run dropped backlogs. No run had a small disk or a hard cap.
In the others, rows took under half of the limit, and many rebuilds waited for room. By reading, the memory that bulk work keeps resident lowers the capacity, and the retained log then refuses writes.

`ALTER COLUMN … TYPE text` on 400,000 rows of 340 bytes, on three nodes of 1 GiB, passed 15 runs of 15 at ccc1c725. Release 0.6 was refused in one of three, for its backup replica's room for commits.

## Replay

A copy that was given up stayed in a replay's memory to the end, since the log did not say so. Now it does. A replay also took huge pages whatever the limit, and kept free pages unless there was an archive.
After a `forget`, a node of 240 MiB took 263 as it restarted. With both changes it took 246 and 241. A replay goes through the running node's peak again, with its own buffers besides. Those were then cut to a quarter.
At 26b67543 that node stayed within its limit in four runs, and took 225 or 226 MiB in the three that printed it. So its case was deleted.

With 16 threads, the heap at the end of that replay was still 7 to 10 MiB above the running node's, in four runs. A replay now has one thread for each 64 MiB of the limit, and the heap was 1 and 3 MiB above, in two.
None of those runs passed the limit, since less of the program's own file is resident during a replay.

The machine was too crowded for a replay's time to mean anything, so these are CPU seconds.

| Log | | The reader | The busiest other thread | All |
|---|---|---|---|---|
| 400 MiB of records | Before | 0.4 | 0.8 | 4.4 to 4.8 |
| | A thread for each partition, and reading ahead | 0.45 | 0.47 | 5.2 to 5.4 |
| 1,170 MiB, with checkpoints | Before | 0.43 | 0.23 | 1.6 |
| | The same, and chunks packed straight into leaves | 0.77 | 0.10 | 2.1 |

Asking the kernel for the next segments ahead (`WILLNEED`, from another thread) and feeding 21 threads made the reader slower. So the first went again, and there are at most 16 threads. What was kept has not been timed.
A record costs about 1 µs for each row, nearly all in cache misses. So a log of records needs some ten cores to keep up with 1 GB a second.

## A node that grew with its archive

The node that prunes the archive grew by 5 MiB a minute, in step with its threads: from 86 MiB and 19 threads to 177 and 55, in 18 minutes. Tokio's blocking threads take work in turn, so none was ever idle for the 10 s after which it ends, and each kept about 2 MiB of heap.
They now end after 50 ms. After 4.5 minutes that node had 95 MiB and 8 to 14 threads, where it had had 114 and 23.

## What is left

- A recovery's leader takes its rows without room if no replica [can take its log](a-recovery-hands-over-its-log.md#what-is-left).
- Until cluster version 6 nobody says how large a copy is. It then begins if there is any room, and is given up once the node is exhausted.
- Statements, commits of up to 8 kB, the archive's backlog and cold files' filters hold no lease. They lower the capacity once they are measured.
- The balancer does not count cold files' bytes.
- A sender rewinds its rows to the commit point, which copies the leaves that the retained log has touched. Nothing reserves that.
- A very small node that restarts while rebuilds wait [can pass the limit](#replay).
- The retained log is in memory, though it is on disk too. So nodes at 90% refuse some writes through a failure.
- Holes among the rows never go back to the system. A node that had shed a fifth of its rows stayed at 94%.
- A `DELETE` on a full node may hold 16 MiB, or a 64th of the limit if that is more. One of any size would have to delete by ranges.
- A damaged log counts as room for the rebuild that will free it, but only while the rows fit twice beside it. Otherwise the rebuild waits until someone moves that log away.
- A node is about 4% larger after a replay than it was before. That is not traced.

## A quick load on huge pages

A node of 400 MiB refused an insert of 1 MB with `53200` at about 310 MiB, with under 100 MB of rows. A test met that on a crowded host.
Huge pages and their prefaulted lead had grown the node by more than the three times that new rows account for. The rest counted as statements' growth, which may not pass what is left.

A script filled one node to 82.5% as fast as it could. With two shards and 400 MiB, 14 of 32 loads were refused, and with one shard 1 of 8. With 512 MiB for one shard, or 768 and 1,024 for two, none of 8 was.
So a node now takes huge pages only with 512 MiB for each shard, which the default number of shards always has above that size. None of 32 loads was then refused.
The growth is still charged to statements, so a larger node may meet this under a quicker load. Counting prefaulted bytes as settled would be exact, but the kernel does not say how many were new.
