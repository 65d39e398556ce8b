# Quiet machines

**The problem.** On [200 machines](where-the-time-goes.md) a ticket took 15 to 19 ms, and busy rows collapsed. The scale simulator showed that a household collapses when its last agent, or the oracle, is on a slow machine.
Its prototypes were told each machine's true steal, which never changed. A real node can only time its peers, and real noise moves.
On 48 machines, a machine's steal over 10 s correlated with its steal 10, 30, 50 and 90 s later at 0.75, 0.64, 0.47 and 0.12.

[Replication](../docs/internals/replication.md#slow-machines) describes the design. Figures are simulated unless they say otherwise, and each is **one run**. Runs that hardly differ vary by a fifth in their p99.

## Who measures a machine

| Measure | Machines classed slow or slowest, of 48, after 10 s of noise | |
|---|---|---|
| Its own pings' round trips: the least moving average | 5 on seed 1, and 12 only after 23 s | Dropped |
| **Its neighbours' pings to it:** the least mean of 6 s, without the slowest tenth | 12 on seed 1, with 36% and 58% of steal in the two classes | Kept |
| Its steal | Not tried. On 48 machines it correlated with its backups' delay at only 0.44 | |

**A wrong guess:** that a round trip is the same from either end. A node sends a ping just after it has got its CPU back, so the pong seldom finds it stalled. Its neighbours' pings come at any time.
The second row also changed the averaging, so that gain is not its alone.

Two more things failed in tests.

- With moving averages, a new neighbour's mean was ahead of the old ones' whenever all delays fell. Even machines then changed class, and the oracle moved. Now every mean is of the same 60 pongs.
- The seat was first chosen by class alone. Of three equally slow machines one was classed first, and the oracle moved to the other two. Within a class it now goes by the latest figures.

Even machines with 20% or 40% of steal had no ranking in 130 s. The bands were set once, by argument, and not tuned. No test fails without the 3 s that a node must be outside its band; the other rules each have one.

## What it gains

Small is the scenario `busy-rows` with `--no-drain`, so its books were not checked. Cells are the cross-shard p50 / p99 in ms.

| Small | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No ranking | 216 / 3,448 | 152 / 1,748 | 1,656 / 6,170 |
| The oracle's seat and quiet relays, by the first measure | 130 / 2,207 | 124 / 1,322 | 417 / 3,437 |
| No ranking, but [the agent's one ticket and tickets' room](busy-rows-at-the-agent.md) | 128 / 1,406 | 130 / 1,316 | 721 / 3,255 |
| Those, with the seat, the relays and quiet agents | 130 / 1,628 | 123 / 1,240 | 172 / 1,703 |
| Noise that stays for 20 s: no ranking | 142 / 1,541 | | 174 / 1,852 |
| The same, with the ranking | 167 / 1,678 | 145 / 1,715 | 142 / 1,639 |

So it removes the bad draws, and gains nothing where the oracle was well placed by luck, as on seed 1. **With noise that stays for only 20 s it gains nothing that these runs can show,** since a class is about 10 s behind.
Real noise stayed for about a minute, which was not simulated under this load.

| 200 nodes with `--thin 30`, seed 3, no fault | Cross-shard p50 / p99 | Households' | A typical payment waits for a ticket | A tap does, before it runs |
|---|---|---|--:|--:|
| No ranking | 113 / 667 | 180 / 3,950 | 24.9 | 47 |
| The seat and quiet agents | 87 / 399 | 104 / 645 | 7.6 | 25 |
| And quiet relays | 83 / 459 | 103 / 907 | 3.4 | 19 |

The oracle moved 10 to 11 s after the noise began, on 48 nodes. On 200 it took 17 s, since it had already moved as the rows were loaded.
Of nine real processes, the oracle's was stopped for half of the time, in spells of 25 ms. It had lost the role within 12 s.

**On 48 machines,** with a median steal of 20%, the median delay was 3 ms before the load and 7 ms under it. About 10 machines were quiet and 12 slow, and some changed class in nearly every period of 4 s.
The oracle moved within about 10 s of that rise, and then once a minute. So it uses nearly all the moves that it is allowed.

## Rows no longer chase the noise

A machine with over 45% of steal lost its rows after 20 s, [by planned moves](noisy-hosts.md#a-failover-must-be-likely-to-help). On 48 machines with 380 MB each, that began 18 epochs a second, and was 40% of all bytes sent.
By the time that the rows had gone, the noise was elsewhere. It must now last five minutes.

Swapping a slow machine's primaries with their backups copies nothing, but was not built: a commit waits for both replicas anyway.

## What stands in the way

- **Nodes that are failed over as slow still cost a copy of their rows, there and back.** On 48 machines that was 1.4 partitions a second, and 7 epochs a second in all, where 0.6 began 12.
  The three whose reports we read were kept from their CPUs for 30% to 40% of the time, and their round trips were 46 to 101 ms too long. So the failover is right, and the copy is what to spare. That needs a grace for degraded nodes, during which one replica is incomplete.
- **A tap still waits two round trips for its ticket,** and for two rate limits, which add 5 ms on 200 nodes. Asking the oracle directly would need a gap of 40 ms there.
- **Ordinary payments gain little.** Each meets about eight machines, whatever the ranking. The typical one above spends 31 ms on votes, 15 on the decision and 28 on its trips.
- A third move of the oracle in two minutes waits. Loading rows can use up the first two.
