# Busy rows on 48 and 200 machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them, since its nodes share a host, and so its noise.

1. On 48 machines, before any cure: does a slow machine stay slow for long enough to be avoided, and does the delay of its answers show it? The simulated cures assume both. This visit also rehearses the script.
2. On the same 48, and then on the same 200: does the new build fail fewer payments than 0.6, and shorten the busy rows' tail, with no fault and through a zone's loss and return?

## The method

The machines have four CPUs each, on shared hosts, in three zones. One more had MinIO and the feed's reader. The builds had thin LTO and no profile, and there was no TLS.
The load was `production` with its archive, from 400 clients on each machine of two zones, with timeouts of 1.5 s. On 48 machines the busy riders and households were fewer in proportion.
A copy of the workload split each script in two, with the same mix, so as to time the payments of **busy** riders apart from the **others**. Both kinds pay into the hot account.
Machines were sampled as in [the first visit](where-the-time-goes.md#the-method). Each column is **one run**, and leaves out its first 10 s. Times are in ms.

After every run the three checks of the books passed. Each kind of payment had as many rows as were acknowledged, and any excess was within the unknown outcomes.
For 0.6 on 200 machines only the transfers and refunds were counted so, since the rest of that output was cut off.

## Before the cures: noise wanders

`892cd5f3` ran twice on 48 machines, with 28 and with 380 MB of rows a node. Those hosts were quiet, with a bare round trip of 2.6, and nothing failed.

| | 10 s later | 30 | 50 | 70 |
|---|--:|--:|--:|--:|
| A machine's stolen time correlates with its own | 0.75; 0.72 | 0.64; 0.41 | 0.47; 0.20 | 0.34; 0.12 |

So a choice must follow within about 10 s, and cost little. Moves off robbed machines did neither: with 380 MB a node they began 18 epochs a second, and the nodes sent 113 MB a second, not 70.
[Those moves now wait five minutes](quiet-machines.md). A ticket was half of a typical tap: 11 of 22.

## The comparison

On 48 machines both builds began from copies of the same 93 million payments and 9 million riders, which 0.6 had loaded in seven minutes. The zone was cut off at 60 s, then killed, and started again at 115 s of 130.
On 200 each build had a new cluster with 38 million riders. The zone was cut off at 50 s, then killed, and started again at 70 s of 90.

| | 48: 0.6 | 48: `e0d23f2a` | 200: 0.6 | 200: `eb6dffb9` |
|---|--:|--:|--:|--:|
| Offered, a second | 52,800 | 52,800 | 192,000 | 220,000 |
| Bare round trip beside the load, p50 / p99 | 6.4 / 27 | 6.3 / 27 | 7.7 / 44 | 6.2 / 40 |
| **With no fault,** from 20 s until the cut: served | All | All | 161,000 | **All** |
| Failed | 0 | 0 | 5,002 | **0** |
| Cross-shard p50 / p99 | 82 / 324 | 74 / 301 | 2,089 / 11,665 | **98 / 528** |
| The others' p99; the busy riders' | 276; 733 | 264; 676 | 9,241; 25,428 | 440; 1,393 |
| **The whole run:** cross-shard p50 / p99 | 108 / 8,094 | 83 / 346 | 4,489 / 31,195 | **156 / 4,030** |
| Payments that failed | 935 | **0** | 22,251, and 3.7 million unsent | **349,** and 2,658 unsent |

**The runs on 200 are not on equal terms,** though the machines were the same. 17 of 0.6's 135 load generators could not connect in time, so it was offered less. Its hosts were a little noisier. Its ledger began with 1.5 million rows, and the other with 100,000.
**Nor had they the rows that were planned.** We loaded for four minutes, copied the data for the second build, and [could not start the copy](#what-else-it-showed). What time was left allowed only small clusters and short runs.
Both new builds lack the later changes to [crowds](crowds.md) and to blocks.

## Where the time goes on 200, with no fault

The limit is five bare round trips beside the load, and two syncs.

| | 0.6 | `eb6dffb9` |
|---|--:|--:|
| The limit | 41 | 33 |
| **The typical payment** at its gateway (the mean of the power of two that holds the median) | 181 | **93** |
| Waiting for votes; the decision; the gateway's trips | 72; 31; 27 | 45; 18; 18 |
| Held for a ticket; admission; last agents, locks and turns | 32; 8; 9 | 6; 0; 6 |
| **The slowest 1%** (the power of two that holds the p99) | 1,450 | **342** |
| Last agents, locks, turns and retries | 1,370 | 96 |
| Votes, the decision, tickets and trips | 62 | 241 |
| A gateway's median: half of the machines; 90%; the last | 107; 124; 261 | 56; 79; 104 |
| A backup's acknowledgment, mean: the same | 22; 41; 60 | 17; 34; 71 |
| The median machine's CPUs, %: the node; the tunnel; the load generator | 16; 12; 2 | 16; 13; 2 |
| Idle beside the disk; idle, waiting for others; taken by the host. The rest is mostly the kernel's | 5; 28; 20 | 5; 30; 14 |
| Taken by the host on the 90th machine, and on the last, % | 48; 65 | 41; 66 |
| Requests refused at rows, a second | 62,130 | 463 |
| Commits whose clock passed its ticket, a second | 3,735 | 2 |
| Deadlock probes, a second | 50,285 | 9,371 |
| Epochs begun, a second; of those, failovers | 88; 6.8 | 26; 7.0 |

**The last machines were last because their hosts took their CPUs:** with the new build, that correlates with a gateway's median at 0.84. The machines still mostly wait.
[The agent's page](busy-rows-at-the-agent.md) and [the ranking's](quiet-machines.md) give each change's own gain, in the simulator.

## The targets, and what stands in the way

| On 200 machines | Result | |
|---|---|---|
| No fault: none failed | Met, for 50 s | |
| The p99 within twice that of the others | Met: 1.2 times | The busy riders' own p99 is 3.2 times theirs |
| The p50 within twice the limit | **Missed:** 3.0 times | Three quarters of a payment is votes, the decision and trips. The limit counts median round trips, but a payment waits for the slowest of several machines. A backup's acknowledgment takes 17 where a bare median and a sync take 7 |
| Through the loss: none failed, and a p99 of 2 s | **Missed:** 349, and 4.0 s | See below |

From 60 s to 70 s, 134 machines served 219,000 a second, and rebuilt. An acknowledgment then took 24, and 48 on the 90th machine. That is too slow for the busiest households:
rows refused 14,000 requests a second, and payments of 1 to 2 s spent seven tenths of it at agents, locks, turns and retries. All 349 were busy riders' payments, or taps and top-ups, and nearly all of their errors that were kept name an overloaded partition.
Agents were also replaced 84 times a second, not 13, and 8 partitions a second were still failed over as slow. [Locked copies](locked-copies.md) with ordered loans halve the households' p99 in the simulator, and are not checked well enough to land.

**Not traced:** the others' p99.9 rose to 20 s, and fell to 4 s at 78 s. After the zone's return the p50 rose from 170 to 900, and the run ended before it had recovered.

## What else it showed

- **200 nodes that start together from copies of their data did not serve in four minutes.** Their event loops were up to 43 s late. On 48 machines it took 81 s with 0.6, and 41 with the new build. [A plain restart had the same cause](bugs/a-start-of-200-nodes-drowns-in-comparisons.md).
- **Rows with foreign keys and indexes load slowly on many machines.** 0.6 took 1.4 million of the ledger's in 45 s on 200, and 220,000 a second on 48. Wallets, which have neither, load at over 10 million a second. The cause is not known.
- **The report that sums the ledger takes over a second on 200 machines.** Most of its tries passed the clients' timeout, so 21 of 90 ended. The hot account was read 226 times, where the workload asks for 900.
- The feed's reader ended 18 s behind, after 90 s at the full rate.
- `backup --continuous` had no instant to restore after 30 s on 200 machines, with either build. On 48 it took 6 to 20 s.

**What we got wrong.** We rehearsed the start from copies on 48 machines, saw it take 81 s, and did not ask why. That cost a third of the time on 200.

## In the simulator

These are of `f1238e65`. Small is [the agent's scenario](busy-rows-at-the-agent.md), with `--settle 12` and drained, on three seeds that no trial had used. Nothing failed, and the books were right.

| Small | Seed 21 | 22 | 23 |
|---|--:|--:|--:|
| Cross-shard p50 / p99, against a target of 1,700 | 116 / 1,684 | 132 / 1,671 | 118 / 1,059 |

That meets the target, narrowly. Seeds 11 and 12 had missed it, with 2,301 and 2,373. In these three runs the feed's reader read nothing after the loss, probably because it was in that zone.

    run -w kestrel-households -D households=250 -D busy=5000 --zones 3 --variant production --nodes 1000 --riders 1000000 --clients 270 \
        --timeout-ms 1500 --seconds 6 --ramp 1 --warmup 2 --fault kill@3-6:zone-2 --seed 1 --progress --no-drain --threads 12

| 1,000 nodes, offered 1.1 million a second | Second 2 | 3 | 4, after the loss | 5 | 6 |
|---|--:|--:|--:|--:|--:|
| Thousands served | 1,100 | 1,087 | 386 | 296 | 292 |

**That is a collapse,** to 27%, and worse than [the 71%](the-overload-table.md) of a run with fewer clients and other busy rows. It is one run, of 32 CPU-minutes and 29 GB, and its books are unchecked.
0.6 was not run with these settings, so we do not know whether this is a regression. In about the fifth second commits waited for a ticket 5 million times, and their clocks passed their tickets 4 million times.
That is the sign of tickets with too little room, which cured 200 machines. The room is limited by `MOST_OPEN_GENERATIONS`, so look there first. Ordinary payments are as late as the households', and most of their time is the wait for a connection.
