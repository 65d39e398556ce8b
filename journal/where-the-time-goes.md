# Where the time goes on 200 machines

## The questions

They were written down before any machine was borrowed. [36 machines](overload-on-36-machines.md) have held one and a half times Kestrel's rate for each node through a zone's loss.
One machine cannot answer these, since its nodes share a kernel, a disk and a loopback with no queue.

1. At the peak with no fault, what is a cross-shard payment's time made of, and how far is it from the least that this hardware could need?
2. How much of the time do the machines compute, send, sync and wait? Which are the slowest, and why?
3. Does `production`, with its feed and its archive, hold 220,000 a second through a zone's loss, the rebuild and its return?

Nine machines first rehearse the script, with the large cluster's 3,200 partitions.

## The method

Commit `69be913b`, optimised but without LTO or a profile, ran on 200 virtual machines of four CPUs in three zones. MinIO and the feed's reader had one more.
The load was `production` with its archive, from 54,000 clients with timeouts of 1.5 s. There was no TLS.
**The machines and the rate are full size, but the data is not:** with 38 million riders the nodes began with 3.7 GB of rows in all, where Kestrel has 3 TB. These machines have 8 GB of disk each.

Every machine sampled `/proc` and `/metrics` every two seconds, and timed a bare TCP round trip 100 times a second beside the load. The phases are the nodes' own (`shardline_transaction_cohort_seconds_total`).
The machines' traffic goes through tunnels that use their own CPUs, and their hosts are shared. Each row is **one run**, and all but the first are shorter than a minute.

| Run | Offered | Served | Cross-shard p50 / p99, ms | Failed |
|---|--:|---|---|--:|
| **A. Kestrel's mix** | 220,000 | **216,000 for 10 s, and then 40,000 to 110,000, before any fault** | 130 / 1,100 in those 10 s | 149,365 |
| B. Without households | 220,000 | All for 28 s; 110,000 to 180,000 after a zone was cut off | 120 / 530 before that | 11,075 |
| C. Without households, reports or reads of the hot account | 220,000 | All | 76 / 342 | 0 |
| D. Kestrel's mix | 110,000 | All | 46 / 279 | 0 |

After all four, each wallet agreed with its statement, and no money had appeared or vanished. The check of each account [did not end](#what-else-it-showed), and acknowledged commits were not counted against the rows.

## The table

**The limit.** A cross-shard payment needs five round trips in a row: client to gateway, gateway to coordinator, the prepare, its backup, and the decision's backup. It also needs two syncs, of 0.6 ms each.
A bare round trip took 1.6 ms on idle machines, so the limit is **9 ms**. Beside the load it took 4.6 ms, and 15 at p99, which makes it 24 ms. The target for the p99 is seven bare ones: 105 ms.

| | The limit | A, seconds 2 to 12 | C | D |
|---|--:|--:|--:|--:|
| Bare round trip beside the load, p50 / p99, ms | 1.6 / 5.1 | 5.5 / 24, partly after the collapse | 4.6 / 15 | 2.6 / 9.5 |
| **The typical payment** (the mean of the power of two that holds the median), ms | 9 | **95** | **91**; the faster 47% took 45 | **44** |
| Waiting for votes | 3.8 | 40 | 45 | 15 |
| Held for a ticket or a cut | 0 | 19 | 12.5 | 11 |
| The decision's sync and backup | 2.2 | 14.5 | 15 | 7 |
| Gateway to coordinator and back | 1.6 | 15 | 16.5 | 6 |
| Running statements; locks, last agents and retries; admission | Under 0.1 | 1.4; 3; 1.2 | 1.1; 0.7; 0 | 0.6; 3.3; 0 |
| **The slowest 1%** (the power of two that holds the p99), ms | | **1,506** | **331** | **173** |
| Waiting for votes | | 30 | 136 | 36 |
| Held for a ticket or a cut | | 24 | 33 | 79 |
| The decision, and the gateway's trips | | 73 | 120 | 37 |
| Locks, last agents, turns and retries | | 1,366 | 37 | 20 |

The phases leave out the client's own round trip.

| What the four CPUs did in run C, % of their time | Median machine | 90th percentile | Worst |
|---|--:|--:|--:|
| Computing: the shards, with their system calls | 13 | 15 | 21, the hot account's |
| Sending and storing: the tunnel and the kernel's workers | 32 | 38 | 42 |
| The load generator, on two machines of three | 2.5 | 2.7 | 3 |
| Idle while the disk works | 5 | 6 | 10 |
| Idle, waiting for other machines | 32 | 39 | 58 |
| Taken by the host | 12 | 41 | 63 |
| And: the log had a sync under way | 73 | 80 | 87 |

A shard waited for a CPU about as long as it ran. Each machine sent 14,500 packets a second, of which 8,000 were the node's own to its peers.

| Phase | Half of the machines | 90% | The last |
|---|--:|--:|--:|
| Loading 42 million rows, with their indexes, s | 57 | 60 | 62 |
| A gateway's median transaction in C, ms | 53 | 71 | 110 |
| A backup's acknowledgment in C, median, ms | 8 | 22 | 59 |
| A sync in C, mean, ms | 0.8 | 2.7 | 13 |
| A link's gap in C, ms | 0.3 | 29 | 50, the ceiling |

**Why the last were last: their hosts took their CPUs.** A machine's stolen time correlates with its gateway's median at 0.8, and with its syncs' time at 0.8. The slow ones sent fewer packets, not more.
But a payment needs about eight machines, so most payments meet one of the slowest tenth. **The machines mostly waited, so the cure is in how they coordinate.**

## What made them wait

1. **A cut paused commits until the slowest of 200 machines had answered.** In A and B a quarter of all commits were paused, with their locks, and three cuts in four were spoilt.
   A read of a busy wallet that waits too long asks for a snapshot, whose pause makes more such reads wait. In B those grew from 40 to 400 a second.
2. **Links' gaps opened on stolen time, not on queues.** A tenth of the machines had gaps of 29 ms or more, though the standing queue was zero on nine in ten.
3. **Healthy nodes were failed over as slow:** 8 partitions a second in the idle cluster, and 10 to 60 under load. Each is moved back, aborts its open transactions, and can spoil a cut.
4. **Households then passed their limit.** A's last agents ran 36,000 attempts a second and committed 1,500. Waiters sent up to a million deadlock probes a second, and the retrying clients soon had every connection.
5. **A ticket took 10 to 25 ms,** by way of a relay. That is half of a tap.
6. **The hot account was hardly in shares:** 120 to 480 payments a second of 17,600.

## Households by themselves

[A patch](patches/household-trials.patch) has these trials. The simulator ran only the busy riders' transactions, each row at Kestrel's rate, on 18 or 36 nodes, with one seed.
They held with an extra round trip of 28 ms, with 62% of the median machine stolen, through a zone's loss, and through a surge to three times the rate. One run at 30 ms collapsed.
So the households are what breaks first, but **they did not break alone at the machines' round trips.** The first three causes come first.

| At 28 ms | Probes a second | Transfers' p99, ms |
|---|--:|--:|
| As it is | 6,582 | 1,077 |
| A waiter passes on only a ration of others' probes | 7,301 | 1,482 |
| A waiter's rounds are eight round trips apart | 3,281 | 2,802 |
| No waiter is wounded | 6,289 | 1,066 |
| Two turns at a row, not eight | 11,142 | 2,528 |
| Rows stay hot eight times as long | 8,786 | 1,482 |

None was kept. **A wrong guess:** that probes multiply as they are passed on. Three in four are a waiter's own, sent again.

## What else it showed

- The feed's one reader ended 13 to 29 s behind, even at half the rate. Its node sent 17 to 30 MB a second through its tunnel. That was [traced later](the-feeds-rate.md).
- The check of each account had not ended after 90 s, where the other two checks took 0.5 s. It joins 10,001 accounts to a grouping of the ledger. Those count as few, so every row of the ledger is fetched by its index through one node.
- On nine machines, `--cores 1` and `--no-direct-io` changed the median by less than the hosts did: 37 and 26 ms by default, 45 and 35 with one core, and 29 and 37 with both.

**What we got wrong.** The first run is void, since copying files to 200 machines took longer than the time allowed for it. That cost a fifth of the visit.

## After the cures

The question, before more machines were borrowed: on 48, at Kestrel's rate for each node and each busy row, are the pauses, the wide gaps and the needless failovers gone?
The simulator did not show them at this strength, so only machines can tell. The 200 are worth a second visit only if they are gone.

The cures are [ticketed cuts](ticketed-cuts.md), [gaps that follow a standing queue, and planned moves off a robbed machine](noisy-hosts.md), and [shares beside an index](split-counters.md). Both builds ran on the same 48 machines, once each, at 52,800 a second with 12 households.

| Seconds 12 to 32 | `69be913b` | With the cures |
|---|--:|--:|
| Commits paused, a second | 3,462 | 0 |
| Held for a ticket or a cut, in payments of 66 to 131 ms | 16.8 ms | 0.9 ms |
| The gap on the 90th machine; the widest, ms | 1.1; 11.8 | 0; 5.8 |
| Partitions failed over, a second | 3.6 | 1.6 |
| Cross-shard payments that took under 33 ms; over 131 ms, at the gateway | 54%; 2.3% | 61%; 5.8% |

With the cures it went through a zone's cut and return with none failed, a cross-shard p50 / p99 of 35 / 229 ms over 80 s, and right books. Every acknowledged commit was there.
**But the older build held too,** for 36 s with no fault, at 36 / 183. So 48 machines show that the pauses are gone, and not that the 200 will hold.
The slow end got no better: its wait for votes grew from 74 to 124 ms. Robbed machines now keep their partitions for 20 s, which may be why. The hosts were not the same from one minute to the next.

## The 200 again: no collapse, but the target is missed

This is `5f6c77f6` with thin LTO, but for the order of two kinds of message. The method was the same, on 200 other machines, whose **hosts were noisier:** the bare round trip beside the load was 7.4 ms, and 44 at p99.
So the builds were not compared on equal terms. Each row is one run.

| Run | Offered | Served | Cross-shard p50 / p99, ms | Failed |
|---|--:|---|---|--:|
| **E.** 170 s. A zone was cut off at 65 s and killed, and was started again at 123 s | 220,000 | **206,000 on average,** where A had 76,000. As few as 95,000 in a second after the loss, and 250,000 while catching up | About 110 / 1,800 at 12 s. Over the run, with the clients' backlog, 3,047 / 23,593 | **39,257,** of 37 million, from 30 s on |
| F. 90 s. A zone was cut off from 45 s to 73 s | 165,000 | All but the last seconds' | About 80 / 600 before the cut; 105 / 2,884 over the run | 5 |

All three checks of the books passed after each, with the accounts' check written so that it scans. In E each kind of payment had at least as many rows as were acknowledged, and the excess, 10,823, was within the 21,863 unknown outcomes.

| Seconds 12 to 42 | The limit | E | F |
|---|--:|--:|--:|
| Five bare round trips and two syncs: on idle machines; beside the load, ms | 9 | 39 | 35 |
| **The typical payment** at its gateway, ms | | **93** | **91** |
| Waiting for votes; held for a ticket; the decision; the gateway's trips | | 38; 19; 16; 16 | 37; 15.5; 16; 16 |
| **The slowest 1%,** ms | | **1,465** | **707** |
| Of that, last agents, locks, turns and retries | | 1,331 | 367 |
| A gateway's median: half of the machines; 90%; the last, ms | | 81; 102; 164 | 62; 86; 127 |
| The median machine's CPUs, %: shards; tunnel and kernel; waiting; taken by the host | | 16; 33; 34; 13 | 14; 29; 35; 18 |
| Commits paused, a second (A had 53,000) | | 0 | 0 |
| The 90th machine's gap, ms (A had 35) | | 9 | 5 |
| Partitions failed over with no fault, a second (A had 34) | | 8.5 | 12 |
| Payments in shares, a second (A had 118) | | 18,300 | 12,800 |
| Deadlock probes, a second (A had 800,000 in its collapse) | | 95,000 | 15,000 |

The typical payment is 2.4 times what these machines' round trips allow beside the load, and ten times what idle ones would.

## What stands in the way

1. **Busy rows cannot take Kestrel's rate at these round trips.** In E turns refused 66,000 requests a second, mostly resent ones, while last agents committed 6,400. The slowest 1% spend nine tenths of their time there.
   Refusing them keeps the rest of the cluster going, but their clients retry for 30 s and so hold connections that other payments need. The households are the likely rows; no counter names them.
   A transfer by a last agent takes a loan, a vote, a delegation and a rerun, and the agent's choice is learned again after each move. Fewer trips for it, or putting a household's rows in one partition, are the designs left.
2. **The hosts.** A third of each machine goes to its tunnel, and the load itself makes a bare round trip three to five times slower. Fewer packets would shorten every phase: a machine sends 13 for each transaction.
3. **Tickets** still take 15 to 19 ms, by way of a relay.
4. **Partitions never settle.** About 75 epochs begin each second, from failovers and moves off robbed machines.
5. **Readers now pay for the slowest machine.** Two cuts end each second, so one connection read the hot account under three times a second, where the workload asks for ten.
6. **The feed's reader falls behind:** by over a minute in E, and 49 s in F. [Traced since](the-feeds-rate.md).
