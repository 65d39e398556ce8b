# Earlier runs on separate machines

These are of the code before last-agent commit, snapshot reads and flow control. [The benchmarks](benchmarks-until-0.3.md#separate-machines) have the present results.

**Kestrel held 88,000 a second on 80 machines. On 200 it served 219,100 of the 220,000 offered, but missed the target:** some busy households
fell ever further behind, 462 transactions failed, and reads of the settlement row starved. That is one run of 24 s.
[The journal](scale.md#200-machines-again) has the causes.

The machines and the commands were [the same as now](benchmarks-until-0.3.md#separate-machines).
Runs without a fault lasted 8 to 30 s. [`runs.csv`](../docs/results/separate-machines/runs.csv) lists them all, the failures too.

## 200 machines

Kestrel, unchanged, with 38 million riders and the plain client, at `51c6053`. The load began at its full rate, and the last 20 s of 24 were measured. Latencies are in ms.

![Kestrel on 200 machines](../docs/results/separate-machines/200-machines-again.svg)

| | |
|---|---|
| Served while the load lasted | 219,097 a second, and at least 217,700 in each measured second. About 26,000 more ended in the next 16 s |
| Failed | **462**, given up with their outcome unknown after 30 s |
| Invariants | right |
| Cross-shard p50 / p99 / p99.9 | 43 / **5,898** / 23,986; 3.4% over 200 ms |
| Hot-row payments | 52 / 176 / 7,832 |
| Taps | 19 / 100 / 4,391 |
| Transfers | 38 / **17,826** / 27,525 |
| Reads of the settlement row | **13,959** / 23,724 |
| Bare round trip, just afterwards | 3.6, with a p99 of 27 |
| Packets a transaction | 7.3 |
| CPU: median and busiest machine; most stolen | 56%, 77%; 58% |
| The settlement row's node | Never failed over. Its thread used 55% of a core |
| Failovers | From six other nodes: two were silent as the load began, and four reported themselves degraded |

Each late transfer keeps a client's connection, so we expect that a run of a minute would have collapsed. The starved reads were a bug, which has
since been fixed but not tried at this size. **Not run on 200 machines:** the direct client on this code, a power cut, added machines, and the
death of the settlement row's node. The machines took so long to start that there was time for only this run. That node's death was
[imitated](#200-nodes-on-24-machines).

**Earlier runs**, at `a066af9`, before commits were [shared](shared-commits.md) and [storms](storms.md) were fixed. Bootstrapping the cluster and loading it took 10 s. *Spread* is not Kestrel: it has 500 busy
households and 10,000 busy riders in place of 50 and 1,000, and the same one settlement row. To repeat it, copy `examples/kestrel`, and
change `random(1, 200)` and `random(1, 1000)` in its scripts to `random(1, 2000)` and `random(1, 10000)`. Latencies are in ms.

| Load | Offered | Outcome | Failed | Invariants | Cross-shard p50 / p99 / p99.9 |
|---|---|---|---|---|---|
| Kestrel | 220,000 | **Collapsed** after 8 s, as transfers within households took the clients' connections | 16,171 | right | 7,012 / 29,491 / 31,588 |
| Kestrel | 132,000 | Kept up for its 21 s, but some households fell up to 18 s behind | 0 | right | 31 / 2,654 / 9,568 |
| Spread | 220,000 | **Held** for 20 s, after a needless failover of the settlement row in the warm-up | 0 | right | 43 / 367 / 930 |
| Spread, direct | 220,000 | **Collapsed** after 5 s, when that row failed over needlessly, and then again | 0 | right | 9,306 / 25,559 / 25,952 |
| Spread, on 195, for a power cut | 220,000 | **Failed**: that row failed over twice before the cut, and no figures had come back when we lost the machines | unknown | unchecked | |

In the run that held, hot-row payments took 65 / 358 / 889, and 2.3% of cross-shard ones took over 200 ms. A transaction cost 6.8 packets. The median
machine's CPU was at 55%, and the busiest at 77%. The bare round trip was taken only after the first two runs: 2.4 to 2.5, with a p99 of 27.

![Kestrel collapses on 200 machines](../docs/results/separate-machines/200-machines.svg)
![With more households it holds](../docs/results/separate-machines/200-machines-500-households.svg)

## 8 to 80 machines, at 1,100 a second each

No payment failed. Of the cross-shard ones at most 0.004% took over 200 ms, except on 80, where 0.15 and 0.5% did. The books were right, but were not checked after the
two runs marked †. Latencies are in ms. The bare round trip is the median machine's, taken just after the run at
its packet rate. Packets are those between nodes. CPU is of all four cores, and includes the tunnel, the load
generator and the time that the host took away, which the last column shows for the worst machine. A *direct*
client [sends each payment to its coordinator](../docs/using/clients.md#going-straight-to-the-coordinator).

| Machines | Commit | Held | Cross-shard p50 / p99 / p99.9 | Hot-row p50 / p99 / p99.9 | Bare p50 / p99 | Cross-shard over bare | Packets a transaction | CPU: median / busiest | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| 12 | `c06f7e4` | 13,148 | 11.1 / 28 / 41 | 11.5 / 30 / 49 | 1.3 / 5.1 | 8.5 / 5.5 | 5.6 | 47% / 60% | 15% |
| 12, direct † | `c06f7e4` | 13,158 | 8.3 / 20 / 27 | 8.4 / 20 / 26 | 1.3 / 4.0 | 6.6 / 4.9 | 4.3 | 42% / 51% | 11% |
| 46 | `117eacb` | 50,568 | 18.4 / 54 / 76 | 21 / 64 / 87 | 1.7 / 7.3 | 11.0 / 7.4 | 6.1 | 51% / 73% | 40% |
| 46, direct † | `117eacb` | 50,320 | 15.6 / 66 / 98 | 20 / 80 / 114 | 1.6 / 10.1 | 9.5 / 6.6 | 4.3 | 48% / 77% | 49% |
| 12 | `049ecdd` | 13,161 | 19.7 / 47 / 70 | 22 / 48 / 70 | 1.6 / 6.3 | 12.5 / 7.5 | 5.0 | 49% / 74% | 39% |
| 12, direct | `049ecdd` | 13,165 | 13.7 / 33 / 51 | 14.7 / 34 / 50 | 2.1 / 9.0 | 6.7 / 3.6 | 3.8 | 47% / 62% | 20% |
| **50** | `1304724` | **54,866** | 22 / 73 / 110 | 24 / 72 / 100 | 1.7 / 11.8 | 13.0 / 6.2 | 6.1 | 52% / 77% | 43% |
| 50, direct | `1304724` | 54,778 | 13.8 / 44 / 64 | 13.1 / 41 / 56 | 1.4 / 9.2 | 9.5 / 4.7 | 4.2 | 48% / 73% | 39% |
| 12 | `0d9826d` | 13,154 | 21 / 60 / 83 | 20 / 59 / 82 | 1.5 / 12.1 | 13.8 / 5.0 | 5.4 | 50% / 80% | 53% |
| 12, direct | `0d9826d` | 13,229 | 23 / 71 / 93 | 27 / 77 / 94 | 2.7 / 18.2 | 8.7 / 3.9 | 4.0 | 50% / 78% | 49% |
| **80** | `a066af9` | **87,707** | 30 / 105 / 237 | 35 / 97 / 157 | 2.5 / 18.4 | 12.1 / 5.7 | 6.7 | 53% / 75% | 59% |
| 80, direct | `a066af9` | 87,418 | 21 / 141 / 954 | 23 / 118 / 247 | 2.1 / 14.2 | 10.3 / 10.0 | 5.0 | 51% / 72% | 51% |
| 8 | `1239ada` | 8,802 | 14.8 / 31 / 40 | 15.3 / 32 / 42 | 2.2 / 7.1 | 6.8 / 4.3 | 5.3 | 48% / 56% | 15% |
| 8, direct | `1239ada` | 8,751 | 9.4 / 20 / 44 | 9.3 / 19 / 44 | 1.8 / 7.1 | 5.3 / 2.8 | 4.4 | 43% / 48% | 7% |

Two more runs on 46 held the rate with a p50 / p99 of 20 / 71 and, with other TCP settings, 25 / 133. Before a node
[gave up its partitions under CPU steal](scale.md#one-robbed-machine), 80 machines had 34 / 360, with some transfers
14 s late, and 20 / 105 with the direct client. Thirty-eight had a p99 of 135 to 161, and 51 to 76 without their worst machine's partitions.

**The hosts decide the latency more than the code does.** Here are the first 24 ordinary runs on 12 machines with the
plain client, of whichever commit. Ten later ones had 29 to 53% stolen, a p50 of 16 to 29, and a p99 of 45 to 111.

| Stolen from the worst machine | Runs | Cross-shard p50 | p99 |
|---|---|---|---|
| 11 to 21% | 5 | 11 to 17 | 28 to 38 |
| 28 to 40% | 8 | 16 to 26 | 40 to 61 |
| 42 to 53% | 11 | 23 to 37 | 53 to 109 |

So only runs made in turn can be compared.

| Target | Measured | |
|---|---|---|
| 220,000 a second on 200 machines, with nothing failed | 219,100 for 24 s, and 462 failed; 88,000 held on 80 | **missed** |
| Cross-shard p50 within 5 bare round trips | 8 to 18 in those 24 runs, and 12 on 80 and on 200; at best 5.3, with a direct client on 8 | **missed** |
| Its p99 within 5 times the bare p99 | 3.4 to 7.8; met in 5 of the 24, and on 50 only by the direct client; 220 on 200 | **missed** |
| Neither grows over 1.5 times from 12 machines to 200 | From 12 at `0d9826d` to 200 at `51c6053`: 2.0 and 98 | **missed** |

## A power cut, and five machines added

With `--clients 768 --timeout-ms 1000 --interval-ms 250 --apart-from VICTIM:5433`. One machine was cut off, so
that it fell silent, and lost its power and its unsynced writes. Its part of the load ran elsewhere. It came
back 10 to 15 s later, and then more joined. *Apart* are the transactions that had no need of it.

![Throughput and p99 through a power cut](../docs/results/separate-machines/power-cut-75.svg)

| Machines | Commit | Held | Failed | Invariants | Over 200 ms | Worst p99 of a quarter second | Apart: usual p99; worst in the 3 s after the cut |
|---|---|---|---|---|---|---|---|
| 75, then 80 (plotted) | `a066af9` | 82,427 | 0 | right | 0.18% | 1,131 | 74; 89 |
| 50, then 55 | `1304724` | 54,790 | 0 | right | 0.12% | 1,081 | 56; 120 |
| 8, then 13 | `1239ada` | 8,776 | 0 | right | 0.88% | 1,090 | 24; 35 |
| 8, then 13 | `0d9826d` | 8,784 | 0 | right | 0.48% | 1,180 | 76; 100 |
| 7, then 12 | `551e04d` | 7,699 | 0 | right | 0.63% | 1,286 | 71; 94 |
| 10, then 12 | `b182562` | 10,993 | 0 | right | 0.39% | 1,237 | 78; 141 |

The first payments that had waited for the failover ended after 640 to 800 ms. The longer waits fit the clients
that were connected to the dead machine, which give it a second. Those apart should stay within twice their usual
p99. On 50 machines they **missed** that for one quarter second, at 2.2 times; and the hosts had made the usual p99
so long that meeting it elsewhere proves little. While five joined the 50, the cross-shard p99 was 85 ms, against
65 before the cut.

Those 13 at `1239ada` then had the settlement row's node killed. None failed, the books were right, and the worst quarter second's p99 was 144.

## 200 nodes on 24 machines

Only the fares, at their full 17,600 a second from the first moment, and the ten reads. The settlement row's node and its backup had a machine
each, and the rest were nine to one. The code was nearly that of `fc75e79`. No payment failed; the books were not checked.

![The settlement row's node freezes](../docs/results/separate-machines/200-nodes-hot-node-frozen.svg)

| The row's node is | Served | Cross-shard p50 / p99 / p99.9 | Worst p99 of a quarter second | Back to usual after | Reads: p50 / p99 |
|---|---|---|---|---|---|
| Killed | 17,421 | 42 / 112 / 338 | 358 | 0.5 s | 479 / 3,916 |
| Frozen for 3 s | 17,534 | 53 / 1,155 / 1,991 | **2,056**; and 2,900 as it woke | 2.3 s | 1,311 / 4,227 |

Each time there was one failover, and the successor kept the row. After the freeze, payments waited twice the promised second.
Four runs of earlier drafts, of which two collapsed, are in `runs.csv` and [the journal](storms.md#measured). `scripts/size hot-row` does the
like on one machine, and needs all of 32 quiet cores: it fell behind both times that we ran it on a busy host.

## The settlement row at its 200-machine rate

On 200 machines that row takes 17,600 fares a second, and is read ten times a second. These runs offer it that
from fewer. Where there are more nodes than machines, the row's node had a machine to itself, and the rest
shared eleven. Except on 46 and 50, the load is only `agency_fare` (a workload with `base = "kestrel"`).

| Nodes on machines | Commit | Fares offered | Outcome | Cross-shard p50 / p99 |
|---|---|---|---|---|
| 46 on 46, as 32% of 55,000 a second | `117eacb` | 17,600 | **Collapsed**; without the reads, after 4 s | seconds |
| 50 on 50, the same | `1304724` | 17,600 | **Held**, with the reads; books right; the row's node used 41% of a core | 25 / 95 |
| 12 on 12 | `c06f7e4` | 17,600 | Held, with 5,500 aborts a second | 38 / 135 |
| 64 on 12 | `6f9a3f5` | 17,600 | Fell behind: 16,461 | 72 / 217 |
| 64 on 12 | `049ecdd` | 17,600 | **Held**, books right; the row's node used half a core | 27 / 56 |
| 12 on 12 | `0d9826d` | 17,600 | Held; books right | 38 / 163 |

On 50 machines the reads themselves fell behind, on the one connection that they then had: their p50 was 400 ms, and
100 ms at Kestrel's own rate.

## The busy households at their 200-machine rate

Kestrel's 50 households do not grow with the cluster, so on 200 machines each gets 88 transfers a second among its
four wallets. These runs offer 12 machines the usual 13,200 a second, with 3 households and 60 busy riders in place of 50
and 1,000: each of those rows is as busy as on 200. The first three pairs were made in turn, and only the last run of the six had its books checked.

| | Served | Failed | Cross-shard p50 / p99 | Stolen |
|---|---|---|---|---|
| Before [waiters stood back](deadlocks.md#standing-back) | 4,830; 3,578; 3,609 | 0; 0; 105 | 37 to 74 / **19,000 to 26,000** | 40 to 49% |
| After, `551b6c9` | 12,750; 13,202; 10,805 | 0 | 23 / 434; 22 / 103; **29 / 2,490** | 34 to 50% |
| The same, on quiet hosts | 13,197 | 0 | 13 / 38 | 11% |
| `cb644b5` | 11,014 | 0 | **32 / 3,080** | 43% |
| `0d9826d` | 13,145; 13,153 | 0 | 17 / 55; 21 / 90 | 51 to 55% |

So the households keep up while the median cross-shard payment takes under about 23 ms, and not when it takes 29. The same
imitation on 38 and 80 machines held in one run of five, and two of them had payments fail.

## 204 nodes on 12 machines

This is an imitation: 17 nodes share each machine and its tunnel, which leaves little CPU and makes every wait five
times as long. It shows what having 203 peers does to a node, and what overload does to a wide cluster. No payment
failed in these runs, and the books were right.

| Load | Commit | Offered | Served | Cross-shard p50 / p99 | Packets a transaction |
|---|---|---|---|---|---|
| Kestrel | `eb55429` | 13,200 | 11,350; 11,699 | 189 / 815; 124 / 565 | 24; 20 |
| Kestrel, in turn with those | `cb644b5` | 13,200 | 13,103; 13,158 | 105 / 367; 85 / 283 | 15; 15 |
| Kestrel | `cb644b5` | 30,000 | 25,461 | fell behind | 12 |
| Only fares, and the reads | `cb644b5` | 4,400 | 4,368 | 58 / 179 | 29 |
| | | 17,600 | 10,163 | fell behind | 31 |
| Kestrel; 17 nodes lose power, and 17 join | `0d9826d` | 6,600 | 6,583 | 76 / 446 | 22 |

"Served" counts the time until the last answer, which for `eb55429` was a late read. Through the power cut p99.9 was 2.2 s, **also for those
apart** from the one node that was watched. With 200 nodes at `57f46c6`, 17,600 fares a second had jammed, and 3,663 failed.
Loading 2.3 million riders now takes 1 s. With unsorted `COPY`s it takes 20 s, and cost one node a needless failover.

Earlier runs on six machines, with an older core, are in the same [directory](../docs/results/separate-machines).
They held 6,600 a second with a p50 of 8.4 to 11.8 and a p99 of 18 to 33.
