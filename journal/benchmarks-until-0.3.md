# Benchmarks until release 0.3

"Now" and "the present code" mean code from before 0.2.

Every result is here, the misses too. **Real, separate machines** were used only where a heading says so.
Everything else ran as real processes on one machine, except where it names the simulator. "The books are right" means that
the workload's [invariants](../examples/README.md#reading-the-result) held.

| Where | Load | tx/s | Cross-shard p50 / p99, ms | |
|---|---|---|---|---|
| [**200 real machines**](#200-machines) | Kestrel for 190 s, with reports, fare changes, a power cut and five machines added | **220,000** | 25 / 96 | held; no payment failed |
| | Kestrel for 15 s | 380,000 | 46 / 140 | held |
| | `running-balance` for 20 s | 180,000 | 28 / 97 | held |
| [50 real machines](#kestrel-and-its-variants-at-1100-a-second-for-each-machine) | Kestrel for 20 s | 55,000 | 43 / 126 | held, on noisier hosts |
| 12 real machines | The same | 13,200 | 18 / 45 | held |
| [8 real machines](#faults-at-half-of-the-peak) | Kestrel flat out, for 10 minutes | 62,850 | 45 / 121 | no failover |
| [One machine](#kestrel-on-one-machine), 16 nodes | Kestrel flat out, for 4 s | 172,000 | 17 / 34 | the one run of three with a quiet host |
| [One machine](#a-thousand-nodes), 1,000 nodes | Kestrel | 2,000 | | **not measured** on the present code |
| [500 simulated machines](#simulated-machines) | Kestrel for 2 s, after a gradual rise | 550,000 | 27 / 90 | held |
| 1,000 simulated machines | The same, with 250 households | 889,000 of 1,100,000 | 33 / 383 | **not held** |

## Kestrel on one machine

Sixteen nodes and the load on one virtual machine with 32 cores (AMD EPYC) and one disk, with fsync and
synchronous backups on. Nothing else ran on it, but its host is shared. Latencies are
those of cross-shard payments, in ms, counted from when each was due. No run failed a payment, and the
books were right after each.

### Plain Kestrel

**It is slower than before the transaction layer was rewritten**: by 4 to 14% flat out, with a fifth more user time for a payment. Three runs of each commit, in turn,
of 4 s with 2,048 clients, each built by its own `make build` and driven by its own load generator. **The host was busy** for all but the newer commit's third run:
our CPUs waited for it for 111, 104 and 18 s in the older's runs, and 287, 89 and 1 s in the newer's. Where a rate was not held, requests queued, and in the worst runs some were never sent.

| Offered, tx/s | `ddbd910`: served | p99 | Now: served | p99 |
|---|---|---|---|---|
| 100,000 | 91,330; 95,408; 99,773 | 461; 451; 13 | 77,182; 100,047; 99,903 | 2,294; 50; 9.4 |
| 150,000 | 67,503; 97,445; 149,749 | 3,555; 2,441; 15 | 65,907; 131,314; 149,754 | 4,653; 987; 20 |
| Flat out | 129,892; 113,130; 137,734 | 49; 54; 42 | 51,282; 111,360; 172,124 | 140; 51; 34 |

Those mostly show the host. `scripts/compare` gives two clusters the load in turn, 0.2 s each, so that both meet the same noise:

| Flat out, three runs of 5 s | `ddbd910` | Now | Target |
|---|---|---|---|
| tx/s | 87,916; 127,152; 169,962 | 84,268; 111,084; 146,800 | 400,000, and no slower: **both missed** |
| User + system µs a payment | 80+86; 70+59; 54+44 | 96+91; 83+64; 66+46 | 50 in all: **missed** |
| Bytes between nodes, and logged, in the third | 610; 485 | 746; 538 | |

Runs of 60 s, and the rate that pgbench holds within 10 ms, were **not measured** on the present code.

### Hot rows, and work beside the payments

    scripts/measure --seconds 4 kestrel touched/1024 for-update@40000 reports@40000    # and so on

Three runs of 4 s, with a million riders, built by `make build`. The second had a busy host. This build also had [backups that apply in
batches](processor-time.md#a-backup-that-applies-in-batches), which have since been taken out, so throughput is now probably a few percent lower.

| Flat out | Clients | tx/s | Over plain, by medians | p99 | p99 at 40,000 tx/s | Target |
|---|---|---|---|---|---|---|
| Plain Kestrel | 2,048 | 165,919; 175,376; 170,271 | | 34; 32; 33 | 15.6; 15.2; 10.5 | |
| `touched` | 1,024 | 125,044; 120,220; 112,404 | 0.71 | 36; 31; 45 | 10.6; 14.1; 14.1 | 0.5, and twice the p99: met |
| `for-update` | 1,024 | 127,069; 113,498; 123,558 | 0.73 | 30; 30; 37 | 22.0; 11.8; 8.6 | met |
| `running-balance` | 1,024 | 129,946; 118,812; 137,881 | 0.76 | 28; 27; 34 | 9.6; 15.6; 11.9 | met |
| `indexed` | 2,048 | 114,631; 90,732; 114,628 | 0.67 | 64; 55; 45 | | 0.8: **missed** |
| `counter-stored` | 256 | 24,993; 21,626; 27,899 | | 18; 20; 20 | | ten times PostgreSQL's 982: met |
| pgbench's TPC-B, through one node | 8 | 1,494; 1,363; 1,553 | | | | PostgreSQL's 3,334: **missed** |

At a fixed rate that build had a p99 of 16.6, 17.4 and 9.7 at 100,000, and of 24, 182 and 23 at 150,000. pgbench does not retry, and counted 4, 6 and 10 of its TPC-B
transactions as failed. `ddbd910`, run in turn with it, did 1,339, 1,321 and 1,270, and failed 13, 15 and 26. The cause was [an old route](pipelined-writes.md#commits-that-failed-after-a-move), and is mended.

| Beside 40,000 tx/s | The payments' p99 | Its own median, ms | Target: 1.5 times plain's p99 in that run |
|---|---|---|---|
| Nothing | 15.6; 15.2; 10.5 | | |
| `reports` | 13.8; 32.8; 9.3 | 12; 24; 9 | **missed in the second run** |
| `dashboard` | 16.4; 16.2; 11.9 | 5.8; 6.2; 5.5 | met |
| `ranges` | 12.8; 14.5; 8.8 | 3.3; 4.6; 2.7 | met |
| `fare-changes` | 18.7; 20.7; 10.1 | 7.7; 12.5; 6.8 | met |
| `migrations` | 49; 89; 82 | 2,376; 2,867; 2,179 | **missed**: each commit of a change holds up the table's payments |

### Earlier commits

The host's speed varies by a quarter from run to run, so do not compare these with the figures above.

    scripts/sweep    # Shardline, then PostgreSQL 15 with a synchronous standby; draws the plot

![p99 against offered load](../docs/results/kestrel-sweep.svg)

Three runs of each commit, in turn, on a quiet host. Each is 4 s, with a million riders and 2,048 clients, and the older commit's
load generator drove both. Each was built by its own `make build`, which now [uses a profile](processor-time.md);
a plain `cargo build --release` misses most of the gain. The plot has the newer commit's medians.

| Offered, tx/s | `369e08f`: p50 | p99 | `8d3850b`: p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| 50,000 | 4.3; 3.9; 4.3 | 7.6; 7.9; 7.5 | 3.7; 3.7; 3.8 | 7.0; 6.8; 6.6 | 11; 9; 9 |
| 100,000 | 6.5; 6.0; 6.0 | 11.0; 9.5; 9.7 | 4.5; 4.7; 4.8 | 7.2; 11.1; 10.2 | 10; 15; 13 |
| 150,000 | 12; 12; 12 | 24; 25; 23 | 7.8; 7.0; 7.8 | 15; 11; 13 | 35; 15; 19 |
| 180,000 | 228; 133; 84 | 350; 182; 158 | 9.7; 9.2; 9.2 | 17; 15; 16 | 27; 24; 25 |
| Flat out | 18; 18; 17 | 42; 42; 40 | 13; 13; 14 | 30; 34; 34 | 69; 72; 69 |

| Flat out | `369e08f`: tx/s | p99 | `8d3850b`: tx/s | p99 |
|---|---|---|---|---|
| `kestrel` | 159,778; 167,419; 172,853 | | **224,808; 221,898; 207,427** | |
| `wholesale` (like TPC-C), 256 clients | 62,583; 63,542; 62,657 | 12; 12; 12 | 75,840; 78,084; 77,622 | 9.6; 9.4; 9.3 |
| `counter`, the same | 37,939; 39,280; 38,201 | 13; 14; 16 | 42,536; 42,523; 39,874 | 14; 16; 18 |
| `kestrel-statements`, the same | 30,273; 29,011; 29,923 | 22; 23; 25 | 33,834; 33,024; 32,360 | 20; 22; 27 |

All of these workloads are among those that the profile is made from. The p99 of `counter` was 10 to 13 at `2089e0b`, and we have
not found why it is worse. An earlier trial of the profile, at `eb55429` on a busier host, got 143,560, 190,682 and 204,688 flat out
against 157,198, 141,304 and 149,867, and never held 220,000.

PostgreSQL was measured earlier, in one run of 3 s a point, with 300,000 riders and 24 clients:

| Offered, tx/s | 2,000 | 4,000 | 6,000 | 8,000: got 6,915 | Flat out: 6,790 |
|---|---|---|---|---|---|
| p50; p99 | 1.4; 4.7 | 1.9; 6.0 | 2.0; 11 | 528; 1,073 | 1.8; 71 |

One long run at a fixed rate used pgbench, at `b8441f1`:

    examples/kestrel/run $(seq -f 127.0.0.1:%g 5433 5448) --seconds 60 --rate 80000 --clients 1024 --threads 16

It held 80,000 tx/s through 18 checkpoints, with **p50 5.8, p99 11.0 and p99.9 71**. Hot-row payments had
a p99 of 12.1, and 0.04% of attempts were aborted by conflicts.

### Against the targets

The targets were set where PostgreSQL does 11,000 tx/s. Here it does 6,790, so they are scaled by that. The first
three rows are from `8d3850b`, and the rest from `b8441f1` or before.

| | Target | Measured | |
|---|---|---|---|
| Load held | 220,000; here 136,000 | 180,000, the most that was offered | met only as scaled |
| p99 at that load | 10 ms | 11 to 15 ms at 150,000; 7 to 11 at 100,000 | **missed** |
| Flat out | 350,000; here 216,000 | 207,000 to 225,000 | as scaled, in two runs of three |
| A node's throughput, from 4 nodes to 16 | falls under 25% | 18,400 to 10,300: 44% | **missed** |
| The same, from no hot row to one | falls under 25% | 167,490 to 164,982 | met |
| Attempts aborted by conflicts | under 3% | 0.04% at 80,000; 0.3 to 1.3% flat out | met |
| Sent as `BEGIN`, statements, `COMMIT` | 5 times PostgreSQL's 5,790 | 37,987: 6.6 times | met |
| Their p99 | 25 ms | 37 flat out; 114 in a 4 s run at 25,000 | **missed** |
| A gapless counter whose number only goes to the client | 17,600 | 28,511 to 33,184 | met |
| One whose number is written on another shard | PostgreSQL's 982 | 894 and 961, before the last changes | just missed |
| A wallet row in memory | 80 bytes | 56 to 59, for a tree of such rows | met |

[The journal](processor-time.md) says what the limit is, and what to try next.

### Against the baseline

Three runs of each commit, in turn, of 2 to 6 s. The short pgbench runs suffer from a slow start, which
`049a8ea` later fixed: on a busier host their p99 went from 89, 59 and 104 to 22, 29 and 14.

| | [Baseline](baseline.md) | `b8441f1` |
|---|---|---|
| p99, pgbench, 50,000 offered | 205; 182; 414 | 43; 47; 45 |
| p99, 100,000 offered | 90; 178; 70 | 20; 21; 14 |
| tx/s, pgbench, flat out, 256 clients | 59,851; 68,661; 63,834 | 69,121; 68,160; 69,832 |
| Its p50; its p99 | 5.3, 4.8, 4.7; 28, 28, 40 | 5.4, 5.5, 5.4; 9.3, 9.7, 8.9 |
| tx/s, flat out, 2,048 clients | 136,777; 135,311; 142,976 | 158,345; 164,982; 171,412 |
| `wholesale` (like TPC-C), tx/s | 53,804; 56,084; 50,548 | 61,689; 62,917; 63,670 |
| Its p99 | 34; 21; 51 | 11; 11; 11 |
| `counter`, tx/s | 422; 417; 459 | 28,511; 31,593; 33,184 |

**A busy host undoes all this.** Three runs of pgbench for 40 s at 80,000 tx/s, on `3141f0f`, had a p99 of 754, 68 and 22 ms.
Our 32 CPUs waited for the host for 257, 208 and 86 s of them in all. In a quiet run they wait for 1 to 3.

### A node fails at half of the peak

    scripts/strain pause kill pause:hot

It finds the peak with 2,048 clients and offers half of that. Then it kills a node to which no client is connected, or pauses it for 3 s.
There are 16,000 connections, so that some are left for the *others*: payments whose rows have neither replica on that node. Three runs of each
commit, in turn, on a quiet host; the newer was built by `make build`, and so was offered more. Nothing failed, and the books were right.
Latencies are in ms, and are those of the worst quarter second.

| | `369e08f` | `4a4c602` | Target |
|---|---|---|---|
| Offered, thousands a second | 73; 82; 76 | 99; 118; 106 | |
| The others' usual p99 | 8 to 11 | 8 to 14 | |
| **Killed:** p99.9 of all | 157; 119; 141 | 111; 124; 134 | 500: met |
| The others' p99 | 62; 45; 53 | 40; 49; 50, and usual again in the next | twice the usual: **missed** |
| **Paused:** p99.9 of all | 1,065; 774; 983 | 590; 713; 758 | 1,000: met |
| The others' p99 | 365; 215; 408 | 27; 24; 23 | **missed**, at 1.6 to 3 times |
| That of the hot row's payments among them | | 29; 28; 26 | the same |
| **The settlement row's node paused:** p99.9 of all | | 741; 897; 774 | 1,000: met |
| The others' p99 | | 34; 330; 38 | **missed** |

Those kills came straight after the pause. In six others, on a fresh cluster at 69,000 to 86,000 a second, the others' p99 was 8 to 12 in
the quarter second of the kill, and at most 18 while rows were copied. We do not know which difference matters. Fifteen more pauses, on busy hosts,
cost 561 to 819 ms. The older code once cost 1,860. [The journal](the-second-after-a-failure.md) says what changed.

Shared commits and the work for large clusters were then timed against the commit before them, in turn. Both were plain builds, on a host that
grew quieter from the first pair to the third. We see no difference that the host would not explain; the last row is near the peak, and shows mostly that.

| | `41b91f1` | `90e4c4e` |
|---|---|---|
| Peak, thousands a second | 125; 131; 141 | 124; 138; 160 |
| The others' usual p99, before the pause | 18; 11; 9 | 23; 9; 8 |
| **Paused:** p99.9 of all; the others' p99 | 623, 610, 573; 30, 24, 25 | 659, 700, 557; 40, 26, 32 |
| **Killed:** the same | 131, 120, 101; 38, 40, 31 | 137, 118, 159; 43, 38, 52 |
| Cross-shard p99 at 130,000 offered | 107; 74; 22 | 317; 34; 79 |

At `b8441f1` and 75,000 a second, a killed node was whole again 0.8 s after it was started. A sum over every wallet, about once a second, took 15 to 78 ms,
and raised the payments' p99 from 11 to 15.

**Ten minutes flat out** had no failover, at `a635cd9` as in two older trials. With 512 clients and a plain build it ran 114,158 tx/s, with a cross-shard
p50 / p99 / p99.9 of 6.5 / 10.0 / 13.8 ms. Nothing failed, and the books were right.

### Overload

    scripts/strain surge:2048 surge:16000

This offers twice the peak for 5 s. The books were right after every run, and no payment failed or was refused.

| Connections | Commit | Peak, tx/s | Served meanwhile | Latency normal again within | Target: 80%, and 2 s |
|---|---|---|---|---|---|
| 16,000 | `4a4c602` | 198,245; 236,518; 211,424 | 84%; 77%; 83% | 0.25 s | **throughput missed once** |
| 16,000 | `dbdd37f` | 158,174 | 90% | 0.5 s | met |
| 4,096 | `dbdd37f` | 159,906 | 90% | 1.5 s | met |
| 2,048; 16,000 | older | 176,818 | 95%; 72% | 0.1; 0.4 s | **missed** with 16,000 |

The load generator shares the cores, and we have not separated what 16,000 sockets cost it from what they cost the nodes.
[The journal](overload.md) has what thousands of clients do to one hot row, and [another entry](costly-statements.md)
what one costly statement does to its node.

## Interactive transactions

These send one statement at a time. Sixteen nodes, or PostgreSQL 15 with a synchronous standby, shared 32 quiet cores with the load. Each figure is the median of three runs of
2 or 3 s, in transactions a second, at the best number of clients that was tried (in brackets). Shardline was a plain release build of `be34f16` with a prototype of
[pipelined writes](pipelined-writes.md), and its clients were spread over all nodes. PostgreSQL ran at its default, `READ COMMITTED`, unless a script asks for more.

| | Shardline | PostgreSQL | Ratio | Target |
|---|---|---|---|---|
| `kestrel-statements` | 32,028 (512) | 5,968 (24) | 5.4 | 2: met |
| `opposite-order` | 6,136 (128) | 4,865 (64), with `deadlock_timeout` cut to 5 ms | 1.3 | 2: **missed** |
| TPC-C, 16 warehouses, all five kinds | 3,395 (128) | 3,913 (64) | 0.87 | 2: **missed** |
| pgbench's TPC-B, scale 20, 8 clients | 1,419 | 3,334 | 0.43 | 1: **missed** |
| The same, with more clients | 13,125 (128) | 7,018 (64) | 1.9 | |
| sysbench's `oltp_read_write` | 187 (8); 281 in buckets | 8,527 (64); 410 (8) at `SERIALIZABLE` | 0.02 | 1: **missed** |

We tried only one to four counts for each. Shardline's best was always its highest, so more clients may give more. With its default `deadlock_timeout` of a second,
PostgreSQL did 142 of `opposite-order` at best, in one run on a busy machine. [The journal](pipelined-writes.md#what-is-left) says where the time goes.

    scripts/measure kestrel-statements/512 opposite-order/128 tpcb/8    # and with --postgres
    scripts/sysbench
    go-tpc tpcc -d postgres -H 127.0.0.1 -P 5433,5434,... -U shardline -D shardline \
        --conn-params sslmode=disable --warehouses 16 run -T 128         # version 1.0.12, after its `prepare`

## Separate machines

These are virtual machines with 4 cores (AMD EPYC) and 16 GB, on hosts shared with strangers, which at times
took half of a machine's time. An fsync took 0.4 to 0.8 ms. Their network is a tunnel in user space, which took
more CPU than the node did. Each machine ran one node, without TLS, and one part of the load, whose connections
went to the next three machines. On machine `$I` of `$N`, with 190,000 riders for each:

    shardline node --dir D --name db$I --listen 0.0.0.0 --advertise db$I --insecure --join db0:7433,db1:7433
    shardline cluster init --address db0:9433 --nodes $N                     # once
    shardline bench create db0:5433 --riders $RIDERS                         # once
    shardline bench load $NEXT_THREE --riders $RIDERS --part $I/$N
    shardline bench $NEXT_THREE --riders $RIDERS --part $I/$N --rate $((1100 * N)) --clients 192 \
        --threads 1 --warmup 5 --seconds 15 --start-at $UNIX_TIME --save part-$I.json    # and --direct
    shardline bench merge db0:5433 --parts part-*.json --json result.json    # once

    cc -O2 -o netfloor scripts/netfloor.c; ./netfloor serve 10000 &
    ./netfloor ask 10000 4 $((N - 1)) 4200 $OTHER_HOSTS                      # as many packets as the run sent

[`runs.csv`](../docs/results/separate-machines/runs.csv) lists every run, the failures too, and [the journal](earlier-machines.md) has those of older code.
**The hosts decide the latency more than the code does**, so only runs made in turn can be compared. Latencies are in ms. The bare round trip is the
median machine's, taken just after the run at its packet rate. Packets are those between nodes. CPU is of all four cores, and includes the tunnel, the load generator
and steal.

### 200 machines

Kestrel, unchanged, with 38 million riders and the plain client. The code was `c457cab` with the four fixes that end in `be5ca9e`, which `runs.csv` calls `01eeab5`, and was built without a profile.
It had no split counters, so one thread served the settlement row.

The main run lasted 200 s, began at its full rate, and was measured from 10 s on. It had 256 clients a machine, and a report and a fare change every 10 s. At 100 s the settlement row's machine was cut off and
lost power; it had no clients. It came back at 127 s, and five more joined at 150 s. *Apart* are the transactions that had no need of it.

![Throughput and p99 on 200 machines](../docs/results/separate-machines/200-machines-peak.svg)

| | The main run | 20 s without faults | [Simulated](#simulated-machines), without faults | 12 machines, without faults |
|---|---|---|---|---|
| Served; failed | **219,904; 0** | 218,814; 0 | 220,180; 0 | 13,155; 0 |
| The books | right | right | not checked | right |
| Cross-shard p50 / p99 / p99.9 | **25 / 96 / 410** | 30 / 100 / 157 | 27 / 80 / 112 | 18 / 45 / 61 |
| Share of those over 200 ms | 0.18% | 0.03% | 0.01% | 0 |
| Hot-row payments | 29 / 130 / 844 | 36 / 110 / 160 | 32 / 85 / 111 | 21 / 48 / 63 |
| Transfers | 22 / 85 / 154 | 26 / 98 / 168 | 23 / 79 / 126 | 15 / 42 / 60 |
| Taps | 12 / 54 / 103 | 14 / 59 / 99 | 12 / 49 / 73 | 8 / 28 / 42 |
| Reads of the settlement row, p50 / p99 | 121 / 463 | 145 / 322 | 127 / 172 | 34 / 65 |
| Bare round trip, p50 / p99 | 1.6 / 14 | 1.7 / 21 | | 1.4 / 7.3 |
| Packets a transaction | 6.7 | 6.8 | 7.1 | 5.6 |
| CPU of the median and the busiest machine | 54%, 69% | 54%, 75% | | 46%, 72% |
| The node's thread, the same | 37%, 49% | 36%, 55% | 28%, 64% | 34%, 41% |
| Steal, the same | 6%, 41% | 8%, 51% | 7%, 43% | 2%, 36% |

The simulation was of somewhat later code, on its default hosts, and was not fitted to these runs.

| Target | Measured | |
|---|---|---|
| 220,000 a second for three minutes, with no payment failed and the books right | 190 s | met |
| Under 0.5% over 200 ms | 0.18%; of hot-row payments 0.61%, with the power cut | met |
| A report raises the p99 by half at most | 87 in the median half second in which one began, against 82 in all | met |
| Reports and fare changes keep up | Medians of 264 and 158 ms. **One report of 19 failed** with `40001`, at the power cut | nearly |
| The settlement row's reads keep up | On four connections. One would not keep up | met |
| Their p99 is under 100 ms | 463 | **missed** |
| Payments wait a second at most for the dead machine | In the worst half second, a p99 of 958 and a p99.9 of 1,036 | **just missed** |
| The others stay within twice their usual p99 | 163 against 61 | **missed** |
| The p99 is within 5 times the bare p99 | 6.8 times; without faults 4.7, and 5.2 for hot-row payments | **missed** |
| The p50 is within 5 bare round trips | 15 | **missed** |
| Neither grows over 1.5 times from 12 machines | 1.7 and 2.2 times, without faults | **missed** |

There were also **1,589 failovers of partitions from nodes that reported themselves degraded, nearly all wrongly.** [That bug](two-hundred-machines.md#on-the-machines) has been fixed, but only in simulation at this size.

Further runs, of 15 to 22 s. No payment failed, and the books were right, except that they were not checked after the direct client.

| Load | Offered | Cross-shard p50 / p99 / p99.9 | Hot-row p50 / p99 | The settlement row's thread |
|---|---|---|---|---|
| Kestrel, with [the direct client](../docs/using/clients.md#going-straight-to-the-coordinator), on 205 | 220,000 | 22 / 95 / 161 | 28 / 106 | 53% |
| Kestrel | 300,000 | 34 / 111 / 189 | 41 / 117 | 62% |
| | 380,000, the most that we tried | 46 / 140 / 261 | 65 / 151 | 75% |
| `running-balance` | 110,000 | 22 / 84 / 142 | 32 / 105 | 59% |
| | 140,000 | 26 / 83 / 122 | 38 / 91 | 62% |
| | 180,000 | 28 / 97 / 186 | 39 / 108 | 71% |
| | 220,000: served, but at its limit | 39 / 291 / 393 | 72 / 350 | 80% |

### Kestrel and its variants, at 1,100 a second for each machine

One run each, of 12 to 20 s. Every run held its rate, no payment failed, and the books were right. The 12 machines ran `fbcf3db`, or `e159f51` where marked †, and the 50 ran `1b411f4`.

| Machines | Load | Cross-shard p50 / p99 / p99.9 | Bare p50 / p99 | Steal: median, worst | Settlement read p50 / p99 | The work beside it, p50 / p99 |
|---|---|---|---|---|---|---|
| 12 | Kestrel | 19 / 42 / 53 | 1.8 / 7.1 | 6%, 26% | 29 / 53 | |
| | Kestrel again | 22 / 49 / 61 | 2.0 / 8.5 | 4%, 31% | 35 / 61 | |
| | `reports` | 18 / 41 / 51 | 1.8 / 9.5 | 5%, 27% | 31 / 48 | 60 / 92 |
| | `dashboard` | 22 / 44 / 55 | | 6%, 28% | 33 / 61 | 48 / 91 |
| | `ranges` | 20 / 39 / 47 | | 9%, 25% | 31 / 51 | **1,810 / 2,654**: fell behind |
| | `fare-changes` | 21 / 54 / 68 | | 8%, 43% | 36 / 69 | 47 / 90 |
| | `migrations` | 28 / 61 / 79 | 2.5 / 10 | 9%, 33% | 44 / 71 | **Failed**: each outlasted its client's 5 s |
| | `migrations`, given longer † | 26 / **107** / 191 | 2.1 / 9.5 | 5%, 36% | 50 / 155 | **13,894 / 21,496** |
| | Kestrel, just before that † | 18 / 36 / 44 | 2.2 / 8.1 | 8%, 26% | 29 / 45 | |
| | `touched` | 38 / 89 / 117 | 3.4 / 13 | 20%, 33% | 20 / 58 | |
| | `for-update` | 40 / 91 / 122 | 2.2 / 13 | 12%, 43% | 20 / 49 | |
| | `running-balance` | 35 / 77 / 103 | 4.0 / 14 | 14%, 36% | 16 / 38 | |
| | Kestrel, just after those † | 46 / 89 / 111 | 4.3 / 18 | 22%, 41% | 74 / 116 | |
| 50 | Kestrel | 43 / 126 / 198 | 2.9 / 25 | 12%, 44% | 103 / 332 | |
| | `running-balance` | 43 / 119 / 179 | 2.3 / 36 | 8%, 32% | 22 / 43 | |
| | Kestrel's hot rows at their 200-machine rates | 54 / 261 / 391 | | 14%, 49% | 138 / 344 | |

Flat out, the 12 served 61,105 a second for 6 s.

### Faults at half of the peak

Twelve machines at `e159f51`, offered 30,000 a second, where the usual cross-shard p99 was about 80 ms. No client was connected to the victim, and the *others* are
the payments that had no need of it. No payment failed, and the books were right. The figures are the p99 of the worst quarter second.

| Fault | Cross-shard | The others | Target | |
|---|---|---|---|---|
| A node is killed | 150 | 82 | 500, and twice the usual | met |
| The settlement row's node is killed | 272 | 96 | the same | met |
| A node is paused | 696 | 125 | 1,000, and twice the usual | met |
| The settlement row's node is paused | 897 | 160 | the same | just met |
| Its machine is cut off and loses power | 811 | 70 | the same | met |

The network's faults were run on eight machines, with later code. No payment failed.

| Fault | Offered | Measured | Target | |
|---|---|---|---|---|
| The settlement row's machine loses 15% of its packets | 30,400, of a peak of 71,000 | Normal after 1.5 s. The worst p99 was 819, and the others' 232. The books were not checked | 2 s | met; 5.5 s at `e159f51` |
| Every round trip takes 50 ms for 8 s | 20,000, of 61,000 | All was served, with a worst p99 of 778. Normal 0.5 s after the end | no collapse, and 2 s | met |
| The same, but the run ended first | 30,400 | All was served, with a worst p99 of 974 | | |
| None, for 10 minutes | Flat out: 62,850 | No failover, and the books were right | none | met |

Fifty machines at `1b411f4` held 55,000 a second for a minute, with a report and a fare change every 10 s, a power cut of the settlement row's machine, and two
machines added. No payment failed, and the books were right. The cross-shard p50 / p99 was 34 / 113, and the worst half second's p99 was 852. One report of six failed with `40001`, as a partition moved.

![Throughput and p99 through a power cut on 50 machines](../docs/results/separate-machines/power-cut-50.svg)

## Simulated machines

[The scale simulator](../docs/internals/scale-simulator.md) runs the real code on a model of those machines. Its runs last seconds.

**200 nodes on the noisiest hosts**, with the code that then ran on real ones. A report and a fare change come about every 4 s, the settlement row's machine loses power, and five nodes join:

    make simulate ARGS="--nodes 200 --median-steal 15 --max-steal 50 --seconds 12 --warmup 3 --seed $SEED \
        -w crates/scale-simulator/workloads/peak --fault power-loss@5-8:hot $(printf -- '--fault add-node@9-9 %.0s' 1 2 3 4 5)"

In all of seeds 0 to 9, the 220,000 a second were served, none failed, and the books were right. In nine, the p99 of all transactions was 85 to 117 ms in every measured second but that of the power cut,
where it was 670 to 820. The median read of the settlement row took 167 to 364 ms. Seed 7 had needless failovers: its p99 stayed high for three more seconds, and its median read took 1.8 s.
On these hosts `running-balance` held 110,000 a second, and **collapsed** at 165,000.

**Beyond 200**, on typical hosts, with [split counters](split-counters.md). One seed each, with 1,100 a second for each node, and the books unchecked. The load rose gradually, and then 2 s were measured, or 4 s on 350.

    make simulate ARGS='--nodes 1000 -w kestrel-households --riders 2000000 --ramp 5 --warmup 5 --seconds 7 --no-drain'

| Nodes | Households | Served | Cross-shard p50 / p99 | Median read of the settlement row | Packets a transaction |
|---|---|---|---|---|---|
| 350 | 50 | 385,175 | 31 / 199 | 563 | 7.6 |
| 500 | 50 | 549,588 | 27 / 90 | 364 | 7.2 |
| 500 | 250 | 549,894 | 27 / 86 | 282 | 7.3 |
| 1,000 | 250 | 1,094,269 in the first second, and **683,160** in the next | 33 / 383 | 603 | 9.3 |
| 1,000, with no reads at all | 1,000 | **1,046,764** | 29 / 271 | | 9.1 |

So **1.1 million a second on 1,000 nodes is not held.** And when the load began at its full rate, 500 and 1,000 nodes collapsed, in runs made before the last change to split counters.
[The journal](two-hundred-machines.md#a-thousand) says what is in the way.

## Size and change

These ran as real processes on one virtual machine with 32 cores, 128 GB and one disk. Nothing else ran on it,
but its host is shared. No run failed a payment, and the books were right after each. Latencies are in ms: "p99" is
the cross-shard p99 of the median half second, with that of the worst half second in brackets. The code is that of
`2e86991` unless it says otherwise. A virtual machine is slow to touch memory for the first time, so before those
runs 48 to 80 GB were filled and freed.

### A thousand nodes

    scripts/size many-nodes --settle 12

| 16,000 partitions | At `a635cd9` | At `2e86991` | At `57f46c6`, on a busy host | Target |
|---|---|---|---|---|
| Until whole | 10.2 s | 5.2 s | 16.6 s | 60 s: met |
| Idle CPU of a core: median, busiest | 0.53%, 0.84% | 0.56%, 0.97% | 0.78%, 1.54% | 1%: met, but **not** on the busy host |
| Idle memory: median, busiest | 20, 30.7 MB | 20, 24.5 MB | 19, 30.2 MB | 30 MB: just **missed** by the busiest |
| Making Kestrel's tables and functions | 9.4 s | 8.9 s | 8.9 s | |
| Loading 100,000 riders | 3.9 s | 2.7 s | 5.0 s | |
| Needless failovers until then | **1,120** | 0 | 2,200 | |
| p99 at 2,000 tx/s | 15 (169) | 36 (149) | 43 (164) | |
| In the 10 s after a kill, and a count of all wallets | 12 (635) | 46 (713) | 40 (610) | failed over: met |
| That node started again, until whole | 4.4 s | 4.0 s | 1.5 s | |
| The busiest node while a console is open | 1.8%, 100 MB | 1.6%, 115 MB | 2.1%, 71 MB | |
| Idle CPU after all that: median, busiest | 0.53%, 0.84% | 0.60%, 0.94% | 0.58%, 1.07% | 1% |
| Idle memory after all that: median, busiest | 25, 79 MB | 25, 72 MB | 24, 71 MB | 30 MB: **missed** by the busiest |
| All killed and started, until serving | 8.2 s | 8.2 s | 10.0 s | |

Two runs shortly before `a635cd9` stayed jammed after the kill, with a p99 of 439 and 1,217. They too had over a thousand needless failovers.

Those failovers came of nodes that [waited for a CPU](a-thousand-processes.md#the-needless-takeovers-and-the-memory). Since that was allowed for, we
have had **no quiet host**. Two runs, beside compilers:

| | At `fc75e79` | At `1239ada`, with 30 to 42% of the time stolen |
|---|---|---|
| Until whole | 8.4 s | 5.5 s |
| Idle CPU and memory: median, busiest | 0.59%, 1.04%; 21, 25 MB | 0.90%, 1.46%; 21, 24 MB |
| Making the tables; loading | 25 s; 2.9 s | 48 s; 5.9 s |
| Needless failovers | 0 | 0 until the load |
| p99 at 2,000 tx/s | **1,385** (1,835), and 32 (1,163) after the kill | **Fell behind**: 828 a second, with a p99 of 12,648 |
| Idle memory after all that: median, busiest | 26, **53** MB | not reached |
| All killed and started, until serving | **41 s** | not reached |

The books were right. The older code did no better on that host: it once had no tables after 80 s, and 500 nodes of either fell behind alike. When
nothing was stolen, 500 nodes of either made their tables in 4 to 5 s.

A node that has served the console or coordinated schema changes does not give all of that memory back.
[The journal](a-thousand-processes.md) tells what broke on the way, and [testing](a-million-seeds.md#a-thousand-nodes)
has the same size in the simulator.

### Full nodes

    scripts/size all-riders --rate 40000 --lead 6
    scripts/size big-nodes --seconds 25

The second has two nodes, each with 15 GB of its own rows and the other's 15 GB as backups, in 32 partitions. They
are rows of 1 KB, beside 400,000 riders who make the payments. Sizes are those of the largest node.

| | 38 million riders on 8 nodes | The same at `57f46c6`, on a busy host | Two nodes of 30 GB |
|---|---|---|---|
| Loading | 26 s: 1.6 million rows a second | 32 s | 164 s: 183 MB/s |
| Rows, backups included | 0.38 GB | 0.38 GB | 29.7 GB |
| Memory; the most ever | 0.50; 0.56 GB | 0.48; 0.54 GB | 38.6; 38.7 GB |
| Log | 0.86 GB | 0.78 GB | 29.8 GB |
| Payments a second | 40,000 | 40,000 | 5,000 |
| p99 with no checkpoint | 10.9 (19), for 2 s | 21 (31), for 3 s | 3.8 (8.0) |
| p99 with checkpoints | 11.1 (32), for 17 s | 24 (59), for 16 s | **none fell due** |
| All killed, until serving | 3.1 s | 3.0 s | 28 s |
| One disk emptied, until whole | 2.9 s | 3.2 s | 68 s: 438 MB/s |
| p99 during that | no load | no load | 7.0 (21) |

- **The big nodes' logs were as short as a log can be**, since each row had been written once. In service a log
  is about twice the rows, with far more small records, so a restart will take at least twice as long. A first
  try loaded them by `COPY`, which logs each row twice. A node had stopped after four and a half minutes, we take
  it because the disk's 79 GB were full.
- **Checkpoints at that size** were measured on one node without a backup (`scripts/size big-checkpoint`, at `15c7769`): 29.7 GB of rows in
  32.9 of memory, and 2,500 payments a second. Their p99 was 2.0 (7.1) without checkpoints, and 2.2 (11.1) with 9.3 MB/s of them, for 14 s each.
  It then restarted in 21 s.
- On the busy host, payments stalled once for 0.7 s in the 20 s after the rebuild. The cause is not known.

### From 8 nodes to 12 and back

    scripts/size grow-and-shrink

Kestrel with 5 million riders, at half of the peak measured just before: `cluster add --count 4`, and later four
`cluster remove`s. There was no failover. Nodes ended with 39 to 46 replicas (even is 42.7), and then 58 to 69 (even
is 64). Primaries are uneven on purpose: the node with the settlement row keeps few.

| tx/s | p99 before | Adding | Between | Removing | Afterwards |
|---|---|---|---|---|---|
| 42,981, at `15c7769` | 8.4 (15) | 8.7 (17), for 12 s | 7.1 (95) | 8.2 (33), for 19 s | 6.2 (9.2) |
| 40,390 | 25 (153) | 12 (49), for 11 s | 7.3 (18) | 12 (31), for 24 s | 6.5 (21) |
| 35,416, before `2be67fa` | 23 (55) | 12 (39), for 11 s | 7.2 (17) | 13 (41), for 25 s | 7.5 (16) |

The target is twice the usual p99. Against the calm spells between and afterwards, the median half second **meets**
it, at 1.4 times in the newest run and 1.7 to 1.9 in the others, and the worst half seconds do not. In the older two the first seconds, straight after the run at peak, were
the slowest of all, and we do not know why. Pauses were not timed by partition; p99.9 of the worst half second was
28 to 61 ms while moving. [Moves are spaced out](balancer.md#pacing-the-moves) to get there. A stall of 0.6 s after the
last move, seen twice on a machine shared with compilers, was in none of five runs here.

### From 3 nodes and 4 partitions to 16 nodes

    scripts/size split

Kestrel with a million riders at 10,000 tx/s, at `c54dd21`, while 13 nodes are added at once. Each run made 60 splits with none repeated,
no failed payment, no failover and right books, and ended with 8 replicas on every node, of which 2 to 6 were primaries.
In all but the last, the host's 32 cores had a load average of 50 to 78 from other work, which decides those figures more than the splits do.
Each is the p99 of the median half second, and of the worst in brackets.

| Run | p99 before | Growing | Afterwards |
|---|---|---|---|
| First | 38 (74) | 30 (141), for 23 s | 16 (31) |
| Second | 16 (22) | 22 (130), for 18 s | 22 (48) |
| Third | 26 (57) | 111 (356), until the load ended | |
| With 64 partitions from the start, so only moves | 12 (18) | 14 (18), for 6 s | 14 (786) |
| One run of later code, on a quiet host | 3.3 (4.3) | 7.7 (31), for 12.5 s | 5.5 (8.0) |

The target is twice the usual p99. On the quiet host it is **missed**: 2.3 times in the median half second, and nine times in the first. On simulated machines
it is [a test](../crates/scale-simulator/src/scenario.rs), and [is met](partition-splits.md#what-it-costs).

### Moving a partition of 1 GB

    scripts/size big-move

Four nodes and one partition with a million rows of 1 KB, in one run before `2be67fa`. Its primary is drained,
while 1,000 updates a second reach it through another node. The command took 3.2 s, which is **306 MB/s** against
a target of 100. The updates' p99 went from 1.5 to 3.8, and p99.9 of the worst half second was 24, against a longest
pause of 50. At `15c7769` it ran at 332 MB/s, and that p99.9 was 7.4. On a machine shared with compilers such a move has run at 78 to 197 MB/s.
