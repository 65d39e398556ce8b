# Gaps, tickets and failovers on noisy hosts

**The problem.** [200 machines](where-the-time-goes.md) had gaps of 50 ms with hardly any queue, and failed healthy nodes over all the time.
200 simulated nodes with slow tunnels served only 115, 160 and 140 thousand [through a zone's loss](link-gaps.md#what-it-could-replace), and 1,000 fell behind.

Every figure is simulated and of **one seed**, unless it says otherwise. The host was too crowded for five. The books were checked only where that is said.
[A throwaway patch](patches/packets-and-phases.patch) counted packets by kind, and timed each wait. It goes on top of [the deletion of aggregators](patches/no-aggregators-or-thresholds.patch), at `2c163029`.

## A gap is at most four times its queue

A gap rose by 15% in each period that had any queue over 0.5 ms. On a machine with heavy steal, a millisecond or two stands most of the time, whatever the gap. So 50 ms were paid to remove 2.
The scale simulator showed that only mildly. A model of one node did: three stalling threads in a row, and 200 peers with random arrivals. It is not kept.

Each cell is the mean gap, and then a message's mean delay with the gap, in ms.

| A queue must stand for | Most queues a gap | Threads stalled 65% of the time | 50% | Twice its packets' capacity | A hot row's node |
|---|--:|---|---|---|---|
| 20 ms, as before | Any | 35; 36 | 26; 16 | 27; 13 | 37; 25 |
| 20 ms | 4 | 13; 29 | 5; 10 | 21; 15 | 23; 19 |
| **30 ms** | **4** | 9; 26 | 2; 9 | 21; 15 | 25; 20 |
| 30 ms | 2 | 7; 26 | 2; 9 | 21; 20 | 25; 23 |
| 40 ms | 4 | 4; 25 | 2; 10 | 22; 16 | 26; 21 |
| 80 ms | 4 | 2; 26 | 0; 10 | 24; 20 | 29; 31 |

From 40 ms on, the crate's test of 28 times the capacity keeps a backlog. A node that really is short of packets now has a slightly longer queue.
A queue that stands for 2 s without a break still gets the longest gap for 0.5 s, however small it is.

## A failover must be likely to help

All 12 reports of slowness in one run on the machines were for CPU time, and so were the first 24 of another. None was for loss. Those machines were slow: their backups took 15 to 60 ms to answer, against 5.
But steal grows with load. A machine that lost its roles looked well, got them back, and lost them again. Each failover cost open transactions, and left one complete replica until the rows were copied.

- **The hypervisor's steal alone is no longer a reason to fail over.** The node says that it is *robbed*. The placement driver holds it down, and after 20 s moves its roles by planned moves. It does so for one machine in ten at most.
- **A thread that is kept waiting** for a fifth of the time must be so for 2 s on end. Two fifths count at once.
- **A node that was degraded stays out** while its steal is over 30%.

36 nodes with 30% of steal, and 60% at worst, had 136 failovers in 24 s, and now have none. The cross-shard p50 / p99 went from 63 / 160 to 68 / 166 ms, since the worst machines kept their roles for most of that run.
**The simulator has only the hypervisor's steal,** and the machines' logs do not say which of the two kinds they met. So the last two rules have only unit tests, and nothing here has run on machines.

We first meant to compare the partner's measured delay with its replacement's. But a partner cannot see what the slow node loses on its way out, and a pong does not say why a node is unwell.

## A commit whose clock has passed its ticket

The oracle opens about a millisecond of timestamps at a time, and a burst of commits uses that up. A commit then waited a whole round trip for a new ticket, with its locks held. After three it asked the oracle for a stamp.
After a zone's loss that was 23,000 stamps a second, and 11,600 on the machines. Its own ticket is still good, so it now takes the next answer that comes: about 5 ms in place of 28.
Opening four times as much at once removed those waits, but made each ticket up to 3 ms later, and served no more. It was not kept.

The packets of tickets and cuts now keep a third of the gap, as the log's do. The trials sent them at once.

## 200 nodes lose a zone

    run --nodes 200 --zones 3 --variant production --archive --clients 200 --timeout-ms 1500 --median-steal 15 --max-steal 40 \
        --tunnel-us 44 --riders 200000 --seconds 4 --fault kill@0.7-4:zone-0 --seed 2

| Aggregators | Changes | Thousands in each second, of 220 | The last second's p99, ms |
|---|---|---|--:|
| No | None; the loss is at 1.2 s | 146, 120, 163 | |
| No | The next answer; tickets and cuts at once; the back-off | 152, 242, 241, 219 | 291 |
| No | And four times as many timestamps | 154, 235, 238, 225 | 268 |
| Yes | The next answer; a third of the gap; the back-off; no thresholds. **The books were right** | 131, 238, 204, 224 | 1,887 |
| Yes | And the bound on gaps, as in the product | 148, 199, 243, 192 | 643 |

Only the run with its books checked counts transactions that had not ended, so its p99 is not comparable.
**Part of the gain is the simulator's own.** It dialled a dead peer every 20 ms, where the server backs off to 200. That was up to an eighth of all packets. The changes of the second row were not run apart.

## What a payment costs with no fault

The same with 33 µs a packet, 100,000 riders, seed 1, a ramp of 1 s, and the third second measured. The bare round trip's p50 / p99 is 5 / 24 ms.

| Packets a transaction, without aggregators | Counted | [The least](overload-trials.md#the-least-that-latency-can-be) |
|---|--:|--:|
| To its home, and back | 1.8 | 0, if clients route |
| Work, votes and outcomes | 1.6 | 2.0 with the next row |
| Acknowledgements of outcomes | 0.3 | |
| Records and their acknowledgements | 1.5 | 0.3 to 1.5 |
| Tickets | 0.4 | 0.3 |
| Pings, probes, cuts and the rest | 0.3 | 0.1 |

An idle node was not counted. Pings and pongs are about 110 packets a second from each loaded one.

| Wait | Transactions a second | p50 / p99, ms |
|---|--:|---|
| A ticket, before any lock | 129,000 | 24 / 47 |
| Prepares | 79,000 | 19 / 84 |
| The first ticket, with locks held | 34,000 | 11 / 36 |
| A lock | 17,000 | 22 / 239 |
| A later ticket, for a participant's marks | 12,000 | 23 / 47 |
| A cut, and then a ticket after it | 5,000 to 28,000; 7,000 to 32,000 | 27 / 59; 24 / 45 |

The ticket after a cut cannot be fetched during the pause. A narrow cut does not hold commits elsewhere, and one of those can precede, in real time, a writer that the snapshot sees.

## Aggregators stay, and the thresholds go

| With no fault | Cross-shard p50 / p99, ms | The hot row's |
|---|---|---|
| With aggregators, before | 54 / 154 | 72 / 171 |
| Without | 60 / 205 | 106 / 239 |
| Without, and with tickets and cuts at once | 57 / 167 | 84 / 187 |
| With, the next answer, a third of the gap, and no thresholds | 55 / 150 | 68 / 164 |

Without aggregators the hot row's node needs a gap of 20 ms, each way. So they gain with no fault, which is the number that counts. **But they seem to cost after a zone's loss,** as the table above shows.
Once the hot row is in shares, they should go. A second's p99 moves by tens of milliseconds with the number of wide cuts in it, so only the medians are firm.

The thresholds of 32 nodes are gone, as [the patch](link-gaps.md#what-it-could-replace) had them, but that a caller's pause grows in steps of 10 ms. Any pause at all would have stopped a small cluster's callers from asking for echoes.
`share/offer.rs` still has a threshold of 2,048 partitions.

## What is missed

**1,000 nodes do not hold 1.1 million of `production`.** One run of 4 s, without aggregators, served 927,000 in its second second, and 434,000 after a zone's loss.
The hot row's thread was 97% busy, and served about 44,000 of the 99,000 additions a second that it was offered. The rest waited about a second in windows, and so took the clients' connections.
The median node was 23% busy. So the row must be in shares, which its index prevented in that run. The slot's reader was 96% busy too, with 70,000 commits a second, but the simulator runs it on a shard's thread.

**The decay of [36 machines](overload-on-36-machines.md) at 90,000 was not reproduced.** The same 36 nodes and 14 households held 87,000 to 92,000 for 8 s after the loss, with 4,000 probes a second.
12 nodes held 28,000 with three households, each with 187 transfers a second. So 128 a second is not a household's own limit at the simulator's round trips. The machines' gaps and failovers may have been the difference.
