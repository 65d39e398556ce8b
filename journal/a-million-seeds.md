# A million seeds, and a thousand nodes

## The long run

A million seeds that had never been run, at 011d0dc2, took 33 core-hours for 3,865 simulated hours. They start 700,000,000 into each range: 300,000 of
the first kind, 40,000 with splits, and 70,000 to 100,000 of each other. They held 5.3 million failovers, 1.7 million emptied or old disks, 828,000 splits
and 84 million commits by a last agent. **None lost a write, gave a wrong answer or panicked, but 89 failed:**

| Seeds | What happened |
|---|---|
| 78 | A client waited too long; see below. Fifty of them have split counters. |
| 2700045158, 7700050295, 7700054498 | A block starved on a busy row. It began on a node that had just started, and so counted as the youngest for ever. Fixed since. |
| 700003053 | Both of a partition's replicas were put back on one machine. Two nodes that share one had just gained a third elsewhere. A failover made the old backup the arbiter, and the next promoted it. Fixed since. |
| 700093463, 2700008189 | A log or an idle partition stayed larger than is allowed. [The check was wrong](bugs/checks-the-simulator-called-right-runs-wrong.md). |
| 8700015768, 8700030881, 9700017917 | The search for a serial order ran out of tries. With 60 times as many, it finds one, and it now tries that. |
| 8700013640, 9700051654 | A request from a dead gateway committed just after the final audit, as one of unknown outcome may. The check of the feed now allows for that. |

The longest wait of any client, in milliseconds:

| Trouble | Cases | Worst | Limit | Seeds over it |
|---|---:|---:|---:|---:|
| Planned moves | 63,090 | **1,793** | 500 | 14 |
| Kill | 65,504 | **593** | 500 | 2 |
| Power loss | 21,966 | 972 | 1,000 | 0 |
| The same, with an empty disk | 21,953 | **1,253** | 1,000 | 6 |
| The same, with an old disk | 22,005 | **just over** | 1,000 | 1 |
| Pause | 21,681 | **1,084** | 1,000 | 5 |
| Full cut | 22,162 | **1,002** | 1,000 | 1 |
| One-way cut | 21,902 | **1,119** | 1,000 | 2 |
| Partial cut | 21,971 | **1,642** | 1,000 | 3 |
| Stalled disk | 21,818 | 964 | 1,000 | 0 |
| Syncs of 0.2 to 0.6 s | 11,702 | 2,402 | 5,000 | 0 |
| The same, after 5 s | | 325 | 500 | 0 |
| 10% loss and up to 50 ms of delay | 3,512 | 2,523 | 5,000 | 0 |
| The same, after 5 s | | **1,770** | 500 | 6 |
| That loss, on a machine whose clients run interactive transactions | 5,075 | **6,404** | 5,000 | 1 |
| The same, after 5 s | | **2,707** | 500 | 14 |
| A machine that runs a tenth of the time | 4,970 | 1,741 | 5,000 | 0 |
| The same, after 5 s | | **1,741** | 500 | 8 |
| One link delayed by 25 to 100 ms | 4,984 | 2,531 | 5,000 | 0 |
| The same, after 5 s | | **2,531** | 500 | 15 |

After those two fixes only 10,500 more were run, at 0d4deb97. Three failed, all with split counters: they waited up to 1,150 ms where 500 are allowed.

Before the million, about 230,000 other new seeds found two bugs, which are fixed: a livelock that deadlock probes missed, and a panic when a node
heard of one partition's move before it had heard that it had lost another.

The seeds are not fixed scenarios: any change to the protocols changes every later draw. So a failing
seed that passes after a change proves little by itself; find the cause in the trace. See also
[what is still open](simulator.md#what-is-still-open).

## A thousand nodes

Simulated, with 16,000 partitions, at e496b55. Traffic is what a node sent and received in the whole
phase. The simulator charges nothing for work, so the times say nothing about a real cluster's.

| Phase | Seconds | Transactions | Slowest | Median node | Busiest node |
|---|---|---|---|---|---|
| bootstrap | 1.22 | 0 | 0 ms | 166 packets, 511 kB | 2401 packets, 2318 kB |
| idle | 2.00 | 0 | 0 ms | 322 packets, 9 kB | 388 packets, 14 kB |
| transfers | 2.00 | 16643 | 15 ms | 765 packets, 35 kB | 960 packets, 45 kB |
| a node is killed and returns | 3.22 | 3290 | 89 ms | 618 packets, 21 kB | 1613 packets, 136 kB |
| a node is added | 2.73 | 2429 | 17 ms | 511 packets, 17 kB | 1167 packets, 395 kB |
| the catalog changes | 0.04 | 13 | 37 ms | 31 packets, 10 kB | 15032 packets, 6987 kB |
