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

## Limits

- A queue that only a node's outgoing packets wait in is not seen, nor one at its own CPU. In the tunnels that were measured, both directions share one thread.
- After a lasting step in every link's delay, a busy node asks for a needless gap for about 3 s.
- In the crate's own model, a step to 28 times a tunnel's capacity leaves a backlog that takes about 2 s to drain. The gap follows the queue that arriving writes have met, which is behind the one that is building.
