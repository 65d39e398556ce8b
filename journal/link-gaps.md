# A gap on each link

**The problem.** A network that is short of packets a second queues them, and a node behind a long queue seems to have failed.
Coalescing limited what a node sent, and only beyond 32 nodes. Nothing limited what it was sent, so in [`swamped-tunnel`](simulated-collapses.md) a hot row's node had about a second of packets queued.
[The first trials](overload-trials.md) held with a gap between writes, but their clocks were all the same, and they began with the right least delay for every link.

[`crates/pacing`](../crates/pacing/src/lib.rs) is the rule, which the server and the scale simulator share. The fault simulator does not run it: its packets cost nothing, and it already delays them at random.

## What differs from the prototype, and why

| Choice | Why | What else was considered |
|---|---|---|
| The gap rises freely to 0.25 ms a peer. Beyond that it is no longer than the queue, up to 1 ms a peer and 60 ms | A fixed cap of 0.25 ms a node served half of `swamped-tunnel`. A long one outlasted impatient clients (`i4`), whose own packets no gap drains | A cap from a measured cost of a packet, which would need a count of the clients' packets too |
| A write is late only if it would be so at the reader's previous poll | Otherwise a busy or paused node takes its own long turns for a queue. On loopback a write arrives as it is sent, so this leaves no signal | The kernel's receive timestamps, which use the wall clock and need `recvmsg` |
| A period needs eight late writes, and two links | One slow peer, or one late wake-up of an idle node, is no queue | |
| The queue is the lowest eighth of the links' excesses, not the least | A link that was opened behind a queue has too high a least delay, and would hide the queue | |
| A least delay rises by 1 ms a second | Clocks drift | A minimum over the last few seconds. It would forget an overloaded link's distance, and a quiet link has too few samples |
| A queue that stands for 2 s gets the longest gap for 0.5 s. If it still stands, the least delays are taken anew | A new route or a clock's jump looks like a queue. As in BBR, draining first keeps a real queue from being taken for distance again and again | Round trips need no clocks, but include the peer's queue and its turns |
| A write that has log records or their acknowledgements waits a third of the gap | It needs no list of a node's partners | |
| A link with 32 kB waiting is written at once | A rebuild's packets are full already | |

Stamps go to any peer whose release has cluster version 6, so new nodes pace each other before the cluster is finalized. A node keeps its own gap towards release 0.5, which asks for none and keeps none.

## Results

Simulated, on seed 0, with the books checked. Rates are of the last second.

| Scenario | Offered | Before | With gaps | Longest queue before, and with gaps, ms | Longest gap, ms |
|---|--:|--:|--:|---|--:|
| `swamped-tunnel` | 4,000 | 734 | 4,172 | About 1,000; 46 | 60 |
| `swamped-after-loss` | 4,000 | 0 | 4,283 | 243; 43 | 24 |
| `convoy` | 12,000 | 1,867 | 12,127 | Not recorded; 43 | 7 |

The six older scenarios keep their limits. In `growth`, `power-loss` and `zones` no node asks for a gap.

**Real processes** ran in a debug build, on a machine with a load of 80 on 32 cores, so their timings say nothing.
Four local nodes asked for no gap and held no write, whether flat out or with one of them paused for 0.4 s every 3 s.
Behind a proxy that took 0.2 or 0.3 ms for each read, all asked for gaps, beside a node of release 0.5 too, and no link broke. That trial could not show a gain or a loss.

## What it could replace

Coalescing is gone. The deletion of aggregators and of every threshold of 32 nodes is [a patch](patches/no-aggregators-or-thresholds.patch), which was not applied then. The thresholds [have since gone](noisy-hosts.md#aggregators-stay-and-the-thresholds-go), and the aggregators stay.

Each deletion was first tried as a switch in one build, on one seed. All runs are of `production` on noisy hosts in three zones, with timeouts of 1.5 s, and lose a zone.
The larger ones have 132 µs a packet, so that they are short of packets at a load that is cheap to simulate. The 200 nodes were offered twice what they could serve, and their books are unchecked.

| With gaps, and | 3 nodes, 9,000 offered: cross-shard p50 / p99, ms | 36 nodes, 20,000: the last second; p50 / p99 | 200 nodes, 40,000: the last two seconds |
|---|---|---|---|
| Nothing else | 46 / 243 | 20,915; 572 / 2,381 | 23,390, 19,754 |
| No aggregators | They need 24 callers | 20,243; 525 / 2,569 | 22,447, 20,861 |
| No windows | 45 / 267 | 19,069; 592 / 2,561 | Not run alone |
| No thresholds of 32 nodes, nor aggregators | 45 / 204 | 19,710; 493 / 1,621 | Not run |
| None of the three | Not run | 19,096; 523 / 2,205 | 18,804, 20,914 |

`swamped-tunnel` served 4,172 in its last second with aggregators and 3,939 without, at the same latency. So **aggregators can go.** The patch leaves only the passing on of release 0.5's frames.

**Windows stay.** The first trials found that they only cost, up to 200 nodes. Here no run gained without them, and 36 nodes served a little less. 1,000 nodes were swamped without them (`k2`, `k3`), and were too dear to simulate again for each part.

**With the patch no rule begins at 33 nodes.** In the trial above, the large cluster's form of most rules simply applied at every size. Where that would have slowed a small cluster's recovery from a lost message or a deadlock, the patch's form grows with the cluster instead.

| Rule | In the patch |
|---|---|
| Route news; windows that do not leak, and paced refusals; probes that spare queued work; a reader's patience with a cut's leader; rationed corrections of ages | Always |
| How long a late node that is still heard from is spared questions | 10 ms a node, up to 0.35 s |
| The pause between deadlock probes, and between cuts | One to four times, by each eight nodes |
| The pause between swaps under load | 1.5 ms a node, up to 50 ms |
| Direct votes | While a shard's load times the number of nodes is under 36,000. That is the old limit up to 12 nodes, and next to none at 200 |

With the patch, the six older scenarios and `swamped-tunnel` on five seeds held. `swamped-after-loss` held on four, and on the fifth after [a fix](#a-busy-node-called-itself-slow).
Of the fault simulator's 28 tests of seeds, 27 passed. **The other is why the patch waits.** Any change of timing gives a seed another history, and two such histories showed a fault in cold rows:
a new backup came to lead a partition before it had the files, and found that "no node has a sound copy". They were seed 1600000000037, and seed 1600000000079 with the plans shifted by one draw.
With those shifted plans, seed 100000000284 also had a change of the catalog wait 511 ms behind a run of deadlocks, where the limit is 500. It is not known whether the patch makes that likelier.

At the real scale, with the switches: 200 nodes at 44 µs, offered 220,000, lost a zone at 0.7 s and served 115, 160 and 140 thousand in three seconds (seed 2, books unchecked).
Before, they served 129, 94 and 32 (`b8`). The target is 160, and the prototype that met it also had turns, the rule for logins, and shares (`b7`).

## A busy node called itself slow

With that patch, seed 0 of `swamped-after-loss` committed nothing from its second second on. That is the stall which [the scenarios' first trials](simulated-collapses.md#what-else-was-tried) had not traced, or one like it.
The log showed that the hot row's node, whose pings waited for its own gap, had an average RTT of 54 ms and reported itself degraded. Its partners took its 32 replicas, each with a new backup that had no rows yet.
The zone was lost a moment later, and the hot row's partition got no further epoch while it was away. That is two faults within the 10 s before a new backup is filled.

A node now discounts twice its gap before it calls its network slow. It still pauses its rebuilds. That seed then served 4,560, though its history may differ for other changes too. A node whose network really has become slow is therefore found up to 3 s later, if it is busy enough to ask for a gap.

## The hot account under `production`

A share now answers a foreign key's check of its own row, for a transaction that also adds to that row. The share's escrow lock already keeps the row from being deleted, so no rule of commit changed.
On four real nodes with `foreign-keys`, a threshold of 20 and one node killed, the other three ran 1,058 jobs in shares for 1,655 fares, and the books were right. Release 0.5 ran 2 in a shorter run. The hot row's reads had a median of 29 ms.

**The index is not solved,** so `production` still uses no shares for its fares unless that index has `placement = local`. Two designs were weighed, and neither was built.

- **A share carries the entries to their home.** Readers of the index must then wait for the share, so it needs a lock on the account's range. Under today's modes that lock would also stop every insert that does not use a share, for a share's life. It needs a new mode.
- **The entries stay with their rows, and a marker sends readers everywhere.** A split moves an entry by its first column, so these need a key space of their own, and each lookup and delete must look in both.

## Limits

- A queue that only a node's outgoing packets wait in is not seen, nor one at its own CPU. In the tunnels that were measured, both directions share one thread.
- After a lasting step in every link's delay, a busy node asks for a needless gap for about 3 s.
- In the crate's own model, a step to 28 times a tunnel's capacity leaves a backlog that takes about 2 s to drain. The gap follows the queue that arriving writes have met, which is behind the one that is building.
