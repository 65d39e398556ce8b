# A real schema on separate machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them: its nodes share a disk, a kernel and a loopback with no delay, and the simulator has no sockets, files or S3.

1. **Nine machines.** What does the rebuilt commit path gain where a hop costs a millisecond? Releases 0.3 and 0.4 take turns, three times each, at 9,900 a second, with plain Kestrel and with `production`.
   The same machines then rehearse the next question, so that the large cluster is not spent on a fault in a script.
2. **Two hundred.** Does `production` hold 220,000 a second for three minutes, with its feed read and its archive on, through the loss of one zone of three? Is its cross-shard p99 within four times the bare round trip's?
   The simulator showed no collapse on 24 nodes where it did on 200, so no smaller cluster can tell.
3. **The same two hundred.** Do 1,000 real nodes, five on each, form a cluster and serve?
4. **Six.** Do the promises hold through real power cuts, which drop what the kernel has not written?

## Two hundred machines: the target is missed

Commit `f37e5d51`, optimised but without LTO or a profile. The bare round trip was 3.4 ms, and 27 at p99: twice what it was [last time](two-hundred-machines.md). The load came from the 134 machines of two zones and
from one more, and went to nodes of all three. MinIO held the archive on a machine of its own. Each row is one run, and the load began at once.

| Load | Cores a node | Served of 220,000 | Cross-shard p50 / p99, ms | Books |
|---|--:|--:|---|---|
| Plain, 38 million riders, 12 s | 4 | 194,000 | 61 / 2,261 | right |
| With the archive and a report a second, 15 s | 1 | 218,800 | 47 / 165 | right |
| And two foreign keys | 1 | 217,900 | 45 / 129 | right |
| And the third, and the index on the hot account; 4 million riders from here on | 1 | 219,000 | 50 / 157 | right |
| All of `production`, with its slot read, for its first 76 s | 1 | 219,000 | p99 about 250 in a usual second | |
| The same, from a zone's loss on, for 114 s | 1 | **Mostly under 40,000; 114,925 failed** | | see below |

The p99 of 250 ms is that of the median part, and nine times the bare one. The target was four.

**The collapse.** The 66 machines were cut off, and lost power a second later. The rate was 153,000, 212,000, 246,000 and 202,000 in the next four seconds, so the failovers and the news of them worked.
Then it fell by about a quarter each second. It did not recover when the zone returned 55 s later. The counts have 3.1 million aborts for overload, 2.8 million for a cancel and 3.5 million deadlock probes.
Our clients left a node after 1.5 s, which was less than the backlog's wait, and so canceled work that was about to end and sent it again. That will have fed the collapse, but
[two simulated seeds of eight](swamped-nodes.md) collapse too. Nearly all failures are requests that clients gave up on after 30 s, with unknown outcomes.

Afterwards each wallet agreed with its statement, no money had appeared or vanished, and the accounts' total was the ledger's. The check of each account did not end, and acknowledged commits were not counted against the rows.
`cluster status` once said that two partitions had found no good replica, amid failovers. Seven seconds later it did not, and all rows could be read.

**At half of the peak it held.** 109,000 a second were offered for 80 s, since one part of 135 missed its start. None failed, and the same three checks passed.
The median part's p99 was about 115 ms before the loss, 0.6, 1.7 and 1.8 s in the three seconds from it on, and about 120 ms without the zone. Those three seconds include the 1.5 s that a dead node's clients wait.
The zone's return cost a p99 of 0.5 to 1.1 s for four seconds, and twice more after that. One part's last payments waited 15 s, which is not traced. The slot ended 0.3 s behind.

**Four cores a node did worse than one**, in one run of each. Its p99 crept up from 140 ms, and it fell behind after 13 s, with 54 failovers. Under half as many payments ran in shares of the hot row. That was [traced later](bugs/more-cores-swamped-the-hot-row.md).

### What else it showed

- **Changes of schema did not widen with the cluster.** Indexing and checking 4 million rows had not ended after 200 s. [Both](bugs/a-backfill-did-not-widen-with-the-cluster.md) [causes](bugs/a-new-foreign-key-called-every-partition-for-each-share.md) have been changed since, and not run at this size.
- **The check of each account** joins 10,001 accounts to the ledger. That counts as few, so once the ledger has an index on the account, all its millions of rows are fetched by key through one node.
  It had not ended after 25 s, and meanwhile two nodes were late by up to a second and were failed over again and again.

### What we got wrong

Nine machines had set `production` up in 5 s, and we took that to hold for 200. Then we took the ledger to be empty, though the load fills it. Three runs went by with only a part of the schema, which is where the middle rows come from.
A fifth is void: with the foreign keys made first, the parts' `COPY`s raced each other's parents, some failed, and many waited in deadlocks. In the end the indexes were made before the load, and the foreign keys after it as `NOT VALID`.
That cost half of the visit's 30 minutes. A rehearsal needs the large cluster's number of partitions, not only its script.

## A thousand nodes on those machines

Five on each formed a cluster in 4 s. Kestrel's schema took 14 s, and a million riders loaded. Offered 50,000 a second for 12 s, they served 49,360, with none failed and the books right.
The cross-shard p50 was 36 ms and the p99 1.7 s, with 543 failovers of partitions and no fault.

## Nine machines

In the rehearsal, `production` at 9,900 a second went through the loss and return of a zone with none failed, the books right, and a cross-shard p50 / p99 of 22 / 67 ms over 85 s. The second of the loss had a p99 of 301 ms.

Later, on nine others, 0.3 and `c1c81200` took turns; [the benchmarks](../docs/reference/benchmarks.md#separate-machines) have the figures. **Plain Kestrel gained nothing.** The direct votes save two hops only at light load, and here
each machine's tunnel took over a core. `production` fell from 77 / 157 ms to 29 / 70, which is 1.3 times plain's p99 where it was 2.9.
In single runs a node of four cores took 71% of a core and one of one core 47%, for medians of 29 and 22 ms. With `--no-direct-io` too it was 16, but the hosts were quieter just then.

## Six machines: the promises held through power cuts

Commit `bcc44120`, on six machines of three cores in three zones, with `--cores 2 --no-direct-io`, split counters and a checkpoint every 4 MiB. From a seventh, the checker ran 21 kinds of work for 205 s, the feed and expiry among them, and kept the machines 87% busy.
It took 1.8 core-hours.

The power was cut 13 times: twice for one machine, three times for a zone, two of which overlapped, and eight times for all. One of those came while a zone was cut off, and one 2 s after a restart of all.
As a control, each machine wrote a file without a sync, a second before the first cut of all. All six lost its contents.

**Every promise held, no node panicked, and the cluster ended whole.** The main load had 51,782 acknowledged transactions. Of 1,856 with an unknown outcome, 12 had committed and the others left no trace. The feed gave 99,774 commits.
After each restart of all, the first commit was acknowledged within 0.9 s.

675 requests went unanswered until the checker's own timeout. Each had been sent to a machine that then lost its power, and so sent no reset. Other waits were not judged.
It is one run, with no archive, TLS or direct I/O, and these cuts tear no block. It is also from before [the last changes](promise-checks.md), which include how a prepared branch finds its logged slot.
